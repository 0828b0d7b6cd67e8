"""The rounding errors of a recurrent state add up over rows that repeat."""

import numpy as np
from msgspec.structs import replace

from benchmarks.tolerance.recurrence import create_job, create_recurrent_members, write_model
from shardex.audit import judge
from shardex.model.execution.block import Block
from shardex.model.execution.recurrence import DeltaNet
from shardex.model.reference import open_model


def test_only_noise_that_repeats_acquits_a_member_that_updates_its_state_by_position(tmp_path, monkeypatch):
    write_model(tmp_path, layer_count=1)
    manifest, tensors = open_model(tmp_path, 4)
    block = Block(replace(manifest, contract=replace(manifest.contract, tolerance_floor=1e-5)), 1, tensors)
    honest, cheaters = create_recurrent_members(tmp_path, block, tensors)
    monkeypatch.setattr(judge, "BIAS_SIGNS", judge.BIAS_SIGNS[:2])  # Further runs only raise the tolerance.

    def is_convicted(job, output):
        return judge.judge_jobs(block, [(job, output)])[0].is_mismatch

    short_job, job = (create_job(block, "equal", count, np.random.default_rng(0)) for count in (64, 4096))
    assert is_convicted(short_job, *cheaters["float16_state"]([short_job]))
    (output,) = honest["by_position"]([job])
    assert not is_convicted(job, output)
    monkeypatch.setattr(DeltaNet, "_state_factors", property(lambda _: None, lambda *_: None), raising=False)
    assert is_convicted(job, output)
