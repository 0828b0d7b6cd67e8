"""When a manifest loses its members."""

import time

import pytest

from shardex.coordinator import leases
from shardex.coordinator.placement.service import PlacementService
from shardex.node.runtime import create_service_record
from shardex.registry.manifest_use import MAX_AGE_S, ManifestUseRecord, open_use_table
from shardex.registry.records import BlockId, MemberRecord
from shardex.trust.identity import Identity, Role
from shardex.trust.revocation import Revocation, RevocationKind
from tests.coordinator.test_members import CAPACITY, create_manifest, publish_manifest  # noqa: F401


@pytest.mark.parametrize("cause", ["last_request", "stopped_gateway", "revocation"])
async def test_unpublished_manifest_keeps_its_members_while_a_gateway_uses_it(plane, create_manifest, cause):  # noqa: F811
    await publish_manifest(plane, manifest := create_manifest(Identity.generate()))
    node = await plane.start_node("gateway", Role.GATEWAY)
    await plane.stop_node("coordinator-0")
    registry, uses, block = node.registry, open_use_table(node.store), BlockId(manifest.manifest_id, 0)
    placement = PlacementService(node, leases.LeaseService(node.endpoint, registry, node.identity), print)
    await placement._leader.delete("leader")

    async def run_round():
        await placement._run_round(await placement._keep_leadership())
        return (await registry.members.get("member")).block

    await registry.services.put(node.node_id, create_service_record(node.config, node.address))
    await registry.members.put("member", MemberRecord(CAPACITY, 0, block))
    await uses.put("gateway", ManifestUseRecord(time.time(), frozenset({manifest.manifest_id})))
    await registry.unpublish(manifest.content.name, manifest.content.signer_id)
    assert await run_round() == block
    if cause == "last_request":
        await uses.put("gateway", ManifestUseRecord(time.time(), frozenset()))
    elif cause == "stopped_gateway":
        await uses.put("gateway", ManifestUseRecord(time.time() - MAX_AGE_S, frozenset({manifest.manifest_id})))
    else:
        await registry.revoke(Revocation(RevocationKind.SIGNER, manifest.content.signer_id))
    assert await run_round() is None
