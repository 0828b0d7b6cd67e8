"""Settlement: applies the gateways' logs to the state, and checkpoints the result."""

import asyncio
import collections
import logging
import time
from collections.abc import Mapping
from typing import Any

from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, CheckpointEncoder, decode_state, encode_subsidized_ids
from shardex.accounting.dispute_payers import DisputePayers
from shardex.accounting.log import HEADS_SELECTOR, decode_heads, get_agreed_time_s, get_last_sequences, iterate_logs
from shardex.accounting.payer_index import PayerIndex, encode_payments
from shardex.accounting.pool_publisher import PoolPublisher
from shardex.accounting.standings import StandingPublisher
from shardex.clock import get_monotonic_s
from shardex.errors import TooLargeError, UnavailableError
from shardex.ledger.accounts import Account
from shardex.ledger.state import LedgerState
from shardex.registry.registry import create_dispute_table
from shardex.registry.undecided_jobs import create_undecided_job_table, group_jobs_by_member
from shardex.store.interface import ROLLBACK_KEY, Selector, Snapshot, Store
from shardex.store.table import Table, Transaction

logger = logging.getLogger(__name__)

TAKEOVER_TIMEOUT_S = 3.0  # Without a checkpoint or a heartbeat.
STALL_TIMEOUT_S = 10.0  # Without a checkpoint.
HEARTBEAT_INTERVAL_S = 0.5
HEARTBEAT_DELAY_S = 1.0  # After a checkpoint.
IDLE_CHECKPOINT_INTERVAL_S = 60.0  # Credit also settles by age.
# After a rollback, no credit settles by age until nodes have had this long to return the lost convictions.
ROLLBACK_SETTLEMENT_DELAY_S = 600.0
MAX_ROUND_SIZE_BYTES = 24 << 20
# In a busy co-op most rows change in every round, however short, so a large checkpoint is followed by a pause.
CHECKPOINT_BYTES_PER_S = 500_000
MAX_PAUSE_S = 1.0
MAX_REFUNDED_MEMBER_COUNT = 1000  # Per round.
CONCURRENT_PARTITION_COUNT = 8
_ROUND_SELECTORS = (
    HEADS_SELECTOR,
    Selector(layout.RECALL_PREFIX, is_prefix=True),
    *map(Selector, (layout.SUMMARY_KEY, layout.SETTLER_HEARTBEAT_KEY, layout.ARCHIVE_KEY)),
    *map(Selector, (layout.REVISION_OFFSET_KEY, ROLLBACK_KEY)),
)


