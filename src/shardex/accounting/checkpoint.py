"""The ledger state in the store: a summary, and four tables of rows, each in PARTITION_COUNT partitions.

A checkpoint is one transaction, and writes only the rows that changed. So the state is split by how often it changes,
and by who reads it:

| Table | A row | Changes |
|---|---|---|
| Accounts | An account. Gateways read it to withdraw. | With each of its requests |
| Allowances | One writer's allowance of one account | With each request of that pair |
| Members | A member, with its latest settlement batches | With each of its jobs |
| Closed batches | A member's earlier settlement batches | When one of them closes or settles |

A partition is a base value and an overlay of the rows that have changed since, where None deletes a row. The overlay
is merged once the checkpoints have written as many rows to it as the base has, which at most doubles the least cost.
"""

import collections
import itertools
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
from msgspec.structs import replace

from shardex.accounting import layout
from shardex.ledger.accounts import Account, Member, SettlementBatch
from shardex.ledger.adopted_tickets import AdoptedTicket
from shardex.ledger.encoding import decode_value, encode_compressed_value, encode_value
from shardex.ledger.pools import PoolTable
from shardex.ledger.provisional import ProvisionalCharge
from shardex.ledger.state import LedgerState
from shardex.store.interface import MAX_TRANSACTION_SIZE_BYTES, Selector, Snapshot

RowT = TypeVar("RowT")

MIN_BASE_SIZE_BYTES = 512  # A smaller partition has no overlay.
MAX_OVERLAY_SIZE_BYTES = 16 << 10  # A larger overlay is merged in any case.
MAX_MERGED_SIZE_BYTES = MAX_TRANSACTION_SIZE_BYTES // 4  # Per checkpoint, unless one partition is larger.
_OVERLAY_SUFFIX = "/overlay"


@dataclass(frozen=True)
class RowTable(Generic[RowT]):
    prefix: str
    row_type: type[RowT]

    def list_selectors(self, partition: int) -> list[Selector]:
        return [Selector(f"{self.prefix}{partition}{suffix}") for suffix in ("", _OVERLAY_SUFFIX)]

    def decode_value(self, value: bytes) -> dict[str, RowT | None]:
        return decode_value(value, dict[str, self.row_type | None])  # type: ignore[name-defined]

    def decode_partition(self, snapshot: Snapshot, partition: int) -> dict[str, RowT]:
        rows: dict[str, RowT | None] = {}
        for value in self._list_values(snapshot, partition):
            rows |= self.decode_value(value)
        return {row_id: row for row_id, row in rows.items() if row is not None}

    def decode_rows(self, snapshot: Snapshot, row_ids: Iterable[str]) -> dict[str, RowT]:
        """Decode only `row_ids`, whose partitions must be in `snapshot`. An absent row is `row_type()`."""
        rows = {}
        for partition, group in itertools.groupby(sorted(row_ids, key=layout.get_partition), layout.get_partition):
            encoded_rows: dict[str, msgspec.Raw] = {}
            for value in self._list_values(snapshot, partition):
                encoded_rows |= decode_value(value, dict[str, msgspec.Raw])
            for row_id in group:
                encoded = encoded_rows.get(row_id)
                row = None if encoded is None else msgspec.msgpack.decode(encoded, type=self.row_type | None)
                rows[row_id] = self.row_type() if row is None else row
        return rows

    def _list_values(self, snapshot: Snapshot, partition: int) -> list[bytes]:
        """Return the base, then the overlay, of those that exist."""
        keys = (selector.key for selector in self.list_selectors(partition))
        return [snapshot.entries[key].value for key in keys if key in snapshot.entries]


ACCOUNTS = RowTable(layout.ACCOUNTS_PREFIX, Account)
ALLOWANCES = RowTable(layout.ALLOWANCES_PREFIX, int)  # By account ID, a slash and writer ID.
MEMBERS = RowTable(layout.MEMBERS_PREFIX, Member)  # Only `decode_members` gives a member all its settlement batches.
CLOSED_BATCHES = RowTable(layout.CLOSED_BATCHES_PREFIX, list[SettlementBatch])
_TABLES: tuple[RowTable[Any], ...] = ACCOUNTS, ALLOWANCES, MEMBERS, CLOSED_BATCHES
CHECKPOINT_SELECTORS = (
    Selector(layout.SUMMARY_KEY),
    *(Selector(table.prefix, is_prefix=True) for table in _TABLES),
    Selector(layout.PROVISIONAL_PREFIX, is_prefix=True),
    Selector(layout.ADOPTED_TICKETS_KEY),
    Selector(layout.POOL_TABLE_KEY),
)


