"""Streams that reserve in steps, on members that cannot hold them all."""

import asyncio
import collections
import random
from unittest import mock

import pytest

from shardex.chain.layout import JobSize
from shardex.errors import UnavailableError
from shardex.gateway.request import GenerationRequest, OversizedRequestError
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.running.growth import MAX_ABSENCE_WAIT_S, STEP_TOKEN_COUNT, Growth
from shardex.model.job import Sampling
from tests.virtual_time import run_in_virtual_time


def create_billing(request):
    async def extend_reservation(token_count):
        request.reserved_tokens = token_count
        return True

    return mock.Mock(extend_reservation=extend_reservation)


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
        self.absent_members = collections.defaultdict(list)
        self.replicas = mock.Mock(find_oversized_check=lambda *_: None)
        self.job = mock.Mock(route=None)
        directory = mock.Mock(loaders=self.loaders, is_oversized=self.is_oversized)
        self.growth = Growth(mock.Mock(), directory, self.replicas, mock.Mock(get_reservation=lambda _: self.job))
        self.growth._context_limits.get_context_length = lambda *_: 8192

    async def reserve_all_steps(self, route_members=None):
        """Return the number of tokens of a request with a generous `max_tokens`."""
        request = GenerationRequest("request", "account", self.model.manifest, [1], 8000, Sampling())
        request.reserved_tokens = self.growth.plan_first_step(self.model, request, False)
        self.job.route = route_members and mock.Mock(members=route_members)
        while await self.growth.reserve_step(self.model, request, create_billing(request), False):
            pass
        return request.reserved_tokens

    def is_oversized(self, key, size, max_absence_s=None):
        return not any(size.is_within(member.max_job_size) for member in self.loaders[key] + self.absent_members[key])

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
    for _ in range(2):
        await growth.reserve_step(model, request, create_billing(request), is_buffered)
    assert request.reserved_tokens == expected_count


@pytest.mark.parametrize(("absence_s", "expected_count"), [(10, 8000), (1000, 700)])
@run_in_virtual_time
async def test_stream_waits_a_bounded_time_for_the_only_replica_that_can_check_it(model, absence_s, expected_count):
    partition, loop = Partition(model, [[8192]] * 4), asyncio.get_running_loop()
    returns_at_s = loop.time() + absence_s

    def find_oversized_check(_, position_count):
        if position_count > 700 and loop.time() < returns_at_s:
            raise UnavailableError("the larger replica does not answer")

    partition.replicas.find_oversized_check = find_oversized_check
    assert await asyncio.wait_for(partition.reserve_all_steps(), MAX_ABSENCE_WAIT_S + 1) == expected_count


@run_in_virtual_time
async def test_steps_fit_the_present_members_while_a_larger_one_is_absent(model):
    partition = Partition(model, [[300, 8192]] * 4)
    key = partition.manifest_id, 2
    partition.absent_members[key].append(partition.loaders[key].pop())
    token_count = await asyncio.wait_for(partition.reserve_all_steps(), MAX_ABSENCE_WAIT_S + 1)
    assert model.layout.compute_job_size(2, token_count, 1).is_within(partition.loaders[key][0].max_job_size)
    assert token_count >= 300


@run_in_virtual_time
async def test_stream_is_not_truncated_while_its_moved_members_can_hold_it(model):
    partition = Partition(model, [[640, 8192]] * 4)
    assert await partition.reserve_all_steps([members.pop() for members in partition.loaders.values()]) == 8000


@run_in_virtual_time
async def test_paused_stream_keeps_its_cache_after_its_members_have_moved(model):
    partition = Partition(model, [[1600]] * 4)
    streams = asyncio.gather(partition.run_stream(3), partition.run_stream(1, 100))
    await asyncio.sleep(0.5)
    for members in partition.loaders.values():
        members.clear()
    assert await streams == [1, 1]
