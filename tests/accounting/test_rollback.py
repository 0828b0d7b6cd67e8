"""Gateways and settlers that keep running while the store loses its latest writes."""

import asyncio
import copy

from shardex.accounting import layout
from shardex.accounting.operations import grant_credit
from shardex.ledger.accounts import INTERIM_RECORD_TIMEOUT_S, SETTLEMENT_AGE_S
from shardex.ledger.records import Disposition
from shardex.store.interface import ROLLBACK_KEY, Entry
from tests.accounting.simulation import run_simulation, simulate
from tests.accounting.test_open_requests import (
    GRANTED_CREDIT,
    Stream,
    add_later_jobs,
    convict_member,
    get_credits,
    start_gateways,
)
from tests.ledger.builders import create_job


def roll_back_store(cooperative, survivor):
    cooperative.memory.entries, cooperative.memory.revision = survivor.entries, survivor.revision
    cooperative.memory.apply_transaction({}, {ROLLBACK_KEY: b"random"}, ())


@simulate
async def test_gateway_whose_whole_log_was_lost_starts_it_again(cooperative):
    await grant_credit(cooperative.store, "requester", GRANTED_CREDIT)
    cooperative.start_coordinator()
    survivor = copy.deepcopy(cooperative.memory)
    gateway = await cooperative.start_gateway("gateway")
    await gateway.commit_request([create_job("member", 10)])
    roll_back_store(cooperative, survivor)
    await asyncio.sleep(5)
    await gateway.commit_request([create_job("member", 7)])
    await asyncio.sleep(5)
    assert await get_credits(cooperative) == (7, 7, 0, 0)


async def continue_stream_after_rollback(cooperative, delay_s):
    gateway, _ = await start_gateways(cooperative)
    await asyncio.sleep(3)
    survivor = copy.deepcopy(cooperative.memory)
    await asyncio.sleep(30)
    stream = Stream(gateway, Disposition.REPLICA)
    await stream.commit_record(10, is_interim=True)
    roll_back_store(cooperative, survivor)
    await asyncio.sleep(delay_s)
    await stream.commit_record(30, is_interim=True)
    for _ in range(2):  # The next record is in another settlement batch.
        await gateway.commit_request([create_job("member", 0) for _ in range(10)], max_credit=1)
    await stream.commit_record(70, is_interim=False)
    await asyncio.sleep(5)
    assert await get_credits(cooperative) == (60, 60, 0, 0)
    batches = (await cooperative.reader._get_state()).state.members["member"].settlement_batches
    assert [batch.credit for batch in batches if batch.credit] == [60]
    await convict_member(cooperative)
    assert await get_credits(cooperative) == (0, 0, 0, 0)


@simulate
async def test_stream_whose_record_was_lost_pays_for_its_later_tokens(cooperative):
    await continue_stream_after_rollback(cooperative, 5)


@simulate
async def test_record_that_was_queued_before_the_rollback_was_noticed_refers_to_no_lost_one(cooperative):
    await continue_stream_after_rollback(cooperative, 0)


@simulate
async def test_head_revision_that_recurs_after_a_rollback_does_not_leave_a_gap(cooperative):
    gateway, _ = await start_gateways(cooperative)
    survivor = copy.deepcopy(cooperative.memory)
    await gateway.commit_request([create_job("member", 10)])
    key = layout.HEAD_PREFIX + gateway.writer.writer_id
    survivor.revision = cooperative.memory.entries[key].revision
    survivor.entries[key] = Entry(survivor.entries[key].value, survivor.revision)  # As an adopter might rewrite it.
    roll_back_store(cooperative, survivor)
    await asyncio.sleep(5)
    await gateway.commit_request([create_job("member", 7)])
    await asyncio.sleep(5)
    assert await get_credits(cooperative) == (7, 7, 0, 0)


def test_old_credit_waits_after_a_rollback_for_nodes_to_return_convictions(tmp_path, monkeypatch):
    async def run_test(cooperative):
        await grant_credit(cooperative.store, "requester", GRANTED_CREDIT)
        gateway = await cooperative.start_gateway("gateway")
        coordinator = cooperative.start_coordinator()
        request_id = await gateway.commit_request([create_job("member", 10), create_job("honest", 7)])
        await asyncio.sleep(2)
        coordinator.task.cancel()
        gateway.task.cancel()
        await asyncio.sleep(SETTLEMENT_AGE_S + 10)
        roll_back_store(cooperative, cooperative.memory)
        await cooperative.start_gateway("gateway")
        cooperative.start_coordinator()
        await asyncio.sleep(120)
        await convict_member(cooperative)
        await asyncio.sleep(660)
        assert await cooperative.get_job_states(request_id) == ["voided", "settled"]

    run_simulation(run_test, tmp_path, monkeypatch, timeout_s=2 * SETTLEMENT_AGE_S)


@simulate
async def test_job_across_a_rollback_settles_no_earlier_than_its_last_record(cooperative):
    gateway, other = await start_gateways(cooperative)
    stream = Stream(gateway)
    await stream.commit_record(30, is_interim=True)
    await add_later_jobs(other)
    roll_back_store(cooperative, copy.deepcopy(cooperative.memory))
    await asyncio.sleep(5)
    for credit in (60, 80):
        await stream.commit_record(credit, is_interim=True)
    await asyncio.sleep(3)
    member = (await cooperative.reader._get_state()).state.members["member"]
    interim_credit = sum(batch.interim_credit for batch in member.settlement_batches)
    await stream.commit_record(100, is_interim=False)
    await asyncio.sleep(INTERIM_RECORD_TIMEOUT_S + 60)
    assert await get_credits(cooperative) == (100, 100, 0, 0)
    assert interim_credit == 80
    await add_later_jobs(other)
    assert await get_credits(cooperative) == (100, 0, 100, 0)
