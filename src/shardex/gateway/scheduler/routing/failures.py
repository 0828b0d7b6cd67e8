"""Decides whether a member keeps failing its jobs, whatever it tells the coordinators. No I/O and no clock.

Placement then adds another holder. The member keeps its block and its jobs, so a wrong decision costs it nothing.
"""

import math

MIN_FAILURE_COUNT = 3
MIN_FAILURE_DURATION_S = 10.0
MIN_FULL_DURATION_S = 600.0  # An honest member may be full of other gateways' streams for minutes.
MIN_UNUSABLE_DURATION_S = 60.0  # By then an honest member has reported its fault, and is offline.
FAILURE_MEMORY_S = 300.0


class FailureHistory:
    """One member's failures since its last complete job at this gateway."""

    def __init__(self) -> None:
        self._count = 0
        self._failed_at_s = -math.inf
        self._lasting_at_s = math.inf  # A failure from then on shows a lasting fault.
        self._unusable_since_s = math.inf

    def record_failure(self, now_s: float, min_duration_s: float = MIN_FAILURE_DURATION_S) -> None:
        if now_s >= self._failed_at_s + FAILURE_MEMORY_S:
            self.clear_failures()
        self._count += 1
        self._failed_at_s, self._lasting_at_s = now_s, min(self._lasting_at_s, now_s + min_duration_s)

    def clear_failures(self) -> None:
        self._count, self._lasting_at_s = 0, math.inf

    def record_usability(self, is_usable: bool, now_s: float) -> None:
        """`is_usable` is False if the registry lists the member as a holder, but the gateway can give it no job."""
        self._unusable_since_s = math.inf if is_usable else min(self._unusable_since_s, now_s)

    def has_lasting_failures(self, since_s: float) -> bool:
        """Return whether the failures show a lasting fault, and the latest is after `since_s`."""
        is_lasting = self._count >= MIN_FAILURE_COUNT and self._failed_at_s >= self._lasting_at_s
        return is_lasting and self._failed_at_s > since_s

    def is_failing(self, now_s: float) -> bool:
        is_unusable = now_s >= self._unusable_since_s + MIN_UNUSABLE_DURATION_S
        return is_unusable or self.has_lasting_failures(now_s - FAILURE_MEMORY_S)
