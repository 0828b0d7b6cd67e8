"""Streams whose front ends close them, under the random faults of `test_fault_schedules`.

A scheduler may lose its front end and keep running, so its records race with the closes.
"""

import asyncio
import collections
import contextlib
import dataclasses
import os
import time
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.accounting import closes, layout, writer
from shardex.accounting.history import History
from shardex.accounting.operations import grant_credit
from shardex.accounting.seals import SealedRequestError
from shardex.errors import NotFoundError, UnavailableError
from shardex.ledger import accounts
from shardex.ledger.closing import DeliveredAttempt, create_close
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, JobRecord, Outcome, RequestRecord
from tests.accounting.simulation import StoreClient, run_simulation, simulate
from tests.accounting.test_fault_schedules import FAULT_NAMES, MEMBER_IDS, SEED_COUNT, Scenario
from tests.ledger.builders import create_job, create_resolution

MAX_TOKEN_COUNT = 13
FEE = 1


@dataclasses.dataclass
class Stream:
    request_id: str
    account_id: str
    jobs: list
    committed_count: int = 0
    received_count: int = 0
    delivered_count: int = 0
    acknowledged_count: int = 0
    is_connected: bool = True
    must_be_paid: bool = False  # Its scheduler has confirmed the record, or its front end has finished the close.
    close_count: int = 0

    def list_receipts(self, token_count):
        return [replace(job.signed_receipt.receipt, token_count=token_count) for job in self.jobs]


