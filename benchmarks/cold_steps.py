"""CPU time of a member's arithmetic when many processes share a core, so that every step starts with cold caches.

The processes form a ring of pipes on one core, and each holds its own block of a stand-in. Steps include the
admissibility check. `--standin tiny` at 1,260 cached positions is the mean decode step of the `full` workload.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.cold_steps
"""

import argparse
import functools
import itertools
import json
import multiprocessing
import os
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np

from shardex.manifest.schema import STANDIN_KV_DTYPE
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import JobInput, Sampling
from shardex.model.kernels.launch import load_kernels
from shardex.model.reference import encode_tokens, open_model
from shardex.model.standin import write_standin
from shardex.model.wire import encode_states
from shardex.node.memory import raise_heap_thresholds

# The (cached positions, new positions) of each step of a batch.
BATCHES = {
    "prefill": [(0, 24)],
    "decode": [(24, 1)],
    "short_batch": [(24, 1), (0, 24), (25, 1), (26, 1)] * 2,
    "decode_16": [(40, 1)] * 16,
    "full_decode": [(1260, 1)],
    "full_decode_4": [(1260, 1)] * 4,
    "full_prefill": [(512, 128)],
}
REPLAY_LENGTHS = {"short_replay": 27}
Operation = tuple[str, Callable[[], object]]


def create_payload(block: Block, row_count: int) -> bytes:
    if block.layout.is_first:
        return encode_tokens(np.random.default_rng().integers(1000, size=row_count))
    states = np.random.default_rng().standard_normal((row_count, block.layout.hidden_size))
    return encode_states(states, block.layout.input_dtype)


def create_batch(block: Block, lengths: list[tuple[int, int]]) -> Callable[[], object]:
    steps = [
        BlockStep(block.create_cache(sum(pair) + 8), create_payload(block, pair[1]), Sampling()) for pair in lengths
    ]
    for step, pair in zip(steps, lengths, strict=True):
        block.run_steps([BlockStep(step.cache, create_payload(block, sum(pair)))])

    def run_batch() -> None:
        for step, (cached_count, _) in zip(steps, lengths, strict=True):
            step.cache.truncate(cached_count)
            block.is_admissible(step.payload)
        block.run_steps(steps)

    return run_batch


def list_operations(block: Block) -> list[Operation]:
    operations = [(name, create_batch(block, lengths)) for name, lengths in BATCHES.items()]
    for name, length in REPLAY_LENGTHS.items():
        job = JobInput(create_payload(block, length), length, Sampling())
        operations.append((name, functools.partial(block.replay, [job])))
    return operations


def run_member(
    directory: Path, block_index: int, inbound: Connection, outbound: Connection, round_count: int, results
) -> None:
    raise_heap_thresholds()
    manifest, tensors = open_model(directory, 4, "int16", kv_dtype=STANDIN_KV_DTYPE)
    operations = itertools.cycle(list_operations(Block(manifest, block_index, tensors, drift=1e-6)))
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    durations_us = defaultdict(list)
    for _, (name, operation) in zip(range(round_count), operations, strict=False):
        inbound.recv_bytes()
        start_ns = time.thread_time_ns()
        operation()
        durations_us[name].append((time.thread_time_ns() - start_ns) / 1000)
        outbound.send_bytes(b"")
    results.put(durations_us)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--standin", default="tiny")
    parser.add_argument("--block-index", type=int, default=1, choices=range(4))
    parser.add_argument("--process-count", type=int, default=48)
    parser.add_argument("--round-count", type=int, default=240)
    arguments = parser.parse_args()
    context = multiprocessing.get_context("fork")  # As under `shardex up`, the processes share their code.
    load_kernels()
    pipes = [context.Pipe(duplex=False) for _ in range(arguments.process_count)]
    results = context.Queue()
    with tempfile.TemporaryDirectory() as directory:
        write_standin(Path(directory), arguments.standin, 0)
        for index, (_, outbound) in enumerate(pipes):
            member_arguments = (
                Path(directory),
                arguments.block_index,
                pipes[index - 1][0],
                outbound,
                arguments.round_count,
                results,
            )
            context.Process(target=run_member, args=member_arguments, daemon=True).start()
        pipes[-1][1].send_bytes(b"")
        reports = [results.get(timeout=120) for _ in pipes]
    medians = {name: statistics.median(value for report in reports for value in report[name]) for name in reports[0]}
    print(json.dumps({f"{name}_us": round(value) for name, value in medians.items()}))


if __name__ == "__main__":
    main()
