import asyncio
import time
from unittest import mock

import pytest

from shardex.coordinator.placement.liveness import MAX_LAG_S
from shardex.gateway.heartbeat import SAMPLE_INTERVAL_S, LoopMeter
from tests.virtual_time import run_in_virtual_time


async def test_lasting_delay_of_the_event_loop_is_lag_without_cpu_time():
    meter = LoopMeter()
    running = asyncio.create_task(meter.run())
    for _ in range(12):
        await asyncio.sleep(0)
        time.sleep(2 * SAMPLE_INTERVAL_S)
    running.cancel()
    assert meter.lag_s > MAX_LAG_S
    assert meter.cpu_share < 0.5


@pytest.mark.parametrize(("stall_count", "is_lag"), [(2, False), (3, True)])
@run_in_virtual_time
async def test_three_late_timers_in_a_row_are_lag_although_most_of_the_window_was_fast(stall_count, is_lag):
    meter, lags_s, sleep = LoopMeter(), [], asyncio.sleep
    delays_s = iter([*[0.0] * 40, *[0.4] * stall_count, *[0.0] * 40])
    with mock.patch("asyncio.sleep", lambda delay_s: sleep(delay_s + next(delays_s, 0.0))):
        running = asyncio.create_task(meter.run(lambda *_: lags_s.append(meter.lag_s)))
        await sleep(10)
    running.cancel()
    assert (max(lags_s) > 0.3) == is_lag and lags_s[-1] < MAX_LAG_S
