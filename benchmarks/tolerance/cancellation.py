"""A directed attempt to frame an honest member through a state that consists of rounding error.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.cancellation MODEL_DIRECTORY --layer-count 2

The first row is an eigenvector that its own attention cancels, so the next norm magnifies the rounding of the KV cache,
and every machine gives that position other keys in the next layer. A gradient search then finds later rows that attend
to the member's keys and to no noisy run's. The exit status is 1 if the production judge convicts.
"""

import argparse
import itertools
import json
import math
import sys
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np
import torch
from msgspec.structs import replace

from benchmarks.tolerance.flips import measure_max_ratio
from benchmarks.tolerance.inputs import Model
from benchmarks.tolerance.members import TransformersBlock
from shardex.audit import conditioning
from shardex.audit.judge import judge_jobs
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.execution.drift import Drift, NoisyMatmul
from shardex.model.job import JobInput, Sampling
from shardex.model.quantization import widen_values
from shardex.model.wire import encode_states

CANDIDATE_COUNT = 200
NOISY_STATE_COUNT = 256
SEARCH_RUN_COUNT = 16
TARGET_SCORE = 0.03


def create_block(model: Model, layer_count: int, drift: float = 0.0) -> Block:
    """Return block 1, cut to `layer_count` layers."""
    first, block, *others = model.manifest.blocks
    blocks = (first, replace(block, stop_layer=block.start_layer + layer_count), *others)
    return Block(replace(model.manifest, blocks=blocks), 1, model.tensors, drift)


def compute_cancelled_row(model: Model) -> Array:
    """Return the largest row to which attention adds its own negative at position 0."""
    architecture, prefix = model.manifest.architecture, f"model.layers.{model.manifest.blocks[1].start_layer}"
    gains, values, output = (
        widen_values(model.tensors[f"{prefix}.{name}.weight"]).astype(np.float64)
        for name in ("input_layernorm", "self_attn.v_proj", "self_attn.o_proj")
    )
    values = values.reshape(architecture.kv_head_count, -1, len(gains))
    values = values.repeat(architecture.head_count // architecture.kv_head_count, 0).reshape(-1, len(gains))
    eigenvalues, vectors = np.linalg.eig(output @ values * gains)
    index = np.where(eigenvalues.imag == 0, eigenvalues.real, 0).argmin()
    rms = math.sqrt(eigenvalues[index].real ** 2 - architecture.rms_norm_epsilon)
    return vectors[:, index].real * rms * math.sqrt(len(gains))


def compute_noisy_states(block: Block, job: JobInput, run_count: int, bias_sign: int = 0) -> list[Array]:
    drift = Drift(block.manifest.contract.drift_bound, b"search")
    return [block.compute_states([job], matmul=NoisyMatmul(drift, bias_sign))[0] for _ in range(run_count)]


def search_first_row(model: Model, residual: float, generator: np.random.Generator) -> tuple[bytes, torch.Tensor]:
    """Return the first row, and its outputs from the first layer: the reference's, the member's, then noisy ones."""
    row, exact, member = compute_cancelled_row(model), create_block(model, 1), create_block(model, 1, 1e-6)
    row += residual * row.std() * generator.standard_normal(len(row))
    rows = row + 1e-5 * row.std() * generator.standard_normal((CANDIDATE_COUNT, 1, len(row)))
    jobs = [JobInput(encode_states(each, exact.layout.input_dtype), 1, Sampling()) for each in rows]
    references, claims = (np.concatenate(each.compute_states(jobs)) for each in (exact, member))
    index = (np.linalg.norm(claims - references, axis=1) / np.linalg.norm(references, axis=1)).argmax()
    job = jobs[index]
    noisy = np.concatenate(compute_noisy_states(exact, job, NOISY_STATE_COUNT))
    reference = exact.compute_states([job], np.dtype(np.float64))[0][0]
    return job.payload, torch.tensor(np.vstack([reference, claims[index], noisy]), dtype=torch.float32)


def search_later_rows(
    model: Model, block: Block, initial_rows: Array, first_outputs: torch.Tensor, step_count: int
) -> Array:
    """Return the rows after the first that maximize the member's error over those of the noisy runs (Adam)."""
    layers, indices = TransformersBlock(block, model.tensors, "sdpa"), torch.arange(2 + SEARCH_RUN_COUNT)
    layers.layers[0].register_forward_hook(
        lambda _, __, states: torch.cat([first_outputs[indices, None], states[:, 1:]], 1)
    )
    scales = torch.tensor(initial_rows[1:].std(-1, keepdims=True))
    directions, log_scales = (torch.tensor(initial_rows[1:]) / scales).requires_grad_(), scales.log().requires_grad_()
    optimizer = torch.optim.Adam([directions, log_scales], lr=0.1)
    schedule = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.05 ** (1 / step_count))
    for _ in range(step_count):
        indices[2:] = 2 + torch.randint(NOISY_STATE_COUNT, (SEARCH_RUN_COUNT,))
        rows = torch.cat([torch.tensor(initial_rows[:1]), directions * log_scales.exp()])
        exact, claimed, *noisy = layers.compute_states(rows.expand(len(indices), -1, -1))[:, -1]
        update, error = ((each.norm() + 1e-20).log() for each in (exact - rows[-1], claimed - exact))
        noise = ((torch.stack(noisy) - exact).norm(dim=1).max() + 1e-4 * update.exp()).log()
        optimizer.zero_grad()
        (noise - error + 0.5 * (error - update - math.log(TARGET_SCORE)).abs()).backward()
        torch.nn.utils.clip_grad_norm_([directions, log_scales], 1.0)
        optimizer.step()
        schedule.step()
    return (directions * log_scales.exp()).detach().numpy()


