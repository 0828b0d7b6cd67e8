"""Simulated floating-point drift: a relative error of a given size in the elements of matrix products."""

import math
from collections.abc import Callable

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
        factors: Array = self._draw_bits(shape) * np.float32(2 * self.relative_error)
        factors += np.float32(1 - self.relative_error)
        return factors

    def draw_signs(self, shape: tuple[int, ...]) -> Array:
        signs: Array = self._draw_bits(shape).view(np.int8) * 2 - 1
        return signs

    def draw_uniform(self, shape: tuple[int, ...], rms: float = 1.0) -> Array:
        """Return float32 values around 0. Unlike signs, a few of them almost never cancel exactly."""
        integers = np.frombuffer(self._draw_bytes(math.prod(shape)), np.int8).reshape(shape)
        values: Array = integers + np.float32(0.5)
        values *= np.float32(rms * 3**0.5 / 128)
        return values

    def draw_noise_factors(self, shape: tuple[int, ...]) -> Array:
        """Like `draw_factors`, with uniform errors whose RMS is `relative_error`."""
        factors = self.draw_uniform(shape, self.relative_error)
        factors += 1
        return factors

    def _draw_bits(self, shape: tuple[int, ...]) -> Array:
        bit_count = math.prod(shape)
        random_bytes = np.frombuffer(self._draw_bytes(-(-bit_count // 8)), np.uint8)
        return np.unpackbits(random_bytes, count=bit_count).reshape(shape)

    def _draw_bytes(self, size_bytes: int) -> bytes:
        self._offset_bytes += size_bytes
        return self._stream.digest(size_bytes, seek=self._offset_bytes - size_bytes)


class NoisyMatmul:
    """`np.matmul` with three relative errors, each with the drift as its RMS, to cover any honest kernel.

    Each element of the left operand gets one, which stands for accumulation error: that is proportional to the
    summands, so it is large where they cancel. Each element of the product gets one. Each row of the product gets
    one more, which stands for biased rounding; its sign is `bias_sign`, or random per row if that is 0.

    A product with weights has two more, per column of the operand and of the product, equal in all rows. A machine
    errs alike on rows that repeat, so attention over them keeps its error whole, but averages the other three away.
    """

    def __init__(self, drift: Drift, bias_sign: int, uses_kernels: bool = True) -> None:
        self.drift = drift
        self.uses_kernels = uses_kernels  # For the products with weights, which are then in float32.
        self._bias_sign = bias_sign
        self._column_factors: dict[Callable[[Array], Array], tuple[Array, Array]] = {}

    def __call__(self, left: Array, right: Array) -> Array:
        return self._apply_product(left, lambda operand: operand @ right)

    def multiply_weights(self, left: Array, multiply: Callable[[Array], Array], column_count: int) -> Array:
        """Like a call. `multiply` is the product with one weight matrix, and equal in all calls for that matrix."""
        if multiply not in self._column_factors:
            draw = self.drift.draw_noise_factors
            self._column_factors[multiply] = draw(left.shape[-1:]), draw((column_count,))
        left_factors, product_factors = self._column_factors[multiply]
        product = self._apply_product(left * left_factors, multiply)
        product *= product_factors
        return product

    def release_matrices(self) -> None:
        """Call this once the matrices so far have had their last product, so that they can be freed."""
        self._column_factors.clear()

    def _apply_product(self, left: Array, multiply: Callable[[Array], Array]) -> Array:
        product = multiply(left * self.drift.draw_noise_factors(left.shape))
        product *= self.drift.draw_noise_factors(product.shape)
        if self._bias_sign:
            product *= 1 + self._bias_sign * self.drift.relative_error
        else:
            product *= self.drift.draw_noise_factors((product.shape[-2], 1))
        return product
