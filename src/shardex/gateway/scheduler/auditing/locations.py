"""Finds the scheduler of any member. A gateway's roster has only its own members, so other rows are read on demand.

Screeners come from the whole co-op, so in screen mode a gateway mirrors every member's row instead.
"""

import asyncio
from collections.abc import Iterable
from typing import NoReturn

from shardex.audit.rates import derive_rates
from shardex.clock import get_monotonic_s
from shardex.registry.records import MemberRecord
from shardex.registry.registry import Registry
from shardex.store.row_batcher import RowBatcher
from shardex.store.table import mirror_tables
from shardex.tasks import retry_until_available, run_together

MAX_CACHE_AGE_S = 2.0
MODE_POLL_INTERVAL_S = 0.5


class MemberLocations:
    def __init__(self, registry: Registry) -> None:
        self.is_mirrored = False  # Whether `registry.members` is current.
        self._registry = registry
        self._batcher = RowBatcher(registry.members)
        self._cached_rows: dict[str, tuple[MemberRecord | None, float]] = {}  # With the time of the read.
        self._missed_ids: set[str] = set()

    async def run(self) -> NoReturn:
        registry = self._registry
        while True:
            await self._wait_for_mode(uses_screens=True)
            await retry_until_available(registry.members.refresh)
            self.is_mirrored = True
            await run_together(mirror_tables(registry.store, [registry.members]), self._wait_for_mode(False))
            self.is_mirrored = False

    def find_scheduler_id(self, member_id: str) -> str:
        """Return "" if the member has none, or its row is not cached. The next `update_cache` then reads it."""
        registry = self._registry
        if self.is_mirrored:
            return registry.get_scheduler_id(registry.members.rows.get(member_id))
        if member_id in registry.roster.rows:
            return registry.get_scheduler_id(registry.roster.rows[member_id])
        if member_id in self._cached_rows:
            return registry.get_scheduler_id(self._cached_rows[member_id][0])
        self._missed_ids.add(member_id)
        return ""

    async def read_record(self, member_id: str) -> MemberRecord | None:
        """Return the member's own row, which its copy in a roster may lag. May raise UnavailableError."""
        if self.is_mirrored:
            return self._registry.members.rows.get(member_id)
        record = await self._batcher.get(member_id)
        self._cached_rows[member_id] = record, get_monotonic_s()
        return record

    async def update_cache(self, member_ids: Iterable[str]) -> None:
        """Have recent rows of `member_ids` and of the members that were missed. Discard other old ones."""
        now_s, missed_ids, self._missed_ids = get_monotonic_s(), self._missed_ids, set()
        old_ids = {key for key, (_, read_at_s) in self._cached_rows.items() if read_at_s < now_s - MAX_CACHE_AGE_S}
        unread_ids = (missed_ids.union(member_ids) - self._registry.roster.rows.keys()) - (
            self._cached_rows.keys() - old_ids
        )
        rows = {} if self.is_mirrored else await self._registry.members.get_many(sorted(unread_ids))
        self._cached_rows = {key: each for key, each in self._cached_rows.items() if key not in old_ids}
        self._cached_rows |= {each: (rows[each][0] if each in rows else None, now_s) for each in unread_ids}

    async def _wait_for_mode(self, uses_screens: bool) -> None:
        while derive_rates(self._registry.get_settings().replica_budget).uses_screens != uses_screens:
            await asyncio.sleep(MODE_POLL_INTERVAL_S)
