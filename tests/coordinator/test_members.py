"""Publication, assignment and admission, with a scripted member and replica."""

import asyncio
import re
import shutil
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.audit.verdict import Verdict
from shardex.cache.layout import get_shard_keys
from shardex.cache.shard_cache import ShardCache
from shardex.chain.checks import JudgeProbe, RunProbe
from shardex.coordinator import members
from shardex.coordinator.admission import AdmissionService
from shardex.coordinator.placement import presence
from shardex.coordinator.placement import service as placement
from shardex.coordinator.placement.planner import PlacementChanges, merge_admissions
from shardex.errors import RevokedError, TooLargeError, UnauthorizedError
from shardex.manifest.schema import BlockEntry, FileEntry, Shard
from shardex.model.reference import open_model
from shardex.model.standin import write_standin
from shardex.node.messages import (
    AnnounceMember,
    AssignmentChanged,
    MemberFaults,
    PublishManifest,
    ReportMember,
    SchedulerChanged,
    UnpublishModel,
)
from shardex.registry.commands import Command
from shardex.registry.coverage import Coverage
from shardex.registry.records import BlockId, Capacity, MemberRecord, PartitionRecord, PublisherRecord, SuspensionRecord
from shardex.trust.identity import Identity, Role
from shardex.trust.manifest_signing import sign_manifest
from shardex.trust.revocation import Revocation, RevocationKind
from tests.support import publish_rosters, run_shardex, wait_until
from tests.virtual_time import run_in_virtual_time

CAPACITY = Capacity(1 << 30, 1 << 30)


