"""Keeps a chain's streams in one batch, for members that share their cores and their memory bus.

Such members gain nothing from running batches at the same time, and each further batch reads all weights again.
See journal/shared-machine-batches.md.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from shardex.clock import get_monotonic_s
from shardex.member.batcher import MIN_EFFICIENT_TOKEN_COUNT, Batcher, _Pass
from shardex.member.job import Job

_TIMEOUT_FACTOR = 2  # Of the time that the last batch is expected to take through the chain.


class LockstepBatcher(Batcher):
    """The first member holds decode steps until each stream of its previous batch has returned, ended or timed out.

    Short prompts join that batch, up to MIN_EFFICIENT_TOKEN_COUNT tokens of them at a time.
    """

    min_pipelined_job_count = 32  # A larger batch is bound by arithmetic.

    def __init__(self, *callbacks: Callable[..., Any]) -> None:
        super().__init__(*callbacks)
        self._held_jobs: dict[Job, None] = {}  # An ordered set.
        self._awaited_jobs: set[Job] = set()
        self._release_timer: asyncio.TimerHandle | None = None

    def add_job(self, job: Job) -> None:
        is_new = job not in self._streams and job not in self._prompts and not job.is_restoring
        if is_new and _count_prompt_tokens(job) <= MIN_EFFICIENT_TOKEN_COUNT:
            self._streams[job] = get_monotonic_s()
        if job.loaded.block_index == 0 and job in self._streams:
            self._held_jobs[job] = None
            self._stop_awaiting_job(job)
        else:
            super().add_job(job)

    def remove_job(self, job: Job) -> None:
        super().remove_job(job)
        self._held_jobs.pop(job, None)
        self._stop_awaiting_job(job)

    def _take_decode_pass(self) -> _Pass | None:
        if next_pass := super()._take_decode_pass():
            _, block_index, _, layout = next_pass.jobs[0].loaded
            next_pass.cost += sum(map(_count_prompt_tokens, next_pass.jobs)) * layout.parameter_counts[block_index]
        return next_pass

    def _complete_pass(self, current_pass: _Pass, outputs: list[bytes] | None, duration_s: float) -> None:
        if not self._awaited_jobs.isdisjoint(current_pass.jobs):
            self._cancel_timer()
            timeout_s = _TIMEOUT_FACTOR * current_pass.jobs[0].loaded.layout.block_count * duration_s
            self._release_timer = self._loop.call_later(timeout_s, self._release_jobs)
        super()._complete_pass(current_pass, outputs, duration_s)

    def _stop_awaiting_job(self, job: Job) -> None:
        self._awaited_jobs.discard(job)
        if not self._awaited_jobs:
            self._release_jobs()

    def _cancel_timer(self) -> None:
        if self._release_timer:
            self._release_timer.cancel()

    def _release_jobs(self) -> None:
        self._cancel_timer()
        self._awaited_jobs.clear()
        total_token_count = 0
        for job in list(self._held_jobs):
            total_token_count += (token_count := _count_prompt_tokens(job))
            if token_count and total_token_count > MIN_EFFICIENT_TOKEN_COUNT:
                continue
            del self._held_jobs[job]
            if job.pending_steps:  # The end of a pass also schedules the steps that arrived during it.
                self._awaited_jobs.add(job)
                super().add_job(job)


def _count_prompt_tokens(job: Job) -> int:
    """Return the number of the prompt's positions that are not yet computed."""
    return max(0, job.ticket.prompt_token_count - job.computed_count)
