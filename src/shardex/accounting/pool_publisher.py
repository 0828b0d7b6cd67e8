"""Decides when the settler publishes the next table of `ledger.pools`, and which pools it recalls.

A pool is recalled when a gateway needs its credit, or when its account has had no record for IDLE_TIMEOUT_S. So an idle
account's whole balance is soon transferable.
"""

from shardex.accounting import layout
from shardex.accounting.allowances import IDLE_TIMEOUT_S
from shardex.accounting.log import decode_heads
from shardex.clock import get_monotonic_s
from shardex.ledger.encoding import encode_compressed_value
from shardex.ledger.pools import update_pools
from shardex.ledger.state import LedgerState
from shardex.store.interface import Snapshot

READ_BYTES_PER_S = 500_000  # For all gateways together, each of which reads every table.
MAX_INTERVAL_S = 10.0
UNCHANGED_INTERVAL_FACTOR = 4  # A table that only advances the sequences is this much less urgent.


class PoolPublisher:
    def __init__(self) -> None:
        self._active_at_s: dict[str, float] = {}  # By the ID of each account that has a pool.
        self._due_at_s = self._refresh_due_at_s = 0.0

    def update_table(self, state: LedgerState, snapshot: Snapshot) -> None:
        """`snapshot` holds the heads and the recalls, and `state` has applied every batch of those heads."""
        now_s = get_monotonic_s()
        starved_ids = set().union(*layout.decode_entries(snapshot, layout.RECALL_PREFIX, list[str]).values())
        is_urgent = any(state.accounts[each].has_pool for each in starved_ids & state.accounts.keys())
        if now_s < self._due_at_s and not is_urgent:
            return
        accounts = {key: account for key, account in state.accounts.items() if account.has_pool}
        self._active_at_s = {
            key: now_s if key in state.active_account_ids else self._active_at_s.get(key, now_s) for key in accounts
        }
        state.active_account_ids.clear()
        if not accounts:
            return
        heads = {writer_id: head for writer_id, head in decode_heads(snapshot).items() if head.is_active}
        table = update_pools(
            state.pool_table,
            accounts,
            {writer_id: state.sequences[writer_id] for writer_id in heads},
            min((head.pool_generation for head in heads.values()), default=state.pool_table.generation),
            starved_ids | {key for key, time_s in self._active_at_s.items() if now_s >= time_s + IDLE_TIMEOUT_S},
        )
        if now_s < self._refresh_due_at_s and table.has_same_pools(state.pool_table):
            return
        state.pool_table, interval_s = table, len(encode_compressed_value(table)) * len(heads) / READ_BYTES_PER_S
        self._due_at_s = now_s + min(interval_s, MAX_INTERVAL_S)
        self._refresh_due_at_s = now_s + min(UNCHANGED_INTERVAL_FACTOR * interval_s, MAX_INTERVAL_S)
