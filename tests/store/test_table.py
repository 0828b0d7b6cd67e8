import asyncio
from unittest import mock

import pytest

from shardex.errors import InvalidInputError, UnavailableError
from shardex.registry.records import ServiceRecord
from shardex.registry.registry import Registry
from shardex.registry.suspensions import set_suspension
from shardex.store import table as table_module
from shardex.store.connect import open_store
from shardex.store.interface import ROLLBACK_KEY
from shardex.store.table import Table, Transaction, mirror_tables, refresh_tables
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from tests.support import wait_until


class RecordingStore:
    """Records the sizes of the snapshots that it returns, and can withhold them."""

    def __init__(self, store):
        self.store = store
        self.entry_counts = []
        self.watch_delay_s = 0
        self.has_read = asyncio.Event()
        self.may_return = asyncio.Event()
        self.may_return.set()

    async def read(self, *selectors):
        snapshot = await self.store.read(*selectors)
        self.entry_counts.append(len(snapshot.entries))
        self.has_read.set()
        await self.may_return.wait()
        return snapshot


async def test_mirror_follows_another_writer(store):
    writer, mirror = Table(store, "table", int), Table(store, "table", int)
    changes = []
    await writer.write({str(index): index for index in range(2500)})
    await Table(store, "table2", int).put("other", 1)
    await mirror.refresh()
    assert len(mirror.rows) == 2500
    mirror.add_listener(lambda key, row: changes.append((key, row)))
    await writer.write({"0": -1}, ["1"])
    await mirror.refresh()
    assert changes == [("1", None), ("0", -1)]
    assert mirror.rows == {"0": -1} | {str(index): index for index in range(2, 2500)}


async def test_refresh_reads_only_what_changed(store):
    recording_store = RecordingStore(store)
    writer, mirror = Table(store, "table", int), Table(recording_store, "table", int)
    await writer.write({str(index): index for index in range(100)})
    await mirror.refresh()
    recording_store.entry_counts.clear()
    await asyncio.gather(*(mirror.refresh() for _ in range(50)))
    await writer.put("7", -7)
    await mirror.refresh()
    assert recording_store.entry_counts == [0, 1, 2]  # Nothing; the write marker; the marker and the row.
    assert mirror.rows["7"] == -7


async def test_refresh_does_not_share_a_read_that_began_before_it(store):
    recording_store = RecordingStore(store)
    mirror = Table(recording_store, "table", int)
    recording_store.may_return.clear()
    early_refresh = asyncio.create_task(mirror.refresh())
    await recording_store.has_read.wait()
    await Table(store, "table", int).put("revoked", 1)
    asyncio.get_running_loop().call_soon(recording_store.may_return.set)
    await mirror.refresh()
    assert mirror.rows == {"revoked": 1}
    await early_refresh


async def test_mirror_reloads_from_a_replaced_store(sqlite_store, tmp_path):
    mirror = Table(sqlite_store, "table", int)
    await mirror.put("a", 1)
    await mirror.put("b", 1)
    await mirror.refresh()
    mirror.store = open_store(f"sqlite://{tmp_path}/restored.db")
    await mirror.put("a", 2)
    await mirror.refresh()
    await mirror.store.close()
    assert mirror.rows == {"a": 2}


async def test_insert_and_update(store):
    table = Table(store, "table", int)
    assert sorted(await asyncio.gather(table.insert("key", 0), table.insert("key", 0))) == [False, True]
    await asyncio.gather(*(table.update("key", lambda row: row + 1) for _ in range(10)))
    assert await table.update("key", lambda row: None) == await table.get("key") == 10


async def test_fenced_writes_change_nothing(store):
    leaders, rows = Table(store, "leaders", str), Table(store, "rows", int)
    revision = await leaders.compare_and_swap("duty", 0, "first")
    assert await rows.write({"a": 1}, conditions={leaders.get_store_key("duty"): revision})
    await leaders.put("duty", "second")
    assert not await rows.write({"a": 2}, conditions={leaders.get_store_key("duty"): revision})
    transaction = Transaction(store)
    leaders.add_condition(transaction, "duty", revision)
    rows.add_put(transaction, "a", 3)
    assert await transaction.commit() is None
    assert await rows.get("a") == 1


