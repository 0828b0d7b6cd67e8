import collections
import math
import random

import pytest

from shardex.gateway.frontend.weights import STREAMS_PER_LINK, compute_weights, draw_first_scheduler, is_kept

CHAIN_COUNTS = {"a": 1, "b": 2, "c": 1, "d": 0}


@pytest.fixture(autouse=True)
def _seed_draws():
    random.seed(0)


def test_weight_follows_the_chains_and_falls_with_the_step_time():
    weights = compute_weights(CHAIN_COUNTS, {"a": 0.5, "b": 0.5, "c": 0.7, "d": 0.5})
    assert weights == pytest.approx({"a": 1, "b": 2, "c": 1 / math.e, "d": 0})
    assert compute_weights(CHAIN_COUNTS, {"a": 0.0, "b": 0.0, "c": 1e9, "d": 0.0})["c"] > 0


def test_only_a_slow_scheduler_gives_its_own_clients_away():
    weights = compute_weights(CHAIN_COUNTS, {"a": 0.3, "b": 0.3, "c": 0.9, "d": 0.3})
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
