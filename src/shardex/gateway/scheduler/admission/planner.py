"""A scheduler's decisions about time: what it admits, how it paces, and when a stream recomputes. No I/O and no clock.

- A request is admitted if a route predicts all of its tokens on time, and the load that all routes share has room.
- Routes take turns as if they shared one core: each is paced to the sum of all their frames' times, up to a part of
  the token interval. So an idle scheduler or a single route never waits, and a busy one sends few, large frames.
- A lower limit takes effect only as streams end. Until then, those that are ahead on shared cores skip frames.
- A recomputation is a prompt. While other prompts fill the budget, it waits for as long as its stream is ahead.

A reservation's life cycle:

    | Call              | From                | To                                   |
    |-------------------|---------------------|--------------------------------------|
    | `admit_request`   |                     | a prompt, on a route unless all wait |
    | `start_attempt`   | any                 | a prompt on the attempt's route      |
    | `record_token`    | a prompt, a stream  | a stream                             |
    | `end_attempt`     | a prompt, a stream  | without a route                      |
    | `release_request` | any                 |                                      |
"""

import enum
import functools
import heapq
import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from shardex.chain.hop_times import HopTimes
from shardex.chain.layout import ChainLayout
from shardex.errors import OverloadedError
from shardex.gateway.load_limit import LoadLimit
from shardex.gateway.scheduler.admission.costs import MAX_TIMEOUT_SHARE, CostModel, Deadlines
from shardex.gateway.scheduler.admission.latency_fit import LatencyFit
from shardex.gateway.scheduler.admission.prompt_window import PromptWindow, PromptWindowError
from shardex.gateway.scheduler.admission.route_load import (
    MAX_FIRST_PROMPT_SHARE,
    STEP_SLACK_SHARE,
    Reservation,
    RouteLoad,
)
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import RouteRating

MAX_IDLE_REQUEST_COUNT = 16
MAX_REQUEST_COUNT = 4096  # Bounds the scheduler's memory.
MIN_JOB_COUNT = 4  # Per model. Slow members do not close it, and new jobs measure them again.
MAX_PACING_SHARE = 0.6  # Of the token interval. The rest is slack for bursts and failovers.
MAX_REMOTE_PACING_SHARE = 0.5  # Of the network's time, which batches the steps too. A remote failover needs more slack.
REQUEST_LOAD = 0.003  # Opening and closing its jobs, and the scheduler's own time per token.
# While prompts fill more of the load limit than this, a recomputation waits, and a prompt must fit the rest whole.
MAX_BACKGROUND_PROMPT_SHARE = 0.15
MAX_BACKGROUND_PRESSURE = 0.6  # Above it, streams recompute one at a time, so that they do not lower the limit.
MIN_YIELD_PRESSURE = 1.2  # Above 1, so that the limit still falls while streams yield.
RECOMPUTATION_WAIT_SHARE = 0.75  # Of the time by which its stream is ahead.
MAX_RECOMPUTATION_WAIT_S = 30.0
# Between those that could still wait. One that finds no route adds no load here, but leaves for another scheduler.
MIN_RECOMPUTATION_INTERVAL_S = 0.1
MIN_RESUMPTION_INTERVAL_S = 0.04  # Its members' windows fill with the ended and the new jobs until the checks catch up.
# The event loop's delay precedes admission, so no route measures it. A refusal takes about two iterations.
MAX_LASTING_LOOP_DELAY_S = 0.045
MAX_BURST_LOOP_DELAY_S = 0.07
_ARRIVAL_ITERATION_COUNT = 6  # Of the gateways' event loops, that a request's age omits or that follow its token.
_LASTING_HALF_LIFE_S = 2.5
_BURST_HALF_LIFE_S = 0.3
_MIN_LOOP_DELAYING_COUNT = 48  # Fewer running requests are not the cause of a delayed event loop.
_CONGESTED_LOAD_SHARE = 0.3
# One slow machine in 15 delays a third of all routes, which refusals would not relieve. Busy cores delay nearly all.
_DELAYED_LOAD_SHARE = 0.75
_MAX_PRESSURE_SPREAD = 2.0
_LOCAL_PRESSURE_FACTOR = 1.25  # Members that wait for the same cores as a gateway delay its requests before admission.
_MIN_HEALTHY_ROUTE_SHARE = 1 / 3  # With fewer, the faults are probably those of an overload.
_RESERVED_TOKEN_COUNT = 128  # A stream's cost is that of the middle of its next so many tokens.
_ROUTE_MEMORY_S = 10.0
_OVERLOAD_MEMORY_S = 2.0
_COST_FACTOR_GAIN = 0.25
_MAX_REPORTED_STRETCH = 4.0
_STRETCH_MEMORY_S = 0.1  # Of computation.


