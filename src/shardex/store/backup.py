"""Backup files: every key of a store at one revision. A backup of either kind of store restores into either kind."""

import contextlib
import mmap
import secrets
import shutil
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import IO, NamedTuple

import msgspec
from blake3 import blake3

from shardex.errors import InvalidInputError, UnavailableError, VerificationError
from shardex.files import open_atomically
from shardex.store.interface import (
    RENUMBERING_KEY,
    ROLLBACK_KEY,
    Entry,
    Export,
    Selector,
    Snapshot,
    Store,
    split_into_batches,
)
from shardex.store.versions import FORMAT_VERSION, FORMAT_VERSION_KEY, decode_format_version, read_format_version

MAGIC = b"shardex backup 1\n"
_DIGEST_SIZE_BYTES = 32
_BODY_OFFSET = len(MAGIC) + _DIGEST_SIZE_BYTES
_MAP_32 = b"\xdf"  # MessagePack's header of a map, followed by a 32-bit count.
_RESTORE_BATCH_SIZE_BYTES = 256 << 10  # etcd keeps its latest 5,500 transactions in memory.
# Holds the digest of the backup from the first write of a restore until its last.
RESTORE_MARKER_KEY = "restore-in-progress"
# A random value that the first backup writes. It tells a store, and every restore of it, from an emptied one.
LINEAGE_KEY = "backup-lineage"
# Each restore or reset starts a branch of the store's history. A key under this prefix counts one branch's backups,
# so a backup of lost writes keeps a count that the store never reaches, however far its revision advances.
BACKUP_COUNT_PREFIX = "backup-count/"


class BackupSummary(NamedTuple):
    key_count: int
    size_bytes: int


class _Backup(NamedTuple):
    digest: bytes
    values: dict[str, memoryview]  # Views of `mapping`.
    mapping: mmap.mmap


async def create_backup(
    store: Store,
    path: Path,
    get_values: Callable[[Export], Iterable[tuple[str, bytes]]],
    get_revision: Callable[[Mapping[str, memoryview]], int],
) -> BackupSummary:
    """Durably write a consistent copy of `store`, which may be in use, to `path`.

    A restore renumbers the revisions, so `get_values` must move any that have a meaning into the values, where
    `get_revision` finds the latest. A backup at `path` is replaced only by a later one of the same store.
    An earlier release's store is only read.
    """
    snapshot = await _read_first_key(store)
    _refuse_interrupted_restore(snapshot)
    if not snapshot.entries:
        raise InvalidInputError(f"the store is empty, so {path} was not written; `shardex store restore` fills it")
    if await read_format_version(store) == FORMAT_VERSION:
        await store.transact({LINEAGE_KEY: 0}, {LINEAGE_KEY: secrets.token_bytes(16)})
        with contextlib.suppress(UnavailableError):  # A store whose disk is full needs its backup most.
            await _increment_backup_count(store)
    async with store.export_entries(path.parent) as export:
        with open_atomically(path) as file:
            _write_backup(file, (item for item in get_values(export) if item[0] not in (ROLLBACK_KEY, RENUMBERING_KEY)))
            values = _map_backup(file, path).values
            previous = _read_previous_values(path)
            if previous and not (_is_ancestor(previous, values) and get_revision(previous) <= get_revision(values)):
                raise InvalidInputError(
                    f"{path} holds a backup of another store, or of a later state of this one, and was not replaced; "
                    "restore it, move it, or choose another file"
                )
    return BackupSummary(len(values), path.stat().st_size)


async def restore_backup(store: Store, path: Path, is_rollback: bool = True) -> BackupSummary:
    """Copy the backup at `path` into `store`, which must be empty or hold an interrupted restore of this backup.

    `is_rollback` is False only if the backup has the store's last write.
    """
    digest, values, mapping = _read_backup(path)
    decode_format_version(values.get(FORMAT_VERSION_KEY, b"1"))
    snapshot = await _read_first_key(store)
    marker = snapshot.entries.get(RESTORE_MARKER_KEY)
    if snapshot.entries and not (marker and marker.value == digest):
        raise InvalidInputError(f"cannot restore {path}: the store is not empty (key={min(snapshot.entries)})")
    await store.transact({}, {RESTORE_MARKER_KEY: digest})
    for batch in split_into_batches(values, _RESTORE_BATCH_SIZE_BYTES):
        await store.transact({}, {key: bytes(value) for key, value in batch.items()})
        mapping.madvise(mmap.MADV_DONTNEED)
    puts = {FORMAT_VERSION_KEY: b"%d" % FORMAT_VERSION}  # No service uses a store that was empty.
    puts[ROLLBACK_KEY if is_rollback else RENUMBERING_KEY] = secrets.token_bytes(16)
    await store.transact({}, puts, [RESTORE_MARKER_KEY])
    return BackupSummary(len(values), len(mapping))


