"""The verified content of an etcd database file, at one revision. Memory grows with the keys, not with the values."""

import asyncio
import shutil
import tempfile
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import IO, Any

from aetcd import rpc
from blake3 import blake3
from google.protobuf.message import DecodeError

from shardex.errors import UnavailableError, VerificationError
from shardex.store import checksums
from shardex.store.bolt import BoltFile
from shardex.store.checksums import LegacyChecksums
from shardex.tasks import run_in_thread_to_completion

MIN_FREE_DISK_BYTES = 128 << 20  # Left beside a copy, for two files of etcd's write-ahead log.
# From etcd's mvcc/revision.go: a record's key is its revision, "_", its index in the transaction, and "t" if deleted.
_TOMBSTONE_SUFFIX_OFFSET = 17


class EtcdDatabase:
    """Reads and verifies all of `file`, at `revision` or its latest. Blocks; raises VerificationError for damage."""

    def __init__(self, file: IO[bytes], revision: int = 0) -> None:
        self._bolt = BoltFile(file)
        meta = {record.key: int.from_bytes(record.value[:8]) for record in self._bolt.iterate_bucket(b"meta")}
        self.applied_index = meta.get(b"consistent_index", 0)  # Of the last Raft entry that the file includes.
        compacted_revision = max(meta.get(b"scheduledCompactRev", 0), meta.get(b"finishedCompactRev", 0))
        self._locations: dict[bytes, tuple[int, int]] = {}  # The offset and size of each key's record.
        latest_revision = self._locate_records(revision, compacted_revision)
        self.revision = revision or latest_revision
        if self.revision < compacted_revision:
            raise UnavailableError(f"revision={revision} precedes compacted_revision={compacted_revision}")
        self._legacy = LegacyChecksums()
        identity_pairs = {pair.key: pair for pair in self.iterate_pairs(checksums.IDENTITY_PREFIX)}
        self._legacy = checksums.decode_legacy_checksums(identity_pairs.values())
        id_pair = identity_pairs.get(checksums.STORE_ID_KEY)
        self.store_id = checksums.remove_checksum(id_pair.value).decode() if id_pair else ""
        hasher, legacy_checksums = blake3(), []
        for pair in self.iterate_pairs():
            checksum = checksums.compute_checksum(pair.key, pair.value)
            hasher.update(checksum + pair.mod_revision.to_bytes(8))
            if not checksums.has_marker(pair.value):
                legacy_checksums.append(checksum)
        self.digest = hasher.digest()
        self.legacy_checksums = b"".join(legacy_checksums)

    def iterate_pairs(self, prefix: bytes = b"") -> Iterator[Any]:
        """Yield the verified KeyValue of each key with `prefix`, in key order."""
        for key in sorted(key for key in self._locations if key.startswith(prefix)):
            pair = rpc.KeyValue.FromString(self._bolt.read_bytes(*self._locations[key]))
            checksums.verify_pair(pair, self._legacy)
            yield pair

    def read_member(self, member_id: int) -> bytes:
        """Return the JSON record of a member of the cluster, or b"" if it is unknown."""
        records = self._bolt.iterate_bucket(b"members") if self._bolt.has_bucket(b"members") else ()
        return next((record.value for record in records if record.key == b"%x" % member_id), b"")

    def _locate_records(self, max_revision: int, compacted_revision: int) -> int:
        """Return the latest revision in the file."""
        revision = 0
        for record in self._bolt.iterate_bucket(b"key"):
            revision = int.from_bytes(record.key[:8])
            is_tombstone = record.key[_TOMBSTONE_SUFFIX_OFFSET:] == b"t"
            pair = _decode_record(record.value)
            if pair is None or not (is_tombstone or pair.mod_revision == revision):
                raise VerificationError(f"a record at revision={revision} is malformed")
            if not is_tombstone:  # Replaced records too: a damaged key may equal one that is written later.
                checksums.verify_pair(pair, LegacyChecksums())
            if max_revision and revision > max_revision:
                continue
            if not is_tombstone:
                self._locations[pair.key] = record.value_offset, len(record.value)
            elif self._locations.pop(pair.key, None) is None and revision > compacted_revision:
                raise VerificationError(f"revision={revision} deletes the absent key={pair.key[:80]!r}")
        # Every transaction ends with a put, which compaction keeps. An empty store is at revision 1.
        if compacted_revision > max(revision, 1):
            raise VerificationError(f"compacted_revision={compacted_revision} exceeds the last revision={revision}")
        return max(revision, 1)


def _decode_record(content: bytes) -> Any:
    """Return None if `content` is malformed. A damaged field number, which decoding ignores, changes the encoding."""
    try:
        pair = rpc.KeyValue.FromString(content)
    except DecodeError:
        return None
    pair.DiscardUnknownFields()
    return pair if pair.SerializeToString() == content else None


@asynccontextmanager
async def download_database(
    channel: Any, directory: Path, revision: int = 0, timeout_s: float | None = None, copy_count: int = 1
) -> AsyncIterator[EtcdDatabase]:
    """Copy a running node's database to a temporary file in `directory`. Raise AioRpcError if it does not answer.

    `directory` must have room for `copy_count` copies.
    """
    with tempfile.TemporaryFile(dir=directory) as file:
        free_bytes = shutil.disk_usage(directory).free
        call = rpc.MaintenanceStub(channel).Snapshot(rpc.SnapshotRequest(), timeout=timeout_s)
        try:
            async for response in call:
                required_bytes = copy_count * response.remaining_bytes + MIN_FREE_DISK_BYTES
                if not file.tell() and free_bytes < required_bytes:
                    raise UnavailableError(f"a copy of the store needs free_bytes={required_bytes} in {directory}")
                file.write(response.blob)
        finally:
            call.cancel()  # An open call keeps etcd from reusing pages.
        file.flush()
        yield await run_in_thread_to_completion(lambda: EtcdDatabase(file, revision))


@asynccontextmanager
async def download_confirmed_database(
    channels: Sequence[Any], directory: Path, revision: int
) -> AsyncIterator[EtcdDatabase]:
    """Like `download_database` from the first of `channels`. Raise VerificationError if another node's differs."""
    async with AsyncExitStack() as kept_copy:
        async with AsyncExitStack() as other_copies:
            # They start together, because compaction soon ends `revision`.
            downloads = [
                asyncio.create_task(
                    (other_copies if index else kept_copy).enter_async_context(
                        download_database(channel, directory, revision, copy_count=len(channels))
                    )
                )
                for index, channel in enumerate(channels)
            ]
            try:
                digests = {database.digest for database in await asyncio.gather(*downloads)}
            finally:
                for download in downloads:
                    download.cancel()
                await asyncio.gather(*downloads, return_exceptions=True)
        if len(digests) > 1:
            raise VerificationError(f"the copies differ at revision={revision}")
        yield downloads[0].result()
