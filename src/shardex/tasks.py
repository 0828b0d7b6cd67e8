"""Background tasks whose failures are logged, and limits on concurrent work."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn, TypeVar

from shardex.clock import get_tick_delay_s
from shardex.errors import OverloadedError, UnavailableError

logger = logging.getLogger(__name__)
ItemT = TypeVar("ItemT")
ResultT = TypeVar("ResultT")

# The event loop holds only weak references to tasks.
_running_tasks: set[asyncio.Task[Any]] = set()


def start_task(coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
    """Run `coroutine` in the background and log its exception, if any."""
    task = asyncio.create_task(coroutine)
    _running_tasks.add(task)
    task.add_done_callback(_finish_task)
    return task


def _finish_task(task: asyncio.Task[Any]) -> None:
    _running_tasks.discard(task)
    if not task.cancelled() and (error := task.exception()):
        logger.error("background task failed: %r", task.get_coro(), exc_info=error)


async def run_periodically(
    function: Callable[[], Awaitable[object]], interval_s: float | Callable[[], float], is_aligned: bool = False
) -> NoReturn:
    """Call `function`, then sleep for `interval_s`, forever. An UnavailableError skips one call.

    If `is_aligned`, sleep only until Unix time is a multiple of `interval_s`.
    """
    while True:
        try:
            await function()
        except UnavailableError as error:
            logger.warning("%s failed: %s", getattr(function, "__qualname__", function), error)
        delay_s = interval_s() if callable(interval_s) else interval_s
        await asyncio.sleep(get_tick_delay_s(delay_s, time.time()) if is_aligned else delay_s)


async def run_together(*coroutines: Coroutine[Any, Any, object]) -> None:
    """Run `coroutines` until one returns or raises; then cancel the others and wait for them to end."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    for task in finished_tasks:
        task.result()


async def run_cleanup(coroutine: Coroutine[Any, Any, None]) -> None:
    """Run `coroutine` for a task that may have been cancelled.

    In such a task, an expired `asyncio.timeout` raises CancelledError instead of TimeoutError before Python 3.11.3.
    """
    await asyncio.create_task(coroutine)


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> None:
    """Return when `event` is set or `timeout_s` has passed."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()


async def retry_until_available(function: Callable[[], Awaitable[ResultT]], interval_s: float = 0.5) -> ResultT:
    """Call `function` until it does not raise UnavailableError."""
    while True:
        try:
            return await function()
        except UnavailableError as error:
            logger.warning("%s failed: %s", getattr(function, "__qualname__", function), error)
        await asyncio.sleep(interval_s)


class ConcurrencyLimiter:
    """A semaphore with a bounded queue. `max_pending_count` includes the callers that hold a slot."""

    def __init__(self, slot_count: int, max_pending_count: int, operation_name: str) -> None:
        self._slots = asyncio.Semaphore(slot_count)
        self._max_pending_count = max_pending_count
        self._operation_name = operation_name
        self._pending_count = 0

    @contextlib.asynccontextmanager
    async def hold_slot(self) -> AsyncIterator[None]:
        """Wait for a slot. Raise OverloadedError if `max_pending_count` callers are pending."""
        if self._pending_count >= self._max_pending_count:
            raise OverloadedError(f"{self._max_pending_count} {self._operation_name} are pending")
        self._pending_count += 1
        try:
            async with self._slots:
                yield
        finally:
            self._pending_count -= 1


async def run_in_thread_to_completion(function: Callable[[], ResultT]) -> ResultT:
    """Like `asyncio.to_thread`, but a cancellation takes effect only once `function` has returned."""
    future = asyncio.get_running_loop().run_in_executor(None, function)
    try:
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        await asyncio.gather(future, return_exceptions=True)
        raise


def apply_in_threads(function: Callable[[ItemT], None], items: Sequence[ItemT], thread_count: int) -> None:
    """Call `function` on each item in up to `thread_count` threads. No call outlives this one, even after an error."""
    if min(thread_count, len(items)) <= 1:
        for item in items:
            function(item)
    else:
        with ThreadPoolExecutor(thread_count) as executor:
            list(executor.map(function, items))
