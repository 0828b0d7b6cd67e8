"""A simulated event loop, whose iteration takes as long as its open requests need."""

import asyncio
import collections
import contextlib
import random

import pytest

from shardex.errors import OverloadedError
from shardex.gateway.frontend.overload import FrontendLimit
from tests.virtual_time import run_in_virtual_time

ITERATION_COUNT = 16  # Of a request.
REQUEST_CPU_S = 0.005
DEADLINE_S = 2.0


async def offer_load(rate_per_s, duration_s=20):
    """Each second, 20 of the requests are a bystander's. Return each account's outcomes after the first 5 s."""
    limit, generator, loop = FrontendLimit(), random.Random(0), asyncio.get_running_loop()
    started_at_s, open_count, outcomes = loop.time(), 0, collections.defaultdict(collections.Counter)

    async def send_request(account_id):
        nonlocal open_count
        arrived_at_s, outcome = loop.time(), "refused"
        try:
            with limit.hold_request(account_id, is_exempt=False):
                open_count += 1
                for _ in range(ITERATION_COUNT):
                    await asyncio.sleep(open_count * REQUEST_CPU_S / ITERATION_COUNT)
                open_count -= 1
                outcome = "late" if loop.time() > arrived_at_s + DEADLINE_S else "on time"
        except OverloadedError:
            pass
        outcomes[account_id][outcome] += arrived_at_s > started_at_s + 5

    async def record_lags():
        while True:
            await asyncio.sleep(0.1)
            limit.record_lag(open_count * REQUEST_CPU_S / ITERATION_COUNT, 0.1)

    meter, tasks = asyncio.create_task(record_lags()), []
    while loop.time() < started_at_s + duration_s:
        await asyncio.sleep(generator.expovariate(rate_per_s))
        account_id = "bystander" if generator.random() < 20 / rate_per_s else "flooder"
        tasks.append(asyncio.create_task(send_request(account_id)))
    await asyncio.gather(*tasks)
    meter.cancel()
    return {account_id: +counts for account_id, counts in outcomes.items()}


@run_in_virtual_time
async def test_load_below_capacity_is_not_refused():
    assert [list(counts) for counts in (await offer_load(0.9 / REQUEST_CPU_S)).values()] == [["on time"]] * 2


@pytest.mark.parametrize("overload_factor", [1.5, 10])
@run_in_virtual_time
async def test_overload_is_served_at_capacity_and_refuses_the_busiest_account(overload_factor):
    outcomes = await offer_load(overload_factor / REQUEST_CPU_S)
    counts = outcomes["flooder"] + outcomes["bystander"]
    assert counts["on time"] > 0.95 * 15 / REQUEST_CPU_S
    assert not counts["late"]
    assert outcomes["bystander"]["refused"] < 0.1 * outcomes["bystander"].total()


def test_burst_is_admitted_while_the_event_loop_keeps_up():
    limit = FrontendLimit()
    requests = [limit.hold_request("account", is_exempt=False) for _ in range(5000)]
    for request in requests:
        request.__enter__()
    limit.record_lag(1.0, 0.1)
    with limit.hold_request("account", is_exempt=True), pytest.raises(OverloadedError):
        limit.hold_request("account", is_exempt=False).__enter__()


@pytest.mark.parametrize(("age_s", "lag_s", "is_refused"), [(0.0, 0.04, True), (20.0, 0.04, False), (20.0, 0.08, True)])
def test_long_streams_allow_more_lag_than_short_requests(age_s, lag_s, is_refused):
    limit, open_requests = FrontendLimit(), collections.deque()
    for index in range(600):  # Ten steps a second.
        for _ in range(3 if age_s else 100):
            with contextlib.suppress(OverloadedError):
                (request := limit.hold_request("account", is_exempt=False)).__enter__()
                open_requests.append((index, request))
        limit.record_lag(lag_s if index > 300 else 0.0, 0.1)
        while open_requests and open_requests[0][0] <= index - 10 * age_s:
            open_requests.popleft()[1].__exit__(None, None, None)
    assert bool(limit.refusal_count) == is_refused