@pytest.fixture(scope="module")
def create_manifest(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    content, _ = open_model(directory, 4)
    shards = (Shard("0" * 64, 1),)
    blocks = tuple(BlockEntry(index, index + 1, FileEntry(f"{index}.safetensors", shards)) for index in range(4))
    return lambda identity: sign_manifest(replace(content, blocks=blocks, signer_id=identity.node_id), identity)


async def publish_manifest(plane, manifest):
    async with plane.operator.open_registry() as registry:
        await registry.publishers.put(manifest.content.signer_id, PublisherRecord(0))
        await registry.publish(manifest)


async def test_unenrolled_signer_cannot_publish(plane, create_manifest):
    publisher = await plane.start_node("publisher", Role.PUBLISHER)
    with pytest.raises(UnauthorizedError, match="not an enrolled publisher"):
        await publisher.call_coordinator(PublishManifest(create_manifest(publisher.identity).signed, Command("")))


async def test_publisher_cannot_replay_another_signers_manifest(plane, create_manifest):
    await publish_manifest(plane, manifest := create_manifest(Identity.generate()))
    publisher = await plane.start_node("publisher", Role.PUBLISHER)
    with pytest.raises(UnauthorizedError, match="not the caller"):
        await publisher.call_coordinator(PublishManifest(manifest.signed, Command("")))


async def test_name_belongs_to_its_signer_until_revoked(plane, create_manifest):
    first, second = create_manifest(Identity.generate()), create_manifest(Identity.generate())
    await publish_manifest(plane, first)
    with pytest.raises(UnauthorizedError, match="belongs to"):
        await publish_manifest(plane, second)
    await plane.revoke(Revocation(RevocationKind.SIGNER, first.content.signer_id))
    with pytest.raises(RevokedError):
        await publish_manifest(plane, first)
    await publish_manifest(plane, second)
    node = await plane.start_node("member")
    assert await node.resolve_model(second.content.name) == second


async def test_only_its_signer_can_unpublish_a_name(plane, create_manifest):
    await publish_manifest(plane, manifest := create_manifest(Identity.generate()))
    publisher = await plane.start_node("publisher", Role.PUBLISHER)
    with pytest.raises(UnauthorizedError, match="belongs to"):
        await publisher.call_coordinator(UnpublishModel(manifest.content.name, Command("")))


def ignore_pushes(node):
    for message_type in (AssignmentChanged, SchedulerChanged):
        node.endpoint.on_message(message_type, lambda *_: None, Role.COORDINATOR)


async def start_scripted_member(plane, name, probe_output):
    """Return a function that reports the member's assigned block, and every other one, as loaded."""
    node = await plane.start_node(name)

    async def answer_probe(*_):
        return probe_output

    node.endpoint.on_request(RunProbe, answer_probe, Role.COORDINATOR)
    ignore_pushes(node)
    (manifest_id,) = plane.coordinators[0].registry.manifests.rows
    return lambda: node.call_coordinator(ReportMember(CAPACITY, [BlockId(manifest_id, index) for index in range(4)]))


async def test_only_a_correct_probe_of_the_assigned_block_admits(plane, create_manifest):
    await publish_manifest(plane, create_manifest(Identity.generate()))
    await plane.start_node("gateway", Role.GATEWAY)
    replica = await plane.start_node("replica", Role.REPLICA)

    async def judge_probe(_, request):
        return Verdict(request.output != b"correct", False, 0.0, "wrong output")

    replica.endpoint.on_request(JudgeProbe, judge_probe, Role.COORDINATOR)
    registry = plane.coordinators[0].registry
    await registry.refresh()
    report_honest = await start_scripted_member(plane, "honest", b"correct")
    report_faulty = await start_scripted_member(plane, "faulty", b"wrong")

    async def is_decided():
        return (await report_honest()).admitted_blocks and "probe failed" in (await report_faulty()).notice

    await wait_until(is_decided)
    honest, faulty = await report_honest(), await report_faulty()
    assert honest.admitted_blocks == (honest.block,)
    assert (faulty.admitted_blocks, registry.convictions.rows) == ((), {})


@pytest.mark.parametrize(
    ("silent_ids", "silent_after_s", "expected_id"),
    [({"first"}, 0, "second"), ({"first"}, 5, "second"), (set(), 0, "first"), ({"first", "second"}, 0, "first")],
)
@run_in_virtual_time
async def test_probe_leaves_a_paused_replica_but_not_a_slow_one(monkeypatch, silent_ids, silent_after_s, expected_id):
    def create_connection(replica_id, delay_s):
        return mock.Mock(call=lambda *_: asyncio.sleep(delay_s, replica_id))

    monkeypatch.setattr("shardex.coordinator.admission.list_holders", lambda *_: ["first", "second"])
    connections = {"first": create_connection("first", 100), "second": create_connection("second", 0)}
    service = AdmissionService(mock.Mock(), mock.Mock(), mock.Mock(connections=connections), unresponsive_ids := set())
    asyncio.get_running_loop().call_later(silent_after_s, unresponsive_ids.update, silent_ids)
    assert await service._judge_probe(JudgeProbe("model", 0, 0, b"")) == expected_id


async def test_failed_probe_delays_only_the_admission_to_its_manifest():
    registry = mock.Mock(batched_starting_credits=mock.Mock(get=mock.AsyncMock(return_value=None)))
    service = AdmissionService(registry, mock.Mock(), mock.Mock())
    service._writer.submit_update().wait = mock.AsyncMock()
    service._judge_probe = mock.AsyncMock(side_effect=lambda probe: Verdict(probe.manifest_id == "bad", False, 0.0, ""))
    connection = mock.AsyncMock(peer_id="member", is_closed=False)
    for manifest_id in ("bad", "bad", "good"):
        service.request_admission(connection, [BlockId(manifest_id, 0)])
        await wait_until(lambda: not service._pending_blocks)
    assert (service.mismatch_count, service.admitted_count) == (1, 1)
    assert "probe failed" in service.get_notice("member", [BlockId("bad", 0), BlockId("good", 0)])
    assert not service.get_notice("member", [BlockId("good", 0)])


async def test_deposed_placement_leader_cannot_write(plane, monkeypatch):
    monkeypatch.setattr(placement, "TAKEOVER_AFTER_S", 0.0)
    first_node, second_node = await plane.start_node("a", Role.GATEWAY), await plane.start_node("b", Role.GATEWAY)
    await plane.stop_node("coordinator-0")
    first, second = (placement.PlacementService(node) for node in (first_node, second_node))
    members = first_node.registry.members
    await members.put("member", MemberRecord(CAPACITY))
    await asyncio.gather(members.refresh(), second_node.registry.members.refresh())
    await wait_until(first._keep_leadership)
    await wait_until(second._keep_leadership)
    for leader, partition_id, expected_id in ((first, "first", ""), (second, "second", "second")):
        partitions = {partition_id: PartitionRecord("model", "gateway")}
        await leader._commit_changes(PlacementChanges({}, {"member": MemberRecord(CAPACITY, partition_id)}, []))
        await leader._commit_changes(PlacementChanges(partitions, {}, []))
        assert (await members.get("member")).partition_id == expected_id
        assert bool(await first_node.registry.partitions.get(partition_id)) == bool(expected_id)


async def test_placement_leader_stays_while_its_round_is_slow(plane, monkeypatch):
    monkeypatch.setattr(placement, "TAKEOVER_AFTER_S", 3.0)
    monkeypatch.setattr(placement.PlacementService, "_run_round", lambda *_: asyncio.Event().wait())
    nodes = [await plane.start_node(name, Role.GATEWAY) for name in "ab"]
    await plane.stop_node("coordinator-0")
    services = [placement.PlacementService(node) for node in nodes]
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(service.run()) for service in services]
        await wait_until(lambda: any(service.planner for service in services))
        planners = [service.planner for service in services]
        await asyncio.sleep(1.5 * placement.TAKEOVER_AFTER_S)
        for task in tasks:
            task.cancel()
    assert [service.planner for service in services] == planners


