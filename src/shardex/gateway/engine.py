"""Runs a request to its end: admission, attempts with failover, receipts, payment and checks."""

import asyncio
import collections
import logging
import time
from collections.abc import Callable
from typing import NamedTuple

from shardex.accounting.writer import LedgerWriter
from shardex.chain.layout import ChainLayout
from shardex.clock import get_monotonic_s
from shardex.errors import (
    LeaseExpiredError,
    OverloadedError,
    RevokedError,
    ShardexError,
    TooLargeError,
    UnavailableError,
    VerificationError,
)
from shardex.gateway.admission import AdmissionControl
from shardex.gateway.attempt import Attempt, Model
from shardex.gateway.auditor import Auditor, get_check_id
from shardex.gateway.chains import Chains
from shardex.gateway.directory import Directory, MemberState
from shardex.gateway.epochs import Epochs
from shardex.gateway.judges import Judges
from shardex.gateway.receipts import ReceiptReview, collect_receipts
from shardex.gateway.request import (
    FULL_VERIFICATION_PRICE_FACTOR,
    FULL_VERIFICATION_TIMEOUT_S,
    MAX_FULLY_VERIFIED_REQUEST_COUNT,
    MAX_FULLY_VERIFIED_TOKEN_COUNT,
    GenerationRequest,
)
from shardex.gateway.router import Router
from shardex.gateway.watchdog import Watchdog
from shardex.ledger.records import Disposition, JobRecord, Outcome, RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.tasks import run_periodically, run_together, start_task
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MAX_ATTEMPT_COUNT_WITHOUT_PROGRESS = 8
_ESCALATED_ATTEMPT_COST = 3  # It costs replica checks, and the prompt itself may be the cause.
RELEASE_INTERVAL_S = 0.5
EPOCH_UPDATE_INTERVAL_S = 0.5
DEMAND_REPORT_INTERVAL_S = 5.0


class _ClosedAttempt(NamedTuple):
    attempt: Attempt
    jobs: list[JobRecord]
    is_disputed: bool


class _Generation:
    def __init__(self, request: GenerationRequest, model: Model, on_token: Callable[[int], bool]) -> None:
        self.request = request
        self.model = model
        self.on_token = on_token
        self.token_ids: list[int] = []
        self.is_cancelled = False


