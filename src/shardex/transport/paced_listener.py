"""A listener that paces TLS handshakes, which cost milliseconds of CPU each.

Unpaced, thousands of simultaneous connections stall the event loop, and each handshake is begun only when its
client is about to time out, so that almost none completes. See journal/connection-storms.md.
"""

import asyncio
import collections
import select
import socket
import sys
from collections.abc import Callable

from shardex.transport.listener import Listener

HANDSHAKES_PER_ITERATION = 2
MAX_QUEUED_COUNT = 8192
MAX_QUEUE_TIME_S = 12.0  # Leaves a client the rest of its handshake timeout.


def _is_abandoned(connection: socket.socket) -> bool:
    """Return whether the client has closed `connection`, whose first message may still be unread."""
    if sys.platform != "linux":
        return False
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))


class PacedListener(Listener):
    """Serves the newest connection first: under overload, that is the one whose client will still be waiting."""

    def __init__(self, host: str, port: int, create_protocol: Callable[[], asyncio.Protocol]) -> None:
        super().__init__(host, port, create_protocol, None)
        self._queue: collections.deque[tuple[float, asyncio.Future[bool]]] = collections.deque()

    async def _start_protocol(self, connection: socket.socket) -> None:
        if not self._queue:
            self._loop.call_soon(self._admit_connections)
        is_admitted: asyncio.Future[bool] = self._loop.create_future()
        self._queue.append((self._loop.time(), is_admitted))
        if await asyncio.shield(is_admitted) and not self._is_closed and not _is_abandoned(connection):
            await super()._start_protocol(connection)
        else:
            connection.close()

    def _admit_connections(self) -> None:
        queue, oldest_s = self._queue, self._loop.time() - MAX_QUEUE_TIME_S
        while queue and (len(queue) > MAX_QUEUED_COUNT or queue[0][0] < oldest_s):
            queue.popleft()[1].set_result(False)
        for _ in range(min(len(queue), HANDSHAKES_PER_ITERATION)):
            queue.pop()[1].set_result(True)
        if queue:
            self._loop.call_soon(self._admit_connections)
