"""The inputs for which the numeric contract holds. A member refuses any other, and none can convict it."""

import math

import numpy as np

from shardex.manifest.schema import Manifest
from shardex.model.arrays import TOKEN_DTYPE, VALUE_DTYPE, run_unchecked
from shardex.model.job import TOKEN_SIZE_BYTES, VALUE_SIZE_BYTES, JobInput
from shardex.model.sampling import is_valid_sampling


def is_admissible(manifest: Manifest, block_index: int, payload: bytes) -> bool:
    """Return whether `payload` is 1 to `context_length` whole rows, each a valid token ID or a state in range."""
    architecture, contract = manifest.architecture, manifest.contract
    hidden_size = architecture.hidden_size
    row_count, remainder = divmod(len(payload), hidden_size * VALUE_SIZE_BYTES if block_index else TOKEN_SIZE_BYTES)
    if remainder or not 0 < row_count <= architecture.context_length:
        return False
    if block_index == 0:
        token_ids: list[int] = np.frombuffer(payload, TOKEN_DTYPE).tolist()
        return max(token_ids) < architecture.vocabulary_size
    rows = np.ndarray((row_count, hidden_size), VALUE_DTYPE, payload)
    for square_sum in run_unchecked(np.vecdot, rows, rows).tolist():
        # A non-finite value makes the RMS infinite or NaN, which fails the comparison.
        if not contract.min_input_rms <= math.sqrt(square_sum / hidden_size) <= contract.max_input_rms:
            return False
    return True


def is_job_admissible(manifest: Manifest, block_index: int, job: JobInput) -> bool:
    """Return whether the job's payload and parameters define an output."""
    return (
        job.prompt_token_count > 0
        and is_valid_sampling(job.sampling)
        and is_admissible(manifest, block_index, job.payload)
    )
