"""Credit ages by measured time, whatever the wall clock does."""

import random

import pytest

from shardex.ledger.accounts import SETTLEMENT_AGE_S
from shardex.ledger.aging_clock import AgingClock

HOUR_S = 3600


@pytest.mark.parametrize("seed", range(20))
def test_no_clock_step_or_reboot_ages_a_job_early(seed):
    generator, clock = random.Random(seed), AgingClock()
    true_s = wall_s = monotonic_s = 0.0
    jobs = []  # The true time and the wall time of each.
    for _ in range(300):
        elapsed_s = generator.uniform(0, 2 * HOUR_S)
        true_s += elapsed_s
        wall_s += elapsed_s + (generator.random() < 0.05) * generator.uniform(-3, 3) * SETTLEMENT_AGE_S
        monotonic_s = generator.uniform(0, elapsed_s) if generator.random() < 0.05 else monotonic_s + elapsed_s
        clock = clock.advance_time(wall_s, monotonic_s)
        jobs.append((true_s, wall_s))
        aged_times_s = [time_s for time_s, ended_at_s in jobs if clock.time_s >= ended_at_s + SETTLEMENT_AGE_S]
        assert max(aged_times_s, default=-SETTLEMENT_AGE_S) <= true_s - SETTLEMENT_AGE_S


@pytest.mark.parametrize(("step_hours", "expected_hour"), [([1], 25), ([1, 5], 49)])
def test_lag_ends_within_two_days(step_hours, expected_hour):
    clock, lagging_hours = AgingClock(), []
    for hour in range(100):
        wall_s = hour * HOUR_S + 7 * SETTLEMENT_AGE_S * sum(hour >= each for each in step_hours)
        clock = clock.advance_time(wall_s, hour * HOUR_S)
        lagging_hours += [hour] * (clock.time_s < wall_s)
    assert lagging_hours == list(range(1, expected_hour))
