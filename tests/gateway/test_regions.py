"""Chains of members in three regions. The scheduler is in region 0."""

import collections
import itertools
import random

import pytest

from shardex.chain.messages import MAX_LINK_COUNT
from shardex.gateway.scheduler.routing.router import Router
from tests.gateway.test_router import BLOCK_COUNT, create_router


def arrange_chains(directory, regions, seed, denied_pairs=()):
    """Return the chains once every measurement has ended. `denied_pairs` claim not to be near."""
    router = Router(directory, random.Random(seed))
    for member, region in regions.items():
        member.round_trip_s, member.linked_ids = 0.1 if region else 0.01, frozenset()
        member.near_ids = {
            each.member_id for each in regions if regions[each] == region and (member, each) not in denied_pairs
        }
    for _ in range(2):
        router.maintain_chains({"model": BLOCK_COUNT}, {})
    return router._models["model"].chains


@pytest.mark.parametrize("seed", range(20))
def test_chains_cross_between_regions_as_seldom_as_the_holders_allow(seed):
    _, directory = create_router(3)
    regions = dict(zip(directory.members.values(), random.Random(seed).sample([0, 1, 2] * 4, 12), strict=True))
    chains = arrange_chains(directory, regions, seed)
    for senders, receivers in itertools.pairwise([list(map(regions.get, each)) for each in zip(*chains, strict=True)]):
        expected_count = (collections.Counter(senders) - collections.Counter(receivers)).total()
        assert sum(first != second for first, second in zip(senders, receivers, strict=True)) == expected_count


def test_only_remote_members_open_links_to_be_measured_and_few_of_them():
    _, directory = create_router(30)
    regions = {member: index % 3 for index, member in enumerate(directory.members.values())}
    arrange_chains(directory, regions, 0)
    assert max(len(member.linked_ids) for member, region in regions.items() if not region) == 2
    assert max(len(member.linked_ids) for member in regions) <= MAX_LINK_COUNT / 2


def test_member_cannot_select_its_neighbour_by_seeming_far_from_all_others():
    _, directory = create_router(3)
    cheater, victim = directory.members["1-0"], directory.members["2-0"]
    regions = dict.fromkeys(directory.members.values(), 1)
    denied_pairs = {(cheater, each) for each in regions if each is not victim}
    neighbours = collections.Counter(
        chain[2]
        for seed in range(90)
        for chain in arrange_chains(directory, regions, seed, denied_pairs)
        if chain[1] is cheater
    )
    assert neighbours[victim] < 45


def test_distance_never_costs_a_direct_edge():
    _, directory = create_router(2)
    regions = {member: int(member.member_id[-1]) for member in directory.members.values()}
    directory.members["1-0"].address = directory.members["2-0"].address = None
    chains = arrange_chains(directory, regions, 0)
    assert all(directory.find_way(*edge) for chain in chains for edge in itertools.pairwise(chain))
