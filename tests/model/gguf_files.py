"""Writes a checkpoint as a GGUF file, with the names and the layouts of llama.cpp's converter."""

import json
from pathlib import Path

import gguf
import numpy as np
import torch
from gguf import GGMLQuantizationType as GgufType
from gguf import TokenType

from shardex.model.standin import write_standin
from tests.model.checkpoints import create_config, write_checkpoint

GGUF_NAMES = {"qwen3_moe": "qwen3moe", "gpt_oss": "gpt-oss", "glm4_moe": "glm4moe"}
GGUF_NAMES |= {"qwen3_next": "qwen3next", "qwen3_5_text": "qwen35", "qwen3_5_moe_text": "qwen35moe"}
KEYS = {
    "block_count": "num_hidden_layers",
    "context_length": "max_position_embeddings",
    "embedding_length": "hidden_size",
    "feed_forward_length": "intermediate_size",
    "attention.head_count": "num_attention_heads",
    "attention.head_count_kv": "num_key_value_heads",
    "attention.key_length": "head_dim",
    "attention.layer_norm_rms_epsilon": "rms_norm_eps",
    "attention.sliding_window": "sliding_window",
    "expert_count": "num_local_experts",
    "expert_used_count": "num_experts_per_tok",
    "expert_feed_forward_length": "moe_intermediate_size",
    "expert_shared_feed_forward_length": "shared_expert_intermediate_size",
    "ssm.conv_kernel": "linear_conv_kernel_dim",
    "ssm.state_size": "linear_key_head_dim",
    "ssm.group_count": "linear_num_key_heads",
    "ssm.time_step_rank": "linear_num_value_heads",
}
ROPE_KEYS = {
    "rope.freq_base": "rope_theta",
    "rope.scaling.type": "rope_type",
    "rope.scaling.factor": "factor",
    "rope.scaling.original_context_length": "original_max_position_embeddings",
}


def write_source(directory: Path, model_type: str, **settings):
    """Save a model with a stand-in's tokenizer, whose rows are whole groups. Return it as transformers loads it."""
    write_standin(directory, "tiny", 0)
    (directory / "model.safetensors").unlink()
    sizes = {"vocab_size": 1030, "hidden_size": 96, "intermediate_size": 160, "head_dim": 16}
    sizes |= {"moe_intermediate_size": 64} if model_type.endswith("moe") else {}
    sizes |= {"use_sliding_window": False} if model_type == "qwen2" else {}
    return write_checkpoint(directory, create_config(model_type, **sizes | settings))


