"""The one-time migration of the ledger to the current format. Each step is conditional, so it may be repeated or raced.

Other code waits while a value that it reads has an earlier version. Batches keep theirs; see `ledger.migration`.

- From versions 2 and 3, a head loses two fields, and every other value only gets the new version byte. A row of such a
  checkpoint holds its allowances or closed settlement batches itself, which is valid; the next checkpoint moves them.
- The lists of transfers of version 2 become one value per transfer. That is first, so no transfer can be repeated.
- From version 1, the checkpoint is converted too, and the payer index is completed.
"""

import collections
import logging
from typing import TypeVar

import msgspec
from msgspec import Struct

from shardex.accounting import layout
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, encode_state
from shardex.accounting.funding import decode_fundings
from shardex.accounting.history import History
from shardex.accounting.log import get_last_sequences, iterate_logs
from shardex.accounting.payer_index import encode_payments
from shardex.accounting.revisions import unstamp_entry
from shardex.accounting.transfers import Transfer, get_record_key
from shardex.errors import UnavailableError, VerificationError
from shardex.ledger.accounts import Account, Member, SettlementBatch
from shardex.ledger.batch import CheckCounts, get_job_check_id
from shardex.ledger.conservation import check_conservation
from shardex.ledger.encoding import (
    EARLIER_FORMAT_VERSIONS,
    FORMAT_VERSION,
    encode_value,
)
from shardex.ledger.migration import VERSION_1, Version1Batch, decode_any_version, set_current_version
from shardex.ledger.segment import RequestQuery
from shardex.ledger.state import LedgerState
from shardex.store.interface import Entry, Selector, Snapshot, Store, split_into_batches

logger = logging.getLogger(__name__)
RowT = TypeVar("RowT")

_OTHER_PREFIXES = (  # Of every value but the checkpoint and the stamped ones.
    layout.HEAD_PREFIX,  # Rewriting a head fences its old writer.
    layout.GRANTED_PREFIX,
    layout.WITHDRAWALS_PREFIX,
    layout.GRANT_PREFIX,
    layout.TRANSFER_PREFIX,
    layout.TRANSFER_USAGE_PREFIX,
    layout.REVISION_OFFSET_KEY,
    layout.SUBSIDIZED_PREFIX,
    layout.PAYMENTS_PREFIX,
    layout.PAYERS_PREFIX,
    layout.ARCHIVE_KEY,
    layout.CATALOG_PREFIX,
)
_OBSOLETE_PREFIX = "ledger/lift/"
_TRANSFER_LISTS_PREFIX = "ledger/transfers/"  # + source account ID: a list of Transfer, which only version 2 wrote.


class _Summary(Struct, array_like=True):
    settler_id: str = ""
    revision: int = 0
    sequences: dict[str, int] = {}
    check_counts: tuple[int, int, int] = (0, 0, 0)


class _Account(Struct, array_like=True):
    settled_credit: int
    refunded_credit: int
    spent_credit: int
    returned_credit: int
    allowances: dict[str, int]
    deducted_credit: int = 0  # The part of `settled_credit` that went to the treasury.
    payer_number: int | None = None


class _Member(Struct, array_like=True):
    job_count: int
    settlement_batches: list[SettlementBatch]
    settled_revision: int
    voided_revision: int | None
    voided_credit: int
    unrefunded_credit: int
    # The migration cancels these four.
    supervised_job_count: int = 0
    supervision_count: int = 0
    owed_credit: int = 0
    voided_fine_credit: int = 0
    unindexed_revision: int | None = None  # The payer index lacks the jobs up to this revision; all of them if None.


async def require_supported_format(store: Store) -> None:
    """Refuse a ledger from before release 0.1.0, which has the same version byte and other keys."""
    if (await store.read(Selector("ledger/funding/", is_prefix=True, limit=1))).entries:
        raise VerificationError("the store's ledger predates release 0.1.0 and has no migration; create a new co-op")


async def migrate_ledger(store: Store, history: History) -> None:
    """Repeat the call after an UnavailableError. Raise VerificationError, with no change, if the ledger is invalid."""
    if _is_migrated(await store.read(Selector(layout.MIGRATED_KEY))):
        return
    await require_supported_format(store)
    await _split_transfer_lists(store)
    selectors = [Selector(prefix, is_prefix=True) for prefix in (*_OTHER_PREFIXES, _OBSOLETE_PREFIX)]
    stored = await store.read(Selector(layout.MIGRATED_KEY), *CHECKPOINT_SELECTORS, *selectors)
    if _is_migrated(stored):
        return
    old_entries = {key: each for key, each in stored.entries.items() if each.value.startswith(EARLIER_FORMAT_VERSIONS)}
    values = {key: _convert_value(key, each.value) for key, each in old_entries.items() if key != layout.MIGRATED_KEY}
    puts = {layout.MIGRATED_KEY: encode_value(True)}
    if any(entry.value.startswith(VERSION_1) for entry in old_entries.values()):
        entries = {key: Entry(values.get(key, each.value), each.revision) for key, each in stored.entries.items()}
        puts |= await _migrate_version_1(store, history, Snapshot(stored.revision, entries), values)
    else:
        for batch in split_into_batches(values):
            await _write_values(store, stored, batch, [])
    await _write_values(store, stored, puts, [key for key in values if key.startswith(_OBSOLETE_PREFIX)])
    if values:
        logger.info("migrated the ledger to format version=%d", FORMAT_VERSION[0])


