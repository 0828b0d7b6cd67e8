"""The quick form of benchmarks/tolerance/honest.py."""

from pathlib import Path

import pytest
from huggingface_hub import snapshot_download

from benchmarks.tolerance.honest import measure_family
from benchmarks.tolerance.inputs import FAMILIES, Model
from shardex.audit import judge
from shardex.model.standin import write_standin


@pytest.fixture(scope="module", params=[("float32", "float32"), ("int16", "float32"), ("int16", "int16")], ids="-".join)
def standin(tmp_path_factory, request):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    return Model(directory, *request.param)


@pytest.mark.parametrize("block_index", [1, 3])
@pytest.mark.parametrize("family", FAMILIES)
def test_no_honest_member_is_convicted(standin, family, block_index):
    tally = measure_family(standin, block_index, family, comparison_count=20 if family == "long" else 200, seed=0)
    assert tally.counts["convictions"] == 0
    if family in ("natural", "one_token", "long"):
        assert tally.counts["screen_disagreements"] == tally.counts["above_0.0001"] == 0


def test_judge_without_noisy_runs_convicts_honest_members(standin, monkeypatch):
    """Shows that the searched inputs are hostile, and that the count of convictions can be positive."""
    monkeypatch.setattr(judge, "BIAS_SIGNS", ())
    assert measure_family(standin, 3, "zero_update", comparison_count=100, seed=0).counts["convictions"] > 10


def test_massive_activations_of_smollm2_convict_no_honest_member():
    patterns = ["*.json", "model.safetensors"]
    model = Model(Path(snapshot_download("HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=patterns)))
    for block_index in (1, 2, 3):
        assert measure_family(model, block_index, "natural", comparison_count=27, seed=0).counts["convictions"] == 0
