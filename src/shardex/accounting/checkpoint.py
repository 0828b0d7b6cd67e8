"""The ledger state in the store: a summary, and partitions of accounts and members.

A checkpoint is one transaction. Accounts have no limit, so a large partition of them is stored as a base value, which
is rarely rewritten, and an overlay of the rows that have changed since.
"""

import collections
import functools
from collections.abc import Iterable, Mapping

import msgspec

from shardex.accounting import layout
from shardex.ledger.accounts import Account, Member
from shardex.ledger.adopted_tickets import AdoptedTicket
from shardex.ledger.encoding import decode_value, encode_value
from shardex.ledger.provisional import ProvisionalCharge
from shardex.ledger.state import LedgerState
from shardex.store.interface import MAX_TRANSACTION_SIZE_BYTES, Selector, Snapshot

MAX_SMALL_VALUE_SIZE_BYTES = 16 << 10  # A larger partition gets an overlay, and a larger overlay is merged.
MAX_MERGED_SIZE_BYTES = MAX_TRANSACTION_SIZE_BYTES // 4  # Per checkpoint, unless one partition is larger.
_OVERLAY_SUFFIX = "/overlay"  # It sorts after its base, so decoding in key order applies it.
CHECKPOINT_SELECTORS = (
    Selector(layout.SUMMARY_KEY),
    Selector(layout.ACCOUNTS_PREFIX, is_prefix=True),
    Selector(layout.MEMBERS_PREFIX, is_prefix=True),
    Selector(layout.PROVISIONAL_PREFIX, is_prefix=True),
    Selector(layout.ADOPTED_TICKETS_KEY),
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
    state.adopted_tickets.entries = layout.decode_entry(snapshot, layout.ADOPTED_TICKETS_KEY, dict[str, AdoptedTicket])
    return state


def decode_members(snapshot: Snapshot, member_ids: Iterable[str]) -> dict[str, Member]:
    """Decode only `member_ids`, whose partitions must be in `snapshot`."""
    members = {}
    for member_id in member_ids:
        key = layout.get_partition_key(layout.MEMBERS_PREFIX, member_id)
        encoded = layout.decode_entry(snapshot, key, dict[str, msgspec.Raw]).get(member_id)
        members[member_id] = Member() if encoded is None else msgspec.msgpack.decode(encoded, type=Member)
    return members


def list_account_keys(account_id: str) -> tuple[str, str]:
    """Return the keys that may hold the account. A row in the second replaces one in the first."""
    key = layout.get_partition_key(layout.ACCOUNTS_PREFIX, account_id)
    return key, key + _OVERLAY_SUFFIX


def decode_accounts(snapshot: Snapshot, account_ids: Iterable[str]) -> dict[str, Account]:
    """Decode only `account_ids`, whose keys must be in `snapshot`."""
    decode_rows = functools.cache(lambda key: layout.decode_entry(snapshot, key, dict[str, msgspec.Raw]))
    accounts = {}
    for account_id in account_ids:
        base, overlay = map(decode_rows, list_account_keys(account_id))
        encoded = overlay.get(account_id, base.get(account_id))
        accounts[account_id] = Account() if encoded is None else msgspec.msgpack.decode(encoded, type=Account)
    return accounts


def select_writes(values: Mapping[str, bytes], stored_values: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return the puts that turn the checkpoint in `stored_values` into `values`, which are from `encode_state`."""
    puts, overlays = dict(values), {}
    for key, value in values.items():
        if key.startswith(layout.ACCOUNTS_PREFIX) and key in stored_values:
            if len(value) > MAX_SMALL_VALUE_SIZE_BYTES:
                overlays[key] = _encode_overlay(value, stored_values[key])
            elif key + _OVERLAY_SUFFIX in stored_values:
                puts[key + _OVERLAY_SUFFIX] = encode_value({})
    merged_size_bytes = 0
    for key, overlay in sorted(overlays.items(), key=lambda item: -len(item[1])):
        is_affordable = not merged_size_bytes or merged_size_bytes + len(values[key]) <= MAX_MERGED_SIZE_BYTES
        if len(overlay) > MAX_SMALL_VALUE_SIZE_BYTES and is_affordable:
            merged_size_bytes += len(values[key])
            puts[key + _OVERLAY_SUFFIX] = encode_value({})
        else:
            puts[key + _OVERLAY_SUFFIX] = overlay
            del puts[key]
    return {key: value for key, value in puts.items() if value != stored_values.get(key)}


def _encode_overlay(value: bytes, base_value: bytes) -> bytes:
    rows, base_rows = (decode_value(each, dict[str, msgspec.Raw]) for each in (value, base_value))
    return encode_value({row_id: row for row_id, row in rows.items() if row != base_rows.get(row_id)})


def encode_state(state: LedgerState, settler_id: str, conviction_count: int) -> dict[str, bytes]:
    partitions: dict[str, dict[str, object]] = collections.defaultdict(dict)
    for prefix, rows in ((layout.ACCOUNTS_PREFIX, state.accounts), (layout.MEMBERS_PREFIX, state.members)):
        for row_id, row in rows.items():
            partitions[layout.get_partition_key(prefix, row_id)][row_id] = row
    for writer_id, charges in state.provisional_charges.items():
        partitions[layout.PROVISIONAL_PREFIX + writer_id].update(charges)
    partitions[layout.ADOPTED_TICKETS_KEY].update(state.adopted_tickets.entries)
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
