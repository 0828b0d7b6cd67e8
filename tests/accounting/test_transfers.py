import asyncio
import contextlib

import pytest

from shardex.accounting.operations import grant_credit
from shardex.accounting.transfers import transfer_credit
from shardex.errors import InsufficientCreditError, UnavailableError
from shardex.ledger.accounts import SETTLEMENT_AGE_S
from tests.accounting.simulation import run_simulation, simulate
from tests.ledger.builders import create_job


@pytest.mark.parametrize("seed", range(12))
def test_transfers_that_race_with_spending_never_overdraw(tmp_path, monkeypatch, seed):
    async def run_test(cooperative):
        await grant_credit(cooperative.store, "requester", 1000)
        cooperative.start_coordinator()
        gateways = [await cooperative.start_gateway(f"gateway-{index}") for index in range(3)]
        totals = {"spent": 0, "moved": 0}

        async def spend_credit(gateway):
            with contextlib.suppress(InsufficientCreditError, UnavailableError):
                while True:
                    await gateway.commit_request([create_job("member")])
                    totals["spent"] += 10

        async def move_credit():
            for credit in (*(cooperative.generator.randint(1, 150) for _ in range(3)), None):
                await asyncio.sleep(cooperative.generator.uniform(0, 0.05))
                with contextlib.suppress(InsufficientCreditError):
                    moved_credit = await transfer_credit(cooperative.store, "requester", "friend", credit)
                    totals["moved"] += moved_credit
                assert (await cooperative.reader.check_conservation()).violations == []

        await asyncio.gather(*map(spend_credit, gateways), move_credit(), move_credit())
        assert totals["spent"] > 0
        assert await cooperative.get_balance("friend") == totals["moved"] > 0
        assert await cooperative.get_balance() == 1000 - sum(totals.values()) >= 0

    run_simulation(run_test, tmp_path, monkeypatch, seed)


@simulate
async def test_transfer_whose_reply_is_lost_is_applied_once(cooperative):
    await grant_credit(cooperative.store, "requester", 100)
    store = cooperative.create_client()
    transact = store.transact

    async def lose_reply(*arguments):
        await transact(*arguments)
        raise UnavailableError("injected loss of the reply")

    store.transact = lose_reply
    with pytest.raises(UnavailableError):
        await transfer_credit(store, "requester", "friend", 30, "id")
    assert await transfer_credit(cooperative.store, "requester", "friend", 30, "id") == 30
    assert [await cooperative.get_balance(each) for each in ("requester", "friend")] == [70, 30]


def test_earned_credit_of_a_lost_key_moves_once_it_has_settled(tmp_path, monkeypatch):
    async def run_test(cooperative):
        await grant_credit(cooperative.store, "requester", 100)
        gateway = await cooperative.start_gateway("gateway")
        await gateway.commit_request([create_job("lost")])
        assert await transfer_credit(cooperative.store, "lost", "new", None) == 0
        gateway.task.cancel()
        await asyncio.sleep(SETTLEMENT_AGE_S + 10)
        gateway = await cooperative.start_gateway("gateway")
        cooperative.start_coordinator()
        await gateway.commit_request([create_job("other")])
        await asyncio.sleep(5)
        assert await transfer_credit(cooperative.store, "lost", "new", None) == 10
        await gateway.commit_request([create_job("other")], "new")
        with pytest.raises(InsufficientCreditError):
            await gateway.commit_request([create_job("other")], "lost")

    run_simulation(run_test, tmp_path, monkeypatch, timeout_s=2 * SETTLEMENT_AGE_S)
