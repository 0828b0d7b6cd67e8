import asyncio
import time

import pytest
from msgspec.structs import replace

from shardex.accounting import adoption, layout
from shardex.accounting.adoption import ADOPTION_TIMEOUT_S
from shardex.accounting.appender import LogAppender
from shardex.accounting.operations import grant_credit
from shardex.accounting.overview import OverviewReader
from shardex.accounting.writer import CARRY_INTERVAL_S, MAX_BATCH_JOB_COUNT
from shardex.errors import UnavailableError
from shardex.ledger.batch import get_job_check_id
from shardex.ledger.records import Disposition, Outcome
from shardex.manifest.limits import MAX_BLOCK_COUNT
from shardex.store.interface import Entry
from tests.accounting.simulation import simulate
from tests.accounting.test_writer import create_drawn_job, start_gateways
from tests.ledger.builders import create_job, create_resolution


def create_checked_routes(job_count):
    return [
        create_job(f"{block_index:064}", 1, Disposition.ESCALATION, block_index, ticket_number.to_bytes(16))
        for ticket_number in range(job_count // MAX_BLOCK_COUNT)
        for block_index in range(MAX_BLOCK_COUNT)
    ]


def list_check_ids(*gateways):
    return sorted(get_job_check_id(job) for gateway in gateways for job in gateway.open_jobs)


@simulate
async def test_checks_of_one_batch_that_exceed_a_transaction_are_adopted_and_carried(cooperative):
    dead, adopter = await start_gateways(cooperative, 2)
    await dead.commit_request(create_checked_routes(MAX_BATCH_JOB_COUNT))
    dead.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 2 * CARRY_INTERVAL_S + 10)
    assert list_check_ids(adopter) == list_check_ids(dead)
    assert len(adopter.writer._appender.open_checks.entries) == MAX_BATCH_JOB_COUNT


@simulate
async def test_open_checks_of_an_evicted_gateway_are_adopted_although_it_runs(cooperative):
    evicted, adopter = await start_gateways(cooperative, 2)
    await evicted.commit_request([create_drawn_job()])
    await asyncio.sleep(2 * ADOPTION_TIMEOUT_S)
    assert not adopter.open_jobs
    for gateway in (evicted, adopter):
        gateway.writer.set_evicted_gateways([evicted.gateway_id])
    await asyncio.sleep(2 * ADOPTION_TIMEOUT_S)
    assert len(adopter.open_jobs) == 1
    await evicted.commit_request([create_job("member")])
    adopter.task.cancel()
    await asyncio.sleep(3 * ADOPTION_TIMEOUT_S)
    assert not evicted.writer._appender.open_checks.entries


@simulate
async def test_partly_adopted_batch_has_one_owner_per_check_after_two_restarts(cooperative):
    (dead,) = await start_gateways(cooperative, 1)
    adopter = await cooperative.start_gateway("adopter")
    await dead.commit_request(create_checked_routes(80))
    dead.task.cancel()

    async def allow_one_adoption(_):
        if adopter.open_jobs:
            raise UnavailableError("injected")

    adopter.writer.prepare_adoption = allow_one_adoption
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(adoption, "MAX_CHECKS_SIZE_BYTES", 50_000)
        await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    assert 0 < len(adopter.open_jobs) < 80
    for _ in range(2):
        restarted = await cooperative.start_gateway(dead.gateway_id)
        assert list_check_ids(adopter, restarted) == list_check_ids(dead)
        await asyncio.sleep(2)
        restarted.task.cancel()


@simulate
async def test_final_check_survives_the_adoption_of_its_provisional_one_and_a_restart(cooperative):
    first, second = await start_gateways(cooperative, 2)
    job, older_job = create_drawn_job(), create_drawn_job()
    await first.commit_request([replace(job, is_running=True)], is_interim=True)
    await second.commit_request([older_job, job])
    first.task.cancel()
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    second.writer.resolve(create_resolution(older_job, Outcome.PASSED))
    await asyncio.sleep(1)
    second.task.cancel()
    assert (await cooperative.start_gateway(second.gateway_id)).open_jobs == [job]


