"""Checks across several blocks, whose inner edges the replicas recompute. They never convict.

An edge may be a FileBuffer, so it is only sliced.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable

import numpy as np
from msgspec.structs import replace

from shardex.audit.evidence import has_forged_prefix
from shardex.audit.judge import MAX_TOLERANCE, TOLERANCE_FACTOR, create_verdict, find_outliers
from shardex.audit.routing import MAX_TIE_GAP, RoutingClaim, read_edge_claim
from shardex.audit.score import compute_token_scores, iterate_job_tiles
from shardex.audit.verdict import Verdict
from shardex.manifest.schema import Manifest
from shardex.model.admissibility import is_refused_by_every_member
from shardex.model.arrays import Array
from shardex.model.job import JobInput
from shardex.model.job_layout import BlockLayout
from shardex.model.row_tiles import iterate_tiles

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
    output_size_bytes = len(output) - layout.get_output_offset(job, output, position_count)
    routing, first_position = None, layout.get_first_output_position(job)
    row_count = position_count - first_position  # Inherited rows are not judged.
    size_bytes = row_count * layout.output_row_size_bytes

    def read_claim(edge: bytes) -> RoutingClaim:
        start_layer = manifest.blocks[block_indices.start].start_layer
        return read_edge_claim(layout, job, edge, len(edge) - size_bytes, start_layer)

    async def compute_scores(content: bytes, rounded_count: int = 0) -> Array:
        if not content:  # Noise made an inner edge inadmissible.
            return np.full(row_count, np.inf)
        tile_scores = (
            compute_token_scores(
                layout.read_output_states(claimed), layout.read_output_states(reference), inputs, rounded_count
            )
            for inputs, (claimed, reference) in iterate_job_tiles(
                layout, row_count, last_job.payload, content, replayed
            )
        )
        return await asyncio.to_thread(lambda: np.concatenate(list(tile_scores)))

    floor = min(SPAN_FLOOR_FACTOR * manifest.contract.tolerance_floor, MAX_TOLERANCE)
    job = replace(job, prefix_commitment=b"")  # The later blocks need every position.
    while True:  # As for a single job, the claimed experts matter only if the replicas' own give other states.
        last_job, replayed = await replay_span(replay, block_indices, job, None, routing)
        if not last_job.payload or not len(replayed):
            is_mismatch = is_refused_by_every_member(manifest, block_indices.start, job.payload)
            return Verdict(is_mismatch, True, 0.0, "an input in the span is inadmissible")
        if output_size_bytes != size_bytes:
            return Verdict(True, False, math.inf, f"the output has {output_size_bytes} bytes; expected {size_bytes}")
        tiles = iterate_tiles(replayed, layout.output_row_size_bytes, row_count, layout.hidden_size)
        if not await asyncio.to_thread(all, (np.isfinite(layout.read_output_states(tile)).all() for tile in tiles)):
            return Verdict(False, True, math.inf, "the span's weights overflow float32 on this input")
        if routing and not routing.is_repeated_by(await asyncio.to_thread(read_claim, replayed)):
            return Verdict(True, False, math.inf, f"the claimed experts have a gap above {MAX_TIE_GAP}")
        scores = await compute_scores(output, rounded_count=2 * layout.is_output_rounded)
        if routing or not layout.routing_size_bytes or scores.max(initial=0) <= floor:
            break
        routing = await asyncio.to_thread(read_claim, output)
    tolerances = np.full(len(scores), floor)
    for noisy_run_index in range(SPAN_NOISY_RUN_COUNT):
        if not find_outliers(scores, tolerances).any():
            break
        _, noisy = await replay_span(replay, block_indices, job, noisy_run_index, routing)
        tolerances = np.maximum(tolerances, TOLERANCE_FACTOR * await compute_scores(noisy))
    return create_verdict(scores, tolerances, floor, first_position)
