"""Seeded schedules of moves, crashes, draws and closes. The jobs past each open check are counted at all gateways."""

import asyncio
import random

import pytest

from shardex.audit import lag
from tests.gateway.audit_harness import simulate

MAX_JOB_COUNT = 50  # It replaces MAX_LAG_JOB_COUNT, so that short schedules fill the window.
STEP_COUNT = 25


class Schedule:
    def __init__(self, harness, seed, uses_reserve=False):
        self.uses_reserve = uses_reserve
        self.harness, self.generator = harness, random.Random(seed)
        self.job_count = 0
        self.drawn_job_counts = {}  # Of each check without a verdict, by ticket ID.
        self.lags, self.streams = [], []
        harness.judges.judge_job = self.judge_job

    async def judge_job(self, model, evidence, *arguments):
        self.harness.verdict_delay_s = self.generator.choice([0.1, 5, 20])
        verdict = await self.harness._judge_job(model, evidence, *arguments)
        drawn_job_count = self.drawn_job_counts.pop(evidence.signed_receipt.receipt.ticket_id, self.job_count)
        self.lags.append(self.job_count - drawn_job_count)
        return verdict

    def get_scheduler(self):
        gateway = self.harness.gateways[self.harness.scheduler_ids["b"]]
        is_ready = gateway.task and not gateway.task.done() and gateway.auditor._claims.is_owned(gateway.members[1])
        return gateway if is_ready and not gateway.list_paused_ids() else None

    async def run_jobs(self):
        while True:
            await asyncio.sleep(0.02)
            if gateway := self.get_scheduler():
                self.job_count += 1
                gateway.members[1].lag.start_job()
                gateway.members[1].lag.end_job(None, 10)
            for each in self.harness.gateways.values() if self.uses_reserve else ():
                each.auditor._claims.reserves.request_grant(each.members[1])

    async def end_stream(self, gateway, request):
        if gateway.task.done():
            frontend = self.generator.choice(list(self.harness.gateways.values()))
            await request.close_stream(frontend, 30, 25, "b")
            self.drawn_job_counts[request.ticket.ticket_id] = self.job_count
        else:
            self.drawn_job_counts[request.ticket.ticket_id] = self.job_count
            await request.commit_record(10, "b")

    async def run(self):
        harness, generator = self.harness, self.generator
        for gateway_id in ("second", "third"):
            await harness.start_gateway(gateway_id)
        load = asyncio.create_task(self.run_jobs())
        for _ in range(STEP_COUNT):
            await asyncio.sleep(generator.choice([0.05, 0.3, 1, 3]))
            if (scheduler := self.get_scheduler()) and len(self.streams) < 3:
                self.streams.append((scheduler, await scheduler.open_request()))
            gateway, value = generator.choice(list(harness.gateways.values())), generator.random()
            if value < 0.5:
                await harness.move_members(gateway)
            elif value < 0.6:
                gateway.kill()
                await asyncio.sleep(generator.choice([0.1, 2, 6]))
                await harness.start_gateway(gateway.gateway_id)
            elif self.streams:
                await self.end_stream(*self.streams.pop(generator.randrange(len(self.streams))))
        await asyncio.sleep(25)
        load.cancel()


@pytest.mark.parametrize("seed", [16, 17, 32, 59, 111, 133, 181, 304, 325, 342])  # Each has exposed a defect.
@pytest.mark.parametrize("uses_reserve", [False, True])
def test_no_schedule_exceeds_the_window(model, tmp_path, monkeypatch, caplog, seed, uses_reserve):
    monkeypatch.setattr(lag, "MAX_LAG_JOB_COUNT", MAX_JOB_COUNT)

    async def run_schedule(harness, _):
        await (schedule := Schedule(harness, seed, uses_reserve)).run()
        assert 0 < max(schedule.lags) <= MAX_JOB_COUNT

    simulate(run_schedule)(model, tmp_path, monkeypatch, caplog)
