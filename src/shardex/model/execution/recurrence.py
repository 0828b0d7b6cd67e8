"""The reference implementation of a gated delta-net, which replaces attention in a recurrent layer.

The projected queries, keys and values pass through a causal convolution and SiLU. Keys then get the length 1, and
queries the length `key_size ** -0.5`. Each value head has a matrix as its state, and each position does this:

    state *= exp(-decay_rate * softplus(step + step_bias))
    update = sigmoid(strength) * (value - key @ state)
    state += outer(key, update)
    result = query @ state

The state is written out only once per chunk of positions, which turns most of the work into matrix products.
"""

from collections.abc import Callable

import numpy as np

from shardex.manifest.schema import Recurrence
from shardex.model.arrays import REFERENCE_DTYPE, Array, Matmul
from shardex.model.execution.drift import NoisyMatmul
from shardex.model.execution.weights import RecurrentWeights
from shardex.model.kernels.program import KEY_NORM_EPSILON, RECURRENT_CHUNK_LENGTH

_MIN_LOG_DECAY = -60.0  # Nothing survives this, and a sum with far smaller terms would lose the others.


def compute_sigmoid(values: Array) -> Array:
    """An overflow to infinity gives the correct quotient, 0."""
    sigmoids: Array = 1 / (1 + np.exp(-values))
    return sigmoids


class DeltaNet:
    """One layer over one sequence. Heads have the axes (key head, value head of the group, position, channel)."""

    def __init__(
        self,
        recurrence: Recurrence,
        weights: RecurrentWeights,
        matmul: Matmul,
        observe_norm: Callable[[Array, Array, slice], None],
        dtype: np.dtype[np.generic],
    ) -> None:
        self._recurrence, self._weights, self._matmul, self._observe_norm = recurrence, weights, matmul, observe_norm
        self._history = np.zeros((recurrence.convolution_length - 1, recurrence.channel_count), dtype)
        head_shape = recurrence.key_head_count, recurrence.value_head_count // recurrence.key_head_count
        self._state = np.zeros((*head_shape, recurrence.key_size, recurrence.value_size), dtype)
        # On rows that repeat, a machine rounds a decay or a sum alike at every position. Those errors add up for as
        # long as a head remembers, so each noisy run has some that are equal in all chunks.
        self._state_factors: Array | None = None
        if isinstance(matmul, NoisyMatmul):
            draw = matmul.drift.draw_noise_factors
            self._state_factors = draw(self._state.shape) * draw((*head_shape, 1, 1))

    def advance_state(self, rows: Array, projections: Array, positions: slice) -> Array:
        """Return the results of the next normalized `rows`, given their projected queries, keys and values."""
        recurrence, weights = self._recurrence, self._weights
        inputs = np.concatenate([self._history, projections])
        self._history = inputs[len(rows) :].copy()
        mixed = np.zeros_like(projections)
        for index, tap in enumerate(weights.taps):
            mixed += tap * inputs[index : index + len(rows)]
        key_width = recurrence.key_head_count * recurrence.key_size
        queries, keys, values = np.split(mixed * compute_sigmoid(mixed), [key_width, 2 * key_width], 1)
        queries, keys = (self._normalize_heads(each, positions) for each in (queries, keys))
        queries *= recurrence.key_size**-0.5
        steps = weights.step.multiply_rows(rows, self._matmul).astype(REFERENCE_DTYPE) + weights.step_biases
        log_decays = np.maximum(-weights.decay_rates * np.logaddexp(0, steps), _MIN_LOG_DECAY)
        strengths = compute_sigmoid(weights.strength.multiply_rows(rows, self._matmul))
        values = self._split_heads(values, recurrence.value_size)
        operands = queries, keys, values, self._split_heads(strengths, 1), self._split_heads(log_decays, 1)
        starts = range(0, len(rows), RECURRENT_CHUNK_LENGTH)
        chunks = ([each[:, :, start : start + RECURRENT_CHUNK_LENGTH] for each in operands] for start in starts)
        return np.concatenate([self._run_chunk(*chunk) for chunk in chunks], 2)

    def _split_heads(self, rows: Array, size: int) -> Array:
        return rows.reshape(len(rows), self._recurrence.key_head_count, -1, size).transpose(1, 2, 0, 3)

    def _normalize_heads(self, rows: Array, positions: slice) -> Array:
        heads = self._split_heads(rows, size := self._recurrence.key_size)
        normalized: Array = heads / np.sqrt(np.vecdot(heads, heads) + KEY_NORM_EPSILON)[..., None]
        self._observe_norm(normalized, np.full(size, size**-0.5), positions)
        return normalized

    def _run_chunk(self, queries: Array, keys: Array, values: Array, strengths: Array, log_decays: Array) -> Array:
        matmul, length, totals = self._matmul, keys.shape[2], log_decays.cumsum(2)
        # How far the chunk's first state, and each of its updates, has decayed at each position.
        state_decays = np.exp(totals).astype(keys.dtype)
        update_decays = np.exp(np.where(np.tri(length, dtype=bool), totals - totals.mT, -np.inf)).astype(keys.dtype)
        updates = values - state_decays * matmul(keys, self._state)
        factors = update_decays * matmul(keys, keys.mT)
        for row in range(length):
            updates[:, :, row, None] -= factors[:, :, row, None, :row] @ updates[:, :, :row]
            updates[:, :, row] *= strengths[:, :, row]
        results: Array = state_decays * matmul(queries, self._state)
        results += matmul(update_decays * matmul(queries, keys.mT), updates)
        self._state *= state_decays[:, :, -1:]
        self._state += matmul(keys.mT * update_decays[:, :, -1:], updates)
        if self._state_factors is not None:
            self._state *= self._state_factors
        return results
