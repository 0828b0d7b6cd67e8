"""The text model of Qwen3.5 with a mixture of experts. It is Qwen3-Next with other tensors."""

from shardex.model.families import qwen3_next

FAMILY = qwen3_next.FAMILY._replace(
    class_names=("Qwen3_5MoeForCausalLM",),
    defaults={**qwen3_next.FAMILY.defaults, "num_experts": 256, "num_experts_per_tok": 8},
    setting_names=(*qwen3_next.RECURRENCE_SETTING_NAMES, "shared_expert_intermediate_size"),
    recurrent_projections="separate",
)
