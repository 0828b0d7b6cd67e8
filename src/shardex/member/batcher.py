"""Schedules a member's steps: those that wait for one block run in one pass over its weights.

A **turn** is one batch of decode steps, then prompts for as long as the running streams can wait, and then one write
to each neighbour. Decode steps run in order of arrival, and prompts in order of deadline. See journal/scheduling.md.

On an unpaced chain, prompts run while the streams' tokens are at other members, and then wait for the next decode
step. The slices of all members thus overlap in time, and a token is delayed by the longest one instead of their sum.
"""

import asyncio
import dataclasses
import logging
import math
from collections.abc import Callable, Iterable

from shardex.chain.layout import ROWS_PER_MEMORY_READ, compute_prompt_rank_s
from shardex.clock import get_monotonic_s
from shardex.member.job import Job
from shardex.model.execution.block import BlockStep
from shardex.tasks import start_task
from shardex.transport.connection import Connection

logger = logging.getLogger(__name__)

# Costs are in multiplications; see `ChainLayout.compute_step_cost`.
MAX_INLINE_COST = 500_000_000  # About 10 ms. A larger pass runs in a thread, so that pings and leases are answered.
MAX_INLINE_TURN_COST = 2 * MAX_INLINE_COST
INITIAL_COST_PER_S = 2e10
MAX_PASS_TOKEN_COUNT = 256
# Prompts are divided so that a new request waits this long at most, unless the pieces would be inefficient.
MAX_PREFILL_DURATION_S = 0.1
MIN_EFFICIENT_TOKEN_COUNT = 64
MIN_SLICE_TOKEN_COUNT = 4  # Beside streams, as is the next.
MIN_PREFILL_DURATION_S = 0.001
MAX_TOKEN_GAP_FACTOR = 1.5  # Of a stream's time per token without prompts.
# Streams with fewer tokens and the short prompts beside them are one burst, whose first tokens are due together.
MAX_BURST_TOKEN_COUNT = 8
# A smaller block's pass costs little more than a hop, so dividing its batches would only add passes.
MIN_PIPELINED_PARAMETER_COUNT = 1_000_000
MAX_SMALL_DECODE_COST = 120_000_000  # Unless long contexts make it take several milliseconds.
MIN_PIPELINED_JOB_COUNT = 3  # Fewer rows take as long even in Q4.
MIN_PIPELINED_PREFILL_TOKEN_COUNT = 128
MAX_SKIPPED_INTERVAL_S = 0.1  # Two such intervals still meet the default deadline of a token.
_SPEED_WEIGHT = 0.25
_TIMER_RESOLUTION_S = 0.001


@dataclasses.dataclass(slots=True)
class _Prompt:
    """A job whose prompt is not yet computed. Its oldest pending step may be computed in slices."""

    started_at_s: float
    outputs: list[bytes] = dataclasses.field(default_factory=list)  # Of the slices so far.
    token_count: int = 0  # In those slices.


@dataclasses.dataclass(slots=True)
class _Pass:
    jobs: list[Job]
    steps: list[BlockStep]
    cost: int
    slice_token_counts: list[int] | None = None  # None for decode steps.


