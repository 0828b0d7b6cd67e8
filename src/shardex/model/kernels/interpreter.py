"""The compiled entry point, which runs a table of operations. Importing this module loads or compiles it.

Each operation is divided into tasks, numbered through the whole pass. A thread claims the next task, and waits only
for the tasks that it depends on. So a thread that gets no core delays nothing unless it holds a task.
"""

from collections.abc import Callable

import numba

from shardex.model.kernels import edges, experts, program, simd
from shardex.model.kernels.compilation import SOURCE_DIGEST, compile_entry_point
from shardex.model.kernels.paged_attention import append_position, attend_tile
from shardex.model.kernels.program import BATCH_LENGTH, OPERATION_LENGTH, PAGE_LENGTH, TILE_ROW_COUNT, Batch, Operation
from shardex.model.kernels.rows import activate_row, finish_product, multiply_panels, normalize_row
from shardex.model.kernels.simd import load_integer, register_kernel

_TASKS_PER_THREAD = 4
_MIN_TASK_SIZE = 2 << 20  # In multiplications.
_SPIN_COUNT = 20_000
_YIELD_COUNT = 2000
_SLEEP_DURATION_US = 50
_load_batch, _load_operation = map(simd.define_tuple_load, (BATCH_LENGTH, OPERATION_LENGTH))


