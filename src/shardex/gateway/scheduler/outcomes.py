"""Decides from the results of requests alone whether a model fails at this scheduler. No I/O and no clock."""

import math
from collections.abc import Container
from typing import NamedTuple

MIN_FAILURE_COUNT = 3
MIN_FAILURE_DURATION_S = 3.0
MAX_FAILURE_AGE_S = 10.0  # Only a request shows a recovery, and clients may wait for `is_servable`.
FAILURE_MEMORY_S = 300.0
MOVE_AFTER_S = 15.0  # By then placement knows of a member that fails its jobs, which a move would make it forget.


class _FailureSeries(NamedTuple):
    failure_count: int
    first_at_s: float
    last_at_s: float
    routed_since_s: float  # Every failure from this time on had an available chain; inf if the last one had none.


class OutcomeTracker:
    def __init__(self) -> None:
        self._series: dict[str, _FailureSeries] = {}  # Since the last success, by manifest ID.

    def record_success(self, manifest_id: str) -> None:
        self._series.pop(manifest_id, None)

    def record_failure(self, manifest_id: str, now_s: float, has_available_chain: bool = True) -> None:
        series = self._series.get(manifest_id)
        if series is None or now_s > series.last_at_s + FAILURE_MEMORY_S:
            series = _FailureSeries(0, now_s, now_s, now_s)
        routed_since_s = min(series.routed_since_s, now_s) if has_available_chain else math.inf
        self._series[manifest_id] = _FailureSeries(series.failure_count + 1, series.first_at_s, now_s, routed_since_s)

    def retain_models(self, manifest_ids: Container[str]) -> None:
        self._series = {key: series for key, series in self._series.items() if key in manifest_ids}

    def is_failing(self, manifest_id: str, now_s: float) -> bool:
        """Return whether every request has failed for MIN_FAILURE_DURATION_S, and the latest did so recently."""
        series = self._series.get(manifest_id)
        if series is None or series.failure_count < MIN_FAILURE_COUNT:
            return False
        return series.last_at_s >= max(series.first_at_s + MIN_FAILURE_DURATION_S, now_s - MAX_FAILURE_AGE_S)

    def should_relinquish(self, manifest_id: str, now_s: float) -> bool:
        """Failures without an available chain do not count: another scheduler would have the same members."""
        series = self._series.get(manifest_id)
        return (
            series is not None
            and series.last_at_s >= series.routed_since_s + MOVE_AFTER_S
            and self.is_failing(manifest_id, now_s)
        )
