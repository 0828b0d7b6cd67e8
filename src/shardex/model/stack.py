"""One pass of a batch of sequences through the layers of a block."""

from collections.abc import Sequence

from shardex.manifest.schema import Architecture
from shardex.model.arrays import REFERENCE_DTYPE, VALUE_DTYPE, Array, FloatDtype, Matmul
from shardex.model.kv_cache import KvCache
from shardex.model.layer import Layer, Segment
from shardex.model.rope import get_rotation_table
from shardex.model.weights import WeightLoader
from shardex.model.workspace import WorkspacePool


class LayerStack:
    def __init__(self, architecture: Architecture, layer_indices: range, loader: WeightLoader) -> None:
        self._architecture = architecture
        *self._inner_layers, self._last_layer = (
            Layer(architecture, loader, index, layer_indices) for index in layer_indices
        )
        self._workspaces = WorkspacePool(architecture, loader.panel_layout)
        self._rotations = get_rotation_table(architecture, VALUE_DTYPE)
        self._reference_rotations = get_rotation_table(architecture, REFERENCE_DTYPE)

    def create_cache(self, capacity: int, dtype: FloatDtype) -> KvCache:
        return KvCache(self._architecture, len(self._inner_layers) + 1, capacity, dtype)

    def run(self, state: Array, segments: Sequence[Segment], matmul: Matmul) -> Array:
        """Extend the caches of `segments` by the rows of `state`, and return the states of their output rows."""
        workspace = self._workspaces.get_workspace(len(state), state.dtype)
        rotations = self._get_rotations(segments, state.dtype)
        for layer in self._inner_layers:
            layer.compute_context(state, rotations, segments, workspace, matmul)
            state = layer.compute_state(state, workspace, matmul)
        self._last_layer.compute_context(state, rotations, segments, workspace, matmul)
        is_output_partial = False
        for cache, row_count, output_row_count in segments:
            cache.token_count += row_count
            is_output_partial |= output_row_count < row_count
        if is_output_partial:
            return self._compute_output_rows(state, workspace.context, segments, matmul)
        return self._last_layer.compute_state(state, workspace, matmul)

    def _get_rotations(self, segments: Sequence[Segment], dtype: FloatDtype) -> Array:
        table = self._rotations if dtype == VALUE_DTYPE else self._reference_rotations
        if len(segments) == 1:
            cache, row_count, _ = segments[0]
            stop_position = cache.token_count + row_count
            return table.get_rotations(stop_position)[cache.token_count : stop_position]
        positions: list[int] = []
        for cache, row_count, _ in segments:
            positions += range(cache.token_count, cache.token_count + row_count)
        return table.get_rotations(max(positions) + 1).take(positions, 0)

    def _compute_output_rows(self, state: Array, context: Array, segments: Sequence[Segment], matmul: Matmul) -> Array:
        """Compute the rest of the last layer for the output rows only."""
        output_rows: list[int] = []
        stop_row = 0
        for _, row_count, output_row_count in segments:
            stop_row += row_count
            output_rows += range(stop_row - output_row_count, stop_row)
        if not output_rows:
            return state[:0]
        workspace = self._workspaces.get_workspace(len(output_rows), state.dtype)
        context.take(output_rows, 0, workspace.context)
        return self._last_layer.compute_state(state.take(output_rows, 0), workspace, matmul)