def convert_delta_net_tensor(config, name, values):
    """Return the tensors by their Hugging Face names. Qwen3-Next's projections are split, and Qwen3.5's reordered."""
    group_count, width = config.linear_num_key_heads, config.linear_num_value_heads * config.linear_value_head_dim
    if "in_proj_qkvz" in name:
        sizes = [config.linear_key_head_dim] * 2 + [width // group_count] * 2
        *parts, gates = (each.flatten(0, 1) for each in values.unflatten(0, (group_count, -1)).split(sizes, 1))
        return {name.replace("qkvz", "qkv"): torch.cat(parts), name.replace("qkvz", "z"): gates}
    values = -values.exp() if name.endswith("A_log") else values.squeeze()
    if config.model_type != "qwen3_next" and ".norm" not in name:
        rows = (values := values.clone()).T if "out_proj" in name else values
        rows = rows[-width:]  # Queries and keys precede the values.
        groups = rows.unflatten(0, (group_count, config.linear_num_value_heads // group_count, -1))
        rows[:] = groups.transpose(0, 1).flatten(0, 2).clone()
    return {name.replace("dt_bias", "dt_proj.bias"): values}


def convert_tensors(oracle):
    """Return float32 values by GGUF name."""
    config, tensors = oracle.config, {}
    for name, values in oracle.state_dict().items():
        if ".experts." in name:
            prefix, kind = name.rpartition(".")[0], "bias" if name.endswith("bias") else "weight"
            is_transposed = config.model_type == "gpt_oss"
            rows = values.mT if is_transposed and kind == "weight" else values
            if "down_proj" in name:
                tensors[f"{prefix}.down_proj.{kind}"] = rows
            else:
                parts = (rows[:, ::2], rows[:, 1::2]) if is_transposed else rows.chunk(2, 1)
                tensors |= {f"{prefix}.gate_proj.{kind}": parts[0], f"{prefix}.up_proj.{kind}": parts[1]}
        elif ".linear_attn." in name:
            tensors |= convert_delta_net_tensor(config, name, values)
        elif name.endswith("norm.weight") and hasattr(config, "linear_num_key_heads"):
            tensors[name] = values + 1
        elif config.model_type == "llama" and (".q_proj" in name or ".k_proj" in name):
            tensors[name] = values.unflatten(0, (-1, 2, config.head_dim // 2)).transpose(1, 2).flatten(0, 2)
        elif name != "lm_head.weight" or not config.tie_word_embeddings:
            tensors[name.replace("sinks", "sinks.weight").replace("_bias", ".bias")] = values
    name = GGUF_NAMES.get(config.model_type, config.model_type)
    (architecture,) = (key for key, value in gguf.MODEL_ARCH_NAMES.items() if value == name)
    names = gguf.get_tensor_name_map(architecture, config.num_hidden_layers)
    return {names.get_name(name, [".weight", ".bias"]): values.numpy().copy() for name, values in tensors.items()}


def create_metadata(directory: Path, config):
    name, rope = GGUF_NAMES.get(config.model_type, config.model_type), config.rope_parameters
    values = {key: getattr(config, setting, None) for key, setting in KEYS.items()}
    values |= {key: rope.get(setting) for key, setting in ROPE_KEYS.items() if rope["rope_type"] == "yarn"}
    values["rope.freq_base"] = float(rope["rope_theta"])
    values["rope.dimension_count"] = int(config.head_dim * rope.get("partial_rotary_factor", 1))
    if head_count := values["ssm.time_step_rank"]:
        values["ssm.inner_size"] = head_count * config.linear_value_head_dim
        values["attention.recurrent_layers"] = [each == "linear_attention" for each in config.layer_types]
        values["expert_count"] = getattr(config, "num_experts", None)
    model = json.loads((directory / "tokenizer.json").read_text())["model"]
    padding = [f"[PAD{index}]" for index in range(len(model["vocab"]), config.vocab_size)]
    kinds = [TokenType.CONTROL] * 3 + [TokenType.NORMAL] * (len(model["vocab"]) - 3) + [TokenType.UNUSED] * len(padding)
    return {
        "general.architecture": name,
        **{f"{name}.{key}": value for key, value in values.items() if value is not None},
        "tokenizer.ggml.model": "gpt2",
        "tokenizer.ggml.pre": "gpt-2",
        "tokenizer.ggml.tokens": sorted(model["vocab"], key=model["vocab"].get) + padding,
        "tokenizer.ggml.token_type": list(map(int, kinds)),
        "tokenizer.ggml.merges": list(map(" ".join, model["merges"])),
        "tokenizer.ggml.bos_token_id": 1,
        "tokenizer.ggml.eos_token_id": 2,
        "tokenizer.chat_template": json.loads((directory / "tokenizer_config.json").read_text())["chat_template"],
    }


def write_gguf(path: Path, metadata, tensors, gguf_type=GgufType.F32, **options) -> None:
    writer = gguf.GGUFWriter(path, metadata["general.architecture"], **options)
    for key, value in metadata.items():
        if key != "general.architecture":
            writer.add_key_value(key, value, gguf.GGUFValueType.get_type(value))
    for name, values in tensors.items():
        is_matrix = values.ndim > 1 and name.endswith("weight") and "gate_inp" not in name and "conv1d" not in name
        tensor_type = gguf_type if is_matrix else GgufType.F32
        if is_matrix and "_exps" in name and metadata["general.architecture"] == "gpt-oss":
            tensor_type = GgufType.MXFP4
        writer.add_tensor(name, gguf.quantize(np.ascontiguousarray(values), tensor_type), raw_dtype=tensor_type)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
