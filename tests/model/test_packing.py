import fnmatch
import itertools
import json
import shutil
import tracemalloc

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from shardex.errors import InvalidInputError, NotFoundError
from shardex.manifest.merkle import compute_root, hash_leaf
from shardex.manifest.schema import CHUNK_SIZE_BYTES, Architecture, Experts, RopeScaling
from shardex.model.checkpoints import hub, packing
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.checkpoints.packing import PackingOptions, has_same_weights, pack_model
from shardex.model.checkpoints.safetensors_format import encode_header, read_tensors
from shardex.model.layout import get_tensor_shapes, partition_layers
from shardex.model.standin import write_standin
from shardex.model.text.tokenizer import ModelTokenizer
from shardex.trust.identity import Identity

IDENTITY = Identity(bytes(32))
NORM_NAME = "model.norm.weight"

LONGROPE_SETTINGS = {
    "model_type": "phi3",
    "architectures": None,
    "rope_scaling": {"type": "longrope", "short_factor": [1, 0]},
}


@pytest.fixture
def directory(tmp_path):
    write_standin(tmp_path, "tiny", 0)
    return tmp_path


def pack_directory(directory, **options):
    return pack_model(directory, "model", IDENTITY, PackingOptions(**options))


def update_config(directory, **changes):
    path = directory / "config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | changes))


def load_weights(directory):
    return safetensors.numpy.load((directory / "model.safetensors").read_bytes())


def update_weights(directory, changes):
    """Replace tensors; None deletes one."""
    tensors = {name: tensor for name, tensor in (load_weights(directory) | changes).items() if tensor is not None}
    safetensors.numpy.save_file(tensors, directory / "model.safetensors")


