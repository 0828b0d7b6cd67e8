"""The requests that a gateway admitted before it was fenced."""

import asyncio
import time

import pytest

from shardex.accounting.adoption import ADOPTION_TIMEOUT_S
from shardex.accounting.operations import grant_credit
from shardex.accounting.transfers import transfer_credit
from shardex.errors import InsufficientCreditError
from shardex.ledger.accounts import FENCED_CREDIT_TIMEOUT_S
from shardex.ledger.records import TREASURY_ACCOUNT_ID, RequestRecord
from tests.accounting.simulation import simulate
from tests.ledger.builders import create_job


async def fence_gateway(cooperative):
    """Grant 1,000, and reserve 600 at a gateway that then loses the store. Return both gateways and the reservation."""
    await grant_credit(cooperative.store, "requester", 1000)
    cooperative.start_coordinator()
    fenced, adopter = [await cooperative.start_gateway(f"gateway-{index}") for index in range(2)]
    reservation = await fenced.writer.reserve("requester", 600)
    fenced.store.is_partitioned = True
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    return fenced, adopter, reservation


def create_record(gateway):
    return RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), [create_job("member", 500)])


@simulate
async def test_credit_that_a_fence_returned_cannot_be_transferred_until_the_timeout(cooperative):
    fenced, _, reservation = await fence_gateway(cooperative)
    assert await transfer_credit(cooperative.store, "requester", "savings", None) == 400
    fenced.store.is_partitioned = False
    await fenced.writer.commit(create_record(fenced), reservation)
    assert await cooperative.get_balance(TREASURY_ACCOUNT_ID) == -1000
    await asyncio.sleep(FENCED_CREDIT_TIMEOUT_S)
    assert await transfer_credit(cooperative.store, "requester", "savings", None) == 100


@simulate
async def test_unsent_answer_is_refused_if_its_credit_was_spent_elsewhere(cooperative):
    fenced, adopter, reservation = await fence_gateway(cooperative)
    await adopter.commit_request([create_job("member", 1000)])
    fenced.store.is_partitioned = False
    with pytest.raises(InsufficientCreditError):
        await fenced.writer.commit(create_record(fenced), reservation, asyncio.get_running_loop().create_future())
    assert await cooperative.get_balance(TREASURY_ACCOUNT_ID) == -1000


async def commit_sent_tokens(cooperative, spent_credit):
    """Spend `spent_credit` elsewhere during a fence, and then record sent tokens that cost 500."""
    fenced, adopter, reservation = await fence_gateway(cooperative)
    await adopter.commit_request([create_job("other", spent_credit)])
    fenced.store.is_partitioned = False
    await fenced.writer.commit(create_record(fenced), reservation)
    await asyncio.sleep(3)
    return adopter


async def get_balances(cooperative):
    """Return the balances of the requester and of the treasury, which must be those of a conserved ledger."""
    report = await cooperative.reader.check_conservation()
    balances = await cooperative.get_balance(), await cooperative.get_balance(TREASURY_ACCOUNT_ID)
    assert (report.violations, report.totals["treasury"]) == ([], balances[1])
    return balances


@simulate
async def test_next_credit_repays_the_sent_tokens_that_the_account_could_not_pay(cooperative):
    adopter = await commit_sent_tokens(cooperative, 900)
    assert await get_balances(cooperative) == (0, -1400)
    assert (await cooperative.reader.list_members())["member"].pending_credit == 500
    await grant_credit(cooperative.store, "requester", 430)
    assert await get_balances(cooperative) == (30, -1430)
    with pytest.raises(InsufficientCreditError):
        await adopter.writer.reserve("requester", 31)
    await asyncio.sleep(FENCED_CREDIT_TIMEOUT_S)
    assert await transfer_credit(cooperative.store, "requester", "savings", None) == 30
    assert await get_balances(cooperative) == (0, -1430)


@simulate
async def test_reservation_elsewhere_does_not_make_the_treasury_pay_for_sent_tokens(cooperative):
    fenced, adopter, reservation = await fence_gateway(cooperative)
    other_reservation = await adopter.writer.reserve("requester", 1000)
    fenced.store.is_partitioned = False
    await fenced.writer.commit(create_record(fenced), reservation)
    assert await get_balances(cooperative) == (500, -1000)
    adopter.writer.release(other_reservation)
    await asyncio.sleep(FENCED_CREDIT_TIMEOUT_S)
    assert await transfer_credit(cooperative.store, "requester", "savings", None) == 500
    assert await get_balances(cooperative) == (0, -1000)


@simulate
async def test_allowance_that_is_spent_after_a_loan_adds_nothing_to_the_loan(cooperative):
    fenced, adopter, reservation = await fence_gateway(cooperative)
    other_reservation = await adopter.writer.reserve("requester", 1000)
    fenced.store.is_partitioned = False
    await fenced.writer.commit(create_record(fenced), reservation)
    adopter.writer.release(other_reservation)
    await adopter.commit_request([create_job("other", 1000)])
    await asyncio.sleep(3)
    for gateway in (fenced, adopter):
        with pytest.raises(InsufficientCreditError):
            await gateway.writer.reserve("requester", 1)
    assert await get_balances(cooperative) == (0, -1500)
    await grant_credit(cooperative.store, "requester", 530)
    assert await get_balances(cooperative) == (30, -1530)


@simulate
async def test_conviction_cancels_the_debt_for_its_job(cooperative):
    await commit_sent_tokens(cooperative, 900)
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(10)
    assert await get_balances(cooperative) == (100, -1000)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="transfer-after-fence: an account without further credit never repays"
)
@simulate
async def test_sent_tokens_cost_the_treasury_nothing_if_their_credit_was_spent_elsewhere(cooperative):
    await commit_sent_tokens(cooperative, 1000)
    assert await cooperative.get_balance(TREASURY_ACCOUNT_ID) == -1000


@simulate
async def test_outage_that_follows_the_discovery_of_a_fence_counts_as_a_write_failure(cooperative):
    fenced, _, _ = await fence_gateway(cooperative)
    fenced.writer._on_fenced = lambda: setattr(fenced.store, "is_partitioned", True)
    fenced.store.is_partitioned = False
    await asyncio.sleep(30)
    assert fenced.store.is_partitioned and fenced.writer.get_failure_duration_s() > 25
    fenced.store.is_partitioned = False
    await asyncio.sleep(1)
    assert fenced.writer.get_failure_duration_s() == 0
