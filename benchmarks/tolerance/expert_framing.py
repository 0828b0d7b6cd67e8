"""Directed attempts to frame an honest member of a mixture of experts through its routers.

    OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.expert_framing qwen3_moe --input-count 6

- `ties`: every position ties twice the active experts.
- `steep_ties`: the same, with routers' weights that are 100,000 times larger, so ordinary errors exceed MAX_TIE_GAP.
- `close_scores`: the rows of each router differ by a millionth, so rounding alone selects among the experts.
- `cancellation`: the routers' weights are 30 times larger, and a position's state cancels just before one of them, so
  its norm magnifies the member's errors. The attacker knows one member's errors, and keeps the variation of the input
  that gives that member the widest gap.

Each input is judged for an inner block, a resumed job, the last block and a span. Smaller factors than the judge's show
its margin. The exit status is 1 if the judge itself convicts.
"""

import argparse
import asyncio
import json
import sys
import tempfile
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import numpy as np
from msgspec.structs import replace

from benchmarks.tolerance.members import create_members
from benchmarks.tolerance.ties import measure_max_gap, read_claim
from shardex.audit.expert_gaps import judge_expert_gaps
from shardex.audit.judge import BIAS_SIGNS, judge_jobs, replay_job
from shardex.audit.routing import MAX_TIE_GAP
from shardex.audit.span import judge_span_states
from shardex.ledger.receipt import compute_digest
from shardex.manifest.schema import KvDtype, Manifest
from shardex.model.arrays import Array
from shardex.model.execution.block import Block
from shardex.model.execution.layer import ReferenceRun
from shardex.model.expert_routing import insert_choices
from shardex.model.job import JobInput, Sampling
from shardex.model.reference import open_model
from shardex.model.wire import encode_states
from shardex.testing.behaviors.experts import tie_experts
from tests.model.checkpoints import create_config, write_checkpoint

# How each attack's model differs in the weights and biases of its routers.
ROUTER_CHANGES = {
    "ties": lambda values: values,
    "steep_ties": lambda values: values * np.float32(100_000 if values.ndim == 2 else 1),
    "close_scores": lambda values: values[:1] + np.float32(1e-6) * values,
    "cancellation": lambda values: values * np.float32(30 if values.ndim == 2 else 1),
}
WEAKER_FACTORS = (2.0, 0.5, 1e-9)  # In place of TOLERANCE_FACTOR, for the gaps.
BLOCK_COUNT, ROW_COUNT, PROMPT_LENGTH = 4, 8, 6
TIED_INPUT_RMS = {"ties": 200, "steep_ties": 20}
CANCELLED_POSITION = 3
CANDIDATE_COUNT = 60
_NEWTON_STEP_COUNT = 25


class _RouterReachedError(Exception):
    """Ends a reference run early, with the router's input."""


def create_job(block: Block, states: Array) -> JobInput:
    content = encode_states(states.astype(np.float32), "float32")
    choices = bytes(len(states) * block.layout.input_row_size_bytes - len(content))
    return JobInput(insert_choices(content, len(states), choices, 0), PROMPT_LENGTH, Sampling(1.0, 0.9, 1))


def compute_router_input(block: Block, states: Array, layer_index: int) -> Array:
    """Return the last position's state before the norm of a layer's router."""
    normalize_rows = ReferenceRun.normalize_rows

    def stop_at_router(run: ReferenceRun, rows: Array, gains: Array, *arguments: slice) -> Array:
        if gains is block._layers[layer_index].mlp_gains:
            raise _RouterReachedError(rows[-1].copy())
        return normalize_rows(run, rows, gains, *arguments)

    try:
        with mock.patch.object(ReferenceRun, "normalize_rows", stop_at_router):
            block.compute_reference(states, np.matmul)
    except _RouterReachedError as error:
        return error.args[0]
    raise AssertionError(f"layer_index={layer_index} has no norm before its router")


def cancel_state(block: Block, states: Array, layer_index: int, target: Array) -> Array:
    """Move the last row of `states` until its router's input is `target`, by Newton's method with a line search."""

    def compute_residual(row: Array) -> Array:
        return compute_router_input(block, np.vstack([states[:-1], row]), layer_index) - target

    row = states[-1]
    for _ in range(_NEWTON_STEP_COUNT):
        if np.linalg.norm(residual := compute_residual(row)) < 0.1 * np.linalg.norm(target):
            break
        jacobian = np.array([compute_residual(row + 1e-7 * unit) - residual for unit in np.eye(len(row))]).T / 1e-7
        steps = [np.linalg.lstsq(jacobian, residual)[0] * 0.5**index for index in range(8)] + [0.3 * residual]
        row = min((row - step for step in steps), key=lambda each: np.linalg.norm(compute_residual(each)))
    return row


