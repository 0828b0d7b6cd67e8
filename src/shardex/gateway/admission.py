"""Admission control: under overload, refuse the excess at once so that the rest stays on time."""

import asyncio
import collections
import dataclasses
import math
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.gateway.request import GenerationRequest

MIN_CONCURRENCY = 48
MAX_CONCURRENCY = 4096
# Above this, the limit exceeds the running requests by at most their number or one second's admissions, whichever is
# larger. That holds the backlog of a failover, and keeps a sudden overload from building a longer queue.
BURST_CONCURRENCY = 192
MAX_QUEUEING_DELAY_S = 0.2
MAX_LOOP_DELAY_S = 0.075
# A queue absorbs bursts. Once this share of recent requests is refused, it only spreads the admitted ones over more
# members in smaller batches, so a shorter delay is enforced. See journal/overload.md.
OVERLOAD_REFUSAL_SHARE = 0.25
MAX_OVERLOAD_LOOP_DELAY_S = 0.02
BURST_DURATION_S = 0.4  # Congestion that ends sooner is a burst, and lowers no limit.
INTERVAL_S = 0.1
MAX_PREFILL_DELAY_S = 0.5
LONG_PROMPT_TOKEN_COUNT = 256
MAX_DELAYED_PROMPT_COUNT = 1  # A single one may be waiting for a failed member.
# Before this many output tokens, the time left over from the first token's deadline hides slow steps.
LONG_STREAM_TOKEN_COUNT = 8
MAX_STREAM_DELAY_S = 0.15
MAX_DELAYED_STREAM_STEP_SHARE = 0.25
_MIN_DELAYED_STREAM_STEP_COUNT = 16
_STEP_COUNT_DECAY_FACTOR = 0.7  # Per interval, as are the next four.
_LOOP_DELAY_WEIGHT = 0.3
_REQUEST_COUNT_DECAY_FACTOR = 0.9
_DECREASE_FACTOR = 0.92
_INCREASE_FACTOR = 1.06
_BASE_LATENCY_GROWTH = 1.0005  # Per step, so that the estimate follows a chain that has become slower.
_TOKENS_PER_WEIGHT_PASS = 16


@dataclasses.dataclass(slots=True)
class _ModelLoad:
    running_count: int = 0
    base_latency_s: float = math.inf  # The fastest recent step.
    stream_step_count: float = 0.0  # Recent steps of long streams.
    delayed_stream_step_count: float = 0.0

    @property
    def are_streams_delayed(self) -> bool:
        threshold = max(_MIN_DELAYED_STREAM_STEP_COUNT, MAX_DELAYED_STREAM_STEP_SHARE * self.stream_step_count)
        return self.delayed_stream_step_count > threshold


