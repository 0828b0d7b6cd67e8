"""Cheats that start late in a long job, and inputs that make the judge excuse a cheat, under both KV contracts.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.evasion MODEL_DIRECTORY --position-count 600

The first rows of a job are the easiest to judge, so here a member computes the first half honestly. The input is prose,
one repeated token (a requester's choice), or prose after a row that cancels (a neighbour's). A job that passes with an
unverified token gets its sender checked. The float32 contract is judged without the test of the norms, as in 066d9f5.
"""

import argparse
import itertools
import json
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np

from benchmarks.tolerance.cancellation import compute_cancelled_row
from benchmarks.tolerance.cheats import CHEATS
from benchmarks.tolerance.inputs import Model
from benchmarks.tolerance.members import ATTENTION_NAMES, TransformersBlock
from shardex.audit import conditioning
from shardex.audit.judge import judge_jobs
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import encode_tokens
from shardex.model.wire import encode_states

INPUT_KINDS = ("prose", "repeated_token", "cancelled_first_row")
WEIGHT_CHEATS = ("skip_layer", "skip_attention", "skip_mlp", "int8_mlp")
CACHE_DTYPES = ("int8", "float16")


def create_job(model: Model, kind: str, position_count: int, seed: int) -> JobInput:
    """Return a job of block 1."""
    offset = np.random.default_rng(seed).integers(len(model.corpus) - position_count)
    token_ids = model.corpus[offset : offset + position_count]
    if kind == "repeated_token":
        token_ids = token_ids[:1].repeat(position_count)
    (payload,) = model.blocks[0].replay([JobInput(encode_tokens(token_ids), 1, Sampling())])
    if kind == "cancelled_first_row":
        row = encode_states(compute_cancelled_row(model)[None], model.blocks[1].layout.input_dtype)
        payload = row + payload[len(row) :]
    return JobInput(payload, position_count, Sampling())


def iterate_cheats(model: Model, jobs: list[JobInput]) -> Iterator[tuple[str, list[bytes]]]:
    entry = model.manifest.blocks[1]
    for name in WEIGHT_CHEATS:
        tensors = CHEATS[name](model.tensors, (entry.start_layer + entry.stop_layer) // 2)
        yield name, Block(model.manifest, 1, tensors).replay(jobs)
    for dtype in CACHE_DTYPES:
        yield f"{dtype}_cache", TransformersBlock(model.blocks[1], model.tensors, ATTENTION_NAMES[dtype]).run_jobs(jobs)


def count_verdicts(model: Model, jobs: list[JobInput]) -> dict[str, Counter[str]]:
    """Return, by cheat, how many jobs were convicted, were unverified or passed."""
    block, counts = model.blocks[1], {}
    honest_outputs = block.replay(jobs)
    for name, altered in iterate_cheats(model, jobs):
        offset = jobs[0].prompt_token_count // 2 * block.layout.output_row_size_bytes
        outputs = [honest[:offset] + output[offset:] for honest, output in zip(honest_outputs, altered, strict=True)]
        counts[name] = Counter(
            "convicted" if verdict.is_mismatch else "unverified" if verdict.has_unverified_token else "passed"
            for verdict in judge_jobs(block, list(zip(jobs, outputs, strict=True)))
        )
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--position-count", type=int, default=600)
    parser.add_argument("--job-count", type=int, default=4, help="per input and cheat")
    parser.add_argument("--inputs", nargs="+", choices=INPUT_KINDS, default=INPUT_KINDS)
    arguments = parser.parse_args()
    for kind, kv_dtype in itertools.product(arguments.inputs, ("int16", "float32")):
        model = Model(arguments.model_directory, kv_dtype=kv_dtype)
        jobs = [create_job(model, kind, arguments.position_count, seed) for seed in range(arguments.job_count)]
        limit = conditioning.MAX_NORM_ERROR if kv_dtype == "int16" else math.inf
        with mock.patch.object(conditioning, "MAX_NORM_ERROR", limit):
            print(json.dumps({"input": kind, "kv_dtype": kv_dtype} | count_verdicts(model, jobs)), flush=True)


if __name__ == "__main__":
    main()
