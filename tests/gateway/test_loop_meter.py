import asyncio
import time

from shardex.coordinator.placement.liveness import MAX_LAG_S
from shardex.gateway.heartbeat import SAMPLE_INTERVAL_S, LoopMeter


async def test_lasting_delay_of_the_event_loop_is_lag_without_cpu_time():
    meter = LoopMeter()
    running = asyncio.create_task(meter.run())
    for _ in range(12):
        await asyncio.sleep(0)
        time.sleep(2 * SAMPLE_INTERVAL_S)
    running.cancel()
    assert meter.lag_s > MAX_LAG_S
    assert meter.cpu_share < 0.5
