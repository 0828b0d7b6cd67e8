"""Reading the gateways' logs."""

import contextlib
import heapq
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import TypeVar

from shardex.accounting import layout
from shardex.accounting.revisions import unstamp_entry
from shardex.errors import UnavailableError
from shardex.ledger.batch import OpenChecks, StoredBatch
from shardex.store.interface import Selector, Snapshot, Store

ResultT = TypeVar("ResultT")

HEADS_SELECTOR = Selector(layout.HEAD_PREFIX, is_prefix=True)
BATCHES_PER_READ = 32
MAX_TRUNCATION_RETRY_COUNT = 5


class LogTruncatedError(UnavailableError):
    """A batch was archived after the reader took its snapshot."""


def decode_heads(snapshot: Snapshot) -> dict[str, layout.Head]:
    return layout.decode_entries(snapshot, layout.HEAD_PREFIX, layout.Head)


def get_last_sequences(snapshot: Snapshot) -> dict[str, int]:
    return {writer_id: head.sequence for writer_id, head in decode_heads(snapshot).items()}


async def iterate_log(
    store: Store, writer_id: str, after_sequence: int, last_sequence: int
) -> AsyncIterator[StoredBatch]:
    # Exact keys keep the cost independent of the backlog: etcd loads every value under a prefix before it filters.
    for start in range(after_sequence + 1, last_sequence + 1, BATCHES_PER_READ):
        sequences = range(start, min(start + BATCHES_PER_READ, last_sequence + 1))
        keys = [layout.get_batch_key(writer_id, sequence) for sequence in sequences]
        snapshot = await store.read(*map(Selector, keys))
        for sequence, key in zip(sequences, keys, strict=True):
            if (entry := snapshot.entries.get(key)) is None:
                raise LogTruncatedError(f"batch key={key} is no longer in the store")
            encoded, revision = unstamp_entry(entry)
            yield StoredBatch(revision, writer_id, sequence, encoded)


async def iterate_logs(
    store: Store, after_sequences: Mapping[str, int], last_sequences: Mapping[str, int]
) -> AsyncIterator[StoredBatch]:
    """Yield the batches of all writers in the order of revision."""
    logs = {
        writer_id: iterate_log(store, writer_id, after_sequences.get(writer_id, 0), last_sequence)
        for writer_id, last_sequence in last_sequences.items()
    }
    next_batches = [stored for log in logs.values() if (stored := await anext(log, None))]
    heapq.heapify(next_batches)
    while next_batches:
        stored = heapq.heappop(next_batches)
        yield stored
        if following := await anext(logs[stored.writer_id], None):
            heapq.heappush(next_batches, following)


async def replay_open_checks(store: Store, writer_id: str, head: layout.Head) -> OpenChecks:
    checks = OpenChecks()
    async for stored in iterate_log(store, writer_id, head.replay_sequence - 1, head.sequence):
        checks.apply_batch(stored.decode_batch(), stored.sequence, stored.revision)
    return checks


async def retry_on_truncation(read: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Repeat `read`, which takes a new snapshot, if the archiver overtakes it."""
    for _ in range(MAX_TRUNCATION_RETRY_COUNT):
        with contextlib.suppress(LogTruncatedError):
            return await read()
    return await read()
