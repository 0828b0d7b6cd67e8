"""The first member of a chain that shares its cores merges the streams into one or two batches."""

import asyncio

import pytest
from msgspec import UNSET

from shardex.chain.layout import ROWS_PER_MEMORY_READ
from shardex.cluster.limits import compute_member_limits
from shardex.manifest.schema import Architecture, BlockEntry, FileEntry, Manifest, NumericContract, Shard
from shardex.member.batcher import INITIAL_COST_PER_S
from shardex.member.lockstep import LockstepBatcher
from shardex.model.kernels.thread_limit import ThreadLimit
from tests.member.test_batcher import BLOCK_COUNT, FakeMember, wait_for_jobs
from tests.virtual_time import run_in_virtual_time

PARAMETER_COUNT = 10_000_000
PASS_DURATION_S = ROWS_PER_MEMORY_READ * PARAMETER_COUNT / INITIAL_COST_PER_S


@pytest.fixture(autouse=True)
def restore_core_share(monkeypatch):
    monkeypatch.setattr(ThreadLimit, "core_share", 1.0)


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
    return member, jobs


@pytest.mark.parametrize("expected_sizes", [[10], [9, 9]])
@run_in_virtual_time
async def test_staggered_streams_fill_batches_that_divide_the_cores(expected_sizes):
    member, jobs = await start_streams(sum(expected_sizes))
    assert await run_round(member, jobs[::-1]) == expected_sizes
    assert ThreadLimit.core_share == 1 / len(expected_sizes)


@run_in_virtual_time
async def test_short_prompts_join_a_batch_whole_and_in_limited_number():
    member, (stream,) = await start_streams(1)
    member.passes.clear()
    jobs = [member.start_job(bytes(30)) for _ in range(3)]
    member.send_step(stream)
    await wait_for_jobs(jobs)
    assert [[len(step.payload) for step in steps] for steps in member.passes] == [[30, 30, 1], [30]]


@run_in_virtual_time
async def test_no_step_is_held_beside_a_long_prompt():
    member, (job, _) = await start_streams(2)
    member.passes.clear()
    member.start_job(bytes(1000))
    member.send_step(job)
    await wait_for_jobs([job])
    assert [step.payload for step in member.passes[0]] == [b"t"]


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


@pytest.mark.parametrize(
    ("core_count", "max_cores", "block_size_bytes", "quantization", "expected"),
    [
        (6, None, 64 << 20, UNSET, True),
        (6, 1, 64 << 20, UNSET, False),
        (32, None, 64 << 20, UNSET, False),
        (6, None, 8 << 20, UNSET, False),
        (6, None, 64 << 20, "q4", False),
    ],
)
def test_local_default(monkeypatch, core_count, max_cores, block_size_bytes, quantization, expected):
    monkeypatch.setattr("shardex.cluster.limits.measure_core_count", lambda: core_count)
    blocks = tuple(BlockEntry(index, index + 1, FileEntry("", (Shard("", block_size_bytes),))) for index in range(4))
    architecture = Architecture(576, 1536, 4, 9, 3, 64, 1024, 512, 1e-5, 1e4)
    manifest = Manifest(1, "model", "", architecture, NumericContract(quantization=quantization), blocks, (), (), 1)
    assert compute_member_limits(4, [manifest], max_cores)["lockstep_batches"] is expected
