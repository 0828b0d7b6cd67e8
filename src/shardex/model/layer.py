"""The reference implementation of a Llama decoder layer, in plain NumPy. Only its results can convict.

The precision follows the dtype of the states, and the judge's noise comes from the `matmul` argument.
"""

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, Matmul
from shardex.model.attention import attend
from shardex.model.rope import get_rotation_table
from shardex.model.weights import LayerWeights

MAX_MLP_ROW_COUNT = 512  # Bounds the temporary arrays.


def compute_layer(architecture: Architecture, weights: LayerWeights, states: Array, matmul: Matmul) -> Array:
    """Return the layer's output for the states of one whole sequence."""
    epsilon = architecture.rms_norm_epsilon
    normalized = _normalize_rows(states, weights.attention_gains, epsilon)
    states = states + weights.output.multiply_rows(_compute_context(architecture, weights, normalized, matmul), matmul)
    for start in range(0, len(states), MAX_MLP_ROW_COUNT):
        rows = states[start : start + MAX_MLP_ROW_COUNT]
        normalized = _normalize_rows(rows, weights.mlp_gains, epsilon)
        gate, up = weights.gate.multiply_rows(normalized, matmul), weights.up.multiply_rows(normalized, matmul)
        # An overflow to infinity gives the correct quotient, 0.
        rows += weights.down.multiply_rows(gate / (1 + np.exp(-gate)) * up, matmul)
    return states


def _normalize_rows(rows: Array, gains: Array, epsilon: float) -> Array:
    normalized: Array = rows / np.sqrt(np.vecdot(rows, rows) / len(gains) + epsilon)[:, None] * gains
    return normalized


def _compute_context(architecture: Architecture, weights: LayerWeights, rows: Array, matmul: Matmul) -> Array:
    def split_heads(matrix: Array) -> Array:
        return matrix.reshape(len(rows), architecture.kv_head_count, -1, architecture.head_size).transpose(1, 2, 0, 3)

    def rotate_heads(heads: Array) -> Array:
        real, imaginary = heads[..., : cosines.shape[1]], heads[..., cosines.shape[1] :]
        return np.concatenate([real * cosines - imaginary * sines, imaginary * cosines + real * sines], -1)

    cosines, sines = get_rotation_table(architecture, rows.dtype).get_rotations(len(rows))[: len(rows)].swapaxes(0, 1)
    queries, keys, values = (
        split_heads(matrix.multiply_rows(rows, matmul)) for matrix in (weights.query, weights.key, weights.value)
    )
    context = np.empty((len(rows), weights.output.input_size), rows.dtype)
    queries = rotate_heads(queries) * architecture.head_size**-0.5
    attend(queries, rotate_heads(keys).swapaxes(2, 3), values, split_heads(context), matmul)
    return context
