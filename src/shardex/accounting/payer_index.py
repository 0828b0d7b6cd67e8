"""The payers of all pending credit, in the store, so that a refund reads no receipts; see journal/refunds.md.

Each checkpoint appends its payments to the members' partitions, in the same transaction. Compaction moves them into
one value per member, and drops the credit that is final.
"""

import collections
import logging
import random
from collections.abc import Collection, Mapping

import msgspec

from shardex.accounting import layout
from shardex.accounting.checkpoint import decode_members, list_member_selectors
from shardex.ledger.accounts import Member
from shardex.ledger.encoding import encode_compressed_value, encode_value
from shardex.ledger.payers import PayerTotals, Payments
from shardex.store.interface import Selector, Snapshot, Store, split_into_batches

logger = logging.getLogger(__name__)

MAX_COMPACTED_KEY_COUNT = 1000  # Per compaction. A partition gains about 130 keys between two compactions.
_payments_decoder = msgspec.msgpack.Decoder(Payments)


def encode_payments(payments: Mapping[str, Payments], checkpoint_revision: int) -> dict[str, bytes]:
    """Return the values to write with a checkpoint. `payments` is by member ID."""
    partitions: dict[int, dict[str, Payments]] = collections.defaultdict(dict)
    for member_id, member_payments in payments.items():
        partitions[layout.get_partition(member_id)][member_id] = member_payments
    return {
        f"{layout.get_payments_prefix(partition)}{checkpoint_revision:020}": encode_compressed_value(rows)
        for partition, rows in partitions.items()
    }


class PayerIndex:
    def __init__(self, store: Store) -> None:
        self._store = store
        # A random start reaches every partition even if the process restarts often.
        self._compacted_partition = random.randrange(layout.PARTITION_COUNT)

    async def read_refunds(self, partition: int, member_ids: Collection[str]) -> dict[str, dict[int, int]]:
        """Return the unrefunded credit of convicted members of `partition`, by member ID and then payer number.

        Credit that the index lacks is omitted, and the treasury receives it.
        """
        snapshot = await self._store.read(
            *list_member_selectors(partition),
            Selector(layout.get_payments_prefix(partition), is_prefix=True),
            *(Selector(layout.get_payers_prefix(partition) + member_id) for member_id in member_ids),
        )
        members = decode_members(snapshot, partition)
        members = {member_id: members[member_id] for member_id in member_ids}
        refunds = {}
        for member_id, totals in _sum_payments(snapshot, partition, members).items():
            credits = next(iter(totals.settlement_batches.values()), {})
            indexed_credit = sum(credits.values())
            if indexed_credit != members[member_id].unrefunded_credit:
                logger.error("the payer index of member_id=%s does not sum to its unrefunded_credit", member_id)
            if indexed_credit <= members[member_id].unrefunded_credit:
                refunds[member_id] = credits
        return refunds

    async def compact_next_partition(self) -> None:
        """Each transaction leaves the index exact, so a call may fail, or race with that of another settler."""
        partition = self._compacted_partition = (self._compacted_partition + 1) % layout.PARTITION_COUNT
        payments_prefix, payers_prefix = layout.get_payments_prefix(partition), layout.get_payers_prefix(partition)
        snapshot = await self._store.read(
            *list_member_selectors(partition),
            Selector(payments_prefix, is_prefix=True, limit=MAX_COMPACTED_KEY_COUNT),
            Selector(payers_prefix, is_prefix=True),
        )
        changes = {}  # An empty value deletes its key.
        for member_id, totals in _sum_payments(snapshot, partition, decode_members(snapshot, partition)).items():
            key, value = payers_prefix + member_id, encode_value(totals) if totals.settlement_batches else b""
            if value != (snapshot.entries[key].value if key in snapshot.entries else b""):
                changes[key] = value
        for batch in split_into_batches(changes):
            conditions = {key: layout.get_revision(snapshot, key) for key in batch}
            puts = {key: value for key, value in batch.items() if value}
            if not await self._store.transact(conditions, puts, [key for key in batch if key not in puts]):
                return
        if compacted_keys := [key for key in snapshot.entries if key.startswith(payments_prefix)]:
            await self._store.transact({}, {}, compacted_keys)


def _sum_payments(snapshot: Snapshot, partition: int, members: Mapping[str, Member]) -> dict[str, PayerTotals]:
    """Return the totals of each of `members`, including the payments in `snapshot` that are not compacted."""
    stored_totals = layout.decode_entries(snapshot, layout.get_payers_prefix(partition), PayerTotals)
    totals = {member_id: stored_totals.get(member_id, PayerTotals()) for member_id in members}
    for member_id, member in members.items():
        totals[member_id].align_settlement_batches(member)
    checkpoints = layout.decode_entries(snapshot, layout.get_payments_prefix(partition), dict[str, msgspec.Raw])
    for revision, rows in checkpoints.items():
        for member_id in rows.keys() & members.keys():
            payments = _payments_decoder.decode(rows[member_id])
            totals[member_id].add_payments(members[member_id], int(revision), payments)
    return totals
