"""Detects a settler that does not run, from the store alone, because such a settler reports nothing."""

from shardex.accounting import layout
from shardex.accounting.log import get_last_sequences
from shardex.clock import get_monotonic_s
from shardex.store.interface import Selector, Snapshot

SUMMARY_SELECTOR = Selector(layout.SUMMARY_KEY)


class SettlementProgress:
    def __init__(self) -> None:
        self.stall_duration_s = 0.0  # For how long batches have waited while none was applied.
        self._applied_revision = -1
        self._progressed_at_s = 0.0

    def observe_snapshot(self, snapshot: Snapshot) -> None:
        """`snapshot` must hold the heads and the summary."""
        summary, now_s = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary), get_monotonic_s()
        if summary.revision != self._applied_revision or summary.sequences == get_last_sequences(snapshot):
            self._applied_revision, self._progressed_at_s = summary.revision, now_s
        self.stall_duration_s = now_s - self._progressed_at_s
