"""Runs a request as a sequence of attempts, each of which continues from the tokens of those before it."""

import asyncio
import logging
from collections.abc import Callable
from typing import NamedTuple

from shardex.accounting.writer import MAX_BATCH_JOB_COUNT, LedgerWriter
from shardex.clock import get_monotonic_s
from shardex.errors import LeaseExpiredError, RevokedError, ShardexError
from shardex.gateway.admission import AdmissionControl
from shardex.gateway.auditing.blame import can_blame_members, can_reach_members
from shardex.gateway.auditing.epochs import Epochs
from shardex.gateway.auditing.evidence import preserve_evidence
from shardex.gateway.auditing.review import ReceiptReview
from shardex.gateway.request import GenerationRequest
from shardex.gateway.routing.directory import Directory, MemberState
from shardex.gateway.running.attempt import Attempt, Model
from shardex.gateway.running.chains import Chains
from shardex.gateway.running.receipts import collect_receipts
from shardex.ledger.batch import get_check_id
from shardex.ledger.records import JobRecord
from shardex.manifest.limits import MAX_BLOCK_COUNT
from shardex.node.runtime import Node
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

# The ledger would refuse the record of more attempts, which would drop their checks and their charges.
MAX_ATTEMPT_COUNT = MAX_BATCH_JOB_COUNT // MAX_BLOCK_COUNT
MAX_FAILURE_COUNT = 8  # Attempts that fail without a token in between.
# An escalated attempt counts as several: it costs replica checks, and the prompt itself may be the cause.
_ESCALATED_FAILURE_WEIGHT = 3
# Checks start when the request commits. If it runs this much longer than an attempt, that one's evidence is fetched.
EVIDENCE_PRESERVATION_DELAY_S = 2.0


class ClosedAttempt(NamedTuple):
    attempt: Attempt
    jobs: list[JobRecord]
    is_tainted: bool


class Generation:
    """The state of a request that outlives its attempts."""

    def __init__(self, request: GenerationRequest, model: Model, on_token: Callable[[int], bool]) -> None:
        self.request = request
        self.model = model
        self.on_token = on_token
        self.token_ids: list[int] = []
        self.is_cancelled = False  # Also once the request has ended.


class Failover:
    def __init__(
        self,
        node: Node,
        directory: Directory,
        chains: Chains,
        epochs: Epochs,
        admission: AdmissionControl,
        writer: LedgerWriter,
    ) -> None:
        self.failover_count = 0
        self._node = node
        self._directory = directory
        self._chains = chains
        self._epochs = epochs
        self._admission = admission
        self._writer = writer

    async def run_attempts(self, generation: Generation) -> tuple[list[ClosedAttempt], ShardexError | None]:
        """Run attempts until one finishes the request. A failed attempt is closed while the next one runs."""
        request = generation.request

        def handle_token(attempt: Attempt, token_id: int) -> bool:
            self._node.trust.require(request.manifest)
            token_count = attempt.ticket.prompt_token_count if attempt.is_first_token else 1
            latency_s = get_monotonic_s() - attempt.issued_at_s
            self._admission.record_step(request, token_count, latency_s, len(generation.token_ids))
            generation.token_ids.append(token_id)
            return not generation.is_cancelled and generation.on_token(token_id)

        close_tasks: list[asyncio.Task[ClosedAttempt]] = []
        members: list[MemberState] = []
        failure_count = 0
        while True:
            try:
                attempt = await self._chains.run_attempt(
                    generation.model, request, generation.token_ids, members, failure_count, handle_token
                )
            except ShardexError as raised:
                return [await task for task in close_tasks], raised
            error, members = attempt.ended.result(), attempt.members
            weight = _ESCALATED_FAILURE_WEIGHT if attempt.suspect_indices else 1
            failure_count = 0 if attempt.completed_count else failure_count + weight
            is_final = error is None or isinstance(error, RevokedError | LeaseExpiredError) or generation.is_cancelled
            if is_final or failure_count >= MAX_FAILURE_COUNT or len(close_tasks) + 1 >= MAX_ATTEMPT_COUNT:
                last_attempt = await self._close_attempt(attempt, request)
                return [*[await task for task in close_tasks], last_attempt], error
            logger.debug("request_id=%s fails over: %s", request.request_id, error)
            self.failover_count += 1
            close_tasks.append(start_task(self._close_attempt(attempt, request)))
            if attempt.completed_count:
                start_task(_preserve_if_running(generation, close_tasks[-1]))

    async def _close_attempt(self, attempt: Attempt, request: GenerationRequest) -> ClosedAttempt:
        signed_receipts = await collect_receipts(attempt)
        lacks_receipt = attempt.completed_count > 0 and not all(signed_receipts)
        can_blame = lacks_receipt and await can_blame_members(self._node, request.manifest)
        if can_blame and not any(signed_receipts):
            can_blame = await can_reach_members(self._node, self._directory, attempt.ticket.member_ids)
            if can_blame:
                # A partition may just have ended, and TCP retransmits to each member at a different time.
                signed_receipts = await collect_receipts(attempt, should_retry_unresponsive=True)
        review = ReceiptReview(attempt, signed_receipts, self._node.identity, can_blame)
        jobs = review.create_records(self._writer.supervised_member_ids, request.is_fully_verified)
        self._epochs.close_ticket(attempt.epoch)
        receipts = (job.signed_receipt.receipt for job in jobs if job.disposition.opens_check)
        check_ids = {receipt.block_index: get_check_id(receipt) for receipt in receipts}
        for block_index, member in enumerate(attempt.members):
            member.lag.end_job(check_ids.get(block_index))
        return ClosedAttempt(attempt, jobs, review.is_output_tainted)


async def _preserve_if_running(generation: Generation, close_task: asyncio.Task[ClosedAttempt]) -> None:
    attempt, jobs, _ = await close_task
    await asyncio.sleep(EVIDENCE_PRESERVATION_DELAY_S)
    if not generation.is_cancelled:
        await preserve_evidence(attempt, jobs)
