"""A block: consecutive layers of a model, which one member runs."""

import itertools
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import numpy as np
from msgspec import Struct

from shardex.errors import InvalidInputError, TooLargeError
from shardex.manifest.schema import Manifest
from shardex.model.admissibility import is_admissible
from shardex.model.arrays import VALUE_DTYPE, Array, FloatDtype, Matmul, run_unchecked
from shardex.model.execution.drift import NoisyMatmul
from shardex.model.execution.executor import Executor, Segment
from shardex.model.execution.head import Head
from shardex.model.execution.kv_cache import KvCache
from shardex.model.execution.layer import ReferenceRun, RunObserver, apply_layer
from shardex.model.execution.weights import LayerWeights, WeightLoader
from shardex.model.expert_routing import Router
from shardex.model.families import FAMILIES
from shardex.model.job import VALUE_SIZE_BYTES, JobInput, Sampling
from shardex.model.job_layout import BlockLayout
from shardex.model.kernels.launch import load_kernels, release_workspace
from shardex.model.kernels.program import MAX_PASS_ROW_COUNT
from shardex.model.quantization import widen_values
from shardex.model.wire import encode_states

__all__ = ["Block", "BlockStep", "KvCache"]

# The next positions of one sequence, and their payload. Unlike a segment of a pass, it may have any length.
_Extension = tuple[Segment, bytes]
_get_output_count = operator.itemgetter(2)


class BlockStep(Struct, gc=False):
    """The next positions of one request.

    If `sampling` is given, the last block outputs a state and a token for each of the final `sampled_row_count` rows.
    """

    cache: KvCache
    payload: bytes
    sampling: Sampling | None = None
    sampled_row_count: int = 1
    is_cache_only: bool = False  # If set, the caller ignores the output, so most of the last layer may be skipped.


