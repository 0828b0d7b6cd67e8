"""A front end's links to the schedulers of all gateways, including its own.

- A stream ends with its connection. Its close is repeated on the next one until a heartbeat's reply confirms it.
- A scheduler that is silent for MAX_SILENT_HEARTBEAT_COUNT heartbeats loses its connection, so the tokens that it sends
  after a pause reach no client.
- A young stream has no slack for that wait, and loses little work if the scheduler was only paused. So it leaves a
  suspect scheduler sooner, if another one has its model.
- Each reply reports its gateway's lag, on which `lag.py` acts.
- Schedulers of one site fail together. So once one misses a heartbeat, each of the others must answer one.
- Tokens are written only under a lease that each reply renews, because a scheduler that no longer hears this front end
  stops charging for them.
- A stream that ends without its record is closed by this gateway, unless its scheduler confirms the record first.
  A held one may run for long without this front end, so its close begins only with its result or a lost connection.
- Only the front end knows whether a buffered answer was sent. Unless the scheduler records that, this gateway does.
"""

import asyncio
import collections
import contextlib
import dataclasses
import functools
import itertools
import math
import secrets
from collections.abc import Callable, Iterable
from typing import NamedTuple, NoReturn, cast

from shardex.clock import get_monotonic_s
from shardex.errors import OutageError, UnavailableError
from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.sink import ChoiceSink
from shardex.gateway.frontend.token_stream import StreamInterruptedError, TokenStream
from shardex.gateway.frontend.weights import SchedulerLoad
from shardex.gateway.streams import messages
from shardex.gateway.streams.checkpoint import Checkpoint
from shardex.gateway.streams.local import LocalScheduler, connect_in_memory
from shardex.gateway.streams.messages import Channel
from shardex.gateway.streams.ticks import (
    MAX_REPLY_DELAY_S,
    MAX_TICK_S,
    PHASES_S,
    LoadMeter,
    compute_tick_s,
    get_heartbeat_delay_s,
    precedes_busy_tick,
    select_phase_s,
)
from shardex.ledger.records import RequestRecord
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.tasks import run_together, start_task
from shardex.transport.connection import Connection
from shardex.transport.messages import Message
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role
from shardex.trust.state import TrustState

MAX_SILENT_HEARTBEAT_COUNT = 7  # Counted and not timed, so that a pause of this process ends nothing.
SUSPECT_HEARTBEAT_COUNT = 2  # From then on, the scheduler gets no new stream.
MAX_AGE_PER_SILENT_HEARTBEAT_S = 4.0  # Of a stream that leaves. An older one has the slack for another heartbeat.
IDLE_HEARTBEAT_FACTOR = 10  # An idle link skips all but one of this many heartbeats.
MIN_ACKNOWLEDGEMENT_DELAY_S = 0.02
TICKS_PER_ACKNOWLEDGEMENT = 2
MAX_UNCONFIRMED_CLOSE_COUNT = 50_000  # The oldest are dropped.
CLOSE_TIMEOUT_S = 1.0
CHARGE_TIMEOUT_S = 5.0  # Well before the treasury takes over an unconfirmed charge.
EARLIER_RECORD_TIMEOUT_S = 15.0  # The close of a lost scheduler's stream takes a few seconds.
_POLL_INTERVAL_S = 0.02


@dataclasses.dataclass(slots=True)
class _AwaitedRecord:
    """The final record of a stream that has ended without it."""

    checkpoint: Checkpoint
    result: asyncio.Future[RequestRecord | None]
    channel: Channel | None  # While its scheduler answers on this connection, that one writes the record.
    closing: asyncio.Task[RequestRecord | None] | None = None
    is_unpaid: bool = False  # It counts in `UnpaidCredit`.


@dataclasses.dataclass(slots=True)
class UnpaidCredit:
    """The most that one account owes for the streams whose reservations a fence may free."""

    paid: asyncio.Future[None]
    credit: int = 0


class _SentAnswer(NamedTuple):
    request_id: str
    ended_at_s: float  # Of its record.
    sent_at_s: float
    sequence: int  # Of the last heartbeat before its close.
    unsent: Checkpoint | None  # Set if the answer was not sent after all, so that its charge must be reversed.


