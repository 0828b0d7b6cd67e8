"""A weight matrix in its stored number format, arranged in the panels that the kernels read."""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from shardex.model.arrays import BFLOAT16_DTYPE, VALUE_DTYPE, Array, Matmul, run_unchecked
from shardex.model.execution.drift import NoisyMatmul
from shardex.model.kernels import program
from shardex.model.kernels.launch import Program
from shardex.model.kernels.program import GROUP_SIZE, PANEL_WIDTH, Operation, pad_to_panels
from shardex.model.quantization import MXFP4_DTYPE, Q4_DTYPE, Q8_DTYPE, widen_values

_FORMAT_IDS: dict[np.dtype[np.generic], int] = {
    VALUE_DTYPE: program.FLOAT32,
    np.dtype(np.float16): program.FLOAT16,
    BFLOAT16_DTYPE: program.BFLOAT16,
    Q8_DTYPE: program.Q8,
    Q4_DTYPE: program.Q4,
    MXFP4_DTYPE: program.MXFP4,
}
MAX_SLICE_WEIGHT_COUNT = 1 << 20  # Bounds temporary copies.
MAX_SERIAL_SLICE_COUNT = 16  # The reference product of a larger matrix uses threads.
MAX_REFERENCE_THREAD_COUNT = 8  # Each holds one widened slice.
# BLAS copies the inputs once per product, so many rows are multiplied by squarer tiles instead of single panels.
_MIN_TILED_ROW_COUNT, _TILE_CHANNEL_COUNT = 64, 1024
_MAX_KERNEL_ROW_COUNT = 256  # So that a product fits in the workspace of a block's pass.


