"""The keys and values of one sequence in one block."""

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, FloatDtype

_MIN_SPARE_LENGTH = 64


class KvCache:
    """Storage for up to `capacity` positions, allocated on demand.

    Keys are stored with the position last, which BLAS reads 30% faster from memory (journal/model-kernels.md).
    """

    __slots__ = ("_keys", "_values", "capacity", "token_count")

    def __init__(self, architecture: Architecture, layer_count: int, capacity: int, dtype: FloatDtype) -> None:
        length = min(capacity, _MIN_SPARE_LENGTH)
        self._allocate((layer_count, architecture.kv_head_count, 1), architecture.head_size, length, dtype)
        self.capacity = capacity
        self.token_count = 0  # Advanced after all the layers have been extended.

    def extend_layer(self, layer_index: int, new_keys: Array, new_values: Array) -> tuple[Array, Array]:
        """Store keys and values after `token_count`, and return all of them. The axes are those of `attend`."""
        start, stop = self.token_count, self.token_count + new_values.shape[2]
        if stop > self._values.shape[3]:
            self._reallocate(min(stop + max(_MIN_SPARE_LENGTH, stop // 4), self.capacity))
        self._keys[layer_index, ..., start:stop] = new_keys
        self._values[layer_index, :, :, start:stop] = new_values
        return self._keys[layer_index, ..., :stop], self._values[layer_index, :, :, :stop]

    def _reallocate(self, length: int) -> None:
        keys, values = self._keys[..., : self.token_count], self._values[..., : self.token_count, :]
        self._allocate(keys.shape[:3], keys.shape[3], length, keys.dtype)
        self._keys[..., : self.token_count], self._values[..., : self.token_count, :] = keys, values

    def _allocate(self, leading_shape: tuple[int, ...], head_size: int, length: int, dtype: FloatDtype) -> None:
        self._keys, self._values = (
            np.empty((*leading_shape, head_size, length), dtype),
            np.empty((*leading_shape, length, head_size), dtype),
        )
