"""A member ends at its current scheduler, in whichever order its coordinators' mirrors and answers arrive."""

import contextlib
import itertools

import pytest

from shardex.registry.records import Capacity, MemberRecord, PartitionRecord, ServiceRecord
from shardex.registry.registry import Registry
from shardex.store.backup import create_backup, restore_backup
from shardex.store.connect import open_store
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role

CAPACITY = Capacity(1 << 30, 1 << 30)


@pytest.fixture
async def open_registry(tmp_path):
    async with contextlib.AsyncExitStack() as stores:

        def open_named_registry(name="store"):
            store = open_store(f"sqlite://{tmp_path}/{name}.db", timeout_s=60)
            stores.push_async_callback(store.close)
            return Registry(store)

        yield open_named_registry


async def put_gateway(registry, gateway_id, port=1):
    await registry.services.put(gateway_id, ServiceRecord(Role.GATEWAY, NodeAddress(gateway_id, "host", port)))


async def move_member(registry, gateway_id):
    await put_gateway(registry, gateway_id)
    await registry.partitions.put(f"at {gateway_id}", PartitionRecord("manifest", gateway_id))
    await registry.members.put("member", MemberRecord(CAPACITY, f"at {gateway_id}"))


def get_assignment(registry):
    return registry.ownership.get_scheduler_address("member"), registry.ownership.get_epoch("member")


@pytest.mark.parametrize(
    "table_names", list(itertools.permutations(["members", "partitions", "services"])), ids="-".join
)
async def test_answer_from_lagging_mirrors_precedes_the_current_one(open_registry, table_names):
    registry = open_registry()
    await move_member(registry, "first")
    await registry.refresh()
    assignments = [get_assignment(registry)]
    await move_member(registry, "second")
    await put_gateway(registry, "second", port=2)
    await registry.partitions.put("at first", PartitionRecord("manifest", "second"))  # After the member has left it.
    await registry.partitions.put("at first", PartitionRecord("manifest", "first"))
    for name in table_names:
        await getattr(registry, name).refresh()
        assignments.append(get_assignment(registry))
    address, epoch = assignments.pop()
    assert address == NodeAddress("second", "host", 2)
    for earlier_address, earlier_epoch in assignments:
        assert earlier_epoch.is_before(epoch) or (earlier_address, earlier_epoch) == (address, epoch)


@pytest.mark.parametrize("is_rollback", [False, True])
async def test_no_epoch_precedes_one_from_before_a_restore(open_registry, tmp_path, is_rollback):
    registry = open_registry()
    for index in range(2):  # The second restore is that of a restored store.
        for _ in range(10):
            await move_member(registry, "first")
        await registry.refresh()
        _, former_epoch = get_assignment(registry)
        path = tmp_path / f"backup-{index}"
        await create_backup(registry.store, path, lambda export: ((k, e.value) for k, e in export.entries), len)
        registry = open_registry(f"restored-{index}")
        await restore_backup(registry.store, path, is_rollback)
        await move_member(registry, "second")
        await registry.refresh()
        address, epoch = get_assignment(registry)
        assert address.node_id == "second" and not epoch.is_before(former_epoch)
