"""Kernels for RoPE and causal grouped-query attention over pages of keys and values."""

import numpy as np

from shardex.model.kernels import simd
from shardex.model.kernels.program import FLOAT32, NARROW_FLOAT32, PAGE_LENGTH, SCORES_OFFSET, Batch, Operation
from shardex.model.kernels.simd import (
    broadcast_float,
    load_integer,
    load_vector,
    register_kernel,
    store_lanes,
    store_vector,
)
from shardex.model.kernels.tiles import multiply_tile


@register_kernel
def _locate_head(batch: Batch, operation: Operation, kv_head: int) -> tuple[int, int]:
    """Return the offsets in a page of a head's keys, as (channel, position), and values, as (panel, position, channel).

    A layer's keys precede all its values, so that decoding adjacent heads reads long runs of memory.
    """
    channel_count = batch.kv_head_count * batch.head_size + kv_head * batch.value_size
    offset = operation.page_offset
    return offset + 4 * PAGE_LENGTH * kv_head * batch.head_size, offset + 4 * PAGE_LENGTH * channel_count


@register_kernel
def append_position(batch: Batch, operation: Operation, heads: int, kv_head: int, position: int, page: int) -> None:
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
    slot, (key_offset, value_offset) = position % PAGE_LENGTH, _locate_head(batch, operation, kv_head)
    for channel in range(size):
        simd.store_float(page + key_offset + 4 * (channel * PAGE_LENGTH + slot), simd.load_float(key + 4 * channel))
    values = page + value_offset + 4 * slot * min(batch.value_size, 64)
    for channel in range(0, size, 16):
        address = values + 4 * ((channel & -64) * PAGE_LENGTH + (channel & 63))
        store_lanes(address, load_vector(value + 4 * channel), size - channel)


@register_kernel
def _exponentiate_scores(scores: int, key_count: int) -> float:
    """Replace `key_count` scores by exp(score - maximum), zero at least the next 16, and return the sum."""
    tail, tail_count = scores + 64 * (key_count >> 4), key_count & 15
    maxima = simd.mask_lanes(load_vector(tail), tail_count, -np.inf)
    for address in range(scores, tail, 64):
        maxima = simd.compute_max(maxima, load_vector(address))
    maxima = broadcast_float(simd.reduce_max(maxima))
    sums = simd.mask_lanes(simd.compute_exp(load_vector(tail) - maxima), tail_count, 0.0)
    store_vector(tail, sums)
    store_vector(tail + 64, broadcast_float(0.0))
    for address in range(scores, tail, 64):
        weights = simd.compute_exp(load_vector(address) - maxima)
        store_vector(address, weights)
        sums = sums + weights
    return float(simd.reduce_sum(sums))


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
    scratch: int,
) -> None:
    """Attend with `query_count` queries for each of `kv_head_count` KV heads, and at most 6 in all.

    They are consecutive positions if `position_step` is 1, or consecutive heads if it is 0.
    """
    size, scores, score_stride = batch.head_size, scratch + SCORES_OFFSET, batch.score_stride
    query_stride, window_length = batch.qkv_stride if position_step else 4 * size, operation.window_length
    key_count = position + 1 + (query_count - 1) * position_step
    if window_length:  # Skip the pages before the first query's window.
        skipped_count = max(position + 1 - window_length, 0) // PAGE_LENGTH * PAGE_LENGTH
        page_table += 8 * (skipped_count // PAGE_LENGTH)
        position, key_count = position - skipped_count, key_count - skipped_count
    page_count, (key_offset, value_offset) = -(-key_count // PAGE_LENGTH), _locate_head(batch, operation, kv_head)
    first_values = load_integer(page_table) + value_offset
    panel, stride = load_integer(page_table) + key_offset, 0 if position_step else 256  # A prefill's pages are cached.
    for page in range(page_count):
        next_page = first_values if page + 1 == page_count else load_integer(page_table + 8 * page + 8) + key_offset
        for head in range(kv_head_count):
            next_panel = next_page if head + 1 == kv_head_count else panel + 4 * PAGE_LENGTH * size
            inputs, outputs = queries + head * query_count * query_stride, scores + head * query_count * score_stride
            arguments = (inputs, query_stride, panel, size, outputs + 256 * page, score_stride, 0, next_panel, stride)
            multiply_tile(FLOAT32, query_count, *arguments)
            panel = next_panel
    for index in range(kv_head_count * query_count):
        row_scores, stop = scores + index * score_stride, position + 1 + index * position_step
        start = max(stop - window_length, 0) if window_length else 0
        total = _exponentiate_scores(row_scores + 4 * start, stop - start)
        for key in range(start):
            simd.store_float(row_scores + 4 * key, 0.0)
        simd.store_float(scores + (index + 1) * score_stride - 4, 1 / total)
    sum_stride = 4 * batch.value_size
    stride = min(stride, sum_stride)
    for page in range(page_count):
        next_page = panel if page + 1 == page_count else load_integer(page_table + 8 * page + 8) + value_offset
        depth = min(PAGE_LENGTH, key_count - page * PAGE_LENGTH)
        for head in range(kv_head_count):
            next_panel = next_page if head + 1 == kv_head_count else panel + PAGE_LENGTH * sum_stride
            weights = scores + head * query_count * score_stride + 256 * page
            sums = scratch + head * query_count * sum_stride
            for offset in range(0, sum_stride, 256):
                values, prefetch = panel + offset * PAGE_LENGTH, next_panel + offset * PAGE_LENGTH
                operands = (weights, score_stride, values, depth, sums + offset, sum_stride, page, prefetch, stride)
                multiply_tile(NARROW_FLOAT32 if batch.value_size == 32 else FLOAT32, query_count, *operands)
            panel = next_panel
    for index in range(kv_head_count * query_count):
        factor = broadcast_float(simd.load_float(scores + (index + 1) * score_stride - 4))
        target = context + 4 * index * size * (batch.head_count if position_step else 1)
        for channel in range(0, size, 16):
            value = load_vector(scratch + index * sum_stride + 4 * channel) * factor
            store_lanes(target + 4 * channel, value, size - channel)
