"""Obtains a verdict on loaded edges, from a screener or a replica. Only a replica's verdict convicts."""

import asyncio
import collections
import logging
import time
from pathlib import Path

from msgspec.structs import replace

from shardex.accounting.writer import LedgerWriter
from shardex.audit.evidence import Evidence
from shardex.audit.policy import ExcuseCause, select_outcome
from shardex.audit.score import do_outputs_agree
from shardex.audit.verdict import Verdict
from shardex.errors import RevokedError, ShardexError
from shardex.gateway.epochs import Epochs
from shardex.gateway.scheduler.auditing.evidence import RouteEvidence, request_signature
from shardex.gateway.scheduler.auditing.judges import Judges
from shardex.gateway.scheduler.auditing.relay import Relay
from shardex.gateway.scheduler.auditing.saved_edges import SavedEdges
from shardex.gateway.scheduler.auditing.screens import Screen, Screeners, run_screen
from shardex.gateway.scheduler.auditing.undecided_jobs import UndecidedJobs
from shardex.gateway.scheduler.committed import CommittedAttempt, ExpectedPayment, Model
from shardex.gateway.scheduler.edges import Edge, compute_edge_digest
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import WITNESSED_JOB_COUNT
from shardex.ledger.accounts import DisputedJob
from shardex.ledger.batch import OpenCheck, get_check_id
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, Outcome, RequestRecord, Resolution
from shardex.model.admissibility import is_admissible
from shardex.tasks import start_task
from shardex.transport.file_buffer import cast_to_field
from shardex.trust.identity import Identity

logger = logging.getLogger(__name__)

MIN_URGENT_UTILIZATION = 0.5  # Of the checked member's window.
# An unsigned job saves a call to its member, but is sent to a replica again after a mismatch.
_MAX_UNSIGNED_SIZE_BYTES = 2 << 20
_CONFIRMED_BY_SCREEN = Verdict(is_mismatch=False, has_unverified_token=False, score=0.0, reason="")