class Batcher:
    def __init__(
        self,
        handle_outputs: Callable[[list[Job], list[bytes]], None],
        handle_error: Callable[[list[Job]], None],
        flush_outputs: Callable[[], None],
        list_gateways: Callable[[], Iterable[Connection]],
    ) -> None:
        self.activity_count = 0  # Received prefill steps, and passes.
        self._handle_outputs = handle_outputs
        self._handle_error = handle_error
        self._flush_outputs = flush_outputs
        self._list_gateways = list_gateways
        self._decoding_jobs: dict[Job, None] = {}  # Those with a pending step; an ordered set.
        self._prompts: dict[Job, _Prompt] = {}
        self._streams: dict[Job, float] = {}  # Jobs past their prompt, and when their last turn started.
        self._cost_per_s = INITIAL_COST_PER_S  # Of recent prefill passes.
        self._decode_duration_s = 0.0  # Of the last decode pass.
        self._prefill_duration_s = 0.0  # Of the last pass; 0 if that was a decode pass.
        self._max_token_gap_s = 0.0  # 0 if no ticket has stated a time per token.
        self._prefill_timer: asyncio.TimerHandle | None = None
        self._interval_s = 0.0  # Between turns, as the latest jobs' tickets ask.
        self._is_first_block = False
        self._is_scheduled = False
        self._started_at_s = 0.0
        self._loop = asyncio.get_running_loop()

    def add_job(self, job: Job) -> None:
        """Run the job's pending steps, after the other steps that arrive in this event loop iteration."""
        if job in self._streams:
            self._decoding_jobs[job] = None
        elif job in self._prompts:
            self.activity_count += 1
        else:
            self._prompts[job] = _Prompt(get_monotonic_s())
            interval_s = job.ticket.batch_interval_s
            self._interval_s = min(self._interval_s, interval_s) if len(self._prompts) > 1 else interval_s
            self._is_first_block = job.loaded.block_index == 0
            # The time that a gateway measures includes this member's slices, so it must not lengthen them in turn.
            gap_s = MAX_TOKEN_GAP_FACTOR * job.ticket.max_decode_wait_s * job.loaded.layout.block_count
            self._max_token_gap_s = min(self._max_token_gap_s or gap_s, gap_s) if len(self._prompts) > 1 else gap_s
        self._schedule_turn()

    def remove_job(self, job: Job) -> None:
        self._decoding_jobs.pop(job, None)
        self._prompts.pop(job, None)
        self._streams.pop(job, None)

    def _schedule_turn(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._run_turn)

    def _wait_for_turn(self) -> None:
        """Let steps accumulate at the head of a paced chain. They then cross every later edge in one frame.

        A stream that missed this turn must not wait for a whole further interval if that would make it late.
        """
        due_at_s = self._started_at_s + self._interval_s
        if self._interval_s > MAX_SKIPPED_INTERVAL_S and self._streams:
            due_at_s = max(min(self._streams.values()) + self._interval_s, due_at_s - self._interval_s / 2)
        delay_s = due_at_s - get_monotonic_s()
        if delay_s > _TIMER_RESOLUTION_S:
            self._is_scheduled = True
            gateways = list(self._list_gateways())
            for gateway in gateways:
                gateway.defer_reading(True)
            self._loop.call_later(delay_s, self._end_wait, gateways)

    def _end_wait(self, gateways: list[Connection]) -> None:
        for gateway in gateways:
            gateway.defer_reading(False)
        # The sockets are polled between two iterations' callbacks.
        self._loop.call_soon(self._loop.call_soon, self._run_turn)

    def _run_turn(self) -> None:
        if not self._decoding_jobs and not self._prompts:
            self._is_scheduled = False
            return
        self._started_at_s = get_monotonic_s()
        self._continue_turn(self._take_decode_pass(), None)

    def _continue_turn(self, next_pass: _Pass | None, prefill_budget: float | None) -> None:
        """Run `next_pass`, then prompts of up to `prefill_budget`, which is None until it is computed."""
        inline_cost = 0
        while True:
            if next_pass:
                if next_pass.cost > MAX_INLINE_COST:
                    self._flush_outputs()
                    start_task(self._run_in_thread(next_pass, prefill_budget))
                    return
                self._complete_pass(next_pass, *_compute_pass(next_pass))
                inline_cost += next_pass.cost
            if not self._prompts or inline_cost >= MAX_INLINE_TURN_COST or self._compute_prefill_delay_s():
                break
            is_first_prefill = prefill_budget is None
            if prefill_budget is None:
                prefill_budget = self._compute_prefill_budget()
                if inline_cost > MAX_SMALL_DECODE_COST / 4 or not self._interval_s:
                    self._flush_outputs()
            elif not self._interval_s:
                break  # Each pass is forwarded at once, so that the next member works meanwhile.
            next_pass = self._take_prefill_pass(prefill_budget, is_first_prefill)
            if next_pass is None:
                break
            prefill_budget -= next_pass.cost
        self._end_turn()

    async def _run_in_thread(self, current_pass: _Pass, prefill_budget: float | None) -> None:
        self._complete_pass(current_pass, *await asyncio.to_thread(_compute_pass, current_pass))
        if prefill_budget is None:
            self._continue_turn(None, None)
        else:
            self._end_turn()

    def _end_turn(self) -> None:
        self._flush_outputs()
        self._is_scheduled = bool(self._decoding_jobs) or any(job.pending_steps for job in self._prompts)
        if self._is_scheduled and not self._decoding_jobs and (delay_s := self._compute_prefill_delay_s()):
            self._is_scheduled = False
            if self._prefill_timer:
                self._prefill_timer.cancel()
            self._prefill_timer = self._loop.call_later(delay_s, self._schedule_turn)
        elif self._is_scheduled:
            self._loop.call_soon(self._run_remaining_steps if self._interval_s else self._run_turn)
        elif self._is_first_block and self._interval_s:
            self._wait_for_turn()

    def _run_remaining_steps(self) -> None:
        self._continue_turn(self._take_decode_pass(), None)

    def _take_decode_pass(self) -> _Pass | None:
        """Take one step from each job of the oldest job's block.

        A large block's batch is limited to one block's share of the streams. Otherwise they merge into one batch that
        travels down the chain, and all its members but one are idle. See journal/peer-comparison.md.
        """
        waiting_jobs = self._decoding_jobs
        if not waiting_jobs:
            return None
        first_job = next(iter(waiting_jobs))
        block, (_, block_index, _, layout) = first_job.block, first_job.loaded
        jobs = [job for job in waiting_jobs if job.block is block]
        mean_position = sum([job.computed_count for job in jobs]) // len(jobs)
        step_cost = layout.compute_step_cost(block_index, mean_position, 1)
        if layout.parameter_counts[block_index] < MIN_PIPELINED_PARAMETER_COUNT:
            pass_count = math.ceil(len(jobs) * max(step_cost / MAX_SMALL_DECODE_COST, 1 / MAX_PASS_TOKEN_COUNT))
            del jobs[math.ceil(len(jobs) / pass_count) :]
        else:
            del jobs[self._compute_max_job_count(layout.block_count) :]
        for job in jobs:
            del waiting_jobs[job]
            self._streams[job] = self._started_at_s
        steps = [job.create_block_step(job.cache) for job in jobs if job.cache is not None]
        return _Pass(jobs, steps, len(jobs) * step_cost + ROWS_PER_MEMORY_READ * layout.parameter_counts[block_index])

    def _compute_max_job_count(self, block_count: int) -> int:
        return max(MIN_PIPELINED_JOB_COUNT, math.ceil(len(self._streams) / block_count))

    def _has_priority_streams(self) -> bool:
        """Return whether prompts must yield to streams, as they do except within one burst on an unpaced chain."""
        return bool(self._streams) and (
            self._interval_s > 0
            or any(job.computed_count - job.ticket.prompt_token_count >= MAX_BURST_TOKEN_COUNT for job in self._streams)
            or any(job.ticket.prompt_token_count > MIN_EFFICIENT_TOKEN_COUNT for job in self._prompts)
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
        return duration_s * self._cost_per_s

    def _take_prefill_pass(self, budget: float, is_first_prefill: bool) -> _Pass | None:
        """Take one step from each prompt that fits `budget`. Only the first step of a turn is sliced to fit."""
        now_s = get_monotonic_s()
        waiting_jobs = [job for job in self._prompts if job.pending_steps]
        waiting_jobs.sort(key=lambda job: self._compute_rank_s(job, now_s))
        jobs: list[Job] = []
        token_counts: list[int] = []
        steps, total_cost = [], 0
        for job in waiting_jobs:
            (step, step_token_count), (_, block_index, _, layout) = job.pending_steps[0], job.loaded
            start = self._prompts[job].token_count
            token_count = step_token_count - start
            cost = layout.compute_step_cost(block_index, step.position + start, token_count)
            is_pipelined = layout.parameter_counts[block_index] >= MIN_PIPELINED_PARAMETER_COUNT
            max_token_count = MIN_PIPELINED_PREFILL_TOKEN_COUNT if is_pipelined else MAX_PASS_TOKEN_COUNT
            if jobs and (job.block is not jobs[0].block or sum(token_counts) + token_count > max_token_count):
                break
            if total_cost + cost > budget:
                if jobs or not is_first_prefill:
                    break
                min_token_count = MIN_SLICE_TOKEN_COUNT if self._has_priority_streams() else MIN_EFFICIENT_TOKEN_COUNT
                token_count = min(token_count, max(min_token_count, int(token_count * budget / cost)))
                cost = layout.compute_step_cost(block_index, step.position + start, token_count)
            assert job.cache is not None
            block_step = job.create_block_step(job.cache)
            if token_count < step_token_count:
                stop, row_size_bytes = start + token_count, layout.row_sizes_bytes[block_index]
                block_step.payload = block_step.payload[start * row_size_bytes : stop * row_size_bytes]
                block_step.sampling = block_step.sampling if stop == step_token_count else None
            jobs.append(job)
            steps.append(block_step)
            token_counts.append(token_count)
            total_cost += cost
            if step.position + start + token_count < job.received_count:
                break  # Its next step has an earlier deadline than any other job's.
        return _Pass(jobs, steps, total_cost, token_counts) if jobs else None

    def _compute_rank_s(self, job: Job, now_s: float) -> float:
        return compute_prompt_rank_s(job.ticket.first_token_timeout_s, now_s - self._prompts[job].started_at_s)

    def _complete_pass(self, current_pass: _Pass, outputs: list[bytes] | None, duration_s: float) -> None:
        """`outputs` is None if the computation failed."""
        self.activity_count += 1
        jobs = current_pass.jobs
        try:
            if outputs is None:
                self._handle_error(jobs)
            elif current_pass.slice_token_counts is None:
                self._decode_duration_s, self._prefill_duration_s = duration_s, 0.0
                self._handle_outputs(jobs, outputs)
            else:
                self._prefill_duration_s = duration_s
                self._record_speed(current_pass.cost, duration_s)
                self._complete_slices(jobs, outputs, current_pass.slice_token_counts)
        except Exception:
            logger.exception("cannot forward a batch of %d steps", len(jobs))
            self._handle_error(jobs)
        for job in jobs:
            if job.pending_steps and job in self._streams:
                self._decoding_jobs[job] = None
            else:
                self._decoding_jobs.pop(job, None)

    def _record_speed(self, cost: int, duration_s: float) -> None:
        if duration_s > 0:
            # A short pass is mostly overhead, so it says little about a longer one.
            weight = _SPEED_WEIGHT * min(1.0, cost / MAX_INLINE_COST)
            self._cost_per_s += weight * (cost / duration_s - self._cost_per_s)

    def _complete_slices(self, jobs: list[Job], outputs: list[bytes], token_counts: list[int]) -> None:
        completed_jobs, step_outputs = [], []
        for job, output, token_count in zip(jobs, outputs, token_counts, strict=True):
            if prompt := self._prompts.get(job):  # Otherwise it ended while a thread computed the pass.
                prompt.outputs.append(output)
                prompt.token_count += token_count
                if prompt.token_count == job.pending_steps[0].token_count:
                    completed_jobs.append(job)
                    step_outputs.append(b"".join(prompt.outputs))
                    prompt.outputs, prompt.token_count = [], 0
        if completed_jobs:
            self._handle_outputs(completed_jobs, step_outputs)
        for job in completed_jobs:
            if job.computed_count >= job.ticket.prompt_token_count and job in self._prompts:
                del self._prompts[job]
                self._streams[job] = self._started_at_s


def _compute_pass(current_pass: _Pass) -> tuple[list[bytes] | None, float]:
    """Return the outputs, or None after a failure such as a lack of memory, and the duration."""
    started_at_s = get_monotonic_s()
    try:
        outputs = current_pass.jobs[0].block.run_steps(current_pass.steps)
    except Exception:
        logger.exception("a batch of %d steps failed", len(current_pass.steps))
        return None, 0.0
    return outputs, get_monotonic_s() - started_at_s
