"""Bounds the memory of all untrusted peers' incomplete messages.

Pausing a reader would let a few peers that never finish their messages stall all others. So the largest message moves
to a file instead, which delays nobody. A connection closes only if the files reach their limits, or the disk fails.
"""

import contextlib
from collections.abc import Callable
from pathlib import Path

from shardex.clock import get_monotonic_s
from shardex.transport.reassembly import Reassembly

MAX_MEMORY_BYTES = 32 << 20
MAX_FILE_BYTES = 1 << 30  # Of all files.
MAX_FILE_COUNT = 256


class IncompleteMessages:
    def __init__(self) -> None:
        self.directory: Path | None = None
        self._close_callbacks: dict[Reassembly, Callable[[str], None]] = {}
        self._memory_bytes = self._file_bytes = self._file_count = 0

    def add_message(self, message: Reassembly, close_connection: Callable[[str], None]) -> None:
        """`message` must not grow until `remove_message`, which `close_connection` must call."""
        self._close_callbacks[message] = close_connection
        self._update_totals(message, 1)
        if self._memory_bytes > MAX_MEMORY_BYTES:
            largest = max(self._close_callbacks, key=lambda each: len(each.content))
            self._update_totals(largest, -1)
            with contextlib.suppress(OSError):
                largest.spill_content(self.directory)
            self._update_totals(largest, 1)
        while (
            self._memory_bytes > MAX_MEMORY_BYTES
            or self._file_bytes > MAX_FILE_BYTES
            or self._file_count > MAX_FILE_COUNT
        ):
            self._close_costliest_connection()

    def remove_message(self, message: Reassembly) -> None:
        del self._close_callbacks[message]
        self._update_totals(message, -1)

    def _update_totals(self, message: Reassembly, sign: int) -> None:
        spilled_bytes = message.received_bytes - len(message.content)
        self._memory_bytes += sign * len(message.content)
        self._file_bytes += sign * spilled_bytes
        self._file_count += sign * bool(spilled_bytes)

    def _close_costliest_connection(self) -> None:
        """An honest peer's message completes within seconds, so the cost is the size times the age."""
        now_s = get_monotonic_s()
        costliest = max(self._close_callbacks, key=lambda each: each.received_bytes * (now_s - each.started_at_s))
        self._close_callbacks[costliest]("the peers' incomplete messages exceed their limit, and its own cost the most")
