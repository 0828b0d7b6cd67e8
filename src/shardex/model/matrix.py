"""The memory layout of weight matrices: contiguous panels of columns (journal/model-kernels.md).

BLAS repacks the whole matrix for a product with a few rows, which triples the memory traffic. A narrow panel
stays in the cache, and is small enough for OpenBLAS's kernel that does not repack. But BLAS divides only large
products among its threads, so where those are used a matrix is one panel.
"""

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, FloatDtype

NARROW_PANEL_WIDTH = 64
# Smaller products gain nothing from threads. Larger ones last long enough for threads that block between them.
BLAS_THREADED_HIDDEN_SIZES = range(512, 2048)
_CACHE_LINE_SIZE_BYTES = 64


class PanelLayout:
    def __init__(self, architecture: Architecture, thread_count: int) -> None:
        is_threaded = thread_count > 1 and architecture.hidden_size in BLAS_THREADED_HIDDEN_SIZES
        self._width = None if is_threaded else NARROW_PANEL_WIDTH

    def create_panels(self, weights: Array) -> Array:
        """Convert weights of shape (output_size, input_size) to zero-padded panels: (panel, input_size, column)."""
        width = self._width or len(weights)
        padded = np.pad(weights, ((0, -len(weights) % width), (0, 0)))
        source = padded.reshape(-1, width, weights.shape[1]).transpose(0, 2, 1)
        buffer = np.empty(source.nbytes + _CACHE_LINE_SIZE_BYTES, np.uint8)
        panels = np.ndarray(source.shape, source.dtype, buffer, -buffer.ctypes.data % _CACHE_LINE_SIZE_BYTES)
        panels[...] = source
        return panels

    def allocate_product(self, row_count: int, output_size: int, dtype: FloatDtype) -> tuple[Array, Array]:
        """Return an array of shape (row_count, output_size), and its view for `out` of `matmul(rows, panels)`."""
        width = self._width or output_size
        panels = np.empty((row_count, -(-output_size // width), width), dtype)
        return panels.reshape(row_count, -1)[:, :output_size], panels.transpose(1, 0, 2)
