"""A weight matrix in its stored number format, arranged in the panels that the kernels read."""

from collections.abc import Iterator

import numpy as np

from shardex.model.arrays import BFLOAT16_DTYPE, VALUE_DTYPE, Array, Matmul, allocate_pages
from shardex.model.kernels.program import BFLOAT16, FLOAT16, FLOAT32, PANEL_WIDTH, pad_to_panels

_FORMAT_IDS = {VALUE_DTYPE: FLOAT32, np.dtype(np.float16): FLOAT16, BFLOAT16_DTYPE: BFLOAT16}
MAX_SLICE_WEIGHT_COUNT = 1 << 20  # Bounds temporary copies.


def iterate_row_slices(row_count: int, input_size: int) -> Iterator[slice]:
    """Divide the rows of a checkpoint's matrix into slices of whole panels."""
    step = pad_to_panels(MAX_SLICE_WEIGHT_COUNT // input_size)
    return (slice(start, min(start + step, row_count)) for start in range(0, row_count, step))


class Matrix:
    """Weights of shape (output_size, input_size). If `drift_factors` is set, it scales the columns of products."""

    def __init__(self, output_size: int, input_size: int, dtype: np.dtype[np.generic]) -> None:
        dtype = dtype if dtype in _FORMAT_IDS else VALUE_DTYPE
        self.output_size, self.input_size, self.format_id = output_size, input_size, _FORMAT_IDS[dtype]
        self.drift_factors: Array | None = None
        storage = allocate_pages(pad_to_panels(output_size) * input_size * dtype.itemsize).view(dtype)
        self.address = storage.ctypes.data
        # Indexed by (panel, vector pair, vector, lane, channel). Two bfloat16 vectors share 32-bit lanes, so
        # that one shift or one mask widens each.
        if self.format_id == BFLOAT16:
            self._rows = storage.reshape(-1, input_size, 2, 16, 2).transpose(0, 2, 4, 3, 1)
        else:
            self._rows = storage.reshape(-1, input_size, 2, 2, 16).transpose(0, 2, 3, 4, 1)

    def write_rows(self, start_row: int, rows: Array) -> None:
        """`start_row` is the first row of a panel."""
        rows = rows.astype(self._rows.dtype, copy=False).view(f"u{self._rows.itemsize}")
        if padding := -len(rows) % PANEL_WIDTH:
            rows = np.pad(rows, ((0, padding), (0, 0)))
        panels = rows.reshape(-1, *self._rows.shape[1:])
        self._rows.view(rows.dtype)[start_row // PANEL_WIDTH :][: len(panels)] = panels

    def read_rows(self, indices: Array) -> Array:
        """Return the rows at `indices`, widened exactly to float32."""
        rows: Array = self._rows[np.unravel_index(indices, self._rows.shape[:-1])]
        return rows.astype(VALUE_DTYPE, "C", copy=False)

    def multiply_rows(self, inputs: Array, matmul: Matmul) -> Array:
        """Return the reference product, in the dtype of `inputs`. It widens one slice of the weights at a time."""
        product = np.empty((len(inputs), pad_to_panels(self.output_size)), inputs.dtype)
        product_panels = product.reshape(len(inputs), -1, PANEL_WIDTH).transpose(1, 0, 2)
        for rows in iterate_row_slices(product.shape[1], self.input_size):
            panels = slice(rows.start // PANEL_WIDTH, rows.stop // PANEL_WIDTH)
            weights = self._rows[panels].transpose(0, 4, 1, 2, 3).astype(inputs.dtype, "C", copy=False)
            matmul(inputs, weights.reshape(-1, self.input_size, PANEL_WIDTH), product_panels[panels])
        if self.drift_factors is not None:
            product *= self.drift_factors
        return product[:, : self.output_size]
