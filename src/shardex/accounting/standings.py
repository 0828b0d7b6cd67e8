"""Members' standings: one small value per member, which the settler writes and only that member's gateway reads.

A standing is derived from the checkpoint, and only sets draw rates and windows, so it may be seconds old. Both sides
have a budget, which keeps the store's traffic independent of the number of members.
"""

import asyncio
import heapq
import itertools
from collections.abc import Collection, Mapping

from shardex.accounting import layout
from shardex.clock import get_monotonic_s
from shardex.ledger.accounts import Member
from shardex.ledger.encoding import encode_value
from shardex.ledger.views import Standing
from shardex.store.interface import Selector, Store
from shardex.store.read_batcher import ReadBatcher
from shardex.tasks import wait_for_event

REFRESH_INTERVAL_S = 2.0
# Many gateways refresh less often. They have so many members that each standing is written only every 10 s or more.
MAX_COOPERATIVE_REFRESHES_PER_S = 20
MAX_REFRESH_INTERVAL_S = 10.0
MIN_REFRESH_INTERVAL_S = 0.05  # While new members are asked about.
MAX_READ_COUNT = 256  # Per refresh.
MAX_WRITE_COUNT = 500  # Per transaction.
MAX_WRITES_PER_S = 250
IDLE_TIMEOUT_S = 60.0  # A member that nobody asks about for this long is no longer read.
_NO_STANDING = Standing()


class Standings:
    """A gateway's copy of the standings that it has asked about."""

    def __init__(self, store: Store) -> None:
        self._reads = ReadBatcher(store)  # Each close of a lost gateway's stream loads the standings of its route.
        self._standings: dict[str, Standing] = {}  # The least recently read first.
        self._used_at_s: dict[str, float] = {}
        self._has_new_members = asyncio.Event()

    def get_standing(self, member_id: str) -> Standing:
        self._used_at_s[member_id] = get_monotonic_s()
        if member_id not in self._standings:
            self._has_new_members.set()
        return self._standings.get(member_id, _NO_STANDING)

    async def load_standings(self, member_ids: Collection[str]) -> None:
        unread_ids = iter(member_ids)
        while group := list(itertools.islice(unread_ids, MAX_READ_COUNT)):
            snapshot = await self._reads.read(*(Selector(layout.STANDING_PREFIX + each) for each in group))
            for member_id in group:
                self._used_at_s.setdefault(member_id, get_monotonic_s())
                self._standings.pop(member_id, None)
                self._standings[member_id] = layout.decode_entry(snapshot, layout.STANDING_PREFIX + member_id, Standing)

    async def refresh_when_due(self, writer_count: int) -> None:
        """Read the new members as soon as there are any, and after an interval the least recently read."""
        shared_interval_s = min(writer_count / MAX_COOPERATIVE_REFRESHES_PER_S, MAX_REFRESH_INTERVAL_S)
        deadline_s = get_monotonic_s() + max(REFRESH_INTERVAL_S, shared_interval_s)
        while (remaining_s := deadline_s - get_monotonic_s()) > 0:
            self._has_new_members.clear()
            await self.load_standings(sorted(self._used_at_s.keys() - self._standings.keys()))
            await wait_for_event(self._has_new_members, remaining_s)
            await asyncio.sleep(MIN_REFRESH_INTERVAL_S)
        for member_id in [key for key, time_s in self._used_at_s.items() if time_s < deadline_s - IDLE_TIMEOUT_S]:
            del self._used_at_s[member_id]
            self._standings.pop(member_id, None)
        await self.load_standings(list(itertools.islice(self._standings, MAX_READ_COUNT)))


class StandingPublisher:
    """Writes the standings of one settler's checkpoints, those that are furthest from their stored value first."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._stored: dict[str, Standing] = {}  # It lacks a member whose write may or may not have been applied.
        self._unwritten: dict[str, Standing] = {}
        self._paused_until_s = 0.0

    async def load_stored(self) -> None:
        """Call before the first checkpoint, and whenever another settler may have written."""
        self._unwritten = {}
        snapshot = await self._store.read(Selector(layout.STANDING_PREFIX, is_prefix=True))
        self._stored = layout.decode_entries(snapshot, layout.STANDING_PREFIX, Standing)

    def update_standings(self, members: Mapping[str, Member]) -> None:
        standings = ((key, Standing(each.stake_credit, each.passed_check_count)) for key, each in members.items())
        self._unwritten = {key: standing for key, standing in standings if standing != self._stored.get(key)}

    async def write_standings(self, conditions: Mapping[str, int]) -> None:
        """`conditions` must fail once the checkpoint of the latest `update_standings` is replaced."""
        if get_monotonic_s() < self._paused_until_s:
            return
        member_ids = heapq.nlargest(MAX_WRITE_COUNT, self._unwritten, key=self._compute_relative_error)
        self._paused_until_s = get_monotonic_s() + len(member_ids) / MAX_WRITES_PER_S
        standings = {member_id: self._unwritten[member_id] for member_id in member_ids}
        for member_id in standings:
            self._stored.pop(member_id, None)
        puts = {layout.STANDING_PREFIX + key: encode_value(standing) for key, standing in standings.items()}
        if puts and await self._store.transact(conditions, puts):
            self._stored |= standings
            for member_id in standings:
                del self._unwritten[member_id]

    def _compute_relative_error(self, member_id: str) -> float:
        stored, current = self._stored.get(member_id), self._unwritten[member_id]
        if stored is None:
            return 2.0
        stake_error = abs(stored.stake_credit - current.stake_credit) / (stored.stake_credit + current.stake_credit + 1)
        return stake_error + 1 / (stored.passed_check_count + 1) - 1 / (current.passed_check_count + 1)
