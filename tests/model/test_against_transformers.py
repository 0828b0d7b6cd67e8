"""The block's mathematics against transformers in float32."""

import json
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from huggingface_hub import snapshot_download
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer

from shardex.member.selftest import check_block
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.checkpoints.packing import PackingOptions, pack_model
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.execution.drift import Drift
from shardex.model.execution.matrix import Matrix
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import ReferenceModel, encode_tokens, generate_tokens, open_model
from shardex.trust.identity import Identity
from tests.model.checkpoints import (
    FAMILY_SETTINGS,
    ORIGINAL_LENGTH,
    create_config,
    load_mxfp4_checkpoint,
    remove_tensors,
    write_checkpoint,
    write_fp8_checkpoint,
    write_mistral3_checkpoint,
)

CONFIGURATIONS = {
    "multi_head": {"num_key_value_heads": 6},
    "grouped_query": {},
    "multi_query": {"num_key_value_heads": 1},
    "tied_embeddings": {"tie_word_embeddings": True},
    "explicit_head_size": {"head_dim": 32},
    "linear": {"rope_parameters": {"rope_type": "linear", "factor": 4.0, "rope_theta": 1e4}},
    "llama3": {
        "rope_parameters": {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0}
        | {"rope_theta": 5e3}
        | ORIGINAL_LENGTH
    },
    "yarn": {"rope_parameters": {"rope_type": "yarn", "factor": 8.0, "rope_theta": 1e4} | ORIGINAL_LENGTH},
}


def create_oracle(directory: Path, settings: dict, dtype: torch.dtype = torch.float32):
    return write_checkpoint(directory, create_config("llama", **settings), dtype)


def load_chain(directory: Path, drift: float = 0.0) -> list[Block]:
    manifest, tensors = open_model(directory, block_count=4)
    return [Block(manifest, index, tensors, drift) for index in range(4)]


def assert_logits_match(directory: Path, oracle) -> None:
    token_ids = np.random.default_rng(0).integers(203, size=300).tolist()
    chain = load_chain(directory)
    job = JobInput(encode_tokens(token_ids), 1, Sampling())
    reference_states = chain[0].embed_input(job.payload).astype(np.float64)
    for block in chain:
        (states,) = block.compute_states([job])
        job = JobInput(block.replay([job])[0], 1, Sampling())
        reference_states = block.compute_reference(reference_states, np.matmul)
    with torch.inference_mode():
        expected = oracle(torch.tensor([token_ids])).logits[0].numpy()
    assert expected.std() > 0.5
    for rows in (states, reference_states):
        np.testing.assert_allclose(list(chain[-1].get_head().iterate_logits(rows)), expected, rtol=0, atol=5e-4)
    with torch.inference_mode():
        output_ids = generate_tokens(chain, token_ids[:130], 12, Sampling())
        assert oracle(torch.tensor([token_ids[:130] + output_ids])).logits[0, 129:-1].argmax(1).tolist() == output_ids


@pytest.mark.parametrize("name", CONFIGURATIONS)
def test_logits_match(tmp_path, name):
    assert_logits_match(tmp_path, create_oracle(tmp_path, CONFIGURATIONS[name]))


@pytest.mark.parametrize("model_type", FAMILY_SETTINGS)
def test_family_matches(tmp_path, model_type):
    assert_logits_match(tmp_path, write_checkpoint(tmp_path, create_config(model_type), torch.bfloat16))
    assert read_config(tmp_path).architecture.family == model_type


