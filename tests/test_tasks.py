import asyncio

import pytest

from shardex.errors import OverloadedError
from shardex.tasks import ConcurrencyLimiter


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
