"""Messages and remote calls on one connection.

A frame is a 4-byte big-endian length and a MessagePack array of messages.
"""

import asyncio
import logging
import ssl
from collections.abc import Callable

import msgspec

from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError, TooLargeError
from shardex.transport.allowance import MessageAllowance
from shardex.transport.calls import Caller, Responder
from shardex.transport.dispatcher import Dispatcher
from shardex.transport.flow_control import MAX_CHUNK_SIZE_BYTES, MIN_CHECKPOINT_INTERVAL_BYTES, ProgressClock
from shardex.transport.messages import (
    TRANSPORT_MESSAGE_TYPES,
    Acknowledgement,
    Call,
    CancelCall,
    Checkpoint,
    Failure,
    Message,
    MessageChunk,
    Priority,
    Reply,
    Request,
    ResponseT,
)
from shardex.transport.reassembly import Reassembly
from shardex.transport.sender import HEADER_SIZE_BYTES, Sender
from shardex.transport.tls import TlsStream
from shardex.trust.identity import SERVICE_ROLES, Role

logger = logging.getLogger(__name__)

MAX_FRAME_SIZE_BYTES = 2 * MAX_CHUNK_SIZE_BYTES
MAX_MESSAGE_SIZE_BYTES = 16 << 20
MAX_ANONYMOUS_MESSAGE_SIZE_BYTES = 64 << 10
MAX_TRUSTED_MESSAGE_SIZE_BYTES = 4 << 30
MAX_UNSENT_SIZE_BYTES = 256 << 20
MAX_TOTAL_UNSENT_SIZE_BYTES = 1 << 30  # To all untrusted peers.
_MIN_COUNTED_BACKLOG_BYTES = 1 << 20
MIN_BYTES_PER_S = 1e6  # The slowest link for which deadlines allow.
CHUNK_TIMEOUT_S = 60.0  # Between the chunks of an untrusted peer's message.
_MIN_PAUSE_S = 0.02


