"""Runs a table of operations on the calling thread's workspace, with helper threads if the pass is large."""

import functools
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from shardex.model.arrays import Array, allocate_pages
from shardex.model.kernels import program
from shardex.model.kernels.program import Operation
from shardex.model.kernels.thread_limit import ThreadLimit

# Waking a thread costs as much as this many multiplications.
_MIN_THREAD_MULTIPLICATION_COUNT = 8 << 20
_MIN_THREAD_CHANNEL_COUNT = 128  # Of the narrowest product. With fewer, most threads would find no task.
_MEMORY_BOUND_ROW_COUNT = 8  # Fewer rows take as long, since reading the weights dominates.
_NO_ATTENTION = (0,) * (program.BATCH_LENGTH - program.Batch._fields.index("rotations"))


@functools.cache
def load_kernels() -> Callable[[Array, Array, float, int], object]:
    """Return the entry point. The first call imports Numba, and compiles unless the result is cached on disk."""
    from shardex.model.kernels.interpreter import run_tasks

    return run_tasks


@functools.cache
def _get_helper_pool(thread_count: int) -> ThreadPoolExecutor:
    return ThreadPoolExecutor(thread_count - 1, "kernel")


_get_thread_limit = functools.cache(ThreadLimit)


class _Workspace(threading.local):
    """One thread's temporary memory, which all blocks share."""

    memory = memoryview(b"")
    address = 0

    def reserve_memory(self, size_bytes: int) -> tuple[memoryview, int]:
        if size_bytes > len(self.memory):
            pages = allocate_pages(2 * size_bytes)  # Untouched pages cost nothing.
            self.memory, self.address = pages.data, pages.ctypes.data
        return self.memory, self.address


_workspace = _Workspace()


class Program:
    """Operations whose buffers lie in the first `buffer_size_bytes` of a workspace, with the input at offset 0."""

    def __init__(
        self, operations: Sequence[Operation], buffer_size_bytes: int, epsilon: float, thread_count: int
    ) -> None:
        self._run_tasks = load_kernels()
        self._operations = np.array(operations, np.int64)
        self._scratch_offset = buffer_size_bytes + -buffer_size_bytes % 64
        self._epsilon = float(epsilon)
        products = [item for item in operations if item.kind == program.MULTIPLY]
        self._weight_count = sum(item.input_size * item.output_size * (item.slots_per_row or 1) for item in products)
        self._core_count = thread_count
        self._thread_limit = _get_thread_limit(thread_count)
        min_input_size = min(item.input_size for item in products)
        self._max_thread_count = min(thread_count, min_input_size // _MIN_THREAD_CHANNEL_COUNT or 1)

    def run_pass(
        self,
        states: bytes | memoryview,
        row_count: int,
        output_row_count: int,
        attention_fields: Sequence[int] = _NO_ATTENTION,
        segment_fields: Sequence[int] = (),
        max_key_count: int = 0,
    ) -> memoryview:
        """Return the workspace, valid until this thread's next pass. The caller has checked all bounds."""
        thread_count = self._max_thread_count
        if thread_count > 1:
            multiplication_count = self._weight_count * max(row_count, _MEMORY_BOUND_ROW_COUNT)
            thread_count = min(thread_count, multiplication_count // _MIN_THREAD_MULTIPLICATION_COUNT or 1)
        # Whole pages of scores, two vectors of zeros, and the reciprocal of their sum.
        score_stride = 4 * program.pad_to_panels(max_key_count) + 192
        scratch_size_bytes = thread_count * (program.SCORES_OFFSET + program.TILE_ROW_COUNT * score_stride)
        memory, address = _workspace.reserve_memory(self._scratch_offset + scratch_size_bytes)
        memory[: len(states)] = states
        fields = (
            0,
            0,
            thread_count,
            address,
            address + self._scratch_offset,
            score_stride,
            row_count,
            output_row_count,
        )
        segment_count = len(segment_fields) // program.SEGMENT_LENGTH
        header = np.array((*fields, segment_count, *attention_fields, *segment_fields), np.int64)
        if thread_count == 1:
            self._run_tasks(self._operations, header, self._epsilon, 0)
            return memory
        thread_count = header[2] = min(thread_count, self._thread_limit.thread_count)
        started_at_s, cpu_started_at_s = time.perf_counter(), time.process_time()
        run_tasks = functools.partial(self._run_tasks, self._operations, header, self._epsilon)
        try:
            helpers = [_get_helper_pool(self._core_count).submit(run_tasks, index) for index in range(1, thread_count)]
        finally:
            run_tasks(0)  # No task may outlive this call, even if a thread could not be started.
        for helper in helpers:
            helper.cancel()  # One that starts late finds no task, and reads only its arguments.
        duration_s, cpu_time_s = time.perf_counter() - started_at_s, time.process_time() - cpu_started_at_s
        self._thread_limit.record_pass(thread_count, duration_s, cpu_time_s)
        return memory
