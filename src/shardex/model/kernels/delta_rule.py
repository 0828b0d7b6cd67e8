"""The kernel of a recurrent layer, whose mathematics `execution/recurrence.py` describes.

A state is stored only at the start of a chunk. A position appends to its chunk's **log**, and reads that state plus the
log's earlier rows. The chunk's last position writes the next state. So no position overwrites what an earlier one
needs, which makes rollbacks free, and the result does not depend on how positions are divided into passes.

A state holds, per value head, panels of (key channel, value channel), and then the inputs that the convolution needs
from before the chunk. A log holds the convolution's inputs, the keys, the updates as panels, and float64 decays.
"""

import math
from typing import Any

from shardex.model.kernels import simd
from shardex.model.kernels.compilation import SOURCE_DIGEST, compile_external_function
from shardex.model.kernels.program import (
    FLOAT32,
    KEY_NORM_EPSILON,
    RECURRENT_CHUNK_LENGTH,
    TILE_ROW_COUNT,
    RecurrentLayer,
)
from shardex.model.kernels.simd import (
    broadcast_float,
    load_float,
    load_integer,
    load_lanes,
    load_vector,
    register_kernel,
    store_float,
    store_lanes,
    store_vector,
)
from shardex.model.kernels.tiles import multiply_tile

# Scratch memory is pairs of rows, one for the key and one for the query: the heads themselves, their products with the
# logged keys, those times their decays, and their products with one panel. The value and a fold's factors follow.
_ROW_SIZE_BYTES = 1024
_PRODUCTS, _FACTORS, _SUMS, _LOG_SUMS, _VALUE, _DECAYS = (2 * _ROW_SIZE_BYTES * index for index in range(1, 7))
_FOLD_FACTORS = _DECAYS + _ROW_SIZE_BYTES
_MIN_DECAY = 1e-20  # A smaller one counts as 0, because subnormal values are slow.
_load_layer = simd.define_tuple_load(len(RecurrentLayer._fields))


@register_kernel
def _convolve_channels(
    layer: RecurrentLayer, source: int, first_channel: int, size: int, state: int, log: int, slot: int, target: int
) -> None:
    """Log the `size` inputs at `source`, and write the SiLU of their convolution, padded with zeros, to `target`."""
    row_size_bytes, history_count = 4 * layer.channel_count, layer.convolution_length - 1
    for channel in range(0, size, 16):
        offset, lane_count, total = 4 * (first_channel + channel), size - channel, broadcast_float(0.0)
        store_lanes(log + slot * row_size_bytes + offset, load_lanes(source + 4 * channel, lane_count), lane_count)
        for tap in range(layer.convolution_length):
            row = slot + tap - history_count
            rows = log if row >= 0 else state + layer.history_offset + history_count * row_size_bytes
            inputs = load_lanes(rows + row * row_size_bytes + offset, lane_count)
            total = simd.compute_fma(inputs, load_vector(layer.taps + tap * row_size_bytes + offset), total)
        sigmoid_inverse = broadcast_float(1.0) + simd.compute_exp(broadcast_float(0.0) - total)
        store_vector(target + 4 * channel, total / sigmoid_inverse)
    for channel in range(size + -size % 16, size + -size % 64, 16):
        store_vector(target + 4 * channel, broadcast_float(0.0))


@register_kernel
def _normalize_head(head: int, size: int, scale: float) -> None:
    squares = broadcast_float(0.0)
    for address in range(head, head + 4 * size, 64):
        squares = simd.compute_fma(load_vector(address), load_vector(address), squares)
    factor = broadcast_float(scale / math.sqrt(simd.reduce_sum(squares) + KEY_NORM_EPSILON))
    for address in range(head, head + 4 * size, 64):
        store_vector(address, load_vector(address) * factor)


@register_kernel
def _multiply_keys(keys: int, size: int, key_count: int, scratch: int) -> None:
    for index in range(key_count):
        key_sum = query_sum = broadcast_float(0.0)
        for channel in range(0, size, 16):
            key = load_lanes(keys + 4 * (index * size + channel), size - channel)
            key_sum = simd.compute_fma(key, load_vector(scratch + 4 * channel), key_sum)
            query_sum = simd.compute_fma(key, load_vector(scratch + _ROW_SIZE_BYTES + 4 * channel), query_sum)
        store_float(scratch + _PRODUCTS + 4 * index, simd.reduce_sum(key_sum))
        store_float(scratch + _PRODUCTS + _ROW_SIZE_BYTES + 4 * index, simd.reduce_sum(query_sum))


