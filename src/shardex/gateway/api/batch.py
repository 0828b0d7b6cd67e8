"""Runs the choices of a request with `n` above 1 or several prompts. Each is one request to the engine."""

import asyncio
from collections.abc import Awaitable, Callable

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, ShardexError
from shardex.gateway.api.output import OutputBuffer
from shardex.gateway.api.responses import ResponseEncoder

MAX_RUNNING_CHOICE_COUNT = 16
ADMISSION_RETRY_INTERVAL_S = 0.5
ADMISSION_TIMEOUT_S = 60.0


class Batch:
    """The first choice decides admission: the others start with its first output, and wait if they are refused.

    A finished choice is paid for, so a failure of another one is reported in that choice and not as an HTTP error.
    """

    def __init__(
        self,
        encoder: ResponseEncoder,
        generate_choice: Callable[[int, Callable[[OutputBuffer], None]], Awaitable[bytes]],
    ) -> None:
        """`generate_choice(index, on_output)` returns the choice's last bytes."""
        self._encoder = encoder
        self._generate_choice = generate_choice
        self._semaphore = asyncio.Semaphore(MAX_RUNNING_CHOICE_COUNT)
        self._is_admitted = asyncio.Event()
        self._updated_outputs: set[OutputBuffer] = set()
        self._last_parts: list[bytes] = []
        self._progressed_at_s = get_monotonic_s()

    def take_events(self) -> bytes:
        parts = [*(output.take_events() for output in self._updated_outputs), *self._last_parts]
        self._updated_outputs.clear()
        self._last_parts.clear()
        return b"".join(parts)

    async def generate_choices(self, on_events: Callable[[], None] | None = None) -> bytes:
        """Return what is left to send. A stream passes `on_events`, which may call `take_events`."""
        tasks = [asyncio.create_task(self._run_choice(index, on_events)) for index in range(self._encoder.choice_count)]
        try:
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()
        return self.take_events()

    async def _run_choice(self, index: int, on_events: Callable[[], None] | None) -> None:
        has_output = False

        def handle_output(output: OutputBuffer) -> None:
            nonlocal has_output
            has_output = True
            self._record_progress()
            if on_events:
                self._updated_outputs.add(output)
                on_events()

        if index:
            await self._is_admitted.wait()
        async with self._semaphore:
            while True:
                try:
                    self._last_parts.append(await self._generate_choice(index, handle_output))
                    self._record_progress()
                    return
                except ShardexError as error:
                    if not self._is_admitted.is_set():
                        raise
                    is_expired = get_monotonic_s() > self._progressed_at_s + ADMISSION_TIMEOUT_S
                    if has_output or is_expired or not isinstance(error, OverloadedError):
                        self._last_parts.append(self._encoder.fail_choice(index, error))
                        return
                await asyncio.sleep(ADMISSION_RETRY_INTERVAL_S)

    def _record_progress(self) -> None:
        self._progressed_at_s = get_monotonic_s()
        self._is_admitted.set()
