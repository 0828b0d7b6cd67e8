"""CPU ms per `full` request in the product's kernels alone, with one process on every core and no page faults.

    python kernel_floor.py [PROCESS_COUNT]

Each process holds all six blocks of a stand-in and 64 streams, so the KV caches far exceed the L3 cache.
"""

import itertools
import json
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import load
import numpy as np
from shardex.model.block import Block, BlockStep

from shardex.model.job import Sampling
from shardex.model.kernels.launch import load_kernels
from shardex.model.reference import encode_tokens, open_model
from shardex.model.standin import write_standin

BLOCK_COUNT, STREAM_COUNT, DURATION_S = 6, 64, 2.5
MEAN_AGE = 172  # Of a stream at a decode step: E[n^2] / 2 E[n] for the output lengths.
# (decode batch size, whether prompts run, whether decode steps run)
CASES = {
    "prompts": (0, True, False),
    **{f"decode_{size}": (size, False, True) for size in (1, 4, 16, 64)},
    "mixed_4": (4, True, True),
    "mixed_16": (16, True, True),
}


class Worker:
    def __init__(self, directory, seed):
        manifest, tensors = open_model(directory, BLOCK_COUNT, "int16")
        self._blocks = [Block(manifest, index, tensors, 1e-6) for index in range(BLOCK_COUNT)]
        self._generator, self._kernel_ns = np.random.default_rng(seed), 0
        for program in [block._executor._program for block in self._blocks] + [self._blocks[-1]._head._program]:
            program._run_tasks = self._run_timed_tasks
        self._lengths = load.draw_lengths(self._generator, STREAM_COUNT, load.MEAN_PROMPT_COUNT).clip(1, 8000)
        self._streams = [self._create_caches() for _ in self._lengths]
        self._prompt_caches = self._create_caches()
        self._run_steps([self._prompt_caches], 8000)
        for caches, length in zip(self._streams, self._lengths, strict=True):
            self._run_steps([caches], length + MEAN_AGE)

    def _run_timed_tasks(self, *arguments):
        started_at_ns = time.thread_time_ns()
        load_kernels().run_tasks(*arguments)
        self._kernel_ns += time.thread_time_ns() - started_at_ns

    def _create_caches(self):
        return [block.create_cache(8180) for block in self._blocks]

    def _run_steps(self, streams, row_count):
        payloads = [encode_tokens(self._generator.integers(1024, size=row_count))] * len(streams)
        for index, block in enumerate(self._blocks):
            payloads = block.run_steps(
                [BlockStep(each[index], payload, Sampling()) for each, payload in zip(streams, payloads, strict=True)]
            )

    def measure_case(self, batch_size, has_prompts, has_decode_steps):
        """Return the kernels' ns and the count, for prompts and for decode steps, then the KV bytes read."""
        streams, lengths = itertools.cycle(self._streams), itertools.cycle(self._lengths)
        prompt_ns = decode_ns = prompt_count = step_count = read_size = 0
        stop_at_s = time.monotonic() + DURATION_S * (1 + has_prompts)
        while time.monotonic() < stop_at_s:
            self._kernel_ns = 0
            if has_prompts and (
                not has_decode_steps or step_count > (prompt_count + 0.5) * (load.MEAN_OUTPUT_COUNT - 1)
            ):
                for cache in self._prompt_caches:
                    cache.token_count = 0
                self._run_steps([self._prompt_caches], next(lengths))
                prompt_ns, prompt_count = prompt_ns + self._kernel_ns, prompt_count + 1
                continue
            batch = list(itertools.islice(streams, batch_size))
            self._run_steps(batch, 1)
            for cache in itertools.chain(*batch):
                cache.token_count -= 1
                read_size += 1024 * cache.token_count
            decode_ns, step_count = decode_ns + self._kernel_ns, step_count + batch_size
        return prompt_ns, prompt_count, decode_ns, step_count, read_size


def run_worker(directory, index, barrier, results):
    os.sched_setaffinity(0, {sorted(os.sched_getaffinity(0))[index]})
    worker = Worker(directory, index)
    for case in CASES.values():
        barrier.wait()
        results.put(worker.measure_case(*case))
    barrier.wait()


def main():
    process_count = int(sys.argv[1]) if sys.argv[1:] else len(os.sched_getaffinity(0))
    load_kernels()
    context = multiprocessing.get_context("fork")
    barrier, results = context.Barrier(process_count), context.SimpleQueue()
    with tempfile.TemporaryDirectory() as directory:
        write_standin(Path(directory), "tiny", 2)
        for index in range(process_count):
            context.Process(target=run_worker, args=(Path(directory), index, barrier, results), daemon=True).start()
        for name in CASES:
            prompt_ns, prompt_count, decode_ns, step_count, read_size = np.sum(
                [results.get() for _ in range(process_count)], 0
            )
            figures = {
                "prompt_ms": prompt_ns / max(prompt_count, 1) / 1e6,
                "decode_ms": decode_ns / max(step_count, 1) * (load.MEAN_OUTPUT_COUNT - 1) / 1e6,
                "kv_gb_per_s_per_core": read_size / max(decode_ns, 1),
            }
            rounded = {key: round(float(value), 1) for key, value in figures.items() if value}
            print(
                json.dumps({"time": time.strftime("%H:%M"), "processes": process_count, "case": name, **rounded}),
                flush=True,
            )


if __name__ == "__main__":
    main()
