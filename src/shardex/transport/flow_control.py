"""The limit on unacknowledged bytes, and the clock of transfer progress.

TCP alone fills the socket buffers and the router's queue, which hold seconds of data on a home link. No priority
applies there, so the sender keeps its backlog to itself. See journal/message-priorities.md.
"""

import collections
import math
import statistics
from collections.abc import Callable, Iterable
from typing import NamedTuple

from shardex.errors import ProtocolError

MIN_CHECKPOINT_INTERVAL_BYTES = 16 << 10
MIN_WINDOW_SIZE_BYTES = 48 << 10
MAX_WINDOW_SIZE_BYTES = 8 << 20
MAX_UNFILLED_WINDOW_SIZE_BYTES = 256 << 10  # A window grows beyond this only while it is full.
TARGET_QUEUE_DELAY_S = 0.04
_CLOCK_RESOLUTION_S = 0.001
MAX_CLOCK_DRIFT = 2e-4
_DELAY_SAMPLE_INTERVAL_S = 10.0  # The minimum delay needs checkpoints that do not queue behind half a window.
MIN_CHUNK_SIZE_BYTES = 16 << 10
MAX_CHUNK_SIZE_BYTES = 256 << 10
MIN_PROGRESS_BYTES_PER_S = 32 << 10  # One of 19 connections that share 5 Mbit/s.


class _SentCheckpoint(NamedTuple):
    size_bytes: int  # Since the previous one. They may have been sent over a long time.
    frame_size_bytes: int  # Of the last frame alone.
    sent_at_s: float


class SendWindow:
    """Grows while it limits the sender, until the one-way delay exceeds its minimum by TARGET_QUEUE_DELAY_S."""

    def __init__(self, get_time_s: Callable[[], float]) -> None:
        self.size_bytes = MIN_WINDOW_SIZE_BYTES
        self.in_flight_bytes = 0
        self._get_time_s = get_time_s
        self._checkpoints: collections.deque[_SentCheckpoint] = collections.deque()
        self._bytes_since_checkpoint = 0
        self._sampled_at_s = -math.inf
        self._min_delay_s = math.inf  # Includes the offset between the two clocks, like every sample.

    def inherit_size(self, windows: Iterable["SendWindow"]) -> None:
        """Start from the typical size of the `windows` that have been used, unless this one has."""
        if self._sampled_at_s == -math.inf:
            sizes_bytes = [each.size_bytes for each in windows if each._sampled_at_s > -math.inf]
            typical_bytes = statistics.median_high(sizes_bytes or [MIN_WINDOW_SIZE_BYTES])
            self.size_bytes = min(typical_bytes, MAX_UNFILLED_WINDOW_SIZE_BYTES)

    def record_frame(self, size_bytes: int) -> bool:
        """Return whether a checkpoint must follow. Each acknowledgement wakes this process, so they are rare."""
        self.in_flight_bytes += size_bytes
        self._bytes_since_checkpoint += size_bytes
        if self._bytes_since_checkpoint < MIN_CHECKPOINT_INTERVAL_BYTES:
            return False
        now_s = self._get_time_s()
        if 2 * self.in_flight_bytes < self.size_bytes and now_s < self._sampled_at_s + _DELAY_SAMPLE_INTERVAL_S:
            return False
        self._checkpoints.append(_SentCheckpoint(self._bytes_since_checkpoint, size_bytes, now_s))
        self._bytes_since_checkpoint, self._sampled_at_s = 0, now_s
        return True

    def acknowledge_checkpoints(self, checkpoint_count: int, peer_time_s: float) -> None:
        if checkpoint_count > len(self._checkpoints):
            raise ProtocolError(f"checkpoint_count={checkpoint_count} exceeds the {len(self._checkpoints)} in flight")
        checkpoints = [self._checkpoints.popleft() for _ in range(checkpoint_count)]
        timed_bytes = sum(
            min(each.size_bytes, each.frame_size_bytes + MIN_CHECKPOINT_INTERVAL_BYTES) for each in checkpoints
        )
        _, frame_size_bytes, sent_at_s = checkpoints[-1]
        # The drift term ages the minimum, so that a faster clock at the peer does not read as a growing queue.
        delay_s = peer_time_s - sent_at_s * (1 + MAX_CLOCK_DRIFT)
        self._min_delay_s = min(self._min_delay_s, delay_s)
        size_bytes = self.size_bytes
        queue_delay_s, round_trip_s = delay_s - self._min_delay_s, self._get_time_s() - sent_at_s
        gain = (TARGET_QUEUE_DELAY_S - queue_delay_s) / max(round_trip_s, TARGET_QUEUE_DELAY_S)
        if gain < 0:
            # A busy event loop delays acknowledgements too, but then each covers much of the window.
            size_bytes = max(size_bytes + int(timed_bytes * max(gain, -0.5)), 2 * timed_bytes)
        else:
            is_queue_empty = queue_delay_s < TARGET_QUEUE_DELAY_S / 2
            size_bytes += timed_bytes if is_queue_empty else int(timed_bytes * gain)
        if self.in_flight_bytes < self.size_bytes:  # Only the last frame then shows the link's rate.
            proven_bytes = int(frame_size_bytes * TARGET_QUEUE_DELAY_S / (round_trip_s + _CLOCK_RESOLUTION_S))
            size_bytes = min(size_bytes, max(self.size_bytes, min(proven_bytes, MAX_UNFILLED_WINDOW_SIZE_BYTES)))
        self.size_bytes = min(max(size_bytes, MIN_WINDOW_SIZE_BYTES), MAX_WINDOW_SIZE_BYTES)
        self.in_flight_bytes -= sum(each.size_bytes for each in checkpoints)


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
