"""Bounds the evidence that a gateway holds in memory."""

import asyncio
import collections
import contextlib
from collections.abc import AsyncIterator

from shardex.clock import get_monotonic_s
from shardex.ledger.receipt import Receipt

SEPARATION_DURATION_S = 600.0
SEPARATE_BUDGET_SHARE = 0.5  # Of the shared budget, and in addition to it.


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
    """A member can stall the fetch of its edge until its deadline, which must not delay other members' checks.

    So for SEPARATION_DURATION_S after an overdue edge, its checks use a second budget, in which each member may always
    hold one reservation. Any short outage makes honest members' edges overdue, so that budget admits concurrent checks.
    A suspension check fetches other members' edges too, and so shares neither budget.
    """

    def __init__(self, limit_bytes: int) -> None:
        self._separated_until_s: dict[str, float] = {}  # By member ID.
        self._shared = ByteBudget(limit_bytes)  # By manifest ID.
        self._separate = ByteBudget(int(SEPARATE_BUDGET_SHARE * limit_bytes))  # By member ID.
        self._suspensions = ByteBudget(0)  # Likewise.

    def record_overdue_edge(self, member_id: str) -> None:
        self._separated_until_s[member_id] = get_monotonic_s() + SEPARATION_DURATION_S

    def _is_separated(self, member_id: str) -> bool:
        return get_monotonic_s() < self._separated_until_s.get(member_id, 0.0)

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, receipt: Receipt, size_bytes: int, is_suspension_check: bool) -> AsyncIterator[None]:
        if not (is_suspension_check or self._is_separated(receipt.member_id)):
            async with self._shared.reserve_bytes(receipt.manifest_id, size_bytes):
                if not self._is_separated(receipt.member_id):
                    yield
                    return
        budget = self._suspensions if is_suspension_check else self._separate
        async with budget.reserve_bytes(receipt.member_id, size_bytes):
            yield
