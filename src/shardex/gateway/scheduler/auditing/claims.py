"""Carries members' windows across a change of scheduler, through one row in the store per gateway.

A gateway's row has its claim on each member that it owns, or still has running jobs or open checks of. The rules:

- A scheduler starts a job only while its mirror shows its own claim. The mirror then shows every earlier claim too,
  and the member's window counts those (see `audit.lag`).
- An adopter claims the members of a lost gateway's checks before it adopts them.
- So a row is void once its gateway's log has no duties. A scheduler that the row hinders then empties it.

For example, gateway A crashes with one open check, of member M, and B takes over its members. A's row keeps them all
from work until C adopts A's log. B then empties that row, and only M waits, until C has its verdict.

The claims of an idle co-op, or of one whose members stay where they are, cause no writes.
"""

import asyncio
import collections
from collections.abc import Callable, Iterable

from blake3 import blake3
from msgspec import Struct

from shardex.accounting import layout
from shardex.accounting.log import decode_heads
from shardex.accounting.writer import LedgerWriter
from shardex.audit.lag import Claim
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.registry import Registry
from shardex.store.interface import Selector
from shardex.store.table import Table, mirror_tables
from shardex.tasks import run_periodically, run_together

UPDATE_INTERVAL_S = 0.2
RENEWAL_INTERVAL_S = 0.5  # Only while the row claims running jobs.
_KEY_SIZE_BYTES = 8  # Every gateway receives every row. Members with equal keys only delay each other.


class ClaimRecord(Struct, frozen=True, array_like=True):
    """One gateway's claims, by the member's key."""

    exclusive_keys: frozenset[bytes] = frozenset()
    running_counts: dict[bytes, int] = {}

    def get_claim(self, key: bytes) -> Claim | None:
        claim = Claim(key in self.exclusive_keys, self.running_counts.get(key, 0))
        return claim if any(claim) else None


_EMPTY_RECORD = ClaimRecord()


def _compute_key(member_id: str) -> bytes:
    return blake3(member_id.encode()).digest(_KEY_SIZE_BYTES)


