"""The limits on what an untrusted peer sends unasked."""

from shardex.clock import get_monotonic_s

MESSAGES_PER_S = 500
BURST_MESSAGE_COUNT = 5000
BYTES_PER_MESSAGE = 16384  # A larger message counts as several.
MAX_INCOMPLETE_BYTES = 64 << 20  # One message of the largest size for each priority.
MAX_REVOKED_INCOMPLETE_BYTES = 1 << 20  # Of a convicted member or a revoked publisher.


class MessageAllowance:
    """A token bucket and a memory budget, shared by the connections of one peer."""

    __slots__ = ("_balance", "_refilled_at_s", "incomplete_bytes", "max_incomplete_bytes")

    def __init__(self) -> None:
        self.incomplete_bytes = 0  # Received, of messages whose last chunk has not arrived.
        self.max_incomplete_bytes = MAX_INCOMPLETE_BYTES
        self._balance: float = BURST_MESSAGE_COUNT
        self._refilled_at_s = get_monotonic_s()

    def spend(self, size_bytes: int) -> float:
        """Count one message. Return the seconds for which to stop reading; 0 within the limit."""
        now_s = get_monotonic_s()
        self._balance = min(BURST_MESSAGE_COUNT, self._balance + (now_s - self._refilled_at_s) * MESSAGES_PER_S)
        self._balance -= 1 + size_bytes // BYTES_PER_MESSAGE
        self._refilled_at_s = now_s
        return max(0.0, -self._balance / MESSAGES_PER_S)

    def get_refill_delay_s(self) -> float:
        """Return the seconds until the bucket is full; not positive if it is."""
        return self._refilled_at_s + (BURST_MESSAGE_COUNT - self._balance) / MESSAGES_PER_S - get_monotonic_s()
