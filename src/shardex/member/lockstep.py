"""Keeps a chain's streams in one or two batches, for members that share their cores and their memory bus.

Each further batch reads all weights again, and its threads compete with the others'.
See journal/shared-machine-batches.md.
"""

import asyncio
import math
from collections.abc import Iterable
from typing import Any

from shardex.chain.frames import Frame
from shardex.chain.layout import ROWS_PER_MEMORY_READ
from shardex.clock import get_monotonic_s
from shardex.member.batcher import MIN_EFFICIENT_TOKEN_COUNT, Batcher, Pass, PassResult
from shardex.member.job import Job
from shardex.model.kernels.thread_limit import ThreadLimit

_TIMEOUT_FACTOR = 2  # Of the time that a batch is expected to take through the chain.
# From here on, two batches have half of the cores each, so that one is computed while the other is between members.
_MIN_DIVIDED_STREAM_COUNT = 2 * ROWS_PER_MEMORY_READ
_MAX_DIVIDED_PARAMETER_COUNT = 100_000_000  # Reading a larger block twice takes longer than a hop.


class LockstepBatcher(Batcher):
    """The first member holds steps until they fill a batch, or every other stream has ended or timed out.

    Short prompts join those batches, up to MIN_EFFICIENT_TOKEN_COUNT tokens of them at a time. Beside a longer prompt
    neither applies, because its slices are timed to each stream's own next step.
    """

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._held_jobs: dict[Job, None] = {}  # An ordered set.
        self._deadlines_s: dict[Job, float] = {}  # Of the released streams that are expected to return.
        self._release_timer: asyncio.TimerHandle | None = None
        self._is_release_due = False

    def add_jobs(self, jobs: Iterable[Job]) -> None:
        for job in jobs:
            if job not in self._streams and job not in self._prompts:
                self._register_job(job, get_monotonic_s())
            if job.loaded.block_index == 0 and job in self._streams and not self._prompts:
                self._held_jobs[job] = None
            else:
                super().add_jobs([job])
            self._stop_awaiting_job(job)

    def run_frame(self, jobs: list[Job], frame: Frame) -> bool:
        return False  # Its steps may have to wait for others.

    def remove_job(self, job: Job) -> None:
        super().remove_job(job)
        self._held_jobs.pop(job, None)
        self._stop_awaiting_job(job)

    def _can_join_streams(self, job: Job) -> bool:
        return not self._prompts and _count_prompt_tokens(job) <= MIN_EFFICIENT_TOKEN_COUNT

    def _count_batches(self) -> int:
        if len(self._streams) < _MIN_DIVIDED_STREAM_COUNT:
            return 1
        layout = next(iter(self._streams)).loaded.layout
        return 2 if max(layout.parameter_counts) <= _MAX_DIVIDED_PARAMETER_COUNT else 1

    def _compute_max_job_count(self, job: Job, step_cost: int) -> int:
        return math.ceil(len(self._streams) / self._count_batches())

    def _take_decode_pass(self) -> Pass:
        ThreadLimit.core_share = 1 / self._count_batches()
        return super()._take_decode_pass()

    def _complete_pass(self, current_pass: Pass, result: PassResult) -> None:
        timeout_s = _TIMEOUT_FACTOR * current_pass.jobs[0].loaded.layout.block_count * result.duration_s
        self._deadlines_s |= dict.fromkeys(self._deadlines_s.keys() & current_pass.jobs, self._loop.time() + timeout_s)
        super()._complete_pass(current_pass, result)
        self._schedule_release()

    def _stop_awaiting_job(self, job: Job) -> None:
        self._deadlines_s.pop(job, None)
        self._schedule_release()

    def _schedule_release(self) -> None:
        """Decide after the other steps that arrive in this event loop iteration."""
        if self._held_jobs and not self._is_release_due:
            self._is_release_due = True
            self._loop.call_soon(self._release_batch, self._loop.time())

    def _release_batch(self, now_s: float) -> None:
        self._is_release_due = False
        if self._release_timer:
            self._release_timer.cancel()
        self._deadlines_s = {job: deadline_s for job, deadline_s in self._deadlines_s.items() if deadline_s > now_s}
        if self._decoding_jobs:
            return  # The end of their pass calls this again.
        if len(self._held_jobs) < (len(self._held_jobs) + len(self._deadlines_s)) // self._count_batches():
            if (deadline_s := min(self._deadlines_s.values())) < math.inf:
                self._release_timer = self._loop.call_at(deadline_s, self._release_batch, deadline_s)
            return
        total_token_count = 0
        for job in list(self._held_jobs):
            total_token_count += (token_count := _count_prompt_tokens(job))
            if not token_count or total_token_count <= MIN_EFFICIENT_TOKEN_COUNT:
                del self._held_jobs[job]
                if job.pending_steps:  # The end of a pass also schedules the steps that arrived during it.
                    self._deadlines_s[job] = math.inf
                    super().add_jobs([job])


def _count_prompt_tokens(job: Job) -> int:
    """Return the number of the prompt's positions that are not yet computed."""
    return max(0, job.prompt_token_count - job.computed_count)