class SchedulerLink:
    def __init__(
        self, trust: TrustState, scheduler: LocalScheduler, is_local: bool, get_tick_s: Callable[[], float]
    ) -> None:
        self.is_local = is_local
        self.streams: dict[int, TokenStream] = {}  # By stream ID.
        self.opened_count = 0
        self.unpaid_credits: dict[str, UnpaidCredit] = {}  # By account ID.
        self.is_doubtful = False  # It has sent nothing since a scheduler of its site missed a heartbeat.
        # With the sequence number of the last heartbeat before each.
        self.unconfirmed_closes = collections.deque[tuple[int, Message]]([], MAX_UNCONFIRMED_CLOSE_COUNT)
        self.is_slow = False  # Its gateway lags, and most others do not. `LagMonitor` sets this.
        self.replied_at_s = -math.inf  # To the latest heartbeat.
        self._trust = trust
        self._scheduler = scheduler
        self._awaited_records: dict[int, _AwaitedRecord] = {}  # By stream ID.
        self._earlier_records: dict[int, asyncio.Future[RequestRecord | None]] = {}  # Of attached streams, by ID.
        self._lookups: dict[int, asyncio.Future[messages.HoldsFound]] = {}  # Of holds, by stream ID.
        self._sent_answers = collections.deque[_SentAnswer]()  # Those whose charge may still be provisional.
        self._get_tick_s = get_tick_s
        self._channel: Channel | None = None
        self._connected_at_s = 0.0
        self._stream_ids = itertools.count(secrets.randbits(31) << 32)
        self._sequence = self._silent_count = self._idle_count = 0
        self._heartbeat_time_s: float | None = None  # When the unanswered heartbeat was sent.
        self._lease_expiry_s = math.inf if is_local else -math.inf
        self._is_accepting, self._lag_s = True, 0.0
        self._load_shares: tuple[dict[str, float], dict[str, float]] = {}, {}  # As of the latest heartbeat.
        self._unacknowledged: dict[int, ChoiceSink] = {}  # By stream ID.
        self._is_acknowledgement_due = False
        self._stop_error: UnavailableError | None = None

    @property
    def gateway_id(self) -> str:
        """It is empty without a connection."""
        return self._channel.peer_id if self._channel else ""

    @property
    def lag_s(self) -> float:
        return self._scheduler.loop_meter.lag_s if self.is_local else self._lag_s

    def is_reachable(self) -> bool:
        return self._is_accepting and self.is_answering()

    def is_answering(self) -> bool:
        is_connected = self._channel is not None and not self._channel.is_closed
        return is_connected and self._silent_count < SUSPECT_HEARTBEAT_COUNT

    def get_load(self, manifest_id: str) -> SchedulerLoad:
        step_shares, refusal_shares = self._scheduler.get_load_shares() if self.is_local else self._load_shares
        return SchedulerLoad(step_shares.get(manifest_id), refusal_shares.get(manifest_id, 0.0))

    def require_reachable(self, is_attaching: bool = False) -> None:
        """A scheduler that accepts no new stream still has its holds."""
        if self._stop_error:
            raise self._stop_error
        if not (self.is_answering() if is_attaching else self.is_reachable()):
            raise UnavailableError("the gateway that serves the model does not answer at its listen_port")

    def is_paused(self) -> bool:
        return get_monotonic_s() >= self._lease_expiry_s

    async def generate(
        self, choice: Choice, sink: ChoiceSink, sizes: list[tuple[int, int]], on_request_id: Callable[[str, bool], None]
    ) -> RequestRecord:
        try:
            self.require_reachable(choice.is_attaching)
        except UnavailableError as error:
            raise StreamInterruptedError(error) from None
        if sink.cursor:
            sink.cursor.set_scheduler(self.gateway_id)
        stream_id, channel = next(self._stream_ids), self._channel
        self.streams[stream_id] = stream = TokenStream(stream_id, choice, sink, self, self._trust, on_request_id)
        self.opened_count += 1

        def acknowledge_tokens() -> None:
            self._unacknowledged[stream_id] = sink
            if not self._is_acknowledgement_due:
                self._schedule_counts()

        sink.on_written = acknowledge_tokens
        try:
            return await stream.run(sizes)
        except BaseException as error:
            is_outage = isinstance(error, StreamInterruptedError) and isinstance(error.cause, OutageError)
            if record := self._watch_record(stream, channel, is_outage):
                choice.part_records.append(record)
            raise
        finally:
            sink.on_written = None
            del self.streams[stream_id]

    def find_holds(self, hold_id: bytes, request_digest: bytes) -> asyncio.Future[messages.HoldsFound]:
        """Cancel the future if the scheduler does not answer."""
        stream_id = next(self._stream_ids)
        self._lookups[stream_id] = lookup = asyncio.get_running_loop().create_future()
        lookup.add_done_callback(lambda _: self._lookups.pop(stream_id))
        self.send(messages.FindHolds(stream_id, hold_id, request_digest))
        return lookup

    def expect_earlier_record(self, stream_id: int) -> asyncio.Future[RequestRecord | None]:
        loop = asyncio.get_running_loop()
        self._earlier_records[stream_id] = record = loop.create_future()
        loop.call_later(EARLIER_RECORD_TIMEOUT_S, self._resolve_earlier_record, stream_id, None)
        return record

    def _resolve_earlier_record(self, stream_id: int, record: RequestRecord | None) -> None:
        if future := self._earlier_records.pop(stream_id, None):
            future.set_result(record)

    def _watch_record(
        self, stream: TokenStream, channel: Channel | None, is_outage: bool
    ) -> asyncio.Future[RequestRecord | None] | None:
        """Return the final record of a failed stream's sent tokens, if it has any. Close the stream if necessary."""
        if (checkpoint := stream.get_checkpoint()) is None:
            return None
        record: asyncio.Future[RequestRecord | None] = asyncio.get_running_loop().create_future()
        if stream.record or (self.is_local and not is_outage):  # This process writes a local record, if anybody can.
            record.set_result(stream.record)
            return record
        channel = channel if channel is self._channel and self.is_answering() and not is_outage else None
        self._awaited_records[stream.stream_id] = _AwaitedRecord(checkpoint, record, channel)
        if not (channel and checkpoint.hold) or stream.has_scheduler_result:
            self._start_close(stream.stream_id)
        return record

    def _start_close(self, stream_id: int) -> None:
        awaited = self._awaited_records[stream_id]
        is_connected = awaited.channel is not None and awaited.channel is self._channel
        if awaited.checkpoint.attempts and awaited.checkpoint.max_credit and not (is_connected or awaited.is_unpaid):
            awaited.is_unpaid, unpaid = True, UnpaidCredit(asyncio.get_running_loop().create_future())
            self.unpaid_credits.setdefault(
                awaited.checkpoint.account_id, unpaid
            ).credit += awaited.checkpoint.max_credit
        if awaited.closing is None:
            checkpoint = dataclasses.replace(awaited.checkpoint, is_connected=is_connected)
            awaited.closing = start_task(self._scheduler.close_stream(checkpoint))
            awaited.closing.add_done_callback(functools.partial(self._handle_close, stream_id, checkpoint.hold))

    def _handle_close(
        self, stream_id: int, hold: messages.HoldKey | None, task: asyncio.Task[RequestRecord | None]
    ) -> None:
        record = None if task.cancelled() or task.exception() else task.result()
        self._resolve_record(stream_id, record)
        if hold and record and not record.is_reversal:
            self._send_until_confirmed(messages.KeepClosingRecord(hold, record))

    def _resolve_record(self, stream_id: int, record: RequestRecord | None) -> None:
        if awaited := self._awaited_records.pop(stream_id, None):
            awaited.result.set_result(record)
            if awaited.is_unpaid:
                unpaid = self.unpaid_credits[awaited.checkpoint.account_id]
                unpaid.credit -= awaited.checkpoint.max_credit
                if not unpaid.credit:
                    self.unpaid_credits.pop(awaited.checkpoint.account_id).paid.set_result(None)
            if awaited.closing:
                awaited.closing.cancel()

    def finish_closes(self) -> None:
        """Before a stop: leave to a scheduler the streams whose counts it has confirmed, and close the rest."""
        self._confirm_charges()
        is_confirmed = self.is_answering() and not self.unconfirmed_closes
        for stream_id, awaited in list(self._awaited_records.items()):
            if is_confirmed and awaited.channel is self._channel:
                self._resolve_record(stream_id, None)
            else:
                self._start_close(stream_id)

    def send(self, message: Message) -> None:
        if self._channel:
            self._channel.send(message)

    def send_close(self, message: messages.CloseStream) -> None:
        self._unacknowledged.pop(message.stream_id, None)
        self._send_until_confirmed(message)

    def _send_until_confirmed(self, message: Message) -> None:
        self.send(message)
        if not self.is_local:
            self.unconfirmed_closes.append((self._sequence, message))

    def watch_charge(self, record: RequestRecord, opened_at_s: float, unsent: Checkpoint | None) -> None:
        answer = _SentAnswer(record.request_id, record.ended_at_s, get_monotonic_s(), self._sequence, unsent)
        if self._channel is None or opened_at_s < self._connected_at_s:  # The scheduler may have restarted.
            self._resolve_charge(answer)
        elif not self.is_local:
            self._sent_answers.append(answer)

    def _confirm_charges(self, min_age_s: float = 0.0) -> None:
        while self._sent_answers and self._sent_answers[0].sent_at_s <= get_monotonic_s() - min_age_s:
            self._resolve_charge(self._sent_answers.popleft())

    def _resolve_charge(self, answer: _SentAnswer) -> None:
        if answer.unsent:
            start_task(self._scheduler.close_stream(answer.unsent))
        else:
            self._scheduler.confirm_charge(answer.request_id)

    def handle_connect(self, channel: Channel) -> None:
        if self._channel:
            self.handle_disconnect(self._channel)
        self._channel, self._is_accepting, self._connected_at_s = channel, True, get_monotonic_s()
        for _, message in self.unconfirmed_closes:
            channel.send(message)

    def handle_disconnect(self, channel: Channel) -> None:
        if channel is self._channel:
            self._channel, self._heartbeat_time_s, self._silent_count, self._lag_s = None, None, 0, 0.0
            for stream in list(self.streams.values()):
                stream.interrupt(StreamInterruptedError(UnavailableError("lost the gateway that serves the model")))
            for stream_id in self._awaited_records:
                self._start_close(stream_id)
            self._confirm_charges()

    def handle_message(self, channel: Channel, message: messages.SchedulerMessage) -> None:
        if channel is not self._channel:
            return
        self._silent_count, self.is_doubtful = 0, False
        if isinstance(message, messages.Tokens):
            columns = message.stream_ids, message.token_id_lists, message.edge_digests
            for stream_id, token_ids, edge_digests in zip(*columns, strict=True):
                if stream := self.streams.get(stream_id):
                    stream.add_tokens(token_ids, edge_digests)
        elif isinstance(message, messages.HeartbeatReply):
            self._handle_reply(message)
        elif isinstance(message, messages.EarlierRecord):
            self._resolve_earlier_record(message.stream_id, message.record)
        elif stream := self.streams.get(message.stream_id):
            if isinstance(message, messages.StreamStarted | messages.StreamAttached):
                self._renew_lease(stream.opened_at_s)
            stream.handle_message(message)
        elif isinstance(message, messages.StreamResult | messages.StreamRecorded):
            self._confirm_record(message.stream_id, message.record)
        elif isinstance(message, messages.HoldsFound):
            self._complete_lookup(message)

    def check_liveness(self, may_write: bool = True) -> int:
        """Call this every HEARTBEAT_INTERVAL_S. Return for how many calls the scheduler has been silent."""
        if self._is_acknowledgement_due and may_write:
            self._send_counts()
        self._confirm_charges(CHARGE_TIMEOUT_S)
        self._idle_count += 1
        is_in_use = (
            self.streams or self.unconfirmed_closes or self._lookups or self._sent_answers or not self._is_accepting
        )
        if self._heartbeat_time_s is not None:
            self._silent_count += get_monotonic_s() > self._heartbeat_time_s + MAX_REPLY_DELAY_S
            if self._channel and self._silent_count >= MAX_SILENT_HEARTBEAT_COUNT:
                self._channel.close("the scheduler has answered no heartbeat")
        elif may_write and (is_in_use or self._idle_count >= IDLE_HEARTBEAT_FACTOR):
            self.send_heartbeat()
        return self._silent_count

    def interrupt_young_streams(self, has_other_scheduler: Callable[[VerifiedManifest], bool]) -> None:
        min_opened_at_s = get_monotonic_s() - self._silent_count * MAX_AGE_PER_SILENT_HEARTBEAT_S
        for stream in [each for each in self.streams.values() if each.opened_at_s > min_opened_at_s]:
            if stream.is_repeatable and has_other_scheduler(stream.choice.manifest):
                stream.interrupt(StreamInterruptedError(UnavailableError("the model's gateway is silent")))

    def send_heartbeat(self) -> None:
        if self._channel and self._heartbeat_time_s is None:
            self._sequence += 1
            self._heartbeat_time_s, self._idle_count = get_monotonic_s(), 0
            self._channel.send(messages.FrontendHeartbeat(self._sequence))

    def abort_streams(self, error: UnavailableError) -> None:
        self._stop_error = error
        for stream in list(self.streams.values()):
            stream.fail(UnavailableError(str(error)))

    def _complete_lookup(self, message: messages.HoldsFound) -> None:
        if (lookup := self._lookups.get(message.stream_id)) and not lookup.done():
            lookup.set_result(message)

    def _confirm_record(self, stream_id: int, record: RequestRecord | None) -> None:
        if record:
            self._resolve_record(stream_id, record)
        elif stream_id in self._awaited_records:
            self._start_close(stream_id)

    def _handle_reply(self, reply: messages.HeartbeatReply) -> None:
        if reply.sequence != self._sequence or self._heartbeat_time_s is None:
            return
        self._renew_lease(self._heartbeat_time_s)
        self.replied_at_s, self._lag_s = get_monotonic_s(), reply.lag_s
        self._heartbeat_time_s, self._is_accepting = None, reply.is_accepting
        self._load_shares = reply.step_shares, reply.refusal_shares
        while self.unconfirmed_closes and self.unconfirmed_closes[0][0] < reply.sequence:
            self.unconfirmed_closes.popleft()
        answers = self._sent_answers
        while answers and answers[0].sequence < reply.sequence and answers[0].ended_at_s < reply.unconfirmed_at_s:
            answers.popleft()

    def _renew_lease(self, sent_at_s: float) -> None:
        self._lease_expiry_s = max(self._lease_expiry_s, sent_at_s + messages.RELEASE_LEASE_S)

    def _schedule_counts(self) -> None:
        """A busy gateway leaves them to its next heartbeat."""
        self._is_acknowledgement_due = True
        delay_s = max(MIN_ACKNOWLEDGEMENT_DELAY_S, TICKS_PER_ACKNOWLEDGEMENT * self._get_tick_s())
        if delay_s < messages.HEARTBEAT_INTERVAL_S or self.is_local:
            asyncio.get_running_loop().call_later(min(delay_s, messages.HEARTBEAT_INTERVAL_S), self._send_counts)

    def _send_counts(self) -> None:
        stream_ids, sinks = list(self._unacknowledged), self._unacknowledged.values()
        self._unacknowledged, self._is_acknowledgement_due = {}, False
        if stream_ids:
            written_counts, sent_counts = [each.written_count for each in sinks], [each.sent_count for each in sinks]
            released_counts = [each.released_count for each in sinks]
            self.send(messages.AcknowledgeTokens(stream_ids, written_counts, sent_counts, released_counts))


