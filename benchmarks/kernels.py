"""Single-process speed of a chain of blocks, and the cost of checking its jobs.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.kernels MODEL_DIRECTORY --block-count 4

Times are medians, in milliseconds, summed over the blocks of one request.
"""

import argparse
import copy
import json
import statistics
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from shardex.audit.judge import judge_jobs
from shardex.audit.score import do_outputs_agree
from shardex.model.execution.block import Block, BlockStep
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens, open_model

WORKLOADS = {"short": (24, 4), "medium": (128, 64)}
_GENERATOR = np.random.default_rng()


def measure_ms(function: Callable[[], object], duration_s: float = 1.0) -> float:
    durations_s = []
    while len(durations_s) < 3 or sum(durations_s) < duration_s:
        start_s = time.perf_counter()
        function()
        durations_s.append(time.perf_counter() - start_s)
    return round(1000 * statistics.median(durations_s), 3)


def create_prompt(token_count: int) -> bytes:
    return encode_tokens(_GENERATOR.integers(1000, size=token_count))


def measure_step(
    blocks: list[Block], stream_count: int, cached_count: int, token_count: int, duration_s: float = 1.0
) -> float:
    """Time one step of `token_count` tokens for each stream, after `cached_count` positions."""
    caches = [[block.create_cache(cached_count + token_count) for _ in range(stream_count)] for block in blocks]

    def run_step(start_position: int, row_count: int) -> None:
        payloads = [create_prompt(row_count) for _ in range(stream_count)]  # Equal tokens would share experts.
        for block, block_caches in zip(blocks, caches, strict=True):
            for cache in block_caches:
                cache.token_count = start_position
            payloads = block.run_steps(
                [BlockStep(*pair, Sampling()) for pair in zip(block_caches, payloads, strict=True)]
            )

    if cached_count:
        run_step(0, cached_count)
    return measure_ms(lambda: run_step(cached_count, token_count), duration_s)


def escalate_job(block: Block, job: JobInput, output: bytes) -> None:
    """Judge an honest output under a floor that rounding error exceeds."""
    judge = copy.copy(block)
    judge.manifest = replace(block.manifest, contract=replace(block.manifest.contract, tolerance_floor=1e-12))
    states = block.layout.read_output_states(output) * np.float32(1 + 1e-6)
    (verdict,) = judge_jobs(judge, [(job, block.encode_output(job, states))])
    if verdict.is_mismatch:
        raise RuntimeError(f"expected an acquittal: {verdict.reason}")


def measure_checks(blocks: list[Block], prompt_count: int, output_count: int) -> dict[str, float]:
    """Time the checks of all the jobs of one request."""
    payload = create_prompt(prompt_count + output_count - 1)
    claims = []
    for block in blocks:
        job = JobInput(payload, prompt_count, Sampling())
        (payload,) = block.replay([job])
        claims.append((block, job, payload))
    return {
        "replay": measure_ms(lambda: [block.replay([job]) for block, job, _ in claims]),
        "compare": measure_ms(
            lambda: [do_outputs_agree(block.manifest, block.block_index, job, out, out) for block, job, out in claims]
        ),
        "judge": measure_ms(lambda: [judge_jobs(block, [(job, output)]) for block, job, output in claims]),
        "escalate": measure_ms(lambda: [escalate_job(*claim) for claim in claims]),
        "convict": measure_ms(
            lambda: [judge_jobs(block, [(job, bytes(len(output)))]) for block, job, output in claims]
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--block-count", type=int, default=4)
    parser.add_argument("--checks", action="store_true", help="time the checks instead of the steps")
    parser.add_argument("--quantize", choices=["q8", "q4"])
    parser.add_argument("--thread-counts", type=int, nargs="+", default=[1])
    parser.add_argument("--stream-counts", type=int, nargs="+", default=[1, 4, 8, 16])
    parser.add_argument("--prompt-lengths", type=int, nargs="+", default=[8, 24, 128, 1024])
    arguments = parser.parse_args()
    manifest, tensors = open_model(
        arguments.model_directory, arguments.block_count, "int16", arguments.quantize, "int16"
    )
    for thread_count in arguments.thread_counts:
        blocks = [Block(manifest, index, tensors, 0, thread_count) for index in range(arguments.block_count)]
        if arguments.checks:
            results = {name: measure_checks(blocks, *lengths) for name, lengths in WORKLOADS.items()}
        else:
            results = {f"decode_{count}": measure_step(blocks, count, 40, 1) for count in arguments.stream_counts}
            results |= {f"prefill_{count}": measure_step(blocks, 1, 0, count) for count in arguments.prompt_lengths}
        print(json.dumps({"thread_count": thread_count} | results))


if __name__ == "__main__":
    main()
