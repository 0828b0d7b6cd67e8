import asyncio

import pytest

from shardex.errors import OverloadedError
from shardex.gateway.scheduler.routing.route_queue import RouteQueue


class Routes:
    def __init__(self):
        self.queue = RouteQueue()
        self.free_count = 0
        self.tried_names, self.started_names, self.expired_names = [], [], []

    async def add_waiter(self, name):
        def start_attempt():
            self.tried_names.append(name)
            if name in self.expired_names:
                raise OverloadedError(name)
            if not self.free_count:
                return None
            self.free_count -= 1
            self.started_names.append(name)
            return name

        task = asyncio.create_task(self.queue.start_in_order(start_attempt))
        await asyncio.sleep(0)
        return task


async def test_attempt_with_a_route_does_not_wait():
    routes = Routes()
    routes.free_count = 1
    assert (await routes.add_waiter("a")).result() == "a"


async def test_new_attempt_does_not_overtake_a_waiting_one():
    routes = Routes()
    tasks = [await routes.add_waiter(name) for name in "ab"]
    assert set(routes.tried_names) == {"a"}
    routes.free_count = 2
    last_task = await routes.add_waiter("c")
    assert await asyncio.gather(*tasks) == routes.started_names == ["a", "b"]
    routes.free_count = 1
    assert await last_task == "c"


async def test_failed_and_cancelled_waiters_start_nothing_and_block_nobody():
    routes = Routes()
    expired, cancelled, last = [await routes.add_waiter(name) for name in "abc"]
    routes.expired_names, routes.free_count = ["a"], 3
    cancelled.cancel()
    with pytest.raises(OverloadedError):
        await expired
    assert [await last] == routes.started_names == ["c"]
