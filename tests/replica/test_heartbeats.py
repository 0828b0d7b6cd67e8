import asyncio

from shardex.registry.holdings import Holdings
from shardex.registry.records import ServiceRecord
from shardex.registry.registry import Registry
from shardex.replica import heartbeats
from shardex.store.interface import ROLLBACK_KEY
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from tests.accounting.simulation import simulate


@simulate
async def test_replicas_stay_live_after_the_store_loses_writes(cooperative):
    registry, memory = Registry(cooperative.store), cooperative.memory
    for node_id in ("own", "other"):
        await registry.services.put(node_id, ServiceRecord(Role.REPLICA, NodeAddress(node_id, node_id, 1)))
    await registry.refresh()
    own = heartbeats.Heartbeats(registry, "own")
    surviving_state = dict(memory.entries), memory.revision
    memory.revision += 1000
    for _ in range(heartbeats.MAX_MISSED_HEARTBEAT_COUNT + 1):
        await registry.holdings.put("other", Holdings())
        await own.write_holdings(Holdings())
        await asyncio.sleep(heartbeats.HEARTBEAT_INTERVAL_S + 1)
    memory.entries, memory.revision = surviving_state
    await registry.store.transact({}, {ROLLBACK_KEY: b"random"})
    await registry.refresh()
    assert own.map_live_replicas().keys() == {"own", "other"}
    assert not own.is_row_current("other")
    await registry.holdings.put("other", Holdings())
    await registry.refresh()
    assert own.is_row_current("other")
