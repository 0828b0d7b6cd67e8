"""Checks across several blocks, whose inner edges the replicas recompute. They never convict."""

import asyncio
import math
from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace

from shardex.audit.evidence import has_forged_prefix
from shardex.audit.judge import MAX_TOLERANCE, TOLERANCE_FACTOR, create_verdict, find_outliers
from shardex.audit.routing import RoutingClaim, read_routing_claim
from shardex.audit.score import compute_token_scores
from shardex.audit.verdict import Verdict
from shardex.manifest.schema import Manifest
from shardex.model.admissibility import is_refused_by_every_member
from shardex.model.arrays import Array
from shardex.model.job import JobInput
from shardex.model.job_layout import BlockLayout

SPAN_FLOOR_FACTOR = 10  # Later blocks amplify the rounding of earlier ones.
SPAN_NOISY_RUN_COUNT = 8  # Fewer than for a conviction, because a suspension is reversible.

# (block_index, job, noisy_run_index, routing) to the block's output; see `judge.replay_job`.
ReplayFunction = Callable[[int, JobInput, int | None, RoutingClaim | None], Awaitable[bytes]]


async def replay_span(
    replay: ReplayFunction,
    block_indices: range,
    job: JobInput,
    noisy_run_index: int | None = None,
    routing: RoutingClaim | None = None,
) -> tuple[JobInput, bytes]:
    """Return the last block's input and output. The output is empty if any block's input is inadmissible."""
    for block_index in block_indices[:-1]:
        job = replace(job, payload=await replay(block_index, job, noisy_run_index, routing))
    return job, await replay(block_indices[-1], job, noisy_run_index, routing)


async def judge_span_states(
    replay: ReplayFunction, manifest: Manifest, block_indices: range, job: JobInput, output: bytes
) -> Verdict:
    """Judge the states of `output`, the last block's, given `job`, the first block's input. Token IDs are ignored."""
    if has_forged_prefix(job, BlockLayout(manifest, block_indices.start).input_row_size_bytes):
        return Verdict(True, False, math.inf, "the input does not start with the failed job's committed input")
    layout = BlockLayout(manifest, block_indices[-1])
    position_count = BlockLayout(manifest, block_indices.start).count_positions(job.payload)
    prefix, output = layout.split_edge(job, output, position_count)
    routing, first_position = None, layout.get_first_output_position(job)
    size_bytes = (position_count - first_position) * layout.output_row_size_bytes  # Inherited rows are not judged.
    if layout.routing_size_bytes and len(output) == size_bytes:
        routing = read_routing_claim(layout, job, prefix, output)
    job = replace(job, prefix_commitment=b"")  # The later blocks need every position.
    last_job, replayed = await replay_span(replay, block_indices, job, None, routing)
    if not last_job.payload or not layout.has_output_size(last_job, replayed):
        is_mismatch = is_refused_by_every_member(manifest, block_indices.start, job.payload)
        return Verdict(is_mismatch, True, 0.0, "an input in the span is inadmissible")
    if len(output) != size_bytes:
        return Verdict(True, False, math.inf, f"the output has {len(output)} bytes; expected {size_bytes}")
    reference = layout.read_output_states(replayed[-size_bytes:])
    if not np.isfinite(reference).all():
        return Verdict(False, True, math.inf, "the span's weights overflow float32 on this input")
    inputs = np.zeros_like(reference) if layout.is_first else layout.read_input(last_job.payload)[first_position:]

    async def compute_scores(content: bytes, rounded_count: int = 0) -> Array:
        if not content:  # Noise made an inner edge inadmissible.
            return np.full(len(reference), np.inf)
        return await asyncio.to_thread(
            compute_token_scores, layout.read_output_states(content[-size_bytes:]), reference, inputs, rounded_count
        )

    floor = min(SPAN_FLOOR_FACTOR * manifest.contract.tolerance_floor, MAX_TOLERANCE)
    scores = await compute_scores(output, rounded_count=2 * layout.is_output_rounded)
    tolerances = np.full(len(scores), floor)
    for noisy_run_index in range(SPAN_NOISY_RUN_COUNT):
        if not find_outliers(scores, tolerances).any():
            break
        _, noisy = await replay_span(replay, block_indices, job, noisy_run_index, routing)
        tolerances = np.maximum(tolerances, TOLERANCE_FACTOR * await compute_scores(noisy))
    return create_verdict(scores, tolerances, floor, first_position)
