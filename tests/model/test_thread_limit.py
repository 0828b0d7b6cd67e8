"""The thread count follows the cores that are free."""

from shardex.model.kernels.thread_limit import ThreadLimit


def simulate_passes(limit, free_core_count, pass_count):
    thread_counts = []
    for _ in range(pass_count):
        thread_counts.append(limit.thread_count)
        limit.record_pass(limit.thread_count, 0.01, 0.01 * min(limit.thread_count, free_core_count))
    return thread_counts


def test_thread_count_falls_on_shared_cores_and_recovers():
    limit = ThreadLimit(16)
    assert set(simulate_passes(limit, 16, 100)) == {16}
    assert sum(simulate_passes(limit, 1, 1000)) < 1250
    assert set(simulate_passes(limit, 0.1, 100)[20:]) == {1}
    assert set(simulate_passes(limit, 16, 300)[200:]) == {16}
