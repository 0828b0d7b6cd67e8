import itertools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.audit.lag import MIN_WINDOW_JOB_COUNT, Claim, LagWindow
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


def count_jobs_after_check(stake_credit, credits):
    window = LagWindow()
    window.update_limits(stake_credit, 0)
    for job_count, credit in enumerate(itertools.chain([10**9], credits)):
        window.start_job()
        window.end_job(None if job_count else "check", credit)
        if not window.has_room():
            return job_count
    return None


@pytest.mark.parametrize(
    ("stake_credit", "expected_count"), [(0, MIN_WINDOW_JOB_COUNT), (12_000, 150), (10**9, MAX_LAG_JOB_COUNT - 1)]
)
def test_window_grows_with_the_stake_up_to_the_lag_bound(stake_credit, expected_count):
    assert count_jobs_after_check(stake_credit, itertools.repeat(10)) == expected_count


def test_two_long_jobs_do_not_fill_the_window_of_a_new_member():
    assert count_jobs_after_check(0, [2000, 2000, 31, 31]) is None


@pytest.mark.parametrize(
    ("running_count", "expected_count"), [(17, MIN_WINDOW_JOB_COUNT), (150, MIN_WINDOW_JOB_COUNT), (380, 19)]
)
def test_failure_that_ends_all_running_jobs_leaves_room_up_to_the_lag_bound(running_count, expected_count):
    window = LagWindow()
    for _ in range(1 + running_count):
        window.start_job()
    window.end_job("check", 10)
    for _ in range(running_count):
        window.end_job(None, 10)
    assert fill_window(window) == expected_count


def fill_window(window):
    job_count = 0
    while window.has_room():
        window.start_job()
        window.end_job(None)
        job_count += 1
    return job_count


def test_claim_with_an_open_check_fills_the_window_until_it_ends():
    window = LagWindow()
    for _ in range(3):
        window.apply_claim("previous", Claim(is_exclusive=True))
        assert not window.has_room()
    window.apply_claim("previous", None)
    assert window.get_lag() == 0


def test_claim_of_running_jobs_counts_them_and_every_job_since_its_previous_renewal():
    window, job_counts = LagWindow(), []
    for _ in range(4):
        window.apply_claim("previous", Claim(False, 100))
        job_counts.append(fill_window(window))
    assert job_counts == [0, MAX_LAG_JOB_COUNT - 100, 0, MAX_LAG_JOB_COUNT - 100]


def test_jobs_that_end_at_the_previous_scheduler_count_against_a_check_here():
    window = LagWindow()
    window.apply_claim("previous", Claim(False, 100))
    window.start_job()
    window.end_job("check")
    window.apply_claim("previous", None)
    assert window.get_lag() == 101
