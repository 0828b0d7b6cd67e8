"""The attempts that wait for a route, as when a block's members are all at their lag bound."""

import asyncio
import collections
from collections.abc import Callable
from typing import Generic, TypeVar

RETRY_INTERVAL_S = 0.005

AttemptT = TypeVar("AttemptT")
_Waiter = tuple[Callable[[], AttemptT | None], Callable[[], bool], asyncio.Future[AttemptT]]


class RouteQueue(Generic[AttemptT]):
    """One model's attempts start in order of arrival. Only the oldest is retried, so retries are cheap and frequent."""

    def __init__(self) -> None:
        self._waiters: collections.deque[_Waiter[AttemptT]] = collections.deque()

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters)

    async def start_in_order(
        self, start_attempt: Callable[[], AttemptT | None], can_be_overtaken: Callable[[], bool] = lambda: False
    ) -> AttemptT:
        """Call `start_attempt` until it returns an attempt or raises.

        `can_be_overtaken` tells whether it last returned None for a reason that need not apply to later attempts.
        """
        if not self._waiters:
            if (attempt := start_attempt()) is not None:
                return attempt
            asyncio.get_running_loop().call_later(RETRY_INTERVAL_S, self._retry_waiters)
        future: asyncio.Future[AttemptT] = asyncio.get_running_loop().create_future()
        self._waiters.append((start_attempt, can_be_overtaken, future))
        return await future

    def _retry_waiters(self) -> None:
        index = 0
        while index < len(self._waiters):
            start_attempt, can_be_overtaken, future = self._waiters[index]
            try:
                if not future.cancelled():
                    if (attempt := start_attempt()) is None:
                        if not can_be_overtaken():
                            break
                        index += 1
                        continue
                    future.set_result(attempt)
            except Exception as error:  # The waiter receives it.
                future.set_exception(error)
            del self._waiters[index]
        if self._waiters:
            asyncio.get_running_loop().call_later(RETRY_INTERVAL_S, self._retry_waiters)
