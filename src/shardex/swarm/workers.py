"""Threads for short blocking calls."""

import asyncio
import contextlib
import queue
import threading
from collections.abc import Callable
from typing import Any, TypeVar, TypeVarTuple

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")


class WorkerPool:
    """Like `run_in_executor`, with one future per call instead of two.

    journal/swarm-transport.md has the gain. The callers bound the number of queued calls.
    """

    def __init__(self, max_thread_count: int) -> None:
        self._max_thread_count = max_thread_count
        self._calls: queue.SimpleQueue[tuple[asyncio.Future[Any], Callable[..., Any], Any] | None] = queue.SimpleQueue()
        self._thread_count = 0
        self._pending_count = 0

    def run(self, function: Callable[[*ArgumentTs], ResultT], *arguments: *ArgumentTs) -> asyncio.Future[ResultT]:
        future = asyncio.get_running_loop().create_future()
        self._calls.put((future, function, arguments))
        self._pending_count += 1
        if self._thread_count < min(self._pending_count, self._max_thread_count):
            self._thread_count += 1
            threading.Thread(target=self._run_calls, name="swarm-chunk", daemon=True).start()
        return future

    def stop_threads(self) -> None:
        """End the threads once the queued calls are done. The next call starts new ones."""
        for _ in range(self._thread_count):
            self._calls.put(None)
        self._thread_count = 0

    def _run_calls(self) -> None:
        while call := self._calls.get():
            future, function, arguments = call
            try:
                setter, value = future.set_result, function(*arguments)
            except Exception as error:
                setter, value = future.set_exception, error
            with contextlib.suppress(RuntimeError):  # The loop has closed.
                future.get_loop().call_soon_threadsafe(self._finish_call, future, setter, value)

    def _finish_call(self, future: asyncio.Future[Any], setter: Callable[[Any], None], value: object) -> None:
        self._pending_count -= 1
        if not future.cancelled():
            setter(value)