async def require_complete_restore(store: Store) -> None:
    """Raise InvalidInputError if `store` holds only part of a backup, whose restore would overwrite newer values."""
    _refuse_interrupted_restore(await store.read(Selector(RESTORE_MARKER_KEY)))


async def _increment_backup_count(store: Store) -> None:
    entries = (await store.read(Selector(ROLLBACK_KEY), Selector(RENUMBERING_KEY))).entries
    key = BACKUP_COUNT_PREFIX + "".join(entries[name].value.hex() for name in sorted(entries))
    is_committed = False
    while not is_committed:  # Another backup may be running.
        value, revision = (await store.read(Selector(key))).entries.get(key, Entry(b"", 0))
        is_committed = bool(await store.transact({key: revision}, {key: (int.from_bytes(value) + 1).to_bytes(8)}))


def _is_ancestor(previous: Mapping[str, memoryview], values: Mapping[str, memoryview]) -> bool:
    """Return whether the store that has `values` is the one of which the backup `previous` was taken, or follows it."""
    is_same_store = LINEAGE_KEY not in previous or previous[LINEAGE_KEY] == values.get(LINEAGE_KEY)
    return is_same_store and all(
        int.from_bytes(count) <= int.from_bytes(values.get(key, b""))
        for key, count in previous.items()
        if key.startswith(BACKUP_COUNT_PREFIX)
    )


def _refuse_interrupted_restore(snapshot: Snapshot) -> None:
    if RESTORE_MARKER_KEY in snapshot.entries:
        raise InvalidInputError("the store holds an interrupted restore; run the restore again")


async def _read_first_key(store: Store) -> Snapshot:
    """Return no entry if the store is empty. Also read the restore marker."""
    snapshot = await store.read(Selector("", is_prefix=True, limit=3, keys_only=True), Selector(RESTORE_MARKER_KEY))
    snapshot.entries.pop(FORMAT_VERSION_KEY, None)
    snapshot.entries.pop(ROLLBACK_KEY, None)
    return snapshot


def _write_backup(file: IO[bytes], items: Iterable[tuple[str, bytes]]) -> None:
    file.write(MAGIC + bytes(_DIGEST_SIZE_BYTES) + _MAP_32 + bytes(4))
    key_count = 0
    for item in items:
        file.writelines(map(msgspec.msgpack.encode, item))
        key_count += 1
    file.seek(_BODY_OFFSET)
    file.write(_MAP_32 + key_count.to_bytes(4))
    digest = _compute_body_digest(file)
    file.seek(len(MAGIC))
    file.write(digest)
    file.flush()


def _read_previous_values(path: Path) -> dict[str, memoryview]:
    """Return no values unless `path` is a backup that could be restored."""
    with contextlib.suppress(InvalidInputError, VerificationError):
        if path.is_file():
            return _read_backup(path).values
    return {}


def _read_backup(path: Path) -> _Backup:
    with _open_regular_file(path) as file:
        return _map_backup(file, path)


@contextlib.contextmanager
def _open_regular_file(path: Path) -> Iterator[IO[bytes]]:
    """A pipe is copied, because a backup is verified whole before any of it is restored."""
    with path.open("rb") as file:
        if file.seekable():
            yield file
            return
        with tempfile.TemporaryFile() as copy:
            shutil.copyfileobj(file, copy)
            yield copy


def _map_backup(file: IO[bytes], path: Path) -> _Backup:
    file.seek(0)
    if file.read(len(MAGIC)) != MAGIC:
        raise InvalidInputError(f"{path} is not a backup file of version 1")
    digest = file.read(_DIGEST_SIZE_BYTES)
    if _compute_body_digest(file) != digest:
        raise VerificationError(f"{path} is truncated or damaged: its content does not match its digest")
    mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    try:
        values = msgspec.msgpack.decode(memoryview(mapping)[_BODY_OFFSET:], type=dict[str, memoryview])
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is malformed: {error}") from None
    mapping.madvise(mmap.MADV_DONTNEED)
    return _Backup(digest, values, mapping)


def _compute_body_digest(file: IO[bytes]) -> bytes:
    file.seek(_BODY_OFFSET)
    hasher = blake3()
    while chunk := file.read(1 << 20):
        hasher.update(chunk)
    return hasher.digest()