async def _split_transfer_lists(store: Store) -> None:
    for key, entry in (await store.read(Selector(_TRANSFER_LISTS_PREFIX, is_prefix=True))).entries.items():
        source_id = key.removeprefix(_TRANSFER_LISTS_PREFIX)
        transfers = decode_any_version(entry.value, list[Transfer])
        values = {
            get_record_key(source_id, each.transfer_id): encode_value(each) for each in transfers if each.transfer_id
        }
        for puts in split_into_batches(values):
            await store.transact({}, puts)
        await store.transact({}, {}, [key])


def _is_migrated(snapshot: Snapshot) -> bool:
    entry = snapshot.entries.get(layout.MIGRATED_KEY)
    return entry is not None and not entry.value.startswith(EARLIER_FORMAT_VERSIONS)


def _convert_value(key: str, value: bytes) -> bytes:
    if not key.startswith(layout.HEAD_PREFIX):
        return set_current_version(value)
    fields = decode_any_version(value, list[msgspec.Raw])
    return encode_value(fields[1:7] + fields[8:])  # Without the cell and the recalled accounts.


async def _migrate_version_1(
    store: Store, history: History, snapshot: Snapshot, values: dict[str, bytes]
) -> dict[str, bytes]:
    """Write the converted `values` that are no part of the checkpoint, and return the checkpoint."""
    state, unindexed_revisions = _convert_checkpoint(snapshot)
    await _apply_logs(store, state, snapshot)
    if violations := check_conservation(state, decode_fundings(snapshot), snapshot.revision).violations:
        raise VerificationError(f"the ledger of format version=1 cannot be migrated: {'; '.join(violations)}")
    for batch in split_into_batches({key: value for key, value in values.items() if key.startswith(_OTHER_PREFIXES)}):
        await _write_values(store, snapshot, batch, [])
    for member_id, last_revision in unindexed_revisions.items():
        await _index_payers(store, history, state, member_id, last_revision)
    # No batch has the next revision's payments key yet, and none will: the writes above consumed that revision.
    return encode_state(state, "", 0) | encode_payments(state.payments, state.revision + 1)


async def _write_values(store: Store, snapshot: Snapshot, puts: dict[str, bytes], deletes: list[str]) -> None:
    if not await store.transact({key: layout.get_revision(snapshot, key) for key in puts}, puts, deletes):
        raise UnavailableError("another coordinator, or a node of the previous release, wrote during the migration")


def _decode_rows(snapshot: Snapshot, prefix: str, partition_type: type[dict[str, RowT]]) -> dict[str, RowT]:
    return dict(collections.ChainMap(*layout.decode_entries(snapshot, prefix, partition_type).values()))


def _convert_checkpoint(snapshot: Snapshot) -> tuple[LedgerState, dict[str, int]]:
    """Also return, by member ID, the last revision of the jobs that the payer index lacks."""
    state, unindexed_revisions = LedgerState(), {}
    summary = layout.decode_entry(snapshot, layout.SUMMARY_KEY, _Summary)
    state.revision, state.sequences = summary.revision, summary.sequences
    state.check_counts = CheckCounts(*summary.check_counts)
    for account_id, account in _decode_rows(snapshot, layout.ACCOUNTS_PREFIX, dict[str, _Account]).items():
        account.settled_credit -= account.deducted_credit
        names = set(Account.__struct_fields__) & set(_Account.__struct_fields__)
        state.accounts[account_id] = Account(**{name: getattr(account, name) for name in names})
    names = set(Member.__struct_fields__) & set(_Member.__struct_fields__)
    for member_id, member in _decode_rows(snapshot, layout.MEMBERS_PREFIX, dict[str, _Member]).items():
        state.members[member_id] = Member(**{name: getattr(member, name) for name in names})
        revision = member.unindexed_revision
        unindexed_revisions[member_id] = summary.revision if revision is None else revision
    state.start_recording_payments()
    return state, unindexed_revisions


async def _apply_logs(store: Store, state: LedgerState, snapshot: Snapshot) -> None:
    """Apply the batches beyond the checkpoint, with the refunds that version 1 made for checks without evidence."""
    async for stored in iterate_logs(store, dict(state.sequences), get_last_sequences(snapshot)):
        if stored.encoded.startswith(VERSION_1):
            for closed in decode_any_version(stored.encoded, Version1Batch).closed_checks:
                member_id = closed.convert_resolution().member_id
                if closed.is_refunded and state.members[member_id].voided_revision is None:
                    state.members[member_id].find_settlement_batch(closed.job_revision).credit -= closed.credit
                    state.accounts[closed.payer_id].refunded_credit += closed.credit
                    state.record_payment(member_id, closed.job_revision, closed.payer_id, -closed.credit)
        state.apply_stored_batch(stored)


async def _index_payers(store: Store, history: History, state: LedgerState, member_id: str, last_revision: int) -> None:
    """Record who paid for the member's refundable jobs up to `last_revision`, from their receipts."""
    member = state.members[member_id]
    last_revision = min(last_revision, member.voided_revision or last_revision)
    if last_revision <= member.settled_revision or not (member.pending_credit or member.unrefunded_credit):
        return
    markers = await store.read(Selector(f"{layout.UNVERIFIABLE_PREFIX}{member_id}/", is_prefix=True))
    refunded_keys = {key for key, entry in markers.entries.items() if unstamp_entry(entry).revision <= last_revision}
    query = RequestQuery("", member_id, member.settled_revision + 1, last_revision)
    async for request in history.iterate_requests(query):
        for job_index, job in enumerate(request.record.jobs):
            is_refunded = layout.get_unverifiable_key(get_job_check_id(job)) in refunded_keys
            if job.signed_receipt.receipt.member_id == member_id and job.credit and not is_refunded:
                state.record_payment(member_id, request.revision, request.record.get_payer_id(job_index), job.credit)
