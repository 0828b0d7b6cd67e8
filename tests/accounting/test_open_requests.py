"""Credit whose request is still open: interim records of running jobs, and provisional charges of unsent answers."""

import asyncio
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.accounting import layout
from shardex.accounting.adoption import ADOPTION_TIMEOUT_S
from shardex.accounting.operations import grant_credit
from shardex.accounting.payer_index import PayerIndex
from shardex.errors import UnavailableError
from shardex.ledger.accounts import INTERIM_RECORD_TIMEOUT_S, SETTLEMENT_JOB_COUNT
from shardex.ledger.batch import get_job_check_id
from shardex.ledger.provisional import ORPHAN_TIMEOUT_S
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, Outcome, RequestRecord
from tests.accounting.simulation import run_simulation, simulate
from tests.ledger.builders import create_job, create_resolution

GRANTED_CREDIT = 1000


async def start_gateways(cooperative):
    await grant_credit(cooperative.store, "requester", GRANTED_CREDIT)
    cooperative.start_coordinator()
    return [await cooperative.start_gateway(f"gateway-{index}") for index in range(2)]


async def add_later_jobs(gateway):
    """Give the member enough unpaid jobs to settle all earlier ones."""
    await asyncio.sleep(1)
    for job_count in (10, SETTLEMENT_JOB_COUNT):
        await gateway.commit_request([create_job("member", 0) for _ in range(job_count)], TREASURY_ACCOUNT_ID)
    await asyncio.sleep(3)


async def get_credits(cooperative):
    """Return the requester's net spending, the member's pending and settled credit, and the treasury's loss."""
    member = await cooperative.reader.get_balance("member")
    spent_credit = GRANTED_CREDIT - await cooperative.get_balance()
    treasury_credit = -GRANTED_CREDIT - await cooperative.get_balance(TREASURY_ACCOUNT_ID)
    return spent_credit, member.pending_credit, member.settled_credit, treasury_credit


async def convict_member(cooperative):
    await cooperative.convictions.put("member", "reason")
    await asyncio.sleep(5)


class Stream:
    def __init__(self, gateway, disposition=Disposition.UNDRAWN):
        self.job = create_job("member", 0, disposition)
        self.request_id = gateway.writer.create_request_id()
        self._writer, self._revision, self._reservation = gateway.writer, 0, None

    async def commit_record(self, credit, is_interim):
        self._reservation = self._reservation or await self._writer.reserve("requester", 100)
        prior_credit = self.job.credit if self._revision else None
        self.job = replace(
            self.job, credit=credit, prior_credit=prior_credit, is_running=is_interim, was_running=self.job.is_running
        )
        record = RequestRecord(self.request_id, "requester", time.time(), [self.job], is_interim=is_interim)
        self._revision = await self._writer.commit(replace(record, prior_revision=self._revision), self._reservation)


@simulate
async def test_running_job_stays_pending_and_is_refunded_whole(cooperative):
    gateway, other = await start_gateways(cooperative)
    stream = Stream(gateway)
    for credit in (30, 60):
        await stream.commit_record(credit, is_interim=True)
        await add_later_jobs(other)
        assert await cooperative.get_job_states(stream.request_id) == ["pending"]
    await stream.commit_record(100, is_interim=False)
    await asyncio.sleep(3)
    assert await get_credits(cooperative) == (100, 100, 0, 0)
    await convict_member(cooperative)
    assert await cooperative.get_job_states(stream.request_id) == ["voided"]
    assert await get_credits(cooperative) == (0, 0, 0, 0)


@simulate
async def test_job_settles_whole_after_its_final_record_also_across_a_fence(cooperative):
    gateway, other = await start_gateways(cooperative)
    stream = Stream(gateway)
    await stream.commit_record(30, is_interim=True)
    await asyncio.sleep(0.3)
    gateway.store.is_dropping_replies = True
    commit = asyncio.create_task(stream.commit_record(60, is_interim=True))
    await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
    await add_later_jobs(other)
    gateway.store.is_dropping_replies = False
    await commit
    await stream.commit_record(100, is_interim=False)
    await asyncio.sleep(3)
    assert (gateway.fenced_count, await get_credits(cooperative)) == (1, (100, 100, 0, 0))
    await add_later_jobs(other)
    assert await get_credits(cooperative) == (100, 0, 100, 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="early-settlement: the first record's 30 have settled")
