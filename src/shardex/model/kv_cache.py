"""The keys and values of one sequence in one block."""

import numpy as np

from shardex.manifest.schema import Architecture
from shardex.model.arrays import Array, FloatDtype

_MIN_ALLOCATED_LENGTH = 64


class KvCache:
    """Storage for up to `capacity` positions, allocated on demand."""

    __slots__ = ("_entries", "_keys", "_values", "capacity", "token_count")

    def __init__(self, architecture: Architecture, layer_count: int, capacity: int, dtype: FloatDtype) -> None:
        entry_count, head_size = 2 * architecture.kv_head_count, architecture.head_size
        self._set_entries(np.empty((layer_count, entry_count, min(capacity, _MIN_ALLOCATED_LENGTH), head_size), dtype))
        self.capacity = capacity
        self.token_count = 0  # Advanced after all the layers have run.

    def extend_layer(self, layer_index: int, entries: Array) -> tuple[Array, Array]:
        """Store `entries`, of shape (key heads then value heads, position, channel), after `token_count`.

        Return all the keys and all the values, with the axes that `attend` takes.
        """
        stop_position = self.token_count + entries.shape[1]
        if stop_position > self._entries.shape[2]:
            self._reallocate(min(2 * stop_position, self.capacity))
        self._entries[layer_index, :, self.token_count : stop_position] = entries
        return self._keys[layer_index, ..., :stop_position], self._values[layer_index, :, :, :stop_position]

    def _reallocate(self, length: int) -> None:
        previous = self._entries
        self._set_entries(np.empty((*previous.shape[:2], length, previous.shape[3]), previous.dtype))
        self._entries[:, :, : self.token_count] = previous[:, :, : self.token_count]

    def _set_entries(self, entries: Array) -> None:
        kv_head_count = entries.shape[1] // 2
        self._entries = entries
        self._keys = entries[:, :kv_head_count, None].mT
        self._values = entries[:, kv_head_count:, None]
