"""Judge a member that keeps the contract, and whose drift has the worst sign in every element of every product.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.alignment MODEL_DIRECTORY

A neighbour that knows a member's errors can choose an input to fit them. Choosing the errors to fit the input instead
reaches at least as much. The KV cache is float32. The exit status is 1 if the judge convicts.
"""

import argparse
import itertools
import json
import sys
from pathlib import Path

import msgspec
import numpy as np
import torch

from benchmarks.tolerance.flips import POWER_ITERATION_COUNT, measure_max_ratio
from benchmarks.tolerance.inputs import Model
from shardex.audit.judge import judge_jobs
from shardex.model.execution.block import Block
from shardex.model.job import JobInput


def align_drift(model: Model, block: Block, job: JobInput, is_per_position: bool) -> bytes:
    """Return the output of `job` with the drift that moves its last position the most (power iteration)."""
    layers, states = model.create_transformers_block(block, False), torch.tensor(block.embed_input(job.payload))[None]
    modules = [each for each in layers.layers.modules() if isinstance(each, torch.nn.Linear)]
    row_count = states.shape[1] if is_per_position else 1
    errors = {each: torch.zeros(row_count, each.out_features, requires_grad=True) for each in modules}
    for module in modules:
        module.register_forward_hook(lambda module, _, products: products + products * errors[module])
    outputs = layers.compute_states(states)[0]
    exact, direction = outputs[-1].detach(), torch.ones(states.shape[-1])
    scales = (updates := (exact - states[0, -1]).abs()) + updates.median()
    for _ in range(POWER_ITERATION_COUNT):
        gradients = torch.autograd.grad(outputs[-1] / scales @ direction, list(errors.values()))
        for module_errors, gradient in zip(errors.values(), gradients, strict=True):
            module_errors.data = gradient.sign() * block.manifest.contract.drift_bound
        outputs = layers.compute_states(states)[0]
        direction = torch.nn.functional.normalize((outputs[-1].detach() - exact) / scales, dim=0)
    return block.encode_output(job, outputs.detach().numpy()[block.layout.get_first_output_position(job) :])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--block-indices", nargs="+", type=int, default=[1, 3])
    parser.add_argument("--families", nargs="+", default=["natural", "amplification"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--job-count", type=int, default=4, help="per search")
    parser.add_argument("--step-count", type=int, default=200, help="of each search")
    parser.add_argument("--wire-dtype", choices=["int16", "float32"], default="int16")
    parser.add_argument("--output", type=Path, help="a file for the last search's jobs and outputs")
    arguments = parser.parse_args()
    model, conviction_count = Model(arguments.model_directory, arguments.wire_dtype, "float32", arguments.step_count), 0
    for seed, index, family in itertools.product(arguments.seeds, arguments.block_indices, arguments.families):
        block = model.blocks[index]
        jobs = model.create_job_source(index, family, np.random.default_rng(seed))(arguments.job_count)
        for is_per_position in (False, True):
            claims = [(job, align_drift(model, block, job, is_per_position)) for job in jobs]
            if arguments.output:
                arguments.output.write_bytes(msgspec.msgpack.encode(claims))
            verdicts = judge_jobs(block, claims)
            result = {"seed": seed, "block_index": index, "family": family, "is_per_position": is_per_position}
            result["conviction_count"] = count = sum(each.is_mismatch for each in verdicts)
            result["max_score"] = max(each.score for each in verdicts)
            print(json.dumps(result | {"max_ratio": round(measure_max_ratio(block, claims), 3)}), flush=True)
            conviction_count += count
    sys.exit(conviction_count > 0)


if __name__ == "__main__":
    main()
