import collections
import itertools
import math
import random
import types

import pytest

from shardex.audit.rates import MAX_LAG_JOB_COUNT
from shardex.chain.layout import JobSize
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.scheduler.admission.costs import Deadlines
from shardex.gateway.scheduler.admission.planner import Planner
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.gateway.scheduler.routing.router import (
    MAX_ROTATION_DURATION_S,
    MIN_STANDBY_DURATION_S,
    RoutedJob,
    Router,
    RouteRating,
)
from shardex.transport.messages import NodeAddress

BLOCK_COUNT = 4
JOB = RoutedJob("model", [JobSize(0, 0)] * BLOCK_COUNT)


class LinkingMember(MemberState):
    """Opens each requested link at once."""

    def __init__(self, member_id, members):
        super().__init__(member_id)
        self.members = members

    def send(self, message):
        self.linked_ids |= {message.address.node_id}
        self.members[message.address.node_id].linked_ids |= {self.member_id}


def create_router(holder_count, outbound_share=0.0):
    random.seed(0)
    directory = types.SimpleNamespace(members={}, holders={}, loaders={}, introducer=types.SimpleNamespace(revision=0))
    directory.find_way = lambda first, second: second.address or first.address
    for block_index in range(BLOCK_COUNT):
        key = ("model", block_index)
        holders = [LinkingMember(f"{block_index}-{index}", directory.members) for index in range(holder_count)]
        for member in holders:
            member.chain_block, member.usable_blocks = key, {key}
            member.address = None if random.random() < outbound_share else NodeAddress(member.member_id, "host", 1)
            directory.members[member.member_id] = member
        directory.holders[key], directory.loaders[key] = holders, list(holders)
    router = Router(directory, random.Random(0))
    return router, directory


def select_route(router, previous_members=(), job=JOB):
    return router.create_route("model", router.select_members(job, previous_members), False, job.is_compute_bound)


def count_routes(router, layout, job_count, prompt_token_count=24, is_waiting=False, planner=None, prompt_s=0.0):
    """Start jobs that never end. Return the number on each route."""
    counts, planner = collections.Counter(), planner or Planner(Deadlines())
    for _ in range(job_count):
        job = planner.create_reservation("model", layout, "account", prompt_token_count, 0, 100, 0.0)
        members = router.select_members(
            RoutedJob("model", job.sizes, False, lambda each, job=job: planner.rate_route(job, each, 0.0), prompt_s)
        )
        planner.start_attempt(job, members, 0.0)
        if not is_waiting:
            planner.record_token(job, None, 0.0)
        counts[tuple(members)] += 1
    return counts


@pytest.mark.parametrize("holder_count", [2, 20, 100])
def test_every_member_gets_jobs_over_two_links_that_were_opened_ahead(holder_count):
    router, directory = create_router(holder_count, outbound_share=0.5 * (holder_count > 2))
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    routes = [select_route(router) for _ in range(20 * holder_count)]
    assert {member for route in routes for member in route.members} == set(directory.members.values())
    assert max(len(member.linked_ids) for member in directory.members.values()) == 2
    assert not any(route.linked_by_s for route in routes)
    inner_edges = [is_relayed for route in routes for is_relayed in route.relayed_edges[1:-1]]
    assert sum(inner_edges) / len(inner_edges) < 0.1


@pytest.mark.parametrize(("prompt_token_count", "expected_counts"), [(24, [200, 100]), (900, [168, 132])])
def test_jobs_fill_one_chain_before_the_next(model, prompt_token_count, expected_counts):
    router, _ = create_router(3)
    assert list(count_routes(router, model.layout, 300, prompt_token_count).values()) == expected_counts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="witnessed-chains-stay-slow")
def test_relayed_chain_is_not_filled_while_a_direct_one_is_idle(model):
    router, _ = create_router(2)
    (members,) = count_routes(router, model.layout, 1)
    members[1].is_disputed = True
    assert count_routes(router, model.layout, 16)[members] <= 8


def test_job_passes_over_a_chain_whose_memory_is_reserved(model):
    router, directory = create_router(3)
    size = model.layout.compute_job_size(1, 24 + 99, 24)
    for member in directory.holders["model", 1]:
        member.max_job_size = JobSize(5 * size.memory_bytes, 1 << 30)
    assert list(count_routes(router, model.layout, 12).values()) == [5, 5, 2]


