"""Runs the streams that front ends open, and sends each front end its tokens together.

A lost connection cancels its generations at once. Their last records wait for the closes, which the front end sends on
its next connection. A front end that is silent for MAX_SILENT_SWEEP_COUNT sweeps is given up. A stream with a
hold outlives both events; see `hold.py`.
"""

import asyncio
import collections
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable
from typing import cast

from shardex.accounting.owners import Owners
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, ShardexError, UnavailableError
from shardex.gateway.request import GenerationRequest, OversizedRequestError
from shardex.gateway.scheduler.admission.slots import NoSlotError
from shardex.gateway.scheduler.engine import Engine
from shardex.gateway.scheduler.serving.fair_share import FairShare
from shardex.gateway.scheduler.serving.hold import Attachment
from shardex.gateway.scheduler.serving.hold_owners import HoldOwners
from shardex.gateway.scheduler.serving.holds import Holds
from shardex.gateway.scheduler.serving.outbox import TickOutbox
from shardex.gateway.scheduler.serving.refusal_shares import RefusalShares
from shardex.gateway.scheduler.serving.sink import MessageSink
from shardex.gateway.scheduler.serving.status import SchedulerStatus
from shardex.gateway.selector import TokenSelector
from shardex.gateway.streams import messages
from shardex.gateway.streams.checkpoint import Checkpoint
from shardex.gateway.streams.messages import Channel, FailureKind
from shardex.gateway.streams.ticks import PHASES_S, Ticker, select_phase_s
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.tasks import run_periodically, start_task
from shardex.transport.connection import Connection
from shardex.transport.messages import Message
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

SWEEP_INTERVAL_S = 1.0
MAX_SILENT_SWEEP_COUNT = 20  # Counted and not timed, so that a pause of this process expires nothing.
CLOSE_TIMEOUT_S = messages.RELEASE_LEASE_S + 0.5  # After it, a front end that has missed the abort writes no token.
_POLL_INTERVAL_S = 0.02


class _Frontend(TickOutbox):
    """The streams of one connection."""

    def __init__(self, channel: Channel, ticker: Ticker) -> None:
        super().__init__(channel, ticker)
        self.sinks: dict[int, MessageSink | Attachment] = {}  # By stream ID.
        self.silent_sweep_count = 0


