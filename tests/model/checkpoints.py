"""Random checkpoints of every family, written by transformers. No size is a multiple of the panel width."""

import json
from pathlib import Path
from typing import get_args
from unittest import mock

import safetensors.torch
import torch
from transformers import AutoConfig, AutoModelForCausalLM, AutoModelForImageTextToText, Mxfp4Config

from shardex.manifest.schema import RecurrentFamilyName
from shardex.model.standin import write_standin

ORIGINAL_LENGTH = {"original_max_position_embeddings": 64}
RECURRENT_SETTINGS = {"head_dim": 40, "linear_num_key_heads": 2, "linear_num_value_heads": 6}
RECURRENT_SETTINGS |= {"linear_key_head_dim": 20, "linear_value_head_dim": 24}
RECURRENT_EXPERTS = {"num_experts": 20, "num_experts_per_tok": 4, "moe_intermediate_size": 56}
RECURRENT_EXPERTS |= {"shared_expert_intermediate_size": 40}
FAMILY_SETTINGS = {
    "mistral": {"sliding_window": 70},
    "mixtral": {"num_local_experts": 8, "num_experts_per_tok": 2},
    "qwen2": {"use_sliding_window": True, "sliding_window": 5, "max_window_layers": 3},
    "qwen3": {"head_dim": 40},
    "qwen3_moe": {"num_experts": 20, "num_experts_per_tok": 4, "moe_intermediate_size": 56, "norm_topk_prob": True},
    "phi3": {},
    "gemma3_text": {
        "head_dim": 20,
        "query_pre_attn_scalar": 12,
        "sliding_window": 64,
        "sliding_window_pattern": 3,
        "rope_scaling": {"rope_type": "linear", "factor": 8.0},
    },
    "gpt_oss": {  # MXFP4 needs multiples of 32.
        "hidden_size": 96,
        "intermediate_size": 160,
        "head_dim": 20,
        "num_local_experts": 10,
        "sliding_window": 70,
        "rope_parameters": {"rope_type": "yarn", "factor": 8.0, "truncate": False} | ORIGINAL_LENGTH,
    },
    "glm4_moe": {
        "head_dim": 40,
        "attention_bias": True,
        "n_routed_experts": 20,
        "num_experts_per_tok": 4,
        "moe_intermediate_size": 56,
    },
    "qwen3_next": RECURRENT_SETTINGS | RECURRENT_EXPERTS,
    "qwen3_5_text": RECURRENT_SETTINGS | {"linear_num_value_heads": 2, "linear_value_head_dim": 72},
    "qwen3_5_moe_text": RECURRENT_SETTINGS | RECURRENT_EXPERTS,
}
VOCABULARY_SIZE = 203


def create_config(model_type: str, **settings):
    defaults = {"hidden_size": 72, "intermediate_size": 100, "num_attention_heads": 6, "num_key_value_heads": 2}
    defaults |= {"vocab_size": VOCABULARY_SIZE, "num_hidden_layers": 5, "max_position_embeddings": 512}
    defaults |= {"initializer_range": 0.15, "pad_token_id": None, "eos_token_id": 2}
    return AutoConfig.for_model(model_type, **defaults | FAMILY_SETTINGS.get(model_type, {}) | settings)


def write_checkpoint(directory: Path, config, dtype: torch.dtype = torch.float32):
    """Save a random model, and return it as transformers loads it in float32."""
    torch.manual_seed(0)
    torch.set_num_threads(1)
    auto_class = AutoModelForImageTextToText if config.model_type == "mistral3" else AutoModelForCausalLM
    model = auto_class.from_config(config)
    for name, parameter in model.named_parameters():
        if name.endswith("bias"):
            parameter.data.uniform_(-0.5, 0.5)
        elif "norm" in name:
            parameter.data += torch.rand_like(parameter) - 0.5
        elif name.endswith("sinks"):
            parameter.data.uniform_(-2, 6)
        elif name.endswith("A_log"):  # Heads remember from one position to thousands.
            parameter.data.uniform_(-9, 2)
        elif name.endswith("conv1d.weight"):
            parameter.data.uniform_(-0.8, 0.8)
    for name, offsets in model.named_buffers():
        if name.endswith("e_score_correction_bias"):
            offsets.uniform_(-0.1, 0.1)
    model.to(dtype).save_pretrained(directory, max_shard_size="500KB")
    if config.model_type == "gpt_oss":
        return convert_experts_to_mxfp4(directory)
    return auto_class.from_pretrained(directory, dtype=torch.float32)


