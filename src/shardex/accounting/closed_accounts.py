"""Passes on the credit that reaches the account of a deleted limited key: returned allowances, and refunds."""

import logging
import time

from shardex.accounting.settler import Settler
from shardex.accounting.transfers import transfer_credit
from shardex.clock import get_monotonic_s
from shardex.errors import TooLargeError
from shardex.ledger.accounts import Account
from shardex.store.interface import Store
from shardex.store.table import Table

logger = logging.getLogger(__name__)

FIRST_SWEEP_DELAY_S = 10.0  # The command that closes an account returns its credit, unless it is interrupted.


def open_closed_accounts(store: Store) -> Table[str]:
    """Return the table of owner IDs, by the ID of the closed account."""
    return Table(store, "closed_accounts", str)


class AccountSweeper:
    def __init__(self, store: Store, settler: Settler) -> None:
        self._store = store
        self._settler = settler
        self._owners = open_closed_accounts(store)
        self._swept_credits: dict[str, int] = {}  # By account ID: what it had received at its last sweep.
        self._first_sweep_times_s: dict[str, float] = {}  # By account ID.

    async def sweep_accounts(self) -> None:
        if not self._settler.is_leader:
            return
        await self._owners.refresh()
        accounts, now_s = self._settler.get_checkpointed_accounts(), time.time()
        credits = {key: _sum_received_credit(accounts.get(key, Account()), now_s) for key in self._owners.rows}
        for account_id, credit in credits.items():
            first_sweep_s = self._first_sweep_times_s.setdefault(account_id, get_monotonic_s() + FIRST_SWEEP_DELAY_S)
            if credit != self._swept_credits.get(account_id, 0 if get_monotonic_s() < first_sweep_s else None):
                try:
                    await transfer_credit(self._store, account_id, self._owners.rows[account_id], None)
                except TooLargeError as error:
                    logger.error("cannot return the credit of account_id=%s: %s", account_id, error)
                self._swept_credits[account_id] = credit


def _sum_received_credit(account: Account, now_s: float) -> int:
    return account.refunded_credit + account.returned_credit - account.get_fenced_credit(now_s)