class Checker:
    def __init__(
        self,
        directory: Directory,
        relay: Relay,
        screeners: Screeners,
        epochs: Epochs,
        judges: Judges,
        writer: LedgerWriter,
        identity: Identity,
        saved_edges: SavedEdges,
        temporary_directory: Path,
        undecided_jobs: UndecidedJobs,
    ) -> None:
        self.undecided_jobs = undecided_jobs
        self.outcome_counts: collections.Counter[Outcome] = collections.Counter()
        self.excuse_counts: collections.Counter[ExcuseCause] = collections.Counter()
        self.read_fence_conditions = writer.read_fence_conditions
        self.read_latest_time_s = writer.read_latest_time_s
        self._saved_edges = saved_edges
        self._temporary_directory = temporary_directory
        self._directory = directory
        self._relay = relay
        self._screeners = screeners
        self._epochs = epochs
        self._judges = judges
        self._writer = writer
        self._identity = identity

    async def judge_blocks(
        self, route: RouteEvidence, block_indices: range, edges: dict[int, Edge], disposition: Disposition, age_s: float
    ) -> Verdict:
        """`edges` has the outer edges of `block_indices`. Raise RevokedError if a revocation prevents a verdict."""
        model, index = route.model, block_indices.start
        input_edge, output_edge = cast_to_field(edges[index]), cast_to_field(edges[block_indices.stop])
        if len(block_indices) > 1:
            receipts = [route.receipts[block_index] for block_index in block_indices]
            verdict = await self._judges.judge_span(model, receipts, input_edge, output_edge, age_s)
            self._writer.count_checks(escalation_count=len(block_indices))
            return verdict
        signed = SignedReceipt(route.receipts[index], b"")
        if len(input_edge) + len(output_edge) > _MAX_UNSIGNED_SIZE_BYTES:
            signed = await request_signature(self._relay, route.members[index], route.receipts[index], self._identity)
        evidence = Evidence(signed, input_edge, output_edge)
        # A screener cannot read the edges of evidence format version 1, which have other sizes.
        if (
            disposition == Disposition.SCREEN
            and all(len(edges[each]) == route.get_edge_size_bytes(each) for each in (index, index + 1))
            and is_admissible(model.manifest.content, index, input_edge)
        ):
            route_ids = {member.member_id for member in route.members.values()}
            screen = await run_screen(
                self._relay, self._screeners, self._epochs, model, evidence, route_ids, self._temporary_directory
            )
            if screen and await self._is_confirmed(model, evidence, screen, route.payment):
                return _CONFIRMED_BY_SCREEN
        return await self._judge_job(
            model, evidence, disposition == Disposition.REPLICA, route.has_reused_prefix, age_s
        )

    async def judge_screen(self, model: Model, evidence: Evidence, is_drawn: bool) -> bool:
        """Resolve the open check of a screen, and return whether it passed."""
        receipt = evidence.signed_receipt.receipt
        try:
            verdict = await self._judge_job(model, evidence, is_drawn)
        except RevokedError:
            self.excuse_job(receipt, ExcuseCause.REVOKED_MODEL)
            return False
        outcome, check = select_outcome(verdict), self._writer.get_open_check(get_check_id(receipt))
        if outcome == Outcome.UNDECIDED and check:
            await self.undecided_jobs.record_job(model, receipt, self.create_disputed_job(check.job))
        self.record_outcome(receipt, outcome)
        return outcome == Outcome.PASSED

    async def judge_rejected_job(self, block_index: int, attempt: CommittedAttempt) -> None:
        """Judge the bytes that this gateway exchanged with a member, and with its predecessors until one is wrong.

        An input near the range's limit makes an honest output inadmissible.
        """
        ticket = attempt.ticket
        for index in range(block_index, -1, -1):
            input_edge, output_edge = await attempt.read_edge(index), await attempt.read_edge(index + 1)
            if not (input_edge and output_edge):
                self._directory.get_member(ticket.member_ids[index]).witnessed_job_count = WITNESSED_JOB_COUNT
                return
            digests = [await compute_edge_digest(edge, ticket.ticket_id) for edge in (input_edge, output_edge)]
            signed = SignedReceipt(ticket.create_receipt(index, attempt.token_count, *digests), b"")
            evidence = Evidence(signed, cast_to_field(input_edge), cast_to_field(output_edge))
            try:
                if (await self._judge_job(attempt.model, evidence, is_random=False)).is_mismatch:
                    return
            except RevokedError:
                return

    def excuse_job(self, receipt: Receipt, cause: ExcuseCause) -> None:
        self.excuse_counts[cause] += 1
        self.record_outcome(receipt, Outcome.EXCUSED)

    def record_outcome(self, receipt: Receipt, outcome: Outcome, has_suspension_check: bool = False) -> None:
        self.outcome_counts[outcome] += 1
        if outcome != Outcome.PASSED:
            logger.info("check of member_id=%s ended as %s", receipt.member_id, outcome.name)
        stored_outcome = Outcome.SUSPENDED if outcome == Outcome.UNDECIDED else outcome
        self._writer.resolve(Resolution(*get_check_id(receipt), stored_outcome), has_suspension_check)

    def get_check_age_s(self, job: JobRecord) -> float:
        """Return the time since the draw of `job`, or 0 once no verdict is due."""
        check = self._writer.get_open_check(get_check_id(job.signed_receipt.receipt))
        return max(0.0, time.time() - check.opened_at_s) if check else 0.0

    def create_disputed_job(self, job: JobRecord) -> DisputedJob:
        """Describe any job of the ticket of `job`, which has an open check. All earn the same."""
        check = self._get_open_check(job)
        return DisputedJob(check.job.credit, check.get_payer_id(), check.record_revision)

    def can_credit_change(self, job: JobRecord) -> bool:
        """Return whether a later record, a confirmation or a reversal may change `create_disputed_job(job)`."""
        check = self._get_open_check(job)
        return check.is_interim or bool(check.provisional_request_id)

    def list_inherited_indices(self, job: JobRecord) -> set[int]:
        """Return the blocks of the ticket of `job` that inherited outputs from a member that is now convicted."""
        predecessors = self._get_open_check(job).predecessors
        return {index for index, member_id in predecessors if self._directory.get_member(member_id).is_convicted}

    def close_suspension_check(self, job: JobRecord) -> None:
        """If `job` is running, its final check may have replaced the suspension check, and not have started yet."""
        if not job.is_running or self._get_open_check(job).job.is_running:
            self._writer.resolve(Resolution(*get_check_id(job.signed_receipt.receipt), Outcome.EXCUSED))

    def _get_open_check(self, job: JobRecord) -> OpenCheck:
        """The writer lacks the check once its resolution is durable, or a later record has closed it."""
        return self._writer.get_open_check(get_check_id(job.signed_receipt.receipt)) or OpenCheck(job, 0.0, 0, [])

    async def _is_confirmed(
        self, model: Model, evidence: Evidence, screen: Screen, payment: ExpectedPayment | None
    ) -> bool:
        """Pay for `screen`, check it if needed, and return whether it stands and agrees with `evidence`.

        A screen of a job that awaits `payment` is paid with that job, because only then is its fee charged.
        """
        signed = screen.evidence.signed_receipt
        content, receipt, job_input = model.manifest.content, signed.receipt, evidence.create_job_input()
        does_agree = do_outputs_agree(content, receipt.block_index, job_input, evidence.output, screen.evidence.output)
        disposition = Disposition.REPLICA if screen.is_drawn else Disposition.UNDRAWN
        if not does_agree and not screen.is_drawn:
            disposition = Disposition.ESCALATION
        job = JobRecord(signed, receipt.token_count * content.credit_per_token, disposition)
        record = RequestRecord(self._writer.create_request_id(), TREASURY_ACCOUNT_ID, time.time(), [job], True)
        if payment and not payment.is_made:
            paid_record = replace(record, jobs=[replace(job, disposition=Disposition.UNDRAWN)])
            payment.add_callback(lambda: self._writer.defer_screen(paid_record))
            if not disposition.opens_check:
                return True
            record = replace(record, request_id=self._writer.create_request_id(), jobs=[replace(job, credit=0)])
        elif not disposition.opens_check:
            self._writer.defer_screen(record)
            return True
        else:
            self._writer.count_checks(screen_count=1)
        # A fence cancels this task but not the record, whose check would then stay open without an owner.
        return await asyncio.shield(start_task(self._record_and_judge_screen(model, record, screen))) and does_agree

    async def _record_and_judge_screen(self, model: Model, record: RequestRecord, screen: Screen) -> bool:
        evidence, receipt = screen.evidence, screen.evidence.signed_receipt.receipt
        for edge_index, edge in enumerate((evidence.input, evidence.output), receipt.block_index):
            await self._saved_edges.append_edge(receipt.ticket_id, edge_index, edge)
        try:
            await self._writer.commit(record, None)
        except ShardexError:
            return False  # A replica judges the screened job instead.
        return await self.judge_screen(model, evidence, screen.is_drawn)

    async def _judge_job(
        self, model: Model, evidence: Evidence, is_random: bool, has_reused_prefix: bool = False, age_s: float = 0.0
    ) -> Verdict:
        member_id = evidence.signed_receipt.receipt.member_id
        member = self._directory.get_member(member_id)
        # Another scheduler's member waits if this gateway's claim on it is exclusive, or is older than that scheduler.
        is_urgent = not member.partition_id or member.lag.get_utilization() >= MIN_URGENT_UTILIZATION
        verdict = await self._judges.judge_job(model, evidence, has_reused_prefix, is_urgent, age_s)
        if verdict.is_mismatch and not evidence.signed_receipt.signature:
            verdict = await self._judge_signed_job(model, evidence, has_reused_prefix)
        is_random &= select_outcome(verdict) != Outcome.UNDECIDED  # Otherwise it is no draw for P4.
        self._writer.count_checks(replica_check_count=int(is_random), escalation_count=int(not is_random))
        if verdict.is_mismatch:
            self._directory.mark_convicted(member_id)
        elif verdict.score > model.manifest.content.contract.tolerance_floor / 2:
            # Drift of this size makes screens disagree and the judge slow. Causing it must cost work, not credit.
            self._relay.back_off(member)
        return verdict

    async def _judge_signed_job(self, model: Model, evidence: Evidence, has_reused_prefix: bool) -> Verdict:
        """Repeat a mismatch with the signature that a conviction needs. Its member gets no job meanwhile."""
        receipt = evidence.signed_receipt.receipt
        member, pause_id = self._directory.get_member(receipt.member_id), object()
        member.lag.block_until_resolved(pause_id)
        try:
            signed_receipt = await request_signature(self._relay, member, receipt, self._identity)
            signed = Evidence(signed_receipt, evidence.input, evidence.output)
            return await self._judges.judge_job(model, signed, has_reused_prefix, is_urgent=True)
        finally:
            member.lag.resolve_check(pause_id)
