"""The intermediate arrays of a layer.

With cold caches, allocating and slicing arrays costs more than a small block's arithmetic. So the layers of a
pass share one workspace, and a block keeps those for a few rows (journal/model-kernels.md).
"""

import threading

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import VALUE_DTYPE, Array, FloatDtype, get_complex_dtype
from shardex.model.matrix import PanelLayout

# (queries, keys, values, context), with the axes of `attend`.
HeadViews = tuple[Array, Array, Array, Array]

_MAX_KEPT_ROW_COUNT = 8


class Workspace:
    """Buffers for `row_count` rows, and views of them."""

    def __init__(self, architecture: Architecture, layout: PanelLayout, row_count: int, dtype: FloatDtype) -> None:
        head_count, kv_head_count = architecture.head_count, architecture.kv_head_count
        head_size, intermediate_size = architecture.head_size, architecture.intermediate_size
        qkv, self.qkv_panels = layout.allocate_product(row_count, (head_count + 2 * kv_head_count) * head_size, dtype)
        heads = qkv.reshape(row_count, -1, head_size)
        self.rotated_heads = heads[:, : head_count + kv_head_count].view(get_complex_dtype(dtype))
        heads = heads.transpose(1, 0, 2)
        self.context = np.empty((row_count, head_count * head_size), dtype)
        self.heads: HeadViews = (
            heads[:head_count].reshape(kv_head_count, -1, row_count, head_size),
            heads[head_count:-kv_head_count, None].mT,
            heads[-kv_head_count:, None],
            self.context.reshape(row_count, kv_head_count, -1, head_size).transpose(1, 2, 0, 3),
        )
        gate_up, self.gate_up_panels = layout.allocate_product(row_count, 2 * intermediate_size, dtype)
        self.gate, self.up = gate_up[:, :intermediate_size], gate_up[:, intermediate_size:]
        self.update, self.update_panels = layout.allocate_product(row_count, architecture.hidden_size, dtype)

    def slice_heads(self, start_row: int, stop_row: int, query_count: int) -> HeadViews:
        """Return the keys and values of these rows, and the queries and context of their last `query_count`."""
        if query_count == len(self.context):
            return self.heads
        queries, keys, values, context = self.heads
        rows, query_rows = slice(start_row, stop_row), slice(stop_row - query_count, stop_row)
        return queries[:, :, query_rows], keys[..., rows], values[:, :, rows], context[:, :, query_rows]


class WorkspacePool(threading.local):
    """Keeps each thread's float32 workspaces of up to `_MAX_KEPT_ROW_COUNT` rows."""

    def __init__(self, architecture: Architecture, layout: PanelLayout) -> None:
        self._architecture = architecture
        self._layout = layout
        self._workspaces: dict[int, Workspace] = {}

    def get_workspace(self, row_count: int, dtype: FloatDtype) -> Workspace:
        if row_count > _MAX_KEPT_ROW_COUNT or dtype != VALUE_DTYPE:
            return Workspace(self._architecture, self._layout, row_count, dtype)
        if row_count not in self._workspaces:
            self._workspaces[row_count] = Workspace(self._architecture, self._layout, row_count, dtype)
        return self._workspaces[row_count]