class SchedulerLinks:
    def __init__(self, node: Node, scheduler: LocalScheduler, coverage: Coverage) -> None:
        self._node = node
        self._coverage = coverage
        self._scheduler = scheduler
        self._links: dict[str, SchedulerLink] = {}  # By gateway ID, without this one's.
        self._links_by_phase: dict[float, list[SchedulerLink]] = {phase_s: [] for phase_s in PHASES_S}
        self._stop_error: UnavailableError | None = None
        self.local_link = local = SchedulerLink(node.trust, scheduler, True, self._get_tick_s)
        local.handle_connect(connect_in_memory(node.node_id, local.handle_message, scheduler.handle_message))
        self._tick_s = 0.0
        self._pool = ConnectionPool(node.endpoint, Role.GATEWAY, self._add_connection)
        self._heartbeats = start_task(run_together(*map(self._check_links, PHASES_S)))
        for message_type in messages.SCHEDULER_MESSAGE_TYPES:
            node.endpoint.on_message(message_type, self._handle_message, Role.GATEWAY)
        node.registry.services.add_listener(lambda *_: self._update_addresses())
        self._update_addresses()

    @property
    def remote_stream_count(self) -> int:
        """The streams that were ever opened at other gateways."""
        return sum(link.opened_count for link in self._links.values())

    @property
    def remote_links(self) -> Iterable[SchedulerLink]:
        return self._links.values()

    def get_link(self, gateway_id: str) -> SchedulerLink:
        if gateway_id == self._node.node_id:
            return self.local_link
        if gateway_id not in self._links:
            self._links[gateway_id] = SchedulerLink(self._node.trust, self._scheduler, False, self._get_tick_s)
            self._links_by_phase[select_phase_s(self._node.node_id, gateway_id)].append(self._links[gateway_id])
        return self._links[gateway_id]

    def get_site(self, gateway_id: str) -> str:
        service = self._node.registry.services.rows.get(gateway_id)
        return service.get_site() if service else ""

    def has_other_scheduler(self, manifest: VerifiedManifest, excluded: SchedulerLink | None = None) -> bool:
        """Another one would not have a reused prefix, which may take far longer to compute than the stream's age."""
        links = (self.get_link(each) for each, count in self._coverage.count_chains(manifest).items() if count)
        is_served = any(each is not excluded and each.is_reachable() for each in links)
        return is_served and not self._scheduler.may_reuse_prefixes(manifest)

    def require_running(self) -> None:
        if self._stop_error:
            raise self._stop_error

    def abort_remote_streams(self, error: UnavailableError) -> None:
        self._stop_error = error
        for link in self._links.values():
            link.abort_streams(error)

    async def close(self) -> None:
        self._heartbeats.cancel()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLOSE_TIMEOUT_S):
                while links := [link for link in self._links.values() if link.unconfirmed_closes]:
                    for link in links:
                        link.send_heartbeat()
                    await asyncio.sleep(_POLL_INTERVAL_S)
        for link in self._links.values():
            link.finish_closes()
        self._pool.close()

    def _get_tick_s(self) -> float:
        return self._tick_s

    def _update_addresses(self) -> None:
        if not self._heartbeats.cancelling():
            addresses = (each.address for each in self._node.registry.list_services(Role.GATEWAY))
            self._pool.set_addresses(each for each in addresses if each.node_id != self._node.node_id)

    def _add_connection(self, connection: Connection) -> None:
        link = self.get_link(connection.peer_id)
        link.handle_connect(connection)
        connection.on_close(link.handle_disconnect)

    def _handle_message(self, connection: Connection, message: Message) -> None:
        self.get_link(connection.peer_id).handle_message(connection, cast(messages.SchedulerMessage, message))

    def _probe_site(self, site: str) -> None:
        for gateway_id, link in self._links.items():
            if self.get_site(gateway_id) == site:
                link.is_doubtful = True
                link.send_heartbeat()

    async def _check_links(self, phase_s: float) -> NoReturn:
        meter, may_write = LoadMeter(), True
        while True:
            if not phase_s:
                self._tick_s = compute_tick_s(
                    sum(len(link.streams) for link in (self.local_link, *self._links.values()))
                )
            may_skip = may_write and meter.is_busy() and self._tick_s == MAX_TICK_S  # Never two in a row.
            may_write = not may_skip or precedes_busy_tick(phase_s)
            for link in self._links_by_phase[phase_s]:
                if (silent_count := link.check_liveness(may_write)) >= SUSPECT_HEARTBEAT_COUNT:
                    link.interrupt_young_streams(self.has_other_scheduler)
                elif silent_count and not link.is_doubtful:
                    self._probe_site(self.get_site(link.gateway_id))
            await asyncio.sleep(get_heartbeat_delay_s(phase_s))
