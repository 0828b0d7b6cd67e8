"""Copies checkpoint tensors into private matrices, without changing their values or their number format."""

import itertools
import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture, Recurrence
from shardex.model.arrays import REFERENCE_DTYPE, VALUE_DTYPE, Array, allocate_huge_pages
from shardex.model.execution.drift import Drift
from shardex.model.execution.matrix import Matrix, iterate_row_slices
from shardex.model.families import FAMILIES
from shardex.model.kernels.program import PANEL_WIDTH, pad_to_panels
from shardex.model.layout import (
    EMBEDDING_NAME,
    MXFP4_SUFFIXES,
    SHARED_GATE_NAME,
    get_expert_names,
    get_mlp_names,
    get_tensor_shapes,
)
from shardex.model.quantization import get_value_shape, join_mxfp4_groups
from shardex.tasks import apply_in_threads

MAX_LOADING_THREAD_COUNT = 8  # Each has one slice in memory twice.
_MIN_SLICES_PER_THREAD = 2
_MAX_LOG_DECAY_RATE = 88.0  # Its exponential is finite in float32.


class MlpWeights(NamedTuple):
    gate: Matrix
    up: Matrix
    down: Matrix


class RecurrentWeights(NamedTuple):
    """What a gated delta-net has beside the matrices of attention; see `recurrence.py`."""

    strength: Matrix
    step: Matrix
    taps: Array  # The convolution's weights, as (position, channel).
    decay_rates: Array  # By value head, as are the next.
    step_biases: Array
    result_gains: Array


class _MixerWeights(NamedTuple):
    query: Matrix
    key: Matrix
    value: Matrix
    output: Matrix
    output_gate: Matrix | None = None
    recurrence: RecurrentWeights | None = None


class LayerWeights(NamedTuple):
    layer_index: int
    attention_gains: Array
    mlp_gains: Array
    query: Matrix
    key: Matrix
    value: Matrix
    output: Matrix
    output_gate: Matrix | None  # Its activations scale the input of `output`.
    recurrence: RecurrentWeights | None  # If set, it replaces attention.
    mlp: MlpWeights | None  # Beside a router, the shared one.
    mlp_gate: Matrix | None  # The sigmoid of its only column scales the MLP.
    experts: tuple[MlpWeights, ...]
    router: Matrix | None
    score_offsets: Array | None  # Of a sigmoid router.
    sinks: Array | None  # By head.
    head_gains: tuple[Array, ...]  # Of queries and of keys. These two are empty in a family without them.
    output_gains: tuple[Array, ...]  # Of attention and of the MLP.


def _copy_vector(values: Array, offset: float = 0.0) -> Array:
    """Return float32 values. The memory after them is padded, because kernels load whole vectors."""
    return np.pad(values.astype(VALUE_DTYPE) + offset, (0, PANEL_WIDTH))[:-PANEL_WIDTH]


