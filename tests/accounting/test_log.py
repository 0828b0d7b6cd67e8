"""Merging the gateways' logs."""

import asyncio
import collections
import random

import pytest

from shardex.accounting import layout
from shardex.accounting.log import MAX_BUFFERED_BATCH_COUNT, LogTruncatedError, iterate_logs, replay_open_checks
from shardex.accounting.revisions import stamp_value
from shardex.ledger.batch import Batch
from shardex.ledger.packing import StoredBatch, encode_batch
from shardex.store.interface import Entry, Snapshot
from tests.virtual_time import run_in_virtual_time

ENCODED_BATCH = encode_batch(Batch())


class LogStore:
    """Holds interleaved logs whose writers have unequal rates, and counts reads."""

    def __init__(self, writer_count, batch_count):
        self.read_count = 0
        self.batches = []
        self.last_sequences = collections.Counter()
        writer_ids = [f"writer-{index}" for index in range(writer_count)]
        weights = [1 + index % 4 for index in range(writer_count)]
        for revision, writer_id in enumerate(random.Random(0).choices(writer_ids, weights, k=batch_count), 1):
            self.last_sequences[writer_id] += 1
            self.batches.append(StoredBatch(revision, writer_id, self.last_sequences[writer_id], ENCODED_BATCH))
        self.entries = {
            layout.get_batch_key(batch.writer_id, batch.sequence): Entry(stamp_value(batch.encoded, 0), batch.revision)
            for batch in self.batches
        }

    async def read(self, *selectors):
        self.read_count += 1
        keys = [selector.key for selector in selectors]
        return Snapshot(len(self.batches), {key: self.entries[key] for key in keys if key in self.entries})


@pytest.mark.parametrize("writer_count", [1, 3, 32, MAX_BUFFERED_BATCH_COUNT + 50])
@pytest.mark.parametrize("applied_count", [0, 700, 2000])
async def test_batches_are_merged_in_revision_order(writer_count, applied_count):
    store = LogStore(writer_count, 2000)
    after_sequences = {batch.writer_id: batch.sequence for batch in store.batches[:applied_count]}
    merged = [batch async for batch in iterate_logs(store, after_sequences, store.last_sequences)]
    assert merged == store.batches[applied_count:]


async def test_short_logs_of_many_writers_share_reads():
    store = LogStore(writer_count=32, batch_count=64)
    assert len([batch async for batch in iterate_logs(store, {}, store.last_sequences)]) == 64
    assert store.read_count == 2


async def test_archived_batch_is_reported():
    store = LogStore(writer_count=3, batch_count=200)
    del store.entries[layout.get_batch_key("writer-2", 40)]
    with pytest.raises(LogTruncatedError, match="writer-2/000000000040"):
        _ = [batch async for batch in iterate_logs(store, {}, store.last_sequences)]


@pytest.mark.parametrize("writer_count", [128, 256, 1024])
async def test_long_logs_of_many_writers_share_reads(writer_count):
    store = LogStore(writer_count, batch_count=10 * writer_count)
    assert len([batch async for batch in iterate_logs(store, {}, store.last_sequences)]) == len(store.batches)
    assert store.read_count < len(store.batches) / 15


@run_in_virtual_time
async def test_replay_takes_few_iterations_of_a_busy_event_loop():
    head = layout.Head(sequence=800, replay_sequence=1)
    replay, iteration_count = asyncio.create_task(replay_open_checks(LogStore(1, 800), "writer-0", head)), 0
    while not replay.done():
        iteration_count += 1
        await asyncio.sleep(0)
    assert not replay.result().entries and iteration_count < 30
