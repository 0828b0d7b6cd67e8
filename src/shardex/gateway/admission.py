"""Admission control: under overload, refuse the excess at once so that the rest stays on time."""

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError

MIN_CONCURRENCY = 48
MAX_CONCURRENCY = 4096
# Above this, the limit stays within twice the running requests, so that a sudden overload cannot build a long queue.
BURST_CONCURRENCY = 192
MAX_QUEUEING_DELAY_S = 0.2
_WINDOW_S = 0.1
_MIN_WINDOW_STEP_COUNT = 16
_DECREASE_FACTOR = 0.95
_INCREASE_FACTOR = 1.1
_BASE_LATENCY_GROWTH = 1.001  # Per step, so that the estimate follows a chain that has become slower.
_TOKENS_PER_WEIGHT_PASS = 16


class AdmissionControl:
    """Limits the running requests. The limit falls while most steps queue, and rises otherwise."""

    def __init__(self) -> None:
        self.running_count = 0
        self.limit: float = BURST_CONCURRENCY
        self.mean_latency_s = 0.0  # Of recent steps.
        self._base_latencies_s: dict[str, float] = {}  # The fastest recent step, by manifest ID.
        self._window_end_s = 0.0
        self._step_count = 0
        self._delayed_count = 0

    def enter(self) -> None:
        if self.running_count >= self.limit:
            raise OverloadedError(f"the gateway is at its limit of {int(self.limit)} running requests")
        self.running_count += 1

    def leave(self) -> None:
        self.running_count -= 1

    def record_step(self, manifest_id: str, token_count: int, issued_at_s: float) -> None:
        now_s = get_monotonic_s()
        latency_s = now_s - issued_at_s
        base_s = min(latency_s, self._base_latencies_s.get(manifest_id, latency_s) * _BASE_LATENCY_GROWTH)
        self._base_latencies_s[manifest_id] = base_s
        self.mean_latency_s += 0.01 * (latency_s - self.mean_latency_s)
        self._step_count += 1
        self._delayed_count += latency_s > MAX_QUEUEING_DELAY_S + base_s * (2 + token_count / _TOKENS_PER_WEIGHT_PASS)
        if now_s >= self._window_end_s and self._step_count >= _MIN_WINDOW_STEP_COUNT:
            if 2 * self._delayed_count > self._step_count:
                self.limit = max(MIN_CONCURRENCY, _DECREASE_FACTOR * min(self.limit, self.running_count))
            else:
                ceiling = min(MAX_CONCURRENCY, max(BURST_CONCURRENCY, 2 * self.running_count))
                self.limit = min(ceiling, _INCREASE_FACTOR * self.limit)
            self._window_end_s = now_s + _WINDOW_S
            self._step_count = self._delayed_count = 0
