"""Random checkpoints of every family, written by transformers. No size is a multiple of the panel width."""

from pathlib import Path

import torch
from transformers import AutoConfig, AutoModelForCausalLM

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
    model = AutoModelForCausalLM.from_config(config)
    for name, parameter in model.named_parameters():
        if name.endswith("bias"):
            parameter.data.uniform_(-0.5, 0.5)
        elif "norm" in name:
            parameter.data += torch.rand_like(parameter) - 0.5
    model.to(dtype).save_pretrained(directory, max_shard_size="500KB")
    return AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
