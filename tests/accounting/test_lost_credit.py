"""Credit and receipts that a deleted key, a wrong clock or a lost archive must not hide."""

import asyncio
import time
from unittest import mock

from shardex.accounting.closed_accounts import open_closed_accounts
from shardex.accounting.operations import grant_credit
from shardex.ledger.accounts import SETTLEMENT_AGE_S
from shardex.ledger.records import RequestRecord
from tests.accounting.simulation import simulate
from tests.ledger.builders import create_job


async def start_nodes(cooperative):
    await grant_credit(cooperative.store, "requester", 1000)
    cooperative.start_coordinator()
    return await cooperative.start_gateway("gateway")


@simulate
async def test_owner_receives_the_allowance_and_the_refund_of_a_closed_account(cooperative):
    gateway = await start_nodes(cooperative)
    await gateway.commit_request([create_job("member", 10)], max_credit=900)
    await open_closed_accounts(cooperative.store).put("requester", "owner")
    await asyncio.sleep(40)
    assert await cooperative.get_balance("owner") == 990
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(5)
    assert (await cooperative.get_balance("owner"), await cooperative.get_balance()) == (1000, 0)


@simulate
async def test_owner_receives_the_credit_of_a_closed_account_that_was_never_used(cooperative):
    await start_nodes(cooperative)
    await open_closed_accounts(cooperative.store).put("requester", "owner")
    await asyncio.sleep(20)
    assert (await cooperative.get_balance("owner"), await cooperative.get_balance()) == (1000, 0)


@simulate
async def test_record_of_a_gateway_with_a_slow_clock_does_not_settle_early(cooperative):
    writer = (await start_nodes(cooperative)).writer
    ended_at_s = time.time() - 2 * SETTLEMENT_AGE_S
    record = RequestRecord(writer.create_request_id(), "requester", ended_at_s, [create_job("member")])
    await writer.commit(record, await writer.reserve("requester", 10))
    await asyncio.sleep(100)
    assert await cooperative.get_job_states(record.request_id) == ["pending"]


async def correct_slow_clocks(cooperative, restarts_coordinator, successor_id="coordinator"):
    """Return the states of a job that was recorded shortly before."""
    await grant_credit(cooperative.store, "requester", 1000)
    coordinator, gateway = cooperative.start_coordinator(), await cooperative.start_gateway("gateway")
    request_id, get_time_s = await gateway.commit_request([create_job("member")]), time.time
    await asyncio.sleep(5)
    with mock.patch.object(time, "time", lambda: get_time_s() + 2 * SETTLEMENT_AGE_S):
        if restarts_coordinator:
            coordinator.task.cancel()
            cooperative.start_coordinator(successor_id)
        await asyncio.sleep(200)
        return await cooperative.get_job_states(request_id)


@simulate
async def test_correction_of_a_shared_slow_clock_settles_nothing_early(cooperative):
    assert await correct_slow_clocks(cooperative, restarts_coordinator=False) == ["pending"]


@simulate
async def test_correction_of_a_shared_slow_clock_at_a_restart_settles_nothing_early(cooperative):
    assert await correct_slow_clocks(cooperative, restarts_coordinator=True) == ["pending"]


@simulate
async def test_correction_of_a_shared_slow_clock_at_a_takeover_settles_nothing_early(cooperative):
    assert await correct_slow_clocks(cooperative, restarts_coordinator=True, successor_id="other") == ["pending"]


@simulate
async def test_tainted_requests_report_a_lost_segment(cooperative):
    await (await start_nodes(cooperative)).commit_request([create_job("member")])
    await asyncio.sleep(15)
    for host in cooperative.hosts.values():
        host.restart_with_empty_disk()
    await cooperative.convictions.put("member", "reason")
    lost_names = []
    assert await cooperative.reader.list_tainted_requests("member", on_lost_segment=lost_names.append) == []
    assert len(lost_names) == 1