@pytest.mark.parametrize(
    ("holder_count", "mean_age_s", "expected_turn_s"), [(1, 25, 480), (3, 25, 160), (12, 25, 40), (3, 0.2, 10)]
)
def test_every_holder_has_an_equal_turn_within_ten_minutes(monkeypatch, holder_count, mean_age_s, expected_turn_s):
    clock = types.SimpleNamespace(now_s=0.0)
    monkeypatch.setattr("shardex.gateway.scheduler.routing.router.get_monotonic_s", lambda: clock.now_s)
    router, directory = create_router(holder_count)
    directory.members["0-0"].load.job_count, routes = 1, []
    for clock.now_s in range(1000, 1000 + int(MAX_ROTATION_DURATION_S)):
        router.maintain_chains({"model": BLOCK_COUNT}, {"model": mean_age_s})
        routes.append(select_route(router).members)
    assert collections.Counter(itertools.chain(*routes)) == dict.fromkeys(
        directory.members.values(), 480 // holder_count
    )
    assert {len(list(turn)) for _, turn in itertools.groupby(routes)} == {expected_turn_s}


@pytest.mark.parametrize("is_disconnected", [False, True])
@pytest.mark.parametrize("failed_ids", [("1-0", "2-0"), ("1-0", "2-1")])
def test_two_chains_that_lose_different_blocks_leave_a_linked_one(failed_ids, is_disconnected):
    router, directory = create_router(2)
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    for member in map(directory.members.get, failed_ids):
        member.is_unresponsive = not is_disconnected
        if is_disconnected:
            directory.holders[member.chain_block].remove(member)
            directory.loaders[member.chain_block].remove(member)
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    routes = [select_route(router) for _ in range(20)]
    assert {member.member_id for route in routes for member in route.members} == directory.members.keys() - failed_ids
    assert not any(any(route.relayed_edges[1:-1]) for route in routes)


def test_both_edges_of_a_witnessed_member_are_relayed():
    router, directory = create_router(1)
    directory.members["1-0"].witnessed_until_s = math.inf
    select_route(router)
    assert select_route(router).relayed_edges == [True, True, True, False, True]


def test_failover_replaces_only_the_failed_member():
    router, _ = create_router(5)
    members = select_route(router).members
    members[2].is_unresponsive = True
    replaced = select_route(router, members).members
    assert [old is new for old, new in zip(members, replaced, strict=True)] == [True, True, False, True]


def test_screener_serves_when_no_holder_can():
    router, directory = create_router(2)
    for member in directory.holders["model", 1]:
        member.is_unresponsive = True
    with pytest.raises(UnavailableError, match="block_index=1"):
        select_route(router)
    directory.loaders["model", 1].append(directory.members["3-0"])
    member_ids = [member.member_id for member in select_route(router).members]
    assert (member_ids[1], member_ids[3]) == ("3-0", "3-1")


def test_member_at_its_lag_bound_gets_no_job():
    router, directory = create_router(1)
    lag = directory.members["2-0"].lag
    for index in range(MAX_LAG_JOB_COUNT):
        lag.start_job()
        lag.end_job("check" if index == 0 else None)
    with pytest.raises(OverloadedError):
        select_route(router)
    lag.resolve_check("check")
    assert select_route(router).members[2].member_id == "2-0"


def test_jobs_stay_together_when_a_holder_of_their_chain_fails(model):
    router, _ = create_router(3)
    (chain,) = count_routes(router, model.layout, 5)
    chain[1].is_unresponsive = True
    (repaired_chain,) = count_routes(router, model.layout, 16)
    assert [old is new for old, new in zip(chain, repaired_chain, strict=True)] == [True, False, True, True]
    assert tuple(select_route(router, chain).members) == repaired_chain
    chain[1].is_unresponsive = False
    assert list(count_routes(router, model.layout, 16)) == [chain]


@pytest.mark.parametrize(("token_count", "expected_counts"), [(24, [12]), (8000, [4, 4, 4])])
def test_backlog_of_long_prompts_spreads_over_the_chains(model, token_count, expected_counts):
    router, _ = create_router(3)
    assert list(count_routes(router, model.layout, 12, token_count, is_waiting=True).values()) == expected_counts


