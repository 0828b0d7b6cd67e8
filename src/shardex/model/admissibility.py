"""The inputs for which the numeric contract holds. A member must refuse any other: committing to one convicts it."""

import math

import numpy as np

from shardex.manifest.schema import Manifest
from shardex.model.arrays import run_unchecked
from shardex.model.job import JobInput, get_edge_dtype, get_input_row_size_bytes
from shardex.model.row_tiles import compute_tile_row_count, iterate_tiles
from shardex.model.sampling import is_valid_sampling
from shardex.model.wire import decode_states

_ROUNDING_RANGE_FACTOR = 1.01
_MIN_FLOAT32_SUM = 1e-24  # Below this, squares that matter may have underflowed.


def is_admissible(manifest: Manifest, block_index: int, payload: bytes, range_factor: float = 1.0) -> bool:
    """Return whether `payload` is 1 to `context_length` whole rows, each a valid token ID, in range or zero."""
    architecture, contract = manifest.architecture, manifest.contract
    row_size_bytes = get_input_row_size_bytes(manifest, block_index)
    row_count, remainder = divmod(len(payload), row_size_bytes)
    if remainder or not 0 < row_count <= architecture.context_length:
        return False
    if row_count > compute_tile_row_count(architecture.hidden_size):
        tiles = iterate_tiles(payload, row_size_bytes, row_count, architecture.hidden_size)
        return all(is_admissible(manifest, block_index, tile, range_factor) for tile in tiles)
    payload = payload[:]  # Loads a FileBuffer.
    if block_index == 0:
        return bool(max(memoryview(payload).cast("I")) < architecture.vocabulary_size)
    rows = decode_states(payload, row_size_bytes, architecture.hidden_size, get_edge_dtype(manifest, block_index))
    sums = run_unchecked(np.vecdot, rows, rows)
    if sums.min() < _MIN_FLOAT32_SUM:
        # A first token with an all-zero embedding has an all-zero state in every layer.
        rows = rows[rows.any(axis=1)].astype(np.float64)
        sums = run_unchecked(np.vecdot, rows, rows)
    # A non-finite value makes the largest sum infinite or NaN, which fails the comparison.
    min_rms, max_rms = (
        math.sqrt(total / architecture.hidden_size) for total in (sums.min(initial=np.inf), sums.max(initial=0))
    )
    return contract.min_input_rms <= min_rms * range_factor and max_rms <= contract.max_input_rms * range_factor


def is_refused_by_every_member(manifest: Manifest, block_index: int, payload: bytes) -> bool:
    """Return whether `payload` is an inner edge that is inadmissible by more than any rounding error."""
    return bool(block_index and payload) and not is_admissible(manifest, block_index, payload, _ROUNDING_RANGE_FACTOR)


def is_job_admissible(manifest: Manifest, block_index: int, job: JobInput) -> bool:
    """Return whether the job's payload and parameters define an output."""
    return (
        job.prompt_token_count > 0
        and is_valid_sampling(job.sampling)
        and is_admissible(manifest, block_index, job.payload)
    )
