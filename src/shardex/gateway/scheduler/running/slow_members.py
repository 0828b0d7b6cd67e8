"""Moves paced streams away from members that answer, but too slowly. See journal/slow-machines.md.

A small block's step takes less time than waiting for a busy core or link does. The gateway's own call waits likewise,
and its response shows the member's queue. Neither passes through another member, so none can implicate a neighbour.
"""

import asyncio
import collections
import contextlib
import dataclasses
import random
import statistics
import weakref
from collections.abc import Collection

from shardex.chain.messages import QueryProgress
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.schedule import TARGET_STEP_SHARE
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import Router
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.recomputation_queue import RecomputationQueue
from shardex.tasks import start_task

SWEEP_INTERVAL_S = 0.25
SLOW_PROMPT_SHARE = 0.25  # Of the timeout of its first token.
MAX_DELAY_S = 0.035  # On average, beyond the median of its route, which includes this gateway's own delay.
MAX_SINGLE_DELAY_S = 0.3
AVOIDANCE_DURATION_S = 30.0
MIN_SLACK_S = 3.0  # A stream that is further ahead of its deadlines waits for the member to recover.
_MIN_WINDOW_S = 0.7  # Several steps, since each may wait for a batch.
_MAX_PROBE_COUNT = 8  # Routes that are probed at once.
_PROBE_TIMEOUT_S = 1.0
_DELAY_WEIGHT = 0.25
_MAX_SAMPLE_S = 0.12  # One sample cannot reach MAX_DELAY_S.


@dataclasses.dataclass(slots=True)
class _StreamTiming:
    first_token_deadline_s: float
    committed_count: int = 0  # At the start of the current window, as is the next.
    issued_at_s: float = 0.0
    step_s: float = 0.0  # The mean of the previous window.
    received_counts: dict[MemberState, int] = dataclasses.field(default_factory=dict)  # At the last probe.


class SlowMemberMonitor:
    def __init__(
        self,
        router: Router,
        admission: AdmissionControl,
        recomputations: RecomputationQueue,
        attempts: Collection[Attempt],
    ) -> None:
        self._router = router
        self._admission = admission
        self._recomputations = recomputations
        self._attempts = attempts
        self._timings = weakref.WeakKeyDictionary[Attempt, _StreamTiming]()
        self._delays_s = collections.defaultdict[MemberState, float](float)
        self._probed_routes: set[tuple[MemberState, ...]] = set()

    async def inspect_streams(self) -> None:
        """Probe the routes of slow attempts, and fail over the streams that a slow member would make late."""
        now_s, token_interval_s = get_monotonic_s(), self._admission.deadlines.token_interval_s
        failover_count = self._recomputations.count_free_slots()  # More would add to an overload.
        slow_attempts: dict[tuple[MemberState, ...], Attempt] = {}  # One per route.
        for attempt in self._attempts:
            schedule = self._admission.get_schedule(attempt.model)
            if not (schedule.is_remote and attempt.ticket.batch_interval_s):
                continue
            timing, network_s = self._update_timing(attempt, now_s), schedule.network_latency_s
            if not attempt.committed_count:
                if now_s > attempt.issued_at_s + network_s + SLOW_PROMPT_SHARE * attempt.ticket.first_token_timeout_s:
                    slow_attempts[tuple(attempt.members)] = attempt
            elif timing.step_s > network_s + TARGET_STEP_SHARE * token_interval_s:
                slow_attempts.setdefault(tuple(attempt.members), attempt)
                if failover_count and _is_about_to_be_late(attempt, timing, network_s + token_interval_s, now_s):
                    failover_count -= self._replace_slow_member(attempt, now_s)
        routes = [route for route in slow_attempts if route not in self._probed_routes]
        for route in random.sample(routes, min(len(routes), _MAX_PROBE_COUNT - len(self._probed_routes))):
            self._probed_routes.add(route)
            start_task(self._probe_route(route, slow_attempts[route]))

    def _update_timing(self, attempt: Attempt, now_s: float) -> _StreamTiming:
        if (timing := self._timings.get(attempt)) is None:
            timing = self._timings[attempt] = _StreamTiming(now_s + attempt.ticket.first_token_timeout_s)
        if timing.committed_count:
            step_count = attempt.committed_count - timing.committed_count
            if not step_count or attempt.issued_at_s < timing.issued_at_s + _MIN_WINDOW_S:
                return timing
            timing.step_s = (attempt.issued_at_s - timing.issued_at_s) / step_count
        timing.committed_count, timing.issued_at_s = attempt.committed_count, attempt.issued_at_s
        return timing

    def _replace_slow_member(self, attempt: Attempt, now_s: float) -> bool:
        for block_index, member in enumerate(attempt.members):
            is_slow = now_s < member.backoff_until_s and self._delays_s[member] > MAX_DELAY_S
            if is_slow and self._router.count_preferred_members((attempt.ticket.manifest_id, block_index)):
                attempt.end(UnavailableError(f"member_id={member.member_id} is too slow for the token deadlines"))
                return True
        return False

    async def _probe_route(self, route: tuple[MemberState, ...], attempt: Attempt) -> None:
        delays_s = await asyncio.gather(
            *(_measure_delay_s(member, attempt, self._timings[attempt]) for member in route)
        )
        self._probed_routes.remove(route)
        delays_s[0] -= attempt.ticket.batch_interval_s / 2  # It reads nothing while it waits for a batch.
        median_s = statistics.median_low(delays_s[1:] or delays_s)
        for member, delay_s in zip(route, delays_s, strict=True):
            sample_s = max(-_MAX_SAMPLE_S, min(_MAX_SAMPLE_S, delay_s - median_s))
            self._delays_s[member] += _DELAY_WEIGHT * (sample_s - self._delays_s[member])
            if self._delays_s[member] > MAX_DELAY_S or delay_s - median_s > MAX_SINGLE_DELAY_S:
                member.backoff_until_s = max(member.backoff_until_s, get_monotonic_s() + AVOIDANCE_DURATION_S)


def _is_about_to_be_late(attempt: Attempt, timing: _StreamTiming, max_step_s: float, now_s: float) -> bool:
    ticket = attempt.ticket
    token_count = attempt.committed_count - ticket.prompt_token_count + 1
    slack_s = timing.first_token_deadline_s + token_count * max_step_s - now_s
    expected_delay_s = (ticket.max_token_count - attempt.committed_count) * (timing.step_s - max_step_s)
    return max(0.0, slack_s) < min(MIN_SLACK_S, expected_delay_s)


async def _measure_delay_s(member: MemberState, attempt: Attempt, timing: _StreamTiming) -> float:
    """Return a call's duration beyond the network's round trip, or the timeout if the prompt queues at `member`.

    Only positions that it had at the previous probe count, because its neighbour can send a burst before any one.
    """
    started_at_s, is_prefill = get_monotonic_s(), not attempt.committed_count
    with contextlib.suppress(ShardexError, TimeoutError):
        call = member.call(QueryProgress(attempt.ticket.ticket_id), _PROBE_TIMEOUT_S)
        progress = await asyncio.wait_for(call, _PROBE_TIMEOUT_S)  # An upload extends a call's own timeout.
        expected_count = min(progress.received_count, timing.received_counts.get(member, 0))
        timing.received_counts[member] = progress.received_count
        if is_prefill and progress.computed_count < expected_count:
            return _PROBE_TIMEOUT_S
    return max(0.0, get_monotonic_s() - started_at_s - member.round_trip_s)  # A member can overstate `round_trip_s`.