def test_link_that_does_not_open_is_awaited_once_and_requested_less_and_less_often(monkeypatch):
    request_times_s, clock = [], types.SimpleNamespace(now_s=100.0)

    def record_request(member, _message):
        if member.member_id == "0-0":
            request_times_s.append(clock.now_s)

    monkeypatch.setattr(LinkingMember, "send", record_request)
    monkeypatch.setattr("shardex.gateway.scheduler.routing.router.get_monotonic_s", lambda: clock.now_s)
    router, directory = create_router(1)
    directory.members["1-0"].round_trip_s = 0.02
    for clock.now_s in range(100, 400):
        router.maintain_chains({"model": BLOCK_COUNT}, {})
        assert select_route(router).linked_by_s == pytest.approx(100.25)
    assert [end - start for start, end in itertools.pairwise(request_times_s)] == [1, 1, 2, 4, 8, 16, 32, 60, 60, 60]


@pytest.mark.parametrize("is_compute_bound", [False, True])
@pytest.mark.parametrize("small_size", [JobSize(99, 100), JobSize(100, 99)])
def test_job_is_routed_to_the_only_member_that_can_hold_it(is_compute_bound, small_size):
    router, directory = create_router(20)
    job_size, key = JobSize(100, 100), ("model", 2)
    for member in directory.members.values():
        member.max_job_size = small_size if member.chain_block == key else job_size
    previous_members = select_route(router).members
    large_member = next(member for member in directory.holders[key] if member not in previous_members)
    large_member.max_job_size = job_size
    for members in [previous_members, *[()] * 20]:
        route = select_route(router, members, RoutedJob("model", [job_size] * BLOCK_COUNT, is_compute_bound))
        assert route.members[2] is large_member


def test_retries_reach_every_member_in_backoff():
    router, directory = create_router(3)
    holders, tried_members = directory.holders["model", 0], []
    for member in holders:
        member.back_off()
    holders[0].load.memory_bytes = 1  # The only one that accepts jobs.
    for _ in holders:
        tried_members.append(router.select_members(JOB, is_retry=True)[0])
        tried_members[-1].back_off()
    assert set(tried_members) == set(holders)


def test_chains_are_arranged_again_when_a_member_becomes_reachable():
    router, directory = create_router(2, outbound_share=1)
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    chain = select_route(router).members
    for member in chain[:2]:  # With both in one chain, the other chain's first edge would stay relayed.
        member.address = NodeAddress(member.member_id, "host", 1)
    directory.introducer.revision += 1
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    assert not any(select_route(router).relayed_edges[1] for _ in range(20))


def test_jobs_stay_with_a_standby_for_a_while_after_its_holder_has_recovered(model, monkeypatch):
    clock = types.SimpleNamespace(now_s=1000.0)
    monkeypatch.setattr("shardex.gateway.scheduler.routing.router.get_monotonic_s", lambda: clock.now_s)
    router, directory = create_router(1)
    holder, standby = directory.members["1-0"], MemberState("standby")
    standby.usable_blocks = holder.usable_blocks
    directory.loaders["model", 1].append(standby)
    holder.is_unresponsive = True
    (detour,) = count_routes(router, model.layout, 5)
    holder.is_unresponsive = False
    assert detour[1] is standby
    assert list(count_routes(router, model.layout, 250)) == [detour]
    clock.now_s += MIN_STANDBY_DURATION_S
    assert [route[1] for route in count_routes(router, model.layout, 5)] == [holder]


def add_standbys(directory, block_indexes):
    standbys = [LinkingMember(f"standby-{index}", directory.members) for index in block_indexes]
    for index, member in zip(block_indexes, standbys, strict=True):
        member.usable_blocks, member.address = {("model", index)}, NodeAddress(member.member_id, "host", 1)
        directory.members[member.member_id] = member
        directory.loaders["model", index].append(member)
    return standbys


@pytest.mark.parametrize(("job_count", "prompt_s", "chain_count"), [(10, 0.02, 1), (90, 0.02, 2), (90, 0.0, 1)])
def test_standbys_share_a_backlog_of_prompts_over_links_that_were_opened_ahead(model, job_count, prompt_s, chain_count):
    router, directory = create_router(1)
    standbys = add_standbys(directory, range(BLOCK_COUNT))
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    counts = count_routes(router, model.layout, job_count, 1500, is_waiting=True, prompt_s=prompt_s)
    assert list(counts)[1:] == [tuple(standbys)] * (chain_count - 1)
    assert min(counts.values()) > job_count / 4
    assert not any(router.create_route("model", standbys, False, False).relayed_edges[1:-1])


