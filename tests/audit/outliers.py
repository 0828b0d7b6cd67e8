"""Checkpoints with the outliers of trained models."""

import safetensors.torch

from tests.model.checkpoints import create_config, remove_tensors, write_checkpoint

HEAD_SIZE = 12
_SLOWEST_CHANNEL_INDEX = HEAD_SIZE // 2 - 1  # RoPE hardly turns it, so a constant there shifts all scores alike.


def add_query_key_biases(model, size, layer_indices=(0, -1)):
    for attention in (model.model.layers[index].self_attn for index in layer_indices):
        for projection in (attention.q_proj, attention.k_proj):
            projection.bias.data[_SLOWEST_CHANNEL_INDEX::HEAD_SIZE] = size
            projection.weight.data[_SLOWEST_CHANNEL_INDEX :: HEAD_SIZE // 2] = 0


def add_norm_gains(directory, size):
    tensors = remove_tensors(directory)
    for name, tensor in tensors.items():
        if name.endswith(("input_layernorm.weight", "k_norm.weight")):
            tensor[3] = size
    safetensors.torch.save_file(tensors, directory / "model.safetensors", {"format": "pt"})


def write_biased_checkpoint(directory, size, layer_indices=(0, -1)):
    """Return the model as transformers has it. The biases hardly change its answers."""
    config = create_config("qwen2", use_sliding_window=False, rope_theta=1e9)
    model = write_checkpoint(directory / "original", config)
    add_query_key_biases(model, size, layer_indices)
    model.save_pretrained(directory)
    return model
