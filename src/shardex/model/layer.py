"""The mathematics of a Llama decoder layer.

Steps, replay, the float64 reference and the judge's noisy runs all use this code. The precision follows the
dtype of the state, and the noise comes from the `matmul` argument.
"""

from collections.abc import Sequence

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, Matmul
from shardex.model.kv_cache import KvCache
from shardex.model.weights import WeightLoader

# Attention takes this many queries at a time, so that its memory is linear in the sequence length.
_QUERY_TILE_SIZE = 64
_CAUSAL_MASK = np.triu(np.full((_QUERY_TILE_SIZE, _QUERY_TILE_SIZE), -np.inf, np.float32), 1)

# Consecutive rows of a batch that continue one sequence: (cache, row_count, output_row_count).
# Only the last `output_row_count` rows need the block's output; the others only extend the cache.
Segment = tuple[KvCache, int, int]


def normalize_rows(rows: Array, epsilon: float) -> Array:
    """Return `rows / sqrt(sum of squares + epsilon)`. The rest of RMSNorm is folded into the next matrix."""
    # Python scalars save three NumPy calls in the usual step, which has one row.
    square_sums = float(np.vdot(rows, rows)) if len(rows) == 1 else np.vecdot(rows, rows)[:, None]
    normalized: Array = rows * (square_sums + epsilon) ** -0.5
    return normalized


def _attend(queries: Array, keys: Array, values: Array, context: Array, matmul: Matmul) -> None:
    """Write the causal attention of `queries`, which belong to the last positions of `keys`, to `context`.

    The axes are (KV head, query head of the group, position, channel).
    """
    query_count = queries.shape[2]
    if query_count > _QUERY_TILE_SIZE:
        first_position = keys.shape[2] - query_count
        for start in range(0, query_count, _QUERY_TILE_SIZE):
            tile = np.s_[:, :, start : start + _QUERY_TILE_SIZE]
            visible = np.s_[:, :, : first_position + start + _QUERY_TILE_SIZE]
            _attend(queries[tile], keys[visible], values[visible], context[tile], matmul)
        return
    scores = matmul(queries, keys.mT)
    if query_count > 1:
        scores[..., -query_count:] += _CAUSAL_MASK[:query_count, :query_count]
    scores -= np.maximum.reduce(scores, -1, keepdims=True)
    np.exp2(scores, scores)
    np.divide(matmul(scores, values), np.add.reduce(scores, -1, keepdims=True), context)


class Layer:
    """One decoder layer. `cache_index` is its index within its block."""

    def __init__(self, architecture: Architecture, loader: WeightLoader, layer_index: int, cache_index: int) -> None:
        self._architecture = architecture
        self._cache_index = cache_index
        self._epsilon = architecture.rms_norm_epsilon * architecture.hidden_size
        self._qkv, self._output = loader.load_attention(layer_index)
        self._gate_up, self._down = loader.load_mlp(layer_index)

    def run(self, state: Array, rotations: Array, segments: Sequence[Segment], matmul: Matmul, is_last: bool) -> Array:
        """Return the new state and extend the caches. With `is_last`, return only the segments' output rows."""
        context = self._compute_context(state, rotations, segments, matmul, is_last)
        if len(context) < len(state):
            state = _select_output_rows(state, segments)
            if not len(state):
                return state
        state = state + self._output.multiply(context, matmul)
        gate_up = self._gate_up.multiply(normalize_rows(state, self._epsilon), matmul)
        intermediate_size = self._architecture.intermediate_size
        gate = gate_up[:, :intermediate_size]
        activation = np.exp2(gate)  # An overflow to infinity gives the correct quotient, 0.
        activation += 1
        np.divide(gate, activation, activation)
        activation *= gate_up[:, intermediate_size:]
        state += self._down.multiply(activation, matmul)
        return state

    def _compute_context(
        self, state: Array, rotations: Array, segments: Sequence[Segment], matmul: Matmul, is_last: bool
    ) -> Array:
        architecture = self._architecture
        head_count, kv_head_count, head_size = (
            architecture.head_count,
            architecture.kv_head_count,
            architecture.head_size,
        )
        row_count = len(state)
        heads = self._qkv.multiply(normalize_rows(state, self._epsilon), matmul).reshape(row_count, -1, head_size)
        rotated = heads[:, : head_count + kv_head_count].view(rotations.dtype)
        rotated *= rotations
        heads = heads.transpose(1, 0, 2)
        queries = heads[:head_count].reshape(kv_head_count, -1, row_count, head_size)
        context = np.empty((row_count, *queries.shape[:2], head_size), state.dtype)
        context_heads = context.transpose(1, 2, 0, 3)
        stop_row = context_row_count = 0
        for cache, segment_row_count, output_row_count in segments:
            start_row, stop_row = stop_row, stop_row + segment_row_count
            keys, values = cache.extend_layer(self._cache_index, heads[head_count:, start_row:stop_row])
            if query_count := output_row_count if is_last else segment_row_count:
                destination = context_heads[:, :, context_row_count : context_row_count + query_count]
                _attend(queries[:, :, stop_row - query_count : stop_row], keys, values, destination, matmul)
                context_row_count += query_count
        return context.reshape(row_count, -1)[:context_row_count]


def _select_output_rows(state: Array, segments: Sequence[Segment]) -> Array:
    parts, stop_row = [], 0
    for _, row_count, output_row_count in segments:
        stop_row += row_count
        parts.append(state[stop_row - output_row_count : stop_row])
    return np.concatenate(parts)
