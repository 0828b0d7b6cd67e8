"""Bounds the evidence that a gateway holds in memory."""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator


class ByteBudget:
    """Each `queue_id` has its own FIFO queue and may always hold one reservation, so no queue starves another."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self._reserved_bytes: collections.Counter[str] = collections.Counter()  # By queue ID.
        self._queues: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, queue_id: str, size_bytes: int) -> AsyncIterator[None]:
        async with self._queues[queue_id]:
            while self._reserved_bytes[queue_id] and self._reserved_bytes.total() + size_bytes > self._limit_bytes:
                self._released.clear()
                await self._released.wait()
            self._reserved_bytes[queue_id] += size_bytes
        try:
            yield
        finally:
            self._reserved_bytes[queue_id] -= size_bytes
            self._released.set()


class EvidenceBudgets:
    def __init__(self, limit_bytes: int) -> None:
        self.checks = ByteBudget(limit_bytes)  # By manifest ID.
        # One at a time per member ID, and separate, because a suspended member can stall the fetch of its edge.
        self.suspension_checks = ByteBudget(0)
