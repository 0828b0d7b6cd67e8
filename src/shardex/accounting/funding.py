"""Reading what accounts can withdraw, and preparing the updates that withdraw it."""

import collections
import time
from collections.abc import Collection
from typing import NamedTuple

from shardex.accounting import layout
from shardex.accounting.appender import Update
from shardex.accounting.checkpoint import ACCOUNTS
from shardex.ledger.accounts import Account, Funding
from shardex.ledger.withdrawals import WITHDRAWAL_PARTITION_COUNT, WithdrawalPartitions
from shardex.store.interface import Selector, Snapshot, Store


class AccountFunds(NamedTuple):
    balance: int  # As of the last checkpoint.
    partitions: WithdrawalPartitions
    partition_revisions: dict[str, int]  # By key, in the order of partition index.
    transferable_credit: int
    pooled_credit: int
    pooled_revision: int
    has_pool: bool  # Also if the checkpoint lacks it yet.

    def create_updates(self, credit: int, preferred_partition_index: int) -> dict[str, Update]:
        keys = list(self.partition_revisions)
        values = self.partitions.split_withdrawal(credit, preferred_partition_index)
        return {keys[index]: Update(self.partition_revisions[keys[index]], value) for index, value in values.items()}

    def create_pool_update(self, credit: int) -> Update:
        return Update(self.pooled_revision, self.pooled_credit + credit)


async def read_funds(store: Store, account_ids: Collection[str]) -> dict[str, AccountFunds]:
    keys = {prefix + each for each in account_ids for prefix in (layout.GRANTED_PREFIX, layout.POOLED_PREFIX)}
    keys |= {each.key for index in map(layout.get_partition, account_ids) for each in ACCOUNTS.list_selectors(index)}
    partition_selectors = [
        Selector(layout.get_withdrawals_prefix(account_id), is_prefix=True) for account_id in account_ids
    ]
    snapshot = await store.read(*map(Selector, keys), *partition_selectors)
    accounts = ACCOUNTS.decode_rows(snapshot, account_ids)
    return {account_id: _decode_funds(snapshot, account_id, accounts[account_id]) for account_id in account_ids}


def decode_fundings(snapshot: Snapshot) -> dict[str, Funding]:
    """Return the grants in `snapshot` and the sums of its partitions, by account ID."""
    fundings: dict[str, Funding] = collections.defaultdict(Funding)
    for account_id, credit in layout.decode_entries(snapshot, layout.GRANTED_PREFIX, int).items():
        fundings[account_id].granted_credit = credit
    for partition_name, credit in layout.decode_entries(snapshot, layout.WITHDRAWALS_PREFIX, int).items():
        fundings[partition_name.rpartition("/")[0]].withdrawn_credit += credit
    return dict(fundings)


def _decode_funds(snapshot: Snapshot, account_id: str, account: Account) -> AccountFunds:
    funding = Funding(layout.decode_entry(snapshot, layout.GRANTED_PREFIX + account_id, int))
    keys = [f"{layout.get_withdrawals_prefix(account_id)}{index}" for index in range(WITHDRAWAL_PARTITION_COUNT)]
    partitions = WithdrawalPartitions(
        account.compute_deposits(funding), [layout.decode_entry(snapshot, key, int) for key in keys]
    )
    revisions = {key: layout.get_revision(snapshot, key) for key in keys}
    transferable_credit = max(partitions.free_credit - account.get_fenced_credit(time.time()), 0)
    pooled_credit = layout.decode_entry(snapshot, layout.POOLED_PREFIX + account_id, int)
    return AccountFunds(
        account.compute_balance(funding),
        partitions,
        revisions,
        transferable_credit,
        pooled_credit,
        layout.get_revision(snapshot, layout.POOLED_PREFIX + account_id),
        account.has_pool or pooled_credit != account.pooled_credit,
    )
