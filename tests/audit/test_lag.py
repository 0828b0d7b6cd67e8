import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.audit.lag import MIN_WINDOW_JOB_COUNT, LagWindow, compute_lag_share
from shardex.audit.rates import MAX_LAG_JOB_COUNT


@settings(derandomize=True)
@given(st.lists(st.tuples(st.sampled_from(["start", "end", "draw", "resolve"]), st.integers(0, 9))))
def test_lag_counts_running_jobs_and_jobs_since_the_oldest_open_check(operations):
    window, running_count, is_open = LagWindow(), 0, []
    for operation, index in operations:
        if operation == "start":
            window.start_job()
            running_count += 1
        elif operation == "resolve" and index < len(is_open):
            window.resolve_check(index)
            is_open[index] = False
        elif operation != "resolve" and running_count:
            window.end_job(len(is_open) if operation == "draw" else None)
            is_open.append(operation == "draw")
            running_count -= 1
        assert window.get_lag() == running_count + len(is_open) - [*is_open, True].index(True)


def test_blocking_check_fills_the_window_until_it_is_resolved():
    window = LagWindow()
    window.block_until_resolved("check")
    assert not window.has_room()
    window.resolve_check("check")
    assert window.has_room()


def count_jobs_after_check(stake_credit, credits, gateway_count=1):
    window = LagWindow()
    window.update_limits(gateway_count, stake_credit, 0)
    for job_count, credit in enumerate(itertools.chain([10**9], credits)):
        window.start_job()
        window.end_job(None if job_count else "check", credit)
        if not window.has_room():
            return job_count
    return None


@pytest.mark.parametrize(
    ("stake_credit", "gateway_count", "expected_count"),
    [
        (0, 1, MIN_WINDOW_JOB_COUNT),
        (0, 4, MIN_WINDOW_JOB_COUNT // 4),
        (12_000, 1, 150),
        (12_000, 2, 75),
        (10**9, 1, compute_lag_share(1) - 1),
    ],
)
def test_window_grows_with_the_stake_up_to_the_lag_bound(stake_credit, gateway_count, expected_count):
    assert count_jobs_after_check(stake_credit, itertools.repeat(10), gateway_count) == expected_count


def test_two_long_jobs_do_not_fill_the_window_of_a_new_member():
    assert count_jobs_after_check(0, [2000, 2000, 31, 31]) is None


@pytest.mark.parametrize("gateway_count", [1, 2, 8, 32])
def test_shares_of_all_gateways_fit_the_bound(gateway_count):
    assert 0 < compute_lag_share(gateway_count) * (gateway_count + 1) <= MAX_LAG_JOB_COUNT
