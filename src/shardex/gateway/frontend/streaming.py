"""Sends server-sent events only as fast as the client's socket accepts them. See journal/sent-tokens.md."""

import asyncio
import collections
import contextlib
import math
import os
import select
from collections.abc import Callable, Coroutine
from typing import Any, cast

from aiohttp import HttpVersion11, web
from aiohttp.http import StreamWriter

from shardex.clock import get_monotonic_s
from shardex.errors import OutageError, ShardexError, UnavailableError
from shardex.gateway.frontend.connections import (
    get_descriptor,
    is_client_silent,
    wait_for_acknowledgement,
    wait_for_silent_client,
)
from shardex.gateway.frontend.errors import StreamFencedError, encode_error_event
from shardex.gateway.frontend.large_bodies import SEND_TIMEOUT_S, write_last_bytes
from shardex.gateway.frontend.responses import EventStreamResponse

# A writable socket accepts more than this, so no event stays in a transport's buffer, which TLS would hide.
POLL_INTERVAL_BYTES = 8192
KEEPALIVE_INTERVAL_S = 10.0
PAUSE_POLL_INTERVAL_S = 0.02
OUTAGE_TIMEOUT_S = 120.0
OUTAGE_POLL_INTERVAL_S = 0.25
HEADER_DELAY_S = 0.5  # An early first token shares the headers' packet.
_KEEPALIVE_COMMENT = b": keep-alive\n\n"
_Callback = Callable[[], None]


