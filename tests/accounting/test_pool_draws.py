"""Among many gateways, an account's first request at one of them needs no call to the store."""

import asyncio

import pytest

from shardex.accounting.allowances import IDLE_TIMEOUT_S
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state
from shardex.accounting.transfers import transfer_credit
from shardex.errors import InsufficientCreditError
from tests.accounting.simulation import simulate
from tests.accounting.test_ring import start_ring
from tests.ledger.builders import create_job

GRANTED_CREDIT = 10**9


async def open_pool(cooperative):
    first, *others = await start_ring(cooperative, 12)
    cooperative.start_coordinator()
    await first.commit_request([create_job("member")])
    await asyncio.sleep(2)
    return others


async def reserve_without_store(gateway, credit):
    return await asyncio.wait_for(gateway.writer.reserve("requester", credit), 0.0001)


@simulate
async def test_draws_wait_for_nothing_and_leave_no_allowance(cooperative):
    gateways = await open_pool(cooperative)
    for gateway in gateways:
        gateway.writer.release(await reserve_without_store(gateway, 1000))
        await gateway.commit_request([create_job("member")], max_credit=1000)
    await asyncio.sleep(2)
    account = decode_state(await cooperative.store.read(*CHECKPOINT_SELECTORS)).accounts["requester"]
    assert (len(account.allowances), account.pooled_credit - account.pool_credit) == (1, 110)
    assert await cooperative.get_balance() == GRANTED_CREDIT - 120


@simulate
async def test_whole_balance_can_be_spent_but_not_a_reservation_on_the_pool(cooperative):
    holder, spender, *_ = await open_pool(cooperative)
    reservation = await reserve_without_store(holder, 1000)
    await spender.commit_request([create_job("member", GRANTED_CREDIT - 1010)])
    assert await transfer_credit(cooperative.store, "requester", "friend", None) == 0
    holder.writer.release(reservation)
    await spender.commit_request([create_job("member", 1000)])
    await asyncio.sleep(2)
    with pytest.raises(InsufficientCreditError):
        await holder.writer.reserve("requester", 1)


@simulate
async def test_unlogged_draw_of_a_fenced_gateway_cannot_be_transferred(cooperative):
    paused, *_ = await open_pool(cooperative)
    await reserve_without_store(paused, 1000)
    paused.store.is_partitioned = True
    await asyncio.sleep(IDLE_TIMEOUT_S + 10)
    assert (await cooperative.reader.check_conservation()).totals["allowances"] == 0
    assert 0 < await transfer_credit(cooperative.store, "requester", "friend", None) <= GRANTED_CREDIT - 1010


@simulate
async def test_restarted_gateway_draws_on_an_open_pool(cooperative):
    gateway, *_ = await open_pool(cooperative)
    gateway.task.cancel()
    gateway = await cooperative.start_gateway(gateway.gateway_id)
    await asyncio.sleep(2)
    assert (await reserve_without_store(gateway, 1000)).credit == 1000
