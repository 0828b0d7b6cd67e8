"""Qwen2 and Qwen2.5."""

from shardex.model.families.family import Family

FAMILY = Family(
    ("Qwen2ForCausalLM",),
    defaults={
        "num_key_value_heads": 32,
        "max_position_embeddings": 32_768,
        "sliding_window": 4096,
        "use_sliding_window": False,
        "max_window_layers": 28,
    },
    setting_names=("use_sliding_window",),
    has_window=lambda index, settings: index >= settings["max_window_layers"],
    reads_layer_types=True,
    has_qkv_biases=True,
)
