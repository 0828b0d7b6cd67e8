"""Copies checkpoint tensors into private matrices, without changing their values or their number format."""

import itertools
import os
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture
from shardex.model.arrays import VALUE_DTYPE, Array, allocate_huge_pages
from shardex.model.execution.drift import Drift
from shardex.model.execution.matrix import Matrix, iterate_row_slices
from shardex.model.families import FAMILIES
from shardex.model.kernels.program import PANEL_WIDTH, pad_to_panels
from shardex.model.layout import EMBEDDING_NAME, get_tensor_shapes, list_mlp_names
from shardex.model.quantization import get_value_shape
from shardex.tasks import apply_in_threads

MAX_LOADING_THREAD_COUNT = 8  # Each has one slice in memory twice.
_MIN_SLICES_PER_THREAD = 2


class MlpWeights(NamedTuple):
    gate: Matrix
    up: Matrix
    down: Matrix


class LayerWeights(NamedTuple):
    layer_index: int
    attention_gains: Array
    mlp_gains: Array
    query: Matrix
    key: Matrix
    value: Matrix
    output: Matrix
    mlps: tuple[MlpWeights, ...]  # One per expert, if there is a router.
    router: Matrix | None
    qkv_biases: tuple[Array, ...]  # These three are empty in a family without them.
    head_gains: tuple[Array, ...]  # Of queries and of keys.
    output_gains: tuple[Array, ...]  # Of attention and of the MLP.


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
        # One arena of huge pages for all matrices. A fused tensor becomes three, each padded by less than a panel.
        matrices = [self._get_tensor(name) for name, shape in self._shapes.items() if len(shape) == 2]
        self._arena = allocate_huge_pages(
            sum(tensor.nbytes + 3 * PANEL_WIDTH * tensor[:1].nbytes for tensor in matrices)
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
            tensor = self._get_tensor(f"{prefix}.{names[0]}.weight")
            bounds = itertools.pairwise(itertools.accumulate(row_counts, initial=0))
            return [self._copy_matrix(tensor[start:stop]) for start, stop in bounds]

        query, key, value = load_matrices(
            [f"self_attn.{name}_proj" for name in (["qkv"] if family.has_fused_projections else "qkv")],
            [head_size * architecture.head_count, *[head_size * architecture.kv_head_count] * 2],
        )
        mlps = []
        for *input_names, down_name in list_mlp_names(architecture):
            gate, up = load_matrices(input_names, [architecture.intermediate_size] * 2)
            mlps.append(MlpWeights(gate, up, self.load_matrix(f"{prefix}.{down_name}.weight")))
        head_gains = load_norms("self_attn.q_norm", "self_attn.k_norm") if family.has_head_norms else ()
        if head_gains and architecture.attention_scale:
            head_gains[0][:] *= architecture.attention_scale * head_size**0.5
        mlp_norm_name, output_norm_names = "post_attention_layernorm", []
        if family.has_output_norms:
            mlp_norm_name, output_norm_names = (
                "pre_feedforward_layernorm",
                [mlp_norm_name, "post_feedforward_layernorm"],
            )
        bias_names = [f"{prefix}.self_attn.{name}_proj.bias" for name in "qkv" if family.has_qkv_biases]
        attention_gains, mlp_gains = load_norms("input_layernorm", mlp_norm_name)
        return LayerWeights(
            layer_index,
            attention_gains,
            mlp_gains,
            query,
            key,
            value,
            output=self.load_matrix(f"{prefix}.self_attn.o_proj.weight"),
            mlps=tuple(mlps),
            router=self.load_matrix(f"{prefix}.{expert_names.module}.gate.weight") if expert_names else None,
            qkv_biases=tuple(self._load_vector(name, 0.0) for name in bias_names),
            head_gains=head_gains,
            output_gains=load_norms(*output_norm_names),
        )

    def load_gains(self, name: str) -> Array:
        return self._load_vector(name, self._family.gain_offset)

    def load_matrix(self, name: str) -> Matrix:
        return self._copy_matrix(self._get_tensor(name))

    def _load_vector(self, name: str, offset: float) -> Array:
        """Return float32 values. The memory after them is padded, because kernels load whole vectors."""
        return np.pad(self._get_tensor(name).astype(VALUE_DTYPE) + offset, (0, PANEL_WIDTH))[:-PANEL_WIDTH]

    def _allocate_bytes(self, size_bytes: int) -> Array:
        part, self._arena = self._arena[:size_bytes], self._arena[size_bytes:]
        return part

    def _copy_matrix(self, tensor: Array) -> Matrix:
        output_size, input_size = get_value_shape(tensor)
        matrix = Matrix(output_size, input_size, tensor.dtype, self._allocate_bytes)
        matrix.thread_count = self._thread_count

        def copy_rows(rows: slice) -> None:
            matrix.write_rows(rows.start, tensor[rows])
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
