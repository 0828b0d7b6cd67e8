"""Typed rows on a store, with a local mirror.

Every write to a table also puts its marker key. The rules of a mirror:

- It applies a watched write only if the marker's put count proves that the watch omitted none. So no promise relies
  on the watch.
- A refresh reads the marker, and waits briefly for the watch to deliver that write. Only otherwise does it read the
  rows, for which etcd scans the whole table. On a busy table, some write is nearly always on its way.
"""

import asyncio
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Generic, TypeVar

import msgspec

from shardex.errors import InvalidInputError, UnavailableError
from shardex.store.interface import (
    BATCH_KEY_COUNT,
    RENUMBERING_KEY,
    ROLLBACK_KEY,
    Entry,
    Selector,
    Snapshot,
    Store,
    Write,
    split_into_batches,
)
from shardex.tasks import run_periodically, run_together, wait_for_event

RowT = TypeVar("RowT")

MAX_UPDATE_ATTEMPT_COUNT = 100
MIN_REFRESH_INTERVAL_S = 0.2
MAX_REFRESH_INTERVAL_S = 1.5
MAX_WATCH_DELAY_S = 0.5  # These two bound a mirror's age when the store's watch misses a write.
_REUSE_KEYS = (ROLLBACK_KEY, RENUMBERING_KEY)  # One of them changes whenever the store uses revisions again.


