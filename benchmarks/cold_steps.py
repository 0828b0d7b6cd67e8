"""CPU time of a member's arithmetic when many processes share a core, so that every step starts with cold caches.

The processes form a ring of pipes on one core. Each holds its own middle block of a stand-in, and runs the steps
of `short` requests: a 24-token prefill, then 3 decode steps, each after the admissibility check. `matmul` times
only the four products with the weights, which is the floor for NumPy.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.cold_steps
"""

import argparse
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

from shardex.model.admissibility import is_admissible
from shardex.model.block import Block, BlockStep
from shardex.model.reference import open_model
from shardex.model.standin import write_standin

PROMPT_TOKEN_COUNT = 24
DECODE_STEP_COUNT = 3


def iterate_operations(block: Block) -> Iterator[tuple[str, Callable[[], object]]]:
    """Yield the named operations of one request."""
    architecture = block.manifest.architecture
    hidden_size, intermediate_size = architecture.hidden_size, architecture.intermediate_size
    generator = np.random.default_rng()
    shapes = [(hidden_size, size) for size in (3 * hidden_size, hidden_size, 2 * intermediate_size)]
    shapes = [*shapes, (intermediate_size, hidden_size)] * (architecture.layer_count // 4)
    matrices = [generator.random(shape, np.float32) for shape in shapes]
    while True:
        cache = block.create_cache(PROMPT_TOKEN_COUNT + DECODE_STEP_COUNT)
        for name, row_count in [("prefill", PROMPT_TOKEN_COUNT)] + [("decode", 1)] * DECODE_STEP_COUNT:
            step = BlockStep(cache, generator.random((row_count, hidden_size), np.float32).tobytes())
            yield name, lambda step=step: is_admissible(block.manifest, 1, step.payload) and block.run_steps([step])
        for name, row_count in [("prefill_matmul", PROMPT_TOKEN_COUNT), ("decode_matmul", 1)]:
            pairs = [(np.ones((row_count, len(matrix)), np.float32), matrix) for matrix in matrices]
            yield name, lambda pairs=pairs: [np.dot(rows, matrix) for rows, matrix in pairs]


def run_member(directory: Path, inbound: Connection, outbound: Connection, round_count: int, results) -> None:
    manifest, tensors = open_model(directory, 4)
    operations = iterate_operations(Block(manifest, 1, tensors, drift=1e-6))
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    durations_us = defaultdict(list)
    for _, (name, operation) in zip(range(round_count), operations, strict=False):
        inbound.recv_bytes()
        start_ns = time.perf_counter_ns()
        operation()
        durations_us[name].append((time.perf_counter_ns() - start_ns) / 1000)
        outbound.send_bytes(b"")
    results.put(durations_us)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--standin", default="tiny")
    parser.add_argument("--process-count", type=int, default=48)
    parser.add_argument("--round-count", type=int, default=240)
    arguments = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    pipes = [context.Pipe(duplex=False) for _ in range(arguments.process_count)]
    results = context.Queue()
    with tempfile.TemporaryDirectory() as directory:
        write_standin(Path(directory), arguments.standin, 0)
        for index, (_, outbound) in enumerate(pipes):
            member_arguments = (Path(directory), pipes[index - 1][0], outbound, arguments.round_count, results)
            context.Process(target=run_member, args=member_arguments, daemon=True).start()
        pipes[-1][1].send_bytes(b"")
        reports = [results.get(timeout=300) for _ in pipes]
    medians = {name: statistics.median(value for report in reports for value in report[name]) for name in reports[0]}
    medians["job"] = medians["prefill"] + DECODE_STEP_COUNT * medians["decode"]
    print(json.dumps({f"{name}_us": round(value, 1) for name, value in medians.items()}))


if __name__ == "__main__":
    main()
