"""Real store nodes with a disk that is corrupt, or from another store."""

import asyncio
import contextlib
import re
from unittest import mock

import psutil
import pytest
from aetcd import rpc

from shardex.errors import UnavailableError, VerificationError
from shardex.store import checksums, etcd
from shardex.store.etcd import EtcdStore, _decode_write, create_comparison, create_put_operation, open_channel
from shardex.store.etcd_database import EtcdDatabase
from shardex.store.interface import ROLLBACK_KEY, Selector
from shardex.store.server import inspection
from shardex.store.server.guard import DiskSummary
from shardex.store.server.wal import verify_log
from shardex.transport.dispatcher import Dispatcher
from tests.store.etcd_cluster import START_TIMEOUT_S
from tests.store.test_etcd_faults import cluster, copy_disk, damage_disk, read_keys, wait_for_log, write_key
from tests.support import wait_until

__all__ = ["cluster"]

VALUE, FLIPPED_VALUE = b"credit=1000000", b"credit=1000001"


def get_database_path(cluster, index):
    return cluster.get_data_directory(index) / "etcd/member/snap/db"


def flip_bit(path, original=VALUE, replacement=FLIPPED_VALUE):
    with path.open("r+b") as file:
        offsets = [match.start() for match in re.finditer(re.escape(original), file.read(8 << 20))]
        assert offsets
        for offset in offsets:  # One is live; any other is in a free page.
            file.seek(offset)
            file.write(replacement)


async def flip_bit_of_running_node(cluster, index, *values):
    await commit_operations(cluster, create_put_operation(b"later", b""))  # etcd reads its last write from memory.
    flip_bit(get_database_path(cluster, index), *values)


async def read_value(cluster, *indexes, timeout_s=60):
    store = cluster.open_store(*indexes, timeout_s=timeout_s)
    try:
        return (await store.read(Selector("balance"))).entries["balance"].value
    finally:
        await store.close()


async def commit_operations(cluster, *operations):
    """Return once every node's database file has the writes."""
    for index in range(3):
        await wait_for_log(cluster, index, "store node is serving")
    for index, address in enumerate(cluster.addresses):
        async with open_channel(address.client_address, cluster.cluster.credentials) as channel:
            await rpc.KVStub(channel).Txn(rpc.TxnRequest(success=operations if index == 0 else ()), timeout=60)
            await read_keys(cluster, index)
            await rpc.MaintenanceStub(channel).Hash(rpc.HashRequest(), timeout=60)


async def write_value(cluster):
    await commit_operations(cluster, create_put_operation(b"balance", VALUE))


async def assert_value_is_intact_everywhere(cluster):
    for index in range(3):
        assert await read_value(cluster, index) == VALUE
        assert FLIPPED_VALUE not in get_database_path(cluster, index).read_bytes()


async def test_disk_from_before_a_restore_is_set_aside(cluster):
    for index in range(20):  # Its log is the longest.
        await write_key(cluster, f"old-{index}")
    await commit_operations(cluster)
    cluster.kill_nodes(0, 1, 2)
    copy_disk(cluster, 0)
    for index in range(3):
        damage_disk(cluster, index, "empty")
    cluster.start_nodes(0, 1, 2)
    await write_value(cluster)
    cluster.kill_nodes(0, 1, 2)
    damage_disk(cluster, 0, "old")
    cluster.start_nodes(0, 1, 2)
    for index in range(3):
        assert await read_keys(cluster, index) == {"balance"}
    assert "RESUME" not in cluster.read_log(0)
    assert len(list(cluster.get_data_directory(0).glob("foreign-*"))) == 1


@pytest.mark.parametrize("damage", ["database", "log", "short-log", "other-node"])
async def test_damaged_disk_never_starts_and_is_replaced(cluster, damage):
    await write_value(cluster)
    cluster.kill_nodes(0, 1, 2)
    (log_path,) = cluster.get_data_directory(2).glob("etcd/member/wal/*.wal")
    if damage == "other-node":
        copy_disk(cluster, 1)
        damage_disk(cluster, 2, "old")  # Of equal logs, this node's ranks first.
    elif damage == "short-log":  # As `cp` of a running node can leave it.
        flip_bit(log_path, VALUE, bytes(1 << 20))
    else:
        flip_bit(log_path if damage == "log" else get_database_path(cluster, 2))
    cluster.start_nodes(2, arguments=["--override-guard", "reset-membership"])
    assert cluster.processes[2].wait(60) == 1 and "the disk is damaged" in cluster.read_log(2)
    cluster.start_nodes(0, 1, 2)
    await assert_value_is_intact_everywhere(cluster)
    assert "RESUME" not in cluster.read_log(2)


