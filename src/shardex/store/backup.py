"""Backup files: every key of a store at one revision. A backup of either kind of store restores into either kind."""

from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import msgspec
from blake3 import blake3

from shardex.errors import InvalidInputError, VerificationError
from shardex.files import write_atomically
from shardex.store.interface import Selector, Snapshot, Store, split_into_batches

MAGIC = b"shardex backup 1\n"
_DIGEST_SIZE_BYTES = 32
# Holds the digest of the backup from the first write of a restore until its last.
RESTORE_MARKER_KEY = "restore-in-progress"


class BackupSummary(NamedTuple):
    key_count: int
    size_bytes: int


async def create_backup(store: Store, path: Path, get_values: Callable[[Snapshot], dict[str, bytes]]) -> BackupSummary:
    """Durably write a consistent copy of `store`, which may be in use, to `path`.

    A restore renumbers the revisions, so `get_values` must move any that have a meaning into the values.
    """
    snapshot = await store.read(Selector("", is_prefix=True))
    _refuse_interrupted_restore(snapshot)
    values = get_values(snapshot)
    body = msgspec.msgpack.encode(values)
    write_atomically(path, MAGIC + blake3(body).digest() + body)
    return BackupSummary(len(values), path.stat().st_size)


async def restore_backup(store: Store, path: Path) -> BackupSummary:
    """Copy the backup at `path` into `store`, which must be empty or hold an interrupted restore of this backup."""
    digest, values = _read_backup(path)
    snapshot = await store.read(Selector("", is_prefix=True, limit=1, keys_only=True), Selector(RESTORE_MARKER_KEY))
    marker = snapshot.entries.get(RESTORE_MARKER_KEY)
    if snapshot.entries and not (marker and marker.value == digest):
        raise InvalidInputError(f"cannot restore {path}: the store is not empty (key={min(snapshot.entries)})")
    await store.transact({}, {RESTORE_MARKER_KEY: digest})
    for batch in split_into_batches(values):
        await store.transact({}, batch)
    await store.transact({}, {}, [RESTORE_MARKER_KEY])
    return BackupSummary(len(values), path.stat().st_size)


async def require_complete_restore(store: Store) -> None:
    """Raise InvalidInputError if `store` holds only part of a backup, whose restore would overwrite newer values."""
    _refuse_interrupted_restore(await store.read(Selector(RESTORE_MARKER_KEY)))


def _refuse_interrupted_restore(snapshot: Snapshot) -> None:
    if RESTORE_MARKER_KEY in snapshot.entries:
        raise InvalidInputError("the store holds an interrupted restore; run the restore again")


def _read_backup(path: Path) -> tuple[bytes, dict[str, bytes]]:
    with path.open("rb") as file:
        if file.read(len(MAGIC)) != MAGIC:
            raise InvalidInputError(f"{path} is not a backup file of version 1")
        digest, body = file.read(_DIGEST_SIZE_BYTES), file.read()
    if blake3(body).digest() != digest:
        raise VerificationError(f"{path} is truncated or damaged: its content does not match its digest")
    try:
        return digest, msgspec.msgpack.decode(body, type=dict[str, bytes])
    except msgspec.DecodeError as error:
        raise InvalidInputError(f"{path} is malformed: {error}") from None
