"""Sends a generation's tokens as server-sent events."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from aiohttp import HttpVersion11, web

from shardex.gateway.api.errors import encode_error
from shardex.gateway.api.responses import REQUEST_ID_KEY, EventStreamResponse, frame_event

MAX_WRITE_BUFFER_SIZE_BYTES = 1 << 16  # Beyond it, a slow client's tokens stay in the OutputBuffer.
KEEPALIVE_INTERVAL_S = 10.0
# An early first token shares the headers' packet, and a member's refusal is still an HTTP 429.
HEADER_DELAY_S = 0.5
_KEEPALIVE_COMMENT = b": keep-alive\n\n"


class _KeepaliveTimer:
    def __init__(self, callback: Callable[[], None]) -> None:
        self._callback = callback
        self._schedule_callback(KEEPALIVE_INTERVAL_S)

    def cancel(self) -> None:
        self._handle.cancel()

    def restart(self, delay_s: float) -> None:
        if not self._handle.cancelled():
            self._handle.cancel()
            self._schedule_callback(delay_s)

    def _schedule_callback(self, delay_s: float) -> None:
        self._handle: asyncio.TimerHandle = asyncio.get_running_loop().call_later(delay_s, self._run_callback)

    def _run_callback(self) -> None:
        self._schedule_callback(KEEPALIVE_INTERVAL_S)
        self._callback()


async def stream_tokens(
    request: web.Request,
    take_events: Callable[[], bytes],
    generate: Callable[[Callable[[], None]], Coroutine[Any, Any, bytes]],
    admitted: asyncio.Future[None],
) -> web.StreamResponse:
    """Run `generate`, which calls its argument whenever `take_events` has a new event, and returns the last events.

    The status line is sent with the first token, or `HEADER_DELAY_S` after `admitted`. An earlier failure is an HTTP
    error.
    """
    has_started = asyncio.Event()
    has_events = False
    response = EventStreamResponse()
    transport: asyncio.Transport | None = None  # Set once the headers are sent.
    is_chunked = request.version >= HttpVersion11

    # Writing to the transport saves waking this task for every token; see journal/http-layer.md.
    def send_events() -> None:
        nonlocal has_events
        if transport is None:
            has_events = True
            has_started.set()
        elif not transport.is_closing() and transport.get_write_buffer_size() < MAX_WRITE_BUFFER_SIZE_BYTES:
            events = take_events() or _KEEPALIVE_COMMENT
            transport.write(b"%x\r\n%b\r\n" % (len(events), events) if is_chunked else events)

    timer = _KeepaliveTimer(send_events)
    admitted.add_done_callback(lambda _: None if has_events else timer.restart(HEADER_DELAY_S))
    task = asyncio.create_task(generate(send_events))
    task.add_done_callback(lambda _: has_started.set())
    try:
        await has_started.wait()
        if not has_events:
            task.result()
        timer.restart(KEEPALIVE_INTERVAL_S)
        await response.prepare(request)
        if not task.done():
            await response.write(take_events() or _KEEPALIVE_COMMENT)
            transport = request.transport
        try:
            last_events = await task
        except Exception as error:
            last_events = take_events() + frame_event(encode_error(error, request[REQUEST_ID_KEY]))
        transport = None
        await response.write_eof(last_events)
    except ConnectionError:
        pass  # The client has disconnected.
    finally:
        timer.cancel()
        task.cancel()
    return response
