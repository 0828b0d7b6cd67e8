"""The memory layout of a weight matrix."""

import numpy as np

from shardex.model.arrays import Array, Matmul

# BLAS repacks the whole matrix for a product with a few rows, which triples the memory traffic. A panel of
# this width stays in the cache, and takes OpenBLAS's unpacked kernel (journal/model-kernels.md).
PANEL_WIDTH = 64


class Matrix:
    """A float32 matrix, stored as contiguous column panels."""

    def __init__(self, weights: Array) -> None:
        """`weights` has the shape (output_size, input_size), as in a Hugging Face checkpoint."""
        self.output_size, input_size = weights.shape
        padded = np.pad(weights, ((0, -self.output_size % PANEL_WIDTH), (0, 0)))
        self._padded_size = len(padded)
        self._panels = np.ascontiguousarray(padded.reshape(-1, PANEL_WIDTH, input_size).transpose(0, 2, 1), np.float32)

    def multiply(self, rows: Array, matmul: Matmul) -> Array:
        """Return the product, of shape (len(rows), output_size) and of the dtype of `rows`."""
        row_count = len(rows)
        if row_count == 1:
            product = matmul(rows, self._panels).reshape(1, -1)
        else:
            product = np.empty((row_count, self._padded_size), rows.dtype)
            matmul(rows, self._panels, product.reshape(row_count, -1, PANEL_WIDTH).transpose(1, 0, 2))
        return product if self._padded_size == self.output_size else product[:, : self.output_size]
