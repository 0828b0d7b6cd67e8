"""The attempts that wait for a route, as when a block's members are all at their lag bound."""

import asyncio
import collections
from collections.abc import Callable
from typing import Generic, TypeVar

RETRY_INTERVAL_S = 0.005

AttemptT = TypeVar("AttemptT")


class RouteQueue(Generic[AttemptT]):
    """One model's attempts start in order of arrival. Only the oldest is retried, so retries are cheap and frequent."""

    def __init__(self) -> None:
        self._waiters: collections.deque[tuple[Callable[[], AttemptT | None], asyncio.Future[AttemptT]]]
        self._waiters = collections.deque()

    async def start_in_order(self, start_attempt: Callable[[], AttemptT | None]) -> AttemptT:
        """Call `start_attempt` until it returns an attempt or raises."""
        if not self._waiters:
            if (attempt := start_attempt()) is not None:
                return attempt
            asyncio.get_running_loop().call_later(RETRY_INTERVAL_S, self._retry_waiters)
        future: asyncio.Future[AttemptT] = asyncio.get_running_loop().create_future()
        self._waiters.append((start_attempt, future))
        return await future

    def _retry_waiters(self) -> None:
        while self._waiters:
            start_attempt, future = self._waiters[0]
            try:
                if not future.cancelled():
                    if (attempt := start_attempt()) is None:
                        asyncio.get_running_loop().call_later(RETRY_INTERVAL_S, self._retry_waiters)
                        return
                    future.set_result(attempt)
            except Exception as error:  # The waiter receives it.
                future.set_exception(error)
            self._waiters.popleft()
