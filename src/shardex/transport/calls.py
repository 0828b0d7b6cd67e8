"""The calling and the answering side of one connection's remote calls."""

import asyncio
import dataclasses
import math
from typing import Generic, Protocol, TypeVar, cast

import msgspec
from msgspec import Raw

from shardex.errors import OverloadedError, ProtocolError, ShardexError, UnavailableError
from shardex.tasks import start_task, wait_for_event
from shardex.transport.dispatcher import Dispatcher, PeerConnection
from shardex.transport.file_buffer import FileBuffer, SplicingEncoder
from shardex.transport.flow_control import ProgressClock
from shardex.transport.messages import (
    Call,
    CancelCall,
    Failure,
    Message,
    MessageChunk,
    Priority,
    Reply,
    Request,
    ResponseT,
    create_failure,
    get_response_decoder,
)
from shardex.transport.reassembly import Reassembly
from shardex.transport.sender import MAX_SMALL_SIZE_BYTES, Sender, Transfer
from shardex.trust.identity import SERVICE_ROLES

MAX_CONCURRENT_CALL_COUNT = 1024
RESPONSE_BUDGET_BYTES = 32 << 20
# An untrusted peer's deadline allows this rate for all the bytes of its unanswered calls: a tenth of a home uplink.
DEADLINE_BYTES_PER_S = 250_000
_IDLE_ADMISSION_INTERVAL_S = 0.5
_MAX_RESPONSE_HEADER_SIZE_BYTES = 5  # Of a MessagePack byte string.
_encoder = msgspec.msgpack.Encoder()
_EMPTY_BYTES = _encoder.encode(b"")  # Decoded in place of a FileBuffer, to check the type of the response.


@dataclasses.dataclass(slots=True)
class _OutgoingCall:
    reply: asyncio.Future[Reply | Failure | None]
    max_response_size_bytes: int
    deadline_s: float  # On the event loop's clock. No progress extends the call beyond it.
    timer: asyncio.TimerHandle
    response_buffer: FileBuffer | None = None
    reassembly: Reassembly | None = None


class _CallConnection(PeerConnection, Protocol):
    peer_id: str
    is_closed: bool
    max_message_size_bytes: int

    def send(self, message: Message) -> None: ...
    def flush(self) -> None: ...
    def create_closed_error(self) -> UnavailableError: ...


_ConnectionT = TypeVar("_ConnectionT", bound=_CallConnection)


class Caller:
    def __init__(self, connection: _CallConnection, sender: Sender, progress: ProgressClock) -> None:
        self._connection = connection
        self._sender = sender
        self._progress = progress
        self._loop = asyncio.get_running_loop()
        self._calls: dict[int, _OutgoingCall] = {}
        self._last_call_id = 0
        self._requested_bytes = 0  # The large requests of `_calls`, and their `max_response_size_bytes`.

    async def call(self, request: Request[ResponseT], timeout_s: float, max_response_size_bytes: int) -> ResponseT:
        connection, name = self._connection, type(request).__name__
        if connection.is_closed:
            raise connection.create_closed_error()
        self._last_call_id = call_id = self._last_call_id + 1
        encoder = SplicingEncoder()
        transfer = self._send_call(Call(call_id, encoder.encode_request(request), max_response_size_bytes), encoder)
        size_bytes = max_response_size_bytes + (transfer.reserved_bytes if transfer else 0)
        self._requested_bytes += size_bytes
        deadline_s = math.inf if connection.peer_role in SERVICE_ROLES else self._loop.time() + timeout_s
        if size_bytes:  # It may queue behind the transfers of the earlier calls.
            deadline_s += self._requested_bytes / DEADLINE_BYTES_PER_S
        timer = self._loop.call_later(timeout_s, self._expire_call, call_id, self._progress.elapsed_s)
        call = _OutgoingCall(self._loop.create_future(), max_response_size_bytes, deadline_s, timer)
        self._calls[call_id] = call
        if encoder.buffers:
            call.response_buffer = FileBuffer(encoder.buffers[0].directory)
        reply = None
        try:
            reply = await call.reply
        finally:
            call.timer.cancel()
            del self._calls[call_id]
            self._requested_bytes -= size_bytes
            if transfer:
                self._sender.cancel_transfer(transfer)
            if type(reply) is not Reply and (transfer or max_response_size_bytes or call.reassembly):
                connection.send(CancelCall(call_id))
        if isinstance(reply, Failure):
            raise reply.create_error()
        if reply is None:
            if connection.is_closed:
                raise connection.create_closed_error()
            peer = f"{connection.peer_role} {connection.peer_id[:12]}"
            raise UnavailableError(f"{name} to {peer} exceeded timeout_s={timeout_s:g}")
        buffer = call.reassembly.buffer if call.reassembly and not reply.body else None
        try:
            response: ResponseT = get_response_decoder(type(request)).decode(_EMPTY_BYTES if buffer else reply.body)
        except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
            raise ProtocolError(f"malformed response to {name}: {error}") from None
        return cast(ResponseT, buffer) if buffer else response

    def complete_call(self, call_id: int, reply: Reply | Failure | None) -> bool:
        """Return whether the call was waiting for its reply."""
        call = self._calls.get(call_id)
        if call is None or call.reply.done():
            return False
        call.reply.set_result(reply)
        return True

    def accept_chunk(self, chunk: MessageChunk) -> bool:
        """Return whether a call was waiting for this chunk of a response. If not, it is discarded."""
        call_id = chunk.reply_call_id
        call = self._calls.get(call_id)
        if call is None or call.reply.done():
            return False
        call.reassembly = call.reassembly or Reassembly(chunk, call.response_buffer)
        limit_bytes = self._connection.max_message_size_bytes + call.max_response_size_bytes
        if call.max_response_size_bytes and self._connection.peer_role not in SERVICE_ROLES:
            limit_bytes = call.max_response_size_bytes + _MAX_RESPONSE_HEADER_SIZE_BYTES
        if chunk.total_size_bytes > limit_bytes:
            error = UnavailableError(f"response size_bytes={chunk.total_size_bytes} exceeds {limit_bytes}")
            return self.complete_call(call_id, create_failure(call_id, error))
        if call.reassembly.add_chunk(chunk):
            self.complete_call(call_id, Reply(call_id, Raw(call.reassembly.content)))
        self._progress.record_chunk(chunk.offset, len(chunk.content))
        return True

    def fail_calls(self) -> None:
        for call_id in self._calls:
            self.complete_call(call_id, None)

    def _send_call(self, call: Call, encoder: SplicingEncoder) -> Transfer | None:
        if len(call.body) <= MAX_SMALL_SIZE_BYTES and not encoder.buffers:
            self._connection.send(call)
            return None
        content = encoder.splice_buffers(_encoder.encode([call]))
        transfer = Transfer(content, reserved_bytes=len(content))
        self._sender.add_transfer(transfer, Priority.BULK)
        self._loop.call_soon(self._connection.flush)
        return transfer

    def _expire_call(self, call_id: int, credited_s: float) -> None:
        """End a call, or extend it by the progress clock's advance since it read `credited_s`, up to its deadline."""
        call, elapsed_s = self._calls[call_id], self._progress.elapsed_s
        if (extension_s := min(elapsed_s - credited_s, call.deadline_s - self._loop.time())) > 0:
            call.timer = self._loop.call_later(extension_s, self._expire_call, call_id, elapsed_s)
        else:
            self.complete_call(call_id, None)


