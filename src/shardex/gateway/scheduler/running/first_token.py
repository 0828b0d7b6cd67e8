"""Measures where requests wait for their first token."""

import collections
import enum
import functools

from shardex.clock import get_monotonic_s
from shardex.node.metrics import NodeMetrics

SLOW_FIRST_TOKEN_S = 1.0


class Phase(enum.StrEnum):
    DISPATCH = "dispatch"  # From the request's arrival at its front end, through other schedulers' refusals.
    CREDIT = "credit"
    ADMISSION = "admission"
    ROUTE = "route"  # Until a chain has links, memory and room in its audit windows.
    FAILED_ATTEMPTS = "failed_attempts"
    CHAIN = "chain"


class FirstTokenTimer:
    """One request's time in each phase."""

    def __init__(self, arrived_at_s: float) -> None:
        self.durations_s: dict[Phase, float] = collections.defaultdict(float)
        self._phase_started_at_s = arrived_at_s

    def end_phase(self, phase: Phase) -> None:
        now_s = get_monotonic_s()
        self.durations_s[phase] += now_s - self._phase_started_at_s
        self._phase_started_at_s = now_s


class FirstTokenTotals:
    def __init__(self, metrics: NodeMetrics) -> None:
        self._count = 0
        self._durations_s = dict.fromkeys(Phase, 0.0)
        self._slow_counts = dict.fromkeys(Phase, 0)
        metrics.add("first_tokens_total", "Requests that got a first token from this scheduler.", lambda: self._count)
        for phase in Phase:
            metrics.add(
                f"first_token_{phase.value}_seconds_total",
                f"The time before first tokens in phase {phase.value}.",
                functools.partial(self._durations_s.__getitem__, phase),
            )
            metrics.add(
                f"slow_first_tokens_{phase.value}_total",
                f"First tokens after over {SLOW_FIRST_TOKEN_S:g} s whose longest phase was {phase.value}.",
                functools.partial(self._slow_counts.__getitem__, phase),
            )

    def add_request(self, timer: FirstTokenTimer) -> None:
        durations_s = timer.durations_s
        self._count += 1
        for phase, duration_s in durations_s.items():
            self._durations_s[phase] += duration_s
        if sum(durations_s.values()) > SLOW_FIRST_TOKEN_S:
            self._slow_counts[max(durations_s, key=durations_s.__getitem__)] += 1
