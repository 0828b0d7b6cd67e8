"""The overview: what every gateway needs to know of all logs, in one small value.

The first writer of the ring reads every head, and writes the overview with its next append. It is therefore about a
second old, and after that writer's crash it stands still until the adoption. An old overview only overstates the age
of checks. A gateway reports on the settler, because a settler that does not run reports nothing.

No age compares two wall clocks, or one across a step. It is the difference of two times in one stored value, plus the
monotonic time since the reader first saw that value. Evidence is also kept for its age by the wall clocks, which alone
know for how long a value was stored before that.
"""

import math
import time
from typing import NamedTuple

from shardex.accounting import layout
from shardex.accounting.log import HEADS_SELECTOR, decode_heads, get_last_sequences
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.store.interface import Selector, Snapshot, Store

OVERVIEW_INTERVAL_S = 1.0
_MIN_CHECK_AGE_S = 0.001  # An age of 0 means that no check is due.


class LogAges(NamedTuple):
    evidence_age_s: float  # No job ended earlier that a log has drawn, or may still draw.
    oldest_check_age_s: float
    settlement_stall_s: float


class WriteTimes:
    """Dates the writes of a few keys by when this process first read them."""

    def __init__(self) -> None:
        self._first_reads: dict[str, tuple[int, float]] = {}  # Revision and monotonic time, by key.

    def measure_age_s(self, snapshot: Snapshot, key: str) -> float:
        """Return a lower bound on the time since the write of `key` that `snapshot` has."""
        revision, now_s = layout.get_revision(snapshot, key), get_monotonic_s()
        if key not in self._first_reads or self._first_reads[key][0] != revision:
            self._first_reads[key] = revision, now_s
        return now_s - self._first_reads[key][1]

    def list_head_times(self, snapshot: Snapshot) -> list[tuple[layout.Head, float]]:
        """Return the head of each log with duties, and the present time by the clock that wrote it."""
        return [
            (head, head.written_at_s + self.measure_age_s(snapshot, layout.HEAD_PREFIX + writer_id))
            for writer_id, head in decode_heads(snapshot).items()
            if head.has_duties
        ]

    def measure_check_age_s(self, snapshot: Snapshot) -> float:
        """Return the age of the oldest check in the heads of `snapshot`, or 0 if no verdict is due."""
        ages_s = (
            max(_MIN_CHECK_AGE_S, now_s - head.oldest_check_opened_at_s)
            for head, now_s in self.list_head_times(snapshot)
            if head.oldest_check_opened_at_s is not None and head.oldest_check_opened_at_s < math.inf
        )
        return max(ages_s, default=0.0)


class OverviewReader:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._write_times = WriteTimes()

    async def read_ages(self) -> LogAges:
        snapshot = await self._store.read(Selector(layout.OVERVIEW_KEY))
        overview = layout.decode_entry(snapshot, layout.OVERVIEW_KEY, layout.Overview)
        now_s = overview.built_at_s + self._write_times.measure_age_s(snapshot, layout.OVERVIEW_KEY)
        check_age_s = max(0.0, now_s - (overview.oldest_check_opened_at_s or now_s))
        return LogAges(max(now_s, time.time()) - overview.evidence_time_s, check_age_s, overview.settlement_stall_s)


class OverviewBuilder:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._applied_revision = -1
        self._progressed_at_s = 0.0
        self._write_times = WriteTimes()

    async def build_overview(self) -> layout.Overview:
        started_at_s = get_monotonic_s()
        try:
            snapshot = await self._store.read(HEADS_SELECTOR, Selector(layout.SUMMARY_KEY))
        except UnavailableError:
            self._applied_revision = -1  # An outage of the store is no stall of the settler.
            raise
        summary, now_s = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary), get_monotonic_s()
        if summary.revision != self._applied_revision or summary.sequences == get_last_sequences(snapshot):
            self._applied_revision, self._progressed_at_s = summary.revision, now_s
        built_at_s, check_age_s = time.time(), self._write_times.measure_check_age_s(snapshot)
        evidence_ages_s = (
            max(head_time_s, built_at_s) - head.get_evidence_time_s()
            for head, head_time_s in self._write_times.list_head_times(snapshot)
        )
        return layout.Overview(
            built_at_s - max([now_s - started_at_s, *evidence_ages_s]),
            built_at_s - check_age_s if check_age_s else None,
            now_s - self._progressed_at_s,
            built_at_s,
        )
