"""Spreads a mass failover over time. Losing a tenth of the members makes half of all streams compute their prompts."""

import asyncio
import collections

MAX_RECOMPUTATION_COUNT = 4  # Per gateway, unless further streams have no time to wait.


class RecomputationQueue:
    def __init__(self) -> None:
        self._request_ids: set[str] = set()  # Of the recomputations in progress.
        self._waiters = collections.deque[tuple[str, asyncio.Future[None]]]()

    def count_free_slots(self) -> int:
        return max(0, MAX_RECOMPUTATION_COUNT - len(self._request_ids))

    async def acquire_slot(self, request_id: str) -> None:
        """A caller that is cancelled, as by its timeout, gets a slot beyond the limit. It too must `release_slot`."""
        try:
            if not self.count_free_slots():
                self._waiters.append((request_id, waiter := asyncio.get_running_loop().create_future()))
                await waiter
        finally:
            self._request_ids.add(request_id)

    def release_slot(self, request_id: str) -> None:
        """Do nothing if the request has no slot."""
        self._request_ids.discard(request_id)
        while self._waiters and self.count_free_slots():
            next_id, waiter = self._waiters.popleft()
            if not waiter.cancelled():
                self._request_ids.add(next_id)
                waiter.set_result(None)
