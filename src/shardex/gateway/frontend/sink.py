"""Connects one generation to its response."""

import asyncio
import functools
from collections.abc import Callable

from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.frontend.output import OutputBuffer
from shardex.gateway.frontend.streaming import EventStream
from shardex.ledger.records import RequestRecord

MAX_UNSENT_TOKEN_COUNT = 2048  # It bounds the members' unpaid work for a client that does not read.


class ChoiceSink:
    """The `OutputSink` of one choice. Without `stream`, it is buffered."""

    def __init__(
        self,
        create_output: Callable[[], OutputBuffer],
        stream: EventStream | None,
        is_ready: asyncio.Event | None,
        on_first_token: Callable[[], None],
        on_end: Callable[[], None],
    ) -> None:
        self.is_buffered = stream is None
        self.is_ready = is_ready
        self.is_sent: asyncio.Future[bool | None] = asyncio.get_running_loop().create_future()
        self.sent_count = self.released_count = 0
        self.has_convicted_tokens: Callable[[], bool] | None = None
        self._event_count = 0  # The sent events of tokens. Those of a withheld tool call are not in `sent_count`.
        self.output = create_output()
        self._create_output = create_output
        self._stream = stream
        self._on_first_token = on_first_token
        self._on_end = on_end

    def add_token(self, token_id: int) -> bool:
        output = self.output
        if output.streams_calls and self.has_convicted_tokens and self.has_convicted_tokens():
            output.withhold_calls()
        is_continued = output.add_token(token_id)
        if output.error:
            return False
        if (token_count := len(output.token_ids)) <= 1:
            self._on_first_token()
        if stream := self._stream:
            if not output.is_in_call:
                self.released_count = token_count
            on_sent = functools.partial(self._count_sent_event, token_count, output.is_withholding)
            stream.send_event(output.take_events(), on_sent)
            if token_count - self._event_count >= MAX_UNSENT_TOKEN_COUNT:
                stream.abort(UnavailableError(f"the client has not read the last {MAX_UNSENT_TOKEN_COUNT} tokens"))
                return False
        return is_continued

    def watch_sent_count(self) -> asyncio.Future[bool | None] | None:
        return self._stream.watch_reports() if self._stream else None

    def _count_sent_event(self, token_count: int, is_withheld: bool) -> None:
        self._event_count = token_count
        if not is_withheld:
            self.sent_count = token_count

    def can_discard_tokens(self) -> bool:
        return self.is_buffered or not self.output.has_disclosed_call

    def discard_tokens(self, kept_count: int = 0) -> None:
        token_ids, self.output = self.output.token_ids, self._create_output()
        for token_id in token_ids[:kept_count]:
            self.output.add_token(token_id)
        if self._stream and kept_count:
            self.output.skip_events()  # The client has them already.

    async def end_output(self, is_rejected: Callable[[], bool]) -> bool:
        output = self.output
        await output.end_output()
        if self._stream and output.is_in_call:  # Like any other streamed output, it is sent and then charged.
            if is_rejected():
                return False
            on_sent = functools.partial(self._count_sent_event, len(output.token_ids), False)
            self._stream.send_event(output.take_last_events(), on_sent)
        self._on_end()
        return True

    def abort(self, error: ShardexError) -> None:
        self.report_failure(None)
        if self._stream and self.sent_count < len(self.output.token_ids) and not self._stream.is_flushed.is_set():
            self._stream.abort(error)

    def report_failure(self, record: RequestRecord | None) -> None:
        if self.sent_count:
            self.output.report_failure(self.sent_count, record)
