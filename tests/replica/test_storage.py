"""Replicas never delete a last copy, replace lost ones, and report what lacks a copy."""

import asyncio
import os
import random
import shutil
from unittest import mock

import psutil
import pytest
from msgspec.structs import replace

from shardex.cache.layout import get_shard_keys
from shardex.cluster.processes import PortAllocator
from shardex.coordinator import redundancy, settler_process
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.health import HealthMonitor
from shardex.node import evidence, publishing
from shardex.node.loading import read_file
from shardex.node.replication import GetHoldings, GetRedundancy, Redundancy, ReplicateModel
from shardex.registry.holdings import Holdings
from shardex.registry.records import ConvictionRecord, ServiceRecord
from shardex.registry.registry import Registry
from shardex.registry.replicas import list_holders, rank_replicas, select_replicas
from shardex.replica import heartbeats, seeding
from shardex.replica.storage import ReplicaStorage
from shardex.store.sqlite import SqliteStore
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from shardex.trust.manifest_signing import sign_manifest
from shardex.trust.revocation import Revocation, RevocationKind
from tests.coordinator.test_settler_process import find_settler
from tests.replica.harness import list_shard_names
from tests.support import wait_until
from tests.swarm.harness import corrupt_file

STALLED = {"max_download_bytes_per_s": 1}  # Each start fetches one chunk.
UNLIMITED = {"max_download_bytes_per_s": 10**10}


def get_block_path(plane, name, manifest):
    return plane.directory / name / "cache" / get_shard_keys(manifest, manifest.content.blocks[0].file)[0].file_name


@pytest.mark.parametrize("quota_share", [1.0, 0.5], ids=["at the quota", "lowered quota"])
async def test_restart_without_space_for_the_share_deletes_no_shard(plane, quota_share, caplog):
    await plane.start_replicas("abc")
    expected_names = list_shard_names(*[await plane.publish(index) for index in range(3)])
    for name in "abc":
        await plane.stop_node(name)
    await plane.registry.services.delete(plane.replicas["c"].node_id)
    names_by_replica = {name: plane.list_shards(name) for name in "ab"}
    assert plane.list_shards("a", "b") == expected_names
    for name in "ab":
        await plane.start_replica(name, max_disk_bytes=int(quota_share * plane.replicas[name].cache.used_bytes))
    await wait_until(lambda: "quota_bytes" in caplog.text)
    await wait_until(lambda: {name: plane.list_shards(name) for name in "ab"} == names_by_replica, timeout_s=10)
    await asyncio.sleep(0.3)
    assert {name: plane.list_shards(name) for name in "ab"} == names_by_replica
    assert plane.get_metric("degraded_segments") > 0


@pytest.mark.parametrize("damage", [corrupt_file, os.unlink])
@pytest.mark.parametrize("is_restarted", [True, False])
async def test_damaged_shard_is_fetched_again(plane, damage, is_restarted):
    await plane.start_replicas("ab")
    path = get_block_path(plane, "a", await plane.publish())
    content = path.read_bytes()
    if is_restarted:
        await plane.stop_node("a")
    damage(path)
    if is_restarted:
        await plane.start_replica("a")
    await wait_until(lambda: path.exists() and path.read_bytes() == content, timeout_s=10)


async def test_revocation_deletes_protected_shards_unless_another_model_has_them(plane):
    await plane.start_replica("a")
    revoked, kept = await plane.publish(0), await plane.publish(1)
    assert list_shard_names(revoked) & list_shard_names(kept)
    await plane.revoke(Revocation(RevocationKind.MANIFEST, revoked.manifest_id))
    await wait_until(lambda: plane.list_shards("a") == list_shard_names(kept), timeout_s=10)


async def test_metric_is_above_zero_until_a_replaced_disk_has_its_models(plane):
    await plane.start_replicas("ab")
    manifest = await plane.publish()
    await plane.wait_until_redundant()
    await plane.erase_cache("a")
    await plane.start_replica("a", **STALLED)
    await asyncio.sleep(1.5)  # The archive, which is empty, has been scanned again.
    assert plane.get_metric("degraded_segments") >= len(manifest.content.blocks) - 1
    await plane.restart_replica("a", **UNLIMITED)
    await plane.wait_until_redundant()
    assert plane.list_shards("a") == list_shard_names(manifest)


