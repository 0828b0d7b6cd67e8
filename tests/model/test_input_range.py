"""A published manifest admits the model's own states and context, and honest members pass on all that it admits."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from shardex.audit.judge import judge_jobs
from shardex.errors import InvalidInputError
from shardex.manifest.schema import NumericContract
from shardex.model.admissibility import is_admissible
from shardex.model.checkpoints.packing import PackingOptions, pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.wire import encode_states
from shardex.trust.identity import Identity
from tests.model.checkpoints import create_config, write_checkpoint

IDENTITY = Identity.generate()
PROMPT_IDS = [7, 20, 21, 22]
YARN = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 512}


def shrink_embedding(model):
    model.model.embed_tokens.weight.data[PROMPT_IDS[0]] *= 1e-20


def add_massive_activations(model):
    model.model.layers[0].post_feedforward_layernorm.weight.data[:8] = 3e5


def scale_mlp_output(model, factor=1e7, layer_index=0):
    for name, weight in model.model.layers[layer_index].mlp.named_parameters():
        if "down_proj" in name:
            weight.data[..., 5, :] *= factor


MODELS = {
    "tiny embedding": ("llama", shrink_embedding),
    "massive activations": ("gemma3_text", add_massive_activations),
    "massive activations without output norms": ("llama", scale_mlp_output),
    "massive activations of experts": ("mixtral", scale_mlp_output),
}


def write_model(directory, model_type, alter_weights):
    model = write_checkpoint(directory / "original", create_config(model_type))
    alter_weights(model)
    model.save_pretrained(directory)
    return model


def pack_manifest(directory, **options):
    return pack_model(directory, "model", IDENTITY, PackingOptions(**options)).manifest


def load_block(directory, manifest, index, drift=0.0):
    return Block(manifest, index, read_tensors(read_block_file(directory, manifest, index)), drift)


@pytest.mark.parametrize(("model_type", "alter_weights"), MODELS.values(), ids=MODELS)
def test_chain_answers_as_transformers_and_passes_the_judge(tmp_path, model_type, alter_weights):
    model = write_model(tmp_path, model_type, alter_weights)
    manifest, payload = pack_manifest(tmp_path).content, np.array(PROMPT_IDS, "<u4").tobytes()
    for index in range(len(manifest.blocks)):
        member = load_block(tmp_path, manifest, index, drift=1e-6)
        assert member.is_admissible(payload)
        assert is_admissible(manifest, index, payload)
        job = JobInput(payload, 1, Sampling())
        (payload,) = member.replay([job])
        (verdict,) = judge_jobs(load_block(tmp_path, manifest, index), [(job, payload)])
        assert (verdict.is_mismatch, verdict.has_unverified_token) == (False, False)
    expected_ids = model(torch.tensor([PROMPT_IDS])).logits[0].argmax(-1).tolist()
    assert member.layout.view_output_tokens(payload)[:, 0].tolist() == expected_ids


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="large-activations-of-other-families: the sample omits this token",
)
def test_range_admits_the_states_that_one_rare_token_causes(tmp_path):
    token_id = 2

    def amplify_one_token(model):
        embeddings = model.model.embed_tokens.weight.data
        embeddings[:, 5], embeddings[token_id, 5] = 0, 1
        model.model.layers[0].self_attn.v_proj.weight.data[:, 5] *= 1e6

    write_model(tmp_path, "llama", amplify_one_token)
    manifest = pack_manifest(tmp_path).content
    job = JobInput(np.array([token_id], "<u4").tobytes(), 1, Sampling())
    assert is_admissible(manifest, 1, *load_block(tmp_path, manifest, 0).replay([job]))


@pytest.mark.parametrize("factor", [1e12, 1e38])
def test_model_whose_states_no_range_admits_is_refused(tmp_path, factor):
    write_model(tmp_path, "llama", lambda model: scale_mlp_output(model, factor))
    with pytest.raises(InvalidInputError, match=r"hidden states reach an RMS of .* members accept at most 1e\+08"):
        pack_manifest(tmp_path)


def test_large_states_inside_the_last_block_keep_the_default_range(tmp_path):
    write_model(tmp_path, "llama", lambda model: scale_mlp_output(model, layer_index=-1))
    assert pack_manifest(tmp_path, kv_dtype="float32").content.contract == NumericContract(wire_dtype="int16")


@pytest.mark.parametrize("wire_dtype", ["int16", "float32"])
@pytest.mark.parametrize("model_type", ["llama", "gemma3_text"])
def test_honest_member_passes_and_a_skip_fails_across_the_widest_range(tmp_path, model_type, wire_dtype):
    write_checkpoint(tmp_path, create_config(model_type))
    manifest = pack_manifest(tmp_path, wire_dtype=wire_dtype).content
    manifest = replace(manifest, contract=replace(manifest.contract, min_input_rms=1e-26, max_input_rms=1e8))
    judge, member = load_block(tmp_path, manifest, 1), load_block(tmp_path, manifest, 1, drift=1e-6)
    rows = np.random.default_rng(0).standard_normal((4, manifest.architecture.hidden_size))
    rows /= np.sqrt(np.square(rows).mean(1, keepdims=True))
    for rms in (0.95e-26, 1.05e-26, *10.0 ** np.arange(-25, 8), 0.95e8, 1.05e8):
        job = JobInput(encode_states(rms * rows, wire_dtype), 1, Sampling())
        assert member.is_admissible(job.payload) == is_admissible(manifest, 1, job.payload) == (1e-26 < rms < 1e8)
        if 1e-26 < rms < 1e8:
            assert not judge_jobs(judge, [(job, *member.replay([job]))])[0].is_mismatch, rms
        if 1e-26 < rms < 1e-20:
            assert judge_jobs(judge, [(job, job.payload)])[0].is_mismatch, rms


@pytest.mark.parametrize("model_type", ["llama", "gemma3_text"])
def test_other_models_keep_the_default_range(tmp_path, model_type):
    write_model(tmp_path, model_type, lambda model: model.model.embed_tokens.weight.data[0].zero_())
    assert pack_manifest(tmp_path, kv_dtype="float32").content.contract == NumericContract(wire_dtype="int16")


def test_yarn_extends_the_context_and_the_reach_of_a_window(tmp_path):
    write_checkpoint(tmp_path, create_config("mistral", rope_scaling=dict(YARN), sliding_window=512))
    architecture = pack_manifest(tmp_path).content.architecture
    assert (architecture.context_length, architecture.window.length) == (2048, 512)


def test_manifest_of_an_earlier_release_keeps_its_id_and_its_weights_still_match(tmp_path):
    model = write_checkpoint(tmp_path / "original", create_config("llama", rope_scaling=dict(YARN)))
    shrink_embedding(model)
    model.save_pretrained(tmp_path)
    current = pack_manifest(tmp_path).content
    architecture = replace(current.architecture, context_length=512)
    previous = replace(current, architecture=architecture, contract=NumericContract(wire_dtype="int16"))
    assert pack_manifest(tmp_path, previous=previous).content == previous != current
    assert read_block_file(tmp_path, previous, 0) == read_block_file(tmp_path, current, 0)
    shrink_embedding(model)
    model.save_pretrained(tmp_path)
    assert pack_manifest(tmp_path, previous=previous).content.architecture == current.architecture


def test_manifest_of_an_earlier_release_keeps_its_id_with_a_yarn_draft_model(tmp_path):
    write_checkpoint(tmp_path, create_config("llama", rope_scaling=dict(YARN)))
    current = pack_manifest(tmp_path, draft_directory=tmp_path).content
    draft = replace(current.draft_model, architecture=replace(current.draft_model.architecture, context_length=512))
    previous = replace(current, draft_model=draft)
    assert pack_manifest(tmp_path, draft_directory=tmp_path, previous=previous).content == previous != current


@pytest.mark.parametrize("rms", [1e-40, 1e-33, 1e-26, 1e-24, 1.0])
def test_token_of_a_nearly_tied_tiny_state_does_not_depend_on_drift(tmp_path, rms):
    model = write_checkpoint(tmp_path, create_config("llama", rms_norm_eps=1e-5))
    manifest = pack_manifest(tmp_path).content
    first, second = (model.lm_head.weight * model.model.norm.weight)[10:12].detach().double().numpy()
    difference = first - second
    row = first - difference * (first @ difference) / (difference @ difference)  # Tokens 10 and 11 tie.
    noise = 1 + 1e-6 * np.random.default_rng(0).standard_normal((64, len(row)))
    states = (row / np.sqrt(np.mean(row**2)) * rms * noise).astype(np.float32)
    exact, *drifting = (load_block(tmp_path, manifest, 3, drift).get_head() for drift in (0.0, 1e-6, 1e-5))
    token_ids = np.arange(manifest.architecture.vocabulary_size)
    expected_ids = [exact.compute_exact_logits(state, token_ids).argmax() for state in states]
    assert set(expected_ids) == {10, 11}
    for head in (exact, *drifting):
        assert head.sample_tokens(states, [(Sampling(), 0)] * len(states)) == expected_ids
