import asyncio

import pytest

from shardex.cluster.description import ClusterDescription, read_cluster_file, write_cluster_file
from shardex.errors import ShardexError
from shardex.node.messages import RenewCertificate
from shardex.trust.identity import Role
from tests.support import run_shardex, wait_until


async def revoke_service(plane, node, expected_status=0):
    await wait_until(lambda: node.node_id in node.registry.services.rows)
    cluster_path = plane.operator.path / "cluster.json"
    write_cluster_file(cluster_path, ClusterDescription([node.config.get_api_url()], operator_dir="."))
    arguments = ("revoke", "--service", node.node_id, "--cluster", cluster_path)
    return await asyncio.to_thread(run_shardex, *arguments, expected_status=expected_status)


@pytest.mark.parametrize("role", [Role.GATEWAY, Role.REPLICA])
async def test_revoked_service_is_refused_by_every_node(plane, role):
    service, member = await plane.start_node("service", role), await plane.start_node("member")
    connection = await service.endpoint.connect(member.address.host, member.address.port)
    await revoke_service(plane, service)
    assert bool(read_cluster_file(plane.operator.path).api_urls) == (role != Role.GATEWAY)
    await connection.wait_closed()
    await wait_until(lambda: service.node_id not in plane.coordinators[0].registry.services.rows)
    await plane.stop_node("member")
    member = await plane.run_node("member")
    for address in (member.address, plane.coordinators[0].address):
        with pytest.raises(ShardexError, match="closed"):
            await (await service.endpoint.connect(address.host, address.port)).call(RenewCertificate(), 60)
    await member.call_coordinator(RenewCertificate())


async def test_coordinator_cannot_be_revoked(plane):
    assert "shardex rotate authority" in await revoke_service(plane, plane.coordinators[0], expected_status=1)