class Engine:
    def __init__(self, node: Node) -> None:
        self.directory = Directory(node.endpoint, node.registry, node.trust, node.config.cell)
        self.epochs = Epochs(node.registry, self.directory, node.node_id)
        self.admission = AdmissionControl()
        self.writer = LedgerWriter(node.store, node.node_id, node.config.cell, self._adopt_checks, self._drop_checks)
        self.judges = Judges(node.endpoint, node.registry, node.trust)
        self.auditor = Auditor(self.directory, self.epochs, self.judges, self.writer, node.trust)
        self.failover_count = 0
        self._node = node
        self._router = Router(self.directory, lambda: self.writer.supervised_member_ids)
        self.chains = Chains(node, self.directory, self._router, self.epochs)
        self._fully_verified_tasks: set[asyncio.Task[RequestRecord | ShardexError]] = set()
        self._models: dict[str, Model] = {}
        self._demand: collections.Counter[str] = collections.Counter()  # Tokens since the last report.
        node.registry.services.add_listener(lambda *_: self._update_gateways())
        self._update_gateways()

    async def run(self) -> None:
        await run_together(
            self.writer.run(),
            self.admission.run(),
            Watchdog(self.directory, self._router, self.admission, self.chains.attempts.values()).run(),
            run_periodically(self.auditor.releases.send_due, RELEASE_INTERVAL_S),
            run_periodically(self.epochs.update, EPOCH_UPDATE_INTERVAL_S),
            run_periodically(self._report_demand, DEMAND_REPORT_INTERVAL_S),
        )

    def create_request_id(self) -> str:
        return self.writer.create_request_id()

    def is_servable(self, manifest_id: str) -> bool:
        manifest = self._node.registry.get_manifest(manifest_id)
        return manifest is not None and self._router.is_servable(manifest_id, len(manifest.content.blocks))

    async def generate(self, request: GenerationRequest, on_token: Callable[[int], bool]) -> RequestRecord:
        """Pass each token to `on_token` until it returns False, and return once the receipts are durable.

        After a cancellation, the step in flight completes and the work done is paid in the background.
        """
        self._node.trust.require(request.manifest)
        if request.is_fully_verified:
            self._check_full_verification_limits(request)
        self._demand[request.manifest.manifest_id] += len(request.prompt_token_ids)
        self.admission.enter()
        generation = _Generation(request, self._get_model(request.manifest), on_token)
        task = start_task(self._run_generation(generation))
        if request.is_fully_verified:
            self._fully_verified_tasks.add(task)
            task.add_done_callback(self._fully_verified_tasks.remove)
        try:
            result = await asyncio.shield(task)
        finally:
            generation.is_cancelled = True
        if isinstance(result, ShardexError):
            raise result
        return result

    def _check_full_verification_limits(self, request: GenerationRequest) -> None:
        if request.max_position_count > MAX_FULLY_VERIFIED_TOKEN_COUNT:
            raise TooLargeError(f"verification='full' allows {MAX_FULLY_VERIFIED_TOKEN_COUNT} prompt and output tokens")
        if len(self._fully_verified_tasks) >= MAX_FULLY_VERIFIED_REQUEST_COUNT:
            raise OverloadedError(
                f"the gateway has {MAX_FULLY_VERIFIED_REQUEST_COUNT} requests with verification='full'"
            )

    async def _run_generation(self, generation: _Generation) -> RequestRecord | ShardexError:
        request, content = generation.request, generation.request.manifest.content
        price_factor = FULL_VERIFICATION_PRICE_FACTOR if request.is_fully_verified else 1
        max_credit = price_factor * request.max_position_count * len(content.blocks) * content.credit_per_token
        try:
            reservation = await self.writer.reserve(request.account_id, max_credit)
            try:
                closed_attempts, error = await self._run_attempts(generation)
                record = _create_record(request, closed_attempts, price_factor)
                try:
                    if record.jobs:
                        reservation = await self.writer.renew_reservation(reservation)
                        await self.writer.commit(record, reservation)
                except ShardexError:
                    self.auditor.abandon_checks(record.jobs)
                    raise
            finally:
                self.writer.release(reservation)
            checks = [
                check for attempt, jobs, _ in closed_attempts for check in self.auditor.start_checks(attempt, jobs)
            ]
            if request.is_fully_verified and error is None:
                await _require_passes(request, record, checks)
        except ShardexError as raised:
            return raised
        finally:
            self.admission.leave()
            self._demand[request.manifest.manifest_id] += len(generation.token_ids)
        return error or record

    async def _run_attempts(self, generation: _Generation) -> tuple[list[_ClosedAttempt], ShardexError | None]:
        """Run attempts until one finishes the request. A failed attempt is closed while the next one runs."""
        request = generation.request

        def handle_token(attempt: Attempt, token_id: int) -> bool:
            self._node.trust.require(request.manifest)
            token_count = attempt.ticket.prompt_token_count if attempt.is_first_token else 1
            self.admission.record_step(
                request.manifest.manifest_id, token_count, get_monotonic_s() - attempt.issued_at_s
            )
            generation.token_ids.append(token_id)
            return not generation.is_cancelled and generation.on_token(token_id)

        closings: list[asyncio.Task[_ClosedAttempt]] = []
        members: list[MemberState] = []
        fruitless_count = 0
        while True:
            try:
                attempt = await self.chains.run_attempt(
                    generation.model, request, generation.token_ids, members, fruitless_count, handle_token
                )
            except ShardexError as raised:
                return [await closing for closing in closings], raised
            error, members = attempt.ended.result(), attempt.members
            cost = _ESCALATED_ATTEMPT_COST if attempt.suspect_indices else 1
            fruitless_count = 0 if attempt.completed_count else fruitless_count + cost
            is_final = error is None or isinstance(error, RevokedError | LeaseExpiredError) or generation.is_cancelled
            if is_final or fruitless_count >= MAX_ATTEMPT_COUNT_WITHOUT_PROGRESS:
                last = await self._close_attempt(attempt, request)
                return [*[await closing for closing in closings], last], error
            logger.debug("request_id=%s fails over: %s", request.request_id, error)
            self.failover_count += 1
            closings.append(start_task(self._close_attempt(attempt, request)))

    async def _close_attempt(self, attempt: Attempt, request: GenerationRequest) -> _ClosedAttempt:
        review = ReceiptReview(attempt, await collect_receipts(attempt), self._node.identity)
        can_blame = self._node.trust.has_lease and not self._node.trust.is_revoked(request.manifest)
        jobs = review.create_records(self.writer.supervised_member_ids, can_blame, request.is_fully_verified)
        self.epochs.close_ticket(attempt.epoch)
        receipts = (job.signed_receipt.receipt for job in jobs if job.disposition.opens_check)
        check_ids = {receipt.block_index: get_check_id(receipt) for receipt in receipts}
        for block_index, member in enumerate(attempt.members):
            member.lag.end_job(check_ids.get(block_index))
        return _ClosedAttempt(attempt, jobs, review.is_disputed)

    def _get_model(self, manifest: VerifiedManifest) -> Model:
        if manifest.manifest_id not in self._models:
            self._models[manifest.manifest_id] = Model(manifest, ChainLayout(manifest.content))
        return self._models[manifest.manifest_id]

    def _adopt_checks(self, jobs: list[JobRecord]) -> None:
        for job in jobs:
            manifest = self._node.registry.get_manifest(job.signed_receipt.receipt.manifest_id)
            self.auditor.adopt_check(self._get_model(manifest) if manifest else None, job)

    def _drop_checks(self) -> None:
        self.auditor.drop_checks()

    def _update_gateways(self) -> None:
        node = self._node
        gateways = node.registry.list_services(Role.GATEWAY)
        ids = sorted(
            {node.node_id, *(gateway.address.node_id for gateway in gateways if gateway.cell == node.config.cell)}
        )
        self._router.set_gateways(ids.index(node.node_id), len(ids))

    async def _report_demand(self) -> None:
        tokens_per_s = {manifest_id: count / DEMAND_REPORT_INTERVAL_S for manifest_id, count in self._demand.items()}
        self._demand.clear()
        await self._node.registry.report_demand(self._node.node_id, tokens_per_s)


