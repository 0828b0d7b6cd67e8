"""Simulated floating-point drift: a relative error of a given size in the elements of matrix products."""

import numpy as np
from blake3 import blake3

from shardex.model.arrays import Array


class Drift:
    """A reproducible source of relative errors of size `relative_error`."""

    def __init__(self, relative_error: float, seed: bytes) -> None:
        self.relative_error = relative_error
        self._stream = blake3(seed, derive_key_context="shardex drift 1")
        self._offset_bytes = 0

    def draw_factors(self, shape: tuple[int, ...]) -> Array:
        """Return float32 values that are `1 + relative_error` or `1 - relative_error`, independently."""
        factor_count = int(np.prod(shape))
        random_bytes = self._stream.digest(-(-factor_count // 8), seek=self._offset_bytes)
        self._offset_bytes += len(random_bytes)
        bits = np.unpackbits(np.frombuffer(random_bytes, np.uint8), count=factor_count).reshape(shape)
        factors: Array = bits * np.float32(2 * self.relative_error)
        factors += np.float32(1 - self.relative_error)
        return factors


class NoisyMatmul:
    """`np.matmul` with a relative error in each element of the left operand and of the product.

    The operand's error stands for accumulation error, which is proportional to the summands and so is large
    where they cancel. `sign` is the sign of the product's error: +1, -1, or 0 for an independent sign per element.
    """

    def __init__(self, drift: Drift, sign: int) -> None:
        self._drift = drift
        self._sign = sign

    def __call__(self, left: Array, right: Array, out: Array | None = None) -> Array:
        product: Array = np.matmul(left * self._drift.draw_factors(left.shape), right, out)
        if self._sign:
            product *= 1 + self._sign * self._drift.relative_error
        else:
            product *= self._drift.draw_factors(product.shape)
        return product
