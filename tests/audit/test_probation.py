import random

import pytest

from shardex.audit.probation import STAKE_WINDOW_S, StakeWindow, compute_probation_rate
from shardex.audit.rates import MAX_COLLUDING_SHARE, REPLICA_MODE_RATE, REPLICA_MODE_RATES, derive_rates


@pytest.mark.parametrize(("replica_budget", "detected_share"), [(0.08, 1), (0.005, 1 - MAX_COLLUDING_SHARE)])
@pytest.mark.parametrize("seed", range(10))
def test_member_that_leaves_after_any_sequence_of_skips_expects_at_most_what_it_computed(
    seed, replica_budget, detected_share
):
    generator = random.Random(seed)
    credit, computed_count, survival_probability = 0, 0, 1.0
    for _ in range(40):
        token_count = generator.choice([1, 27, 27, 8000])
        if generator.random() < 0.3:
            rate = compute_probation_rate(token_count, credit, derive_rates(replica_budget))
            survival_probability *= 1 - rate * (detected_share if rate < 1 else 1)
        else:
            computed_count += token_count
        credit += token_count
        assert survival_probability * credit <= computed_count + 1e-6


def test_probation_ends_after_twelve_equal_jobs():
    assert compute_probation_rate(27, 12 * 27, REPLICA_MODE_RATES) < REPLICA_MODE_RATE
    assert compute_probation_rate(27, 11 * 27, REPLICA_MODE_RATES) > REPLICA_MODE_RATE


def test_stake_is_forgotten_before_it_can_settle():
    window = StakeWindow()
    window.add_job(100, 0)
    window.add_job(1, STAKE_WINDOW_S - 1)
    assert (window.get_credit(STAKE_WINDOW_S - 1), window.get_credit(STAKE_WINDOW_S)) == (101, 0)
    window.add_job(1, STAKE_WINDOW_S)
    assert window.get_credit(STAKE_WINDOW_S) == 1
