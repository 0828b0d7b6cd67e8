"""Schedules a member's steps: those that wait for one block run in one pass over its weights.

A **turn** is one pass of decode steps, then one pass of prompts for as long as the running streams can wait. Each pass
is forwarded at once. Decode steps run in order of arrival, and prompts in order of deadline. See journal/scheduling.md.

Every block size follows the same rule: work that is cheaper than a hop gets no pass of its own. So a cheap prompt runs
with the decode steps, and a batch is divided only into parts that are worth their hops.

On an unpaced chain, prompts run while the streams' tokens are at other members, and then wait for the next decode
step. The slices of all members thus overlap in time, and a token is delayed by the longest one instead of their sum.
"""

import asyncio
import dataclasses
import itertools
import logging
import math
import operator
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct

from shardex.chain.frames import HOP_COST, MAX_FRAME_STEP_COUNT, MAX_MATRIX_SIZE_BYTES, Frame, is_cheap_prompt
from shardex.chain.layout import ROWS_PER_MEMORY_READ, compute_prompt_rank_s
from shardex.clock import get_monotonic_s
from shardex.member.forwarding import Forwarder
from shardex.member.hop_meter import HopMeter
from shardex.member.job import Job
from shardex.model.execution.block import BlockStep
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

# Costs are in multiplications; see `ChainLayout.compute_step_cost`.
MAX_INLINE_COST = 500_000_000  # About 10 ms. A larger pass runs in a thread, so that pings and leases are answered.
INITIAL_COST_PER_S = 2e10
# A member that waits for a core measures a low speed. Shorter slices would add hops to the overload that causes it.
MIN_PACED_SLICE_COST = 8 * HOP_COST
# Prompts are divided so that a new request waits this long at most, unless the pieces would be inefficient.
MAX_PREFILL_DURATION_S = 0.1
MIN_EFFICIENT_TOKEN_COUNT = 64
MIN_SLICE_TOKEN_COUNT = 4  # Beside streams, as is the next.
MIN_PREFILL_DURATION_S = 0.001
MAX_TOKEN_GAP_FACTOR = 1.5  # Of a stream's time per token without prompts.
# Streams with fewer tokens and the short prompts beside them are one burst, whose first tokens are due together.
MAX_BURST_TOKEN_COUNT = 8
MIN_PIPELINED_JOB_COUNT = 3  # Fewer rows take as long even in Q4.
_SPEED_WEIGHT = 0.25
_TIMER_RESOLUTION_S = 0.001
# Of the event loop, between two turns. A ping is read, answered and written in three, which would each include a pass.
_IDLE_ITERATION_COUNT = 4
_get_cache, _get_sampling = operator.attrgetter("cache"), operator.attrgetter("ticket.sampling")


@dataclasses.dataclass(slots=True)
class _Prompt:
    """A job whose prompt is not yet computed."""

    started_at_s: float
    queued_at_s: float = math.inf  # Since when it has had rows to compute.


class Pass(Struct, gc=False):
    jobs: list[Job]
    steps: list[BlockStep]
    cost: int
    queued_at_s: float  # Of its first step.
    is_prefill: bool


class PassResult(NamedTuple):
    outputs: list[bytes] | None  # None after a failure, such as a lack of memory.
    started_at_s: float
    duration_s: float
    read_cpu_time_s: Callable[[], float]  # Call it once the outputs are sent; see `HopMeter.record_pass`.