class Block:
    """Immutable once constructed, so threads may share it. Inputs must have passed `is_admissible`.

    `drift` is the relative error to inject into every product with a weight matrix. Large products are
    divided among `thread_count` threads. The block keeps no reference to `tensors`, and calls `on_copied` with
    each part of them that it will not read again.
    """

    def __init__(
        self,
        manifest: Manifest,
        block_index: int,
        tensors: Mapping[str, Array],
        drift: float = 0.0,
        thread_count: int = 1,
        on_copied: Callable[[Array], None] = lambda _: None,
    ) -> None:
        self.manifest = manifest
        self.block_index = block_index
        self.drift = drift
        self.layout = BlockLayout(manifest, block_index)
        architecture, entry = manifest.architecture, manifest.blocks[block_index]
        layers = range(entry.start_layer, entry.stop_layer)
        loader = WeightLoader(architecture, layers, tensors, drift, on_copied, thread_count)
        is_head_embedding = self.layout.is_last and architecture.has_tied_embeddings
        self._embedding = loader.load_embedding() if self.layout.is_first and not is_head_embedding else None
        self._has_scaled_embedding = FAMILIES[architecture.family].has_scaled_embedding
        self._load_layers(loader, thread_count)
        self._head = Head(manifest, loader, drift, thread_count) if self.layout.is_last else None
        layout, contract = self.layout, manifest.contract
        is_int16, rms_limits = layout.input_dtype == "int16", (contract.min_input_rms, contract.max_input_rms)
        self._check_rows = load_kernels().check_rows
        self._check_arguments = (layout.input_row_size_bytes, layout.hidden_size, is_int16, *rms_limits)
        # Whether the executor takes a payload as it is.
        self._is_input_direct = is_int16 or (not layout.is_first and not layout.routing_size_bytes)

    def is_admissible(self, payload: bytes) -> bool:
        """The compiled equivalent of `admissibility.is_admissible`."""
        layout = self.layout
        row_count, remainder = divmod(len(payload), layout.input_row_size_bytes)
        if layout.is_first or remainder or not 0 < row_count <= self.manifest.architecture.context_length:
            return is_admissible(self.manifest, self.block_index, payload)
        return self._check_rows(payload, *self._check_arguments) > 0

    def create_cache(self, capacity: int) -> KvCache:
        """Return an empty cache for `capacity` positions."""
        context_length = self.manifest.architecture.context_length
        if capacity > context_length:
            raise TooLargeError(f"capacity={capacity} exceeds context_length={context_length}")
        return self._executor.create_cache(capacity)

    def release_spare_memory(self) -> None:
        """Return the free KV pages and the calling thread's workspace to the operating system."""
        self._executor.release_spare_pages()
        release_workspace()

    def run_steps(self, steps: Sequence[BlockStep]) -> list[bytes]:
        """Run steps of different requests as one batch, and return each step's output.

        Raise InvalidInputError, and change no cache, if a step is not whole rows or does not fit its cache.
        """
        segments, samples, total_row_count = [], [], 0
        for step in steps:
            row_count = output_count = self._count_step_rows(step)
            if self._head:
                output_count = 0 if step.sampling is None else step.sampled_row_count
            elif step.is_cache_only and not self.layout.routing_size_bytes:  # The choices cover the last layer too.
                output_count = 0
            if self._head and step.sampling is not None:
                if not 0 < output_count <= row_count:
                    raise InvalidInputError(f"sampled_row_count={output_count} is not in [1, {row_count}]")
                stop = step.cache.token_count + row_count
                samples += [(step.sampling, position) for position in range(stop - output_count, stop)]
            segments.append((step.cache, row_count, output_count))
            total_row_count += row_count
        if len(steps) > 1 and len({step.cache for step in steps}) < len(steps):
            raise InvalidInputError("two steps of one batch have the same cache")
        payloads = [step.payload for step in steps]
        if total_row_count <= MAX_PASS_ROW_COUNT:
            outputs = self._run_segments(b"".join(payloads), segments, is_encoded=True)
        else:
            outputs = self._extend_sequences(zip(segments, payloads, strict=True), len(steps), is_encoded=True)
        if self._head and samples:
            rows = iter(self._head.sample_rows(b"".join(outputs), samples))
            outputs = [b"".join(itertools.islice(rows, output_count)) for _, _, output_count in segments]
        if self.layout.routing_size_bytes:
            return list(map(self.layout.add_output_choices, outputs, (step.cache.expert_choices for step in steps)))
        return outputs

    def run_matrix(
        self, caches: Sequence[KvCache], row_counts: Sequence[int], rows: bytes, samplings: Iterable[Sampling]
    ) -> bytes:
        """Like `run_steps`, for steps that each lead to one token, with their inputs and outputs concatenated."""
        if sum(row_counts) > MAX_PASS_ROW_COUNT or self.layout.routing_size_bytes or len(set(caches)) < len(caches):
            offset, size_bytes = 0, self.layout.input_row_size_bytes
            payloads = [rows[offset : (offset := offset + count * size_bytes)] for count in row_counts]
            return b"".join(self.run_steps(list(map(BlockStep, caches, payloads, samplings))))
        output_counts = [1] * len(caches) if self._head else row_counts
        output_rows = self._run_pass(rows, list(zip(caches, row_counts, output_counts, strict=True)), is_encoded=True)
        if self._head is None:
            return output_rows.tobytes()
        samples = [(sampling, cache.token_count - 1) for sampling, cache in zip(samplings, caches, strict=True)]
        return b"".join(self._head.sample_rows(output_rows.tobytes(), samples))

    def compute_next_logits(self, steps: Sequence[BlockStep]) -> list[Array]:
        """Run steps of different requests through a last block, and return the logits of each step's final row."""
        extensions = [((step.cache, self._count_step_rows(step), 1), step.payload) for step in steps]
        states = self._view_states(b"".join(self._extend_sequences(extensions, len(steps))))
        return list(self.get_head().iterate_logits(states))

    def extend_cache(self, cache: KvCache, payload: bytes, output_count: int) -> Array:
        """Run the next positions of one sequence, and return the states of at most its final `output_count`."""
        row_count = self._count_step_rows(BlockStep(cache, payload))
        (output,) = self._extend_sequences([((cache, row_count, min(row_count, output_count)), payload)], 1)
        return self._view_states(output)

    def replay(self, jobs: Sequence[JobInput]) -> list[bytes]:
        """Return the output of each whole job, in the layout of its concatenated steps."""
        return [self.encode_output(job, *result) for job, result in zip(jobs, self._run_jobs(jobs), strict=True)]

    def replay_with_trace(self, job: JobInput) -> tuple[bytes, bytes]:
        """Return the trace that precedes a last block's output on its edge, and the result of `replay`."""
        ((states, choices),) = self._run_jobs([job])
        return self.layout.create_trace(choices, job.prompt_token_count), self.encode_output(job, states, choices)

    def encode_output(self, job: JobInput, states: Array, expert_choices: bytes | bytearray = b"") -> bytes:
        """Return a job's output, given the states of its output rows and the experts of all its positions."""
        if self._head is None:
            return self.layout.add_output_choices(encode_states(states, self.layout.output_dtype), expert_choices)
        samples = [(job.sampling, job.prompt_token_count - 1 + row) for row in range(len(states))]
        rows = self._head.sample_rows(encode_states(states, "float32"), samples)
        return self.layout.add_output_choices(b"".join(rows), expert_choices)

    def compute_states(
        self, jobs: Sequence[JobInput], dtype: FloatDtype = VALUE_DTYPE, matmul: Matmul | None = None
    ) -> list[Array]:
        """Return the states of each job's output rows.

        With another `dtype`, or a `matmul` for every product, the reference implementation replaces the kernels.
        """
        if dtype != VALUE_DTYPE or matmul is not None:
            return [self.compute_routed_states(job, Router(), dtype, matmul or np.matmul) for job in jobs]
        return [states for states, _ in self._run_jobs(jobs)]

    def compute_routed_states(
        self, job: JobInput, router: Router, dtype: FloatDtype = VALUE_DTYPE, matmul: Matmul = np.matmul
    ) -> Array:
        """Return the reference states of a job's output rows, with the experts that `router` selects."""
        states = self.embed_input(job.payload).astype(dtype)
        return self.compute_reference(states, matmul, router, self.layout.get_first_output_position(job))

    def compute_reference(
        self,
        states: Array,
        matmul: Matmul,
        router: Router | None = None,
        first_position: int = 0,
        observer: RunObserver | None = None,
    ) -> Array:
        """Return the reference implementation's output from `first_position` on, for the input of a whole sequence."""
        states, is_kv_int16 = states.copy(), self.manifest.contract.is_kv_int16
        run = ReferenceRun(
            self.manifest.architecture, is_kv_int16, matmul, router or Router(), observer or RunObserver()
        )
        last_index = self.manifest.blocks[self.block_index].stop_layer - 1
        for weights in self._iterate_layers():
            run_unchecked(apply_layer, run, weights, states, first_position if weights.layer_index == last_index else 0)
            if isinstance(matmul, NoisyMatmul):
                matmul.release_matrices()
        return states[first_position:]

    def get_head(self) -> Head:
        if self._head is None:
            raise ValueError(f"block_index={self.block_index} is not the last block, so it has no output head")
        return self._head

    def embed_input(self, payload: bytes) -> Array:
        """Return the states that enter the block's first layer."""
        rows = self.layout.read_input(payload)
        if not self.layout.is_first:
            return rows
        if self._embedding is None:
            states = self.get_head().matrix.read_rows(rows)
        else:
            states = widen_values(self._embedding.take(rows, 0))
        return states * self.layout.hidden_size**0.5 if self._has_scaled_embedding else states

    def _load_layers(self, loader: WeightLoader, thread_count: int) -> None:
        self._layers = [loader.load_layer(index) for index in self.manifest.blocks[self.block_index].layers]
        self._executor = Executor(self.manifest, self.layout, self._layers, thread_count)

    def _iterate_layers(self) -> Iterator[LayerWeights]:
        return iter(self._layers)

    def _run_jobs(self, jobs: Sequence[JobInput]) -> list[tuple[Array, bytes | bytearray]]:
        """Return the states of each job's output rows, and its choices of experts."""
        layout, choices = self.layout, []

        def create_extension(job: JobInput) -> _Extension:
            cache = self.create_cache(layout.count_positions(job.payload))
            choices.append(cache.expert_choices)
            return (cache, cache.capacity, layout.count_output_rows(job)), job.payload

        outputs = self._extend_sequences(map(create_extension, jobs), len(jobs))
        return list(zip((self._view_states(output).copy() for output in outputs), choices, strict=True))

    def _count_step_rows(self, step: BlockStep) -> int:
        row_count, remainder = divmod(len(step.payload), self.layout.input_row_size_bytes)
        free_count = step.cache.capacity - step.cache.token_count
        if remainder or not 0 < row_count <= free_count:
            raise InvalidInputError(
                f"a payload of {len(step.payload)} bytes is not 1 to {free_count} rows "
                f"of {self.layout.input_row_size_bytes} bytes"
            )
        return row_count

    def _view_states(self, content: bytes) -> Array:
        return np.frombuffer(content, VALUE_DTYPE).reshape(-1, self.layout.hidden_size)

    def _run_pass(self, payload: bytes, segments: Sequence[Segment], is_encoded: bool) -> memoryview:
        """Return the states of the output rows, as on the wire if `is_encoded` and otherwise as float32."""
        memory = self._executor.run_pass(
            payload if self._is_input_direct else self.embed_input(payload).tobytes(),
            segments,
            self.layout.read_input_choices(payload) if self.layout.routing_size_bytes else None,
        )
        offset, size_bytes = 0, self.layout.hidden_size * VALUE_SIZE_BYTES
        if is_encoded:
            offset, size_bytes = self._executor.encoded_offset, self.layout.output_state_size_bytes
        return memory[offset : offset + sum(map(_get_output_count, segments)) * size_bytes]

    def _run_segments(self, payload: bytes, segments: Sequence[Segment], is_encoded: bool) -> list[bytes]:
        """Like `_run_pass`, by segment."""
        rows, offset = self._run_pass(payload, segments, is_encoded), 0
        size_bytes = len(rows) // (sum(map(_get_output_count, segments)) or 1)
        return [rows[offset : (offset := offset + count * size_bytes)].tobytes() for _, _, count in segments]

    def _extend_sequences(
        self, extensions: Iterable[_Extension], sequence_count: int, is_encoded: bool = False
    ) -> list[bytes]:
        """Like `_run_segments`, for any number of rows."""
        parts: list[list[bytes]] = [[] for _ in range(sequence_count)]
        for indices, payload, segments in self._plan_passes(extensions):
            for index, output in zip(indices, self._run_segments(payload, segments, is_encoded), strict=True):
                parts[index].append(output)
        return [b"".join(sequence_parts) for sequence_parts in parts]

    def _plan_passes(self, extensions: Iterable[_Extension]) -> Iterator[tuple[list[int], bytes, list[Segment]]]:
        """Yield (extension indices, payload, segments). Short extensions share a pass, and a long one spans several."""
        row_size_bytes = self.layout.input_row_size_bytes
        indices: list[int] = []
        payloads: list[bytes] = []
        segments: list[Segment] = []
        pass_row_count = 0
        for index, ((cache, row_count, output_count), payload) in enumerate(extensions):
            first_output_row = row_count - output_count
            for start in range(0, row_count, MAX_PASS_ROW_COUNT):
                stop = min(start + MAX_PASS_ROW_COUNT, row_count)
                if pass_row_count + stop - start > MAX_PASS_ROW_COUNT:
                    yield indices, b"".join(payloads), segments
                    indices, payloads, segments, pass_row_count = [], [], [], 0
                indices.append(index)
                payloads.append(payload[start * row_size_bytes : stop * row_size_bytes])
                segments.append((cache, stop - start, max(stop - max(start, first_output_row), 0)))
                pass_row_count += stop - start
        if segments:
            yield indices, b"".join(payloads), segments