def list_member_selectors(partition: int) -> list[Selector]:
    return [*MEMBERS.list_selectors(partition), *CLOSED_BATCHES.list_selectors(partition)]


def decode_members(snapshot: Snapshot, partition: int) -> dict[str, Member]:
    """`snapshot` must hold `list_member_selectors(partition)`."""
    members = MEMBERS.decode_partition(snapshot, partition)
    for member_id, batches in CLOSED_BATCHES.decode_partition(snapshot, partition).items():
        members[member_id].settlement_batches[:0] = batches
    return members


def decode_state(snapshot: Snapshot) -> LedgerState:
    state = LedgerState()
    summary = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary)
    state.revision, state.sequences, state.check_counts = summary.revision, summary.sequences, summary.check_counts
    state.aging_clock = summary.aging_clock
    for partition in range(layout.PARTITION_COUNT):
        state.accounts.update(ACCOUNTS.decode_partition(snapshot, partition))
        for row_id, credit in ALLOWANCES.decode_partition(snapshot, partition).items():
            account_id, _, writer_id = row_id.rpartition("/")
            state.accounts[account_id].allowances[writer_id] = credit
        state.members.update(decode_members(snapshot, partition))
    charges = layout.decode_entries(snapshot, layout.PROVISIONAL_PREFIX, dict[str, ProvisionalCharge])
    state.provisional_charges.update(charges)
    state.adopted_tickets.entries = layout.decode_entry(snapshot, layout.ADOPTED_TICKETS_KEY, dict[str, AdoptedTicket])
    state.pool_table = layout.decode_entry(snapshot, layout.POOL_TABLE_KEY, PoolTable)
    return state


def encode_state(state: LedgerState, settler_id: str, conviction_count: int) -> dict[str, bytes]:
    """Return the values of a checkpoint without overlays."""
    values = {key: encode_compressed_value(rows) for _, key, rows in _iterate_partitions(state) if rows}
    return values | _encode_other_values(state, settler_id, conviction_count)


def encode_subsidized_ids(request_ids: Iterable[str]) -> dict[str, bytes]:
    """Return the values that tell a lookup that the treasury paid for these requests."""
    groups: dict[str, list[str]] = collections.defaultdict(list)
    for request_id in request_ids:
        groups[layout.get_subsidized_prefix(request_id)].append(request_id)
    return {prefix + group[0]: encode_value(group) for prefix, group in groups.items()}


@dataclass(slots=True)
class _StoredPartition:
    base_rows: dict[str, Any] = field(default_factory=dict)  # They share no object with the state.
    base_size_bytes: int = 0
    overlay: bytes = b""  # Empty if there is none.
    written_row_count: int = 0  # To the overlay, since the base was written.


class _Merge(NamedTuple):
    table: RowTable[Any]
    key: str
    rows: Mapping[str, Any]
    overlay: bytes