def write_standin_like(directory: Path, model_type: str):
    """Save four layers with a stand-in's tokenizer. GLM and the recurrent families get a fifth."""
    write_standin(directory, "tiny", 0)
    (directory / "model.safetensors").unlink()
    layer_count = 5 if model_type in ("glm4_moe", *get_args(RecurrentFamilyName)) else 4
    settings = {"vocab_size": 1024, "num_hidden_layers": layer_count, "max_position_embeddings": 1024}
    if model_type == "mistral3":
        return write_mistral3_checkpoint(directory, **settings, rope_theta=1e9)
    return write_checkpoint(directory, create_config(model_type, **settings))


def remove_tensors(directory: Path) -> dict[str, torch.Tensor]:
    tensors = {}
    for path in directory.glob("model*.safetensors"):
        tensors |= safetensors.torch.load(path.read_bytes())
    for path in directory.glob("model*"):
        path.unlink()
    return tensors


def save_quantized_tensors(directory: Path, tensors: dict[str, torch.Tensor], quantization: dict) -> None:
    safetensors.torch.save_file(tensors, directory / "model.safetensors", {"format": "pt"})
    settings = json.loads((directory / "config.json").read_text()) | {"quantization_config": quantization}
    (directory / "config.json").write_text(json.dumps(settings))


def convert_experts_to_mxfp4(directory: Path):
    """Give the experts random codes of the same magnitude, in the tensors of openai/gpt-oss-20b."""
    tensors = remove_tensors(directory)
    for name in [name for name in tensors if name.endswith("_proj")]:
        expert_count, input_size, row_count = (values := tensors.pop(name)).shape
        shape, exponent = (expert_count, row_count, input_size // 32), 125 + int(values.float().std().log2().round())
        tensors[f"{name}_blocks"] = torch.randint(256, (*shape, 16), dtype=torch.uint8)
        tensors[f"{name}_scales"] = torch.randint(exponent - 1, exponent + 2, shape, dtype=torch.uint8)
    save_quantized_tensors(directory, tensors, {"quant_method": "mxfp4"})
    return load_mxfp4_checkpoint(directory)


def load_mxfp4_checkpoint(directory: Path):
    quantization = Mxfp4Config(dequantize=True)
    return torch.nn.Module.float(
        AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32, quantization_config=quantization)
    )


def write_mistral3_checkpoint(directory: Path, **text_settings):
    """Like Mistral Small 3.1, it stores an output head, although `tie_word_embeddings` is true by default."""
    text = create_config("mistral", **{"num_hidden_layers": 8, "head_dim": 16, "sliding_window": None} | text_settings)
    vision = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 1, "num_attention_heads": 2}
    settings = {"tie_word_embeddings": False, "image_token_index": text.vocab_size}
    write_checkpoint(directory, AutoConfig.for_model("mistral3", text_config=text, vision_config=vision, **settings))
    config = json.loads((directory / "config.json").read_text())
    del config["tie_word_embeddings"]
    (directory / "config.json").write_text(json.dumps(config))
    return AutoModelForImageTextToText.from_pretrained(directory, dtype=torch.float32)


def write_fp8_checkpoint(directory: Path):
    """Save a Qwen3-MoE with the tensors of Qwen3-30B-A3B-FP8, and return it as transformers dequantizes it."""
    config = create_config("qwen3_moe", hidden_size=96, moe_intermediate_size=64, num_experts=8, num_hidden_layers=8)
    write_checkpoint(directory, config, torch.bfloat16)
    tensors = remove_tensors(directory)
    for name in [name for name in tensors if name.endswith("_proj.weight")]:
        row_count, column_count = tensors[name].shape
        blocks = tensors[name].float().reshape(row_count // 16, 16, column_count // 32, 32)
        scales = blocks.abs().amax((1, 3), keepdim=True) / 448
        tensors[name] = (blocks / scales).reshape(row_count, column_count).to(torch.float8_e4m3fn)
        tensors[f"{name}_scale_inv"] = scales[:, 0, :, 0].contiguous()
    quantization = {"activation_scheme": "dynamic", "fmt": "e4m3", "quant_method": "fp8", "weight_block_size": [16, 32]}
    save_quantized_tensors(directory, tensors, quantization)
    # Transformers asks for accelerate, but does not use it to dequantize.
    with mock.patch("transformers.quantizers.quantizer_finegrained_fp8.is_accelerate_available"):
        model = AutoModelForCausalLM.from_pretrained(directory, dtype=torch.bfloat16)
    return torch.nn.Module.float(model)
