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

from shardex.transport.handshake_pool import HandshakePool
from shardex.transport.listener import Listener
from shardex.transport.plain_calls import PlainCallServer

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
    """Serves the newest connection first: under overload, that is the one whose client will still be waiting.

    If the protocols use `pool`, connections wait here while its threads are busy. Plain calls do not wait.
    """

    def __init__(
        self, host: str, port: int, create_protocol: Callable[[], asyncio.Protocol], pool: HandshakePool | None = None
    ) -> None:
        super().__init__(host, port, create_protocol, None)
        self._queue: collections.deque[tuple[float, asyncio.Future[bool]]] = collections.deque()
        self.plain_server: PlainCallServer | None = None
        self._pool = pool
        self._is_admission_scheduled = False
        if pool:
            pool.on_step_end = self._schedule_admission

    async def _start_protocol(self, connection: socket.socket) -> None:
        if self.plain_server and await self.plain_server.serve_call(connection):
            return
        is_admitted: asyncio.Future[bool] = self._loop.create_future()
        self._queue.append((self._loop.time(), is_admitted))
        self._schedule_admission()
        if await asyncio.shield(is_admitted) and not self._is_closed and not _is_abandoned(connection):
            await super()._start_protocol(connection)
        else:
            connection.close()

    def _schedule_admission(self) -> None:
        if self._queue and not self._is_admission_scheduled:
            self._is_admission_scheduled = True
            self._loop.call_soon(self._admit_connections)

    def _admit_connections(self) -> None:
        self._is_admission_scheduled = False
        queue, oldest_s = self._queue, self._loop.time() - MAX_QUEUE_TIME_S
        while queue and (len(queue) > MAX_QUEUED_COUNT or queue[0][0] < oldest_s):
            queue.popleft()[1].set_result(False)
        spare_count = self._pool.spare_step_count if self._pool else HANDSHAKES_PER_ITERATION
        for _ in range(min(len(queue), spare_count)):
            queue.pop()[1].set_result(True)
        if spare_count > 0:
            self._schedule_admission()
