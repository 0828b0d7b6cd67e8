"""The share of jobs on which the production judge detects each cheat, for several tolerance floors.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.detection MODEL_DIRECTORY --job-count 16

A cheat in the weights alters only the middle layer of a block.
"""

import argparse
import copy
import functools
import itertools
import json
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.tolerance.cheats import CHEATS, MLP_MATRICES, alter_matrices, quantize_matrix
from benchmarks.tolerance.inputs import Model
from benchmarks.tolerance.members import ATTENTION_NAMES, TransformersBlock
from shardex.audit.judge import judge_jobs
from shardex.model.execution.block import Block
from shardex.model.job import JobInput

FLOORS = (1e-3, 5e-4, 1e-4)
CACHE_DTYPES = ("int8", "bfloat16", "float16")
RELATIVE_ERRORS = (1e-2, 3e-3, 1e-3, 3e-4, 1e-4)
WEIGHT_CHEATS = CHEATS | {
    "int16_mlp": functools.partial(alter_matrices, functools.partial(quantize_matrix, 16), MLP_MATRICES)
}


def iterate_cheats(model: Model, block: Block, jobs: list[JobInput]) -> Iterator[tuple[str, list[bytes]]]:
    entry = model.manifest.blocks[block.block_index]
    for name, cheat in WEIGHT_CHEATS.items():
        tensors = cheat(model.tensors, (entry.start_layer + entry.stop_layer) // 2)
        yield name, Block(model.manifest, block.block_index, tensors).replay(jobs)
    for dtype in CACHE_DTYPES:
        yield f"{dtype}_cache", TransformersBlock(block, model.tensors, ATTENTION_NAMES[dtype]).run_jobs(jobs)
    for relative_error in RELATIVE_ERRORS:
        outputs = []
        for job, states in zip(jobs, block.compute_states(jobs), strict=True):
            states[-1] += relative_error * (states[-1] - block.embed_input(job.payload)[-1])
            outputs.append(block.encode_output(job, states))
        yield f"last_update_scaled_by_{relative_error:g}", outputs


def find_highest_detecting_floor(block: Block, job: JobInput, output: bytes) -> float:
    """Return 0 if no floor detects the cheat. Every floor below a detecting one also detects it."""
    judge = copy.copy(block)
    for floor in FLOORS:
        judge.manifest = replace(block.manifest, contract=replace(block.manifest.contract, tolerance_floor=floor))
        if judge_jobs(judge, [(job, output)])[0].is_mismatch:
            return floor
    return 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--job-count", type=int, default=16, help="per block and family")
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    arguments = parser.parse_args()
    model, generator = Model(arguments.model_directory, kv_dtype=arguments.kv_dtype), np.random.default_rng(0)
    detection_counts: dict[tuple[str, str], Counter[float]] = {}
    for family, block in itertools.product(("natural", "one_token"), model.blocks):
        jobs = model.create_job_source(block.block_index, family, generator)(arguments.job_count)
        for name, outputs in iterate_cheats(model, block, jobs):
            floors = map(functools.partial(find_highest_detecting_floor, block), jobs, outputs)
            detection_counts.setdefault((family, name), Counter()).update(floors)
    for (family, name), counts in detection_counts.items():
        shares = np.cumsum([counts[floor] for floor in FLOORS]) / counts.total()
        print(json.dumps({"family": family, "cheat": name} | dict(zip(FLOORS, shares.round(3), strict=True))))


if __name__ == "__main__":
    main()
