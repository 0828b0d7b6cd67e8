"""A shard that is downloaded into its byte range of an output file, with no copy in the cache."""

import os
from pathlib import Path

from shardex.cache.layout import CacheLayout, ShardKey
from shardex.cache.stored_shard import StoredShard


class OutputShard(StoredShard):
    """`path` must exist. Its state is only in memory, so an interrupted download is not resumed."""

    def __init__(self, layout: CacheLayout, key: ShardKey, path: Path, offset: int) -> None:
        super().__init__(layout, key)
        self._path = path
        self._file_offset = offset

    @property
    def cache_path(self) -> Path:
        return self._path

    @property
    def _staging_path(self) -> Path:
        return self._path

    def _open_staged(self, flags: int) -> int:
        return os.open(self._path, flags)  # A new file would lack the chunks of the other shards.

    def _save_leaves(self, leaves: bytes) -> None:
        self.leaves = leaves

    def _move_to_cache(self) -> None:
        pass

    def _withdraw_content(self) -> None:
        self._delete_content()

    def _delete_content(self) -> None:
        self.chunk_mask, self.is_complete = 0, False