@simulate
async def test_job_of_a_gateway_that_returns_after_a_long_partition_is_pending_whole(cooperative):
    gateway, other = await start_gateways(cooperative)
    stream = Stream(gateway)
    await stream.commit_record(30, is_interim=True)
    gateway.store.is_partitioned = True
    commit = asyncio.create_task(stream.commit_record(100, is_interim=False))
    await add_later_jobs(other)
    await asyncio.sleep(2 * INTERIM_RECORD_TIMEOUT_S)
    gateway.store.is_partitioned = False
    await commit
    await asyncio.sleep(3)
    assert await get_credits(cooperative) == (100, 100, 0, 0)


@simulate
async def test_running_job_of_a_crashed_gateway_settles_only_after_its_adopted_check(cooperative):
    gateway, adopter = await start_gateways(cooperative)
    stream = Stream(gateway, Disposition.REPLICA)
    await stream.commit_record(30, is_interim=True)
    gateway.task.cancel()
    await add_later_jobs(adopter)
    await asyncio.sleep(2 * INTERIM_RECORD_TIMEOUT_S)
    assert await get_credits(cooperative) == (30, 30, 0, 0)
    adopter.writer.resolve(create_resolution(stream.job, Outcome.PASSED))
    await asyncio.sleep(3)
    assert await get_credits(cooperative) == (30, 0, 30, 0)


@simulate
async def test_check_of_another_member_does_not_hold_the_running_job_of_a_crashed_gateway(cooperative):
    """Such a check waits for as long as its gateway is down, if no member supplies an outer edge."""
    gateway, adopter = await start_gateways(cooperative)
    other_stream = Stream(gateway)
    other_stream.job = create_job("other member", 0, Disposition.REPLICA)
    await other_stream.commit_record(0, is_interim=True)
    await Stream(gateway).commit_record(30, is_interim=True)
    gateway.task.cancel()
    await add_later_jobs(adopter)
    assert await get_credits(cooperative) == (30, 30, 0, 0)
    await asyncio.sleep(2 * INTERIM_RECORD_TIMEOUT_S)
    assert adopter.writer.get_open_check(get_job_check_id(other_stream.job))
    assert await get_credits(cooperative) == (30, 0, 30, 0)


async def commit_provisionally(gateway):
    """Charge 100 for a job and a fee of 7. Return the request ID and `is_sent`."""
    record = RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), [create_job("member", 100)])
    record.fee, is_sent = 7, asyncio.get_running_loop().create_future()
    await gateway.writer.commit(record, await gateway.writer.reserve("requester", 107), is_sent)
    return record.request_id, is_sent


async def look_up_charge(cooperative, request_id):
    view = await cooperative.reader.get_request(request_id)
    return view.jobs[0].credit, view.fee, view.is_subsidized


@pytest.mark.parametrize("event", ["none", "fence", "later_jobs", "conviction", "close"])
@pytest.mark.parametrize("was_sent", [False, True])
def test_provisional_charge_stands_only_if_its_answer_was_sent(tmp_path, monkeypatch, was_sent, event):
    async def run_test(cooperative):
        gateway, other = await start_gateways(cooperative)
        request_id, is_sent = await commit_provisionally(gateway)
        assert await get_credits(cooperative) == (107, 100, 0, -7)
        if event == "fence":
            gateway.store.is_partitioned = True
            await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
            gateway.store.is_partitioned = False
        elif event == "later_jobs":
            await add_later_jobs(other)
            assert await get_credits(cooperative) == (107, 100, 0, -7)
        elif event == "conviction":
            await convict_member(cooperative)
        is_sent.set_result(was_sent)
        if event == "close":
            await gateway.writer.close()
        for delay_s in (2, 2 * ORPHAN_TIMEOUT_S):  # Before and after the record is archived.
            await asyncio.sleep(delay_s)
            assert await look_up_charge(cooperative, request_id) == (100 * was_sent, 7 * was_sent, False)
        paid_credit = 100 * (was_sent and event != "conviction")
        member_credits = (0, paid_credit) if event == "later_jobs" else (paid_credit, 0)
        assert await get_credits(cooperative) == (paid_credit + 7 * was_sent, *member_credits, -7 * was_sent)
        if event != "later_jobs":
            await convict_member(cooperative)
            assert await get_credits(cooperative) == (7 * was_sent, 0, 0, -7 * was_sent)

    run_simulation(run_test, tmp_path, monkeypatch)


