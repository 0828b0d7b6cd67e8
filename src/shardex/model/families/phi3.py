"""Phi-3 and Phi-4."""

from shardex.model.families.family import Family

FAMILY = Family(
    ("Phi3ForCausalLM",),
    defaults={"max_position_embeddings": 4096, "original_max_position_embeddings": 4096, "rms_norm_eps": 1e-5},
    has_window=lambda index, settings: True,
    supports_longrope=True,
    has_fused_projections=True,
)
