"""A recurrent cache gives the states of one uninterrupted run, after any rollbacks and shared prefixes."""

import gc
import json

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from transformers import AutoConfig, AutoModelForCausalLM

from shardex.chain.branches import MAX_UNCOMMITTED_COUNT
from shardex.chain.layout import ChainLayout
from shardex.errors import InvalidInputError
from shardex.manifest.limits import check_architecture
from shardex.manifest.schema import Architecture, BlockEntry, FileEntry, Manifest, NumericContract, Recurrence
from shardex.model.arrays import REFERENCE_DTYPE
from shardex.model.cache_layout import compute_cache_size_bytes
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.checkpoints.packing import pack_model
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.kernels.program import SNAPSHOT_INTERVAL
from shardex.model.layout import get_tensor_shapes
from shardex.model.reference import encode_tokens
from shardex.trust.identity import Identity
from tests.model.checkpoints import create_config, remove_tensors, write_checkpoint
from tests.model.test_against_transformers import assert_logits_match
from tests.model.test_kernels import use_all_threads  # noqa: F401

CAPACITY = 2048
RECURRENCE = Recurrence(2, 4, 20, 24, 4, (0, 2))


def create_block(recurrence=RECURRENCE, thread_count=1) -> Block:
    architecture = Architecture(72, 100, 3, 4, 2, 16, 301, CAPACITY, 1e-6, 1e4, family="qwen3_5_text")
    architecture, generator = replace(architecture, recurrence=recurrence), np.random.default_rng(0)
    tensors = {
        name: (generator.standard_normal(shape) / np.sqrt(np.prod(shape[1:]))).astype("f4")
        for name, shape in get_tensor_shapes(architecture, range(3)).items()
    }
    tensors |= {name: tensor - 5 for name, tensor in tensors.items() if name.endswith("A_log")}  # A long memory.
    blocks = (BlockEntry(0, 3, FileEntry("", ())),)
    manifest = Manifest(1, "random", "", architecture, NumericContract(), blocks, (), (), 1)
    return Block(manifest, 0, tensors, thread_count=thread_count)


def compute_states(block, token_ids, dtype=np.float32):
    return block.compute_states([JobInput(encode_tokens(token_ids), 1, Sampling())], np.dtype(dtype))[0]


def measure_cache_bytes(cache) -> int:
    states, logs = (pool.page_size_bytes for pool in cache._chunk_pools)
    chunk_bytes = sum(states + logs * bool(chunk.log) for chunk in cache._chunks.values())
    return chunk_bytes + len(cache._pages) * cache.pool.page_size_bytes


@pytest.mark.usefixtures("use_all_threads")
@pytest.mark.parametrize(
    ("recurrence", "thread_count"),
    [
        (Recurrence(1, 1, 1, 1, 1, (0,)), 1),
        (Recurrence(3, 9, 21, 70, 16, (1, 2)), 3),
        (Recurrence(2, 4, 128, 128, 4, (0, 1, 2)), 2),
        (Recurrence(1, 2, 256, 256, 2, (2,)), 8),
    ],
)
def test_kernels_equal_the_reference(recurrence, thread_count):
    block, generator = create_block(recurrence, thread_count), np.random.default_rng(0)
    lengths = [(1, 1), (3, 3), (1, 32), (7, 70), (259, 300), (9, 4)]
    jobs = [
        JobInput(encode_tokens(generator.integers(301, size=total)), prompt, Sampling()) for prompt, total in lengths
    ]
    for states, expected in zip(block.compute_states(jobs), block.compute_states(jobs, REFERENCE_DTYPE), strict=True):
        np.testing.assert_allclose(states, expected, atol=3e-4)


@pytest.mark.parametrize("seed", range(6))
def test_rollbacks_and_prefixes_change_no_state(seed):
    block, generator = create_block(), np.random.default_rng(seed)
    sequences = [(block.create_cache(CAPACITY), [], 0)]  # With its tokens, and the lowest count that it may return to.
    for _ in range(60):
        cache, token_ids, min_count = sequences.pop(generator.integers(len(sequences)))
        action, count = generator.integers(4), int(generator.integers(min_count, len(token_ids) + 1))
        if action == 0:
            cache.truncate(min_count := count)
            token_ids = token_ids[:count]
        elif action == 1:
            requested_count = count if generator.integers(2) else int(generator.integers(len(token_ids) + 1))
            (copy := block.create_cache(CAPACITY)).share_prefix(cache, requested_count)
            snapshot_count = requested_count // SNAPSHOT_INTERVAL * SNAPSHOT_INTERVAL
            assert copy.token_count == requested_count or (copy.token_count == snapshot_count < min_count)
            sequences.append((copy, token_ids[: copy.token_count], copy.token_count))
            min_count = max(min_count, copy.token_count)
        new_ids = generator.integers(301, size=generator.choice([1, 2, 31, 32, 33, 64, 256, 500])).tolist()
        if len(token_ids + new_ids) <= CAPACITY:
            states, token_ids = block.extend_cache(cache, encode_tokens(new_ids), len(new_ids)), token_ids + new_ids
            np.testing.assert_allclose(states, compute_states(block, token_ids)[-len(new_ids) :], atol=1e-5)
            assert measure_cache_bytes(cache) <= compute_cache_size_bytes(block.manifest, range(3), len(token_ids))
        sequences.append((cache, token_ids, max(min_count, len(token_ids) - MAX_UNCOMMITTED_COUNT)))


