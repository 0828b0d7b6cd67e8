"""A gateway's copy of every member's standing, from the latest checkpoint."""

import msgspec

from shardex.accounting import layout
from shardex.clock import get_monotonic_s
from shardex.ledger.accounts import Member
from shardex.ledger.views import Standing
from shardex.store.interface import Selector, Store

REFRESH_INTERVAL_S = 1.0
REFRESH_BYTES_PER_S = 150_000  # A large checkpoint is read less often.
_member_decoder = msgspec.msgpack.Decoder(Member)


class Standings:
    """Decodes a member on first use, because a gateway uses only the members of its cell."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._entries: dict[str, msgspec.Raw | Standing] = {}
        self._next_refresh_at_s = 0.0

    def get_standing(self, member_id: str) -> Standing:
        entry = self._entries.get(member_id, Standing())
        if isinstance(entry, msgspec.Raw):
            member = _member_decoder.decode(entry)
            entry = self._entries[member_id] = Standing(member.stake_credit, member.passed_check_count)
        return entry

    async def refresh_when_due(self) -> None:
        if get_monotonic_s() < self._next_refresh_at_s:
            return
        snapshot = await self._store.read(Selector(layout.MEMBERS_PREFIX, is_prefix=True))
        partitions = layout.decode_entries(snapshot, layout.MEMBERS_PREFIX, dict[str, msgspec.Raw])
        self._entries = {member_id: encoded for rows in partitions.values() for member_id, encoded in rows.items()}
        size_bytes = sum(len(entry.value) for entry in snapshot.entries.values())
        self._next_refresh_at_s = get_monotonic_s() + size_bytes / REFRESH_BYTES_PER_S