@pytest.mark.parametrize(("row_type", "version", "message"), [(int, 2, "version"), (str, 1, "malformed")])
async def test_row_of_another_format_is_refused(sqlite_store, row_type, version, message):
    await Table(sqlite_store, "table", int).put("key", 1)
    with pytest.raises(InvalidInputError, match=message):
        await Table(sqlite_store, "table", row_type, version).get("key")


async def test_compressed_table_reads_both_versions(sqlite_store):
    table, row = Table(sqlite_store, "table", str, 2, [1], zlib_dictionary=b"dictionary"), "dictionary" * 100
    await Table(sqlite_store, "table", str).put("earlier", row)
    await table.put("current", row)
    await table.refresh()
    assert table.rows == {"earlier": row, "current": row}
    assert len(table._encode_row(row)) < 30
    with pytest.raises(InvalidInputError, match="malformed"):
        table._decode_row("truncated", table._encode_row(row)[:-4])


async def test_failed_refresh_raises_in_every_caller(tmp_path):
    store = open_store(f"sqlite://{tmp_path}/absent/store.db")
    table = Table(store, "table", int)
    results = await asyncio.gather(table.refresh(), table.refresh(), return_exceptions=True)
    assert [type(result) for result in results] == [UnavailableError] * 2
    await store.close()


async def test_mirror_condition_fails_after_any_write(store):
    table = Table(store, "table", int)
    for write in (table.put("a", 1), table.delete("a")):
        await table.refresh()
        transaction = Transaction(store)
        table.add_mirror_condition(transaction)
        assert await transaction.commit() is not None
        await write
        assert await transaction.commit() is None


async def test_unchanged_tables_share_one_read(store):
    recording_store = RecordingStore(store)
    mirrors = [Table(recording_store, name, int) for name in ("first", "second")]
    await Table(store, "second", int).put("key", 1)
    await refresh_tables(recording_store, mirrors)
    assert [mirror.rows for mirror in mirrors] == [{}, {"key": 1}]
    recording_store.entry_counts.clear()
    await refresh_tables(recording_store, mirrors)
    assert recording_store.entry_counts == [0]


@pytest.fixture
async def start_mirror(monkeypatch):
    """Return a mirror of a table with one row. Its watch omits the writes of the key "omitted"."""
    tasks = []

    async def start(store, max_refresh_interval_s=3600):
        monkeypatch.setattr(table_module, "MAX_REFRESH_INTERVAL_S", max_refresh_interval_s)
        recording_store = RecordingStore(store)

        async def watch_prefixes(prefixes):
            async for write in store.watch_prefixes(prefixes):
                if not write or "table/rows/omitted" not in write.puts.entries:
                    await asyncio.sleep(recording_store.watch_delay_s)
                    yield write

        recording_store.watch_prefixes = watch_prefixes
        mirror = Table(recording_store, "table", int)
        await Table(store, "table", int).put("first", 0)
        tasks.append(asyncio.create_task(mirror_tables(recording_store, [mirror])))
        await wait_until(lambda: mirror.rows)
        return mirror

    yield start
    for task in tasks:
        assert task.cancel(), task.exception()


async def wait_for_watch(mirror):
    """A mirror learns the marker's put count from its first watched write, and reads that one."""
    await Table(mirror.store.store, "table", int).put("first", 1)
    await wait_until(lambda: mirror.rows["first"] == 1)
    mirror.store.entry_counts.clear()


async def test_refresh_of_a_busy_watched_table_reads_no_row(etcd_store, start_mirror, monkeypatch):
    monkeypatch.setattr(table_module, "MAX_WATCH_DELAY_S", 60)
    mirror, writer = await start_mirror(etcd_store), Table(etcd_store, "table", int)
    await wait_for_watch(mirror)
    for value in range(20):
        mirror.store.watch_delay_s = 0.02
        await writer.write({str(value): value}, [str(value - 1)])
        await (mirror.refresh() if value % 2 else refresh_tables(mirror.store, [mirror]))
        assert mirror.rows == {"first": 1, str(value): value}
    assert len(mirror.store.entry_counts) == 20 and max(mirror.store.entry_counts) == 1


async def test_refresh_does_not_rely_on_a_stalled_watch(etcd_store, start_mirror):
    mirror = await start_mirror(etcd_store)
    await wait_for_watch(mirror)
    await Table(etcd_store, "table", int).put("second", 2)
    await wait_until(lambda: "second" in mirror.rows)
    mirror.store.watch_delay_s = 3600
    await Table(etcd_store, "table", int).write({"revoked": 1}, ["second"])
    await mirror.refresh()
    assert mirror.rows == {"first": 1, "revoked": 1}


