"""One shard on disk. Every chunk is hashed before it is written and after it is read.

The methods block and are thread-safe.
"""

import contextlib
import errno
import itertools
import logging
import mmap
import os
import threading
from collections.abc import Iterator, Mapping
from pathlib import Path

from shardex.cache.layout import CacheLayout, ShardKey
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnavailableError, VerificationError
from shardex.files import read_file_version, skip_bytes, sync_descriptor, sync_directory
from shardex.manifest.merkle import DIGEST_SIZE_BYTES, compute_root, hash_leaf

logger = logging.getLogger(__name__)

MIN_DIRECT_SHARD_SIZE_BYTES = 256 << 20
MAX_VERIFICATION_AGE_S = 24 * 3600.0  # Bounds how long bit rot in a file that nobody reads goes unnoticed.
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # Any other error of a read may be damage to the file.


@contextlib.contextmanager
def translate_disk_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        error_type = OverloadedError if error.errno in (errno.ENOSPC, errno.EDQUOT) else UnavailableError
        raise error_type(f"cannot access {path}: {error.strerror}") from error


def do_leaves_match(key: ShardKey, leaves: bytes) -> bool:
    """Return whether the concatenated `leaves` hash to the root of `key`."""
    if len(leaves) != key.chunk_count * DIGEST_SIZE_BYTES:
        return False
    offsets = range(0, len(leaves), DIGEST_SIZE_BYTES)
    return compute_root([leaves[offset : offset + DIGEST_SIZE_BYTES] for offset in offsets]) == key.root


def verify_leaves(key: ShardKey, leaves: bytes) -> None:
    if not do_leaves_match(key, leaves):
        raise VerificationError(f"the leaves do not hash to root={key.root}")


def get_leaf(leaves: bytes, chunk_index: int) -> bytes:
    return leaves[chunk_index * DIGEST_SIZE_BYTES : (chunk_index + 1) * DIGEST_SIZE_BYTES]


def hash_file(path: Path, key: ShardKey) -> bytes:
    """Return the concatenated leaves of the first `key.size_bytes` of `path`."""
    with open(path, "rb") as file:
        return b"".join(hash_leaf(file.read(key.get_chunk_size(index))) for index in range(key.chunk_count))


class HashedChunk:
    """Bytes from a peer and their leaf hash, which is computed here so that no caller can supply it."""

    def __init__(self, content: bytes | memoryview) -> None:
        self.content = content
        self.leaf = hash_leaf(content)


def verify_chunk(key: ShardKey, leaves: bytes, chunk_index: int, chunk: HashedChunk) -> None:
    """Raise VerificationError unless `chunk` belongs at `chunk_index`, according to the verified `leaves`."""
    if chunk.leaf != get_leaf(leaves, chunk_index) or len(chunk.content) != key.get_chunk_size(chunk_index):
        raise VerificationError(f"chunk_index={chunk_index} of root={key.root} does not match its leaf")


def _write_all(descriptor: int, parts: list[bytes | memoryview], offset: int) -> None:
    while parts:
        written_bytes = os.pwritev(descriptor, parts, offset)
        parts, offset = skip_bytes(parts, written_bytes), offset + written_bytes


