"""The credit that a dispute would hold, for checks that stay open under the random faults of `test_fault_schedules`."""

import asyncio
import contextlib
import time

import pytest
from msgspec.structs import replace

from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state
from shardex.errors import InsufficientCreditError, UnavailableError
from shardex.ledger.accounts import DisputedJob
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, Outcome, RequestRecord
from tests.accounting.simulation import run_simulation
from tests.accounting.test_fault_schedules import MEMBER_IDS, SEED_COUNT
from tests.accounting.test_open_request_schedules import OpenRequestScenario
from tests.ledger.builders import create_chain_jobs, create_resolution

FENCE_DURATION_S = 12


class AdoptedTicketScenario(OpenRequestScenario):
    def __init__(self, cooperative):
        super().__init__(cooperative)
        self.faults += 3 * [self.fence_gateway]
        self.request_ids = {}  # By ticket ID.

    async def fence_gateway(self, duration_s):
        store = self.generator.choice(self.gateways).store
        store.is_partitioned = True
        await asyncio.sleep(FENCE_DURATION_S)
        store.is_partitioned = False
        await asyncio.sleep(duration_s)

    async def run_checks(self):
        """No check ends before `check_history`."""
        await asyncio.Event().wait()

    async def commit_records(self, writer, reservation):
        generator = self.generator
        jobs = create_chain_jobs(dict.fromkeys(generator.sample(MEMBER_IDS, 2), 0))
        record = RequestRecord(writer.create_request_id(), reservation.account_id, 0.0, jobs)
        self.request_ids[jobs[0].signed_receipt.receipt.ticket_id] = record.request_id
        is_sent = asyncio.get_running_loop().create_future() if generator.random() < 0.3 else None
        with contextlib.suppress(UnavailableError, InsufficientCreditError):
            for is_interim in (True, True, False):
                await asyncio.sleep(generator.choice([0.1, 1, 6]))
                added_credit = 0 if is_sent and is_interim else 4
                jobs = [replace(job, credit=job.credit + added_credit, is_running=is_interim) for job in record.jobs]
                is_drawn = generator.random() < (0.3 if is_interim else 0.03)
                jobs[0].disposition = Disposition.REPLICA if is_drawn else Disposition.UNDRAWN
                record = replace(record, jobs=jobs, ended_at_s=time.time(), is_interim=is_interim)
                revision = await writer.commit(record, reservation, None if is_interim else is_sent)
                jobs = [replace(job, prior_credit=job.credit, was_running=True) for job in jobs]
                record = replace(record, jobs=jobs, prior_revision=revision, loan_credit=0)
            if is_sent:
                await asyncio.sleep(generator.choice([0, 3]))
                is_sent.set_result(generator.choice([True, False, None]))
        writer.release(reservation)

    async def read_adopted_tickets(self):
        return decode_state(await self.cooperative.store.read(*CHECKPOINT_SELECTORS)).adopted_tickets

    async def check_history(self):
        tickets, stale_count = await self.read_adopted_tickets(), 0
        for writer in [gateway.writer for gateway in self.gateways]:
            for (ticket_id, *_), (_, check) in list(writer._appender.open_checks.entries.items()):
                owners_job = DisputedJob(check.job.credit, check.get_payer_id(), check.record_revision)
                job = tickets.select_latest_job(ticket_id.hex(), owners_job)
                view = await self.cooperative.reader.get_request(self.request_ids[ticket_id])
                expected_payer_id = TREASURY_ACCOUNT_ID if view.is_subsidized else view.account_id
                assert (job.credit, job.payer_id) == (view.jobs[0].credit, expected_payer_id)
                stale_count += job.credit != owners_job.credit
                writer.resolve(create_resolution(check.job, Outcome.PASSED))
        assert stale_count >= 3, "too few checks were adopted before their last record"
        await asyncio.sleep(60)
        assert (await self.read_adopted_tickets()).entries == {}
        await self.check_nothing_remains_open()


@pytest.mark.parametrize("seed", range(SEED_COUNT // 2))
def test_open_checks_have_the_credit_and_payer_of_their_latest_record(tmp_path, monkeypatch, caplog, seed):
    caplog.set_level("ERROR")
    run_simulation(lambda each: AdoptedTicketScenario(each).run_with_monitor(), tmp_path, monkeypatch, seed, 1200)
