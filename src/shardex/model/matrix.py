"""The memory layout of weight matrices: contiguous panels of columns.

BLAS repacks the whole matrix for a product with a few rows, which triples the memory traffic. A panel stays in
the cache, and is small enough for OpenBLAS's kernel that does not repack (journal/model-kernels.md).
"""

import numpy as np

from shardex.model.arrays import Array, FloatDtype

PANEL_WIDTH = 64


def create_panels(weights: Array) -> Array:
    """Convert weights of shape (output_size, input_size) to zero-padded panels of shape (panel, input_size, column)."""
    padded = np.pad(weights, ((0, -len(weights) % PANEL_WIDTH), (0, 0)))
    return np.ascontiguousarray(padded.reshape(-1, PANEL_WIDTH, weights.shape[1]).transpose(0, 2, 1))


def allocate_product(row_count: int, output_size: int, dtype: FloatDtype) -> tuple[Array, Array]:
    """Return an array of shape (row_count, output_size), and its view to pass as `out` of `matmul(rows, panels)`."""
    panels = np.empty((row_count, -(-output_size // PANEL_WIDTH), PANEL_WIDTH), dtype)
    return panels.reshape(row_count, -1)[:, :output_size], panels.transpose(1, 0, 2)