@register_kernel
def _accumulate_decays(decays: int, slot: int, scratch: int) -> float:
    """Write how far each logged update has decayed at `slot`, and return the same for the chunk's state.

    In float32, the rounding of a decay near 1 would add up over all the positions that a head remembers.
    """
    decay = 1.0
    for index in range(slot, -1, -1):
        store_float(scratch + _DECAYS + 4 * index, decay)
        for offset in (4 * index, _ROW_SIZE_BYTES + 4 * index):
            store_float(scratch + _FACTORS + offset, decay * load_float(scratch + _PRODUCTS + offset))
        decay *= simd.load_double(decays + 8 * index)
        if decay < _MIN_DECAY:
            decay = 0.0
    return decay


@register_kernel
def _fold_panel(size: int, panel: int, next_panel: int, keys: int, updates: int, decay: float, scratch: int) -> None:
    """Write the state at the end of a complete chunk. `next_panel` may be `panel`."""
    factors, stride = scratch + _FOLD_FACTORS, 4 * RECURRENT_CHUNK_LENGTH
    for start in range(0, size, TILE_ROW_COUNT):
        row_count = min(TILE_ROW_COUNT, size - start)
        for row in range(row_count):
            for index in range(RECURRENT_CHUNK_LENGTH):
                factor = load_float(keys + 4 * (index * size + start + row)) * load_float(scratch + _DECAYS + 4 * index)
                store_float(factors + row * stride + 4 * index, factor)
        for offset in range(256 * start, 256 * (start + row_count), 64):
            store_vector(next_panel + offset, load_vector(panel + offset) * broadcast_float(decay))
        arguments = (factors, stride, updates, RECURRENT_CHUNK_LENGTH, next_panel + 256 * start, 256)
        multiply_tile(FLOAT32, row_count, *arguments, 1, updates, 0)


