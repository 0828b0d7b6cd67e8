"""Draws a gateway's committed jobs, and runs each check from its commit or adoption to its resolution.

- The seed of a draw is secret while its attempt can continue, so no member can tell a drawn job.
- A running job's provisional draw is independent of its final one.
- A check belongs to one gateway at a time. A fenced gateway drops its checks, and their adopter starts them again.
- A route's edges are released only once its checks' resolutions are durable, because a crash would reopen them.
"""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import itertools
import logging
import math
from collections.abc import Callable, Coroutine, Iterator, Sequence
from typing import Any, NamedTuple

from shardex.accounting.standings import IDLE_TIMEOUT_S as STANDING_IDLE_TIMEOUT_S
from shardex.accounting.writer import LedgerWriter
from shardex.audit.draw import AuditEpoch, compute_draw, compute_screen_rate, select_check
from shardex.audit.lag import LagWindow
from shardex.audit.policy import ExcuseCause
from shardex.audit.probation import compute_probation_rate
from shardex.audit.rates import DISPUTED_MEMBER_RATE, AuditRates
from shardex.chain.checks import SCREEN_SALT
from shardex.chain.layout import ChainLayout
from shardex.clock import get_monotonic_s
from shardex.gateway.epochs import Epochs
from shardex.gateway.scheduler.auditing.byte_budget import EvidenceBudgets
from shardex.gateway.scheduler.auditing.check_batches import CheckBatches
from shardex.gateway.scheduler.auditing.check_driver import CheckDriver
from shardex.gateway.scheduler.auditing.checker import Checker
from shardex.gateway.scheduler.auditing.claims import Claims
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.gateway.scheduler.auditing.relay import Relay
from shardex.gateway.scheduler.auditing.releases import Releases
from shardex.gateway.scheduler.auditing.saved_edges import SavedEdges
from shardex.gateway.scheduler.auditing.screens import Screeners, load_screen
from shardex.gateway.scheduler.auditing.undecided_jobs import UndecidedJobs
from shardex.gateway.scheduler.committed import CommittedAttempt, ExpectedPayment, Model
from shardex.gateway.scheduler.pricing import compute_screen_credit
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.ledger.batch import CheckId, OpenCheck, get_check_id, get_job_check_id
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import Disposition, JobRecord, Outcome, Resolution
from shardex.node.runtime import Node
from shardex.registry.suspensions import create_check_keys, list_check_keys, record_witnessed_jobs, refresh_suspensions
from shardex.tasks import retry_until_available, run_periodically, run_together, start_task

logger = logging.getLogger(__name__)

MIN_EVIDENCE_BUDGET_BYTES = 48 << 20
EVIDENCE_SHARE_OF_MEMORY = 1 / 16  # Encoding and encrypting a call to a replica make further copies.
MIN_PASSED_CHECK_COUNT_FOR_BATCHING = 64
MIN_LONG_CHECK_TOKEN_COUNT = 1000
UPDATE_INTERVAL_S = 1.0
FAILED_CHECK_RETRY_DELAY_S = 10.0
_DRAIN_POLL_INTERVAL_S = 0.05
_RESOLUTION_POLL_INTERVAL_S = 0.2


@dataclasses.dataclass(slots=True)
class _OpenAttempt:
    members: Sequence[MemberState]
    epoch: AuditEpoch
    computed_credit: int = 0  # The size of each job in its draw and its window, whatever it is paid.
    check_ids: dict[int, CheckId] = dataclasses.field(default_factory=dict)  # By block index.
    screen_rates: dict[int, float] = dataclasses.field(default_factory=dict)  # Likewise, in screen mode.
    saving_task: asyncio.Task[None] | None = None  # From the first draw that opens a check.
    may_be_adopted: bool = False  # This gateway was fenced after such a draw.
    returned_check_ids: list[CheckId] = dataclasses.field(default_factory=list)  # Adopted back, and not started.


