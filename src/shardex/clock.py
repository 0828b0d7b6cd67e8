"""The clock that times leases and deadlines, and the ticks on which nodes call the store."""

import sys
import time
import zlib

# Linux's CLOCK_MONOTONIC stops during suspension, which would extend a lease. macOS's does not.
if sys.platform == "linux":
    _CLOCK_ID = time.CLOCK_BOOTTIME
else:
    _CLOCK_ID = time.CLOCK_MONOTONIC

_MIN_CLOCK_STEP_S = 1.0  # A smaller difference between two clocks' readings is jitter or slewing.


def get_monotonic_s() -> float:
    """Return seconds on a monotonic clock that counts suspension."""
    return time.clock_gettime(_CLOCK_ID)


class ClockStepDetector:
    def __init__(self) -> None:
        self._wall_offset_s = time.time() - get_monotonic_s()

    def measure_step_s(self) -> float:
        """Return by how much the wall clock was set forward since the previous call; negative if backward."""
        previous_offset_s, self._wall_offset_s = self._wall_offset_s, time.time() - get_monotonic_s()
        step_s = self._wall_offset_s - previous_offset_s
        return step_s if abs(step_s) >= _MIN_CLOCK_STEP_S else 0.0


class LeaseClock:
    """A monotonic clock that also advances by each forward step of the wall clock, up to `max_step_s`.

    A frozen virtual machine's monotonic clock omits the pause, which only the correction of its wall clock shows.
    """

    def __init__(self, max_step_s: float) -> None:
        self._max_step_s = max_step_s
        self._steps = ClockStepDetector()
        self._step_sum_s = 0.0

    def get_time_s(self) -> float:
        self._step_sum_s += min(max(0.0, self._steps.measure_step_s()), self._max_step_s)
        return get_monotonic_s() + self._step_sum_s


def get_tick_delay_s(interval_s: float, time_s: float) -> float:
    """Return the time from the Unix time `time_s` to the next multiple of `interval_s`.

    etcd handles calls that arrive together in one Raft round, for about 40% less CPU. A wrong clock only loses that
    gain; see journal/store-cost.md.
    """
    return interval_s - time_s % interval_s


def compute_phase(key: str) -> float:
    """Return a fraction of a period, in [0, 1), on which all nodes agree for `key`."""
    return zlib.crc32(key.encode()) / 2**32
