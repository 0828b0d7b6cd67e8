"""Fits `latency = delay + stretch x predicted computation` to recent prompts, by least squares. No I/O and no clock.

A wait for a core or a link adds a delay to a short prompt, and stretches a long one. As the samples age, the fit
returns to that of an idle chain, so no measurement closes a route for good.
"""

_HALF_LIFE_S = 1.5
# The idle chain counts as half a sample of the delay, and as one sample of the stretch with this much computation.
_IDLE_SAMPLE_COUNT = 0.5
_IDLE_COMPUTE_S = 0.05


class LatencyFit:
    def __init__(self) -> None:
        self.delay_s = 0.0
        self.stretch = 1.0
        self._sums = [0.0] * 5  # Of 1, x, x * x, y and x * y, where x is the computation and y the excess over it.

    def add_sample(self, compute_s: float, latency_s: float) -> None:
        excess_s = latency_s - compute_s
        terms = 1.0, compute_s, compute_s**2, excess_s, compute_s * excess_s
        self._sums = [total + term for total, term in zip(self._sums, terms, strict=True)]

    def update_fit(self, elapsed_s: float) -> None:
        factor = 0.5 ** (elapsed_s / _HALF_LIFE_S)
        self._sums = count, sum_x, sum_xx, sum_y, sum_xy = [factor * total for total in self._sums]
        count, sum_xx = count + _IDLE_SAMPLE_COUNT, sum_xx + _IDLE_COMPUTE_S**2
        slope = (count * sum_xy - sum_x * sum_y) / (count * sum_xx - sum_x**2)
        slope = max(0.0, min(slope, sum_xy / sum_xx))  # Neither term is negative.
        self.stretch, self.delay_s = 1 + slope, max(0.0, (sum_y - slope * sum_x) / count)
