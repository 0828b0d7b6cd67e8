"""Batches the writes to members' rows.

One store call per member would let a burst of members starve the reads on which leases depend.
See journal/connection-storms.md.
"""

import asyncio
import logging
from collections.abc import Callable, Mapping
from typing import NoReturn

from shardex.errors import UnavailableError
from shardex.registry.records import MemberRecord
from shardex.store.table import Table, Transaction

logger = logging.getLogger(__name__)

# A batch fails if another coordinator has changed any of its rows, so batches are small.
BATCH_ROW_COUNT = 50
WRITE_INTERVAL_S = 0.05

RowUpdate = Callable[[MemberRecord | None], MemberRecord | None]  # Returns None to leave the row unchanged.


async def commit_member_rows(
    members: Table[MemberRecord],
    changes: Mapping[str, MemberRecord],
    conditions: Mapping[str, int],
    revisions: Mapping[str, int],
) -> set[str]:
    """Write each row if it has its entry in `revisions`, and `conditions` hold. Return the IDs not written."""
    member_ids, failed_ids = list(changes), set[str]()
    for start in range(0, len(member_ids), BATCH_ROW_COUNT):
        batch_ids = member_ids[start : start + BATCH_ROW_COUNT]
        transaction = Transaction(members.store)
        transaction.conditions.update(conditions)
        for member_id in batch_ids:
            members.add_condition(transaction, member_id, revisions[member_id])
            members.add_put(transaction, member_id, changes[member_id])
        if await transaction.commit() is None:
            failed_ids.update(batch_ids)
    return failed_ids


class MemberRowWriter:
    """Holds at most one pending update per member and purpose. Updates must be idempotent."""

    def __init__(self, members: Table[MemberRecord]) -> None:
        self._members = members
        self._pending: dict[tuple[str, str], tuple[RowUpdate, asyncio.Event]] = {}
        self._has_pending = asyncio.Event()

    def submit_update(self, member_id: str, purpose: str, update: RowUpdate) -> asyncio.Event:
        """Return an event that is set once the mirror shows the update, or a later one of the same `purpose`."""
        _, is_applied = self._pending.get((member_id, purpose)) or (None, asyncio.Event())
        self._pending[member_id, purpose] = (update, is_applied)
        self._has_pending.set()
        return is_applied

    async def run(self) -> NoReturn:
        while True:
            await self._has_pending.wait()
            try:
                await self._apply_updates()
            except UnavailableError as error:
                logger.warning("cannot write members' rows: %s", error)
            if not self._pending:
                self._has_pending.clear()
            await asyncio.sleep(WRITE_INTERVAL_S)

    async def _apply_updates(self) -> None:
        await self._members.refresh()
        updates = dict(self._pending)
        changes: dict[str, MemberRecord] = {}
        for (member_id, _), (update, _) in updates.items():
            if record := update(changes.get(member_id) or self._members.rows.get(member_id)):
                changes[member_id] = record
        revisions = {member_id: self._members.revisions.get(member_id, 0) for member_id in changes}
        failed_ids = await commit_member_rows(self._members, changes, {}, revisions)
        await self._members.refresh()
        for key, entry in updates.items():
            if key[0] not in failed_ids and self._pending[key] is entry:
                del self._pending[key]
                entry[1].set()
