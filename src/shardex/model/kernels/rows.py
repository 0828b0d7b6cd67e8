"""Kernels that treat each row alike: RMSNorm, products with weights, and gated activations."""

import numpy as np

from shardex.model.kernels import simd
from shardex.model.kernels.program import (
    BFLOAT16,
    CHANNEL_SIZES_BYTES,
    CLAMPED_SWIGLU,
    FLOAT32,
    GELU,
    MAX_CHUNK_DEPTH,
    SILU,
    SWIGLU_ALPHA,
    SWIGLU_LIMIT,
    TILE_ROW_COUNT,
    Operation,
)
from shardex.model.kernels.simd import broadcast_float, load_vector, register_kernel, store_lanes
from shardex.model.kernels.tiles import HAS_AVX512, multiply_tile, widen_chunk

_CHUNK_DEPTH = MAX_CHUNK_DEPTH if HAS_AVX512 else 96
_GELU_FACTOR = 2 * (2 / np.pi) ** 0.5
_MAX_SINGLE_SWEEP_ROW_COUNT = (
    TILE_ROW_COUNT if HAS_AVX512 else 1
)  # More rows read a chunk again, and prefetch the next.
_PREFETCH_DISTANCE_BYTES = 4096
_INPUT_BLOCK_SIZE_BYTES = 384 << 10  # The activations that stay in the L2 cache.


@register_kernel
def normalize_row(operation: Operation, workspace: int, row: int, epsilon: float) -> None:
    size = operation.input_size
    source = workspace + operation.source + row * (operation.source_stride or 4 * size)
    for head in range(operation.head_count or 1):
        start = source + 4 * head * size
        target = start if operation.head_count else workspace + operation.target + 4 * row * size
        _normalize_values(start, target, size, operation.weights, epsilon, operation.residual >= 0)


@register_kernel
def _normalize_values(source: int, target: int, size: int, gains: int, epsilon: float, is_added: bool) -> None:
    total = 0.0
    for start in range(0, size, 256):  # Short float32 sums, because one channel may be far larger than the others.
        squares = broadcast_float(0.0)
        for channel in range(start, min(start + 256, size), 16):
            value = simd.mask_lanes(load_vector(source + 4 * channel), size - channel, 0.0)
            squares = simd.compute_fma(value, value, squares)
        total += simd.reduce_sum(squares)
    factor = broadcast_float(1 / np.sqrt(total / size + epsilon))
    for channel in range(0, size, 16):
        value = load_vector(source + 4 * channel) * factor * load_vector(gains + 4 * channel)
        if is_added:
            value = value + load_vector(target + 4 * channel)
        store_lanes(target + 4 * channel, value, size - channel)


@register_kernel
def activate_row(operation: Operation, workspace: int, row: int) -> None:
    """Write `activation(gate) * up`. A source row has `input_size` columns of the gate, then as many of `up`."""
    size, one, zero = operation.output_size, broadcast_float(1.0), broadcast_float(0.0)
    for column in range(0, size, 16):
        address = workspace + operation.source + 4 * (2 * row * operation.input_size + column)
        gate, up = load_vector(address), load_vector(address + 4 * operation.input_size)
        exponent = gate
        if operation.activation_id == GELU:  # (1 + tanh(x)) / 2 is the sigmoid of 2 x.
            exponent = gate * (broadcast_float(_GELU_FACTOR) + broadcast_float(0.044715 * _GELU_FACTOR) * gate * gate)
        elif operation.activation_id == CLAMPED_SWIGLU:
            limit = broadcast_float(SWIGLU_LIMIT)
            gate, up = simd.compute_min(limit, gate), simd.compute_max(zero - limit, simd.compute_min(limit, up)) + one
            exponent = gate * broadcast_float(SWIGLU_ALPHA)
        value = gate / (one + simd.compute_exp(zero - exponent)) * up
        store_lanes(workspace + operation.target + 4 * (row * size + column), value, size - column)


