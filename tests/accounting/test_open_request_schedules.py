"""Streams and provisional charges under the random faults of `test_fault_schedules`."""

import asyncio
import collections
import contextlib
import time

import pytest
from msgspec.structs import replace

from shardex.errors import InsufficientCreditError, NotFoundError, UnavailableError
from shardex.ledger import accounts
from shardex.ledger.records import TREASURY_ACCOUNT_ID, RequestRecord
from tests.accounting.simulation import run_simulation
from tests.accounting.test_fault_schedules import FAULT_NAMES, MEMBER_IDS, SEED_COUNT, Scenario
from tests.ledger.builders import create_job


class OpenRequestScenario(Scenario):
    def __init__(self, cooperative):
        super().__init__(cooperative, FAULT_NAMES)
        self.were_sent = {}  # By request ID; None for a stream, or if its gateway never learnt it.
        self.request_tasks = set()

    async def run_request(self, gateway, account_id):
        """A request outlives its client, as in a gateway."""
        if account_id != TREASURY_ACCOUNT_ID:
            reservation = await gateway.writer.reserve(account_id, 40)
            self.request_tasks.add(asyncio.create_task(self.commit_records(gateway.writer, reservation)))

    async def commit_records(self, writer, reservation):
        generator, loop = self.generator, asyncio.get_running_loop()
        jobs = [create_job(member_id, 0) for member_id in generator.sample(MEMBER_IDS, 3)]
        record = RequestRecord(writer.create_request_id(), reservation.account_id, 0.0, jobs)
        self.were_sent[record.request_id] = None
        with contextlib.suppress(UnavailableError, InsufficientCreditError):
            if generator.random() < 0.5:
                jobs, is_sent = [replace(job, credit=10) for job in jobs], loop.create_future()
                await writer.commit(replace(record, jobs=jobs, fee=3, ended_at_s=time.time()), reservation, is_sent)
                await asyncio.sleep(generator.choice([0, 0, 3]))
                is_sent.set_result(generator.choice([True, True, False, None]))
                self.were_sent[record.request_id] = is_sent.result()
            else:
                await self.commit_stream(writer, record, reservation)
        writer.release(reservation)

    async def commit_stream(self, writer, record, reservation):
        for is_interim in (True, True, False):
            await asyncio.sleep(self.generator.choice([0.1, 1, 6]))
            jobs = [replace(job, credit=job.credit + 4, is_running=is_interim) for job in record.jobs]
            record = replace(record, jobs=jobs, ended_at_s=time.time(), is_interim=is_interim)
            revision = await writer.commit(record, reservation)
            jobs = [replace(job, prior_credit=job.credit, was_running=True) for job in jobs]
            for job in jobs[len(jobs) - record.subsidized_job_count :]:
                job.prior_subsidy += 4
            record = replace(record, jobs=jobs, prior_revision=revision)

    async def check_history(self):
        reader, member_credits = self.cooperative.reader, collections.Counter()
        max_spent_credits, counts = collections.Counter(), collections.Counter()
        for request_id, was_sent in self.were_sent.items():
            with contextlib.suppress(NotFoundError):
                view = await reader.get_request(request_id)
                for job in view.jobs:
                    member_credits[job.member_id, job.state] += job.credit
                credit = view.fee + sum(job.credit for job in view.jobs if job.state != "voided")
                max_spent_credits[view.account_id] += 0 if view.is_subsidized else credit
                assert was_sent is not False or view.is_subsidized or not credit
                counts[was_sent, view.is_subsidized] += 1
        for member_id, member in (await reader.list_members()).items():
            expected = member_credits[member_id, "pending"], member_credits[member_id, "settled"]
            assert (member.pending_credit, member.settled_credit) == expected
        for account_id, max_credit in max_spent_credits.items():
            balance = await reader.get_balance(account_id)
            spent_credit = balance.spent_credit - balance.refunded_credit
            assert spent_credit == max_credit
        assert min(counts[True, False], counts[False, False], counts[None, True]) >= 10, "too little traffic"
        await self.check_nothing_remains_open()


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
def test_balances_match_the_lookups_under_faults(tmp_path, monkeypatch, caplog, seed):
    caplog.set_level("ERROR")
    monkeypatch.setattr(accounts, "SETTLEMENT_JOB_COUNT", 20)
    run_simulation(lambda each: OpenRequestScenario(each).run_with_monitor(), tmp_path, monkeypatch, seed, 1200)
    assert "payer index" not in caplog.text
