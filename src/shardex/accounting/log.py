"""Reading the gateways' logs."""

import asyncio
import collections
import contextlib
import heapq
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import TypeVar

from shardex.accounting import layout
from shardex.accounting.revisions import unstamp_entry
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.ledger.batch import Batch, OpenChecks
from shardex.ledger.packing import StoredBatch
from shardex.store.interface import Selector, Snapshot, Store

ResultT = TypeVar("ResultT")

HEADS_SELECTOR = Selector(layout.HEAD_PREFIX, is_prefix=True)
BATCHES_PER_READ = 32
MAX_BUFFERED_BATCH_COUNT = 1024  # Divided among the writers.
REPLAY_WINDOW_SIZE = 256  # A busy gateway's open checks span about this many batches.
REPLAY_SLICE_S = 0.02  # Yielding after every batch would take hundreds of iterations of a busy event loop.
MIN_WINDOW_SIZE = 4  # Per writer. With 1, each batch would need a round trip of its own.
MAX_TRUNCATION_RETRY_COUNT = 5


class LogTruncatedError(UnavailableError):
    """A batch was archived after the reader took its snapshot."""


def decode_heads(snapshot: Snapshot) -> dict[str, layout.Head]:
    return layout.decode_entries(snapshot, layout.HEAD_PREFIX, layout.Head)


def get_last_sequences(snapshot: Snapshot) -> dict[str, int]:
    return {writer_id: head.sequence for writer_id, head in decode_heads(snapshot).items()}


def get_agreed_time_s(snapshot: Snapshot) -> float:
    """Return a Unix time that this node and every running gateway have reached; 0 if no gateway runs.

    Settlement by age and expiry are irreversible, so one clock that runs ahead must not trigger them.
    """
    times_s = [head.written_at_s for head in decode_heads(snapshot).values() if head.is_active]
    return min(time.time(), min(times_s, default=0.0))


def iterate_log(store: Store, writer_id: str, after_sequence: int, last_sequence: int) -> AsyncIterator[StoredBatch]:
    return iterate_logs(store, {writer_id: after_sequence}, {writer_id: last_sequence})


async def iterate_logs(
    store: Store,
    after_sequences: Mapping[str, int],
    last_sequences: Mapping[str, int],
    max_window_size: int = BATCHES_PER_READ,
) -> AsyncIterator[StoredBatch]:
    """Yield the batches of all writers in the order of revision.

    When one writer's buffered batches run out, all writers' buffers are refilled together. Reading each log in turn
    is bound by the store's latency, and falls behind a few dozen gateways; see journal/scale.md.
    """
    unread_sequences = {
        writer_id: sequences
        for writer_id, last_sequence in last_sequences.items()
        if (sequences := range(after_sequences.get(writer_id, 0) + 1, last_sequence + 1))
    }
    buffered_batches: list[StoredBatch] = []
    buffered_counts: collections.Counter[str] = collections.Counter()
    while unread_sequences or buffered_batches:
        window_size = min(
            max_window_size, max(MIN_WINDOW_SIZE, MAX_BUFFERED_BATCH_COUNT // (len(unread_sequences) or 1))
        )
        positions: list[tuple[str, int]] = []
        for writer_id, sequences in list(unread_sequences.items()):
            read_count = max(0, window_size - buffered_counts[writer_id])
            positions += [(writer_id, sequence) for sequence in sequences[:read_count]]
            unread_sequences[writer_id] = sequences[read_count:]
            if not unread_sequences[writer_id]:
                del unread_sequences[writer_id]
        for stored in await _read_batches(store, positions):
            heapq.heappush(buffered_batches, stored)
            buffered_counts[stored.writer_id] += 1
        while buffered_batches:
            stored = heapq.heappop(buffered_batches)
            buffered_counts[stored.writer_id] -= 1
            yield stored
            if not buffered_counts[stored.writer_id] and stored.writer_id in unread_sequences:
                break  # This writer's next batch may precede every buffered one.


async def _read_batches(store: Store, positions: Sequence[tuple[str, int]]) -> list[StoredBatch]:
    """Return the batch at each (writer ID, sequence), using concurrent reads."""
    # Exact keys keep the cost independent of the backlog: etcd loads every value under a prefix before it filters.
    keys = [layout.get_batch_key(*position) for position in positions]
    key_groups = (keys[start : start + BATCHES_PER_READ] for start in range(0, len(keys), BATCHES_PER_READ))
    snapshots = await asyncio.gather(*(store.read(*map(Selector, group)) for group in key_groups))
    entries = {key: entry for snapshot in snapshots for key, entry in snapshot.entries.items()}
    batches = []
    for (writer_id, sequence), key in zip(positions, keys, strict=True):
        if key not in entries:
            raise LogTruncatedError(f"batch key={key} is no longer in the store")
        encoded, revision = unstamp_entry(entries[key])
        batches.append(StoredBatch(revision, writer_id, sequence, encoded))
    return batches


async def replay_open_checks(
    store: Store, writer_id: str, head: layout.Head, on_batch: Callable[[Batch, StoredBatch], None] = lambda *_: None
) -> OpenChecks:
    """Return the open checks of a writer that has stopped. Its provisional checks are now due.

    Only `head` has a time that is consistent across steps of that writer's clock. So every due check is dated like the
    oldest one, on this process's clock, and no younger than at the last write.

    `on_batch` receives each replayed batch, decoded and as stored.
    """
    checks, yield_at_s = OpenChecks(), get_monotonic_s() + REPLAY_SLICE_S
    sequences = {writer_id: head.replay_sequence - 1}, {writer_id: head.sequence}
    async for stored in iterate_logs(store, *sequences, REPLAY_WINDOW_SIZE):
        if get_monotonic_s() > yield_at_s:
            await asyncio.sleep(0)  # The event loop also serves streams.
            yield_at_s = get_monotonic_s() + REPLAY_SLICE_S
        checks.apply_batch(batch := stored.decode_batch(), stored.sequence, stored.revision)
        on_batch(batch, stored)
        if stored.sequence == head.replay_sequence and head.first_check_id:
            for check_id in list(checks.entries)[: list(checks.entries).index(head.first_check_id)]:
                del checks.entries[check_id]
    opened_at_s = head.get_evidence_time_s() - max(0.0, head.written_at_s - time.time())
    for _, check in checks.entries.values():
        if check.job.disposition.opens_check:
            check.opened_at_s = opened_at_s
    return checks


async def retry_on_truncation(read: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Repeat `read`, which takes a new snapshot, if the archiver overtakes it."""
    for _ in range(MAX_TRUNCATION_RETRY_COUNT):
        with contextlib.suppress(LogTruncatedError):
            return await read()
    return await read()
