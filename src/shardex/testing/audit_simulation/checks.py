"""The simulator's driver of `CheckPolicy`, with models of uplinks, disks, screeners and replicas."""

import math
from collections.abc import Generator

from shardex.audit import policy
from shardex.audit.verdict import Verdict
from shardex.gateway.scheduler.auditing.auditor import MIN_PASSED_CHECK_COUNT_FOR_BATCHING
from shardex.gateway.scheduler.auditing.check_batches import compute_batch_interval_s
from shardex.gateway.scheduler.auditing.evidence import compute_hedge_delay_s, compute_overdue_delay_s
from shardex.gateway.scheduler.auditing.relay import compute_fetch_timeout_s
from shardex.gateway.scheduler.routing.member_state import WITNESSED_JOB_COUNT
from shardex.ledger.records import Disposition, Outcome
from shardex.registry.suspensions import SUSPENSION_DURATION_S, compute_witness_period
from shardex.testing.audit_simulation.gateways import Gateways
from shardex.testing.audit_simulation.payments import Ledger
from shardex.testing.audit_simulation.world import Attempt, Member, Process, World
from shardex.transport.calls import DEADLINE_BYTES_PER_S

ROUND_TRIP_S = 0.04
COMMIT_DELAY_S = 0.1
UNSYNCED_DURATION_S = 35.0  # A power cut loses the spool's writes of this long.
MISMATCH_REPLAY_COUNT = 10  # The judge's noisy runs.
_BATCH_POLL_REQUEST_COUNT = 8  # A gateway reconsiders the delay of a batch after every request.


