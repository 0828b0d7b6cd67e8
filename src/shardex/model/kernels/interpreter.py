"""The compiled entry point, which runs a table of operations. Importing this module loads or compiles it.

Each operation is divided into tasks, numbered through the whole pass. A thread claims the next task, and waits only
for the tasks that it depends on.

A thread **offers** the task that it has claimed: its slot holds the task's number plus 1. Only the thread that resets
the slot to 0 writes the task's result, and a product is computed in scratch memory before that. So waiting threads
take over the task of one that has lost its core. That one may still read weights and inputs after the pass has ended.
"""

from collections.abc import Callable
from typing import NamedTuple

import numba

from shardex.model.kernels import edges, experts, program, simd
from shardex.model.kernels.compilation import SOURCE_DIGEST, compile_entry_point
from shardex.model.kernels.delta_rule import run_key_head
from shardex.model.kernels.paged_attention import append_position, attend_tile, count_tile_heads
from shardex.model.kernels.program import BATCH_LENGTH, OPERATION_LENGTH, PAGE_LENGTH, TILE_ROW_COUNT, Batch, Operation
from shardex.model.kernels.rows import activate_row, copy_rows, finish_product, gate_row, multiply_panels, normalize_row
from shardex.model.kernels.simd import load_integer, register_kernel

_TASKS_PER_THREAD = 4
_MIN_TASK_SIZE = 2 << 20  # In multiplications.
_SPIN_COUNT = 20_000
_TAKEOVER_YIELD_COUNT = 200
_YIELD_COUNT = 2000
_SLEEP_DURATION_US = 50
_load_batch, _load_operation = map(simd.define_tuple_load, (BATCH_LENGTH, OPERATION_LENGTH))


@register_kernel
def _pause_thread(attempt_count: int) -> None:
    if attempt_count > _SPIN_COUNT + _YIELD_COUNT:
        simd.sleep_microseconds(_SLEEP_DURATION_US)
    elif attempt_count > _SPIN_COUNT:
        simd.yield_core()


@register_kernel
def _read_segment(segments: int, index: int) -> tuple[int, int, int, int]:
    address = segments + 8 * program.SEGMENT_LENGTH * index
    return load_integer(address), load_integer(address + 8), load_integer(address + 16), load_integer(address + 24)


@register_kernel
def _select_outputs(batch: Batch, operation: Operation, segments: int) -> None:
    """Move the output rows of all segments to the start of their buffer."""
    source = target = batch.workspace + operation.source
    for index in range(batch.segment_count):
        _, _, row_count, output_count = _read_segment(segments, index)
        source += 4 * (row_count - output_count) * operation.input_size
        for _ in range(output_count * operation.input_size):
            simd.store_float(target, simd.load_float(source))
            source, target = source + 4, target + 4


