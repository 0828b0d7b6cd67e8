"""Delivers each claim on a member, through the store, to that member's other claimants and to nobody else.

The table `claimants` lists the writers that claim each member. Each writer mirrors only its own table of claims. The
invariant: for any two claimants of a member, the same one included, the first's table has the second's claim.

- Every write requires the revision of the member's list, so it reaches all claimants. Only joining and leaving change
  the list, so renewals conflict with nothing.
- A joining writer has not received the earlier claims. It stores each as exclusive, until its claimant next writes.
- One member's conflict fails its whole transaction, and after a gateway's loss many writers join the same members. So
  a write's transactions run concurrently, and each retry uses smaller ones, down to one per member.

For example, B joins member M, whose list is {A}. One transaction makes the list {A, B}, puts B's claim in both tables,
and an exclusive claim of A in B's. A's next renewal replaces that with its count of running jobs.
"""

import asyncio
import collections
import functools
from collections.abc import Callable, Collection, Mapping

from shardex.audit.lag import Claim
from shardex.errors import UnavailableError
from shardex.store.interface import Store
from shardex.store.table import Table, Transaction, mirror_tables

MAX_ATTEMPT_COUNT = 8
BATCH_OPERATION_COUNT = 256  # A transaction ends with the member that takes it past this.
RETRY_BATCH_DIVISOR = 8
MAX_CONCURRENT_TRANSACTION_COUNT = 32
_UNKNOWN_CLAIM = Claim(is_exclusive=True)

_AddChange = Callable[[Transaction, str, frozenset[str]], frozenset[str]]  # Gets and returns a member's claimants.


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
        self._cached_claimants: dict[str, tuple[frozenset[str], int]] = {}  # With the row's revision.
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
                return self._add_removal(transaction, member_id, claimant_ids, self._writer_id)
            if self._writer_id not in claimant_ids:
                for writer_id in claimant_ids:
                    self._table.add_put(transaction, f"{member_id}/{writer_id}", _UNKNOWN_CLAIM)
            for writer_id in claimant_ids | {self._writer_id}:
                self._open_table(writer_id).add_put(transaction, own_key, claim)
            return claimant_ids | {self._writer_id}

        for attempt_index in range(MAX_ATTEMPT_COUNT):
            if not (member_ids := await self._change_members(claims, add_change, {}, attempt_index)):
                return
            claims = {member_id: claims[member_id] for member_id in member_ids}
            await self._table.refresh()
        raise UnavailableError(f"the claims of writer_id={self._writer_id} conflicted {MAX_ATTEMPT_COUNT} times")

    async def remove_claims(self, writer_id: str, member_ids: Collection[str], conditions: Mapping[str, int]) -> None:
        """Try once to end another writer's claims, while `conditions` hold."""
        for member_id in member_ids:
            self._cached_claimants.pop(member_id, None)  # An adopter has probably joined.
        await self._change_members(member_ids, functools.partial(self._add_removal, removed_id=writer_id), conditions)

    def _open_table(self, writer_id: str) -> Table[Claim]:
        """Its rows are by member ID, a slash and the claimant's writer ID."""
        return Table(self._store, f"claims/{writer_id}", Claim)

    def _add_removal(
        self, transaction: Transaction, member_id: str, claimant_ids: frozenset[str], removed_id: str
    ) -> frozenset[str]:
        removed_table = self._open_table(removed_id)
        removed_table.add_delete(transaction, f"{member_id}/{removed_id}")
        for writer_id in claimant_ids - {removed_id}:
            removed_table.add_delete(transaction, f"{member_id}/{writer_id}")
            self._open_table(writer_id).add_delete(transaction, f"{member_id}/{removed_id}")
        return claimant_ids - {removed_id}

    async def _change_members(
        self, member_ids: Collection[str], add_change: _AddChange, conditions: Mapping[str, int], attempt_index: int = 0
    ) -> list[str]:
        """Return the members whose transaction failed its conditions."""
        unknown_ids = [each for each in member_ids if each not in self._cached_claimants]
        rows = await self._claimants.get_many(unknown_ids)
        rows |= {each: self._cached_claimants.pop(each) for each in member_ids if each in self._cached_claimants}
        pending_ids, failed_ids = collections.deque(member_ids), list[str]()
        batch_operation_count = BATCH_OPERATION_COUNT / RETRY_BATCH_DIVISOR**attempt_index

        async def commit_batches() -> None:
            while pending_ids:
                transaction, new_rows = Transaction(self._store), {}
                transaction.conditions.update(conditions)
                while pending_ids and len(transaction.puts) + len(transaction.deletes) < batch_operation_count:
                    member_id = pending_ids.popleft()
                    claimant_ids, row_revision = rows.get(member_id, (frozenset(), 0))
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