async def test_mirror_follows_puts_and_deletions(store, start_mirror):
    mirror, writer = await start_mirror(store), Table(store, "table", int)
    await writer.put("second", 1)
    await wait_until(lambda: mirror.rows == {"first": 0, "second": 1})
    await writer.write({"third": 2}, ["first"])
    await wait_until(lambda: mirror.rows == {"second": 1, "third": 2})


async def test_watched_mirror_reads_nothing_and_allows_a_mirror_condition(etcd_store, start_mirror):
    mirror = await start_mirror(etcd_store)
    await wait_for_watch(mirror)
    for value in range(5):
        await Table(etcd_store, "table", int).put("key", value)
    await wait_until(lambda: mirror.rows.get("key") == 4)
    assert mirror.store.entry_counts == []
    transaction = Transaction(etcd_store)
    mirror.add_mirror_condition(transaction)
    assert await transaction.commit() is not None


@pytest.mark.parametrize("has_later_write", [False, True])
async def test_mirror_recovers_a_write_that_the_watch_omits(etcd_store, start_mirror, has_later_write):
    mirror = await start_mirror(etcd_store, 3600 if has_later_write else 0.1)
    await wait_for_watch(mirror)
    await Table(etcd_store, "table", int).put("omitted", 1)
    if has_later_write:
        await Table(etcd_store, "table", int).put("later", 2)
    await wait_until(lambda: mirror.rows.get("omitted") == 1)


async def test_mirror_drops_lost_rows_although_the_revision_has_caught_up(sqlite_store):
    table = Table(sqlite_store, "table", int)
    await table.write({"kept": 1, "lost": 2})
    await table.refresh()
    await sqlite_store.transact({}, {ROLLBACK_KEY: b"random"}, [table.get_store_key("lost")])
    await refresh_tables(sqlite_store, [table])
    assert table.rows == {"kept": 1}


async def test_watched_mirror_is_not_newer_than_its_dependency(store):
    dependency = Table(store, "dependency", int)
    mirror = Table(store, "table", int, dependencies=[dependency])
    observed_rows = []
    mirror.add_listener(lambda key, row: observed_rows.append((row, dependency.rows.get(key))))
    task = asyncio.create_task(mirror_tables(store, [mirror]))
    try:
        for value in range(3):
            await dependency.put("key", value)
            await mirror.put("key", value)
            await wait_until(lambda value=value: len(observed_rows) > value)
    finally:
        task.cancel()
        await asyncio.wait([task])
    assert observed_rows == [(0, 0), (1, 1), (2, 2)]


async def test_suspension_ends_in_a_mirror_only_after_its_conviction_arrives(sqlite_store):
    registry, read_fence = Registry(sqlite_store), mock.AsyncMock(return_value={})
    await set_suspension(registry, "member", "00/0", True, read_fence)
    await registry.refresh()
    await registry.convict("member", "reason", b"")
    await set_suspension(registry, "member", "00/0", False, read_fence)
    await registry.suspensions.refresh()
    assert not registry.suspensions.rows
    assert list(registry.convictions.rows) == ["member"]


async def test_service_registers_again_after_a_rollback(sqlite_store):
    registry, service = Registry(sqlite_store), ServiceRecord(Role.GATEWAY, NodeAddress("gateway", "host", 1))
    task = asyncio.create_task(registry.keep_service_registered(service))
    try:
        await wait_until(lambda: registry.services.get("gateway"))
        await sqlite_store.transact({}, {ROLLBACK_KEY: b"random"}, [registry.services.get_store_key("gateway")])
        await registry.refresh()
        assert await wait_until(lambda: registry.services.get("gateway"), 10) == service
    finally:
        task.cancel()
        await asyncio.wait([task])


async def test_gateway_replaces_only_the_earlier_id_of_its_address(sqlite_store):
    registry = Registry(sqlite_store)
    for node_id, port in (("earlier", 1), ("other", 2), ("new", 1)):
        await registry.register_service(ServiceRecord(Role.GATEWAY, NodeAddress(node_id, "host", port)))
        await registry.refresh()
    assert registry.services.rows.keys() == {"other", "new"}
