"""How many members hold each block, in the whole co-op, according to the registry's `coverage`."""

import collections
from typing import NamedTuple

from shardex.manifest.schema import VerifiedManifest
from shardex.registry.registry import Registry


class _ModelCoverage(NamedTuple):
    holder_counts: list[int]
    chain_counts: dict[str, int]


class Coverage:
    """Adds up a model's partitions, again after any of them has changed."""

    def __init__(self, registry: Registry) -> None:
        self._registry = registry
        self._models: dict[str, _ModelCoverage] = {}  # By manifest ID.
        registry.coverage.add_listener(self._discard_model)
        for table in (registry.partitions, registry.outages):
            table.add_listener(lambda *_: self._models.clear())

    def count_holders(self, manifest: VerifiedManifest) -> list[int]:
        """Return the number of holders of each block, without those whose scheduler is down."""
        return self._get_model(manifest).holder_counts

    def count_chains(self, manifest: VerifiedManifest) -> dict[str, int]:
        """Return the number of whole chains by the ID of each scheduler of the model. Standbys may complete one."""
        return self._get_model(manifest).chain_counts

    def _discard_model(self, partition_id: str, _: object) -> None:
        if partition := self._registry.partitions.rows.get(partition_id):
            self._models.pop(partition.manifest_id, None)

    def _get_model(self, manifest: VerifiedManifest) -> _ModelCoverage:
        if manifest.manifest_id not in self._models:
            self._models[manifest.manifest_id] = self._count_model(manifest.manifest_id, len(manifest.content.blocks))
        return self._models[manifest.manifest_id]

    def _count_model(self, manifest_id: str, block_count: int) -> _ModelCoverage:
        counts = collections.defaultdict[str, list[int]](lambda: [0] * block_count)  # By scheduler and block index.
        standby_user_ids = set()
        for partition_id, scheduler_id in self._registry.ownership.map_schedulers(manifest_id).items():
            totals, record = counts[scheduler_id], self._registry.coverage.rows.get(partition_id)
            for index, count in enumerate(record.holder_counts if record else ()):
                totals[index] += count
            if record and record.uses_standbys:
                standby_user_ids.add(scheduler_id)
        working = [each for scheduler_id, each in counts.items() if scheduler_id not in self._registry.outages.rows]
        return _ModelCoverage(
            [sum(each[index] for each in working) for index in range(block_count)],
            {scheduler_id: min(each) or int(scheduler_id in standby_user_ids) for scheduler_id, each in counts.items()},
        )
