"""Bounds the cost of a report, however many clients poll it."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from shardex.clock import get_monotonic_s

ResultT = TypeVar("ResultT")

IDLE_TO_BUSY_RATIO = 9
MAX_IDLE_S = 1.0


class SharedQuery(Generic[ResultT]):
    """Concurrent callers share one run, and runs are spaced by nine times their duration.

    A caller always gets a run that started after its call, so the result is never stale.
    """

    def __init__(self, query: Callable[[], Awaitable[ResultT]]) -> None:
        self._query = query
        self._lock = asyncio.Lock()
        self._next_run: asyncio.Task[ResultT] | None = None
        self._earliest_start_s = 0.0

    async def get_result(self) -> ResultT:
        if self._next_run is None:
            self._next_run = asyncio.create_task(self._run_query())
            # Marks the exception as retrieved, in case every caller was cancelled.
            self._next_run.add_done_callback(lambda task: task.cancelled() or task.exception())
        return await asyncio.shield(self._next_run)

    async def _run_query(self) -> ResultT:
        async with self._lock:
            await asyncio.sleep(self._earliest_start_s - get_monotonic_s())
            self._next_run = None
            start_s = get_monotonic_s()
            try:
                return await self._query()
            finally:
                end_s = get_monotonic_s()
                self._earliest_start_s = end_s + min(MAX_IDLE_S, IDLE_TO_BUSY_RATIO * (end_s - start_s))
