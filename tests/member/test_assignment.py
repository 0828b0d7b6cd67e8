import asyncio
from unittest import mock

import pytest

from shardex.errors import OverloadedError, UnavailableError
from shardex.member import assignment
from shardex.node.messages import Assignment, SchedulerAssignment
from shardex.node.reachability import Reachability, Route
from shardex.registry.records import BlockId, Capacity, Epoch
from shardex.transport.messages import NodeAddress
from tests.support import wait_until


async def test_member_follows_only_its_latest_epoch(monkeypatch):
    monkeypatch.setattr(assignment, "measure_capacity", mock.Mock())
    follower = assignment.AssignmentFollower(mock.Mock(), worker := mock.Mock())
    epochs = {"first": (b"", 5), "second": (b"", 7), "stale": (b"", 6), "restored": (b"new", 2)}
    for node_id, (store_id, revision) in epochs.items():
        epoch = Epoch(store_id, (revision, 1, 1))
        follower._apply_assignment(Assignment(scheduler=SchedulerAssignment(NodeAddress(node_id, "host", 1), epoch)))
    assert [call.args[0].node_id for call in worker.set_scheduler.call_args_list] == ["first", "second", "restored"]


async def test_new_block_does_not_wait_for_the_download_of_a_standby(monkeypatch):
    monkeypatch.setattr(assignment, "measure_capacity", mock.Mock())
    monkeypatch.setattr(assignment, "RETRY_DELAY_S", 0)
    slow, urgent = BlockId("slow", 0), BlockId("urgent", 0)
    follower, started_blocks = assignment.AssignmentFollower(mock.Mock(), mock.Mock()), []

    async def load_block(block):
        started_blocks.append(block)
        if block == slow:
            await asyncio.Event().wait()
        if started_blocks.count(urgent) == 1:
            raise UnavailableError("the first attempt fails")
        follower.loaded_blocks.add(block)

    follower._load_block = load_block
    follower._apply_assignment(Assignment(slow))
    await wait_until(lambda: started_blocks)
    follower._apply_assignment(Assignment(urgent, (slow,)))
    await wait_until(lambda: len(started_blocks) == 4, 5)
    assert started_blocks == [slow, urgent, urgent, slow]
    follower._apply_assignment(Assignment())


async def test_member_offers_less_disk_until_its_block_would_fit(monkeypatch):
    monkeypatch.setattr(assignment, "measure_capacity", lambda _: Capacity(1000, 1000))
    monkeypatch.setattr(assignment, "get_block_file", lambda *_: mock.Mock(size_bytes=500))
    node = mock.Mock(link=mock.AsyncMock(), get_manifest=mock.AsyncMock())
    node.swarm.fetch.side_effect = OverloadedError("the disk is full")
    node.cache.measure_disk_capacity_bytes.return_value = 300
    follower = assignment.AssignmentFollower(node, mock.Mock())
    task = asyncio.create_task(follower._load_until_success(BlockId("large", 0)))
    await wait_until(follower._must_report.is_set, 5)
    task.cancel()
    for disk_bytes, expected_bytes in ((300, 300), (499, 499), (400, 499), (500, 1000), (300, 1000)):
        node.cache.measure_disk_capacity_bytes.return_value = disk_bytes
        assert await follower._get_offered_capacity() == Capacity(1000, expected_bytes)


async def test_disk_shortage_counts_the_standby(monkeypatch):
    monkeypatch.setattr(assignment, "measure_capacity", lambda _: Capacity(1000, 1000))
    monkeypatch.setattr(assignment, "get_block_file", lambda *_: mock.Mock(size_bytes=200))
    follower = assignment.AssignmentFollower(mock.Mock(), mock.Mock())
    follower._node.cache.measure_disk_capacity_bytes.return_value = 300
    follower.manifests = {BlockId(name, 0): mock.Mock() for name in ("new", "standby")}
    await follower._record_disk_shortage()
    assert await follower._get_offered_capacity() == Capacity(1000, 300)


async def test_member_evicts_only_once_its_assigned_block_is_in_use(monkeypatch):
    monkeypatch.setattr(assignment, "measure_capacity", lambda _: Capacity(1000, 1000))
    follower, block = assignment.AssignmentFollower(mock.Mock(), mock.Mock()), BlockId("model", 0)
    monkeypatch.setattr(follower, "_load_until_success", mock.AsyncMock())
    await follower.evict_idle_shards()
    follower._apply_assignment(Assignment(block=block))
    await follower.evict_idle_shards()
    follower._node.cache.evict_for_free_space.assert_not_called()
    follower.loaded_blocks.add(block)
    await follower.evict_idle_shards()
    follower._node.cache.evict_for_free_space.assert_called_once()


@pytest.mark.parametrize(("traversable_flags", "expected"), [([True], False), ([False], True), ([False, True], False)])
async def test_first_report_waits_to_say_whether_the_router_defeats_a_rendezvous(
    monkeypatch, traversable_flags, expected
):
    monkeypatch.setattr(assignment, "measure_capacity", lambda _: Capacity(1, 1, is_outbound_only=True))
    node = mock.MagicMock(call_coordinator=mock.AsyncMock(side_effect=UnavailableError("no coordinator answers")))
    node.reachability = reachability = Reachability(mock.Mock())
    task = asyncio.create_task(assignment.AssignmentFollower(node, mock.Mock()).run())
    await asyncio.sleep(0.01)
    for ip_version, is_traversable in zip((4, 6), traversable_flags, strict=False):
        await reachability._report_route(ip_version, Route("host", "host", is_traversable), {})
    await wait_until(lambda: node.call_coordinator.called, 2)
    task.cancel()
    assert node.call_coordinator.call_args_list[0].args[0].capacity.needs_listening_peer == expected