def shard_weights(directory):
    tensors = load_weights(directory)
    weight_map = {name: f"model-{index % 3}.safetensors" for index, name in enumerate(tensors)}
    for file_name in set(weight_map.values()):
        part = {name: tensor for name, tensor in tensors.items() if weight_map[name] == file_name}
        safetensors.numpy.save_file(part, directory / file_name)
    (directory / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    (directory / "model.safetensors").unlink()


def read_block(packed, block_index):
    file = packed.files[packed.manifest.content.blocks[block_index].file.path]
    return read_tensors(file.read(0, file.size_bytes))


@pytest.mark.parametrize(("kind", "layers_per_block"), [("tiny", 1), ("small", 2)])
@pytest.mark.parametrize("index", range(6))
def test_standin_has_the_documented_blocks(tmp_path, kind, layers_per_block, index):
    write_standin(tmp_path, kind, index)
    blocks = pack_directory(tmp_path).manifest.content.blocks
    assert [block.stop_layer - block.start_layer for block in blocks] == [layers_per_block] * (4 + index % 5)


def test_standins_are_reproducible_and_distinct(tmp_path):
    blocks = []
    for name, index in [("a", 0), ("b", 0), ("c", 5)]:
        write_standin(tmp_path / name, "tiny", index)
        blocks.append(set(pack_directory(tmp_path / name).manifest.content.blocks))
    assert blocks[0] == blocks[1]
    assert blocks[0].isdisjoint(blocks[2])


def test_standin_tokenizer_covers_the_vocabulary_and_any_text(directory):
    tokenizer = ModelTokenizer({path.name: path.read_bytes() for path in directory.glob("token*")})
    assert tokenizer.decode_tokens(tokenizer.encode_text("Grüße, 世界 ban")) == "Grüße, 世界 ban"
    assert all(tokenizer.decode_tokens([token_id]) for token_id in range(3, 1024))
    assert read_config(directory).eos_token_ids[0] in tokenizer.encode_chat([{"role": "user", "content": "hi"}])


def test_blocks_hold_every_tensor_once(directory):
    update_weights(directory, {NORM_NAME: np.ones(128, np.float16)})
    packed = pack_directory(directory)
    expected = load_weights(directory)
    for block_index in range(4):
        for name, tensor in read_block(packed, block_index).items():
            np.testing.assert_array_equal(tensor, expected.pop(name))
    assert not expected


def test_shard_roots_match_the_file_bytes(tmp_path):
    write_standin(tmp_path, "small", 0)
    packed = pack_directory(tmp_path, shard_size_bytes=3 * CHUNK_SIZE_BYTES)
    assert len(packed.manifest.content.blocks[0].file.shards) == 3
    for entry in packed.manifest.content.files:
        content = packed.files[entry.path].read(0, packed.files[entry.path].size_bytes)
        for shard in entry.shards:
            data, content = content[: shard.size_bytes], content[shard.size_bytes :]
            chunks = [data[offset : offset + CHUNK_SIZE_BYTES] for offset in range(0, len(data), CHUNK_SIZE_BYTES)]
            assert compute_root([hash_leaf(chunk) for chunk in chunks]) == shard.root
        assert not content


def test_sharded_checkpoint_gives_the_same_manifest(directory):
    expected = pack_directory(directory).manifest
    shard_weights(directory)
    assert pack_directory(directory).manifest == expected


def test_tied_embedding_is_in_the_first_and_last_block(directory):
    update_config(directory, tie_word_embeddings=True)
    assert not pack_directory(directory).manifest.content.architecture.has_tied_embeddings
    update_weights(directory, {"lm_head.weight": None, "model.layers.0.self_attn.rotary_emb.inv_freq": np.ones(2, "f")})
    packed = pack_directory(directory)
    assert packed.manifest.content.architecture.has_tied_embeddings
    assert ["model.embed_tokens.weight" in read_block(packed, index) for index in range(4)] == [1, 0, 0, 1]


def test_output_head_counts_toward_the_last_block():
    smollm2 = Architecture(576, 1536, 30, 9, 3, 64, 49152, 8192, 1e-5, 1e5)
    assert list(map(len, partition_layers(smollm2, 4))) == [10, 9, 9, 2]
    assert list(map(len, partition_layers(replace(smollm2, vocabulary_size=1 << 20), 8))) == [5, 4, 4, 4, 4, 4, 4, 1]


def test_large_model_is_balanced_by_size_as_well():
    llama_70b = Architecture(8192, 28672, 80, 64, 8, 128, 128256, 8192, 1e-5, 5e5)
    assert list(map(len, partition_layers(llama_70b, 8))) == [9, 11, 11, 10, 10, 10, 10, 9]
    qwen3_30b = Architecture(2048, 768, 48, 32, 4, 128, 151936, 8192, 1e-6, 1e6)
    qwen3_30b = replace(qwen3_30b, family="qwen3_moe", experts=Experts(128, 8, True))
    assert list(map(len, partition_layers(qwen3_30b, 8))) == [6, 7, 7, 7, 7, 6, 6, 2]


def test_previous_manifest_keeps_its_division_of_layers(tmp_path, monkeypatch):
    write_standin(tmp_path, "small", 0)
    with monkeypatch.context() as patch:
        patch.setattr(packing, "partition_layers", lambda *_: [range(3), range(3, 5), range(5, 7), range(7, 8)])
        previous = pack_directory(tmp_path).manifest
    assert pack_directory(tmp_path).manifest != previous
    assert pack_directory(tmp_path, previous=previous.content).manifest == previous
    assert len(pack_directory(tmp_path, previous=previous.content, block_count=5).manifest.content.blocks) == 5


@pytest.mark.parametrize("options", [{}, {"quantization": "q4"}, {"shard_size_bytes": 2 * CHUNK_SIZE_BYTES}])
def test_weight_comparison_is_independent_of_layer_ranges(tmp_path, monkeypatch, options):
    write_standin(tmp_path, "small", 0)
    with monkeypatch.context() as patch:
        patch.setattr(packing, "partition_layers", lambda *_: [range(3), range(3, 5), range(5, 7), range(7, 8)])
        earlier = pack_directory(tmp_path, **options).manifest.content

    def matches_earlier_weights(**changes):
        return has_same_weights(tmp_path, pack_directory(tmp_path, **options | changes).manifest.content, earlier)

    assert matches_earlier_weights()
    assert matches_earlier_weights(block_count=5)
    assert not matches_earlier_weights(quantization="q8")
    update_weights(tmp_path, {NORM_NAME: 2 * load_weights(tmp_path)[NORM_NAME]})  # Only the last block changes.
    assert not matches_earlier_weights()


def test_memory_does_not_grow_with_the_model(directory):
    update_config(directory, hidden_size=1024, intermediate_size=4096)
    shapes = get_tensor_shapes(read_config(directory).architecture, range(4))
    with (directory / "model.safetensors").open("wb") as file:
        file.write(encode_header({name: ("F32", shape) for name, shape in shapes.items()}))
        size_bytes = file.truncate(file.tell() + sum(4 * int(np.prod(shape)) for shape in shapes.values()))
    tracemalloc.start()
    try:
        pack_directory(directory)
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < 16 << 20 < size_bytes / 16


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"rope_scaling": {"type": "linear", "factor": 2}}, RopeScaling("linear", 2.0)),
        ({"rope_parameters": {"rope_type": "default", "rope_theta": 1e4}}, None),
        (
            {"rope_scaling": {"rope_type": "llama3", "factor": 8, "original_max_position_embeddings": 64}},
            RopeScaling("llama3", 8.0, 64),
        ),
        (
            {"rope_parameters": {"rope_type": "yarn", "factor": 4, "attention_factor": 1.5, "truncate": True}},
            RopeScaling("yarn", 4.0, 8192, attention_factor=1.5),
        ),
    ],
)
def test_rope_scaling_is_read_in_both_notations(directory, changes, expected):
    update_config(directory, **changes)
    assert read_config(directory).architecture.rope_scaling == expected


