"""The names and locations of a cache's files."""

import itertools
import re
from pathlib import Path
from typing import NamedTuple

from shardex.manifest.merkle import DIGEST_SIZE_BYTES
from shardex.manifest.schema import MAX_SHARD_SIZE_BYTES, FileEntry, VerifiedManifest

CACHE_FORMAT_VERSION = 1
_NAME_PATTERN = re.compile(rf"([0-9a-f]{{64}})\.([1-9][0-9]*)\.([1-9][0-9]*)\.v{CACHE_FORMAT_VERSION}")


class ShardKey(NamedTuple):
    """Everything needed to verify a shard. It is also the file name, so a shard verifies without its manifest."""

    root: str
    size_bytes: int
    chunk_size_bytes: int

    @property
    def file_name(self) -> str:
        return f"{self.root}.{self.size_bytes}.{self.chunk_size_bytes}.v{CACHE_FORMAT_VERSION}"

    @property
    def chunk_count(self) -> int:
        return -(-self.size_bytes // self.chunk_size_bytes)

    @property
    def disk_size_bytes(self) -> int:
        return self.size_bytes + self.chunk_count * DIGEST_SIZE_BYTES

    def get_chunk_size(self, chunk_index: int) -> int:
        return min(self.chunk_size_bytes, self.size_bytes - chunk_index * self.chunk_size_bytes)


def parse_file_name(file_name: str) -> ShardKey | None:
    """Return the key that `file_name` encodes, or None if it is not a shard's name in this format version."""
    match = _NAME_PATTERN.fullmatch(file_name)
    if not match or max(int(match[2]), int(match[3])) > MAX_SHARD_SIZE_BYTES:
        return None
    return ShardKey(match[1], int(match[2]), int(match[3]))


def get_shard_keys(manifest: VerifiedManifest, file_entry: FileEntry) -> list[ShardKey]:
    return [ShardKey(shard.root, shard.size_bytes, manifest.content.chunk_size_bytes) for shard in file_entry.shards]


def locate_shards(manifest: VerifiedManifest, file_entry: FileEntry) -> list[tuple[ShardKey, int]]:
    """Return each shard's key with its offset in the file."""
    keys = get_shard_keys(manifest, file_entry)
    return list(zip(keys, itertools.accumulate((key.size_bytes for key in keys), initial=0), strict=False))


class CacheLayout:
    def __init__(self, data_directory: Path) -> None:
        self.cache_directory = data_directory / "cache"  # Complete shards.
        self.staging_directory = data_directory / "staging"  # Sparse files of verified chunks.
        self.leaves_directory = data_directory / "leaves"  # Merkle leaves; checked against the root when loaded.
        self.unverified_directory = data_directory / "unverified"  # Complete shards of an earlier process.
        self.directories = (
            self.cache_directory,
            self.staging_directory,
            self.leaves_directory,
            self.unverified_directory,
        )
