"""Connects the tokens of one choice to its response."""

import asyncio
import functools
from collections.abc import Callable

from shardex.gateway.frontend.event_ids import ChoiceCursor
from shardex.gateway.frontend.output import OutputBuffer
from shardex.gateway.frontend.streaming import EventStream
from shardex.ledger.records import RequestRecord

MAX_WRITE_SIZE_BYTES = 2048  # A write ends with the event that reaches this, so a writable socket accepts all of it.


class ChoiceSink:
    """Without `stream`, it is buffered: the output is sent whole, after its record is durable."""

    def __init__(
        self,
        create_output: Callable[[], OutputBuffer],
        stream: EventStream | None,
        is_ready: asyncio.Event | None,
        on_first_token: Callable[[], None],
        on_end: Callable[[], None],
    ) -> None:
        self.is_buffered = stream is None
        self.is_ready = is_ready  # While it is clear, output waits for the client or for other choices.
        self.is_sent: asyncio.Future[bool] = asyncio.get_running_loop().create_future()  # Of a buffered output.
        self.is_stopped = False
        self.accepted_count = 0  # The tokens up to the one that stopped the output.
        self.released_count = 0  # Those whose text is written or queued, before the first of a tool call.
        self.written_count = 0  # Those whose events are written.
        self.sent_count = 0  # Those that are charged: it omits a withheld tool call.
        self.on_written: Callable[[], None] | None = None
        # Its result raises ShardexError if the events that complete a tool call may no longer be written.
        self.create_call_guard: Callable[[], Callable[[], None]] | None = None
        self.cursor: ChoiceCursor | None = None  # Of a stream that the client may resume.
        self.output = create_output()
        self._create_output = create_output
        self._stream = stream
        self._on_first_token = on_first_token
        self._on_end = on_end
        self._events = b""
        self._has_call_end = False  # In `_events`.
        self._disclosed_count = 0  # What `sent_count` is once `_events` is written.

    @property
    def is_withholding_output(self) -> bool:
        return self._stream is not None and self.output.is_in_call

    def add_tokens(self, token_ids: list[int]) -> None:
        """Write their events together. The tokens after a stop string are dropped."""
        for token_id in token_ids:
            self.add_token(token_id)
            if self.is_stopped:
                break
            if len(self._events) >= MAX_WRITE_SIZE_BYTES:
                self._write_events()
        self._write_events()
        if self.output.error:
            raise self.output.error

    def add_token(self, token_id: int) -> None:
        output = self.output
        self.accepted_count += 1
        self.is_stopped = not output.add_token(token_id)
        if output.error:
            return
        if (token_count := len(output.token_ids)) <= 1:
            self._on_first_token()
        if self._stream:
            if not output.is_in_call:
                self.released_count = token_count
            if not output.is_withholding:
                self._disclosed_count = token_count
            self._events += output.take_events()
            self._has_call_end |= output.has_call_end

    def withhold_calls(self) -> None:
        if self.output.streams_calls:
            self.output.withhold_calls()

    def can_discard_tokens(self) -> bool:
        """Return False if events have carried the text, IDs or log probabilities of tokens after `released_count`."""
        return self.is_buffered or not self.output.has_disclosed_call

    def discard_tokens(self, kept_count: int = 0) -> None:
        token_ids, self.output = self.output.token_ids[:kept_count], self._create_output()
        self.is_stopped, self.accepted_count = False, len(token_ids)
        for token_id in token_ids:
            self.is_stopped = not self.output.add_token(token_id)
        if self._stream and kept_count:
            self.output.skip_events()  # The client has them already.

    def release_output(self) -> None:
        """Call after `output.end_output`. Like any other streamed output, a withheld call is sent and then charged."""
        if self.is_withholding_output:
            self._events, self._disclosed_count = self.output.take_last_events(), len(self.output.token_ids)
            self._write_events(is_last=True)
        self._on_end()

    async def confirm_client(self) -> None:
        """Raise UnavailableError if a client that may resume has left, so that it pays for no token after a wait."""
        if self._stream and self.cursor:
            await self._stream.confirm_client()

    def has_paused_since(self, time_s: float) -> bool:
        """Return whether an outage has kept a token in the queue."""
        return self._stream is not None and self._stream.outage_at_s > time_s

    def stop_pausing(self) -> None:
        """The scheduler is lost, so this gateway itself pays for the queued tokens."""
        if self._stream:
            self._stream.stop_pausing()

    def abort(self, error: Exception) -> None:
        """Ensure that no queued token of a stream is sent."""
        self.report_failure(None)
        if self._stream and self.sent_count < len(self.output.token_ids) and not self._stream.is_flushed.is_set():
            self._stream.abort(error)

    def report_failure(self, record: RequestRecord | None) -> None:
        """Let the response name what the sent tokens of a failed output cost."""
        if self.sent_count:
            self.output.report_failure(self.sent_count, record)

    def _write_events(self, is_last: bool = False) -> None:
        if self._stream and (events := self._events):
            create_guard = self.create_call_guard if self._has_call_end or is_last else None
            self._events, self._has_call_end = b"", False
            on_sent = functools.partial(self._count_write, len(self.output.token_ids), self._disclosed_count)
            if self.cursor and not (events := self.cursor.add_id(events, self._disclosed_count + is_last)):
                on_sent()
            else:
                self._stream.send_event(events, on_sent, create_guard() if create_guard else None)

    def _count_write(self, written_count: int, sent_count: int) -> None:
        self.written_count, self.sent_count = written_count, sent_count
        if self.on_written:
            self.on_written()