class WeightLoader:
    """Reads tensors by their Hugging Face names and checks their shapes. Each tensor may be loaded once.

    A non-zero `drift` scales each column of each matrix's products by `1 + drift` or `1 - drift`, at random.
    `on_copied` is called with each part of a tensor that will not be read again.
    """

    def __init__(
        self,
        architecture: Architecture,
        layers: range,
        tensors: Mapping[str, Array],
        drift: float,
        on_copied: Callable[[Array], None],
        thread_count: int,
    ) -> None:
        self._thread_count = thread_count
        self._shapes = get_tensor_shapes(architecture, layers)
        self._architecture = architecture
        self._family = FAMILIES[architecture.family]
        self._tensors = tensors
        self._drift = Drift(drift, os.urandom(32))
        self._on_copied = on_copied
        # One arena of huge pages for all matrices. A fused tensor becomes up to four, each padded by less than a panel.
        names = [name for name in self._shapes if name in tensors]  # Loading any other raises an error.
        matrices = [self._get_tensor(name) for name in names if len(self._shapes[name]) == 2]
        stacks = [self._get_tensor(name) for name in names if name.endswith(MXFP4_SUFFIXES)]
        self._arena = allocate_huge_pages(
            sum(tensor.nbytes + 4 * PANEL_WIDTH * tensor[:1].nbytes for tensor in matrices)
            + sum(tensor.nbytes + 2 * PANEL_WIDTH * tensor[:, :1].nbytes for tensor in stacks)
        )

    def load_embedding(self) -> Array:
        tensor = self._get_tensor(EMBEDDING_NAME)
        embedding = np.empty(tensor.shape, tensor.dtype)
        for rows in iterate_row_slices(*tensor.shape):
            embedding[rows] = tensor[rows]
            self._on_copied(tensor[rows])
        return embedding

    def load_layer(self, layer_index: int) -> LayerWeights:
        architecture, family, prefix = self._architecture, self._family, f"model.layers.{layer_index}"
        head_size, expert_names = architecture.head_size, family.expert_names

        def load_norms(*names: str) -> tuple[Array, ...]:
            return tuple(self.load_gains(f"{prefix}.{name}.weight") for name in names)

        def load_matrices(names: Sequence[str], row_counts: Sequence[int]) -> list[Matrix]:
            """Load one matrix per row count, from as many tensors or from one fused tensor."""
            if len(names) == len(row_counts):
                return [self.load_matrix(f"{prefix}.{name}.weight") for name in names]
            return self._split_matrix(f"{prefix}.{names[0]}.weight", 1, row_counts)

        def load_mlp(names: Sequence[str], size: int) -> MlpWeights:
            gate, up = load_matrices(names[:-1], [size] * 2)
            return MlpWeights(gate, up, self.load_matrix(f"{prefix}.{names[-1]}.weight"))

        if recurrence := architecture.get_recurrence(layer_index):
            mixer = self._load_delta_net(f"{prefix}.linear_attn", recurrence)
        elif architecture.recurrence:
            name = f"{prefix}.self_attn.q_proj.weight"
            query, gate = self._split_matrix(name, architecture.head_count, [head_size] * 2)
            key, value, output = (self.load_matrix(f"{prefix}.self_attn.{name}_proj.weight") for name in "kvo")
            mixer = _MixerWeights(query, key, value, output, gate)
        else:
            query, key, value = load_matrices(
                [f"self_attn.{name}_proj" for name in (["qkv"] if family.has_fused_projections else "qkv")],
                [head_size * architecture.head_count, *[head_size * architecture.kv_head_count] * 2],
            )
            mixer = _MixerWeights(query, key, value, self.load_matrix(f"{prefix}.self_attn.o_proj.weight"))
        is_routed = architecture.is_routed(layer_index)
        mlp_size = architecture.get_mlp_size(is_routed)
        mlp = load_mlp(get_mlp_names(architecture, is_routed), mlp_size) if mlp_size else None
        experts: tuple[MlpWeights, ...] = ()
        router = score_offsets = None
        if is_routed and expert_names:
            router_name = f"{prefix}.{expert_names.module}.{expert_names.router}"
            router = self.load_matrix(f"{router_name}.weight")
            score_offsets = self._load_optional_vector(f"{router_name}.e_score_correction_bias")
            if family.has_mxfp4_experts:
                inputs = self._load_mxfp4_stack(f"{prefix}.mlp.experts.gate_up_proj", 2)
                outputs = self._load_mxfp4_stack(f"{prefix}.mlp.experts.down_proj", 1)
                experts = tuple(MlpWeights(*pair, *down) for pair, down in zip(inputs, outputs, strict=True))
            else:
                names = (get_expert_names(architecture, index) for index in range(router.output_size))
                experts = tuple(load_mlp(each, architecture.intermediate_size) for each in names)
        has_head_norms, gate_name = family.has_head_norms and not recurrence, f"{prefix}.{SHARED_GATE_NAME}"
        head_gains = load_norms("self_attn.q_norm", "self_attn.k_norm") if has_head_norms else ()
        if head_gains and architecture.attention_scale:
            head_gains[0][:] *= architecture.attention_scale * head_size**0.5
        mlp_norm_name, output_norm_names = "post_attention_layernorm", []
        if family.has_output_norms:
            mlp_norm_name, output_norm_names = (
                "pre_feedforward_layernorm",
                [mlp_norm_name, "post_feedforward_layernorm"],
            )
        attention_gains, mlp_gains = load_norms("input_layernorm", mlp_norm_name)
        return LayerWeights(
            layer_index,
            attention_gains,
            mlp_gains,
            *mixer,
            mlp=mlp,
            mlp_gate=self.load_matrix(gate_name) if gate_name in self._shapes else None,
            experts=experts,
            router=router,
            score_offsets=score_offsets,
            sinks=self._load_optional_vector(f"{prefix}.self_attn.sinks"),
            head_gains=head_gains,
            output_gains=load_norms(*output_norm_names),
        )

    def load_gains(self, name: str) -> Array:
        return _copy_vector(self._get_tensor(name), self._family.gain_offset)

    def load_matrix(self, name: str) -> Matrix:
        """Load the matrix `name`, with its biases if the architecture has any."""
        matrix = self._copy_matrix(self._get_tensor(name))
        matrix.biases = self._load_optional_vector(name.removesuffix("weight") + "bias")
        return matrix

    def _load_delta_net(self, prefix: str, recurrence: Recurrence) -> _MixerWeights:
        group_count, value_width = recurrence.key_head_count, recurrence.value_width
        widths = [group_count * recurrence.key_size] * 2 + [value_width]
        if self._family.recurrent_projections == "fused":
            row_counts = [width // group_count for width in (*widths, value_width)]
            query, key, value, gate = self._split_matrix(f"{prefix}.in_proj_qkvz.weight", group_count, row_counts)
            row_counts = [recurrence.value_head_count // group_count] * 2
            strength, step = self._split_matrix(f"{prefix}.in_proj_ba.weight", group_count, row_counts)
        else:
            query, key, value = self._split_matrix(f"{prefix}.in_proj_qkv.weight", 1, widths)
            gate, strength, step = (self.load_matrix(f"{prefix}.in_proj_{name}.weight") for name in "zba")
        taps, log_rates, biases, gains = (
            self._get_tensor(f"{prefix}.{name}") for name in ("conv1d.weight", "A_log", "dt_bias", "norm.weight")
        )
        taps = _copy_vector(taps[:, 0].T.ravel()).reshape(recurrence.convolution_length, -1)
        rates = np.exp(np.minimum(log_rates.astype(REFERENCE_DTYPE), _MAX_LOG_DECAY_RATE))
        weights = RecurrentWeights(strength, step, taps, *map(_copy_vector, (rates, biases, gains)))
        return _MixerWeights(query, key, value, self.load_matrix(f"{prefix}.out_proj.weight"), gate, weights)

    def _split_matrix(self, name: str, group_count: int, row_counts: Sequence[int]) -> list[Matrix]:
        """Load one matrix per row count. Each of the tensor's `group_count` groups holds that many of its rows."""
        tensor = self._get_tensor(name)
        groups = tensor.reshape(group_count, -1, tensor.shape[1])
        matrices = [
            self._copy_matrix(groups[:, start:stop].reshape(-1, tensor.shape[1]), is_source=group_count == 1)
            for start, stop in itertools.pairwise(itertools.accumulate(row_counts, initial=0))
        ]
        if group_count > 1:
            self._on_copied(tensor)
        return matrices

    def _load_optional_vector(self, name: str) -> Array | None:
        return _copy_vector(self._get_tensor(name)) if name in self._shapes else None

    def _load_mxfp4_stack(self, name: str, matrix_count: int) -> Iterator[list[Matrix]]:
        """Yield each expert's `matrix_count` matrices, whose rows alternate."""
        stacks = (self._get_tensor(f"{name}_{part}") for part in ("blocks", "scales", "bias"))
        for blocks, scales, biases in zip(*stacks, strict=True):
            matrices = []
            for index in range(matrix_count):
                groups = join_mxfp4_groups(blocks[index::matrix_count], scales[index::matrix_count])
                matrices.append(self._copy_matrix(groups, is_source=False))
                matrices[-1].biases = _copy_vector(biases[index::matrix_count])
            self._on_copied(blocks)
            self._on_copied(scales)
            yield matrices

    def _allocate_bytes(self, size_bytes: int) -> Array:
        part, self._arena = self._arena[:size_bytes], self._arena[size_bytes:]
        return part

    def _copy_matrix(self, tensor: Array, is_source: bool = True) -> Matrix:
        output_size, input_size = get_value_shape(tensor)
        matrix = Matrix(output_size, input_size, tensor.dtype, self._allocate_bytes)
        matrix.thread_count = self._thread_count

        def copy_rows(rows: slice) -> None:
            matrix.write_rows(rows.start, tensor[rows])
            if is_source:
                self._on_copied(tensor[rows])

        row_slices = list(iterate_row_slices(output_size, input_size))
        thread_count = min(self._thread_count, MAX_LOADING_THREAD_COUNT, len(row_slices) // _MIN_SLICES_PER_THREAD)
        apply_in_threads(copy_rows, row_slices, thread_count)
        if self._drift.relative_error:
            matrix.drift_factors = self._drift.draw_factors((pad_to_panels(output_size),))
        return matrix

    def _get_tensor(self, name: str) -> Array:
        tensor = self._tensors.get(name)
        if tensor is None:
            raise InvalidInputError(f"tensor {name} is missing")
        if (shape := get_value_shape(tensor)) != self._shapes[name]:
            raise InvalidInputError(f"tensor {name} has shape={shape}; expected {self._shapes[name]}")
        return tensor