def test_planned_row_keeps_an_admission_that_overtook_it():
    kept, dropped, added = (BlockId("model", index) for index in range(3))
    previous = MemberRecord(CAPACITY, "old", kept, (dropped,))
    planned, current = MemberRecord(CAPACITY, "new", kept, (added,)), replace(previous, admitted_blocks=(kept, dropped))
    assert merge_admissions(previous, planned, current) == replace(planned, admitted_blocks=(kept,))
    assert merge_admissions(previous, planned, replace(current, is_online=False)) is None


async def test_member_that_fits_no_block_is_told_the_size_needed(plane, create_manifest):
    await publish_manifest(plane, create_manifest(Identity.generate()))
    await plane.start_node("gateway", Role.GATEWAY)
    member = await plane.start_node("member")
    ignore_pushes(member)

    async def get_notice():
        notice = (await member.call_coordinator(ReportMember(Capacity(8, 1 << 30), []))).notice
        return notice.startswith("no block") and notice

    assert re.search(r"smallest needs --memory \d+MiB", await wait_until(get_notice, 20))


def test_block_fits_a_cache_whose_quota_is_its_estimated_size(create_manifest, tmp_path):
    manifest = create_manifest(Identity.generate())
    keys = get_shard_keys(manifest, manifest.content.blocks[0].file)
    cache = ShardCache(tmp_path, quota_bytes := members.estimate_block_costs(manifest)[0].disk_bytes)
    cache.pin_shards(keys)
    assert cache.used_bytes == quota_bytes


async def test_reports_of_an_idle_member_estimate_block_costs_once_per_change(plane, create_manifest, monkeypatch):
    monkeypatch.setattr(members, "estimate_block_costs", estimate := mock.Mock(wraps=members.estimate_block_costs))
    await publish_manifest(plane, manifest := create_manifest(Identity.generate()))
    await plane.start_node("gateway", Role.GATEWAY)
    member = await plane.start_node("member")
    ignore_pushes(member)

    async def has_notice(text):
        return text in (await member.call_coordinator(ReportMember(Capacity(8, 1 << 30), []))).notice

    await wait_until(lambda: has_notice("no block fits"), 20)
    assert all([await has_notice("no block fits") for _ in range(20)])
    assert estimate.call_count == 1
    await plane.revoke(Revocation(RevocationKind.MANIFEST, manifest.manifest_id))
    await wait_until(lambda: has_notice("no published model"), 20)


async def test_member_is_offline_while_it_reports_a_fault(plane, monkeypatch):
    monkeypatch.setattr(presence, "OFFLINE_AFTER_S", 0.5)
    member, rows = await plane.start_node("member"), plane.coordinators[0].registry.members.rows
    ignore_pushes(member)

    async def is_state_recorded(has_fault):
        await member.call_coordinator(ReportMember(CAPACITY, [], MemberFaults(has_fault)))
        return member.node_id in rows and rows[member.node_id].is_online != has_fault

    await wait_until(lambda: is_state_recorded(True), 30)
    await wait_until(lambda: is_state_recorded(False), 30)