class RefusalCause(enum.Enum):
    LIMIT = "limit"  # The load that all routes share.
    DEADLINE = "deadline"  # No route predicts the tokens on time.
    MEMORY = "memory"  # A running request waits for a member's memory.
    NO_ROUTE = "no_route"  # Every member of a block waits for its checks, or does not answer.


class _Sample(NamedTuple):
    pressure: float
    load: float
    is_healthy: bool
    is_remote: bool


class Planner:
    def __init__(self, deadlines: Deadlines) -> None:
        self.deadlines = deadlines
        self.limit = LoadLimit()
        self.reservations: dict[Reservation, None] = {}  # An ordered set.
        self.routes: dict[tuple[str, tuple[MemberState, ...]], RouteLoad] = {}  # By manifest ID and members.
        self.refusal_counts = Counter[RefusalCause]()
        self.suspension_counts = Counter[str]()  # The requests that wait for a member's memory, by manifest ID.
        self.mean_latency_s = 0.0  # Of recent decode steps.
        self.pressure = 0.0
        # By manifest ID, how much of their deadlines a step and a chat prompt take together, on the best route in use.
        self.step_shares: dict[str, float] = {}
        self._costs: dict[str, CostModel] = {}  # By manifest ID.
        self._updated_at_s, self._refused_at_s = 0.0, -math.inf  # The second is that of a refusal by the limit.
        self._cycle_s = 0.0  # The sum of the paced routes' frame times.
        self._shared_delay_s = 0.0  # Of the steps of most routes.
        self._job_counts = Counter[str]()  # By manifest ID.
        self._prompt_load, self._prompt_count = 0.0, 0
        self._prompt_window, self._window_full_at_s = PromptWindow(), -math.inf
        self._shared_fit = LatencyFit()
        self._lasting_loop_delay_s = self._burst_loop_delay_s = 0.0
        self._recomputing: set[Reservation] = set()
        # A heap of the recomputations that wait, by the time at which each must start.
        self._recomputations: list[tuple[float, int, Reservation]] = []
        self._queued_jobs: set[Reservation] = set()  # Those in the heap that are not cancelled.
        self._sequence = itertools.count()
        self._next_recomputation_at_s = 0.0

    @property
    def is_idle(self) -> bool:
        return len(self.reservations) <= MAX_IDLE_REQUEST_COUNT

    @property
    def is_overloaded(self) -> bool:
        return self._updated_at_s < self._refused_at_s + _OVERLOAD_MEMORY_S

    def get_costs(self, manifest_id: str, layout: ChainLayout) -> CostModel:
        if manifest_id not in self._costs:
            self._costs[manifest_id] = CostModel(layout, self.deadlines)
        return self._costs[manifest_id]

    def is_paced(self, costs: CostModel) -> bool:
        return not (self.is_idle or costs.is_compute_bound)

    def get_pacing_interval_s(self) -> float:
        """Return the interval of a paced route, without the network's time."""
        return 0.0 if self.is_idle else min(self._cycle_s, MAX_PACING_SHARE * self.deadlines.token_interval_s)

    def require_room(self, manifest_id: str, account_id: str) -> None:
        """Raise OverloadedError if a request would be refused whatever its size."""
        if waiting_count := self.suspension_counts[manifest_id]:
            message = f"{waiting_count} running requests wait for a member with free memory"
            raise self._count_refusal(RefusalCause.MEMORY, message)
        if len(self.reservations) >= MAX_REQUEST_COUNT or not self.limit.has_room(manifest_id, account_id):
            self._refused_at_s = self._updated_at_s
            raise self._count_refusal(RefusalCause.LIMIT, "the gateway is at its limit of admitted work")

    def create_reservation(
        self,
        manifest_id: str,
        layout: ChainLayout,
        account_id: str,
        prompt_count: int,
        cached_count: int,
        max_tokens: int,
        now_s: float,
    ) -> Reservation:
        costs = self.get_costs(manifest_id, layout)
        prompt = costs.compute_prompt_cost(prompt_count, cached_count)
        timeout_s = costs.compute_timeout_s(prompt)
        step_slack_s = STEP_SLACK_SHARE * self.deadlines.first_token_s / max_tokens
        sizes = layout.list_job_sizes(prompt_count + max_tokens - 1, prompt_count)
        job = Reservation(
            manifest_id, account_id, costs, now_s, timeout_s, prompt_count, max_tokens, step_slack_s, sizes, prompt, 0.0
        )
        job.step_s, job.is_contended = _compute_step_s(job), not self.is_idle
        return job

    def compute_overload_wait_s(self, age_s: float) -> float:
        """Return how much of a new request's timeout has passed. A wait that no overload caused refuses nothing."""
        if self.is_overloaded:
            return age_s + _ARRIVAL_ITERATION_COUNT * self._burst_loop_delay_s
        if self._updated_at_s < self._window_full_at_s + _OVERLOAD_MEMORY_S:
            return MAX_TIMEOUT_SHARE * age_s  # That share is a margin for predictions, which a past wait does not need.
        return 0.0

    def rate_route(self, job: Reservation, members: Sequence[MemberState], now_s: float) -> RouteRating:
        route = self._get_route(job, members, now_s)
        utilization = route.predict_utilization(job, self._shared_delay_s)
        is_probe = utilization > 1 and self._job_counts[job.manifest_id] < MIN_JOB_COUNT and route.admits_probe(job)
        return RouteRating(1.0 if is_probe else utilization, route.compute_fill(self._shared_delay_s))

    def compute_route_slack_s(self, job: Reservation, now_s: float) -> float:
        """Return how long a new request may wait for a route, and have its first token within the configured time."""
        deadline_s = job.admitted_at_s + MAX_FIRST_PROMPT_SHARE * self.deadlines.first_token_s
        return deadline_s - now_s - (job.prompt.idle_s if job.prompt else 0.0)

    def admit_request(
        self, job: Reservation, members: Sequence[MemberState] | None, now_s: float, is_forced: bool = False
    ) -> None:
        """Reserve the job's time on `members`, or raise OverloadedError. Without any, it has to wait for a route."""
        max_level, added_load = self.limit.max_level, self._compute_prompt_load(job)
        if not is_forced and self._prompt_load > max(MAX_BACKGROUND_PROMPT_SHARE * max_level, max_level - added_load):
            raise self._count_refusal(RefusalCause.LIMIT, "the gateway is at its limit of waiting prompts")
        if members:
            route = self._get_route(job, members, now_s)
            if not is_forced and self.rate_route(job, members, now_s).utilization > 1:
                raise self._count_refusal(
                    RefusalCause.DEADLINE,
                    f"the model's best chain has {len(route.streams)} streams and {len(route.prompts)} prompts: "
                    f"a first token would take {route.predict_first_token_s(job):.1f} s of its {job.timeout_s:.1f} s, "
                    f"and a later one over {route.network_s + route.compute_frame_s():.2f} s",
                )
            if added_load and not (is_forced or route.is_remote):
                self._require_window()
            route.add_job(job)
        self.reservations[job] = None
        self._job_counts[job.manifest_id] += 1
        self._update_load(job)

    def release_request(self, job: Reservation) -> None:
        self.end_attempt(job)
        del self.reservations[job]
        self._job_counts[job.manifest_id] -= 1
        self._update_load(job)

    def prepare_attempt(self, job: Reservation, token_count: int, cached_count: int) -> None:
        """Take the job off its route, as a prompt that includes its first `token_count` tokens."""
        job.leave_route()
        job.token_count, job.started_at_s, job.sent_at_s = token_count, math.inf, None
        if cached_count and cached_count == job.resumed_count:
            job.prompt = job.costs.compute_resumption_cost(cached_count)
        else:
            job.prompt = job.costs.compute_prompt_cost(job.prompt_token_count + token_count, cached_count)
        job.step_s = _compute_step_s(job)
        self._update_load(job)

    def start_attempt(self, job: Reservation, members: Sequence[MemberState], now_s: float) -> RouteLoad:
        """A job that is still on its admission's route stays there."""
        if (route := self._get_route(job, members, now_s)) is not job.route:
            route.add_job(job)
        job.started_at_s = route.joined_at_s = now_s
        for member in members:
            member.load.manifest_ids.add(job.manifest_id)
        return route

    def end_attempt(self, job: Reservation) -> None:
        job.leave_route()
        if job.prompt or job in self._recomputing:
            self._end_prompt(job)

    def record_token(self, job: Reservation, latency_s: float | None, now_s: float) -> None:
        """`latency_s` is from sending the step, or None if it says nothing about the members."""
        job.token_count += 1
        if (route := job.route) is None:
            return
        route.in_flight_jobs.discard(job)
        if job.prompt:
            self._prompt_window.record_prompt(job.prompt_load)
            if latency_s is not None and not job.resumed_count:  # That includes a replacement's fetches.
                route.record_first_token(job, latency_s, now_s)
        else:
            if latency_s is not None:
                route.record_step(latency_s)
            if job.token_count % _RESERVED_TOKEN_COUNT:
                return
        route.remove_job(job)
        job.step_s = _compute_step_s(job)
        self._end_prompt(job)
        route.add_job(job)

    def record_report(self, member: MemberState, report: HopTimes) -> None:
        """A member that has run several models since its previous report says nothing about the cost of one."""
        load = member.load
        if report.compute_s:
            stretch = min(_MAX_REPORTED_STRETCH, 1 + report.core_wait_s / report.compute_s)
            load.stretch += min(1.0, report.compute_s / _STRETCH_MEMORY_S) * (stretch - load.stretch)
        if len(load.manifest_ids) == 1 and (costs := self._costs.get(next(iter(load.manifest_ids)))):
            load.cost_factor += _COST_FACTOR_GAIN * (costs.record_report(member, report) - load.cost_factor)
        if len(load.manifest_ids) > 1:
            routes = [route for route in self.routes.values() if member in route.members]
            load.manifest_ids = {job.manifest_id for route in routes for job in (*route.prompts, *route.streams)}

    def queue_step(self, job: Reservation, send_step: Callable[[], None], row_count: int, now_s: float) -> bool:
        """Send the step, or keep it for its route's next frame. Return whether that frame is now due sooner."""
        route = job.route
        if route is None or not route.pacing_interval_s or row_count > route.costs.max_step_token_count:
            job.sent_at_s = None
            send_step()
            return False
        job.queued_at_s = now_s
        if (start_s := job.sent_at_s) is None:
            start_s = now_s if route.in_flight_jobs else route.queue.sent_at_s
        return route.queue.add_step((job, send_step), start_s)

    def send_frame(self, route: RouteLoad, now_s: float) -> None:
        for job, send_step in route.take_frame(now_s, self.pressure > MIN_YIELD_PRESSURE):
            if job.route is route:
                job.sent_at_s = now_s
                route.in_flight_jobs.add(job)
                send_step()

    def can_afford_move(self) -> bool:
        """Return whether a stream that still advances may recompute elsewhere. In an overload, nowhere is faster."""
        return not self.is_overloaded and self.has_recomputation_room()

    def has_recomputation_room(self) -> bool:
        has_room = self._prompt_load < MAX_BACKGROUND_PROMPT_SHARE * self.limit.max_level
        return not self._recomputing or (has_room and self.pressure < MAX_BACKGROUND_PRESSURE)

    def queue_recomputation(self, job: Reservation, now_s: float) -> None:
        start_by_s = now_s + min(MAX_RECOMPUTATION_WAIT_S, RECOMPUTATION_WAIT_SHARE * job.compute_spare_s(now_s))
        heapq.heappush(self._recomputations, (start_by_s, next(self._sequence), job))
        self._queued_jobs.add(job)
        self._update_load(job)

    def cancel_recomputation(self, job: Reservation) -> None:
        """Do nothing unless the job is queued."""
        self._queued_jobs.discard(job)

    def take_recomputations(self, now_s: float) -> Iterator[Reservation]:
        """Yield the queued jobs that may start now, the most urgent first."""
        while self._recomputations and (self._recomputations[0][0] <= now_s or self._may_recompute_early(now_s)):
            *_, job = heapq.heappop(self._recomputations)
            if job in self._queued_jobs:
                self._queued_jobs.remove(job)
                self.prepare_attempt(job, job.token_count, job.resumed_count)
                self._recomputing.add(job)
                interval_s = MIN_RESUMPTION_INTERVAL_S if job.resumed_count else MIN_RECOMPUTATION_INTERVAL_S
                # This is called only once per frame, so several of the shorter intervals may end together.
                next_at_s = max(self._next_recomputation_at_s, now_s + interval_s - MIN_RECOMPUTATION_INTERVAL_S)
                self._next_recomputation_at_s = min(next_at_s + interval_s, now_s + MIN_RECOMPUTATION_INTERVAL_S)
                yield job

    def exclude_pause(self, pause_s: float, now_s: float) -> None:
        """Otherwise the prompts that were running when this process was paused would count as overdue."""
        for job in self.reservations:
            job.admitted_at_s = min(job.admitted_at_s + pause_s, now_s)
            job.started_at_s += pause_s

    def compute_mean_ages_s(self, now_s: float) -> dict[str, float]:
        """Return the mean age of each model's requests, by manifest ID."""
        times_s = defaultdict[str, list[float]](list)
        for job in self.reservations:
            times_s[job.manifest_id].append(job.admitted_at_s)
        return {manifest_id: now_s - statistics.fmean(each) for manifest_id, each in times_s.items()}

    def update_plan(self, now_s: float, elapsed_s: float, loop_delay_s: float) -> None:
        """Call this about ten times a second."""
        self._updated_at_s = now_s
        self._shared_fit.update_fit(elapsed_s)
        self._prompt_window.decay_window(elapsed_s)
        samples, cycle_s, latency_sum_s, stream_count = [], 0.0, 0.0, 0
        step_shares: dict[str, float] = {}
        for key, route in list(self.routes.items()):
            route.update_measurements(now_s, elapsed_s, self.pressure > MAX_BACKGROUND_PRESSURE)
            if now_s > route.used_at_s + _ROUTE_MEMORY_S:
                del self.routes[key]
            elif route.prompts or route.streams:
                manifest_id, frame_s = key[0], route.compute_frame_s()
                share = (frame_s + route.queue_delay_s) / route.costs.token_interval_s
                share += route.predict_chat_prompt_share()
                step_shares[manifest_id] = min(share, step_shares.get(manifest_id, share))
                load = sum([job.load for job in (*route.prompts, *route.streams)])
                is_healthy = all(member.is_healthy(now_s) for member in route.members)
                samples.append(_Sample(route.pressure, load, is_healthy, route.is_remote))
                cycle_s += 0.0 if route.costs.is_compute_bound else frame_s
                latency_sum_s += len(route.streams) * (route.network_s + route.latency_s)
                stream_count += len(route.streams)
        self.step_shares = step_shares
        self._cycle_s, self.mean_latency_s = cycle_s, latency_sum_s / (stream_count or 1)
        self._shared_delay_s = _find_shared_delay_s(
            [max(each.step_delay_s, each.lasting_delay_s) for each in self.routes.values() if each.streams]
        )
        for route in self.routes.values():
            self._update_pacing(route)
            if not route.streams:
                route.lasting_delay_s = self._shared_delay_s
        self.pressure = max(self._measure_loop_pressure(elapsed_s, loop_delay_s), _find_shared_pressure(samples))
        self.limit.update_limit(self.pressure, elapsed_s, self.is_overloaded)

    def _require_window(self) -> None:
        """A request waits for the window until its route would refuse it, but not during an overload."""
        if self._prompt_window.is_full(self._prompt_load, self._prompt_count):
            self._window_full_at_s = self._updated_at_s
            message = f"{self._prompt_count} prompts wait for the cores of this gateway's machine"
            raise self._count_refusal(RefusalCause.LIMIT, message) if self.is_overloaded else PromptWindowError(message)

    def _may_recompute_early(self, now_s: float) -> bool:
        return (self.is_idle or now_s >= self._next_recomputation_at_s) and self.has_recomputation_room()

    def _get_route(self, job: Reservation, members: Sequence[MemberState], now_s: float) -> RouteLoad:
        key = job.manifest_id, tuple(members)
        if (route := self.routes.get(key)) is None:
            route = self.routes[key] = RouteLoad(members, job.costs, self._shared_fit, now_s)
            self._update_pacing(route)
        return route

    def _update_pacing(self, route: RouteLoad) -> None:
        interval_s = self.get_pacing_interval_s()
        remote_interval_s = route.network_s + min(interval_s, MAX_REMOTE_PACING_SHARE * route.network_s)
        route.pacing_interval_s = max(interval_s, remote_interval_s) if self.is_paced(route.costs) else 0.0

    def _end_prompt(self, job: Reservation) -> None:
        job.prompt, job.started_at_s = None, math.inf
        self._recomputing.discard(job)
        self._update_load(job)

    def _compute_prompt_load(self, job: Reservation) -> float:
        """Work with extended deadlines yields to the rest, or has machines of its own. Only its route limits it."""
        if job.costs.is_large or job.timeout_s > self.deadlines.first_token_s:
            return 0.0
        return job.costs.block_count * job.prompt_share / MAX_TIMEOUT_SHARE

    def _update_load(self, job: Reservation) -> None:
        load = prompt_load = 0.0
        if job in self.reservations:
            costs, prompt_load = job.costs, self._compute_prompt_load(job)
            step_s = 0.0 if costs.is_large or job in self._queued_jobs else job.step_s
            load = REQUEST_LOAD + costs.block_count * step_s / costs.token_interval_s
        self.limit.change_load(job.manifest_id, job.account_id, job.load, load + prompt_load)
        self._prompt_load += prompt_load - job.prompt_load
        self._prompt_count += bool(prompt_load) - bool(job.prompt_load)
        job.load, job.prompt_load = load + prompt_load, prompt_load

    def _measure_loop_pressure(self, elapsed_s: float, delay_s: float) -> float:
        get_gain = functools.partial(_compute_gain, elapsed_s)
        self._lasting_loop_delay_s += get_gain(_LASTING_HALF_LIFE_S) * (delay_s - self._lasting_loop_delay_s)
        self._burst_loop_delay_s += get_gain(_BURST_HALF_LIFE_S) * (delay_s - self._burst_loop_delay_s)
        if len(self.reservations) < _MIN_LOOP_DELAYING_COUNT:
            return 0.0
        lasting_delay_s = min(self._lasting_loop_delay_s, self._burst_loop_delay_s)
        return max(lasting_delay_s / MAX_LASTING_LOOP_DELAY_S, self._burst_loop_delay_s / MAX_BURST_LOOP_DELAY_S)

    def _count_refusal(self, cause: RefusalCause, message: str) -> OverloadedError:
        self.refusal_counts[cause] += 1
        return OverloadedError(message)


