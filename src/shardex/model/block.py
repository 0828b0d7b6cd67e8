"""A block: consecutive layers of a model, which one member runs."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np
from msgspec import Struct

from shardex.errors import InvalidInputError, TooLargeError
from shardex.manifest.schema import Manifest
from shardex.model.arrays import VALUE_DTYPE, Array, FloatDtype, Matmul, run_unchecked
from shardex.model.head import Head
from shardex.model.job import JobInput, Sampling
from shardex.model.job_layout import BlockLayout
from shardex.model.kv_cache import KvCache
from shardex.model.layer import Segment
from shardex.model.products import select_matmul
from shardex.model.stack import LayerStack
from shardex.model.weights import WeightLoader

__all__ = ["Block", "BlockStep", "KvCache"]

# Whole jobs are computed in passes of at most this many rows, which bounds the temporary arrays.
_MAX_PASS_ROW_COUNT = 256


class BlockStep(Struct, gc=False):
    """The next positions of one request. The last block samples the final position if `sampling` is given."""

    cache: KvCache
    payload: bytes
    sampling: Sampling | None = None


class Block:
    """Immutable once constructed, so threads may share it. Inputs must have passed `is_admissible`.

    `drift` is the relative error to inject into every product with a weight matrix. Large products are
    divided among `thread_count` threads. The block keeps no reference to `tensors`.
    """

    def __init__(
        self,
        manifest: Manifest,
        block_index: int,
        tensors: Mapping[str, Array],
        drift: float = 0.0,
        thread_count: int = 1,
    ) -> None:
        self.manifest = manifest
        self.block_index = block_index
        self.drift = drift
        self.layout = BlockLayout(manifest, block_index)
        architecture, entry = manifest.architecture, manifest.blocks[block_index]
        layers = range(entry.start_layer, entry.stop_layer)
        loader = WeightLoader(architecture, layers, tensors, drift, thread_count)
        self._matmul = select_matmul(architecture.hidden_size, thread_count)
        self._embedding = loader.load_embedding() if self.layout.is_first else None
        self.stack = LayerStack(architecture, layers, loader)
        self._head = Head(architecture, loader, self._matmul) if self.layout.is_last else None

    def create_cache(self, capacity: int, dtype: FloatDtype = VALUE_DTYPE) -> KvCache:
        """Return an empty cache for `capacity` positions."""
        context_length = self.manifest.architecture.context_length
        if capacity > context_length:
            raise TooLargeError(f"capacity={capacity} exceeds context_length={context_length}")
        return self.stack.create_cache(capacity, dtype)

    def run_steps(self, steps: Sequence[BlockStep]) -> list[bytes]:
        """Run steps of different requests in one pass, and return each step's output.

        Raise InvalidInputError, and change no cache, if a step is not whole rows or does not fit its cache.
        """
        return run_unchecked(self._run_steps, steps) if steps else []

    def replay(self, jobs: Sequence[JobInput]) -> list[bytes]:
        """Return the output of each whole job, in the layout of its concatenated steps."""
        return [self.encode_output(job, states) for job, states in zip(jobs, self.compute_states(jobs), strict=True)]

    def encode_output(self, job: JobInput, states: Array) -> bytes:
        """Return a job's output, given the states of its output rows."""
        if self._head is None:
            return states.tobytes()
        samples = [(job.sampling, job.prompt_token_count - 1 + row) for row in range(len(states))]
        return b"".join(run_unchecked(self._head.sample_rows, states, samples))

    def compute_states(
        self, jobs: Sequence[JobInput], dtype: FloatDtype = VALUE_DTYPE, matmul: Matmul | None = None
    ) -> list[Array]:
        """Return the states of each job's output rows, computed in `dtype` and with `matmul` for every product."""
        parts: list[list[Array]] = [[] for _ in jobs]
        for job_indices, payloads, segments in self._plan_passes(jobs, dtype):
            inputs = self.embed_input(b"".join(payloads)).astype(dtype, copy=False)
            states = run_unchecked(self.stack.run, inputs, segments, matmul or self._matmul)
            for job_index, part in zip(job_indices, _split_rows(states, segments), strict=True):
                parts[job_index].append(part)
        return [job_parts[0] if len(job_parts) == 1 else np.concatenate(job_parts) for job_parts in parts]

    def get_head(self) -> Head:
        if self._head is None:
            raise ValueError(f"block_index={self.block_index} is not the last block, so it has no output head")
        return self._head

    def embed_input(self, payload: bytes) -> Array:
        """Return the states that enter the block's first layer."""
        rows = self.layout.view_input(payload)
        return rows if self._embedding is None else self._embedding.take(rows, 0)

    def _run_steps(self, steps: Sequence[BlockStep]) -> list[bytes]:
        segments, payloads, samples = [], [], []
        for step in steps:
            cache = step.cache
            row_count, remainder = divmod(len(step.payload), self.layout.input_row_size_bytes)
            if remainder or not 0 < row_count <= cache.capacity - cache.token_count:
                raise InvalidInputError(
                    f"a payload of {len(step.payload)} bytes is not 1 to {cache.capacity - cache.token_count} rows "
                    f"of {self.layout.input_row_size_bytes} bytes"
                )
            segments.append((cache, row_count, row_count if self._head is None else int(step.sampling is not None)))
            payloads.append(step.payload)
            if step.sampling is not None:
                samples.append((step.sampling, cache.token_count + row_count - 1))
        states = self.stack.run(self.embed_input(b"".join(payloads)), segments, self._matmul)
        if self._head is not None:
            rows = iter(self._head.sample_rows(states, samples))
            return [b"" if step.sampling is None else next(rows) for step in steps]
        output, size_bytes, offset = states.tobytes(), self.layout.output_row_size_bytes, 0
        return [output[offset : (offset := offset + row_count * size_bytes)] for _, row_count, _ in segments]

    def _plan_passes(
        self, jobs: Sequence[JobInput], dtype: FloatDtype
    ) -> Iterator[tuple[list[int], list[bytes], list[Segment]]]:
        """Yield (job indices, payloads, segments). Short jobs share a pass, and a long job spans several."""
        row_size_bytes = self.layout.input_row_size_bytes
        job_indices: list[int] = []
        payloads: list[bytes] = []
        segments: list[Segment] = []
        pass_row_count = 0
        for job_index, job in enumerate(jobs):
            position_count = self.layout.count_positions(job.payload)
            first_output_position = self.layout.get_first_output_position(job)
            cache = self.create_cache(position_count, dtype)
            for start in range(0, position_count, _MAX_PASS_ROW_COUNT):
                stop = min(start + _MAX_PASS_ROW_COUNT, position_count)
                if pass_row_count + stop - start > _MAX_PASS_ROW_COUNT:
                    yield job_indices, payloads, segments
                    job_indices, payloads, segments, pass_row_count = [], [], [], 0
                job_indices.append(job_index)
                payloads.append(job.payload[start * row_size_bytes : stop * row_size_bytes])
                segments.append((cache, stop - start, max(stop - max(start, first_output_position), 0)))
                pass_row_count += stop - start
        if segments:
            yield job_indices, payloads, segments


def _split_rows(states: Array, segments: Sequence[Segment]) -> Iterator[Array]:
    start_row = 0
    for _, _, output_row_count in segments:
        yield states[start_row : start_row + output_row_count]
        start_row += output_row_count