class CloseScenario(Scenario):
    def __init__(self, cooperative, fault_names):
        super().__init__(cooperative, fault_names)
        self.streams = []
        self.tasks = set()
        self.closes = {}  # By gateway.

    def start_task(self, gateway, coroutine):
        """The task ends with the gateway's process."""
        self.tasks.add(task := asyncio.create_task(coroutine))
        gateway.task.add_done_callback(lambda _: task.cancel())
        return task

    def get_closes(self, gateway):
        if gateway not in self.closes:
            history = History(gateway.store, self.cooperative.create_archive_client())
            self.closes[gateway] = closes.Closes(gateway.store, gateway.writer, history)
            self.start_task(gateway, self.closes[gateway].run())
        return self.closes[gateway]

    def draw_jobs(self, receipts):
        return [Disposition.REPLICA if self.generator.random() < 0.2 else Disposition.UNDRAWN for _ in receipts]

    async def run_request(self, scheduler, account_id):
        frontend = self.generator.choice([each for each in self.gateways if each is not scheduler])
        if account_id == TREASURY_ACCOUNT_ID or scheduler.task.done() or frontend.task.done():
            return
        reservation = await scheduler.writer.reserve(account_id, 3 * MAX_TOKEN_COUNT + FEE)
        ticket_id, member_ids = os.urandom(16), self.generator.sample(MEMBER_IDS, 3)
        jobs = [create_job(each, block_index=index, ticket_id=ticket_id) for index, each in enumerate(member_ids)]
        self.streams.append(stream := Stream(scheduler.writer.create_request_id(), account_id, jobs))
        self.start_task(scheduler, self.run_scheduler(scheduler, stream, reservation))
        self.start_task(frontend, self.run_frontend(frontend, stream, scheduler))

    async def run_scheduler(self, gateway, stream, reservation):
        previous, revision = None, 0
        with contextlib.suppress(UnavailableError):
            for is_interim in (True, True, False):
                await asyncio.sleep(self.generator.choice([0.1, 1, 3, 9]))
                self.send_tokens(stream)
                if stream.is_connected and not is_interim:
                    stream.acknowledged_count = stream.delivered_count = stream.received_count
                receipts = stream.list_receipts(stream.committed_count)
                jobs = [
                    JobRecord(replace(job.signed_receipt, receipt=receipt), stream.acknowledged_count, disposition)
                    for job, receipt, disposition in zip(stream.jobs, receipts, self.draw_jobs(receipts), strict=True)
                ]
                for job in jobs:
                    job.is_running, job.was_running = is_interim, bool(previous)
                    job.prior_credit = previous.jobs[0].credit if previous else None
                record = RequestRecord(stream.request_id, stream.account_id, time.time(), jobs, is_interim=is_interim)
                record.prior_revision, record.fee = revision, 0 if is_interim else FEE
                revision, previous = await gateway.writer.commit(record, reservation), record
                if is_interim:
                    self.send_tokens(stream)
            gateway.open_jobs.extend(job for job in jobs if job.disposition.opens_check)
            stream.must_be_paid |= stream.is_connected
        gateway.writer.release(reservation)

    def send_tokens(self, stream):
        """Each count may lag the one before it."""
        randint = self.generator.randint
        stream.committed_count += randint(1, 2)
        if stream.is_connected:
            stream.received_count = randint(stream.received_count, stream.committed_count)
            stream.delivered_count = randint(stream.delivered_count, stream.received_count)
            stream.acknowledged_count = randint(stream.acknowledged_count, stream.delivered_count)

    async def run_frontend(self, gateway, stream, scheduler):
        deadline_s = time.time() + self.generator.choice([2, 6, 25])  # Then the connection fails.
        while not (stream.must_be_paid or scheduler.task.done()) and time.time() < deadline_s:
            await asyncio.sleep(0.2)
        stream.is_connected = False
        if stream.must_be_paid or not stream.delivered_count:
            return
        await asyncio.sleep(self.generator.choice([0, 0, 0, 10]))
        close = self.get_closes(gateway).create_close(stream.request_id, scheduler.writer.process_id)
        partial_count = self.generator.randint(0, stream.delivered_count)
        for last_credit in self.generator.choice([[], [partial_count], [stream.delivered_count]]):
            await self.write_close(gateway, stream, close, last_credit)
        await self.write_close(gateway, stream, close, stream.delivered_count)
        assert time.clock_gettime(0) < close.expiry_s
        stream.must_be_paid = True

    async def write_close(self, gateway, stream, close, last_credit):
        credits = [stream.delivered_count, stream.delivered_count, last_credit]
        attempts = [DeliveredAttempt(stream.list_receipts(stream.received_count), credits)]

        async def create_record(previous):
            return create_close(stream.request_id, stream.account_id, previous, attempts, self.draw_jobs, time.time())

        stream.close_count += await self.get_closes(gateway).write_close(close, create_record) is not None

    def has_enough_traffic(self):
        close_counts = collections.Counter(stream.close_count for stream in self.streams if stream.must_be_paid)
        return min(close_counts[count] for count in (0, 1, 2)) >= 10

    async def check_history(self):
        await asyncio.sleep(60)
        for gateway in self.gateways:
            self.resolve_checks(gateway)
        await asyncio.sleep(60)
        for task in self.tasks:
            assert not task.done() or task.cancelled() or not task.exception(), task.exception()
        reader, history = self.cooperative.reader, self.cooperative.reader._history
        member_credits, spent_credits = collections.Counter(), collections.Counter()
        job_count = 0
        for stream in self.streams:
            try:
                view, logged = (
                    await reader.get_request(stream.request_id),
                    await history.find_request(stream.request_id),
                )
            except NotFoundError:
                assert not stream.must_be_paid, "a delivered position is unpaid"
                continue
            job_count += len(view.jobs)
            spent_credits[stream.account_id] += view.fee
            for job, recorded in zip(view.jobs, logged.record.jobs, strict=True):
                assert job.credit <= stream.delivered_count, "an undelivered position is paid"
                assert job.credit <= recorded.signed_receipt.receipt.token_count, "no draw covers a paid position"
                is_exact = job.credit == stream.delivered_count and not view.is_interim
                assert is_exact or not stream.must_be_paid, "a delivered position is unpaid"
                member_credits[job.member_id, job.state] += job.credit
                spent_credits[stream.account_id] += job.credit * (job.state != "voided")
        for member_id, member in (await reader.list_members()).items():
            expected = member_credits[member_id, "pending"], member_credits[member_id, "settled"]
            assert (member.pending_credit, member.settled_credit) == expected, "a position is paid twice"
        for account_id, credit in spent_credits.items():
            balance = await reader.get_balance(account_id)
            assert balance.spent_credit - balance.refunded_credit == credit, "a position is paid twice"
        assert (await reader.get_audit_totals()).job_count == job_count
        assert self.has_enough_traffic(), "too little traffic"
        await self.check_nothing_remains_open()

    def resolve_checks(self, gateway):
        for job in gateway.open_jobs:
            gateway.writer.resolve(create_resolution(job, Outcome.PASSED))


@pytest.fixture
def run_scenario(tmp_path, monkeypatch, caplog):
    caplog.set_level("ERROR")
    monkeypatch.setattr(accounts, "SETTLEMENT_JOB_COUNT", 20)

    def run_seed(seed, fault_names=FAULT_NAMES):
        run_simulation(
            lambda each: CloseScenario(each, fault_names).run_with_monitor(), tmp_path, monkeypatch, seed, 1200
        )
        assert "payer index" not in caplog.text

    return run_seed


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
def test_each_delivered_position_is_paid_once_under_faults(run_scenario, seed):
    run_scenario(seed)


def test_checker_detects_a_woken_writer_that_ignores_seals(run_scenario, monkeypatch):
    monkeypatch.setattr(writer.LedgerWriter, "_may_be_sealed", lambda *_: False)
    with pytest.raises(AssertionError, match="paid twice"):
        run_scenario(0, ["pause_node"])


