"""Performs the actions of one check's policy."""

import asyncio
import collections
import contextlib
import functools
import logging
from collections.abc import Iterable, Set

from msgspec.structs import replace

from shardex.audit import policy
from shardex.clock import get_monotonic_s
from shardex.errors import RevokedError
from shardex.gateway.scheduler.auditing.byte_budget import EvidenceBudgets
from shardex.gateway.scheduler.auditing.checker import Checker
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence, compute_overdue_delay_s
from shardex.gateway.scheduler.auditing.relay import BetweenSchedulersError
from shardex.gateway.scheduler.edges import Edge
from shardex.gateway.scheduler.pricing import compute_screen_credit
from shardex.ledger.accounts import INTERIM_RECORD_TIMEOUT_S, DisputedJob
from shardex.ledger.batch import get_check_id
from shardex.ledger.records import Disposition, JobRecord, Outcome
from shardex.node.runtime import Node
from shardex.registry.suspensions import (
    SUSPENSION_DURATION_S,
    create_check_keys,
    list_check_keys,
    list_lifted_check_keys,
    readmit_member,
    refresh_suspensions,
    set_suspension,
    start_witness_period,
)
from shardex.tasks import retry_until_available, start_task

logger = logging.getLogger(__name__)

SLOW_CHECK_AGE_S = 15.0  # An older check logs where its time went.
_POLL_INTERVAL_S = 1.0


def _select_disposition(job: JobRecord, credit_per_token: int) -> Disposition:
    if job.disposition == Disposition.SCREEN and not compute_screen_credit(job, credit_per_token):
        return Disposition.ESCALATION
    return job.disposition


