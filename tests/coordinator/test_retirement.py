"""When a manifest loses its name and its members."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.clock import get_monotonic_s
from shardex.coordinator import catalog
from shardex.coordinator.placement.service import MAX_DEMAND_AGE_S, PlacementService
from shardex.errors import UnauthorizedError
from shardex.gateway.frontend.model_routes import ModelRoutes
from shardex.node.messages import PublishManifest
from shardex.node.runtime import create_service_record
from shardex.registry.commands import Command
from shardex.registry.manifest_use import MAX_AGE_S, ManifestUseRecord, open_use_table
from shardex.registry.records import BlockId, DemandRecord, MemberRecord, PartitionRecord
from shardex.registry.registry import Registry
from shardex.trust.identity import Identity, Role
from shardex.trust.manifest_signing import sign_manifest
from shardex.trust.revocation import Revocation, RevocationKind
from tests.coordinator.test_members import CAPACITY, create_manifest, publish_manifest  # noqa: F401
from tests.support import publish_rosters, wait_until


async def start_node_with_all_members(plane):
    """It is a gateway's, so that it runs no coordinator's services, but has a coordinator's mirrors."""
    node = await plane.start_node("gateway", Role.GATEWAY)
    node.registry = Registry(node.store)
    await node.registry.refresh()
    return node


@pytest.mark.parametrize("cause", ["last_request", "stopped_gateway", "revocation"])
async def test_unpublished_manifest_keeps_its_members_while_a_gateway_uses_it(
    plane,
    create_manifest,  # noqa: F811
    cause,
    monkeypatch,
):
    await publish_manifest(plane, manifest := create_manifest(Identity.generate()))
    node = await start_node_with_all_members(plane)
    await plane.stop_node("coordinator-0")
    registry, uses, block = node.registry, open_use_table(node.store), BlockId(manifest.manifest_id, 0)
    placement = PlacementService(node)
    await placement._leader.delete("leader")

    async def run_round():
        await placement._run_round(await placement._keep_leadership())
        return (await registry.members.get("member")).block

    await registry.services.put(node.node_id, create_service_record(node.config, node.address))
    await registry.members.put("member", MemberRecord(CAPACITY, "", block))
    slow_time_s = time.time() - 900
    await uses.put("gateway", ManifestUseRecord(slow_time_s, frozenset({manifest.manifest_id})))
    await registry.unpublish(manifest.content.name, manifest.content.signer_id)
    assert await run_round() == block
    if cause == "last_request":
        await uses.put("gateway", ManifestUseRecord(time.time(), frozenset()))
    elif cause == "stopped_gateway":
        monkeypatch.setattr("shardex.store.revision_clock.get_monotonic_s", lambda: get_monotonic_s() + MAX_AGE_S)
    else:
        await registry.revoke(Revocation(RevocationKind.SIGNER, manifest.content.signer_id))
    assert await run_round() is None


@pytest.mark.parametrize("skew_s", [-900, 900])
async def test_demand_report_expires_by_the_placement_leaders_clock(plane, monkeypatch, skew_s):
    node = await plane.start_node("gateway", Role.GATEWAY)
    placement = PlacementService(node)
    await node.registry.demand.put("gateway", DemandRecord(time.time() + skew_s, {"manifest": 5.0}, ("member",)))
    await node.registry.demand.refresh()
    state = placement._create_input(set())
    assert (state.demand, state.failing_ids) == ({"manifest": 5.0}, {"member"})
    monkeypatch.setattr("shardex.store.revision_clock.get_monotonic_s", lambda: get_monotonic_s() + MAX_DEMAND_AGE_S)
    state = placement._create_input(set())
    assert (state.demand, state.failing_ids) == ({}, set())


@pytest.fixture
async def republished(plane, create_manifest):  # noqa: F811
    """Return a gateway's node, and three versions of one name, of which the first two are published."""
    identity = Identity.generate()
    content = create_manifest(identity).content
    versions = [sign_manifest(replace(content, credit_per_token=price), identity) for price in (1, 2, 3)]
    for manifest in versions[:2]:
        await publish_manifest(plane, manifest)
    return await start_node_with_all_members(plane), versions


async def test_revoking_the_new_version_keeps_the_previous_one(plane, republished):
    node, (first, second, third) = republished
    await plane.revoke(revocation := Revocation(RevocationKind.MANIFEST, second.manifest_id))
    await wait_until(lambda: revocation in node.trust.revocations)
    await node.registry.refresh()
    assert node.registry.list_current_manifests() == [first]
    assert await node.resolve_model(first.content.name) == first
    assert ModelRoutes(node, *[mock.Mock()] * 4).resolve_model(first.content.name) == first
    assert await node.registry.publish(third) == first.manifest_id


@pytest.mark.parametrize("revoked_count", [1, 2])
async def test_revoking_a_version_does_not_free_the_name(plane, republished, create_manifest, revoked_count):  # noqa: F811
    for manifest in republished[1][2 - revoked_count : 2]:
        await plane.revoke(Revocation(RevocationKind.MANIFEST, manifest.manifest_id))
    with pytest.raises(UnauthorizedError, match="belongs to"):
        await publish_manifest(plane, create_manifest(Identity.generate()))


@pytest.mark.parametrize(
    ("holder_count", "expected_s"), [(4, catalog.ABSENCE_TIMEOUT_S), (3, catalog.RETIREMENT_DELAY_S)]
)
async def test_previous_version_waits_for_an_absent_holder(plane, republished, monkeypatch, holder_count, expected_s):
    node, (first, *_) = republished
    await plane.stop_node("coordinator-0")
    for index in range(holder_count):
        block = BlockId(first.manifest_id, index)
        await node.registry.members.put(
            str(index), MemberRecord(CAPACITY, "", block, (), (block,), is_online=index > 0)
        )
    service = catalog.CatalogService(mock.Mock(), node.registry)
    for time_s in (0, expected_s - 1, expected_s):
        monkeypatch.setattr(catalog, "get_monotonic_s", mock.Mock(return_value=time_s))
        await node.registry.refresh()
        await service._retire_previous_manifests()
        assert bool((await node.registry.models.get(first.content.name)).previous_manifest_id) == (time_s < expected_s)


@pytest.mark.parametrize("is_immediate", [False, True])
async def test_republished_name_resolves_whichever_mirror_is_refreshed_first(plane, republished, is_immediate):
    node, (first, _, third) = republished
    registry = Registry(node.store)
    await registry.refresh()
    await node.registry.publish(third, is_immediate)
    await registry.models.refresh()
    assert registry.get_model(first.content.name) == third


@pytest.mark.parametrize("holder_count", [3, 4])
async def test_third_version_replaces_the_one_that_does_not_answer(plane, republished, holder_count):
    node, (first, second, third) = republished
    await plane.stop_node("coordinator-0")
    for index in range(holder_count):
        block = BlockId(second.manifest_id, index)
        await node.registry.members.put(str(index), MemberRecord(CAPACITY, "partition", block, (), (block,)))
    await node.registry.partitions.put("partition", PartitionRecord(second.manifest_id, node.node_id))
    await publish_rosters(node.registry)
    service = catalog.CatalogService(mock.Mock(), node.registry)
    connection, request = mock.Mock(peer_id=third.content.signer_id), PublishManifest(third.signed, Command(""))
    assert await service._publish_manifest(connection, request) == (second if holder_count == 4 else first).manifest_id
