"""The time by which credit ages. No wrong wall clock may make a job look SETTLEMENT_AGE_S old before it is.

A forward step of the wall clock, and a time without any settler, cannot be told apart after a reboot. So this clock
advances only by time that a monotonic clock has measured, and never passes the wall clock. It makes up its lag once
every job from before the lag is old enough by measured time too.

For example, the wall clock jumps by a week at noon. Until the next noon, this clock is a week behind it. Jobs from
before the jump age as if there had been none, and later ones are younger than SETTLEMENT_AGE_S anyway.
"""

import math

from msgspec import Struct

from shardex.ledger.accounts import SETTLEMENT_AGE_S

_MIN_LAG_S = 1.0  # A smaller one is jitter, which must not postpone the end of a later lag.


class AgingClock(Struct, frozen=True, array_like=True):
    time_s: float = math.inf  # Unix time. A new clock starts from the wall clock.
    target_time_s: float = math.inf  # It advances like `time_s`, and replaces that after `remaining_s`.
    remaining_s: float = 0.0
    monotonic_s: float = 0.0  # Of the latest update, on the machine of its settler.

    def advance_time(self, wall_time_s: float, monotonic_s: float) -> "AgingClock":
        """After a reboot, the difference of two monotonic times is less than the elapsed time, which is safe."""
        elapsed_s = max(0.0, monotonic_s - self.monotonic_s)
        time_s, target_time_s = (min(each + elapsed_s, wall_time_s) for each in (self.time_s, self.target_time_s))
        if (remaining_s := self.remaining_s - elapsed_s) <= 0:
            time_s = target_time_s
        if target_time_s - time_s < _MIN_LAG_S:
            target_time_s, remaining_s = wall_time_s, SETTLEMENT_AGE_S
        return AgingClock(time_s, target_time_s, remaining_s, monotonic_s)
