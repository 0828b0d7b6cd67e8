"""Measures the least CPU time that a `full` request can take on this machine: its blocks' arithmetic alone."""

import multiprocessing
import os
import tempfile
import time
from pathlib import Path

import numpy as np

from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import Sampling
from shardex.model.kernels.launch import load_kernels
from shardex.model.reference import encode_tokens, open_model
from shardex.model.standin import write_standin
from shardex.testing.workloads import WORKLOADS

BLOCK_COUNT = 6  # The mean of the stand-ins.
STREAM_COUNT = 48  # Their KV caches far exceed a core's share of the L3 cache.
MEAN_AGE = 172  # The tokens that a stream has at a random decode step: E[n^2] / 2 E[n] of the output lengths.
PROMPT_TOKEN_COUNTS = (350, 550, 750, 950, 1250, 1650, 2585)  # Near the quantiles of the workload, and with its mean.
DURATION_S = 4.0


def measure_costs_ms(directory: Path, barrier) -> tuple[float, float]:
    """Return the CPU time of a mean prompt, and of a mean request's decode steps."""
    manifest, tensors = open_model(directory, BLOCK_COUNT, "int16", kv_dtype="int16")
    blocks, generator = [Block(manifest, index, tensors, 1e-6) for index in range(BLOCK_COUNT)], np.random.default_rng()

    def run_steps(streams: list[list], row_count: int) -> None:
        payloads = [encode_tokens(generator.integers(1024, size=row_count))] * len(streams)
        for index, block in enumerate(blocks):
            pairs = zip(streams, payloads, strict=True)
            payloads = block.run_steps([BlockStep(caches[index], payload, Sampling()) for caches, payload in pairs])

    def run_prompts() -> None:
        for token_count in PROMPT_TOKEN_COUNTS:
            run_steps([prompt_caches], token_count)
            for cache in prompt_caches:
                cache.token_count = 0

    def run_decode_step() -> None:
        run_steps(streams, 1)
        for cache in (cache for caches in streams for cache in caches):
            cache.token_count -= 1

    def measure_cpu_ms(function) -> float:
        function()
        barrier.wait()
        call_count, stop_at_s, started_at_s = 0, time.monotonic() + DURATION_S, time.process_time()
        while time.monotonic() < stop_at_s:
            function()
            call_count += 1
        return 1000 * (time.process_time() - started_at_s) / call_count

    workload = WORKLOADS["full"]
    prompt_caches, *streams = ([block.create_cache(4096) for block in blocks] for _ in range(STREAM_COUNT + 1))
    for caches in streams:
        run_steps([caches], workload.mean_prompt_tokens + MEAN_AGE)
    prompt_ms = measure_cpu_ms(run_prompts) / len(PROMPT_TOKEN_COUNTS)
    return prompt_ms, measure_cpu_ms(run_decode_step) / STREAM_COUNT * (workload.mean_output_tokens - 1)


def print_floor() -> None:
    """Print the CPU ms of a `full` request in the kernels, with every core busy. Set OPENBLAS_NUM_THREADS=1."""
    core_count, context = len(os.sched_getaffinity(0)), multiprocessing.get_context("fork")
    load_kernels()
    with tempfile.TemporaryDirectory() as directory, context.Manager() as manager, context.Pool(core_count) as pool:
        write_standin(Path(directory), "tiny", BLOCK_COUNT - 4)
        costs_ms = pool.starmap(measure_costs_ms, [(Path(directory), manager.Barrier(core_count))] * core_count, 1)
    prompt_ms, decode_ms = np.mean(costs_ms, 0)
    print(f"{prompt_ms + decode_ms:.0f} CPU ms on {core_count} cores: prompt {prompt_ms:.0f}, decode {decode_ms:.0f}")
