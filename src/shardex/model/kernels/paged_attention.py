"""Kernels for RoPE and causal grouped-query attention over pages of keys and values.

A page holds one KV head after another: its keys as (channel, position), then its values as (panel, position, channel).
In an int16 cache, one float32 scale per position precedes the keys, and another the values. Attention reads each page
once, in address order, with a running softmax, and prefetches the next head meanwhile.
"""

import numpy as np

from shardex.model.kernels import program, simd
from shardex.model.kernels.edges import compute_scale
from shardex.model.kernels.program import PAGE_LENGTH, Batch, Operation
from shardex.model.kernels.simd import (
    broadcast_float,
    load_integer,
    load_vector,
    mask_lanes,
    register_kernel,
    store_lanes,
    store_vector,
)
from shardex.model.kernels.tiles import multiply_tile

# Scratch memory holds one page of weights per query of a tile. One state per query follows: a vector of the largest
# score so far, a vector of partial sums of the weights, and the weighted sum of the values.
_WEIGHTS_STRIDE = 4 * PAGE_LENGTH
_STATES_OFFSET = program.TILE_ROW_COUNT * _WEIGHTS_STRIDE
_TOTALS_OFFSET, _SUMS_OFFSET = 64, 128
_MAX_SCORE_EXCESS = 2.0  # A state is rescaled only for a score this far above its maximum, which is rare.


@register_kernel
def _get_head_sizes(batch: Batch) -> tuple[int, int, int]:
    """Return the bytes that a page has for one row of scales, for one head's keys, and for its keys and values."""
    scales_size = program.KV_SCALE_SIZE_BYTES * PAGE_LENGTH if batch.is_kv_int16 else 0
    channel_size = PAGE_LENGTH * (2 if batch.is_kv_int16 else 4)
    keys_size = scales_size + channel_size * batch.head_size
    return scales_size, keys_size, keys_size + scales_size + channel_size * batch.value_size


@register_kernel
def count_tile_heads(batch: Batch) -> int:
    """Return the most KV heads for one call of `attend_tile`."""
    state_count = (program.CHUNK_SIZE_BYTES - _STATES_OFFSET) // (_SUMS_OFFSET + 4 * batch.value_size)
    return state_count // min(batch.head_count // batch.kv_head_count, program.TILE_ROW_COUNT)


@register_kernel
def _round_head(head: int, size: int, scale_address: int, codes: int, panel_stride: int) -> None:
    """Write the scale and the int16 codes of `size` floats, with `panel_stride` bytes per 64 channels."""
    maxima = differences = broadcast_float(0.0)
    for channel in range(0, size, 16):
        values = mask_lanes(load_vector(head + 4 * channel), size - channel, 0.0)
        maxima, differences = simd.compute_max(maxima, simd.compute_abs(values)), differences + (values - values)
    scale = compute_scale(maxima, differences)
    simd.store_float(scale_address, scale)
    for channel in range(0, size, 16):
        values = mask_lanes(load_vector(head + 4 * channel), size - channel, 0.0)
        simd.store_codes(codes + (channel >> 6) * panel_stride + 2 * (channel & 63), values / broadcast_float(scale))


