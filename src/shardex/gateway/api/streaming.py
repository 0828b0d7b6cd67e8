"""Sends a generation's tokens as server-sent events."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from aiohttp import HttpVersion11, web

from shardex.gateway.api.errors import encode_error
from shardex.gateway.api.output import OutputBuffer
from shardex.gateway.api.responses import EventStreamResponse, frame_event

MAX_WRITE_BUFFER_SIZE_BYTES = 1 << 16  # Beyond it, a slow client's tokens stay in the OutputBuffer.


async def stream_tokens(
    request: web.Request, output: OutputBuffer, generate: Callable[[Callable[[], None]], Coroutine[Any, Any, bytes]]
) -> web.StreamResponse:
    """Run `generate`, which calls its argument after adding a token to `output`, and returns the last events.

    The status line is sent only with the first token, so that an earlier failure is an HTTP error.
    """
    has_started = asyncio.Event()
    response = EventStreamResponse()
    transport: asyncio.Transport | None = None  # Set once the headers are sent.
    is_chunked = request.version >= HttpVersion11

    # Writing to the transport saves waking this task for every token; see journal/http-layer.md.
    def send_events() -> None:
        if transport is None:
            has_started.set()
        elif not transport.is_closing() and transport.get_write_buffer_size() < MAX_WRITE_BUFFER_SIZE_BYTES:
            events = output.take_events()
            transport.write(b"%x\r\n%b\r\n" % (len(events), events) if is_chunked else events)

    task = asyncio.create_task(generate(send_events))
    task.add_done_callback(lambda _: has_started.set())
    try:
        await has_started.wait()
        if not output.token_ids:
            task.result()
        await response.prepare(request)
        if not task.done():
            await response.write(output.take_events())
            transport = request.transport
        try:
            last_events = await task
        except Exception as error:
            last_events = output.take_events() + frame_event(encode_error(error))
        await response.write_eof(last_events)
    except ConnectionError:
        pass  # The client has disconnected.
    finally:
        task.cancel()
    return response
