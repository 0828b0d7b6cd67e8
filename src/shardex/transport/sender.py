"""Turns a connection's outgoing messages into frames, by priority and within its send window."""

import collections
import dataclasses
from collections.abc import Callable

import msgspec

from shardex.transport.dispatcher import MAX_FRAME_MESSAGE_COUNT
from shardex.transport.file_buffer import SplicedContent
from shardex.transport.flow_control import (
    MAX_CHUNK_SIZE_BYTES,
    MAX_WINDOW_SIZE_BYTES,
    MIN_CHUNK_SIZE_BYTES,
    ProgressClock,
    SendWindow,
)
from shardex.transport.messages import Checkpoint, Message, MessageChunk, Priority

HEADER_SIZE_BYTES = 4
MAX_SMALL_SIZE_BYTES = 48 << 10  # A larger call or reply is BULK.
# The reciprocal of each priority's share of a saturated link.
_COSTS_PER_BYTE = {Priority.CONTROL: 1, Priority.DECODE: 4, Priority.PREFILL: 16, Priority.BULK: 64}
_CONTROL, _DECODE = Priority.CONTROL, Priority.DECODE
_encoder = msgspec.msgpack.Encoder()
_CHECKPOINT = _encoder.encode([Checkpoint()])


@dataclasses.dataclass(slots=True, eq=False)
class Transfer:
    """Queued bytes: an array of messages, or the response to `reply_call_id` if that is not 0."""

    content: bytes | SplicedContent
    reply_call_id: int = 0
    reserved_bytes: int = 0  # The part that a call bounds, which is exempt from the limit on the backlog.
    on_done: Callable[[], object] | None = None
    offset: int = 0


class Sender:
    def __init__(self, get_time_s: Callable[[], float], progress: ProgressClock) -> None:
        self.window = SendWindow(get_time_s)
        self.output = bytearray()  # Frames for the caller to write.
        self.queues: dict[Priority, collections.deque[Transfer]] = {}  # None is empty.
        self.backlog_bytes = 0
        self._progress = progress
        self._virtual_times: dict[Priority, int] = {}  # Of weighted fair queueing; same keys as `queues`.
        self._overdraft_bytes = 0  # DECODE bytes that bypassed the scheduler since its last turn.

    def add_messages(self, messages: list[Message], priority: Priority) -> None:
        if len(messages) <= MAX_FRAME_MESSAGE_COUNT:
            body = _encoder.encode(messages)
            if priority not in self.queues and self._admit_frame(len(body), priority):
                self.add_frame(body)
                return
            if len(messages) == 1 or len(body) <= MAX_SMALL_SIZE_BYTES:
                self.add_transfer(Transfer(body), priority)
                return
            group_size = max(1, len(messages) * MAX_SMALL_SIZE_BYTES // (2 * len(body)))
        else:
            group_size = MAX_FRAME_MESSAGE_COUNT
        for start in range(0, len(messages), group_size):
            self.add_messages(messages[start : start + group_size], priority)

    def add_frame(self, body: bytes | memoryview) -> None:
        """Append a frame to `output`, regardless of the queues and the window."""
        self.output += len(body).to_bytes(HEADER_SIZE_BYTES)
        self.output += body
        if self.window.record_frame(len(body)):
            self.output += len(_CHECKPOINT).to_bytes(HEADER_SIZE_BYTES) + _CHECKPOINT

    def add_transfer(self, transfer: Transfer, priority: Priority) -> None:
        if priority not in self.queues:
            self.queues[priority] = collections.deque()
            self._virtual_times[priority] = min(self._virtual_times.values(), default=0)
        self.queues[priority].append(transfer)
        self.backlog_bytes += max(0, len(transfer.content) - transfer.reserved_bytes)

    def cancel_transfer(self, transfer: Transfer) -> None:
        """Drop the unsent part, if any, of a BULK transfer."""
        if transfer.content:
            if transfer.offset:
                self.add_frame(_encoder.encode([MessageChunk(Priority.BULK, 0, 0, 0, memoryview(b""))]))
            self._remove_transfer(transfer, Priority.BULK)

    def discard_transfers(self) -> None:
        for priority, queue in list(self.queues.items()):
            while queue:
                self._remove_transfer(queue[0], priority)

    def fill_window(self) -> None:
        while self.queues and self.window.in_flight_bytes < self.window.size_bytes:
            _, priority = min((time, priority) for priority, time in self._virtual_times.items())
            transfer = self.queues[priority][0]
            content, offset = transfer.content, transfer.offset
            view = content if isinstance(content, SplicedContent) else memoryview(content)
            part = memoryview(view[offset : offset + self._get_chunk_size_bytes()])
            if len(part) == len(content) and not transfer.reply_call_id:
                self.add_frame(part)
            else:
                chunk = MessageChunk(priority, transfer.reply_call_id, len(content), offset, part)
                self.add_frame(_encoder.encode([chunk]))
            if priority is Priority.BULK:
                self._progress.record_chunk(offset, len(part))
            self._virtual_times[priority] += len(part) * _COSTS_PER_BYTE[priority]
            self._overdraft_bytes = 0
            transfer.offset += len(part)
            if transfer.offset == len(content):
                self._remove_transfer(transfer, priority)

    def _get_chunk_size_bytes(self) -> int:
        return min(max(self.window.size_bytes // 8, MIN_CHUNK_SIZE_BYTES), MAX_CHUNK_SIZE_BYTES)

    def _admit_frame(self, size_bytes: int, priority: Priority) -> bool:
        """Return whether a frame may bypass the scheduler, and charge it to the overdraft if it needs that."""
        window = self.window
        if not self.queues and window.in_flight_bytes + size_bytes <= window.size_bytes:
            return size_bytes <= MAX_CHUNK_SIZE_BYTES
        if priority is _DECODE and self._overdraft_bytes + size_bytes <= MAX_SMALL_SIZE_BYTES:
            self._overdraft_bytes += size_bytes
            return True
        is_small_control = priority is _CONTROL and size_bytes <= 2 * MAX_SMALL_SIZE_BYTES
        return is_small_control and window.in_flight_bytes < 2 * MAX_WINDOW_SIZE_BYTES

    def _remove_transfer(self, transfer: Transfer, priority: Priority) -> None:
        self.queues[priority].remove(transfer)
        if not self.queues[priority]:
            del self.queues[priority], self._virtual_times[priority]
        self.backlog_bytes -= max(0, len(transfer.content) - transfer.reserved_bytes)
        transfer.content = b""
        if transfer.on_done:
            transfer.on_done()
