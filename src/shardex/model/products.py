"""Equivalents of `np.matmul` that are faster on panels. journal/model-kernels.md has the measurements.

A call without `out` is an attention product, which they leave to NumPy.
"""

import functools
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import threadpoolctl

from shardex.model.arrays import Array, Matmul, run_unchecked
from shardex.model.matrix import BLAS_THREADED_HIDDEN_SIZES, NARROW_PANEL_WIDTH

# OpenBLAS's kernel that does not repack takes up to a million multiplications.
_MAX_TILE_SIZE = 1_000_000 // NARROW_PANEL_WIDTH
_MAX_TILE_DEPTH = 640
_MAX_TILED_SIZE = 400_000  # With more elements in the left operand, repacking is as fast.
# OpenBLAS's other x86 kernels would repack a panel for every tile.
_SMALL_KERNEL_ARCHITECTURES = {"SkylakeX", "Cooperlake", "SapphireRapids"}
_ROWS_PER_WEIGHT_READ = 8  # Multiplying this many rows takes about as long as reading the weights.
_MIN_THREAD_WEIGHT_COUNT = 1_000_000  # Reading fewer takes less time than waking a thread.


def select_matmul(hidden_size: int, thread_count: int) -> Matmul:
    """Return the fastest product for the panels that `PanelLayout` creates."""
    if thread_count == 1 or hidden_size < BLAS_THREADED_HIDDEN_SIZES.start:
        return _select_serial_matmul()
    return np.matmul if hidden_size in BLAS_THREADED_HIDDEN_SIZES else _create_threaded_matmul(thread_count)


@functools.cache
def _select_serial_matmul() -> Matmul:
    architectures = {library.get("architecture") for library in threadpoolctl.threadpool_info()}
    return multiply_in_tiles if architectures & _SMALL_KERNEL_ARCHITECTURES else np.matmul


@functools.cache
def _create_threaded_matmul(thread_count: int) -> Matmul:
    """All the blocks of a process share these threads, which replace BLAS's."""
    threadpoolctl.threadpool_limits(1, "blas")
    return ThreadedMatmul(_select_serial_matmul(), thread_count)


def multiply_in_tiles(left: Array, right: Array, out: Array | None = None) -> Array:
    """Divide `left` into tiles whose product with one panel fits the kernel that does not repack."""
    if out is None or not _MAX_TILE_SIZE < left.size <= _MAX_TILED_SIZE:
        product: Array = np.matmul(left, right, out)
        return product
    first, *others = (np.s_[:, part] for part in _split_range(left.shape[1], -(-left.shape[1] // _MAX_TILE_DEPTH)))
    _multiply_row_tiles(left[first], right[first], out)
    for channels in others:
        out += _multiply_row_tiles(left[channels], right[channels], np.empty_like(out))
    return out


def _multiply_row_tiles(left: Array, right: Array, out: Array) -> Array:
    tile_row_count = min(_MAX_TILE_SIZE // left.shape[1], len(left))
    tile_count, remainder = divmod(len(left), tile_row_count)
    stop, tile_shape = len(left) - remainder, (tile_count, tile_row_count, -1)
    np.matmul(left[:stop].reshape(tile_shape), right[:, None], out[:, :stop].reshape(len(out), *tile_shape))
    if remainder:
        np.matmul(left[stop:], right, out[:, stop:])
    return out


class ThreadedMatmul:
    """Divides the panels of a large product among threads.

    Unlike BLAS's own threads, these block while they wait, so they do not starve other processes on busy cores.
    """

    def __init__(self, matmul: Matmul, thread_count: int) -> None:
        self._matmul = matmul
        self._thread_count = thread_count
        self._executor = ThreadPoolExecutor(thread_count - 1, "matmul")

    def __call__(self, left: Array, right: Array, out: Array | None = None) -> Array:
        weight_count = right.size * max(1, len(left) // _ROWS_PER_WEIGHT_READ)
        part_count = min(self._thread_count, len(right), weight_count // _MIN_THREAD_WEIGHT_COUNT)
        if out is None or part_count < 2:
            return self._matmul(left, right, out)
        own_part, *parts = ((left, right[part], out[part]) for part in _split_range(len(right), part_count))
        futures = [self._executor.submit(run_unchecked, self._matmul, *part) for part in parts]
        self._matmul(*own_part)
        for future, part in zip(reversed(futures), reversed(parts), strict=True):
            if future.cancel():  # No thread has found a free core yet.
                self._matmul(*part)
            else:
                future.result()
        return out


def _split_range(length: int, part_count: int) -> list[slice]:
    return [slice(length * index // part_count, length * (index + 1) // part_count) for index in range(part_count)]
