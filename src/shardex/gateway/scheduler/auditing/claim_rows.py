"""Delivers each claim on a member, through the store, to that member's schedulers and to nobody else.

The table `claimants` lists the writers that own each member, or still run its jobs. Any other writer with a claim is a
**guest**: it only has checks, and needs no other's claim. Each writer mirrors only its own table of claims. The
invariant: a claimant's table has the claim of every claimant and of every guest, and a guest's table has its own.

- Every write requires the revision of the member's list, so it reaches all claimants. Only a claimant's joining and
  leaving change the list. So renewals conflict with nothing, and neither do the hundred guests that close the streams
  of one lost gateway.
- A joining writer has not received the earlier claims. It stores each as exclusive, until its writer next writes. It
  reads the guests from their own keys, and requires the revision of a marker that each of their writes puts.
- A claimant that is removed may keep copies of guests' claims, which no guest updates. Its next join deletes them.
- One member's conflict fails its whole transaction. So a write's transactions run concurrently, and each retry uses
  smaller ones, down to one per member.

For example, B joins member M, whose list is {A}. One transaction makes the list {A, B}, puts B's claim in both tables,
and an exclusive claim of A in B's. A's next renewal replaces that with its count of running jobs.
"""

import asyncio
import collections
import functools
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from shardex.audit.lag import Claim
from shardex.errors import UnavailableError
from shardex.store.interface import BATCH_KEY_COUNT, Selector, Store
from shardex.store.table import Table, Transaction, mirror_tables

MAX_ATTEMPT_COUNT = 8
BATCH_OPERATION_COUNT = 256  # A transaction ends with the member that takes it past this.
RETRY_BATCH_DIVISOR = 8
MAX_CONCURRENT_TRANSACTION_COUNT = 32
GUEST_PREFIX = "guests/"  # Then a member ID and a slash, which is the marker, and a writer ID.
_UNKNOWN_CLAIM = Claim(is_exclusive=True)
_CHECK_ONLY_CLAIM = Claim(is_exclusive=True, is_guest=True, is_check_only=True)
_CHECK_ONLY_VALUE = b"check-only"  # Of the key of a guest with that claim.

_Claimants = tuple[frozenset[str], int]  # With the row's revision.
_AddChange = Callable[[Transaction, str, frozenset[str]], frozenset[str]]  # Gets and returns a member's claimants.


class _Join(NamedTuple):
    guests: dict[str, Claim]  # By writer ID, as the joining writer stores them.
    marker_revision: int
    copied_ids: set[str]  # The writers whose claim is in the joining writer's table.


