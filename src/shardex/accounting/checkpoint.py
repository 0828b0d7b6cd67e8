"""The ledger state in the store: a summary, and partitions of accounts and members."""

import collections
from collections.abc import Iterable

import msgspec

from shardex.accounting import layout
from shardex.ledger.accounts import Account, Member
from shardex.ledger.encoding import encode_value
from shardex.ledger.provisional import ProvisionalCharge
from shardex.ledger.state import LedgerState
from shardex.store.interface import Selector, Snapshot

CHECKPOINT_SELECTORS = (
    Selector(layout.SUMMARY_KEY),
    Selector(layout.ACCOUNTS_PREFIX, is_prefix=True),
    Selector(layout.MEMBERS_PREFIX, is_prefix=True),
    Selector(layout.PROVISIONAL_PREFIX, is_prefix=True),
)


def decode_state(snapshot: Snapshot) -> LedgerState:
    state = LedgerState()
    summary = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary)
    state.revision, state.sequences, state.check_counts = summary.revision, summary.sequences, summary.check_counts
    for accounts in layout.decode_entries(snapshot, layout.ACCOUNTS_PREFIX, dict[str, Account]).values():
        state.accounts.update(accounts)
    for members in layout.decode_entries(snapshot, layout.MEMBERS_PREFIX, dict[str, Member]).values():
        state.members.update(members)
    charges = layout.decode_entries(snapshot, layout.PROVISIONAL_PREFIX, dict[str, ProvisionalCharge])
    state.provisional_charges.update(charges)
    return state


def decode_members(snapshot: Snapshot, member_ids: Iterable[str]) -> dict[str, Member]:
    """Decode only `member_ids`, whose partitions must be in `snapshot`."""
    members = {}
    for member_id in member_ids:
        key = layout.get_partition_key(layout.MEMBERS_PREFIX, member_id)
        encoded = layout.decode_entry(snapshot, key, dict[str, msgspec.Raw]).get(member_id)
        members[member_id] = Member() if encoded is None else msgspec.msgpack.decode(encoded, type=Member)
    return members


def encode_state(state: LedgerState, settler_id: str, conviction_count: int) -> dict[str, bytes]:
    partitions: dict[str, dict[str, object]] = collections.defaultdict(dict)
    for prefix, rows in ((layout.ACCOUNTS_PREFIX, state.accounts), (layout.MEMBERS_PREFIX, state.members)):
        for row_id, row in rows.items():
            partitions[layout.get_partition_key(prefix, row_id)][row_id] = row
    for writer_id, charges in state.provisional_charges.items():
        partitions[layout.PROVISIONAL_PREFIX + writer_id].update(charges)
    summary = layout.Summary(
        settler_id,
        state.revision,
        state.sequences,
        state.check_counts,
        conviction_count,
        any(member.unrefunded_credit for member in state.members.values()),
        any(charge.is_orphaned for charges in state.provisional_charges.values() for charge in charges.values()),
    )
    return {key: encode_value(value) for key, value in (*partitions.items(), (layout.SUMMARY_KEY, summary))}


def encode_subsidized_ids(request_ids: Iterable[str]) -> dict[str, bytes]:
    """Return the values that tell a lookup that the treasury paid for these requests."""
    groups: dict[str, list[str]] = collections.defaultdict(list)
    for request_id in request_ids:
        groups[layout.get_subsidized_prefix(request_id)].append(request_id)
    return {prefix + group[0]: encode_value(group) for prefix, group in groups.items()}