async def test_model_without_a_copy_is_reported_as_lost(plane, monkeypatch):
    monkeypatch.setattr(redundancy, "HEALTH_DELAY_S", 0.0)
    await plane.start_replica("a")
    manifest = await plane.publish()
    gateway = await plane.start_node("gateway", Role.GATEWAY)
    await plane.erase_cache("a")
    await wait_until(lambda: plane.get_metric("unreachable_segments"))
    assert await gateway.call_coordinator(GetRedundancy()) == Redundancy(is_degraded=True)  # It may return with them.
    await plane.start_replica("a")
    prober = mock.Mock(have_all_responded=True, unresponsive_ids=set(), responses={})
    scheduler = mock.Mock(get_replica_prober=lambda: prober, is_store_failing=lambda: False)
    monitor = HealthMonitor(gateway, scheduler, list)
    task = asyncio.create_task(monitor.run())
    expected_problems = [("data_lost", ["model-0"]), ("copies_missing", [])]
    await wait_until(
        lambda: [(each.cause, each.models) for each in monitor.assess_health().problems] == expected_problems
    )
    assert f"model-0 (manifest {manifest.manifest_id[:12]})" in str(monitor.assess_health().problems[0])
    task.cancel()


async def test_stopping_replica_does_not_report_its_models_as_lost(plane):
    with mock.patch.object(ReplicaStorage, "run", autospec=True, side_effect=ReplicaStorage.run) as run:
        await plane.start_replica("a")
        await plane.publish()
    (storage,) = run.call_args.args
    await plane.stop_node("a")
    assert not (await storage._answer_holdings(None, GetHoldings())).is_final


async def test_metric_is_above_zero_while_the_settler_process_is_paused(plane, monkeypatch):
    monkeypatch.setattr(settler_process, "MAX_REPORT_AGE_S", 1.0)
    await plane.wait_until_redundant()
    find_settler(psutil.Process()).suspend()
    await wait_until(lambda: plane.get_metric("degraded_segments") == 1, timeout_s=10)


async def test_copies_of_a_block_are_on_two_machines(plane):
    await plane.start_replicas("abc")
    await plane.start_replica("d", machine_index=2)
    manifests = [await plane.publish(index) for index in range(2)]
    assert plane.list_shards("d") == plane.list_shards(*"abc") == list_shard_names(*manifests)


async def test_added_replicas_hold_a_block_only_once_they_have_it(plane):
    await plane.start_replicas("ab")
    manifests = [await plane.publish(index) for index in range(2)]
    blocks = [(each, index) for each in manifests for index in range(len(each.content.blocks))]
    added_names = []

    def select_ids(manifest, index, names):
        return select_replicas(manifest.manifest_id, index, [plane.replicas[name].node_id for name in names])

    def list_moved_blocks():
        """Return the blocks that are assigned to two added replicas, and that neither has."""
        return [
            (manifest, index)
            for manifest, index in blocks
            if not set(select_ids(manifest, index, plane.replicas)) & set(select_ids(manifest, index, "ab"))
            and get_shard_keys(manifest, manifest.content.blocks[index].file)[0].file_name
            not in plane.list_shards(*added_names)
        ]

    with mock.patch("shardex.swarm.downloader.Downloader.handle_offer"):  # No download progresses.
        while not list_moved_blocks():
            added_names.append(f"added-{len(added_names)}")
            await plane.start_replica(added_names[-1])
        manifest, index = list_moved_blocks()[0]
        for name in "ab":
            await plane.restart_replica(name)
        await asyncio.sleep(0.3)
        await plane.registry.refresh()
        assert list_holders(plane.registry, manifest.manifest_id, index) == select_ids(manifest, index, "ab")
    for name in added_names:
        await plane.restart_replica(name)
    expected_ids = select_ids(manifest, index, plane.replicas)
    await wait_until(lambda: list_holders(plane.registry, manifest.manifest_id, index) == expected_ids, timeout_s=20)
    assert await read_file(plane.publisher, manifest, manifest.content.blocks[index].file)


async def test_copies_of_a_silent_replica_are_replaced(plane, monkeypatch):
    monkeypatch.setattr(heartbeats, "HEARTBEAT_INTERVAL_S", 0.1)
    await plane.start_replicas("abc")
    expected_names = list_shard_names(await plane.publish())
    lost_name, *names = sorted("abc", key=lambda name: -len(plane.list_shards(name)))
    await plane.stop_node(lost_name)
    await wait_until(lambda: all(plane.list_shards(name) == expected_names for name in names), timeout_s=10)


async def test_replica_in_a_new_directory_replaces_the_earlier_id_of_its_address(plane):
    allocator = PortAllocator()  # Its ports stay reserved only while it exists.
    port = allocator.allocate_port()
    await plane.start_replica("a", listen_port=port)
    await plane.start_replica("b")
    expected_names = list_shard_names(await plane.publish())
    await plane.stop_node("a")
    await plane.start_replica("new", listen_port=port)
    await wait_until(lambda: plane.replicas["a"].node_id not in plane.registry.services.rows, timeout_s=10)
    await wait_until(lambda: plane.list_shards("new") == expected_names, timeout_s=10)


