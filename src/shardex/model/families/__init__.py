"""The supported model families, by their `model_type` in config.json, which is also their name in a manifest."""

from shardex.model.families import (
    gemma3_text,
    glm4_moe,
    gpt_oss,
    llama,
    mistral,
    mixtral,
    phi3,
    qwen2,
    qwen3,
    qwen3_5_moe_text,
    qwen3_5_text,
    qwen3_moe,
    qwen3_next,
)
from shardex.model.families.family import Family

FAMILIES: dict[str, Family] = {
    "llama": llama.FAMILY,
    "mistral": mistral.FAMILY,
    "mixtral": mixtral.FAMILY,
    "qwen2": qwen2.FAMILY,
    "qwen3": qwen3.FAMILY,
    "qwen3_moe": qwen3_moe.FAMILY,
    "phi3": phi3.FAMILY,
    "gemma3_text": gemma3_text.FAMILY,
    "gpt_oss": gpt_oss.FAMILY,
    "glm4_moe": glm4_moe.FAMILY,
    "qwen3_next": qwen3_next.FAMILY,
    "qwen3_5_text": qwen3_5_text.FAMILY,
    "qwen3_5_moe_text": qwen3_5_moe_text.FAMILY,
}
