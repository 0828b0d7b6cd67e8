"""One pass of a batch of sequences through the layers of a block."""

from collections.abc import Sequence

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import REFERENCE_DTYPE, VALUE_DTYPE, Array, FloatDtype, Matmul
from shardex.model.kv_cache import KvCache
from shardex.model.layer import Layer, SequenceViews
from shardex.model.rope import get_rotation_table
from shardex.model.weights import WeightLoader
from shardex.model.workspace import SingleRowWorkspace, Workspace

# Consecutive rows of a batch that continue one sequence: (cache, row_count, output_row_count).
# Only the last `output_row_count` rows need an output; the others only extend the cache.
Segment = tuple[KvCache, int, int]


class LayerStack:
    def __init__(self, architecture: Architecture, layer_indices: range, loader: WeightLoader) -> None:
        self._architecture = architecture
        self._panel_layout = loader.panel_layout
        *self._inner_layers, self._last_layer = (
            Layer(architecture, loader, index, index - layer_indices.start) for index in layer_indices
        )
        self._single_row = SingleRowWorkspace(architecture, loader.panel_layout)
        self._rotations = get_rotation_table(architecture, VALUE_DTYPE)
        self._reference_rotations = get_rotation_table(architecture, REFERENCE_DTYPE)

    def create_cache(self, capacity: int, dtype: FloatDtype) -> KvCache:
        return KvCache(self._architecture, len(self._inner_layers) + 1, capacity, dtype)

    def run(self, state: Array, segments: Sequence[Segment], matmul: Matmul) -> Array:
        """Extend the caches of `segments` by the rows of `state`, and return the states of their output rows."""
        workspace = self._get_workspace(len(state), state.dtype)
        rotations, sequences, output_row_count = self._split_workspace(workspace, segments, state.dtype)
        for layer in self._inner_layers:
            layer.compute_context(state, rotations, sequences, workspace, matmul)
            state = layer.compute_state(state, workspace, matmul)
        if output_row_count == len(state):
            self._last_layer.compute_context(state, rotations, sequences, workspace, matmul)
            state = self._last_layer.compute_state(state, workspace, matmul)
        else:
            state = self._run_last_layer_partially(state, rotations, segments, sequences, workspace, matmul)
        for cache, row_count, _ in segments:
            cache.token_count += row_count
        return state

    def _get_workspace(self, row_count: int, dtype: FloatDtype) -> Workspace:
        if row_count == 1 and dtype == VALUE_DTYPE:
            return self._single_row.workspace
        return Workspace(self._architecture, self._panel_layout, row_count, dtype)

    def _split_workspace(
        self, workspace: Workspace, segments: Sequence[Segment], dtype: FloatDtype
    ) -> tuple[Array, list[SequenceViews], int]:
        """Return the rotations of all rows, each segment's views, and the total number of output rows."""
        table = self._rotations if dtype == VALUE_DTYPE else self._reference_rotations
        entries, queries, context_heads = workspace.cache_entries, workspace.queries, workspace.context_heads
        if len(segments) == 1:
            cache, row_count, output_row_count = segments[0]
            rotations = table.get_rotations(cache.token_count, row_count)
            return rotations, [(cache, entries, queries, context_heads)], output_row_count
        sequences, stop = [], 0
        for cache, row_count, _ in segments:
            rows = slice(stop, stop := stop + row_count)
            sequences.append((cache, entries[:, rows], queries[:, :, rows], context_heads[:, :, rows]))
        rotations = np.concatenate([table.get_rotations(cache.token_count, count) for cache, count, _ in segments])
        return rotations, sequences, sum(segment[2] for segment in segments)

    def _run_last_layer_partially(
        self,
        state: Array,
        rotations: Array,
        segments: Sequence[Segment],
        sequences: list[SequenceViews],
        workspace: Workspace,
        matmul: Matmul,
    ) -> Array:
        """Cache the keys and values of all rows, but compute the rest of the layer only for the output rows."""
        output_rows: list[int] = []
        output_sequences, stop = [], 0
        for (_, row_count, output_row_count), (cache, entries, queries, heads) in zip(segments, sequences, strict=True):
            stop += row_count
            output_rows += range(stop - output_row_count, stop)
            tail = np.s_[:, :, row_count - output_row_count :]
            output_sequences.append((cache, entries, queries[tail], heads[tail]))
        self._last_layer.compute_context(state, rotations, output_sequences, workspace, matmul)
        if not output_rows:
            return state[:0]
        output_workspace = self._get_workspace(len(output_rows), state.dtype)
        workspace.context.take(output_rows, 0, output_workspace.context)
        return self._last_layer.compute_state(state.take(output_rows, 0), output_workspace, matmul)
