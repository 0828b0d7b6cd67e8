"""The rosters and the coverage follow the members' rows, through failed writes and changes of the leader."""

import asyncio
import contextlib
import random

import pytest
from msgspec.structs import replace

from shardex.coordinator.placement.rosters import RosterPublisher
from shardex.errors import UnavailableError
from shardex.registry.coverage import Coverage
from shardex.registry.records import BlockId, Capacity, MemberRecord, PartitionRecord
from shardex.registry.registry import Registry
from shardex.store.sqlite import SqliteStore
from shardex.trust.identity import Identity
from tests.coordinator.test_members import create_manifest  # noqa: F401

GATEWAY_IDS = ["first", "second", "third"]
PARTITION_IDS = list("abcd")
OTHER_MANIFEST_ID = "0" * 64


@pytest.fixture
async def store(tmp_path):
    yield (store := SqliteStore(tmp_path / "store"))
    await store.close()


class FlakyStore:
    """A transaction may time out, and then be applied at any later time."""

    def __init__(self, store, generator):
        self.read, self.delayed_calls, self.failure_rate = store.read, [], 0.3
        self._store, self._generator = store, generator

    async def transact(self, *arguments):
        if self._generator.random() < self.failure_rate:
            self.delayed_calls.append(arguments)
            raise UnavailableError("timed out")
        return await self._store.transact(*arguments)


@pytest.mark.parametrize("seed", range(5))
async def test_each_roster_has_exactly_its_gateways_members(store, create_manifest, monkeypatch, seed):  # noqa: F811
    monkeypatch.setattr("shardex.coordinator.placement.rosters.BATCH_ROW_COUNT", 2)
    generator, manifest = random.Random(seed), create_manifest(Identity.generate())
    block, flaky_store = BlockId(manifest.manifest_id, 0), FlakyStore(store, generator)
    writer, leader = Registry(store), Registry(flaky_store)
    gateways = {each: Registry(store, gateway_id=each) for each in GATEWAY_IDS}
    leader.get_manifest, coverage = lambda _: manifest, Coverage(gateways["first"])
    publisher = RosterPublisher(leader, dict)
    for _ in range(40):
        partition = PartitionRecord(manifest.manifest_id, generator.choice(GATEWAY_IDS))
        await writer.partitions.put(generator.choice(PARTITION_IDS), partition)
        record = MemberRecord(Capacity(1 << 30, 1 << 30), generator.choice(PARTITION_IDS), block, (), (block,))
        await writer.members.put(str(generator.randrange(8)), replace(record, is_online=generator.random() < 0.7))
        await asyncio.gather(leader.refresh(), writer.refresh())
        if generator.random() < 0.2:
            publisher = RosterPublisher(leader, dict)
        with contextlib.suppress(UnavailableError):
            await publisher.publish_changes({})
            while flaky_store.delayed_calls:
                await store.transact(*flaky_store.delayed_calls.pop())
            for gateway_id, gateway in gateways.items():
                await gateway.refresh()
                expected_rows = {key: writer.members.rows[key] for key in writer.ownership.list_owned_ids(gateway_id)}
                assert (gateway.roster.rows, gateway.members.rows) == (expected_rows, {})
            holders = [each for each in writer.members.rows.values() if writer.get_scheduler_id(each)]
            assert coverage.count_holders(manifest)[0] == sum(each.is_online for each in holders)


async def test_replaced_leader_publishes_nothing(store):
    registry, gateway = Registry(store), Registry(store, gateway_id="first")
    await registry.partitions.put("a", PartitionRecord("manifest", "first"))
    await registry.members.put("member", MemberRecord(Capacity(0, 0), "a"))
    publisher, revision = RosterPublisher(registry, dict), await store.transact({}, {"leader": b""})
    for fence_revision, expected_ids in ((revision - 1, []), (revision, ["member"])):
        await publisher.publish_changes({"leader": fence_revision})
        await gateway.refresh()
        assert gateway.ownership.list_owned_ids("first") == expected_ids


@pytest.mark.parametrize(
    ("has_absent_holder", "standby_partition_id", "is_standby_online", "expected_count"),
    [(True, "b", True, 1), (True, "b", False, 0), (True, "c", True, 0), (False, "b", True, 0)],
)
async def test_chain_counts_while_a_standby_at_its_scheduler_serves_for_an_absent_holder(
    store,
    create_manifest,  # noqa: F811
    has_absent_holder,
    standby_partition_id,
    is_standby_online,
    expected_count,
):
    manifest, capacity = create_manifest(Identity.generate()), Capacity(1 << 30, 1 << 30)
    registry, gateway = Registry(store), Registry(store, gateway_id="third")
    registry.get_manifest, coverage = {manifest.manifest_id: manifest}.get, Coverage(gateway)
    rows = ((manifest.manifest_id, "first"), (OTHER_MANIFEST_ID, "first"), (OTHER_MANIFEST_ID, "second"))
    await registry.partitions.write({key: PartitionRecord(*row) for key, row in zip("abc", rows, strict=True)})
    lost_block, *blocks = (BlockId(manifest.manifest_id, index) for index in range(len(manifest.content.blocks)))
    records = {str(block): MemberRecord(capacity, "a", block, (), (block,)) for block in blocks}
    records["standby"] = MemberRecord(
        capacity, standby_partition_id, BlockId(OTHER_MANIFEST_ID, 0), (lost_block,), (lost_block,), is_standby_online
    )
    if has_absent_holder:
        records["absent"] = MemberRecord(capacity, "a", lost_block, (), (lost_block,), is_online=False)
    await registry.members.write(records)
    await RosterPublisher(registry, dict).publish_changes({})
    await gateway.refresh()
    assert coverage.count_chains(manifest) == {"first": expected_count}


async def test_context_length_counts_only_admitted_members(store, create_manifest):  # noqa: F811
    manifest, registry = create_manifest(Identity.generate()), Registry(store)
    registry.get_manifest, block = {manifest.manifest_id: manifest}.get, BlockId(manifest.manifest_id, 0)
    small = {"small": MemberRecord(Capacity(1 << 30, 1 << 30, max_spool_bytes=1000), "a", block, (), (block,))}
    fetching = {"fetching": MemberRecord(Capacity(1 << 30, 1 << 30), "a", block)}
    admitted = {"admitted": MemberRecord(Capacity(1 << 30, 1 << 30), "a", block, (), (block,))}
    summarize_partition = RosterPublisher(registry, dict)._summarize_partition
    counts = [
        summarize_partition(small | each, manifest).coverage.max_token_counts for each in ({}, fetching, admitted)
    ]
    assert counts[0] == counts[1] < counts[2]