@register_kernel
def gate_row(operation: Operation, workspace: int, row: int) -> None:
    """Multiply a target row by the activations of a source row, or by that of its only column if `input_size` is 1."""
    size, source = operation.output_size, workspace + operation.source + row * operation.source_stride
    for column in range(0, size, 16):
        gate = (
            broadcast_float(simd.load_float(source)) if operation.input_size == 1 else load_vector(source + 4 * column)
        )
        numerator = gate if operation.activation_id == SILU else broadcast_float(1.0)
        factor = numerator / (broadcast_float(1.0) + simd.compute_exp(broadcast_float(0.0) - gate))
        target = workspace + operation.target + 4 * (row * size + column)
        store_lanes(target, load_vector(target) * factor, size - column)


@register_kernel
def multiply_panels(
    operation: Operation,
    workspace: int,
    row_count: int,
    start_panel: int,
    stop_panel: int,
    scratch: int,
    slot: int = 0,
    task: int = 0,
) -> None:
    """Write the product with panels `start_panel` to `stop_panel`. `scratch` holds one widened chunk.

    If the address `slot` is not 0, return early once it no longer offers `task`; see `interpreter.py`.
    """
    format_id, input_size, output_stride = operation.format_id, operation.input_size, operation.output_stride
    channel_size_bytes = CHANNEL_SIZES_BYTES[format_id]
    tile_count = -(-row_count // TILE_ROW_COUNT)
    should_widen = format_id != FLOAT32 and tile_count > (6 if format_id == BFLOAT16 else 2)
    block_depth = max(_INPUT_BLOCK_SIZE_BYTES // (4 * row_count * _CHUNK_DEPTH), 1) * _CHUNK_DEPTH
    stride = -(-channel_size_bytes // tile_count)
    for block_start in range(0, input_size, block_depth):
        block_stop = min(block_start + block_depth, input_size)
        for panel in range(start_panel, stop_panel):
            for start in range(block_start, block_stop, _CHUNK_DEPTH):
                if slot and simd.load_atomic(slot) != task + 1:
                    return
                depth = min(_CHUNK_DEPTH, block_stop - start)
                chunk = operation.weights + (panel * input_size + start) * channel_size_bytes
                if row_count <= _MAX_SINGLE_SWEEP_ROW_COUNT:
                    prefetch = chunk + _PREFETCH_DISTANCE_BYTES
                elif start + depth < block_stop:
                    prefetch = chunk + depth * channel_size_bytes
                else:
                    prefetch = operation.weights + ((panel + 1) * input_size + block_start) * channel_size_bytes
                if should_widen:
                    widen_chunk(format_id, chunk, depth, scratch)
                    chunk = scratch
                row = 0
                for tile in range(tile_count):
                    tile_row_count = (row_count - row) // (tile_count - tile)
                    inputs = workspace + operation.source + 4 * (row * input_size + start)
                    outputs = workspace + operation.target + row * output_stride + 256 * panel
                    arguments = (inputs, 4 * input_size, chunk, depth, outputs, output_stride, start, prefetch, stride)
                    multiply_tile(FLOAT32 if should_widen else format_id, tile_row_count, *arguments)
                    row += tile_row_count
                    prefetch += stride * depth


@register_kernel
def copy_rows(source: int, target: int, row_count: int, row_size_bytes: int, target_stride: int) -> None:
    for row in range(row_count):
        for offset in range(0, row_size_bytes, 64):
            simd.store_vector(
                target + row * target_stride + offset, load_vector(source + row * row_size_bytes + offset)
            )


@register_kernel
def finish_product(operation: Operation, workspace: int, row_count: int, start_panel: int, stop_panel: int) -> None:
    """Inject drift, and add the biases and the residual. Adding each partial sum would multiply the rounding error."""
    size = operation.output_size
    for row in range(row_count):
        for column in range(64 * start_panel, min(64 * stop_panel, size), 16):
            address = workspace + operation.target + row * operation.output_stride + 4 * column
            value = load_vector(address)
            if operation.factors:
                value = value * load_vector(operation.factors + 4 * column)
            if operation.biases:
                value = value + load_vector(operation.biases + 4 * column)
            if operation.residual >= 0:
                address = workspace + operation.residual + 4 * (row * size + column)
                value = value + load_vector(address)
            store_lanes(address, value, size - column)
