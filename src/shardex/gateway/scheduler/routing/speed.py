"""How long a member takes for a decode step, with its round trip to this gateway, and the choice that follows from it.

Only steps whose two edges the gateway relays are timed, so a member can neither understate its own time nor affect
another's. Each block's member is drawn by its own time alone, so no member can influence who its neighbours are.
"""

import collections
import math
import random
import statistics
from collections.abc import Sequence

from shardex.clock import get_monotonic_s

MAX_SAMPLE_AGE_S = 1800.0
CANDIDATE_COUNT = 5  # The holders of consecutive chains. More would need more than MAX_LINK_COUNT links.
MIN_WEIGHT = 0.05  # Beside 1 for the fastest candidate, so that the slowest still earns.
_WEIGHT_EXPONENT = 3
_SAMPLE_COUNT = 16
_JOBS_PER_DOUBLING = 4  # A batch of this many more rows takes about twice as long.


class StepTimes:
    def __init__(self) -> None:
        self._samples_s: collections.deque[float] = collections.deque(maxlen=_SAMPLE_COUNT)
        self._sampled_at_s = -math.inf

    def add_sample(self, duration_s: float) -> None:
        self._samples_s.append(duration_s)
        self._sampled_at_s = get_monotonic_s()

    def get_median_s(self) -> float | None:
        return statistics.median(self._samples_s) if self._samples_s else None

    def needs_sample(self) -> bool:
        """Return whether the member's jobs must be relayed to time it. If it refuses those, it gets no others."""
        return get_monotonic_s() > self._sampled_at_s + MAX_SAMPLE_AGE_S


class StepTimer:
    """Times one attempt's decode steps at one member, one step at a time."""

    def __init__(self, times: StepTimes) -> None:
        self._times = times
        self._position: int | None = None
        self._sent_at_s = 0.0

    def record_input(self, position: int) -> None:
        if self._position is None or position <= self._position:  # A rollback has dropped the timed step.
            self._position, self._sent_at_s = position, get_monotonic_s()

    def record_output(self, position: int) -> None:
        if position == self._position:
            self._times.add_sample(get_monotonic_s() - self._sent_at_s)
            self._position = None


def draw_candidate_index(candidates: Sequence[tuple[StepTimes, int]]) -> int:
    """Each candidate has its running job count. One that was never timed counts as the fastest."""
    medians_s = [times.get_median_s() for times, _ in candidates]
    default_s = min(filter(None, medians_s), default=1.0)
    costs = [
        (median_s or default_s) * (1 + job_count / _JOBS_PER_DOUBLING)
        for median_s, (_, job_count) in zip(medians_s, candidates, strict=True)
    ]
    weights = [max(MIN_WEIGHT, (min(costs) / cost) ** _WEIGHT_EXPONENT) for cost in costs]
    return random.choices(range(len(candidates)), weights)[0]
