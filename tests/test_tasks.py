import asyncio
import threading

import pytest

from shardex.errors import OverloadedError
from shardex.tasks import ConcurrencyLimiter, run_in_thread_to_completion


async def test_limiter_queues_up_to_its_limit_and_frees_the_slots_of_cancelled_callers():
    limiter, holder_indexes = ConcurrencyLimiter(1, 2, "lookups"), []

    async def hold_slot(index):
        async with limiter.hold_slot():
            holder_indexes.append(index)
            await asyncio.Event().wait()

    for first_index in (0, 2):
        tasks = [asyncio.create_task(hold_slot(first_index + offset)) for offset in range(2)]
        await asyncio.sleep(0)
        with pytest.raises(OverloadedError, match="2 lookups are pending"):
            await hold_slot(None)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    assert holder_indexes == [0, 2]


async def test_cancellation_waits_for_the_thread():
    may_return, finished = threading.Event(), []
    task = asyncio.create_task(run_in_thread_to_completion(lambda: finished.append(may_return.wait())))
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task], timeout=0.05)
    assert not task.done()
    may_return.set()
    with pytest.raises(asyncio.CancelledError):
        await task
    assert finished == [True]
