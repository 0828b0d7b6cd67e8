"""Divides each model's holders into partitions.

- Only serving holders decide how many partitions a model has, so a download or an absence leaves none incomplete.
- A model is *spread* if a few of its chains would saturate a scheduler. Its partitions may have one chain each, so that
  a surge finds it on many gateways. Those that are incomplete stay as a reserve, from which the others get missing
  holders: dissolving them would change the scheduler of five members for every one that is lost.
- Such a partition also stays as it is while standbys serve the blocks of its absent holders.
- A block's serving holders are spread evenly over the partitions. A change of partition needs no download.
- Which member changes its partition is random, so that no member can choose its neighbours.
- A member without a block also has a partition, because its evidence is fetched through its scheduler.
"""

import collections
import math
import random
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from shardex.coordinator.placement.model import (
    CORE_WORK_PER_S,
    MIN_HOLDER_COUNT,
    SCHEDULER_TOKENS_PER_S,
    Member,
    ModelLoad,
    create_partition_id,
)
from shardex.coordinator.placement.schedulers import estimate_partition_loads, sum_scheduler_loads
from shardex.registry.records import PartitionRecord

# Holders of each block in a partition. The gap between the two keeps it from being split and merged in turn.
TYPICAL_HOLDER_COUNT = 4
MERGED_BELOW_HOLDER_COUNT = 2.5
# A busy model has smaller partitions, each with at most this share of the mean demand per gateway.
MAX_SCHEDULER_SHARE = 0.5
MIN_SPLIT_TOKENS_PER_S = SCHEDULER_TOKENS_PER_S / 10  # Less demand splits no partition.
MERGE_DEMAND_FACTOR = 3.0  # A partition that demand split is merged once that has fallen this many times.
SURGE_SHARE = 0.25  # Of all demand. A spread model is on this share of the gateways, if it has that many chains.


def is_spread(model: ModelLoad, gateway_count: int) -> bool:
    chain_tokens_per_s = CORE_WORK_PER_S / max(cost.work for cost in model.blocks)
    return SURGE_SHARE * gateway_count >= 2 and TYPICAL_HOLDER_COUNT * chain_tokens_per_s > SCHEDULER_TOKENS_PER_S


def compute_partition_range(model: ModelLoad, holder_count: int, total_demand: float, gateway_count: int) -> range:
    """Return the acceptable numbers of partitions for a model whose scarcest block has `holder_count` holders."""
    max_demand = max(MIN_SPLIT_TOKENS_PER_S, MAX_SCHEDULER_SHARE * total_demand / gateway_count)

    def count_for_demand(factor: float) -> int:
        return min(math.ceil(factor * model.demand / max_demand), gateway_count, holder_count // MIN_HOLDER_COUNT)

    min_count = max(1, math.floor(holder_count / TYPICAL_HOLDER_COUNT + 0.5), count_for_demand(1))
    max_count = max(min_count, int(holder_count / MERGED_BELOW_HOLDER_COUNT), count_for_demand(MERGE_DEMAND_FACTOR))
    if is_spread(model, gateway_count):
        min_count = max(min_count, min(holder_count, int(SURGE_SHARE * gateway_count)))
        max_count = max(max_count, holder_count)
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
        sites: Mapping[str, str] | None = None,
    ) -> None:
        self._sizes = collections.Counter(member.record.partition_id for member in members)
        self.partitions = {key: row for key, row in rows.items() if self._sizes[key]}
        self._members = members
        self._models = models
        self._gateway_ids = gateway_ids
        self._gateway_count = gateway_count
        self._sites = sites or {}
        self._generator = generator
        self._total_demand = sum(model.demand for model in models)

    def assign_partitions(self, holders: Iterable[Member]) -> None:
        """`holders` are the members that count as such. The others keep their partition while it exists."""
        online_holders = {member for member in holders if member.record.is_online or member.is_replaced}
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
                model_ids = existing_ids[model.manifest_id]
                partition_ids[model.manifest_id] = self._divide_model(model, model_blocks, online_holders, model_ids)
        kept_ids = [each for model_ids in partition_ids.values() for each in model_ids]
        self._select_schedulers()
        self._attach_idle_members(kept_ids or list(self.partitions))

    def _divide_model(
        self, model: ModelLoad, blocks: list[list[Member]], online_holders: set[Member], existing_ids: list[str]
    ) -> list[str]:
        """`blocks` has the members of each block. Return the IDs of the partitions that the model keeps or gains."""
        has_reserve = is_spread(model, self._gateway_count)
        serving_members = {each for members in blocks for each in members if each in online_holders and each.is_serving}
        held_counts, served_counts = _count_blocks(blocks, online_holders), _count_blocks(blocks, serving_members)
        loading_ids = []  # Of the partitions that will be whole without help, while others serve the model.
        if has_reserve and len(blocks) in served_counts.values():
            loading_ids = [each for each in existing_ids if served_counts[each] < held_counts[each] == len(blocks)]
            blocks = [[each for each in members if each.record.partition_id not in loading_ids] for members in blocks]
        holder_count = min(sum(each in serving_members for each in members) for members in blocks)
        counts = compute_partition_range(model, holder_count, self._total_demand, self._gateway_count)
        partition_ids = [each for each in existing_ids if each not in loading_ids]
        partition_ids.sort(key=lambda each: (-served_counts[each], -self._sizes[each]))
        reserve_ids = []
        if holder_count:  # Otherwise no division could serve the model.
            reserve_ids = [each for each in partition_ids[counts[-1] :] if has_reserve and held_counts[each]]
            del partition_ids[counts[-1] :]
        while len(partition_ids) < counts[0]:
            partition_ids.append(create_partition_id(self._generator))
            self.partitions[partition_ids[-1]] = PartitionRecord(model.manifest_id, "")
        for members in blocks:
            self._spread_block(members, serving_members, partition_ids, reserve_ids)
        return partition_ids + loading_ids + reserve_ids

    def _select_schedulers(self) -> None:
        """Give each new partition a gateway. A model's go to two sites, and to different ones where the loads allow."""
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
            siblings = (each for each in owned_counts if each.manifest_id == rows[0].manifest_id and each.scheduler_id)
            if len(sites := {self._sites.get(each.scheduler_id) for each in siblings}) == 1:
                rows = [each for each in rows if self._sites.get(each.scheduler_id) not in sites] or rows
            row = min(rows, key=lambda each: totals[each.scheduler_id] + loads[key] * owned_counts[each])
            self.partitions[key] = row
            totals[row.scheduler_id] += loads[key]
            owned_counts[row] += 1

    def _spread_block(
        self, members: list[Member], serving_members: set[Member], partition_ids: list[str], reserve_ids: list[str]
    ) -> None:
        """Ties favour the first of `partition_ids` in every block, so that surplus holders form whole chains."""
        serving: dict[str, list[Member]] = {each: [] for each in partition_ids}
        counts, new_members, reserve = dict.fromkeys(partition_ids, 0), [], list[Member]()
        for member in members:
            if (partition_id := member.record.partition_id) in reserve_ids:
                reserve += [member] * (member in serving_members)
            elif partition_id not in counts:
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
                if serving[receiver_id] or not reserve:
                    return
                donors = reserve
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


def _count_blocks(blocks: list[list[Member]], counted_members: set[Member]) -> collections.Counter[str]:
    """Return the number of blocks that one of `counted_members` holds, by partition ID."""
    ids_by_block = ({each.record.partition_id for each in members if each in counted_members} for members in blocks)
    return collections.Counter(each for partition_ids in ids_by_block for each in partition_ids)
