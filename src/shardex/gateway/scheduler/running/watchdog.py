"""The one detector of failed and slow members. Its verdicts reroute requests; they never convict.

A late step makes it ping the members of the route. A ping passes through no other member, so none can implicate a
neighbour, and every timeout grows with the delay that all members share, so an overload condemns nobody.

| Finding | New requests | A running attempt moves |
|---|---|---|
| Silent: a ping is unanswered | Avoid the member | Once waiting longer would cost more than moving, or its deadline |
| Slow: it answers later than the fast members | Avoid it for AVOIDANCE_DURATION_S | If it would be late, and gains |
| Stalled: it answers, but a step does not advance | Avoid it, or relay its edges | At once |
"""

import asyncio
import collections
import dataclasses
import enum
import itertools
import math
import weakref
from collections.abc import Mapping
from typing import NoReturn

from shardex.chain.messages import JobProgress, Ping, QueryProgress
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.admission.route_load import Reservation, RouteLoad
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import Router
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.tasks import start_task

MIN_BYTES_PER_S = 5e5  # The slowest link for which a step timeout allows.
SWEEP_INTERVAL_S = 0.05
# A route is pinged once a step has taken this long, plus 1.5 times the mean, so that pings do not add to a queue.
MIN_PING_AFTER_S = 0.15
MIN_PING_TIMEOUT_S = 0.25
# A member yields to its volunteer's programs, which stretch one pass to most of a second. So an attempt waits this much
# longer than the ping timeout, and longer still on a paced route, whose recomputations delay other requests.
SILENCE_MARGIN_S = 0.75
PACED_SILENCE_MARGIN_S = 2.5
SILENCE_SLACK_SHARE = 0.6  # Of the time that a move would leave until the next token's deadline.
_BACKLOG_FACTOR = 2  # A replacement has jobs of its own, and shares its cores.
DISCONNECT_AFTER_S = 30.0
SLOW_STEP_S = 0.5  # New requests then avoid the member.
MIN_STEP_TIMEOUT_S = 2.0  # The request then fails over.
# A slow member's delay exceeds this share of the token interval, plus a multiple of the fast members' delay.
MAX_DELAY_SHARE = 0.04
REMOTE_DELAY_FACTOR = 2
LOCAL_DELAY_FACTOR = 8  # Members that wait for the same cores differ widely by chance.
# Each change of members adds a route, whose frames cost the same however few streams are left on it.
AVOIDANCE_DURATION_S = 60.0
MIN_REROUTE_INTERVAL_S = 5.0
DELAY_SAMPLE_INTERVAL_S = 0.2
MIN_SLACK_S = 3.0  # A stream that is further ahead of its deadlines waits for a slow member to recover.
LATE_MOVE_FACTOR = 1.75  # A stream that a move cannot keep on time moves only if its steps take this many intervals.
MOVE_ROUND_TRIP_COUNT = 7  # Five open a link, and two fetch a replacement's edges.
_PING_ALL_INTERVAL_S = 5.0
_ROUND_TRIP_WEIGHT = 0.05
_OUTAGE_ROUND_TRIP_S = 5.0  # Above any ping timeout. A later answer ends an outage, and does not measure latency.
_PROGRESS_TIMEOUT_S = 1.0
# A member may be this many times slower than its model's measured speed before it is avoided, and before it fails.
SLOW_FACTOR = 4
STALLED_FACTOR = 16
# A prompt may also queue behind other jobs for this multiple of its ticket's timeout, while its member is active.
MAX_QUEUEING_FACTOR = 2


@dataclasses.dataclass(slots=True)
class _Progress:
    """What the members of a slow attempt have reported since its step was issued."""

    issued_at_s: float
    advanced_at_s: float  # When `position_count` last grew by a step.
    active_at_s: float  # When it grew, or the member that is behind had computed for other jobs.
    position_count: int = 0  # Received and computed, over all members.
    activity_count: int = 0
    is_diagnosed: bool = False


class FailoverCause(enum.Enum):
    LOST = "lost"  # A member disconnected, or was suspended or convicted.
    REPORTED = "reported"  # A member failed its job, as after a neighbour's loss.
    FULL = "full"
    REMNANT = "remnant"  # No fault: its route's last streams join one that is in use.
    SILENT = "silent"
    SLOW = "slow"
    STALLED = "stalled"


