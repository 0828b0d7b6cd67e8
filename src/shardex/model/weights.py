"""Turns checkpoint tensors into the matrices that the layers multiply by.

Every constant factor is folded into a matrix at load time, so that a step makes few NumPy calls.
"""

import math
import os
from collections.abc import Mapping

import numpy as np

from shardex.errors import InvalidInputError
from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array
from shardex.model.drift import Drift
from shardex.model.layout import EMBEDDING_NAME, OUTPUT_HEAD_NAME, get_tensor_shapes
from shardex.model.matrix import PanelLayout


class WeightLoader:
    """Reads tensors by their Hugging Face names and checks their shapes.

    A non-zero `drift` scales each output column of each matrix by `1 + drift` or `1 - drift`, at random. That
    gives every element of every product this relative error, at no cost per step.
    """

    def __init__(
        self, architecture: Architecture, layers: range, tensors: Mapping[str, Array], drift: float, thread_count: int
    ) -> None:
        self.panel_layout = PanelLayout(architecture, thread_count)
        self._architecture = architecture
        self._shapes = get_tensor_shapes(architecture, layers)
        self._tensors = tensors
        self._drift = Drift(drift, os.urandom(32))

    def load_embedding(self) -> Array:
        return self._read(EMBEDDING_NAME)

    def load_head(self) -> tuple[Array, float]:
        """Return the output head, with the final norm folded in, and the largest L2 norm of its columns."""
        weights = self._read(EMBEDDING_NAME if self._architecture.has_tied_embeddings else OUTPUT_HEAD_NAME)
        weights *= self._read_norm("model.norm.weight")
        return self._create_panels(weights), math.sqrt(np.vecdot(weights, weights).max())

    def load_attention(self, layer_index: int) -> tuple[Array, Array]:
        """Return the fused query, key and value projection, and the output projection."""
        prefix = f"model.layers.{layer_index}"
        query, key, value, output = (self._read(f"{prefix}.self_attn.{name}_proj.weight") for name in "qkvo")
        query /= math.sqrt(self._architecture.head_size)
        fused = np.concatenate([self._interleave_halves(query), self._interleave_halves(key), value])
        fused *= self._read_norm(f"{prefix}.input_layernorm.weight")
        return self._create_panels(fused), self._create_panels(output)

    def load_mlp(self, layer_index: int) -> tuple[Array, Array]:
        """Return the fused gate and up projection, and the down projection.

        Both halves are negated: with g = -gate and u = -up, silu(gate) * up equals g * u / (1 + exp(g)).
        """
        prefix = f"model.layers.{layer_index}"
        gate, up, down = (self._read(f"{prefix}.mlp.{name}_proj.weight") for name in ("gate", "up", "down"))
        fused = np.concatenate([gate, up])
        fused *= -self._read_norm(f"{prefix}.post_attention_layernorm.weight")
        return self._create_panels(fused), self._create_panels(down)

    def _interleave_halves(self, weights: Array) -> Array:
        """Make each pair of channels that RoPE rotates together adjacent, so that it is one complex number."""
        halves = weights.reshape(-1, 2, self._architecture.head_size // 2, weights.shape[1])
        return halves.transpose(0, 2, 1, 3).reshape(weights.shape)

    def _read_norm(self, name: str) -> Array:
        """Return the gains for rows of unit L2 norm, which `normalize_rows` produces."""
        return self._read(name) * math.sqrt(self._architecture.hidden_size)

    def _read(self, name: str) -> Array:
        """Return a private float32 copy."""
        tensor = self._tensors.get(name)
        if tensor is None:
            raise InvalidInputError(f"tensor {name} is missing")
        if tensor.shape != self._shapes[name]:
            raise InvalidInputError(f"tensor {name} has shape={tensor.shape}; expected {self._shapes[name]}")
        return tensor.astype(np.float32)

    def _create_panels(self, weights: Array) -> Array:
        if self._drift.relative_error:
            weights *= self._drift.draw_factors((len(weights), 1))
        return self.panel_layout.create_panels(weights)
