"""Every model that the publisher's test accepts convicts a member that sends noise, and passes an honest one."""

from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from huggingface_hub import snapshot_download
from tokenizers import Tokenizer

from benchmarks.tolerance.cheats import CHEATS
from shardex.audit.auditability import select_auditable_contract
from shardex.audit.judge import create_verdict, judge_jobs
from shardex.audit.policy import select_outcome
from shardex.errors import InvalidInputError
from shardex.ledger.records import Outcome
from shardex.manifest.schema import DEFAULT_KV_DTYPE, STANDIN_KV_DTYPE
from shardex.model.checkpoints.checkpoint import open_checkpoint
from shardex.model.execution import weights
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens, open_model
from shardex.model.standin import write_standin
from tests.audit.outliers import add_norm_gains, write_biased_checkpoint
from tests.model.checkpoints import FAMILY_SETTINGS, VOCABULARY_SIZE, create_config, write_checkpoint

PROMPT_IDS = np.random.default_rng(0).integers(VOCABULARY_SIZE, size=24).tolist()
DECIDED_OUTCOMES = [(Outcome.PASSED, Outcome.CONVICTED)] * 4


def open_auditable_model(directory, kv_dtype):
    manifest, tensors = open_model(directory, 4, kv_dtype=kv_dtype)
    return select_auditable_contract(open_checkpoint(directory), manifest, lambda: None), tensors


def judge_chain(manifest, tensors, token_ids, block_count=4):
    """Return each block's outcomes for an honest member, and for one whose last position is noise."""
    payload, outcomes = encode_tokens(token_ids), []
    for index in range(block_count):
        block, job = Block(manifest, index, tensors), JobInput(payload, 1, Sampling())
        (payload,) = block.replay([job])
        states = block.layout.read_output_states(payload).copy()
        states[-1] = np.random.default_rng(0).standard_normal(states.shape[1]) * states[-1].std()
        claims = [(job, payload), (job, block.layout.replace_output_states(payload, states))]
        honest, noisy = judge_jobs(block, claims)
        assert noisy.score < np.inf  # Its states decide, not its token.
        outcomes.append((select_outcome(honest), select_outcome(noisy)))
    return outcomes


@pytest.mark.parametrize("model_type", ["llama", *FAMILY_SETTINGS])
def test_family_with_large_norm_gains_keeps_detection(tmp_path, model_type):
    write_checkpoint(tmp_path, create_config(model_type))
    add_norm_gains(tmp_path, 12)
    for kv_dtype in ("float32", "int16"):
        assert judge_chain(*open_auditable_model(tmp_path, kv_dtype), PROMPT_IDS) == DECIDED_OUTCOMES


@pytest.mark.parametrize("layer_index", [0, -1])
def test_large_query_and_key_biases_get_float32(tmp_path, layer_index):
    write_biased_checkpoint(tmp_path, 150, [layer_index])
    manifest, tensors = open_auditable_model(tmp_path, "int16")
    assert manifest.contract.get_kv_dtype() == "float32"
    assert judge_chain(manifest, tensors, PROMPT_IDS) == DECIDED_OUTCOMES


def test_small_error_passes_although_its_tolerance_could_not_convict():
    scores, floor = np.array([1e-3, 0.05]), 1e-4
    assert select_outcome(create_verdict(scores[:1], np.array([0.2]), floor, 0)) == Outcome.PASSED
    assert select_outcome(create_verdict(scores[1:], np.array([0.2]), floor, 0)) == Outcome.UNDECIDED
    assert select_outcome(create_verdict(scores[:1], np.array([np.inf]), floor, 0)) == Outcome.UNDECIDED


