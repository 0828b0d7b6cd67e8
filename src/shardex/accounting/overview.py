"""The overview: what every gateway needs to know of all logs, in one small value.

The first writer of the ring reads every head, and writes the overview with its next append. It is therefore about a
second old, and after that writer's crash it stands still until the adoption. An old overview only overstates the age
of checks. A gateway reports on the settler, because a settler that does not run reports nothing.
"""

import time

from shardex.accounting import layout
from shardex.accounting.log import HEADS_SELECTOR, decode_heads, get_last_sequences
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.store.interface import Selector, Store

OVERVIEW_INTERVAL_S = 1.0


async def read_overview(store: Store) -> layout.Overview:
    return layout.decode_entry(await store.read(Selector(layout.OVERVIEW_KEY)), layout.OVERVIEW_KEY, layout.Overview)


class OverviewBuilder:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._applied_revision = -1
        self._progressed_at_s = 0.0

    async def build_overview(self) -> layout.Overview:
        started_at_s = time.time()
        try:
            snapshot = await self._store.read(HEADS_SELECTOR, Selector(layout.SUMMARY_KEY))
        except UnavailableError:
            self._applied_revision = -1  # An outage of the store is no stall of the settler.
            raise
        summary, now_s = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary), get_monotonic_s()
        if summary.revision != self._applied_revision or summary.sequences == get_last_sequences(snapshot):
            self._applied_revision, self._progressed_at_s = summary.revision, now_s
        heads = [head for head in decode_heads(snapshot).values() if head.has_duties]
        times_s = [head.oldest_check_opened_at_s for head in heads if head.oldest_check_opened_at_s is not None]
        return layout.Overview(
            min([started_at_s, *(head.get_evidence_time_s() for head in heads)]),
            min(times_s, default=None),
            now_s - self._progressed_at_s,
        )
