"""Predicts when one model's chains will produce tokens, and reserves their compute time. No I/O and no clock.

Costs are in multiplications at the model's slowest block. A prediction is the reserved cost at the measured speed, plus
the measured delay that reservations do not explain: the network, and other users of the same cores.
"""

import contextlib
import dataclasses
import math
import statistics
from collections.abc import Iterator
from typing import NamedTuple

from shardex.chain.layout import ROWS_PER_MEMORY_READ, ChainLayout, compute_prompt_rank_s, extend_timeout_s
from shardex.errors import OverloadedError

INITIAL_COST_PER_S = 2e10
STEP_OVERHEAD_COST = 1_000_000  # Messages, digests and the spool.
# The share of a timeout that predictions may fill. The difference is kept for accounts that have nothing waiting.
MAX_TIMEOUT_SHARE = 0.6
MAX_FIRST_PROMPT_TIMEOUT_SHARE = 0.85
# The shares of the token interval, and of a prompt's slack, above which delays lower the gateway's limit.
TARGET_STEP_SHARE = 0.72
TARGET_PROMPT_SHARE = 0.36
MAX_FAILOVER_DELAY_S = 4.0  # New prompts may precede the recomputation of a stream that is this far ahead.
# A prompt that takes over MAX_TIMEOUT_SHARE of the timeout on an idle chain gets this multiple of that time instead.
LONG_PROMPT_TIMEOUT_FACTOR = 8
# Reading so many weights takes much of the timeout, which would admit one prompt at a time. So all get that multiple.
LARGE_MODEL_PARAMETER_COUNT = 10**9
# Before this many output tokens, the time left over from the first token's deadline hides slow steps.
LONG_STREAM_TOKEN_COUNT = 8
STEP_SLACK_TIMEOUT_SHARE = 0.5  # The share of the first token's timeout that a request's steps may use in addition.
MIN_STREAM_COUNT = 4  # Slow members do not close a model.
DELAY_HALF_LIFE_S = 0.5
MIN_REMOTE_LATENCY_S = 0.002  # A chain with less network time probably runs on the machine of its gateway.
_LATENCY_HALF_LIFE_S = 1.0  # The time left over from earlier tokens covers a shorter slowdown.
_MIN_MEASURED_COST = 200_000_000  # The latency of a smaller prompt is mostly not computation.
_MAX_NEGLIGIBLE_COST = 50_000_000  # Such a prompt takes about as long as a batch of decode steps.
_MAX_REORDERING_S = 0.1
_MAX_ROUND_TRIP_S = 0.3  # A member can delay its acknowledgements.
_MIN_BACKLOG_S = 0.5  # A prompt that queued this long was computed in the time since the previous first token.
# The speed is the mean over this much recent computation, of which the initial speed counts as the second figure.
_SPEED_WINDOW_S = 3.0
_INITIAL_SPEED_DURATION_S = 0.05
_PEAK_SPEED_WEIGHT = 0.02
_DELAY_WEIGHT = 0.2
_BASE_LATENCY_GROWTH = 1.01  # Per step of a nearly idle model, so that the estimate follows slower chains.


class Deadlines(NamedTuple):
    """Token `i` is on time within `first_token_s + i * token_interval_s`."""

    first_token_s: float = 2.0
    token_interval_s: float = 0.2


@dataclasses.dataclass(slots=True, eq=False)
class Reservation:
    schedule: "ModelSchedule"
    account_id: str
    admitted_at_s: float
    timeout_s: float  # Of the first token.
    prompt_cost: float  # Includes filling the pipeline.
    remaining_cost: float  # At the slowest block, as predicted.
    queued_cost: float  # Ahead of it when it was admitted.
    step_cost: float  # Of one decode step; 0 for a short output.
    step_slack_s: float  # The time that each step may take beyond the token interval.
    chain_share: float  # Of the time until its deadline, that the prompt needs; 0 for a large model.
    load: int = 0  # See `LoadLimit`.

    def compute_used_slack_share(self, latency_s: float) -> float:
        """Return 0 for the first token's latency on an idle chain, and 1 for `timeout_s` or more."""
        return min(1.0, (latency_s / self.timeout_s - self.chain_share) / (1 - self.chain_share))

    def compute_rank_s(self, now_s: float) -> float:
        return compute_prompt_rank_s(self.timeout_s, now_s - self.admitted_at_s)

    def get_deadline_s(self, now_s: float) -> float:
        return self.admitted_at_s + extend_timeout_s(self.timeout_s, now_s - self.admitted_at_s)