async def test_disk_without_an_intact_snapshot_file_is_replaced(cluster):
    await write_value(cluster)
    etcd_directory, store = cluster.get_data_directory(2) / "etcd", cluster.open_store(timeout_s=60)
    while not any(etcd_directory.glob("member/snap/*.snap")):
        await asyncio.gather(*(store.transact({}, {f"filler/{index}": b""}) for index in range(16)))
    await store.close()
    await commit_operations(cluster, create_put_operation(b"later", b""))  # The log's record follows the file.
    cluster.kill_nodes(0, 1, 2)
    paths = list(etcd_directory.glob("member/snap/*.snap"))
    torn_path = paths[0].with_stem(f"{paths[0].stem[:-8]}{1 << 20:08x}")  # A crash can leave it; etcd ignores it.
    torn_path.write_bytes(paths[0].read_bytes()[:100])
    assert verify_log(etcd_directory)
    torn_path.unlink()
    for path in paths:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    with pytest.raises(VerificationError, match=r"\.snap is corrupt"):
        verify_log(etcd_directory)
    cluster.start_nodes(0, 1, 2)
    await assert_value_is_intact_everywhere(cluster)
    assert "RESUME" not in cluster.read_log(2)


async def test_running_node_with_a_flipped_bit_neither_answers_nor_is_copied(cluster):
    await write_value(cluster)
    leader = await cluster.find_leader()
    await flip_bit_of_running_node(cluster, leader)
    with pytest.raises(UnavailableError, match="damaged"):
        await read_value(cluster, leader, timeout_s=2)
    for _ in range(6):
        assert await read_value(cluster) == VALUE
    store = cluster.open_store(timeout_s=60)
    store._preferred_index = leader
    async with store.export_entries(cluster.directory) as export:
        assert dict(export.entries)["balance"].value == VALUE
    await store.close()
    restarted = (leader + 1) % 3
    cluster.kill_nodes(restarted)
    cluster.start_nodes(restarted)
    await wait_for_log(cluster, leader, "disk is damaged")
    await assert_value_is_intact_everywhere(cluster)


async def test_periodic_comparison_replaces_a_leader_whose_checksums_pass(cluster):
    await write_value(cluster)
    leader = await cluster.find_leader()
    stored_values = [checksums.add_checksum(b"balance", value) for value in (VALUE, FLIPPED_VALUE)]
    await flip_bit_of_running_node(cluster, leader, *stored_values)
    await wait_for_log(cluster, leader, "differs from that of both peers")
    await wait_for_log(cluster, leader, "action=REJOIN")
    await assert_value_is_intact_everywhere(cluster)


async def test_disk_is_kept_while_the_peers_disagree(cluster):
    await write_value(cluster)
    stored_values = [checksums.add_checksum(b"balance", value) for value in (VALUE, FLIPPED_VALUE)]
    await commit_operations(cluster, create_put_operation(b"later", b""))
    cluster.kill_nodes(0)
    flip_bit(get_database_path(cluster, 1), *stored_values)
    cluster.start_nodes(0)
    await wait_for_log(cluster, 0, "keeping this disk")
    assert not cluster.get_etcd_processes(0) and VALUE in get_database_path(cluster, 0).read_bytes()


@pytest.mark.parametrize("is_read_damaged", [True, False])
async def test_damaged_revision_on_one_node_does_not_decide_a_transaction(cluster, is_read_damaged):
    await write_value(cluster)
    store = cluster.open_store(timeout_s=60)
    revision = (await store.read(Selector("balance"))).entries["balance"].revision
    # The record's key, create_revision and mod_revision.
    records = [b"balance\x10%c\x18%c" % (revision, each) for each in (revision, revision ^ 1)]
    await flip_bit_of_running_node(cluster, 0, *records)
    store._preferred_index = 0
    new_revision = await store.transact({"balance": revision ^ is_read_damaged}, {"balance": b"new"})
    expected_entry = (VALUE, revision) if is_read_damaged else (b"new", new_revision)
    assert (new_revision is None) == is_read_damaged
    assert (await store.read(Selector("balance"))).entries == {"balance": expected_entry}
    await store.close()
    assert await read_value(cluster, 1) == expected_entry[0]


