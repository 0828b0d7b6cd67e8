"""A running service's row in the store."""

from shardex.store.interface import ROLLBACK_KEY
from tests.support import wait_until


async def test_running_service_registers_again_after_a_rollback(plane):
    (node,) = plane.coordinators
    services = node.registry.services
    service = await wait_until(lambda: services.get(node.node_id))
    await node.store.transact({}, {ROLLBACK_KEY: b"random"}, [services.get_store_key(node.node_id)])
    assert await wait_until(lambda: services.get(node.node_id), 30) == service
