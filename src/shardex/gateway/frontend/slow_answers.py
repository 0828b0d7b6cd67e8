"""Keeps the connection of a slow non-streamed answer in use, because clients time out while they receive nothing.

After STATUS_DELAY_S, the status 200 is sent, and then a space at intervals, which JSON permits before a value. A later
failure cannot change the status. Its error is sent as a body that is cut off, so that no client takes it for an answer.
"""

import asyncio
import contextlib
from collections.abc import Awaitable

from aiohttp import web

from shardex.gateway.frontend.errors import create_error_response
from shardex.gateway.frontend.large_bodies import write_last_bytes

# Late, so that nearly every failure has its status. Node.js waits 300 s for it, and OpenAI's Python SDK 600 s.
STATUS_DELAY_S = 240.0
KEEPALIVE_INTERVAL_S = 30.0


async def send_when_answered(request: web.Request, answer: Awaitable[web.StreamResponse]) -> web.StreamResponse:
    """`answer` must return a response that has not been sent."""
    stream = web.StreamResponse(headers={"Content-Type": "application/json"})
    keepalive: asyncio.TimerHandle | asyncio.Task[None]

    def start_keepalives() -> None:
        nonlocal keepalive
        keepalive = asyncio.create_task(_send_keepalives(request, stream))

    keepalive = asyncio.get_running_loop().call_later(STATUS_DELAY_S, start_keepalives)
    try:
        response = await answer
    except Exception as error:
        if not stream.prepared:
            raise
        response = create_error_response(error, request)
    finally:
        keepalive.cancel()
    if not stream.prepared:
        return response
    assert isinstance(response, web.Response) and isinstance(response.body, bytes)
    with contextlib.suppress(ConnectionError):  # The client has disconnected.
        if response.status == stream.status:
            await write_last_bytes(request, stream, response.body)
        elif transport := request.transport:
            await stream.write(response.body)
            transport.close()
    return stream


async def _send_keepalives(request: web.Request, stream: web.StreamResponse) -> None:
    with contextlib.suppress(ConnectionError):
        await stream.prepare(request)
        while True:
            await stream.write(b" ")
            await asyncio.sleep(KEEPALIVE_INTERVAL_S)