@pytest.mark.parametrize(("head_size", "rotary_size"), [(12, 12), (72, 36), (128, 96)])
def test_longrope_matches_within_the_original_context(tmp_path, head_size, rotary_size):
    factors = [1 + index / 7 for index in range(rotary_size // 2)]
    config = create_config(
        "phi3",
        hidden_size=2 * head_size,
        num_attention_heads=2,
        num_key_value_heads=1,
        initializer_range=0.9 * head_size**-0.5,
        max_position_embeddings=9600,
        original_max_position_embeddings=300,  # The length of the compared sequence.
        partial_rotary_factor=rotary_size / head_size,
        rope_scaling={"type": "longrope", "short_factor": factors, "long_factor": [8.0] * len(factors)},
    )
    assert_logits_match(tmp_path, write_checkpoint(tmp_path, config))
    assert read_config(tmp_path).architecture.context_length == 300


@pytest.mark.parametrize("model_type", ["qwen3_moe", "glm4_moe"])
def test_experts_match_without_normalized_weights(tmp_path, model_type):
    assert_logits_match(tmp_path, write_checkpoint(tmp_path, create_config(model_type, norm_topk_prob=False)))


@pytest.mark.parametrize(
    ("model_type", "settings", "dense_indices"),
    [
        ("qwen3_moe", {"mlp_only_layers": [1, 4], "intermediate_size": 700}, (1, 4)),
        ("qwen3_moe", {"decoder_sparse_step": 2}, (0, 2, 4)),
        ("glm4_moe", {"first_k_dense_replace": 3, "n_shared_experts": 5}, (0, 1, 2)),
    ],
)
def test_dense_layers_among_experts_match(tmp_path, model_type, settings, dense_indices):
    assert_logits_match(tmp_path, write_checkpoint(tmp_path, create_config(model_type, **settings)))
    assert read_config(tmp_path).architecture.dense_layers.layer_indices == dense_indices


def test_prediction_layer_of_glm_is_not_published(tmp_path):
    oracle = write_checkpoint(tmp_path, create_config("glm4_moe"))
    tensors = remove_tensors(tmp_path) | {"model.layers.5.eh_proj.weight": torch.ones(72, 144)}
    safetensors.torch.save_file(tensors, tmp_path / "model.safetensors")
    assert_logits_match(tmp_path, oracle)


def test_gpt_oss_matches_beyond_its_clamps(tmp_path):
    config = create_config("gpt_oss")
    write_checkpoint(tmp_path, config)
    tensors = remove_tensors(tmp_path)
    for name in tensors:
        if name.endswith("gate_up_proj_bias"):
            tensors[name] *= 100
        elif name.endswith("down_proj_scales"):
            tensors[name] -= 4
    safetensors.torch.save_file(tensors, tmp_path / "model.safetensors", {"format": "pt"})
    assert_logits_match(tmp_path, load_mxfp4_checkpoint(tmp_path))


def test_text_model_is_extracted_from_multimodal_gemma(tmp_path):
    vision = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    config = AutoConfig.for_model("gemma3", text_config=create_config("gemma3_text"), vision_config=vision)
    assert_logits_match(tmp_path, write_checkpoint(tmp_path, config))
    packed = pack_model(tmp_path, "gemma", Identity.generate())
    file = packed.files["config.json"]
    (tmp_path / "config.json").write_bytes(file.read(0, file.size_bytes))
    assert AutoConfig.from_pretrained(tmp_path).model_type == "gemma3_text"
    assert read_config(tmp_path).architecture == packed.manifest.content.architecture


@pytest.mark.parametrize("write_model", [write_mistral3_checkpoint, write_fp8_checkpoint])
def test_published_files_of_a_converted_checkpoint_are_the_same_model(tmp_path, write_model):
    source, copy = tmp_path / "source", tmp_path / "copy"
    oracle = write_model(source)
    assert_logits_match(source, oracle)
    files, tensors = pack_model(source, "model", Identity.generate()).files, {}
    for file in (file for path, file in files.items() if path.endswith(".safetensors")):
        tensors |= safetensors.torch.load(file.read(0, file.size_bytes))
    copy.mkdir()
    safetensors.torch.save_file(tensors, copy / "model.safetensors", {"format": "pt"})
    (copy / "config.json").write_bytes(files["config.json"].read(0, files["config.json"].size_bytes))
    assert_logits_match(copy, oracle)
    assert_logits_match(copy, AutoModelForCausalLM.from_pretrained(copy, dtype=torch.float32))


@pytest.mark.parametrize("model_type", FAMILY_SETTINGS)
def test_omitted_settings_have_the_defaults_of_transformers(tmp_path, model_type):
    settings = {"model_type": model_type, "hidden_size": 4096, "intermediate_size": 128, "num_hidden_layers": 30}
    settings |= {"num_attention_heads": 32, "vocab_size": 40_000}
    settings |= {
        "gpt_oss": {"quantization_config": {"quant_method": "mxfp4"}},
        "glm4_moe": {"attention_bias": True},
    }.get(model_type, {})
    (tmp_path / "config.json").write_text(json.dumps(settings))
    architecture = read_config(tmp_path).architecture
    AutoConfig.from_pretrained(tmp_path).save_pretrained(tmp_path)
    assert read_config(tmp_path).architecture == architecture


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
def test_logits_match_with_16_bit_weights(tmp_path, dtype):
    assert_logits_match(tmp_path, create_oracle(tmp_path, {}, dtype))


def test_greedy_tokens_of_smollm2_match_through_a_drifting_chain():
    directory = Path(
        snapshot_download("HuggingFaceTB/SmolLM2-135M-Instruct", allow_patterns=["*.json", "model.safetensors"])
    )
    tokenizer = AutoTokenizer.from_pretrained(directory)
    messages = [{"role": "user", "content": "Explain in two sentences why the sky is blue."}]
    prompt = tokenizer.apply_chat_template(messages, add_generation_prompt=True, return_tensors="pt")["input_ids"]
    oracle = AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
    expected = oracle.generate(prompt, max_new_tokens=24, do_sample=False)[0, prompt.shape[1] :].tolist()
    prompt_ids = prompt[0].tolist()
    assert generate_tokens(load_chain(directory, drift=1e-6), prompt_ids, len(expected), Sampling()) == expected
    reference = ReferenceModel(directory)
    assert reference.check_tokens(prompt_ids, expected, Sampling())
    assert not reference.check_tokens(prompt_ids, [*expected[:-1], expected[-1] + 1], Sampling())


@pytest.mark.parametrize(
    ("model_type", "drift_seed"), [*((name, None) for name in FAMILY_SETTINGS), ("qwen3_5_text", 24)]
)
def test_quantized_family_passes_its_selftest(tmp_path, monkeypatch, model_type, drift_seed):
    if drift_seed is not None:
        seed = drift_seed.to_bytes(32, "little")
        monkeypatch.setattr("shardex.model.execution.weights.Drift", lambda error, _: Drift(error, seed))
    sizes = {"hidden_size": 96, "intermediate_size": 160, "moe_intermediate_size": 32}
    write_checkpoint(tmp_path, create_config(model_type, **sizes))
    packed = pack_model(tmp_path, "model", Identity.generate(), PackingOptions(quantization="q4"))
    manifest = packed.manifest.content
    for index in (0, 3):
        file = packed.files[manifest.blocks[index].file.path]
        blocks = [Block(manifest, index, read_tensors(file.read(0, file.size_bytes)), drift) for drift in (1e-6, 0)]
        result = check_block(*blocks, first_seed=0)
        assert not result.failure
        assert (drift_seed, index) != (24, 0) or result.max_score > result.tolerance_floor  # A sensitive position.


@pytest.mark.parametrize("error", [1e-3, 0.3])
def test_selftest_fails_a_machine_whose_kernels_agree_with_themselves_but_not_with_float64(
    tmp_path, monkeypatch, error
):
    """Only the float64 products read panels. So every use of the kernels differs from them, also in a noisy run."""

    def read_other_panels(matrix, *arguments):
        weights = read_panels(matrix, *arguments)
        return weights * np.random.default_rng(0).choice([1 - error, 1 + error], weights.shape).astype(weights.dtype)

    write_checkpoint(tmp_path, create_config("qwen3_5_text"))
    manifest, tensors = open_model(tmp_path, 4, kv_dtype="int16")
    block, read_panels = Block(manifest, 1, tensors), Matrix._read_panels
    monkeypatch.setattr(Matrix, "_read_panels", read_other_panels)
    assert "above tolerance" in check_block(block, block, first_seed=0).failure


@pytest.mark.parametrize("type_key", ["rope_type", "type"])
@pytest.mark.parametrize("has_parameters", [False, True])
def test_gemma_merges_rope_scaling_into_its_parameters(tmp_path, has_parameters, type_key):
    write_checkpoint(tmp_path, create_config("gemma3_text"))
    config = json.loads((tmp_path / "config.json").read_text()) | {"rope_scaling": {type_key: "linear", "factor": 2.0}}
    config["rope_parameters"]["full_attention"] = {"rope_type": "default", "rope_theta": 500.0}
    if not has_parameters:
        del config["rope_parameters"]
    (tmp_path / "config.json").write_text(json.dumps(config))
    assert_logits_match(tmp_path, AutoModelForCausalLM.from_pretrained(tmp_path))
