"""The text model of Gemma 3. Its published configurations omit most settings."""

from shardex.model.families.family import Family

FAMILY = Family(
    ("Gemma3ForCausalLM",),
    defaults={
        "vocab_size": 262_208,
        "num_attention_heads": 8,
        "num_key_value_heads": 4,
        "head_dim": 256,
        "max_position_embeddings": 131_072,
        "tie_word_embeddings": True,
        "query_pre_attn_scalar": 256,
        "rope_theta": 1e6,
        "sliding_window": 4096,
        "sliding_window_pattern": 6,
    },
    setting_names=(
        "attention_bias",
        "hidden_activation",
        "query_pre_attn_scalar",
        "attn_logit_softcapping",
        "final_logit_softcapping",
        "use_bidirectional_attention",
    ),
    has_window=lambda index, settings: (index + 1) % settings["sliding_window_pattern"] > 0,
    reads_layer_types=True,
    has_local_rope=True,
    has_head_norms=True,
    has_output_norms=True,
    has_scaled_embedding=True,
    gain_offset=1.0,
    activation="gelu_pytorch_tanh",
)