class _Check(NamedTuple):
    job: JobRecord
    driver: CheckDriver
    task: asyncio.Task[None]

    def cancel(self) -> None:
        self.task.cancel()
        self.driver.release_windows()


class Auditor:
    """For each ticket: `open_attempt`, `draw_jobs` if any, and `end_attempt`.

    Then one of `start_checks`, `discard_attempt` and `abandon_attempt`.
    """

    def __init__(self, node: Node, directory: Directory, writer: LedgerWriter) -> None:
        self._node = node
        self._directory = directory
        self._writer = writer
        self._saved_edges = SavedEdges(node.data_directory, node.config.max_spool_bytes)
        self._relay = Relay(node.endpoint, node.registry, directory, node.node_id, self._saved_edges.spool)
        self._claims = Claims(node.registry, directory, writer, node.node_id, self._iterate_checked_members)
        writer.prepare_adoption = self._prepare_adoption
        screeners = Screeners(node.registry, directory, self._relay.locations, node.node_id)
        self._epochs = Epochs(node.registry, screeners.list_screened_blocks, node.node_id)
        self.judges = Judges(node.endpoint, node.registry, node.trust, node.data_directory)
        self.replica_prober = self.judges.prober
        self._checker = Checker(
            directory,
            self._relay,
            screeners,
            self._epochs,
            self.judges,
            writer,
            node.identity,
            self._saved_edges,
            node.data_directory,
            UndecidedJobs(node.registry, writer),
        )
        budget_bytes = int(EVIDENCE_SHARE_OF_MEMORY * node.config.get_usable_memory_bytes())
        self._budgets = EvidenceBudgets(max(MIN_EVIDENCE_BUDGET_BYTES, budget_bytes))
        self._releases = Releases(directory, self._relay, node.registry, self._saved_edges)
        self._batches = CheckBatches()
        self._attempts: dict[bytes, _OpenAttempt] = {}  # By ticket ID.
        self._checks: dict[CheckId, _Check] = {}
        self._rejected_member_ids: set[str] = set()  # Each has one rejected job that awaits its verdict.
        self._adoption_tasks: set[asyncio.Task[None]] = set()  # They wait for a manifest, or check a screen.
        self._release_tasks: set[asyncio.Task[None]] = set()
        self._committing_route_count = 0  # Of those whose release waits only for durable resolutions.
        self._deferred_members = collections.Counter[MemberState]()  # Their check lacks its manifest, or its record.
        self._closing_check_ids = collections.Counter[CheckId]()  # Drawn by a close that is being written.
        self._paused_times_s = collections.Counter[tuple[str, ...]]()  # By cause.
        node.registry.ownership.add_listener(self._handle_move)

    @property
    def charges_screens(self) -> bool:
        """It follows the stored `replica_budget`: one gateway without the fee would let a coalition farm screens."""
        return self._epochs.current.screen_mode_rates.uses_screens

    async def start(self) -> None:
        await self._epochs.start()

    async def run(self) -> None:
        await run_together(
            self.replica_prober.run(),
            self.judges.status.run(self._directory),
            self._relay.run(),
            self._claims.run(),
            run_periodically(self._load_standings, STANDING_IDLE_TIMEOUT_S / 2),
            run_periodically(self._epochs.update, UPDATE_INTERVAL_S),
            run_periodically(self._count_paused_members, UPDATE_INTERVAL_S),
            run_periodically(self._record_witnessed_jobs, UPDATE_INTERVAL_S),
            run_periodically(self._releases.send_due, UPDATE_INTERVAL_S),
            run_periodically(self._releases.send_expiry_when_due, UPDATE_INTERVAL_S),
        )

    async def drain(self) -> None:
        """Resolve the open checks, without waiting for suspensions. Send the pending releases even if cancelled."""
        try:
            while self.count_unresolved_checks() or self._committing_route_count:
                self._batches.start_all()
                await asyncio.sleep(_DRAIN_POLL_INTERVAL_S)
        finally:
            self._releases.send_all()

    def close(self) -> None:
        self.drop_checks()
        self.judges.close()
        self._relay.gateways.close()
        self._saved_edges.spool.close_segment()

    def count_unresolved_checks(self) -> int:
        checks = list(self._checks.values())  # The metrics' thread calls this too.
        return sum(not check.driver.is_resolved for check in checks) + len(self._adoption_tasks)

    def add_metrics(self) -> None:
        add_metric = self._node.metrics.add
        add_metric("open_checks", "Unresolved checks of this gateway.", self.count_unresolved_checks)
        for outcome in Outcome:
            name = outcome.name.lower()
            get_count = functools.partial(self._checker.outcome_counts.__getitem__, outcome)
            add_metric(f"checks_{name}_total", f"Checks that ended as {name}.", get_count)
        self._node.metrics.add_labelled_counter(
            "paused_member_seconds_total", "Time in which members could get no job.", ["cause"], self._paused_times_s
        )
        self._node.metrics.add_labelled_counter(
            "undecided_jobs_total",
            "Jobs whose check decided nothing.",
            ["model", "block_index", "member_id"],
            self._checker.undecided_jobs.counts,
        )
        for cause in ExcuseCause:
            get_count = functools.partial(self._checker.excuse_counts.__getitem__, cause)
            add_metric(f"excuses_{cause.value}_total", f"Jobs without a verdict, with cause {cause.value}.", get_count)

    def open_attempt(self, members: Sequence[MemberState]) -> bytes:
        """Return a new ticket ID."""
        ticket_id, epoch = self._epochs.open_ticket()
        self._attempts[ticket_id] = _OpenAttempt(members, epoch)
        now_s = get_monotonic_s()
        for member in members:
            passed_check_count = self._writer.get_standing(member.member_id).passed_check_count
            member.lag.update_limits(self._get_stake_credit(member, now_s), passed_check_count)
        return ticket_id

    def draw_jobs(self, attempt: CommittedAttempt, is_running: bool, is_forced: bool = False) -> list[Disposition]:
        """Return each block's disposition. The draw of a job that `is_running` says nothing about its final one."""
        ticket = attempt.ticket
        state = self._attempts[ticket.ticket_id]
        computed_count = attempt.token_count - ticket.cached_token_count  # A reused prefix had its own draw.
        state.computed_credit = computed_count * attempt.model.manifest.content.credit_per_token
        draw_id = ticket.ticket_id + b"running" if is_running else ticket.ticket_id
        dispositions = []
        for index, member in enumerate(state.members):
            draw = compute_draw(state.epoch.seed, draw_id, index, member.member_id)
            rates = state.epoch.get_rates(ticket.manifest_id, index)
            min_rate = self._compute_min_rate(member, state.computed_credit, rates)
            disposition = Disposition.ESCALATION if is_forced else select_check(draw, rates, min_rate)
            if disposition.opens_check and not is_running:
                state.check_ids[index] = (ticket.ticket_id, index, member.member_id)
            if rates.uses_screens and not is_forced:
                state.screen_rates[index] = compute_screen_rate(rates, min_rate)
            dispositions.append(disposition)
        if any(disposition.opens_check for disposition in dispositions):
            state.saving_task = start_task(self._saved_edges.save_attempt(attempt, state.saving_task))
        return dispositions

    def draw_lost_job(self, receipt: Receipt, computed_credit: int) -> tuple[Disposition, float]:
        """Return the final draw of a lost scheduler's job, and the probability that it is a screen.

        It uses this gateway's seed, so the lost one's may be published at any time.
        """
        _, epoch = self._epochs.open_ticket()
        self._epochs.close_ticket(epoch)
        rates = epoch.get_rates(receipt.manifest_id, receipt.block_index)
        min_rate = self._compute_min_rate(self._directory.get_member(receipt.member_id), computed_credit, rates)
        disposition = select_check(compute_draw(epoch.seed, *get_check_id(receipt)), rates, min_rate)
        if not disposition.opens_check and self._writer.get_open_check(get_check_id(receipt)):
            disposition = Disposition.ESCALATION  # It replaces the provisional check that this gateway has adopted.
        return disposition, compute_screen_rate(rates, min_rate)

    async def save_first_edge(self, attempt: CommittedAttempt) -> None:
        """Save the only edge that a close can rebuild. Call this before the close opens a check of `attempt`."""
        await self._saved_edges.save_attempt(attempt, None)

    async def claim_members(self, receipts: list[Receipt], stack: contextlib.ExitStack) -> None:
        """Have the windows of a close's drawn members count from now. Close `stack` once their checks have started."""
        check_ids, member_ids = collections.Counter(map(get_check_id, receipts)), [each.member_id for each in receipts]
        self._closing_check_ids += check_ids
        stack.callback(self._closing_check_ids.__isub__, check_ids)
        stack.enter_context(self._defer_members(member_ids, LagWindow.open_check))
        unclaimed_ids = (each for each in member_ids if not self._claims.has_claim(each))
        await self._claims.claim_members(unclaimed_ids, is_exclusive=False)

    def compute_screen_fee(self, attempt: CommittedAttempt, jobs: list[JobRecord]) -> int:
        """Return the expected pay for screens of `jobs`. Call before `start_checks`."""
        rates, price = (
            self._attempts[attempt.ticket.ticket_id].screen_rates,
            attempt.model.manifest.content.credit_per_token,
        )
        return math.ceil(sum(rate * compute_screen_credit(jobs[index], price) for index, rate in rates.items()))

    def end_attempt(self, ticket_id: bytes) -> None:
        state = self._attempts[ticket_id]
        self._epochs.close_ticket(state.epoch)
        for index, member in enumerate(state.members):
            member.lag.end_job(state.check_ids.get(index), state.computed_credit)
            member.fully_drawn_job_count = max(0, member.fully_drawn_job_count - 1)

    def start_checks(
        self, attempt: CommittedAttempt, jobs: list[JobRecord], payment: ExpectedPayment | None = None
    ) -> None:
        """Check the drawn ones of the attempt's durable `jobs`, then release its edges.

        A fence since their record was applied may have moved their checks to an adopter, which reads the saved edges.
        """
        state, now_s = self._attempts.pop(attempt.ticket.ticket_id), get_monotonic_s()
        owned_jobs = []
        for member, job in zip(state.members, jobs, strict=True):
            member.stake.add_job(job.credit, now_s)
            is_owned = job.disposition.opens_check and self._get_unresolved_check(get_job_check_id(job)) is not None
            if is_owned:
                owned_jobs.append(job)
            if job.is_running or not is_owned:  # The final draw has no record, or no check at this gateway.
                member.lag.resolve_check(get_job_check_id(job))
        receipts = [job.signed_receipt.receipt for job in jobs]
        has_reused_prefix = attempt.ticket.cached_token_count > 0 and not attempt.ticket.is_resumed
        route = RouteEvidence(
            self._directory, self._relay, attempt.model, receipts, attempt.read_edge, has_reused_prefix, payment
        )
        tasks = [self._start_check(route, job, is_adopted=False) for job in owned_jobs]
        self._adopt_returned_checks(state)
        # Only a gateway that has owned every check of a ticket knows when none needs its edges. Otherwise they expire.
        state.may_be_adopted |= jobs[0].is_running  # Its front end may still close it.
        if tasks and not state.may_be_adopted:
            self._release_tasks.add(task := start_task(self._release_after_checks(route, tasks)))
            task.add_done_callback(self._release_tasks.discard)
        elif not state.may_be_adopted:
            self._releases.release_route(route)
        utilizations = (member.lag.get_utilization() for member in state.members)
        self._batches.observe_lags(attempt.ticket.manifest_id, utilizations)

    def check_rejected_job(self, block_index: int, attempt: CommittedAttempt) -> None:
        """Have a replica judge an output that this gateway refused. It earned nothing, so the ledger has no check."""
        if attempt.ticket.member_ids[block_index] not in self._rejected_member_ids:
            self._rejected_member_ids.add(attempt.ticket.member_ids[block_index])
            start_task(self._judge_rejected_job(block_index, attempt))

    def discard_attempt(self, ticket_id: bytes) -> None:
        """Forget an attempt that has no record in the ledger."""
        members = self._attempts[ticket_id].members
        self.abandon_attempt(ticket_id)
        self._releases.release_immediately(ticket_id, members)

    def abandon_attempt(self, ticket_id: bytes) -> None:
        """Forget an attempt that another gateway may check, after an adoption or a close. Its edges stay."""
        state = self._attempts.pop(ticket_id)
        for index, check_id in state.check_ids.items():
            state.members[index].lag.resolve_check(check_id)
        self._adopt_returned_checks(state)

    def adopt_checks(self, checks: list[OpenCheck]) -> None:
        """Take over the checks of a fenced gateway. Those of this gateway's open tickets wait for their last record."""
        checks_by_ticket: dict[bytes, list[OpenCheck]] = collections.defaultdict(list)
        for check in checks:
            ticket_id = check.job.signed_receipt.receipt.ticket_id
            if ticket_id not in self._attempts or not check.job.disposition.opens_check:  # Or it is a suspension check.
                checks_by_ticket[ticket_id].append(check)
            elif check.job.is_running and self._has_suspensions(check):
                # Its last owner was lost just before this resolution. The next record spares a suspension check.
                self._writer.resolve(
                    Resolution(*get_job_check_id(check.job), Outcome.SUSPENDED), has_suspension_check=True
                )
                checks_by_ticket[ticket_id].append(check.create_suspension_check())
            else:
                self._attempts[ticket_id].returned_check_ids.append(get_job_check_id(check.job))
        for ticket_checks in checks_by_ticket.values():
            if manifest := self._node.registry.get_manifest(ticket_checks[0].job.signed_receipt.receipt.manifest_id):
                self._adopt_ticket(Model(manifest, ChainLayout(manifest.content)), ticket_checks)
            else:
                self._start_adoption_task(self._adopt_after_refresh(ticket_checks))

    def drop_checks(self) -> None:
        """Forget every check, because this gateway was fenced and they belong to their adopter."""
        self._claims.handle_fence()
        while self._checks:
            self._checks.popitem()[1].cancel()
        for task in (*self._adoption_tasks, *self._release_tasks):
            task.cancel()
        for state in self._attempts.values():
            state.may_be_adopted = state.saving_task is not None
            state.returned_check_ids.clear()

    def expedite_checks(self, manifest_id: str) -> None:
        """A request has found no route. Also use the reserves of each block whose holders all have a full window."""
        self._batches.start_now(manifest_id)
        loaders = (self._directory.loaders.get((manifest_id, index), []) for index in itertools.count())
        for members in itertools.takewhile(bool, loaders):
            if not any(each.lag.has_room() and not each.is_unresponsive for each in members):
                for member in members:
                    self._claims.reserves.request_grant(member)

    async def _count_paused_members(self) -> None:
        for member_id in self._node.registry.ownership.list_owned_ids(self._node.node_id):
            if (member := self._directory.get_member(member_id)).connection and not member.lag.has_room():
                self._paused_times_s[member.lag.get_pause_cause(),] += round(UPDATE_INTERVAL_S)

    async def _record_witnessed_jobs(self) -> None:
        """Otherwise each start of a gateway would witness the jobs of every earlier period again."""
        rows = self._node.registry.witness_periods.rows
        for member_id in [member_id for member_id, period in rows.items() if period.needs_jobs]:
            if (period := rows.get(member_id)) and not self._directory.get_member(member_id).witnessed_job_count:
                await record_witnessed_jobs(self._node.registry, member_id, period)

    def _compute_min_rate(self, member: MemberState, computed_credit: int, rates: AuditRates) -> float:
        if member.fully_drawn_job_count:
            return 1.0
        min_rate = compute_probation_rate(computed_credit, self._get_stake_credit(member, get_monotonic_s()), rates)
        return max(min_rate, DISPUTED_MEMBER_RATE) if member.is_disputed or member.witnessed_job_count else min_rate

    def _get_stake_credit(self, member: MemberState, now_s: float) -> int:
        """Return a lower bound. The ledger's standing is seconds old, and the member's newer jobs all ran here."""
        credit = max(self._writer.get_standing(member.member_id).stake_credit, member.stake.get_credit(now_s))
        return max(0, credit - member.undecided_credit)

    def _iterate_checked_members(self) -> Iterator[MemberState]:
        yield from self._deferred_members
        for check in self._checks.values():
            yield from check.driver.members

    def _handle_move(self, member_id: str, previous_scheduler_id: str) -> None:
        if previous_scheduler_id == self._node.node_id:  # The member's next scheduler waits for its checks.
            self._batches.start_all()
        elif self._node.registry.ownership.get_scheduler_id(member_id) == self._node.node_id:
            self._writer.get_standing(member_id)  # This starts reading it.

    async def _load_standings(self) -> None:
        """The writer forgets an idle member's standing, without which its next job would be drawn as a first one."""
        for member_id in self._node.registry.ownership.list_owned_ids(self._node.node_id):
            self._writer.get_standing(member_id)

    async def _judge_rejected_job(self, block_index: int, attempt: CommittedAttempt) -> None:
        try:
            await self._checker.judge_rejected_job(block_index, attempt)
        finally:
            self._rejected_member_ids.remove(attempt.ticket.member_ids[block_index])

    async def _prepare_adoption(self, checks: list[OpenCheck]) -> None:
        receipts = (check.job.signed_receipt.receipt for check in checks if check.job.disposition.opens_check)
        await self._claims.claim_members((each.member_id for each in receipts), is_exclusive=True)
        if any(check.job.signed_receipt.receipt.ticket_id in self._attempts for check in checks):
            await refresh_suspensions(self._node.registry)  # For `_has_suspensions`.

    def _has_suspensions(self, check: OpenCheck) -> bool:
        ticket_id, block_index, _ = get_job_check_id(check.job)
        check_keys = create_check_keys(ticket_id, block_index, check.job.is_running)
        return any(
            list_check_keys(self._node.registry, each.member_id).intersection(check_keys) for each in check.route
        )

    def _get_unresolved_check(self, check_id: CheckId) -> OpenCheck | None:
        """Return the check if this gateway's writer owns it, and it is not a suspension check."""
        check = self._writer.get_open_check(check_id)
        return check if check and check.job.disposition.opens_check else None

    def _adopt_returned_checks(self, state: _OpenAttempt) -> None:
        """Start the checks that `adopt_checks` deferred, unless a later record has closed them."""
        if state.returned_check_ids:
            self.adopt_checks(list(filter(None, map(self._get_unresolved_check, state.returned_check_ids))))

    def _start_adoption_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._adoption_tasks.add(task := start_task(coroutine))
        task.add_done_callback(self._adoption_tasks.discard)

    @contextlib.contextmanager
    def _defer_members(
        self, member_ids: list[str], limit_window: Callable[[LagWindow, object], None]
    ) -> Iterator[None]:
        """Limit the windows of members whose checks cannot start yet."""
        members, pause_id = list(map(self._directory.get_member, member_ids)), object()
        self._deferred_members.update(members)
        for member in members:
            limit_window(member.lag, pause_id)
        try:
            yield
        finally:
            self._deferred_members -= collections.Counter(members)
            for member in members:
                member.lag.resolve_check(pause_id)

    async def _adopt_after_refresh(self, checks: list[OpenCheck]) -> None:
        member_ids = [check.job.signed_receipt.receipt.member_id for check in checks]
        with self._defer_members(member_ids, LagWindow.block_until_resolved):
            await retry_until_available(self._node.registry.manifests.refresh)
        if self._node.registry.get_manifest(checks[0].job.signed_receipt.receipt.manifest_id):
            self.adopt_checks(checks)
        else:
            for check in checks:
                self._checker.excuse_job(check.job.signed_receipt.receipt, ExcuseCause.REVOKED_MODEL)

    def _adopt_ticket(self, model: Model, checks: list[OpenCheck]) -> None:
        """A provisional and a final check of one ticket come from different records, and so have different receipts."""
        routes: dict[tuple[Receipt, ...], RouteEvidence] = {}
        for check in checks:
            if check.job.signed_receipt.receipt.salt in (SCREEN_SALT, b""):
                self._start_adoption_task(self._check_adopted_screen(model, check.job))
            else:
                if (receipts := tuple(check.route)) not in routes:
                    routes[receipts] = RouteEvidence(self._directory, self._relay, model, check.route)
                self._start_check(routes[receipts], check.job, is_adopted=True)

    async def _check_adopted_screen(self, model: Model, job: JobRecord) -> None:
        """`job` may also have format version 1, and no salt. No gateway has its edges."""
        if evidence := await load_screen(self._relay, model, job.signed_receipt):
            await self._checker.judge_screen(model, evidence, job.disposition == Disposition.REPLICA)
        else:
            self._checker.excuse_job(job.signed_receipt.receipt, ExcuseCause.LOST_EDGE)

    async def _release_after_checks(self, route: RouteEvidence, tasks: list[asyncio.Task[None]]) -> None:
        for task in tasks:
            await task  # A dropped check cancels this task too: its adopter needs the edges.
        check_ids = [get_check_id(receipt) for receipt in route.receipts.values()]
        self._committing_route_count += 1
        try:
            while any(map(self._writer.has_unwritten_resolution, check_ids)):  # A crash would reopen the check.
                await asyncio.sleep(_RESOLUTION_POLL_INTERVAL_S)
        finally:
            self._committing_route_count -= 1
        self._releases.release_route(route)

    def _start_check(self, route: RouteEvidence, job: JobRecord, is_adopted: bool) -> asyncio.Task[None]:
        check_id = get_job_check_id(job)
        if check := self._checks.get(check_id):
            if job.is_running or not check.job.is_running:
                if is_adopted:  # The adopted check of the same job was dropped in favor of this one.
                    check.driver.adopt_suspensions()
                return check.task
            check.cancel()  # The job's final check replaces its provisional one.
        driver = CheckDriver(self._node, self._checker, self._budgets, route, job)
        if check_id in self._closing_check_ids and not check:  # An adopted provisional check is of unknown age.
            route.members[check_id[1]].lag.open_check(check_id)
        elif is_adopted:
            driver.block_window()
        self._checks[check_id] = _Check(job, driver, start_task(self._run_check(driver, job, is_adopted)))
        return self._checks[check_id].task

    async def _run_check(self, driver: CheckDriver, job: JobRecord, is_adopted: bool) -> None:
        receipt = job.signed_receipt.receipt
        member = self._directory.get_member(receipt.member_id)
        window = member.lag
        # An adopted or a moved member's check blocks it, and a new member may be corrupting every request.
        is_blocking = is_adopted or not self._claims.is_owned(member)
        is_urgent = is_blocking or window.passed_check_count < MIN_PASSED_CHECK_COUNT_FOR_BATCHING
        if receipt.token_count >= MIN_LONG_CHECK_TOKEN_COUNT:
            # Its replay needs the member's whole window, and would delay the checks that wait for their batch.
            self._batches.start_now(receipt.manifest_id)
        elif not is_urgent and job.disposition != Disposition.ESCALATION:
            await self._batches.wait_for_batch(receipt.manifest_id, window.get_utilization())
        while True:
            try:
                await driver.run_check(is_adopted)
                break
            except Exception:  # No other task would ever resolve the check.
                logger.exception("the check of member_id=%s failed, and will be repeated", receipt.member_id)
                await asyncio.sleep(FAILED_CHECK_RETRY_DELAY_S)
        del self._checks[get_job_check_id(job)]
