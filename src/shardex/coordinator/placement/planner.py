"""Turns the registry's rows and the members' presence into changed rows, one round at a time."""

import collections
import math
import random
from collections.abc import Container, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from shardex.coordinator.placement.chains import ChainMover, reserve_headroom
from shardex.coordinator.placement.holders import (
    assign_free_members,
    assign_stalled_members,
    count_allowed_moves,
    count_loading_members,
    create_slots,
    divide_slots,
    follow_demand,
    repair_coverage,
)
from shardex.coordinator.placement.model import MIN_HOLDER_COUNT, BlockCost, Member, ModelLoad, Slot
from shardex.coordinator.placement.partitions import Partitioner, is_spread
from shardex.coordinator.placement.presence import MIN_DOWNLOAD_BYTES_PER_S, PresenceTracker
from shardex.coordinator.placement.screeners import assign_screeners, mark_selective_members
from shardex.coordinator.placement.standbys import assign_standbys, mark_replaced_holders
from shardex.registry.records import BlockId, MemberRecord, PartitionRecord

# While members keep arriving they fill the gaps, so moves and screeners wait for a pause, but not forever.
ARRIVAL_PAUSE_S = 1.0
MAX_DEFERRAL_S = 30.0
# Many new members wait while models keep being published, or the first model would get them all.
PUBLICATION_PAUSE_S = 10.0
MAX_EARLY_MEMBER_COUNT = 500
# While more holders load their blocks, partitions are still being divided, which would separate them from standbys.
MAX_LOADING_SHARE_FOR_STANDBYS = 0.06
MAX_LOADING_COUNT_FOR_STANDBYS = 100  # The greater of the two applies.
# Demand is averaged over these times plus the download time of a block, since a move cannot serve a shorter change.
RISING_DEMAND_TIME_CONSTANT_S = 1.0
FALLING_DEMAND_TIME_CONSTANT_S = 20.0
# A model surges if its average demand has grown by this factor since the latest round, and by this share of all demand.
SURGE_FACTOR = 2.0
MIN_SURGE_SHARE = 0.05
# A block stays loaded for this long after its last holder has left a scheduler, so that its streams can fail over.
DRAIN_DURATION_S = 60.0


class PlacementInput(NamedTuple):
    records: Mapping[str, MemberRecord]
    present_ids: Iterable[str]
    convicted_ids: Container[str]
    block_costs: Mapping[str, tuple[BlockCost, ...]]  # By manifest ID, oldest model first.
    demand: Mapping[str, float]  # Tokens per second, by manifest ID.
    partitions: Mapping[str, PartitionRecord]
    gateway_ids: list[str]  # Those that may get new partitions. Without any, only `is_online` changes.
    gateway_count: int  # Running or not, so that an outage merges no partitions.
    uses_screens: bool
    suspended_ids: Container[str] = ()
    failing_ids: Container[str] = ()  # As gateways report them.
    sites: Mapping[str, str] = {}  # By gateway ID.


class PlacementChanges(NamedTuple):
    """To be committed in the order of the fields."""

    new_partitions: dict[str, PartitionRecord]
    members: dict[str, MemberRecord]
    empty_partition_ids: list[str]


def merge_admissions(
    previous: MemberRecord, planned: MemberRecord, current: MemberRecord | None
) -> MemberRecord | None:
    """Return `planned` with the admissions that its row has gained since `previous`; None if more has changed."""
    if current is None or replace(current, admitted_blocks=previous.admitted_blocks) != previous:
        return None
    return replace(planned, admitted_blocks=tuple(b for b in current.admitted_blocks if b in planned.assigned_blocks))


