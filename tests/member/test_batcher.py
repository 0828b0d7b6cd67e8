"""How a member orders and divides its waiting steps. Blocks take virtual time in proportion to their cost."""

import asyncio
import random
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.chain.frames import HOP_COST
from shardex.chain.layout import ROWS_PER_MEMORY_READ
from shardex.chain.messages import Step
from shardex.member.batcher import INITIAL_COST_PER_S, MAX_BURST_TOKEN_COUNT, MAX_INLINE_COST, Batcher
from shardex.member.hop_meter import HopMeter
from shardex.member.job import Job, LoadedBlock
from tests.virtual_time import run_in_virtual_time

BLOCK_COUNT = 6
STEP_TOKEN_COUNT = 128
SMALL_PARAMETER_COUNT, LARGE_PARAMETER_COUNT = 200_000, 25_000_000


class FakeJob(Job):
    """A row is one byte, and the block copies it."""

    def __init__(self, member, prompt, timeout_s, interval_s):
        ticket = SimpleNamespace(
            ticket_id=b"",
            prompt_token_count=len(prompt),
            max_token_count=10**6,
            reserved_token_count=10**6,
            cached_token_count=0,
            sampling="sampling",
            first_token_timeout_s=timeout_s,
            batch_interval_s=interval_s,
            max_decode_wait_s=interval_s / BLOCK_COUNT,
        )
        super().__init__(ticket, b"", member.loaded, SimpleNamespace(send=lambda _: None), None)
        self.cache = object()
        self.output = b""
        self.is_idle = asyncio.Event()


class FakeMember:
    def __init__(self, parameter_count, block_index=1, batcher_type=Batcher):
        layout = SimpleNamespace(
            block_count=BLOCK_COUNT,
            has_experts=False,
            prefill_step_token_count=STEP_TOKEN_COUNT,
            parameter_counts=[parameter_count] * BLOCK_COUNT,
            row_sizes_bytes=[1] * BLOCK_COUNT,
            compute_step_cost=lambda _, __, token_count: token_count * parameter_count,
        )
        self.loaded = LoadedBlock(None, block_index, self, layout)
        self.meter = HopMeter()
        self.batcher = batcher_type(self, self.end_jobs, self.meter)
        self.passes = []
        self.loop = asyncio.get_running_loop()
        self.started_at_s = self.loop.time()

    def get_time_s(self):
        return self.loop.time() - self.started_at_s

    def run_steps(self, steps):
        self.passes.append(steps)
        row_count = max(ROWS_PER_MEMORY_READ, sum(len(step.payload) for step in steps))
        self.loop._selector.now_s += row_count * self.loaded.layout.parameter_counts[0] / INITIAL_COST_PER_S
        return [step.payload for step in steps]

    def forward_steps(self, jobs, outputs, _is_prefill):
        for job, output in zip(jobs, outputs, strict=True):
            job.computed_count += len(output)
            job.output += output
            if not job.pending_steps:
                job.finished_at_s = self.get_time_s()
                job.is_idle.set()

    def end_jobs(self, jobs):
        for job in jobs:
            job.cache = None
            job.pending_steps.clear()
            job.is_idle.set()
            self.batcher.remove_job(job)

    def start_job(self, prompt, timeout_s=2.0, interval_s=0.0):
        job = FakeJob(self, prompt, timeout_s, interval_s)
        for start in range(0, len(prompt), STEP_TOKEN_COUNT):
            self.send_step(job, prompt[start : start + STEP_TOKEN_COUNT])
        return job

    def send_step(self, job, payload=b"t"):
        job.accept_step(Step(b"", job.received_count, payload), is_admissible=True)
        job.is_idle.clear()
        self.batcher.add_jobs([job])


async def wait_for_jobs(jobs):
    for job in jobs:
        await job.is_idle.wait()


@pytest.mark.parametrize(
    ("parameter_count", "job_count", "expected_sizes"),
    [
        (SMALL_PARAMETER_COUNT, 36, [36]),
        (LARGE_PARAMETER_COUNT, 36, [6] * 6),
        (LARGE_PARAMETER_COUNT, 10, [3, 3, 3, 1]),
    ],
)
@run_in_virtual_time
async def test_decode_batch_of_a_large_block_is_its_share_of_the_streams(parameter_count, job_count, expected_sizes):
    member = FakeMember(parameter_count)
    await wait_for_jobs(jobs := [member.start_job(b"p") for _ in range(job_count)])
    member.passes.clear()
    for job in jobs:
        member.send_step(job)
    await wait_for_jobs(jobs)
    assert list(map(len, member.passes)) == expected_sizes


@run_in_virtual_time
async def test_prompts_with_equal_timeouts_finish_one_after_another():
    member = FakeMember(SMALL_PARAMETER_COUNT)
    jobs = [member.start_job(bytes(4000)) for _ in range(4)]
    for job in jobs:
        await wait_for_jobs([job])
        member.end_jobs([job])
    duration_s = jobs[-1].finished_at_s / 4
    assert [job.finished_at_s / duration_s for job in jobs] == pytest.approx([1, 2, 3, 4], abs=0.05)


@run_in_virtual_time
async def test_answer_that_takes_three_iterations_of_the_event_loop_waits_for_one_pass():
    member = FakeMember(SMALL_PARAMETER_COUNT)
    member.start_job(bytes(4000))
    while not member.passes:
        await asyncio.sleep(0)
    for _ in range(3):
        await asyncio.sleep(0)
    assert len(member.passes) == 1


