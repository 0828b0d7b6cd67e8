"""Keeps a chain's streams in one batch, for members that share their cores and their memory bus.

Such members gain nothing from running batches at the same time, and each further batch reads all weights again.
See journal/shared-machine-batches.md.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from shardex.member.batcher import Batcher
from shardex.member.job import Job

_TIMEOUT_FACTOR = 2  # Of the time that the last batch is expected to take through the chain.


class LockstepBatcher(Batcher):
    """The first member holds decode steps until each stream of its previous batch has returned, ended or timed out."""

    min_pipelined_job_count = 32  # A larger batch is bound by arithmetic.

    def __init__(self, *callbacks: Callable[..., Any]) -> None:
        super().__init__(*callbacks)
        self._held_jobs: dict[Job, None] = {}  # An ordered set.
        self._awaited_jobs: set[Job] = set()
        self._release_timer: asyncio.TimerHandle | None = None

    def add_job(self, job: Job) -> None:
        if job.loaded.block_index == 0 and job in self._streams:
            self._held_jobs[job] = None
            self._stop_awaiting_job(job)
        else:
            super().add_job(job)

    def remove_job(self, job: Job) -> None:
        super().remove_job(job)
        self._held_jobs.pop(job, None)
        self._stop_awaiting_job(job)

    def _stop_awaiting_job(self, job: Job) -> None:
        self._awaited_jobs.discard(job)
        if not self._awaited_jobs:
            self._release_jobs()
        elif self._held_jobs and not self._release_timer:
            timeout_s = _TIMEOUT_FACTOR * job.loaded.layout.block_count * self._decode_duration_s
            self._release_timer = self._loop.call_later(timeout_s, self._release_jobs)

    def _release_jobs(self) -> None:
        if self._release_timer:
            self._release_timer.cancel()
        jobs, self._held_jobs, self._release_timer = self._held_jobs, {}, None
        self._awaited_jobs = set(jobs)
        for job in jobs:
            if job.pending_steps:  # The end of a pass also schedules the steps that arrived during it.
                super().add_job(job)
