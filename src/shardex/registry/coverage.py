"""Which members hold which blocks, in the whole co-op, according to the registry."""

import collections
from typing import NamedTuple

from shardex.manifest.schema import VerifiedManifest
from shardex.registry.registry import Registry


class _ModelCoverage(NamedTuple):
    holder_counts: list[int]
    chain_counts: dict[str, int]


class Coverage:
    """Counts the online members in good standing that are admitted to the block that they run in chains.

    A change of a member costs constant time. Its model's totals are then added up again from its partitions' counts.
    """

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._models: dict[str, _ModelCoverage] = {}  # By manifest ID.
        self._holder_counts = collections.Counter[tuple[str, str, int]]()  # By partition, manifest and block index.
        self._counted_members: dict[str, tuple[str, str, int]] = {}  # Their keys in `_holder_counts`.
        for table in (registry.members, registry.convictions, registry.suspensions):
            table.add_listener(self._count_member)
        for other_table in (registry.partitions, registry.outages):
            other_table.add_listener(lambda *_: self._models.clear())
        for member_id in registry.members.rows:
            self._count_member(member_id, None)

    def count_holders(self, manifest: VerifiedManifest) -> list[int]:
        """Return the number of holders of each block, without those whose scheduler is down."""
        return self._get_model(manifest).holder_counts

    def count_chains(self, manifest: VerifiedManifest) -> dict[str, int]:
        """Return the number of whole chains by the ID of each scheduler of the model. One with 0 may have standbys."""
        return self._get_model(manifest).chain_counts

    def _count_member(self, member_id: str, _: object) -> None:
        registry, key = self._registry, None
        record = registry.members.rows.get(member_id)
        is_excluded = member_id in registry.convictions.rows or member_id in registry.suspensions.rows
        if record and record.block and record.is_online and record.is_admitted and not is_excluded:
            key = record.partition_id, record.block.manifest_id, record.block.block_index
        previous_key = self._counted_members.pop(member_id, None)
        if key:
            self._counted_members[member_id] = key
        for changed_key, change in ((previous_key, -1), (key, 1)):
            if changed_key and key != previous_key:
                self._models.pop(changed_key[1], None)
                self._holder_counts[changed_key] += change
                if not self._holder_counts[changed_key]:
                    del self._holder_counts[changed_key]

    def _get_model(self, manifest: VerifiedManifest) -> _ModelCoverage:
        if manifest.manifest_id not in self._models:
            self._models[manifest.manifest_id] = self._count_model(manifest.manifest_id, len(manifest.content.blocks))
        return self._models[manifest.manifest_id]

    def _count_model(self, manifest_id: str, block_count: int) -> _ModelCoverage:
        counts = collections.defaultdict[str, list[int]](lambda: [0] * block_count)  # By scheduler and block index.
        for partition_id, scheduler_id in self._registry.ownership.map_schedulers(manifest_id).items():
            for index in range(block_count):
                counts[scheduler_id][index] += self._holder_counts[partition_id, manifest_id, index]
        working = [each for scheduler_id, each in counts.items() if scheduler_id not in self._registry.outages.rows]
        return _ModelCoverage(
            [sum(each[index] for each in working) for index in range(block_count)],
            {scheduler_id: min(each) for scheduler_id, each in counts.items()},
        )