@pytest.mark.parametrize("long_timeout_s", [60.0, 2.0], ids=["on time", "overdue"])
@run_in_virtual_time
async def test_short_prompt_overtakes_a_long_one(long_timeout_s):
    member = FakeMember(LARGE_PARAMETER_COUNT)
    long_job = member.start_job(bytes(8000), long_timeout_s)
    while member.get_time_s() < 4.5:
        await asyncio.sleep(0)
    await wait_for_jobs([short_job := member.start_job(bytes(24))])
    assert short_job.finished_at_s < 5 and long_job.pending_steps


@run_in_virtual_time
async def test_long_prompt_at_most_doubles_the_time_of_a_decode_step():
    member = FakeMember(LARGE_PARAMETER_COUNT)
    await wait_for_jobs([stream := member.start_job(b"p")])

    async def measure_step_s():
        arrived_at_s = member.get_time_s()
        await asyncio.sleep(0)  # The step arrives just after a prefill pass has started.
        member.send_step(stream)
        await wait_for_jobs([stream])
        return stream.finished_at_s - arrived_at_s

    idle_s = await measure_step_s()
    long_job, durations_s = member.start_job(bytes(1000), 60.0), []
    while long_job.pending_steps:
        durations_s.append(await measure_step_s())
        member.passes.clear()
    assert len(durations_s) > 20 and max(durations_s) <= 2.01 * idle_s


@pytest.mark.parametrize("token_count", [MAX_BURST_TOKEN_COUNT - 1, MAX_BURST_TOKEN_COUNT])
@run_in_virtual_time
async def test_short_prompt_is_sliced_only_beside_a_stream_of_an_earlier_burst(token_count):
    member = FakeMember(LARGE_PARAMETER_COUNT)
    await wait_for_jobs([stream := member.start_job(b"p")])
    for _ in range(token_count):
        member.send_step(stream)
        await wait_for_jobs([stream])
    member.passes.clear()
    await wait_for_jobs([member.start_job(bytes(60))])
    assert (len(member.passes) > 1) == (token_count == MAX_BURST_TOKEN_COUNT)


@run_in_virtual_time
async def test_member_without_a_core_keeps_its_slices_worth_their_hops():
    member = FakeMember(SMALL_PARAMETER_COUNT)
    await wait_for_jobs([member.start_job(b"s", interval_s=0.12)])
    run_steps = member.run_steps

    def run_steps_after_waiting(steps):
        member.loop._selector.now_s += 0.2
        return run_steps(steps)

    member.run_steps = run_steps_after_waiting
    await wait_for_jobs([member.start_job(bytes(60_000), interval_s=0.12)])

    costs = [len(step.payload) * SMALL_PARAMETER_COUNT for (step,) in member.passes[1:-1]]
    assert min(costs) >= 7 * HOP_COST


@run_in_virtual_time
async def test_long_pass_runs_in_a_thread():
    member = FakeMember(MAX_INLINE_COST)
    with mock.patch.object(member.loop, "run_in_executor", wraps=member.loop.run_in_executor) as run_in_executor:
        await wait_for_jobs([member.start_job(bytes(200))])
    assert run_in_executor.call_count == len(member.passes)


@run_in_virtual_time
async def test_failed_pass_ends_only_its_jobs():
    member = FakeMember(SMALL_PARAMETER_COUNT)
    with mock.patch.object(member, "run_steps", side_effect=MemoryError):
        await wait_for_jobs([failed_job := member.start_job(bytes(300))])
    await wait_for_jobs([job := member.start_job(b"p")])
    assert (failed_job.cache, job.output) == (None, b"p")


@pytest.mark.parametrize("parameter_count", [SMALL_PARAMETER_COUNT, LARGE_PARAMETER_COUNT], ids=["inline", "thread"])
@pytest.mark.parametrize("name", ["count_pending_prompt_rows", "take_prompt_step", "take_step", "record_pass"])
@run_in_virtual_time
async def test_exception_in_a_turn_ends_only_its_jobs(name, parameter_count):
    member = FakeMember(parameter_count)
    async with asyncio.timeout(30):
        await wait_for_jobs([stream := member.start_job(b"p"), failed_job := member.start_job(b"p")])
        if name == "take_step":
            member.send_step(failed_job)
        else:
            failed_job = member.start_job(bytes(300))
        with mock.patch.object(member.meter if name == "record_pass" else failed_job, name, side_effect=IndexError):
            await wait_for_jobs([failed_job])
        member.send_step(stream)
        await wait_for_jobs([stream, job := member.start_job(bytes(300))])
    assert (failed_job.cache, stream.output, job.output) == (None, b"pt", bytes(300))


@pytest.mark.parametrize("seed", range(10))
@run_in_virtual_time
async def test_every_row_is_computed_once_and_in_order(seed):
    generator = random.Random(seed)
    member = FakeMember(generator.choice([SMALL_PARAMETER_COUNT, LARGE_PARAMETER_COUNT]), generator.randrange(2))

    async def run_request():
        await asyncio.sleep(generator.random())
        expected = generator.randbytes(generator.randrange(1, 700))
        job = member.start_job(expected, generator.choice([0.0, 2.0, 9.0]), generator.choice([0.0, 0.06]))
        if generator.random() < 0.2:
            await asyncio.sleep(generator.random())
            member.end_jobs([job])
            return
        for _ in range(generator.randrange(20)):
            await wait_for_jobs([job])
            expected += (token := generator.randbytes(1))
            member.send_step(job, token)
        await wait_for_jobs([job])
        assert job.output == expected
        member.end_jobs([job])

    await asyncio.gather(*[run_request() for _ in range(20)])