def _compute_step_s(job: Reservation) -> float:
    remaining_count = job.max_tokens - job.token_count
    if job.max_tokens == 1:
        return 0.0
    position_count = job.prompt_token_count + job.token_count + min(remaining_count, _RESERVED_TOKEN_COUNT) // 2
    return job.costs.compute_step_s(position_count)


def _compute_gain(elapsed_s: float, half_life_s: float) -> float:
    return float(1 - 0.5 ** (elapsed_s / half_life_s))


def _find_shared_delay_s(delays_s: list[float]) -> float:
    """Return the delay of the slower routes, as far as the faster ones show that its cause is shared."""
    if len(delays_s) < 2:
        return 0.0
    delays_s, quarter_count = sorted(delays_s), len(delays_s) // 4
    return min(delays_s[-1 - quarter_count], _MAX_PRESSURE_SPREAD * delays_s[quarter_count])


def _find_shared_pressure(samples: list[_Sample]) -> float:
    """Return the pressure of the heavier routes, as far as the others show that its cause is shared.

    The delay of a single route is left to its own predictions, and that of a faulty member to the watchdog.
    """
    healthy_samples = [sample for sample in samples if sample.is_healthy]
    if len(healthy_samples) > _MIN_HEALTHY_ROUTE_SHARE * len(samples):
        samples = healthy_samples
    samples.sort(reverse=True)
    lower_pressure = _find_pressure(samples, _DELAYED_LOAD_SHARE)
    if all(sample.is_remote for sample in samples):
        return lower_pressure
    upper_pressure = _find_pressure(samples, _CONGESTED_LOAD_SHARE)
    return _LOCAL_PRESSURE_FACTOR * min(upper_pressure, _MAX_PRESSURE_SPREAD * lower_pressure)


def _find_pressure(sorted_samples: list[_Sample], load_share: float) -> float:
    """Return the pressure that `load_share` of the load, on two routes or more, reaches."""
    remaining_load = load_share * sum([sample.load for sample in sorted_samples])
    for index, sample in enumerate(sorted_samples):
        remaining_load -= sample.load
        if index and remaining_load <= 0:
            return sample.pressure
    return 0.0