class CheckpointEncoder:
    """Encodes each checkpoint as its difference from the previous one. Discard it if a checkpoint is not written."""

    def __init__(self, snapshot: Snapshot) -> None:
        """`snapshot` must hold CHECKPOINT_SELECTORS."""
        values = {key: entry.value for key, entry in snapshot.entries.items()}
        self._partitions: dict[str, _StoredPartition] = {}
        for table, partition in itertools.product(_TABLES, range(layout.PARTITION_COUNT)):
            base, overlay = (values.pop(selector.key, b"") for selector in table.list_selectors(partition))
            stored = _StoredPartition(table.decode_value(base) if base else {}, len(base), overlay)
            self._partitions[f"{table.prefix}{partition}"] = stored
        self._other_values = values

    def encode_changes(self, state: LedgerState, settler_id: str, conviction_count: int) -> dict[str, bytes]:
        """Return the values to write, which include the summary. An empty value deletes its key."""
        values = _encode_other_values(state, settler_id, conviction_count)
        changes = {key: value for key, value in values.items() if value != self._other_values.get(key)}
        changes[layout.SUMMARY_KEY], self._other_values = values[layout.SUMMARY_KEY], values
        due_merges = []
        for table, key, rows in _iterate_partitions(state):
            stored = self._partitions[key]
            changed_rows = _subtract_rows(rows, stored.base_rows)
            if changed_rows and (2 * len(changed_rows) > len(rows) or stored.base_size_bytes < MIN_BASE_SIZE_BYTES):
                self._write_base(changes, table, key, rows)
                continue
            overlay = encode_compressed_value(changed_rows) if changed_rows else b""
            stored.written_row_count += len(changed_rows) * (overlay != stored.overlay)
            if overlay and (stored.written_row_count >= len(rows) or len(overlay) > MAX_OVERLAY_SIZE_BYTES):
                due_merges.append(_Merge(table, key, rows, overlay))
            else:
                self._write_overlay(changes, key, overlay)
        merged_size_bytes = 0
        for table, key, rows, overlay in sorted(due_merges, key=lambda merge: -len(merge.overlay)):
            size_bytes = self._partitions[key].base_size_bytes + len(overlay)
            if merged_size_bytes and merged_size_bytes + size_bytes > MAX_MERGED_SIZE_BYTES:
                self._write_overlay(changes, key, overlay)
            else:
                merged_size_bytes += size_bytes
                self._write_base(changes, table, key, rows)
        return changes

    def _write_base(self, changes: dict[str, bytes], table: RowTable[Any], key: str, rows: Mapping[str, Any]) -> None:
        self._write_overlay(changes, key, b"")
        changes[key] = value = encode_compressed_value(rows)
        self._partitions[key] = _StoredPartition(table.decode_value(value), len(value))

    def _write_overlay(self, changes: dict[str, bytes], key: str, overlay: bytes) -> None:
        if overlay != self._partitions[key].overlay:
            changes[key + _OVERLAY_SUFFIX] = self._partitions[key].overlay = overlay


def _subtract_rows(rows: Mapping[str, Any], base_rows: Mapping[str, Any]) -> dict[str, Any]:
    if rows == base_rows:
        return {}
    changed_rows = {row_id: row for row_id, row in rows.items() if row != base_rows.get(row_id)}
    return changed_rows | dict.fromkeys(sorted(base_rows.keys() - rows.keys()))


def _iterate_partitions(state: LedgerState) -> Iterator[tuple[RowTable[Any], str, Mapping[str, Any]]]:
    """Yield the table, the key and the rows of every partition."""
    tables: list[list[dict[str, Any]]] = [[{} for _ in range(layout.PARTITION_COUNT)] for _ in _TABLES]
    accounts, allowances, members, closed_batches = tables
    for account_id, account in state.accounts.items():
        partition = layout.get_partition(account_id)
        accounts[partition][account_id] = replace(account, allowances={}) if account.allowances else account
        for writer_id, credit in account.allowances.items():
            allowances[partition][f"{account_id}/{writer_id}"] = credit
    for member_id, member in state.members.items():
        partition, batches, closed_count = layout.get_partition(member_id), member.settlement_batches, 0
        for batch in batches[:-1]:
            if batch.interim_job_count or batch.open_check_count:
                break
            closed_count += 1
        members[partition][member_id] = replace(member, settlement_batches=batches[closed_count:])
        if closed_count:
            closed_batches[partition][member_id] = batches[:closed_count]
    for table, partitions in zip(_TABLES, tables, strict=True):
        for partition, rows in enumerate(partitions):
            yield table, f"{table.prefix}{partition}", rows


def _encode_other_values(state: LedgerState, settler_id: str, conviction_count: int) -> dict[str, bytes]:
    summary = layout.Summary(
        settler_id,
        state.revision,
        state.sequences,
        state.check_counts,
        conviction_count,
        any(member.unrefunded_credit for member in state.members.values()),
        any(charge.is_orphaned for charges in state.provisional_charges.values() for charge in charges.values()),
        sum(member.job_count for member in state.members.values()),
        len(state.accounts) + len(state.members),
        any(account.has_pool for account in state.accounts.values()),
        state.aging_clock,
    )
    values: dict[str, object] = {layout.SUMMARY_KEY: summary, layout.ADOPTED_TICKETS_KEY: state.adopted_tickets.entries}
    values[layout.POOL_TABLE_KEY] = state.pool_table
    values |= {layout.PROVISIONAL_PREFIX + key: charges for key, charges in state.provisional_charges.items()}
    return {key: encode_compressed_value(value) for key, value in values.items()}