class CheckDriver:
    def __init__(
        self, node: Node, checker: Checker, budgets: EvidenceBudgets, route: RouteEvidence, job: JobRecord
    ) -> None:
        self.is_resolved = not job.disposition.opens_check  # Then only suspensions remain.
        self.members = route.members.values()
        self._is_limiting_windows = self._is_pausing_holders = not self.is_resolved
        self._registry = node.registry
        self._trust = node.trust
        self._data_directory = node.data_directory
        self._checker = checker
        self._budgets = budgets
        self._route = route
        self._job = job
        priced_job = replace(job, credit=route.payment.credit) if route.payment else job
        self._disposition = _select_disposition(priced_job, route.model.manifest.content.credit_per_token)
        self._receipt = job.signed_receipt.receipt
        self._check_keys = create_check_keys(self._receipt.ticket_id, self._receipt.block_index, job.is_running)
        self._edges: dict[int, Edge] = {}  # The last two that were loaded.
        self._reservation: contextlib.AsyncExitStack | None = None
        self._round_snapshot: tuple[policy.RouteStatus, list[bytes | None], bool] | None = None
        self._watch: contextlib.ExitStack | None = None
        self._readmission_tasks: list[asyncio.Task[None]] = []
        self._is_judging = False
        self._has_unread_suspensions = False
        self._undecided_jobs: dict[int, DisputedJob] = {}  # As stored, by block index.
        self._credit_deadline_s = 0.0  # Until then, a later record may change their credit.
        # By the name of the action. `record` precedes this driver.
        self._durations_s = collections.defaultdict(float, record=checker.get_check_age_s(job))

    async def run_check(self, is_adopted: bool) -> None:
        """Raise CancelledError if this gateway is revoked, so that the check stays open for its adopter."""
        await self._judge_route(is_adopted or self._has_unread_suspensions)
        while self._has_unread_suspensions or await self._update_undecided_jobs():
            if self._has_unread_suspensions:
                await self._judge_route(is_adopted=True)
        if self.is_resolved:
            self._checker.close_suspension_check(self._job)
        else:
            self._resolve_job(Outcome.EXCUSED, has_suspension_check=False)

    def adopt_suspensions(self) -> None:
        """Take over those of another check of the job, once the policy ends. A restart would lose the loaded edges."""
        self._has_unread_suspensions = True
        if self._is_judging:
            self._schedule_readmission(self._route.members.keys())

    async def _judge_route(self, is_adopted: bool) -> None:
        index, self._has_unread_suspensions = self._receipt.block_index, False
        status = await self._read_status() if is_adopted else self._get_status()
        try:
            self._is_judging = True
            if is_adopted:
                self._watch_members()
            self._schedule_readmission(status.suspended_indices)
            if index not in status.convicted_indices or status.suspended_indices:
                await self._run_policy(None if self.is_resolved else index, status.suspended_indices)
            elif not self.is_resolved:
                self._checker.excuse_counts[policy.ExcuseCause.CONVICTED_MEMBER] += 1
        finally:
            self._is_judging = False
            while self._readmission_tasks:
                self._readmission_tasks.pop().cancel()
            if self._watch:
                self._watch.close()
                self._watch = None
            await self._release_edges()

    def block_window(self) -> None:
        """Give the member only its reserve until the verdict, because its lag since the checked job is unknown."""
        if not self.is_resolved:
            self._is_limiting_windows = self._is_pausing_holders = True
            self._route.members[self._receipt.block_index].lag.open_uncounted_check(get_check_id(self._receipt))

    def release_windows(self) -> None:
        self._is_limiting_windows = False
        self._route.members[self._receipt.block_index].lag.resolve_check(get_check_id(self._receipt))
        self._release_holders()

    def _release_holders(self) -> None:
        self._is_pausing_holders = False
        for edge_index in range(len(self._route.members) + 1):
            self._set_pause(edge_index, False)

    async def _run_policy(self, block_index: int | None, suspended_indices: Set[int]) -> None:
        check_policy = policy.CheckPolicy(block_index, self._route.model.layout.block_count, suspended_indices)
        actions, event = check_policy.run(), None
        with contextlib.suppress(StopIteration):
            while True:
                if self._trust.is_revoked(self._route.model.manifest):
                    check_policy.stop_judging()
                try:
                    action, started_at_s = actions.send(event), get_monotonic_s()
                    event = await self._perform_action(action)
                    self._durations_s[type(action).__name__] += get_monotonic_s() - started_at_s
                except RevokedError:
                    if not self._trust.is_revoked(self._route.model.manifest):
                        raise asyncio.CancelledError from None
                    actions, event = check_policy.run(), None

    def _resolve_job(self, outcome: Outcome, has_suspension_check: bool) -> None:
        if (age_s := self._checker.get_check_age_s(self._job)) > SLOW_CHECK_AGE_S:
            durations = ", ".join(f"{name}={each:.1f}" for name, each in self._durations_s.items() if each >= 0.1)
            logger.info("check=%s ended as %s at age_s=%.1f: %s", self._check_keys[0], outcome.name, age_s, durations)
        self.is_resolved = True
        self.release_windows()
        self._route.members[self._receipt.block_index].lag.passed_check_count += outcome == Outcome.PASSED
        self._checker.record_outcome(self._receipt, outcome, has_suspension_check)

    async def _perform_action(self, action: policy.Action) -> object:
        members, checked_index = self._route.members, self._receipt.block_index
        match action:
            case policy.LoadEdge(edge_index):
                return await self._load_edge(edge_index)
            case policy.JudgeBlocks(span):
                if not self._is_limiting_windows:
                    self.block_window()
                disposition = self._disposition if checked_index in span else Disposition.ESCALATION
                age_s = self._checker.get_check_age_s(self._job)
                return await self._checker.judge_blocks(self._route, span, self._edges, disposition, age_s)
            case policy.ReadStatus():
                return await self._read_status()
            case policy.WitnessMembers(span):
                for index in span:
                    update = functools.partial(start_witness_period, self._registry, members[index].member_id)
                    await retry_until_available(update)
            case policy.SetSuspension(block_indices, is_suspended):
                await self._set_suspensions(block_indices, is_suspended)
                if is_suspended:
                    self._schedule_readmission(block_indices)
            case policy.SetUndecided(block_index, True):
                self._undecided_jobs[block_index] = job = self._checker.create_disputed_job(self._job)
                self._credit_deadline_s = get_monotonic_s() + INTERIM_RECORD_TIMEOUT_S
                await self._checker.undecided_jobs.record_job(self._route.model, self._route.receipts[block_index], job)
            case policy.SetUndecided(block_index, False):
                del self._undecided_jobs[block_index]
                await self._checker.undecided_jobs.delete_job(self._route.receipts[block_index])
            case policy.ResolveJob(outcome, has_suspension_check):
                has_suspension_check |= self._has_unread_suspensions or bool(self._undecided_jobs)
                self._resolve_job(outcome, has_suspension_check)
            case policy.ReleaseWindows():
                self.release_windows()
            case policy.ReleaseEdgeHolders():
                self._release_holders()
            case policy.CountExcuse(cause):
                self._checker.excuse_counts[cause] += 1
            case policy.WaitForChange(timeout_s):
                self._watch_members()
                await self._release_edges()
                return await self._wait_for_change(timeout_s)
        return None

    async def _load_edge(self, edge_index: int) -> policy.EdgeState:
        if self._reservation is None:
            self._round_snapshot = self._get_snapshot()
            self._reservation = contextlib.AsyncExitStack()
            size_bytes = self._route.estimate_memory_bytes()
            reservation = self._budgets.reserve_bytes(self._receipt, size_bytes, self.is_resolved)
            await self._reservation.enter_async_context(reservation)
        self._edges = dict(list(self._edges.items())[-1:])
        delay_s = compute_overdue_delay_s(self._route.get_edge_size_bytes(edge_index))
        timer = asyncio.get_running_loop().call_later(delay_s, self._handle_overdue_edge, edge_index)
        try:
            edge = await self._route.load_edge(edge_index, self._receipt.block_index, self._data_directory)
        except BetweenSchedulersError:
            self._set_pause(edge_index, True)
            return policy.EdgeState.UNREACHABLE
        finally:
            timer.cancel()
        self._set_pause(edge_index, edge is None)
        if edge is None:
            return policy.EdgeState.MISSING
        self._edges[edge_index] = edge
        return policy.EdgeState.LOADED

    def _handle_overdue_edge(self, edge_index: int) -> None:
        self._set_pause(edge_index, True)
        if not self.is_resolved:  # Otherwise its member may have been cleared.
            self._budgets.record_overdue_edge(self._receipt.member_id)

    def _set_pause(self, edge_index: int, is_paused: bool) -> None:
        for index in self._route.list_holder_indices(edge_index):
            window = self._route.members[index].lag
            if is_paused and self._is_pausing_holders:
                window.block_until_resolved((self, edge_index))
            else:
                window.resolve_check((self, edge_index))

    def _watch_members(self) -> None:
        if self._watch is None:
            self._watch = contextlib.ExitStack()
            member_ids = [member.member_id for member in self._route.members.values()]
            self._watch.enter_context(self._route.relay.watch_members(member_ids))

    async def _release_edges(self) -> None:
        self._edges = {}
        if self._reservation:
            await self._reservation.aclose()
            self._reservation = None

    async def _set_suspensions(self, block_indices: Iterable[int], is_suspended: bool) -> None:
        for index in block_indices:
            member_id = self._route.members[index].member_id
            logger.warning(
                "check=%s sets is_suspended=%s for member_id=%s", self._check_keys[0], is_suspended, member_id
            )
            for check_key in self._check_keys[: 1 if is_suspended else None]:
                update = functools.partial(
                    set_suspension,
                    self._registry,
                    member_id,
                    check_key,
                    is_suspended,
                    self._checker.read_fence_conditions,
                )
                await retry_until_available(update)

    def _schedule_readmission(self, block_indices: Set[int]) -> None:
        """This is no action of the policy, whose rounds a suspended member can prolong by supplying an edge slowly."""
        self._readmission_tasks += [start_task(self._readmit_member(index)) for index in block_indices]

    async def _readmit_member(self, block_index: int) -> None:
        """Then keep the dispute equal to the job's latest record, whose credit depends on what the client reads."""
        await asyncio.sleep(SUSPENSION_DURATION_S)
        member_id, stored_job = self._route.members[block_index].member_id, None
        while True:
            if (job := self._checker.create_disputed_job(self._job)) != stored_job:
                for check_key in self._check_keys:
                    update = functools.partial(
                        readmit_member,
                        self._registry,
                        member_id,
                        check_key,
                        job,
                        self._checker.read_fence_conditions,
                        self._checker.read_latest_time_s,
                    )
                    await retry_until_available(update)
                stored_job = job
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _update_undecided_jobs(self) -> bool:
        """Make their rows equal to the job's latest record. Return False once no other record can follow."""
        if not self._undecided_jobs:
            return False
        can_change, job = self._checker.can_credit_change(self._job), self._checker.create_disputed_job(self._job)
        for index in [index for index, stored_job in self._undecided_jobs.items() if stored_job != job]:
            await self._checker.undecided_jobs.update_job(self._route.receipts[index], job)
            self._undecided_jobs[index], self._credit_deadline_s = job, get_monotonic_s() + INTERIM_RECORD_TIMEOUT_S
        if can_change and get_monotonic_s() < self._credit_deadline_s:
            await asyncio.sleep(_POLL_INTERVAL_S)
        else:
            self._undecided_jobs.clear()
        return True

    async def _read_status(self) -> policy.RouteStatus:
        await retry_until_available(functools.partial(refresh_suspensions, self._registry))
        status = self._get_status()
        return status._replace(
            connected_indices=status.connected_indices - self._route.unresponsive_indices,
            has_saved_first_edge=self._route.has_saved_first_edge,
        )

    def _get_status(self) -> policy.RouteStatus:
        members, relay = self._route.members.items(), self._route.relay
        return policy.RouteStatus(
            {index for index, member in members if member.is_convicted},
            {
                index
                for index, member in members
                if list_check_keys(self._registry, member.member_id).intersection(self._check_keys)
            },
            {index for index, member in members if relay.get_session_id(member) is not None},
            relay.has_absent_gateway(),
            self._checker.list_inherited_indices(self._job),
            {
                index
                for index, member in members
                if list_lifted_check_keys(self._registry, member.member_id).intersection(self._check_keys)
            },
        )

    def _get_snapshot(self) -> tuple[policy.RouteStatus, list[bytes | None], bool]:
        session_ids = list(map(self._route.relay.get_session_id, self._route.members.values()))
        return self._get_status(), session_ids, self._trust.is_revoked(self._route.model.manifest)

    async def _wait_for_change(self, timeout_s: float) -> float:
        """Compare with the start of the round, because a member may have reconnected after its fetch failed."""
        snapshot, self._round_snapshot = self._round_snapshot or self._get_snapshot(), None
        for poll_count in range(1, round(timeout_s / _POLL_INTERVAL_S) + 1):
            await asyncio.sleep(_POLL_INTERVAL_S)
            if self._get_snapshot() != snapshot:
                return poll_count * _POLL_INTERVAL_S
        return timeout_s
