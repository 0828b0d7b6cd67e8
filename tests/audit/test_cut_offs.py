"""The check of a last block covers `top_k` and `min_p`."""

import pytest
from msgspec.structs import replace

from shardex.audit.judge import judge_jobs
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens, open_model
from shardex.model.standin import write_standin


@pytest.mark.parametrize("cut_off", [{"top_k": 20}, {"min_p": 0.2}])
def test_ignoring_a_cut_off_convicts_and_drift_does_not(tmp_path, cut_off):
    write_standin(tmp_path, "tiny", 0)
    manifest, tensors = open_model(tmp_path, block_count=1)
    job = JobInput(encode_tokens(range(200)), 1, Sampling(1.0, 0.95, 7, **cut_off))
    outputs = Block(manifest, 0, tensors, drift=1e-6).replay([job, replace(job, sampling=Sampling(1.0, 0.95, 7))])
    verdicts = judge_jobs(Block(manifest, 0, tensors), [(job, output) for output in outputs])
    assert [verdict.is_mismatch for verdict in verdicts] == [False, True]
