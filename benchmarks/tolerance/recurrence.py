"""The drift of a recurrent layer, and directed attempts to frame an honest member through it.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.recurrence --position-counts 1366 8192

The weights are random, with heads of Qwen3.5's size that remember up to thousands of positions. The patterns are:

    random      independent rows
    equal       one row, so that a machine rounds alike at every position
    frozen      64 random rows, and then one with which the state neither decays nor changes by more than its rounding
    integrating one row, with which the state never decays and grows by small equal steps
    orthogonal  one row whose query is orthogonal to its key in one head, so that head's result cancels before its norm

Each line gives a member's largest score, and its largest ratio of score to tolerance, which is 0 within the floor.
The exit status is 1 if the production judge convicts an honest member.
"""

import argparse
import contextlib
import functools
import itertools
import json
import sys
import tempfile
from collections.abc import Sequence
from pathlib import Path
from unittest import mock

import numpy as np
import torch
from transformers.models.qwen3_5 import modeling_qwen3_5

from benchmarks.tolerance.flips import measure_max_ratio
from benchmarks.tolerance.members import Member, TransformersFamilyBlock, create_members
from benchmarks.tolerance.remote import CPU_FEATURES, start_remote_member
from shardex.audit.judge import judge_jobs
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.execution.matrix import Matrix
from shardex.model.execution.recurrence import compute_sigmoid
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import open_model
from shardex.model.wire import encode_states
from tests.model.checkpoints import create_config, write_checkpoint

PATTERNS = ("random", "equal", "frozen", "integrating", "orthogonal")
SIZES = {"hidden_size": 256, "linear_num_value_heads": 4, "linear_key_head_dim": 128, "linear_value_head_dim": 128}


def write_model(directory: Path, layer_count: int) -> None:
    """Each of four blocks gets `layer_count` layers."""
    settings = {"num_hidden_layers": 4 * layer_count, "max_position_embeddings": 1 << 16, "initializer_range": 1 / 16}
    write_checkpoint(directory, create_config("qwen3_5_text", **settings, **SIZES))


def find_orthogonal_row(block: Block, generator: np.random.Generator) -> Array:
    layer, recurrence = block._layers[0], block.manifest.architecture.recurrence
    taps = layer.recurrence.taps.sum(0).reshape(-1, recurrence.key_size)[[0, recurrence.key_head_count]]
    weights = np.stack([matrix.read_rows(np.arange(recurrence.key_size)) for matrix in (layer.query, layer.key)])

    def compute_product(row: Array) -> float:
        mixed = taps * (weights @ (row / np.sqrt(np.mean(row**2)) * layer.attention_gains))
        return np.vecdot(*(mixed * compute_sigmoid(mixed)))

    rows = sorted(generator.standard_normal((4000, block.layout.hidden_size)), key=compute_product)
    bounds = [rows[0], rows[-1]]
    assert compute_product(bounds[0]) < 0 < compute_product(bounds[1])
    for _ in range(50):
        middle = (bounds[0] + bounds[1]) / 2
        bounds[int(compute_product(middle) > 0)] = middle
    return bounds[0]


def create_job(block: Block, pattern: str, position_count: int, generator: np.random.Generator) -> JobInput:
    layer, rows = block._layers[0], generator.standard_normal((position_count, block.layout.hidden_size))

    def sum_rows(matrix: Matrix) -> Array:
        return matrix.read_rows(np.arange(matrix.output_size)).sum(0) * layer.attention_gains

    closing = -sum_rows(layer.recurrence.step) - sum_rows(layer.recurrence.strength)  # Makes both very negative.
    if pattern == "frozen":
        rows[64:] = 100 * closing + rows[-1]
    elif pattern == "integrating":
        rows[:] = 20 * closing + rows[-1]
    elif pattern != "random":
        rows[:] = find_orthogonal_row(block, generator) if pattern == "orthogonal" else rows[0]
    return JobInput(encode_states(rows, block.layout.input_dtype), 1, Sampling())


def run_by_position(member: Member, state_dtype: torch.dtype, jobs: Sequence[JobInput]) -> list[bytes]:
    """Run transformers as it decodes, but with the state stored as `state_dtype`."""

    def apply_rule(*heads, g, beta, **_):
        results, state = [], None
        for operands in zip(*(each.split(1, 1) for each in (*heads, g, beta)), strict=True):
            result, state = modeling_qwen3_5.torch_recurrent_gated_delta_rule(*operands, state, True, True)
            results.append(result)
            state = state.to(state_dtype)
        return torch.cat(results, 1), state

    with mock.patch.object(modeling_qwen3_5, "torch_chunk_gated_delta_rule", apply_rule):
        return member(jobs)


def create_recurrent_members(directory: Path, block: Block, tensors) -> tuple[dict[str, Member], dict[str, Member]]:
    """Return the honest members, and those that store the state in 16 bits."""
    transformers_block = TransformersFamilyBlock(block, directory, is_kv_int16=True)
    members = create_members(block, tensors, transformers_block, np.random.default_rng(0))
    honest = {name: members[name] for name in ("unbatched", "injected_drift", "positive", "transformers")}
    run = functools.partial(functools.partial, run_by_position, members["transformers"])
    cheaters = {"float16_state": run(torch.float16), "bfloat16_state": run(torch.bfloat16)}
    return honest | {"by_position": run(torch.float32)}, cheaters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--layer-count", type=int, default=1, help="per block; the second block is attacked")
    parser.add_argument("--position-counts", nargs="+", type=int, default=[1366])
    parser.add_argument("--patterns", nargs="+", choices=PATTERNS, default=PATTERNS)
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    parser.add_argument("--cpu-names", nargs="*", choices=CPU_FEATURES, default=[])
    arguments, conviction_count = parser.parse_args(), 0
    with contextlib.ExitStack() as stack:
        write_model(directory := Path(stack.enter_context(tempfile.TemporaryDirectory())), arguments.layer_count)
        manifest, tensors = open_model(directory, 4, kv_dtype="int16")
        honest, cheaters = create_recurrent_members(directory, block := Block(manifest, 1, tensors), tensors)
        honest |= {
            name: stack.enter_context(start_remote_member(directory, block, name)) for name in arguments.cpu_names
        }
        for seed, pattern, count in itertools.product(arguments.seeds, arguments.patterns, arguments.position_counts):
            job = create_job(block, pattern, count, np.random.default_rng(seed))
            for name, member in (honest | cheaters).items():
                (verdict,) = judge_jobs(block, claims := [(job, *member([job]))])
                result = {"seed": seed, "pattern": pattern, "position_count": count, "member": name}
                result |= {"score": float(f"{verdict.score:.2g}"), "is_convicted": verdict.is_mismatch}
                result |= {"is_unverified": verdict.has_unverified_token}
                print(json.dumps(result | {"ratio": round(measure_max_ratio(block, claims), 3)}), flush=True)
                conviction_count += verdict.is_mismatch and name in honest
    sys.exit(conviction_count > 0)


if __name__ == "__main__":
    main()