@register_kernel
def append_position(
    batch: Batch, operation: Operation, heads: int, kv_head: int, position: int, page: int, scratch: int
) -> None:
    """Rotate the queries and the key of `kv_head` in the row at `heads`, and store its key and value in `page`."""
    size, group_size = batch.head_size, batch.head_count // batch.kv_head_count
    key, value = heads + batch.key_offset + 4 * kv_head * size, heads + batch.value_offset + 4 * kv_head * size
    rotary_size = batch.rotary_size
    rotation = (batch.local_rotations if operation.has_local_rope else batch.rotations) + 4 * position * rotary_size
    for index in range(group_size + 1):
        head = key if index == group_size else heads + 4 * (kv_head * group_size + index) * size
        scale = broadcast_float(1.0 if index == group_size else 1 / np.sqrt(size))
        for channel in range(0, rotary_size >> 1, 16):
            low, high = 4 * channel, 4 * channel + 2 * rotary_size
            cosine, sine = load_vector(rotation + low) * scale, load_vector(rotation + high) * scale
            real, imaginary = load_vector(head + low), load_vector(head + high)
            store_lanes(head + low, real * cosine - imaginary * sine, (rotary_size >> 1) - channel)
            store_lanes(head + high, imaginary * cosine + real * sine, (rotary_size >> 1) - channel)
        for channel in range(rotary_size, size, 16):
            store_lanes(head + 4 * channel, load_vector(head + 4 * channel) * scale, size - channel)
    scales_size, keys_size, head_stride = _get_head_sizes(batch)
    slot, panel_width = position % PAGE_LENGTH, min(batch.value_size, 64)
    keys = page + operation.page_offset + kv_head * head_stride
    values = keys + keys_size
    if batch.is_kv_int16:
        _round_head(key, size, keys + 4 * slot, scratch, 128)
        for channel in range(size):
            address = keys + scales_size + 2 * (channel * PAGE_LENGTH + slot)
            simd.store_int16(address, simd.load_int16(scratch + 2 * channel))
        _round_head(value, size, values + 4 * slot, values + scales_size + 2 * slot * panel_width, 128 * PAGE_LENGTH)
        return
    for channel in range(size):
        simd.store_float(keys + 4 * (channel * PAGE_LENGTH + slot), simd.load_float(key + 4 * channel))
    for channel in range(0, size, 16):
        address = values + 4 * (slot * panel_width + (channel & -64) * PAGE_LENGTH + (channel & 63))
        store_lanes(address, load_vector(value + 4 * channel), size - channel)


@register_kernel
def _load_page_row(address: int) -> tuple[simd.Vector, simd.Vector, simd.Vector, simd.Vector]:
    return load_vector(address), load_vector(address + 64), load_vector(address + 128), load_vector(address + 192)


@register_kernel
def _mask_page_row(
    row: tuple[simd.Vector, simd.Vector, simd.Vector, simd.Vector], start: int, stop: int, fill: float
) -> tuple[simd.Vector, simd.Vector, simd.Vector, simd.Vector]:
    """Replace the positions outside [`start`, `stop`) by `fill`."""
    return (
        simd.mask_range(row[0], (start, stop), fill),
        simd.mask_range(row[1], (start - 16, stop - 16), fill),
        simd.mask_range(row[2], (start - 32, stop - 32), fill),
        simd.mask_range(row[3], (start - 48, stop - 48), fill),
    )


@register_kernel
def _rescale_state(state: int, value_size: int, maximum: float) -> None:
    factor = simd.compute_exp(load_vector(state) - broadcast_float(maximum))
    store_vector(state, broadcast_float(maximum))
    for address in range(state + _TOTALS_OFFSET, state + _SUMS_OFFSET + 4 * value_size, 64):
        store_vector(address, load_vector(address) * factor)


@register_kernel
def _compute_weights(
    scores: int, state: int, value_size: int, key_scales: int, value_scales: int, start: int, stop: int
) -> None:
    """Replace one query's products with a page of keys by the factors of the page's values, and update its `state`.

    The query attends to the positions from `start` to `stop`. The addresses of the scales are 0 for float32.
    """
    row, is_partial = _load_page_row(scores), start > 0 or stop < PAGE_LENGTH
    if key_scales:
        scales = _load_page_row(key_scales)
        row = row[0] * scales[0], row[1] * scales[1], row[2] * scales[2], row[3] * scales[3]
    if is_partial:
        row = _mask_page_row(row, start, stop, -np.inf)
    largest = simd.compute_max(simd.compute_max(row[0], row[1]), simd.compute_max(row[2], row[3]))
    if simd.is_any_greater(largest, load_vector(state) + broadcast_float(_MAX_SCORE_EXCESS)):
        _rescale_state(state, value_size, simd.reduce_max(largest))
    maxima = load_vector(state)
    row = (
        simd.compute_exp(row[0] - maxima),
        simd.compute_exp(row[1] - maxima),
        simd.compute_exp(row[2] - maxima),
        simd.compute_exp(row[3] - maxima),
    )
    if is_partial:
        row = _mask_page_row(row, start, stop, 0.0)
    totals = state + _TOTALS_OFFSET
    store_vector(totals, load_vector(totals) + ((row[0] + row[1]) + (row[2] + row[3])))
    if value_scales:
        scales = _load_page_row(value_scales)
        row = row[0] * scales[0], row[1] * scales[1], row[2] * scales[2], row[3] * scales[3]
    store_vector(scores, row[0])
    store_vector(scores + 64, row[1])
    store_vector(scores + 128, row[2])
    store_vector(scores + 192, row[3])