class Transaction:
    """Conditions and writes, on any tables or plain keys, that commit atomically."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self.conditions: dict[str, int] = {}
        self.puts: dict[str, bytes] = {}
        self.deletes: list[str] = []

    async def commit(self) -> int | None:
        """Return the new revision, or None if a condition failed. See Store.transact."""
        return await self._store.transact(self.conditions, self.puts, self.deletes)


class Table(Generic[RowT]):
    """Rows of `row_type`, stored as a version byte and MessagePack under the key prefix `name/`.

    `rows` and `revisions` mirror the table as of the store revision `revision`. Only `refresh` and
    `mirror_tables` change them; the table's own writes do not. Callers must not modify a mirrored row.
    Rows of `earlier_versions` must decode as `row_type`, which ignores removed fields and has defaults for new ones.
    With a `zlib_dictionary`, which is part of the format, rows of version 2 and later are compressed.
    A change becomes visible only after every earlier change to `dependencies` has.
    """

    def __init__(
        self,
        store: Store,
        name: str,
        row_type: type[RowT],
        version: int = 1,
        earlier_versions: Sequence[int] = (),
        dependencies: Sequence["Table[Any]"] = (),
        zlib_dictionary: bytes | None = None,
    ) -> None:
        self.store = store
        self.name = name
        self.rows: dict[str, RowT] = {}
        self.revisions: dict[str, int] = {}
        self.revision = 0
        self._dependencies = dependencies
        self._zlib_dictionary = zlib_dictionary
        self._version_byte = bytes([version])
        self._readable_version_bytes = [bytes([each]) for each in (*earlier_versions, version)]
        self._decoder = msgspec.msgpack.Decoder(row_type)
        self._row_prefix = f"{name}/rows/"
        self._write_marker_key = f"{name}/written"  # Rewritten by every write.
        self._delete_marker_key = f"{name}/deleted"  # Rewritten by every deletion.
        self._write_marker_revision = 0
        self._reuse_entries: dict[str, Entry] = {}  # Of _REUSE_KEYS, at the last refresh.
        self._listeners: list[Callable[[str, RowT | None], None]] = []
        self._watched_marker = (0, 0)  # The revision and the marker's put count of the latest watched write.
        self._is_watched = False  # Whether the watch has neither failed nor stalled since that write.
        self._watch_progress = asyncio.Event()  # Replaced whenever it is set.
        self._refresh_lock = asyncio.Lock()
        self._rows_lock = asyncio.Lock()  # Watched writes wait for a read of the rows, since they may follow it.
        self._next_refresh: asyncio.Task[None] | None = None

    @property
    def rollback_revision(self) -> int:
        """The revision at which the store last lost writes, as of the last refresh; 0 if it never did."""
        return entry.revision if (entry := self._reuse_entries.get(ROLLBACK_KEY)) else 0

    @property
    def store_id(self) -> bytes:
        """A value that changes whenever the store loses writes or is restored, as of the last refresh."""
        return b"".join(entry.value for entry in self._reuse_entries.values())

    async def get(self, key: str) -> RowT | None:
        """Read one row from the store, not from the mirror."""
        row, _ = await self.get_with_revision(key)
        return row

    async def get_with_revision(self, key: str) -> tuple[RowT | None, int]:
        """Return the row and the revision that wrote it, or (None, 0)."""
        snapshot = await self.store.read(Selector(self._row_prefix + key))
        entry = snapshot.entries.get(self._row_prefix + key)
        return (self._decode_row(key, entry.value), entry.revision) if entry else (None, 0)

    async def get_many(self, keys: Sequence[str]) -> dict[str, tuple[RowT, int]]:
        """Like `get_with_revision` for each of `keys`, without the absent ones. The whole is not one snapshot."""
        rows = {}
        for start in range(0, len(keys), BATCH_KEY_COUNT):
            selectors = [Selector(self._row_prefix + key) for key in keys[start : start + BATCH_KEY_COUNT]]
            for store_key, entry in (await self.store.read(*selectors)).entries.items():
                key = store_key.removeprefix(self._row_prefix)
                rows[key] = self._decode_row(key, entry.value), entry.revision
        return rows

    async def put(self, key: str, row: RowT) -> None:
        await self.write({key: row})

    async def delete(self, key: str) -> None:
        await self.write({}, [key])

    async def insert(self, key: str, row: RowT) -> bool:
        """Write `row` unless `key` exists. Return whether this call wrote it."""
        return await self.compare_and_swap(key, 0, row) is not None

    async def compare_and_swap(self, key: str, expected_revision: int, row: RowT) -> int | None:
        """Write `row` if `key` has `expected_revision` (0: absent). Return the new revision, or None."""
        transaction = Transaction(self.store)
        self.add_condition(transaction, key, expected_revision)
        self.add_put(transaction, key, row)
        return await transaction.commit()

    async def update(self, key: str, function: Callable[[RowT | None], RowT | None]) -> RowT | None:
        """Atomically replace the row (None if absent) with `function(row)`, and return the row now stored.

        If `function` returns None, nothing is written. It is called again after each conflict.
        """
        for _ in range(MAX_UPDATE_ATTEMPT_COUNT):
            row, revision = await self.get_with_revision(key)
            new_row = function(row)
            if new_row is None:
                return row
            if await self.compare_and_swap(key, revision, new_row) is not None:
                return new_row
        raise UnavailableError(f"table={self.name} key={key}: {MAX_UPDATE_ATTEMPT_COUNT} conflicting updates")

    async def write(
        self, puts: Mapping[str, RowT], deletes: Iterable[str] = (), conditions: Mapping[str, int] | None = None
    ) -> bool:
        """Write any number of rows, in as many transactions as needed; the whole is not atomic.

        Every transaction requires `conditions`, whose keys are store keys (see `get_store_key`). Return False at
        the first that fails them.
        """
        changes = {key: self._encode_row(row) for key, row in puts.items()} | dict.fromkeys(deletes, b"")
        for batch in split_into_batches(changes):
            transaction = Transaction(self.store)
            transaction.conditions.update(conditions or {})
            for key, value in batch.items():
                self._add_change(transaction, key, value)
            if await transaction.commit() is None:
                return False
        return True

    async def replace_rows(self, rows: Mapping[str, RowT]) -> bool:
        """Like `write`, for mirrored rows. Return False at the first transaction with a row that has changed since."""
        revisions = dict(self.revisions)
        for batch in split_into_batches({key: self._encode_row(row) for key, row in rows.items()}):
            conditions = {self.get_store_key(key): revisions.get(key, 0) for key in batch}
            if not await self.write({key: rows[key] for key in batch}, conditions=conditions):
                return False
        return True

    def get_store_key(self, key: str) -> str:
        return self._row_prefix + key

    def add_condition(self, transaction: Transaction, key: str, expected_revision: int) -> None:
        transaction.conditions[self._row_prefix + key] = expected_revision

    def add_mirror_condition(self, transaction: Transaction) -> None:
        """Require that the table has had no write since the last refresh."""
        transaction.conditions[self._write_marker_key] = self._write_marker_revision

    def add_put(self, transaction: Transaction, key: str, row: RowT) -> None:
        self._add_change(transaction, key, self._encode_row(row))

    def add_delete(self, transaction: Transaction, key: str) -> None:
        self._add_change(transaction, key, b"")

    def add_listener(self, listener: Callable[[str, RowT | None], None]) -> None:
        """Call `listener(key, row)` after a refresh, for each row that it changed; `row` is None if deleted."""
        self._listeners.append(listener)

    async def refresh(self) -> None:
        """Bring the mirror up to date, by a linearizable read that begins after this call does.

        Concurrent callers share one read. It reads one key if nothing changed or the watch delivers the changes.
        Otherwise it reads the changed rows after a write, and all rows after a deletion.
        """
        if self._next_refresh is None:
            self._next_refresh = asyncio.create_task(self._run_next_refresh())
            # Marks the exception as retrieved, in case every caller was cancelled.
            self._next_refresh.add_done_callback(lambda task: task.cancelled() or task.exception())
        await asyncio.shield(self._next_refresh)

    async def _run_next_refresh(self) -> None:
        async with self._refresh_lock:
            self._next_refresh = None  # Later callers cannot share a read that has begun.
            known_revision = self.revision
            snapshot = await self.store.read(
                Selector(self._write_marker_key, min_revision=known_revision + 1), *map(Selector, _REUSE_KEYS)
            )
            if self._has_lost_writes(snapshot, known_revision):
                await self._reload_rows(_get_reuse_entries(snapshot))
            elif await self._wait_for_marker(snapshot):
                self.revision = max(self.revision, snapshot.revision)
            else:
                await self._read_changes()

    def _has_lost_writes(self, markers: Snapshot, known_revision: int) -> bool:
        """If the store was replaced or lost writes, revisions prove nothing, even if they have caught up."""
        return markers.revision < known_revision or _get_reuse_entries(markers) != self._reuse_entries

    async def _wait_for_marker(self, markers: Snapshot) -> bool:
        """Return whether the mirror includes the write of its marker in `markers`, if that has one."""
        marker = markers.entries.get(self._write_marker_key)
        if marker is None:
            return True
        try:
            async with asyncio.timeout(MAX_WATCH_DELAY_S):
                while self._is_watched and self._watched_marker[0] <= self.revision < marker.revision:
                    await self._watch_progress.wait()
        except TimeoutError:
            self._set_watched(False)
        return self.revision >= marker.revision

    def _set_watched(self, is_watched: bool) -> None:
        self._is_watched = is_watched
        self._watch_progress.set()
        self._watch_progress = asyncio.Event()

    async def _reload_rows(self, reuse_entries: dict[str, Entry]) -> None:
        async with self._rows_lock:
            snapshot = await self._read_all_rows()
            await self._refresh_dependencies()
            self.revisions, self._reuse_entries = dict.fromkeys(self.revisions, 0), reuse_entries
            self._watched_marker = (0, 0)
            self._apply_snapshot(snapshot, deleted_keys=None)

    async def _read_changes(self) -> None:
        async with self._rows_lock:
            snapshot = await self.store.read(
                Selector(self._write_marker_key),
                Selector(self._delete_marker_key, min_revision=self.revision + 1),
                Selector(self._row_prefix, is_prefix=True, min_revision=self.revision + 1),
            )
            has_deletions = self._delete_marker_key in snapshot.entries and bool(self.rows)
            if has_deletions:
                snapshot = await self._read_all_rows()
            await self._refresh_dependencies()
            self._apply_snapshot(snapshot, deleted_keys=None if has_deletions else ())

    async def _refresh_dependencies(self) -> None:
        if self._dependencies:
            await refresh_tables(self.store, self._dependencies)

    async def _apply_write(self, write: Write) -> bool:
        """Return whether the mirror now includes `write`. It does not if an earlier write may be missing."""
        async with self._rows_lock:
            revision, put_count = write.puts.revision, write.put_counts[self._write_marker_key]
            previous_marker = self._watched_marker if put_count > 1 else (0, 0)
            is_next = previous_marker == (self._write_marker_revision, put_count - 1)
            self._watched_marker = revision, put_count
            if revision > self.revision and is_next and not self._dependencies:
                self._apply_snapshot(write.puts, [key.removeprefix(self._row_prefix) for key in write.deleted_keys])
            self._set_watched(not self._dependencies)
            return revision <= self.revision

    async def _read_all_rows(self) -> Snapshot:
        return await self.store.read(Selector(self._write_marker_key), Selector(self._row_prefix, is_prefix=True))

    def _apply_snapshot(self, snapshot: Snapshot, deleted_keys: Iterable[str] | None) -> None:
        """If `deleted_keys` is None, `snapshot` has every row."""
        write_marker = snapshot.entries.pop(self._write_marker_key, None)
        snapshot.entries.pop(self._delete_marker_key, None)
        entries = {key.removeprefix(self._row_prefix): entry for key, entry in snapshot.entries.items()}
        changed_rows = {
            key: self._decode_row(key, entry.value)
            for key, entry in entries.items()
            if entry.revision != self.revisions.get(key)
        }
        deleted_keys = self.rows.keys() - entries.keys() if deleted_keys is None else self.rows.keys() & deleted_keys
        for key in deleted_keys:
            del self.rows[key], self.revisions[key]
        self.rows.update(changed_rows)
        self.revisions.update({key: entries[key].revision for key in changed_rows})
        self.revision = snapshot.revision
        self._write_marker_revision = write_marker.revision if write_marker else 0
        for listener in self._listeners:
            for key in (*deleted_keys, *changed_rows):
                listener(key, changed_rows.get(key))

    def _add_change(self, transaction: Transaction, key: str, value: bytes) -> None:
        """Add a put of an encoded row, or a deletion if `value` is empty."""
        transaction.puts[self._write_marker_key] = b""
        if value:
            transaction.puts[self._row_prefix + key] = value
        else:
            transaction.puts[self._delete_marker_key] = b""
            transaction.deletes.append(self._row_prefix + key)

    def _encode_row(self, row: RowT) -> bytes:
        payload = msgspec.msgpack.encode(row)
        if self._zlib_dictionary is not None:
            compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, memLevel=4, zdict=self._zlib_dictionary)
            payload = compressor.compress(payload) + compressor.flush()
        return self._version_byte + payload

    def _decode_row(self, key: str, value: bytes) -> RowT:
        if value[:1] not in self._readable_version_bytes:
            raise InvalidInputError(
                f"table={self.name} key={key} has version=0x{value[:1].hex()}; expected 0x{self._version_byte.hex()}"
            )
        try:
            payload: bytes | memoryview = memoryview(value)[1:]
            if self._zlib_dictionary is not None and value[0] > 1:
                payload = zlib.decompressobj(-zlib.MAX_WBITS, self._zlib_dictionary).decompress(payload)
            return self._decoder.decode(payload)
        except (msgspec.DecodeError, zlib.error) as error:
            raise InvalidInputError(f"table={self.name} key={key} is malformed: {error}") from None


def _get_reuse_entries(snapshot: Snapshot) -> dict[str, Entry]:
    return {key: snapshot.entries[key] for key in _REUSE_KEYS if key in snapshot.entries}


async def refresh_tables(store: Store, tables: Sequence[Table[Any]]) -> None:
    """Refresh `tables`, with a single read if none has changed. Their `revision` then stays as it is."""
    revisions = [table.revision for table in tables]
    snapshot = await store.read(
        *(Selector(table._write_marker_key, min_revision=table.revision + 1) for table in tables),
        *map(Selector, _REUSE_KEYS),
    )

    async def refresh_table(table: Table[Any], revision: int) -> None:
        if table._has_lost_writes(snapshot, revision) or not await table._wait_for_marker(snapshot):
            await table.refresh()

    await asyncio.gather(
        *(
            refresh_table(table, revision)
            for table, revision in zip(tables, revisions, strict=True)
            if table._write_marker_key in snapshot.entries or table._has_lost_writes(snapshot, revision)
        )
    )


async def mirror_tables(store: Store, tables: Sequence[Table[Any]]) -> None:
    """Keep the mirrors of `tables` current, until cancelled."""
    is_stale = asyncio.Event()

    async def apply_writes() -> None:
        async for write in store.watch_prefixes([f"{table.name}/" for table in tables]):
            table = write and next((each for each in tables if each._write_marker_key in write.puts.entries), None)
            if write is None:
                stop_waiting_for_watch()
            if not (write and table and await table._apply_write(write)):
                is_stale.set()

    def stop_waiting_for_watch() -> None:
        for table in tables:
            table._set_watched(False)

    async def refresh_when_stale() -> None:
        await wait_for_event(is_stale, MAX_REFRESH_INTERVAL_S)
        is_stale.clear()
        await refresh_tables(store, tables)

    try:
        await run_together(apply_writes(), run_periodically(refresh_when_stale, MIN_REFRESH_INTERVAL_S))
    finally:
        stop_waiting_for_watch()
