"""The memory layout of weight matrices: contiguous panels of columns (journal/model-kernels.md).

BLAS repacks the whole matrix for a product with a few rows, which triples the memory traffic. A narrow panel
stays in the cache, and is small enough for OpenBLAS's kernel that does not repack. But BLAS divides only large
products among threads, so with several threads a large model's matrix is one panel.
"""

import numpy as np
import threadpoolctl

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, FloatDtype, Matmul

_NARROW_PANEL_WIDTH = 64
_MIN_THREADED_HIDDEN_SIZE = 512
_CACHE_LINE_SIZE_BYTES = 64
_MAX_SMALL_MULTIPLICATION_COUNT = 1_000_000  # OpenBLAS's limit for the kernel that does not repack.
_MIN_TILE_ROW_COUNT = 8
# OpenBLAS's other x86 kernels would repack a panel for every tile.
_HAS_SMALL_KERNEL = any(
    library.get("architecture") in ("SkylakeX", "Cooperlake", "SapphireRapids")
    for library in threadpoolctl.threadpool_info()
)


class PanelLayout:
    def __init__(self, architecture: Architecture, thread_count: int) -> None:
        is_threaded = thread_count > 1 and architecture.hidden_size >= _MIN_THREADED_HIDDEN_SIZE
        self._width = None if is_threaded else _NARROW_PANEL_WIDTH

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


def select_matmul(row_count: int) -> Matmul:
    """Return the fastest equivalent of `np.matmul` for a pass of `row_count` rows."""
    return multiply_in_tiles if _HAS_SMALL_KERNEL and row_count > _MIN_TILE_ROW_COUNT else np.matmul


def multiply_in_tiles(left: Array, right: Array, out: Array | None = None) -> Array:
    """`np.matmul` that divides the rows of a product with panels into tiles which fit the small kernel."""
    tile_row_count = _MAX_SMALL_MULTIPLICATION_COUNT // (right.shape[-2] * right.shape[-1])
    if out is None or not _MIN_TILE_ROW_COUNT <= tile_row_count < len(left):
        product: Array = np.matmul(left, right, out)
        return product
    tile_count, remainder = divmod(len(left), tile_row_count)
    stop, tile_shape = len(left) - remainder, (tile_count, tile_row_count, -1)
    np.matmul(left[:stop].reshape(tile_shape), right[:, None], out[:, :stop].reshape(len(out), *tile_shape))
    if remainder:
        np.matmul(left[stop:], right, out[:, stop:])
    return out
