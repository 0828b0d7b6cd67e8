"""The jobs on one route, and when their tokens will come. No I/O and no clock.

A prediction is the cost model's time for the members' reserved work, plus what the route's recent tokens took beyond
it: waits for a core, a link or the scheduler's event loop. Both come from the scheduler's own clock and counts.

A prompt reserves the share of each member's time that it needs to meet its timeout. Members run prompts by deadline, so
all are on time while the shares add up to less than 1.
"""

import dataclasses
import math
import statistics
from collections.abc import Callable, Sequence

from shardex.audit.rates import MAX_LAG_JOB_COUNT
from shardex.chain.layout import JobSize
from shardex.gateway.scheduler.admission.costs import MAX_TIMEOUT_SHARE, CostModel, PromptCost
from shardex.gateway.scheduler.admission.frame_queue import FrameQueue
from shardex.gateway.scheduler.admission.latency_fit import LatencyFit
from shardex.gateway.scheduler.routing.member_state import MemberState

# Shares of the token interval.
FILLED_STEP_SHARE = 0.25  # A chain whose streams take this long to compute is passed over while another has room.
FRAME_BUDGET_SHARE = 0.25  # The token budget: more streams are divided among frames, which overlap along the chain.
DIVIDED_STEP_SHARE = 0.6  # From then on, that budget includes the members' waits, until the steps fall to the next.
UNDIVIDED_STEP_SHARE = 0.4
MAX_STEP_SHARE = 0.85  # No stream is admitted beyond it.
TARGET_STEP_SHARE = 0.72  # Beyond it, the route is slow.
REMOTE_TARGET_STEP_SHARE = 0.82  # Refusals would not shorten much of a remote route's delay.
# Shares of a first token's timeout.
FILLED_PROMPT_SHARE = 0.15
MAX_FIRST_PROMPT_SHARE = 0.85  # For an account with no prompt waiting, so that a flood cannot lock it out.
TARGET_PROMPT_SHARE = 0.36
MERGE_SLACK_SHARE = 0.6  # A step that is due sooner than this does not wait for other frames.
STEP_SLACK_SHARE = 0.5  # A request's steps may use this much of it too, so a short output tolerates slow ones.
MIN_YIELD_SPARE_SHARE = 0.5  # A stream yields only with this much beyond the time of a whole recomputation.
FILLED_JOB_COUNT = MAX_LAG_JOB_COUNT // 2  # The audit window keeps room for a failed neighbour's streams.
# A stream waits for another frame once in this many tokens, since one with a relayed edge falls behind it every time.
_HOLD_TOKEN_COUNT = 50
_FRAME_GAP_SHARE = 0.7  # Of an even distance. With the rest, a delayed frame need not delay those behind it.
_QUEUE_DELAY_TOKEN_COUNT = 8  # The delay in the frame queue is a mean over about this many tokens of each stream.
_CONTENTION_FACTOR = 2  # A long prompt runs on all of its members at once, so it adds to the contention that it meets.
_NEW_LINK_FACTOR = 2  # A queue of prompts takes this much longer while the windows of a route's links still grow.
# A backlog of prompts slows the steps after their measurement, and a late first token leaves no lead for that.
_MIN_BACKLOG_COUNT = 4
_MAX_JOINT_UTILIZATION = 1.7
_MAX_FLOODING_COUNT = 2  # The prompts of more accounts are no flood: nearly every request would count as the first.
_MAX_ROUND_TRIP_S = 0.3  # A member can delay its acknowledgements.
_MIN_REMOTE_NETWORK_S = 0.002  # Beyond it, the members do not share the scheduler's cores.
_LASTING_HALF_LIFE_S = 4.0  # A stream that a brief lull admits stays for a minute.
_HALF_LIFE_S = 1.0  # Of measurements. The time left over from earlier tokens covers a shorter slowdown.


