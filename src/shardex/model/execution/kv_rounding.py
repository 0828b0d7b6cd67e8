"""The int16 KV cache in the reference implementation, and the judge's noise for it.

A key or value near the middle between two codes rounds either way on honest machines. Such a **flip** is an error of
a whole step, and a noisy run that only rounds may never repeat it. So every noisy run has three errors. The RMS of each
is a fixed share of a step, and its signs depend on no rounding, so an input cannot make them cancel.

- Each key and value element moves independently. That covers a few flips.
- Each channel of the values moves alike at all positions. That covers flips of values that add up over positions,
  where independent errors would average out.
- Each score moves up or down, by the side of the query's context on which the position's value lies. That covers
  flips of keys that add up over positions, and over the channels of one key.
"""

import numpy as np

from shardex.model.arrays import Array
from shardex.model.execution.drift import Drift
from shardex.model.kernels.program import MAX_CODE, MIN_SCALE

FLIP_SHARE = 1 / 3  # Of a step. The tolerance is 8 times the noise, so it is 2.7 times the error of a flip.
_ALIGNED_KEY_SHARE = 1 / 8  # Of the largest error that flips in all channels of a key can give its score.


def round_heads(heads: Array) -> Array:
    """Round the last axis of `heads` in place to int16 codes times a scale.

    Return the steps: each head's scale, or 0 for a head of zeros, which no machine rounds otherwise.
    """
    maxima = np.abs(heads).max(-1, keepdims=True)
    scales = np.maximum(maxima / MAX_CODE, MIN_SCALE)
    np.multiply(np.rint(heads / scales), scales, heads)
    steps: Array = scales * (maxima > 0)
    return steps


class FlipNoise:
    """The errors of one layer in one noisy run. All arrays have the axes (KV head, query head, position, channel)."""

    def __init__(self, drift: Drift, kv_head_count: int, position_count: int, head_size: int) -> None:
        self._drift = drift
        self._value_signs = drift.draw_signs((kv_head_count, 1, 1, head_size))
        self._direction = drift.draw_uniform((kv_head_count, 1, head_size, 1))
        self._key_steps, self._projections = np.empty((2, kv_head_count, 1, position_count, 1), np.float32)

    def perturb_heads(self, keys: Array, values: Array, key_steps: Array, value_steps: Array, positions: slice) -> None:
        """Add errors to the rounded `keys` and `values` of `positions`."""
        keys += FLIP_SHARE * key_steps * self._drift.draw_uniform(keys.shape)
        values += FLIP_SHARE * value_steps * (self._drift.draw_uniform(values.shape) + self._value_signs)
        self._key_steps[:, :, positions], self._projections[:, :, positions] = key_steps, values @ self._direction

    def perturb_weights(self, queries: Array, weights: Array, sums: Array, positions: slice) -> None:
        """Add errors to the attention `weights` of `queries`, whose last axis is `positions`. The caller sums again."""
        projections = self._projections[:, :, positions]
        sizes = np.maximum(
            FLIP_SHARE * np.linalg.norm(queries, axis=-1, keepdims=True),
            _ALIGNED_KEY_SHARE * np.abs(queries).sum(-1, keepdims=True),
        )
        errors = np.sign(projections.mT - weights @ projections / sums)
        errors *= sizes
        errors *= self._key_steps[:, :, positions].mT
        weights *= np.exp(errors, errors)
