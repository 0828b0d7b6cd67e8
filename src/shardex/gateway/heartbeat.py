"""Tells the coordinators whether this gateway can schedule, so that placement moves its partitions if it cannot."""

import asyncio
import collections
import statistics
import time
from collections.abc import Callable
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.node.messages import HEARTBEAT_INTERVAL_S, SchedulerHeartbeat, SchedulerState
from shardex.node.runtime import Node

SAMPLE_INTERVAL_S = 0.1
WINDOW_DURATION_S = 3.0
RECENT_SAMPLE_COUNT = 3


class LoopMeter:
    """Measures the event loop over the last WINDOW_DURATION_S, whatever slows it: load, other processes or a quota."""

    def __init__(self) -> None:
        self.cpu_share = 0.0
        # How late a timer fires. It is the median, so a single stall does not raise it. A slow loop takes few samples,
        # so it is at least the smallest of the latest ones.
        self.lag_s = 0.0

    async def run(self, record_lag: Callable[[float, float], None] = lambda *_: None) -> NoReturn:
        """`record_lag` receives the part of the latest lags that was this thread's CPU time, and the time step."""
        compute_lags_s = collections.deque([0.0] * RECENT_SAMPLE_COUNT, RECENT_SAMPLE_COUNT)
        recent_lags_s = compute_lags_s.copy()
        samples = collections.deque([(get_monotonic_s(), time.thread_time(), 0.0)])
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            now_s, cpu_s = get_monotonic_s(), time.thread_time()
            elapsed_s = max(SAMPLE_INTERVAL_S, now_s - samples[-1][0])
            compute_lags_s.append((elapsed_s - SAMPLE_INTERVAL_S) * (cpu_s - samples[-1][1]) / elapsed_s)
            recent_lags_s.append(elapsed_s - SAMPLE_INTERVAL_S)
            samples.append((now_s, cpu_s, elapsed_s - SAMPLE_INTERVAL_S))
            while len(samples) > 3 and samples[1][0] < now_s - WINDOW_DURATION_S:
                samples.popleft()
            self.cpu_share = (cpu_s - samples[0][1]) / (now_s - samples[0][0])
            self.lag_s = max(statistics.median_low(sample[2] for sample in samples), min(recent_lags_s))
            record_lag(statistics.median(compute_lags_s), elapsed_s)


async def send_heartbeats(
    node: Node, is_ready: Callable[[], bool], has_replica: Callable[[], bool], meter: LoopMeter
) -> NoReturn:
    """Run while the API accepts requests. A cancellation gives the partitions away, while open requests finish."""
    try:
        while True:
            state = SchedulerState.READY if is_ready() else SchedulerState.UNREADY
            _send_heartbeat(node, SchedulerHeartbeat(state, meter.cpu_share, meter.lag_s, has_replica()))
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
    finally:
        _send_heartbeat(node, SchedulerHeartbeat(SchedulerState.STOPPING))


async def repeat_stop_heartbeats(node: Node) -> NoReturn:
    """Run while open requests finish, or a new coordinator would take this gateway for lost."""
    while True:
        _send_heartbeat(node, SchedulerHeartbeat(SchedulerState.STOPPING))
        await asyncio.sleep(HEARTBEAT_INTERVAL_S)


def _send_heartbeat(node: Node, heartbeat: SchedulerHeartbeat) -> None:
    for connection in list(node.link.pool.connections.values()):
        connection.send(heartbeat)
