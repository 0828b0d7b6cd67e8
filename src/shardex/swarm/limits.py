"""Limits on bandwidth, and on the chunks in flight."""

from typing import NamedTuple

from shardex.clock import get_monotonic_s
from shardex.swarm.messages import MAX_WINDOW_COUNT

GUARANTEED_WINDOW_COUNT = 2
SHARED_WINDOW_COUNT = 16
# Chunks per call to a worker. Each call wakes two threads with cold CPU caches, which costs more than hashing a chunk.
MAX_BATCH_CHUNK_COUNT = MAX_WINDOW_COUNT // 2
# Unused allowance accumulates for this long, which absorbs the event loop's scheduling delays.
_BURST_DURATION_S = 0.25


def is_window_open(link_chunk_count: int, node_chunk_count: int) -> bool:
    """Return whether a link may have one more chunk in flight.

    Every link may have a few, so stalled peers cannot block the others; more only while the node has few in all.
    """
    limit = MAX_WINDOW_COUNT if node_chunk_count < SHARED_WINDOW_COUNT else GUARANTEED_WINDOW_COUNT
    return link_chunk_count < limit


class TransferLimits(NamedTuple):
    """Chunk bytes per second over all peers. None means no limit."""

    upload_bytes_per_s: int | None = None
    download_bytes_per_s: int | None = None


class RateLimiter:
    """A token bucket that may be overdrawn by one operation."""

    def __init__(self, rate_per_s: float | None, burst_duration_s: float = _BURST_DURATION_S) -> None:
        self._cost_s = 1 / rate_per_s if rate_per_s else 0.0
        self._burst_duration_s = burst_duration_s
        self._available_at_s = 0.0

    def get_delay_s(self) -> float:
        """Return how long the next operation must wait."""
        return max(0.0, self._available_at_s - get_monotonic_s())

    def discard_allowance(self) -> None:
        self._available_at_s = max(self._available_at_s, get_monotonic_s())

    def charge(self, amount: int) -> None:
        """Consume `amount` tokens. A negative `amount` is a refund."""
        earliest_s = get_monotonic_s() - self._burst_duration_s
        self._available_at_s = max(self._available_at_s, earliest_s) + amount * self._cost_s
