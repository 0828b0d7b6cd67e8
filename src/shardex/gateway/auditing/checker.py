"""The steps of one check: evidence, screen and verdict. Only a replica's verdict convicts."""

import collections
import logging
import time
from typing import NamedTuple

from shardex.accounting.writer import LedgerWriter
from shardex.audit.evidence import Evidence
from shardex.audit.score import do_outputs_agree
from shardex.audit.verdict import Verdict
from shardex.errors import RevokedError
from shardex.gateway.auditing.blame import can_blame_members, can_reach_members
from shardex.gateway.auditing.epochs import Epochs
from shardex.gateway.auditing.evidence import FETCH_ROUND_COUNT, collect_evidence
from shardex.gateway.auditing.judges import Judges
from shardex.gateway.auditing.screens import Screen, run_screen
from shardex.gateway.routing.directory import Directory
from shardex.gateway.running.attempt import Attempt, Model
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, Outcome, RequestRecord, Resolution
from shardex.node.runtime import Node

logger = logging.getLogger(__name__)

RECONNECTION_ROUND_COUNT = 12  # After a partition, members redial at different times. A round lasts at least 1 s.


class Check(NamedTuple):
    model: Model
    job: JobRecord
    attempt: Attempt | None  # None for an adopted check.
    attempt_jobs: list[JobRecord]


class Checker:
    def __init__(self, directory: Directory, epochs: Epochs, judges: Judges, writer: LedgerWriter, node: Node) -> None:
        self.outcome_counts: collections.Counter[Outcome] = collections.Counter()
        self._directory = directory
        self._epochs = epochs
        self._judges = judges
        self._writer = writer
        self._node = node

    async def check_job(self, check: Check) -> Outcome:
        """Raise RevokedError if the co-op prevents a verdict, and FencedError if this gateway lost the check."""
        model, job, attempt, attempt_jobs = check
        receipt = job.signed_receipt.receipt
        member = self._directory.get_member(receipt.member_id)
        if member.is_convicted and job.has_extra_check:
            return Outcome.EXCUSED  # Its ordinary draws are still judged: each failure is liable for the later jobs.
        # The first ping comes early, so that it notices a partition even if that soon ends.
        first_round_count = 1 if attempt else FETCH_ROUND_COUNT
        evidence = await collect_evidence(model, job.signed_receipt, member, attempt, first_round_count)
        round_count = FETCH_ROUND_COUNT - first_round_count
        was_connected = False
        while evidence is None:
            if attempt is None or not await can_blame_members(self._node, model.manifest):
                return Outcome.EXCUSED
            if all(self._directory.get_member(member_id).is_convicted for member_id in attempt.ticket.member_ids):
                return Outcome.CONVICTED  # No member may be left to answer a ping.
            is_connected = await can_reach_members(self._node, self._directory, attempt.ticket.member_ids)
            if was_connected and is_connected:
                member.watch()
                return Outcome.CONVICTED if member.is_convicted else Outcome.UNVERIFIABLE
            # While cut off, the check stays open: excusing it would let members that ignore pings shield a cheater.
            was_connected = is_connected
            round_count = round_count if is_connected else RECONNECTION_ROUND_COUNT
            evidence = await collect_evidence(model, job.signed_receipt, member, attempt, round_count)
        if job.disposition == Disposition.SCREEN:
            route_ids = attempt.ticket.member_ids if attempt else ()
            screen = await run_screen(self._directory, self._epochs, model, evidence, route_ids)
            if screen and await self._is_confirmed(model, evidence, screen):
                return Outcome.PASSED
        verdict = await self._judge_job(model, evidence, is_random=job.disposition == Disposition.REPLICA)
        if verdict.is_mismatch:
            return Outcome.CONVICTED
        if verdict.has_unverified_token and attempt:
            await self._check_upstream(attempt, attempt_jobs, receipt.block_index)
        return Outcome.PASSED

    def record_outcome(self, receipt: Receipt, outcome: Outcome) -> None:
        self.outcome_counts[outcome] += 1
        if outcome != Outcome.PASSED:
            logger.info("check of member_id=%s ended as %s", receipt.member_id, outcome.name)
        self._writer.resolve(Resolution(receipt.ticket_id, receipt.block_index, receipt.member_id, outcome))

    async def _is_confirmed(self, model: Model, evidence: Evidence, screen: Screen) -> bool:
        """Pay for `screen`, check it if needed, and return whether it stands and agrees with `evidence`."""
        signed = screen.evidence.signed_receipt
        content, receipt, job_input = model.manifest.content, signed.receipt, evidence.create_job_input()
        does_agree = do_outputs_agree(content, receipt.block_index, job_input, evidence.output, screen.evidence.output)
        disposition = Disposition.REPLICA if screen.is_drawn else Disposition.UNDRAWN
        if not does_agree and not screen.is_drawn:
            disposition = Disposition.ESCALATION
        job = JobRecord(signed, receipt.token_count * content.credit_per_token, disposition)
        record = RequestRecord(self._writer.create_request_id(), TREASURY_ACCOUNT_ID, time.time(), [job], True)
        if not disposition.opens_check:
            self._writer.defer_screen(record)
            return True
        self._writer.count_checks(screen_count=1)
        await self._writer.commit(record, None)
        outcome = Outcome.EXCUSED
        try:
            verdict = await self._judge_job(model, screen.evidence, screen.is_drawn)
            outcome = Outcome.CONVICTED if verdict.is_mismatch else Outcome.PASSED
        except RevokedError:
            pass
        self.record_outcome(receipt, outcome)
        return does_agree and outcome == Outcome.PASSED

    async def _judge_job(self, model: Model, evidence: Evidence, is_random: bool) -> Verdict:
        verdict = await self._judges.judge_job(model, evidence)
        self._writer.count_checks(replica_check_count=int(is_random), escalation_count=int(not is_random))
        member_id = evidence.signed_receipt.receipt.member_id
        if verdict.is_mismatch:
            self._directory.mark_convicted(member_id)
        elif verdict.score > model.manifest.content.contract.tolerance_floor / 2:
            # Drift of this size makes screens disagree and the judge slow. Causing it must cost work, not credit.
            self._directory.get_member(member_id).back_off()
        return verdict

    async def _check_upstream(self, attempt: Attempt, jobs: list[JobRecord], block_index: int) -> None:
        """Check the hops before `block_index`, whose input was too ill-conditioned to verify, up to its source."""
        signed_receipts = {job.signed_receipt.receipt.block_index: job.signed_receipt for job in jobs}
        for index in reversed(range(block_index)):
            member, signed = attempt.members[index], signed_receipts.get(index)
            evidence = None
            if signed and signed.signature:
                evidence = await collect_evidence(attempt.model, signed, member, attempt)
            if evidence is None:
                member.watch()
                return
            verdict = await self._judge_job(attempt.model, evidence, is_random=False)
            if verdict.is_mismatch or not verdict.has_unverified_token:
                return
