"""A shard that is served from files outside the cache, such as a publisher's model directory."""

import contextlib
from collections.abc import Callable

from shardex.cache.layout import CacheLayout, ShardKey
from shardex.cache.stored_shard import StoredShard, get_leaf, verify_leaves
from shardex.errors import InvalidInputError
from shardex.manifest.merkle import hash_leaf

# Fills a buffer from an offset within the shard, or raises InvalidInputError. Blocking and thread-safe.
ShardReader = Callable[[memoryview, int], None]


class ExternalShard(StoredShard):
    """Each chunk is hashed when it is read. After one mismatch, this becomes an ordinary, empty shard."""

    def __init__(self, layout: CacheLayout, key: ShardKey, leaves: bytes, read_into: ShardReader) -> None:
        verify_leaves(key, leaves)
        super().__init__(layout, key)
        self.leaves = leaves
        self.is_source_intact = True
        self._read_into = read_into
        self._is_loaded = True
        self._mark_complete()

    def _try_read_chunk(self, chunk_index: int, destination: memoryview) -> bytes | None:
        if self.is_source_intact:
            with contextlib.suppress(InvalidInputError):
                self._read_into(destination, chunk_index * self.key.chunk_size_bytes)
                if (leaf := hash_leaf(destination)) == get_leaf(self.leaves, chunk_index):
                    return leaf
            self.is_source_intact = False
        return super()._try_read_chunk(chunk_index, destination)