class Claims:
    """`list_checked_members` returns the members whose windows this gateway's checks may fill."""

    def __init__(
        self,
        registry: Registry,
        directory: Directory,
        writer: LedgerWriter,
        gateway_id: str,
        list_checked_members: Callable[[], Iterable[MemberState]],
    ) -> None:
        self._table = Table(registry.store, "claims", ClaimRecord)  # By writer ID.
        self._ownership = registry.ownership
        self._directory = directory
        self._writer = writer
        self._gateway_id = gateway_id
        self._list_checked_members = list_checked_members
        self._owned_keys: dict[MemberState, bytes] = {}
        self._departed_members: set[MemberState] = set()  # No longer owned, and still claimed.
        self._hindering_ids: set[str] = set()  # Of the other writers that claim an owned member.
        self._is_mirror_stale = True
        self._renewal_due_s = 0.0
        self._write_lock = asyncio.Lock()
        self._table.add_listener(self._apply_row)
        self._ownership.add_listener(lambda member_id, _: self._apply_ownership(member_id))
        for member_id in self._ownership.list_owned_ids(gateway_id):
            self._apply_ownership(member_id)

    def is_owned(self, member: MemberState) -> bool:
        return member in self._owned_keys

    async def run(self) -> None:
        """Call this after the writer has started, because the row also covers the previous process's checks."""
        await run_together(
            mirror_tables(self._table.store, [self._table]),
            run_periodically(self._update_own_row, UPDATE_INTERVAL_S),
            run_periodically(self._empty_void_rows, UPDATE_INTERVAL_S),
        )

    def handle_fence(self) -> None:
        """Fill every window until the mirror shows the claims of the gateway that has adopted this one's checks."""
        self._is_mirror_stale = True
        self._apply_own_row()

    def has_claim(self, member_id: str) -> bool:
        return not self._is_mirror_stale and _compute_key(member_id) in self._get_own_row().exclusive_keys

    async def claim_members(self, member_ids: Iterable[str]) -> None:
        """Durably claim the members of checks that the writer is about to adopt, or to open with a close."""
        if keys := set(map(_compute_key, member_ids)):
            async with self._write_lock:
                await self._table.refresh()
                row = self._get_own_row()
                await self._write_own_row(ClaimRecord(row.exclusive_keys | keys, row.running_counts))

    def _get_own_row(self) -> ClaimRecord:
        return self._table.rows.get(self._writer.writer_id, _EMPTY_RECORD)

    def _create_own_row(self) -> ClaimRecord:
        exclusive_keys, running_counts = set(self._owned_keys.values()), collections.Counter[bytes]()
        members = {*self._departed_members, *self._list_checked_members()} - self._owned_keys.keys()
        claims = {member: claim for member in members if (claim := member.lag.create_claim())}
        self._departed_members = set(claims)
        for member, claim in claims.items():
            key = _compute_key(member.member_id)
            running_counts[key] += claim.running_count
            if claim.is_exclusive:
                exclusive_keys.add(key)
        return ClaimRecord(frozenset(exclusive_keys), dict(+running_counts))

    async def _update_own_row(self) -> None:
        async with self._write_lock:
            if self._is_mirror_stale and self._writer.has_stable_checks:
                await self._table.refresh()
                self._is_mirror_stale = not self._writer.has_stable_checks
                self._apply_own_row()
            if self._is_mirror_stale or not self._writer.has_stable_checks:
                return  # The windows lack checks that the log has, or is about to have.
            row = self._create_own_row()
            if row != self._get_own_row() or (row.running_counts and get_monotonic_s() >= self._renewal_due_s):
                await self._write_own_row(row)

    async def _write_own_row(self, row: ClaimRecord) -> None:
        """The condition keeps an earlier write that timed out from undoing this one."""
        writer_id, self._renewal_due_s = self._writer.writer_id, get_monotonic_s() + RENEWAL_INTERVAL_S
        revision = await self._table.compare_and_swap(writer_id, self._table.revisions.get(writer_id, 0), row)
        await self._table.refresh()
        if revision is None:
            raise UnavailableError(f"the claims of writer_id={writer_id} changed during their update")

    async def _empty_void_rows(self) -> None:
        """A deletion would make every gateway read the whole table."""
        revisions = {writer_id: self._table.revisions[writer_id] for writer_id in self._hindering_ids}
        if not revisions:
            return
        snapshot = await self._table.store.read(*(Selector(layout.HEAD_PREFIX + each) for each in revisions))
        heads = decode_heads(snapshot)
        for writer_id, revision in revisions.items():
            if writer_id not in heads or not heads[writer_id].has_duties:
                head_key = layout.HEAD_PREFIX + writer_id
                conditions = {self._table.get_store_key(writer_id): revision}
                conditions[head_key] = layout.get_revision(snapshot, head_key)
                await self._table.write({writer_id: _EMPTY_RECORD}, (), conditions)
                await self._table.refresh()

    def _apply_ownership(self, member_id: str) -> None:
        if self._ownership.get_scheduler_id(member_id) == self._gateway_id:
            member = self._directory.get_member(member_id)
            self._owned_keys[member] = key = _compute_key(member_id)
            self._apply_own_claim(member, key)
            for writer_id, row in self._table.rows.items():
                if writer_id != self._writer.writer_id and (claim := row.get_claim(key)):
                    member.lag.apply_claim(writer_id, claim)
                    self._hindering_ids.add(writer_id)
        elif (departed := self._directory.members.get(member_id)) and self._owned_keys.pop(departed, None):
            self._departed_members.add(departed)
            departed.lag.resolve_check(self)
            for writer_id in self._hindering_ids:
                departed.lag.apply_claim(writer_id, None)

    def _apply_row(self, writer_id: str, row: ClaimRecord | None) -> None:
        if writer_id == self._writer.writer_id:
            self._apply_own_row()
            return
        self._hindering_ids.discard(writer_id)
        for member, key in self._owned_keys.items():
            member.lag.apply_claim(writer_id, claim := row.get_claim(key) if row else None)
            if claim:
                self._hindering_ids.add(writer_id)

    def _apply_own_row(self) -> None:
        for member, key in self._owned_keys.items():
            self._apply_own_claim(member, key)

    def _apply_own_claim(self, member: MemberState, key: bytes) -> None:
        if self._is_mirror_stale or key not in self._get_own_row().exclusive_keys:
            member.lag.block_until_resolved(self)
        else:
            member.lag.resolve_check(self)
