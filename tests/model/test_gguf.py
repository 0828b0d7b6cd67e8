"""A GGUF file is published with its own values, settings and tokenizer, or refused by name."""

import functools
import itertools
import random

import gguf
import huggingface_hub
import numpy as np
import pytest
from gguf import GGMLQuantizationType as GgufType
from tokenizers import Tokenizer

from shardex.errors import InvalidInputError
from shardex.model.checkpoints import hub
from shardex.model.checkpoints.hub import resolve_model_directory
from shardex.model.checkpoints.packing import PackingOptions, pack_model
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.execution.rope import compute_frequencies
from shardex.model.job import JobInput, Sampling
from shardex.model.quantization import Q4_DTYPE, Q8_DTYPE, join_mxfp4_groups, widen_values
from shardex.model.reference import encode_tokens, open_model
from shardex.model.text.chat_template import render_template
from shardex.model.text.tokenizer import ModelTokenizer
from shardex.trust.identity import Identity
from tests.model.gguf_files import convert_tensors, create_metadata, write_gguf, write_source

QUERY_NAME = "model.layers.0.self_attn.q_proj.weight"
LLAMA3_ROPE = {"rope_type": "llama3", "factor": 8.0, "low_freq_factor": 1.0, "high_freq_factor": 4.0, "rope_theta": 5e5}


@pytest.fixture(autouse=True)
def use_private_cache(tmp_path, monkeypatch):
    monkeypatch.setattr("huggingface_hub.utils._cache_assets.HF_ASSETS_CACHE", tmp_path / "assets")


def create_source(directory, model_type="llama", **settings):
    oracle = write_source(directory, model_type, **settings)
    return create_metadata(directory, oracle.config), convert_tensors(oracle)


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("llama")
    return directory, *create_source(directory)


def pack_file(path, **options):
    packed = pack_model(resolve_model_directory(str(path)), "model", Identity.generate(), PackingOptions(**options))
    files = {name: file.read(0, file.size_bytes) for name, file in packed.files.items()}
    blocks = (read_tensors(content) for name, content in files.items() if name.endswith(".safetensors"))
    return packed.manifest.content, files, {name: tensor for block in blocks for name, tensor in block.items()}


@pytest.mark.parametrize("model_type", ["llama", "qwen2", "qwen3", "qwen3_moe", "gpt_oss", "glm4_moe"])
def test_published_model_equals_the_original(tmp_path, model_type):
    write_gguf(tmp_path / "model.gguf", *create_source(tmp_path, model_type, tie_word_embeddings=model_type == "qwen3"))
    manifest, _, tensors = pack_file(tmp_path / "model.gguf")
    expected_manifest, expected = open_model(tmp_path, 4)
    assert manifest.architecture == expected_manifest.architecture
    assert tensors.keys() == expected.keys()
    for name, values in expected.items():
        if name.endswith("_blocks"):  # gguf's quantizer writes -0 as 0, and may choose another scale.
            assert_mxfp4_equal(tensors, expected, name)
        elif not name.endswith("_scales"):
            np.testing.assert_array_equal(tensors[name], values, name)


def create_recurrent_source(directory, model_type, value_size=32):
    sizes = {"linear_num_value_heads": 6, "linear_value_head_dim": value_size, "head_dim": 32}
    sizes |= (
        {} if model_type == "qwen3_5_text" else {"moe_intermediate_size": 32, "shared_expert_intermediate_size": 32}
    )
    return create_source(directory, model_type, **sizes)