@dataclasses.dataclass(slots=True)
class _IncomingCall:
    is_cancelled: bool = False
    reserved_bytes: int = 0
    transfer: Transfer | None = None


class Responder(Generic[_ConnectionT]):
    def __init__(self, connection: _ConnectionT, sender: Sender, dispatcher: Dispatcher[_ConnectionT]) -> None:
        self._connection = connection
        self._sender = sender
        self._dispatcher = dispatcher
        self._calls: dict[int, _IncomingCall] = {}
        self._reserved_bytes = 0
        self._admission_lock = asyncio.Lock()
        self._is_released = asyncio.Event()

    def accept_call(self, call: Call) -> None:
        if call.call_id in self._calls:
            raise ProtocolError(f"call_id={call.call_id} is already in use")
        if len(self._calls) >= MAX_CONCURRENT_CALL_COUNT:
            error = OverloadedError(f"more than {MAX_CONCURRENT_CALL_COUNT} concurrent calls")
            self._connection.send(create_failure(call.call_id, error))
        else:
            self._calls[call.call_id] = state = _IncomingCall()
            start_task(self._answer_call(call, state))

    def cancel_call(self, call_id: int) -> None:
        """Drop the reply. A handler that has started runs to completion."""
        if state := self._calls.get(call_id):
            state.is_cancelled = True
            if state.transfer:
                self._sender.cancel_transfer(state.transfer)

    def cancel_calls(self) -> None:
        for call_id in self._calls:
            self.cancel_call(call_id)

    async def _answer_call(self, call: Call, state: _IncomingCall) -> None:
        try:
            if call.max_response_size_bytes > MAX_SMALL_SIZE_BYTES:
                await self._reserve_bytes(call.max_response_size_bytes)
                state.reserved_bytes = call.max_response_size_bytes
                if state.is_cancelled:
                    return
            response = self._dispatcher.dispatch_request(self._connection, call.body)
            call.body = Raw()  # The handler has a decoded copy, and may wait for long.
            body = _encoder.encode(await response)
            if len(body) <= MAX_SMALL_SIZE_BYTES:
                self._connection.send(Reply(call.call_id, Raw(body)))
            elif not state.is_cancelled:
                is_sent = asyncio.Event()
                state.transfer = Transfer(body, call.call_id, state.reserved_bytes, is_sent.set)
                self._sender.add_transfer(state.transfer, Priority.BULK)
                self._connection.flush()
                await is_sent.wait()
        except ShardexError as error:
            self._connection.send(create_failure(call.call_id, error))
        except Exception:
            self._connection.send(create_failure(call.call_id, UnavailableError("internal error; see the peer's log")))
            raise
        finally:
            del self._calls[call.call_id]
            if state.reserved_bytes:
                self._reserved_bytes -= state.reserved_bytes
                self._is_released.set()

    async def _reserve_bytes(self, size_bytes: int) -> None:
        """Wait until a response fits in RESPONSE_BUDGET_BYTES, or is the only one."""
        async with self._admission_lock:
            while self._reserved_bytes and self._reserved_bytes + size_bytes > RESPONSE_BUDGET_BYTES:
                self._is_released.clear()
                await wait_for_event(self._is_released, _IDLE_ADMISSION_INTERVAL_S)
                if not self._is_released.is_set() and Priority.BULK not in self._sender.queues:
                    break  # Slow handlers hold the budget. Without a transfer, the caller's timeout is running.
            self._reserved_bytes += size_bytes
