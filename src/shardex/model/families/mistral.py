"""Mistral, with an optional sliding window in every layer."""

from shardex.model.families.family import Family

FAMILY = Family(
    ("MistralForCausalLM",),
    defaults={"num_key_value_heads": 8, "max_position_embeddings": 131_072, "sliding_window": 4096},
    has_window=lambda index, settings: True,
)