@pytest.mark.parametrize(
    ("model_type", "is_merged"),
    [("qwen3_next", False), ("qwen3_5_moe_text", False), ("qwen3_5_text", False), ("qwen3_5_text", True)],
)
def test_recurrent_model_computes_the_states_of_the_original(tmp_path, model_type, is_merged):
    metadata, tensors = create_recurrent_source(tmp_path, model_type)
    pairs = {"attn_qkv_gate": ("attn_qkv", "attn_gate"), "ssm_beta_alpha": ("ssm_beta", "ssm_alpha")}
    for index, (name, parts) in itertools.product((0, 1, 2, 4), pairs.items()) if is_merged else ():
        tensors[f"blk.{index}.{name}.weight"] = np.vstack([tensors.pop(f"blk.{index}.{each}.weight") for each in parts])
    write_gguf(tmp_path / "model.gguf", metadata, tensors | {"blk.5.nextn.enorm.weight": np.ones(96, np.float32)})
    models = (open_model(each, 1) for each in (resolve_model_directory(str(tmp_path / "model.gguf")), tmp_path))
    job = JobInput(encode_tokens(range(100, 110)), 1, Sampling())
    states, expected = (Block(manifest, 0, values).compute_states([job], np.dtype("f8")) for manifest, values in models)
    np.testing.assert_allclose(states, expected, atol=1e-3)


@pytest.mark.parametrize(("value_size", "dtype", "tolerance"), [(32, Q4_DTYPE, 0), (16, Q8_DTYPE, 0.003)])
def test_reordered_columns_keep_their_groups_unless_a_group_spans_heads(tmp_path, value_size, dtype, tolerance):
    metadata, tensors = create_recurrent_source(tmp_path, "qwen3_5_text", value_size)
    write_gguf(tmp_path / "model.gguf", metadata, tensors, GgufType.Q4_0)
    published = pack_file(tmp_path / "model.gguf")[2]["model.layers.0.linear_attn.out_proj.weight"]
    stored = gguf.dequantize(gguf.quantize(tensors["blk.0.ssm_out.weight"], GgufType.Q4_0), GgufType.Q4_0)
    assert published.dtype == dtype
    assert (
        np.abs(widen_values(published) - stored.reshape(96, 3, 2, -1).swapaxes(1, 2).reshape(96, -1)).max() <= tolerance
    )


def assert_mxfp4_equal(tensors, expected, name):
    scale_name = name.replace("_blocks", "_scales")
    values = (widen_values(join_mxfp4_groups(each[name], each[scale_name])) for each in (tensors, expected))
    np.testing.assert_array_equal(*values, name)


@pytest.mark.parametrize(
    ("gguf_type", "quantization", "dtype", "tolerance"),
    [
        (GgufType.Q4_0, None, Q4_DTYPE, 0),
        (GgufType.Q8_0, None, Q8_DTYPE, 0),
        (GgufType.Q4_0, "q4", Q4_DTYPE, 0),
        (GgufType.Q5_1, None, Q8_DTYPE, 0.003),
        (GgufType.Q8_0, "q4", Q4_DTYPE, 0.08),
        (GgufType.F16, None, np.float16, 0),
    ],
)
def test_quantized_values_are_kept_where_possible(tmp_path, source, gguf_type, quantization, dtype, tolerance):
    directory, metadata, tensors = source
    write_gguf(tmp_path / "model.gguf", metadata, tensors, gguf_type)
    published = pack_file(tmp_path / "model.gguf", quantization=quantization)[2][QUERY_NAME]
    expected = gguf.dequantize(gguf.quantize(open_model(directory, 4)[1][QUERY_NAME], gguf_type), gguf_type)
    assert published.dtype == dtype
    assert np.abs(widen_values(published) - expected).max() <= tolerance


def test_tokenizer_and_generation_settings_are_those_of_the_file(tmp_path, source):
    directory, metadata, tensors = source
    settings = {"tokenizer.ggml.add_bos_token": True, "general.sampling.temp": 0.6}
    write_gguf(tmp_path / "model.gguf", metadata | settings, tensors)
    manifest, files, _ = pack_file(tmp_path / "model.gguf")
    text, tokenizer = (
        "<|im_start|>user\nIt's 1234  banon é\n\n<|im_end|>",
        Tokenizer.from_buffer(files["tokenizer.json"]),
    )
    assert tokenizer.encode(text).ids == [1, *Tokenizer.from_file(str(directory / "tokenizer.json")).encode(text).ids]
    assert (tokenizer.get_vocab_size(), manifest.eos_token_ids) == (1024, (0, 2))
    assert b'"temperature":0.6}' in files["generation_config.json"]


def load_tokenizer(tmp_path, source, settings):
    write_gguf(tmp_path / "model.gguf", source[1] | settings, source[2])
    _, files, _ = pack_file(tmp_path / "model.gguf")
    return ModelTokenizer(files), files


