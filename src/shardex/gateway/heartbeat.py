"""Tells the coordinators whether this gateway can schedule, so that placement moves its partitions if it cannot."""

import asyncio
from collections.abc import Callable
from typing import NoReturn

from shardex.node.messages import HEARTBEAT_INTERVAL_S, SchedulerHeartbeat, SchedulerState
from shardex.node.runtime import Node


async def send_heartbeats(node: Node, is_ready: Callable[[], bool]) -> NoReturn:
    """Run while the API accepts requests. A cancellation gives the partitions away, while open requests finish."""
    try:
        while True:
            _send_heartbeat(node, SchedulerState.READY if is_ready() else SchedulerState.UNREADY)
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)
    finally:
        _send_heartbeat(node, SchedulerState.STOPPING)


def _send_heartbeat(node: Node, state: SchedulerState) -> None:
    for connection in list(node.link.pool.connections.values()):
        connection.send(SchedulerHeartbeat(state))
