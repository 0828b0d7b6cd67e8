"""Fenced, exactly-once appends to one gateway's log."""

import asyncio
import logging
import os
import time
from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.log import replay_open_checks
from shardex.accounting.revisions import stamp_value
from shardex.clock import ClockStepDetector, get_monotonic_s
from shardex.errors import FencedError, UnavailableError
from shardex.ledger.batch import Batch, OpenChecks
from shardex.ledger.encoding import decode_value, encode_value
from shardex.ledger.packing import encode_batch
from shardex.store.interface import ROLLBACK_KEY, Selector, Snapshot, Store

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 0.1
EMPTY_BATCH = Batch()
WRITE_FAILURE_TIMEOUT_S = 10.0  # Longer than a leader election of the store.
MAX_ENDED_INCARNATION_COUNT = 16


class AppendFencedError(FencedError):
    """`is_applied` is None only if the gateway's log lost this incarnation, or has too many later ones."""

    is_applied: bool | None = None
    revision: int = 0  # The ledger revision of the applied batch; 0 if another process has claimed the log since.


class Update(NamedTuple):
    """A compare-and-swap of a key that others also write."""

    expected_revision: int | None  # None overwrites any value.
    value: object


class _Append(NamedTuple):
    batch: Batch
    head: layout.Head
    conditions: dict[str, int]
    puts: dict[str, bytes]
    deletes: list[str]


