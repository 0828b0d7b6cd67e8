"""The quick form of benchmarks/tolerance/honest.py."""

from pathlib import Path

import msgspec
import numpy as np
import pytest
from huggingface_hub import snapshot_download
from msgspec.structs import replace

from benchmarks.tolerance.cancellation import create_block, judge_claims
from benchmarks.tolerance.expert_framing import run_attack
from benchmarks.tolerance.flips import measure_max_ratio
from benchmarks.tolerance.honest import measure_family
from benchmarks.tolerance.inputs import EXPERT_FAMILIES, FAMILIES, Model
from benchmarks.tolerance.thresholds import WEAKENINGS
from shardex.audit import judge
from shardex.audit.evidence import Evidence, EvidenceFile
from shardex.ledger.receipt import Receipt, compute_digest, sign_receipt
from shardex.model.checkpoints.packing import PackingOptions, pack_model
from shardex.model.execution.block import Block
from shardex.model.job import JobInput
from shardex.model.standin import write_standin
from shardex.trust.identity import Identity
from tests.model.checkpoints import create_config, write_checkpoint, write_standin_like
from tests.support import run_shardex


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


@pytest.mark.parametrize("model_type", ["gpt_oss", "glm4_moe", "qwen3_next"])
def test_no_honest_member_of_a_mixture_of_experts_is_convicted(tmp_path, model_type):
    write_standin_like(tmp_path, model_type)
    model = Model(tmp_path, "float32", search_step_count=20)
    for family in EXPERT_FAMILIES:
        tally = measure_family(model, 3, family, comparison_count=9 if family == "long" else 90, seed=0)
        assert tally.counts["convictions"] == 0
        if (model_type, family) == ("qwen3_next", "natural"):  # Python 3.11.2's corpus gives one job a near tie.
            # At most that job's 9 screens disagree, and each of them is shown to be such a flip.
            assert tally.counts["screen_disagreements"] == tally.counts["screen_disagreements_at_ties"] <= 9
        elif family in ("natural", "long", "ties"):  # With ties, members run different experts.
            assert bool(tally.counts["screen_disagreements"]) == (family == "ties")


@pytest.mark.parametrize("kv_dtype", ["int16", "float32"])
@pytest.mark.parametrize("attack", ["ties", "close_scores"])
def test_framing_by_tied_experts(tmp_path, attack, kv_dtype):
    write_checkpoint(tmp_path, create_config("qwen3_moe", num_hidden_layers=12))
    counts = run_attack(tmp_path, attack, kv_dtype, input_count=2)
    assert counts["inputs_with_flips"] == 2
    assert counts["convictions"] == counts["undecided"] == counts["spans_suspended"] == 0


def test_framing_by_ties_in_a_steep_router(tmp_path):
    write_checkpoint(tmp_path, create_config("qwen3_moe", num_hidden_layers=12))
    counts = run_attack(tmp_path, "steep_ties", "int16", input_count=4)
    assert counts["convictions"] == counts["convictions_at_factor_2"] == 0 < counts["convictions_at_factor_1e-09"]


def test_framing_by_a_state_that_cancels_before_a_router(tmp_path):
    write_checkpoint(tmp_path, create_config("qwen3_moe", num_hidden_layers=12))
    counts = run_attack(tmp_path, "cancellation", "int16", input_count=2)
    assert counts["convictions"] == 0 < counts["undecided"]


def test_judge_without_noisy_runs_convicts_honest_members(standin, monkeypatch):
    """Shows that the searched inputs are hostile, and that the count of convictions can be positive."""
    monkeypatch.setattr(judge, "BIAS_SIGNS", ())
    assert measure_family(standin, 3, "zero_update", comparison_count=100, seed=0).counts["convictions"] > 10


