"""Finds the member that stalls an attempt. A timeout reroutes the request; it never convicts."""

import asyncio
from collections.abc import Collection
from typing import NoReturn

from shardex.chain.layout import MIN_MULTIPLICATIONS_PER_S
from shardex.chain.messages import Ping, QueryProgress
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.admission import AdmissionControl
from shardex.gateway.routing.directory import Directory, MemberState
from shardex.gateway.routing.router import Router
from shardex.gateway.running.attempt import Attempt
from shardex.tasks import start_task
from shardex.transport.connection import MIN_BYTES_PER_S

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
            waited_s -= 8 * self._mean_round_trip_s
            # Jobs accumulate at a slow member, so they extend the first threshold as little as possible.
            is_slow = not attempt.is_reported_slow and waited_s > SLOW_STEP_S + _compute_work_time_s(attempt, 1)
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
        """Blame the first member that does not claim to have computed the overdue step."""
        issued_count = attempt.issued_count
        request = QueryProgress(attempt.ticket.ticket_id)
        # An upload extends a call's own timeout, and must not delay the diagnosis.
        calls = [
            asyncio.wait_for(member.call(request, _PROGRESS_TIMEOUT_S), _PROGRESS_TIMEOUT_S)
            for member in attempt.members
        ]
        counts = await asyncio.gather(*calls, return_exceptions=True)
        self._diagnosed_attempts.remove(attempt)
        attempt.is_reported_slow = True
        if attempt.issued_count != issued_count or attempt.ended.done():
            return
        for block_index, count in enumerate(counts):
            size_bytes = attempt.model.layout.get_edge_size_bytes(
                block_index + 1, issued_count, attempt.ticket.prompt_token_count
            )
            observed = attempt.observed_edges[block_index + 1]
            is_behind = count != issued_count if observed is None else len(observed) < size_bytes
            if is_behind:
                attempt.blame_block(block_index)
                if should_fail:
                    attempt.fail_block(block_index, f"the step at position={issued_count - 1} timed out")
                return


def _compute_work_time_s(attempt: Attempt, tokens_per_other_job: int) -> float:
    """Return the time allowed for the step's computation and transfers, and for the jobs that share its members."""
    layout = attempt.model.layout
    token_count = attempt.issued_count - attempt.completed_count
    context_factor = 1 + attempt.issued_count / (6 * attempt.model.manifest.content.architecture.hidden_size)
    compute_s = context_factor * sum(layout.parameter_counts) / MIN_MULTIPLICATIONS_PER_S
    transfer_s = sum(layout.row_sizes_bytes) / MIN_BYTES_PER_S
    other_job_count = max(member.lag.running_count for member in attempt.members) - 1
    return (token_count + other_job_count * tokens_per_other_job) * compute_s + token_count * transfer_s
