"""Real store nodes under process and disk faults."""

import asyncio
import collections
import contextlib
import shutil
import subprocess
import time
from unittest import mock

import grpc
import msgspec
import psutil
import pytest
from aetcd import rpc

from shardex.errors import UnavailableError, VerificationError
from shardex.node.config import NodeConfig
from shardex.node.store_access import open_node_store
from shardex.store import etcd
from shardex.store.connect import open_store
from shardex.store.credentials import CREDENTIALS_FILE_NAME, StoreCredentials
from shardex.store.etcd import MAX_CONCURRENT_READ_COUNT, EtcdStore, read_store_id
from shardex.store.interface import ROLLBACK_KEY, Selector
from shardex.store.server.guard import Action
from shardex.store.server.inspection import Inspector
from shardex.store.server.provisioning import create_store_cluster
from shardex.store.server.service import StoreNode
from shardex.store.server.wal import read_log_position, verify_log
from shardex.trust.identity import Role
from tests.store.etcd_cluster import START_TIMEOUT_S, EtcdCluster


@pytest.fixture
async def cluster(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        await cluster.wait_until_serving()
        yield cluster
    print(*map(cluster.read_log, range(3)), sep="\n")  # pytest shows it if the test has failed.
    shutil.rmtree(tmp_path)  # etcd preallocates 128 MB per node.


async def write_key(cluster, key, *indexes):
    store = cluster.open_store(*indexes, timeout_s=START_TIMEOUT_S)
    await store.transact({}, {key: b""})
    await store.close()


async def read_keys(cluster, index, timeout_s=START_TIMEOUT_S):
    store = cluster.open_store(index, timeout_s=timeout_s)
    try:
        return set((await store.read(Selector("", is_prefix=True))).entries)
    finally:
        await store.close()


async def wait_for_log(cluster, index, text):
    async with asyncio.timeout(START_TIMEOUT_S):
        while text not in cluster.read_log(index):
            await asyncio.sleep(0.1)


def copy_disk(cluster, index):
    """Copy one instant of the disk. Beside a running etcd, the copied database could be newer than the copied log."""
    processes = cluster.get_etcd_processes(index) if index in cluster.processes else []
    for process in processes:
        process.suspend()
        while process.status() != psutil.STATUS_STOPPED:
            time.sleep(0.01)
    subprocess.run(["cp", "-R", cluster.get_data_directory(index), cluster.directory / "old-disk"], check=True)
    for process in processes:
        process.resume()


def damage_disk(cluster, index, damage):
    shutil.rmtree(cluster.get_data_directory(index))
    if damage == "old":
        (cluster.directory / "old-disk").rename(cluster.get_data_directory(index))


async def leave_write_on_node_0_only(cluster, damage):
    """Nodes 0 and 1 acknowledge a write that node 2 misses. Then all stop, and node 1's disk is damaged."""
    await write_key(cluster, "initial")
    await read_keys(cluster, 1), await read_keys(cluster, 2)
    copy_disk(cluster, 1)
    cluster.kill_nodes(2)
    await write_key(cluster, "acknowledged", 0, 1)
    cluster.kill_nodes(0, 1)
    damage_disk(cluster, 1, damage)


@pytest.mark.parametrize("damage", ["old", "empty"])
async def test_write_survives_a_damaged_disk_while_its_other_holder_is_down(cluster, damage):
    await leave_write_on_node_0_only(cluster, damage)
    cluster.start_nodes(1, 2)
    await wait_for_log(cluster, 1, "store-2=stopped")
    await wait_for_log(cluster, 2, "store-1=stopped")
    assert not cluster.get_etcd_processes(1) and not cluster.get_etcd_processes(2)
    cluster.start_nodes(0)
    for index in range(3):
        assert await read_keys(cluster, index) == {"initial", "acknowledged"}


async def test_same_write_is_lost_without_the_guard(cluster):
    await leave_write_on_node_0_only(cluster, "old")
    cluster.start_nodes(1, 2, arguments=["--override-guard", "resume"])
    assert await read_keys(cluster, 1) == {"initial"}


async def test_each_node_in_turn_is_replaced_from_its_peers(cluster):
    copy_disk(cluster, 0)
    for index, damage in enumerate(["old", "empty", "none"]):
        await write_key(cluster, damage)
        cluster.kill_nodes(index)
        if damage != "none":
            damage_disk(cluster, index, damage)
        cluster.start_nodes(index)
        await cluster.wait_until_serving(index)
    cluster.kill_nodes(0)
    assert await read_keys(cluster, 2) == {"old", "empty", "none"}


async def test_restarted_node_logs_when_it_serves(cluster):
    await write_key(cluster, "key")
    cluster.kill_nodes(0)
    cluster.start_nodes(0)
    await wait_for_log(cluster, 0, "store node is serving")
    assert "key" in await read_keys(cluster, 0)


async def test_operator_rebuilds_the_cluster_from_its_only_disk(cluster):
    await write_key(cluster, "acknowledged", 0)
    await write_key(cluster, "later", 0)
    cluster.kill_nodes(0, 1, 2)
    damage_disk(cluster, 1, "empty")
    damage_disk(cluster, 2, "empty")
    cluster.start_nodes(0, arguments=["--override-guard", "reset-membership"])
    cluster.start_nodes(1, 2)
    for index in range(3):
        assert "acknowledged" in await read_keys(cluster, index)


async def test_interrupted_reset_marks_the_rollback_at_the_next_start(cluster, monkeypatch):
    await write_key(cluster, "acknowledged", 0)
    await write_key(cluster, "later", 0)
    cluster.kill_nodes(0, 1, 2)
    damage_disk(cluster, 1, "empty")
    damage_disk(cluster, 2, "empty")

    async def interrupt_once_reset(inspector):
        await read_store_id(inspector._channels[0], START_TIMEOUT_S)  # No client can read yet.
        raise InterruptedError

    monkeypatch.setattr(Inspector, "replace_store_id", interrupt_once_reset)
    with pytest.raises(InterruptedError):
        await StoreNode(cluster.cluster.config_directories[0], cluster.get_data_directory(0)).run(
            Action.RESET_MEMBERSHIP
        )
    cluster.start_nodes(0, 1, 2)
    await wait_for_log(cluster, 0, "store node is serving")
    assert {"acknowledged", ROLLBACK_KEY} <= await read_keys(cluster, 0)


async def test_node_on_a_new_host_replaces_the_member_of_the_old_one(cluster):
    await write_key(cluster, "acknowledged")
    await cluster.wait_for_store_id()
    cluster.kill_nodes(0, 1, 2)
    damage_disk(cluster, 2, "empty")
    cluster.move_node(2)
    cluster.start_nodes(0, 1, 2)
    assert await read_keys(cluster, 2) == {"acknowledged"}


async def test_paused_leader_fails_and_repeats_no_transaction(cluster):
    store = cluster.open_store(timeout_s=15)

    async def increment_counter(key):
        revision = 0
        for _ in range(60):
            revision = await store.transact({key: revision}, {key: b""})
            assert revision is not None

    (leader,) = cluster.get_etcd_processes(await cluster.find_leader())
    asyncio.get_running_loop().call_later(0.05, leader.suspend)
    await asyncio.gather(*(increment_counter(f"key-{index}") for index in range(8)))
    await store.close()


async def test_etcd_ends_with_its_guard_and_minority_serves_nothing(cluster):
    for index in (0, 1):
        cluster.processes[index].kill()
        cluster.processes.pop(index).wait()
    await asyncio.sleep(0.5)
    with pytest.raises(UnavailableError):
        await read_keys(cluster, 2, timeout_s=1)


async def test_lost_responses_do_not_turn_success_into_none(etcd_store, monkeypatch):
    call_node, responses = EtcdStore._call_node, []

    async def lose_every_first_response(*arguments):
        responses.append(await call_node(*arguments))
        return "connection reset" if len(responses) % 2 else responses[-1]

    monkeypatch.setattr(EtcdStore, "_call_node", lose_every_first_response)
    revision = await etcd_store.transact({"key": 0}, {"key": b"first"})
    assert await etcd_store.transact({"key": 0}, {"key": b"second"}) is None
    assert (await etcd_store.read(Selector("key"))).entries == {"key": (b"first", revision)}


async def test_read_leaves_a_slow_node_long_before_its_resend_is_due(shared_etcd_cluster, monkeypatch):
    call_node = EtcdStore._call_node

    async def delay_node_0(client, index, *arguments):
        await asyncio.sleep(0 if index else 3600)
        return await call_node(client, index, *arguments)

    monkeypatch.setattr(EtcdStore, "_call_node", delay_node_0)
    store = shared_etcd_cluster.open_store(timeout_s=3600)
    store._preferred_index, store._confirming_index = 0, 1
    async with asyncio.timeout(60):
        await store.read()
        await store.transact({}, {"key": b""})
    await store.close()


async def test_write_after_a_failed_confirmation_has_a_timeout_for_each_round_trip(shared_etcd_cluster, monkeypatch):
    """Two round trips exceed one timeout, as on disks that take 500 ms per fsync."""
    call_node = EtcdStore._call_node

    async def delay_call(*arguments):
        await asyncio.sleep(0.8)
        return await call_node(*arguments)

    store = shared_etcd_cluster.open_store(timeout_s=1.5)
    await store.read()
    monkeypatch.setattr(EtcdStore, "_call_node", delay_call)
    store._has_failed_confirmation = True
    assert await store.transact({}, {"key": b""})
    await store.close()


async def test_watch_of_a_stopped_node_backs_off_and_keeps_reporting_its_failure(monkeypatch):
    monkeypatch.setattr(etcd, "_WATCH_RETRY_DELAY_S", 0)
    channel = mock.Mock()
    channel.stream_stream.return_value.side_effect = grpc.aio.UsageError
    async with contextlib.aclosing(etcd._watch_node(channel, [])) as watch:
        assert {await anext(watch) for _ in range(2400)} == {False}
    assert 20 <= channel.stream_stream.return_value.call_count <= 30


async def test_export_repeats_a_pair_that_an_election_interrupted(etcd_store, tmp_path, monkeypatch):
    await etcd_store.transact({}, {"key": b""})
    download, errors = etcd.download_confirmed_database, ["leader changed"]

    def download_without_node_0(channels, *arguments):
        if etcd_store._channels[0] in channels or (errors and errors.pop()):
            raise grpc.aio.AioRpcError(grpc.StatusCode.UNAVAILABLE, None, None, "injected")
        return download(channels, *arguments)

    monkeypatch.setattr(etcd, "download_confirmed_database", download_without_node_0)
    async with etcd_store.export_entries(tmp_path) as export:
        assert list(dict(export.entries)) == ["key"]


async def test_late_copy_of_a_finished_transaction_has_no_effect(etcd_store, monkeypatch):
    call_node, calls = EtcdStore._call_node, []

    async def record_call(*arguments):
        calls.append(arguments)
        return await call_node(*arguments)

    monkeypatch.setattr(EtcdStore, "_call_node", record_call)
    await etcd_store.transact({}, {"key": b"applied"})
    assert await etcd_store.transact({"key": 0}, {"key": b"refused"}) is None
    await etcd_store.transact({}, {}, ["key"])
    for arguments in calls[:-1]:
        await call_node(*arguments)
        assert not (await etcd_store.read(Selector("key"))).entries


async def test_client_without_the_store_certificate_is_refused(shared_etcd_cluster, tmp_path):
    cluster = shared_etcd_cluster.cluster
    foreign_certificate = create_store_cluster(tmp_path, shared_etcd_cluster.addresses).credentials.certificate_pem
    store = open_store(cluster.url, StoreCredentials(cluster.credentials.authority_pem, foreign_certificate), 1)
    with pytest.raises(UnavailableError):
        await store.read()
    await store.close()
    anonymous_credentials = grpc.ssl_channel_credentials(cluster.credentials.authority_pem.encode())
    address, options = shared_etcd_cluster.addresses[0].client_address, [("grpc.enable_http_proxy", 0)]
    async with grpc.aio.secure_channel(address, anonymous_credentials, options) as channel:
        with pytest.raises(grpc.aio.AioRpcError):
            await rpc.KVStub(channel).Range(rpc.RangeRequest(key=b"key"), timeout=1)


async def test_log_position_follows_writes_and_stops_at_a_corrupt_or_torn_record(cluster):
    store = cluster.open_store(0)
    await store.transact({}, {"intact zeros": bytes(2000)})
    await store.close()
    await write_key(cluster, "x" * 1000, 0)
    await write_key(cluster, "last", 0)
    cluster.kill_nodes(0, 1, 2)
    etcd_directory = cluster.get_data_directory(0) / "etcd"
    position = read_log_position(etcd_directory)
    (path,) = etcd_directory.glob("member/wal/*.wal")
    offset = path.read_bytes().index(b"x" * 1000)
    assert position.term >= 2
    for damage in (b"y", bytes(1 << 20)):
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(damage)
        assert 0 < read_log_position(etcd_directory).entry_index <= position.entry_index - 2
        if damage == b"y":
            with pytest.raises(VerificationError, match="corrupt record"):
                verify_log(etcd_directory)
    assert verify_log(etcd_directory)  # A torn record is no damage.


async def test_quota_refuses_writes_until_an_exempt_client_frees_space(tmp_path):
    with EtcdCluster(tmp_path, ["--quota", "4MiB"]) as cluster:
        await cluster.wait_until_serving()
        store, exempt_store = cluster.open_store(), cluster.open_store(timeout_s=60, is_quota_exempt=True)
        keys = []
        with pytest.raises(UnavailableError, match="space exceeded"):
            for index in range(200):
                keys.append(f"key-{index}")
                await store.transact({}, {keys[-1]: bytes(256 << 10)})
                await asyncio.sleep(0.05)  # etcd measures its size once per second.
        assert len((await store.read(Selector("key-", is_prefix=True, keys_only=True))).entries) >= len(keys) - 1
        (tmp_path / CREDENTIALS_FILE_NAME).write_bytes(msgspec.json.encode(cluster.cluster.credentials))
        replica_store = open_node_store(NodeConfig(role=Role.REPLICA, store_url=cluster.cluster.url), tmp_path)
        assert await replica_store.transact({}, {"registration": b""})  # Archiving may need a new replica.
        await replica_store.close()
        assert await exempt_store.transact({}, {"cursor": b"1"}, keys)
        await write_key(cluster, "after recovery")
        await store.close()
        await exempt_store.close()
    shutil.rmtree(tmp_path)


async def test_burst_of_calls_is_queued_instead_of_sent_at_once(etcd_store, monkeypatch):
    call_node, running_counts, max_counts = EtcdStore._call_node, collections.Counter(), collections.Counter()

    async def count_running_calls(store, index, *arguments):
        running_counts[index] += 1
        max_counts[index] = max(max_counts[index], running_counts[index])
        try:
            return await call_node(store, index, *arguments)
        finally:
            running_counts[index] -= 1

    monkeypatch.setattr(EtcdStore, "_call_node", count_running_calls)
    await asyncio.gather(*(etcd_store.read() for _ in range(200)))
    assert max(max_counts.values()) == MAX_CONCURRENT_READ_COUNT


async def test_call_succeeds_if_each_of_its_round_trips_is_within_the_timeout(shared_etcd_cluster, etcd_store):
    store, call_node = shared_etcd_cluster.open_store(timeout_s=2), EtcdStore._call_node

    async def call_slowly(index, request, timeout_s):
        await asyncio.sleep(1.2 + 0.1 * index)
        await etcd_store.transact({}, {"other": b""})  # No two nodes answer at one revision.
        return await call_node(store, index, request, timeout_s)

    store._call_node = call_slowly
    revision = await store.transact({}, {"key": b"value"})
    assert (await store.read(Selector("key"))).entries == {"key": (b"value", revision)}
    await store.close()
