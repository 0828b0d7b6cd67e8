"""A node's shards under a disk quota. The methods block and are thread-safe."""

import collections
import contextlib
import itertools
import mmap
import os
import threading
from collections.abc import Iterable, Sequence
from pathlib import Path

from shardex.cache.layout import CacheLayout, ShardKey, get_shard_keys, parse_file_name
from shardex.cache.stored_shard import StoredShard, translate_disk_errors
from shardex.errors import OverloadedError, VerificationError
from shardex.files import sync_directory
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.tasks import apply_in_threads


class ShardCache:
    """Evicts the least recently used unpinned shards to stay within `quota_bytes`.

    A staged shard is charged its full size, so a download that starts can finish.
    """

    def __init__(self, data_directory: Path, quota_bytes: int | None = None) -> None:
        self.layout = CacheLayout(data_directory)
        self.used_bytes = 0
        self._quota_bytes = quota_bytes
        self._shards: dict[ShardKey, StoredShard] = {}  # Least recently used first.
        self._pin_counts: collections.Counter[ShardKey] = collections.Counter()
        self._lock = threading.Lock()
        with translate_disk_errors(data_directory):
            for directory in self.layout.directories:
                directory.mkdir(parents=True, exist_ok=True)
            sync_directory(data_directory)
            self._scan_directories()

    def pin_shards(self, keys: Sequence[ShardKey]) -> list[StoredShard]:
        """Reserve space for `keys`, protect them from eviction and load their state."""
        with self._lock:
            self._pin_counts.update(keys)
            try:
                self._free_space(sum(key.disk_size_bytes for key in set(keys) - self._shards.keys()))
            except BaseException:
                self._pin_counts -= collections.Counter(keys)
                raise
            shards = [self._touch_shard(key) for key in keys]
        try:
            for shard in shards:
                shard.load()
        except BaseException:
            self.unpin_shards(keys)
            raise
        return shards

    def unpin_shards(self, keys: Sequence[ShardKey]) -> None:
        with self._lock:
            for key in keys:
                self._touch_shard(key)
                self._pin_counts[key] -= 1
                if not self._pin_counts[key]:
                    del self._pin_counts[key]

    def delete_unpinned(self, keys: Iterable[ShardKey]) -> None:
        with self._lock:
            for key in keys:
                if key in self._shards and key not in self._pin_counts:
                    self._evict_shard(key)

    def read_file(self, manifest: VerifiedManifest, file_entry: FileEntry, thread_count: int = 1) -> memoryview:
        """Return the file in private, page-aligned memory, which is hashed after it is filled.

        If a shard is missing or corrupt, evict it and raise VerificationError.
        """
        size_bytes = file_entry.size_bytes
        content = memoryview(mmap.mmap(-1, max(size_bytes, 1), flags=mmap.MAP_PRIVATE))[:size_bytes]
        keys = get_shard_keys(manifest, file_entry)
        offsets = list(itertools.accumulate((key.size_bytes for key in keys), initial=0))

        def read_shard(index: int) -> None:
            shard, offset = shards[index], offsets[index]
            for chunk_index in range(shard.key.chunk_count):
                stop = offset + shard.key.get_chunk_size(chunk_index)
                shard.read_chunk(chunk_index, content[offset:stop])
                offset = stop

        shards = self.pin_shards(keys)
        try:
            apply_in_threads(read_shard, range(len(shards)), thread_count)
        finally:
            self.unpin_shards(keys)
        return content

    def list_keys(self) -> list[ShardKey]:
        with self._lock:
            return list(self._shards)

    def scrub_shard(self, key: ShardKey) -> None:
        """Hash a complete shard again and evict it if it is corrupt. Its order of eviction is unchanged."""
        with self._lock:
            shard = self._shards.get(key)
        if shard is None or not shard.cache_path.exists():
            return
        shard.load()
        buffer = memoryview(bytearray(key.get_chunk_size(0)))
        with contextlib.suppress(VerificationError):
            for chunk_index in range(key.chunk_count if shard.is_complete else 0):
                shard.read_chunk(chunk_index, buffer[: key.get_chunk_size(chunk_index)])

    def _scan_directories(self) -> None:
        paths = [path for directory in self.layout.directories for path in directory.iterdir()]
        for path in sorted(paths, key=os.path.getmtime):
            if key := parse_file_name(path.name):
                self._touch_shard(key)

    def _touch_shard(self, key: ShardKey) -> StoredShard:
        if key not in self._shards:
            self.used_bytes += key.disk_size_bytes
        self._shards[key] = shard = self._shards.pop(key, None) or StoredShard(self.layout, key)
        return shard

    def _free_space(self, size_bytes: int) -> None:
        if self._quota_bytes is None or self.used_bytes + size_bytes <= self._quota_bytes:
            return
        unpinned_keys = [key for key in self._shards if key not in self._pin_counts]
        required_bytes = self.used_bytes + size_bytes - sum(key.disk_size_bytes for key in unpinned_keys)
        if required_bytes > self._quota_bytes:
            raise OverloadedError(
                f"the shards in use need {required_bytes} bytes, over quota_bytes={self._quota_bytes}"
            )
        for key in unpinned_keys:
            if self.used_bytes + size_bytes > self._quota_bytes:
                self._evict_shard(key)

    def _evict_shard(self, key: ShardKey) -> None:
        self._shards[key].delete()
        del self._shards[key]
        self.used_bytes -= key.disk_size_bytes
