"""Admits a request if the gateway has room for it, and its model's schedule has time for it."""

import asyncio
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.gateway.admission.schedule import LONG_STREAM_TOKEN_COUNT, Deadlines, ModelSchedule, Reservation
from shardex.gateway.committed import Model
from shardex.gateway.request import GenerationRequest

MIN_CONCURRENCY = 48
MAX_CONCURRENCY = 4096
# Above this, the limit exceeds the running requests by at most their number or one second's admissions, whichever is
# larger. That holds the backlog of a failover, and keeps a sudden overload from building a longer queue.
BURST_CONCURRENCY = 192
MAX_LOOP_DELAY_S = 0.075
# A queue absorbs bursts. Once this share of recent requests is refused, it only spreads the admitted ones over more
# members in smaller batches, so a shorter delay is enforced. See journal/overload.md.
OVERLOAD_REFUSAL_SHARE = 0.25
MAX_OVERLOAD_LOOP_DELAY_S = 0.02
BURST_DURATION_S = 0.4  # Congestion that ends sooner is a burst, and lowers no limit.
INTERVAL_S = 0.1
# Models that share cores slow one another down, which no single schedule foresees. So above these counts, the gateway
# runs only as many streams as its recent rate of tokens keeps on time.
MIN_LIMITED_STREAM_COUNT = 48
MIN_LIMITED_MODEL_COUNT = 4
MAX_TOKEN_INTERVAL_SHARE = 0.9
# Likewise it holds only as many long prompts as got their first token in this share of the timeout, once they queue.
MAX_PROMPT_QUEUE_SHARE = 0.4
MIN_LIMITED_PROMPT_COUNT = 10
LONG_PROMPT_TOKEN_COUNT = 256
MIN_PROMPT_QUEUEING_S = 0.3
_LOOP_DELAY_WEIGHT = 0.3  # Per interval, as are the next four.
_CAPACITY_WEIGHT = 0.07
_REQUEST_COUNT_DECAY_FACTOR = 0.9
_DECREASE_FACTOR = 0.92
_INCREASE_FACTOR = 1.06
_LATENCY_WEIGHT = 0.01  # Per step.


