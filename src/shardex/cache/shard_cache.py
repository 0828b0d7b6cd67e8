"""A node's shards under a disk quota. The methods block and are thread-safe."""

import collections
import itertools
import mmap
import os
import shutil
import threading
from collections.abc import Iterable, Sequence
from pathlib import Path

from shardex.cache.layout import CacheLayout, ShardKey, get_shard_keys, parse_file_name
from shardex.cache.stored_shard import StoredShard, translate_disk_errors
from shardex.errors import OverloadedError
from shardex.files import sync_directory
from shardex.manifest.schema import FileEntry, VerifiedManifest
from shardex.tasks import apply_in_threads

# For other programs, and for the spool. Idle shards are evicted to keep twice as much free.
MIN_FREE_DISK_BYTES = 1 << 30
MIN_FREE_DISK_SHARE = 0.05  # Instead, if that is less.


class ShardCache:
    """Evicts the least recently used idle shards to stay within `quota_bytes`, and to leave disk space free.

    A shard is idle unless it is pinned or in `protected_keys`. A staged shard is charged its full size, so a
    download that starts can finish.
    """

    def __init__(self, data_directory: Path, quota_bytes: int | None = None) -> None:
        self.layout = CacheLayout(data_directory)
        self.used_bytes = 0
        self.protected_keys: frozenset[ShardKey] = frozenset()  # Unlike a pin, this reserves and loads nothing.
        self._quota_bytes = quota_bytes
        self._shards: collections.OrderedDict[ShardKey, StoredShard] = (
            collections.OrderedDict()
        )  # Least recently used first.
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
            if self._count_unwritten_bytes(keys):
                with self._lock:
                    self._free_disk_space()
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
                if key in self._shards and self._is_idle(key):
                    self._evict_shard(key)

    def evict_for_free_space(self) -> None:
        """Evict idle shards if other files have filled the disk, or the quota was lowered."""
        with self._lock:
            self._free_space(0)
            self._evict_idle_shards(self._count_unwritten_bytes(self._pin_counts))

    def measure_disk_capacity_bytes(self) -> int:
        """Return the size of the shards that the disk could hold in place of the present ones, whatever the quota."""
        min_free_bytes, free_bytes = self._measure_disk()
        with self._lock:
            return max(0, free_bytes - min_free_bytes + sum(map(self._count_written_bytes, self._shards)))

    def read_file(
        self,
        manifest: VerifiedManifest,
        file_entry: FileEntry,
        thread_count: int = 1,
        byte_ranges: Sequence[range] | None = None,
    ) -> memoryview:
        """Return the file in private, page-aligned memory, which is hashed after it is filled.

        With `byte_ranges`, only the chunks that overlap one are read. The rest is zero, and takes no memory.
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
                if byte_ranges is None or any(each.start < stop and offset < each.stop for each in byte_ranges):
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

    def is_complete(self, key: ShardKey) -> bool:
        """Return whether a shard is durable, and this process has verified it. Does not block."""
        return (shard := self._shards.get(key)) is not None and shard.is_complete

    def is_stored(self, key: ShardKey) -> bool:
        """Like `is_complete`, but also true of a shard that has not been hashed since this process started."""
        return (shard := self._shards.get(key)) is not None and (shard.is_unverified or shard.is_complete)

    def measure_spare_bytes(self, keys: Iterable[ShardKey], min_free_bytes: int) -> int:
        """Return what fits beside `keys`, the pinned shards and `min_free_bytes`, if the other shards are evicted."""
        with self._lock:
            used_keys = {*keys, *self._pin_counts}
            evictable_bytes = sum(map(self._count_written_bytes, self._shards.keys() - used_keys))
            unwritten_bytes = self._count_unwritten_bytes(used_keys)
        spare_bytes = self._measure_disk()[1] + evictable_bytes - unwritten_bytes - min_free_bytes
        if self._quota_bytes is None:
            return spare_bytes
        return min(spare_bytes, self._quota_bytes - sum(key.disk_size_bytes for key in used_keys))

    def list_due_for_scrub(self, keys: Iterable[ShardKey]) -> list[ShardKey]:
        return [key for key in keys if (shard := self._shards.get(key)) and shard.is_scrub_due()]

    def scrub_shard(self, key: ShardKey) -> None:
        """Hash a shard again if that is due, and evict it if it is corrupt. Its order of eviction is unchanged."""
        if shard := self._shards.get(key):
            shard.scrub()

    def _scan_directories(self) -> None:
        paths = [path for directory in self.layout.directories for path in directory.iterdir()]
        for path in sorted(paths, key=os.path.getmtime):
            if key := parse_file_name(path.name):
                shard = self._touch_shard(key)
                if path.parent in (self.layout.cache_directory, self.layout.unverified_directory):
                    shard.mark_unverified()

    def _touch_shard(self, key: ShardKey) -> StoredShard:
        if key not in self._shards:
            self.used_bytes += key.disk_size_bytes
            self._shards[key] = StoredShard(self.layout, key)
        self._shards.move_to_end(key)  # Readers without the lock never find the key absent.
        return self._shards[key]

    def _is_idle(self, key: ShardKey) -> bool:
        return key not in self._pin_counts and key not in self.protected_keys

    def _free_space(self, size_bytes: int) -> None:
        """Shards that are already on disk stay usable above the quota, as after it was lowered."""
        if self._quota_bytes is None or self.used_bytes + size_bytes <= self._quota_bytes:
            return
        idle_keys = list(filter(self._is_idle, self._shards))
        required_bytes = self.used_bytes + size_bytes - sum(key.disk_size_bytes for key in idle_keys)
        if size_bytes and required_bytes > self._quota_bytes:
            raise OverloadedError(
                f"the shards in use need {required_bytes} bytes, over quota_bytes={self._quota_bytes}"
            )
        for key in idle_keys:
            if self.used_bytes + size_bytes > self._quota_bytes:
                self._evict_shard(key)

    def _free_disk_space(self) -> None:
        """Make room on the disk for the rest of every pinned shard, or raise OverloadedError."""
        min_free_bytes, free_bytes = self._measure_disk()
        unwritten_bytes = self._count_unwritten_bytes(self._pin_counts)
        idle_bytes = sum(map(self._count_written_bytes, filter(self._is_idle, self._shards)))
        if unwritten_bytes + min_free_bytes > free_bytes + idle_bytes:
            raise OverloadedError(
                f"the disk of {self.layout.cache_directory} is full: it has {free_bytes=}, the shards in use need "
                f"{unwritten_bytes} more bytes, and {min_free_bytes} must stay free"
            )
        self._evict_idle_shards(unwritten_bytes)

    def _evict_idle_shards(self, unwritten_bytes: int) -> None:
        min_free_bytes, free_bytes = self._measure_disk()
        for key in list(filter(self._is_idle, self._shards)):
            if free_bytes < unwritten_bytes + 2 * min_free_bytes:
                free_bytes += self._count_written_bytes(key)
                self._evict_shard(key)

    def _measure_disk(self) -> tuple[int, int]:
        """Return the bytes that must stay free on the disk, and those that are."""
        with translate_disk_errors(self.layout.cache_directory):
            usage = shutil.disk_usage(self.layout.cache_directory)
        return min(MIN_FREE_DISK_BYTES, int(MIN_FREE_DISK_SHARE * usage.total)), usage.free

    def _count_written_bytes(self, key: ShardKey) -> int:
        if (shard := self._shards.get(key)) is None:
            return 0
        return key.size_bytes if shard.is_unverified or shard.is_allocated else shard.verified_bytes

    def _count_unwritten_bytes(self, keys: Iterable[ShardKey]) -> int:
        return sum(key.size_bytes - self._count_written_bytes(key) for key in keys)

    def _evict_shard(self, key: ShardKey) -> None:
        self._shards[key].delete()
        del self._shards[key]
        self.used_bytes -= key.disk_size_bytes
