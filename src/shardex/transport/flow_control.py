"""The limit on unacknowledged bytes, and the clock of transfer progress.

TCP alone fills the socket buffers and the router's queue, which hold seconds of data on a home link. No priority
applies there, so the sender keeps its backlog to itself. See journal/message-priorities.md.
"""

import collections
import math
from collections.abc import Callable

from shardex.errors import ProtocolError

# A checkpoint is the end of the first frame that is this far past the previous one. Both ends count them.
CHECKPOINT_INTERVAL_BYTES = 16 << 10
MIN_WINDOW_SIZE_BYTES = 48 << 10
MAX_WINDOW_SIZE_BYTES = 8 << 20
TARGET_QUEUE_DELAY_S = 0.04
_MAX_CLOCK_DRIFT = 2e-4
MIN_CHUNK_SIZE_BYTES = 16 << 10
MAX_CHUNK_SIZE_BYTES = 256 << 10
MIN_PROGRESS_BYTES_PER_S = 32 << 10  # One of 19 connections that share 5 Mbit/s.


class SendWindow:
    """Grows until the one-way delay exceeds its minimum by TARGET_QUEUE_DELAY_S."""

    def __init__(self, get_time_s: Callable[[], float]) -> None:
        self.size_bytes = MIN_WINDOW_SIZE_BYTES
        self.in_flight_bytes = 0
        self._get_time_s = get_time_s
        self._checkpoints: collections.deque[tuple[int, float]] = collections.deque()  # Bytes and send time.
        self._bytes_since_checkpoint = 0
        self._min_delay_s = math.inf  # Includes the offset between the two clocks, like every sample.

    def record_frame(self, size_bytes: int) -> None:
        self.in_flight_bytes += size_bytes
        self._bytes_since_checkpoint += size_bytes
        if self._bytes_since_checkpoint >= CHECKPOINT_INTERVAL_BYTES:
            self._checkpoints.append((self._bytes_since_checkpoint, self._get_time_s()))
            self._bytes_since_checkpoint = 0

    def acknowledge_checkpoints(self, checkpoint_count: int, peer_time_s: float) -> None:
        if checkpoint_count > len(self._checkpoints):
            raise ProtocolError(f"checkpoint_count={checkpoint_count} exceeds the {len(self._checkpoints)} in flight")
        checkpoints = [self._checkpoints.popleft() for _ in range(checkpoint_count)]
        acknowledged_bytes = sum(size_bytes for size_bytes, _ in checkpoints)
        # The drift term ages the minimum, so that a faster clock at the peer does not read as a growing queue.
        delay_s = peer_time_s - checkpoints[-1][1] * (1 + _MAX_CLOCK_DRIFT)
        self._min_delay_s = min(self._min_delay_s, delay_s)
        size_bytes = self.size_bytes
        queue_delay_s = delay_s - self._min_delay_s
        round_trip_s = max(self._get_time_s() - checkpoints[-1][1], TARGET_QUEUE_DELAY_S)
        gain = (TARGET_QUEUE_DELAY_S - queue_delay_s) / round_trip_s
        if gain < 0:
            # A busy event loop delays acknowledgements too, but then each covers much of the window.
            size_bytes = max(size_bytes + int(acknowledged_bytes * max(gain, -0.5)), 2 * acknowledged_bytes)
        elif gain > 0 and 2 * self.in_flight_bytes >= size_bytes:
            is_queue_empty = queue_delay_s < TARGET_QUEUE_DELAY_S / 2
            size_bytes += acknowledged_bytes if is_queue_empty else int(acknowledged_bytes * gain)
        self.size_bytes = min(max(size_bytes, MIN_WINDOW_SIZE_BYTES), MAX_WINDOW_SIZE_BYTES)
        self.in_flight_bytes -= acknowledged_bytes


class ProgressClock:
    """Runs while bulk chunks move at MIN_PROGRESS_BYTES_PER_S or more, and proportionally slower below that."""

    def __init__(self, get_time_s: Callable[[], float]) -> None:
        self.elapsed_s = 0.0
        self._get_time_s = get_time_s
        self._updated_at_s = get_time_s()

    def record_chunk(self, offset: int, size_bytes: int) -> None:
        now_s = self._get_time_s()
        credit_s = (size_bytes if offset else min(size_bytes, MIN_CHUNK_SIZE_BYTES)) / MIN_PROGRESS_BYTES_PER_S
        if not offset:  # The time before a first chunk may have been idle.
            self._updated_at_s = max(self._updated_at_s, now_s - credit_s)
        credit_s = min(credit_s, now_s - self._updated_at_s)
        self.elapsed_s += credit_s
        self._updated_at_s += credit_s