@pytest.mark.parametrize(
    "template",
    [
        "{{ messages[0].content }}\n",
        "\n  {% for m in messages %}{{ m.content }}{% endfor %}\n  ",
        "{% macro a() %}{{ b() }}{% endmacro %}{% macro b() %}{{ c }}{% endmacro %}{% set c = 'C' %}{{ a() }}\r\n\r\n",
        "{{- bos_token }}{{ messages[0].content }}",
        "{% if true %}{{ bos_token }}{% endif %}{{ messages[0].content }}{{ bos_token }}",
    ],
)
@pytest.mark.parametrize("adds_bos", [False, True])
def test_chat_starts_with_one_bos_token_if_the_file_adds_it(tmp_path, source, template, adds_bos):
    settings = {"tokenizer.ggml.add_bos_token": adds_bos, "tokenizer.chat_template": template}
    tokenizer, files = load_tokenizer(tmp_path, source, settings)
    messages, bos_text = [{"role": "user", "content": "Hello"}], tokenizer.special_texts[1]
    expected = render_template(template, {"messages": messages, "bos_token": bos_text})
    assert tokenizer.render_chat(messages) == (bos_text + expected.removeprefix(bos_text) if adds_bos else expected)
    assert adds_bos or files["chat_template.jinja"].decode() == template


def test_penalty_and_named_templates_are_applied(tmp_path, source):
    settings = {
        "general.sampling.penalty_repeat": 1.05,
        "general.sampling.penalty_last_n": -1,
        "tokenizer.chat_template.tool_use": "{{ tools[0] }}",
        "tokenizer.chat_templates": ["tool_use"],
    }
    tokenizer, _ = load_tokenizer(tmp_path, source, settings)
    assert tokenizer.sampling_defaults.repetition_penalty == 1.05
    assert tokenizer.render_chat([], tools=["tool"]) == "tool"


def test_keys_of_ollamas_converter_are_accepted(tmp_path, source):
    settings = {f"tokenizer.ggml.add_{name}_token": False for name in ("padding", "unknown", "mask", "seperator")}
    write_gguf(tmp_path / "model.gguf", source[1] | settings | {"tokenizer.ggml.eos_token_ids": [2, 7]}, source[2])
    assert pack_file(tmp_path / "model.gguf")[0].eos_token_ids == (0, 2, 7)


def test_unusable_assets_cache_is_named(tmp_path, source, monkeypatch):
    write_gguf(tmp_path / "model.gguf", source[1], source[2])
    create_path = functools.partial(huggingface_hub.cached_assets_path, assets_dir=tmp_path / "model.gguf" / "assets")
    monkeypatch.setattr("shardex.model.checkpoints.gguf_directory.cached_assets_path", create_path)
    with pytest.raises(InvalidInputError, match="HF_ASSETS_CACHE"):
        pack_file(tmp_path / "model.gguf")


def test_shared_expert_of_size_0_is_absent(tmp_path):
    metadata, tensors = create_source(tmp_path, "qwen3_moe")
    write_gguf(tmp_path / "model.gguf", metadata | {"qwen3moe.expert_shared_feed_forward_length": 0}, tensors)
    assert pack_file(tmp_path / "model.gguf")[0].architecture == open_model(tmp_path, 4)[0].architecture


def test_rope_divisors_must_be_those_of_llama_3(tmp_path):
    rope = LLAMA3_ROPE | {"original_max_position_embeddings": 8192}
    metadata, tensors = create_source(tmp_path, rope_parameters=rope, max_position_embeddings=1 << 16)
    architecture = open_model(tmp_path, 4)[0].architecture
    divisors = (5e5 ** (-np.arange(8) / 8) / compute_frequencies(architecture)).astype(np.float32)
    write_gguf(tmp_path / "model.gguf", metadata, tensors | {"rope_freqs.weight": divisors})
    assert pack_file(tmp_path / "model.gguf")[0].architecture == architecture
    write_gguf(tmp_path / "other.gguf", metadata, tensors | {"rope_freqs.weight": divisors[::-1]})
    with pytest.raises(InvalidInputError, match=r"rope_freqs\.weight"):
        pack_file(tmp_path / "other.gguf")


