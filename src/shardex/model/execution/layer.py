"""The reference implementation of a decoder layer, in plain NumPy. Only its results can convict.

The precision follows the dtype of the states, and the judge's noise comes from the run's `matmul`.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from shardex.manifest.schema import Architecture, Experts, Recurrence
from shardex.model.arrays import Array, Matmul
from shardex.model.execution.attention import attend
from shardex.model.execution.drift import NoisyMatmul
from shardex.model.execution.kv_rounding import FlipNoise, round_heads
from shardex.model.execution.matrix import Matrix
from shardex.model.execution.recurrence import DeltaNet, compute_sigmoid
from shardex.model.execution.rope import get_rotation_table
from shardex.model.execution.weights import LayerWeights, MlpWeights
from shardex.model.expert_routing import Router
from shardex.model.families import FAMILIES
from shardex.model.kernels.program import MIN_SIGMOID_SUM, SWIGLU_ALPHA, SWIGLU_LIMIT

MAX_TILE_ROW_COUNT = 512  # Bounds the temporary arrays.


class RunObserver:
    """Receives what a run's nonlinear functions see. This base class ignores it."""

    def observe_norm(self, rows: Array, gains: Array, positions: slice) -> None:
        """`rows` is the result of a norm, with `positions` on its second last axis."""

    def observe_attention(self, queries: Array, keys: Array, window_length: int, sinks: Array | None) -> None:
        """The arguments are those of `attend`, and must not be changed."""


class ReferenceRun(NamedTuple):
    """What all layers of one run over one sequence share."""

    architecture: Architecture
    is_kv_int16: bool
    matmul: Matmul
    router: Router
    observer: RunObserver = RunObserver()

    def normalize_rows(self, rows: Array, gains: Array, positions: slice) -> Array:
        mean_squares = np.vecdot(rows, rows) / len(gains)
        normalized: Array = rows / np.sqrt(mean_squares + self.architecture.rms_norm_epsilon)[..., None] * gains
        self.observer.observe_norm(normalized, gains, positions)
        return normalized


def apply_layer(run: ReferenceRun, weights: LayerWeights, states: Array, first_position: int = 0) -> None:
    """Replace the states of one whole sequence with the layer's output, at least from `first_position` on."""
    architecture, matmul = run.architecture, run.matmul
    recurrence = architecture.get_recurrence(weights.layer_index)
    attention = _Recurrence(run, weights, states, recurrence) if recurrence else _Attention(run, weights, states)
    first_position = 0 if architecture.experts else min(first_position, len(states))  # A router sees all positions.

    def add_update(tile: slice, update: Array, gains_index: int) -> None:
        gains = weights.output_gains
        states[tile] += run.normalize_rows(update, gains[gains_index], tile) if gains else update

    for tile in _iterate_tiles(0, first_position):
        attention.append_rows(run.normalize_rows(states[tile], weights.attention_gains, tile), tile)
    for tile in _iterate_tiles(first_position, len(states)):
        normalized = run.normalize_rows(states[tile], weights.attention_gains, tile)
        attention.append_rows(normalized, tile)
        context = attention.compute_context(normalized, tile)
        if weights.output_gate:
            gates = weights.output_gate.multiply_rows(normalized, matmul)
            context *= gates * compute_sigmoid(gates) if recurrence else compute_sigmoid(gates)
        add_update(tile, weights.output.multiply_rows(context, matmul), 0)
    if weights.router and (experts := architecture.experts):
        normalized = run.normalize_rows(states, weights.mlp_gains, slice(None))
        choices, shares = _route_rows(run, weights.router, weights.score_offsets, experts, normalized)
        update = np.zeros_like(states)
        for index in np.unique(choices).tolist():
            routed_rows, mlp = np.flatnonzero((choices == index).any(1)), weights.experts[index]
            for rows in (routed_rows[tile] for tile in _iterate_tiles(0, len(routed_rows))):
                update[rows] += shares[rows, index, None] * _compute_mlp(architecture, mlp, normalized[rows], matmul)
        if weights.mlp:
            for tile in _iterate_tiles(0, len(states)):
                shared = _compute_mlp(architecture, weights.mlp, normalized[tile], matmul)
                if weights.mlp_gate:
                    shared *= compute_sigmoid(weights.mlp_gate.multiply_rows(normalized[tile], matmul))
                update[tile] += shared
        add_update(slice(None), update, 1)
    elif weights.mlp:
        if architecture.experts:
            run.router.skip_layer(len(states), architecture.experts)
        for tile in _iterate_tiles(first_position, len(states)):
            normalized = run.normalize_rows(states[tile], weights.mlp_gains, tile)
            add_update(tile, _compute_mlp(architecture, weights.mlp, normalized, matmul), 1)


def _route_rows(
    run: ReferenceRun, router: Matrix, score_offsets: Array | None, experts: Experts, rows: Array
) -> tuple[Array, Array]:
    """Return each row's experts, and the weight that each expert has if it is among them."""
    logits = router.multiply_rows(rows, run.matmul)
    if score_offsets is None:
        choices, shares = run.router.route_layer(logits, experts), np.exp(logits - logits.max(1, keepdims=True))
        shares /= (np.take_along_axis(shares, choices, 1) if experts.is_normalized else shares).sum(1, keepdims=True)
    else:
        shares = compute_sigmoid(logits)
        choices = run.router.route_layer(shares + score_offsets, experts)
        if experts.is_normalized:
            shares /= np.take_along_axis(shares, choices, 1).sum(1, keepdims=True) + MIN_SIGMOID_SUM
    return choices, shares


