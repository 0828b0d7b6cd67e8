"""GLM-4.5-Air. The larger GLM-4 models, which normalize heads and scale their experts' weights, are refused."""

from shardex.model.families.family import ExpertNames, Family

FAMILY = Family(
    ("Glm4MoeForCausalLM",),
    defaults={
        "attention_bias": False,
        "num_key_value_heads": 8,
        "max_position_embeddings": 131_072,
        "rms_norm_eps": 1e-5,
        "partial_rotary_factor": 0.5,
        "moe_intermediate_size": 1408,
        "n_routed_experts": 128,
        "n_shared_experts": 1,
        "num_experts_per_tok": 8,
        "norm_topk_prob": True,
        "first_k_dense_replace": 1,
    },
    setting_names=("attention_bias", "norm_topk_prob", "n_routed_experts", "n_shared_experts", "first_k_dense_replace"),
    supported_values={
        "attention_bias": [True],
        "use_qk_norm": [False],
        "n_group": [1],
        "topk_group": [1],
        "routed_scaling_factor": [1],
    },
    supports_partial_rope=True,
    has_qkv_biases=True,
    expert_names=ExpertNames("mlp", "gate_proj", "up_proj", "down_proj", "moe_intermediate_size"),
    has_sigmoid_router=True,
    has_prediction_layer=True,
)
