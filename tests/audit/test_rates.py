import collections

import pytest

from shardex.audit.draw import compute_draw, select_check
from shardex.audit.rates import (
    MAX_BUDGETED_SCREEN_RATE,
    AuditRates,
    compute_conviction_probability,
    derive_rates,
)
from shardex.errors import InvalidInputError
from shardex.ledger.records import Disposition


@pytest.mark.parametrize("replica_budget", [1e-4, 0.005, 0.079, 0.08, 1])
def test_derived_rates_keep_the_promise_and_the_budget(replica_budget):
    rates = derive_rates(replica_budget)
    min_probability = 0.995 if rates.uses_screens else 0.998
    assert compute_conviction_probability(rates.replica_rate, rates.total_rate) > min_probability
    max_screen_rate = MAX_BUDGETED_SCREEN_RATE if rates.uses_screens else 0
    assert rates.replica_rate * (1 + max_screen_rate) <= replica_budget


@pytest.mark.parametrize("rates", [(0.01, 0.01), (0.057, 0.057), (0.005, 0.08), (0, 0.5)])
def test_rates_that_break_the_promise_are_refused(rates):
    with pytest.raises(InvalidInputError, match="P4"):
        AuditRates(*rates)


@pytest.mark.parametrize("replica_budget", [0, -1, 1.5, float("nan")])
def test_invalid_budget_is_refused(replica_budget):
    with pytest.raises(InvalidInputError, match="replica_budget"):
        derive_rates(replica_budget)


@pytest.mark.parametrize(("min_rate", "factor"), [(0.0, 1), (0.4, 4)])
def test_draws_select_checks_at_the_stated_rates(min_rate, factor):
    rates, job_count = derive_rates(0.005), 100_000
    draws = (compute_draw(b"s" * 32, index.to_bytes(16), 1, "member") for index in range(job_count))
    counts = collections.Counter(select_check(draw, rates, min_rate) for draw in draws)
    assert counts[Disposition.REPLICA] / job_count == pytest.approx(rates.replica_rate, rel=0.15)
    assert 1 - counts[Disposition.UNDRAWN] / job_count == pytest.approx(factor * rates.total_rate, rel=0.03)
    assert counts[Disposition.ESCALATION] == 0


def test_extra_draws_of_probation_are_escalations_in_replica_mode():
    checks = [select_check(draw, derive_rates(0.08), min_rate=0.32) for draw in (0.07, 0.31, 0.33)]
    assert checks == [Disposition.REPLICA, Disposition.ESCALATION, Disposition.UNDRAWN]


def test_draw_depends_on_every_argument():
    arguments = (b"s" * 32, b"t" * 16, 1, "member")
    others = (b"S" * 32, b"T" * 16, 2, "other")
    draws = {compute_draw(*arguments[:index], others[index], *arguments[index + 1 :]) for index in range(4)}
    assert len(draws | {compute_draw(*arguments)}) == 5
