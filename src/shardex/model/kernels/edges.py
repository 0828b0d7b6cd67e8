"""Kernels for the rows that enter and leave a block: the encodings of `wire.py`, input ranges and greedy tokens."""

import numpy as np

from shardex.model.kernels import simd
from shardex.model.kernels.program import GROUP_SIZE, MAX_CODE, MIN_SCALE, WIRE_GROUP_SIZE_BYTES, Operation
from shardex.model.kernels.simd import broadcast_float, load_vector, mask_lanes, register_kernel

_MIN_MARGIN = 1e-30  # Covers subnormal products, whose error is not relative.
_MAX_MARGIN = 1e30  # Above this, a float32 logit may have overflowed.
_MAGNIFICATION = (
    2.0**50
)  # Keeps the squares of a tiny row from underflowing. A large row's overflow, which is harmless.


@register_kernel
def _load_values(row: int, channel: int, size: int, is_int16: bool) -> simd.Vector:
    """Return 16 values of an encoded row. Lanes from `size` on are 0, and their memory is not read."""
    if is_int16:
        group = row + channel // GROUP_SIZE * WIRE_GROUP_SIZE_BYTES
        codes = simd.load_codes(group + 4 + 2 * (channel % GROUP_SIZE))
        return mask_lanes(codes * broadcast_float(simd.load_float(group)), size - channel, 0.0)
    return simd.load_lanes(row + 4 * channel, size - channel)


@register_kernel
def are_rows_in_range(
    rows: int, row_count: int, stride: int, size: int, is_int16: bool, limits: tuple[float, float]
) -> bool:
    """Return whether each row is all zero, or has an RMS within `limits`."""
    for row in range(rows, rows + row_count * stride, stride):
        squares = magnified_squares = magnitudes = broadcast_float(0.0)
        for channel in range(0, size, 16):
            values = _load_values(row, channel, size, is_int16)
            squares, magnitudes = simd.compute_fma(values, values, squares), magnitudes + simd.compute_abs(values)
            magnified = values * broadcast_float(_MAGNIFICATION)
            magnified_squares = simd.compute_fma(magnified, magnified, magnified_squares)
        if simd.reduce_sum(magnitudes) != 0 and not (
            limits[0] * _MAGNIFICATION <= np.sqrt(simd.reduce_sum(magnified_squares) / size)
            and np.sqrt(simd.reduce_sum(squares) / size) <= limits[1]
        ):
            return False
    return True


@register_kernel
def decode_row(operation: Operation, workspace: int, row: int) -> None:
    size, source = operation.input_size, workspace + operation.source + row * operation.source_stride
    for channel in range(0, size, 16):
        target = workspace + operation.target + 4 * (row * size + channel)
        simd.store_lanes(target, _load_values(source, channel, size, True), size - channel)


@register_kernel
def compute_scale(maxima: simd.Vector, differences: simd.Vector) -> np.float32:
    """Return the int16 scale for the magnitudes `maxima`, which may have ignored a NaN.

    `differences` is the sum of each value minus itself. The scale is NaN unless that is 0.
    """
    if simd.reduce_sum(differences) != 0:
        return np.float32(np.nan)
    scale: np.float32 = max(simd.reduce_max(maxima) / np.float32(MAX_CODE), np.float32(MIN_SCALE))
    return scale


@register_kernel
def encode_row(operation: Operation, workspace: int, row: int) -> None:
    size, group = operation.input_size, workspace + operation.target + row * operation.output_stride
    for channel in range(0, size, GROUP_SIZE):
        source = workspace + operation.source + 4 * (row * size + channel)
        low = mask_lanes(load_vector(source), size - channel, 0.0)
        high = mask_lanes(load_vector(source + 64), size - channel - 16, 0.0)
        maxima = simd.compute_max(simd.compute_abs(low), simd.compute_abs(high))
        scale = compute_scale(maxima, (low - low) + (high - high))
        simd.store_float(group, scale)
        simd.store_codes(group + 4, low / broadcast_float(scale))
        simd.store_codes(group + 36, high / broadcast_float(scale))
        group += WIRE_GROUP_SIZE_BYTES


@register_kernel
def select_greedy_token(operation: Operation, workspace: int, row: int) -> None:
    """Write a row's error bound as float32, then the ID of its largest logit, or -1 if another is within twice that.

    The bound is the float32 at `weights` times the norm of the row at `residual`, which gave the logits.
    """
    size, total = operation.input_size, 0.0
    for channel in range(size):
        # Numba's `float` keeps float32, in which a tiny state's squares underflow.
        total += float(np.float64(simd.load_float(workspace + operation.residual + 4 * (row * size + channel)))) ** 2
    margin = np.float32(simd.load_float(operation.weights) * np.sqrt(total) + _MIN_MARGIN)
    logits, count = workspace + operation.source + row * operation.source_stride, operation.output_size
    maxima = broadcast_float(-np.inf)
    for start in range(0, count, 16):
        maxima = simd.compute_max(maxima, mask_lanes(load_vector(logits + 4 * start), count - start, -np.inf))
    threshold, candidate_count, token_id = simd.reduce_max(maxima) - 2.0 * margin, 0, -1
    for start in range(0, count if margin < _MAX_MARGIN else 0, 16):
        if simd.reduce_max(mask_lanes(load_vector(logits + 4 * start), count - start, -np.inf)) >= threshold:
            for index in range(start, min(start + 16, count)):
                if simd.load_float(logits + 4 * index) >= threshold:
                    candidate_count, token_id = candidate_count + 1, index
    simd.store_float(workspace + operation.target + 8 * row, margin)
    simd.store_float(workspace + operation.target + 8 * row + 4, token_id if candidate_count == 1 else -1)
