"""Divides each model's holders into partitions.

- Only serving holders decide how many partitions a model has, so a download or an absence leaves none incomplete.
- A block's serving holders are spread evenly over the partitions. A change of partition needs no download.
- Which member changes its partition is random, so that no member can choose its neighbours.
- A member without a block also has a partition, because its evidence is fetched through its scheduler.
"""

import collections
import math
import random
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from shardex.coordinator.placement.model import MIN_HOLDER_COUNT, Member, ModelLoad
from shardex.coordinator.placement.schedulers import estimate_partition_loads, sum_scheduler_loads
from shardex.registry.records import PartitionRecord

# Holders of each block in a partition. The gap between the two keeps it from being split and merged in turn.
TYPICAL_HOLDER_COUNT = 4
MERGED_BELOW_HOLDER_COUNT = 2.5
# A busy model has smaller partitions, each with at most this share of the mean demand per gateway.
MAX_SCHEDULER_SHARE = 0.5
MIN_SPLIT_TOKENS_PER_S = 1500.0  # About a tenth of what a gateway's core handles. Less demand splits no partition.
MERGE_DEMAND_FACTOR = 3.0  # A partition that demand split is merged once that has fallen this many times.


def compute_partition_range(holder_count: int, demand: float, total_demand: float, gateway_count: int) -> range:
    """Return the acceptable numbers of partitions for a model whose scarcest block has `holder_count` holders."""
    max_demand = max(MIN_SPLIT_TOKENS_PER_S, MAX_SCHEDULER_SHARE * total_demand / gateway_count)

    def count_for_demand(factor: float) -> int:
        return min(math.ceil(factor * demand / max_demand), gateway_count, holder_count // MIN_HOLDER_COUNT)

    min_count = max(1, math.floor(holder_count / TYPICAL_HOLDER_COUNT + 0.5), count_for_demand(1))
    max_count = max(min_count, int(holder_count / MERGED_BELOW_HOLDER_COUNT), count_for_demand(MERGE_DEMAND_FACTOR))
    return range(min_count, max_count + 1)


class Partitioner:
    """One round. It changes the `partition_id` of members' records, and adds the new rows to `partitions`."""

    def __init__(
        self,
        rows: Mapping[str, PartitionRecord],
        members: list[Member],
        models: list[ModelLoad],
        gateway_ids: list[str],
        gateway_count: int,
        generator: random.Random,
    ) -> None:
        self._sizes = collections.Counter(member.record.partition_id for member in members)
        # A row is deleted a round after its last member left, so that no member refers to a missing one.
        self.partitions = {key: row for key, row in rows.items() if self._sizes[key]}
        self._members = members
        self._models = models
        self._gateway_ids = gateway_ids
        self._gateway_count = gateway_count
        self._generator = generator
        self._total_demand = sum(model.demand for model in models)

    def assign_partitions(self, holders: Iterable[Member]) -> None:
        """`holders` are the members that count as such. The others keep their partition while it exists."""
        serving_members = {member for member in holders if member.is_serving}
        blocks = {model.manifest_id: [list[Member]() for _ in model.blocks] for model in self._models}
        for member in self._members:
            if block := member.record.block:
                blocks[block.manifest_id][block.block_index].append(member)
        existing_ids = collections.defaultdict[str, list[str]](list)
        for partition_id, partition in sorted(self.partitions.items()):
            existing_ids[partition.manifest_id].append(partition_id)
        partition_ids: dict[str, list[str]] = {}  # By manifest ID.
        for model in self._models:
            if any(model_blocks := blocks[model.manifest_id]):
                holder_count = min(sum(each in serving_members for each in members) for members in model_blocks)
                partition_ids[model.manifest_id] = self._resize_model(
                    model, existing_ids[model.manifest_id], holder_count
                )
                for members in model_blocks:
                    self._spread_block(members, serving_members, partition_ids[model.manifest_id])
        kept_ids = [each for model_ids in partition_ids.values() for each in model_ids]
        self._select_schedulers()
        self._attach_idle_members(kept_ids or list(self.partitions))

    def _resize_model(self, model: ModelLoad, existing_ids: list[str], holder_count: int) -> list[str]:
        """Return the IDs of the partitions that the model keeps or gains, largest first."""
        counts = compute_partition_range(holder_count, model.demand, self._total_demand, self._gateway_count)
        partition_ids = sorted(existing_ids, key=lambda each: -self._sizes[each])
        if holder_count:  # Otherwise no division could serve the model.
            del partition_ids[counts[-1] :]
        while len(partition_ids) < counts[0]:
            partition_ids.append(self._generator.randbytes(8).hex())
            self.partitions[partition_ids[-1]] = PartitionRecord(model.manifest_id, "")
        return partition_ids

    def _select_schedulers(self) -> None:
        """Give each new partition a gateway. A model's go to different ones where the loads allow."""
        if not (new_ids := [key for key, partition in self.partitions.items() if not partition.scheduler_id]):
            return
        sizes = collections.Counter(member.record.partition_id for member in self._members)
        loads = estimate_partition_loads(
            self.partitions, sizes, {each.manifest_id: each.demand for each in self._models}
        )
        totals = sum_scheduler_loads(self.partitions, loads, self._gateway_ids)
        owned_counts = collections.Counter(self.partitions.values())
        for key in sorted(new_ids, key=loads.__getitem__, reverse=True):
            rows = [replace(self.partitions[key], scheduler_id=each) for each in self._gateway_ids]
            row = min(rows, key=lambda each: totals[each.scheduler_id] + loads[key] * owned_counts[each])
            self.partitions[key] = row
            totals[row.scheduler_id] += loads[key]
            owned_counts[row] += 1

    def _spread_block(self, members: list[Member], serving_members: set[Member], partition_ids: list[str]) -> None:
        """Ties favour the first of `partition_ids` in every block, so that surplus holders form whole chains."""
        serving: dict[str, list[Member]] = {each: [] for each in partition_ids}
        counts, new_members = dict.fromkeys(partition_ids, 0), []
        for member in members:
            if (partition_id := member.record.partition_id) not in counts:
                new_members.append(member)
            elif member in serving_members:
                serving[partition_id].append(member)
            else:
                counts[partition_id] += member.record.is_online
        self._generator.shuffle(new_members)
        for member in new_members:
            partition_id = min(partition_ids, key=lambda each: len(serving[each]) + counts[each])
            member.set_partition(partition_id)
            if member in serving_members:
                serving[partition_id].append(member)
            else:
                counts[partition_id] += 1
        while True:
            receiver_id = min(partition_ids, key=lambda each: len(serving[each]))
            donors = max(reversed(serving.values()), key=len)
            if len(donors) <= len(serving[receiver_id]) + 1:
                return
            member = donors.pop(self._generator.randrange(len(donors)))
            member.set_partition(receiver_id)
            serving[receiver_id].append(member)

    def _attach_idle_members(self, partition_ids: list[str]) -> None:
        """Give the members without a block one of `partition_ids`, if possible at their present scheduler."""
        kept_ids = set(partition_ids)
        ids_by_scheduler = {self.partitions[each].scheduler_id: each for each in partition_ids}
        for member in self._members if partition_ids else ():
            partition_id = member.record.partition_id
            if partition_id not in kept_ids:
                scheduler_id = previous.scheduler_id if (previous := self.partitions.get(partition_id)) else ""
                member.set_partition(ids_by_scheduler.get(scheduler_id) or self._generator.choice(partition_ids))
