"""OpenAI's gpt-oss, whose experts stay in MXFP4."""

from shardex.model.families.family import ExpertNames, Family
from shardex.model.kernels.program import SWIGLU_ALPHA, SWIGLU_LIMIT

FAMILY = Family(
    ("GptOssForCausalLM",),
    defaults={
        "num_key_value_heads": 8,
        "head_dim": 64,
        "max_position_embeddings": 131_072,
        "rms_norm_eps": 1e-5,
        "rope_theta": 150_000.0,
        "rope_parameters": {
            "rope_type": "yarn",
            "factor": 32.0,
            "truncate": False,
            "original_max_position_embeddings": 4096,
        },
        "sliding_window": 128,
        "num_local_experts": 128,
        "num_experts_per_tok": 4,
        "norm_topk_prob": True,
    },
    setting_names=("attention_bias",),
    supported_values={"attention_bias": [True], "swiglu_alpha": [SWIGLU_ALPHA], "swiglu_limit": [SWIGLU_LIMIT]},
    has_window=lambda index, settings: index % 2 == 0,
    reads_layer_types=True,
    has_qkv_biases=True,
    has_output_biases=True,
    has_sinks=True,
    activation="clamped_swiglu",
    expert_names=ExpertNames("mlp", "gate_proj", "up_proj", "down_proj", "intermediate_size", router="router"),
    has_mxfp4_experts=True,
)
