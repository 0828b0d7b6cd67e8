"""Tells the coordinators whether this gateway can schedule, so that placement moves its partitions if it cannot."""

import asyncio
import collections
import time
from collections.abc import Callable
from typing import NoReturn

from shardex.clock import get_monotonic_s
from shardex.node.messages import HEARTBEAT_INTERVAL_S, SchedulerHeartbeat, SchedulerState
from shardex.node.runtime import Node

CPU_SAMPLE_COUNT = 10


async def send_heartbeats(node: Node, is_ready: Callable[[], bool]) -> NoReturn:
    """Run while the API accepts requests. A cancellation gives the partitions away, while open requests finish."""
    samples = collections.deque([(get_monotonic_s() - HEARTBEAT_INTERVAL_S, time.thread_time())], CPU_SAMPLE_COUNT)
    try:
        while True:
            samples.append((get_monotonic_s(), time.thread_time()))
            elapsed_s, cpu_s = (last - first for first, last in zip(samples[0], samples[-1], strict=True))
            state = SchedulerState.READY if is_ready() else SchedulerState.UNREADY
            _send_heartbeat(node, SchedulerHeartbeat(state, cpu_s / elapsed_s))
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
    finally:
        _send_heartbeat(node, SchedulerHeartbeat(SchedulerState.STOPPING))


def _send_heartbeat(node: Node, heartbeat: SchedulerHeartbeat) -> None:
    for connection in list(node.link.pool.connections.values()):
        connection.send(heartbeat)
