"""The intermediate arrays of a layer.

With cold caches, allocating and slicing arrays costs more than a small block's arithmetic. So the layers of a
pass share one workspace, and a block keeps the one for a single row (journal/model-kernels.md).
"""

import threading

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import VALUE_DTYPE, FloatDtype, get_complex_dtype
from shardex.model.matrix import PanelLayout


class Workspace:
    """Buffers for `row_count` rows, and views of them. `queries` and `context_heads` have the axes of `attend`."""

    def __init__(self, architecture: Architecture, layout: PanelLayout, row_count: int, dtype: FloatDtype) -> None:
        head_count, kv_head_count = architecture.head_count, architecture.kv_head_count
        head_size, intermediate_size = architecture.head_size, architecture.intermediate_size
        qkv, self.qkv_panels = layout.allocate_product(row_count, (head_count + 2 * kv_head_count) * head_size, dtype)
        heads = qkv.reshape(row_count, -1, head_size)
        self.rotated_heads = heads[:, : head_count + kv_head_count].view(get_complex_dtype(dtype))
        heads = heads.transpose(1, 0, 2)
        self.queries = heads[:head_count].reshape(kv_head_count, -1, row_count, head_size)
        self.cache_entries = heads[head_count:]
        self.context = np.empty((row_count, head_count * head_size), dtype)
        self.context_heads = self.context.reshape(row_count, kv_head_count, -1, head_size).transpose(1, 2, 0, 3)
        gate_up, self.gate_up_panels = layout.allocate_product(row_count, 2 * intermediate_size, dtype)
        self.gate, self.up = gate_up[:, :intermediate_size], gate_up[:, intermediate_size:]
        self.update, self.update_panels = layout.allocate_product(row_count, architecture.hidden_size, dtype)


class SingleRowWorkspace(threading.local):
    """One float32 workspace per thread."""

    def __init__(self, architecture: Architecture, layout: PanelLayout) -> None:
        self.workspace = Workspace(architecture, layout, 1, VALUE_DTYPE)
