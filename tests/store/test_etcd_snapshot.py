"""etcd sends the leader's database, unverified, to a follower that joins or is over 5,000 entries behind."""

import asyncio
import contextlib

import grpc
import psutil
import pytest
from aetcd import rpc

from shardex.errors import UnavailableError
from shardex.store import checksums
from shardex.store.etcd import create_put_operation, open_channel
from shardex.store.server.copies import remove_blocked_snapshots
from shardex.store.server.inspection import InspectStoreDisk
from shardex.store.server.service import StoreNode
from shardex.tasks import run_together
from tests.store.etcd_cluster import START_TIMEOUT_S
from tests.store.test_etcd_damage import (
    FLIPPED_VALUE,
    VALUE,
    assert_value_is_intact_everywhere,
    commit_operations,
    flip_bit,
    get_database_path,
    read_value,
    write_value,
)
from tests.store.test_etcd_faults import cluster, damage_disk, wait_for_log
from tests.support import wait_until

__all__ = ["cluster"]

STORED_VALUES = [checksums.add_checksum(b"balance", value) for value in (VALUE, FLIPPED_VALUE)]


async def make_follower_lag(cluster):
    """Replace the leader's value and its checksum. Return the leader, the suspended follower and the third node."""
    await write_value(cluster)
    await commit_operations(cluster, create_put_operation(b"later", b""))
    leader = await cluster.find_leader()
    follower, third = (leader + 1) % 3, (leader + 2) % 3
    cluster.get_etcd_processes(follower)[0].suspend()
    flip_bit(get_database_path(cluster, leader), *STORED_VALUES)
    leader_channel, third_channel = (
        open_channel(cluster.addresses[index].client_address, cluster.cluster.credentials) for index in (leader, third)
    )
    async with leader_channel, third_channel, asyncio.timeout(120):
        stub, request = rpc.KVStub(leader_channel), rpc.TxnRequest(success=[create_put_operation(b"later", b"")])
        maintenance = rpc.MaintenanceStub(leader_channel)
        status = await maintenance.Status(rpc.StatusRequest())
        # etcd keeps up to 5,500 entries, and has sent the follower some more.
        while (await maintenance.Status(rpc.StatusRequest())).raftIndex < status.raftIndex + 8000:
            await asyncio.gather(*(stub.Txn(request) for _ in range(200)), return_exceptions=True)
        with contextlib.suppress(grpc.aio.AioRpcError):  # Refused, unless an election has moved the leadership.
            await rpc.MaintenanceStub(third_channel).MoveLeader(rpc.MoveLeaderRequest(targetID=status.header.member_id))
    return leader, follower, third


@pytest.mark.parametrize("lost_disk_count", [1, 2])
async def test_lagging_follower_never_installs_a_damaged_leaders_database(cluster, lost_disk_count):
    leader, follower, third = await make_follower_lag(cluster)
    guard, (process,) = psutil.Process(cluster.processes[follower].pid), cluster.get_etcd_processes(follower)
    inode = get_database_path(cluster, follower).stat().st_ino
    guard.suspend()  # The barrier must not depend on the guard's speed.
    process.resume()
    await wait_until(
        lambda: process.status() == psutil.STATUS_ZOMBIE or get_database_path(cluster, follower).stat().st_ino != inode,
        START_TIMEOUT_S,
    )
    assert FLIPPED_VALUE not in get_database_path(cluster, follower).read_bytes()
    guard.resume()
    await wait_for_log(cluster, follower, "keeping this disk")
    assert "too far behind" in cluster.read_log(follower) and "stopping etcd" not in cluster.read_log(third)
    with pytest.raises(UnavailableError):
        await read_value(cluster, timeout_s=1)
    if lost_disk_count == 1:
        cluster.kill_nodes(leader)
        damage_disk(cluster, leader, "empty")
        cluster.start_nodes(leader)  # With that disk lost, the follower resumes, and may copy the third node's.
    else:
        cluster.kill_nodes(0, 1, 2)
        for index in (leader, follower):
            damage_disk(cluster, index, "empty")
        cluster.start_nodes(third, arguments=["--override-guard", "reset-membership"])
        cluster.start_nodes(leader, follower)
    await assert_value_is_intact_everywhere(cluster)


def test_only_a_snapshot_that_etcd_has_accepted_survives_a_restart(tmp_path):
    directory = tmp_path / "member/snap"
    directory.mkdir(parents=True)
    expected_names = {"db", f"{2:016x}-{500:016x}.snap", f"{500:016x}.snap.db"}
    for name in (*expected_names, f"{9000:016x}.snap.db"):
        (directory / name).touch()
    remove_blocked_snapshots(tmp_path)
    assert {path.name for path in directory.iterdir()} == expected_names


@pytest.mark.parametrize("fault", ["none", "damaged-peer", "stopped-peer"])
async def test_joining_node_answers_and_votes_only_after_its_comparison(cluster, fault, monkeypatch):
    await write_value(cluster)
    await commit_operations(cluster, create_put_operation(b"later", b""))
    cluster.kill_nodes(0)
    verify_copy, has_joined, may_compare, results = StoreNode._verify_copy, asyncio.Event(), asyncio.Event(), []

    async def verify_when_allowed(node):
        has_joined.set()
        await may_compare.wait()
        results.append(await verify_copy(node))
        return results[-1]

    monkeypatch.setattr(StoreNode, "_verify_copy", verify_when_allowed)
    node = StoreNode(cluster.cluster.config_directories[0], cluster.get_data_directory(0))

    async def check_node():
        await has_joined.wait()
        with pytest.raises(UnavailableError):
            await read_value(cluster, 0, timeout_s=0.5)
        report = await node._create_report()
        assert report.is_unverified_copy and not report.voter_indexes
        with pytest.raises(UnavailableError, match="has not been compared"):
            await node._call_guard(0, InspectStoreDisk(0, START_TIMEOUT_S, is_vote=True), START_TIMEOUT_S)
        if fault == "damaged-peer":
            flip_bit(get_database_path(cluster, 1), *STORED_VALUES)
        elif fault == "stopped-peer":
            cluster.kill_nodes(1)
        may_compare.set()
        await wait_until(lambda: results, START_TIMEOUT_S)
        assert results[0] == (fault == "none")
        if fault != "none":
            await wait_until(lambda: not node._process, START_TIMEOUT_S)
            assert (await node._create_report()).is_unverified_copy
        if fault == "stopped-peer":
            cluster.start_nodes(1)
        if fault != "damaged-peer":
            assert await read_value(cluster, 0) == VALUE

    async with asyncio.timeout(3 * START_TIMEOUT_S):
        await run_together(node.run(), check_node())
