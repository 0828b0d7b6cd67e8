"""The mathematics of a Llama decoder layer.

Steps, replay, the float64 reference and the judge's noisy runs all use this code. The precision follows the
dtype of the state, and the noise comes from the `matmul` argument.
"""

import math

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, Matmul
from shardex.model.attention import attend
from shardex.model.kv_cache import KvCache
from shardex.model.weights import WeightLoader
from shardex.model.workspace import Workspace

# One sequence's share of a workspace: (cache, cache entries, queries, context heads).
SequenceViews = tuple[KvCache, Array, Array, Array]

_ONE = np.ones((), np.float32)  # NumPy would convert a Python scalar on every call.


def normalize_rows(rows: Array, epsilon: float) -> Array:
    """Return `rows / sqrt(sum of squares + epsilon)`. The rest of RMSNorm is folded into the next matrix."""
    square_sums = np.vecdot(rows, rows)
    # A Python scalar saves three NumPy calls in the usual step, which has one row.
    norms = math.sqrt(square_sums.item() + epsilon) if len(rows) == 1 else np.sqrt(square_sums + epsilon)[:, None]
    normalized: Array = rows / norms
    return normalized


class Layer:
    """One decoder layer. `cache_index` is its index within its block."""

    def __init__(self, architecture: Architecture, loader: WeightLoader, layer_index: int, cache_index: int) -> None:
        self._cache_index = cache_index
        self._epsilon = architecture.rms_norm_epsilon * architecture.hidden_size
        self._qkv, self._output = loader.load_attention(layer_index)
        self._gate_up, self._down = loader.load_mlp(layer_index)

    def compute_context(
        self, state: Array, rotations: Array, sequences: list[SequenceViews], workspace: Workspace, matmul: Matmul
    ) -> None:
        """Extend each sequence's cache, and write the attention of its queries to its context heads."""
        matmul(normalize_rows(state, self._epsilon), self._qkv, workspace.qkv_panels)
        workspace.rotated_heads *= rotations
        for cache, entries, queries, context_heads in sequences:
            keys, values = cache.extend_layer(self._cache_index, entries)
            if queries.size:
                attend(queries, keys, values, context_heads, matmul)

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
