"""The first member of a chain that shares its cores merges the streams into one batch."""

import asyncio

import pytest

from shardex.chain.layout import ROWS_PER_MEMORY_READ
from shardex.member.batcher import INITIAL_COST_PER_S
from shardex.member.lockstep import LockstepBatcher
from tests.member.test_batcher import BLOCK_COUNT, FakeMember, wait_for_jobs
from tests.virtual_time import run_in_virtual_time

PARAMETER_COUNT = 10_000_000
PASS_DURATION_S = ROWS_PER_MEMORY_READ * PARAMETER_COUNT / INITIAL_COST_PER_S


async def run_round(member, jobs):
    """Send the steps one at a time, and return the sizes of their passes."""
    member.passes.clear()
    for job in jobs:
        member.send_step(job)
        await asyncio.sleep(PASS_DURATION_S / 2)
    await wait_for_jobs(jobs)
    return list(map(len, member.passes))


async def start_streams(stream_count):
    member = FakeMember(PARAMETER_COUNT, 0, LockstepBatcher)
    await wait_for_jobs(jobs := [member.start_job(b"p") for _ in range(stream_count)])
    assert await run_round(member, jobs[-1:]) == [1]
    assert await run_round(member, jobs) == [stream_count]
    return member, jobs


@run_in_virtual_time
async def test_staggered_streams_stay_in_one_batch():
    member, jobs = await start_streams(10)
    assert await run_round(member, jobs[::-1]) == [10]


@run_in_virtual_time
async def test_stalled_stream_delays_the_others_only_once():
    member, (job, _) = await start_streams(2)
    for expected_pass_count in (2 * BLOCK_COUNT + 1, 1):
        started_at_s = member.get_time_s()
        await run_round(member, [job])
        assert job.finished_at_s - started_at_s == pytest.approx(expected_pass_count * PASS_DURATION_S, rel=0.1)


@run_in_virtual_time
async def test_ended_streams_are_neither_awaited_nor_computed():
    member, (job, held_job, awaited_job) = await start_streams(3)
    started_at_s = member.get_time_s()
    member.send_step(job)
    member.send_step(held_job)
    member.end_jobs([held_job, awaited_job])
    await wait_for_jobs([job])
    assert len(member.passes[-1]) == 1
    assert job.finished_at_s - started_at_s == pytest.approx(PASS_DURATION_S, rel=0.1)
