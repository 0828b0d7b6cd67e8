"""Streams beside long prompts on a chain of batchers, which run in parallel in virtual time at SmolLM2-135M's costs."""

import asyncio
import itertools

import numpy as np
import pytest

from shardex.chain.layout import ROWS_PER_MEMORY_READ
from shardex.member import batcher
from tests.member.test_batcher import STEP_TOKEN_COUNT, FakeJob, FakeMember
from tests.virtual_time import run_in_virtual_time

BLOCK_COUNT = 4
PARAMETER_COUNT, ATTENTION_COUNT = 28_000_000, 4 * 9216
COST_PER_S = 7e10
IDLE_GAP_S = BLOCK_COUNT * ROWS_PER_MEMORY_READ * PARAMETER_COUNT / COST_PER_S
LONG_TOKEN_COUNT = 2000  # With ATTENTION_COUNT, its last position costs as much as position 8,000.
IDLE_PROMPT_DURATION_S = LONG_TOKEN_COUNT * (PARAMETER_COUNT + LONG_TOKEN_COUNT / 2 * ATTENTION_COUNT) / COST_PER_S
ALONE_DURATION_S = 2.0


def compute_step_cost(_, position, token_count):
    return token_count * PARAMETER_COUNT + max(token_count, ROWS_PER_MEMORY_READ) * position * ATTENTION_COUNT


@pytest.fixture(autouse=True)
def compute_passes_in_parallel(monkeypatch):
    async def compute_pass(_, current_pass):
        row_counts = [len(step.payload) for step in current_pass.steps]
        positions = [job.computed_count for job in current_pass.jobs]
        cost = sum(map(compute_step_cost, itertools.repeat(0), positions, row_counts))
        duration_s = (cost + max(0, ROWS_PER_MEMORY_READ - sum(row_counts)) * PARAMETER_COUNT) / COST_PER_S
        outputs, now_s = [step.payload for step in current_pass.steps], asyncio.get_running_loop().time()
        return await asyncio.sleep(duration_s, batcher.PassResult(outputs, now_s, duration_s, lambda: duration_s))

    monkeypatch.setattr(batcher, "MAX_INLINE_COST", 1)
    monkeypatch.setattr(asyncio, "to_thread", compute_pass)


class ChainMember(FakeMember):
    def __init__(self, block_index):
        super().__init__(PARAMETER_COUNT, block_index)
        self.loaded.layout.block_count, self.loaded.layout.compute_step_cost = BLOCK_COUNT, compute_step_cost

    def forward_steps(self, jobs, outputs, is_prefill):
        super().forward_steps(jobs, outputs, is_prefill)
        for job, output in zip(jobs, outputs, strict=True):
            if job.next_job:
                job.next_job.block.send_step(job.next_job, output)


async def run_request(members, prompt_token_count, token_count, timeout_s, measured_gap_s):
    """Return the gaps between the tokens."""
    jobs, times_s = [FakeJob(member, bytes(prompt_token_count), timeout_s, 0.0) for member in members], []
    for job, next_job in itertools.zip_longest(jobs, jobs[1:]):
        job.next_job, job.ticket.max_decode_wait_s = next_job, measured_gap_s / BLOCK_COUNT
    for position_count in range(prompt_token_count, prompt_token_count + token_count):
        while missing_count := position_count - jobs[0].received_count:
            members[0].send_step(jobs[0], bytes(min(missing_count, STEP_TOKEN_COUNT)))
        while jobs[-1].computed_count < position_count:
            jobs[-1].is_idle.clear()
            await jobs[-1].is_idle.wait()
        times_s.append(members[0].get_time_s())
    for job in jobs:
        job.block.end_jobs([job])
    return np.diff(times_s)


@pytest.mark.parametrize("stream_count", [1, 3, 8])
@run_in_virtual_time
async def test_long_prompt_at_most_doubles_the_token_gap(stream_count):
    members = [ChainMember(index) for index in range(BLOCK_COUNT)]

    async def repeat_requests(index, completion):
        """Like a gateway, state the last request's time per token in the next ticket."""
        gaps_s = [[IDLE_GAP_S]]
        while not completion.done():
            await asyncio.sleep(0.05 + 0.01 * index)
            gaps_s.append(await run_request(members, 24, 24, 2.0, min(gaps_s[-1])))
        return np.concatenate(gaps_s[1:])

    async def measure_p99_gap_s(coroutine):
        completion = asyncio.create_task(coroutine)
        gaps_s = await asyncio.gather(*(repeat_requests(index, completion) for index in range(stream_count)))
        return np.percentile(np.concatenate(gaps_s), 99)

    alone_s = await measure_p99_gap_s(asyncio.sleep(ALONE_DURATION_S))
    beside_s = await measure_p99_gap_s(run_request(members, LONG_TOKEN_COUNT, 1, 100.0, IDLE_GAP_S))
    assert beside_s < 2 * alone_s
    assert members[0].get_time_s() < ALONE_DURATION_S + 6 * IDLE_PROMPT_DURATION_S  # The prompt does not starve.


@run_in_virtual_time
async def test_stalled_stream_does_not_stop_a_prompt():
    member = FakeMember(PARAMETER_COUNT)
    for prompt in (b"p", bytes(STEP_TOKEN_COUNT)):
        job = FakeJob(member, prompt, 2.0, 0.0)
        job.ticket.max_decode_wait_s = 0.002
        member.send_step(job, prompt)
        await job.is_idle.wait()
    assert member.get_time_s() < 0.15
