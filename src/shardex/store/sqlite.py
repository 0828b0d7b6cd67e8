"""The embedded store: one SQLite file, shared by the processes of one machine."""

import asyncio
import contextlib
import fcntl
import functools
import os
import secrets
import sqlite3
from collections.abc import AsyncIterator, Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from shardex.errors import InvalidInputError, UnavailableError, VerificationError
from shardex.files import sync_directory, write_atomically
from shardex.store.checksums import compute_checksum
from shardex.store.interface import ROLLBACK_KEY, Entry, Export, Selector, Snapshot, get_key_range, validate_transaction

SCHEMA_VERSION = 2
WATCH_INTERVAL_S = 0.1
_MAX_STATEMENT_ROW_COUNT = 249  # Of 4 columns: SQLite before 3.32 allows 999 parameters.
_INDEX_NAMES = ("sqlite_autoindex_entries_1", "entry_revisions")
ResultT = TypeVar("ResultT")

_SCHEMA_1 = """
CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, revision INTEGER NOT NULL, value BLOB NOT NULL);
CREATE INDEX IF NOT EXISTS entry_revisions ON entries (key, revision);
CREATE TABLE IF NOT EXISTS counter (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
INSERT OR IGNORE INTO counter VALUES (0, 1);
"""
_SCHEMA_2 = """
ALTER TABLE entries ADD COLUMN checksum BLOB;
UPDATE entries SET checksum = compute_checksum(key, revision, value);
ALTER TABLE counter ADD COLUMN checksum BLOB;
UPDATE counter SET checksum = compute_checksum('', revision, x'');
PRAGMA user_version = 2;
"""


class _Session:
    """One connection and the thread that uses it."""

    def __init__(self, path: Path, connect: Callable[[], sqlite3.Connection], begin_statement: str) -> None:
        self._path = path
        self._connect = connect
        self._begin_statement = begin_statement
        self._connection: sqlite3.Connection | None = None
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        self._is_closed = False

    async def run_transaction(self, function: Callable[[sqlite3.Connection], ResultT]) -> ResultT:
        if self._is_closed:
            raise UnavailableError(f"store path={self._path} is closed")
        with _convert_errors(self._path):
            return await asyncio.wrap_future(self._executor.submit(self._run_blocking, function))

    def _run_blocking(self, function: Callable[[sqlite3.Connection], ResultT]) -> ResultT:
        if self._connection is None:
            self._connection = self._connect()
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
    """Implements Store. Reads have their own connection, so they do not wait for a write's fsync.

    Unless it `can_migrate` a file with an earlier schema, it reads a temporary copy of that file, and cannot write.
    """

    def __init__(self, path: Path, timeout_s: float = 5.0, can_migrate: bool = True) -> None:
        self._path = path
        self._connect = functools.partial(_connect, path, timeout_s, can_migrate)
        self._reader = _Session(path, self._connect, "BEGIN")
        self._writer = _Session(path, self._connect, "BEGIN IMMEDIATE")

    async def read(self, *selectors: Selector) -> Snapshot:
        return await self._reader.run_transaction(lambda connection: _read_snapshot(connection, selectors))

    async def transact(
        self, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str] = ()
    ) -> int | None:
        validate_transaction(conditions, puts, deletes)
        arguments = dict(conditions), dict(puts), tuple(deletes)  # The thread may outlive a cancelled caller.
        revision = await self._writer.run_transaction(lambda connection: _apply_transaction(connection, *arguments))
        if revision:
            _record_revision(self._path, revision)
        return revision

    @contextlib.asynccontextmanager
    async def export_entries(self, scratch_directory: Path) -> AsyncIterator[Export]:
        with _convert_errors(self._path), contextlib.closing(self._connect()) as connection:
            connection.execute("BEGIN")
            yield Export(_read_revision(connection), _iterate_entries(connection, Selector("", is_prefix=True)))

    async def watch_prefixes(self, prefixes: Sequence[str]) -> AsyncIterator[None]:
        while True:  # SQLite reports no other process's writes, and a read is cheap.
            yield None
            await asyncio.sleep(WATCH_INTERVAL_S)

    async def find_unresponsive_nodes(self, timeout_s: float) -> list[str]:
        return []

    async def close(self) -> None:
        await self._reader.close()
        await self._writer.close()


