"""Causal grouped-query attention."""

import functools

import numpy as np

from shardex.model.arrays import Array, Matmul
from shardex.model.execution.kv_rounding import FlipNoise

# Queries are taken this many at a time, so that memory is linear in the sequence length.
_QUERY_TILE_SIZE = 64
_CAUSAL_MASK = np.triu(np.full((_QUERY_TILE_SIZE, _QUERY_TILE_SIZE), -np.inf, np.float32), 1)
# Within this range, the weights that matter and their products with the values are normal float32 numbers.
_MIN_WEIGHT_SUM, _MAX_WEIGHT_SUM = 2.0**-60, 2.0**80


def attend(
    queries: Array,
    keys: Array,
    values: Array,
    context: Array,
    matmul: Matmul,
    window_length: int = 0,
    flips: FlipNoise | None = None,
    sinks: Array | None = None,
) -> None:
    """Write the attention of `queries`, which belong to the last positions of `keys`, to `context`.

    The axes are (KV head, query head of the group, position, channel); those of `keys` end in (channel, position).
    A query attends to `window_length` positions, or to all if that is 0. `sinks` are one more score per head,
    whose value is 0.
    """
    query_count, key_count = queries.shape[2], keys.shape[3]
    if query_count > _QUERY_TILE_SIZE:
        for start in range(0, query_count, _QUERY_TILE_SIZE):
            tile = np.s_[:, :, start : start + _QUERY_TILE_SIZE]
            stop = key_count - query_count + start + _QUERY_TILE_SIZE
            operands = queries[tile], keys[..., :stop], values[:, :, :stop], context[tile]
            attend(*operands, matmul, window_length, flips, sinks)
        return
    positions = slice(max(key_count - query_count + 1 - window_length, 0) if window_length else 0, key_count)
    keys, values, key_count = keys[..., positions], values[:, :, positions], key_count - positions.start
    scores = matmul(queries, keys)
    if 0 < window_length < key_count:
        scores[..., np.tri(query_count, key_count, key_count - query_count - window_length, bool)] = -np.inf
    if query_count > 1:
        diagonal_scores = scores[..., -query_count:]
        diagonal_scores += _CAUSAL_MASK[:query_count, :query_count]
    # Subtracting each row's maximum only prevents overflow and underflow, so it is done when they occur.
    ones = _get_ones(key_count.bit_length())[:key_count]
    weights, sink_weights = np.exp(scores), 0 if sinks is None else np.exp(sinks)
    sums = np.matmul(weights, ones) + sink_weights
    if not _MIN_WEIGHT_SUM <= sums.item(sums.argmin()) <= sums.item(sums.argmax()) <= _MAX_WEIGHT_SUM:
        maxima = scores.max(-1, keepdims=True)
        if sinks is not None:
            maxima = np.maximum(maxima, sinks)
            sink_weights = np.exp(sinks - maxima)
        scores -= maxima
        sums = np.matmul(np.exp(scores, weights), ones) + sink_weights
    if flips:
        flips.perturb_weights(queries, weights, sums, positions)
        sums = np.matmul(weights, ones) + sink_weights
    np.divide(matmul(weights, values), sums, context)


@functools.cache
def _get_ones(length_bit_count: int) -> Array:
    """Return a column of ones. A product with it is several times faster than `sum`."""
    return np.ones((1 << length_bit_count, 1), np.float32)
