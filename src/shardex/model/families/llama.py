"""Llama 2 and 3, and their derivatives, such as SmolLM2."""

from shardex.model.families.family import Family

FAMILY = Family(("LlamaForCausalLM", "LLaMAForCausalLM"), setting_names=("attention_bias", "mlp_bias"))