async def test_damaged_revision_on_one_node_is_not_read(cluster):
    await write_value(cluster)
    store = cluster.open_store(timeout_s=60)
    revision = (await store.read(Selector("balance"))).entries["balance"].revision
    records = [b"balance\x10%c\x18%c" % (revision, each) for each in (revision, revision ^ 1)]
    await flip_bit_of_running_node(cluster, 0, *records)
    for confirming_index in (1, 2):
        store._preferred_index, store._confirming_index = 0, confirming_index
        assert (await store.read(Selector("balance"))).entries == {"balance": (VALUE, revision)}
    await store.close()


@pytest.mark.parametrize("is_applied_by_damaged_node", [True, False])
async def test_state_of_a_diverged_node_is_not_read_watched_or_exported(
    cluster, is_applied_by_damaged_node, monkeypatch
):
    watch_node, node_events = etcd._watch_node, []

    async def record_events(*arguments):
        async for event in watch_node(*arguments):
            node_events.append(event)
            yield event

    monkeypatch.setattr(etcd, "_watch_node", record_events)
    await write_value(cluster)
    store = cluster.open_store(timeout_s=60)
    revision = (await store.read(Selector("balance"))).entries["balance"].revision
    records = [b"balance\x10%c\x18%c" % (revision, each) for each in (revision, revision ^ 1)]
    await flip_bit_of_running_node(cluster, 0, *records)
    store._preferred_index = 0
    async with asyncio.timeout(60), contextlib.aclosing(store.watch_prefixes(["grant"])) as writes:
        assert await anext(writes) is None
        await wait_until(lambda: node_events.count(True) == 3)
        # The other branch writes nothing, so node 0 is also one revision ahead of its peers, or behind them.
        transaction = rpc.TxnRequest(
            compare=[create_comparison(b"balance", revision ^ is_applied_by_damaged_node)],
            success=[create_put_operation(b"grant", b"1")],
        )
        await store._stubs[0].Txn(transaction, timeout=60)
        await rpc.MaintenanceStub(store._channels[0]).Hash(rpc.HashRequest(), timeout=60)  # Commits to the file.
        flip_bit(get_database_path(cluster, 0), *reversed(records))  # As if the record were replaced and compacted.
        expected_keys = {"balance", "later"} | (set() if is_applied_by_damaged_node else {"grant"})
        for confirming_index in (1, 2):
            store._preferred_index, store._confirming_index = 0, confirming_index
            assert (await store.read(Selector("", is_prefix=True))).entries.keys() == expected_keys
        await store._stubs[1].Txn(rpc.TxnRequest(success=[create_put_operation(b"grant", b"2")]), timeout=60)
        write = await anext(write async for write in writes if write)
        assert write.puts.entries["grant"].value == (b"2" if is_applied_by_damaged_node else b"1")
    expected_entries = (await store.read(Selector("", is_prefix=True))).entries
    store._preferred_index, store._confirming_index = 0, 1
    store.read = mock.AsyncMock()  # It would select other nodes than 0.
    async with store.export_entries(cluster.directory) as export:
        assert dict(export.entries) == expected_entries
    await store.close()


@pytest.mark.parametrize("fault", ["kill", "suspend"])
async def test_reads_watches_and_exports_continue_without_one_node(cluster, fault):
    await write_value(cluster)
    follower = (await cluster.find_leader() + 1) % 3
    cluster.get_etcd_processes(follower)[0].suspend()
    if fault == "kill":
        cluster.kill_nodes(follower)
    store = cluster.open_store(timeout_s=15)
    store._preferred_index, store._confirming_index = follower, (follower + 1) % 3
    async with asyncio.timeout(60), contextlib.aclosing(store.watch_prefixes(["balance"])) as writes:
        assert (await store.read(Selector("balance"))).entries["balance"].value == VALUE
        assert follower not in (store._preferred_index, store._confirming_index)
        async for write in writes:
            if write:
                break
            await store.transact({}, {"balance": b"new"})
    async with store.export_entries(cluster.directory) as export:
        assert dict(export.entries)["balance"].value == write.puts.entries["balance"].value == b"new"
    await store.close()


async def test_client_that_reaches_one_node_stops_writing(shared_etcd_cluster, etcd_store, monkeypatch):
    store, call_node = shared_etcd_cluster.open_store(), EtcdStore._call_node

    async def call_only_node_0(client, index, *arguments):
        return "no route" if client is store and index else await call_node(client, index, *arguments)

    monkeypatch.setattr(EtcdStore, "_call_node", call_only_node_0)
    for key in ("unconfirmed", "heartbeat"):
        with pytest.raises(UnavailableError):
            await store.transact({}, {key: b""})
    assert not (await etcd_store.read(Selector("heartbeat"))).entries
    monkeypatch.undo()
    assert await store.transact({}, {"heartbeat": b""})
    await store.close()


