"""A closer finds the latest record of a fenced log's request in the adopter's index, or else by a search."""

import asyncio
import time

from shardex.accounting import layout
from shardex.accounting.history import History
from shardex.accounting.writer import CARRY_INTERVAL_S
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, RequestRecord
from tests.accounting.simulation import simulate
from tests.accounting.test_ring import count_read_keys
from tests.ledger.builders import create_job


async def commit_record(gateway, request_id, is_interim=True, disposition=Disposition.UNDRAWN, reservation=None):
    job = create_job("member", disposition=disposition)
    job.is_running = is_interim
    record = RequestRecord(request_id, TREASURY_ACCOUNT_ID, time.time(), [job], is_interim=is_interim)
    return await gateway.writer.commit(record, reservation)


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


@simulate
async def test_index_covers_running_requests_that_precede_every_open_check(cooperative):
    lost, closer = [await cooperative.start_gateway(name) for name in ("lost", "closer")]
    unrecorded_id, recorded_id, final_id = (lost.writer.create_request_id() for _ in range(3))
    _, reservation = [await lost.writer.reserve(TREASURY_ACCOUNT_ID, 0) for _ in range(2)]
    revisions = [None, await commit_record(lost, recorded_id, reservation=reservation)]
    for _ in range(20):
        await commit_record(lost, final_id)
    revisions.append(await commit_record(lost, final_id, is_interim=False))
    lost.task.cancel()
    await asyncio.sleep(10)
    closer.task.cancel()
    key_counts = count_read_keys(closer)
    assert await find_revisions(cooperative, closer, [unrecorded_id, recorded_id, final_id]) == revisions
    assert sum(key.startswith(layout.BATCH_PREFIX) for key in key_counts) == 1


@simulate
async def test_request_without_records_delays_the_archive_only_for_a_while(cooperative):
    gateway = await cooperative.start_gateway("gateway")
    cooperative.start_coordinator()
    await gateway.writer.reserve(TREASURY_ACCOUNT_ID, 0)
    await commit_record(gateway, gateway.writer.create_request_id(), is_interim=False)
    await asyncio.sleep(2 * CARRY_INTERVAL_S + 10)
    assert cooperative.memory.count_keys(layout.BATCH_PREFIX) == 0
