"""A running service's row in the store."""

import asyncio

from shardex.registry.records import RevocationRecord, ServiceRecord
from shardex.store.interface import ROLLBACK_KEY
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
from tests.support import wait_until


async def test_running_service_registers_again_after_a_rollback(plane):
    (node,) = plane.coordinators
    services = node.registry.services
    service = await wait_until(lambda: services.get(node.node_id))
    await node.store.transact({}, {ROLLBACK_KEY: b"random"}, [services.get_store_key(node.node_id)])
    assert await wait_until(lambda: services.get(node.node_id), 30) == service


async def test_service_that_registered_before_its_revocation_returned_deletes_its_row(plane):
    (node,) = plane.coordinators
    registry, address = node.registry, NodeAddress("a" * 64, "127.0.0.1", 1)
    registering = asyncio.create_task(registry.keep_service_registered(ServiceRecord(Role.REPLICA, address)))
    await wait_until(lambda: address.node_id in registry.services.rows)
    revocation = Revocation(RevocationKind.SERVICE, address.node_id)
    await registry.revocations.put(revocation.key, RevocationRecord(revocation, 0.0))
    await wait_until(lambda: address.node_id not in registry.services.rows, 30)
    registering.cancel()