def judge_random_prompts(manifest, tensors, member):
    """Return the outcomes of `member`, a Block, in jobs whose output starts at the end of the prompt."""
    prompts = np.random.default_rng(0).integers(VOCABULARY_SIZE, size=(8, 48))
    payloads = list(map(encode_tokens, prompts))
    for index in range(member.block_index):
        payloads = Block(manifest, index, tensors).replay([JobInput(each, 44, Sampling()) for each in payloads])
    jobs = [JobInput(each, 44, Sampling()) for each in payloads]
    claims = list(zip(jobs, member.replay(jobs), strict=True))
    return set(map(select_outcome, judge_jobs(Block(manifest, member.block_index, tensors), claims)))


@pytest.fixture
def seeded_drift(monkeypatch):
    """Each block would otherwise get a random pattern of drift."""
    monkeypatch.setattr(weights, "os", SimpleNamespace(urandom=np.random.default_rng(0).bytes))


def test_honest_drift_passes_at_unstable_positions(tmp_path, seeded_drift):
    write_biased_checkpoint(tmp_path, 150, [0])
    manifest, tensors = open_model(tmp_path, 4, kv_dtype="int16")  # As an earlier release published it.
    member = Block(manifest, 0, tensors, manifest.contract.drift_bound)
    assert judge_random_prompts(manifest, tensors, member) == {Outcome.PASSED}


def test_skipped_mlp_does_not_pass_at_unstable_positions(tmp_path):
    write_biased_checkpoint(tmp_path, 150, [-1])
    manifest, tensors = open_model(tmp_path, 4, kv_dtype="int16")
    member = Block(manifest, 3, CHEATS["skip_mlp"](tensors, manifest.blocks[3].start_layer))
    assert judge_random_prompts(manifest, tensors, member) == {Outcome.UNDECIDED}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="biased-keys-admit-int8-weights")
def test_8_bit_weights_do_not_pass_on_a_published_model(tmp_path):
    write_biased_checkpoint(tmp_path, 150, [-1])
    manifest, tensors = open_auditable_model(tmp_path, DEFAULT_KV_DTYPE)
    member = Block(manifest, 3, CHEATS["int8_mlp"](tensors, manifest.blocks[3].start_layer))
    assert Outcome.PASSED not in judge_random_prompts(manifest, tensors, member)


def test_model_that_float32_leaves_undecided_is_refused(tmp_path):
    write_biased_checkpoint(tmp_path, 3000, [-1])
    with pytest.raises(InvalidInputError, match="block_index=3 could not tell skipped work from rounding"):
        open_auditable_model(tmp_path, "float32")


@pytest.mark.parametrize("kind", ["tiny", "small"])
def test_standin_keeps_int16(tmp_path, kind):
    write_standin(tmp_path, kind, 0)
    assert open_auditable_model(tmp_path, STANDIN_KV_DTYPE)[0].contract.is_kv_int16


def test_two_words_hide_no_cheater_on_smollm2(seeded_drift):
    patterns = ["*.json", "model.safetensors"]
    directory = Path(snapshot_download("HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=patterns))
    token_ids = Tokenizer.from_file(str(directory / "tokenizer.json")).encode(" asyncio relatively needs 1").ids
    for kv_dtype in (DEFAULT_KV_DTYPE, "int16"):
        manifest, tensors = open_auditable_model(directory, kv_dtype)
        assert judge_chain(manifest, tensors, token_ids, 1) == DECIDED_OUTCOMES[:1]
    # An earlier release published it with int16.
    assert judge_chain(manifest.replace_kv_dtype("int16"), tensors, token_ids, 1)[0][1] == Outcome.UNDECIDED
    manifest, job = manifest.replace_kv_dtype("int16"), JobInput(encode_tokens(token_ids), 1, Sampling())
    claims = [(job, Block(manifest, 0, tensors, manifest.contract.drift_bound).replay([job])[0]) for _ in range(6)]
    outcomes = list(map(select_outcome, judge_jobs(Block(manifest, 0, tensors), claims)))
    # Flips depend on the processor, and the largest of 100 members' scores was 0.94 of the limit.
    assert outcomes.count(Outcome.PASSED) >= 5 and Outcome.CONVICTED not in outcomes
