"""Admission control: under overload, refuse the excess at once so that the rest stays on time."""

import asyncio
import math
from collections.abc import Iterable
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError

# Congestion refuses nothing below both of these: so little load is unlikely to be its cause.
LIGHT_LOAD_REQUEST_COUNT = 48
LIGHT_LOAD_TOKEN_COUNT = 8192
MIN_CONCURRENCY = 4
MAX_CONCURRENCY = 4096
# Above this, the limit stays within twice the running requests, so that a sudden overload cannot build a long queue.
BURST_CONCURRENCY = 192
MAX_QUEUEING_DELAY_S = 0.2
MAX_PREFILL_DELAY_S = 0.5
MAX_LOOP_DELAY_S = 0.075
MAX_DELAYED_TOKEN_COUNT = 2048
BURST_DURATION_S = 0.4  # Congestion that ends sooner is a burst, and lowers no limit.
INTERVAL_S = 0.1
_DECREASE_FACTOR = 0.92  # Per interval, as is the next.
_INCREASE_FACTOR = 1.06
_BASE_LATENCY_GROWTH = 1.0005  # Per step, so that the estimate follows a chain that has become slower.
_TOKENS_PER_WEIGHT_PASS = 16


class AdmissionControl:
    """Limits the running requests. The limit falls while the chains or the gateway itself are congested."""

    def __init__(self) -> None:
        self.running_count = 0
        self._prompt_token_count = 0  # Of the running requests.
        self.limit: float = BURST_CONCURRENCY
        self.mean_latency_s = 0.0  # Of recent steps.
        self._base_latencies_s: dict[str, float] = {}  # The fastest recent step, by manifest ID.
        self._step_count = 0
        self._delayed_count = 0
        self._is_prefill_delayed = False
        self._congested_s = 0.0

    def enter(self, prompt_token_count: int) -> None:
        if self.running_count >= self.limit:
            raise OverloadedError(f"the gateway is at its limit of {int(self.limit)} running requests")
        self.running_count += 1
        self._prompt_token_count += prompt_token_count

    def leave(self, prompt_token_count: int) -> None:
        self.running_count -= 1
        self._prompt_token_count -= prompt_token_count

    def record_step(self, manifest_id: str, token_count: int, latency_s: float) -> None:
        base_s = min(latency_s, self._base_latencies_s.get(manifest_id, latency_s) * _BASE_LATENCY_GROWTH)
        self._base_latencies_s[manifest_id] = base_s
        self.mean_latency_s += 0.01 * (latency_s - self.mean_latency_s)
        self._step_count += 1
        self._delayed_count += latency_s > MAX_QUEUEING_DELAY_S + _estimate_step_time_s(base_s, token_count)

    def record_waiting_prompts(self, prompts: Iterable[tuple[str, int, float]]) -> None:
        """Take the manifest ID, token count and waiting time of each prompt that has no first token yet.

        Members run decode steps first, so long prompts can queue without limit while most steps are fast.
        """
        delayed_token_counts = []
        for manifest_id, token_count, waited_s in prompts:
            base_s = self._base_latencies_s.get(manifest_id, math.inf)
            if waited_s > MAX_PREFILL_DELAY_S + _estimate_step_time_s(base_s, token_count):
                delayed_token_counts.append(token_count)
        self._is_prefill_delayed = len(delayed_token_counts) > 1 and sum(delayed_token_counts) > MAX_DELAYED_TOKEN_COUNT

    async def run(self) -> NoReturn:
        while True:
            started_at_s = get_monotonic_s()
            await asyncio.sleep(INTERVAL_S)
            self.update_limit(get_monotonic_s() - started_at_s)

    def update_limit(self, elapsed_s: float) -> None:
        """End an interval that took `elapsed_s`; the excess over INTERVAL_S is the delay of the event loop."""
        is_congested = elapsed_s > INTERVAL_S + MAX_LOOP_DELAY_S or 2 * self._delayed_count > self._step_count
        self._step_count = self._delayed_count = 0
        if is_congested or self._is_prefill_delayed:
            self._congested_s = min(BURST_DURATION_S, self._congested_s + elapsed_s)
            min_limit = self._compute_min_limit()
            if self._congested_s == BURST_DURATION_S and self.running_count >= min_limit:
                if self._is_prefill_delayed:  # Requests with long prompts may be far fewer than the limit.
                    self.limit = min(self.limit, self.running_count)
                self.limit = max(min_limit, self.limit * _DECREASE_FACTOR ** (min(elapsed_s, 0.5) / INTERVAL_S))
        else:
            self._congested_s = max(0.0, self._congested_s - elapsed_s)
            ceiling = min(MAX_CONCURRENCY, max(BURST_CONCURRENCY, 2 * self.running_count))
            self.limit = min(ceiling, _INCREASE_FACTOR * self.limit)

    def _compute_min_limit(self) -> float:
        request_count = LIGHT_LOAD_TOKEN_COUNT * self.running_count / max(1, self._prompt_token_count)
        return max(MIN_CONCURRENCY, min(LIGHT_LOAD_REQUEST_COUNT, request_count))


def _estimate_step_time_s(base_latency_s: float, token_count: int) -> float:
    return base_latency_s * (1 + token_count / _TOKENS_PER_WEIGHT_PASS)
