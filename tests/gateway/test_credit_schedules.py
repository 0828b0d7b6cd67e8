"""Each client gets a prefix of one generation, and pays once for what was written to it; see `credit_simulation`."""

from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.gateway.scheduler.running import billing
from shardex.gateway.scheduler.serving import hold_owners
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


def add_any_part(ownership, part, _opening_count):
    return ownership if ownership.find_part(part.request_id) else replace(ownership, parts=(*ownership.parts, part))


@pytest.mark.parametrize(
    ("target", "name", "replacement"),
    [
        (hold_owners, "add_part", add_any_part),
        (billing, "compute_earlier_credit", lambda *_: 0),
    ],
)
def test_simulation_finds_a_defect(model, target, name, replacement):
    with mock.patch.object(target, name, replacement):
        assert any(run_schedule(seed, model)[0] for seed in range(100))
