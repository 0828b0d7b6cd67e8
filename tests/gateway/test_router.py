import collections
import math
import random
import types

import pytest

from shardex.audit.rates import MAX_LAG_JOB_COUNT
from shardex.chain.layout import JobSize
from shardex.chain.messages import MAX_LINK_COUNT
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.scheduler.routing.member_state import MemberState, get_ring_position
from shardex.gateway.scheduler.routing.router import PACED_TURN_DURATION_S, Router
from shardex.transport.messages import NodeAddress

BLOCK_COUNT = 4
LAYOUT = types.SimpleNamespace(block_count=BLOCK_COUNT, parameter_counts=[200_000] * BLOCK_COUNT)


class LinkingMember(MemberState):
    """Opens each requested link at once."""

    def __init__(self, member_id, members):
        super().__init__(member_id)
        self.members = members

    def send(self, message):
        self.link_requested_at_s = 0.0
        self.linked_ids |= {message.address.node_id}
        self.members[message.address.node_id].linked_ids |= {self.member_id}


def create_router(holder_count, outbound_share=0.0):
    random.seed(0)
    directory = types.SimpleNamespace(members={}, holders={}, loaders={})
    for block_index in range(BLOCK_COUNT):
        key = ("model", block_index)
        holders = [LinkingMember(f"{block_index}-{index}", directory.members) for index in range(holder_count)]
        for member in holders:
            member.chain_block = key
            member.address = None if random.random() < outbound_share else NodeAddress(member.member_id, "host", 1)
            directory.members[member.member_id] = member
        holders.sort(key=get_ring_position)
        directory.holders[key], directory.loaders[key] = holders, list(holders)
    router = Router(directory)
    return router, directory


def select_route(router, previous_members=(), turn_duration_s=None):
    return router.select_route("model", LAYOUT, previous_members, is_relayed=False, turn_duration_s=turn_duration_s)


@pytest.mark.parametrize("holder_count", [2, 20, 200])
def test_every_member_gets_jobs_over_a_bounded_number_of_links(holder_count):
    router, directory = create_router(holder_count, outbound_share=0.5 * (holder_count > 2))
    routes = [select_route(router) for _ in range(100 * holder_count)]
    job_counts = collections.Counter(member for route in routes for member in route.members)
    assert len(job_counts) == len(directory.members)
    link_counts = [len(member.linked_ids) for member in directory.members.values()]
    assert max(link_counts) <= MAX_LINK_COUNT
    assert sum(link_counts) / len(link_counts) < 8
    inner_edges = [is_relayed for route in routes[len(routes) // 2 :] for is_relayed in route.relayed_edges[1:-1]]
    assert sum(inner_edges) / len(inner_edges) < 0.1


@pytest.mark.parametrize(("prompt_token_count", "expected_counts"), [(24, [16, 14]), (900, [12, 12, 6])])
def test_busy_gateway_fills_one_chain_before_the_next(monkeypatch, prompt_token_count, expected_counts):
    monkeypatch.setattr("time.time", lambda: 0.0)
    router, _ = create_router(3)
    router.set_gateways(0, 8)
    chains = collections.Counter()
    for _ in range(30):
        members = select_route(router, turn_duration_s=2.0).members
        chains[tuple(members)] += 1
        for member in members:
            member.start_job()
            member.context_token_count += prompt_token_count
    assert list(chains.values()) == expected_counts


def test_holders_take_equal_turns(monkeypatch):
    router, directory = create_router(3)
    job_counts = collections.Counter()
    for second in range(60):
        monkeypatch.setattr("time.time", lambda second=second: second + 0.5)
        job_counts.update(select_route(router, turn_duration_s=2.0).members)
    assert job_counts == dict.fromkeys(directory.members.values(), 20)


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
        select_route(router)
        lag.start_job()
        lag.end_job("check" if index == 0 else None)
    with pytest.raises(OverloadedError):
        select_route(router)
    lag.resolve_check("check")
    assert select_route(router).members[2].member_id == "2-0"


def test_paced_jobs_of_one_first_member_stay_together_when_a_later_holder_fails(monkeypatch):
    monkeypatch.setattr("time.time", lambda: 0.0)
    router, _ = create_router(3)
    router.set_gateways(0, 16)
    first_route = select_route(router, turn_duration_s=PACED_TURN_DURATION_S)
    first_route.members[1].is_unresponsive = True
    first_route.members[2].lag.running_count = 5  # Failed attempts that await their receipts.
    chains = collections.Counter()
    for _ in range(16):
        members = select_route(router, turn_duration_s=PACED_TURN_DURATION_S).members
        chains[tuple(members)] += 1
        for member in members:
            member.start_job()
    assert list(chains.values()) == [8, 8]


@pytest.mark.parametrize(("token_count", "expected_counts"), [(24, [8]), (1000, [2, 2, 2, 2])])
def test_backlog_of_long_prompts_spreads_over_holders_and_standbys(monkeypatch, token_count, expected_counts):
    monkeypatch.setattr("time.time", lambda: 0.0)
    router, directory = create_router(3)
    directory.members["standby"] = standby = LinkingMember("standby", directory.members)
    directory.loaders["model", 0].append(standby)
    router.set_gateways(0, 16)
    job_counts = collections.Counter()
    for index in range(8):
        members = select_route(router, turn_duration_s=PACED_TURN_DURATION_S).members
        job_counts[members[0]] += 1
        for member in members:
            member.start_job()
            member.waiting_prompts[index] = token_count
    assert list(job_counts.values()) == expected_counts


def test_link_that_does_not_open_is_awaited_once(monkeypatch):
    monkeypatch.setattr(LinkingMember, "send", lambda *_: None)
    monkeypatch.setattr(
        "shardex.gateway.scheduler.routing.router.get_monotonic_s", iter([100.0, 110.0, 200.0]).__next__
    )
    router, directory = create_router(1)
    directory.members["1-0"].round_trip_s = 0.02
    assert [select_route(router).linked_by_s for _ in range(3)] == pytest.approx([100.2, 100.2, 200.2])


@pytest.mark.parametrize("parameter_count", [200_000, 10**9])
@pytest.mark.parametrize("small_size", [JobSize(99, 100), JobSize(100, 99)])
def test_job_is_routed_to_the_only_member_that_can_hold_it(parameter_count, small_size):
    router, directory = create_router(20)
    layout = types.SimpleNamespace(block_count=BLOCK_COUNT, parameter_counts=[parameter_count] * BLOCK_COUNT)
    job_size, key = JobSize(100, 100), ("model", 2)
    for member in directory.members.values():
        member.max_job_size = small_size if member.chain_block == key else job_size
    previous_members = select_route(router).members
    large_member = next(member for member in directory.holders[key] if member not in previous_members)
    large_member.max_job_size = job_size
    for members in [previous_members, *[()] * 20]:
        route = router.select_route("model", layout, members, False, None, job_sizes=[job_size] * BLOCK_COUNT)
        assert route.members[2] is large_member


def test_retries_reach_every_member_in_backoff():
    router, directory = create_router(3)
    holders, tried_members = directory.holders["model", 0], []
    for member in holders:
        member.back_off()
    holders[0].start_job()  # The only one that accepts jobs.
    for _ in holders:
        tried_members.append(router.select_route("model", LAYOUT, (), False, None, is_retry=True).members[0])
        tried_members[-1].back_off()
    assert set(tried_members) == set(holders)
