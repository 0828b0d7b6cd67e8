import random

import pytest

from shardex.audit.probation import STAKE_WINDOW_S, StakeWindow, compute_probation_rate
from shardex.audit.rates import REPLICA_MODE_RATE


@pytest.mark.parametrize("seed", range(20))
def test_member_that_leaves_after_any_sequence_of_skips_expects_at_most_what_it_computed(seed):
    generator = random.Random(seed)
    credit, computed_count, survival_probability = 0, 0, 1.0
    for _ in range(40):
        token_count = generator.choice([1, 27, 27, 8000])
        if generator.random() < 0.3:
            survival_probability *= 1 - compute_probation_rate(token_count, credit)
        else:
            computed_count += token_count
        credit += token_count
        assert survival_probability * credit <= computed_count


def test_probation_ends_after_eighteen_equal_jobs():
    assert compute_probation_rate(27, 18 * 27) < REPLICA_MODE_RATE < compute_probation_rate(27, 17 * 27)


def test_stake_is_forgotten_before_it_can_settle():
    window = StakeWindow()
    window.add_job(100, 0)
    window.add_job(1, STAKE_WINDOW_S - 1)
    assert (window.get_credit(STAKE_WINDOW_S - 1), window.get_credit(STAKE_WINDOW_S)) == (101, 0)
    window.add_job(1, STAKE_WINDOW_S)
    assert window.get_credit(STAKE_WINDOW_S) == 1