class StoredShard:
    def __init__(self, layout: CacheLayout, key: ShardKey) -> None:
        self.key = key
        self.leaves = b""  # Empty until known; always verified against the root.
        self.chunk_mask = 0  # Bit i is set if chunk i is on disk.
        self.is_complete = False  # Durable in cache/.
        self.is_unverified = False  # Complete before this process started, and not hashed since.
        self.is_allocated = False  # Its staged file needs no more disk space.
        self._layout = layout
        self._file_offset = 0  # Of the shard's first byte, in the file that holds it.
        self._is_loaded = False
        self._is_deleted = False
        self._verified_version: int | None = None  # See `read_file_version`.
        self._verified_at_s = 0.0
        # A large shard bypasses the page cache until it is first read, which means that a peer needs it.
        self._direct_flag = getattr(os, "O_DIRECT", 0) if key.size_bytes >= MIN_DIRECT_SHARD_SIZE_BYTES else 0
        self._lock = threading.Lock()

    @property
    def has_all_chunks(self) -> bool:
        return self.chunk_mask.bit_count() == self.key.chunk_count

    @property
    def verified_bytes(self) -> int:
        chunk_mask, key = self.chunk_mask, self.key
        padding_bytes = key.chunk_count * key.chunk_size_bytes - key.size_bytes
        return chunk_mask.bit_count() * key.chunk_size_bytes - (chunk_mask >> (key.chunk_count - 1)) * padding_bytes

    @property
    def cache_path(self) -> Path:
        return self._layout.cache_directory / self.key.file_name

    @property
    def _staging_path(self) -> Path:
        return self._layout.staging_directory / self.key.file_name

    @property
    def _unverified_path(self) -> Path:
        return self._layout.unverified_directory / self.key.file_name

    @property
    def _leaves_path(self) -> Path:
        return self._layout.leaves_directory / self.key.file_name

    def mark_unverified(self) -> None:
        """Move a shard that an earlier process completed out of cache/, until `load` has hashed it."""
        self.is_unverified = True
        self._set_aside_content()

    def load(self) -> None:
        """Recover the state from disk, once. Chunks count only if they hash correctly again."""
        with self._lock, translate_disk_errors(self.cache_path):
            if self._is_loaded or self._is_deleted:  # A deleted shard's paths may belong to a new download.
                return
            try:
                if do_leaves_match(self.key, leaves := self._leaves_path.read_bytes()):
                    self.leaves = leaves
            except FileNotFoundError:
                pass
            except OSError as error:
                if error.errno in _RESOURCE_ERRORS:
                    raise
                self._leaves_path.unlink()
            if self.cache_path.exists():
                os.replace(self.cache_path, self._unverified_path)
            self._load_content()
            self._is_loaded, self.is_unverified = True, False

    def is_scrub_due(self) -> bool:
        """Return whether the shard is unverified, has changed on disk, or was last hashed too long ago."""
        if not self.is_complete:
            return self.is_unverified
        try:
            is_changed = read_file_version(self.cache_path) != self._verified_version
        except OSError:
            return True
        return is_changed or get_monotonic_s() - self._verified_at_s > MAX_VERIFICATION_AGE_S

    def scrub(self) -> None:
        """Hash the shard if that is due, and evict it if it is corrupt."""
        self.load()
        if self.is_scrub_due():
            buffer = memoryview(bytearray(self.key.get_chunk_size(0)))
            with contextlib.suppress(VerificationError), translate_disk_errors(self.cache_path):
                for chunk_index in range(self.key.chunk_count):
                    self.read_chunk(chunk_index, buffer[: self.key.get_chunk_size(chunk_index)])
                self._record_verification()

    def set_leaves(self, leaves: bytes) -> None:
        """Store `leaves`, or raise VerificationError if they do not hash to the root."""
        verify_leaves(self.key, leaves)
        with self._lock, translate_disk_errors(self._leaves_path):
            self._require_not_deleted()
            if not self.leaves:
                self._save_leaves(leaves)

    def write_chunks(self, chunks: Mapping[int, HashedChunk]) -> None:
        """Stage `chunks`, by index, or raise VerificationError and write none. Call `set_leaves` first."""
        with self._lock, translate_disk_errors(self._staging_path):
            self._require_not_deleted()
            for chunk_index, chunk in chunks.items():
                verify_chunk(self.key, self.leaves, chunk_index, chunk)
            contents = {index: chunks[index].content for index in chunks if not self.chunk_mask >> index & 1}
            if not contents:
                return
            try:
                self._write_staged(contents)
            except OSError as error:
                if error.errno != errno.EINVAL or not self._direct_flag:
                    raise
                self._direct_flag = 0  # The file system refuses direct I/O, or needs a larger alignment.
                self._write_staged(contents)
            self.chunk_mask |= sum(1 << index for index in contents)

    def commit(self) -> None:
        """Move the shard to cache/ durably, if all its chunks are staged."""
        with self._lock, translate_disk_errors(self._staging_path):
            if not self.has_all_chunks or self.is_complete:
                return
            try:
                with open(self._staging_path, "rb") as file:
                    sync_descriptor(file.fileno())
                self._move_to_cache()
            except OSError:
                # After a failed fsync the kernel may have dropped the data, and a second fsync would report success.
                self._delete_content()
                raise
            self._record_verification()
            self._mark_complete()

    def read_chunk(self, chunk_index: int, destination: memoryview) -> bytes:
        """Fill `destination` with a verified chunk and return its leaf.

        If the chunk is missing or corrupt, evict the shard and raise VerificationError.
        """
        if self._direct_flag:
            with self._lock:  # A buffered read must not overlap a direct write.
                self._direct_flag = 0
        # The lock is held during fsync, so the usual path avoids it.
        if leaf := self._try_read_chunk(chunk_index, destination):
            return leaf
        with self._lock, translate_disk_errors(self.cache_path):
            if leaf := self._try_read_chunk(chunk_index, destination):
                return leaf
            if self.chunk_mask >> chunk_index & 1:
                logger.warning("evicting root=%s: chunk_index=%d is corrupt on disk", self.key.root, chunk_index)
                self._withdraw_content()
        raise VerificationError(f"chunk_index={chunk_index} of root={self.key.root} is missing or corrupt on disk")

    def delete(self) -> None:
        """Remove the shard's files for good. Writes that are still queued then fail, and leave no file behind."""
        with self._lock, translate_disk_errors(self.cache_path):
            self._delete_content()
            self._unverified_path.unlink(missing_ok=True)
            self._leaves_path.unlink(missing_ok=True)
            self._is_deleted, self.is_unverified = True, False

    def _require_not_deleted(self) -> None:
        if self._is_deleted:
            raise UnavailableError(f"root={self.key.root} has been deleted from the cache")

    def _try_read_chunk(self, chunk_index: int, destination: memoryview) -> bytes | None:
        try:
            descriptor = os.open(self.cache_path if self.is_complete else self._staging_path, os.O_RDONLY)
            try:
                size_bytes = os.preadv(descriptor, [destination], self._get_offset(chunk_index))
            finally:
                os.close(descriptor)
        except OSError as error:
            if error.errno not in _RESOURCE_ERRORS:
                return None
            raise UnavailableError(f"cannot read {self.cache_path}: {error.strerror}") from error
        leaf = hash_leaf(destination)
        return leaf if size_bytes == len(destination) and leaf == get_leaf(self.leaves, chunk_index) else None

    def _withdraw_content(self) -> None:
        """Stop using a shard that failed a read. A complete one keeps whatever is still intact."""
        self._set_aside_content()
        self._delete_content()
        self._load_content()

    def _load_content(self) -> None:
        if self._unverified_path.exists():
            self._load_unverified()
        if self.is_complete:
            self._staging_path.unlink(missing_ok=True)
        elif self.leaves and self._staging_path.exists():
            self._load_staged()
        else:
            self._delete_content()

    def _load_unverified(self) -> None:
        actual_leaves = self._hash_content(self._unverified_path)
        if self._unverified_path.stat().st_size == self.key.size_bytes and do_leaves_match(self.key, actual_leaves):
            if not self.leaves:
                self._save_leaves(actual_leaves)
            os.replace(self._unverified_path, self.cache_path)
            sync_directory(self._layout.cache_directory)
            self._record_verification()
            self._mark_complete()
            return
        logger.warning("evicting root=%s: it is corrupt on disk", self.key.root)
        if self.leaves and actual_leaves:  # No other node may have the intact chunks.
            os.replace(self._unverified_path, self._staging_path)

    def _load_staged(self) -> None:
        if not (actual_leaves := self._hash_content(self._staging_path)):
            self._delete_content()
            return
        os.truncate(self._staging_path, self.key.size_bytes)
        self.is_allocated = 512 * self._staging_path.stat().st_blocks >= self.key.size_bytes
        for index in range(self.key.chunk_count):
            if get_leaf(actual_leaves, index) == get_leaf(self.leaves, index):
                self.chunk_mask |= 1 << index

    def _hash_content(self, path: Path) -> bytes:
        """Return the leaves of `path`, or none if it is unreadable."""
        try:
            return hash_file(path, self.key)
        except OSError as error:
            if error.errno in _RESOURCE_ERRORS:
                raise
            return b""

    def _record_verification(self) -> None:
        self._verified_version, self._verified_at_s = read_file_version(self.cache_path), get_monotonic_s()

    def _write_staged(self, contents: Mapping[int, bytes | memoryview]) -> None:
        """Write each run of consecutive chunks with one system call."""
        runs = {
            self._get_offset(start_index): [
                contents[index] for index in itertools.takewhile(contents.__contains__, itertools.count(start_index))
            ]
            for start_index in contents
            if start_index - 1 not in contents
        }
        is_aligned = not any(value % mmap.PAGESIZE for value in (*runs, *map(len, contents.values())))
        descriptor = self._open_staged(os.O_WRONLY | (self._direct_flag if is_aligned else 0))
        try:
            for offset, parts in runs.items():
                _write_all(descriptor, parts, offset)
        finally:
            os.close(descriptor)

    def _get_offset(self, chunk_index: int) -> int:
        return self._file_offset + chunk_index * self.key.chunk_size_bytes

    def _open_staged(self, flags: int) -> int:
        try:
            return os.open(self._staging_path, flags)
        except FileNotFoundError:
            self.chunk_mask = 0
            return os.open(self._staging_path, flags | os.O_CREAT, 0o600)

    def _save_leaves(self, leaves: bytes) -> None:
        # No fsync: `load` detects a torn file, and recomputes or refetches the leaves.
        self._leaves_path.write_bytes(leaves)
        self.leaves = leaves

    def _move_to_cache(self) -> None:
        os.replace(self._staging_path, self.cache_path)
        sync_directory(self._layout.cache_directory)
        self._unverified_path.unlink(missing_ok=True)

    def _set_aside_content(self) -> None:
        """Move a complete shard to unverified/, where it stays until it is verified, replaced or evicted.

        A read error may be temporary, and this copy the last one.
        """
        with contextlib.suppress(OSError):  # It is not in cache/, or the disk is full, which `load` reports.
            os.replace(self.cache_path, self._unverified_path)

    def _mark_complete(self) -> None:
        self.chunk_mask, self.is_complete = (1 << self.key.chunk_count) - 1, True

    def _delete_content(self) -> None:
        self.chunk_mask, self.is_complete, self.is_allocated = 0, False, False
        self.cache_path.unlink(missing_ok=True)
        self._staging_path.unlink(missing_ok=True)
