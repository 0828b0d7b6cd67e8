import collections

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardex.audit.draw import compute_draw, select_check
from shardex.audit.lag import LagWindow, compute_lag_share
from shardex.audit.rates import (
    MAX_LAG_JOB_COUNT,
    SUPERVISION_RATE_FACTOR,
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
    max_screen_rate = SUPERVISION_RATE_FACTOR * rates.total_rate if rates.uses_screens else 0
    assert rates.replica_rate * (1 + max_screen_rate) <= replica_budget


@pytest.mark.parametrize("rates", [(0.01, 0.01), (0.057, 0.057), (0.005, 0.08), (0, 0.5)])
def test_rates_that_break_the_promise_are_refused(rates):
    with pytest.raises(InvalidInputError, match="P4"):
        AuditRates(*rates)


@pytest.mark.parametrize("replica_budget", [0, -1, 1.5, float("nan")])
def test_invalid_budget_is_refused(replica_budget):
    with pytest.raises(InvalidInputError, match="replica_budget"):
        derive_rates(replica_budget)


@pytest.mark.parametrize(("is_supervised", "factor"), [(False, 1), (True, 4)])
def test_draws_select_checks_at_the_stated_rates(is_supervised, factor):
    rates, job_count = derive_rates(0.005), 100_000
    draws = (compute_draw(b"s" * 32, index.to_bytes(16), 1, "member") for index in range(job_count))
    counts = collections.Counter(select_check(draw, rates, is_supervised) for draw in draws)
    assert counts[Disposition.REPLICA] / job_count == pytest.approx(rates.replica_rate, rel=0.15)
    assert 1 - counts[Disposition.UNDRAWN] / job_count == pytest.approx(factor * rates.total_rate, rel=0.03)
    assert counts[Disposition.ESCALATION] == 0


def test_extra_draws_of_a_supervised_member_are_escalations_in_replica_mode():
    checks = [select_check(draw, derive_rates(0.08), is_supervised=True) for draw in (0.07, 0.31, 0.33)]
    assert checks == [Disposition.REPLICA, Disposition.ESCALATION, Disposition.UNDRAWN]


def test_draw_depends_on_every_argument():
    arguments = (b"s" * 32, b"t" * 16, 1, "member")
    others = (b"S" * 32, b"T" * 16, 2, "other")
    draws = {compute_draw(*arguments[:index], others[index], *arguments[index + 1 :]) for index in range(4)}
    assert len(draws | {compute_draw(*arguments)}) == 5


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


def test_adopted_check_fills_the_window_until_it_is_resolved():
    window = LagWindow()
    window.adopt_check("check")
    assert window.get_lag() >= MAX_LAG_JOB_COUNT
    window.resolve_check("check")
    assert window.get_lag() == 0


@pytest.mark.parametrize("gateway_count", [1, 2, 8, 32])
def test_shares_of_all_gateways_fit_the_bound(gateway_count):
    assert 0 < compute_lag_share(gateway_count) * (gateway_count + 1) <= MAX_LAG_JOB_COUNT
