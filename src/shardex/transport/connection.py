"""Messages and remote calls on one connection.

A frame is a 4-byte big-endian length and a MessagePack array of the messages sent in one event loop iteration.
"""

import asyncio
import dataclasses
import logging
import ssl
from collections.abc import Callable

import msgspec
from msgspec import Raw

from shardex.errors import OverloadedError, ProtocolError, ShardexError, TooLargeError, UnavailableError
from shardex.tasks import start_task
from shardex.transport.allowance import MESSAGES_PER_S, MessageAllowance
from shardex.transport.dispatcher import MAX_FRAME_MESSAGE_COUNT, Dispatcher
from shardex.transport.messages import (
    Call,
    Failure,
    Message,
    Reply,
    Request,
    ResponseT,
    create_failure,
    get_response_decoder,
)
from shardex.transport.tls import TlsStream
from shardex.trust.identity import SERVICE_ROLES, Role

logger = logging.getLogger(__name__)

MAX_FRAME_SIZE_BYTES = 16 << 20
MAX_ANONYMOUS_FRAME_SIZE_BYTES = 64 << 10
MAX_TRUSTED_FRAME_SIZE_BYTES = 2 << 30
MAX_UNSENT_SIZE_BYTES = 256 << 20
LARGE_MESSAGE_SIZE_BYTES = 1 << 20  # A larger one noticeably delays the messages behind it.
MAX_CONCURRENT_CALL_COUNT = 1024
MIN_BYTES_PER_S = 1e6  # The slowest link for which timeouts allow.
_HEADER_SIZE_BYTES = 4
# Messages share a frame only up to this size, so that sharing never pushes a frame over a limit.
_MAX_SHARED_FRAME_SIZE_BYTES = 1 << 20
_encoder = msgspec.msgpack.Encoder()


@dataclasses.dataclass(slots=True)
class _PendingCall:
    reply: asyncio.Future[Reply | Failure | None]
    max_response_size_bytes: int
    timer: asyncio.TimerHandle