class Settler:
    """Every coordinator runs one; the one that wrote the last checkpoint is the leader.

    Leadership only avoids duplicate work. Safety comes from the condition on the summary's revision.
    """

    def __init__(
        self,
        store: Store,
        convictions: Table[Any],
        suspensions: Table[Any],
        dispute_payers: DisputePayers,
        settler_id: str,
    ) -> None:
        self.is_leader = False
        self.is_catching_up = False  # The latest round ended at its size limit.
        self.unsettled_batch_count = 0
        self.unarchived_batch_count = 0  # Applied to the state, and still in the store.
        self._store = store
        self._payer_index = PayerIndex(store)
        self._standings = StandingPublisher(store)
        self._pools = PoolPublisher()
        self._convictions = convictions
        self._suspensions = suspensions
        self._disputes = create_dispute_table(store)
        self._undecided_jobs = create_undecided_job_table(store)
        self._dispute_payers = dispute_payers
        self._settler_id = settler_id
        self._state: LedgerState | None = None  # Equal to the checkpoint at `_summary_revision`.
        self._encoder = CheckpointEncoder(Snapshot(0, {}))  # Valid while `_state` is.
        self._summary_revision = -1
        self._rollback_revision = 0  # Of ROLLBACK_KEY. After a rollback, `_summary_revision` can recur.
        self._aging_resumes_at_s = 0.0
        self._summary_changed_at_s = self._idle_at_s = self._paused_until_s = self._heartbeat_seen_at_s = 0.0
        self._heartbeat_revision = 0
        self._unrefunded_member_ids: set[str] = set()
        self._payer_ids: list[str] = []  # Of the checkpoint that `_unrefunded_member_ids` is from.
        self._suspended_member_ids: set[str] = set()  # As of the last round.
        self._refunds: dict[str, dict[str, int]] = {}  # By member ID, then account ID.

    @property
    def unrefunded_member_count(self) -> int:
        return len(self._unrefunded_member_ids) if self.is_leader else 0

    def get_checkpointed_accounts(self) -> Mapping[str, Account]:
        """Return the accounts of this settler's last checkpoint; none during a round. They change at the next await."""
        return self._state.accounts if self._state else {}

    async def settle_when_due(self) -> None:
        """Apply the new batches, convictions and refunds, if this settler leads or should."""
        await self._run_rounds()
        if self._state is not None:
            await self._standings.write_standings(self._get_checkpoint_conditions())

    async def write_heartbeat(self) -> None:
        """Tell the other settlers that the next checkpoint is only late, so that they do not repeat its round."""
        if self.is_leader and get_monotonic_s() >= max(self._idle_at_s, self._summary_changed_at_s) + HEARTBEAT_DELAY_S:
            await self._store.transact({}, {layout.SETTLER_HEARTBEAT_KEY: b""})

    async def _run_rounds(self) -> None:
        max_size_bytes = MAX_ROUND_SIZE_BYTES
        try:
            while self.is_catching_up or get_monotonic_s() >= self._paused_until_s:
                try:
                    if not (await self._run_round(max_size_bytes) and max_size_bytes):
                        return
                except TooLargeError as error:  # A backlog's payments may not fit beside a large state.
                    if not max_size_bytes:
                        raise
                    max_size_bytes //= 4  # At 0, the round applies no batch, and only merges overlays.
                    logger.warning("repeating the round with max_size_bytes=%d: %s", max_size_bytes, error)
                self.is_catching_up = True
        finally:
            self.is_catching_up = False

    async def _run_round(self, max_size_bytes: int) -> bool:
        """Apply batches until they total `max_size_bytes`, and return whether any remain."""
        snapshot = await self._store.read(*_ROUND_SELECTORS)
        await self._convictions.refresh()
        if self._suspended_member_ids:
            await self._suspensions.refresh()
        if not self._is_round_due(snapshot):
            return False
        # A round that fails leaves the state ahead of the checkpoint, so the next one loads it again.
        state, self._state = self._state or await self._load_state(), None
        size_bytes, state.min_ended_at_s = 0, time.time()
        last_sequences = get_last_sequences(snapshot) if max_size_bytes else {}
        async for stored in iterate_logs(self._store, state.sequences, last_sequences):
            state.apply_stored_batch(stored)
            size_bytes += len(stored.encoded)
            if size_bytes >= max_size_bytes:
                break
        transaction = Transaction(self._store)
        await self._suspensions.refresh()
        self._suspensions.add_mirror_condition(transaction)
        self._suspended_member_ids = set(self._suspensions.rows)
        await asyncio.gather(self._disputes.refresh(), self._undecided_jobs.refresh())
        disputed_jobs = {member_id: row.get_jobs_by_ticket() for member_id, row in self._disputes.rows.items()}
        for member_id, jobs in group_jobs_by_member(self._undecided_jobs.rows).items():
            disputed_jobs[member_id] = jobs | disputed_jobs.get(member_id, {})
        held_member_ids = self._suspended_member_ids | self._dispute_payers.complete_jobs(disputed_jobs)
        await self._convictions.refresh()
        self._convictions.add_mirror_condition(transaction)  # No credit settles after a durable conviction.
        state.convict_members(self._convictions.rows)
        for member_id, refunds in self._refunds.items():
            state.refund_voided_credit(member_id, refunds)
        # A timeout needs every batch, since a later one may hold the report or record that it waits for.
        now_s, has_backlog = get_agreed_time_s(snapshot), size_bytes >= max_size_bytes
        applied_until_s = 0.0 if has_backlog else now_s
        transaction.puts.update(encode_subsidized_ids(state.subsidize_orphaned_charges(applied_until_s)))
        heads = [head for head in decode_heads(snapshot).values() if head.has_duties]
        checked_until_s = min([applied_until_s, *(head.written_at_s for head in heads)])
        hashes = {each for head in heads for each in head.provisional_member_hashes}
        unchecked_ids = {each for each in (state.members if hashes else ()) if layout.hash_account_id(each) in hashes}
        state.aging_clock = state.aging_clock.advance_time(time.time(), get_monotonic_s())
        aged_until_s = min(now_s, state.aging_clock.time_s) if get_monotonic_s() >= self._aging_resumes_at_s else 0.0
        state.settle_members(aged_until_s, held_member_ids, checked_until_s, disputed_jobs, unchecked_ids)
        if not has_backlog:
            self._pools.update_table(state, snapshot)
        await self._write_checkpoint(state, transaction, layout.decode_entry(snapshot, layout.REVISION_OFFSET_KEY, int))
        return has_backlog

    async def compute_refunds(self) -> None:
        """Find who paid for the voided jobs of convicted members; the next round refunds them."""
        member_ids = self._unrefunded_member_ids - self._refunds.keys() if self.is_leader else set()
        partitions: dict[int, list[str]] = collections.defaultdict(list)
        for member_id in sorted(member_ids)[: max(0, MAX_REFUNDED_MEMBER_COUNT - len(self._refunds))]:
            partitions[layout.get_partition(member_id)].append(member_id)
        items = list(partitions.items())
        for start in range(0, len(items), CONCURRENT_PARTITION_COUNT):
            group = items[start : start + CONCURRENT_PARTITION_COUNT]
            await asyncio.gather(*(self._compute_partition_refunds(*item) for item in group))

    async def _compute_partition_refunds(self, partition: int, member_ids: list[str]) -> None:
        payer_ids = self._payer_ids
        refunds = await self._payer_index.read_refunds(partition, member_ids)
        for member_id, credits in refunds.items():
            self._refunds[member_id] = {payer_ids[number]: credit for number, credit in credits.items()}

    def _is_round_due(self, snapshot: Snapshot) -> bool:
        now_s = get_monotonic_s()
        summary = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary)
        summary_revision = layout.get_revision(snapshot, layout.SUMMARY_KEY)
        if (rollback_revision := layout.get_revision(snapshot, ROLLBACK_KEY)) != self._rollback_revision:
            self._rollback_revision, self._summary_revision = rollback_revision, -1
            self._refunds, self._unrefunded_member_ids = {}, set()
            self._aging_resumes_at_s = now_s + ROLLBACK_SETTLEMENT_DELAY_S
        if summary_revision != self._summary_revision:
            self._state, self._summary_revision, self._summary_changed_at_s = None, summary_revision, now_s
        if (
            heartbeat_revision := layout.get_revision(snapshot, layout.SETTLER_HEARTBEAT_KEY)
        ) != self._heartbeat_revision:
            self._heartbeat_revision, self._heartbeat_seen_at_s = heartbeat_revision, now_s
        self.is_leader = summary.settler_id in (self._settler_id, "")
        archive = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        self.unsettled_batch_count = sum(get_last_sequences(snapshot).values()) - sum(summary.sequences.values())
        self.unarchived_batch_count = sum(summary.sequences.values()) - sum(archive.sequences.values())
        has_work = (
            get_last_sequences(snapshot) != summary.sequences
            or len(self._convictions.rows) != summary.conviction_count
            or summary.has_unrefunded_credit
            or summary.has_pools
            or (summary.has_orphaned_charges and get_agreed_time_s(snapshot) > 0)
            or (self.is_leader and bool(self._suspended_member_ids - self._suspensions.rows.keys()))
            or now_s >= self._summary_changed_at_s + IDLE_CHECKPOINT_INTERVAL_S
        )
        if not has_work:
            self._idle_at_s = now_s
            return False
        stall_s = now_s - max(self._idle_at_s, self._summary_changed_at_s)
        silence_s = min(stall_s, now_s - self._heartbeat_seen_at_s)
        return self.is_leader or silence_s >= TAKEOVER_TIMEOUT_S or stall_s >= STALL_TIMEOUT_S

    async def _load_state(self) -> LedgerState:
        snapshot = await self._store.read(*CHECKPOINT_SELECTORS)
        if layout.get_revision(snapshot, layout.SUMMARY_KEY) != self._summary_revision:
            raise UnavailableError(f"another settler wrote a checkpoint after revision={self._summary_revision}")
        self._encoder = CheckpointEncoder(snapshot)
        await self._standings.load_stored()
        state = decode_state(snapshot)
        state.start_recording_payments()
        if layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).settler_id != self._settler_id:
            state.aging_clock = replace(state.aging_clock, monotonic_s=self._summary_changed_at_s)
        return state

    def _get_checkpoint_conditions(self) -> dict[str, int]:
        return {layout.SUMMARY_KEY: self._summary_revision, ROLLBACK_KEY: self._rollback_revision}

    async def _write_checkpoint(self, state: LedgerState, transaction: Transaction, revision_offset: int) -> None:
        changes = self._encoder.encode_changes(state, self._settler_id, len(self._convictions.rows))
        transaction.conditions |= self._get_checkpoint_conditions()
        transaction.puts |= {key: value for key, value in changes.items() if value}
        transaction.deletes += [key for key, value in changes.items() if not value]
        pause_s = min(sum(map(len, transaction.puts.values())) / CHECKPOINT_BYTES_PER_S, MAX_PAUSE_S)
        # It exceeds the ledger revision in every earlier key. `state.revision` does not, after a round without a batch.
        transaction.puts.update(encode_payments(state.payments, revision_offset + self._summary_revision + 1))
        state.payments.clear()
        revision = await transaction.commit()
        if revision is None:
            return
        self.is_leader = True
        self._state = state
        self._summary_revision, self._summary_changed_at_s = revision, get_monotonic_s()
        self._paused_until_s = get_monotonic_s() + pause_s
        self._unrefunded_member_ids = {key for key, member in state.members.items() if member.unrefunded_credit}
        self._payer_ids = state.payer_ids
        self._standings.update_standings(state.members)
        self._refunds = {key: value for key, value in self._refunds.items() if state.members[key].unrefunded_credit}
