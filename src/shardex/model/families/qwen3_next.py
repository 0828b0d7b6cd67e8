"""Qwen3-Next: gated delta-net layers among gated attention layers, and experts beside a gated shared MLP."""

from shardex.model.families.family import ExpertNames, Family

RECURRENCE_SETTING_NAMES = (
    "attention_bias",
    "linear_num_key_heads",
    "linear_num_value_heads",
    "linear_key_head_dim",
    "linear_value_head_dim",
    "linear_conv_kernel_dim",
)

FAMILY = Family(
    ("Qwen3NextForCausalLM",),
    defaults={
        "intermediate_size": 5632,
        "num_key_value_heads": 2,
        "head_dim": 256,
        "max_position_embeddings": 32_768,
        "partial_rotary_factor": 0.25,
        "moe_intermediate_size": 512,
        "shared_expert_intermediate_size": 512,
        "num_experts": 512,
        "num_experts_per_tok": 10,
        "norm_topk_prob": True,
    },
    setting_names=(
        *RECURRENCE_SETTING_NAMES,
        "shared_expert_intermediate_size",
        "norm_topk_prob",
        "decoder_sparse_step",
        "mlp_only_layers",
    ),
    supported_values={"attn_output_gate": [True]},
    reads_layer_types=True,
    supports_partial_rope=True,
    has_head_norms=True,
    gain_offset=1.0,
    expert_names=ExpertNames("mlp", "gate_proj", "up_proj", "down_proj", "moe_intermediate_size"),
    has_gated_shared_mlp=True,
    recurrent_projections="fused",
)