@dataclasses.dataclass(slots=True, eq=False)
class Reservation:
    """One admitted request."""

    manifest_id: str
    account_id: str
    costs: CostModel
    admitted_at_s: float
    timeout_s: float  # Of the first token.
    prompt_token_count: int
    max_tokens: int
    step_slack_s: float  # The time that each step may take beyond the token interval.
    sizes: Sequence[JobSize]  # By block index.
    prompt: PromptCost | None  # Until the current attempt's first token.
    step_s: float  # What it adds to each decode pass.
    waited_s: float = 0.0  # Before its admission, as far as an overload is the cause.
    is_contended: bool = False  # Its scheduler was busy at its admission, so other routes may use the same cores.
    is_movable: bool = False  # Another scheduler could continue it, and no member keeps its cache for a later turn.
    resumed_count: int = 0  # The positions that its current or queued attempt takes over from a failed one.
    token_count: int = 0
    held_token_count: int = -_HOLD_TOKEN_COUNT  # Its `token_count` when its frame last waited for another.
    yielded_token_count: int = -1  # Its `token_count` when its step last skipped a frame.
    route: "RouteLoad | None" = None
    network_s: float = 0.0  # Of its latest route.
    started_at_s: float = math.inf  # Of the current attempt.
    predicted_s: float = 0.0  # The computation that precedes that attempt's first token.
    sent_at_s: float | None = None  # Of its latest paced frame.
    queued_at_s: float = 0.0  # Of its latest paced step.
    load: float = 0.0  # See `LoadLimit`, as is the next.
    prompt_load: float = 0.0

    @property
    def prompt_share(self) -> float:
        return self.prompt.hop_s / self.timeout_s if self.prompt else 0.0

    def continue_stream(self, token_count: int, arrived_at_s: float) -> None:
        """Start after another scheduler's `token_count` tokens, with the stream's lead but without its lateness."""
        self.token_count = token_count
        self.prompt = self.costs.compute_prompt_cost(self.prompt_token_count + token_count)
        self.timeout_s = self.costs.compute_timeout_s(self.prompt)
        self.admitted_at_s = max(arrived_at_s, self.admitted_at_s - token_count * self.costs.token_interval_s)

    def leave_route(self) -> None:
        if self.route:
            self.route.remove_job(self)

    def resize(self, sizes: Sequence[JobSize]) -> None:
        if route := self.route:
            route.remove_job(self)
        self.sizes = sizes
        if route:
            route.add_job(self)

    def get_deadline_s(self) -> float:
        """Return when the next token is due."""
        return self.admitted_at_s + self.timeout_s + self.token_count * (self.costs.token_interval_s + self.network_s)

    def compute_delivery_deadline_s(self, arrived_at_s: float) -> float:
        """Return when the client expects the latest token. It counts the refusals and waits before admission too."""
        interval_s = self.costs.token_interval_s
        return arrived_at_s + self.timeout_s + self.token_count * (interval_s + self.network_s) - interval_s

    def compute_spare_s(self, now_s: float) -> float:
        """Return how long it may wait, and still have its whole timeout to compute the next token from the start."""
        return max(0.0, self.get_deadline_s() - self.timeout_s - now_s)