def search_cancellation(block: Block, tensors: Mapping[str, Array], member, generator: np.random.Generator) -> JobInput:
    smooth_block = Block(block.manifest.replace_kv_dtype("float32"), block.block_index, tensors)
    states = generator.standard_normal((ROW_COUNT, block.layout.hidden_size))
    target = 10 ** generator.uniform(-4, -0.5) * generator.standard_normal(states.shape[1])
    prefix, layer_index = states[: CANCELLED_POSITION + 1], int(generator.random() < 0.25)
    states[CANCELLED_POSITION] = cancel_state(smooth_block, prefix, layer_index, target)
    errors = 3e-3 * np.abs(target).mean() * generator.standard_normal((CANDIDATE_COUNT, *states.shape))
    jobs = [create_job(block, states * (1 + each)) for each in errors]
    return max(zip(jobs, member(jobs), strict=True), key=lambda claim: measure_max_gap(block, *claim))[0]


def judge_members(block: Block, members: Mapping, job: JobInput) -> Counter[str]:
    counts, layout = Counter[str](), block.layout
    inherited_rows = job.payload[: (PROMPT_LENGTH - 1) * layout.input_row_size_bytes]
    jobs = [job] if layout.is_last else [job, replace(job, prefix_commitment=compute_digest(inherited_rows))]
    edges = [member([job])[0] for member in members.values()]
    counts["inputs_with_flips"] = len({repr(read_claim(block, job, edge)) for edge in edges}) > 1
    for edge in edges:
        for verdict in judge_jobs(block, [(each, edge) for each in jobs]):
            counts.update(comparisons=1, convictions=verdict.is_mismatch, undecided=verdict.has_unverified_token)
        if measure_max_gap(block, job, edge) > MAX_TIE_GAP:
            counts["wide_gaps"] += 1
            for factor in WEAKER_FACTORS:
                arguments = block, job.payload, read_claim(block, job, edge), BIAS_SIGNS, factor, lambda _: None
                counts[f"convictions_at_factor_{factor:g}"] += judge_expert_gaps(*arguments).is_mismatch
    return counts


def judge_span(manifest: Manifest, tensors: Mapping[str, Array], start_index: int, job: JobInput) -> Counter[str]:
    """Judge the drifting members from `start_index` to the last block, without their inner edges."""
    indices, edge = range(start_index, BLOCK_COUNT), job.payload
    for index in indices:
        member = Block(manifest, index, tensors, manifest.contract.drift_bound)
        edge = b"".join(member.replay_with_trace(replace(job, payload=edge)))

    async def replay(index: int, job: JobInput, *options) -> bytes:
        return replay_job(Block(manifest, index, tensors), job, *options)

    verdict = asyncio.run(judge_span_states(replay, manifest, indices, job, edge))
    return Counter(spans=1, spans_suspended=verdict.is_mismatch or verdict.has_unverified_token)


def run_attack(directory: Path, attack: str, kv_dtype: KvDtype, input_count: int, seed: int = 0) -> Counter[str]:
    manifest, tensors = open_model(directory, BLOCK_COUNT, kv_dtype=kv_dtype)
    router_names = [name for name in tensors if ".gate." in name or ".router." in name]
    tensors = {**tensors, **{name: ROUTER_CHANGES[attack](tensors[name]) for name in router_names}}
    generator, counts = np.random.default_rng(seed), Counter[str]()
    for input_index in range(input_count):
        block = Block(manifest, 2 + input_index % 2, tensors)
        members = create_members(block, tensors, SimpleNamespace(run_jobs=None), generator)
        del members["transformers"]  # It would load the unchanged routers.
        states = generator.standard_normal((ROW_COUNT, block.layout.hidden_size))
        if attack == "cancellation":
            job = search_cancellation(block, tensors, members["injected_drift"], generator)
        else:
            job = create_job(
                block, states if attack == "close_scores" else tie_experts(block, TIED_INPUT_RMS[attack] * states)
            )
        counts.update(judge_members(block, members, job))
        if not block.layout.is_last:
            counts.update(judge_span(manifest, tensors, block.block_index, job))
    return counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("family")
    parser.add_argument("--attacks", nargs="+", choices=ROUTER_CHANGES, default=ROUTER_CHANGES)
    parser.add_argument("--input-count", type=int, default=6)
    parser.add_argument("--seed", type=int, default=0)
    arguments, conviction_count = parser.parse_args(), 0
    with tempfile.TemporaryDirectory() as name:
        write_checkpoint(Path(name), create_config(arguments.family, num_hidden_layers=3 * BLOCK_COUNT))
        for attack in arguments.attacks:
            for kv_dtype in ("int16", "float32"):
                counts = run_attack(Path(name), attack, kv_dtype, arguments.input_count, arguments.seed)
                print(json.dumps({"attack": attack, "kv_dtype": kv_dtype, **counts}), flush=True)
                conviction_count += counts["convictions"]
    sys.exit(bool(conviction_count))


if __name__ == "__main__":
    main()
