"""Streams that reserve in steps, on members that cannot hold them all."""

import asyncio
import collections
import random
from unittest import mock

import pytest

from shardex.chain.layout import JobSize
from shardex.gateway.request import GenerationRequest, OversizedRequestError
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.growth import STEP_TOKEN_COUNT, Growth
from shardex.model.job import Sampling
from tests.virtual_time import run_in_virtual_time


class SimulatedAttempt:
    def __init__(self, model, members, position_count):
        self.model, self.members, self.committed_count = model, members, position_count
        self.ticket, self.ended = mock.Mock(prompt_token_count=1), asyncio.get_running_loop().create_future()

    def end(self, error):
        self.ended.set_result(error)

    async def extend_jobs(self, _):
        for member in self.members:
            assert member.load.memory_bytes <= member.max_job_size.memory_bytes


class Partition:
    """`position_limits` has, for each block, the positions that each of its holders can hold."""

    def __init__(self, model, position_limits, generator=None):
        self.model, self.generator, self.planner = model, generator or random.Random(0), Planner(Deadlines())
        self.loaders, self.manifest_id = collections.defaultdict(list), model.manifest.manifest_id
        for index, limits in enumerate(position_limits):
            for limit in limits:
                self.loaders[self.manifest_id, index].append(member := MemberState(f"{index}-{limit}"))
                member.max_job_size = JobSize(model.layout.compute_job_size(index, limit, 1).memory_bytes, 1 << 40)
        directory = mock.Mock(loaders=self.loaders, is_oversized=self.is_oversized)
        self.growth = Growth(mock.Mock(), directory, mock.Mock(find_oversized_check=lambda *_: None))

    def is_oversized(self, key, size):
        return not any(size.is_within(member.max_job_size) for member in self.loaders[key])

    async def run_stream(self, step_count, step_duration_s=1.0):
        """Return the number of its attempts."""
        loop, layout = asyncio.get_running_loop(), self.model.layout
        job = self.planner.create_reservation(self.manifest_id, layout, "account", 1, 0, 8000, loop.time())
        attempt, attempt_count = None, 0
        for position_count in range(STEP_TOKEN_COUNT, (step_count + 1) * STEP_TOKEN_COUNT, STEP_TOKEN_COUNT):
            if attempt:
                task = asyncio.create_task(self.growth.extend_attempt(attempt, job, position_count))
                await asyncio.wait([task, attempt.ended], return_when=asyncio.FIRST_COMPLETED)
                task.result() if task.done() else task.cancel()
            if attempt is None or attempt.ended.done():
                job.leave_route()
                job.resize(layout.list_job_sizes(position_count, 1))
                await self.growth.wait_for_room(self.manifest_id, job.sizes)
                holders = zip(self.loaders.values(), job.sizes, strict=True)
                members = [self.generator.choice([m for m in column if m.has_room(size)]) for column, size in holders]
                self.planner.start_attempt(job, members, loop.time())
                attempt, attempt_count = SimulatedAttempt(self.model, members, 0), attempt_count + 1
            await asyncio.sleep(step_duration_s)
            attempt.committed_count = position_count
        job.leave_route()
        return attempt_count


@pytest.mark.parametrize("seed", range(20))
@run_in_virtual_time
async def test_every_stream_completes_within_its_members_limits(model, seed):
    generator = random.Random(seed)
    limits = [[4096, *generator.choices([1024, 2048, 4096], k=generator.randrange(3))] for _ in range(4)]
    partition = Partition(model, limits, generator)
    streams = [partition.run_stream(generator.randint(1, 8), generator.uniform(0.1, 2)) for _ in range(12)]
    await asyncio.wait_for(asyncio.gather(*streams), 300)
    assert partition.growth.pause_count
    loads = [member.load for column in partition.loaders.values() for member in column]
    assert {(load.memory_bytes, load.spool_bytes, load.paused_count) for load in loads} == {(0, 0, 0)}


@run_in_virtual_time
async def test_stream_keeps_its_cache_while_a_neighbour_can_end(model):
    partition = Partition(model, [[1600]] * 4)
    assert await asyncio.gather(partition.run_stream(3), partition.run_stream(1, 100)) == [1, 1]
    assert (partition.growth.pause_count, partition.growth.preemption_count) == (1, 0)


@run_in_virtual_time
async def test_only_the_shorter_of_two_paused_streams_is_preempted(model):
    partition = Partition(model, [[1700]] * 4)
    assert await asyncio.gather(partition.run_stream(2, 5), partition.run_stream(3)) == [2, 1]


@pytest.mark.parametrize(
    ("cooperative_length", "is_buffered", "expected_count"), [(641, False, 640), (8192, False, 641), (8192, True, 640)]
)
async def test_stream_passes_its_schedulers_limit_only_if_another_has_a_higher_one(
    model, cooperative_length, is_buffered, expected_count
):
    growth = Partition(model, [[640]] * 4).growth
    growth._context_limits.get_context_length = lambda _, scheduler_id="": 641 if scheduler_id else cooperative_length
    request = GenerationRequest("request", "account", model.manifest, [1], 8000, Sampling())
    if is_buffered:
        with pytest.raises(OversizedRequestError):
            growth.plan_first_step(model, request, is_buffered)
    request.reserved_tokens = growth.plan_first_step(model, request, False)
    assert request.reserved_tokens == STEP_TOKEN_COUNT

    async def extend_reservation(token_count):
        request.reserved_tokens = token_count
        return True

    billing = mock.Mock(extend_reservation=extend_reservation)
    for _ in range(2):
        await growth.reserve_step(model, request, billing, is_buffered)
    assert request.reserved_tokens == expected_count
