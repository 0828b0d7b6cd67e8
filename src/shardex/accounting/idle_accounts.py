"""Recalls the allowances of the accounts that have made no request, at any gateway, for IDLE_TIMEOUT_S.

An account's requests are spread over all gateways, so one gateway of many cannot tell that it is idle, and keeps its
allowance for longer. The settler sees every record, so an idle account's whole balance is still soon transferable.
"""

from collections.abc import Mapping

from shardex.accounting import layout
from shardex.accounting.allowances import IDLE_TIMEOUT_S, MAX_WITHDRAWAL_COUNT
from shardex.clock import get_monotonic_s
from shardex.ledger.encoding import encode_value
from shardex.ledger.state import LedgerState
from shardex.store.interface import Store

_RECALL_KEY = layout.RECALL_PREFIX + "settler"


class IdleAccountRecaller:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._active_at_s: dict[str, float] = {}  # Of the accounts that have an allowance; the latest last.
        self._stored_ids: list[str] | None = None  # None if unknown.

    def forget_stored(self) -> None:
        """Call whenever another settler may have written."""
        self._stored_ids = None

    def update_accounts(self, state: LedgerState) -> None:
        now_s, times_s = get_monotonic_s(), self._active_at_s
        holder_ids = [key for key, account in state.accounts.items() if account.allowances]
        times_s = {key: now_s if key in state.active_account_ids else times_s.get(key, now_s) for key in holder_ids}
        self._active_at_s = dict(sorted(times_s.items(), key=lambda item: item[1]))
        state.active_account_ids.clear()

    async def write_recall(self, conditions: Mapping[str, int]) -> None:
        """The latest idle accounts go first, because an old allowance may be one that a long request has reserved."""
        idle_since_s = get_monotonic_s() - IDLE_TIMEOUT_S
        account_ids = [key for key, time_s in self._active_at_s.items() if time_s <= idle_since_s]
        if (account_ids := account_ids[-MAX_WITHDRAWAL_COUNT:]) != self._stored_ids:
            self._stored_ids = None
            puts, deletes = ({_RECALL_KEY: encode_value(account_ids)}, []) if account_ids else ({}, [_RECALL_KEY])
            if await self._store.transact(conditions, puts, deletes):
                self._stored_ids = account_ids
