"""Attention over KV caches that no processor cache holds, with one process on every allowed core.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.cold_attention --shape tiny

Each round times every variant on all cores at once. A step's time is that of one sequence in one layer, with its
products. `read` only reads as many bytes as the sequence's pages have, which is the limit of `decode`.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import time
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from benchmarks.blocks import SHAPES, create_block
from shardex.model.arrays import allocate_huge_pages
from shardex.model.cache_layout import compute_kv_size_bytes
from shardex.model.execution.block import BlockStep
from shardex.model.kernels.launch import load_kernels
from shardex.model.wire import encode_states

CACHED_COUNT = 1260
# The sequences per pass, and the cached and the new positions of each.
# `products` has next to no attention.
STEPS = {"decode": (16, CACHED_COUNT, 1), "prompt": (1, 512, 128), "products": (16, 0, 1)}


def create_variants(shape: str, kv_dtype: str, pool_size_bytes: int) -> dict[str, Callable[[], int]]:
    """Return functions that return their number of steps."""
    block, _ = create_block(shape, "f32", 1, kv_dtype, layer_count=1)
    size_bytes = compute_kv_size_bytes(block.manifest, 1, CACHED_COUNT)
    states = np.random.default_rng().standard_normal((CACHED_COUNT, block.layout.hidden_size))

    def create_variant(batch_size: int, cached_count: int, row_count: int) -> Callable[[], int]:
        sequence_count = max(pool_size_bytes // size_bytes // batch_size, 1) * batch_size
        payload = encode_states(states[:row_count], "int16")
        steps = [BlockStep(block.create_cache(cached_count + row_count), payload) for _ in range(sequence_count)]
        for step in steps if cached_count else []:
            block.run_steps([BlockStep(step.cache, encode_states(states[:cached_count], "int16"), is_cache_only=True)])

        def run_steps() -> int:
            for start in range(0, len(steps), batch_size):
                for step in steps[start : start + batch_size]:
                    step.cache.token_count = cached_count
                block.run_steps(steps[start : start + batch_size])
            return len(steps)

        return run_steps

    pool = allocate_huge_pages(pool_size_bytes).view(np.int32)
    pool[:] = 1

    def read_pool() -> int:
        pool.max()
        return pool.nbytes // size_bytes

    return {name: create_variant(*sizes) for name, sizes in STEPS.items()} | {"read": read_pool}


def measure_core(core: int, arguments: argparse.Namespace, barrier, results) -> None:
    os.sched_setaffinity(0, {core})
    variants = {
        f"{kv_dtype}_{name}_us": variant
        for kv_dtype in arguments.kv_dtypes
        for name, variant in create_variants(arguments.shape, kv_dtype, arguments.pool_size_mib << 20).items()
    }
    durations_us = defaultdict(list)
    for _ in range(arguments.round_count):
        for name, variant in variants.items():
            barrier.wait()
            start_ns = time.thread_time_ns()
            step_count = variant()
            durations_us[name].append((time.thread_time_ns() - start_ns) / 1000 / step_count)
    results.put(durations_us)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--shape", choices=SHAPES, default="tiny")
    parser.add_argument("--kv-dtypes", nargs="+", choices=["float32", "int16"], default=["float32", "int16"])
    parser.add_argument("--pool-size-mib", type=int, default=192, help="per process and variant")
    parser.add_argument("--round-count", type=int, default=15)
    arguments = parser.parse_args()
    load_kernels()
    context, cores = multiprocessing.get_context("fork"), os.sched_getaffinity(0)
    barrier, results = context.Barrier(len(cores)), context.Queue()
    for core in cores:
        context.Process(target=measure_core, args=(core, arguments, barrier, results), daemon=True).start()
    reports = [results.get(timeout=600) for _ in cores]
    medians = {name: statistics.median(value for report in reports for value in report[name]) for name in reports[0]}
    print(json.dumps({name: round(value, 1) for name, value in medians.items()}))


if __name__ == "__main__":
    main()