@pytest.mark.parametrize(("job_count", "chain_count"), [(18, 2), (90, 3)])
def test_second_standbys_form_a_chain_only_if_the_first_do_not_suffice(model, job_count, chain_count):
    router, directory = create_router(1)
    add_standbys(directory, [*range(BLOCK_COUNT)] * 2)
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    counts = count_routes(router, model.layout, job_count, 1500, is_waiting=True, prompt_s=0.02)
    assert len(set(itertools.chain(*counts))) == len(counts) * BLOCK_COUNT == chain_count * BLOCK_COUNT


def test_standby_chain_has_the_holder_of_a_block_without_a_standby_and_no_member_that_unloaded_its_block():
    router, directory = create_router(1)
    holders, standbys = list(directory.members.values()), add_standbys(directory, [0, 2, 3])
    job = JOB._replace(rate_route=lambda each: RouteRating(0.9 if each == holders else 0.5, 1.0), prompt_s=0.05)
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    assert [router.select_members(job) for _ in range(10)][-1] == [standbys[0], holders[1], *standbys[1:]]
    standbys[0].usable_blocks = set()
    assert router.select_members(job) == holders


def test_standbys_take_jobs_only_while_they_have_room_and_until_the_surge_has_passed(monkeypatch):
    clock = types.SimpleNamespace(now_s=1000.0)
    monkeypatch.setattr("shardex.gateway.scheduler.routing.router.get_monotonic_s", lambda: clock.now_s)
    router, directory = create_router(1)
    standbys = add_standbys(directory, range(BLOCK_COUNT))
    router.maintain_chains({"model": BLOCK_COUNT}, {})

    def is_shared(holder_utilization, standby_utilization):
        def rate_route(members):
            return RouteRating(standby_utilization if members == standbys else holder_utilization, 1.0)

        return router.select_members(JOB._replace(rate_route=rate_route, prompt_s=1.0)) == standbys

    for clock.now_s in range(1000, 1010):  # A delayed chain, and one long prompt per second.
        assert not is_shared(0.95, 0.1)
    assert [is_shared(0.95, 0.1) for _ in range(6)][-1]
    assert [is_shared(0.6, 0.5), is_shared(0.5, 0.6), is_shared(1.2, 0.9)] == [True, False, False]
    clock.now_s += 2
    assert not is_shared(0.95, 0.1)


def test_jobs_stay_with_one_of_two_standbys_for_as_long_as_their_holder_is_absent(model, monkeypatch):
    clock = types.SimpleNamespace(now_s=1000.0)
    monkeypatch.setattr("shardex.gateway.scheduler.routing.router.get_monotonic_s", lambda: clock.now_s)
    router, directory = create_router(1)
    add_standbys(directory, [1, 1])
    directory.members["1-0"].is_unresponsive = True
    (detour,) = count_routes(router, model.layout, 5)
    clock.now_s += MIN_STANDBY_DURATION_S
    assert list(count_routes(router, model.layout, 5)) == [detour]


def test_streams_of_a_lost_holder_all_fail_over_to_its_less_loaded_standby():
    router, directory = create_router(1)
    holders, (busy_standby, standby) = list(directory.members.values()), add_standbys(directory, [1, 1])
    holders[1].is_unresponsive, busy_standby.load.memory_bytes = True, 5
    for standby.load.memory_bytes in range(10):
        assert router.select_members(JOB, holders) == [holders[0], standby, *holders[2:]]


@pytest.mark.parametrize("is_lost_first", [False, True])
def test_chain_that_runs_on_a_standby_shares_a_surge_with_the_other_standbys(model, is_lost_first):
    router, directory = create_router(1)
    add_standbys(directory, [0, 1, 1, 2, 3])
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    if not is_lost_first:
        count_routes(router, model.layout, 20, prompt_s=0.05)
    directory.members["1-0"].is_unresponsive = True
    count_routes(router, model.layout, 1)
    router.maintain_chains({"model": BLOCK_COUNT}, {})
    first, second = count_routes(router, model.layout, 90, 1500, is_waiting=True, prompt_s=0.02)
    assert set(first).isdisjoint(second)
