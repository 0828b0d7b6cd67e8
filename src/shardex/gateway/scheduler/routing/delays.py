"""How much later than the network's round trip a member answers pings. No I/O and no clock.

A busy machine answers most pings at once and a few much later. A stream waits for all of them, so the mean counts.
"""

import collections
import math

MIN_SAMPLE_COUNT = 5
_MAX_SAMPLE_COUNT = 12
_MEMORY_S = 5.0


class PingDelays:
    def __init__(self) -> None:
        self.sampled_at_s = -math.inf
        self._samples_s = collections.deque[float](maxlen=_MAX_SAMPLE_COUNT)

    def add_sample(self, delay_s: float, now_s: float) -> None:
        if now_s - delay_s > self.sampled_at_s + _MEMORY_S:
            self._samples_s.clear()
        self._samples_s.append(delay_s)
        self.sampled_at_s = now_s

    def get_mean_s(self, now_s: float) -> float | None:
        """Return None without enough recent samples. The largest is left out, since one stall says nothing."""
        if len(self._samples_s) < MIN_SAMPLE_COUNT or now_s > self.sampled_at_s + _MEMORY_S:
            return None
        return (sum(self._samples_s) - max(self._samples_s)) / (len(self._samples_s) - 1)
