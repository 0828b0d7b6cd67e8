"""Qwen3 with a mixture of experts."""

from shardex.model.families.family import ExpertNames, Family

FAMILY = Family(
    ("Qwen3MoeForCausalLM",),
    defaults={
        "num_key_value_heads": 4,
        "max_position_embeddings": 32_768,
        "sliding_window": 4096,
        "use_sliding_window": False,
        "moe_intermediate_size": 768,
        "num_local_experts": 128,
        "num_experts_per_tok": 8,
    },
    setting_names=("use_sliding_window", "attention_bias", "norm_topk_prob", "decoder_sparse_step", "mlp_only_layers"),
    has_window=lambda index, settings: True,
    has_head_norms=True,
    expert_names=ExpertNames("mlp", "gate_proj", "up_proj", "down_proj", "moe_intermediate_size"),
)
