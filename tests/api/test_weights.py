import collections
import math
import random

import pytest

from shardex.gateway.frontend.weights import (
    STREAMS_PER_LINK,
    SchedulerLoad,
    compute_weights,
    draw_first_scheduler,
    find_following_schedulers,
    is_kept,
)

CHAIN_COUNTS = {"a": 1, "b": 2, "c": 1, "d": 0}


@pytest.fixture(autouse=True)
def _seed_draws():
    random.seed(0)


def compute_step_weights(*step_shares):
    return compute_weights(CHAIN_COUNTS, dict(zip(CHAIN_COUNTS, map(SchedulerLoad, step_shares), strict=True)))


def test_weight_follows_the_chains_and_falls_with_the_step_time():
    assert compute_step_weights(0.5, 0.5, 0.7, 0.5) == pytest.approx({"a": 1, "b": 2, "c": 1 / math.e, "d": 0})
    assert compute_step_weights(0.0, 0.0, 1e9, 0.0)["c"] > 0


@pytest.mark.parametrize("step_share", [None, 0.0])
def test_unused_or_fast_chain_does_not_attract_all_requests(step_share):
    assert 1 <= compute_step_weights(step_share, 0.9, 0.9, 0.9)["a"] < 2


def test_scheduler_that_refuses_gets_few_first_tries():
    weights = compute_weights({"a": 1, "b": 1}, {"a": SchedulerLoad(None, 0.9), "b": SchedulerLoad(0.9)})
    assert 0 < weights["a"] < 0.05 * weights["b"]


def test_only_a_slow_scheduler_gives_its_own_clients_away():
    weights = compute_step_weights(0.3, 0.3, 0.9, 0.3)
    assert all(is_kept("a", weights, CHAIN_COUNTS) for _ in range(1000))
    assert 30 < sum(is_kept("c", weights, CHAIN_COUNTS) for _ in range(1000)) < 100


@pytest.mark.parametrize(("stream_count", "max_link_count"), [(0, 3), (4 * STREAMS_PER_LINK, 8)])
def test_front_ends_use_few_links_each_and_load_schedulers_by_weight(stream_count, max_link_count):
    weights, counts = {f"{index:02}": 1 + index % 2 for index in range(40)}, collections.Counter()
    for index in range(50):
        first_ids = [draw_first_scheduler(weights, index, 50, stream_count) for _ in range(1200)]
        assert len(set(first_ids)) <= max_link_count
        counts.update(first_ids)
    assert counts == pytest.approx({key: 1000 * weight for key, weight in weights.items()}, rel=0.1)


def test_lone_busy_front_end_uses_every_scheduler_with_a_chain():
    assert {draw_first_scheduler(CHAIN_COUNTS, 3, 50, 1000) for _ in range(100)} == {"a", "b", "c"}


def test_retries_follow_the_first_choice_around_the_circle():
    assert find_following_schedulers("hgfedcba", "f") == list("ghabc")
    assert find_following_schedulers("ab", "b") == ["a"]