def iterate_row_slices(row_count: int, input_size: int) -> Iterator[slice]:
    """Divide the rows of a checkpoint's matrix into slices of whole panels."""
    step = pad_to_panels(MAX_SLICE_WEIGHT_COUNT // input_size)
    return (slice(start, min(start + step, row_count)) for start in range(0, row_count, step))


class Matrix:
    """Weights of shape (output_size, input_size). `drift_factors` scale a product's columns, before `biases`."""

    def __init__(
        self, output_size: int, input_size: int, dtype: np.dtype[np.generic], allocate: Callable[[int], Array]
    ) -> None:
        """`allocate(size_bytes)` returns zeroed bytes that are aligned to a cache line."""
        self._dtype = dtype = dtype if dtype in _FORMAT_IDS else VALUE_DTYPE
        self.output_size, self.input_size, self.format_id = output_size, input_size, _FORMAT_IDS[dtype]
        self.drift_factors: Array | None = None
        self.biases: Array | None = None
        self.thread_count = 1  # For `multiply_rows`, whose result does not depend on it.
        panel_count = -(-output_size // PANEL_WIDTH)
        storage = allocate(panel_count * input_size * program.CHANNEL_SIZES_BYTES[self.format_id])
        self.address = storage.ctypes.data
        # Views by field of `dtype`, indexed by (panel, vector pair, vector, lane, channel or group, ...).
        self._fields: dict[str, Array]
        if dtype.names:
            group = np.zeros((), dtype)
            panel_dtype = np.dtype([(name, group[name].dtype, (*group[name].shape, 2, 2, 16)) for name in dtype.names])
            groups = storage.view(panel_dtype).reshape(panel_count, input_size // GROUP_SIZE)
            self._fields = {name: np.moveaxis(groups[name], (-3, -2, -1), (1, 2, 3)) for name in dtype.names}
        elif self.format_id == program.BFLOAT16:
            # Two vectors share 32-bit lanes, so that one shift or one mask widens each.
            self._fields = {"": storage.view("u2").reshape(-1, input_size, 2, 16, 2).transpose(0, 2, 4, 3, 1)}
        else:
            panels = storage.view(f"u{dtype.itemsize}").reshape(-1, input_size, 2, 2, 16)
            self._fields = {"": panels.transpose(0, 2, 3, 4, 1)}

    def write_rows(self, start_row: int, rows: Array) -> None:
        """`start_row` is the first row of a panel."""
        rows = rows.astype(self._dtype, copy=False)
        if padding := -len(rows) % PANEL_WIDTH:
            rows = np.concatenate([rows, np.zeros((padding, rows.shape[1]), rows.dtype)])
        for name, view in self._fields.items():
            panels = (rows[name] if name else rows.view(view.dtype)).reshape(-1, *view.shape[1:])
            view[start_row // PANEL_WIDTH :][: len(panels)] = panels

    def read_rows(self, indices: Array, group_indices: slice = slice(None)) -> Array:
        """Return the rows at `indices`, widened exactly to float32. `group_indices` selects part of quantized ones."""
        index = (indices >> 6, indices >> 5 & 1, indices >> 4 & 1, indices & 15, group_indices)
        if not self._dtype.names:
            return widen_values(self._fields[""][index].view(self._dtype))
        groups = np.empty((len(indices), len(range(self.input_size // GROUP_SIZE)[group_indices])), self._dtype)
        for name, view in self._fields.items():
            groups[name] = view[index]
        return widen_values(groups)

    def multiply_rows(self, inputs: Array, matmul: Matmul) -> Array:
        """Return the reference product, in the dtype of `inputs`.

        A noisy run multiplies in the compiled kernels, which are several times faster. It is scored against the
        float64 reference, so a defect in them would raise a tolerance and could not convict.
        """
        if isinstance(matmul, NoisyMatmul):
            multiply = self._multiply_in_kernels if matmul.uses_kernels else self._multiply_slices
            product = matmul.multiply_weights(inputs, multiply, pad_to_panels(self.output_size))
        else:
            product = self._multiply_slices(inputs, matmul)
        if self.drift_factors is not None:
            product *= self.drift_factors
        if self.biases is not None:
            product[:, : self.output_size] += self.biases
        return product[:, : self.output_size]

    def _multiply_in_kernels(self, inputs: Array) -> Array:
        product = np.empty((len(inputs), pad_to_panels(self.output_size)), VALUE_DTYPE)
        max_row_count, stride = min(len(inputs), _MAX_KERNEL_ROW_COUNT), product.strides[0]
        target = VALUE_DTYPE.itemsize * pad_to_panels(max_row_count * self.input_size)
        sizes = self.input_size, self.output_size, stride
        operation = Operation(program.MULTIPLY, 0, target, *sizes, self.address, self.format_id)
        kernels = Program([operation], self, target + max_row_count * stride, 0.0, self.thread_count)
        for start in range(0, len(inputs), max_row_count):
            rows = np.ascontiguousarray(inputs[start : start + max_row_count], VALUE_DTYPE)
            memory = kernels.run_pass(rows.data.cast("B"), len(rows), len(rows))
            product[start : start + len(rows)] = np.ndarray((len(rows), product.shape[1]), VALUE_DTYPE, memory, target)
        return product

    def _multiply_slices(self, inputs: Array, matmul: Matmul = np.matmul) -> Array:
        """Widen one slice of the weights at a time."""
        product = np.empty((len(inputs), pad_to_panels(self.output_size)), inputs.dtype)
        product_panels = product.reshape(len(inputs), -1, PANEL_WIDTH).transpose(1, 0, 2)
        slice_count = len(row_slices := list(iterate_row_slices(product.shape[1], self.input_size)))
        if is_tiled := slice_count > 1 and matmul is np.matmul and len(inputs) >= _MIN_TILED_ROW_COUNT:
            row_slices = list(iterate_row_slices(product.shape[1], min(self.input_size, _TILE_CHANNEL_COUNT)))

        def multiply_slice(rows: slice) -> None:
            panels = slice(rows.start // PANEL_WIDTH, rows.stop // PANEL_WIDTH)
            if not is_tiled:
                matmul(inputs, self._read_panels(panels, inputs.dtype), product_panels[panels])
                return
            product[:, rows] = 0
            for start in range(0, self.input_size, _TILE_CHANNEL_COUNT):
                channels = slice(start, start + _TILE_CHANNEL_COUNT)
                product[:, rows] += inputs[:, channels] @ self._read_tile(panels, channels, inputs.dtype)

        if slice_count <= MAX_SERIAL_SLICE_COUNT:
            for rows in row_slices:
                multiply_slice(rows)
        else:
            with ThreadPoolExecutor(min(self.thread_count, MAX_REFERENCE_THREAD_COUNT), "reference") as pool:
                list(pool.map(lambda rows: run_unchecked(multiply_slice, rows), row_slices))
        return product

    def _read_tile(self, panels: slice, channels: slice, dtype: np.dtype[np.generic]) -> Array:
        """Return an array of shape (channel, column). `channels` are whole groups."""
        if self._dtype.names:
            indices = np.arange(panels.start * PANEL_WIDTH, panels.stop * PANEL_WIDTH)
            groups = slice(channels.start // GROUP_SIZE, channels.stop // GROUP_SIZE)
            return self.read_rows(indices, groups).astype(dtype, copy=False).T
        weights = self._fields[""][panels, ..., channels].view(self._dtype).transpose(4, 0, 1, 2, 3).astype(dtype, "C")
        return weights.reshape(len(weights), -1)

    def _read_panels(self, panels: slice, dtype: np.dtype[np.generic]) -> Array:
        """Return an array of shape (panel, channel, column)."""
        if self._dtype.names:
            rows = self.read_rows(np.arange(panels.start * PANEL_WIDTH, panels.stop * PANEL_WIDTH))
            return rows.astype(dtype, copy=False).reshape(-1, PANEL_WIDTH, self.input_size).transpose(0, 2, 1)
        weights = self._fields[""][panels].view(self._dtype).transpose(0, 4, 1, 2, 3).astype(dtype, "C", copy=False)
        return weights.reshape(-1, self.input_size, PANEL_WIDTH)
