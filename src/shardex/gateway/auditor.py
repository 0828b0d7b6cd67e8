"""Takes each open check to its resolution. Only a replica's verdict convicts."""

import asyncio
import collections
import functools
import logging
import time
from collections.abc import Callable

from shardex.accounting.writer import LedgerWriter
from shardex.audit.evidence import Evidence
from shardex.audit.score import do_outputs_agree
from shardex.audit.verdict import Verdict
from shardex.errors import FencedError, RevokedError
from shardex.gateway.attempt import Attempt, Model
from shardex.gateway.check_batches import CheckBatches
from shardex.gateway.directory import Directory
from shardex.gateway.epochs import Epochs
from shardex.gateway.evidence import collect_evidence
from shardex.gateway.judges import Judges
from shardex.gateway.releases import Releases
from shardex.gateway.screens import Screen, run_screen
from shardex.ledger.batch import CheckId, get_check_id
from shardex.ledger.receipt import Receipt
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, Outcome, RequestRecord, Resolution
from shardex.model.job import JobInput
from shardex.tasks import start_task
from shardex.trust.state import TrustState

logger = logging.getLogger(__name__)


class Auditor:
    def __init__(
        self,
        directory: Directory,
        epochs: Epochs,
        judges: Judges,
        writer: LedgerWriter,
        trust: TrustState,
        get_lag_share: Callable[[], int],
    ) -> None:
        self.open_checks: set[asyncio.Task[Outcome]] = set()
        self.outcome_counts: collections.Counter[Outcome] = collections.Counter()
        self.releases = Releases()
        self._batches = CheckBatches(get_lag_share)
        self._early_checks: dict[CheckId, asyncio.Task[Outcome]] = {}  # Those of jobs that await their commit.
        self._directory = directory
        self._epochs = epochs
        self._judges = judges
        self._writer = writer
        self._trust = trust

    def start_early_check(self, attempt: Attempt, job: JobRecord, jobs: list[JobRecord]) -> asyncio.Task[Outcome]:
        """Check `job` before its commit. `start_checks` then records the outcome, or `abandon_checks` drops it."""
        check = start_task(self._run_check(attempt.model, job, attempt, jobs))
        self._early_checks[get_check_id(job.signed_receipt.receipt)] = check
        return check

    def start_checks(self, attempt: Attempt, jobs: list[JobRecord]) -> None:
        """Start the checks of an attempt's committed `jobs`; release its tensors once they are all resolved."""
        checks = [self._start_check(attempt.model, job, attempt, jobs) for job in jobs if job.disposition.opens_check]
        if checks:
            start_task(self._release_after_checks(attempt, checks))
        else:
            self.releases.release_attempt(attempt)
        self._batches.observe_lags(attempt.ticket.manifest_id, (member.lag for member in attempt.members))

    def abandon_checks(self, jobs: list[JobRecord]) -> None:
        """Forget the checks of `jobs`, whose commit failed."""
        for job in jobs:
            self._close_window(job.signed_receipt.receipt)
            if check := self._early_checks.pop(get_check_id(job.signed_receipt.receipt), None):
                check.cancel()

    def adopt_check(self, model: Model | None, job: JobRecord) -> None:
        """Take over a check that a lost gateway committed. `model` is None if the registry lacks it."""
        receipt = job.signed_receipt.receipt
        if model is None:
            self._record_outcome(receipt, Outcome.EXCUSED)
            return
        self._directory.get_member(receipt.member_id).lag.adopt_check(get_check_id(receipt))
        self._start_check(model, job, None, [])

    def drop_checks(self) -> None:
        """Forget every check, because this gateway was fenced and they belong to their adopter."""
        for check in self.open_checks:
            check.cancel()

    def _close_window(self, receipt: Receipt) -> None:
        self._directory.get_member(receipt.member_id).lag.resolve_check(get_check_id(receipt))

    async def _release_after_checks(self, attempt: Attempt, checks: list[asyncio.Task[Outcome]]) -> None:
        for check in checks:
            await check  # A dropped check cancels this task too: its adopter needs the tensors.
        self.releases.release_attempt(attempt)

    def _start_check(
        self, model: Model, job: JobRecord, attempt: Attempt | None, jobs: list[JobRecord]
    ) -> asyncio.Task[Outcome]:
        receipt = job.signed_receipt.receipt
        check = self._early_checks.pop(get_check_id(receipt), None)
        check = check or start_task(self._run_check(model, job, attempt, jobs))
        self.open_checks.add(check)
        check.add_done_callback(functools.partial(self._finish_check, receipt))
        return check

    def _finish_check(self, receipt: Receipt, check: asyncio.Task[Outcome]) -> None:
        self.open_checks.discard(check)
        self._close_window(receipt)
        if not check.cancelled() and not check.exception():
            self._record_outcome(receipt, check.result())

    async def _run_check(self, model: Model, job: JobRecord, attempt: Attempt | None, jobs: list[JobRecord]) -> Outcome:
        try:
            return await self._check_job(model, job, attempt, jobs)
        except RevokedError:
            return Outcome.EXCUSED
        except FencedError:
            raise asyncio.CancelledError from None

    async def _check_job(self, model: Model, job: JobRecord, attempt: Attempt | None, jobs: list[JobRecord]) -> Outcome:
        receipt = job.signed_receipt.receipt
        member = self._directory.get_member(receipt.member_id)
        if attempt and job.disposition != Disposition.ESCALATION:
            await self._batches.wait_for_batch(receipt.manifest_id, member.lag)
        if member.is_convicted:
            return Outcome.CONVICTED
        evidence = await collect_evidence(model, job.signed_receipt, member, attempt)
        if evidence is None:
            if attempt is None or self._trust.is_revoked(model.manifest) or not self._trust.has_lease:
                return Outcome.EXCUSED
            member.watch()
            return Outcome.UNVERIFIABLE
        is_random = job.disposition != Disposition.ESCALATION
        if job.disposition == Disposition.SCREEN:
            route_ids = attempt.ticket.member_ids if attempt else ()
            job_input = JobInput(evidence.input, receipt.prompt_token_count, receipt.sampling)
            screen = await run_screen(self._directory, self._epochs, model, receipt, job_input, route_ids)
            if screen and await self._is_confirmed(model, job_input, evidence, screen):
                return Outcome.PASSED
            is_random = False
        verdict = await self._judge_job(model, evidence, is_random)
        if verdict.is_mismatch:
            return Outcome.CONVICTED
        if verdict.has_unverified_token and attempt:
            await self._check_upstream(attempt, jobs, receipt.block_index)
        return Outcome.PASSED

    async def _is_confirmed(self, model: Model, job_input: JobInput, evidence: Evidence, screen: Screen) -> bool:
        """Pay for `screen`, check it if needed, and return whether it stands and agrees with `evidence`."""
        signed = screen.evidence.signed_receipt
        content, receipt = model.manifest.content, signed.receipt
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
        self._record_outcome(receipt, outcome)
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

    def _record_outcome(self, receipt: Receipt, outcome: Outcome) -> None:
        self.outcome_counts[outcome] += 1
        if outcome != Outcome.PASSED:
            logger.info("check of member_id=%s ended as %s", receipt.member_id, outcome.name)
        self._writer.resolve(Resolution(receipt.ticket_id, receipt.block_index, receipt.member_id, outcome))