class LogAppender:
    """One incarnation of a writer. The caller makes one append at a time."""

    def __init__(self, store: Store, writer_id: str) -> None:
        self.process_id = os.urandom(8)
        self.head = layout.Head()
        self.head_revision = 0
        self.rollback_count = 0  # Rises when a claim finds that the store may have lost batches of this log.
        self.open_checks = OpenChecks()
        self.recalled_account_ids: tuple[str, ...] = ()  # Published with every append.
        self.pool_generation = 0  # Likewise.
        self.indexed_after_sequence: int | None = None  # A replay must include the later batches.
        self.overview: layout.Overview | None = None  # Published with the next append.
        self._store = store
        self._revision_offset = 0
        self._rollback_revision = 0  # Of ROLLBACK_KEY, at the latest claim.
        self._write_error: UnavailableError | None = None  # Set while an append has failed for too long.
        self._started_at_s = 0.0  # Of the latest append.
        self._failure_count = 0  # Of the latest append or claim.
        self._unfinished_append: _Append | None = None  # Remains set if its caller is cancelled.
        self._writer_id = writer_id
        self._head_key = layout.HEAD_PREFIX + writer_id
        self._recall_key = layout.RECALL_PREFIX + writer_id
        self._has_stored_recall = False
        self._clock_steps = ClockStepDetector()

    @property
    def revision(self) -> int:
        """The ledger revision of the latest append."""
        return self._revision_offset + self.head_revision

    def require_writable(self) -> None:
        if self._write_error is not None:
            raise UnavailableError(f"ledger writes have failed for {WRITE_FAILURE_TIMEOUT_S:g} s: {self._write_error}")

    def get_failure_duration_s(self) -> float:
        """Return for how long the current append or claim has been retried, or 0 before WRITE_FAILURE_TIMEOUT_S."""
        return get_monotonic_s() - self._started_at_s if self._write_error else 0.0

    def get_pending_duration_s(self) -> float:
        """Return for how long the current append has waited for the store, or 0 if there is none."""
        return get_monotonic_s() - self._started_at_s if self._unfinished_append else self.get_failure_duration_s()

    async def claim_log(self) -> None:
        """Fence the previous incarnation, return its allowances and take over its open checks. Retry forever."""
        started_at_s, self._failure_count = get_monotonic_s(), 0
        while True:
            try:
                return await self._claim_log_once()
            except UnavailableError as error:
                self._started_at_s = started_at_s
                await self._handle_failure("claim", error)

    async def _claim_log_once(self) -> None:
        snapshot = await self._store.read(*map(Selector, (self._head_key, layout.REVISION_OFFSET_KEY, ROLLBACK_KEY)))
        self._revision_offset = layout.decode_entry(snapshot, layout.REVISION_OFFSET_KEY, int)
        entry = snapshot.entries.get(self._head_key)
        head = decode_value(entry.value, layout.Head) if entry else layout.Head()
        self.open_checks = await replay_open_checks(self._store, self._writer_id, head)
        self._clock_steps = ClockStepDetector()  # The replay has dated the checks by the present clock.
        self.overview = None  # It may have been built long ago.
        rollback_revision = layout.get_revision(snapshot, ROLLBACK_KEY)
        self.rollback_count += head.sequence < self.head.sequence or rollback_revision != self._rollback_revision
        self._rollback_revision = rollback_revision
        self._unfinished_append, self.pool_generation, self.indexed_after_sequence = None, 0, None
        if head.sequence < self.head.sequence or head.rewound_at_s < self.head.rewound_at_s:
            sequence = head.rewound_sequence if head.rewound_at_s else head.sequence
            head = replace(head, rewound_sequence=sequence, rewound_at_s=time.time())
        self.head = replace(
            head,
            incarnation_id=os.urandom(16),
            process_id=self.process_id,
            write_count=0,
            ended_incarnations=head.list_incarnations()[-MAX_ENDED_INCARNATION_COUNT:],
        )
        self.head_revision = entry.revision if entry else 0
        await self.append_batch(Batch(closed_writer_id=self._writer_id), {})

    async def append_batch(self, batch: Batch, updates: Mapping[str, Update], is_last: bool = False) -> bool:
        """Write `batch` and `updates` atomically; an empty batch is only a heartbeat.

        Return False, with nothing written, if an update conflicts. Raise FencedError if the head was rewritten.
        A cancelled append is finished first; repeating the call with the same `batch` object only returns its result.
        """
        if (unfinished := self._unfinished_append) is not None and unfinished.batch is batch:
            return await self.finish_append()
        await self.finish_append()
        self.open_checks.apply_clock_step(self._clock_steps.measure_step_s(), now_s := time.time())
        is_empty = batch == EMPTY_BATCH
        sequence = self.head.sequence + (not is_empty)
        replay_sequence, oldest_check_opened_at_s, member_ids = self.open_checks.summarize_after(batch, sequence)
        if self.indexed_after_sequence is not None and not is_last:
            replay_sequence = min(replay_sequence, max(self.indexed_after_sequence + 1, self.head.replay_sequence))
        head = replace(
            self.head,
            write_count=self.head.write_count + 1,
            sequence=sequence,
            replay_sequence=replay_sequence,
            first_check_id=self.head.first_check_id if replay_sequence == self.head.replay_sequence else None,
            oldest_check_opened_at_s=oldest_check_opened_at_s,
            is_active=not is_last,
            written_at_s=now_s,
            fenced_revision=0,
            pool_generation=self.pool_generation,
            provisional_member_hashes=tuple(sorted(map(layout.hash_account_id, member_ids))),
        )
        if any(request.is_reversal for request in batch.requests):
            head = replace(head, last_reversal_sequence=sequence)
        conditions = {key: revision for key, (revision, _) in updates.items() if revision is not None}
        conditions |= {self._head_key: self.head_revision, ROLLBACK_KEY: self._rollback_revision}
        puts = {key: encode_value(update.value) for key, update in updates.items()}
        puts[self._head_key] = encode_value(head)
        deletes = []
        if batch.closed_writer_id is not None:
            puts[layout.FENCE_KEY] = b""
            deletes.append(layout.RECALL_PREFIX + batch.closed_writer_id)
        if self.recalled_account_ids and batch.closed_writer_id != self._writer_id:
            puts[self._recall_key] = encode_value(self.recalled_account_ids)
        elif self._has_stored_recall:
            deletes.append(self._recall_key)
        if self.overview is not None:
            puts[layout.OVERVIEW_KEY], self.overview = encode_value(self.overview), None
        for request in batch.requests:
            if request.first_request_id:
                key = layout.get_continuation_prefix(request.first_request_id) + request.request_id
                puts[key] = stamp_value(b"", self._revision_offset)
        if not is_empty:
            batch_key = layout.get_batch_key(self._writer_id, sequence)
            puts[batch_key] = stamp_value(encode_batch(batch), self._revision_offset)
        self._unfinished_append = _Append(batch, head, conditions, puts, sorted(set(deletes)))
        return await self.finish_append()

    async def read_fence_conditions(self) -> dict[str, int]:
        """Return conditions that fail once any writer is fenced. Raise UnavailableError if this one already is.

        The head's revision cannot be that condition, because each concurrent append changes it.
        """
        snapshot = await self._store.read(Selector(self._head_key), Selector(layout.FENCE_KEY))
        entry = snapshot.entries.get(self._head_key)
        head = decode_value(entry.value, layout.Head) if entry else None
        if head is None or head.fenced_revision or head.incarnation_id != self.head.incarnation_id:
            raise UnavailableError(f"ledger writer_id={self._writer_id} was fenced, and owns no checks")
        return {layout.FENCE_KEY: layout.get_revision(snapshot, layout.FENCE_KEY)}

    async def finish_append(self) -> bool:
        """Complete the unfinished append, if there is one, and return whether it was written."""
        if self._unfinished_append is None:
            return False
        append = self._unfinished_append
        try:
            revision = await self._transact_once(append)
        finally:
            self._write_error = None
        self._unfinished_append = None
        if revision is None:
            return False
        self.head, self.head_revision = append.head, revision
        self._has_stored_recall = self._recall_key in append.puts
        self.open_checks.apply_batch(append.batch, append.head.sequence, self.revision)
        return True

    async def _transact_once(self, append: _Append) -> int | None:
        """Repeat the identical transaction until its outcome is known.

        A revision recurs only after a rollback, so once the conditions have failed, no delayed attempt can be applied.
        """
        self._started_at_s = get_monotonic_s()
        self._failure_count = 0
        while True:
            try:
                if revision := await self._store.transact(append.conditions, append.puts, append.deletes):
                    return revision
                snapshot = await self._store.read(Selector(self._head_key), Selector(ROLLBACK_KEY))
            except UnavailableError as error:
                await self._handle_failure(f"append of sequence={append.head.sequence}", error)
            else:
                return self._interpret_conflict(snapshot, append.head)

    async def _handle_failure(self, operation_name: str, error: UnavailableError) -> None:
        logger.warning("ledger %s will be retried: %s", operation_name, error)
        self._failure_count += 1  # A first call that outlasts the timeout shows only a pause of this process.
        if self._failure_count > 1 and get_monotonic_s() >= self._started_at_s + WRITE_FAILURE_TIMEOUT_S:
            self._write_error = error
        await asyncio.sleep(RETRY_DELAY_S)

    def _interpret_conflict(self, snapshot: Snapshot, head: layout.Head) -> int | None:
        entry = snapshot.entries.get(self._head_key)
        is_rolled_back = layout.get_revision(snapshot, ROLLBACK_KEY) != self._rollback_revision
        if entry is not None and entry.revision == self.head_revision and not is_rolled_back:
            return None
        error = AppendFencedError(f"ledger writer_id={self._writer_id} was fenced at sequence={head.sequence}")
        if entry is not None:
            stored_head = decode_value(entry.value, layout.Head)
            if stored_head == head:
                return entry.revision  # An attempt that timed out was applied.
            if (last_sequence := dict(stored_head.list_incarnations()).get(head.incarnation_id)) is not None:
                error.is_applied = last_sequence == head.sequence
            if stored_head.incarnation_id == head.incarnation_id and stored_head.fenced_revision:
                error.revision = self._revision_offset + stored_head.fenced_revision
        raise error