@pytest.mark.parametrize("late_result", [None, False, True])
def test_treasury_pays_for_the_provisional_charge_of_a_lost_gateway(tmp_path, monkeypatch, late_result):
    async def run_test(cooperative):
        gateway, _ = await start_gateways(cooperative)
        request_id, is_sent = await commit_provisionally(gateway)
        gateway.store.is_partitioned = True
        await asyncio.sleep(ORPHAN_TIMEOUT_S + 5)
        if late_result is not None:
            is_sent.set_result(late_result)
            gateway.store.is_partitioned = False
            await asyncio.sleep(5)
        assert await get_credits(cooperative) == (0, 100, 0, 100)
        assert await look_up_charge(cooperative, request_id) == (100, 0, True)
        await convict_member(cooperative)
        assert await get_credits(cooperative) == (0, 0, 0, 0)

    run_simulation(run_test, tmp_path, monkeypatch)


@pytest.mark.parametrize("is_compacted", [False, True])
def test_subsidy_in_a_round_without_a_batch_keeps_the_payer_index_exact(tmp_path, monkeypatch, is_compacted):
    async def run_test(cooperative):
        if not is_compacted:
            monkeypatch.setattr(PayerIndex, "compact_next_partition", mock.AsyncMock())
        gateway, other = await start_gateways(cooperative)
        await commit_provisionally(gateway)
        gateway.task.cancel()
        await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
        await other.commit_request([create_job("member", 30)])
        await asyncio.sleep(2)
        index = PayerIndex(cooperative.store)
        for _ in range(layout.PARTITION_COUNT * is_compacted):
            await index.compact_next_partition()
        await asyncio.sleep(ORPHAN_TIMEOUT_S)
        assert await get_credits(cooperative) == (30, 130, 0, 100)
        await convict_member(cooperative)
        assert await get_credits(cooperative) == (0, 0, 0, 0)

    run_simulation(run_test, tmp_path, monkeypatch)


@pytest.mark.parametrize(("was_sent", "payer_id"), [(True, "requester"), (None, TREASURY_ACCOUNT_ID)])
def test_adopted_check_names_the_payer_that_a_dispute_would_refund(tmp_path, monkeypatch, was_sent, payer_id):
    async def run_test(cooperative):
        gateway, adopter = await start_gateways(cooperative)
        job, is_sent = create_job("member", 100, Disposition.REPLICA), asyncio.get_running_loop().create_future()
        record = RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), [job])
        await gateway.writer.commit(record, await gateway.writer.reserve("requester", 100), is_sent)
        is_sent.set_result(was_sent)
        await asyncio.sleep(1)
        gateway.task.cancel()
        await asyncio.sleep(ADOPTION_TIMEOUT_S + 3)
        assert [check.get_payer_id() for check in adopter.adopted_checks] == [payer_id]

    run_simulation(run_test, tmp_path, monkeypatch)


@simulate
async def test_open_check_of_a_reversed_job_has_no_credit_to_dispute(cooperative):
    gateway, _ = await start_gateways(cooperative)
    job, is_sent = create_job("member", 100, Disposition.REPLICA), asyncio.get_running_loop().create_future()
    record = RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), [job])
    await gateway.writer.commit(record, await gateway.writer.reserve("requester", 100), is_sent)
    is_sent.set_result(False)
    await asyncio.sleep(1)
    assert gateway.writer.get_open_check(get_job_check_id(job)).job.credit == 0


@simulate
async def test_lookup_shows_no_charge_whose_reversal_is_in_an_unreadable_segment(cooperative):
    gateway, _ = await start_gateways(cooperative)
    is_sent = asyncio.get_running_loop().create_future()
    record = RequestRecord(gateway.writer.create_request_id(), "requester", time.time(), [create_job("member", 100)])
    await gateway.writer.commit(record, await gateway.writer.reserve("requester", 100), is_sent)
    await asyncio.sleep(15)
    earlier_paths = {path for host in cooperative.hosts.values() for path in host.directory.glob("*")}
    assert any(bytes.fromhex(record.request_id) in path.read_bytes() for path in earlier_paths)
    is_sent.set_result(False)
    await asyncio.sleep(15)
    assert await cooperative.get_balance() == GRANTED_CREDIT
    for path in {path for host in cooperative.hosts.values() for path in host.directory.glob("*")} - earlier_paths:
        path.unlink()
    with pytest.raises(UnavailableError):
        await cooperative.reader.get_request(record.request_id)
