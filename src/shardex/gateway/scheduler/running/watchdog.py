"""Finds the member that stalls an attempt. A timeout reroutes the request; it never convicts."""

import asyncio
import dataclasses
import weakref
from collections.abc import Collection
from typing import NoReturn

from shardex.chain.layout import ROWS_PER_MEMORY_READ
from shardex.chain.messages import JobProgress, Ping, QueryProgress
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.scheduler.admission.control import AdmissionControl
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
# A member yields to its volunteer's programs, which stretch one pass to most of a second. New requests avoid it after
# the ping timeout, but an attempt waits this much longer. The queues of a paced chain under load use that time.
UNPACED_SILENCE_MARGIN_S = 0.75
DISCONNECT_AFTER_S = 30.0
SLOW_STEP_S = 0.5  # New requests then avoid the member.
MIN_STEP_TIMEOUT_S = 2.0  # The request then fails over.
MAX_SLACK_S = 3.0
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


class Watchdog:
    def __init__(
        self, directory: Directory, router: Router, admission: AdmissionControl, attempts: Collection[Attempt]
    ) -> None:
        self._directory = directory
        self._router = router
        self._admission = admission
        self._ping_after_s = MIN_PING_AFTER_S
        self._attempts = attempts
        self._pinged_at_s: dict[MemberState, float] = {}  # Until the answer.
        self._answered_at_s: dict[MemberState, float] = {}
        self._mean_round_trip_s = 0.0
        self._pinged_all_at_s = 0.0
        self._resumed_at_s = 0.0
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
                self._ping_after_s = MIN_PING_AFTER_S + min(1.5 * self._admission.mean_latency_s, 1.0)
                self._expire_pings(now_s)
                for attempt in self._attempts:
                    self._inspect_attempt(attempt, now_s)

    def _inspect_attempt(self, attempt: Attempt, now_s: float) -> None:
        waited_s = now_s - max(attempt.issued_at_s, self._resumed_at_s)
        if waited_s < self._ping_after_s or attempt.ended.done():
            return
        can_wait = waited_s < _compute_slack_s(attempt)
        has_margin = not attempt.ticket.batch_interval_s or self._admission.is_idle
        for block_index, member in enumerate(attempt.members):
            key = (attempt.ticket.manifest_id, block_index)
            is_lost = member.is_unresponsive and (
                not has_margin or self._is_silent(member, now_s - UNPACED_SILENCE_MARGIN_S)
            )
            if is_lost and not can_wait and self._router.has_alternative(key, attempt.members):
                attempt.end(UnavailableError(f"member_id={member.member_id} does not answer"))
                return
            self._ping_member(member, now_s)
        if can_wait and any(member.is_unresponsive for member in attempt.members):
            return  # A diagnosis would relay the edges of its healthy neighbours.
        if waited_s > SLOW_STEP_S and attempt not in self._diagnosed_attempts:
            progress = self._progress.get(attempt)
            if progress is None or progress.issued_at_s != attempt.issued_at_s:
                issued_at_s = attempt.issued_at_s
                progress = self._progress[attempt] = _Progress(issued_at_s, issued_at_s, issued_at_s)
            timeout_s = self._compute_step_timeout_s(attempt, progress.is_diagnosed)
            if min(waited_s, now_s - progress.active_at_s) > timeout_s:
                self._diagnosed_attempts.add(attempt)
                start_task(self._diagnose_attempt(attempt, progress))

    def _compute_step_timeout_s(self, attempt: Attempt, is_stall: bool) -> float:
        """Return the time after which a step is slow or, if `is_stall`, stalled."""
        layout, schedule = attempt.model.layout, self._admission.get_schedule(attempt.model)
        token_count = min(attempt.issued_count - attempt.committed_count, layout.prefill_step_token_count)
        position, row_count = attempt.issued_count - token_count, max(token_count, ROWS_PER_MEMORY_READ)
        cost = sum(layout.compute_step_cost(index, position, row_count) for index in range(layout.block_count))
        compute_s = cost / schedule.cost_per_s / layout.block_count  # At one member.
        transfer_s = token_count * sum(layout.row_sizes_bytes) / MIN_BYTES_PER_S
        # Slow pings show congestion or a distant network, for which no single member is to blame.
        shared_s = 8 * self._mean_round_trip_s + transfer_s + layout.block_count * compute_s
        if is_stall:
            return MIN_STEP_TIMEOUT_S + shared_s + STALLED_FACTOR * compute_s + SLOW_FACTOR * schedule.mean_latency_s
        return SLOW_STEP_S + shared_s + SLOW_FACTOR * compute_s

    def _ping_member(self, member: MemberState, now_s: float) -> None:
        is_due = now_s - self._answered_at_s.get(member, 0.0) > self._ping_after_s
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
            self._answered_at_s[member] = now_s = get_monotonic_s()
            self._record_round_trip(now_s - self._pinged_at_s[member])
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
                self._ping_member(member, now_s)

    async def _diagnose_attempt(self, attempt: Attempt, progress: _Progress) -> None:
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
            timeout_s = self._compute_step_timeout_s(attempt, True)
            timeout_s += MAX_QUEUEING_FACTOR * attempt.ticket.first_token_timeout_s
            is_active = reports[block_index].activity_count > progress.activity_count
            if not is_active or not is_prefill or now_s > progress.advanced_at_s + timeout_s:
                attempt.avoid_suspects(block_index)
                attempt.fail_block(block_index, f"the step at position={issued_count - 1} timed out")
                return
            progress.active_at_s = now_s
        if not was_diagnosed and (not is_prefill or issued_count <= step_token_count or progress.active_at_s != now_s):
            attempt.avoid_suspects(block_index, has_failed=False)
        progress.activity_count = reports[block_index].activity_count


def _compute_slack_s(attempt: Attempt) -> float:
    """A paced stream is ahead of its deadlines, so it outwaits a short pause instead of computing its prompt again.

    Older streams wait longer, so the prompts of a lost member's streams are not all computed at once.
    """
    ticket = attempt.ticket
    age_s = (attempt.committed_count - ticket.prompt_token_count) * ticket.batch_interval_s
    return min(MAX_SLACK_S, age_s / 2, SLOW_STEP_S + age_s / 8)


def _find_lagging_block(attempt: Attempt, reports: list[JobProgress]) -> int:
    """Return the first block whose output lacks an issued position. The gateway counts relayed outputs itself."""
    for block_index, report in enumerate(reports[:-1]):
        is_relayed = attempt.ticket.relayed_edges[block_index + 1]
        if (attempt.relayed_counts[block_index + 1] if is_relayed else report.computed_count) != attempt.issued_count:
            return block_index
    return len(reports) - 1