def test_split_file_on_the_hub_is_read_whole(tmp_path, source, monkeypatch):
    write_gguf(tmp_path / "whole.gguf", *source[1:])
    write_gguf(tmp_path / "part.gguf", *source[1:], split_max_tensors=20)
    requests = []
    monkeypatch.setattr(hub, "_download_files", lambda *arguments: requests.append(arguments) or tmp_path)
    assert pack_file("owner/name/part-00002-of-00003.gguf")[1] == pack_file(tmp_path / "whole.gguf")[1]
    assert requests == [("owner/name", ["part-?????-of-00003.gguf"], False)]
    (tmp_path / "part-00003-of-00003.gguf").unlink()
    with pytest.raises(InvalidInputError, match=r"part-00003-of-00003\.gguf: No such file"):
        pack_file(tmp_path / "part-00001-of-00003.gguf")


@pytest.mark.parametrize(
    ("metadata", "tensors", "message"),
    [
        ({"general.architecture": "gemma3"}, {}, "'gemma3'.*gemma3_text.*original safetensors"),
        ({"tokenizer.ggml.model": "llama"}, {}, "model='llama'.*original safetensors"),
        ({"tokenizer.ggml.pre": "falcon"}, {}, "pre='falcon'"),
        ({"tokenizer.ggml.suppress_tokens": [5]}, {}, r"suppress_tokens=\[5\]"),
        ({"tokenizer.ggml.add_space_prefix": True}, {}, "add_space_prefix=True"),
        ({"tokenizer.chat_template.../a": "text"}, {}, r"chat_template\.\.\./a"),
        ({"general.sampling.mirostat": 2}, {}, "mirostat=2"),
        ({"general.sampling.penalty_last_n": 64}, {}, "penalty_last_n=64"),
        ({"general.sampling.new_sampler": 0}, {}, "new_sampler=0"),
        ({"llama.attention.clamp_kqv": 8.0}, {}, r"llama\.attention\.clamp_kqv=8"),
        ({"llama.expert_count": 8}, {}, r"llama\.expert_count=8"),
        ({"llama.rope.dimension_count": 8}, {}, "partial_rotary_factor"),
        ({"llama.block_count": 6}, {}, r"blk\.5\.attn_norm\.weight is missing"),
        ({"llama.block_count": "5"}, {}, "malformed metadata"),
        ({"llama.feed_forward_length": 64}, {}, r"ffn_gate\.weight has shape"),
        ({}, {"blk.0.attn_q.bias": np.ones(96, np.float32)}, r"blk\.0\.attn_q\.bias is not supported"),
        ({}, {"output_norm.weight": np.full(96, np.nan, np.float32)}, "NaN"),
        ({}, {"output.weight": np.full((1030, 96), 1e30, np.float32)}, "NaN or a value too large"),
    ],
)
@pytest.mark.filterwarnings("ignore:overflow")
def test_unsupported_file_is_refused_by_name(tmp_path, source, metadata, tensors, message):
    write_gguf(tmp_path / "model.gguf", source[1] | metadata, source[2] | tensors, GgufType.Q8_0)
    with pytest.raises(InvalidInputError, match=message):
        pack_file(tmp_path / "model.gguf")


def test_damaged_file_is_refused_or_read(tmp_path, source):
    write_gguf(tmp_path / "model.gguf", *source[1:])
    content, generator, refused_count = (tmp_path / "model.gguf").read_bytes(), random.Random(0), 0
    length_offset = content.index(b"token_type") + len(b"token_type") + 8
    offsets = [length_offset + 6, *(generator.randrange(800) for _ in range(40))]
    damaged = [content[:offset] + b"\x7f" + content[offset + 1 :] for offset in offsets]
    for index, each in enumerate([b"", content[:-1000], content[:1000], *damaged]):
        (path := tmp_path / f"{index}.gguf").write_bytes(each)
        try:
            resolve_model_directory(str(path))
        except InvalidInputError:
            refused_count += 1
        assert refused_count >= min(index + 1, 4)