class Batcher:
    def __init__(
        self,
        forwarder: Forwarder,
        handle_error: Callable[[list[Job]], None],
        meter: HopMeter,
    ) -> None:
        self.activity_count = 0  # Received prefill steps, and passes.
        self._forwarder = forwarder
        self._handle_error = handle_error
        self._meter = meter
        self._decoding_jobs: dict[Job, float] = {}  # Streams with a pending step, and since when; oldest first.
        self._prompts: dict[Job, _Prompt] = {}
        self._streams: dict[Job, float] = {}  # Jobs past their prompt, and when their last turn started.
        self._cost_per_s = INITIAL_COST_PER_S  # Of recent prefill passes.
        self._frame_ended_at_s = -math.inf  # Of the last `run_frame`.
        self._decode_duration_s = 0.0  # Of the last decode pass.
        self._prefill_duration_s = 0.0  # Of the last prefill pass.
        self._max_token_gap_s = 0.0  # 0 if no ticket has stated a time per token.
        self._prefill_timer: asyncio.TimerHandle | None = None
        self._interval_s = 0.0  # Between the scheduler's frames, as the latest jobs' tickets state it.
        self._is_scheduled = False
        self._pass_jobs: list[Job] = []  # Those that an exception in the current turn fails.
        self._started_at_s = 0.0
        self._loop = asyncio.get_running_loop()

    def add_jobs(self, jobs: Iterable[Job]) -> None:
        """Run the jobs' pending steps, with the other steps that arrive in this event loop iteration."""
        now_s, streams, decoding_jobs = get_monotonic_s(), self._streams, self._decoding_jobs
        for job in jobs:
            if job not in streams and job not in self._prompts:
                self._register_job(job, now_s)
            if job in streams:
                decoding_jobs.setdefault(job, now_s)
            else:
                self._prompts[job].queued_at_s = min(self._prompts[job].queued_at_s, now_s)
                self.activity_count += 1
        self._schedule_turn()

    def run_frame(self, jobs: list[Job], frame: Frame) -> bool:
        """Run and forward a regular frame now, and return True, if it would be a turn's only pass anyway.

        A frame that directly follows another is left to the next turn, so a backlog merges, and cannot block the loop.
        """
        if (started_at_s := get_monotonic_s()) < self._frame_ended_at_s + _TIMER_RESOLUTION_S:
            return False
        first_job, job_count, streams = jobs[0], len(jobs), self._streams
        _, block_index, block, layout = first_job.loaded
        is_paced = first_job.ticket.batch_interval_s > 0
        if self._is_scheduled or (not is_paced and (self._prompts or job_count < len(streams))):
            return False
        position_count, row_count = sum(frame.positions), len(frame.rows) // first_job.row_size_bytes
        step_cost = layout.compute_step_cost(block_index, position_count // job_count, 1)
        row_cost, row_counts = layout.parameter_counts[block_index], [1] * job_count
        if job_count * step_cost + (row_count - job_count + ROWS_PER_MEMORY_READ) * row_cost > MAX_INLINE_COST:
            return False
        if job_count > self._compute_max_job_count(first_job, step_cost):
            return False
        times = self._meter.current
        if prompt_count := frame.positions.count(0):
            row_counts = [size_bytes // first_job.row_size_bytes for size_bytes in frame.sizes_bytes]
            if not is_cheap_prompt(layout, block_index, 0, max(row_counts)):
                return False
            self._adopt_timing(jobs[frame.positions.index(0)])
        streams.update(zip(jobs, itertools.repeat(started_at_s)))
        self.activity_count += 1
        times.decode_row_count += job_count - prompt_count
        times.prompt_row_count += row_count - job_count + prompt_count
        times.cached_position_count += position_count
        try:
            cpu_started_at_s, samplings = time.thread_time(), map(_get_sampling, jobs)
            output_rows = block.run_matrix(list(map(_get_cache, jobs)), row_counts, frame.rows, samplings)
            ended_at_s, queued_s = get_monotonic_s(), started_at_s - first_job.source.received_at_s
            self._decode_duration_s = ended_at_s - started_at_s
            self._forwarder.forward_frame(jobs, frame, output_rows, ended_at_s)
            cpu_time_s = time.thread_time() - cpu_started_at_s
            self._meter.record_pass(first_job.gateway, queued_s, self._decode_duration_s, cpu_time_s)
        except Exception:
            logger.exception("a frame of %d steps failed", job_count)
            self._handle_error(jobs)
        self._frame_ended_at_s = get_monotonic_s()
        return True

    def remove_job(self, job: Job) -> None:
        self._decoding_jobs.pop(job, None)
        self._prompts.pop(job, None)
        self._streams.pop(job, None)

    def _adopt_timing(self, job: Job) -> None:
        ticket = job.ticket
        self._interval_s = min(self._interval_s, ticket.batch_interval_s) if self._prompts else ticket.batch_interval_s
        # The time that a gateway measures includes this member's slices, so it must not lengthen them in turn.
        gap_s = MAX_TOKEN_GAP_FACTOR * ticket.max_decode_wait_s * job.loaded.layout.block_count
        self._max_token_gap_s = min(self._max_token_gap_s or gap_s, gap_s) if self._prompts else gap_s

    def _register_job(self, job: Job, now_s: float) -> None:
        self._adopt_timing(job)
        is_whole = len(job.pending_steps) == 1 and job.received_count == job.prompt_token_count
        if is_whole and not job.is_restoring and self._can_join_streams(job):
            self._streams[job] = now_s
        else:
            self._prompts[job] = _Prompt(now_s)

    def _can_join_streams(self, job: Job) -> bool:
        """Return whether a prompt that arrived as one step runs with the decode steps."""
        _, block_index, _, layout = job.loaded
        return is_cheap_prompt(layout, block_index, job.computed_count, job.received_count - job.computed_count)

    def _schedule_turn(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._call_in_turn, self._run_turn)

    def _call_in_turn(self, function: Callable[[], None]) -> None:
        try:
            function()
        except Exception:
            self._abort_turn()

    def _abort_turn(self) -> None:
        """Fail the jobs of the current pass, or without one all that wait, since the next turn would fail alike."""
        jobs = self._pass_jobs or [*self._decoding_jobs, *(job for job in self._prompts if job.pending_steps)]
        logger.exception("a turn with %d jobs failed", len(jobs))
        self._pass_jobs, self._is_scheduled = [], False
        for job in jobs:
            self.remove_job(job)
        if jobs:
            self._schedule_turn()
            self._handle_error([job for job in jobs if job.is_running])

    def _run_turn(self) -> None:
        self._started_at_s = get_monotonic_s()
        if self._decoding_jobs:
            self._run_pass(self._take_decode_pass(), self._run_prompts)
        elif self._compute_prefill_delay_s():
            self._end_turn()
        else:
            self._run_prompts()

    def _run_prompts(self) -> None:
        self._run_pass(self._take_prefill_pass() if self._prompts else None, self._end_turn)

    def _run_pass(self, next_pass: Pass | None, continue_turn: Callable[[], None]) -> None:
        if next_pass and next_pass.cost > MAX_INLINE_COST:
            start_task(self._run_in_thread(next_pass, continue_turn))
            return
        if next_pass:
            self._complete_pass(next_pass, _compute_pass(next_pass))
        self._pass_jobs = []
        continue_turn()

    async def _run_in_thread(self, current_pass: Pass, continue_turn: Callable[[], None]) -> None:
        try:
            self._complete_pass(current_pass, await asyncio.to_thread(_compute_pass_in_thread, current_pass))
            self._pass_jobs = []
            continue_turn()
        except Exception:
            self._abort_turn()

    def _end_turn(self) -> None:
        self._is_scheduled = bool(self._decoding_jobs) or any(job.pending_steps for job in self._prompts)
        if self._is_scheduled and not self._decoding_jobs and (delay_s := self._compute_prefill_delay_s()):
            self._is_scheduled = False
            if self._prefill_timer:
                self._prefill_timer.cancel()
            self._prefill_timer = self._loop.call_later(delay_s, self._schedule_turn)
        elif self._is_scheduled:
            self._defer_turn(_IDLE_ITERATION_COUNT)

    def _defer_turn(self, iteration_count: int) -> None:
        if iteration_count:
            self._loop.call_soon(self._defer_turn, iteration_count - 1)
        else:
            self._call_in_turn(self._run_turn)

    def _take_decode_pass(self) -> Pass:
        """Take the pending steps of the streams of the oldest one's block."""
        waiting_jobs = self._decoding_jobs
        first_job, queued_at_s = next(iter(waiting_jobs.items()))
        block, (_, block_index, _, layout) = first_job.block, first_job.loaded
        jobs, position_count = [], 0
        for job in waiting_jobs:
            if job.block is block:
                jobs.append(job)
                position_count += job.computed_count
        self._pass_jobs = jobs
        mean_position, row_cost = position_count // len(jobs), layout.parameter_counts[block_index]
        step_cost = layout.compute_step_cost(block_index, mean_position, 1)
        if len(jobs) > MIN_PIPELINED_JOB_COUNT:
            del jobs[min(MAX_FRAME_STEP_COUNT, self._compute_max_job_count(first_job, step_cost)) :]
        steps, streams, size_bytes, prompt_row_count = [], self._streams, 0, 0
        for job in jobs:
            del waiting_jobs[job]
            streams[job] = self._started_at_s
            steps.append(step := job.take_step())
            size_bytes += len(step.payload)
            if job.computed_count < job.prompt_token_count:
                prompt_row_count += job.prompt_token_count - job.computed_count
        row_count, times = size_bytes // first_job.row_size_bytes, self._meter.current
        times.decode_row_count += row_count - prompt_row_count
        times.prompt_row_count += prompt_row_count
        times.cached_position_count += len(jobs) * mean_position
        cost = len(jobs) * step_cost + (row_count - len(jobs) + ROWS_PER_MEMORY_READ) * row_cost
        return Pass(jobs, steps, cost, queued_at_s, False)

    def _compute_max_job_count(self, job: Job, step_cost: int) -> int:
        """Limit a batch to one block's share of the streams, unless that would be cheap or the scheduler divides them.

        Otherwise the streams merge into one batch that travels down the chain, and all its members but one are idle.
        See journal/peer-comparison.md.
        """
        if self._interval_s:
            return MAX_FRAME_STEP_COUNT
        _, block_index, _, layout = job.loaded
        undivided_count = (HOP_COST - ROWS_PER_MEMORY_READ * layout.parameter_counts[block_index]) // step_cost
        return max(MIN_PIPELINED_JOB_COUNT, math.ceil(len(self._streams) / layout.block_count), undivided_count)

    def _has_priority_streams(self) -> bool:
        """Return whether prompts must yield to streams, as they do except within one burst on an unpaced chain."""
        return bool(self._streams) and (
            self._interval_s > 0
            or any(job.computed_count - job.prompt_token_count >= MAX_BURST_TOKEN_COUNT for job in self._streams)
            or any(job.prompt_token_count > MIN_EFFICIENT_TOKEN_COUNT for job in self._prompts)
        )

    def _compute_slack_s(self) -> float:
        """Return the time until the next expected decode step has to start, or -inf if none is expected."""
        if self._interval_s or not self._has_priority_streams():
            return -math.inf
        offset_s, min_slack_s = self._max_token_gap_s - get_monotonic_s(), _TIMER_RESOLUTION_S - self._get_grace_s()
        slacks_s = [started_at_s + offset_s for started_at_s in self._streams.values()]
        return min([slack_s for slack_s in slacks_s if slack_s > min_slack_s], default=-math.inf)

    def _get_grace_s(self) -> float:
        """Return for how long an overdue decode step is still expected."""
        return min(self._max_token_gap_s, MAX_PREFILL_DURATION_S)

    def _compute_prefill_delay_s(self) -> float:
        """Return how long to wait for a decode step that one more slice would delay."""
        if not self._prefill_duration_s or (slack_s := self._compute_slack_s()) >= self._prefill_duration_s:
            return 0.0
        return max(0.0, slack_s + self._get_grace_s())

    def _compute_prefill_budget(self) -> float:
        duration_s = MAX_PREFILL_DURATION_S
        if self._has_priority_streams():
            wait_s = max(self._compute_slack_s(), min([job.ticket.max_decode_wait_s for job in self._streams]))
            duration_s = max(MIN_PREFILL_DURATION_S, self._decode_duration_s, min(duration_s, wait_s))
        return max(duration_s * self._cost_per_s, MIN_PACED_SLICE_COST if self._interval_s else 0)

    def _take_prefill_pass(self) -> Pass | None:
        """Take the rows of the most urgent prompts that fit the budget. Only the first one may stay incomplete."""
        now_s = get_monotonic_s()
        waiting_jobs = [job for job in self._prompts if job.pending_steps]
        if not waiting_jobs:
            return None
        waiting_jobs.sort(key=lambda job: self._compute_rank_s(job, now_s))
        budget, (first_job, *_) = self._compute_prefill_budget(), waiting_jobs
        _, block_index, _, layout = first_job.loaded
        next_pass = Pass([], [], 0, self._prompts[first_job].queued_at_s, True)
        free_count, times = self._compute_max_prompt_row_count(first_job), self._meter.current
        for job in waiting_jobs:
            self._pass_jobs = [*next_pass.jobs, job]
            pending_count = job.count_pending_prompt_rows()
            token_count = min(pending_count, free_count)
            cost = layout.compute_step_cost(block_index, job.computed_count, token_count)
            if next_pass.jobs:
                is_complete = job.computed_count + token_count == job.prompt_token_count
                if job.block is not first_job.block or not is_complete or next_pass.cost + cost > budget:
                    break
            elif cost > budget:
                min_token_count = MIN_SLICE_TOKEN_COUNT if self._has_priority_streams() else MIN_EFFICIENT_TOKEN_COUNT
                token_count = min(token_count, max(min_token_count, int(token_count * budget / cost)))
                cost = layout.compute_step_cost(block_index, job.computed_count, token_count)
            next_pass.jobs.append(job)
            next_pass.steps.append(job.take_prompt_step(token_count))
            next_pass.cost += cost
            free_count -= token_count
            times.prompt_row_count += token_count
            times.cached_position_count += job.computed_count
            if token_count < pending_count:
                break  # Its next rows have an earlier deadline than any other job's.
        self._pass_jobs = next_pass.jobs
        return next_pass

    def _compute_max_prompt_row_count(self, job: Job) -> int:
        """Short passes let the next member work meanwhile. A paced chain saves hops instead."""
        _, block_index, _, layout = job.loaded
        if not self._interval_s:
            return layout.prefill_step_token_count
        token_count = job.count_pending_prompt_rows()
        cost = layout.compute_step_cost(block_index, job.computed_count, token_count)
        row_size_bytes = max(layout.row_sizes_bytes[block_index : min(block_index + 2, layout.block_count)])
        max_count = min(MAX_INLINE_COST * token_count // cost, MAX_MATRIX_SIZE_BYTES // row_size_bytes)
        return max(layout.prefill_step_token_count, max_count)

    def _compute_rank_s(self, job: Job, now_s: float) -> float:
        return compute_prompt_rank_s(job.ticket.first_token_timeout_s, now_s - self._prompts[job].started_at_s)

    def _complete_pass(self, current_pass: Pass, result: PassResult) -> None:
        self.activity_count += 1
        jobs, (outputs, started_at_s, duration_s, read_cpu_time_s) = current_pass.jobs, result
        try:
            if outputs is None:
                self._handle_error(jobs)
            else:
                self._forwarder.forward_steps(jobs, outputs, current_pass.is_prefill)
        except Exception:
            logger.exception("cannot forward a batch of %d steps", len(jobs))
            self._handle_error(jobs)
        queued_s = started_at_s - current_pass.queued_at_s
        self._meter.record_pass(jobs[0].gateway, queued_s, duration_s, read_cpu_time_s(), current_pass.is_prefill)
        if current_pass.is_prefill:
            self._prefill_duration_s = duration_s
            self._record_speed(current_pass.cost, duration_s)
            self._advance_prompts(jobs, started_at_s + duration_s, duration_s)
        else:
            self._decode_duration_s = duration_s
        for job in jobs:
            if job.pending_steps and job in self._streams:
                self._decoding_jobs.setdefault(job, started_at_s)

    def _record_speed(self, cost: int, duration_s: float) -> None:
        if duration_s > 0:
            # A short pass is mostly overhead, so it says little about a longer one.
            weight = _SPEED_WEIGHT * min(1.0, cost / MAX_INLINE_COST)
            self._cost_per_s += weight * (cost / duration_s - self._cost_per_s)

    def _advance_prompts(self, jobs: list[Job], now_s: float, duration_s: float) -> None:
        for job in jobs:
            if prompt := self._prompts.get(job):  # Otherwise it has ended.
                prompt.queued_at_s = now_s if job.pending_steps else math.inf
                if job.computed_count >= job.prompt_token_count:
                    del self._prompts[job]
                    # Its first decode step is due as much later as its prompt is slower at the remaining members.
                    remaining_count = job.loaded.layout.block_count - job.loaded.block_index
                    delay_s = remaining_count * max(0.0, duration_s - self._decode_duration_s)
                    self._streams[job] = self._started_at_s + delay_s


def _compute_pass(current_pass: Pass) -> PassResult:
    started_at_s, cpu_started_at_s = get_monotonic_s(), time.thread_time()
    try:
        outputs = current_pass.jobs[0].block.run_steps(current_pass.steps)
    except Exception:
        logger.exception("a batch of %d steps failed", len(current_pass.steps))
        return PassResult(None, started_at_s, 0.0, lambda: 0.0)
    duration_s = get_monotonic_s() - started_at_s
    return PassResult(outputs, started_at_s, duration_s, lambda: time.thread_time() - cpu_started_at_s)


def _compute_pass_in_thread(current_pass: Pass) -> PassResult:
    cpu_time_s = (result := _compute_pass(current_pass)).read_cpu_time_s()  # No other thread has this one's clock.
    return result._replace(read_cpu_time_s=lambda: cpu_time_s)
