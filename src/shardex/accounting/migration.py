"""The one-time migration of the ledger from format version 1. Each step is conditional, so it may be repeated or raced.

Other code waits while a value that it reads has version 1. Batches keep their version; see `ledger.version1`.
"""

import collections
import logging
from typing import TypeVar

from msgspec import Struct

from shardex.accounting import layout
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, encode_state
from shardex.accounting.funding import decode_fundings
from shardex.accounting.history import History
from shardex.accounting.log import get_last_sequences, iterate_logs
from shardex.accounting.payer_index import encode_payments
from shardex.accounting.revisions import unstamp_entry
from shardex.errors import UnavailableError, VerificationError
from shardex.ledger import version1
from shardex.ledger.accounts import Account, Member, SettlementBatch
from shardex.ledger.batch import CheckCounts, get_job_check_id
from shardex.ledger.conservation import check_conservation
from shardex.ledger.encoding import PREVIOUS_FORMAT_VERSION, decode_value, encode_value, set_current_version
from shardex.ledger.segment import RequestQuery
from shardex.ledger.state import LedgerState
from shardex.store.interface import Entry, Selector, Snapshot, Store, split_into_batches

logger = logging.getLogger(__name__)
RowT = TypeVar("RowT")

_UNCHANGED_PREFIXES = (  # Only the version byte of these values changes. Rewriting a head fences its old writer.
    layout.HEAD_PREFIX,
    layout.GRANTED_PREFIX,
    layout.WITHDRAWALS_PREFIX,
    layout.GRANT_PREFIX,
    layout.REVISION_OFFSET_KEY,
    layout.PAYMENTS_PREFIX,
    layout.PAYERS_PREFIX,
    layout.ARCHIVE_KEY,
    layout.CATALOG_PREFIX,
)
_OBSOLETE_PREFIX = "ledger/lift/"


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
    if (await store.read(Selector(layout.MIGRATED_KEY))).entries:
        return
    await require_supported_format(store)
    selectors = [Selector(prefix, is_prefix=True) for prefix in (*_UNCHANGED_PREFIXES, _OBSOLETE_PREFIX)]
    stored = await store.read(Selector(layout.MIGRATED_KEY), *CHECKPOINT_SELECTORS, *selectors)
    if layout.MIGRATED_KEY in stored.entries:
        return
    old_keys = [key for key, entry in stored.entries.items() if entry.value.startswith(PREVIOUS_FORMAT_VERSION)]
    puts = {layout.MIGRATED_KEY: encode_value(True)}
    if old_keys:
        entries = {key: Entry(set_current_version(each.value), each.revision) for key, each in stored.entries.items()}
        snapshot = Snapshot(stored.revision, entries)
        state, unindexed_revisions = _convert_checkpoint(snapshot)
        await _apply_logs(store, state, snapshot)
        if violations := check_conservation(state, decode_fundings(snapshot), snapshot.revision).violations:
            raise VerificationError(f"the ledger of format version=1 cannot be migrated: {'; '.join(violations)}")
        values = {key: entries[key].value for key in old_keys if key.startswith(_UNCHANGED_PREFIXES)}
        for batch in split_into_batches(values):
            await _write_values(store, snapshot, batch, [])
        for member_id, last_revision in unindexed_revisions.items():
            await _index_payers(store, history, state, member_id, last_revision)
        # No batch has the next revision's payments key yet, and none will: the writes above consumed that revision.
        puts |= encode_state(state, "", 0) | encode_payments(state.payments, state.revision + 1)
    await _write_values(store, stored, puts, [key for key in old_keys if key.startswith(_OBSOLETE_PREFIX)])
    if old_keys:
        logger.info("migrated the ledger to format version=3")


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
        if stored.encoded.startswith(PREVIOUS_FORMAT_VERSION):
            for closed in decode_value(set_current_version(stored.encoded), version1.Batch).closed_checks:
                member_id = closed.convert_resolution().member_id
                if closed.is_refunded and state.members[member_id].voided_revision is None:
                    state.members[member_id].find_settlement_batch(closed.job_revision).credit -= closed.credit
                    state.accounts[closed.payer_id].refunded_credit += closed.credit
                    state.record_payment(member_id, closed.job_revision, closed.payer_id, -closed.credit)
        state.apply_batch(stored.decode_batch(), stored.writer_id, stored.sequence, stored.revision)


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