@contextlib.contextmanager
def _convert_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (sqlite3.OperationalError, OSError) as error:  # Lock timeout, full disk or I/O error.
        raise UnavailableError(f"store path={path}: {error}") from error
    except VerificationError as error:
        raise UnavailableError(f"store path={path} is damaged, and needs a restore: {error}") from None
    except (sqlite3.DatabaseError, UnicodeDecodeError) as error:  # SQLite quotes a damaged schema in its message.
        raise InvalidInputError(f"store path={path} is damaged: {error}") from error


def _connect(path: Path, timeout_s: float, can_migrate: bool) -> sqlite3.Connection:
    # SQLite ignores the lock timeout while it switches to WAL mode, so concurrent creators take turns.
    with open(f"{path}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not path.exists():  # Closing a descriptor of an open database would drop this process's POSIX locks.
            _get_revision_path(path).unlink(missing_ok=True)
            _get_loss_marker_path(path).unlink(missing_ok=True)
            path.touch(0o600)
        connection = sqlite3.connect(path, timeout=timeout_s, isolation_level=None)
        try:
            if connection.execute("PRAGMA user_version").fetchone() == (1,):
                if not can_migrate:
                    return _open_migrated_copy(connection, path)
                _require_sole_connection(connection, path)
            _initialize_schema(connection, path)
            _require_recorded_revision(connection, path)
            _record_accepted_loss(connection, path)
        except BaseException:
            connection.close()
            raise
    return connection


def _open_migrated_copy(connection: sqlite3.Connection, path: Path) -> sqlite3.Connection:
    """Close `connection`. SQLite deletes the copy when that is closed."""
    copy = sqlite3.connect("", isolation_level=None)
    with contextlib.closing(connection):
        connection.backup(copy)
    _initialize_schema(copy, path)
    copy.execute("PRAGMA query_only = ON")
    return copy


def _require_sole_connection(connection: sqlite3.Connection, path: Path) -> None:
    """Each connection to a file in WAL mode holds a shared lock, which an exclusive locking mode waits for."""
    try:
        connection.executescript("PRAGMA locking_mode = EXCLUSIVE; BEGIN IMMEDIATE; COMMIT")
    except sqlite3.OperationalError as error:
        raise UnavailableError(
            f"cannot migrate store path={path} while a service of an earlier release has it open; stop it ({error})"
        ) from None
    connection.execute("PRAGMA locking_mode = NORMAL")


def _initialize_schema(connection: sqlite3.Connection, path: Path) -> None:
    connection.executescript("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version not in (0, 1, SCHEMA_VERSION):
        raise InvalidInputError(f"store path={path} has schema version={version}; expected {SCHEMA_VERSION}")
    if version != SCHEMA_VERSION:
        connection.create_function("compute_checksum", 3, _compute_row_checksum)
        connection.executescript(f"PRAGMA journal_mode = WAL; BEGIN IMMEDIATE; {_SCHEMA_1} {_SCHEMA_2} COMMIT;")


def _get_revision_path(path: Path) -> Path:
    return Path(f"{path}.revision")


def _get_loss_marker_path(path: Path) -> Path:
    return Path(f"{path}.lost-writes")


def _record_revision(path: Path, revision: int) -> None:
    """Record a lower bound of the store's revision. It need not be durable, or the latest."""
    with contextlib.suppress(OSError):
        descriptor = os.open(_get_revision_path(path), os.O_WRONLY | os.O_CREAT, 0o600)
        try:
            os.write(descriptor, revision.to_bytes(8))
        finally:
            os.close(descriptor)


def _require_recorded_revision(connection: sqlite3.Connection, path: Path) -> None:
    """SQLite silently drops the transactions after a damaged frame of its write-ahead log."""
    revision_path = _get_revision_path(path)
    recorded_revision = int.from_bytes(revision_path.read_bytes()) if revision_path.exists() else 0
    if (revision := _read_revision(connection)) < recorded_revision:
        write_atomically(_get_loss_marker_path(path), b"")
        raise VerificationError(
            f"it has revision={revision}, but had {recorded_revision}; to accept the loss, delete {revision_path}"
        )


def _record_accepted_loss(connection: sqlite3.Connection, path: Path) -> None:
    """The lost writes may have deleted an API key, so clients must treat them as a restore."""
    if (marker_path := _get_loss_marker_path(path)).exists():
        with connection:
            connection.execute("BEGIN IMMEDIATE")
            _apply_transaction(connection, {}, {ROLLBACK_KEY: secrets.token_bytes(16)}, ())
        marker_path.unlink()
        sync_directory(path.parent)


def _compute_row_checksum(key: str, revision: int, value: bytes) -> bytes:
    return compute_checksum(f"{key}\0{revision}".encode(), value)


def _read_revision(connection: sqlite3.Connection) -> int:
    rows = connection.execute("SELECT revision, checksum FROM counter").fetchall()
    if len(rows) != 1 or rows[0][1] != _compute_row_checksum("", rows[0][0], b""):
        raise VerificationError("its revision does not match its checksum")
    return int(rows[0][0])


def _read_snapshot(connection: sqlite3.Connection, selectors: Sequence[Selector]) -> Snapshot:
    revision = _read_revision(connection)
    return Snapshot(revision, dict(item for selector in selectors for item in _iterate_entries(connection, selector)))


def _iterate_entries(connection: sqlite3.Connection, selector: Selector) -> Iterator[tuple[str, Entry]]:
    # A checksum cannot show a row that a damaged index omits. The primary key has an index of its own, so compare both.
    key_range = get_key_range(selector)
    counts = [f"(SELECT count(*) FROM entries INDEXED BY {name} WHERE key >= ?1 AND key < ?2)" for name in _INDEX_NAMES]
    if not connection.execute(f"SELECT {' = '.join(counts)}", key_range).fetchone()[0]:
        raise VerificationError(f"its indexes disagree at key={selector.key!r}")
    # A listing reads no value, so the table's own copies of the key and the revision confirm those of the index.
    comparison = "(SELECT key = listed.key AND revision = listed.revision FROM entries WHERE rowid = listed.rowid)"
    value_columns = f"x'', {comparison}" if selector.keys_only else "CAST(value AS BLOB), checksum"
    for key, revision, value, checksum in connection.execute(
        f"SELECT key, revision, {value_columns} FROM entries AS listed INDEXED BY entry_revisions"
        # A row whose revision is damaged, to NULL or a negative number, must reach the checksum.
        " WHERE key >= ? AND key < ? AND (revision BETWEEN 1 AND ?) IS NOT 1 ORDER BY key LIMIT ?",
        (*key_range, selector.min_revision - 1, selector.limit or -1),
    ):
        if selector.keys_only and not checksum:
            raise VerificationError(f"key={key!r} differs between its index and its table")
        if not selector.keys_only and (value is None or checksum != _compute_row_checksum(key, revision, value)):
            raise VerificationError(f"key={key!r} does not match its checksum")
        yield key, Entry(value, revision)


def _apply_transaction(
    connection: sqlite3.Connection, conditions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Sequence[str]
) -> int | None:
    # Few statements per kind of operation: every statement releases the GIL while the write lock is held.
    query = "SELECT key, revision FROM entries WHERE key IN ({})"
    revisions = dict(_execute_for_rows(connection, query, "?", [(key,) for key in conditions]))
    if any(revisions.get(key, 0) != expected for key, expected in conditions.items()):
        return None
    revision = _read_revision(connection) + 1
    counter = revision, _compute_row_checksum("", revision, b"")
    connection.execute("UPDATE counter SET revision = ?, checksum = ?", counter)
    rows = [(key, revision, value, _compute_row_checksum(key, revision, value)) for key, value in puts.items()]
    _execute_for_rows(connection, "INSERT OR REPLACE INTO entries VALUES {}", "(?, ?, ?, ?)", rows)
    _execute_for_rows(connection, "DELETE FROM entries WHERE key IN ({})", "?", [(key,) for key in deletes])
    return revision


def _execute_for_rows(
    connection: sqlite3.Connection, statement: str, placeholder: str, rows: Sequence[Sequence[object]]
) -> list[Any]:
    """Run `statement`, with one `placeholder` per row in place of its braces, and return its results."""
    results = []
    for start in range(0, len(rows), _MAX_STATEMENT_ROW_COUNT):
        batch = rows[start : start + _MAX_STATEMENT_ROW_COUNT]
        parameters = [column for row in batch for column in row]
        results += connection.execute(statement.format(", ".join([placeholder] * len(batch))), parameters).fetchall()
    return results