async def test_inspection_waits_for_a_slow_scan_of_small_records(shared_etcd_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(inspection, "MIN_INSPECTION_TIMEOUT_S", 0.0)
    address, credentials = shared_etcd_cluster.addresses[0].client_address, shared_etcd_cluster.cluster.credentials
    async with open_channel(address, credentials) as channel:
        status = await rpc.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=60)

        async def scan_at_1_mib_per_s(index, request, timeout_s):
            if status.dbSize / 2**20 > timeout_s:
                raise UnavailableError("no answer")
            return DiskSummary()

        inspector = inspection.Inspector(0, [channel], Dispatcher(), tmp_path, scan_at_1_mib_per_s, None, None)
        assert await inspector.inspect_nodes([0], 0) == {0: DiskSummary()}


def test_watch_yields_no_value_that_fails_its_checksum():
    stored_value = checksums.add_checksum(b"balance", VALUE)
    event = rpc.Event(kv={"key": b"balance", "value": stored_value, "mod_revision": 2})
    assert _decode_write(2, [event])[0].entries == {"balance": (VALUE, 2)}
    event.kv.value = stored_value.replace(VALUE, FLIPPED_VALUE)
    assert _decode_write(2, [event]) is None


async def test_value_of_an_earlier_release_is_verified_too(cluster):
    prefix = checksums.IDENTITY_PREFIX
    await commit_operations(
        cluster,
        rpc.RequestOp(request_delete_range={"key": prefix, "range_end": prefix + b"\xff"}),
        rpc.RequestOp(request_put={"key": b"balance", "value": VALUE}),
    )
    cluster.kill_nodes(0, 1, 2)
    flip_bit(get_database_path(cluster, 2))  # Before the upgrade, only the two other disks can show it.
    cluster.start_nodes(0, 1, 2)
    await commit_operations(cluster)
    await assert_value_is_intact_everywhere(cluster)
    await flip_bit_of_running_node(cluster, 0)
    with pytest.raises(UnavailableError, match="damaged"):
        await read_value(cluster, 0, timeout_s=2)
    cluster.kill_nodes(0)
    with get_database_path(cluster, 0).open("rb") as file, pytest.raises(VerificationError, match="balance"):
        EtcdDatabase(file)


async def test_reset_membership_is_ignored_beside_intact_disks(cluster):
    cluster.kill_nodes(0)
    await write_key(cluster, "acknowledged", 1, 2)
    cluster.start_nodes(0, arguments=["--override-guard", "reset-membership"])
    assert await read_keys(cluster, 0) == {"acknowledged"}


async def test_reset_membership_gives_every_node_the_survivors_last_write(cluster):
    await write_value(cluster)
    cluster.kill_nodes(0, 1, 2)
    damage_disk(cluster, 1, "empty")
    damage_disk(cluster, 2, "empty")
    cluster.start_nodes(0, arguments=["--override-guard", "reset-membership"])
    cluster.start_nodes(1, 2)
    await assert_value_is_intact_everywhere(cluster)
    await wait_for_log(cluster, 0, "store node is serving")
    assert await read_keys(cluster, 1) == {"balance", ROLLBACK_KEY}


async def test_sole_voter_acknowledges_a_write_alone(cluster):
    await write_key(cluster, "earlier", 0)
    cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes(0, arguments=["--override-guard", "reset-membership"])
    await write_key(cluster, "later")
    assert {"earlier", "later"} <= await read_keys(cluster, 0)
    store = cluster.open_store(timeout_s=60)
    for _ in range(2):  # The second read starts at the known voter.
        assert (await store.read(Selector("later"))).entries
    async with store.export_entries(cluster.directory) as export:
        assert "later" in dict(export.entries)
    await store.close()


async def test_survivor_answers_no_client_before_it_records_the_rollback(cluster):
    await cluster.wait_for_store_id()
    cluster.kill_nodes(0, 1, 2)
    cluster.start_nodes(0, arguments=["--override-guard", "reset-membership"])
    guard = psutil.Process(cluster.processes[0].pid)

    def has_started_etcd():
        with contextlib.suppress(psutil.Error):
            return any("--force-new-cluster=true" in child.cmdline() for child in guard.children())

    async with asyncio.timeout(START_TIMEOUT_S):
        while not has_started_etcd():
            await asyncio.sleep(0.005)
    guard.suspend()
    store = cluster.open_store(0)
    with contextlib.suppress(UnavailableError):
        assert ROLLBACK_KEY in (await store.read(Selector(ROLLBACK_KEY))).entries
    await store.close()
    guard.resume()
    await cluster.wait_until_serving(0)
