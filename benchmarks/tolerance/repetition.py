"""A directed attempt to frame an honest member through rounding errors that repeat at every position.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.repetition MODEL_DIRECTORY --cpu-names haswell generic

The job repeats a row whose value nearly cancels, and ends with a row of zeros, which attends to all positions alike.
A machine rounds equal rows equally, so its error reaches the last output in full, while independent noise averages out.
In the pattern `opposite`, every second row is nearly the negative, which also cancels noise that all positions share.
The exit status is 1 if the production judge convicts.
"""

import argparse
import contextlib
import itertools
import json
import sys
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import torch

from benchmarks.tolerance.flips import measure_max_ratio
from benchmarks.tolerance.members import TransformersBlock, create_members
from benchmarks.tolerance.remote import CPU_FEATURES, start_remote_member
from shardex.audit.judge import judge_jobs
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.job import JobInput, Sampling
from shardex.model.quantization import widen_values
from shardex.model.reference import open_model
from shardex.model.wire import encode_states

PATTERNS = ("equal", "opposite")


def create_job(block: Block, tensors: Mapping[str, Array], pattern: str, repeat_count: int, seed: int) -> JobInput:
    generator, prefix = np.random.default_rng(seed), f"model.layers.{block.layout.start_layer}"
    weights = widen_values(tensors[f"{prefix}.self_attn.v_proj.weight"]).astype(np.float64)
    weights = weights * widen_values(tensors[f"{prefix}.input_layernorm.weight"])
    row = generator.standard_normal(weights.shape[1])
    if len(weights) < len(row):  # Without grouped queries there is no null space, and only `opposite` cancels.
        row -= np.linalg.pinv(weights) @ weights @ row
    rows = row + 1e-4 * generator.standard_normal((2, len(row)))
    rows = rows[:1] if pattern == "equal" else rows * [[1], [-1]]
    rows = np.vstack([np.resize(1e3 * rows, (repeat_count, len(row))), np.zeros_like(row)])
    return JobInput(encode_states(rows, block.layout.input_dtype), len(rows), Sampling())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--block-count", type=int, default=4, help="the last block is attacked")
    parser.add_argument("--repeat-counts", nargs="+", type=int, default=[1200])
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--cpu-names", nargs="*", choices=CPU_FEATURES, default=[])
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    directory = arguments.model_directory
    manifest, tensors = open_model(directory, arguments.block_count, "int16", kv_dtype=arguments.kv_dtype)
    block, conviction_count = Block(manifest, len(manifest.blocks) - 1, tensors), 0
    with contextlib.ExitStack() as stack:
        members = create_members(block, tensors, TransformersBlock(block, tensors), np.random.default_rng(0))
        members = {name: members[name] for name in ("injected_drift", "reverse_order", "transformers")}
        for name in arguments.cpu_names:
            members[name] = stack.enter_context(start_remote_member(directory, block, name))
        for seed, pattern, count in itertools.product(arguments.seeds, arguments.patterns, arguments.repeat_counts):
            job = create_job(block, tensors, pattern, count, seed)
            for name, member in members.items():
                claims = [(job, *member([job]))]
                (verdict,), ratio = judge_jobs(block, claims), round(measure_max_ratio(block, claims), 3)
                case = {"seed": seed, "pattern": pattern, "repeat_count": count, "member": name}
                print(json.dumps(case | {"is_convicted": verdict.is_mismatch, "ratio": ratio}), flush=True)
                conviction_count += verdict.is_mismatch
    sys.exit(conviction_count > 0)


if __name__ == "__main__":
    main()
