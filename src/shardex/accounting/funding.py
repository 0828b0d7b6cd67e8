"""Reading what accounts can withdraw, and preparing the updates that withdraw it."""

import collections
from collections.abc import Collection
from typing import NamedTuple

from shardex.accounting import layout
from shardex.accounting.appender import Update
from shardex.ledger.accounts import Account, Funding
from shardex.ledger.lanes import LANE_COUNT, Lanes
from shardex.store.interface import Selector, Snapshot, Store


class AccountFunds(NamedTuple):
    balance: int  # As of the last checkpoint.
    lanes: Lanes
    lane_revisions: dict[str, int]  # By key, in the order of lane index.

    def create_updates(self, credit: int, preferred_lane_index: int) -> dict[str, Update]:
        keys = list(self.lane_revisions)
        values = self.lanes.split_withdrawal(credit, preferred_lane_index)
        return {keys[index]: Update(self.lane_revisions[keys[index]], value) for index, value in values.items()}


async def read_funds(store: Store, account_ids: Collection[str]) -> dict[str, AccountFunds]:
    keys = {layout.GRANTED_PREFIX + account_id for account_id in account_ids}
    keys |= {layout.get_partition_key(layout.ACCOUNTS_PREFIX, account_id) for account_id in account_ids}
    lane_selectors = [Selector(layout.get_lane_prefix(account_id), is_prefix=True) for account_id in account_ids]
    snapshot = await store.read(*map(Selector, keys), *lane_selectors)
    partitions = layout.decode_entries(snapshot, layout.ACCOUNTS_PREFIX, dict[str, Account])
    accounts = {account_id: account for each in partitions.values() for account_id, account in each.items()}
    return {each: _decode_funds(snapshot, each, accounts.get(each, Account())) for each in account_ids}


def decode_fundings(snapshot: Snapshot) -> dict[str, Funding]:
    """Return the grants in `snapshot` and the sums of its lanes, by account ID."""
    fundings: dict[str, Funding] = collections.defaultdict(Funding)
    for account_id, credit in layout.decode_entries(snapshot, layout.GRANTED_PREFIX, int).items():
        fundings[account_id].granted_credit = credit
    for lane_name, credit in layout.decode_entries(snapshot, layout.LANE_PREFIX, int).items():
        fundings[lane_name.rpartition("/")[0]].withdrawn_credit += credit
    return dict(fundings)


def _decode_funds(snapshot: Snapshot, account_id: str, account: Account) -> AccountFunds:
    funding = Funding(layout.decode_entry(snapshot, layout.GRANTED_PREFIX + account_id, int))
    keys = [f"{layout.get_lane_prefix(account_id)}{index}" for index in range(LANE_COUNT)]
    lanes = Lanes(account.compute_deposits(funding), [layout.decode_entry(snapshot, key, int) for key in keys])
    return AccountFunds(
        account.compute_balance(funding), lanes, {key: layout.get_revision(snapshot, key) for key in keys}
    )
