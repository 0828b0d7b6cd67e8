"""The thread count follows the cores that are free."""

import itertools

from shardex.model.kernels.thread_limit import ThreadLimit


def simulate_passes(limit, clock, free_core_count, pass_count):
    thread_counts = []
    for _ in range(pass_count):
        thread_counts.append(limit.thread_count)
        limit.record_pass(limit.thread_count, 0.01, 0.01 * min(limit.thread_count, free_core_count), next(clock))
    return thread_counts


def test_thread_count_falls_on_shared_cores_and_recovers():
    limit, clock = ThreadLimit(16), itertools.count(1, 0.01)
    assert set(simulate_passes(limit, clock, 16, 100)) == {16}
    assert sum(simulate_passes(limit, clock, 1, 1000)[10:]) < 1165
    assert set(simulate_passes(limit, clock, 0.1, 100)[20:]) == {1}
    assert set(simulate_passes(limit, clock, 16, 300)[200:]) == {16}


def test_thread_count_recovers_quickly_from_brief_contention():
    limit, clock = ThreadLimit(8), itertools.count(1, 0.01)
    for _ in range(2):
        assert simulate_passes(limit, clock, 1, 20)[-1] <= 2
        assert set(simulate_passes(limit, clock, 8, 3000)[30:]) == {8}


def test_reduction_needs_two_slow_passes_and_expires_while_idle():
    limit = ThreadLimit(8)
    for ended_at_s, expected_count in ((1.0, 8), (1.3, 1)):
        limit.record_pass(8, 0.3, 0.3, ended_at_s)
        assert limit.thread_count == expected_count
    assert [limit.get_thread_count(now_s) for now_s in (1.5, 1.7)] == [1, 8]
