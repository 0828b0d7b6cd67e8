"""Bandwidth limits."""

from typing import NamedTuple

from shardex.clock import get_monotonic_s

# Unused allowance accumulates for this long, which absorbs the event loop's scheduling delays.
_BURST_DURATION_S = 0.25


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
