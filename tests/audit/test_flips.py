"""The quick form of benchmarks/tolerance/flips.py. Each test also shows that a part of the flip noise is needed."""

import numpy as np
import pytest

from benchmarks.tolerance.flips import Victim, force_flips, judge_claims, search_jobs
from benchmarks.tolerance.inputs import Model
from shardex.audit.judge import judge_jobs
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens
from shardex.model.standin import write_standin


@pytest.fixture(scope="module")
def standin(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    return Model(directory)


def test_framing_by_flips_that_add_up_over_a_natural_input(standin):
    block = standin.blocks[1]
    (job,) = standin.create_job_source(1, "long", np.random.default_rng(0))(1)
    results = judge_claims(block, [(job, force_flips(standin, block, job, 64))])
    assert (results["production_conviction_count"], results["no_flip_noise_conviction_count"]) == (0, 1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="aligned-input-frames-member: the bound covers one position"
)
def test_framing_by_the_worst_flip_of_every_element_at_every_position(standin):
    block = standin.blocks[0]
    job = JobInput(encode_tokens(np.random.default_rng(1).integers(1024, size=2000)), 1, Sampling())
    assert not judge_jobs(block, [(job, force_flips(standin, block, job, 256))])[0].is_mismatch


def test_framing_by_one_key_element_that_flips_at_many_positions(standin):
    block, victim = standin.blocks[1], Victim(standin, 1)
    jobs = search_jobs(standin, victim, repeat_count=64, job_count=2, step_count=400, seed=0)
    results = judge_claims(block, list(zip(jobs, victim.block.replay(jobs), strict=True)))
    assert results["production_conviction_count"] == 0 < results["production_max_ratio"]  # It exceeds the floor.
    results = judge_claims(block, [(jobs[0], force_flips(standin, block, jobs[0], 16))])
    assert results["production_conviction_count"] == 0
    assert results["no_aligned_keys_max_ratio"] > 1.25 * results["production_max_ratio"]