async def test_only_a_process_that_runs_jobs_makes_its_member_present(plane):
    """`shardex fetch` asks for leases with the identity of the volunteer's member."""
    member, coordinator = await plane.start_node("member"), plane.coordinators[0]

    async def is_present():
        return member.node_id in (await coordinator.call_coordinator(presence.GetPresentMembers())).member_ids

    await coordinator.link.wait_for_lease()
    assert not await is_present()
    for connection in member.endpoint.connections:
        connection.send(AnnounceMember())
    await wait_until(is_present, 20)


async def test_coverage_omits_suspended_members(plane, create_manifest):
    manifest = create_manifest(Identity.generate())
    block = BlockId(manifest.manifest_id, 0)
    await plane.stop_node("coordinator-0")
    async with plane.operator.open_registry() as registry:
        coverage, registry.get_manifest = Coverage(registry), lambda _: manifest
        await registry.partitions.put("partition", PartitionRecord(manifest.manifest_id, "gateway"))
        await registry.members.put("member", MemberRecord(CAPACITY, "partition", block, admitted_blocks=(block,)))
        for expected_count in (1, 0):
            await publish_rosters(registry)
            assert coverage.count_holders(manifest)[0] == expected_count
            await registry.suspensions.put("member", SuspensionRecord(0, frozenset({"ticket/0"})))


async def test_key_in_two_processes_warns_both_until_one_stops(plane):
    nodes = [await plane.start_node("member")]
    shutil.copytree(plane.directory / "member", plane.directory / "copy", ignore=shutil.ignore_patterns(".*"))
    nodes.append(await plane.run_node("copy"))
    for node in nodes:
        ignore_pushes(node)

    async def count_warnings():
        assignments = [await node.call_coordinator(ReportMember(CAPACITY, [])) for node in nodes]
        return sum("also running at 127.0.0.1" in assignment.warning for assignment in assignments)

    async def has_warning_count(expected_count):
        return await count_warnings() == expected_count

    assert await count_warnings() == 0  # So far it looks like a reconnection.
    await wait_until(lambda: has_warning_count(2), 20)
    await plane.stop_node("copy")
    nodes.pop()
    await wait_until(lambda: has_warning_count(0), 20)


async def test_suspended_member_is_told_so_until_it_is_lifted_by_short_id(plane):
    member = await plane.start_node("member")
    ignore_pushes(member)

    async def has_suspension(is_expected):
        return (await member.call_coordinator(ReportMember(CAPACITY, []))).is_suspended == is_expected

    async with plane.operator.open_registry() as registry:
        await registry.suspensions.put(member.node_id, SuspensionRecord(0, frozenset({"ticket/0"})))
    await wait_until(lambda: has_suspension(True), 20)
    (plane.directory / "cluster.json").write_text('{"operator_dir": "operator"}')
    await asyncio.to_thread(run_shardex, "lift-suspension", member.node_id[:12], "--cluster", plane.directory)
    await wait_until(lambda: has_suspension(False), 20)


async def test_signer_stores_a_limited_size_of_unrevoked_manifests(plane, create_manifest, monkeypatch):
    identity = Identity.generate()
    first = create_manifest(identity)
    later = [sign_manifest(replace(first.content, credit_per_token=price), identity) for price in range(2, 8)]
    monkeypatch.setattr("shardex.registry.registry.MAX_SIGNER_MANIFEST_BYTES", 3 * len(first.signed.payload))
    await publish_manifest(plane, first)
    results = await asyncio.gather(*(publish_manifest(plane, each) for each in later), return_exceptions=True)
    refused = [each for each, result in zip(later, results, strict=True) if isinstance(result, TooLargeError)]
    assert len(refused) == 4
    await plane.revoke(Revocation(RevocationKind.MANIFEST, first.manifest_id))
    await publish_manifest(plane, refused[0])