class ClaimRows:
    """`handle_claim(member_id, writer_id, claim)` is called for each new, renewed or ended claim.

    Callers must not run two of the coroutines at once, except for `run`.
    """

    def __init__(self, store: Store, writer_id: str, handle_claim: Callable[[str, str, Claim | None], None]) -> None:
        self.claims = collections.defaultdict[str, dict[str, Claim]](dict)  # By member ID and writer ID.
        self._store = store
        self._writer_id = writer_id
        self._handle_claim = handle_claim
        self._claimants = Table(store, "claimants", frozenset[str])  # By member ID.
        self._cached_claimants: dict[str, _Claimants] = {}
        self._table = self._open_table(writer_id)
        self._table.add_listener(self._apply_row)
        self._written_revision = 0

    async def run(self) -> None:
        await mirror_tables(self._store, [self._table])

    async def refresh(self) -> None:
        await self._table.refresh()

    async def include_own_writes(self) -> None:
        """Refresh `claims` unless the watch has already delivered this writer's last write."""
        if self._table.revision < self._written_revision:
            await self._table.refresh()
        self._written_revision = 0

    def get_own_claim(self, member_id: str) -> Claim | None:
        return self.claims.get(member_id, {}).get(self._writer_id)

    async def write_claims(self, claims: Mapping[str, Claim | None]) -> None:
        """Durably make, renew or end (None) this writer's claim on each member."""

        def add_change(transaction: Transaction, member_id: str, claimant_ids: frozenset[str]) -> frozenset[str]:
            own_key = f"{member_id}/{self._writer_id}"
            # This keeps an earlier write that timed out from undoing this one.
            self._table.add_condition(transaction, own_key, self._table.revisions.get(own_key, 0))
            if (claim := claims[member_id]) is None:
                for writer_id in self.claims.get(member_id, {}).keys() - claimant_ids - {self._writer_id}:
                    self._table.add_delete(transaction, f"{member_id}/{writer_id}")
                return self._add_removal(transaction, member_id, claimant_ids, self._writer_id)
            for writer_id in claimant_ids | {self._writer_id}:
                self._open_table(writer_id).add_put(transaction, own_key, claim)
            if member_id in joins:
                return self._add_join(transaction, member_id, claimant_ids, joins[member_id])
            if self._writer_id not in claimant_ids:
                transaction.puts |= {
                    f"{GUEST_PREFIX}{own_key}": _CHECK_ONLY_VALUE if claim.is_check_only else b"",
                    f"{GUEST_PREFIX}{member_id}/": b"",
                }
            return claimant_ids

        for attempt_index in range(MAX_ATTEMPT_COUNT):
            rows = await self._read_claimants(claims)
            listed_ids = (key for key, claim in claims.items() if claim and not claim.is_guest)
            joins = await self._read_joins([each for each in listed_ids if self._writer_id not in rows[each][0]])
            if not (member_ids := await self._change_members(rows, add_change, {}, attempt_index)):
                return
            claims = {member_id: claims[member_id] for member_id in member_ids}
            await self._table.refresh()
        raise UnavailableError(f"the claims of writer_id={self._writer_id} conflicted {MAX_ATTEMPT_COUNT} times")

    async def remove_claims(self, writer_id: str, member_ids: Collection[str], conditions: Mapping[str, int]) -> None:
        """Try once to end another writer's claims, while `conditions` hold."""
        rows = await self._read_claimants(member_ids)
        await self._change_members(rows, functools.partial(self._add_removal, removed_id=writer_id), conditions)

    def _open_table(self, writer_id: str) -> Table[Claim]:
        """Its rows are by member ID, a slash and the claimant's writer ID."""
        return Table(self._store, f"claims/{writer_id}", Claim)

    async def _read_claimants(self, member_ids: Collection[str]) -> dict[str, _Claimants]:
        rows = await self._claimants.get_many([each for each in member_ids if each not in self._cached_claimants])
        return {each: self._cached_claimants.pop(each, rows.get(each, (frozenset(), 0))) for each in member_ids}

    async def _read_joins(self, member_ids: list[str]) -> dict[str, _Join]:
        """Call this after reading the lists. While this writer is in none, no other adds to its table."""
        joins, own_prefix = {each: _Join({}, 0, set()) for each in member_ids}, self._table.get_store_key("")
        prefixes = [f"{prefix}{each}/" for each in member_ids for prefix in (GUEST_PREFIX, own_prefix)]
        for start in range(0, len(prefixes), BATCH_KEY_COUNT):
            selectors = (Selector(each, is_prefix=True) for each in prefixes[start : start + BATCH_KEY_COUNT])
            for key, entry in (await self._store.read(*selectors)).entries.items():
                member_id, writer_id = key.split("/")[-2:]
                if key.startswith(own_prefix):
                    joins[member_id].copied_ids.add(writer_id)
                elif writer_id:
                    is_check_only = entry.value == _CHECK_ONLY_VALUE
                    joins[member_id].guests[writer_id] = _CHECK_ONLY_CLAIM if is_check_only else _UNKNOWN_CLAIM
                else:
                    joins[member_id] = joins[member_id]._replace(marker_revision=entry.revision)
        return joins

    def _add_join(
        self, transaction: Transaction, member_id: str, claimant_ids: frozenset[str], join: _Join
    ) -> frozenset[str]:
        transaction.conditions[f"{GUEST_PREFIX}{member_id}/"] = join.marker_revision
        if self._writer_id in join.guests:
            transaction.deletes.append(f"{GUEST_PREFIX}{member_id}/{self._writer_id}")
        for writer_id in (claimant_ids | join.guests.keys() | join.copied_ids) - {self._writer_id}:
            if writer_id in claimant_ids or writer_id in join.guests:
                self._table.add_put(transaction, f"{member_id}/{writer_id}", join.guests.get(writer_id, _UNKNOWN_CLAIM))
            else:
                self._table.add_delete(transaction, f"{member_id}/{writer_id}")
        return claimant_ids | {self._writer_id}

    def _add_removal(
        self, transaction: Transaction, member_id: str, claimant_ids: frozenset[str], removed_id: str
    ) -> frozenset[str]:
        removed_table = self._open_table(removed_id)
        removed_table.add_delete(transaction, f"{member_id}/{removed_id}")
        if removed_id not in claimant_ids:
            transaction.deletes.append(f"{GUEST_PREFIX}{member_id}/{removed_id}")
            transaction.puts[f"{GUEST_PREFIX}{member_id}/"] = b""
        for writer_id in claimant_ids - {removed_id}:
            removed_table.add_delete(transaction, f"{member_id}/{writer_id}")
            self._open_table(writer_id).add_delete(transaction, f"{member_id}/{removed_id}")
        return claimant_ids - {removed_id}

    async def _change_members(
        self,
        rows: Mapping[str, _Claimants],
        add_change: _AddChange,
        conditions: Mapping[str, int],
        attempt_index: int = 0,
    ) -> list[str]:
        """Return the members whose transaction failed its conditions."""
        pending_ids, failed_ids = collections.deque(rows), list[str]()
        batch_operation_count = BATCH_OPERATION_COUNT / RETRY_BATCH_DIVISOR**attempt_index

        async def commit_batches() -> None:
            while pending_ids:
                transaction, new_rows = Transaction(self._store), {}
                transaction.conditions.update(conditions)
                while pending_ids and len(transaction.puts) + len(transaction.deletes) < batch_operation_count:
                    member_id = pending_ids.popleft()
                    claimant_ids, row_revision = rows[member_id]
                    self._claimants.add_condition(transaction, member_id, row_revision)
                    if (new_ids := add_change(transaction, member_id, claimant_ids)) != claimant_ids:
                        self._claimants.add_put(transaction, member_id, new_ids)
                        row_revision = 0  # It gets that of this transaction.
                    new_rows[member_id] = new_ids, row_revision
                if (revision := await transaction.commit()) is None:
                    failed_ids.extend(new_rows)
                    continue
                self._written_revision = max(self._written_revision, revision)
                for member_id, (claimant_ids, row_revision) in new_rows.items():
                    if self._writer_id in claimant_ids:
                        self._cached_claimants[member_id] = claimant_ids, row_revision or revision

        worker_count = min(len(pending_ids), MAX_CONCURRENT_TRANSACTION_COUNT)
        for result in await asyncio.gather(*(commit_batches() for _ in range(worker_count)), return_exceptions=True):
            if result is not None:  # Raised only now, so that no transaction outlives this call.
                raise result
        return failed_ids

    def _apply_row(self, key: str, claim: Claim | None) -> None:
        member_id, _, writer_id = key.partition("/")
        if claim is None:
            del self.claims[member_id][writer_id]
            if not self.claims[member_id]:
                del self.claims[member_id]
        else:
            self.claims[member_id][writer_id] = claim
        self._handle_claim(member_id, writer_id, claim)
