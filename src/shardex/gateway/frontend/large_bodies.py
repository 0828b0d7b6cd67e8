"""Sends a body that exceeds the socket's buffer. aiohttp would hold it for as long as the client does not read."""

import asyncio
import contextlib

from aiohttp import web

SEND_TIMEOUT_S = 120.0  # Without progress.
PART_SIZE_BYTES = 1 << 14


async def send_large_response(request: web.Request, response: web.StreamResponse, body: bytes) -> web.StreamResponse:
    """Send the status and headers of `response`, with `body`."""
    stream = web.StreamResponse(status=response.status, headers=response.headers)
    stream.content_length = len(body)
    with contextlib.suppress(ConnectionError):  # The client has disconnected.
        await stream.prepare(request)
        await write_last_bytes(request, stream, body)
    return stream


async def write_last_bytes(request: web.Request, response: web.StreamResponse, data: bytes) -> None:
    """End `response` with `data`. Reset the connection if the client stops reading."""
    if len(data) <= PART_SIZE_BYTES and request.transport and not request.transport.get_write_buffer_size():
        await response.write_eof(data)  # It stays below the transport's high-water mark, so it does not wait.
        return
    try:
        for start in range(0, len(data) or 1, PART_SIZE_BYTES):
            write = response.write if start + PART_SIZE_BYTES < len(data) else response.write_eof
            async with asyncio.timeout(SEND_TIMEOUT_S):
                await write(data[start : start + PART_SIZE_BYTES])
    except TimeoutError:
        if request.transport:
            request.transport.abort()
        raise ConnectionResetError from None
