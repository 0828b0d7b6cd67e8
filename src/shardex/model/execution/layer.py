"""The reference implementation of a decoder layer, in plain NumPy. Only its results can convict.

The precision follows the dtype of the states, and the judge's noise comes from the `matmul` argument.
"""

import math
from collections.abc import Iterator

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, Matmul
from shardex.model.execution.attention import attend
from shardex.model.execution.drift import NoisyMatmul
from shardex.model.execution.kv_rounding import FlipNoise, round_heads
from shardex.model.execution.rope import get_rotation_table
from shardex.model.execution.routing import Router
from shardex.model.execution.weights import LayerWeights, MlpWeights
from shardex.model.families import FAMILIES

MAX_TILE_ROW_COUNT = 512  # Bounds the temporary arrays.


def apply_layer(
    architecture: Architecture, weights: LayerWeights, states: Array, matmul: Matmul, router: Router, is_kv_int16: bool
) -> None:
    """Replace the states of one whole sequence with the layer's output."""
    epsilon = architecture.rms_norm_epsilon

    def add_update(rows: Array, update: Array, gains_index: int) -> None:
        rows += _normalize_rows(update, weights.output_gains[gains_index], epsilon) if weights.output_gains else update

    keys_and_values = np.empty((2, architecture.kv_head_count, 1, len(states), architecture.head_size), states.dtype)
    flips = None
    if is_kv_int16 and isinstance(matmul, NoisyMatmul):
        flips = FlipNoise(matmul.drift, architecture.kv_head_count, len(states), architecture.head_size)
    for tile in _iterate_tiles(states):
        normalized = _normalize_rows(states[tile], weights.attention_gains, epsilon)
        cache = keys_and_values[..., : tile.stop, :]
        context = _compute_context(architecture, weights, normalized, cache, matmul, is_kv_int16, flips)
        add_update(states[tile], weights.output.multiply_rows(context, matmul), 0)
    if weights.router and (experts := architecture.experts):
        normalized = _normalize_rows(states, weights.mlp_gains, epsilon)
        logits = weights.router.multiply_rows(normalized, matmul)
        choices = router.route_layer(logits, experts)
        shares = np.exp(logits - logits.max(1, keepdims=True))
        shares /= (np.take_along_axis(shares, choices, 1) if experts.is_normalized else shares).sum(1, keepdims=True)
        update = np.zeros_like(states)
        for index, mlp in enumerate(weights.mlps):
            routed_rows = np.flatnonzero((choices == index).any(1))
            for rows in (routed_rows[tile] for tile in _iterate_tiles(routed_rows)):
                update[rows] += shares[rows, index, None] * _compute_mlp(architecture, mlp, normalized[rows], matmul)
        add_update(states, update, 1)
    else:
        for tile in _iterate_tiles(states):
            normalized = _normalize_rows(states[tile], weights.mlp_gains, epsilon)
            add_update(states[tile], _compute_mlp(architecture, weights.mlps[0], normalized, matmul), 1)


def _iterate_tiles(rows: Array) -> Iterator[slice]:
    return (slice(start, start + MAX_TILE_ROW_COUNT) for start in range(0, len(rows), MAX_TILE_ROW_COUNT))


def _normalize_rows(rows: Array, gains: Array, epsilon: float) -> Array:
    normalized: Array = rows / np.sqrt(np.vecdot(rows, rows) / len(gains) + epsilon)[..., None] * gains
    return normalized


def _compute_mlp(architecture: Architecture, weights: MlpWeights, rows: Array, matmul: Matmul) -> Array:
    gate, up = weights.gate.multiply_rows(rows, matmul), weights.up.multiply_rows(rows, matmul)
    exponent = gate
    if FAMILIES[architecture.family].activation == "gelu_pytorch_tanh":  # 1 + tanh(x) = 2 sigmoid(2 x).
        exponent = 2 * math.sqrt(2 / math.pi) * (gate + 0.044715 * gate * gate * gate)
    # An overflow to infinity gives the correct quotient, 0.
    return weights.down.multiply_rows(gate / (1 + np.exp(-exponent)) * up, matmul)


def _compute_context(
    architecture: Architecture,
    weights: LayerWeights,
    rows: Array,
    keys_and_values: Array,
    matmul: Matmul,
    is_kv_int16: bool,
    flips: FlipNoise | None,
) -> Array:
    """`rows` are the last positions of `keys_and_values`, which this call fills."""
    keys, values = keys_and_values
    stop = keys.shape[2]
    positions = slice(stop - len(rows), stop)

    def split_heads(matrix: Array) -> Array:
        return matrix.reshape(len(rows), architecture.kv_head_count, -1, architecture.head_size).transpose(1, 2, 0, 3)

    def rotate_heads(heads: Array) -> Array:
        size = architecture.rotary_size
        real, imaginary, rest = heads[..., : size // 2], heads[..., size // 2 : size], heads[..., size:]
        return np.concatenate([real * cosines - imaginary * sines, imaginary * cosines + real * sines, rest], -1)

    window = architecture.get_window(weights.layer_index)
    rotations = get_rotation_table(architecture, rows.dtype, window).get_rotations(stop)
    cosines, sines = rotations[positions].swapaxes(0, 1)
    products = [matrix.multiply_rows(rows, matmul) for matrix in (weights.query, weights.key, weights.value)]
    for index, biases in enumerate(weights.qkv_biases):
        products[index] += biases
    heads = list(map(split_heads, products))
    for index, gains in enumerate(weights.head_gains):
        heads[index][:] = _normalize_rows(heads[index], gains, architecture.rms_norm_epsilon)
    queries = rotate_heads(heads[0]) * architecture.head_size**-0.5
    keys[:, :, positions], values[:, :, positions] = rotate_heads(heads[1]), heads[2]
    if is_kv_int16:
        steps = round_heads(keys_and_values[..., positions, :])
        if flips:
            flips.perturb_heads(keys[:, :, positions], values[:, :, positions], steps[0], steps[1], positions)
    context = np.empty((len(rows), weights.output.input_size), rows.dtype)
    attend(queries, keys.swapaxes(2, 3), values, split_heads(context), matmul, window.length if window else 0, flips)
    return context