@register_kernel
def _wait_for_tasks(counter: int, task_count: int) -> None:
    attempt_count = 0
    while simd.load_atomic(counter) < task_count:
        attempt_count += 1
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
def _count_head_parts(batch: Batch) -> int:
    """Return the number of items among which the tiles of one KV head are dealt, so that every thread has work."""
    task_count = _TASKS_PER_THREAD * batch.thread_count if batch.thread_count > 1 else 1
    return min(-(-task_count // batch.kv_head_count), batch.row_count)


@register_kernel
def _run_head(batch: Batch, operation: Operation, segments: int, item: int, scratch: int) -> None:
    """Run APPEND for one part of a KV head's segments, or ATTEND for one part of its tiles."""
    size, group_size, part_count = batch.head_size, batch.head_count // batch.kv_head_count, _count_head_parts(batch)
    kv_head, tile_index = item // part_count, item % part_count
    rows, context = batch.workspace + operation.source, batch.workspace + operation.target
    stop_head = (kv_head + 1) * group_size
    # One thread decodes adjacent KV heads in one tile, which the item of the first of them runs.
    merged_count = max(TILE_ROW_COUNT // group_size, 1) if batch.thread_count == 1 else 1
    for index in range(batch.segment_count):
        page_table, position, row_count, output_count = _read_segment(segments, index)
        first_row = row_count - output_count if operation.is_output_only else 0
        step = int(row_count - first_row > 1)
        if operation.kind == program.APPEND:
            for row in range(0 if (item + index) % part_count else row_count):
                page = load_integer(page_table + 8 * ((position + row) // PAGE_LENGTH))
                append_position(batch, operation, rows + row * batch.qkv_stride, kv_head, position + row, page)
        elif step or kv_head % merged_count == 0:
            kv_head_count = 1 if step else min(merged_count, batch.kv_head_count - kv_head)
            for head in range(kv_head * group_size, stop_head, 1 if step else TILE_ROW_COUNT):
                for row in range(first_row, row_count, TILE_ROW_COUNT):
                    if tile_index % part_count == 0:
                        query_count = min(TILE_ROW_COUNT, row_count - row if step else stop_head - head)
                        queries = rows + row * batch.qkv_stride + 4 * head * size
                        target = context + 4 * ((row - first_row) * batch.head_count + head) * size
                        arguments = (queries, target, position + row, query_count, step, scratch)
                        attend_tile(batch, operation, page_table, kv_head, kv_head_count, *arguments)
                    tile_index += 1
        rows += row_count * batch.qkv_stride
        context += 4 * (row_count - first_row) * batch.head_count * size


@register_kernel
def _count_items(batch: Batch, operation: Operation, row_count: int) -> int:
    """Return the number of independent parts of `operation`."""
    if not row_count:
        return 0
    if operation.kind == program.MULTIPLY:
        max_group_count = min(row_count * operation.slots_per_row, batch.expert_count) or 1
        return max_group_count * -(-operation.output_size // program.PANEL_WIDTH)
    if operation.kind == program.ROUTE:
        return 1
    if program.APPEND <= operation.kind <= program.ATTEND:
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
    return batch.thread_count * (_TASKS_PER_THREAD if operation.kind in (program.MULTIPLY, program.ATTEND) else 1)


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
    else:
        edges.select_greedy_token(operation, workspace, row)


def _compile_entry_points(source_digest: int) -> tuple[Callable[..., int], Callable[..., int]]:
    def run_tasks(operations: int, operation_count: int, header: int, epsilon: float, thread_index: int) -> int:
        batch = Batch(*_load_batch(header))
        claimed, finished = header, header + 8 * batch.finished_index
        segments, workspace = header + 8 * BATCH_LENGTH, batch.workspace
        scratch = batch.scratch + thread_index * (program.SCORES_OFFSET + TILE_ROW_COUNT * batch.score_stride)
        task, first_task, dependency_count = simd.increment_atomic(claimed), 0, 0
        for index in range(operation_count):
            operation = Operation(*_load_operation(operations + 8 * OPERATION_LENGTH * index))
            row_count = batch.output_row_count if operation.is_output_only else batch.row_count
            item_count = _count_items(batch, operation, row_count)
            task_count = min(item_count, _count_tasks(batch, operation, row_count))
            if not operation.is_independent:
                dependency_count = first_task
            while task < first_task + task_count:
                _wait_for_tasks(finished, dependency_count)
                start = item_count * (task - first_task) // task_count
                stop = item_count * (task - first_task + 1) // task_count
                if operation.kind == program.MULTIPLY and operation.slots_per_row:
                    experts.multiply_groups(batch, operation, start, stop, scratch)
                elif operation.kind == program.MULTIPLY:
                    multiply_panels(operation, workspace, row_count, start, stop, scratch)
                    if operation.factors or operation.biases or operation.residual >= 0:
                        finish_product(operation, workspace, row_count, start, stop)
                elif operation.kind == program.SELECT_OUTPUTS:
                    _select_outputs(batch, operation, segments)
                elif program.ROUTE <= operation.kind <= program.COMBINE:
                    experts.run_routing_operation(batch, operation, row_count, start, stop)
                elif program.APPEND <= operation.kind <= program.ATTEND:
                    for item in range(start, stop):
                        _run_head(batch, operation, segments, item, scratch)
                else:
                    for row in range(start, stop):
                        _run_row(operation, workspace, row, epsilon)
                simd.increment_atomic(finished)
                task = simd.increment_atomic(claimed)
            first_task += task_count
        if thread_index == 0:
            _wait_for_tasks(finished, first_task)
        return source_digest

    def check_rows(payload: bytes, stride: int, size: int, is_int16: bool, min_rms: float, max_rms: float) -> int:
        """Return a positive number if the whole rows of `payload` are in range, and otherwise 0."""
        rows, row_count = simd.get_buffer_address(payload), len(payload) // stride
        return source_digest * edges.are_rows_in_range(rows, row_count, stride, size, is_int16, (min_rms, max_rms))

    int64, float64, buffer = numba.int64, numba.float64, numba.typeof(b"")
    return (
        compile_entry_point(run_tasks, (int64, int64, int64, float64, int64), is_gil_released=True),
        compile_entry_point(check_rows, (buffer, int64, int64, numba.boolean, float64, float64), is_gil_released=False),
    )


run_tasks, check_rows = _compile_entry_points(SOURCE_DIGEST)