def test_generation_config_overrides_the_eos_token(directory):
    (directory / "generation_config.json").write_text('{"eos_token_id": [5, 6]}')
    assert pack_directory(directory).manifest.content.eos_token_ids == (5, 6)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"model_type": "gpt2"}, "model_type='gpt2'"),
        ({"architectures": ["LlamaForSequenceClassification"]}, "LlamaForSequenceClassification"),
        ({"hidden_act": "gelu"}, "hidden_act='gelu'"),
        ({"attention_bias": True}, "attention_bias"),
        ({"quantization_config": {"bits": 4}}, "quantization_config"),
        ({"quantization_config": {"quant_method": "awq"}}, "AWQ format.*unquantized safetensors"),
        ({"quantization_config": {"quant_method": "gptq"}}, "GPTQ format.*unquantized safetensors"),
        ({"quantization_config": {"quant_method": "fp8", "weight_block_size": None}}, "weight_block_size.*unquantized"),
        ({"quantization_config": {"quant_method": "fp8", "activation_scheme": "static"}}, "static.*unquantized"),
        # The unquantized model would be refused too, so it is not advised.
        (
            {"quantization_config": {"quant_method": "fp8"}, "model_type": "minimax_m2"},
            "'minimax_m2'.*any weight format",
        ),
        ({"model_type": "gpt_oss", "architectures": None}, "quant_method=None.*MXFP4 experts"),
        ({"model_type": "gpt_oss", "architectures": None, "swiglu_limit": 10}, "swiglu_limit=10"),
        ({"model_type": "gpt_oss", "architectures": None, "intermediate_size": 40}, "intermediate_size=40.*MXFP4"),
        ({"model_type": "glm4_moe", "architectures": None}, "attention_bias=False"),
        ({"model_type": "glm4_moe", "architectures": None, "attention_bias": True, "n_group": 8}, "n_group=8"),
        ({"quantization_config": {"quant_method": "awq"}, "hidden_act": "gelu"}, "hidden_act='gelu'"),
        ({"time_step_limit": [0, float("inf")], "model_type": "nemotron_h"}, "model_type='nemotron_h'"),
        ({"time_step_limit": [0, float("inf")]}, "Infinity is not a JSON value"),
        (
            {"model_type": "mistral3", "text_config": {"model_type": "ministral3"}},
            "text_config.model_type='ministral3'",
        ),
        ({"partial_rotary_factor": 0.5}, "partial_rotary_factor"),
        ({"layer_types": ["sliding_attention"] * 4}, "layer_types"),
        (
            {"model_type": "gemma3_text", "architectures": None, "final_logit_softcapping": 30.0},
            "final_logit_softcapping",
        ),
        ({"model_type": "qwen3_moe", "architectures": None, "decoder_sparse_step": 0}, "decoder_sparse_step"),
        ({"auto_map": {"AutoModelForCausalLM": "modeling.OtherForCausalLM"}}, "auto_map"),
        ({"auto_map": {"AutoConfig": "someone/code--configuration.LlamaConfig"}}, "auto_map"),
        ({"model_type": "qwen2", "architectures": None}, "q_proj.bias is missing"),
        ({"rope_scaling": {"type": "dynamic", "factor": 2}}, "rope_type='dynamic'"),
        ({"rope_scaling": {"type": "yarn", "factor": 2, "mscale": 1}}, "mscale"),
        ({"rope_scaling": {"type": "yarn", "factor": 2, "truncate": 2}}, "truncate"),
        ({"rope_scaling": {"type": "linear"}}, "factor"),
        ({"rope_scaling": {"type": "longrope"}}, "rope_type='longrope'"),
        ({"rope_scaling": {"type": "yarn", "factor": 2, "short_factor": [1]}}, "short_factor"),
        (LONGROPE_SETTINGS, "short_factor of 16 entries"),
        (LONGROPE_SETTINGS | {"partial_rotary_factor": 0.125}, "rope_divisors entry=0"),
        ({"hidden_size": "128"}, "hidden_size"),
        ({"num_attention_heads": 0}, "head_count=0"),
        ({"intermediate_size": 300}, "gate_proj.weight has shape"),
        ({"num_hidden_layers": 5}, "model.layers.4.input_layernorm.weight is missing"),
        ({"shardex_block_count": 5}, "block_count=5 exceeds layer_count=4"),
        ({"shardex_block_count": 3}, "block_count=3"),
    ],
)
def test_unsupported_setting_is_refused_by_name(directory, changes, message):
    update_config(directory, **changes)
    with pytest.raises(InvalidInputError, match=message):
        pack_directory(directory)


