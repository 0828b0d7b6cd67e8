"""A closer finds the latest record of a fenced log's request in the adopter's index, or else by a search."""

import asyncio
import time

from shardex.accounting import layout
from shardex.accounting.history import History
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, RequestRecord
from tests.accounting.simulation import simulate
from tests.accounting.test_ring import count_read_keys
from tests.ledger.builders import create_job


async def commit_record(gateway, request_id, is_interim=True, disposition=Disposition.UNDRAWN):
    job = create_job("member", disposition=disposition)
    job.is_running = is_interim
    record = RequestRecord(request_id, TREASURY_ACCOUNT_ID, time.time(), [job], is_interim=is_interim)
    return await gateway.writer.commit(record, None)


async def find_revisions(cooperative, gateway, request_ids):
    history = History(gateway.store, cooperative.create_archive_client())
    return [
        logged and logged.revision for logged in [await history.find_unclosed_request(each) for each in request_ids]
    ]


@simulate
async def test_index_answers_without_a_batch_and_a_search_covers_the_rest(cooperative):
    lost, closer = [await cooperative.start_gateway(name) for name in ("lost", "closer")]
    cooperative.start_coordinator()
    earlier_id, repeated_id = lost.writer.create_request_id(), lost.writer.create_request_id()
    earlier_revision = await commit_record(lost, earlier_id)
    await commit_record(lost, repeated_id, disposition=Disposition.REPLICA)  # The replay starts here.
    unrecorded_id, final_id = lost.writer.create_request_id(), lost.writer.create_request_id()
    repeated_revision = await commit_record(lost, repeated_id)
    await commit_record(lost, final_id)
    final_revision = await commit_record(lost, final_id, is_interim=False)
    lost.task.cancel()
    await asyncio.sleep(20)
    assert not cooperative.memory.count_keys(layout.BATCH_PREFIX + lost.writer.writer_id)
    closer.task.cancel()
    key_counts = count_read_keys(closer)
    assert await find_revisions(cooperative, closer, [repeated_id, unrecorded_id]) == [repeated_revision, None]
    assert all(key.startswith((layout.HEAD_PREFIX, layout.LOG_INDEX_PREFIX)) for key in key_counts)
    assert await find_revisions(cooperative, closer, [earlier_id, final_id]) == [earlier_revision, final_revision]


@simulate
async def test_record_that_a_woken_writer_adds_replaces_the_indexed_one(cooperative):
    paused, closer = [await cooperative.start_gateway(name) for name in ("paused", "closer")]
    request_id = paused.writer.create_request_id()
    await commit_record(paused, request_id, disposition=Disposition.REPLICA)
    paused.store.is_partitioned = True
    await asyncio.sleep(10)
    paused.store.is_partitioned = False
    assert cooperative.memory.count_keys(layout.LOG_INDEX_PREFIX)
    for _ in range(10):
        revision = await commit_record(paused, request_id)
        assert await find_revisions(cooperative, closer, [request_id]) == [revision]
