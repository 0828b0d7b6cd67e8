"""Admission control: under overload, refuse the excess at once so that the rest stays on time."""

import asyncio
import collections
import math
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.gateway.request import GenerationRequest

MIN_CONCURRENCY = 48
MAX_CONCURRENCY = 4096
# Above this, the limit stays within twice the running requests, so that a sudden overload cannot build a long queue.
BURST_CONCURRENCY = 192
MAX_QUEUEING_DELAY_S = 0.2
MAX_LOOP_DELAY_S = 0.075
BURST_DURATION_S = 0.4  # Congestion that ends sooner is a burst, and lowers no limit.
INTERVAL_S = 0.1
MAX_PREFILL_DELAY_S = 0.5
LONG_PROMPT_TOKEN_COUNT = 256
MAX_DELAYED_PROMPT_COUNT = 1  # A single one may be waiting for a failed member.
_DECREASE_FACTOR = 0.92  # Per interval, as is the next.
_INCREASE_FACTOR = 1.06
_BASE_LATENCY_GROWTH = 1.0005  # Per step, so that the estimate follows a chain that has become slower.
_TOKENS_PER_WEIGHT_PASS = 16


class AdmissionControl:
    """Limits the running requests. The limit falls while the chains or the gateway itself are congested.

    Members run decode steps first, so long prompts can queue while most steps are fast. They are refused separately,
    and only for the accounts and models whose long prompts are queueing.
    """

    def __init__(self) -> None:
        self.running_count = 0
        self.limit: float = BURST_CONCURRENCY
        self.mean_latency_s = 0.0  # Of recent steps.
        self._base_latencies_s: dict[str, float] = {}  # The fastest recent step, by manifest ID.
        self._step_count = 0
        self._delayed_count = 0
        self._congested_s = 0.0
        self._long_prompts: dict[str, tuple[GenerationRequest, float]] = {}  # Until the first token; by request ID.
        self._delayed_prompt_counts: collections.Counter[str] = collections.Counter()  # By account and manifest ID.

    def require_capacity(self) -> None:
        if self.running_count >= self.limit:
            raise OverloadedError(f"the gateway is at its limit of {int(self.limit)} running requests")

    def enter(self, request: GenerationRequest) -> None:
        self.require_capacity()
        if len(request.prompt_token_ids) >= LONG_PROMPT_TOKEN_COUNT:
            counts = self._delayed_prompt_counts
            if max(counts[request.account_id], counts[request.manifest.manifest_id]) > MAX_DELAYED_PROMPT_COUNT:
                raise OverloadedError(
                    f"prompts of {LONG_PROMPT_TOKEN_COUNT} tokens or more are queueing for this account or model"
                )
            self._long_prompts[request.request_id] = request, get_monotonic_s()
        self.running_count += 1

    def leave(self, request: GenerationRequest) -> None:
        self.running_count -= 1
        self._long_prompts.pop(request.request_id, None)

    def record_step(self, request: GenerationRequest, token_count: int, latency_s: float) -> None:
        self._long_prompts.pop(request.request_id, None)
        manifest_id = request.manifest.manifest_id
        base_s = min(latency_s, self._base_latencies_s.get(manifest_id, latency_s) * _BASE_LATENCY_GROWTH)
        self._base_latencies_s[manifest_id] = base_s
        self.mean_latency_s += 0.01 * (latency_s - self.mean_latency_s)
        self._step_count += 1
        self._delayed_count += latency_s > MAX_QUEUEING_DELAY_S + _estimate_step_time_s(base_s, token_count)

    async def run(self) -> NoReturn:
        while True:
            started_at_s = get_monotonic_s()
            await asyncio.sleep(INTERVAL_S)
            self.update_limit(get_monotonic_s() - started_at_s)
            self.count_delayed_prompts(get_monotonic_s())

    def count_delayed_prompts(self, now_s: float) -> None:
        self._delayed_prompt_counts.clear()
        for request, entered_at_s in self._long_prompts.values():
            base_s = self._base_latencies_s.get(request.manifest.manifest_id, math.inf)
            prefill_s = _estimate_step_time_s(base_s, len(request.prompt_token_ids))
            if now_s - entered_at_s > MAX_PREFILL_DELAY_S + prefill_s:
                self._delayed_prompt_counts.update((request.account_id, request.manifest.manifest_id))

    def update_limit(self, elapsed_s: float) -> None:
        """End an interval that took `elapsed_s`; the excess over INTERVAL_S is the delay of the event loop."""
        is_congested = elapsed_s > INTERVAL_S + MAX_LOOP_DELAY_S or 2 * self._delayed_count > self._step_count
        self._step_count = self._delayed_count = 0
        if is_congested:
            self._congested_s = min(BURST_DURATION_S, self._congested_s + elapsed_s)
            if self._congested_s == BURST_DURATION_S and self.running_count >= MIN_CONCURRENCY:
                self.limit = max(MIN_CONCURRENCY, self.limit * _DECREASE_FACTOR ** (min(elapsed_s, 0.5) / INTERVAL_S))
        else:
            self._congested_s = max(0.0, self._congested_s - elapsed_s)
            ceiling = min(MAX_CONCURRENCY, max(BURST_CONCURRENCY, 2 * self.running_count))
            self.limit = min(ceiling, _INCREASE_FACTOR * self.limit)


def _estimate_step_time_s(base_latency_s: float, token_count: int) -> float:
    return base_latency_s * (1 + token_count / _TOKENS_PER_WEIGHT_PASS)
