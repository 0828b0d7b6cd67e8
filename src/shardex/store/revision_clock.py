"""Measures the age of store writes on this process's monotonic clock, since their writers' wall clocks may be wrong."""

import collections
from typing import Generic

from shardex.clock import get_monotonic_s
from shardex.store.table import RowT, Table


class RevisionClock(Generic[RowT]):
    """A write's age counts from the first `observe_revision` at which `table` had reached its revision."""

    def __init__(self, table: Table[RowT], max_age_s: float) -> None:
        self._table = table
        self._max_age_s = max_age_s
        self._samples: collections.deque[tuple[float, int]] = collections.deque()  # Time and revision, oldest first.
        self._rollback_revision = table.rollback_revision

    def observe_revision(self) -> None:
        table, samples, now_s = self._table, self._samples, get_monotonic_s()
        if table.rollback_revision != self._rollback_revision or (samples and table.revision < samples[-1][1]):
            samples.clear()  # The store uses those revisions again.
            self._rollback_revision = table.rollback_revision
        if not samples or table.revision > samples[-1][1]:
            samples.append((now_s, table.revision))
        while len(samples) > 1 and samples[1][0] <= now_s - self._max_age_s:
            samples.popleft()

    def get_revision_before(self, age_s: float) -> int:
        """Return a revision up to which every write is at least `age_s` old. `age_s` is at most `max_age_s`."""
        time_s = get_monotonic_s() - age_s
        return max((revision for seen_at_s, revision in self._samples if seen_at_s <= time_s), default=0)

    def list_recent_rows(self) -> list[RowT]:
        """Return the table's rows that are not known to be `max_age_s` old."""
        self.observe_revision()
        old_revision = self.get_revision_before(self._max_age_s)
        return [row for key, row in self._table.rows.items() if self._table.revisions[key] > old_revision]