@register_kernel
def _run_value_head(
    layer: RecurrentLayer,
    head: int,
    row: int,
    output: int,
    addresses: tuple[int, int, int, int],
    slot: int,
    scratch: int,
) -> None:
    """`addresses` are the chunk's state and log, the logged keys, and the next state. `output` may be 0."""
    (state, log, keys, next_state), key_size, size = addresses, layer.key_size, layer.value_size
    first_channel = 2 * layer.key_head_count * key_size + head * size
    source = row + layer.value_offset + 4 * head * size
    _convolve_channels(layer, source, first_channel, size, state, log, slot, scratch + _VALUE)
    step = load_float(row + layer.step_offset + 4 * head) * 1.0 + load_float(layer.step_biases + 4 * head)
    softplus = max(step, 0.0) + math.log1p(math.exp(-abs(step)))
    decays = log + layer.decays_offset + 8 * RECURRENT_CHUNK_LENGTH * head
    simd.store_double(decays + 8 * slot, math.exp(-load_float(layer.decay_rates + 4 * head) * softplus))
    decay = _accumulate_decays(decays, slot, scratch)
    strength = broadcast_float(1 / (1 + math.exp(-1.0 * load_float(row + layer.strength_offset + 4 * head))))
    own_factor = broadcast_float(load_float(scratch + _FACTORS + _ROW_SIZE_BYTES + 4 * slot))
    panel_count = -(-size // 64)
    for panel in range(panel_count):
        offset = 256 * key_size * (head * panel_count + panel)
        updates = log + layer.updates_offset + 256 * RECURRENT_CHUNK_LENGTH * (head * panel_count + panel)
        arguments = (scratch, _ROW_SIZE_BYTES, state + offset, key_size, scratch + _SUMS, _ROW_SIZE_BYTES)
        multiply_tile(FLOAT32, 2, *arguments, 0, state + offset + 256 * key_size, 256)
        if slot:
            arguments = (scratch + _FACTORS, _ROW_SIZE_BYTES, updates, slot, scratch + _LOG_SUMS, _ROW_SIZE_BYTES)
            multiply_tile(FLOAT32, 2, *arguments, 0, updates + 256 * RECURRENT_CHUNK_LENGTH, 256)
        for column in range(0, 256, 64):
            recalled = load_vector(scratch + _SUMS + column) * broadcast_float(decay)
            result = load_vector(scratch + _SUMS + _ROW_SIZE_BYTES + column) * broadcast_float(decay)
            if slot:
                recalled = recalled + load_vector(scratch + _LOG_SUMS + column)
                result = result + load_vector(scratch + _LOG_SUMS + _ROW_SIZE_BYTES + column)
            update = (load_vector(scratch + _VALUE + 256 * panel + column) - recalled) * strength
            store_vector(updates + 256 * slot + column, update)
            lane_count = size - 64 * panel - column // 4
            if output and lane_count > 0:
                target = output + 4 * head * size + 256 * panel + column
                store_lanes(target, simd.compute_fma(own_factor, update, result), lane_count)
        if next_state:
            _fold_panel(key_size, state + offset, next_state + offset, keys, updates, decay, scratch)
    if next_state:
        _copy_history(layer, first_channel, size, log, next_state)


@register_kernel
def _copy_history(layer: RecurrentLayer, first_channel: int, size: int, log: int, next_state: int) -> None:
    row_size_bytes, history_count = 4 * layer.channel_count, layer.convolution_length - 1
    rows = log + (RECURRENT_CHUNK_LENGTH - history_count) * row_size_bytes
    for row in range(history_count):
        for channel in range(0, size, 16):
            offset = row * row_size_bytes + 4 * (first_channel + channel)
            values = load_lanes(rows + offset, size - channel)
            store_lanes(next_state + layer.history_offset + offset, values, size - channel)


def _compile_function(source_digest: int) -> Any:
    def run_key_head(
        layer_address: int,
        key_head: int,
        chunk_table: int,
        position: int,
        row_count: int,
        output_count: int,
        rows: int,
        outputs: int,
        scratch: int,
    ) -> int:
        """Run `row_count` positions of one key head and its value heads, and write the last `output_count` results.

        `chunk_table` lists the addresses of (state, log) from the chunk of `position` on.
        """
        layer = RecurrentLayer(*_load_layer(layer_address))
        size, group_size = layer.key_size, layer.value_head_count // layer.key_head_count
        query_channel, key_channel = key_head * size, (layer.key_head_count + key_head) * size
        for index in range(row_count):
            chunk, slot = divmod(position % RECURRENT_CHUNK_LENGTH + index, RECURRENT_CHUNK_LENGTH)
            entry, row = chunk_table + 16 * chunk, rows + index * layer.row_size_bytes
            state, log = load_integer(entry) + layer.state_offset, load_integer(entry + 8) + layer.log_offset
            next_state = load_integer(entry + 16) + layer.state_offset if slot == RECURRENT_CHUNK_LENGTH - 1 else 0
            query, source = scratch + _ROW_SIZE_BYTES, row + 4 * query_channel
            _convolve_channels(layer, source, query_channel, size, state, log, slot, query)
            _convolve_channels(layer, source + layer.key_offset, key_channel, size, state, log, slot, scratch)
            _normalize_head(query, size, size**-0.5)
            _normalize_head(scratch, size, 1.0)
            keys = log + layer.keys_offset + 4 * RECURRENT_CHUNK_LENGTH * size * key_head
            for channel in range(0, size, 16):
                store_lanes(keys + 4 * (slot * size + channel), load_vector(scratch + 4 * channel), size - channel)
            _multiply_keys(keys, size, slot + 1, scratch)
            output_row = index - row_count + output_count
            output = outputs + 4 * output_row * layer.value_head_count * layer.value_size if output_row >= 0 else 0
            for head in range(key_head * group_size, (key_head + 1) * group_size):
                _run_value_head(layer, head, row, output, (state, log, keys, next_state), slot, scratch)
            if next_state:
                _copy_history(layer, query_channel, size, log, next_state)
                _copy_history(layer, key_channel, size, log, next_state)
        return source_digest

    return compile_external_function(run_key_head)


run_key_head = _compile_function(SOURCE_DIGEST)
