from unittest import mock

import pytest

from shardex.cluster.readiness import find_pending_placement
from shardex.coordinator.placement.model import BlockCost
from shardex.registry.records import BlockId, Capacity, MemberRecord, PartitionRecord, Settings


@pytest.mark.parametrize(
    ("holder_counts", "expected"),
    [
        pytest.param((5, 1), "members are moving between partitions", id="second partition is incomplete"),
        pytest.param((6, 0), "members are moving between partitions", id="second partition is not begun"),
        pytest.param((3, 3), None, id="both partitions are complete"),
        pytest.param((5, 0), None, id="too few members for two partitions"),
    ],
)
def test_co_op_is_ready_once_it_has_the_partitions_that_placement_will_give_it(monkeypatch, holder_counts, expected):
    monkeypatch.setattr("shardex.cluster.readiness.estimate_block_costs", lambda _: (BlockCost(1, 1, 1),))
    block, registry = BlockId("model", 0), mock.Mock(get_settings=Settings)
    registry.outages.rows = registry.suspensions.rows = {}
    registry.list_services.return_value = [mock.Mock(address=mock.Mock(node_id="gateway"))]
    registry.list_current_manifests.return_value = [mock.Mock(manifest_id="model")]
    registry.partitions.rows = dict.fromkeys("ab", PartitionRecord("model", "gateway"))
    registry.members.rows = {
        f"{partition_id}-{index}": MemberRecord(Capacity(1, 1), partition_id, block, (), (block,))
        for partition_id, count in zip("ab", holder_counts, strict=True)
        for index in range(count)
    }
    assert find_pending_placement(registry) == expected
