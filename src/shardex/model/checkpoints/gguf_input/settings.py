"""Translates GGUF metadata into the settings of config.json. A key without a translation is refused by name."""

from typing import Any

import gguf
import numpy as np

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture
from shardex.model.checkpoints.gguf_input.reader import GgufModel
from shardex.model.execution.rope import compute_frequencies
from shardex.model.families import FAMILIES

ROPE_DIVISORS_NAME = "rope_freqs.weight"
ORIGINAL_ADVICE = "publish the original safetensors model instead"
# The `model_type` of each GGUF architecture, and the settings that it implies.
_ARCHITECTURES: dict[str, tuple[str, dict[str, Any]]] = {
    "llama": ("llama", {}),
    "qwen2": ("qwen2", {}),
    "qwen3": ("qwen3", {}),
    "qwen3moe": ("qwen3_moe", {"norm_topk_prob": True}),
    "gpt-oss": ("gpt_oss", {"quantization_config": {"quant_method": "mxfp4"}}),
    "glm4moe": ("glm4_moe", {"attention_bias": True}),
    "qwen35": ("qwen3_5_text", {}),
    "qwen35moe": ("qwen3_5_moe_text", {}),
    "qwen3next": ("qwen3_5_moe_text", {}),  # The same model, and GGUF separates its projections as Qwen3.5 does.
}
_SETTING_NAMES = {
    "context_length": "max_position_embeddings",
    "embedding_length": "hidden_size",
    "feed_forward_length": "intermediate_size",
    "attention.head_count": "num_attention_heads",
    "attention.head_count_kv": "num_key_value_heads",
    "attention.key_length": "head_dim",
    "attention.layer_norm_rms_epsilon": "rms_norm_eps",
    "attention.sliding_window": "sliding_window",
    "rope.freq_base": "rope_theta",
    "expert_used_count": "num_experts_per_tok",
    "expert_feed_forward_length": "moe_intermediate_size",
    "expert_shared_count": "n_shared_experts",
    "expert_weights_scale": "routed_scaling_factor",
    "expert_weights_norm": "norm_topk_prob",
    "expert_group_count": "n_group",
    "expert_group_used_count": "topk_group",
    "leading_dense_block_count": "first_k_dense_replace",
    "expert_shared_feed_forward_length": "shared_expert_intermediate_size",
    "full_attention_interval": "full_attention_interval",
    "ssm.conv_kernel": "linear_conv_kernel_dim",
    "ssm.state_size": "linear_key_head_dim",
    "ssm.group_count": "linear_num_key_heads",
    "ssm.time_step_rank": "linear_num_value_heads",
}
_ROPE_NAMES = {
    "rope.scaling.type": "rope_type",
    "rope.scaling.factor": "factor",
    "rope.scaling.original_context_length": "original_max_position_embeddings",
    "rope.scaling.yarn_beta_fast": "beta_fast",
    "rope.scaling.yarn_beta_slow": "beta_slow",
    "rope.scaling.yarn_truncate": "truncate",
}
_EXPERT_COUNT_NAMES = ("num_experts", "num_local_experts", "n_routed_experts")
_LLAMA3_SCALING = {"rope_type": "llama3", "low_freq_factor": 1.0, "high_freq_factor": 4.0}


def create_settings(model: GgufModel) -> dict[str, Any]:
    """Metadata of an unexpected type raises TypeError, and a missing key KeyError."""
    name = model.metadata["general.architecture"]
    if name not in _ARCHITECTURES:
        raise InvalidInputError(
            f"general.architecture={name!r:.200} is not one of {', '.join(_ARCHITECTURES)}; "
            f"if its model_type is one of {', '.join(FAMILIES)}, {ORIGINAL_ADVICE}"
        )
    model_type, implied_settings = _ARCHITECTURES[name]
    family, prefix = FAMILIES[model_type], f"{name}."
    values = {key.removeprefix(prefix): value for key, value in model.metadata.items() if key.startswith(prefix)}
    settings = {
        "architectures": [family.class_names[0]],
        "model_type": model_type,
        **implied_settings,
        **{setting: values.pop(key) for key, setting in _SETTING_NAMES.items() if key in values},
        "num_hidden_layers": values.pop("block_count") - values.pop("nextn_predict_layers", 0),
        "vocab_size": model.tensors["token_embd.weight"].shape[0],
        "tie_word_embeddings": "output.weight" not in model.tensors,
    }
    settings.setdefault("num_key_value_heads", settings["num_attention_heads"])
    head_size = settings.setdefault("head_dim", settings["hidden_size"] // settings["num_attention_heads"])
    if (rotary_size := values.pop("rope.dimension_count", head_size)) != head_size or family.recurrent_projections:
        settings["partial_rotary_factor"] = rotary_size / head_size
    if family.recurrent_projections:
        settings["linear_value_head_dim"] = values.pop("ssm.inner_size") // settings["linear_num_value_heads"]
        values.pop("rope.dimension_sections", None)  # In text, the position IDs among which they select are equal.
        if flags := values.pop("attention.recurrent_layers", [])[: settings["num_hidden_layers"]]:
            settings["layer_types"] = ["linear_attention" if flag else "full_attention" for flag in flags]
    if family.expert_names:
        count_name = next(each for each in _EXPERT_COUNT_NAMES if each in family.defaults)
        settings[count_name] = values.pop("expert_count")
    rope = {setting: values.pop(key) for key, setting in _ROPE_NAMES.items() if key in values}
    if divisors := model.tensors.get(ROPE_DIVISORS_NAME):  # `check_rope_divisors` verifies this guess.
        rope = _LLAMA3_SCALING | {"factor": float(divisors.data.max()), "original_max_position_embeddings": 8192}
    if rope.get("rope_type", "none") != "none":
        settings["rope_scaling"] = ({"truncate": False} if model_type == "gpt_oss" else {}) | rope
    implied_values = {
        "vocab_size": settings["vocab_size"],
        "attention.value_length": head_size,
        "attention.causal": True,
        "expert_gating_func": gguf.ExpertGatingFuncType["SIGMOID" if family.has_sigmoid_router else "SOFTMAX"],
    }
    for key, value in values.items():
        if key not in implied_values or value != implied_values[key]:
            raise InvalidInputError(f"{prefix}{key}={value!r:.200} is not supported; {ORIGINAL_ADVICE}")
    return settings


def check_rope_divisors(divisors: np.ndarray[Any, Any], architecture: Architecture) -> None:
    """GGUF stores Llama 3's RoPE scaling as one divisor per frequency, without its parameters."""
    size = architecture.rotary_size
    expected = architecture.rope_theta ** (-np.arange(0, size, 2) / size) / compute_frequencies(architecture)
    if divisors.shape != expected.shape or not np.allclose(divisors, expected, rtol=1e-5):
        raise InvalidInputError(f"tensor {ROPE_DIVISORS_NAME} is not the scaling of Llama 3; {ORIGINAL_ADVICE}")
