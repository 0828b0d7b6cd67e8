import asyncio
import contextlib
import functools
import itertools

import pytest

from shardex.accounting.operations import grant_credit
from shardex.accounting.transfers import transfer_credit
from shardex.errors import InsufficientCreditError, TooLargeError, UnavailableError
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
        coordinator = cooperative.start_coordinator()  # A job ages once a settler has applied it.
        await asyncio.sleep(2)
        coordinator.task.cancel()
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


@simulate
async def test_repeated_batch_of_transfers_moves_nothing(cooperative):
    await grant_credit(cooperative.store, "requester", 1000)
    for _ in range(2):
        for index in range(300):
            assert await transfer_credit(cooperative.store, "requester", "friend", 1, f"id-{index}") == 1
        assert await cooperative.get_balance("friend") == 300


@simulate
async def test_transfer_of_all_that_moved_nothing_uses_its_id(cooperative):
    assert await transfer_credit(cooperative.store, "requester", "friend", None, "id") == 0
    await grant_credit(cooperative.store, "requester", 100)
    assert await transfer_credit(cooperative.store, "requester", "friend", None, "id") == 0
    assert await cooperative.get_balance() == 100


@pytest.mark.parametrize("credit", [100, None])
@pytest.mark.parametrize("read_count", [1, 2])
def test_retry_that_overlaps_its_transfer_returns_the_first_result(tmp_path, monkeypatch, credit, read_count):
    async def run_test(cooperative):
        await grant_credit(cooperative.store, "requester", 100)
        store, read_counter = cooperative.create_client(), itertools.count(1)
        read = store.read

        async def read_then_apply_original(*selectors):
            snapshot = await read(*selectors)
            if next(read_counter) == read_count:
                assert await transfer_credit(cooperative.store, "requester", "friend", credit, "id") == 100
            return snapshot

        store.read = read_then_apply_original
        assert await transfer_credit(store, "requester", "friend", credit, "id", min_interval_s=5) == 100
        assert await cooperative.get_balance("friend") == 100

    run_simulation(run_test, tmp_path, monkeypatch)


@simulate
async def test_account_past_its_limit_of_ids_can_repeat_them_and_transfer_without_one(cooperative):
    await grant_credit(cooperative.store, "requester", 100)
    transfer = functools.partial(transfer_credit, cooperative.store, "requester", "friend", 1, max_id_count=2)
    assert [await transfer(each) for each in ("a", None, "b", "a", None)] == [1] * 5
    with pytest.raises(TooLargeError, match="has used 2 transfer IDs"):
        await transfer("c")
    assert await cooperative.get_balance("friend") == 4
