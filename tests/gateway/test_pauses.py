"""Admission after a pause of the gateway's process."""

import asyncio
import contextlib
import time
from unittest import mock

import pytest

from shardex.errors import OverloadedError
from shardex.gateway.load_limit import BURST_LEVEL
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.admission.control import INTERVAL_S, AdmissionControl
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.pauses import MAX_RECOVERY_S
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.model.job import Sampling
from tests.virtual_time import run_in_virtual_time

PAUSE_S = 25.0


@contextlib.asynccontextmanager
async def run_admission():
    """Yield it, and a function that advances the clock at once. `cpu_share` of that time is computation."""
    admission, loop, times_s = AdmissionControl(Deadlines()), asyncio.get_running_loop(), {"skipped": 0, "cpu": 0}

    def stall_loop(duration_s, cpu_share=0.0):
        times_s["skipped"] += duration_s
        times_s["cpu"] += duration_s * cpu_share

    with (
        mock.patch.object(time, "clock_gettime", lambda _: loop.time() + times_s["skipped"]),
        mock.patch.object(time, "process_time", lambda: times_s["cpu"]),
    ):
        task = asyncio.create_task(admission.run())
        await asyncio.sleep(1.5 * INTERVAL_S)
        yield admission, stall_loop
        task.cancel()


async def admit_request(admission, model, prompt_token_count=24):
    request = GenerationRequest(object(), "account", model.manifest, [1] * prompt_token_count, 2, Sampling())
    await admission.wait_for_admission(lambda: admission.admit_request(request, model))
    return request


async def count_refusals(admission, model, request_count, duration_s):
    """Offer a burst of requests that each take `duration_s`."""

    async def run_request():
        request = await admit_request(admission, model)
        await asyncio.sleep(duration_s)
        admission.release_request(request)

    results = await asyncio.gather(*(run_request() for _ in range(request_count)), return_exceptions=True)
    assert all(result is None or isinstance(result, OverloadedError) for result in results)
    return request_count - results.count(None)


@pytest.mark.parametrize(("cpu_share", "has_refusals"), [(0.0, False), (1.0, True)], ids=["paused", "busy"])
@run_in_virtual_time
async def test_backlog_waits_after_a_pause_but_not_after_computation(model, cpu_share, has_refusals):
    async with run_admission() as (admission, stall_loop):
        stall_loop(PAUSE_S, cpu_share)
        assert bool(await count_refusals(admission, model, 800, 0.2)) == has_refusals


@pytest.mark.parametrize(("pause_s", "expected_s"), [(0.5, 0.0), (2.0, 2.0), (PAUSE_S, MAX_RECOVERY_S)])
@run_in_virtual_time
async def test_lasting_overload_is_refused_when_the_recovery_ends(model, pause_s, expected_s):
    async with run_admission() as (admission, stall_loop):
        stall_loop(pause_s)
        started_at_s = asyncio.get_running_loop().time()
        with admission.suspend_admission(model.manifest.manifest_id):
            assert await count_refusals(admission, model, 10, 0.2) == 10
        assert asyncio.get_running_loop().time() - started_at_s == pytest.approx(expected_s, abs=INTERVAL_S)


@run_in_virtual_time
async def test_pause_is_not_the_delay_of_running_requests(model):
    async with run_admission() as (admission, stall_loop):
        members, sent_at_s = [MemberState(str(index)) for index in range(4)], time.clock_gettime(0)
        jobs = [admission.get_reservation(await admit_request(admission, model)) for _ in range(60)]
        for job in jobs:
            route = admission.planner.start_attempt(job, members, sent_at_s)
        admission.record_token(jobs[0], sent_at_s)
        stall_loop(PAUSE_S)
        await asyncio.sleep(INTERVAL_S * 2)
        assert route.pressure < 1 and admission.limit.max_level == BURST_LEVEL
        for job in jobs:
            admission.record_token(job, sent_at_s)
        await asyncio.sleep(INTERVAL_S)
        assert (route.pressure, admission.planner.mean_latency_s) == pytest.approx((0, 0), abs=0.001)
        assert route.predict_prompt_s(0.1) == pytest.approx(0.1, abs=0.01)
