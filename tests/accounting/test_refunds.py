"""Refunds after convictions, and the payer index that they are read from."""

import asyncio
import collections
import contextlib
from unittest import mock

import pytest

from shardex.accounting import layout, payer_index, settler
from shardex.accounting.history import History
from shardex.accounting.operations import grant_credit
from shardex.accounting.payer_index import PayerIndex
from shardex.accounting.service import COMPACTION_INTERVAL_S
from shardex.errors import UnavailableError
from shardex.ledger import accounts
from shardex.ledger.records import Disposition, Outcome
from shardex.store import interface
from tests.accounting.simulation import run_simulation, simulate
from tests.accounting.test_archive import restore_store
from tests.ledger.builders import create_job, create_resolution

ACCOUNT_IDS = ("alice", "bob", "carol")
COMPACTION_CYCLE_S = 1.1 * layout.PARTITION_COUNT * COMPACTION_INTERVAL_S


async def start_nodes(cooperative, **options):
    for account_id in ACCOUNT_IDS:
        await grant_credit(cooperative.store, account_id, 10**6)
    return cooperative.start_coordinator(**options), await cooperative.start_gateway("gateway")


async def get_refunds(cooperative):
    balances = await cooperative.reader.list_balances()
    return {each.account_id: each.refunded_credit for each in balances if each.refunded_credit}


def get_index_values(cooperative):
    prefixes = layout.PAYMENTS_PREFIX, layout.PAYERS_PREFIX
    return {key: entry.value for key, entry in cooperative.memory.entries.items() if key.startswith(prefixes)}


def record_history_searches():
    return mock.patch.object(History, "iterate_requests", autospec=True, side_effect=History.iterate_requests)


@simulate
async def test_burst_of_refunds_searches_no_receipts(cooperative):
    _, gateway = await start_nodes(cooperative)
    member_ids = [f"member-{index}" for index in range(40)]
    for account_id in ACCOUNT_IDS * 3:
        await gateway.commit_request([create_job(member_id) for member_id in member_ids], account_id)
        await asyncio.sleep(6)
    await gateway.commit_request([create_job("late", 7)], "bob")
    with record_history_searches() as search:
        for member_id in (*member_ids, "late"):
            await cooperative.convictions.put(member_id, "reason")
        await asyncio.sleep(5)
    assert search.call_count == 0
    assert await get_refunds(cooperative) == {"alice": 1200, "bob": 1207, "carol": 1200}


@simulate
async def test_payments_after_a_restore_join_the_compacted_ones(cooperative):
    _, gateway = await start_nodes(cooperative)
    for _ in range(2):
        await gateway.commit_request([create_job("member")], "alice")
        await asyncio.sleep(COMPACTION_CYCLE_S)
    gateway = await restore_store(cooperative)
    cooperative.start_coordinator()
    await gateway.commit_request([create_job("member")], "bob")
    await asyncio.sleep(5)  # A job that is applied after the conviction is refunded without the index.
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(10)
    assert await get_refunds(cooperative) == {"alice": 20, "bob": 10}


@simulate
async def test_successor_refunds_during_an_archive_outage_and_backlog(cooperative):
    leader, gateway = await start_nodes(cooperative)
    await gateway.commit_request([create_job("member")], "alice")
    await asyncio.sleep(COMPACTION_CYCLE_S)
    for host in cooperative.hosts.values():
        host.is_down = True
    for _ in range(3):
        await gateway.commit_request([create_job("member")], "bob")
        await asyncio.sleep(1)
    leader.task.cancel()
    await cooperative.convictions.put("member", "reason")
    cooperative.start_coordinator("successor")
    await asyncio.sleep(settler.TAKEOVER_TIMEOUT_S + 3)
    assert await get_refunds(cooperative) == {"alice": 10, "bob": 30}


@simulate
async def test_expired_jobs_are_refunded_to_their_payers(cooperative):
    _, gateway = await start_nodes(cooperative, retention_s=20)
    await gateway.commit_request([create_job("member")], "alice")
    await asyncio.sleep(100)
    assert cooperative.memory.count_keys(layout.CATALOG_PREFIX) == 0
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(3)
    assert await get_refunds(cooperative) == {"alice": 10}


@simulate
async def test_metric_counts_unrefunded_members(cooperative):
    coordinator, gateway = await start_nodes(cooperative)
    await gateway.commit_request([create_job("first"), create_job("second")], "alice")
    await asyncio.sleep(1)  # A job that is applied after the conviction is refunded at once.
    with mock.patch.object(PayerIndex, "read_refunds", side_effect=UnavailableError("injected timeout")):
        for member_id in ("first", "second", "without-jobs"):
            await cooperative.convictions.put(member_id, "reason")
        await asyncio.sleep(3)
        assert coordinator.settlement.get_metrics().unrefunded_members == 2
    with mock.patch.object(settler, "MAX_REFUNDED_MEMBER_COUNT", 1):
        await asyncio.sleep(3)
    assert coordinator.settlement.get_metrics().unrefunded_members == 0


