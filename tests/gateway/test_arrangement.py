"""Chains under seeded sequences of arrivals, departures and failures."""

import itertools
import random

import pytest

from shardex.gateway.scheduler.routing.arrangement import Arrangement


@pytest.mark.parametrize("seed", range(20))
def test_chains_cover_every_healthy_holder_and_change_only_where_one_comes_or_goes(seed):
    generator, member_ids = random.Random(seed), itertools.count()
    arrangement = Arrangement(lambda *_: 0, generator)
    holders = [[next(member_ids) for _ in range(3)] for _ in range(5)]
    previous_indices = {}
    for _ in range(200):
        column = generator.choice(holders)
        if len(column) > generator.randrange(6):
            column.remove(generator.choice(column))
        else:
            column.append(next(member_ids))
        arrangement.set_holders(holders)
        healthy_ids = {each for each in itertools.chain(*holders) if generator.random() < 0.8}
        chains = arrangement.list_chains(healthy_ids)
        assert len(chains) == max(map(len, holders))
        for column, entries in zip(holders, zip(*chains, strict=True), strict=True):
            assert set(entries) == (healthy_ids.intersection(column) or {None})
        indices = {
            each: [index for index, chain in enumerate(arrangement.list_chains(set(column))) if each in chain]
            for column in holders
            for each in column
        }
        for each, own_indices in previous_indices.items():
            if each in indices and max(own_indices) < len(chains):
                assert set(own_indices) & set(indices[each])
        previous_indices = indices


def test_order_of_arrival_does_not_decide_the_neighbours():
    neighbour_ids = set()
    for seed in range(30):
        arrangement = Arrangement(lambda *_: 0, random.Random(seed))
        arrangement.set_holders(["abc", "def"])
        neighbour_ids.add(dict(arrangement.list_chains("abcdef"))["a"])
    assert neighbour_ids == set("def")


def test_two_unlinkable_edges_become_one():
    """Only members of the same kind, which is their first letter, and not of kind r, can link."""
    for seed in range(10):
        arrangement = Arrangement(lambda first, second: not first[0] == second[0] != "r", random.Random(seed))
        arrangement.set_holders(holders := [["p1", "r1"], ["p2", "r2"]])
        assert ["p1", "p2"] in arrangement.list_chains(set(itertools.chain(*holders)))