def test_old_positions_are_restorable_only_at_snapshots():
    block, token_ids = create_block(), np.random.default_rng(0).integers(301, size=1300).tolist()
    block.extend_cache(cache := block.create_cache(CAPACITY), encode_tokens(token_ids), 1)
    assert ChainLayout(block.manifest).prefix_stride == SNAPSHOT_INTERVAL == 512
    assert [cache.find_restorable_count(count) for count in (511, 512, 1000, 1024, 1268)] == [0, 512, 512, 1024, 1268]
    with pytest.raises(InvalidInputError, match="nearest is at 512"):
        cache.truncate(1000)
    for count in (512, 0):
        cache.truncate(count)
        states = block.extend_cache(cache, encode_tokens(token_ids[count : count + 40]), 40)
        np.testing.assert_allclose(states, compute_states(block, token_ids[: count + 40])[count:], atol=1e-5)
    pools, cache = cache._chunk_pools, None
    gc.collect()
    block.release_spare_memory()
    assert [pool.resident_size_bytes for pool in pools] == [0, 0]


@pytest.mark.parametrize("model_type", ["qwen3_5", "qwen3_5_moe"])
def test_text_model_is_extracted_from_qwen3_5_as_it_ships(tmp_path, model_type):
    """It has a vision model, a prediction layer, multimodal RoPE, and two tensors for all experts of a layer."""
    source, copy = tmp_path / "source", tmp_path / "copy"
    rope = {"rope_type": "default", "rope_theta": 1e7, "mrope_section": [2, 2, 1], "mrope_interleaved": True}
    text = create_config(f"{model_type}_text", rope_parameters=rope, tie_word_embeddings=model_type == "qwen3_5")
    oracle = write_checkpoint(source, text)
    remove_tensors(source)
    tensors = {name.replace("model.", "model.language_model."): each for name, each in oracle.state_dict().items()}
    tensors |= {"mtp.fc.weight": torch.ones(72, 144), "model.visual.pos_embed.weight": torch.ones(4, 4)}
    if text.tie_word_embeddings:
        del tensors["lm_head.weight"]
    safetensors.torch.save_file(tensors, source / "model.safetensors")
    AutoConfig.for_model(model_type, text_config=text, tie_word_embeddings=text.tie_word_embeddings).save_pretrained(
        source
    )
    assert_logits_match(source, oracle)

    files, tensors = pack_model(source, "model", Identity.generate()).files, {}
    for file in (file for path, file in files.items() if path.endswith(".safetensors")):
        tensors |= safetensors.torch.load(file.read(0, file.size_bytes))
    copy.mkdir()
    safetensors.torch.save_file(tensors, copy / "model.safetensors", {"format": "pt"})
    (copy / "config.json").write_bytes(files["config.json"].read(0, files["config.json"].size_bytes))
    assert_logits_match(copy, AutoModelForCausalLM.from_pretrained(copy, dtype=torch.float32))


def test_qwen3_next_matches_with_dense_layers_and_a_prediction_layer(tmp_path):
    types = ["full_attention", "linear_attention", "full_attention", "linear_attention", "full_attention"]
    config = create_config("qwen3_next", layer_types=types, mlp_only_layers=[1, 2], norm_topk_prob=False)
    oracle = write_checkpoint(tmp_path, config)
    tensors = remove_tensors(tmp_path) | {"mtp.fc.weight": torch.ones(72, 144)}
    safetensors.torch.save_file(tensors, tmp_path / "model.safetensors")
    assert_logits_match(tmp_path, oracle)


@pytest.mark.parametrize(
    ("model_type", "settings", "message"),
    [
        ("qwen3", {"layer_types": ["linear_attention"] * 5}, "layer_types has linear_attention"),
        ("qwen3_next", {"layer_types": ["sliding_attention"] * 5}, "layer_types has sliding_attention"),
        ("qwen3_next", {"layer_types": ["linear_attention"]}, "layer_types has 1 entries"),
        ("qwen3_next", {"layer_types": None, "full_attention_interval": 0}, "full_attention_interval=0"),
        ("qwen3_next", {"attn_output_gate": False}, "attn_output_gate"),
        ("qwen3_next", {"linear_key_head_dim": 257}, "key_size=257"),
        ("qwen3_next", {"linear_num_value_heads": 3}, "value_head_count=3"),
        ("qwen3_next", {"linear_conv_kernel_dim": 0}, "convolution_length=0"),
    ],
)
def test_unsupported_setting_is_refused_by_name(tmp_path, model_type, settings, message):
    (tmp_path / "config.json").write_text(json.dumps(create_config(model_type).to_dict() | settings))
    with pytest.raises(InvalidInputError, match=message):
        read_config(tmp_path)


@pytest.mark.parametrize(
    "changes", [{"family": "llama"}, {"recurrence": None}, {"recurrence": replace(RECURRENCE, layer_indices=(0, 3))}]
)
def test_manifest_with_an_inconsistent_recurrence_is_refused(changes):
    check_architecture(architecture := create_block().manifest.architecture)
    with pytest.raises(InvalidInputError, match="recurrence"):
        check_architecture(replace(architecture, **changes))