def test_checker_detects_a_seal_that_ignores_a_new_claim(run_scenario, monkeypatch):
    transact = StoreClient.transact

    async def transact_late(client, conditions, puts, deletes=()):
        if any(key.startswith(layout.SEAL_PREFIX) for key in puts):
            await asyncio.sleep(3)
            del conditions[layout.FENCE_KEY]
        return await transact(client, conditions, puts, deletes)

    monkeypatch.setattr(StoreClient, "transact", transact_late)
    with pytest.raises(AssertionError, match="paid twice"):
        run_scenario(0, ["pause_node"])


async def close_request(cooperative, scheduler, frontend):
    """Pause `scheduler` with a queued record of 7 credit, and close that request with 9. Return its commit."""
    await grant_credit(cooperative.store, "requester", 100)
    request_id, job = scheduler.writer.create_request_id(), create_job("member", 7)
    reservation = await scheduler.writer.reserve("requester", 10)
    scheduler.store.is_partitioned = True
    record = RequestRecord(request_id, "requester", time.time(), [job])
    commit = asyncio.create_task(scheduler.writer.commit(record, reservation))
    closer = closes.Closes(
        frontend.store, frontend.writer, History(frontend.store, cooperative.create_archive_client())
    )
    attempts, sealer = [DeliveredAttempt([job.signed_receipt.receipt], [9])], asyncio.create_task(closer.run())

    async def create_record(previous):
        return create_close(request_id, "requester", previous, attempts, lambda _: [job.disposition], time.time())

    assert await closer.write_close(closer.create_close(request_id, scheduler.writer.process_id), create_record)
    sealer.cancel()
    return commit


@simulate
async def test_writer_that_wakes_after_its_seals_expired_writes_no_earlier_request(cooperative):
    scheduler, frontend = await cooperative.start_gateway("scheduler"), await cooperative.start_gateway("frontend")
    cooperative.start_coordinator(retention_s=60)
    commit = await close_request(cooperative, scheduler, frontend)
    assert cooperative.memory.count_keys(layout.SEAL_PREFIX) == 1
    await asyncio.sleep(120)
    assert cooperative.memory.count_keys(layout.SEAL_PREFIX) == 0
    scheduler.store.is_partitioned = False
    with pytest.raises(SealedRequestError):
        await commit
    await scheduler.commit_request([create_job("member", 1)])
    assert await cooperative.get_balance() == 100 - 9 - 1


@pytest.mark.parametrize(
    ("is_connected", "lookup_s", "duration_s", "expected_counts", "latency_s"),
    [
        pytest.param(True, 0.01, 40, [0], 0, id="confirmation is awaited"),
        pytest.param(True, 0.01, 55, range(100, 200), 0, id="confirmation is lost"),
        pytest.param(False, 0.01, 6, [100], 0, id="fast store"),
        pytest.param(False, 1.0, 40, range(2, 6), 0, id="slow store"),
        pytest.param(False, 1.0, 70, range(100, 110), 0, id="slow store for a minute"),
        pytest.param(False, 0.4, 20, range(100, 400), 0.04, id="distant store"),
    ],
)
def test_closes_of_a_running_scheduler_search_its_log_only_as_far_as_the_store_has_room(
    tmp_path, monkeypatch, is_connected, lookup_s, duration_s, expected_counts, latency_s
):
    request_ids = []

    async def find_unclosed_request(request_id):
        request_ids.append(request_id)
        await asyncio.sleep(lookup_s)

    async def run_closes(cooperative):
        scheduler, frontend = await cooperative.start_gateway("scheduler"), await cooperative.start_gateway("frontend")
        await grant_credit(cooperative.store, "requester", 1000)
        await scheduler.commit_request([create_job("member", 1)])
        if latency_s:
            frontend.store.latency_range_s = latency_s, latency_s
        history = mock.Mock(find_unclosed_request=find_unclosed_request)
        closer = closes.Closes(frontend.store, frontend.writer, history)
        tasks, process_id = [asyncio.create_task(closer.run())], scheduler.writer.process_id
        for _ in range(100):
            close = closer.create_close(scheduler.writer.create_request_id(), process_id, is_connected=is_connected)
            tasks.append(asyncio.create_task(closer.write_close(close, mock.AsyncMock())))
        for _ in range(duration_s):
            await asyncio.sleep(1)
            await scheduler.commit_request([create_job("member", 1)])
        assert not any(task.done() for task in tasks)
        for task in tasks:
            task.cancel()

    run_simulation(run_closes, tmp_path, monkeypatch, 0, 1200)
    assert len(request_ids) in expected_counts
