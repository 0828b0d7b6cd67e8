"""Detects pauses of this process, and lets the requests that queued during one wait instead of being refused."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError

MIN_PAUSE_S = 1.0
MAX_RECOVERY_S = 5.0  # A recovery lasts as long as its pause, up to this.
_RETRY_INTERVAL_S = 0.02


class PauseRecovery:
    """A paused gateway's sockets collect requests. They arrive at once when it resumes, which is no lasting load."""

    def __init__(self, handle_pause: Callable[[float], None]) -> None:
        self._resumed_at_s = -math.inf
        self._handle_pause = handle_pause  # Receives the duration.
        self._recovered_at_s = -math.inf
        self._active_at_s, self._cpu_time_s = math.inf, 0.0  # At the last call of `record_activity`.
        self._queue = asyncio.Lock()

    def record_activity(self) -> None:
        """Call this several times per MIN_PAUSE_S. Computation that blocks the event loop is load, and not a pause."""
        now_s, cpu_time_s = get_monotonic_s(), time.process_time()
        pause_s = (now_s - self._active_at_s) - (cpu_time_s - self._cpu_time_s)
        self._active_at_s, self._cpu_time_s = now_s, cpu_time_s
        if pause_s > MIN_PAUSE_S:
            self._resumed_at_s = now_s
            self._recovered_at_s = max(self._recovered_at_s, now_s + min(pause_s, MAX_RECOVERY_S))
            self._handle_pause(pause_s)

    def has_paused_within(self, duration_s: float) -> bool:
        """Return whether the last `duration_s` began before the end of a pause."""
        self._detect_pause()
        return get_monotonic_s() - duration_s < self._resumed_at_s - MIN_PAUSE_S / 2

    def get_remaining_s(self) -> float:
        """Return how much longer a request may wait instead of being refused."""
        self._detect_pause()
        return max(0.0, self._recovered_at_s - get_monotonic_s())

    async def wait_for_admission(self, admit_request: Callable[[], None]) -> None:
        """Call `admit_request`. During a recovery, repeat it in order of arrival while it raises OverloadedError."""
        if self.get_remaining_s():
            with contextlib.suppress(OverloadedError):
                return admit_request()
            async with self._queue:
                while self.get_remaining_s():
                    with contextlib.suppress(OverloadedError):
                        return admit_request()
                    await asyncio.sleep(_RETRY_INTERVAL_S)
        return admit_request()

    def _detect_pause(self) -> None:
        """After a pause, a socket's event may precede the periodic call of `record_activity`."""
        if get_monotonic_s() - self._active_at_s > MIN_PAUSE_S:
            self.record_activity()
