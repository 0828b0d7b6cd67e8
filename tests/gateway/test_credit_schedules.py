"""Each client gets a prefix of one generation, and pays once for what was written to it; see `credit_simulation`."""

import pytest

from tests.gateway.credit_simulation import load_model, run_schedule

SEEDS = range(16)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return load_model(tmp_path_factory.mktemp("standin"))


@pytest.mark.parametrize("seed", SEEDS)
def test_client_pays_once_for_a_prefix_of_one_generation(model, seed):
    violations, simulation = run_schedule(seed, model)
    assert violations == [], simulation.faults
    assert sum(each.outcome == "complete" for each in simulation.clients.values()) >= 5
