"""The clock that times leases and deadlines."""

import sys
import time

# Linux's CLOCK_MONOTONIC stops during suspension, which would extend a lease. macOS's does not.
if sys.platform == "linux":
    _CLOCK_ID = time.CLOCK_BOOTTIME
else:
    _CLOCK_ID = time.CLOCK_MONOTONIC


def get_monotonic_s() -> float:
    """Return seconds on a monotonic clock that counts suspension."""
    return time.clock_gettime(_CLOCK_ID)