class Connection(TlsStream):
    def __init__(self, context: ssl.SSLContext, dispatcher: Dispatcher) -> None:
        super().__init__(context)
        self.frame_count = 0  # Sent and received.
        self.is_flooding = False
        self._allowance: MessageAllowance | None = MessageAllowance()
        self._dispatcher = dispatcher
        self._max_frame_size_bytes = MAX_ANONYMOUS_FRAME_SIZE_BYTES
        self._received = bytearray()
        self._outbox: list[Message] = []
        self._pending_calls: dict[int, _PendingCall] = {}
        self._requested_size_bytes = 0  # The sum of the pending calls' `max_response_size_bytes`.
        self._received_offset = 0  # The number of bytes received.
        self._expected_offset = 0  # Its value once all requested responses have arrived, including late ones.
        # Calls with `max_response_size_bytes` that timed out. One late reply to each is not a flood.
        self._late_call_ids: list[int] = []
        self._last_call_id = 0
        self._answering_count = 0
        self._close_callbacks: list[Callable[[Connection], None]] = []
        self._is_handshake_done = asyncio.Event()  # Also set if it failed.
        self._is_writable = asyncio.Event()
        self._is_writable.set()

    def send(self, message: Message) -> None:
        """Queue `message`. It is dropped if the connection is closed."""
        if not self._outbox:
            self._loop.call_soon(self.flush)
        self._outbox.append(message)

    def flush(self) -> None:
        """Write the queued messages now instead of in the next event loop iteration."""
        messages, self._outbox = self._outbox, []
        while messages:
            self._write_frames(messages[:MAX_FRAME_MESSAGE_COUNT])
            del messages[:MAX_FRAME_MESSAGE_COUNT]

    async def call(self, request: Request[ResponseT], timeout_s: float, max_response_size_bytes: int = 0) -> ResponseT:
        """Return the peer's response. `max_response_size_bytes` extends the frame limit for this call.

        Responses that were requested earlier arrive first. Their bytes extend `timeout_s` at MIN_BYTES_PER_S as they
        arrive, so a silent peer gets no extension.
        """
        if self.is_closed:
            raise self.create_closed_error()
        self._last_call_id = call_id = self._last_call_id + 1
        offset = self._received_offset
        # Late responses are in the peer's write buffer, whose limit bounds what ignored requests can accumulate.
        max_offset = max(
            offset, min(self._expected_offset, offset + self._requested_size_bytes + MAX_UNSENT_SIZE_BYTES)
        )
        self._expected_offset = max_offset + max_response_size_bytes
        timer = self._loop.call_later(timeout_s, self._expire_call, call_id, offset, max_offset)
        self._pending_calls[call_id] = pending = _PendingCall(
            self._loop.create_future(), max_response_size_bytes, timer
        )
        self._requested_size_bytes += max_response_size_bytes
        try:
            self.send(Call(call_id, Raw(_encoder.encode(request))))
            reply = await pending.reply
        finally:
            pending.timer.cancel()
            self._requested_size_bytes -= max_response_size_bytes
            del self._pending_calls[call_id]
        name = type(request).__name__
        if isinstance(reply, Failure):
            raise reply.create_error()
        if reply is None:
            if self.is_closed:
                raise self.create_closed_error()
            raise UnavailableError(f"{name} to {self.peer_role} {self.peer_id[:12]} exceeded timeout_s={timeout_s:g}")
        try:
            response: ResponseT = get_response_decoder(type(request)).decode(reply.body)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise ProtocolError(f"malformed response to {name}: {error}") from None
        return response

    async def wait_until_writable(self, timeout_s: float) -> None:
        """Wait until earlier messages have left the write buffer, or the connection is closed.

        Call this directly before sending a large message. A burst of them would exceed MAX_UNSENT_SIZE_BYTES.
        """
        try:
            async with asyncio.timeout(timeout_s):
                self.flush()
                while not self._is_writable.is_set():
                    await self._is_writable.wait()
                    self.flush()  # All waiters wake together, and an earlier one may have sent its message.
        except TimeoutError:
            raise UnavailableError(
                f"{self.peer_role} {self.peer_id[:12]} did not read for timeout_s={timeout_s:g}"
            ) from None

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
        self._is_writable.clear()

    def resume_writing(self) -> None:
        self._is_writable.set()

    def _write_frames(self, messages: list[Message]) -> None:
        if self.is_closed or self._transport.is_closing():
            return
        if not self._is_writable.is_set() and self._transport.get_write_buffer_size() > MAX_UNSENT_SIZE_BYTES:
            self.close(f"the peer has not read {MAX_UNSENT_SIZE_BYTES} bytes")
            return
        self.frame_count += 1
        frame = bytearray()
        _encoder.encode_into(messages, frame, _HEADER_SIZE_BYTES)
        if len(frame) > _MAX_SHARED_FRAME_SIZE_BYTES and len(messages) > 1:
            for message in messages:
                self._write_frames([message])
            return
        frame[:_HEADER_SIZE_BYTES] = (len(frame) - _HEADER_SIZE_BYTES).to_bytes(_HEADER_SIZE_BYTES)
        self._write(frame)

    def _handle_open(self) -> None:
        if self.peer_role in SERVICE_ROLES:
            self._max_frame_size_bytes = MAX_TRUSTED_FRAME_SIZE_BYTES
            self._allowance = None
        elif self.peer_role != Role.ANONYMOUS:
            self._max_frame_size_bytes = MAX_FRAME_SIZE_BYTES
        self._is_handshake_done.set()
        self._dispatcher.announce_connection(self)

    def _handle_plaintext(self, plaintext: bytes) -> None:
        self._received_offset += len(plaintext)
        if not self._received and int.from_bytes(plaintext[:_HEADER_SIZE_BYTES]) == len(plaintext) - _HEADER_SIZE_BYTES:
            self._handle_frame(memoryview(plaintext)[_HEADER_SIZE_BYTES:])
            return
        self._received += plaintext
        while len(self._received) >= _HEADER_SIZE_BYTES and not self.is_closed:
            size_bytes = int.from_bytes(self._received[:_HEADER_SIZE_BYTES])
            if size_bytes > self._max_frame_size_bytes:
                self._check_frame_size(size_bytes)
            stop = _HEADER_SIZE_BYTES + size_bytes
            if len(self._received) < stop:
                return
            # Decoded messages may refer to the frame's buffer, so the remainder moves to a new one.
            frame, self._received = memoryview(self._received)[_HEADER_SIZE_BYTES:stop], self._received[stop:]
            self._handle_frame(frame)

    def _check_frame_size(self, size_bytes: int) -> None:
        extra_size_bytes = max((call.max_response_size_bytes for call in self._pending_calls.values()), default=0)
        limit_bytes = self._max_frame_size_bytes + extra_size_bytes
        if size_bytes > limit_bytes:
            raise TooLargeError(f"frame size_bytes={size_bytes} exceeds {limit_bytes}")

    def _handle_frame(self, frame: memoryview) -> None:
        self.frame_count += 1
        messages = self._dispatcher.decode_frame(frame)
        for message in messages:
            if self.is_closed:
                return
            if type(message) is Call:
                is_solicited = False
                self._accept_call(message)
            elif type(message) is Reply or type(message) is Failure:
                is_solicited = self._complete_call(message.call_id, message) or self._accept_late_reply(message.call_id)
            else:
                is_solicited = self._dispatcher.dispatch_message(self, message)
            if not is_solicited and self._allowance and not self._allowance.spend(len(frame) // len(messages)):
                self.is_flooding = True
                raise OverloadedError(f"the peer sent more than {MESSAGES_PER_S} unsolicited messages per second")

    def _expire_call(self, call_id: int, credited_offset: int, max_offset: int) -> None:
        """End a call, or extend it for the bytes received between these values of `_received_offset`."""
        offset = min(self._received_offset, max_offset)
        if extension_s := (offset - credited_offset) / MIN_BYTES_PER_S:
            timer = self._loop.call_later(extension_s, self._expire_call, call_id, offset, max_offset)
            self._pending_calls[call_id].timer = timer
        elif self._complete_call(call_id, None) and self._pending_calls[call_id].max_response_size_bytes:
            self._late_call_ids.append(call_id)
            del self._late_call_ids[:-MAX_CONCURRENT_CALL_COUNT]

    def _accept_late_reply(self, call_id: int) -> bool:
        if is_expected := call_id in self._late_call_ids:
            self._late_call_ids.remove(call_id)
        return is_expected

    def _complete_call(self, call_id: int, reply: Reply | Failure | None) -> bool:
        """Return whether the call was waiting for its reply."""
        pending = self._pending_calls.get(call_id)
        if pending is None or pending.reply.done():
            return False
        pending.reply.set_result(reply)
        return True

    def _accept_call(self, call: Call) -> None:
        if self._answering_count >= MAX_CONCURRENT_CALL_COUNT:
            error = OverloadedError(f"more than {MAX_CONCURRENT_CALL_COUNT} concurrent calls")
            self.send(create_failure(call.call_id, error))
        else:
            self._answering_count += 1
            start_task(self._answer_call(call))

    async def _answer_call(self, call: Call) -> None:
        try:
            response = await self._dispatcher.dispatch_request(self, call.body)
            self.send(Reply(call.call_id, Raw(_encoder.encode(response))))
        except ShardexError as error:
            self.send(create_failure(call.call_id, error))
        except Exception:
            self.send(create_failure(call.call_id, UnavailableError("internal error; see the peer's log")))
            raise
        finally:
            self._answering_count -= 1

    def _handle_close(self) -> None:
        logger.debug("%s", self.create_closed_error())
        self._is_handshake_done.set()
        self._is_writable.set()
        for call_id in self._pending_calls:
            self._complete_call(call_id, None)
        callbacks, self._close_callbacks = self._close_callbacks, []
        for callback in callbacks:
            self._loop.call_soon(callback, self)
