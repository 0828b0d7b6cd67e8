"""The mathematics of a Llama decoder layer.

Steps, replay, the float64 reference and the judge's noisy runs all use this code. The precision follows the
dtype of the state, and the noise comes from the `matmul` argument.
"""

import math
from collections.abc import Sequence

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, Matmul
from shardex.model.attention import attend
from shardex.model.kv_cache import KvCache
from shardex.model.weights import WeightLoader
from shardex.model.workspace import Workspace

# Consecutive rows of a batch that continue one sequence: (cache, row_count, output_row_count).
# Only the last `output_row_count` rows need an output from the block; the others only extend the cache.
Segment = tuple[KvCache, int, int]

_ONE = np.ones((), np.float32)  # NumPy would convert a Python scalar on every call.


def normalize_rows(rows: Array, epsilon: float) -> Array:
    """Return `rows / sqrt(sum of squares + epsilon)`. The rest of RMSNorm is folded into the next matrix."""
    norms: float | Array
    if len(rows) == 1:  # The usual step. A Python scalar saves three NumPy calls.
        norms = math.sqrt(float(np.vdot(rows, rows)) + epsilon)
    else:
        norms = np.sqrt(np.vecdot(rows, rows) + epsilon)[:, None]
    normalized: Array = rows / norms
    return normalized


class Layer:
    """One decoder layer of the block that holds `layer_indices`."""

    def __init__(
        self, architecture: Architecture, loader: WeightLoader, layer_index: int, layer_indices: range
    ) -> None:
        self._cache_index = layer_index - layer_indices.start
        self._is_last = layer_index == layer_indices[-1]
        self._epsilon = architecture.rms_norm_epsilon * architecture.hidden_size
        self._qkv, self._output = loader.load_attention(layer_index)
        self._gate_up, self._down = loader.load_mlp(layer_index)

    def compute_context(
        self, state: Array, rotations: Array, segments: Sequence[Segment], workspace: Workspace, matmul: Matmul
    ) -> None:
        """Extend the caches, and write the attention of every row that needs an output to `workspace.context`."""
        matmul(normalize_rows(state, self._epsilon), self._qkv, workspace.qkv_panels)
        workspace.rotated_heads *= rotations
        stop_row = 0
        for cache, row_count, output_row_count in segments:
            start_row, stop_row = stop_row, stop_row + row_count
            query_count = output_row_count if self._is_last else row_count
            queries, new_keys, new_values, context = workspace.slice_heads(start_row, stop_row, query_count)
            keys, values = cache.extend_layer(self._cache_index, new_keys, new_values)
            if query_count:
                attend(queries, keys, values, context, matmul)

    def compute_state(self, state: Array, workspace: Workspace, matmul: Matmul) -> Array:
        """Return the layer's output, given its input and the context in `workspace`."""
        matmul(workspace.context, self._output, workspace.update_panels)
        state = state + workspace.update
        matmul(normalize_rows(state, self._epsilon), self._gate_up, workspace.gate_up_panels)
        activation = np.exp(workspace.gate)  # An overflow to infinity gives the correct quotient, 0.
        activation += _ONE
        np.divide(workspace.gate, activation, activation)
        activation *= workspace.up
        matmul(activation, self._down, workspace.update_panels)
        state += workspace.update
        return state
