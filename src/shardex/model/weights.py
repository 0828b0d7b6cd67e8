"""Copies checkpoint tensors into private matrices, without changing their values or their number format."""

import os
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture
from shardex.model.arrays import VALUE_DTYPE, Array
from shardex.model.drift import Drift
from shardex.model.kernels.program import PANEL_WIDTH, pad_to_panels
from shardex.model.layout import EMBEDDING_NAME, get_tensor_shapes
from shardex.model.matrix import Matrix, iterate_row_slices
from shardex.model.quantization import get_value_shape


class LayerWeights(NamedTuple):
    attention_gains: Array
    mlp_gains: Array
    query: Matrix
    key: Matrix
    value: Matrix
    output: Matrix
    gate: Matrix
    up: Matrix
    down: Matrix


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
    ) -> None:
        self._shapes = get_tensor_shapes(architecture, layers)
        self._tensors = tensors
        self._drift = Drift(drift, os.urandom(32))
        self._on_copied = on_copied

    def load_embedding(self) -> Array:
        tensor = self._get_tensor(EMBEDDING_NAME)
        embedding = np.empty(tensor.shape, tensor.dtype)
        for rows in iterate_row_slices(*tensor.shape):
            embedding[rows] = tensor[rows]
            self._on_copied(tensor[rows])
        return embedding

    def load_layer(self, layer_index: int) -> LayerWeights:
        prefix = f"model.layers.{layer_index}"
        names = ("self_attn.q", "self_attn.k", "self_attn.v", "self_attn.o", "mlp.gate", "mlp.up", "mlp.down")
        return LayerWeights(
            self.load_gains(f"{prefix}.input_layernorm.weight"),
            self.load_gains(f"{prefix}.post_attention_layernorm.weight"),
            *(self.load_matrix(f"{prefix}.{name}_proj.weight") for name in names),
        )

    def load_gains(self, name: str) -> Array:
        """Return a norm's float32 gains. The memory after them is padded, because kernels load whole vectors."""
        return np.pad(self._get_tensor(name).astype(VALUE_DTYPE), (0, PANEL_WIDTH))[:-PANEL_WIDTH]

    def load_matrix(self, name: str) -> Matrix:
        tensor = self._get_tensor(name)
        output_size, input_size = get_value_shape(tensor)
        matrix = Matrix(output_size, input_size, tensor.dtype)
        for rows in iterate_row_slices(output_size, input_size):
            matrix.write_rows(rows.start, tensor[rows])
            self._on_copied(tensor[rows])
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