def _iterate_tiles(start: int, stop: int) -> Iterator[slice]:
    return (slice(index, min(index + MAX_TILE_ROW_COUNT, stop)) for index in range(start, stop, MAX_TILE_ROW_COUNT))


def _compute_mlp(architecture: Architecture, weights: MlpWeights, rows: Array, matmul: Matmul) -> Array:
    gate, up = weights.gate.multiply_rows(rows, matmul), weights.up.multiply_rows(rows, matmul)
    exponent = gate
    if (activation := FAMILIES[architecture.family].activation) == "gelu_pytorch_tanh":  # 1 + tanh(x) = 2 sigmoid(2 x).
        exponent = 2 * math.sqrt(2 / math.pi) * (gate + 0.044715 * gate * gate * gate)
    elif activation == "clamped_swiglu":
        gate, up = np.minimum(gate, SWIGLU_LIMIT), up.clip(-SWIGLU_LIMIT, SWIGLU_LIMIT) + 1
        exponent = SWIGLU_ALPHA * gate
    # An overflow to infinity gives the correct quotient, 0.
    return weights.down.multiply_rows(gate / (1 + np.exp(-exponent)) * up, matmul)


class _Recurrence:
    """One layer's gated delta-net over one sequence, with the methods of `_Attention`."""

    def __init__(self, run: ReferenceRun, weights: LayerWeights, states: Array, recurrence: Recurrence) -> None:
        assert weights.recurrence
        self._run, self._matrices = run, (weights.query, weights.key, weights.value)
        self._gains = weights.recurrence.result_gains
        self._net = DeltaNet(recurrence, weights.recurrence, run.matmul, run.observer.observe_norm, states.dtype)

    def append_rows(self, rows: Array, positions: slice) -> None:
        projections = np.hstack([matrix.multiply_rows(rows, self._run.matmul) for matrix in self._matrices])
        self._results = self._net.advance_state(rows, projections, positions)

    def compute_context(self, rows: Array, positions: slice) -> Array:
        """`rows` must be those that were appended last."""
        heads = self._run.normalize_rows(self._results, self._gains, positions)
        return heads.transpose(2, 0, 1, 3).reshape(len(rows), -1)


class _Attention:
    """One layer's attention over one sequence. Heads have the axes (KV head, query head, position, channel)."""

    def __init__(self, run: ReferenceRun, weights: LayerWeights, states: Array) -> None:
        self._run, self._weights, architecture = run, weights, run.architecture
        kv_head_count, position_count, head_size = architecture.kv_head_count, len(states), architecture.head_size
        self._keys, self._values = np.empty((2, kv_head_count, 1, position_count, head_size), states.dtype)
        window = architecture.get_window(weights.layer_index)
        self._window_length = window.length if window else 0
        self._rotations = get_rotation_table(architecture, states.dtype, window).get_rotations(position_count)
        self._sinks = (
            None if weights.sinks is None else weights.sinks.astype(states.dtype).reshape(kv_head_count, -1, 1, 1)
        )
        self._flips = None
        if run.is_kv_int16 and isinstance(run.matmul, NoisyMatmul):
            self._flips = FlipNoise(run.matmul.drift, kv_head_count, position_count, head_size)

    def append_rows(self, rows: Array, positions: slice) -> None:
        """Store the keys and values of the normalized `rows`."""
        keys, values = self._keys[:, :, positions], self._values[:, :, positions]
        keys[:] = self._rotate_heads(self._project_rows(rows, 1, positions), positions)
        values[:] = self._project_rows(rows, 2, positions)
        if self._run.is_kv_int16:
            key_steps, value_steps = round_heads(keys), round_heads(values)
            if self._flips:
                self._flips.perturb_heads(keys, values, key_steps, value_steps, positions)

    def compute_context(self, rows: Array, positions: slice) -> Array:
        """The positions up to the last of the normalized `rows` must have been appended."""
        queries = self._rotate_heads(self._project_rows(rows, 0, positions), positions)
        queries *= self._run.architecture.head_size**-0.5
        keys, values = self._keys[:, :, : positions.stop].mT, self._values[:, :, : positions.stop]
        self._run.observer.observe_attention(queries, keys, self._window_length, self._sinks)
        context = np.empty((len(rows), self._weights.output.input_size), rows.dtype)
        operands = queries, keys, values, self._split_heads(context)
        attend(*operands, self._run.matmul, self._window_length, self._flips, self._sinks)
        return context

    def _project_rows(self, rows: Array, index: int, positions: slice) -> Array:
        """Return the heads of the queries, the keys or the values, for an `index` of 0, 1 or 2."""
        weights = self._weights
        product = (weights.query, weights.key, weights.value)[index].multiply_rows(rows, self._run.matmul)
        heads = self._split_heads(product)
        if index < len(weights.head_gains):
            return self._run.normalize_rows(heads, weights.head_gains[index], positions)
        return heads

    def _split_heads(self, rows: Array) -> Array:
        shape = len(rows), self._run.architecture.kv_head_count, -1, self._run.architecture.head_size
        return rows.reshape(shape).transpose(1, 2, 0, 3)

    def _rotate_heads(self, heads: Array, positions: slice) -> Array:
        size, (cosines, sines) = self._run.architecture.rotary_size, self._rotations[positions].swapaxes(0, 1)
        real, imaginary, rest = heads[..., : size // 2], heads[..., size // 2 : size], heads[..., size:]
        return np.concatenate([real * cosines - imaginary * sines, imaginary * cosines + real * sines, rest], -1)
