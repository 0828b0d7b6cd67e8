"""Kernels for a mixture of experts. A slot is one (row, active expert) pair; slots are sorted by expert.

The routing table holds int64 values: the number of groups; (expert, first slot, slot count) per group; one counter
per expert; and (slot, float32 weight) per row and active expert.
"""

import numpy as np

from shardex.model.kernels import simd
from shardex.model.kernels.program import (
    DISPATCH,
    MIN_SIGMOID_SUM,
    PANEL_WIDTH,
    ROUTE,
    Batch,
    Operation,
)
from shardex.model.kernels.rows import finish_product, multiply_panels
from shardex.model.kernels.simd import load_float, load_integer, load_vector, register_kernel, store_integer


@register_kernel
def _get_pair_address(batch: Batch, pair_index: int) -> int:
    return batch.workspace + batch.routing_table + 8 + 32 * batch.expert_count + 16 * pair_index


@register_kernel
def _pop_largest(scores: int, count: int) -> int:
    """Return the index of the first largest score, and replace it by -inf. The index is valid even for NaNs."""
    best = 0
    for index in range(1, count):
        if load_float(scores + 4 * index) > load_float(scores + 4 * best):
            best = index
    simd.store_float(scores + 4 * best, -np.inf)
    return best


@register_kernel
def _select_experts(batch: Batch, logits: int, offsets: int, choices: int, first_pair: int, scores: int) -> None:
    """Write one row's experts and weights. `offsets` is 0 for a softmax router, and `scores` is scratch memory."""
    count, one, max_logit, total = batch.expert_count, simd.broadcast_float(1.0), 0.0, 0.0
    for offset in range(0, 4 * count, 64):
        values = load_vector(logits + offset)
        if offsets:
            values = one / (one + simd.compute_exp(simd.broadcast_float(0.0) - values))
            simd.store_vector(logits + offset, values)
            values = values + load_vector(offsets + offset)
        simd.store_vector(scores + offset, values)
    for pair in range(first_pair, first_pair + batch.active_count):
        best = _pop_largest(scores, count)
        weight = load_float(logits + 4 * best)
        if pair == first_pair:
            max_logit = weight
        if not offsets:
            weight = np.exp(weight - max_logit)
        total += weight
        simd.store_float(_get_pair_address(batch, pair) + 8, weight)
        store_integer(choices + 8 * pair, best)
    if offsets:
        total = total + MIN_SIGMOID_SUM if batch.is_normalized else 1.0
    elif not batch.is_normalized:
        for expert in range(count):
            total += np.exp(load_float(scores + 4 * expert) - max_logit)
    for pair in range(first_pair, first_pair + batch.active_count):
        address = _get_pair_address(batch, pair) + 8
        simd.store_float(address, load_float(address) / total)


@register_kernel
def _route_rows(batch: Batch, operation: Operation, row_count: int, scratch: int) -> None:
    """Fill the routing table from the logits at `source`, and write each row's experts to `target`."""
    table, choices = batch.workspace + batch.routing_table, batch.workspace + operation.target
    counters, pair_count = table + 8 + 24 * batch.expert_count, row_count * batch.active_count
    for row in range(row_count):
        logits = batch.workspace + operation.source + row * operation.output_stride
        _select_experts(batch, logits, operation.biases, choices, row * batch.active_count, scratch)
    for expert in range(batch.expert_count):
        store_integer(counters + 8 * expert, 0)
    for pair in range(pair_count):
        counter = counters + 8 * load_integer(choices + 8 * pair)
        store_integer(counter, load_integer(counter) + 1)
    group_count = first_slot = 0
    for expert in range(batch.expert_count):
        slot_count = load_integer(counters + 8 * expert)
        if slot_count:
            store_integer(table + 8 + 24 * group_count, expert)
            store_integer(table + 16 + 24 * group_count, first_slot)
            store_integer(table + 24 + 24 * group_count, slot_count)
            store_integer(counters + 8 * expert, first_slot)
            group_count, first_slot = group_count + 1, first_slot + slot_count
    store_integer(table, group_count)
    for pair in range(pair_count):
        counter = counters + 8 * load_integer(choices + 8 * pair)
        store_integer(_get_pair_address(batch, pair), load_integer(counter))
        store_integer(counter, load_integer(counter) + 1)


