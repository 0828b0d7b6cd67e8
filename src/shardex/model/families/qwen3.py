"""Qwen3."""

from shardex.model.families import qwen2

FAMILY = qwen2.FAMILY._replace(
    class_names=("Qwen3ForCausalLM",),
    defaults={**qwen2.FAMILY.defaults, "head_dim": 128},
    setting_names=("use_sliding_window", "attention_bias"),
    has_qkv_biases=False,
    has_head_norms=True,
)
