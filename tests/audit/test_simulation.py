"""The quick form of `benchmarks/cheaters.py simulate`. The seeds are fixed, so the results are exact."""

from types import SimpleNamespace

import pytest

from shardex.audit import lag
from shardex.audit.rates import CONVICTION_PROBABILITY, JOB_HORIZON, MAX_COLLUDING_SHARE, derive_rates
from shardex.testing.audit_simulation import Scenario, simulate_cheater

SCREEN_RATES = derive_rates(0.005)


def compute_convicted_share(scenario, cheater_count):
    job_counts = [simulate_cheater(scenario, seed).job_count for seed in range(cheater_count)]
    return sum(job_count <= JOB_HORIZON for job_count in job_counts) / cheater_count


@pytest.mark.parametrize(
    "scenario",
    [Scenario(derive_rates(0.08), gateway_count=2), Scenario(SCREEN_RATES, MAX_COLLUDING_SHARE, gateway_count=8)],
    ids=["replica mode", "screen mode with collusion"],
)
def test_cheaters_are_convicted_within_the_horizon(scenario):
    assert compute_convicted_share(scenario, 1000) >= CONVICTION_PROBABILITY


@pytest.mark.parametrize(
    "scenario",
    [Scenario(SimpleNamespace(replica_rate=0.01, total_rate=0.01)), Scenario(SCREEN_RATES, colluding_share=0.9)],
    ids=["1% checked", "90% collude"],
)
def test_simulation_detects_a_broken_assumption(scenario):
    assert compute_convicted_share(scenario, 100) < CONVICTION_PROBABILITY


def test_simulation_detects_a_loose_lag_bound(monkeypatch):
    monkeypatch.setattr(lag, "MAX_LAG_JOB_COUNT", 2000)
    assert compute_convicted_share(Scenario(SCREEN_RATES), 100) < CONVICTION_PROBABILITY