@pytest.mark.parametrize("is_suspended", [False, True])
def test_index_does_not_grow_with_jobs_and_is_deleted_after_the_refund(tmp_path, monkeypatch, is_suspended):
    async def run_test(cooperative):
        _, gateway = await start_nodes(cooperative)
        if is_suspended:
            await cooperative.suspensions.put("member", "reason")
        for account_id in ACCOUNT_IDS * 40:
            await gateway.commit_request([create_job("member") for _ in range(10)], account_id)
            await asyncio.sleep(1)
        await asyncio.sleep(COMPACTION_CYCLE_S)
        (value,) = get_index_values(cooperative).values()
        assert is_suspended or len(value) < 50  # In a co-op, a suspended member gets no further jobs.
        await cooperative.convictions.put("member", "reason")
        await asyncio.sleep(COMPACTION_CYCLE_S)
        expected = dict.fromkeys(ACCOUNT_IDS, 4000) if is_suspended else {"bob": 100, "carol": 100}
        assert await get_refunds(cooperative) == expected
        assert get_index_values(cooperative) == {}

    monkeypatch.setattr(accounts, "SETTLEMENT_JOB_COUNT", 20)
    run_simulation(run_test, tmp_path, monkeypatch)


@simulate
async def test_treasury_receives_the_credit_that_the_index_lacks(cooperative):
    _, gateway = await start_nodes(cooperative)
    await gateway.commit_request([create_job("member")], "alice")
    await asyncio.sleep(2)
    await cooperative.store.transact({}, {}, list(get_index_values(cooperative)))
    await gateway.commit_request([create_job("member")], "bob")
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(3)
    assert await get_refunds(cooperative) == {"treasury": 10, "bob": 10}


@pytest.mark.parametrize("seed", range(4))
def test_racing_and_interrupted_compactions_keep_refunds_exact(tmp_path, monkeypatch, seed):
    async def compact_repeatedly(store):
        index, store.timeout_probability, store.write_delay_s = PayerIndex(store), 0.2, 0.1
        while True:
            with contextlib.suppress(UnavailableError):
                await index.compact_next_partition()
            await asyncio.sleep(0.3)

    async def run_test(cooperative):
        coordinator, gateway = await start_nodes(cooperative)
        coordinator.store.timeout_probability = 0.05
        tasks = [asyncio.create_task(compact_repeatedly(cooperative.create_client())) for _ in range(3)]
        generator, member_ids, request_ids = cooperative.generator, ["faulty", "first", "second", "third"], []
        for _ in range(150):
            drawn = create_job("faulty", generator.randrange(1, 50), Disposition.REPLICA)
            jobs = [create_job(each, generator.randrange(50)) for each in generator.sample(member_ids, 2)]
            request_ids.append(await gateway.commit_request([drawn, *jobs], generator.choice(ACCOUNT_IDS)))
            await asyncio.sleep(generator.random())
            gateway.writer.resolve(create_resolution(drawn, generator.choice([Outcome.PASSED, Outcome.EXCUSED])))
        with record_history_searches() as search:
            for member_id in member_ids:
                await cooperative.convictions.put(member_id, "reason")
            await asyncio.sleep(15)
        assert search.call_count == 0
        assert all(task.cancel() for task in tasks)
        expected = collections.Counter()
        for request_id in request_ids:
            request = await cooperative.reader.get_request(request_id)
            expected[request.account_id] += sum(job.credit for job in request.jobs if job.state != "settled")
        assert await get_refunds(cooperative) == expected

    monkeypatch.setattr(layout, "PARTITION_COUNT", 1)
    monkeypatch.setattr(accounts, "SETTLEMENT_JOB_COUNT", 40)
    monkeypatch.setattr(interface, "BATCH_KEY_COUNT", 2)
    monkeypatch.setattr(payer_index, "MAX_COMPACTED_KEY_COUNT", 2)
    run_simulation(run_test, tmp_path, monkeypatch, seed)


@simulate
async def test_backlog_whose_payments_exceed_a_transaction_is_settled_in_smaller_rounds(cooperative):
    await grant_credit(cooperative.store, "alice", 10**6)
    gateway = await cooperative.start_gateway("gateway")
    for _ in range(20):
        await gateway.commit_request([create_job("member") for _ in range(50)], "alice")
    with mock.patch.object(interface, "MAX_TRANSACTION_SIZE_BYTES", 2000):  # The state needs less than half of it.
        coordinator = cooperative.start_coordinator()
        await asyncio.sleep(3)
        assert not coordinator.task.done(), coordinator.task.exception()
        await cooperative.convictions.put("member", "reason")
        await asyncio.sleep(3)
    assert await get_refunds(cooperative) == {"alice": 10_000}