class AdmissionControl:
    """Limits the running requests. The limit falls while the chains or the gateway itself are congested.

    A popular model's members saturate while most other steps are fast. Its requests are refused separately, for as long
    as its streams are delayed.

    Members run decode steps first, so long prompts can queue while most steps are fast. They are refused separately,
    and only for the accounts and models whose long prompts are queueing.
    """

    def __init__(self) -> None:
        self.running_count = 0
        self.limit: float = BURST_CONCURRENCY
        self.mean_latency_s = 0.0  # Of recent steps.
        self.is_overloaded = False
        self._mean_loop_delay_s = 0.0
        self._admitted_count = self._refused_count = 0.0  # Of about the last second.
        self._models = collections.defaultdict[str, _ModelLoad](_ModelLoad)  # By manifest ID.
        self._step_count = 0
        self._delayed_count = 0
        self._congested_s = 0.0
        self._long_prompts: dict[str, tuple[GenerationRequest, float]] = {}  # Until the first token; by request ID.
        self._delayed_prompt_counts: collections.Counter[str] = collections.Counter()  # By account and manifest ID.

    @property
    def is_saturated(self) -> bool:
        """Whether CPU time is scarcer than latency, as it also is while the backlog of a failover lasts."""
        return self.is_overloaded or self._mean_loop_delay_s > MAX_OVERLOAD_LOOP_DELAY_S

    def require_capacity(self) -> None:
        if self.running_count >= self.limit:
            self._refused_count += 1
            raise OverloadedError(f"the gateway is at its limit of {int(self.limit)} running requests")

    def enter(self, request: GenerationRequest) -> None:
        self.require_capacity()
        model = self._models[request.manifest.manifest_id]
        if model.running_count >= MIN_CONCURRENCY and model.are_streams_delayed:
            raise OverloadedError(f"the {model.running_count} running requests of this model are delayed")
        if len(request.prompt_token_ids) >= LONG_PROMPT_TOKEN_COUNT:
            counts = self._delayed_prompt_counts
            if max(counts[request.account_id], counts[request.manifest.manifest_id]) > MAX_DELAYED_PROMPT_COUNT:
                raise OverloadedError(
                    f"prompts of {LONG_PROMPT_TOKEN_COUNT} tokens or more are queueing for this account or model"
                )
            self._long_prompts[request.request_id] = request, get_monotonic_s()
        self._admitted_count += 1
        self.running_count += 1
        model.running_count += 1

    def leave(self, request: GenerationRequest) -> None:
        self.running_count -= 1
        self._models[request.manifest.manifest_id].running_count -= 1
        self._long_prompts.pop(request.request_id, None)

    def record_step(self, request: GenerationRequest, token_count: int, latency_s: float, output_index: int) -> None:
        """Record a step over `token_count` positions that produced the request's token at `output_index`."""
        self._long_prompts.pop(request.request_id, None)
        model = self._models[request.manifest.manifest_id]
        model.base_latency_s = min(latency_s, model.base_latency_s * _BASE_LATENCY_GROWTH)
        delay_s = latency_s - _estimate_step_time_s(model.base_latency_s, token_count)
        self.mean_latency_s += 0.01 * (latency_s - self.mean_latency_s)
        self._step_count += 1
        self._delayed_count += delay_s > MAX_QUEUEING_DELAY_S
        if output_index >= LONG_STREAM_TOKEN_COUNT:
            model.stream_step_count += 1
            model.delayed_stream_step_count += delay_s > MAX_STREAM_DELAY_S

    async def run(self) -> NoReturn:
        while True:
            started_at_s = get_monotonic_s()
            await asyncio.sleep(INTERVAL_S)
            self.update_limit(get_monotonic_s() - started_at_s)
            self.count_delayed_prompts(get_monotonic_s())

    def count_delayed_prompts(self, now_s: float) -> None:
        self._delayed_prompt_counts.clear()
        for request, entered_at_s in self._long_prompts.values():
            base_s = self._models[request.manifest.manifest_id].base_latency_s
            prefill_s = _estimate_step_time_s(base_s, len(request.prompt_token_ids))
            if now_s - entered_at_s > MAX_PREFILL_DELAY_S + prefill_s:
                self._delayed_prompt_counts.update((request.account_id, request.manifest.manifest_id))

    def update_limit(self, elapsed_s: float) -> None:
        """End an interval that took `elapsed_s`; the excess over INTERVAL_S is the delay of the event loop."""
        self._admitted_count *= _REQUEST_COUNT_DECAY_FACTOR
        self._refused_count *= _REQUEST_COUNT_DECAY_FACTOR
        request_count = self._admitted_count + self._refused_count
        self.is_overloaded = self._refused_count > max(1, OVERLOAD_REFUSAL_SHARE * request_count)
        self._mean_loop_delay_s += _LOOP_DELAY_WEIGHT * (elapsed_s - INTERVAL_S - self._mean_loop_delay_s)
        max_delay_s = MAX_OVERLOAD_LOOP_DELAY_S if self.is_overloaded else MAX_LOOP_DELAY_S
        is_congested = elapsed_s > INTERVAL_S + max_delay_s or 2 * self._delayed_count > self._step_count
        self._step_count = self._delayed_count = 0
        for model in self._models.values():
            model.stream_step_count *= _STEP_COUNT_DECAY_FACTOR
            model.delayed_stream_step_count *= _STEP_COUNT_DECAY_FACTOR
        if is_congested:
            self._congested_s = min(BURST_DURATION_S, self._congested_s + elapsed_s)
            if self._congested_s == BURST_DURATION_S and self.running_count >= MIN_CONCURRENCY:
                self.limit = max(MIN_CONCURRENCY, self.limit * _DECREASE_FACTOR ** (min(elapsed_s, 0.5) / INTERVAL_S))
        else:
            self._congested_s = max(0.0, self._congested_s - elapsed_s)
            headroom_count = max(self.running_count, self._admitted_count)
            ceiling = min(MAX_CONCURRENCY, max(BURST_CONCURRENCY, self.running_count + headroom_count))
            self.limit = min(ceiling, _INCREASE_FACTOR * self.limit)


def _estimate_step_time_s(base_latency_s: float, token_count: int) -> float:
    return base_latency_s * (1 + token_count / _TOKENS_PER_WEIGHT_PASS)
