"""Mixtral."""

from shardex.model.families.family import ExpertNames, Family

FAMILY = Family(
    ("MixtralForCausalLM",),
    defaults={
        "num_key_value_heads": 8,
        "max_position_embeddings": 131_072,
        "rms_norm_eps": 1e-5,
        "rope_theta": 1e6,
        "num_local_experts": 8,
        "num_experts_per_tok": 2,
        "norm_topk_prob": True,
    },
    has_window=lambda index, settings: True,
    expert_names=ExpertNames("block_sparse_moe", "w1", "w3", "w2", "intermediate_size"),
)
