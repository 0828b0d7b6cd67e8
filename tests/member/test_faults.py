"""What a member tells coordinators, gateways and its volunteer while it cannot run jobs."""

import asyncio
import shutil
from unittest import mock

import msgspec
import pytest

from shardex.chain import spool
from shardex.chain.layout import JobSize
from shardex.chain.messages import OpenSession
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.member.assignment import AssignmentFollower
from shardex.member.behavior import Behavior
from shardex.member.components import Member
from shardex.member.status import describe_member
from shardex.member.worker import Worker
from shardex.model.reference import open_model
from shardex.model.standin import write_standin
from shardex.node.config import RUNTIME_MEMORY_BYTES, WEIGHT_SHARE_OF_MEMORY, NodeConfig
from shardex.node.messages import Assignment, MemberFaults, SchedulerAssignment
from shardex.registry.records import BlockId
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role

BLOCK = BlockId("manifest", 1)
GATEWAYS = (NodeAddress("first", "host", 1), NodeAddress("second", "host", 2))


@pytest.fixture
async def member(tmp_path):
    node = mock.Mock(data_directory=tmp_path, config=NodeConfig(role=Role.MEMBER, coordinators=["host:1"]))
    node.reachability.routes = {}
    node.trust.is_convicted.return_value = False
    worker = Worker(node, Behavior())
    follower = AssignmentFollower(node, worker)
    worker._gateways = mock.Mock()
    follower.assignment = Assignment(BLOCK, (), (BLOCK,), SchedulerAssignment(GATEWAYS[0]))
    follower._apply_scheduler(follower.assignment.scheduler)
    follower.loaded_blocks.add(BLOCK)
    write_standin(tmp_path / "model", "tiny", 0)
    content, _ = open_model(tmp_path / "model", 4)
    worker.set_block(mock.Mock(manifest_id=BLOCK.manifest_id, content=content), BLOCK.block_index, mock.Mock())
    return Member(node, worker, follower, asyncio.Event(), mock.Mock())


def open_session(member, gateway):
    connection = mock.Mock(peer_id=gateway.node_id)
    member.worker._open_session(connection, OpenSession(bytes(32)))
    return connection


async def get_reported_faults(member):
    member.node.call_coordinator = mock.AsyncMock(return_value=member.follower.assignment)
    member.follower._apply_assignment = mock.Mock()
    await member.follower.poll_faults()
    await member.follower._send_report()
    return member.node.call_coordinator.call_args.args[0].faults


async def test_full_disk_withdraws_the_block_until_there_is_room(member, monkeypatch):
    gateway, _ = (open_session(member, each) for each in GATEWAYS)
    for time_s, free_bytes in enumerate((1 << 20, 1 << 35)):
        monkeypatch.setattr(shutil, "disk_usage", mock.Mock(return_value=(1 << 36, 0, free_bytes)))
        monkeypatch.setattr(spool, "time", mock.Mock(monotonic=mock.Mock(return_value=100.0 * time_s)))
        is_full = free_bytes == 1 << 20
        assert await get_reported_faults(member) == MemberFaults(is_local=is_full)
        assert gateway.send.call_args.args[0].loaded_blocks == ([] if is_full else [("manifest", 1)])
        status = describe_member(member)
        assert (status.state, "free disk space" in status.reason) == (("idle", True) if is_full else ("active", False))


async def test_memory_limit_that_fits_no_job_is_a_fault(member):
    for gateway in GATEWAYS:
        open_session(member, gateway)
    member.node.config = NodeConfig(role=Role.MEMBER, coordinators=["host:1"], max_job_memory_bytes=8192)
    assert await get_reported_faults(member) == MemberFaults(is_local=True)
    status = describe_member(member)
    assert (status.state, "raise max_job_memory_bytes" in status.reason) == ("idle", True)


async def test_unreachable_scheduler_is_reported_and_named(member):
    open_session(member, GATEWAYS[1])
    assert await get_reported_faults(member) == MemberFaults(False, "first")
    assert describe_member(member).list_lines()["State"].startswith("idle: cannot reach the gateway at host:1;")
    open_session(member, GATEWAYS[0])
    assert await get_reported_faults(member) == MemberFaults()
    assert describe_member(member).list_lines() == {"State": "active"}


async def test_former_scheduler_is_offered_no_block_and_is_left_once_its_jobs_are_released(member):
    worker, (former, current) = member.worker, (open_session(member, each) for each in GATEWAYS)

    def list_dialled_gateways():
        worker.leave_former_schedulers()
        return list(worker._gateways.set_addresses.call_args.args[0])

    worker._runner.jobs[b"ticket"] = mock.Mock(gateway=former)
    worker.set_scheduler(GATEWAYS[1])
    assert [each.send.call_args.args[0].loaded_blocks for each in (former, current)] == [[], [("manifest", 1)]]
    assert list_dialled_gateways() == list(GATEWAYS)
    worker._runner.jobs.clear()
    worker._sessions["first"].unreleased_ids.add(b"ticket")
    assert list_dialled_gateways() == list(GATEWAYS)
    worker._sessions["first"].unreleased_ids.clear()
    assert list_dialled_gateways() == [GATEWAYS[1]]