class Check:
    def __init__(
        self,
        world: World,
        ledger: Ledger,
        gateways: Gateways,
        attempt: Attempt,
        block_index: int,
        disposition: Disposition,
    ) -> None:
        self.attempt = attempt
        self.is_resolved = False
        self.is_vouched = disposition == Disposition.SCREEN and world.random.random() < world.scenario.colluding_share
        self._world = world
        self._ledger = ledger
        self._gateways = gateways
        self._block_index = block_index
        self._disposition = disposition
        self._is_blocking = True
        self._set_gateway(attempt.gateway_index)
        self._process = self._run_check(is_adopted=False)
        world.resume_process(self._process, COMMIT_DELAY_S)

    def stop(self) -> None:
        self._world.stop_process(self._process)

    def restart_at_adopter(self, gateway_index: int, has_saved_edges: bool) -> None:
        if not has_saved_edges:
            self.attempt.relayed_indices.clear()
        self._set_gateway(gateway_index)
        self._is_blocking = not self.is_resolved
        if self._is_blocking:
            self._windows[self._block_index].block_until_resolved(self)
        self._process = self._run_check(is_adopted=True)
        self._world.resume_process(self._process)

    def _set_gateway(self, gateway_index: int) -> None:
        self.gateway_index = gateway_index
        self._windows = [member.windows[gateway_index] for member in self.attempt.members]

    def _update_claims(self) -> None:
        if any(member.scheduler_index != self.gateway_index for member in self.attempt.members):
            self._gateways.update_claims(self.gateway_index)

    def has_lost_edge(self, block_index: int) -> bool:
        ended_at_s, member = self.attempt.ended_at_s, self.attempt.members[block_index]
        return any(0 <= time_s - ended_at_s < UNSYNCED_DURATION_S for time_s in member.power_cut_times_s[-32:])

    def _run_check(self, is_adopted: bool) -> Process:
        world, window = self._world, self._windows[self._block_index]
        if (
            not is_adopted
            and self.attempt.members[self._block_index].scheduler_index == self.gateway_index
            and window.passed_check_count >= MIN_PASSED_CHECK_COUNT_FOR_BATCHING
            and self._disposition != Disposition.ESCALATION
        ):
            poll_s = _BATCH_POLL_REQUEST_COUNT / world.scenario.requests_per_s
            while (delay_s := -world.now_s % compute_batch_interval_s(window.get_utilization())) > poll_s:
                yield poll_s / 2
            yield delay_s
        block_index = None if self.is_resolved else self._block_index
        actions = world.scenario.policy_type(
            block_index, len(self._windows), self._get_status().suspended_indices
        ).run()
        event = None
        while True:
            try:
                action = actions.send(event)
            except StopIteration:
                del world.open_checks[self]
                return
            event = yield from self._perform_action(action)

    def _readmit_member(self, member: Member) -> Process:
        if self in member.suspending_checks:
            member.disputing_checks.add(self)
        yield from ()

    def _perform_action(self, action: policy.Action) -> Generator[float, None, object]:
        world, members = self._world, self.attempt.members
        match action:
            case policy.LoadEdge(edge_index):
                return (yield from self._load_edge(edge_index))
            case policy.JudgeBlocks(span):
                return (yield from self._judge_blocks(span))
            case policy.ReadStatus():
                return self._get_status()
            case policy.WitnessMembers(span):
                for member in members[span.start : span.stop]:
                    if period := compute_witness_period(member.witness_period, world.now_s):
                        member.witness_period = period
                        member.witnessed_job_count = WITNESSED_JOB_COUNT
            case policy.SetSuspension(block_indices, is_suspended):
                for index in sorted(block_indices):
                    checks = members[index].suspending_checks
                    (checks.add if is_suspended else checks.discard)(self)
                    members[index].disputing_checks.discard(self)
                    world.report_change(members[index])
                    if is_suspended:
                        world.resume_process(self._readmit_member(members[index]), SUSPENSION_DURATION_S)
                    if is_suspended and members[index] not in (world.cheater, world.accomplice):
                        world.result.counts["suspensions of honest members"] += 1
            case policy.ReleaseWindows():
                self._release_windows()
            case policy.ResolveJob(outcome):
                self._resolve_job(outcome)
            case policy.WaitForChange(timeout_s):
                world.waiting_checks[self._process] = members
                started_at_s = world.now_s
                yield timeout_s
                del world.waiting_checks[self._process]
                return round(world.now_s - started_at_s)
        return None

    def _resolve_job(self, outcome: Outcome) -> None:
        self.is_resolved = True
        self._ledger.close_check(self.attempt, self._block_index, outcome)
        self._world.result.counts[f"checks {outcome.name.lower()}"] += 1
        self._windows[self._block_index].passed_check_count += outcome == Outcome.PASSED
        self._release_windows()
        if outcome == Outcome.CONVICTED:
            self._convict_member(self.attempt.members[self._block_index])

    def _release_windows(self) -> None:
        self._is_blocking = False
        self._windows[self._block_index].resolve_check(self)
        for edge_index in range(len(self._windows) + 1):
            self._set_pause(edge_index, False)

    def _convict_member(self, member: Member) -> None:
        member.is_convicted = True
        self._ledger.state.convict_members([member.member_id])
        self._world.report_change(member)

    def _get_status(self) -> policy.RouteStatus:
        members = list(enumerate(self.attempt.members))
        return policy.RouteStatus(
            {index for index, member in members if member.is_convicted},
            {index for index, member in members if self in member.suspending_checks},
            {index for index, member in members if not member.outage_count},
        )

    def _load_edge(self, edge_index: int) -> Generator[float, None, policy.EdgeState]:
        if edge_index in self.attempt.relayed_indices:
            return policy.EdgeState.LOADED
        is_moving = any(map(self._is_between_schedulers, self.attempt.members[max(0, edge_index - 1) : edge_index + 1]))
        size_bytes = self.attempt.token_count * self._world.scenario.row_size_bytes
        is_supplied, duration_s = self._fetch_edge(edge_index, size_bytes)
        if duration_s > (overdue_delay_s := compute_overdue_delay_s(size_bytes)):
            yield overdue_delay_s
            self._set_pause(edge_index, True)
            duration_s -= overdue_delay_s
        yield duration_s
        self._set_pause(edge_index, not is_supplied)
        if is_supplied:
            return policy.EdgeState.LOADED
        self._world.result.counts["fetches from a member between schedulers"] += is_moving
        return policy.EdgeState.UNREACHABLE if is_moving else policy.EdgeState.MISSING

    def _is_between_schedulers(self, member: Member) -> bool:
        return self._world.now_s < member.arrives_at_s or member.scheduler_index in self._gateways.down_indices

    def _set_pause(self, edge_index: int, is_paused: bool) -> None:
        for window in self._windows[max(0, edge_index - 1) : edge_index + 1]:
            is_blocking = is_paused and self._is_blocking
            (window.block_until_resolved if is_blocking else window.resolve_check)((self, edge_index))
        self._update_claims()

    def _fetch_edge(self, edge_index: int, size_bytes: int) -> tuple[bool, float]:
        """Ask one end, and the other after the hedge delay. Return whether either supplies the edge, and the time."""
        members, now_s = self.attempt.members, self._world.now_s
        indices = [index for index in (edge_index - 1, edge_index) if 0 <= index < len(members)]
        start_s, success_s, failure_s = now_s, math.inf, now_s
        for index in sorted(indices, key=lambda index: abs(index - self._block_index)):
            member = members[index]
            if start_s >= success_s:
                break
            if member.outage_count or self.has_lost_edge(index) or self._is_between_schedulers(member):
                end_s = start_s + ROUND_TRIP_S
            elif self._is_withholding(member):  # It sends wrong bytes, as slowly as the transport allows.
                end_s = start_s + compute_fetch_timeout_s(size_bytes) + size_bytes / DEADLINE_BYTES_PER_S
            else:  # An uplink sends one edge at a time.
                sent_at_s = max(start_s, member.uplink_free_at_s) + size_bytes / member.uplink_bytes_per_s
                member.uplink_free_at_s = max(member.uplink_free_at_s, min(sent_at_s, success_s))
                end_s = sent_at_s + ROUND_TRIP_S
                success_s = min(success_s, end_s)
            failure_s = max(failure_s, end_s)
            start_s = min(end_s, start_s + compute_hedge_delay_s(size_bytes))
        return success_s < math.inf, (failure_s if success_s == math.inf else success_s) - now_s

    def _is_withholding(self, member: Member) -> bool:
        world, strategy = self._world, self._world.scenario.strategy
        if strategy is None or not strategy.does_withhold or self.attempt.skipped_index is None:
            return False
        return member is world.cheater or member is world.accomplice

    def _judge_blocks(self, span: range) -> Generator[float, None, Verdict]:
        world, attempt = self._world, self.attempt
        is_mismatch = attempt.skipped_index in span
        if len(span) == 1:
            is_mismatch &= not (self.is_vouched and self._block_index in span)
        elif world.scenario.strategy and world.scenario.strategy.is_below_span_tolerance:
            is_mismatch = False
        replayed_count = attempt.token_count * len(span) * (MISMATCH_REPLAY_COUNT if is_mismatch else 1)
        yield ROUND_TRIP_S + replayed_count / world.scenario.replica_tokens_per_s
        if is_mismatch and len(span) == 1:
            self._convict_member(attempt.members[span.start])
        return Verdict(is_mismatch, False, 0.0, "")
