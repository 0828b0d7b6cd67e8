"""A shard that is served from its publisher's own files, with no copy in the cache."""

import logging
from collections.abc import Callable

from shardex.cache.layout import CacheLayout, ShardKey
from shardex.cache.stored_shard import StoredShard, get_leaf, verify_leaves
from shardex.errors import UnavailableError
from shardex.manifest.merkle import hash_leaf

logger = logging.getLogger(__name__)

# Fills the buffer from an offset in the file. It blocks, is thread-safe and may raise ShardexError.
ReadInto = Callable[[memoryview, int], None]


class SourceShard(StoredShard):
    def __init__(self, layout: CacheLayout, key: ShardKey, leaves: bytes, read_into: ReadInto, offset: int) -> None:
        super().__init__(layout, key)
        verify_leaves(key, leaves)
        self.leaves = leaves
        self._read_into = read_into
        self._file_offset = offset
        self._mark_complete()

    def read_chunk(self, chunk_index: int, destination: memoryview) -> bytes:
        self._read_into(destination, self._get_offset(chunk_index))
        if (leaf := hash_leaf(destination)) != get_leaf(self.leaves, chunk_index):
            message = f"the source of root={self.key.root} has changed at {chunk_index=} since it was hashed"
            logger.error("%s", message)
            raise UnavailableError(message)
        return leaf