class RouteLoad:
    def __init__(self, members: Sequence[MemberState], costs: CostModel, shared_fit: LatencyFit, now_s: float) -> None:
        """`shared_fit` has the prompts of all routes, and shows contention before this one has any."""
        self.members = members
        self.costs = costs
        round_trip_s = min(_MAX_ROUND_TRIP_S, statistics.median_low([member.round_trip_s for member in members]))
        self.network_s = (len(members) + 1) * round_trip_s / 2
        self.is_remote = self.network_s >= _MIN_REMOTE_NETWORK_S
        self.prompts: dict[Reservation, None] = {}  # The jobs without a token; an ordered set, as is the next.
        self.streams: dict[Reservation, None] = {}
        self.queue = FrameQueue[tuple[Reservation, Callable[[], None]]]()
        self.in_flight_jobs: set[Reservation] = set()  # Those in the frames that have not returned.
        self.pacing_interval_s = 0.0
        self.latency_s = 0.0  # The mean of recent decode steps, without the network's time.
        self.pressure = 0.0  # The delay of recent steps or prompts, divided by its target.
        self.is_slow = False  # Its steps exceed their target.
        self.used_at_s = now_s
        self.joined_at_s = -math.inf  # When its latest attempt started.
        self.step_delay_s = 0.0  # What the cost model does not explain.
        self.lasting_delay_s = 0.0  # Its longer average. Without streams, it is that of the other routes.
        self.queue_delay_s = 0.0  # How long recent steps waited for a frame after they were due.
        self._prompt_fit, self._shared_fit = LatencyFit(), shared_fit
        self._has_first_token = False
        self._stretch = 1.0  # Of a frame's computation, by slow members and by their waits for a core.
        self._overdue_s = 0.0  # Of the prompts that still wait.
        self._prompt_utilization = 0.0  # The largest share of its slack that a recent prompt used.
        self._latency_sum_s, self._step_count = 0.0, 0  # Of the steps since the last update.
        self._averaged_count = 0.0  # The steps in `latency_s`; it decays.
        self._stepped_at_s = now_s

    def add_job(self, job: Reservation) -> None:
        assert job.route is None
        job.route, job.network_s = self, self.network_s
        if job.prompt:
            job.predicted_s = self._compute_prompt_s(job)
        (self.prompts if job.prompt else self.streams)[job] = None
        self._add_member_loads(job, 1)

    def remove_job(self, job: Reservation) -> None:
        job.route = None
        self.in_flight_jobs.discard(job)
        del (self.prompts if job.prompt else self.streams)[job]
        self._add_member_loads(job, -1)

    def compute_fill(self, shared_delay_s: float) -> float:
        """Return 1 or more if further jobs should go to another chain. A slow machine's delay counts as work."""
        filled_s, block_count = FILLED_STEP_SHARE * self.costs.token_interval_s, self.costs.block_count
        delay_s = max(0.0, self.step_delay_s - shared_delay_s) if self.is_remote else 0.0
        return max(
            max(
                (block_count * load.step_s + delay_s) / filled_s,
                load.prompt_share / FILLED_PROMPT_SHARE,
                load.job_count / FILLED_JOB_COUNT,
            )
            for load in (member.load for member in self.members)
        )

    def admits_probe(self, job: Reservation) -> bool:
        """Return whether a nearly idle model may use the route even if it is slow. A long prompt needs idle cores."""
        has_prompts = any(member.load.prompt_count for member in self.members)
        return not has_prompts and job.waited_s + self._compute_contention_s(job) <= MAX_TIMEOUT_SHARE * job.timeout_s

    def predict_prompt_s(self, compute_s: float) -> float:
        """Return the time from a prompt's start to its first token, if `compute_s` of computation precedes that."""
        is_unused = not (self.streams or self.prompts or self.costs.is_large)
        delay_s = max(self._prompt_fit.delay_s, self._overdue_s, self._shared_fit.delay_s * is_unused)
        return max(self.network_s, self.pacing_interval_s) + delay_s + self._prompt_fit.stretch * compute_s

    def predict_chat_prompt_share(self) -> float:
        """Return the share of its timeout that a typical prompt would take. A busy core delays it more than a step."""
        return self.predict_prompt_s(self.costs.chat_prompt.idle_s) / self.costs.compute_timeout_s(
            self.costs.chat_prompt
        )

    def predict_first_token_s(self, job: Reservation) -> float:
        """`job` is not on the route yet, as in the next method."""
        measured_stretch = self._prompt_fit.stretch if self._has_first_token else 1 / _NEW_LINK_FACTOR
        compute_s = self._compute_prompt_s(job, measured_stretch if self.is_remote else math.inf)
        return job.waited_s + self.predict_prompt_s(compute_s) + self._compute_contention_s(job)

    def predict_utilization(self, job: Reservation, shared_delay_s: float) -> float:
        """Return above 1 if `job`, or one that is already on the route, would risk a deadline.

        `shared_delay_s` delays the steps of all routes, so an unused one is no escape from it.
        """
        account_ids = {each.account_id for each in self.prompts if not each.token_count}
        is_first = job.account_id not in account_ids and len(account_ids) <= _MAX_FLOODING_COUNT
        max_first_token_s = job.timeout_s * (MAX_FIRST_PROMPT_SHARE if is_first else MAX_TIMEOUT_SHARE)
        utilization = (self.predict_first_token_s(job) - self.network_s) / max_first_token_s
        if job.max_tokens == 1:
            return utilization
        max_step_s = MAX_STEP_SHARE * self.costs.token_interval_s
        step_s = self._compute_step_s(job.step_s, 1)
        delay_s = max(self.step_delay_s, self.lasting_delay_s if self.streams else shared_delay_s)
        step_utilization = (step_s + delay_s + self.queue_delay_s) / (max_step_s + job.step_slack_s)
        if self.is_remote and len(self.prompts) >= _MIN_BACKLOG_COUNT:
            utilization = max(utilization, (utilization + step_utilization) / _MAX_JOINT_UTILIZATION)
        return max(utilization, step_s / max_step_s, step_utilization)

    def take_frame(self, now_s: float, is_congested: bool) -> list[tuple[Reservation, Callable[[], None]]]:
        """Return the steps of the frame that is due, or none while it waits for a larger one.

        `is_congested` is true if most of the scheduler's routes are delayed.
        """
        step_s = sum([job.step_s for job in self.streams])
        frame_count, steps = math.ceil(self._count_frames(step_s, len(self.streams))), self.queue.steps
        is_minor = steps and len(self.in_flight_jobs) > (2 * frame_count - 1) * len(steps)
        if is_minor and not any(0 < job.token_count - job.held_token_count < _HOLD_TOKEN_COUNT for job, _ in steps):
            latest_s = min([job.get_deadline_s() - MERGE_SLACK_SHARE * job.timeout_s for job, _ in steps])
            if self.queue.hold_frame(self.pacing_interval_s, latest_s, now_s):
                for job, _ in steps:
                    job.held_token_count = job.token_count
                return []
        max_step_count = math.ceil(len(self.streams) / frame_count) + len(self.prompts)
        gap_s = max(self.costs.pass_s * frame_count + step_s, _FRAME_GAP_SHARE * self.pacing_interval_s) / frame_count
        steps = self.queue.take_frame(now_s, max(1, max_step_count), gap_s if frame_count > 1 else 0.0)
        # A remote step's time depends little on its frame's size, so there a stream would spend its lead for nothing.
        if not self.is_remote and (is_congested or self.latency_s > MAX_STEP_SHARE * self.costs.token_interval_s):
            steps = [step for step in steps if not self._yield_step(step, now_s)]
        if steps:
            self._record_queue_delay(steps[len(steps) // 2][0], len(steps), now_s)
        return steps

    def compute_frame_s(self) -> float:
        """Return the time from sending a frame to its tokens, without the network's."""
        return max(self.latency_s if self.streams else self._prompt_fit.delay_s, self._compute_step_s(0.0, 0))

    def record_step(self, latency_s: float) -> None:
        self._latency_sum_s += min(latency_s - self.network_s, 2 * self.costs.token_interval_s)
        self._step_count += 1

    def record_first_token(self, job: Reservation, latency_s: float, now_s: float) -> None:
        latency_s, self._has_first_token = min(latency_s - self.network_s, 2 * job.timeout_s), True
        self._prompt_utilization = max(self._prompt_utilization, _compute_used_share(job, latency_s))
        if job.timeout_s == self.costs.min_timeout_s:  # A prompt with a longer one yields to others.
            self._prompt_fit.add_sample(job.predicted_s, latency_s)
            if all(member.is_healthy(now_s) for member in self.members) and not self.costs.is_large:
                self._shared_fit.add_sample(job.predicted_s, latency_s)

    def update_measurements(self, now_s: float, elapsed_s: float, is_congested: bool = False) -> None:
        """Include the latest samples. A measurement that no job can renew decays, so that the route is tried again."""
        factor = 0.5 ** (elapsed_s / _HALF_LIFE_S)
        self._averaged_count = factor * self._averaged_count + self._step_count
        if self._step_count:  # Steps arrive in frames, so they are weighted by their count and not by `elapsed_s`.
            self.latency_s += (self._latency_sum_s - self._step_count * self.latency_s) / self._averaged_count
            self._latency_sum_s, self._step_count, self._stepped_at_s = 0.0, 0, now_s
        elif now_s > self._stepped_at_s + self.costs.token_interval_s + _HALF_LIFE_S:
            self.latency_s *= factor
            self.queue_delay_s *= factor
        self._prompt_utilization *= factor
        self._stretch += (1 - factor) * (self._compute_target_stretch(is_congested) - self._stretch)
        self._prompt_fit.update_fit(elapsed_s)
        waiting_s = sum([job.step_s for job in self.prompts])
        self.step_delay_s = max(0.0, self.latency_s - self._compute_step_s(-waiting_s, -len(self.prompts)))
        lasting_gain = 1 - 0.5 ** (elapsed_s / _LASTING_HALF_LIFE_S)
        self.lasting_delay_s += lasting_gain * (self.step_delay_s - self.lasting_delay_s)
        waits_s = {job: now_s - job.started_at_s - self.network_s for job in self.prompts if job.started_at_s < now_s}
        overdue_s = [
            wait_s - self._prompt_fit.stretch * job.predicted_s
            for job, wait_s in waits_s.items()
            if job.timeout_s == self.costs.min_timeout_s
        ]
        self._overdue_s = sorted([0.0, 0.0, *overdue_s])[-2]  # A single prompt may have stalled by itself.
        prompt_share = max([self._prompt_utilization, *map(_compute_used_share, waits_s, waits_s.values())])
        slack_s = min([job.step_slack_s for job in self.streams], default=math.inf)
        step_pressure = (self.latency_s - slack_s) / (TARGET_STEP_SHARE * self.costs.token_interval_s)
        self.is_slow = step_pressure > 1
        if self.is_remote:  # Its prompts delay no other route.
            self.pressure = max(0.0, self.latency_s - slack_s) / (
                REMOTE_TARGET_STEP_SHARE * self.costs.token_interval_s
            )
        else:
            self.pressure = max(0.0, step_pressure, prompt_share / TARGET_PROMPT_SHARE)
        if self.prompts or self.streams:
            self.used_at_s = now_s

    def _yield_step(self, step: tuple[Reservation, Callable[[], None]], now_s: float) -> bool:
        """Leave the step for the next frame if its stream is far ahead. A smaller frame is faster for the others."""
        job, _ = step
        has_lead = job.compute_spare_s(now_s) > MIN_YIELD_SPARE_SHARE * job.timeout_s
        if job.prompt or not has_lead or job.yielded_token_count == job.token_count:
            return False
        job.yielded_token_count, job.sent_at_s = job.token_count, None  # This wait is no delay of the queue.
        self.queue.add_step(step, now_s + self.costs.token_interval_s)
        return True

    def _record_queue_delay(self, job: Reservation, step_count: int, now_s: float) -> None:
        """`job` stands for the `step_count` steps of its frame."""
        if job.sent_at_s is not None:
            delay_s = now_s - max(job.queued_at_s, job.sent_at_s + self.pacing_interval_s)
            gain = step_count / (step_count + _QUEUE_DELAY_TOKEN_COUNT * len(self.streams))
            self.queue_delay_s += gain * (min(max(0.0, delay_s), self.costs.token_interval_s) - self.queue_delay_s)

    def _compute_target_stretch(self, is_congested: bool) -> float:
        """Only a slow route is divided further, and not if its cause is shared: more frames would add to that."""
        share = self.latency_s / self.costs.token_interval_s
        if is_congested or not self.is_remote or share < UNDIVIDED_STEP_SHARE:
            return 1.0
        stretch = sum([each.load.stretch * each.load.cost_factor for each in self.members]) / len(self.members)
        return max(1.0, stretch if share > DIVIDED_STEP_SHARE else min(stretch, self._stretch))

    def _add_member_loads(self, job: Reservation, sign: int) -> None:
        step_s, prompt_share, prompt_count = sign * job.step_s, sign * job.prompt_share, sign * bool(job.prompt)
        for member, size in zip(self.members, job.sizes, strict=True):
            load = member.load
            load.job_count += sign
            load.prompt_count += prompt_count
            load.step_s += step_s
            load.prompt_share += prompt_share
            load.memory_bytes += sign * size.memory_bytes
            load.spool_bytes += sign * size.spool_bytes

    def _compute_prompt_s(self, job: Reservation, measured_stretch: float = math.inf) -> float:
        """Return the time of its computation, and of the earlier prompts' at the busiest member.

        A route has measured no wait for a core when a burst begins. So the earlier prompts also take what their member
        reports beyond `measured_stretch`.
        """
        assert job.prompt
        durations_s = []
        for load in (member.load for member in self.members):
            queued_s = load.prompt_share * job.timeout_s * max(1.0, load.stretch / measured_stretch)
            durations_s.append(load.cost_factor * (queued_s + job.prompt.idle_s))
        return max(durations_s)

    def _compute_contention_s(self, job: Reservation) -> float:
        """Return what sharing cores with other routes may add to its prompt."""
        assert job.prompt
        if self.costs.is_large or not job.is_contended:
            return 0.0
        return _CONTENTION_FACTOR * (self._shared_fit.stretch - 1) * job.prompt.idle_s

    def _count_frames(self, step_s: float, stream_count: int) -> float:
        """Return among how many frames the streams are divided. The members divide those of an unpaced route."""
        block_count = self.costs.block_count
        if not self.pacing_interval_s:
            return max(1, min(block_count, stream_count))
        chain_s = block_count * step_s * self._stretch
        return max(1.0, min(block_count, chain_s / (FRAME_BUDGET_SHARE * self.costs.token_interval_s)))

    def _compute_step_s(self, added_s: float, added_count: int) -> float:
        """Return the longer of one frame's time through the chain, and of all frames' time at the busiest member."""
        chain_s = member_s = 0.0
        pass_s = self.costs.pass_s
        for member in self.members:
            load = member.load
            step_s = load.step_s + added_s
            frame_count = self._count_frames(step_s, load.job_count + added_count)
            frame_s = load.cost_factor * (pass_s + step_s / frame_count)
            chain_s, member_s = chain_s + frame_s, max(member_s, frame_count * frame_s)
        return max(chain_s, member_s)


def _compute_used_share(job: Reservation, latency_s: float) -> float:
    """Return 0 for the first token's latency on an idle chain, and 1 for its timeout or more."""
    idle_s = min(job.prompt.idle_s, MAX_TIMEOUT_SHARE * job.timeout_s) if job.prompt else 0.0
    return min(1.0, (latency_s - idle_s) / (job.timeout_s - idle_s))
