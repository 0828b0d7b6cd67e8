"""The machine's limits for the kernels: memory read bandwidth, and float32 multiply-adds from registers.

python -m benchmarks.roofline --thread-counts 1 8
"""

import argparse
import statistics
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

import numba

from shardex.model.arrays import allocate_pages
from shardex.model.kernels import simd

BUFFER_SIZE_BYTES = 2 << 30
TASK_SIZE_BYTES = 16 << 20
PREFETCH_DISTANCE_BYTES = 4096
STREAM_COUNTS = (1, 2, 4, 8)  # Sequential reads that one thread interleaves. The best rate is reported.
FMA_ITERATION_COUNT = 200_000
FMA_TASK_COUNT = 256
ACCUMULATOR_COUNT = 10
RUN_COUNT = 15

prefetch_line = simd.define_intrinsic(numba.void(numba.int64), simd.emit_prefetch)


@numba.njit(nogil=True)
def read_memory(start: int, stream_count: int) -> float:
    total, stream_size_bytes = simd.broadcast_float(0.0), TASK_SIZE_BYTES // stream_count
    distance_bytes = PREFETCH_DISTANCE_BYTES // stream_count
    for line in range(start, start + stream_size_bytes, 64):
        for index in range(stream_count):
            prefetch_line(line + index * stream_size_bytes + distance_bytes)
            total = total + simd.load_vector(line + index * stream_size_bytes)
    return simd.reduce_sum(total)


@numba.njit(nogil=True)
def multiply_registers(value: float) -> float:
    factor = a = simd.broadcast_float(value)
    b, c, d, e = a + a, a * a, a + a + a, a * a * a  # Distinct, so that the compiler merges none.
    f, g, h, i, j = a + e, b + e, c + e, d + e, e * e
    for _ in range(FMA_ITERATION_COUNT):
        a, b = simd.compute_fma(a, factor, factor), simd.compute_fma(b, factor, factor)
        c, d = simd.compute_fma(c, factor, factor), simd.compute_fma(d, factor, factor)
        e, f = simd.compute_fma(e, factor, factor), simd.compute_fma(f, factor, factor)
        g, h = simd.compute_fma(g, factor, factor), simd.compute_fma(h, factor, factor)
        i, j = simd.compute_fma(i, factor, factor), simd.compute_fma(j, factor, factor)
    return simd.reduce_sum(a + b + c + d + e + f + g + h + i + j)


def measure_duration_s(pool: ThreadPoolExecutor, function: Callable[..., float], *arguments: Sequence[float]) -> float:
    durations_s = []
    for _ in range(RUN_COUNT):
        started_at_s = time.perf_counter()
        list(pool.map(function, *arguments))
        durations_s.append(time.perf_counter() - started_at_s)
    return statistics.median(durations_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--thread-counts", nargs="+", type=int, default=[1])
    arguments = parser.parse_args()
    buffer = allocate_pages(BUFFER_SIZE_BYTES)
    buffer.view("f4")[:] = 1
    addresses = range(buffer.ctypes.data, buffer.ctypes.data + BUFFER_SIZE_BYTES, TASK_SIZE_BYTES)
    flop_count = FMA_TASK_COUNT * FMA_ITERATION_COUNT * ACCUMULATOR_COUNT * 2 * simd.LANE_COUNT
    for thread_count in arguments.thread_counts:
        with ThreadPoolExecutor(thread_count) as pool:
            read_s = min(
                measure_duration_s(pool, read_memory, addresses, [count] * len(addresses)) for count in STREAM_COUNTS
            )
            fma_s = measure_duration_s(pool, multiply_registers, [0.3] * FMA_TASK_COUNT)
        rates = f"{BUFFER_SIZE_BYTES / read_s / 1e9:.0f} GB/s, {flop_count / fma_s / 1e9:.0f} GFLOP/s"
        print(f"{thread_count} threads: {rates}", flush=True)


if __name__ == "__main__":
    main()
