"""Connects routing, running and auditing, and takes a request from admission to its durable record.

- A request needs a trusted manifest, then credit, then admission. Only then does a member hear of it.
- A cancelled or failed request still gets its record, in the background, so that its sent tokens are paid.
- A revocation or the loss of the lease aborts every request that it affects, also one without a running attempt.
- After LEDGER_TIMEOUT_S without a ledger write, every request is answered without waiting for its record.
- A fence takes this gateway's checks and reservations, but not its requests, which reserve their credit again.
"""

import asyncio
import contextlib
import functools
from collections.abc import Awaitable, Iterator

from shardex.accounting.closes import Closes
from shardex.accounting.history import History
from shardex.accounting.service import create_archive_client
from shardex.accounting.writer import LedgerWriter
from shardex.chain.layout import ChainLayout
from shardex.clock import get_monotonic_s
from shardex.errors import (
    InadmissibleOutputError,
    InsufficientCreditError,
    InvalidInputError,
    NoRouteError,
    OutageError,
    OverloadedError,
    RevokedError,
    ShardexError,
    UnavailableError,
)
from shardex.gateway.request import GenerationRequest, OutputSink
from shardex.gateway.scheduler.admission.control import AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.slots import SlotPool
from shardex.gateway.scheduler.auditing.auditor import Auditor
from shardex.gateway.scheduler.committed import Model
from shardex.gateway.scheduler.demand import SAMPLE_INTERVAL_S, DemandMeter
from shardex.gateway.scheduler.outcomes import OutcomeTracker
from shardex.gateway.scheduler.pricing import compute_max_credit
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.router import MAINTENANCE_INTERVAL_S, Router
from shardex.gateway.scheduler.running.attempt import Attempt
from shardex.gateway.scheduler.running.billing import Billing, require_balance
from shardex.gateway.scheduler.running.chains import Chains
from shardex.gateway.scheduler.running.closer import Closer
from shardex.gateway.scheduler.running.first_token import Phase
from shardex.gateway.scheduler.running.generation import Generation
from shardex.gateway.streams.checkpoint import Checkpoint
from shardex.ledger.batch import OpenCheck
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.records import OutageCause
from shardex.tasks import retry_until_available, run_periodically, run_together, start_task

LEDGER_TIMEOUT_S = 20.0  # As long as a trust lease, so no outage that the co-op survives fails a request.
ABORT_RECORD_TIMEOUT_S = 0.5  # A stopping gateway closes its connections 1 s after it aborts their requests.
MAX_FULLY_VERIFIED_REQUEST_COUNT = 32  # Per gateway.
MAX_SELECTING_REQUEST_COUNT = 256  # Per gateway. Their tokens may each need a replica.
_CANCELLATION_MESSAGE = "the client disconnected, or the gateway is stopping"
_REQUEST_ERRORS = InvalidInputError, InsufficientCreditError, RevokedError, InadmissibleOutputError


