"""The text model of the dense Qwen3.5."""

from shardex.model.families import qwen3_5_moe_text, qwen3_next

FAMILY = qwen3_5_moe_text.FAMILY._replace(
    class_names=("Qwen3_5ForCausalLM",),
    defaults={
        "num_key_value_heads": 4,
        "head_dim": 256,
        "max_position_embeddings": 32_768,
        "partial_rotary_factor": 0.25,
    },
    setting_names=qwen3_next.RECURRENCE_SETTING_NAMES,
    expert_names=None,
    has_gated_shared_mlp=False,
)