def set_usable_memory(member, monkeypatch, usable_gib):
    """Each block takes 1 GiB."""
    monkeypatch.setattr("shardex.member.worker.compute_loaded_size_bytes", lambda *_: 1 << 30)
    size_bytes = RUNTIME_MEMORY_BYTES + round(usable_gib * 2**30)
    member.node.config = NodeConfig(role=Role.MEMBER, coordinators=["host:1"], max_memory_bytes=size_bytes)


async def load_block(worker, loaded, block_index):
    async with worker.reserve_block_memory(loaded.manifest, block_index):
        pass
    worker.set_block(loaded.manifest, block_index, loaded.block)


@pytest.mark.parametrize(("block_count", "must_wait"), [(1.5, True), (2.5, False)])
async def test_block_is_loaded_only_if_it_fits_beside_a_removed_one_in_use(member, monkeypatch, block_count, must_wait):
    worker, (loaded,) = member.worker, member.worker._blocks.values()
    set_usable_memory(member, monkeypatch, block_count / WEIGHT_SHARE_OF_MEMORY)
    worker._runner.jobs[b"ticket"] = mock.Mock(loaded=loaded)
    worker.remove_block(BLOCK.manifest_id, BLOCK.block_index)
    task = asyncio.create_task(load_block(worker, loaded, 2))
    await asyncio.sleep(0.01)
    assert task.done() != must_wait
    worker._runner.jobs.clear()
    await asyncio.wait_for(task, 20)


async def test_jobs_get_the_memory_that_weights_leave_and_a_further_block_waits_for_them(member, monkeypatch):
    worker, (loaded,) = member.worker, member.worker._blocks.values()
    set_usable_memory(member, monkeypatch, 16)
    gateway = open_session(member, GATEWAYS[0])
    await worker.release_spare_memory()
    assert gateway.send.call_args.args[0].max_job_size.memory_bytes == 15 << 30
    worker._runner.reserved_bytes = 15 << 30
    task = asyncio.create_task(load_block(worker, loaded, 2))
    await asyncio.sleep(0.01)
    assert (task.done(), gateway.send.call_args.args[0].max_job_size.memory_bytes) == (False, 14 << 30)
    worker._runner.reserved_bytes = 14 << 30
    await asyncio.wait_for(task, 20)
    worker.remove_block(BLOCK.manifest_id, BLOCK.block_index)
    assert gateway.send.call_args.args[0].max_job_size.memory_bytes == 15 << 30


@pytest.mark.parametrize(
    ("error", "expected"), [(OverloadedError("disk is full"), True), (UnavailableError("no peer"), False)]
)
async def test_failed_download_is_a_fault_only_if_its_cause_is_local(member, error, expected):
    member.follower.assignment, member.follower.loaded_blocks = Assignment(BLOCK), set()
    member.follower._load_block = mock.AsyncMock(side_effect=error)
    task = asyncio.create_task(member.follower._load_until_success(BLOCK))
    await asyncio.sleep(0)
    assert (await get_reported_faults(member)).is_local == expected
    task.cancel()


async def test_failed_write_stops_being_a_fault_without_another_job(member, monkeypatch):
    runner = member.worker._runner
    runner._spool.append_parts = mock.Mock(side_effect=UnavailableError("cannot write"))
    runner.forwarder.forward_steps([], [], False)
    assert (await get_reported_faults(member)).is_local
    monkeypatch.setattr("shardex.member.worker.get_monotonic_s", lambda: get_monotonic_s() + 60)
    assert not (await get_reported_faults(member)).is_local


async def test_admitted_block_that_is_not_loaded_is_a_fault(member):
    member.follower.loaded_blocks.clear()
    assert (await get_reported_faults(member)).is_local


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="full-spool-fails-request: the status omits evidence")
async def test_scheduler_plans_no_job_for_spool_space_that_holds_evidence(member):
    gateway, member_spool = open_session(member, GATEWAYS[0]), member.worker._spool
    member.node.config = msgspec.structs.replace(member.node.config, max_spool_bytes=1 << 20)
    member_spool._quota_bytes = 1 << 20
    member_spool.extend_edge(b"ended job", 1, bytes(600 << 10))
    member_spool.close_segment()
    member.worker._send_status()
    state, size = MemberState("member"), JobSize(0, 600 << 10)
    state.max_job_size = gateway.send.call_args.args[0].max_job_size
    assert state.has_room(size) == member_spool.has_room(size.spool_bytes)
