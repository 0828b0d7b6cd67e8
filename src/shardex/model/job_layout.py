"""Views of a job's bytes, whose layout `job.py` describes, as arrays."""

import numpy as np

from shardex.manifest.schema import Manifest
from shardex.model.arrays import TOKEN_DTYPE, VALUE_DTYPE, Array
from shardex.model.job import JobInput, list_row_sizes_bytes


class BlockLayout:
    """The sizes and types of one block's inputs and outputs."""

    def __init__(self, manifest: Manifest, block_index: int) -> None:
        self.hidden_size = manifest.architecture.hidden_size
        self.is_first = block_index == 0
        self.is_last = block_index == len(manifest.blocks) - 1
        row_sizes_bytes = list_row_sizes_bytes(manifest)
        self.input_row_size_bytes, self.output_row_size_bytes = row_sizes_bytes[block_index : block_index + 2]

    def count_positions(self, payload: bytes) -> int:
        return len(payload) // self.input_row_size_bytes

    def get_first_output_position(self, job: JobInput) -> int:
        return job.prompt_token_count - 1 if self.is_last else 0

    def count_output_rows(self, job: JobInput) -> int:
        return max(self.count_positions(job.payload) - self.get_first_output_position(job), 0)

    def has_output_size(self, job: JobInput, output: bytes) -> bool:
        return len(output) == self.count_output_rows(job) * self.output_row_size_bytes

    def view_input(self, payload: bytes) -> Array:
        """Return the token IDs for the first block, and the states for any other."""
        if self.is_first:
            return np.frombuffer(payload, TOKEN_DTYPE)
        return np.ndarray((len(payload) // self.input_row_size_bytes, self.hidden_size), VALUE_DTYPE, payload)

    def view_output_states(self, output: bytes) -> Array:
        return self._view_output(output, VALUE_DTYPE)[:, : self.hidden_size]

    def view_output_tokens(self, output: bytes) -> Array:
        """Return an array of shape (row, 1) for the last block, and (row, 0) for any other."""
        return self._view_output(output, TOKEN_DTYPE)[:, self.hidden_size :]

    def _view_output(self, output: bytes, dtype: np.dtype[np.generic]) -> Array:
        return np.frombuffer(output, dtype).reshape(-1, self.output_row_size_bytes // dtype.itemsize)
