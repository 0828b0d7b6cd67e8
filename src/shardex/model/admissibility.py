"""The inputs for which the numeric contract holds. A member must refuse any other: committing to one convicts it."""

import math

import numpy as np

from shardex.manifest.schema import Manifest
from shardex.model.arrays import TOKEN_DTYPE, VALUE_DTYPE, run_unchecked
from shardex.model.job import TOKEN_SIZE_BYTES, VALUE_SIZE_BYTES, JobInput, get_routing_size_bytes, list_row_sizes_bytes
from shardex.model.routing import remove_digests
from shardex.model.sampling import is_valid_sampling

_ROUNDING_RANGE_FACTOR = 1.01


def is_admissible(manifest: Manifest, block_index: int, payload: bytes, range_factor: float = 1.0) -> bool:
    """Return whether `payload` is 1 to `context_length` whole rows, each a valid token ID, in range or zero."""
    if block_index and manifest.architecture.experts:
        row_size_bytes = list_row_sizes_bytes(manifest)[block_index]
        if len(payload) % row_size_bytes:
            return False
        payload = remove_digests(payload, row_size_bytes, get_routing_size_bytes(manifest, block_index - 1))
    return _are_rows_admissible(manifest, block_index, payload, range_factor)


def _are_rows_admissible(manifest: Manifest, block_index: int, payload: bytes, range_factor: float) -> bool:
    architecture, contract = manifest.architecture, manifest.contract
    hidden_size = architecture.hidden_size
    row_count, remainder = divmod(len(payload), hidden_size * VALUE_SIZE_BYTES if block_index else TOKEN_SIZE_BYTES)
    if remainder or not 0 < row_count <= architecture.context_length:
        return False
    if block_index == 0:
        token_ids: list[int] = np.frombuffer(payload, TOKEN_DTYPE).tolist()
        return max(token_ids) < architecture.vocabulary_size
    values = np.frombuffer(payload, VALUE_DTYPE)
    if row_count == 1:  # `vdot` costs a third of `vecdot`, and never warns.
        min_sum = max_sum = float(np.vdot(values, values))
    else:
        rows = values.reshape(row_count, hidden_size)
        sums = run_unchecked(np.vecdot, rows, rows)
        min_sum, max_sum = sums.item(sums.argmin()), sums.item(sums.argmax())
    if min_sum == 0:  # A first token with an all-zero embedding has an all-zero state in every layer.
        rows = values.reshape(row_count, hidden_size)
        nonzero_rows = rows[rows.any(axis=1)]
        if len(nonzero_rows) < row_count:
            return not len(nonzero_rows) or _are_rows_admissible(
                manifest, block_index, nonzero_rows.tobytes(), range_factor
            )
    # A non-finite value makes `max_sum` infinite or NaN, which fails the comparison.
    min_rms, max_rms = math.sqrt(min_sum / hidden_size), math.sqrt(max_sum / hidden_size)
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