@simulate
async def test_provisional_check_keeps_its_edges_from_expiring_through_outages(cooperative):
    (gateway,) = await start_gateways(cooperative, 1)
    await gateway.commit_request([replace(create_drawn_job(), is_running=True)], is_interim=True)
    recorded_at_s, overview = time.time(), OverviewReader(cooperative.store)
    for _ in range(2):
        gateway.task.cancel()
        await asyncio.sleep(100)
        assert (await overview.read_ages()).evidence_age_s >= time.time() - recorded_at_s
        gateway = await cooperative.start_gateway(gateway.gateway_id)
        await asyncio.sleep(5)
        assert (await overview.read_ages()).evidence_age_s >= time.time() - recorded_at_s


@simulate
async def test_corrupt_log_does_not_end_its_adopter(cooperative):
    await grant_credit(cooperative.store, "requester", 1000)
    dead, adopter = [await cooperative.start_gateway(gateway_id) for gateway_id in ("dead", "adopter")]
    await dead.commit_request([create_drawn_job()])
    dead.task.cancel()
    await asyncio.sleep(2)
    key = layout.get_batch_key(dead.writer.writer_id, dead.writer._appender.head.sequence)
    entry = cooperative.memory.entries[key]
    cooperative.memory.entries[key] = Entry(entry.value[:-9], entry.revision)
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    assert not (adopter.task.done() or adopter.open_jobs)
    cooperative.memory.entries[key] = entry
    await asyncio.sleep(3)
    assert adopter.open_jobs == dead.open_jobs


@simulate
async def test_outcome_of_a_provisional_check_does_not_close_the_final_one(cooperative):
    first, second, adopter = await start_gateways(cooperative, 3)
    job, append_batch = create_drawn_job(), adopter.writer._appender.append_batch

    async def resolve_during_adoption(batch, updates):
        if batch.closed_writer_id == second.writer.writer_id:
            adopter.writer.resolve(create_resolution(job, Outcome.PASSED))
        return await append_batch(batch, updates)

    adopter.writer._appender.append_batch = resolve_during_adoption
    second.writer._ring.find_suspects = lambda *_: []
    for gateway, is_running in ((first, True), (second, False)):
        await gateway.commit_request([replace(job, is_running=is_running)], is_interim=is_running)
        gateway.task.cancel()
        await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    assert adopter.writer.get_open_check(get_job_check_id(job)).job == job


@simulate
async def test_slow_adoption_neither_delays_commits_nor_fences_a_running_writer(cooperative):
    dead, *survivors = await start_gateways(cooperative, 6)
    incarnation_ids = [each.writer._appender.head.incarnation_id for each in survivors]
    for gateway in survivors:
        gateway.writer.prepare_adoption = lambda _: asyncio.sleep(3 * ADOPTION_TIMEOUT_S)
    await dead.commit_request([create_drawn_job()])
    dead.task.cancel()
    for _ in range(int(10 * ADOPTION_TIMEOUT_S)):
        async with asyncio.timeout(1):
            await asyncio.gather(*(each.commit_request([create_job("member", 1)]) for each in survivors))
        await asyncio.sleep(1)
    assert [each.writer._appender.head.incarnation_id for each in survivors] == incarnation_ids
    assert list_check_ids(*survivors) == list_check_ids(dead)


@simulate
async def test_adoption_is_prepared_again_after_a_fence_of_the_adopter(cooperative):
    """The fence has made the claims of the first preparation void."""
    dead, adopter = await start_gateways(cooperative, 2)
    writer, incarnation_ids = adopter.writer, []

    async def fence_during_first_preparation(_):
        incarnation_ids.append(writer._appender.head.incarnation_id)
        if len(incarnation_ids) == 1:
            await LogAppender(cooperative.store, writer.writer_id).claim_log()
            await asyncio.sleep(2)

    writer.prepare_adoption = fence_during_first_preparation
    await dead.commit_request([create_drawn_job()])
    dead.task.cancel()
    await asyncio.sleep(3 * ADOPTION_TIMEOUT_S)
    assert adopter.open_jobs == dead.open_jobs
    assert incarnation_ids[0] != incarnation_ids[-1] == writer._appender.head.incarnation_id
