"""Measures the rate at which this machine reads memory, which bounds the rate of decode steps."""

import multiprocessing
import os
import time

import numpy as np

ARRAY_SIZE_BYTES = 1 << 30
DURATION_S = 5.0


def measure_read_bytes_per_s(_: int) -> float:
    values = np.ones(ARRAY_SIZE_BYTES // 4, np.float32)
    started_at_s, pass_count = time.monotonic(), 0
    while (elapsed_s := time.monotonic() - started_at_s) < DURATION_S:
        values.dot(values)
        pass_count += 1
    return pass_count * ARRAY_SIZE_BYTES / elapsed_s


def print_bandwidth() -> None:
    """Print the read bandwidth of one core and of all. Set OPENBLAS_NUM_THREADS=1."""
    for core_count in (1, len(os.sched_getaffinity(0))):
        with multiprocessing.get_context("fork").Pool(core_count) as pool:
            bytes_per_s = sum(pool.map(measure_read_bytes_per_s, range(core_count), 1))
        print(f"core_count={core_count}: {bytes_per_s / 1e9:.0f} GB/s")