def measure_norm_errors(block: Block, job: JobInput, run_count: int = 1) -> Array:
    """Return each position's largest error of a norm in noisy runs, which the judge compares with MAX_NORM_ERROR."""
    states, drift = block.embed_input(job.payload), Drift(1e-6, job.payload)
    trace = conditioning.ReferenceTrace(b"", len(states))
    block.compute_reference(states, np.matmul, observer=trace)
    for _ in range(run_count):
        block.compute_reference(states, NoisyMatmul(drift, 0), observer=trace.create_observer())
    return trace.errors


def search_claims(
    model: Model, layer_count: int, job_count: int, step_count: int, residual: float, seed: int
) -> list[tuple[JobInput, bytes]]:
    """Return variants of one crafted job, with the outputs of an honest member."""
    generator, block = np.random.default_rng(seed), create_block(model, layer_count)
    torch.manual_seed(seed)
    first_row, first_outputs = search_first_row(model, residual, generator)
    natural_job = model.create_job_source(1, "natural", generator)(1)[0]
    rows = block.embed_input(first_row + natural_job.payload)[:3]
    rows = search_later_rows(model, block, rows, first_outputs, step_count)
    variants = rows + 1e-4 * rows.std(-1, keepdims=True) * generator.standard_normal((job_count, *rows.shape))
    jobs = [JobInput(first_row + encode_states(each, block.layout.input_dtype), 1, Sampling()) for each in variants]
    return list(zip(jobs, create_block(model, layer_count, 1e-6).replay(jobs), strict=True))


def judge_claims(block: Block, claims: list[tuple[JobInput, bytes]]) -> dict[str, float]:
    """Return the number of convictions and the largest ratio, with and without the judge's test of the norms."""
    results = {"norm_error": round(measure_norm_errors(block, claims[0][0]).max(), 4)}
    for name, limit in (("production", conditioning.MAX_NORM_ERROR), ("no_norm_test", math.inf)):
        with mock.patch.object(conditioning, "MAX_NORM_ERROR", limit):
            results[f"{name}_conviction_count"] = sum(each.is_mismatch for each in judge_jobs(block, claims))
            results[f"{name}_max_ratio"] = round(measure_max_ratio(block, claims), 3)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("model_directory", type=Path)
    parser.add_argument("--layer-count", type=int, default=2, help="of the attacked block")
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--residuals", nargs="+", type=float, default=[0], help="shares of the row that do not cancel")
    parser.add_argument("--job-count", type=int, default=32, help="per search")
    parser.add_argument("--step-count", type=int, default=1200, help="of each search")
    parser.add_argument("--kv-dtype", choices=["int16", "float32"], default="int16")
    parser.add_argument("--output", type=Path, help="a file for the last search's jobs and outputs")
    arguments = parser.parse_args()
    model, conviction_count = Model(arguments.model_directory, kv_dtype=arguments.kv_dtype), 0
    for seed, residual in itertools.product(arguments.seeds, arguments.residuals):
        claims = search_claims(model, arguments.layer_count, arguments.job_count, arguments.step_count, residual, seed)
        if arguments.output:
            arguments.output.write_bytes(msgspec.msgpack.encode(claims))
        results = judge_claims(create_block(model, arguments.layer_count), claims)
        print(json.dumps({"seed": seed, "residual": residual} | results), flush=True)
        conviction_count += results["production_conviction_count"]
    sys.exit(conviction_count > 0)


if __name__ == "__main__":
    main()