class StreamServer(SchedulerStatus):
    """The `LocalScheduler` of a gateway."""

    def __init__(self, node: Node, engine: Engine) -> None:
        super().__init__(node, engine)
        self.open_count = 0
        self._frontends: dict[Channel, _Frontend] = {}
        self._peer_frontends = collections.defaultdict[str, list[_Frontend]](list)  # By gateway ID.
        self._tickers = {phase_s: Ticker(lambda: self.open_count, phase_s) for phase_s in PHASES_S}
        self._process_id = engine.writer.process_id
        self._fair_share = FairShare()
        self._refusals = refusals = RefusalShares()
        node.metrics.add("refusals_total", "Streams that this scheduler refused.", lambda: refusals.total_count)
        node.metrics.add("refusals_share_total", "Those of a large account.", lambda: self._fair_share.refusal_count)
        self._holds = holds = Holds()
        self._hold_owners = HoldOwners(Owners(node.registry.store), holds, node.node_id)
        node.metrics.add("held_streams", "Generations that wait for their client.", holds.count_held_streams)
        node.metrics.add("attached_streams_total", "Attachments to held streams.", lambda: holds.attached_count)
        node.metrics.add("evicted_holds_total", "Holds that gave way to a request.", lambda: holds.evicted_count)
        self._is_refusing_remote_streams = False
        self._sweeper = start_task(run_periodically(self._sweep_frontends, SWEEP_INTERVAL_S))
        for message_type in messages.FRONTEND_MESSAGE_TYPES:
            node.endpoint.on_message(message_type, self._handle_remote_message, Role.GATEWAY)

    def handle_message(self, channel: Channel, message: messages.FrontendMessage) -> None:
        if (frontend := self._frontends.get(channel)) is None:
            ticker = self._tickers[select_phase_s(channel.peer_id, self._node.node_id)]
            frontend = self._frontends[channel] = _Frontend(channel, ticker)
            self._peer_frontends[channel.peer_id].append(frontend)
        frontend.silent_sweep_count = 0
        if isinstance(message, messages.AcknowledgeTokens):
            columns = message.stream_ids, message.written_counts, message.sent_counts, message.released_counts
            for stream_id, written_count, sent_count, released_count in zip(*columns, strict=True):
                if sink := frontend.sinks.get(stream_id):
                    sink.acknowledge_tokens(written_count, sent_count, released_count)
        elif isinstance(message, messages.FrontendHeartbeat):
            is_accepting = self._node.trust.has_lease and not self._is_refusing_remote_streams
            shares, lag_s = self.get_load_shares(), self.loop_meter.lag_s
            unconfirmed_at_s = self._engine.writer.get_unconfirmed_time_s()
            frontend.add_reply(
                messages.HeartbeatReply(message.sequence, is_accepting, *shares, lag_s, unconfirmed_at_s)
            )
        elif isinstance(message, messages.OpenStream):
            self._open_stream(frontend, message)
        elif isinstance(message, messages.FindHolds):
            holds = self._holds.find_holds(message.hold_id, message.request_digest)
            frontend.send(messages.HoldsFound(message.stream_id, [hold.describe_part() for hold in holds]))
        elif isinstance(message, messages.AttachStream):
            self._attach_stream(frontend, message)
        elif isinstance(message, messages.ReleaseHolds):
            self._holds.release_holds(message.hold_id)
        elif isinstance(message, messages.KeepEarlierRecord | messages.KeepClosingRecord):
            for hold in self._holds.find_holds(message.hold.hold_id, message.hold.request_digest):
                hold.keep_record(message)
        elif owner := self._find_owner(frontend, message):
            sink = owner.sinks[message.stream_id]
            sink.handle_message(message)
            self._remove_if_done(owner, sink)

    def handle_disconnect(self, channel: Channel) -> None:
        if frontend := self._frontends.get(channel):
            for sink in frontend.sinks.values():
                sink.handle_disconnect()

    async def close_stream(self, checkpoint: Checkpoint) -> RequestRecord | None:
        return await self._engine.close_stream(checkpoint)

    def confirm_charge(self, request_id: str) -> None:
        self._engine.writer.confirm_charge(request_id)

    def get_load_shares(self) -> tuple[dict[str, float], dict[str, float]]:
        return self._engine.admission.planner.step_shares, self._refusals.compute_shares()

    def require_capacity(self, manifest_id: str, account_id: str) -> None:
        try:
            self._require_capacity(manifest_id, account_id)
        except OverloadedError as error:
            self._engine.demand.add_refusal(manifest_id)
            self._refusals.add_request(manifest_id)
            self._refusals.add_refusal(manifest_id)
            error.is_during_takeover = self._holds.evict_hold(manifest_id)  # The front end then tries again.
            raise

    def _require_capacity(self, manifest_id: str, account_id: str) -> None:
        if self.get_recovery_s():  # The engine then waits for capacity.
            return
        try:
            self._engine.admission.require_capacity(manifest_id, account_id)
        except OverloadedError:
            self._fair_share.acquire(manifest_id, account_id)
            self._fair_share.release(manifest_id, account_id, self._is_within_share(manifest_id, account_id))
            raise

    def refuse_remote_streams(self) -> None:
        self._is_refusing_remote_streams = True

    def abort_requests(self, error: UnavailableError) -> None:
        self._engine.abort_requests(error)

    async def close(self) -> None:
        self._sweeper.cancel()
        self.refuse_remote_streams()
        self._holds.release_all_holds()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLOSE_TIMEOUT_S):
                while self.open_count:
                    await asyncio.sleep(_POLL_INTERVAL_S)
        for frontend in list(self._frontends.values()):
            self._expire_streams(frontend, "the gateway is stopping")

    def _handle_remote_message(self, connection: Connection, message: Message) -> None:
        if connection not in self._frontends:
            connection.on_close(self.handle_disconnect)
        self.handle_message(connection, cast(messages.FrontendMessage, message))

    def _find_owner(self, frontend: _Frontend, message: messages.StreamMessage) -> _Frontend | None:
        """A repeated close may name a stream of an earlier connection."""
        if message.stream_id in frontend.sinks:
            return frontend
        frontends = self._peer_frontends[frontend.channel.peer_id]
        return next((each for each in frontends if message.stream_id in each.sinks), None)

    def _open_stream(self, frontend: _Frontend, opening: messages.OpenStream) -> None:
        create_sink = functools.partial(MessageSink, opening, self.create_request_id(), self._process_id)
        self.open_count += 1
        on_result: Callable[[], None]
        confirm_owner = None
        if opening.hold:
            hold = self._holds.create_hold(opening, frontend, create_sink, self._count_ended_stream)
            assert hold.sink
            sink, frontend.sinks[opening.stream_id], on_result = hold.sink, hold.latest, hold.close_sink_if_due
            if hold.request_id != hold.first_request_id:
                confirm_owner = functools.partial(self._hold_owners.start_continuation, hold)
        else:
            frontend.sinks[opening.stream_id] = sink = create_sink(frontend)
            on_result = functools.partial(self._remove_if_done, frontend, sink)
        peer_id = frontend.channel.peer_id
        sink.is_local = peer_id == self._node.node_id
        if self._node.trust.is_service_revoked(peer_id):
            error, kind = UnavailableError(f"the gateway node_id={peer_id} is revoked"), FailureKind.ORDINARY
        elif self._is_refusing_remote_streams and peer_id != self._node.node_id:
            error, kind = UnavailableError("the gateway is stopping"), FailureKind.TEMPORARY
        elif manifest := self._node.registry.get_manifest(opening.manifest_id):
            self._start_generation(sink, opening, manifest, on_result, confirm_owner)
            return
        else:
            error, kind = UnavailableError(f"manifest_id={opening.manifest_id} is not known yet"), FailureKind.TEMPORARY
        sink.report_result(error, kind)
        on_result()

    def _attach_stream(self, frontend: _Frontend, message: messages.AttachStream) -> None:
        key, is_revoked = message.hold, self._node.trust.is_service_revoked(frontend.channel.peer_id)
        holds = self._holds.find_holds(key.hold_id, key.request_digest)
        hold = next((each for each in holds if each.request_id == message.request_id), None)
        if hold and not is_revoked and (attachment := hold.add_attachment(frontend, message)):
            frontend.sinks[message.stream_id] = attachment
            is_local = frontend.channel.peer_id == self._node.node_id
            start_task(self._hold_owners.attach_frontend(hold, attachment, key.owner_id, is_local))
        else:
            frontend.send(messages.FenceStream(message.stream_id))

    def _start_generation(
        self,
        sink: MessageSink,
        opening: messages.OpenStream,
        manifest: VerifiedManifest,
        on_result: Callable[[], None],
        confirm_owner: Callable[[], Awaitable[None]] | None,
    ) -> None:
        selector = None
        if options := opening.selector:
            selector = TokenSelector(opening.prompt_token_ids, opening.sampling, options, sink.compute_mask)
            sink.selected_tokens = None if options.top_count is None else selector.tokens
        request = GenerationRequest(
            sink.request_id,
            opening.account_id,
            manifest,
            opening.prompt_token_ids,
            opening.max_tokens,
            opening.sampling,
            opening.is_fully_verified,
            selector,
            sink.report_start,
            opening.continuation,
            get_monotonic_s() - opening.age_s,
            confirm_owner=confirm_owner,
            prepaid_credit=opening.prepaid_credit,
            batch_id=opening.batch_id,
            earlier_records=sink.earlier_records,
        )
        self._refusals.add_request(manifest.manifest_id)
        was_moving = self._engine.is_changing_owner(manifest)  # The move may end before a refusal is recorded.
        key = manifest.manifest_id, opening.account_id

        def release_share(is_refused: bool = False) -> None:
            if sink.on_end:
                sink.on_end = None
                self._fair_share.release(*key, is_refused)

        def report_result(future: asyncio.Future[RequestRecord]) -> None:
            error = None if future.cancelled() else future.exception()
            is_overloaded = isinstance(error, OverloadedError) and not isinstance(error, NoSlotError)
            release_share(is_overloaded and not was_moving and self._is_within_share(*key))  # No account causes a move.
            self._report_result(sink, request, was_moving, future)
            on_result()

        future: asyncio.Future[RequestRecord]
        try:
            for size in opening.sizes:
                self._engine.require_member_capacity(manifest, *size)
            if not request.is_overdue:
                self._require_capacity(*key)
            self._fair_share.acquire(*key, is_exempt=request.is_overdue)
            sink.on_end = release_share
            future = asyncio.ensure_future(self._engine.generate(request, sink))
        except Exception as error:  # The caller also handles the messages of other streams.
            future = asyncio.get_running_loop().create_future()
            future.set_exception(error)
        future.add_done_callback(report_result)
        sink.cancel_generation = future.cancel

    def _report_result(
        self, sink: MessageSink, request: GenerationRequest, was_moving: bool, future: asyncio.Future[RequestRecord]
    ) -> None:
        result: RequestRecord | ShardexError
        if future.cancelled():
            result, kind = UnavailableError("the stream was cancelled"), FailureKind.ORDINARY
        elif (error := future.exception()) is None:
            result, kind = future.result(), FailureKind.ORDINARY
        elif not isinstance(error, ShardexError):
            logger.error("request_id=%s failed", request.request_id, exc_info=error)
            result, kind = ShardexError("internal error"), FailureKind.INTERNAL
        elif isinstance(result := error.with_traceback(None), OversizedRequestError):
            kind = FailureKind.OVERSIZED
        elif isinstance(result, UnavailableError) and (was_moving or self._engine.is_changing_owner(request.manifest)):
            kind = FailureKind.TEMPORARY
        else:
            kind = FailureKind.ORDINARY
            if isinstance(result, OverloadedError):
                self._engine.demand.add_refusal(request.manifest.manifest_id)
                if self._holds.evict_hold(request.manifest.manifest_id):
                    kind = FailureKind.TEMPORARY
        if isinstance(result, UnavailableError) and not (future.cancelled() or sink.sent_count):
            self._refusals.add_refusal(request.manifest.manifest_id)
        sink.report_result(result, kind)

    def _is_within_share(self, manifest_id: str, account_id: str) -> bool:
        """An account that its own few long prompts have overloaded gains nothing if others are held to their shares."""
        return not self._engine.admission.limit.is_above_share(manifest_id, account_id)

    def _remove_if_done(self, frontend: _Frontend, sink: MessageSink | Attachment) -> None:
        if sink.is_done:
            del frontend.sinks[sink.stream_id]
            if isinstance(sink, MessageSink):  # A hold reports the end of its own.
                self._count_ended_stream()

    def _count_ended_stream(self) -> None:
        self.open_count -= 1

    async def _sweep_frontends(self) -> None:
        # A client can attach only with a lease and the store, so a hold does not age without them.
        if self._node.trust.has_lease and self._engine.writer.get_pending_duration_s() < SWEEP_INTERVAL_S:
            self._holds.expire_holds()
        self._refusals.decay_counts()
        for channel, frontend in list(self._frontends.items()):
            frontend.silent_sweep_count += channel.peer_id != self._node.node_id
            if frontend.silent_sweep_count >= MAX_SILENT_SWEEP_COUNT:
                self._expire_streams(frontend, f"the front end was silent for {MAX_SILENT_SWEEP_COUNT} sweeps")
            if channel.is_closed and not frontend.sinks:
                del self._frontends[channel]
                self._peer_frontends[channel.peer_id].remove(frontend)

    def _expire_streams(self, frontend: _Frontend, reason: str) -> None:
        """Close the connection first, so that no later reply lets the front end write the tokens that it still has."""
        if frontend.channel.peer_id != self._node.node_id:
            frontend.channel.close(reason)
        for sink in list(frontend.sinks.values()):
            sink.expire()
            self._remove_if_done(frontend, sink)
