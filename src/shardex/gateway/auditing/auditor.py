"""Draws a gateway's committed jobs, and runs each check from its commit or adoption to its resolution."""

import asyncio
import collections
import dataclasses
import functools
from collections.abc import Callable, Sequence

from shardex.accounting.writer import LedgerWriter
from shardex.audit.draw import AuditEpoch, compute_draw, select_check
from shardex.audit.probation import compute_probation_rate
from shardex.chain.layout import ChainLayout
from shardex.clock import get_monotonic_s
from shardex.gateway.auditing.byte_budget import ByteBudget
from shardex.gateway.auditing.check_batches import CheckBatches
from shardex.gateway.auditing.check_driver import CheckDriver
from shardex.gateway.auditing.checker import Checker
from shardex.gateway.auditing.epochs import Epochs
from shardex.gateway.auditing.evidence import RouteEvidence
from shardex.gateway.auditing.judges import Judges
from shardex.gateway.auditing.releases import Releases
from shardex.gateway.committed import CommittedAttempt, Model
from shardex.gateway.routing.directory import Directory, MemberState
from shardex.ledger.batch import CheckId, OpenCheck, get_check_id
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import Disposition, JobRecord, Outcome
from shardex.model.job import Sampling
from shardex.node.runtime import Node
from shardex.tasks import run_periodically, run_together, start_task

EVIDENCE_BUDGET_BYTES = 48 << 20  # Encoding and encrypting a call to a replica make further copies.
MIN_PASSED_CHECK_COUNT_FOR_BATCHING = 64
UPDATE_INTERVAL_S = 1.0
_DRAIN_POLL_INTERVAL_S = 0.05


@dataclasses.dataclass(slots=True)
class _OpenAttempt:
    members: Sequence[MemberState]
    epoch: AuditEpoch
    max_job_credit: int
    drawn_job_credit: int = 0  # The size of each job in its draw and its window, whatever it is paid.
    check_ids: dict[int, CheckId] = dataclasses.field(default_factory=dict)  # By block index.


