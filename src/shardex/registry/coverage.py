"""Which members hold which blocks, in the whole co-op, according to the registry."""

from collections import defaultdict
from typing import NamedTuple

from shardex.manifest.schema import VerifiedManifest
from shardex.registry.registry import Registry


class _ModelCoverage(NamedTuple):
    holder_counts: list[int]
    chain_counts: dict[str, int]


class Coverage:
    """Counts the online members in good standing that are admitted to the block that they run in chains.

    A model is counted again only after one of its own members or partitions has changed.
    """

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._models: dict[str, _ModelCoverage] = {}  # By manifest ID.
        self._counted_members: dict[str, str] = {}  # The manifest ID for which each member was last counted.
        for table in (registry.members, registry.convictions, registry.suspensions):
            table.add_listener(self._discard_member)
        for other_table in (registry.partitions, registry.outages):
            other_table.add_listener(lambda *_: self._models.clear())

    def count_holders(self, manifest: VerifiedManifest) -> list[int]:
        """Return the number of holders of each block, without those whose scheduler is down."""
        return self._get_model(manifest).holder_counts

    def count_chains(self, manifest: VerifiedManifest) -> dict[str, int]:
        """Return the number of whole chains by the ID of each scheduler of the model. One with 0 may have standbys."""
        return self._get_model(manifest).chain_counts

    def _discard_member(self, member_id: str, _: object) -> None:
        self._models.pop(self._counted_members.pop(member_id, ""), None)
        if (record := self._registry.members.rows.get(member_id)) and record.block:
            self._models.pop(record.block.manifest_id, None)

    def _get_model(self, manifest: VerifiedManifest) -> _ModelCoverage:
        if manifest.manifest_id not in self._models:
            self._models[manifest.manifest_id] = self._count_model(manifest.manifest_id, len(manifest.content.blocks))
        return self._models[manifest.manifest_id]

    def _count_model(self, manifest_id: str, block_count: int) -> _ModelCoverage:
        registry = self._registry
        counts = defaultdict[str, list[int]](lambda: [0] * block_count)  # By scheduler ID and block index.
        for partition_id, scheduler_id in registry.ownership.map_schedulers(manifest_id).items():
            block_counts = counts[scheduler_id]
            for member_id in registry.ownership.get_member_ids(partition_id):
                record = registry.members.rows.get(member_id)
                if record and record.block and record.block.manifest_id == manifest_id:
                    self._counted_members[member_id] = manifest_id
                    is_excluded = member_id in registry.convictions.rows or member_id in registry.suspensions.rows
                    block_counts[record.block.block_index] += (
                        record.is_online and record.is_admitted and not is_excluded
                    )
        working = [each for scheduler_id, each in counts.items() if scheduler_id not in registry.outages.rows]
        return _ModelCoverage(
            [sum(each[index] for each in working) for index in range(block_count)],
            {scheduler_id: min(each) for scheduler_id, each in counts.items()},
        )