class EventStream:
    """One streamed response. A token counts as sent, and so is charged, when its event is written to the socket.

    `require_sendable` may raise ShardexError just before a queued token is written, which aborts the stream. An
    OutageError pauses it instead, for up to OUTAGE_TIMEOUT_S.
    No token is written while `is_paused` returns True.
    """

    def __init__(
        self,
        request: web.Request,
        require_sendable: Callable[[], None],
        is_paused: Callable[[], bool],
    ) -> None:
        self.is_flushed = asyncio.Event()  # Set while no event is queued.
        self.is_flushed.set()
        self.outage_at_s = -math.inf  # The latest time at which an outage has paused a queued token.
        self._outage_deadline_s = math.inf
        self._request = request
        self._require_sendable = require_sendable
        self._is_paused = is_paused
        self._transport = request.transport
        self._response = EventStreamResponse()
        self._is_chunked = request.version >= HttpVersion11
        self._queue: collections.deque[tuple[bytes, _Callback | None, _Callback | None]] = collections.deque()
        self._is_direct = False  # The headers were sent, and the queue is empty.
        self._has_token = self._must_probe = False
        self._unpolled_size_bytes = 0
        self._written_at_s = -math.inf  # Of the latest direct write, on the event loop's clock.
        self._loop = asyncio.get_running_loop()
        self._wakeup = asyncio.Event()
        self._keepalive_timer: asyncio.TimerHandle | None = None
        self._error: Exception | None = None

    @property
    def has_begun(self) -> bool:
        """Whether the status is 200, whatever happens next."""
        return self._response.prepared or bool(self._queue)

    async def confirm_client(self) -> None:
        """Send a comment. Raise UnavailableError unless the client's machine acknowledges it."""
        sent_at_s = get_monotonic_s()
        self.send_event(_KEEPALIVE_COMMENT)
        await wait_for_acknowledgement(self._request, sent_at_s)

    def stop_pausing(self) -> None:
        self._is_paused = lambda: False

    async def send_response(
        self, generation: Coroutine[Any, Any, bytes], admitted: asyncio.Future[None]
    ) -> web.StreamResponse:
        """Run `generation`, which calls `send_event` and returns the last events.

        The status line is sent with the first token, or `HEADER_DELAY_S` after `admitted`. An earlier failure is an
        HTTP error.
        """
        response, task = self._response, asyncio.create_task(generation)

        def schedule_headers(_: object) -> None:
            """The headers hold the request ID, which comes with the admission."""
            if not (task.done() or task.cancelling() or self.has_begun):
                self._schedule_keepalive(HEADER_DELAY_S)

        admitted.add_done_callback(schedule_headers)
        task.add_done_callback(self._handle_end)
        try:
            await self._wakeup.wait()
            if not self._queue:
                if task.done() or not self._error:  # Otherwise it may wait for the events that an abort has dropped.
                    await task
                if self._error:
                    raise self._error
            self._schedule_keepalive(KEEPALIVE_INTERVAL_S)
            await response.prepare(self._request)
            while not (task.done() or self._error):
                await self._send_next_event()
            self._cancel_keepalive()
            last_events = self._get_last_events(task)
            task.cancel()
            await write_last_bytes(self._request, response, b"".join(event for event, *_ in self._queue) + last_events)
        except ConnectionError:
            pass  # The client has disconnected.
        finally:
            self._is_direct = False
            self._cancel_keepalive()
            admitted.remove_done_callback(schedule_headers)
            admitted.cancel()
            task.cancel()
        return response

    def send_event(self, event: bytes, on_sent: _Callback | None = None, guard: _Callback | None = None) -> None:
        """Write or queue `event`. `on_sent` marks output that is charged, and that an abort drops.

        `guard` may raise ShardexError: now, or just before the queued `event` is written, which aborts the stream.
        """
        if guard:
            guard()
        if on_sent and not self._has_token:
            self._has_token, self._must_probe = True, is_client_silent(self._request)
            self._is_direct &= not self._must_probe
        # Writing to the transport saves waking the handler for every token; see journal/http-layer.md.
        is_direct = self._is_direct and not self._is_paused()
        if is_direct and (self._unpolled_size_bytes < POLL_INTERVAL_BYTES or self._poll_socket()):
            self._unpolled_size_bytes += len(event)
            self._written_at_s = self._loop.time()
            if (transport := self._transport) and not transport.is_closing():
                transport.write(b"%x\r\n%b\r\n" % (len(event), event) if self._is_chunked else event)
            if not transport or transport.is_closing():  # A failed write closes it.
                self.is_flushed.clear()  # Otherwise the output would end as delivered, and its replay would be unpaid.
            elif on_sent:
                on_sent()
        elif not self._error:
            if not self._queue:
                self._is_direct = False
                self.is_flushed.clear()
                self._wakeup.set()
            self._queue.append((event, on_sent, guard))

    def abort(self, error: Exception) -> None:
        """Drop the queued tokens, and end the stream with `error`."""
        self._error, self._is_direct = self._error or error, False
        self._queue = collections.deque((event, None, None) for event, on_sent, _ in self._queue if not on_sent)
        self._wakeup.set()

    def _handle_end(self, task: asyncio.Task[bytes]) -> None:
        self._wakeup.set()
        if not task.cancelled():
            task.exception()  # Marks it as retrieved, because the client may have left.

    async def _send_next_event(self) -> None:
        """Write one queued event, or wait until the queue, the socket or the generation changes."""
        self._wakeup.clear()
        if not self._transport or self._transport.is_closing():
            raise ConnectionResetError
        if not self._queue:
            self._is_direct = True
            self.is_flushed.set()
            await self._wakeup.wait()
        elif self._must_probe:
            await wait_for_silent_client(self._request)
            self._must_probe = False
        elif self._queue[0][1] and self._is_paused():
            await asyncio.sleep(PAUSE_POLL_INTERVAL_S)
        elif self._unpolled_size_bytes < POLL_INTERVAL_BYTES or self._poll_socket():
            event, on_sent, guard = self._queue.popleft()
            try:
                if on_sent:
                    self._require_sendable()
                if guard:
                    guard()
            except ShardexError as error:
                self._queue.appendleft((event, on_sent, guard))
                await self._pause_or_abort(error)
                return
            self._outage_deadline_s = math.inf
            self._unpolled_size_bytes += len(event)
            if on_sent:
                on_sent()
            await cast(StreamWriter, self._request.writer).write(event, drain=False)
        else:
            await self._wait_for_socket()

    async def _pause_or_abort(self, error: ShardexError) -> None:
        self._outage_deadline_s = min(self._outage_deadline_s, get_monotonic_s() + OUTAGE_TIMEOUT_S)
        if isinstance(error, OutageError) and get_monotonic_s() < self._outage_deadline_s:
            self.outage_at_s = get_monotonic_s()
            await asyncio.sleep(OUTAGE_POLL_INTERVAL_S)
        else:
            self.abort(error)

    def _poll_socket(self) -> bool:
        """Return whether the socket accepts another POLL_INTERVAL_BYTES."""
        poller = select.poll()
        if (descriptor := get_descriptor(self._request)) >= 0:
            poller.register(descriptor, select.POLLOUT)
        if is_writable := bool(poller.poll(0)):
            self._unpolled_size_bytes = 0
        return is_writable

    async def _wait_for_socket(self) -> None:
        loop = self._loop
        with contextlib.ExitStack() as resources:
            try:
                descriptor = os.dup(get_descriptor(self._request))  # `add_writer` refuses a transport's descriptor.
                resources.callback(os.close, descriptor)
                loop.add_writer(descriptor, self._wakeup.set)
                resources.callback(loop.remove_writer, descriptor)
                async with asyncio.timeout(SEND_TIMEOUT_S):
                    await self._wakeup.wait()
            except TimeoutError:
                self.abort(UnavailableError(f"the client has read nothing for {SEND_TIMEOUT_S:g} s"))
            except OSError as error:
                self.abort(UnavailableError(f"cannot wait for the client: {error}"))

    def _schedule_keepalive(self, delay_s: float) -> None:
        self._cancel_keepalive()
        self._keepalive_timer = self._loop.call_later(delay_s, self._send_keepalive)

    def _cancel_keepalive(self) -> None:
        if self._keepalive_timer:
            self._keepalive_timer.cancel()

    def _send_keepalive(self) -> None:
        delay_s = self._written_at_s + KEEPALIVE_INTERVAL_S - self._loop.time()
        if delay_s <= 0 and not self._queue:
            self.send_event(_KEEPALIVE_COMMENT)
        self._schedule_keepalive(delay_s if delay_s > 0 else KEEPALIVE_INTERVAL_S)

    def _get_last_events(self, task: asyncio.Task[bytes]) -> bytes:
        try:
            last_events = task.result() if task.done() else b""
            if self._error:
                raise self._error
        except StreamFencedError:  # The other front end may have attached late, for a connection that the client left.
            if self._transport:
                self._transport.close()
            raise ConnectionResetError from None
        except Exception as error:
            return encode_error_event(error, self._request)
        return last_events
