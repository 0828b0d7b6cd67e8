"""etcd sends the leader's database, unverified, to a follower that is over 5,000 entries behind."""

import asyncio
import contextlib

import grpc
import psutil
import pytest
from aetcd import rpc

from shardex.errors import UnavailableError
from shardex.store import checksums
from shardex.store.etcd import create_put_operation, open_channel
from shardex.store.server.inspection import Inspector
from shardex.transport.dispatcher import Dispatcher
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

__all__ = ["cluster"]


async def make_follower_lag(cluster):
    """Replace the leader's value and its checksum. Return the leader, the suspended follower and the third node."""
    await write_value(cluster)
    await commit_operations(cluster, create_put_operation(b"later", b""))
    leader = await cluster.find_leader()
    follower, third = (leader + 1) % 3, (leader + 2) % 3
    cluster.get_etcd_processes(follower)[0].suspend()
    stored_values = [checksums.add_checksum(b"balance", value) for value in (VALUE, FLIPPED_VALUE)]
    flip_bit(get_database_path(cluster, leader), *stored_values)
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


async def test_copy_of_a_damaged_leader_does_not_outvote_the_intact_node(cluster):
    leader, follower, third = await make_follower_lag(cluster)
    cluster.get_etcd_processes(follower)[0].resume()
    await wait_for_log(cluster, follower, "keeping this disk")
    assert "stopping etcd" not in cluster.read_log(third)
    assert await read_value(cluster, third) == VALUE
    with pytest.raises(UnavailableError):
        await read_value(cluster, timeout_s=1)
    cluster.kill_nodes(0, 1, 2)
    for index in (leader, follower):
        damage_disk(cluster, index, "empty")
    cluster.start_nodes(third, arguments=["--override-guard", "reset-membership"])
    cluster.start_nodes(leader, follower)
    await assert_value_is_intact_everywhere(cluster)


@pytest.mark.xfail(strict=True, reason="damaged-leader-is-copied: etcd installs it unverified", raises=AssertionError)
async def test_copy_of_a_damaged_leader_confirms_no_read_before_the_comparison(cluster):
    leader, follower, _ = await make_follower_lag(cluster)
    psutil.Process(cluster.processes[follower].pid).suspend()  # The guard, as if its scan were slow.
    cluster.get_etcd_processes(follower)[0].resume()
    with contextlib.suppress(UnavailableError):
        assert await read_value(cluster, leader, follower) == VALUE


async def test_received_database_does_not_vote_until_all_nodes_agree(shared_etcd_cluster, tmp_path):
    address, credentials = shared_etcd_cluster.addresses[0].client_address, shared_etcd_cluster.cluster.credentials
    async with open_channel(address, credentials) as channel:

        async def call_own_guard(index, request, timeout_s):
            return await inspector._handle_inspection(None, request)

        inspector = Inspector(0, [channel], Dispatcher(), tmp_path, call_own_guard, None)
        inspector.record_start(is_bootstrap=False)
        path = tmp_path / "etcd/member/snap/db"
        path.parent.mkdir(parents=True)
        path.touch()
        assert inspector.is_copy_comparison_due
        await inspector.compare_copy(frozenset({0, 1}))
        assert not await inspector.inspect_nodes([0], 0, is_vote=True)
        await inspector.compare_copy(frozenset({0, 1, 2}))
        assert await inspector.inspect_nodes([0], 0, is_vote=True)
