"""One release's values never reach another's services."""

import asyncio

import pytest

from shardex.errors import InvalidInputError
from shardex.store import versions
from shardex.store.backup import create_backup, restore_backup
from shardex.store.interface import Selector
from shardex.store.versions import (
    FORMAT_VERSION,
    FORMAT_VERSION_KEY,
    read_format_version,
    require_current_format,
    upgrade_store,
)


async def read_entries(store):
    return (await store.read(Selector("", is_prefix=True))).entries


async def back_up_store(store, path):
    return await create_backup(store, path, lambda export: ((k, e.value) for k, e in export.entries), lambda _: 0)


async def test_new_store_gets_the_current_version_and_counts_as_empty(store, tmp_path):
    await asyncio.gather(require_current_format(store), upgrade_store(store))
    assert await read_format_version(store) == FORMAT_VERSION
    with pytest.raises(InvalidInputError, match="the store is empty"):
        await back_up_store(store, tmp_path / "backup")


async def test_earlier_store_is_refused_and_backed_up_without_a_write(store, tmp_path):
    await store.transact({}, {"key": b"value"})
    entries = await read_entries(store)
    with pytest.raises(InvalidInputError, match="stop every service"):
        await require_current_format(store)
    for _ in range(2):
        assert (await back_up_store(store, tmp_path / "backup")).key_count == 1
    assert await read_entries(store) == entries

    await store.transact({}, {}, ["key"])
    await require_current_format(store)
    await restore_backup(store, tmp_path / "backup")
    await require_current_format(store)
    assert (await read_entries(store))["key"].value == b"value"


async def test_upgrade_waits_until_the_earlier_services_stop_writing(store, monkeypatch):
    write_count = 0

    async def write_heartbeat_during_first_intervals(_):
        nonlocal write_count
        assert await read_format_version(store) == 1
        if write_count < 3:
            write_count += 1
            await store.transact({}, {"heartbeat": b""})

    await store.transact({}, {"key": b"value"})
    monkeypatch.setattr(versions, "asyncio", type("Clock", (), {"sleep": write_heartbeat_during_first_intervals}))
    await upgrade_store(store)
    assert (write_count, await read_format_version(store)) == (3, FORMAT_VERSION)


async def test_later_store_is_refused(sqlite_store, tmp_path):
    await sqlite_store.transact({}, {"key": b"value", FORMAT_VERSION_KEY: b"%d" % (FORMAT_VERSION + 1)})
    for function in (require_current_format, upgrade_store, lambda store: back_up_store(store, tmp_path / "backup")):
        with pytest.raises(InvalidInputError, match="upgrade shardex on this machine"):
            await function(sqlite_store)
