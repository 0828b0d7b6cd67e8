"""Runs the choices of a request with `n` above 1 or several prompts. Each is one token stream."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable

from shardex.clock import get_monotonic_s
from shardex.errors import NoRouteError, OverloadedError, ShardexError
from shardex.gateway.frontend.errors import StreamFencedError
from shardex.gateway.frontend.event_ids import ResponseCursor
from shardex.gateway.frontend.formats.encoder import ResponseEncoder
from shardex.gateway.frontend.streaming import EventStream

MAX_RUNNING_CHOICE_COUNT = 16
ADMISSION_RETRY_INTERVAL_S = 0.5
ADMISSION_TIMEOUT_S = 60.0

_GenerateChoice = Callable[[int], Awaitable[bytes]]


class Batch:
    """The first choice decides admission: the others start with its first output, and wait for room or a route.

    The failure of a later choice is reported in that choice, and not as an HTTP error.
    """

    def __init__(self, encoder: ResponseEncoder, stream: EventStream | None, cursor: ResponseCursor | None) -> None:
        """`cursor` is that of a streamed response that the client may resume."""
        self.is_complete = asyncio.Event()  # No choice will generate another token.
        self.batch_id = f"/{secrets.token_hex(8)}"
        self._encoder = encoder
        self._cursor = cursor
        self._semaphore = asyncio.Semaphore(MAX_RUNNING_CHOICE_COUNT)
        self._is_admitted = asyncio.Event()
        self._started_indexes: set[int] = set()
        self._generating_indexes: set[int] = set()  # Running, with a token that may not have been sent.
        self._ended_indexes: set[int] = set()
        self._body_parts: list[bytes] = []
        self._add_part: Callable[[bytes], None] = stream.send_event if stream else self._body_parts.append
        self._progressed_at_s = get_monotonic_s()
        if cursor and cursor.has_events:
            self._is_admitted.set()
            self._ended_indexes.update(cursor.ended_choices)
            encoder.take_opening()
            for index, usage in cursor.ended_choices.items():
                encoder.restore_choice(index, usage)
        self._unsent_count = encoder.choice_count - len(self._ended_indexes)  # The choices without their last part.

    async def generate_choices(self, generate_choice: _GenerateChoice) -> bytes:
        """Return the body, unless the choices are streamed. `generate_choice(index)` returns a choice's last bytes."""
        indexes = [index for index in range(self._encoder.choice_count) if index not in self._ended_indexes]
        tasks = [asyncio.create_task(self._run_choice(index, generate_choice)) for index in indexes]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return b"".join(self._body_parts)

    @property
    def is_admitted(self) -> bool:
        return self._is_admitted.is_set()

    def record_token(self, index: int) -> None:
        self._generating_indexes.add(index)

    def record_output(self, index: int) -> None:
        self._started_indexes.add(index)
        self._progressed_at_s = get_monotonic_s()
        self._is_admitted.set()

    def end_choice(self, index: int) -> None:
        """Let another choice start. A choice that waits for `is_complete` must call this first."""
        if index not in self._ended_indexes:
            self._ended_indexes.add(index)
            self._semaphore.release()
            if len(self._ended_indexes) == self._encoder.choice_count:
                self.is_complete.set()

    async def _run_choice(self, index: int, generate_choice: _GenerateChoice) -> None:
        if index:
            await self._is_admitted.wait()
        await self._semaphore.acquire()
        part = await self._retry_choice(index, generate_choice)
        self._unsent_count -= 1
        if self._cursor and self._unsent_count:  # The last part ends the response, and needs no ID.
            part = self._cursor.add_end_id(part, index, self._encoder.get_usage(index))
        self._add_part(part)
        self.end_choice(index)

    async def _retry_choice(self, index: int, generate_choice: _GenerateChoice) -> bytes:
        while True:
            try:
                return await generate_choice(index)
            except ShardexError as error:
                if isinstance(error, StreamFencedError) or not self._is_admitted.is_set():
                    raise
                self._generating_indexes.discard(index)
                if (self._started_indexes | self._generating_indexes) - self._ended_indexes:
                    self._progressed_at_s = get_monotonic_s()
                is_expired = get_monotonic_s() > self._progressed_at_s + ADMISSION_TIMEOUT_S
                if (
                    index in self._started_indexes
                    or is_expired
                    or not isinstance(error, OverloadedError | NoRouteError)
                ):
                    return self._encoder.fail_choice(index, error)
            await asyncio.sleep(ADMISSION_RETRY_INTERVAL_S)
