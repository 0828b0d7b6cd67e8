"""Finds the member that stalls an attempt. A timeout reroutes the request; it never convicts."""

import asyncio
import weakref
from collections.abc import Collection
from typing import NoReturn

from shardex.chain.layout import MIN_MULTIPLICATIONS_PER_S
from shardex.chain.messages import JobProgress, Ping, QueryProgress
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.admission import AdmissionControl
from shardex.gateway.routing.directory import Directory, MemberState
from shardex.gateway.routing.router import Router
from shardex.gateway.running.attempt import Attempt
from shardex.tasks import start_task

MIN_BYTES_PER_S = 5e5  # The slowest link for which a step timeout allows.
SWEEP_INTERVAL_S = 0.05
# A route is pinged once a step has taken this long, plus 1.5 times the mean, so that pings do not add to a queue.
MIN_PING_AFTER_S = 0.15
MIN_PING_TIMEOUT_S = 0.25
DISCONNECT_AFTER_S = 30.0
SLOW_STEP_S = 0.5  # New requests then avoid the member.
MIN_STEP_TIMEOUT_S = 2.0  # The request then fails over.
_PING_ALL_INTERVAL_S = 5.0
_ROUND_TRIP_WEIGHT = 0.05
_OUTAGE_ROUND_TRIP_S = 5.0  # Above any ping timeout. A later answer ends an outage, and does not measure latency.
_PROGRESS_TIMEOUT_S = 1.0
_MEAN_QUEUED_TOKEN_COUNT = 16  # Per job, when some are in prefill.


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
        self._slow_attempts = weakref.WeakSet[Attempt]()
        # The highest sum of the positions that an attempt's members have reported, and when.
        self._progress = weakref.WeakKeyDictionary[Attempt, tuple[int, float]]()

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
        for block_index, member in enumerate(attempt.members):
            key = (attempt.ticket.manifest_id, block_index)
            if member.is_unresponsive and self._router.has_alternative(key, attempt.members):
                attempt.end(UnavailableError(f"member_id={member.member_id} does not answer"))
                return
            self._ping_member(member, now_s)
        if waited_s > SLOW_STEP_S and attempt not in self._diagnosed_attempts:
            # Slow pings show congestion or a distant network, for which no single member is to blame.
            _, progressed_at_s = self._progress.get(attempt, (0, 0.0))
            waited_s = min(waited_s, now_s - progressed_at_s) - 8 * self._mean_round_trip_s
            # Jobs accumulate at a slow member, so they extend the first threshold as little as possible.
            is_slow = attempt not in self._slow_attempts and waited_s > SLOW_STEP_S + _compute_work_time_s(attempt, 1)
            is_overdue = waited_s > MIN_STEP_TIMEOUT_S + _compute_work_time_s(attempt, _MEAN_QUEUED_TOKEN_COUNT)
            if is_slow or is_overdue:
                self._diagnosed_attempts.add(attempt)
                start_task(self._diagnose_attempt(attempt, should_fail=is_overdue))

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

    def _expire_pings(self, now_s: float) -> None:
        # The mean is stale when a ping is sent, and current once the route's other members have answered.
        oldest_s = now_s - self._compute_ping_timeout_s()
        expired = [
            member
            for member, pinged_at_s in self._pinged_at_s.items()
            if pinged_at_s < oldest_s and not member.is_unresponsive
        ]
        for member in expired:
            member.is_unresponsive = True
        if len(expired) > 1 and now_s > self._pinged_all_at_s + _PING_ALL_INTERVAL_S:
            # Members often fail together. Pinging all of them now avoids one timeout per failed member.
            self._pinged_all_at_s = now_s
            for member in self._directory.members.values():
                self._ping_member(member, now_s)

    async def _diagnose_attempt(self, attempt: Attempt, should_fail: bool) -> None:
        """Avoid the first member that is behind. An attempt that still makes progress does not fail."""
        issued_count = attempt.issued_count
        request = QueryProgress(attempt.ticket.ticket_id, attempt.branch)
        # An upload extends a call's own timeout, and must not delay the diagnosis.
        calls = [
            asyncio.wait_for(member.call(request, _PROGRESS_TIMEOUT_S), _PROGRESS_TIMEOUT_S)
            for member in attempt.members
        ]
        results = await asyncio.gather(*calls, return_exceptions=True)
        self._diagnosed_attempts.remove(attempt)
        self._slow_attempts.add(attempt)
        if (attempt.issued_count, attempt.branch) != (issued_count, request.branch) or attempt.ended.done():
            return
        reports = [result if isinstance(result, JobProgress) else JobProgress() for result in results]
        if issued_count == attempt.ticket.max_token_count:
            reports = [JobProgress(issued_count, issued_count) if each.has_ended else each for each in reports]
        progress_count = sum(
            min(issued_count, each.received_count) + min(issued_count, each.computed_count) for each in reports
        )
        previous_count, _ = self._progress.get(attempt, (0, 0.0))
        if issued_count - attempt.committed_count > 1 and progress_count > previous_count:
            self._progress[attempt] = progress_count, get_monotonic_s()
            should_fail = False
        for block_index, report in enumerate(reports):
            edge_index = block_index + 1
            is_relayed = attempt.ticket.relayed_edges[edge_index]
            count = [*attempt.relayed_counts, 0][edge_index] if is_relayed else report.computed_count
            if count != issued_count:
                attempt.avoid_suspects(block_index)
                if should_fail:
                    attempt.fail_block(block_index, f"the step at position={issued_count - 1} timed out")
                return


def _compute_work_time_s(attempt: Attempt, tokens_per_other_job: int) -> float:
    """Return the time allowed for the step's computation and transfers, and for the jobs that share its members."""
    layout = attempt.model.layout
    token_count = min(attempt.issued_count - attempt.committed_count, layout.prefill_step_token_count)
    context_factor = 1 + attempt.issued_count / (6 * attempt.model.manifest.content.architecture.hidden_size)
    compute_s = context_factor * sum(layout.parameter_counts) / MIN_MULTIPLICATIONS_PER_S
    transfer_s = sum(layout.row_sizes_bytes) / MIN_BYTES_PER_S
    other_job_count = max(member.lag.running_count for member in attempt.members) - 1
    return (token_count + other_job_count * tokens_per_other_job) * (compute_s + transfer_s)