class ModelSchedule:
    def __init__(self, layout: ChainLayout, deadlines: Deadlines) -> None:
        self.cost_per_s = INITIAL_COST_PER_S
        self.base_latency_s = 0.0  # Of the fastest decode step, without the first member's wait.
        self.network_latency_s = 0.0  # The time that a step spends on the links of recent routes.
        self.stream_count = 0  # Includes those before their first token.
        self._layout = layout
        self._deadlines = deadlines
        self._block_index = layout.parameter_counts.index(max(layout.parameter_counts))
        self.is_large = is_large = sum(layout.parameter_counts) >= LARGE_MODEL_PARAMETER_COUNT
        # A large model's streams spread over its blocks, and a stream waits only for those in its own batch.
        self._serial_block_count = 1 if is_large else layout.block_count
        self._max_short_share = 1 / LONG_PROMPT_TIMEOUT_FACTOR if is_large else MAX_TIMEOUT_SHARE
        self._peak_cost_per_s = INITIAL_COST_PER_S
        self._measured_s = _INITIAL_SPEED_DURATION_S
        self._prompts: dict[Reservation, None] = {}  # Until their first tokens; an ordered set.
        self._prompt_delay_s = 0.0
        self._prompt_utilization = 0.0  # The largest share of its slack that a recent prompt used.
        self.mean_latency_s = 0.0  # Of recent decode steps.
        self._step_slack_s = 0.0  # The least of recent steps.
        self._max_latency_s = math.inf  # The longest mean time per token that is on time.
        self._averaged_count = 0.0  # The steps in the mean; it decays.
        self._step_count = 0  # The steps that are not yet in it, as are the next two.
        self._latency_sum_s, self._min_slack_s = 0.0, math.inf
        self._has_base_latency = False
        self._unmeasured_step_cost = 0.0  # Of streams that began to decode too recently to show in the mean latency.
        self._last_served_admission_s = 0.0  # When the newest prompt that has its first token was admitted.
        self._served_at_s = self._updated_at_s = 0.0
        self._suspension_count = 0

    @property
    def is_remote(self) -> bool:
        return self.network_latency_s >= MIN_REMOTE_LATENCY_S

    @contextlib.contextmanager
    def suspend_admission(self) -> Iterator[None]:
        """Refuse new requests, which would take the memory that a running one waits for."""
        self._suspension_count += 1
        try:
            yield
        finally:
            self._suspension_count -= 1

    def reserve_request(
        self,
        account_id: str,
        prompt_token_count: int,
        max_tokens: int,
        now_s: float,
        cached_token_count: int = 0,
        healthy_chain_count: int = 1,
    ) -> Reservation:
        """Raise OverloadedError if the request, or one that is already admitted, would be late."""
        if self._suspension_count:
            raise OverloadedError(f"{self._suspension_count} running requests wait for a member with free memory")
        self._advance_time(now_s)
        layout, index = self._layout, self._block_index
        token_count = prompt_token_count - cached_token_count
        step_token_count = min(token_count, layout.prefill_step_token_count)
        read_cost = (
            STEP_OVERHEAD_COST + max(0, ROWS_PER_MEMORY_READ - step_token_count) * layout.parameter_counts[index]
        )
        cost = read_cost + layout.compute_step_cost(index, cached_token_count, token_count)
        last_step_cost = layout.compute_step_cost(index, prompt_token_count - step_token_count, step_token_count)
        prompt_cost = cost + (layout.block_count - 1) * (read_cost + last_step_cost)
        # The measured delays may be those of one slow machine, which the router avoids while it has another chain.
        is_cheap = prompt_cost / INITIAL_COST_PER_S < MAX_TIMEOUT_SHARE * self._deadlines.first_token_s
        spare_chain_count = healthy_chain_count - 1 if is_cheap else 0
        step_cost, step_slack_s = 0, STEP_SLACK_TIMEOUT_SHARE * self._deadlines.first_token_s / max_tokens
        if max_tokens > LONG_STREAM_TOKEN_COUNT:
            step_cost = STEP_OVERHEAD_COST + layout.compute_step_cost(index, prompt_token_count + max_tokens // 2, 1)
            if self.stream_count >= MIN_STREAM_COUNT * (1 + spare_chain_count):
                self._require_stream_capacity(step_cost, step_slack_s)
        timeout_s, idle_s = self._deadlines.first_token_s, prompt_cost / self._peak_cost_per_s
        if idle_s > self._max_short_share * timeout_s:
            timeout_s = LONG_PROMPT_TIMEOUT_FACTOR * idle_s
        chain_share = 0 if self.is_large else idle_s / timeout_s
        reservation = Reservation(
            self, account_id, now_s, timeout_s, prompt_cost, cost, 0.0, step_cost, step_slack_s, chain_share
        )
        self._require_prompt_capacity(reservation, spare_chain_count, now_s)
        self._prompts[reservation] = None
        self.stream_count += step_cost > 0
        return reservation

    def remove_prompt(self, reservation: Reservation) -> None:
        self._prompts.pop(reservation, None)

    def release_request(self, reservation: Reservation) -> None:
        self.remove_prompt(reservation)
        self.stream_count -= reservation.step_cost > 0

    def record_first_token(
        self, reservation: Reservation, latency_s: float, now_s: float, batch_interval_s: float = 0.0
    ) -> None:
        """`latency_s` excludes failed attempts. The first member may have waited for `batch_interval_s`."""
        if reservation not in self._prompts:
            return
        self._advance_time(now_s)
        del self._prompts[reservation]
        latency_s -= min(self.network_latency_s, latency_s / 2)  # It does not grow with the cost.
        self._unmeasured_step_cost += reservation.step_cost
        cost = reservation.prompt_cost + reservation.queued_cost
        is_long = reservation.timeout_s > self._deadlines.first_token_s
        if self._is_overtaken(reservation) and not is_long:
            return
        self._prompt_utilization = max(self._prompt_utilization, reservation.compute_used_slack_share(latency_s))
        self._last_served_admission_s = max(self._last_served_admission_s, reservation.admitted_at_s)
        if not is_long:
            delay_s = min(max(0.0, latency_s - cost / self.cost_per_s), reservation.timeout_s)
            self._prompt_delay_s += _DELAY_WEIGHT * (delay_s - self._prompt_delay_s)
        service_s, self._served_at_s = now_s - self._served_at_s, now_s
        if reservation.prompt_cost > _MIN_MEASURED_COST and latency_s > 0:
            weight = _PEAK_SPEED_WEIGHT if self._measured_s >= _SPEED_WINDOW_S else 1.0
            if reservation.prompt_cost > 4 * reservation.queued_cost:
                min_duration_s = min(latency_s / 2, cost / INITIAL_COST_PER_S) if batch_interval_s else latency_s / 2
                self._record_speed(cost, max(latency_s - self._prompt_delay_s - batch_interval_s, min_duration_s))
            elif latency_s > _MIN_BACKLOG_S and not is_long:
                self._record_speed(reservation.prompt_cost, min(service_s, latency_s))
            self._peak_cost_per_s += weight * (self.cost_per_s - self._peak_cost_per_s)
            self._peak_cost_per_s = max(self._peak_cost_per_s, self.cost_per_s, reservation.prompt_cost / latency_s)
        if batch_interval_s:  # A paced chain may share its cores, so a slow prompt does not show its idle speed.
            self._peak_cost_per_s = max(self._peak_cost_per_s, INITIAL_COST_PER_S)

    def record_route(self, round_trips_s: list[float]) -> None:
        """Record the network's round trip to each member of a new route. A hop takes about half of one."""
        round_trip_s = min(_MAX_ROUND_TRIP_S, statistics.median_low(round_trips_s))
        weight = _DELAY_WEIGHT if self.network_latency_s else 1.0
        self.network_latency_s += weight * ((len(round_trips_s) + 1) * round_trip_s / 2 - self.network_latency_s)

    def record_step(self, latency_s: float, batch_interval_s: float, slack_s: float = 0.0) -> None:
        """Record a decode step. `slack_s` is its reservation's `step_slack_s`."""
        self._min_slack_s = min(self._min_slack_s, slack_s)
        self._latency_sum_s += min(latency_s, 2 * self._max_latency_s) if self._has_base_latency else latency_s
        self._step_count += 1
        if latency_s - batch_interval_s < self.base_latency_s or not self._has_base_latency:
            self.base_latency_s, self._has_base_latency = max(0.0, latency_s - batch_interval_s), True
        elif self.stream_count <= MIN_STREAM_COUNT:
            self.base_latency_s = min(latency_s - batch_interval_s, _BASE_LATENCY_GROWTH * self.base_latency_s + 1e-4)

    def measure_pressure(self, now_s: float) -> float:
        """Return the recent delay of steps or prompts, divided by its target."""
        self._advance_time(now_s)
        idle_latency_s = self._get_idle_latency_s()
        prompts = [prompt for prompt in self._prompts if not self._is_overtaken(prompt)]
        waited_shares = [prompt.compute_used_slack_share(now_s - prompt.admitted_at_s) for prompt in prompts]
        step_delay_s = self.mean_latency_s - self._step_slack_s - idle_latency_s
        step_share = step_delay_s / (self._max_latency_s - idle_latency_s)
        prompt_share = max([self._prompt_utilization, *waited_shares])
        return max(step_share / TARGET_STEP_SHARE, prompt_share / TARGET_PROMPT_SHARE)

    def compute_work_share(self, reservation: Reservation) -> float:
        """Return a new prompt's `chain_share` without contention and filling the pipeline, which add no work."""
        cost_per_s = max(self._peak_cost_per_s, INITIAL_COST_PER_S)
        return 0.0 if self.is_large else reservation.remaining_cost / cost_per_s / reservation.timeout_s

    def compute_timeout_s(self, reservation: Reservation, token_index: int, now_s: float) -> float:
        """Return the timeout of the prompt that leads to `token_index`. A stream that is ahead fails over last."""
        return reservation.timeout_s + min(MAX_FAILOVER_DELAY_S, self.compute_spare_s(reservation, token_index, now_s))

    def compute_route_slack_s(self, reservation: Reservation, now_s: float) -> float:
        """Return how long a prompt may still wait for a route, and have its first token within `first_token_s`."""
        latency_s = self._prompt_delay_s + (reservation.queued_cost + reservation.prompt_cost) / self.cost_per_s
        deadline_s = reservation.admitted_at_s + MAX_FIRST_PROMPT_TIMEOUT_SHARE * self._deadlines.first_token_s
        return deadline_s - now_s - latency_s

    def compute_spare_s(self, reservation: Reservation, token_index: int, now_s: float) -> float:
        """Return how long a stream may wait, and still have its whole timeout to compute `token_index` again."""
        interval_s = self._deadlines.token_interval_s + self.network_latency_s
        return max(0.0, reservation.admitted_at_s + token_index * interval_s - now_s)

    def _get_idle_latency_s(self) -> float:
        return max(self.base_latency_s, self.network_latency_s)  # Each is a lower bound.

    def _record_speed(self, cost: float, duration_s: float) -> None:
        self.cost_per_s = (self.cost_per_s * self._measured_s + cost) / (self._measured_s + duration_s)
        self._measured_s = min(_SPEED_WINDOW_S, self._measured_s + duration_s)

    def _advance_time(self, now_s: float) -> None:
        elapsed_s, self._updated_at_s = now_s - self._updated_at_s, now_s
        factor = 0.5 ** (elapsed_s / DELAY_HALF_LIFE_S)
        step_factor = 0.5 ** (elapsed_s / _LATENCY_HALF_LIFE_S)
        self._unmeasured_step_cost *= step_factor
        idle_latency_s = self._get_idle_latency_s()
        self._max_latency_s = idle_latency_s + max(self._deadlines.token_interval_s, idle_latency_s)
        self._averaged_count = step_factor * self._averaged_count + self._step_count
        if count := self._step_count:  # Steps arrive in batches, so they are weighted by count and not by `elapsed_s`.
            self.mean_latency_s += (self._latency_sum_s - count * self.mean_latency_s) / self._averaged_count
            self._step_slack_s = self._min_slack_s
            self._latency_sum_s, self._min_slack_s, self._step_count = 0.0, math.inf, 0
        self._prompt_utilization *= step_factor
        if all(prompt.timeout_s > self._deadlines.first_token_s for prompt in self._prompts):  # No sample will come.
            self._prompt_delay_s *= factor
        if self._prompts:  # Crediting later prompts too would add up the errors of the speed.
            prompt = self._list_by_rank(now_s)[0]
            prompt.remaining_cost = max(0.0, prompt.remaining_cost - elapsed_s * self.cost_per_s)

    def _is_overtaken(self, prompt: Reservation) -> bool:
        """Return whether a later prompt has its first token, so that the delay of `prompt` is that of one route."""
        return prompt.admitted_at_s < self._last_served_admission_s - _MAX_REORDERING_S

    def _list_by_rank(self, now_s: float) -> list[Reservation]:
        return sorted(self._prompts, key=lambda prompt: prompt.compute_rank_s(now_s))

    def _require_stream_capacity(self, step_cost: float, slack_s: float) -> None:
        added_cost = step_cost + self._unmeasured_step_cost + sum([prompt.step_cost for prompt in self._prompts])
        cost_per_s = max(self._peak_cost_per_s, INITIAL_COST_PER_S)  # Prompts' waits make their speed an underestimate.
        added_s = added_cost * self._serial_block_count / cost_per_s
        if (latency_s := self.mean_latency_s + added_s) > self._max_latency_s + slack_s:
            raise OverloadedError(
                f"the model has {self.stream_count} streams, and a token would take {latency_s:.2f} s with one more"
            )

    def _compute_prompt_delay_s(self, now_s: float) -> float:
        """Return the delay that reservations do not explain, of recent prompts or of those that still wait."""
        overdue_s = [
            now_s - prompt.admitted_at_s - (prompt.prompt_cost + prompt.queued_cost) / self.cost_per_s
            for prompt in self._prompts
            if prompt.timeout_s == self._deadlines.first_token_s and not self._is_overtaken(prompt)
        ]
        return max(self._prompt_delay_s, sorted([0.0, 0.0, *overdue_s])[-2])  # A single prompt may await a failover.

    def _require_prompt_capacity(self, reservation: Reservation, spare_chain_count: int, now_s: float) -> None:
        is_long = reservation.timeout_s > self._deadlines.first_token_s
        is_first, earlier_count = True, 0
        for prompt in self._prompts:
            if is_long or prompt.compute_rank_s(now_s) <= reservation.timeout_s:
                earlier_count += 1
                reservation.queued_cost += prompt.remaining_cost
            is_first &= prompt.account_id != reservation.account_id
        if not self._prompts and self.stream_count < MIN_STREAM_COUNT and self._prompt_delay_s < DELAY_HALF_LIFE_S:
            return  # An idle chain is as fast as it gets, and the request measures it.
        if len(self._prompts) < spare_chain_count:
            return
        delay_s = self._compute_prompt_delay_s(now_s)
        latency_s = delay_s + (reservation.queued_cost + reservation.prompt_cost) / self.cost_per_s
        if latency_s > reservation.timeout_s * (MAX_FIRST_PROMPT_TIMEOUT_SHARE if is_first else MAX_TIMEOUT_SHARE):
            raise OverloadedError(
                f"{len(self._prompts)} prompts are waiting for the model, "
                f"and the first token would take {latency_s:.1f} s of its {reservation.timeout_s:.1f} s"
            )
        fills_chain = earlier_count >= self._layout.block_count  # Fewer prompts leave members to the long ones.
        if fills_chain and not is_first and not is_long and reservation.remaining_cost > _MAX_NEGLIGIBLE_COST:
            self._require_long_prompts_on_time(reservation.remaining_cost, now_s)

    def _require_long_prompts_on_time(self, added_cost: float, now_s: float) -> None:
        """A short prompt overtakes the long ones, so it may use only the time that they can spare."""
        for prompt in self._list_by_rank(now_s):
            added_cost += prompt.remaining_cost
            spare_s = prompt.get_deadline_s(now_s) - now_s - added_cost / self.cost_per_s
            if prompt.timeout_s > self._deadlines.first_token_s > spare_s:
                raise OverloadedError("the model's time is reserved for long prompts that were admitted earlier")
