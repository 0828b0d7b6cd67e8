"""Routes for large blocks prefer members that the gateway measured as fast."""

import collections
import statistics
from unittest import mock

from shardex.chain.messages import MAX_LINK_COUNT
from shardex.gateway.scheduler.routing import speed
from tests.gateway.test_attempt import Chain
from tests.gateway.test_router import JOB, create_router, select_route


def create_timed_router(get_step_time_s, holder_count=30):
    router, directory = create_router(holder_count)
    for member in directory.members.values():
        member.step_times[member.chain_block].add_sample(get_step_time_s(member))
    return router, directory


def select_routes(router, count=3000):
    return [select_route(router, job=JOB._replace(is_compute_bound=True)) for _ in range(count)]


def get_mixed_step_time_s(member):
    return 0.1 if int(member.member_id.split("-")[1]) % 2 else 0.4


def test_routes_prefer_fast_members_and_every_member_gets_work():
    router, directory = create_timed_router(get_mixed_step_time_s)
    routes = select_routes(router)
    members = [member for route in routes for member in route.members]
    assert statistics.mean(map(get_mixed_step_time_s, members)) < 0.13  # A uniform choice gives 0.25.
    assert set(members) == set(directory.members.values())
    assert max(len(member.linked_ids) for member in members) < MAX_LINK_COUNT
    assert not any(routes[-1].relayed_edges[1:-1])


def test_member_cannot_choose_its_neighbours_by_its_step_time():
    def list_neighbours(step_time_s):
        router, _ = create_timed_router(lambda member: step_time_s if member.member_id == "1-0" else 0.1, 4)
        return [[member.member_id for member in route.members[::2]] for route in select_routes(router, 200)]

    assert list_neighbours(0.001) == list_neighbours(10)


def test_running_jobs_spread_the_load_beyond_the_fast_members():
    router, directory = create_timed_router(get_mixed_step_time_s, 4)
    for _ in range(100):
        for member in select_routes(router, 1)[0].members:
            member.lag.running_count += 1
    counts = collections.defaultdict(list)
    for member in directory.members.values():
        counts[get_mixed_step_time_s(member)].append(member.lag.running_count)
    assert 2 < statistics.mean(counts[0.1]) / statistics.mean(counts[0.4]) < 6


def test_member_is_relayed_until_it_has_a_recent_sample(monkeypatch):
    """Otherwise it could refuse one job, and then count as the fastest."""
    router, directory = create_timed_router(lambda _: 0.1, 1)
    directory.members["1-0"].step_times.clear()
    assert [sum(route.relayed_edges) for route in select_routes(router, 3)] == [5, 4, 4]
    now_s = speed.get_monotonic_s()
    monkeypatch.setattr(speed, "get_monotonic_s", lambda: now_s + speed.MAX_SAMPLE_AGE_S + 1)
    assert [sum(route.relayed_edges) for route in select_routes(router, 2)] == [5, 5]
    assert sum(select_route(router).relayed_edges) == 2


async def test_only_decode_steps_between_relayed_edges_are_timed(model):
    def has_samples(is_relayed, step_count):
        chain = Chain(model, mock.Mock(), is_relayed)
        for _ in range(step_count):
            chain.run_step()
        return [any(times.get_median_s() for times in member.step_times.values()) for member in chain.members]

    assert has_samples(True, 1) == has_samples(False, 2) == [False] * 4
    assert has_samples(True, 2) == [True] * 4