@register_kernel
def attend_tile(
    batch: Batch,
    operation: Operation,
    page_table: int,
    kv_head: int,
    kv_head_count: int,
    queries: int,
    context: int,
    position: int,
    query_count: int,
    position_step: int,
    sinks: int,
    scratch: int,
) -> None:
    """Attend with `query_count` queries, at most 6, for each of `kv_head_count` KV heads.

    They are consecutive positions if `position_step` is 1, or consecutive heads if it is 0. `sinks` is 0, or the
    address of the first query's sink.
    """
    size, value_size, window_length = batch.head_size, batch.value_size, operation.window_length
    group_stride = 4 * size * (batch.head_count // batch.kv_head_count)
    query_stride = batch.qkv_stride if position_step else 4 * size
    states, state_stride = scratch + _STATES_OFFSET, _SUMS_OFFSET + 4 * value_size
    for state in range(states, states + kv_head_count * query_count * state_stride, state_stride):
        store_vector(state, broadcast_float(-np.inf))
        for address in range(state + _TOTALS_OFFSET, state + state_stride, 64):
            store_vector(address, broadcast_float(0.0))
    for index in range(kv_head_count * query_count if sinks else 0):  # A sink is a first score, without a value.
        head = index // query_count * (batch.head_count // batch.kv_head_count)
        sink = simd.load_float(sinks + 4 * (head + (0 if position_step else index % query_count)))
        store_vector(states + index * state_stride, broadcast_float(sink))
        simd.store_float(states + index * state_stride + _TOTALS_OFFSET, 1.0)
    scales_size, keys_size, head_stride = _get_head_sizes(batch)
    key_format = value_format = program.INT16 if scales_size else program.FLOAT32
    key_stride = value_stride = program.CHANNEL_SIZES_BYTES[key_format]
    if value_size == 32:
        value_format, value_stride = program.NARROW_INT16 if scales_size else program.NARROW_FLOAT32, key_stride >> 1
    key_count, offset = position + 1 + (query_count - 1) * position_step, operation.page_offset + kv_head * head_stride
    first_page = max(position + 1 - window_length, 0) // PAGE_LENGTH if window_length else 0
    page_count = -(-key_count // PAGE_LENGTH)
    keys = load_integer(page_table + 8 * first_page) + offset
    for page in range(first_page, page_count):
        next_page = load_integer(page_table + 8 * min(page + 1, page_count - 1)) + offset
        depth = min(PAGE_LENGTH, key_count - page * PAGE_LENGTH)
        for head in range(kv_head_count):
            next_keys = next_page if head + 1 == kv_head_count else keys + head_stride
            for line in range(next_keys, next_keys + scales_size, 64):
                simd.prefetch_line(line)
                simd.prefetch_line(line + keys_size)
            arguments = (queries + head * group_stride, query_stride, keys + scales_size, size, scratch)
            multiply_tile(key_format, query_count, *arguments, _WEIGHTS_STRIDE, 0, next_keys + scales_size, key_stride)
            state = states + head * query_count * state_stride
            key_scales, value_scales = (keys, keys + keys_size) if scales_size else (0, 0)
            for index in range(query_count):
                stop = position + 1 + index * position_step - page * PAGE_LENGTH
                buffers = (scratch + index * _WEIGHTS_STRIDE, state + index * state_stride, value_size)
                start = stop - window_length if window_length else 0
                _compute_weights(*buffers, key_scales, value_scales, start, stop)
            for panel in range(-(-value_size // 64)):
                values = keys_size + scales_size + panel * PAGE_LENGTH * value_stride
                operands = (scratch, _WEIGHTS_STRIDE, keys + values, depth, state + _SUMS_OFFSET + 256 * panel)
                multiply_tile(value_format, query_count, *operands, state_stride, 1, next_keys + values, value_stride)
            keys = next_keys
    for head in range(kv_head_count):
        for index in range(query_count):
            state = states + (head * query_count + index) * state_stride
            factor = broadcast_float(1 / simd.reduce_sum(load_vector(state + _TOTALS_OFFSET)))
            target = context + head * group_stride + 4 * index * size * (batch.head_count if position_step else 1)
            for channel in range(0, size, 16):
                value = load_vector(state + _SUMS_OFFSET + 4 * channel) * factor
                store_lanes(target + 4 * channel, value, size - channel)
