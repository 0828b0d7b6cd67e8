import asyncio

import pytest

from shardex.cluster.description import ClusterDescription, read_cluster_file, write_cluster_file
from shardex.errors import ShardexError, UnauthorizedError, UnavailableError
from shardex.node.directory import NodeDirectory
from shardex.node.messages import ListReplicas, RenewCertificate
from shardex.registry.records import ServiceRecord
from shardex.transport.messages import MessageChunk, NodeAddress, Priority
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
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


@pytest.mark.parametrize(
    ("role", "kind", "expected_roles"),
    [(Role.MEMBER, RevocationKind.MEMBER, {Role.GATEWAY}), (Role.PUBLISHER, RevocationKind.SIGNER, set())],
)
async def test_revoked_peer_reaches_only_the_nodes_that_need_it(plane, role, kind, expected_roles):
    peer = await plane.start_node("peer", role)
    nodes = {each: await plane.start_node(each, each) for each in (Role.MEMBER, Role.GATEWAY, Role.REPLICA)}

    async def connect(node):
        connection = await peer.endpoint.connect(node.address.host, node.address.port)
        with pytest.raises(ShardexError):
            await connection.call(ListReplicas(), 60)  # Only coordinators answer it.
        return connection

    earlier = {each: await connect(node) for each, node in nodes.items()}
    await plane.revoke(revocation := Revocation(kind, peer.node_id))
    await wait_until(
        lambda: all(revocation in node.trust.revocations for node in (*nodes.values(), *plane.coordinators))
    )
    assert {each for each, node in nodes.items() if not (await connect(node)).is_closed} == expected_roles
    assert {each for each, connection in earlier.items() if not connection.is_closed} == expected_roles
    connection = await peer.endpoint.connect("127.0.0.1", plane.ports[0])
    with pytest.raises(UnauthorizedError, match=r"is (convicted|revoked)"):
        await connection.call(RenewCertificate(), 60)
    for offset in range(0, 2 << 20, 1 << 14):
        connection.send(MessageChunk(Priority.BULK, 0, 16 << 20, offset, bytes(1 << 14)))
    with pytest.raises(UnavailableError, match="lost"):
        await connection.call(RenewCertificate(), 60)


async def test_coordinator_cannot_be_revoked(plane):
    assert "shardex rotate authority" in await revoke_service(plane, plane.coordinators[0], expected_status=1)


async def test_restored_revocation_removes_the_row_that_a_backup_returned(plane):
    gateway = await plane.start_node("gateway", Role.GATEWAY)
    await revoke_service(plane, gateway)
    revocation = Revocation(RevocationKind.SERVICE, gateway.node_id)
    await wait_until(lambda: plane.coordinators[0].directory.load_trust().revocations)
    await plane.close()
    plane.erase_store()
    async with plane.operator.open_registry() as registry:
        await registry.services.put(gateway.node_id, ServiceRecord(Role.GATEWAY, gateway.address))
    await plane.start_coordinator(0)
    await wait_until(lambda: plane.is_stored(revocation))
    async with plane.operator.open_registry() as registry:
        assert gateway.node_id not in registry.services.rows


@pytest.mark.parametrize("has_successor", [False, True])
async def test_removal_keeps_the_url_of_a_gateway_that_has_not_started_yet(plane, tmp_path, has_successor):
    option, api_url = ("--cluster", plane.operator.path), "https://balancer.example.org"
    write_cluster_file(plane.operator.path / "cluster.json", ClusterDescription([], operator_dir="."))

    async def provision_gateway(name):
        options = ("--address", "a.example.org:8402", "--api-address", "[::]:8400", "--set", f"api_url={api_url}")
        await asyncio.to_thread(run_shardex, "provision", "gateway", "--output-dir", tmp_path / name, *options, *option)
        return NodeDirectory(tmp_path / name).load_or_create_identity().node_id

    address = NodeAddress(await provision_gateway("removed"), "a.example.org", 8402)
    async with plane.operator.open_registry() as registry:
        await registry.services.put(address.node_id, ServiceRecord(Role.GATEWAY, address, api_url=api_url))
    if has_successor:
        await provision_gateway("successor")
    await asyncio.to_thread(run_shardex, "service", "remove", address.node_id, *option)
    assert read_cluster_file(plane.operator.path).api_urls == [api_url] * has_successor