async def test_model_is_not_published_with_one_of_two_copies(plane, monkeypatch):
    monkeypatch.setattr(publishing, "UNREACHABLE_REPLICA_TIMEOUT_S", 0.2)
    monkeypatch.setattr(publishing, "STALL_TIMEOUT_S", 1.5)
    await plane.start_replicas("ab")
    await plane.stop_node("b")
    with pytest.raises(UnavailableError, match="reachable_replica_count=1 of 2"):
        await plane.publish()
    await plane.registry.refresh()
    assert not plane.registry.models.rows


@pytest.mark.parametrize("fault", ["unreachable", "full"])
async def test_two_of_three_replicas_take_a_whole_model(plane, monkeypatch, fault):
    monkeypatch.setattr(publishing, "UNREACHABLE_REPLICA_TIMEOUT_S", 0.2)
    await plane.start_replicas("ab")
    await plane.start_replica("c", max_disk_bytes=1 if fault == "full" else 10**9)
    if fault == "unreachable":
        await plane.stop_node("c")
    manifests = [await plane.publish(index) for index in range(2)]
    assert plane.list_shards("a") == plane.list_shards("b") == list_shard_names(*manifests)


async def test_unfinished_uploads_block_only_their_publisher(plane, monkeypatch):
    monkeypatch.setattr(seeding, "MAX_UPLOAD_COUNT", 2)
    address = (await plane.start_replica("a")).address
    content = (await plane.publish()).content
    other = await plane.start_publisher("other")
    connection = await other.endpoint.connect(address.host, address.port)

    async def start_upload(name):
        manifest = sign_manifest(replace(content, name=name, signer_id=other.node_id), other.identity)
        await connection.call(ReplicateModel(manifest.signed), 10)

    await start_upload("first")
    await start_upload("second")
    with pytest.raises(OverloadedError, match=other.node_id):
        await start_upload("third")
    assert list_shard_names(await plane.publish(1)) <= plane.list_shards("a")


async def test_new_evidence_file_makes_redundancy_unknown(tmp_path):
    node = mock.Mock(registry=Registry(SqliteStore(tmp_path / "store")))
    metrics = mock.Mock(degraded_segments=0, lost_segments=0)
    monitor = redundancy.RedundancyMonitor(node, {}, lambda: metrics)
    await node.registry.refresh()
    await monitor._count_copies()
    degraded_count = monitor.count_degraded()
    await node.registry.convictions.put("0" * 64, ConvictionRecord("reason", 0.0, "blob", "replica"))
    await node.registry.refresh()
    assert (degraded_count, monitor.count_degraded()) == (0, 1)
    await node.registry.store.close()


async def test_large_evidence_survives_the_loss_of_each_disk_in_turn(plane, monkeypatch):
    monkeypatch.setattr(evidence, "MAX_STORED_SIZE_BYTES", 100)
    content = random.Random(0).randbytes(evidence.CHUNK_SIZE_BYTES + 1)
    await plane.start_replicas("ab")
    await evidence.convict_with_evidence(plane.replicas["a"], "0" * 64, "reason", content)
    (blob_id,) = os.listdir(plane.directory / "a/evidence")

    def has_copy(name):
        return (path := plane.directory / name / "evidence" / blob_id).exists() and path.read_bytes() == content

    await wait_until(lambda: has_copy("b"), timeout_s=10)
    await plane.wait_until_redundant()
    await plane.stop_node("a")
    shutil.rmtree(plane.directory / "a/evidence")
    await wait_until(lambda: plane.get_metric("degraded_segments"))
    gateway = await plane.start_node("gateway", Role.GATEWAY)
    assert b"".join([chunk async for chunk in evidence.stream_evidence(gateway, "0" * 64)]) == content
    await plane.start_replica("a")
    await plane.wait_until_redundant()
    assert has_copy("a")
    corrupt_file(plane.directory / "b/evidence" / blob_id)
    await wait_until(lambda: has_copy("b"), timeout_s=10)


async def test_restarted_replica_is_not_relieved_by_the_rows_of_stopped_ones(plane):
    await plane.start_replica("a")
    manifest = await plane.publish()
    holder_id = plane.replicas["a"].node_id
    await plane.stop_node("a")
    # Of these, two rank above the holder for the first block. They had it, and are lost.
    ranked_ids = rank_replicas(manifest.manifest_id, 0, [holder_id, *(f"{index:064x}" for index in range(100_000))])
    file = manifest.content.blocks[0].file
    for port, node_id in enumerate([each for each in ranked_ids[:3] if each != holder_id][:2], 1):
        await plane.registry.services.put(node_id, ServiceRecord(Role.REPLICA, NodeAddress(node_id, "127.0.0.1", port)))
        await plane.registry.holdings.put(node_id, Holdings({manifest.manifest_id: frozenset([file.path])}))
    replica = await plane.start_replica("a")
    assert replica.cache.protected_keys >= set(get_shard_keys(manifest, file))
    assert await asyncio.wait_for(read_file(plane.publisher, manifest, file), 20)
