"""The distance between two outputs of a job. docs/tolerance.md explains the metric."""

import math
from collections.abc import Iterator

import numpy as np

from shardex.manifest.schema import Manifest
from shardex.model.admissibility import is_job_admissible
from shardex.model.arrays import FLOAT32_ROUNDOFF, VALUE_DTYPE, Array, run_unchecked
from shardex.model.job import JobInput
from shardex.model.job_layout import BlockLayout
from shardex.model.row_tiles import iterate_tiles
from shardex.model.wire import compute_rounding_bounds

# Rounding the residual stream costs this share of its magnitude, however small the block's update is.
_ROUNDING_ALLOWANCE = 8 * FLOAT32_ROUNDOFF
_MIN_SCALE = 1e-30
_MAX_TILE_VALUE_COUNT = 1 << 16  # Bounds the temporary arrays.
# Between these magnitudes, neither an error's square underflows nor a scale overflows.
_MIN_BOUNDED_ERROR, _MAX_BOUNDED_UPDATE = 1e-18, 1e37


def compute_token_scores(claimed: Array, reference: Array, inputs: Array, rounded_count: int = 0) -> Array:
    """Return, per row, the RMS error of `claimed` relative to the update `reference - inputs`.

    Each channel has its own scale, so that one massive channel cannot hide the others. A row with a
    non-finite value, or one that overflows, scores infinity. The first `rounded_count` of `claimed` and
    `reference` were decoded from int16, so the error of that rounding is allowed in full.
    """
    tiles = _list_tiles(reference)
    return np.concatenate(
        [_compute_tile_scores(claimed[tile], reference[tile], inputs[tile], rounded_count) for tile in tiles]
    )


@np.errstate(all="ignore")
def _compute_tile_scores(claimed: Array, reference: Array, inputs: Array, rounded_count: int) -> Array:
    excess, scale = _compute_excess(claimed, reference, inputs, rounded_count)
    scores: Array = np.sqrt(np.vecdot(excess, excess) / reference.shape[1])
    # An untrusted reference can make the scale overflow, which would turn every error into 0.
    scores[np.isnan(scores) | np.isinf(scale.max(1))] = np.inf
    return scores


@np.errstate(all="ignore")
def project_errors(noisy: Array, claimed: Array, reference: Array, inputs: Array, rounded_count: int) -> Array:
    """Return, per row, the part of the error of `noisy` that has the direction of that of `claimed`, as a score.

    It is 0 for a row of `claimed` without an error, or with a non-finite one.
    """
    projections = []
    for tile in _list_tiles(reference):
        excess, scale = _compute_excess(claimed[tile], reference[tile], inputs[tile], rounded_count)
        directions = np.copysign(excess, claimed[tile] - reference[tile]) / np.linalg.norm(excess, axis=1)[:, None]
        projections.append(np.vecdot(directions, (noisy[tile] - reference[tile]) / scale))
    scores: Array = np.nan_to_num(np.concatenate(projections), posinf=0, neginf=0) / math.sqrt(reference.shape[1])
    return scores


def _list_tiles(rows: Array) -> list[slice]:
    row_count = max(1, _MAX_TILE_VALUE_COUNT // rows.shape[1])
    return [slice(start, start + row_count) for start in range(0, max(1, len(rows)), row_count)]


def _compute_excess(claimed: Array, reference: Array, inputs: Array, rounded_count: int) -> tuple[Array, Array]:
    """Return each element's error beyond its allowance, divided by its scale, and that scale."""
    channel_count = reference.shape[1]
    allowance = np.maximum(np.abs(inputs), np.abs(reference))
    allowance *= _ROUNDING_ALLOWANCE
    for states in (claimed, reference)[:rounded_count]:
        allowance += compute_rounding_bounds(states)
    excess = np.abs(claimed - reference)
    excess -= allowance
    np.maximum(excess, 0, out=excess)
    scale = np.abs(reference - inputs)
    scale += np.sort(scale)[:, channel_count // 2, None] + _MIN_SCALE
    excess /= scale
    return excess, scale


def are_scores_within(
    claimed: Array, reference: Array, inputs: Array, tolerance: float, rounded_count: int = 0
) -> bool:
    """Return whether every token score is at most `tolerance`.

    A score is at most the row's RMS error over its median update. Honest rows pass that bound, which needs no sort,
    at half the tolerance; the other half covers rounding. Only other rows need their scores.
    """
    channel_count = reference.shape[1]
    values = claimed - reference
    min_medians = (np.sqrt(np.vecdot(values, values) / channel_count) + _MIN_BOUNDED_ERROR) * (2 / tolerance)
    updates = np.abs(np.subtract(reference, inputs, values), values)
    if updates.max(initial=0) < _MAX_BOUNDED_UPDATE:
        large_counts = np.greater_equal(updates, min_medians[:, None], values) @ np.ones(channel_count, values.dtype)
        (rows,) = (large_counts < channel_count - channel_count // 2).nonzero()
        if not len(rows):
            return True
        claimed, reference, inputs = claimed[rows], reference[rows], inputs[rows]
    return bool(compute_token_scores(claimed, reference, inputs, rounded_count).max(initial=0) <= tolerance)


def do_outputs_agree(manifest: Manifest, block_index: int, job: JobInput, output: bytes, screen_output: bytes) -> bool:
    """Return whether two untrusted outputs are well-formed, within the tolerance floor, and have equal tokens.

    This needs no weights. False convicts nobody: it sends both outputs to the judge.
    """
    layout = BlockLayout(manifest, block_index)
    position_count = layout.count_positions(job.payload)
    sizes_bytes = {len(each) - layout.get_output_offset(job, each, position_count) for each in (output, screen_output)}
    expected_size_bytes = layout.count_output_rows(job) * layout.output_row_size_bytes
    if not (is_job_admissible(manifest, block_index, job) and sizes_bytes == {expected_size_bytes}):
        return False
    floor, rounded_count = manifest.contract.tolerance_floor, 2 * layout.is_output_rounded
    for inputs, tiles in iterate_job_tiles(layout, layout.count_output_rows(job), job.payload, output, screen_output):
        tokens, screen_tokens = map(layout.view_output_tokens, tiles)
        claimed, reference = map(layout.read_output_states, tiles)
        if not (
            np.array_equal(tokens, screen_tokens)
            and run_unchecked(are_scores_within, claimed, reference, inputs, floor, rounded_count)
        ):
            return False
    return True


def iterate_job_tiles(
    layout: BlockLayout, row_count: int, payload: bytes, *outputs: bytes
) -> Iterator[tuple[Array, list[bytes]]]:
    """For each tile of a job's last `row_count` rows, yield its input states and its part of each of `outputs`."""
    input_tiles = iterate_tiles(payload, layout.input_row_size_bytes, row_count, layout.hidden_size)
    output_tiles = [
        iterate_tiles(each, layout.output_row_size_bytes, row_count, layout.hidden_size) for each in outputs
    ]
    for input_tile, *tiles in zip(input_tiles, *output_tiles, strict=True):
        shape = layout.count_positions(input_tile), layout.hidden_size
        yield np.zeros(shape, VALUE_DTYPE) if layout.is_first else layout.read_input(input_tile), tiles
