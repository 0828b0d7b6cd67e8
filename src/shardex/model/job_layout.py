"""Views of a job's bytes, whose layout `job.py` describes, as arrays."""

import numpy as np

from shardex.manifest.schema import Experts, Manifest
from shardex.model.arrays import TOKEN_DTYPE, Array
from shardex.model.expert_routing import decode_choices, insert_choices
from shardex.model.job import (
    TOKEN_SIZE_BYTES,
    JobInput,
    get_edge_dtype,
    get_routing_size_bytes,
    get_state_size_bytes,
    get_trace_size_bytes,
    list_row_sizes_bytes,
)
from shardex.model.wire import decode_states, encode_states


class BlockLayout:
    """The sizes and types of one block's inputs and outputs."""

    def __init__(self, manifest: Manifest, block_index: int) -> None:
        self._manifest = manifest
        self.hidden_size = manifest.architecture.hidden_size
        self.layers = manifest.blocks[block_index].layers
        self.start_layer, self.stop_layer = self.layers.start, self.layers.stop
        self._experts = manifest.architecture.experts or Experts(0, 0, False)
        self.is_first = block_index == 0
        self.is_last = block_index == len(manifest.blocks) - 1
        row_sizes_bytes = list_row_sizes_bytes(manifest)
        self.input_row_size_bytes, self.output_row_size_bytes = row_sizes_bytes[block_index : block_index + 2]
        self.routing_size_bytes = get_routing_size_bytes(manifest, block_index)  # Per output row.
        self.input_dtype, self.output_dtype = (get_edge_dtype(manifest, block_index + offset) for offset in (0, 1))
        self.input_state_size_bytes = get_state_size_bytes(manifest, block_index)
        self.output_state_size_bytes = get_state_size_bytes(manifest, block_index + 1)
        self.is_output_rounded = self.output_dtype == "int16"
        self._token_size_bytes = TOKEN_SIZE_BYTES if self.is_last else 0

    def count_positions(self, payload: bytes) -> int:
        return len(payload) // self.input_row_size_bytes

    def get_first_output_position(self, job: JobInput) -> int:
        return job.prompt_token_count - 1 if self.is_last or job.prefix_commitment else 0

    def split_edge(self, job: JobInput, edge: bytes, position_count: int) -> tuple[bytes, bytes]:
        """Return an output edge's trace or inherited rows, and the rows that `job` itself computed."""
        offset = self.get_output_offset(job, edge, position_count)
        return edge[:offset], edge[offset:]

    def get_output_offset(self, job: JobInput, edge: bytes, position_count: int) -> int:
        """Return the offset at which `split_edge` splits. The result of `Block.replay` has no trace."""
        first_position = self.get_first_output_position(job)
        offset = first_position * self.output_row_size_bytes
        if self.is_last:
            offset = get_trace_size_bytes(self._manifest, job.prompt_token_count)
            if len(edge) != offset + (position_count - first_position) * self.output_row_size_bytes:
                offset = 0
        return min(offset, len(edge))

    def count_output_rows(self, job: JobInput) -> int:
        return max(self.count_positions(job.payload) - self.get_first_output_position(job), 0)

    def has_output_size(self, job: JobInput, output: bytes) -> bool:
        return len(output) == self.count_output_rows(job) * self.output_row_size_bytes

    def read_input(self, payload: bytes) -> Array:
        """Return the token IDs for the first block, and the states for any other."""
        if self.is_first:
            return np.frombuffer(payload, TOKEN_DTYPE)
        return decode_states(payload, self.input_row_size_bytes, self.hidden_size, self.input_dtype)

    def read_output_states(self, output: bytes) -> Array:
        return decode_states(output, self.output_row_size_bytes, self.hidden_size, self.output_dtype)

    def replace_output_states(self, output: bytes, states: Array) -> bytes:
        """Return `output` with other states, and the same choices of experts and tokens."""
        rows, size_bytes = self._view_output(output, np.dtype(np.uint8)).copy(), self.output_state_size_bytes
        rows[:, :size_bytes] = np.frombuffer(encode_states(states, self.output_dtype), np.uint8).reshape(-1, size_bytes)
        return rows.tobytes()

    def view_output_tokens(self, output: bytes) -> Array:
        """Return an array of shape (row, 1) for the last block, and (row, 0) for any other."""
        return self._view_output(output, TOKEN_DTYPE)[
            :, (self.output_row_size_bytes - self._token_size_bytes) // TOKEN_SIZE_BYTES :
        ]

    def read_input_choices(self, payload: bytes) -> Array:
        """Return the experts of the earlier blocks, with the axes (row, layer, rank)."""
        rows = np.frombuffer(payload, np.uint8).reshape(-1, self.input_row_size_bytes)
        return decode_choices(rows[:, self.input_state_size_bytes :], self.start_layer, self._experts)

    def read_output_choices(self, output: bytes) -> Array:
        """Return the experts of all layers so far, with the axes (row, layer, rank)."""
        rows = self._view_output(output, np.dtype(np.uint8))
        return decode_choices(rows[:, self.output_state_size_bytes :], self.stop_layer, self._experts)

    def read_trace_choices(self, trace: bytes) -> Array:
        """Like `read_output_choices`, for whole rows of a trace."""
        rows = np.frombuffer(trace, np.uint8).reshape(-1, self.routing_size_bytes)
        return decode_choices(rows, self.stop_layer, self._experts)

    def create_trace(self, choices: bytes | bytearray, prompt_token_count: int) -> bytes:
        """Return the bytes that precede a last block's rows, given the choices of all its positions."""
        return bytes(choices[: get_trace_size_bytes(self._manifest, prompt_token_count)]) if self.is_last else b""

    def add_output_choices(self, rows: bytes, choices: bytes | bytearray) -> bytes:
        """Complete output rows that lack their choices of experts, with the final ones of `choices`."""
        row_count = len(rows) // (self.output_row_size_bytes - self.routing_size_bytes)
        size_bytes = row_count * self.routing_size_bytes
        return insert_choices(rows, row_count, choices[len(choices) - size_bytes :], self._token_size_bytes)

    def _view_output(self, output: bytes, dtype: np.dtype[np.generic]) -> Array:
        return np.frombuffer(output, dtype).reshape(-1, self.output_row_size_bytes // dtype.itemsize)
