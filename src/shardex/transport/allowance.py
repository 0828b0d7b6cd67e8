"""The rate limit on what an untrusted peer sends unasked."""

from shardex.clock import get_monotonic_s

MESSAGES_PER_S = 500
BURST_MESSAGE_COUNT = 5000
BYTES_PER_MESSAGE = 16384  # A larger message counts as several.


class MessageAllowance:
    """A token bucket that reads the clock only when it is empty."""

    __slots__ = ("_balance", "_refilled_at_s")

    def __init__(self) -> None:
        self._balance: float = BURST_MESSAGE_COUNT
        self._refilled_at_s = get_monotonic_s()

    def spend(self, size_bytes: int) -> bool:
        """Count one message, and return whether it is within the limit."""
        self._balance -= 1 + min(size_bytes // BYTES_PER_MESSAGE, BURST_MESSAGE_COUNT // 2)
        if self._balance < 0:
            now_s = get_monotonic_s()
            self._balance += min(BURST_MESSAGE_COUNT, (now_s - self._refilled_at_s) * MESSAGES_PER_S)
            self._refilled_at_s = now_s
        return self._balance >= 0
