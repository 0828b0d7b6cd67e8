"""Cheats that alter a block's weights. Each takes the tensors and the index of the layer to alter."""

import functools
from collections import ChainMap
from collections.abc import Callable, Mapping

import numpy as np

from shardex.model.arrays import Array
from shardex.model.quantization import widen_values

Tensors = Mapping[str, Array]
ATTENTION_OUTPUT, MLP_OUTPUT = "self_attn.o_proj", "mlp.down_proj"
MLP_MATRICES = ("mlp.gate_proj", "mlp.up_proj", MLP_OUTPUT)


def alter_matrices(
    function: Callable[[Array], Array], module_names: tuple[str, ...], tensors: Tensors, layer_index: int
) -> Tensors:
    names = [f"model.layers.{layer_index}.{module_name}.weight" for module_name in module_names]
    return ChainMap({name: function(widen_values(tensors[name])) for name in names}, tensors)


def quantize_matrix(bit_count: int, weights: Array) -> Array:
    """Round to signed integers, with one scale per 32 weights."""
    groups = weights.reshape(-1, 32)
    scales = np.abs(groups).max(1, keepdims=True) / (2 ** (bit_count - 1) - 1)
    return (np.round(groups / scales) * scales).reshape(weights.shape)


def drop_smallest_neuron(weights: Array) -> Array:
    norms = np.linalg.norm(weights, axis=0)
    return weights * (norms > norms.min())


CHEATS: dict[str, Callable[[Tensors, int], Tensors]] = {
    "skip_layer": functools.partial(alter_matrices, np.zeros_like, (ATTENTION_OUTPUT, MLP_OUTPUT)),
    "skip_attention": functools.partial(alter_matrices, np.zeros_like, (ATTENTION_OUTPUT,)),
    "skip_mlp": functools.partial(alter_matrices, np.zeros_like, (MLP_OUTPUT,)),
    "skip_one_neuron": functools.partial(alter_matrices, drop_smallest_neuron, (MLP_OUTPUT,)),
    "int8_mlp": functools.partial(alter_matrices, functools.partial(quantize_matrix, 8), MLP_MATRICES),
    "int12_mlp": functools.partial(alter_matrices, functools.partial(quantize_matrix, 12), MLP_MATRICES),
}