class Auditor:
    """For each ticket: `open_attempt`, `draw_jobs` if any, `end_attempt`, then `start_checks` or `discard_attempt`."""

    def __init__(
        self, node: Node, directory: Directory, writer: LedgerWriter, get_gateway_count: Callable[[], int]
    ) -> None:
        self._node = node
        self._directory = directory
        self._writer = writer
        self._get_gateway_count = get_gateway_count
        self._epochs = Epochs(node.registry, directory, node.node_id)
        self._judges = Judges(node.endpoint, node.registry, node.trust)
        self._checker = Checker(directory, self._epochs, self._judges, writer, node.identity)
        self._budget = ByteBudget(EVIDENCE_BUDGET_BYTES)
        self._releases = Releases()
        self._batches = CheckBatches()
        self._attempts: dict[bytes, _OpenAttempt] = {}  # By ticket ID.
        self._checks: dict[CheckId, asyncio.Task[Outcome]] = {}

    async def start(self) -> None:
        await self._epochs.start()

    async def run(self) -> None:
        await run_together(
            run_periodically(self._epochs.update, UPDATE_INTERVAL_S),
            run_periodically(self._releases.send_due, UPDATE_INTERVAL_S),
        )

    async def drain(self) -> None:
        """Finish the open checks. Send the pending releases even if cancelled."""
        try:
            while self._checks:
                self._batches.start_all()
                await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)
        finally:
            self._releases.send_all()

    def close(self) -> None:
        self.drop_checks()
        self._judges.close()

    def add_metrics(self) -> None:
        add_metric = self._node.metrics.add
        add_metric("open_checks", "Unresolved checks of this gateway.", lambda: len(self._checks))
        for outcome in Outcome:
            name = outcome.name.lower()
            get_count = functools.partial(self._checker.outcome_counts.__getitem__, outcome)
            add_metric(f"checks_{name}_total", f"Checks that ended as {name}.", get_count)

    def open_attempt(self, members: Sequence[MemberState], credit: int) -> bytes:
        """Return a new ticket ID. `credit` is the most that one job can earn."""
        ticket_id, epoch = self._epochs.open_ticket()
        self._attempts[ticket_id] = _OpenAttempt(members, epoch, credit)
        now_s = get_monotonic_s()
        for member in members:
            standing = self._writer.get_standing(member.member_id)
            stake_credit = max(standing.stake_credit, member.stake.get_credit(now_s))
            member.lag.update_limits(self._get_gateway_count(), stake_credit, standing.passed_check_count)
        return ticket_id

    def draw_jobs(self, attempt: CommittedAttempt, is_running: bool, is_forced: bool = False) -> list[Disposition]:
        """Return each block's disposition. A job that `is_running` is drawn at its largest possible size."""
        ticket, now_s = attempt.ticket, get_monotonic_s()
        state = self._attempts[ticket.ticket_id]
        computed_credit = attempt.token_count * attempt.model.manifest.content.credit_per_token
        state.drawn_job_credit = state.max_job_credit if is_running else computed_credit
        dispositions = []
        for index, member in enumerate(state.members):
            stake_credit = max(self._writer.get_standing(member.member_id).stake_credit, member.stake.get_credit(now_s))
            min_rate = compute_probation_rate(state.drawn_job_credit, stake_credit)
            draw = compute_draw(state.epoch.seed, ticket.ticket_id, index, member.member_id)
            rates = state.epoch.get_rates(ticket.manifest_id, index)
            disposition = Disposition.ESCALATION if is_forced else select_check(draw, rates, min_rate)
            if disposition.opens_check:
                state.check_ids[index] = (ticket.ticket_id, index, member.member_id)
            dispositions.append(disposition)
        return dispositions

    def end_attempt(self, ticket_id: bytes) -> None:
        state = self._attempts[ticket_id]
        self._epochs.close_ticket(state.epoch)
        for index, member in enumerate(state.members):
            member.lag.end_job(state.check_ids.get(index), state.drawn_job_credit)

    def start_checks(self, attempt: CommittedAttempt, jobs: list[JobRecord]) -> None:
        """Check the drawn ones of the attempt's durable `jobs`, then release its edges."""
        state, now_s = self._attempts.pop(attempt.ticket.ticket_id), get_monotonic_s()
        for member, job in zip(state.members, jobs, strict=True):
            member.stake.add_job(job.credit, now_s)
        receipts = [job.signed_receipt.receipt for job in jobs]
        route = RouteEvidence(self._directory, attempt.model, receipts, attempt.read_edge)
        self._check_route(route, [job for job in jobs if job.disposition.opens_check], is_adopted=False)
        utilizations = (member.lag.get_utilization() for member in state.members)
        self._batches.observe_lags(attempt.ticket.manifest_id, utilizations)

    def discard_attempt(self, ticket_id: bytes) -> None:
        """Forget an attempt that has no record in the ledger."""
        state = self._attempts.pop(ticket_id)
        for index, check_id in state.check_ids.items():
            state.members[index].lag.resolve_check(check_id)
        self._releases.release_immediately(ticket_id, state.members)

    def adopt_checks(self, checks: list[OpenCheck]) -> None:
        """Take over the checks of a fenced gateway. `start_checks` will start those of this gateway's open tickets."""
        checks_by_ticket: dict[bytes, list[OpenCheck]] = collections.defaultdict(list)
        for check in checks:
            ticket_id = check.job.signed_receipt.receipt.ticket_id
            if ticket_id not in self._attempts:
                checks_by_ticket[ticket_id].append(check)
        for ticket_checks in checks_by_ticket.values():
            jobs = [check.job for check in ticket_checks]
            receipts = [job.signed_receipt.receipt for job in jobs]
            if manifest := self._node.registry.get_manifest(receipts[0].manifest_id):
                model = Model(manifest, ChainLayout(manifest.content))
                if ticket_checks[0].route:
                    self._check_route(RouteEvidence(self._directory, model, ticket_checks[0].route), jobs, True)
                else:  # Format version 1 stored no route.
                    for job, receipt in zip(jobs, receipts, strict=True):
                        self._check_route(RouteEvidence(self._directory, model, [receipt]), [job], True)
            else:
                for receipt in receipts:
                    self._checker.record_outcome(receipt, Outcome.EXCUSED)

    def drop_checks(self) -> None:
        """Forget every check, because this gateway was fenced and they belong to their adopter."""
        while self._checks:
            check_id, task = self._checks.popitem()
            task.cancel()
            self._directory.get_member(check_id[-1]).lag.resolve_check(check_id)

    def expedite_checks(self, manifest_id: str) -> None:
        self._batches.start_now(manifest_id)

    async def replay_tokens(
        self, model: Model, prompt_token_ids: Sequence[int], token_ids: Sequence[int], sampling: Sampling
    ) -> list[int]:
        return await self._judges.replay_tokens(model, prompt_token_ids, token_ids, sampling)

    def _check_route(self, route: RouteEvidence, jobs: list[JobRecord], is_adopted: bool) -> None:
        if jobs:
            start_task(self._release_after_checks(route, [self._start_check(route, job, is_adopted) for job in jobs]))
        else:
            self._releases.release_route(route)

    async def _release_after_checks(self, route: RouteEvidence, checks: list[asyncio.Task[Outcome]]) -> None:
        for check in checks:
            await check  # A dropped check cancels this task too: its adopter needs the edges.
        self._releases.release_route(route)

    def _start_check(self, route: RouteEvidence, job: JobRecord, is_adopted: bool) -> asyncio.Task[Outcome]:
        receipt = job.signed_receipt.receipt
        check_id = get_check_id(receipt)
        if check_id not in self._checks:
            if is_adopted:  # The member's lag at the previous gateway is unknown.
                route.members[receipt.block_index].lag.block_until_resolved(check_id)
            self._checks[check_id] = start_task(self._run_check(route, job, is_adopted))
        return self._checks[check_id]

    async def _run_check(self, route: RouteEvidence, job: JobRecord, is_adopted: bool) -> Outcome:
        receipt = job.signed_receipt.receipt
        window = route.members[receipt.block_index].lag
        # An adopted check blocks its member, and a new member may be corrupting every request.
        is_urgent = is_adopted or window.passed_check_count < MIN_PASSED_CHECK_COUNT_FOR_BATCHING
        if not is_urgent and job.disposition != Disposition.ESCALATION:
            await self._batches.wait_for_batch(receipt.manifest_id, window.get_utilization())
        outcome = await CheckDriver(self._node, self._checker, self._budget, route, job).run_check(is_adopted)
        self._finish_check(receipt, outcome)
        return outcome

    def _finish_check(self, receipt: Receipt, outcome: Outcome) -> None:
        del self._checks[get_check_id(receipt)]
        window = self._directory.get_member(receipt.member_id).lag
        window.resolve_check(get_check_id(receipt))
        window.passed_check_count += outcome == Outcome.PASSED
        self._checker.record_outcome(receipt, outcome)
