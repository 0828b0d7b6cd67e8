"""Coalesced calls on the event loop."""

import asyncio
from collections.abc import Callable


class Trigger:
    """Runs `function` once, however many times it is requested before then."""

    def __init__(self, function: Callable[[], None]) -> None:
        self._function = function
        self._is_scheduled = False

    def schedule(self, delay_s: float = 0.0) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_later(delay_s, self._run)

    def _run(self) -> None:
        self._is_scheduled = False
        self._function()
