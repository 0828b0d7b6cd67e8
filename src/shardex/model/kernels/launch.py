"""Runs a table of operations on the calling thread's workspace, with helper threads if the pass is large."""

import contextlib
import functools
import os
import queue
import threading
import time
from array import array
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from shardex.model.arrays import allocate_pages
from shardex.model.kernels import program
from shardex.model.kernels.program import Operation
from shardex.model.kernels.thread_limit import ThreadLimit

# Waking a thread costs as much as this many multiplications.
_MIN_THREAD_MULTIPLICATION_COUNT = 8 << 20
_MIN_THREAD_CHANNEL_COUNT = 96  # Of the narrowest product. With fewer, most threads would find no task.
_SLOT = bytes(8 * program.SLOT_LENGTH)
_NO_ATTENTION = (0,) * (program.BATCH_LENGTH - program.Batch._fields.index("rotations"))


class Kernels(NamedTuple):
    """The entry points of `interpreter.py`."""

    run_tasks: Callable[[int, int, int, float, int, int], int]
    check_rows: Callable[[bytes, int, int, bool, float, float], int]


@functools.cache
def load_kernels() -> Kernels:
    """The first call imports Numba, and compiles unless the result is cached on disk."""
    from shardex.model.kernels import interpreter

    return Kernels(interpreter.run_tasks, interpreter.check_rows)


@functools.cache
def _start_helpers(thread_count: int) -> "queue.SimpleQueue[Callable[[], None]]":
    """Return the queue of `thread_count - 1` threads. An executor's futures would delay a pass several times more."""
    calls: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()

    def run_calls() -> None:
        while True:
            with contextlib.suppress(OSError, MemoryError):  # Without scratch memory, it leaves the pass to others.
                calls.get()()

    for _ in range(thread_count - 1):
        threading.Thread(target=run_calls, name="kernel", daemon=True).start()
    return calls


os.register_at_fork(after_in_child=_start_helpers.cache_clear)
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


def release_workspace() -> None:
    """The calling thread's next pass allocates a new one."""
    _workspace.memory = memoryview(b"")


def count_useful_threads(channel_count: int) -> int:
    """Return the most threads for a pass whose narrowest product has `channel_count` inputs."""
    return channel_count // _MIN_THREAD_CHANNEL_COUNT or 1


class Program:
    """Operations on the first `buffer_size_bytes` of a workspace, with the input at `input_offset`.

    `weights` owns the matrices of the operations, which a helper thread may read after its pass; see `interpreter.py`.
    """

    def __init__(
        self,
        operations: Sequence[Operation],
        weights: object,
        buffer_size_bytes: int,
        epsilon: float,
        thread_count: int,
        input_offset: int = 0,
    ) -> None:
        self._run_tasks = load_kernels().run_tasks
        self._operations = np.array(operations, np.int64)
        self._weights = weights
        self._table = self._operations.ctypes.data, len(operations)
        self._input_offset = input_offset
        self._scratch_offset = buffer_size_bytes + -buffer_size_bytes % 64
        self._epsilon = float(epsilon)
        products = [item for item in operations if item.kind == program.MULTIPLY]
        self._weight_count = sum(item.input_size * item.output_size * (item.slots_per_row or 1) for item in products)
        self._core_count = thread_count
        self._thread_limit = _get_thread_limit(thread_count)
        min_input_size = min(item.input_size for item in products)
        self._max_thread_count = min(thread_count, count_useful_threads(min_input_size))

    def run_pass(
        self,
        rows: bytes | memoryview,
        row_count: int,
        output_row_count: int,
        attention_fields: Sequence[int] = _NO_ATTENTION,
        segment_fields: Sequence[int] = (),
    ) -> memoryview:
        """Return the workspace, valid until this thread's next pass. The caller has checked all bounds."""
        thread_count = self._max_thread_count
        if thread_count > 1:
            multiplication_count = self._weight_count * max(row_count, program.MEMORY_BOUND_ROW_COUNT)
            thread_count = min(thread_count, multiplication_count // _MIN_THREAD_MULTIPLICATION_COUNT or 1)
            thread_count = min(thread_count, int(ThreadLimit.core_share * self._core_count) or 1)
        private_size_bytes = program.MAX_PRIVATE_PRODUCT_SIZE_BYTES if thread_count > 1 else 0
        scratch_size_bytes = program.CHUNK_SIZE_BYTES + private_size_bytes
        memory, address = _workspace.reserve_memory(self._scratch_offset + scratch_size_bytes)
        memory[self._input_offset : self._input_offset + len(rows)] = rows
        scratch, segment_count = address + self._scratch_offset, len(segment_fields) // program.SEGMENT_LENGTH
        fields = [0, 0, thread_count, address, row_count, output_row_count, segment_count]
        fields += attention_fields
        fields += segment_fields
        fields[1] = len(fields) + program.SLOT_LENGTH
        header = array("q", fields)
        header.frombytes(_SLOT * (2 + thread_count))
        if thread_count == 1:
            self._run_thread(header, 0, scratch)
        else:
            header[2] = thread_count = min(thread_count, self._thread_limit.get_thread_count(time.perf_counter()))
            self._run_threads(header, thread_count, memory, scratch, scratch_size_bytes)
        return memory

    def _run_thread(self, header: "array[int]", thread_index: int, scratch: int) -> None:
        self._run_tasks(*self._table, header.buffer_info()[0], self._epsilon, thread_index, scratch)

    def _run_helper(
        self, header: "array[int]", thread_index: int, scratch_size_bytes: int, _memory: memoryview
    ) -> None:
        """This call may outlive its pass, so it keeps that pass's `_memory` mapped and has its own scratch memory."""
        # At exit, the interpreter frees a running daemon thread's thread-local values, but not its local variables.
        _scratch_memory, scratch = _workspace.reserve_memory(scratch_size_bytes)
        self._run_thread(header, thread_index, scratch)

    def _run_threads(
        self, header: "array[int]", thread_count: int, memory: memoryview, scratch: int, scratch_size_bytes: int
    ) -> None:
        started_at_s, cpu_started_at_s = time.perf_counter(), time.process_time()
        calls = _start_helpers(self._core_count)
        try:
            for index in range(1, thread_count):
                calls.put(functools.partial(self._run_helper, header, index, scratch_size_bytes, memory))
        finally:
            self._run_thread(header, 0, scratch)  # No result may be written after this call, even after an interrupt.
        duration_s, cpu_time_s = time.perf_counter() - started_at_s, time.process_time() - cpu_started_at_s
        self._thread_limit.record_pass(thread_count, duration_s, cpu_time_s, started_at_s + duration_s)
