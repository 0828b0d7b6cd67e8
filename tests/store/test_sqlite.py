import contextlib
import random
import re
import sqlite3
import stat
import subprocess
import sys

import pytest

from shardex.errors import InvalidInputError, ShardexError, UnavailableError
from shardex.store.connect import open_store
from shardex.store.interface import ROLLBACK_KEY, Selector
from shardex.store.table import Table

INCREMENT_PROGRAM = """
import asyncio, sys
from shardex.store.connect import open_store
from shardex.store.table import Table

async def increment_counter():
    table = Table(open_store(sys.argv[1], timeout_s=60), "table", int)
    for _ in range(20):
        await table.update("counter", lambda row: (row or 0) + 1)

asyncio.run(increment_counter())
"""


async def test_processes_create_and_share_one_file(tmp_path, sqlite_store):
    command = [sys.executable, "-c", INCREMENT_PROGRAM, f"sqlite://{tmp_path}/store.db"]
    processes = [subprocess.Popen(command) for _ in range(4)]
    assert [process.wait() for process in processes] == [0] * 4
    assert await Table(sqlite_store, "table", int).get("counter") == 80
    assert stat.S_IMODE((tmp_path / "store.db").stat().st_mode) == 0o600


async def test_newer_schema_is_refused(tmp_path, sqlite_store):
    sqlite3.connect(tmp_path / "store.db").execute("PRAGMA user_version = 3").connection.close()
    with pytest.raises(InvalidInputError, match="version=3"):
        await sqlite_store.read()


async def test_damaged_file_is_refused(tmp_path, sqlite_store):
    (tmp_path / "store.db").write_bytes(b"not a database" * 100)
    with pytest.raises(InvalidInputError, match="damaged"):
        await sqlite_store.read()


@pytest.mark.parametrize("url", ["", "sqlite://relative.db", "etcd://", "etcd://localhost", "etcd://localhost:1"])
def test_invalid_url_or_missing_credentials_are_refused(url):
    with pytest.raises(InvalidInputError, match="url="):
        open_store(url)


async def read_rows(path, keys):
    """Return the results of a prefix read and of a read of each key. An error gives None."""
    store, results = open_store(f"sqlite://{path}"), []
    for selectors in ([Selector("balance/", is_prefix=True)], map(Selector, keys)):
        results.append(None)
        with contextlib.suppress(ShardexError):
            results[-1] = await store.read(*selectors)
    await store.close()
    return results


async def test_flipped_bit_is_an_error_or_changes_nothing(tmp_path, sqlite_store):
    values = {f"balance/{index:02}": b"credit %d" % index for index in range(12)}
    await sqlite_store.transact({}, values)
    await sqlite_store.close()
    path, generator = tmp_path / "store.db", random.Random(0)
    content, expected = path.read_bytes(), await read_rows(path, values)
    assert len(expected[0].entries) == len(values)
    error_count = 0
    for offset in generator.sample([offset for offset, byte in enumerate(content) if byte], 400):
        damaged = bytearray(content)
        damaged[offset] ^= 1 << generator.randrange(8)
        path.write_bytes(damaged)
        results = await read_rows(path, values)
        assert all(result in (None, expected[0]) for result in results), f"offset={offset}"
        error_count += None in results
    assert error_count > 100


async def test_damaged_key_is_never_listed(tmp_path, sqlite_store):
    await sqlite_store.transact({}, {"parts/first": b"", "parts/later": b""})
    await sqlite_store.close()
    path, selector = tmp_path / "store.db", Selector("parts/", is_prefix=True, keys_only=True)
    content, error_count = path.read_bytes(), 0
    for match in re.finditer(b"later", content):  # In the table, and in each index.
        path.write_bytes(content[: match.start()] + b"laser" + content[match.end() :])
        store = open_store(f"sqlite://{path}")
        try:
            assert list((await store.read(selector)).entries) == ["parts/first", "parts/later"]
        except ShardexError:
            error_count += 1
        await store.close()
    assert error_count


async def test_damaged_write_ahead_log_is_an_error_instead_of_an_earlier_state(tmp_path, sqlite_store):
    await sqlite_store.transact({}, {"balance": b"earlier"})
    await sqlite_store.transact({}, {"balance": b"acknowledged"})
    for path in list(tmp_path.glob("store.db*")):  # As a crash leaves them. `cp` keeps this process's locks intact.
        subprocess.run(["cp", path, tmp_path / path.name.replace("store", "crashed")], check=True)
    log_path = tmp_path / "crashed.db-wal"
    log_path.write_bytes(log_path.read_bytes().replace(b"acknowledged", b"acknowledgee"))
    store = open_store(f"sqlite://{tmp_path}/crashed.db")
    with pytest.raises(UnavailableError, match="damaged"):
        await store.read(Selector("balance"))
    (tmp_path / "crashed.db.revision").unlink()  # The operator accepts the loss.
    entries = (await store.read(Selector("balance"), Selector(ROLLBACK_KEY))).entries
    await store.close()
    assert entries["balance"].value == b"earlier" and entries[ROLLBACK_KEY].revision > entries["balance"].revision
    reopened_store = open_store(f"sqlite://{tmp_path}/crashed.db")
    assert (await reopened_store.read(Selector("balance"), Selector(ROLLBACK_KEY))).entries == entries
    await reopened_store.close()


async def test_deleted_store_can_be_created_again_for_a_restore(tmp_path, sqlite_store):
    await sqlite_store.transact({}, {"balance": b""})
    await sqlite_store.close()
    (tmp_path / "store.db").unlink()
    store = open_store(f"sqlite://{tmp_path}/store.db")
    assert not (await store.read(Selector("balance"))).entries
    await store.close()


async def test_statements_suit_sqlite_before_3_32(sqlite_store, monkeypatch):
    connect, statements = sqlite3.connect, []

    def connect_with_old_limits(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
        connection.set_trace_callback(statements.append)
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_with_old_limits)
    keys = list(map(str, range(1024)))
    assert await sqlite_store.transact(dict.fromkeys(keys, 0), dict.fromkeys(keys, b""))
    assert await sqlite_store.transact({}, {}, keys)
    assert statements and not any("RETURNING" in statement for statement in statements)
