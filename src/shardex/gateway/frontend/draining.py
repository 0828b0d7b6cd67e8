"""How a stopping gateway ends its HTTP connections, so that every request that reaches it gets an answer.

aiohttp's own shutdown discards all further input, and closes idle connections at once. A reverse proxy that is just
reusing one cannot tell whether its request ran, and answers 502. So connections are served as usual until they fall
idle, and each response tells its client to close.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.frontend.event_ids import HOLD_HEADER

IDLE_TIME_S = 0.3  # A client that is using its pooled connections sends a request within this time.
ABORT_TIMEOUT_S = 1.0  # For an aborted request to send its error.
_POLL_INTERVAL_S = 0.02


class RequestDrain:
    def __init__(self, count_streams: Callable[[], int]) -> None:
        """`count_streams` counts those that this gateway schedules, also for the clients of other gateways."""
        self._count_streams = count_streams
        self.is_draining = False
        self.must_abort = False
        self._requests: dict[asyncio.Task[Any], web.Request] = {}
        self._error: UnavailableError | None = None

    def add_request(self, request: web.Request) -> None:
        """Call this in the handler's task, which also writes the response. After the abort, raise its error."""
        task = asyncio.current_task()
        assert task
        self._requests[task] = request
        task.add_done_callback(self._requests.pop)
        if self._error:
            raise self._error

    async def close_after_response(self, _: web.Request, response: web.StreamResponse) -> None:
        if self.is_draining:
            response.force_close()
            response.headers["Connection"] = "close"

    async def drain_requests(
        self, server: web.Server, timeout_s: float, abort_requests: Callable[[UnavailableError], None]
    ) -> None:
        """The listener must be closed. After `timeout_s`, or once `must_abort` is set, fail the requests."""
        self.is_draining = True
        active_at_s = started_at_s = now_s = get_monotonic_s()
        while now_s - started_at_s < timeout_s and not self.must_abort:
            await asyncio.sleep(_POLL_INTERVAL_S)  # First, because a connection may just have been accepted.
            now_s = get_monotonic_s()
            if self._requests:
                active_at_s = now_s
            elif not self._count_streams() and (not server.connections or now_s - active_at_s > IDLE_TIME_S):
                break
        self._error = UnavailableError("the gateway is stopping")
        await self._disconnect_held_requests()
        abort_requests(self._error)
        if self._requests:
            for request in self._requests.values():
                if not request.content.is_eof():
                    request.content.set_exception(self._error)
            await asyncio.wait(self._requests, timeout=ABORT_TIMEOUT_S)

    async def _disconnect_held_requests(self) -> None:
        """An error would end their streams. After a broken connection, their clients resume at another gateway."""
        requests = {task: request for task, request in self._requests.items() if HOLD_HEADER in request.headers}
        for request in requests.values():
            if request.transport:
                request.transport.abort()
        if requests:
            await asyncio.wait(requests, timeout=ABORT_TIMEOUT_S)
            await asyncio.sleep(_POLL_INTERVAL_S)  # Their generations are cancelled in later iterations.
