import sqlite3
import stat
import subprocess
import sys

import pytest

from shardex.errors import InvalidInputError
from shardex.store.connect import open_store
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
    sqlite3.connect(tmp_path / "store.db").execute("PRAGMA user_version = 2").connection.close()
    with pytest.raises(InvalidInputError, match="version=2"):
        await sqlite_store.read()


async def test_damaged_file_is_refused(tmp_path, sqlite_store):
    (tmp_path / "store.db").write_bytes(b"not a database" * 100)
    with pytest.raises(InvalidInputError, match="damaged"):
        await sqlite_store.read()


@pytest.mark.parametrize("url", ["", "sqlite://relative.db", "etcd://", "etcd://localhost", "etcd://localhost:1"])
def test_invalid_url_or_missing_credentials_are_refused(url):
    with pytest.raises(InvalidInputError, match="url="):
        open_store(url)
