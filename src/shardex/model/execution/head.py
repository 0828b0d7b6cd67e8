"""The final norm and output head of the last block."""

import functools
import math
import struct
from collections.abc import Iterator, Sequence

import numpy as np

from shardex.manifest.schema import Manifest
from shardex.model.arrays import FLOAT32_ROUNDOFF, REFERENCE_DTYPE, VALUE_DTYPE, Array, run_unchecked
from shardex.model.execution.executor import create_norm_operation, create_product_operation
from shardex.model.execution.matrix import iterate_row_slices
from shardex.model.execution.weights import WeightLoader
from shardex.model.job import TOKEN_SIZE_BYTES, VALUE_SIZE_BYTES, JobInput, Sampling
from shardex.model.kernels.launch import Program
from shardex.model.kernels.program import SELECT_TOKEN, Operation, pad_to_panels
from shardex.model.layout import EMBEDDING_NAME, OUTPUT_HEAD_NAME
from shardex.model.sampling import is_token_plausible, sample_exact_token

MAX_BATCH_ROW_COUNT = 64  # Bounds the memory of the logits.
_MARGIN_FACTOR = 8
_RESULT_FORMAT = struct.Struct("=ff")  # See `edges.select_greedy_token`.


class Head:
    def __init__(self, manifest: Manifest, loader: WeightLoader, drift: float, thread_count: int) -> None:
        architecture = manifest.architecture
        self._hidden_size = architecture.hidden_size
        self._epsilon = architecture.rms_norm_epsilon
        self._gains = loader.load_gains("model.norm.weight")
        self.matrix = loader.load_matrix(EMBEDDING_NAME if architecture.has_tied_embeddings else OUTPUT_HEAD_NAME)
        row_slices = self._iterate_rows(np.arange(architecture.vocabulary_size))
        self._max_row_norm = math.sqrt(max(np.vecdot(rows, rows).max() for rows in row_slices))
        # The worst case, so that no crafted state exceeds it: the roundings of one partial sum, of adding the
        # partial sums, and of the norm.
        rounding_count = min(self._hidden_size, 256) + self._hidden_size // 64 + 32
        self._relative_error = 1.01 * (drift + rounding_count * FLOAT32_ROUNDOFF)
        self._logit_width = pad_to_panels(architecture.vocabulary_size)
        self._normalized_offset = VALUE_SIZE_BYTES * MAX_BATCH_ROW_COUNT * self._hidden_size
        self._logit_offset = 2 * self._normalized_offset
        self._result_offset = self._logit_offset + VALUE_SIZE_BYTES * MAX_BATCH_ROW_COUNT * self._logit_width
        # By the Cauchy-Schwarz inequality, this times the norm of a normalized state bounds the error of its logits.
        self._margin_factor = np.array([self._relative_error * self._max_row_norm], VALUE_DTYPE)
        operations = [
            create_norm_operation(self._gains, self._normalized_offset),
            create_product_operation(self.matrix, self._normalized_offset, self._logit_offset, self._logit_width),
            Operation(
                SELECT_TOKEN,
                self._logit_offset,
                self._result_offset,
                self._hidden_size,
                architecture.vocabulary_size,
                weights=self._margin_factor.ctypes.data,
                residual=self._normalized_offset,
                source_stride=VALUE_SIZE_BYTES * self._logit_width,
            ),
        ]
        size_bytes = self._result_offset + _RESULT_FORMAT.size * MAX_BATCH_ROW_COUNT
        self._program = Program(operations, self.matrix, size_bytes, self._epsilon, thread_count)

    def iterate_logits(self, states: Array) -> Iterator[Array]:
        """Yield the float32 logits of each row of `states`."""
        for start in range(0, len(states), MAX_BATCH_ROW_COUNT):
            rows = states[start : start + MAX_BATCH_ROW_COUNT].astype(VALUE_DTYPE, copy=False)
            memory = self._program.run_pass(rows.tobytes(), len(rows), len(rows))
            yield from [self._view_logits(memory, row).copy() for row in range(len(rows))]

    def sample_tokens(self, states: Array, samples: Sequence[tuple[Sampling, int]]) -> list[int]:
        """Return the token of each state and its (sampling, position). It depends on neither drift nor the machine."""
        rows = self.sample_rows(states.astype(VALUE_DTYPE, copy=False).tobytes(), samples)
        return [int.from_bytes(row[-TOKEN_SIZE_BYTES:], "little") for row in rows]

    def sample_rows(self, states: bytes, samples: Sequence[tuple[Sampling, int]]) -> list[bytes]:
        """Return the last block's output row for each float32 state and its (sampling, position)."""
        rows, size_bytes = [], VALUE_SIZE_BYTES * self._hidden_size
        for start in range(0, len(samples), MAX_BATCH_ROW_COUNT):
            batch = samples[start : start + MAX_BATCH_ROW_COUNT]
            content = states[start * size_bytes : (start + len(batch)) * size_bytes]
            memory = self._program.run_pass(content, len(batch), len(batch))
            for row, (sampling, position) in enumerate(batch):
                state = content[row * size_bytes : (row + 1) * size_bytes]
                margin, token_id = _RESULT_FORMAT.unpack_from(memory, self._result_offset + row * _RESULT_FORMAT.size)
                if sampling.temperature or token_id < 0:
                    compute_logits = functools.partial(self.compute_exact_logits, np.frombuffer(state, VALUE_DTYPE))
                    logits = self._view_logits(memory, row)
                    token_id = run_unchecked(sample_exact_token, logits, margin, compute_logits, sampling, position)
                rows.append(state + int(token_id).to_bytes(TOKEN_SIZE_BYTES, "little"))
        return rows

    def compute_exact_logits(self, state: Array, token_ids: Array) -> Array:
        """Return float64 logits. Unlike BLAS, `sum` adds in one order for every row and on every machine."""
        row = state.astype(REFERENCE_DTYPE)
        row = row * self._gains / np.sqrt((row * row).sum() / self._hidden_size + self._epsilon)
        return np.concatenate([(weights * row).sum(1) for weights in self._iterate_rows(token_ids)])

    @np.errstate(all="ignore")
    def find_wrong_token(self, job: JobInput, states: Array, token_ids: Sequence[int]) -> int | None:
        """Return the first output row whose token is not the token of its state."""
        samples = [(job.sampling, job.prompt_token_count - 1 + row) for row in range(len(states))]
        expected_ids = self.sample_tokens(states, samples)
        return next((row for row, token_id in enumerate(token_ids) if token_id != expected_ids[row]), None)

    @np.errstate(all="ignore")
    def find_implausible_token(
        self, job: JobInput, states: Array, token_ids: Sequence[int], logit_margin: float
    ) -> int | None:
        """Return the first output row whose token does not follow from its state. Non-finite logits prove nothing."""
        for row, logits in enumerate(self.iterate_logits(states)):
            position = job.prompt_token_count - 1 + row
            is_plausible = is_token_plausible(token_ids[row], logits, job.sampling, position, logit_margin)
            if not is_plausible and np.isfinite(logits).all():
                return row
        return None

    def compute_logit_margin(self, drift_bound: float) -> float:
        """Return the error of a logit that a version 1 receipt allows, whose tokens came from float32 logits."""
        scaled_slices = (rows * self._gains for rows in self._iterate_rows(np.arange(self.matrix.output_size)))
        max_logit = math.sqrt(self._hidden_size * max(np.vecdot(rows, rows).max() for rows in scaled_slices))
        return _MARGIN_FACTOR * (drift_bound + math.sqrt(self._hidden_size) * FLOAT32_ROUNDOFF) * max_logit

    def _iterate_rows(self, token_ids: Array) -> Iterator[Array]:
        for part in iterate_row_slices(len(token_ids), self._hidden_size):
            yield self.matrix.read_rows(token_ids[part]).astype(REFERENCE_DTYPE)

    def _view_logits(self, memory: memoryview, row: int) -> Array:
        offset = self._logit_offset + VALUE_SIZE_BYTES * row * self._logit_width
        return np.frombuffer(memory, VALUE_DTYPE, self.matrix.output_size, offset)
