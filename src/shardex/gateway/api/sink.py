"""Connects one generation to its response."""

import asyncio
from collections.abc import Callable

from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.api.output import OutputBuffer
from shardex.gateway.api.streaming import EventStream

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
        self.sent_count = 0
        self.output = create_output()
        self._create_output = create_output
        self._stream = stream
        self._on_first_token = on_first_token
        self._on_end = on_end

    def add_token(self, token_id: int) -> bool:
        output = self.output
        is_continued = output.add_token(token_id)
        if output.error:
            return False
        if (token_count := len(output.token_ids)) <= 1:
            self._on_first_token()
        if stream := self._stream:
            stream.send_event(output.take_events(), self._count_sent_token)
            if token_count - self.sent_count >= MAX_UNSENT_TOKEN_COUNT:
                stream.abort(UnavailableError(f"the client has not read the last {MAX_UNSENT_TOKEN_COUNT} tokens"))
                return False
        return is_continued

    def watch_sent_count(self) -> asyncio.Future[bool | None] | None:
        return self._stream.watch_reports() if self._stream else None

    def _count_sent_token(self) -> None:
        self.sent_count += 1

    def discard_tokens(self) -> None:
        self.output = self._create_output()

    def end_output(self) -> None:
        self.output.end_output()
        self._on_end()

    def abort(self, error: ShardexError) -> None:
        if self._stream and self.sent_count < len(self.output.token_ids):
            self._stream.abort(error)
