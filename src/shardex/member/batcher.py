"""Continuous batching: the steps that are waiting for one block run in one pass over its weights."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterator

from shardex.clock import get_monotonic_s
from shardex.member.job import Job
from shardex.model.block import BlockStep
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

TARGET_BATCH_STEP_COUNT = 64  # A larger batch saves too little to wait for.
_MAX_STEP_INTERVAL_S = 0.05
MAX_BATCH_TOKEN_COUNT = 256
# A larger computation runs in a thread, so that leases and pings are answered meanwhile.
MAX_INLINE_MULTIPLICATION_COUNT = 200_000_000
# A smaller block's pass costs little more than a hop, so dividing its batches would only add passes.
MIN_PIPELINED_PARAMETER_COUNT = 1_000_000
# Batches are not divided below these sizes, at which reading the weights dominates a pass.
MIN_PIPELINED_JOB_COUNT = 4
MIN_PIPELINED_PREFILL_TOKEN_COUNT = 128
_TOKENS_PER_WEIGHT_READ = 8  # A pass of up to this many tokens takes about as long as a pass of one.


class Batcher:
    def __init__(
        self, handle_outputs: Callable[[list[Job], list[bytes]], None], handle_error: Callable[[list[Job]], None]
    ) -> None:
        self._handle_outputs = handle_outputs
        self._handle_error = handle_error
        self._waiting_jobs: dict[Job, None] = {}  # An ordered set.
        self._pipelined_jobs: set[Job] = set()  # Includes ended jobs until the next batch.
        self._is_scheduled = False
        self._started_at_s = 0.0
        self._step_interval_s = 0.0  # The recent mean time between steps.
        self._loop = asyncio.get_running_loop()

    def add_job(self, job: Job) -> None:
        """Run the job's pending steps, after the other steps that arrive in this event loop iteration."""
        self._waiting_jobs[job] = None
        if not self._is_scheduled:
            self._is_scheduled = True
            self._schedule_batch()

    def _schedule_batch(self) -> None:
        job = next(iter(self._waiting_jobs))
        if job.ticket.batch_interval_s and job.loaded.block_index == 0:
            self._loop.call_soon(self._wait_for_steps, job.ticket.batch_interval_s)
        else:
            self._loop.call_soon(self._run_batch)

    def _wait_for_steps(self, max_interval_s: float) -> None:
        """Let steps accumulate at the head of the chain. They then cross every later edge in one frame."""
        interval_s = min(max_interval_s, TARGET_BATCH_STEP_COUNT * self._step_interval_s)
        delay_s = self._started_at_s + interval_s - get_monotonic_s()
        if delay_s > 0 and len(self._waiting_jobs) < TARGET_BATCH_STEP_COUNT:
            # Blocking leaves the arriving steps in the sockets; a timer would wake the process for each one.
            time.sleep(delay_s)
        self._loop.call_soon(self._run_batch)

    def _run_batch(self) -> None:
        jobs, steps, token_count = self._take_batch()
        if not jobs:
            self._is_scheduled = False
            return
        now_s = get_monotonic_s()
        step_interval_s = min(now_s - self._started_at_s, _MAX_STEP_INTERVAL_S) / len(jobs)
        self._step_interval_s += 0.25 * (step_interval_s - self._step_interval_s)
        self._started_at_s = now_s
        _, block_index, _, layout = jobs[0].loaded
        read_count = max(1, token_count / _TOKENS_PER_WEIGHT_READ)
        if read_count * layout.parameter_counts[block_index] > MAX_INLINE_MULTIPLICATION_COUNT:
            start_task(self._run_in_thread(jobs, steps))
            return
        with self._complete_batch(jobs):
            self._handle_outputs(jobs, jobs[0].block.run_steps(steps))

    async def _run_in_thread(self, jobs: list[Job], steps: list[BlockStep]) -> None:
        with self._complete_batch(jobs):
            self._handle_outputs(jobs, await asyncio.to_thread(jobs[0].block.run_steps, steps))

    def _take_batch(self) -> tuple[list[Job], list[BlockStep], int]:
        """Take one step from each job of the oldest job's block. A decode step never waits for a prefill."""
        jobs: list[Job] = []
        steps: list[BlockStep] = []
        batch_token_count = 0
        max_job_count = self._compute_max_job_count()
        for job in list(self._waiting_jobs):
            if job.cache is not None and job.pending_steps:
                token_count = job.pending_steps[0].token_count
                is_full = len(jobs) >= max_job_count
                if token_count > 1:
                    max_token_count = MIN_PIPELINED_PREFILL_TOKEN_COUNT if is_full else MAX_BATCH_TOKEN_COUNT
                    is_full = batch_token_count + token_count > max_token_count
                if jobs and (is_full or job.block is not jobs[0].block):
                    continue
                jobs.append(job)
                steps.append(job.create_block_step(job.cache))
                batch_token_count += token_count
            del self._waiting_jobs[job]
        return jobs, steps, batch_token_count

    def _compute_max_job_count(self) -> int:
        """Limit a batch to one block's share of the running jobs.

        Otherwise they merge into one batch that travels down the chain, and all its members but one are idle.
        See journal/peer-comparison.md.
        """
        _, block_index, _, layout = next(iter(self._waiting_jobs)).loaded
        if layout.parameter_counts[block_index] < MIN_PIPELINED_PARAMETER_COUNT:
            return len(self._waiting_jobs)
        self._pipelined_jobs = {job for job in (*self._pipelined_jobs, *self._waiting_jobs) if job.is_running}
        return max(MIN_PIPELINED_JOB_COUNT, -(-len(self._pipelined_jobs) // layout.block_count))

    @contextlib.contextmanager
    def _complete_batch(self, jobs: list[Job]) -> Iterator[None]:
        """Fail `jobs` if the body raises, as when memory runs out; then schedule the next batch."""
        try:
            yield
        except Exception:
            logger.exception("a batch of %d steps failed", len(jobs))
            self._handle_error(jobs)
        for job in jobs:
            if job.pending_steps:
                self._waiting_jobs[job] = None
        self._is_scheduled = bool(self._waiting_jobs)
        if self._is_scheduled:
            self._loop.call_soon(self._run_batch)