@register_kernel
def _dispatch_row(batch: Batch, operation: Operation, row: int) -> None:
    """Copy a row to each of its slots."""
    size = operation.input_size
    source = batch.workspace + operation.source + 4 * row * size
    for pair in range(row * batch.active_count, (row + 1) * batch.active_count):
        target = batch.workspace + operation.target + 4 * size * load_integer(_get_pair_address(batch, pair))
        for channel in range(0, size, 16):
            simd.store_lanes(target + 4 * channel, load_vector(source + 4 * channel), size - channel)


@register_kernel
def count_group_panels(batch: Batch, operation: Operation) -> int:
    """Return the number of (group, panel) pairs of a product whose rows have been routed."""
    group_count: int = load_integer(batch.workspace + batch.routing_table)
    return group_count * -(-operation.output_size // PANEL_WIDTH)


@register_kernel
def multiply_groups(batch: Batch, operation: Operation, start: int, stop: int, scratch: int) -> None:
    """Run the (group, panel) pairs numbered `start` to `stop`.

    `weights` lists (weights, format, factors, biases) by expert.
    """
    table, panel_count = batch.workspace + batch.routing_table, -(-operation.output_size // PANEL_WIDTH)
    for group in range(start // panel_count, -(-stop // panel_count)):
        matrix = operation.weights + 32 * load_integer(table + 8 + 24 * group)
        first_slot, slot_count = load_integer(table + 16 + 24 * group), load_integer(table + 24 + 24 * group)
        source = operation.source + 4 * first_slot * operation.input_size
        target = operation.target + first_slot * operation.output_stride
        matrix_fields = (load_integer(matrix), load_integer(matrix + 8), load_integer(matrix + 16))
        fields = (operation.kind, source, target) + operation[3:6] + matrix_fields + operation[9:13]  # noqa: RUF005
        product = Operation(*(fields + (load_integer(matrix + 24),) + operation[14:]))  # noqa: RUF005
        start_panel, stop_panel = max(start - group * panel_count, 0), min(stop - group * panel_count, panel_count)
        multiply_panels(product, batch.workspace, slot_count, start_panel, stop_panel, scratch)
        if product.factors or product.biases:
            finish_product(product, batch.workspace, slot_count, start_panel, stop_panel)


@register_kernel
def _combine_row(batch: Batch, operation: Operation, row: int) -> None:
    """Add the weighted sum of a row's slots to its state."""
    size = operation.input_size
    for channel in range(0, size, 16):
        total = simd.broadcast_float(0.0)
        for pair in range(row * batch.active_count, (row + 1) * batch.active_count):
            address = _get_pair_address(batch, pair)
            source = batch.workspace + operation.source + load_integer(address) * operation.output_stride
            total = simd.compute_fma(
                load_vector(source + 4 * channel), simd.broadcast_float(load_float(address + 8)), total
            )
        target = batch.workspace + operation.target + 4 * (row * size + channel)
        simd.store_lanes(target, load_vector(target) + total, size - channel)


@register_kernel
def run_routing_operation(
    batch: Batch, operation: Operation, row_count: int, start: int, stop: int, scratch: int
) -> None:
    """Run ROUTE for all rows, or DISPATCH or COMBINE for rows `start` to `stop`."""
    for row in range(start, stop):
        if operation.kind == ROUTE:
            _route_rows(batch, operation, row_count, scratch)
        elif operation.kind == DISPATCH:
            _dispatch_row(batch, operation, row)
        else:
            _combine_row(batch, operation, row)