class Planner:
    def __init__(self, generator: random.Random, now_s: float) -> None:
        self.uncovered_slot_count = 0
        self._generator = generator
        self._presence = PresenceTracker()
        self._demand: dict[str, float] = {}
        self._block_costs: Mapping[str, tuple[BlockCost, ...]] = {}  # As of the latest round.
        self._replaced_counts: dict[BlockId | None, int] = {}
        self._schedulers: dict[str, tuple[str, float]] = {}  # By partition ID, with the time of its latest move.
        self._held_at_s: dict[tuple[str, BlockId], float] = {}  # By scheduler ID and block, for DRAIN_DURATION_S.
        self._published_at_s = -math.inf
        self._planned_at_s = self._repaired_at_s = self._started_at_s = now_s

    def plan_round(self, state: PlacementInput, now_s: float) -> PlacementChanges:
        present_ids = (member_id for member_id in state.present_ids if member_id not in state.suspended_ids)
        self._presence.observe(state.records, present_ids, now_s)
        state = state._replace(failing_ids=self._select_replaced_ids(state))
        if self._planned_at_s > self._started_at_s and state.block_costs.keys() - self._demand.keys():
            self._published_at_s = now_s
        models = self._update_demand(state, now_s)
        members = [self._create_member(member_id, record, now_s) for member_id, record in state.records.items()]
        if now_s < self._published_at_s + PUBLICATION_PAUSE_S:
            placed_members = [member for member in members if member.record.partition_id]
            if len(members) - len(placed_members) > max(MAX_EARLY_MEMBER_COUNT, len(placed_members)):
                members = placed_members
        holders = [member for member in members if self._prepare_member(member, state, now_s)]
        partitions = state.partitions
        if state.gateway_ids:
            partitions = self._place_members(members, holders, models, state, now_s)
        # A row is deleted a round after its last member left, so that no member refers to a missing one.
        used_ids = {record.partition_id for record in state.records.values()}
        return PlacementChanges(
            {key: row for key, row in partitions.items() if key not in state.partitions},
            {each.member_id: each.record for each in members if each.record != state.records[each.member_id]},
            [key for key in state.partitions if key not in partitions and key not in used_ids],
        )

    def has_surge(self, demand: Mapping[str, float], now_s: float) -> bool:
        """Return whether the next round should start now. `demand` is in tokens per second, by manifest ID."""
        min_growth = MIN_SURGE_SHARE * sum(demand.values())
        return any(
            self._average_demand(manifest_id, demand, now_s) > SURGE_FACTOR * average + min_growth
            for manifest_id, average in self._demand.items()
        )

    def _select_replaced_ids(self, state: PlacementInput) -> set[str]:
        """Return the failing members that do not count as holders: as many as their block had at its first failure.

        If their replacements fail too, the model or a client is the likelier cause.
        """
        member_ids = collections.defaultdict(list)
        for member_id in sorted(each for each in state.records if each in state.failing_ids):
            if (record := state.records[member_id]).is_online:
                member_ids[record.block].append(member_id)
        counts = self._replaced_counts
        if member_ids.keys() - counts.keys():
            holders = (each for each in state.records.values() if each.is_online and each.is_admitted)
            counts = {**collections.Counter(each.block for each in holders), **counts}
        self._replaced_counts = {key: max(counts.get(key, 0), MIN_HOLDER_COUNT) for key in member_ids}
        return {member_id for key, ids in member_ids.items() for member_id in ids[: self._replaced_counts[key]]}

    def _update_demand(self, state: PlacementInput, now_s: float) -> list[ModelLoad]:
        self._block_costs = state.block_costs
        self._demand = {each: self._average_demand(each, state.demand, now_s) for each in state.block_costs}
        self._planned_at_s = now_s
        return [
            ModelLoad(manifest_id, costs, self._demand[manifest_id]) for manifest_id, costs in state.block_costs.items()
        ]

    def _average_demand(self, manifest_id: str, demand: Mapping[str, float], now_s: float) -> float:
        latest = demand.get(manifest_id, 0.0)
        average = self._demand.get(manifest_id, latest)
        time_constant_s = RISING_DEMAND_TIME_CONSTANT_S if latest > average else FALLING_DEMAND_TIME_CONSTANT_S
        download_s = max(cost.disk_bytes for cost in self._block_costs[manifest_id]) / MIN_DOWNLOAD_BYTES_PER_S
        time_constant_s += min(download_s, now_s - self._started_at_s)  # A new leader's first sample must not last.
        return latest + (average - latest) * math.exp((self._planned_at_s - now_s) / time_constant_s)

    def _create_member(self, member_id: str, record: MemberRecord, now_s: float) -> Member:
        if record.is_online != self._presence.is_online(member_id, now_s):
            record = replace(record, is_online=not record.is_online)
        return Member(member_id, record, self._presence.is_present(member_id, now_s))

    def _prepare_member(self, member: Member, state: PlacementInput, now_s: float) -> bool:
        """Return whether the member counts as a holder. A lost member keeps its block for its return."""
        block = member.record.block
        is_convicted = member.member_id in state.convicted_ids
        costs = state.block_costs.get(block.manifest_id) if block else None
        if block and (is_convicted or not costs or not member.can_hold(costs[block.block_index])):
            member.set_blocks(block := None)
        if is_convicted or self._presence.is_lost(member.member_id, now_s):
            return False
        if block is None:
            return True
        size_bytes = state.block_costs[block.manifest_id][block.block_index].disk_bytes
        member.is_settled = member.is_present and self._presence.is_settled(member.member_id, size_bytes, now_s)
        if member.record.is_admitted:
            return member.member_id not in state.failing_ids
        return not self._presence.is_stalled(member.member_id, size_bytes, now_s)

    def _place_members(
        self, members: list[Member], holders: list[Member], models: list[ModelLoad], state: PlacementInput, now_s: float
    ) -> dict[str, PartitionRecord]:
        """Assign blocks, then partitions, then extra blocks. Return the partitions."""
        slots = create_slots(models, holders, state.partitions)
        spread_models = {each.manifest_id: each for each in models if is_spread(each, state.gateway_count)}
        reserve_headroom([slot for slot in slots if slot.block.manifest_id in spread_models])
        mark_replaced_holders([slot for slot in slots if slot.block.manifest_id in spread_models], state.partitions)
        assign_free_members(slots, holders)
        partitions = dict(state.partitions)
        is_due = now_s - self._presence.changed_at_s >= ARRIVAL_PAUSE_S or now_s - self._repaired_at_s >= MAX_DEFERRAL_S
        if is_due:
            self._repaired_at_s = now_s
            others = {each for each in set(members).difference(holders) if not each.record.is_admitted}
            stalled = [each for each in members if each in others and each.record.is_online and each.record.block]
            repair_coverage(slots)
            assign_stalled_members(slots, stalled)
            follow_demand(slots, state.block_costs.keys() - spread_models, count_allowed_moves(holders))
            if spread_models:
                mover = ChainMover(slots, models, partitions, state.gateway_ids, self._generator)
                mover.follow_demand(list(spread_models.values()), count_allowed_moves(holders))
        mark_selective_members(slots, members)
        partitioner = Partitioner(
            partitions, members, models, state.gateway_ids, state.gateway_count, self._generator, state.sites
        )
        partitioner.assign_partitions(holders)
        partitions = partitioner.partitions
        self._observe_schedulers(partitions, now_s)
        local_slots = divide_slots(slots, partitions)
        self._observe_holders(local_slots, now_s)

        def is_reserved(member: Member, block: BlockId) -> bool:
            scheduler_id, moved_at_s = self._schedulers[member.record.partition_id]
            download_s = state.block_costs[block.manifest_id][block.block_index].disk_bytes / MIN_DOWNLOAD_BYTES_PER_S
            return now_s - moved_at_s < download_s or (scheduler_id, block) in self._held_at_s

        if is_due and state.uses_screens:
            assign_screeners(slots, local_slots, self._generator)
        elif is_due and count_loading_members(holders) <= max(
            MAX_LOADING_SHARE_FOR_STANDBYS * len(holders), MAX_LOADING_COUNT_FOR_STANDBYS
        ):
            assign_standbys(slots, local_slots, self._generator, is_reserved)
        self.uncovered_slot_count = sum(slot.coverage == 0 for slot in slots)
        return partitions

    def _observe_holders(self, slots_by_scheduler: list[list[Slot]], now_s: float) -> None:
        self._held_at_s = {key: at_s for key, at_s in self._held_at_s.items() if at_s > now_s - DRAIN_DURATION_S}
        for slots in slots_by_scheduler:
            scheduler_id, _ = self._schedulers[slots[0].holders[0].record.partition_id]
            self._held_at_s.update(((scheduler_id, slot.block), now_s) for slot in slots)

    def _observe_schedulers(self, partitions: Mapping[str, PartitionRecord], now_s: float) -> None:
        previous, self._schedulers = self._schedulers, {}
        for key, partition in partitions.items():
            scheduler_id, moved_at_s = previous.get(key, (partition.scheduler_id, -math.inf))
            self._schedulers[key] = (
                partition.scheduler_id,
                moved_at_s if scheduler_id == partition.scheduler_id else now_s,
            )