class AdmissionControl:
    """The limit on running requests falls while the gateway's event loop, or most steps of all models, are delayed."""

    def __init__(self, deadlines: Deadlines) -> None:
        self.deadlines = deadlines
        self.limit: float = BURST_CONCURRENCY
        self.mean_latency_s = 0.0  # Of recent decode steps.
        self.is_overloaded = False
        self._mean_loop_delay_s = 0.0
        self._admitted_count = self._refused_count = 0.0  # Of about the last second.
        self._schedules: dict[str, ModelSchedule] = {}  # By manifest ID.
        self._reservations: dict[str, Reservation] = {}  # By request ID.
        self._long_prompts: dict[Reservation, None] = {}  # With the default timeout, until the first token; ordered.
        self._prompts_per_s = 0.0
        self._served_prompt_count = 0
        self._stream_capacity = 0.0
        self._token_time_s = 0.0  # The sum of the time allowed for each token that streams received in this interval.
        self._step_count = 0
        self._delayed_count = 0
        self._congested_s = 0.0

    @property
    def running_count(self) -> int:
        return len(self._reservations)

    @property
    def is_saturated(self) -> bool:
        """Whether CPU time is scarcer than latency, as it also is while the backlog of a failover lasts."""
        return self.is_overloaded or self._mean_loop_delay_s > MAX_OVERLOAD_LOOP_DELAY_S

    def require_capacity(self) -> None:
        if self.running_count >= self.limit:
            self._refused_count += 1
            raise OverloadedError(f"the gateway is at its limit of {int(self.limit)} running requests")

    def admit_request(
        self, request: GenerationRequest, model: Model, gateways_per_chain: float, cached_token_count: int = 0
    ) -> None:
        """Reserve the request's compute time until `release_request`, or raise OverloadedError."""
        self.require_capacity()
        if request.max_tokens > LONG_STREAM_TOKEN_COUNT:
            self._require_stream_capacity()
        if is_long := len(request.prompt_token_ids) - cached_token_count >= LONG_PROMPT_TOKEN_COUNT:
            self._require_prompt_capacity()
        self._reservations[request.request_id] = reservation = self.get_schedule(model).reserve_request(
            request.account_id,
            len(request.prompt_token_ids),
            request.max_tokens,
            gateways_per_chain,
            get_monotonic_s(),
            cached_token_count,
        )
        if is_long and reservation.timeout_s == self.deadlines.first_token_s:
            self._long_prompts[reservation] = None
        self._admitted_count += 1

    def _require_prompt_capacity(self) -> None:
        prompts = self._long_prompts
        limit = max(
            MIN_LIMITED_PROMPT_COUNT, self._prompts_per_s * MAX_PROMPT_QUEUE_SHARE * self.deadlines.first_token_s
        )
        if len(prompts) >= limit and len({prompt.schedule for prompt in prompts}) >= MIN_LIMITED_MODEL_COUNT:
            second_prompt = list(prompts)[1]  # A single one may await a failover.
            if get_monotonic_s() - second_prompt.admitted_at_s > MIN_PROMPT_QUEUEING_S:
                raise OverloadedError(
                    f"{len(prompts)} prompts of {LONG_PROMPT_TOKEN_COUNT} tokens or more are queueing"
                )

    def _require_stream_capacity(self) -> None:
        limit = max(MIN_LIMITED_STREAM_COUNT, self._stream_capacity)
        if self.running_count >= limit:
            counts = [schedule.stream_count for schedule in self._schedules.values() if schedule.stream_count]
            if sum(counts) >= limit and len(counts) >= MIN_LIMITED_MODEL_COUNT:
                raise OverloadedError(f"the gateway's recent rate of tokens keeps only {int(limit)} streams on time")

    def release_request(self, request: GenerationRequest) -> None:
        reservation = self._reservations.pop(request.request_id)
        self._long_prompts.pop(reservation, None)
        reservation.schedule.release_request(reservation)

    def get_schedule(self, model: Model) -> ModelSchedule:
        manifest_id = model.manifest.manifest_id
        if manifest_id not in self._schedules:
            self._schedules[manifest_id] = ModelSchedule(model.layout, self.deadlines)
        return self._schedules[manifest_id]

    def get_reservation(self, request: GenerationRequest) -> Reservation:
        return self._reservations[request.request_id]

    def record_token(
        self, request: GenerationRequest, is_after_prompt: bool, latency_s: float, batch_interval_s: float
    ) -> None:
        """Record the time from a step to its token. The first member may have waited for `batch_interval_s`."""
        reservation = self._reservations[request.request_id]
        schedule = reservation.schedule
        if reservation.step_cost:
            self._token_time_s += MAX_TOKEN_INTERVAL_SHARE * schedule.get_max_latency_s()
        if is_after_prompt:
            if reservation in self._long_prompts:
                del self._long_prompts[reservation]
                self._served_prompt_count += 1
            schedule.record_first_token(reservation, latency_s, get_monotonic_s(), batch_interval_s)
            return
        schedule.record_step(latency_s, batch_interval_s)
        self.mean_latency_s += _LATENCY_WEIGHT * (latency_s - self.mean_latency_s)
        self._step_count += 1
        self._delayed_count += latency_s > self.deadlines.token_interval_s + 2 * schedule.base_latency_s

    async def run(self) -> NoReturn:
        while True:
            started_at_s = get_monotonic_s()
            await asyncio.sleep(INTERVAL_S)
            self.update_limit(get_monotonic_s() - started_at_s)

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
        self._stream_capacity += _CAPACITY_WEIGHT * (self._token_time_s / elapsed_s - self._stream_capacity)
        self._prompts_per_s += _CAPACITY_WEIGHT * (self._served_prompt_count / elapsed_s - self._prompts_per_s)
        self._token_time_s, self._served_prompt_count = 0.0, 0
        if is_congested:
            self._congested_s = min(BURST_DURATION_S, self._congested_s + elapsed_s)
            if self._congested_s == BURST_DURATION_S and self.running_count >= MIN_CONCURRENCY:
                self.limit = max(MIN_CONCURRENCY, self.limit * _DECREASE_FACTOR ** (min(elapsed_s, 0.5) / INTERVAL_S))
        else:
            self._congested_s = max(0.0, self._congested_s - elapsed_s)
            headroom_count = max(self.running_count, self._admitted_count)
            ceiling = min(MAX_CONCURRENCY, max(BURST_CONCURRENCY, self.running_count + headroom_count))
            self.limit = min(ceiling, _INCREASE_FACTOR * self.limit)