class Engine:
    def __init__(self, node: Node) -> None:
        self.directory = Directory(node.endpoint, node.registry, node.trust, node.node_id)
        self.admission = AdmissionControl(Deadlines(node.config.first_token_deadline_s, node.config.token_interval_s))
        self.writer = LedgerWriter(node.store, node.node_id, self._adopt_checks, self._handle_fence)
        self.auditor = Auditor(node, self.directory, self.writer)
        history = History(node.store, create_archive_client(node.registry, node.endpoint, {}))
        self._closes = Closes(node.store, self.writer, history)
        self.closer = Closer(self._closes, self.writer, self.auditor)
        self._node = node
        self._router = Router(self.directory)
        self.chains = Chains(node, self.directory, self._router, self.auditor, self.admission)
        self._full_verifications = SlotPool(MAX_FULLY_VERIFIED_REQUEST_COUNT, "requests with verification='full'")
        self._selections = SlotPool(
            MAX_SELECTING_REQUEST_COUNT, "requests with penalties, biases, a schema or logprobs"
        )
        self._waiters: dict[Generation, asyncio.Future[RequestRecord]] = {}
        self.unrecorded_count = 0  # Requests whose last record is not durable yet.
        self.is_starting = False
        self._stop_error: UnavailableError | None = None
        self._models: dict[str, Model] = {}
        self.demand = DemandMeter()
        self.outcomes = OutcomeTracker()
        node.registry.outages.add_listener(self._apply_outages)
        node.trust.add_listener(self._abort_untrusted_requests)

    async def start(self) -> None:
        """Wait until the store has accepted this gateway's first writes. Requests are refused meanwhile."""
        self.is_starting = True
        await retry_until_available(self.auditor.start)
        await self.writer.start()
        self.is_starting = False

    async def run(self) -> None:
        await run_together(
            self.writer.run(),
            self._closes.run(),
            self.admission.run(),
            self.auditor.run(),
            self.chains.watchdog.run(),
            run_periodically(self.chains.maintain_chains, MAINTENANCE_INTERVAL_S),
            run_periodically(self._fail_stalled_requests, LEDGER_TIMEOUT_S / 20),
            run_periodically(self._report_demand, SAMPLE_INTERVAL_S),
        )

    def create_request_id(self) -> str:
        return self.writer.create_request_id()

    def is_ready(self) -> bool:
        """Return whether this gateway could serve a partition."""
        return self._node.trust.has_lease and not self.is_starting and not self.writer.get_failure_duration_s()

    def is_changing_owner(self, manifest: VerifiedManifest) -> bool:
        return self.directory.is_changing_owner(manifest.manifest_id, len(manifest.content.blocks))

    def may_reuse_prefixes(self, manifest: VerifiedManifest) -> bool:
        context_length = manifest.content.architecture.context_length
        return self.chains.prefixes.is_worth_retaining(self._get_model(manifest), context_length)

    def is_servable(self, manifest_id: str) -> bool:
        manifest = None if self.is_starting else self._node.registry.get_manifest(manifest_id)
        return manifest is not None and self._router.is_servable(manifest_id, len(manifest.content.blocks))

    def is_generating(self, manifest_id: str) -> bool:
        """Return whether a running request of the model produces tokens."""
        return any(each.committed_count for each in self._list_running_attempts(manifest_id))

    def _list_running_attempts(self, manifest_id: str | None) -> Iterator[Attempt]:
        """Yield those of `manifest_id`, or of all models if it is None."""
        for attempt in self.chains.attempts.values():
            if manifest_id in (None, attempt.ticket.manifest_id) and not (attempt.ended.done() or attempt.is_paused):
                yield attempt

    def require_member_capacity(self, manifest: VerifiedManifest, prompt_token_count: int, token_count: int) -> None:
        self.chains.growth.require_capacity(self._get_model(manifest), prompt_token_count, token_count)

    def generate(self, request: GenerationRequest, sink: OutputSink) -> Awaitable[RequestRecord]:
        """Start a `Generation`, or raise. The result is available once its record is durable.

        Cancelling the result stops the generation at once, and the tokens already sent are paid in the background.
        """
        if self._stop_error:
            raise self._stop_error
        if self.is_starting:
            raise UnavailableError("the store has accepted no write of this gateway since it started")
        self._node.trust.require(request.manifest)
        model = self._get_model(request.manifest)
        request.reserved_tokens = self.chains.growth.plan_first_step(model, request, sink.is_buffered)
        generation = Generation(request, model, self.chains, sink)
        self._waiters[generation] = waiter = asyncio.get_running_loop().create_future()
        waiter.add_done_callback(functools.partial(self._remove_waiter, generation))
        start_task(self._run_generation(generation)).add_done_callback(functools.partial(_report_result, waiter, sink))
        return waiter

    async def close_stream(self, checkpoint: Checkpoint) -> RequestRecord | None:
        return await self.closer.close_stream(self._get_model(checkpoint.manifest), checkpoint)

    def _remove_waiter(self, generation: Generation, waiter: asyncio.Future[RequestRecord]) -> None:
        del self._waiters[generation]
        if waiter.cancelled():
            generation.abort(UnavailableError(_CANCELLATION_MESSAGE))

    def _admit_request(self, request: GenerationRequest) -> None:
        model = self._get_model(request.manifest)
        prefix = self.chains.prefixes.find_prefix(model, request)
        plan_route = functools.partial(self.chains.plan_route, prefix=prefix)
        self.admission.admit_request(request, model, prefix.token_count if prefix else 0, plan_route)

    async def _run_generation(self, generation: Generation) -> RequestRecord | ShardexError:
        request, capacity = generation.request, contextlib.AsyncExitStack()
        self.unrecorded_count += 1
        is_funded = is_admitted = False
        generation.first_token_timer.end_phase(Phase.DISPATCH)
        try:
            credit = compute_max_credit(request, self.auditor.charges_screens)
            await require_balance(request, credit, self.writer, self.auditor.charges_screens)
            reservation = await self.writer.reserve(request.account_id, credit)
            generation.first_token_timer.end_phase(Phase.CREDIT)
            is_funded = True
            with contextlib.closing(Billing(request, reservation, self.writer, self.auditor)) as billing:
                # Admission follows the wait for credit, which it would otherwise count as the members' delay.
                if request.is_fully_verified or request.selector:
                    slots = self._full_verifications if request.is_fully_verified else self._selections
                    capacity.enter_context(slots.hold_slot(request.account_id))
                await self.admission.wait_for_admission(lambda: self._admit_request(request))
                capacity.callback(self.admission.release_request, request)
                if request.confirm_owner:
                    await request.confirm_owner()
                generation.first_token_timer.end_phase(Phase.ADMISSION)
                is_admitted = True
                self.demand.add_request(request.manifest.manifest_id, len(request.prompt_token_ids))
                record = await generation.run(billing, capacity.aclose)
                self.outcomes.record_success(request.manifest.manifest_id)
                return record
        except Exception as error:
            if is_funded:
                self._record_failure(generation, error, is_admitted)
            if not isinstance(error, ShardexError):
                raise
            return error
        finally:
            self.unrecorded_count -= 1
            await capacity.aclose()
            self.demand.add_tokens(request.manifest.manifest_id, len(generation.token_ids))

    def _record_failure(self, generation: Generation, error: Exception, is_admitted: bool) -> None:
        """Count `error` against the model, unless the request itself, a move of members or an overload explains it."""
        request, manifest = generation.request, generation.request.manifest
        if generation not in self._waiters:  # Its client has left.
            if generation.token_ids and not request.continuation:
                self.outcomes.record_success(manifest.manifest_id)
            return
        if isinstance(error, _REQUEST_ERRORS) or request.is_fully_verified or request.selector:
            return
        if self.is_changing_owner(manifest) or not self.is_servable(manifest.manifest_id):
            return
        manifest_id, is_refused = manifest.manifest_id, isinstance(error, OverloadedError)
        if is_refused and any(self._list_running_attempts(manifest_id if is_admitted else None)):
            return
        if self.is_generating(manifest_id):
            return
        has_chain = not self._router.has_unavailable_block(manifest_id, len(manifest.content.blocks))
        if has_chain and (isinstance(error, NoRouteError) or (is_refused and self._lacks_large_member(request))):
            return
        self.outcomes.record_failure(manifest_id, get_monotonic_s(), has_chain)

    def _lacks_large_member(self, request: GenerationRequest) -> bool:
        layout = self._get_model(request.manifest).layout
        sizes = layout.list_job_sizes(request.reserved_position_count, len(request.prompt_token_ids))
        return not self._router.has_route(request.manifest.manifest_id, sizes)

    def abort_requests(self, error: UnavailableError) -> None:
        self._stop_error = error
        for generation in self._waiters:
            generation.abort(error)
        asyncio.get_running_loop().call_later(ABORT_RECORD_TIMEOUT_S, self._fail_requests, error)

    def _abort_untrusted_requests(self) -> None:
        """A request without a running attempt may still hold output, for a slow client or for other choices."""
        for generation in self._waiters:
            try:
                self._node.trust.require(generation.request.manifest)
            except ShardexError as error:
                generation.abort(error)

    async def _fail_stalled_requests(self) -> None:
        """Front ends then answer 503, or continue their streams. Sent tokens are paid when the store recovers."""
        if self.writer.get_failure_duration_s() < LEDGER_TIMEOUT_S:
            return
        self._fail_requests(OutageError(f"the store has accepted no ledger write for {LEDGER_TIMEOUT_S:g} s"))

    def _fail_requests(self, error: UnavailableError) -> None:
        """Answer every request with `error`, without waiting for its record."""
        for generation, waiter in self._waiters.items():
            generation.abort(error)
            if not waiter.done():
                waiter.set_exception(error)

    def _get_model(self, manifest: VerifiedManifest) -> Model:
        if manifest.manifest_id not in self._models:
            self._models[manifest.manifest_id] = Model(manifest, ChainLayout(manifest.content))
        return self._models[manifest.manifest_id]

    def _apply_outages(self, *_: object) -> None:
        """The members of a gateway that cannot end its checks work again only once its log has been adopted."""
        outages = self._node.registry.outages.rows
        self.writer.set_silent_gateways(key for key, outage in outages.items() if outage.cause == OutageCause.SILENT)
        self.writer.set_evicted_gateways(key for key, each in outages.items() if each.cause == OutageCause.NO_REPLICA)

    def _adopt_checks(self, checks: list[OpenCheck]) -> None:
        self.auditor.adopt_checks(checks)

    def _handle_fence(self) -> None:
        self.auditor.drop_checks()
        for generation in self._waiters:
            generation.renew_reservation()

    async def _report_demand(self) -> None:
        if (tokens_per_s := self.demand.take_report()) is not None:
            failing_ids = self.directory.find_failing_holders()
            await self._node.registry.report_demand(self._node.node_id, tokens_per_s, failing_ids)


def _report_result(
    waiter: asyncio.Future[RequestRecord],
    sink: OutputSink,
    task: asyncio.Task[RequestRecord | ShardexError],
) -> None:
    if task.cancelled():
        waiter.cancel()
    elif waiter.done():  # The request was answered without its record, for which the front end may still wait.
        if not (sink.is_buffered or task.exception()) and isinstance(record := task.result(), RequestRecord):
            sink.report_failure(record)
    elif error := task.exception():
        waiter.set_exception(error)
    elif isinstance(result := task.result(), ShardexError):
        waiter.set_exception(result)
    else:
        waiter.set_result(result)