class Connection(TlsStream):
    def __init__(self, context: ssl.SSLContext, dispatcher: Dispatcher["Connection"]) -> None:
        super().__init__(context)
        self.frame_count = 0  # Frames received, and writes.
        self.received_at_s = 0.0  # When the peer's latest bytes arrived.
        self.allowance: MessageAllowance | None = MessageAllowance()  # None for a trusted peer.
        self.max_message_size_bytes = MAX_ANONYMOUS_MESSAGE_SIZE_BYTES
        self._dispatcher = dispatcher
        progress = ProgressClock(self._loop.time)
        self._sender = Sender(self._loop.time, progress)
        self.window = self._sender.window
        self._caller = Caller(self, self._sender, progress)
        self._responder = Responder(self, self._sender, dispatcher)
        self._outbox: dict[Priority, list[Message]] = {}
        self._received = bytearray()
        self._reassemblies: dict[Priority, Reassembly] = {}
        self._chunk_timers: dict[Priority, asyncio.TimerHandle] = {}
        self._bytes_since_checkpoint = 0
        # Since the last flush: checkpoints that this node has received, and that the peer has acknowledged.
        self._received_checkpoint_count = 0
        self._acknowledged_checkpoint_count = 0
        self._peer_time_s = 0.0  # Of the newest acknowledgement.
        self._resume_timer: asyncio.TimerHandle | None = None  # Set while reading is paused.
        self._was_throttled = False
        self._close_callbacks: list[Callable[[Connection], None]] = []
        self._is_handshake_done = asyncio.Event()  # Also set if it failed.
        self._is_writable = True

    def send(self, message: Message, priority: Priority = Priority.CONTROL) -> None:
        """Queue `message` behind those of the same priority. It is dropped if the connection is closed."""
        if not self._outbox:
            self._loop.call_soon(self.flush)
        self.queue_message(message, priority)

    def queue_message(self, message: Message, priority: Priority) -> None:
        """Like `send`, for a caller that will `flush` before it returns to the event loop."""
        if priority in self._outbox:
            self._outbox[priority].append(message)
        else:
            self._outbox[priority] = [message]

    def flush(self) -> None:
        """Write what the send window allows now, instead of in the next event loop iteration."""
        sender, outbox = self._sender, self._outbox
        if self.is_closed:
            outbox.clear()
            return
        if outbox:
            self._outbox = {}
            for priority in sorted(outbox) if len(outbox) > 1 else outbox:
                sender.add_messages(outbox[priority], priority)
        if self._received_checkpoint_count:
            sender.add_frame(
                msgspec.msgpack.encode([Acknowledgement(self._received_checkpoint_count, self._loop.time())])
            )
            self._received_checkpoint_count = 0
        if sender.queues or not self._is_writable:
            sender.fill_window()
            if sender.backlog_bytes + self._transport.get_write_buffer_size() > MAX_UNSENT_SIZE_BYTES:
                self.close(f"the peer has not read {MAX_UNSENT_SIZE_BYTES} bytes")
                return
            if outbox and self.allowance and sender.backlog_bytes > _MIN_COUNTED_BACKLOG_BYTES:
                self._limit_total_backlog()
                if self.is_closed:
                    return
        if output := sender.output:
            sender.output = bytearray()
            self.frame_count += 1
            self._write(output)

    async def call(self, request: Request[ResponseT], timeout_s: float, max_response_size_bytes: int = 0) -> ResponseT:
        """Return the peer's response. `max_response_size_bytes` replaces an untrusted peer's message size limit.

        A large request or response is BULK, and a small one CONTROL. `timeout_s` excludes the time in which bulk
        transfers progress. For an untrusted peer, that time is at most what the declared bytes of this and the other
        unanswered calls take at DEADLINE_BYTES_PER_S, and zero for a small call without `max_response_size_bytes`.
        If `request` contains a FileBuffer, a large response of type bytes is one too.
        """
        return await self._caller.call(request, timeout_s, max_response_size_bytes)

    def on_close(self, callback: Callable[["Connection"], None]) -> None:
        """Call `callback` when the connection closes; soon, if it is already closed."""
        if self.is_closed:
            self._loop.call_soon(callback, self)
        else:
            self._close_callbacks.append(callback)

    async def wait_open(self) -> None:
        await self._is_handshake_done.wait()
        if self.is_closed:
            raise self.create_closed_error()

    async def wait_closed(self) -> None:
        is_closed = asyncio.Event()
        self.on_close(lambda _: is_closed.set())
        await is_closed.wait()

    def pause_writing(self) -> None:
        self._is_writable = False

    def resume_writing(self) -> None:
        self._is_writable = True

    def _handle_open(self) -> None:
        if self.peer_role in SERVICE_ROLES:
            self.max_message_size_bytes = MAX_TRUSTED_MESSAGE_SIZE_BYTES
            self.allowance = None
        elif self.peer_role != Role.ANONYMOUS:
            self.max_message_size_bytes = MAX_MESSAGE_SIZE_BYTES
        self._is_handshake_done.set()
        self._dispatcher.announce_connection(self)

    def _handle_plaintext(self, plaintext: bytes) -> None:
        self.received_at_s = get_monotonic_s()
        is_one_frame = int.from_bytes(plaintext[:HEADER_SIZE_BYTES]) == len(plaintext) - HEADER_SIZE_BYTES
        if is_one_frame and not self._received and not self._resume_timer:
            self._handle_frame(memoryview(plaintext)[HEADER_SIZE_BYTES:])
            return
        self._received += plaintext
        limit_bytes = min(MAX_FRAME_SIZE_BYTES, self.max_message_size_bytes)
        while len(self._received) >= HEADER_SIZE_BYTES and not self.is_closed and not self._resume_timer:
            size_bytes = int.from_bytes(self._received[:HEADER_SIZE_BYTES])
            if size_bytes > limit_bytes:
                raise TooLargeError(f"frame size_bytes={size_bytes} exceeds {limit_bytes}")
            stop = HEADER_SIZE_BYTES + size_bytes
            if len(self._received) < stop:
                return
            frame = self._received[HEADER_SIZE_BYTES:stop]  # A copy, because decoded messages may refer to it.
            del self._received[:stop]
            self._handle_frame(memoryview(frame))

    def _handle_frame(self, frame: memoryview) -> None:
        self.frame_count += 1
        self._bytes_since_checkpoint += len(frame)
        self._handle_messages(frame)

    def _handle_messages(self, content: memoryview, is_reassembled: bool = False) -> None:
        messages = self._dispatcher.decode_frame(content)
        for message in messages:
            if self.is_closed:
                return
            if type(message) not in TRANSPORT_MESSAGE_TYPES:
                is_solicited = self._dispatcher.dispatch_message(self, message)
            elif is_reassembled and type(message) is MessageChunk:
                raise ProtocolError("a chunked message contains a MessageChunk")
            else:
                is_solicited = self._handle_transport_message(message)
            if not is_solicited and self.allowance:
                self._charge_allowance(len(content) // len(messages))

    def _handle_transport_message(self, message: Message) -> bool:
        """Return whether `message` is exempt from the allowance."""
        if type(message) is Call:
            self._responder.accept_call(message)
        elif type(message) is Reply or type(message) is Failure:
            return self._caller.complete_call(message.call_id, message)
        elif type(message) is Checkpoint:
            self._accept_checkpoint()
            return True
        elif type(message) is Acknowledgement:
            if not self._acknowledged_checkpoint_count:
                self._loop.call_soon(self._advance_window)
            self._acknowledged_checkpoint_count += message.checkpoint_count
            self._peer_time_s = message.time_s
            return True
        elif type(message) is MessageChunk:
            return self._caller.accept_chunk(message) if message.reply_call_id else self._accept_chunk(message)
        elif type(message) is CancelCall:
            self._responder.cancel_call(message.call_id)
        return False

    def _accept_checkpoint(self) -> None:
        if self._bytes_since_checkpoint < MIN_CHECKPOINT_INTERVAL_BYTES:
            raise ProtocolError(f"a checkpoint follows the previous one by only {self._bytes_since_checkpoint} bytes")
        if not self._received_checkpoint_count:
            self._loop.call_soon(self.flush)
        self._received_checkpoint_count += 1
        self._bytes_since_checkpoint = 0

    def _accept_chunk(self, chunk: MessageChunk) -> bool:
        """Return whether the chunk's charge is deferred until its message is complete or aborted."""
        if chunk.total_size_bytes > self.max_message_size_bytes:
            raise TooLargeError(f"message size_bytes={chunk.total_size_bytes} exceeds {self.max_message_size_bytes}")
        reassembly = self._pop_reassembly(chunk.priority) or Reassembly(chunk)
        if not chunk.total_size_bytes:
            self._charge_allowance(reassembly.received_bytes)
            return False
        if reassembly.add_chunk(chunk):
            self._handle_messages(memoryview(reassembly.read_content()), is_reassembled=True)
        else:
            self._keep_reassembly(chunk.priority, reassembly)
        return True

    def _keep_reassembly(self, priority: Priority, reassembly: Reassembly) -> None:
        self._reassemblies[priority] = reassembly
        if allowance := self.allowance:
            reason = f"a message was incomplete {CHUNK_TIMEOUT_S:g} s after its latest chunk"
            self._chunk_timers[priority] = self._loop.call_later(CHUNK_TIMEOUT_S, self.close, reason)
            allowance.incomplete_bytes += reassembly.received_bytes
            self._dispatcher.incomplete_messages.add_message(reassembly, self.close)
            if allowance.incomplete_bytes > allowance.max_incomplete_bytes:
                raise TooLargeError(f"the peer's incomplete messages exceed {allowance.max_incomplete_bytes} bytes")

    def _pop_reassembly(self, priority: Priority) -> Reassembly | None:
        reassembly = self._reassemblies.pop(priority, None)
        if reassembly and self.allowance:
            self._chunk_timers.pop(priority).cancel()
            self.allowance.incomplete_bytes -= reassembly.received_bytes
            self._dispatcher.incomplete_messages.remove_message(reassembly)
        return reassembly

    def _advance_window(self) -> None:
        checkpoint_count, self._acknowledged_checkpoint_count = self._acknowledged_checkpoint_count, 0
        try:
            self._sender.window.acknowledge_checkpoints(checkpoint_count, self._peer_time_s)
        except ProtocolError as error:
            self.close(str(error))
        self.flush()

    def _charge_allowance(self, size_bytes: int) -> None:
        if self.allowance and (delay_s := self.allowance.spend(size_bytes)) and not self._transport.is_closing():
            if self._resume_timer:
                self._resume_timer.cancel()
            if not self._was_throttled and self.peer_id:
                self._was_throttled = True
                logger.warning("throttling peer_id=%s: too many unsolicited messages", self.peer_id)
            self._transport.pause_reading()
            self._resume_timer = self._loop.call_later(max(delay_s, _MIN_PAUSE_S), self._resume_reading)

    def _resume_reading(self) -> None:
        self._resume_timer = None
        try:
            self._handle_plaintext(b"")
        except ShardexError as error:
            self.close(str(error))
        finally:
            if not self._resume_timer and not self._transport.is_closing():
                self._transport.resume_reading()

    def _limit_total_backlog(self) -> None:
        """Close the connections with the largest backlogs, so that many slow readers cannot exhaust the memory."""
        connections = self._dispatcher.backlogged_connections
        connections.add(self)
        connections -= {each for each in connections if each._sender.backlog_bytes <= _MIN_COUNTED_BACKLOG_BYTES}
        while sum(each._sender.backlog_bytes for each in connections) > MAX_TOTAL_UNSENT_SIZE_BYTES:
            connections.remove(largest := max(connections, key=lambda each: each._sender.backlog_bytes))
            largest.close(f"the peers have not read {MAX_TOTAL_UNSENT_SIZE_BYTES} bytes, and this one the most")

    def _handle_close(self) -> None:
        self._dispatcher.backlogged_connections.discard(self)
        logger.debug("%s", self.create_closed_error())
        self._is_handshake_done.set()
        self._caller.fail_calls()
        self._responder.cancel_calls()
        self._sender.discard_transfers()
        for priority in list(self._reassemblies):
            self._pop_reassembly(priority)
        callbacks, self._close_callbacks = self._close_callbacks, []
        for callback in callbacks:
            self._loop.call_soon(callback, self)