class Watchdog:
    def __init__(
        self, directory: Directory, router: Router, planner: Planner, jobs: Mapping[Attempt, Reservation]
    ) -> None:
        self.failover_counts = collections.Counter[FailoverCause]()
        self._directory = directory
        self._router = router
        self._planner = planner
        self._jobs = jobs
        self._ping_after_s = MIN_PING_AFTER_S
        self._slow_members: dict[MemberState, float] = {}  # With the time per token that a replacement would save.
        self._rerouted_at_s: dict[str, float] = {}  # By manifest ID.
        self._pinged_at_s: dict[MemberState, float] = {}  # Until the answer.
        self._mean_round_trip_s = 0.0
        # When the replacement of a silent member will have computed the jobs that have left that one.
        self._backlog_until_s = weakref.WeakKeyDictionary[MemberState, float]()
        self._pinged_all_at_s = 0.0
        self._resumed_at_s = 0.0
        self._scanned_at_s = float("-inf")
        self._waiting_attempts: list[Attempt] = []  # For a step that was issued by `_scanned_at_s`.
        self._diagnosed_attempts: set[Attempt] = set()
        self._progress = weakref.WeakKeyDictionary[Attempt, _Progress]()

    async def run(self) -> NoReturn:
        while True:
            started_at_s = get_monotonic_s()
            await asyncio.sleep(SWEEP_INTERVAL_S)
            now_s = get_monotonic_s()
            if now_s - started_at_s > MIN_PING_TIMEOUT_S:
                # This process was paused, so a missing answer says nothing about a member.
                self._resumed_at_s = now_s
            elif now_s - self._resumed_at_s > MIN_PING_TIMEOUT_S:
                self._ping_after_s = MIN_PING_AFTER_S + min(1.5 * self._planner.mean_latency_s, 1.0)
                self._expire_pings(now_s)
                self._inspect_late_attempts(now_s)
                self._find_slow_members(now_s)
                if self._slow_members and self._planner.can_afford_move():
                    self._move_urgent_stream(now_s)

    def fail_attempt(self, attempt: Attempt, cause: FailoverCause, reason: str) -> None:
        self.failover_counts[cause] += not attempt.ended.done()
        attempt.end(UnavailableError(reason))

    def _inspect_late_attempts(self, now_s: float) -> None:
        """A step that was issued after the latest full scan cannot be late sooner than `_ping_after_s` after it."""
        late_before_s = now_s - self._ping_after_s
        if self._scanned_at_s <= late_before_s:
            self._scanned_at_s, self._waiting_attempts = now_s, list(self._jobs)
        self._waiting_attempts = [each for each in self._waiting_attempts if each.issued_at_s <= self._scanned_at_s]
        for attempt in self._waiting_attempts:
            if attempt.issued_at_s <= late_before_s and not attempt.ended.done() and (job := self._jobs.get(attempt)):
                self._inspect_attempt(attempt, job, now_s)

    def _find_slow_members(self, now_s: float) -> None:
        self._slow_members = {key: delay_s for key, delay_s in self._slow_members.items() if now_s < key.slow_until_s}
        for (manifest_id, members), route in self._planner.routes.items():
            is_due = now_s >= self._rerouted_at_s.get(manifest_id, -math.inf) + MIN_REROUTE_INTERVAL_S
            if is_due and route.is_slow and route.streams and self._slow_members.keys().isdisjoint(members):
                self._compare_members(manifest_id, route, now_s)

    def _compare_members(self, manifest_id: str, route: RouteLoad, now_s: float) -> None:
        """Compare each member of a slow route with its fast ones, which have the same jobs, and with replacements."""
        alternatives = {
            member: [each for each in self._router.get_loaders((manifest_id, index)) if each not in route.members]
            for index, member in enumerate(route.members)
        }
        members, delays_s = {*route.members, *itertools.chain(*alternatives.values())}, {}
        for member in members:
            self._ping_member(member, now_s, DELAY_SAMPLE_INTERVAL_S)
            if (delay_s := math.inf if member.is_unresponsive else member.delays.get_mean_s(now_s)) is not None:
                delays_s[member] = delay_s
        if len(delays_s) < len(members):
            return
        fast_delay_s = sorted(map(delays_s.__getitem__, route.members))[(len(route.members) - 1) // 4]
        factor = REMOTE_DELAY_FACTOR if route.is_remote else LOCAL_DELAY_FACTOR
        for member, others in alternatives.items():
            best = min(others, key=delays_s.__getitem__, default=None)
            expected_s = max(fast_delay_s, delays_s[best] if best else 0.0)
            if MAX_DELAY_SHARE * route.costs.token_interval_s + factor * expected_s < delays_s[member] < math.inf:
                self._slow_members[member], self._rerouted_at_s[manifest_id] = delays_s[member] - expected_s, now_s
                member.slow_until_s = now_s + AVOIDANCE_DURATION_S
                if best:
                    best.slow_until_s = 0.0

    def _move_urgent_stream(self, now_s: float) -> None:
        moves = []
        has_fast_route: dict[str, bool] = {}  # By manifest ID. It is absent until a healthy route has been measured.
        for (manifest_id, members), each in self._planner.routes.items():
            if each.streams and all(member.is_healthy(now_s) for member in members):
                has_fast_route[manifest_id] = has_fast_route.get(manifest_id, False) or not each.is_slow
        for attempt, job in self._jobs.items():
            route = job.route
            if route is None or not (route.is_slow and has_fast_route.get(job.manifest_id, True)):
                continue
            if (slack_s := job.get_deadline_s() - now_s) >= MIN_SLACK_S:
                continue
            remaining_count = job.max_tokens - job.token_count
            if job.prompt or remaining_count * (route.latency_s - job.costs.token_interval_s) <= max(0.0, slack_s):
                continue
            if slack_s < _predict_move_s(job) and route.latency_s < LATE_MOVE_FACTOR * job.costs.token_interval_s:
                continue
            for block_index, member in enumerate(attempt.members):
                if member in self._slow_members and not attempt.ended.done():
                    is_earlier = remaining_count * self._slow_members[member] > _predict_move_s(job)
                    if is_earlier and self._router.count_preferred_members((job.manifest_id, block_index)):
                        moves.append((slack_s, attempt, member))
        if moves:
            _, attempt, member = min(moves, key=lambda move: move[0])
            self.fail_attempt(
                attempt, FailoverCause.SLOW, f"member_id={member.member_id} is too slow for the deadlines"
            )

    def _inspect_attempt(self, attempt: Attempt, job: Reservation, now_s: float) -> None:
        waited_s = now_s - max(attempt.issued_at_s, self._resumed_at_s)
        if waited_s < self._ping_after_s:
            return
        awaits_silent_member = False
        for block_index, member in enumerate(attempt.members):
            if member.is_unresponsive and self._can_replace(attempt, job, block_index):
                if self._should_leave(attempt, job, member, now_s):
                    hop_s = job.costs.compute_prompt_cost(job.prompt_token_count + job.token_count).hop_s
                    backlog_s = self._get_backlog_s(member, now_s) + _BACKLOG_FACTOR * hop_s
                    self._backlog_until_s[member] = now_s + backlog_s
                    self.fail_attempt(attempt, FailoverCause.SILENT, f"member_id={member.member_id} does not answer")
                    return
                awaits_silent_member = True
            self._ping_member(member, now_s, self._ping_after_s)
        if awaits_silent_member:
            return  # A diagnosis would relay the edges of its healthy neighbours.
        if waited_s > SLOW_STEP_S and attempt not in self._diagnosed_attempts:
            progress = self._progress.get(attempt)
            if progress is None or progress.issued_at_s != attempt.issued_at_s:
                issued_at_s = attempt.issued_at_s
                progress = self._progress[attempt] = _Progress(issued_at_s, issued_at_s, issued_at_s)
            timeout_s = self._compute_step_timeout_s(attempt, job, progress.is_diagnosed)
            if min(waited_s, now_s - progress.active_at_s) > timeout_s:
                self._diagnosed_attempts.add(attempt)
                start_task(self._diagnose_attempt(attempt, job, progress))

    def _can_replace(self, attempt: Attempt, job: Reservation, block_index: int) -> bool:
        return self._router.has_alternative((job.manifest_id, block_index), attempt.members) or (
            not attempt.ticket.is_retained and self._directory.has_other_scheduler(attempt.model.manifest)
        )

    def _should_leave(self, attempt: Attempt, job: Reservation, silent_member: MemberState, now_s: float) -> bool:
        """Only a job that a move would keep on time leaves before the margin. In an overload, none would be.

        A move repeats the time that the step has taken while its members answered, and follows the earlier moves. A
        stream that no move would keep on time may still be if its member was only stalled, so it waits like the others.
        """
        silent_s = now_s - self._pinged_at_s.get(silent_member, now_s)
        answered_s = now_s - silent_s - max(attempt.issued_at_s, self._resumed_at_s) - self._ping_after_s
        move_s = _predict_move_s(job) + self._get_backlog_s(silent_member, now_s)
        slack_s = job.get_deadline_s() - max(move_s, answered_s) - now_s
        if slack_s > 0 and silent_s > SILENCE_SLACK_SHARE * (silent_s + slack_s) and not self._planner.is_overloaded:
            return True
        is_paced = job.token_count and self._planner.is_paced(job.costs)
        return self._is_silent(silent_member, now_s - (PACED_SILENCE_MARGIN_S if is_paced else SILENCE_MARGIN_S))

    def _get_backlog_s(self, silent_member: MemberState, now_s: float) -> float:
        return max(0.0, self._backlog_until_s.get(silent_member, now_s) - now_s)

    def _compute_step_timeout_s(self, attempt: Attempt, job: Reservation, is_stall: bool) -> float:
        """Return the time after which a step is slow or, if `is_stall`, stalled."""
        layout, costs = attempt.model.layout, job.costs
        token_count = min(attempt.issued_count - attempt.committed_count, layout.prefill_step_token_count)
        step = costs.compute_prompt_cost(attempt.issued_count, attempt.issued_count - token_count)
        compute_s = costs.pass_s + max(step.hop_s, job.step_s)  # At one member.
        # A trace covers the cached positions too, so its upload may outlast every member's progress.
        trace_size_bytes = attempt.count_trace_bytes() if layout.has_experts else 0
        transfer_s = (token_count * sum(layout.row_sizes_bytes) + trace_size_bytes) / MIN_BYTES_PER_S
        # Slow pings show congestion or a distant network, for which no single member is to blame.
        shared_s = 8 * self._mean_round_trip_s + transfer_s + layout.block_count * compute_s
        frame_s = job.route.compute_frame_s() if job.route else 0.0
        if is_stall:
            return MIN_STEP_TIMEOUT_S + shared_s + STALLED_FACTOR * compute_s + SLOW_FACTOR * frame_s
        return SLOW_STEP_S + shared_s + SLOW_FACTOR * compute_s + frame_s + (job.predicted_s if job.prompt else 0.0)

    def _ping_member(self, member: MemberState, now_s: float, interval_s: float) -> None:
        is_due = now_s - member.delays.sampled_at_s > interval_s
        if is_due and member.connection and member not in self._pinged_at_s:
            self._pinged_at_s[member] = now_s
            start_task(self._await_ping(member))

    async def _await_ping(self, member: MemberState) -> None:
        connection = member.connection
        try:
            await member.call(Ping(), DISCONNECT_AFTER_S)
        except ShardexError as error:
            if connection:
                connection.close(str(error))
        else:
            now_s, pinged_at_s = get_monotonic_s(), self._pinged_at_s[member]
            # A member can overstate `round_trip_s`.
            member.delays.add_sample(max(0.0, now_s - pinged_at_s - member.round_trip_s), now_s)
            self._record_round_trip(now_s - pinged_at_s)
            member.is_unresponsive = False
        finally:
            del self._pinged_at_s[member]

    def _record_round_trip(self, round_trip_s: float) -> None:
        if round_trip_s < _OUTAGE_ROUND_TRIP_S:
            sample_s = min(round_trip_s, self._compute_ping_timeout_s(), 1.0)
            self._mean_round_trip_s += _ROUND_TRIP_WEIGHT * (sample_s - self._mean_round_trip_s)

    def _compute_ping_timeout_s(self) -> float:
        return MIN_PING_TIMEOUT_S + 4 * self._mean_round_trip_s

    def _is_silent(self, member: MemberState, time_s: float) -> bool:
        """Return whether the member's ping had expired by `time_s`."""
        # The mean is stale when a ping is sent, and current once the route's other members have answered.
        oldest_s = time_s - self._compute_ping_timeout_s()
        # On a slow link, the answer follows the bytes that are in flight, and those show that the member runs.
        received_at_s = member.connection.received_at_s if member.connection else 0.0
        return max(self._pinged_at_s.get(member, 0.0), received_at_s) < oldest_s

    def _expire_pings(self, now_s: float) -> None:
        expired_count = 0
        for member in self._pinged_at_s:
            is_silent = self._is_silent(member, now_s)
            expired_count += is_silent and not member.is_unresponsive
            member.is_unresponsive = is_silent
        if expired_count > 1 and now_s > self._pinged_all_at_s + _PING_ALL_INTERVAL_S:
            # Members often fail together. Pinging all of them now avoids one timeout per failed member.
            self._pinged_all_at_s = now_s
            for member in self._directory.members.values():
                self._ping_member(member, now_s, self._ping_after_s)

    async def _diagnose_attempt(self, attempt: Attempt, job: Reservation, progress: _Progress) -> None:
        """Avoid the first member that is behind, and fail the attempt if that member has stalled."""
        issued_count = attempt.issued_count
        request = QueryProgress(attempt.ticket.ticket_id, attempt.branch)
        # An upload extends a call's own timeout, and must not delay the diagnosis.
        calls = [
            asyncio.wait_for(member.call(request, _PROGRESS_TIMEOUT_S), _PROGRESS_TIMEOUT_S)
            for member in attempt.members
        ]
        results = await asyncio.gather(*calls, return_exceptions=True)
        self._diagnosed_attempts.remove(attempt)
        if (attempt.issued_count, attempt.branch) != (issued_count, request.branch) or attempt.ended.done():
            return
        reports = [result if isinstance(result, JobProgress) else JobProgress() for result in results]
        if issued_count == attempt.ticket.max_token_count:
            reports = [JobProgress(issued_count, issued_count) if each.has_ended else each for each in reports]
        block_index = _find_lagging_block(attempt, reports)
        was_diagnosed, progress.is_diagnosed = progress.is_diagnosed, True
        position_count = sum(
            min(issued_count, each.received_count) + min(issued_count, each.computed_count) for each in reports
        )
        now_s, is_prefill = get_monotonic_s(), not attempt.committed_count
        step_token_count = attempt.model.layout.prefill_step_token_count
        if is_prefill and position_count - progress.position_count >= min(issued_count, step_token_count):
            progress.position_count, progress.advanced_at_s, progress.active_at_s = position_count, now_s, now_s
        elif was_diagnosed:
            # The member's word is not proof, so it earns only a bounded wait.
            timeout_s = self._compute_step_timeout_s(attempt, job, True)
            timeout_s += MAX_QUEUEING_FACTOR * attempt.ticket.first_token_timeout_s
            is_active = reports[block_index].activity_count > progress.activity_count
            if not is_active or not is_prefill or now_s > progress.advanced_at_s + timeout_s:
                attempt.avoid_suspects(block_index)
                self.failover_counts[FailoverCause.STALLED] += 1
                attempt.fail_block(block_index, f"the step at position={issued_count - 1} timed out")
                return
            progress.active_at_s = now_s
        if not was_diagnosed and (not is_prefill or issued_count <= step_token_count or progress.active_at_s != now_s):
            attempt.avoid_suspects(block_index, has_failed=False)
        progress.activity_count = reports[block_index].activity_count


def _predict_move_s(job: Reservation) -> float:
    """Return the time of the job's next token on another route that is as loaded as its own.

    A resumption computes less than that prompt, but it first waits for the links and the edges of its replacement.
    """
    prompt = job.costs.compute_prompt_cost(job.prompt_token_count + job.token_count)
    if job.route is None:
        return prompt.idle_s
    round_trip_s = 2 * job.network_s / (job.costs.block_count + 1)
    return job.route.predict_prompt_s(prompt.idle_s) + MOVE_ROUND_TRIP_COUNT * round_trip_s


def _find_lagging_block(attempt: Attempt, reports: list[JobProgress]) -> int:
    """Return the first block whose output lacks an issued position. The gateway counts relayed outputs itself."""
    for block_index, report in enumerate(reports[:-1]):
        is_relayed = attempt.ticket.relayed_edges[block_index + 1]
        if (attempt.relayed_counts[block_index + 1] if is_relayed else report.computed_count) != attempt.issued_count:
            return block_index
    return len(reports) - 1