@pytest.mark.parametrize(
    ("name", "tensor"),
    [
        ("model.layers.0.self_attn.q_proj.bias", np.ones(128, np.float32)),
        (NORM_NAME, np.ones(128, np.int8)),
        (NORM_NAME, np.full(128, np.nan, np.float32)),
        (NORM_NAME, None),
    ],
)
def test_unsupported_tensor_is_refused_by_name(directory, name, tensor):
    update_weights(directory, {name: tensor})
    with pytest.raises(InvalidInputError, match=name):
        pack_directory(directory)


@pytest.mark.parametrize(
    ("name", "is_deleted"),
    [
        *itertools.product(["config.json", "model-1.safetensors", "model.safetensors.index.json"], [False, True]),
        ("tokenizer.json", False),
    ],
)
def test_damaged_file_is_refused_by_name(directory, name, is_deleted):
    shard_weights(directory)
    path = directory / name
    path.write_bytes(path.read_bytes()[:-5])
    if is_deleted:
        path.unlink()
    with pytest.raises(InvalidInputError, match=name):
        pack_directory(directory)


def test_model_without_a_tokenizer_is_packed_with_a_warning(directory, caplog):
    (directory / "tokenizer.json").unlink()
    assert "tokenizer.json" not in pack_directory(directory).files
    assert "only token IDs" in caplog.text


def test_path_traversal_in_the_index_is_refused(directory):
    shard_weights(directory)
    (directory / "model.safetensors.index.json").write_text('{"weight_map": {"x": "../model.safetensors"}}')
    with pytest.raises(InvalidInputError, match="not a file name"):
        pack_directory(directory)


def test_source_truncated_after_hashing_is_reported(directory):
    packed = pack_directory(directory)
    (directory / "model.safetensors").write_bytes(b"")
    with pytest.raises(InvalidInputError, match="truncated"):
        read_block(packed, 0)


def test_path_that_is_not_a_directory_is_named(directory):
    assert resolve_model_directory(str(directory), is_offline=True) == directory
    for path in (directory / "absent", directory / "config.json"):
        with pytest.raises(NotFoundError, match=path.name):
            resolve_model_directory(str(path), is_offline=True)


@pytest.mark.parametrize("deleted_name", ["config.json", "model.safetensors"])
def test_gguf_directory_is_refused_by_format(directory, deleted_name):
    (directory / deleted_name).rename(directory / "model-q4_k_m.gguf")
    with pytest.raises(InvalidInputError, match=r"to publish a GGUF file, name that file"):
        pack_directory(directory)


def test_tied_checkpoint_may_store_only_the_output_head(directory):
    update_config(directory, tie_word_embeddings=True)
    update_weights(directory, {"lm_head.weight": None})
    expected = pack_directory(directory).manifest
    embedding = load_weights(directory)["model.embed_tokens.weight"]
    update_weights(directory, {"lm_head.weight": embedding, "model.embed_tokens.weight": None})
    assert pack_directory(directory).manifest == expected


@pytest.mark.parametrize("template", ["{% for %}", "{{ messages[0].content.missing() }}"])
def test_broken_chat_template_is_refused_before_signing(directory, template):
    (directory / "chat_template.jinja").write_text(template)
    with pytest.raises(InvalidInputError, match="chat template failed"):
        pack_directory(directory)


def test_indexed_shards_of_any_name_are_downloaded(directory, tmp_path_factory, monkeypatch):
    expected, snapshot = pack_directory(directory).manifest, tmp_path_factory.mktemp("snapshot")
    (directory / "model.safetensors").rename(directory / "part[1].safetensors")
    (directory / "model.safetensors.index.json").write_text('{"weight_map": {"x": "part[1].safetensors"}}')
    (directory / "consolidated.safetensors").write_bytes(b"unused")

    def download_snapshot(name, allow_patterns, local_files_only):
        for path in directory.iterdir():
            if any(fnmatch.fnmatch(path.name, pattern) for pattern in allow_patterns):
                shutil.copy(path, snapshot)
        return snapshot

    monkeypatch.setattr(hub, "snapshot_download", download_snapshot)
    monkeypatch.setattr(hub, "get_cached_repo_tree", lambda name, revision: [])
    assert pack_directory(resolve_model_directory("owner/name")).manifest == expected
    assert not (snapshot / "consolidated.safetensors").exists()