@pytest.fixture(scope="module")
def smollm2():
    patterns = ["*.json", "model.safetensors"]
    return Model(Path(snapshot_download("HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=patterns)))


def test_massive_activations_of_smollm2_convict_no_honest_member(smollm2):
    for block_index in (1, 2, 3):
        assert measure_family(smollm2, block_index, "natural", comparison_count=27, seed=0).counts["convictions"] == 0


def test_framing_by_a_state_that_cancels(smollm2):
    """The file is from `python -m benchmarks.tolerance.cancellation MODEL --seeds 4 --job-count 4 --output FILE`."""
    content = Path(__file__).with_name("cancelled-states.msgpack").read_bytes()
    block, claims = create_block(smollm2, 2), msgspec.msgpack.decode(content, type=list[tuple[JobInput, bytes]])
    results = judge_claims(block, claims)
    assert results["production_conviction_count"] == 0 < results["no_norm_test_conviction_count"]
    assert all(verdict.has_unverified_token for verdict in judge.judge_jobs(block, claims))  # The sender is checked.


@pytest.mark.parametrize("kv_dtype", ["int16", "float32"])
def test_framing_by_a_softmax_threshold(smollm2, monkeypatch, kv_dtype):
    """The files hold jobs from `python -m benchmarks.tolerance.thresholds MODEL --seeds 1 --kv-dtype DTYPE`."""
    content = Path(__file__).with_name(f"softmax-threshold-{kv_dtype}.msgpack").read_bytes()
    claims = msgspec.msgpack.decode(content, type=list[tuple[JobInput, bytes]])
    monkeypatch.setattr(smollm2, "manifest", smollm2.manifest.replace_kv_dtype(kv_dtype))
    block = create_block(smollm2, 4)
    assert all(verdict.has_unverified_token and not verdict.is_mismatch for verdict in judge.judge_jobs(block, claims))
    with WEAKENINGS["score_test"], WEAKENINGS["shared_noise"], WEAKENINGS["alignment"]:
        assert any(verdict.is_mismatch for verdict in judge.judge_jobs(block, claims))


def test_framing_by_repeated_rows(smollm2, monkeypatch):
    """The file holds a job from the `--linear` search in journal/framing-searches.md."""
    content = Path(__file__).with_name("repeated-rows.msgpack").read_bytes()
    claims = msgspec.msgpack.decode(content, type=list[tuple[JobInput, bytes]])
    monkeypatch.setattr(smollm2, "manifest", smollm2.manifest.replace_kv_dtype("float32"))
    block = create_block(smollm2, 2)
    with WEAKENINGS["alignment"]:
        ratio = measure_max_ratio(block, claims)
        with WEAKENINGS["shared_noise"]:
            assert 0 < ratio < 0.5 < measure_max_ratio(block, claims)


def test_framing_by_an_input_that_is_aligned_with_the_drift(smollm2, monkeypatch):
    """The file holds a job from `python -m benchmarks.tolerance.alignment MODEL --block-indices 1 --output FILE`."""
    content = Path(__file__).with_name("aligned-drift.msgpack").read_bytes()
    claims = msgspec.msgpack.decode(content, type=list[tuple[JobInput, bytes]])
    monkeypatch.setattr(smollm2, "manifest", smollm2.manifest.replace_kv_dtype("float32"))
    block = Block(smollm2.manifest, 1, smollm2.tensors)
    assert not any(verdict.is_mismatch or verdict.has_unverified_token for verdict in judge.judge_jobs(block, claims))
    assert all(verdict.is_mismatch for verdict in judge.judge_jobs(block, claims, allows_alignment=False))


@pytest.mark.parametrize(
    ("file_name", "layer_count", "kv_dtype"),
    [
        ("cancelled-states", 2, "int16"),
        ("softmax-threshold-int16", 4, "int16"),
        ("softmax-threshold-float32", 4, "float32"),
        ("aligned-drift", 9, "float32"),
    ],
)
def test_framing_of_a_resumed_job(smollm2, monkeypatch, file_name, layer_count, kv_dtype):
    """The job inherits all rows but the last, so the judge sees no error at the crafted positions."""
    content = Path(__file__).with_name(f"{file_name}.msgpack").read_bytes()
    monkeypatch.setattr(smollm2, "manifest", smollm2.manifest.replace_kv_dtype(kv_dtype))
    block = create_block(smollm2, layer_count)
    for job, output in msgspec.msgpack.decode(content, type=list[tuple[JobInput, bytes]]):
        digest = compute_digest(job.payload[: -block.layout.input_row_size_bytes])
        resumed = replace(job, prompt_token_count=block.layout.count_positions(job.payload), prefix_commitment=digest)
        (verdict,) = judge.judge_jobs(block, [(resumed, output)])
        assert not verdict.is_mismatch and verdict.score > 0


@pytest.mark.parametrize(
    "format_version",
    [2, pytest.param(1, marks=pytest.mark.xfail(strict=True, reason="relabelled-evidence-frames-member"))],
)
def test_evidence_of_aligned_drift_proves_no_wrong_output(smollm2, tmp_path, format_version):
    member, salt, path = Identity.generate(), bytes(16), tmp_path / "evidence"
    manifest = pack_model(smollm2.directory, "model", member, PackingOptions(4, kv_dtype="float32")).manifest
    content = Path(__file__).with_name("aligned-drift.msgpack").read_bytes()
    job, output = msgspec.msgpack.decode(content, type=list[tuple[JobInput, bytes]])[0]
    counts = smollm2.blocks[1].layout.count_positions(job.payload), job.prompt_token_count
    digests = compute_digest(job.payload, salt), compute_digest(output, salt)
    receipt = Receipt(salt, manifest.manifest_id, 1, member.node_id, *counts, job.sampling, *digests, salt)
    evidence = Evidence(sign_receipt(receipt, member), job.payload, output)
    path.write_bytes(msgspec.msgpack.encode(EvidenceFile(format_version, manifest.signed, evidence)))
    assert "does not prove" in run_shardex("audit", "verify", path, "--model", smollm2.directory, expected_status=1)


@pytest.mark.parametrize("block_index", [0, 1])
def test_natural_states_do_not_excuse_a_skipped_last_position(smollm2, block_index):
    block = smollm2.blocks[block_index]
    (job,) = smollm2.create_job_source(block_index, "natural", np.random.default_rng(3))(1)
    (states,) = block.compute_states([job])
    states[-1] = block.embed_input(job.payload)[-1]
    assert judge.judge_jobs(block, [(job, block.encode_output(job, states))])[0].is_mismatch