@register_kernel
def _append_heads(batch: Batch, operation: Operation, segments: int, start: int, stop: int, scratch: int) -> None:
    """Run the (segment, KV head) pairs numbered `start` to `stop`. In this order, threads fault in different pages."""
    rows = batch.workspace + operation.source
    for index in range(batch.segment_count):
        page_table, position, row_count, _ = _read_segment(segments, index)
        first_item = index * batch.kv_head_count
        for kv_head in range(max(start - first_item, 0), min(stop - first_item, batch.kv_head_count)):
            for row in range(row_count):
                page = load_integer(page_table + 8 * ((position + row) // PAGE_LENGTH))
                append_position(batch, operation, rows + row * batch.qkv_stride, kv_head, position + row, page, scratch)
        rows += row_count * batch.qkv_stride


@register_kernel
def _run_recurrence(batch: Batch, operation: Operation, segments: int, start: int, stop: int, scratch: int) -> None:
    """Run the (segment, key head) pairs numbered `start` to `stop`."""
    rows, outputs = batch.workspace + operation.source, batch.workspace + operation.target
    for index in range(batch.segment_count):
        page_table, position, row_count, output_count = _read_segment(segments, index)
        if not load_integer(operation.weights):  # `RecurrentLayer.has_only_output_rows`.
            output_count = row_count
        chunk_table, first_item = page_table - 8 * program.CHUNK_TABLE_LENGTH, index * operation.head_count
        for head in range(max(start - first_item, 0), min(stop - first_item, operation.head_count)):
            run_key_head(
                operation.weights, head, chunk_table, position, row_count, output_count, rows, outputs, scratch
            )
        rows += row_count * operation.source_stride
        outputs += output_count * operation.output_stride


@register_kernel
def _count_head_parts(batch: Batch) -> int:
    """Return the number of items among which the tiles of one KV head are dealt, so that every thread has work."""
    task_count = _TASKS_PER_THREAD * batch.thread_count if batch.thread_count > 1 else 1
    return min(-(-task_count // batch.kv_head_count), batch.row_count)


@register_kernel
def _run_head(batch: Batch, operation: Operation, segments: int, item: int, scratch: int) -> None:
    """Run ATTEND for one part of a KV head's tiles."""
    size, group_size, part_count = batch.head_size, batch.head_count // batch.kv_head_count, _count_head_parts(batch)
    kv_head, tile_index = item // part_count, item % part_count
    rows, context = batch.workspace + operation.source, batch.workspace + operation.target
    stop_head = (kv_head + 1) * group_size
    # One thread decodes adjacent KV heads in one tile, which the item of the first of them runs.
    merged_count = count_tile_heads(batch) if batch.thread_count == 1 else 1
    for index in range(batch.segment_count):
        page_table, position, row_count, output_count = _read_segment(segments, index)
        first_row = row_count - output_count if operation.is_output_only else 0
        step = int(row_count - first_row > 1)
        if step or kv_head % merged_count == 0:
            kv_head_count = 1 if step else min(merged_count, batch.kv_head_count - kv_head)
            for head in range(kv_head * group_size, stop_head, 1 if step else TILE_ROW_COUNT):
                for row in range(first_row, row_count, TILE_ROW_COUNT):
                    if tile_index % part_count == 0:
                        query_count = min(TILE_ROW_COUNT, row_count - row if step else stop_head - head)
                        queries = rows + row * batch.qkv_stride + 4 * head * size
                        target = context + 4 * ((row - first_row) * batch.head_count + head) * size
                        sinks = operation.weights + 4 * head if operation.weights else 0
                        arguments = (queries, target, position + row, query_count, step, sinks, scratch)
                        attend_tile(batch, operation, page_table, kv_head, kv_head_count, *arguments)
                    tile_index += 1
        rows += row_count * batch.qkv_stride
        context += 4 * (row_count - first_row) * batch.head_count * size


@register_kernel
def _count_items(batch: Batch, operation: Operation, row_count: int) -> int:
    """Return the number of independent parts of `operation`; for a product with experts, the most that it can have."""
    if not row_count:
        return 0
    if operation.kind == program.MULTIPLY:
        max_group_count = min(row_count * operation.slots_per_row, batch.expert_count) or 1
        return max_group_count * -(-operation.output_size // program.PANEL_WIDTH)
    if operation.kind == program.ROUTE:
        return 1
    if operation.kind == program.APPEND:
        return batch.segment_count * batch.kv_head_count
    if operation.kind == program.RECUR:
        return batch.segment_count * operation.head_count
    if operation.kind == program.ATTEND:
        return batch.kv_head_count * _count_head_parts(batch)
    if operation.kind == program.SELECT_OUTPUTS:
        return int(batch.output_row_count < batch.row_count)
    return row_count * (operation.slots_per_row or 1)


@register_kernel
def _count_tasks(batch: Batch, operation: Operation, row_count: int) -> int:
    """More tasks than threads balance the load, but claiming one moves two cache lines between cores."""
    if batch.thread_count == 1:
        return 1
    if operation.kind == program.MULTIPLY and not operation.slots_per_row:
        size = operation.input_size * operation.output_size * max(row_count, program.MEMORY_BOUND_ROW_COUNT)
        return batch.thread_count * min(max(size // (_MIN_TASK_SIZE * batch.thread_count), 1), _TASKS_PER_THREAD)
    is_long = operation.kind in (program.MULTIPLY, program.ATTEND, program.RECUR)
    return batch.thread_count * (_TASKS_PER_THREAD if is_long else 1)


@register_kernel
def _find_first_item(item_count: int, task_count: int, task_index: int, is_decreasing: bool) -> int:
    """If `is_decreasing`, the tasks shrink to one item, so that all threads finish at nearly the same time."""
    if not is_decreasing:
        return item_count * task_index // task_count
    remaining_count = task_count - task_index
    return item_count - remaining_count - (item_count - task_count) * remaining_count**2 // task_count**2


@register_kernel
def _run_row(operation: Operation, workspace: int, row: int, epsilon: float) -> None:
    if operation.kind == program.NORMALIZE:
        normalize_row(operation, workspace, row, epsilon)
    elif operation.kind == program.ACTIVATE:
        activate_row(operation, workspace, row)
    elif operation.kind == program.DECODE:
        edges.decode_row(operation, workspace, row)
    elif operation.kind == program.ENCODE:
        edges.encode_row(operation, workspace, row)
    elif operation.kind == program.GATE:
        gate_row(operation, workspace, row)
    else:
        edges.select_greedy_token(operation, workspace, row)


@register_kernel
def _run_items(
    batch: Batch,
    operation: Operation,
    segments: int,
    row_count: int,
    start: int,
    stop: int,
    scratch: int,
    epsilon: float,
) -> None:
    """Run a task of any operation but a plain product."""
    if operation.kind == program.MULTIPLY:
        experts.multiply_groups(batch, operation, start, stop, scratch)
    elif operation.kind == program.SELECT_OUTPUTS:
        _select_outputs(batch, operation, segments)
    elif program.ROUTE <= operation.kind <= program.COMBINE:
        experts.run_routing_operation(batch, operation, row_count, start, stop, scratch)
    elif operation.kind == program.APPEND:
        _append_heads(batch, operation, segments, start, stop, scratch)
    elif operation.kind == program.ATTEND:
        for item in range(start, stop):
            _run_head(batch, operation, segments, item, scratch)
    elif operation.kind == program.RECUR:
        _run_recurrence(batch, operation, segments, start, stop, scratch)
    else:
        for row in range(start, stop):
            _run_row(operation, batch.workspace, row, epsilon)


@register_kernel
def _run_product(
    batch: Batch, operation: Operation, row_count: int, start: int, stop: int, scratch: int, slot: int, task: int
) -> bool:
    """Return whether this thread has completed the task."""
    workspace, row_size_bytes = batch.workspace, 256 * (stop - start)
    is_private = batch.thread_count > 1 and row_count * row_size_bytes <= program.MAX_PRIVATE_PRODUCT_SIZE_BYTES
    target, stride, private_rows = operation.target, operation.output_stride, scratch + program.CHUNK_SIZE_BYTES
    if is_private:
        target, stride = private_rows - workspace - 256 * start, row_size_bytes
    elif not simd.compare_exchange(slot, task + 1, 0):
        return False
    product = Operation(*(operation[:2] + (target,) + operation[3:5] + (stride,) + operation[6:]))  # noqa: RUF005
    multiply_panels(product, workspace, row_count, start, stop, scratch, slot if is_private else 0, task)
    if is_private:
        if not simd.compare_exchange(slot, task + 1, 0):
            return False
        copy_rows(private_rows, workspace + operation.target + 256 * start, row_count, stride, operation.output_stride)
    if operation.factors or operation.biases or operation.residual >= 0:
        finish_product(operation, workspace, row_count, start, stop)
    return True


class _Cursor(NamedTuple):
    """An operation and its tasks. Past the last operation, `task_count` is 0 and all tasks are dependencies."""

    operation_index: int
    first_task: int
    task_count: int
    dependency_count: int
    item_count: int
    row_count: int


@register_kernel
def _locate_task(batch: Batch, operations: int, operation_count: int, cursor: _Cursor, task: int) -> _Cursor:
    """Advance `cursor` to the operation of `task`."""
    index, first_task, task_count, dependency_count, item_count, row_count = cursor
    while task >= first_task + task_count:
        index, first_task = index + 1, first_task + task_count
        if index == operation_count:
            return _Cursor(index, first_task, 0, first_task, 0, 0)
        operation = Operation(*_load_operation(operations + 8 * OPERATION_LENGTH * index))
        row_count = batch.output_row_count if operation.is_output_only else batch.row_count
        item_count = _count_items(batch, operation, row_count)
        task_count = min(item_count, _count_tasks(batch, operation, row_count))
        if not operation.is_independent:
            dependency_count = first_task
    return _Cursor(index, first_task, task_count, dependency_count, item_count, row_count)


@register_kernel
def _get_slot(finished: int, thread_index: int) -> int:
    return finished + 8 * program.SLOT_LENGTH * (thread_index + 1)


@register_kernel
def _wait_for_task(
    batch: Batch, operations: int, operation_count: int, finished: int, slot: int, task: int, cursor: _Cursor
) -> tuple[int, int, _Cursor]:
    """Return the last three arguments once `task` can start, or those of an offered task that has long delayed it."""
    attempt_count = 0
    while simd.load_atomic(finished) < cursor.dependency_count:
        attempt_count += 1
        for index in range(batch.thread_count if attempt_count > _SPIN_COUNT + _TAKEOVER_YIELD_COUNT else 0):
            other_task = simd.load_atomic(_get_slot(finished, index)) - 1
            if 0 <= other_task < cursor.dependency_count:
                other = _locate_task(batch, operations, operation_count, _Cursor(-1, 0, 0, 0, 0, 0), other_task)
                if simd.load_atomic(finished) >= other.dependency_count:
                    return _get_slot(finished, index), other_task, other
        _pause_thread(attempt_count)
    return slot, task, cursor


def _compile_entry_points(source_digest: int) -> tuple[Callable[..., int], Callable[..., int]]:
    def run_tasks(
        operations: int, operation_count: int, header: int, epsilon: float, thread_index: int, scratch: int
    ) -> int:
        batch = Batch(*_load_batch(header))
        claimed, finished, segments = header, header + 8 * batch.finished_index, header + 8 * BATCH_LENGTH
        own_slot = slot = _get_slot(finished, thread_index)
        own_task, own_cursor = 0, _Cursor(-1, 0, 0, 0, 0, 0)
        while True:
            if slot == own_slot:
                own_task = simd.increment_atomic(claimed)
                simd.store_atomic(own_slot, own_task + 1)
                own_cursor = _locate_task(batch, operations, operation_count, own_cursor, own_task)
                if thread_index and not own_cursor.task_count:
                    return source_digest
            slot, task, cursor = _wait_for_task(
                batch, operations, operation_count, finished, own_slot, own_task, own_cursor
            )
            index, first_task, task_count, _, item_count, row_count = cursor
            if not task_count:
                return source_digest
            operation = Operation(*_load_operation(operations + 8 * OPERATION_LENGTH * index))
            is_plain_product = operation.kind == program.MULTIPLY and not operation.slots_per_row
            if not is_plain_product and not simd.compare_exchange(slot, task + 1, 0):
                continue
            if operation.kind == program.MULTIPLY and not is_plain_product:
                item_count = experts.count_group_panels(batch, operation)  # Only now is the routing known.
            is_decreasing = operation.kind == program.MULTIPLY and item_count >= task_count
            start = _find_first_item(item_count, task_count, task - first_task, is_decreasing)
            stop = _find_first_item(item_count, task_count, task - first_task + 1, is_decreasing)
            if is_plain_product:
                if _run_product(batch, operation, row_count, start, stop, scratch, slot, task):
                    simd.increment_atomic(finished)
            else:
                _run_items(batch, operation, segments, row_count, start, stop, scratch, epsilon)
                simd.increment_atomic(finished)

    def check_rows(payload: bytes, stride: int, size: int, is_int16: bool, min_rms: float, max_rms: float) -> int:
        """Return a positive number if the whole rows of `payload` are in range, and otherwise 0."""
        rows, row_count = simd.get_buffer_address(payload), len(payload) // stride
        return source_digest * edges.are_rows_in_range(rows, row_count, stride, size, is_int16, (min_rms, max_rms))

    int64, float64, buffer = numba.int64, numba.float64, numba.typeof(b"")
    return (
        compile_entry_point(run_tasks, (int64, int64, int64, float64, int64, int64), is_gil_released=True),
        compile_entry_point(check_rows, (buffer, int64, int64, numba.boolean, float64, float64), is_gil_released=False),
    )


run_tasks, check_rows = _compile_entry_points(SOURCE_DIGEST)