def _create_record(
    request: GenerationRequest, closed_attempts: list[_ClosedAttempt], price_factor: int
) -> RequestRecord:
    """Price the jobs. Each position of each block is paid once, so a failover costs the requester nothing."""
    content = request.manifest.content
    jobs = [job for closed in closed_attempts for job in closed.jobs]
    paid_counts = [0] * len(content.blocks)
    for job in jobs:
        if job.credit:
            receipt = job.signed_receipt.receipt
            job.credit = (receipt.token_count - paid_counts[receipt.block_index]) * content.credit_per_token
            paid_counts[receipt.block_index] = receipt.token_count
    return RequestRecord(
        request.request_id,
        request.account_id,
        time.time(),
        jobs,
        is_disputed=any(closed.is_disputed for closed in closed_attempts),
        fee=(price_factor - 1) * sum(paid_counts) * content.credit_per_token,
    )


async def _require_passes(
    request: GenerationRequest, record: RequestRecord, checks: list[asyncio.Task[Outcome]]
) -> None:
    _, unfinished_checks = await asyncio.wait(checks, timeout=FULL_VERIFICATION_TIMEOUT_S) if checks else ((), ())
    if unfinished_checks:
        raise UnavailableError(f"the replicas gave no verdict in {FULL_VERIFICATION_TIMEOUT_S:g} s")
    outcomes = [None if check.cancelled() else check.result() for check in checks]
    is_checked = all(job.disposition == Disposition.ESCALATION for job in record.jobs)
    if not is_checked or record.is_disputed or any(outcome != Outcome.PASSED for outcome in outcomes):
        request_ids = ", ".join([*request.discarded_request_ids, request.request_id])
        raise VerificationError(f"a job did not pass its check in each of the charged request_ids={request_ids}")
