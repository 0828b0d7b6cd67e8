"""The embedded store: one SQLite file, shared by the processes of one machine."""

import asyncio
import fcntl
import sqlite3
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from shardex.errors import InvalidInputError, UnavailableError
from shardex.store.interface import Entry, Selector, Snapshot, get_key_range, validate_transaction

SCHEMA_VERSION = 1
WATCH_INTERVAL_S = 0.1
ResultT = TypeVar("ResultT")

_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS entry_revisions ON entries (key, revision);
CREATE TABLE IF NOT EXISTS counter (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
INSERT OR IGNORE INTO counter VALUES (0, 1);
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""


class _Session:
    """One connection and the thread that uses it."""

    def __init__(self, path: Path, timeout_s: float, begin_statement: str) -> None:
        self._path = path
        self._timeout_s = timeout_s
        self._begin_statement = begin_statement
        self._connection: sqlite3.Connection | None = None
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._is_closed = False

    async def run_transaction(self, function: Callable[[sqlite3.Connection], ResultT]) -> ResultT:
        if self._is_closed:
            raise UnavailableError(f"store path={self._path} is closed")
        try:
            return await asyncio.wrap_future(self._executor.submit(self._run_blocking, function))
        except (sqlite3.OperationalError, OSError) as error:  # Lock timeout, full disk or I/O error.
            raise UnavailableError(f"store path={self._path}: {error}") from error
        except sqlite3.DatabaseError as error:
            raise InvalidInputError(f"store path={self._path} is damaged: {error}") from error

    def _run_blocking(self, function: Callable[[sqlite3.Connection], ResultT]) -> ResultT:
        if self._connection is None:
            self._connection = _connect(self._path, self._timeout_s)
        with self._connection as connection:
            connection.execute(self._begin_statement)
            return function(connection)

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            await asyncio.wrap_future(self._executor.submit(self._close_blocking))
            self._executor.shutdown(wait=False)

    def _close_blocking(self) -> None:
        if self._connection:
            self._connection.close()


class SqliteStore:
    """Implements Store. Reads have their own connection, so they do not wait for a write's fsync."""

    def __init__(self, path: Path, timeout_s: float = 5.0) -> None:
        self._reader = _Session(path, timeout_s, "BEGIN")
        self._writer = _Session(path, timeout_s, "BEGIN IMMEDIATE")

    async def read(self, *selectors: Selector) -> Snapshot:
        return await self._reader.run_transaction(lambda connection: _read_snapshot(connection, selectors))

    async def transact(
        self, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str] = ()
    ) -> int | None:
        validate_transaction(conditions, puts, deletes)
        arguments = dict(conditions), dict(puts), tuple(deletes)  # The thread may outlive a cancelled caller.
        return await self._writer.run_transaction(lambda connection: _apply_transaction(connection, *arguments))

    async def watch_prefixes(self, prefixes: Sequence[str]) -> AsyncIterator[None]:
        while True:  # SQLite reports no other process's writes, and a read is cheap.
            yield None
            await asyncio.sleep(WATCH_INTERVAL_S)

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()


def _connect(path: Path, timeout_s: float) -> sqlite3.Connection:
    # SQLite ignores the lock timeout while it switches to WAL mode, so concurrent creators take turns.
    with open(f"{path}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not path.exists():  # Closing a descriptor of an open database would drop this process's POSIX locks.
            path.touch(0o600)
        connection = sqlite3.connect(path, timeout=timeout_s, isolation_level=None)
        try:
            _initialize_schema(connection, path)
        except BaseException:
            connection.close()
            raise
    return connection


def _initialize_schema(connection: sqlite3.Connection, path: Path) -> None:
    connection.executescript("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version == 0:
        connection.executescript("PRAGMA journal_mode = WAL;" + _SCHEMA)
    elif version != SCHEMA_VERSION:
        raise InvalidInputError(f"store path={path} has schema version={version}; expected {SCHEMA_VERSION}")


def _read_snapshot(connection: sqlite3.Connection, selectors: Sequence[Selector]) -> Snapshot:
    (revision,) = connection.execute("SELECT revision FROM counter").fetchone()
    entries = {}
    for selector in selectors:
        value_column = "x''" if selector.keys_only else "value"
        rows = connection.execute(
            f"SELECT key, {value_column}, revision FROM entries INDEXED BY entry_revisions"
            " WHERE key >= ? AND key < ? AND revision >= ? ORDER BY key LIMIT ?",
            (*get_key_range(selector), selector.min_revision, selector.limit or -1),
        )
        entries.update({key: Entry(value, entry_revision) for key, value, entry_revision in rows})
    return Snapshot(revision, entries)


def _apply_transaction(
    connection: sqlite3.Connection, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str]
) -> int | None:
    # One statement per kind of operation: every statement releases the GIL while the write lock is held.
    if conditions:
        query = f"SELECT key, revision FROM entries WHERE key IN ({_repeat('?', len(conditions))})"
        revisions = dict(connection.execute(query, tuple(conditions)))
        if any(revisions.get(key, 0) != expected for key, expected in conditions.items()):
            return None
    [(revision,)] = connection.execute("UPDATE counter SET revision = revision + 1 RETURNING revision")
    if puts:
        parameters = [column for key, value in puts.items() for column in (key, revision, value)]
        connection.execute(f"INSERT OR REPLACE INTO entries VALUES {_repeat('(?, ?, ?)', len(puts))}", parameters)
    if deletes:
        connection.execute(f"DELETE FROM entries WHERE key IN ({_repeat('?', len(deletes))})", deletes)
    return int(revision)


def _repeat(placeholder: str, count: int) -> str:
    return ", ".join([placeholder] * count)
