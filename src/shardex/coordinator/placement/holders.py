"""Assigns each member the block that it runs in chains."""

import collections
import heapq
import math

from shardex.coordinator.placement.chains import plan_chains
from shardex.coordinator.placement.model import (
    BASE_LOAD,
    MIN_BACKUP_COUNT,
    MIN_HOLDER_COUNT,
    PREFERRED_HOLDER_COUNT,
    BlockCost,
    Member,
    ModelLoad,
    Slot,
)
from shardex.registry.records import BlockId

# A member follows demand only if the pressure of its former slot stays this many times below that of its new one.
MIN_PRESSURE_RATIO = 1.5
MAX_LOADING_SHARE = 0.04  # Of the members. Moves are therefore as fast as downloads and admissions turn out to be.
MAX_MOVE_COUNT_PER_ROUND = 50  # Each move scans every slot, and planning blocks the event loop.


def create_slots(models: list[ModelLoad], cells: list[int], members: list[Member]) -> list[Slot]:
    """Return the slots with their present holders. A member whose block has no slot, or does not fit, loses it."""
    slots: dict[tuple[int | None, BlockId | None], Slot] = {}
    hosting = plan_chains(models, cells, members)
    for copy_index in range(len(cells)):  # Every model's first chain comes before any model's second.
        for model in models:
            hosting_cells = sorted(hosting[model.manifest_id])
            for cell in hosting_cells[copy_index : copy_index + 1]:
                for block_index, cost in enumerate(model.blocks):
                    block = BlockId(model.manifest_id, block_index)
                    load = BASE_LOAD + model.demand * cost.work / len(hosting_cells)
                    slots[cell, block] = Slot(cell, block, cost, load, len(slots))
    if len(members) >= PREFERRED_HOLDER_COUNT * len(slots):
        backup_counts = _count_backups(members)
        for key, new_slot in slots.items():
            if backup_counts[key] < MIN_BACKUP_COUNT:
                new_slot.required_holder_count = PREFERRED_HOLDER_COUNT
    for member in members:
        slot = slots.get((member.record.cell, member.record.block))
        if slot and member.can_hold(slot.cost):
            slot.holders.append(member)
        elif member.record.block:
            member.set_blocks(member.record.cell if member.record.cell in cells else None, None)
    return list(slots.values())


def _count_backups(members: list[Member]) -> collections.Counter[tuple[int | None, BlockId | None]]:
    """Return the number of admitted standbys and screeners by cell and block."""
    records = (member.record for member in members)
    return collections.Counter(
        (record.cell, block) for record in records for block in record.admitted_blocks if block != record.block
    )


def assign_free_members(slots: list[Slot], members: list[Member]) -> None:
    """Give each online member without a block the slot of highest priority that fits it."""
    free_members = [member for member in members if member.record.is_online and not member.record.block]
    if not free_members:
        return
    heap = [(slot.compute_priority(), slot) for slot in slots]
    heapq.heapify(heap)
    costs = {slot.cost for slot in slots}
    # Members that accept connections come first, so that each block's first holder can be dialled.
    for member in sorted(free_members, key=lambda member: member.record.capacity.is_outbound_only):
        if not any(member.can_hold(cost) for cost in costs):
            continue
        popped_slots = [heapq.heappop(heap)[1]]
        while not member.can_hold(popped_slots[-1].cost):
            popped_slots.append(heapq.heappop(heap)[1])
        popped_slots[-1].add_holder(member)
        for slot in popped_slots:
            heapq.heappush(heap, (slot.compute_priority(), slot))


def assign_stalled_members(slots: list[Slot], members: list[Member]) -> None:
    """Give members that could not load their block the slots of other models that no spare member could fill.

    One stays on each block, because its download may only be slow.
    """
    stalled_slots = {(member.record.cell, member.record.block): member for member in members}
    members = [member for member in members if stalled_slots[member.record.cell, member.record.block] is not member]
    needy_slots = [
        slot for slot in slots if slot.coverage < MIN_HOLDER_COUNT and (slot.cell, slot.block) not in stalled_slots
    ]
    for member in members[:MAX_MOVE_COUNT_PER_ROUND]:
        assert member.record.block
        candidates = [
            slot
            for slot in needy_slots
            if slot.block.manifest_id != member.record.block.manifest_id and member.can_hold(slot.cost)
        ]
        if candidates:
            needy_slots.remove(slot := min(candidates, key=Slot.compute_priority))
            slot.add_holder(member)


def repair_coverage(slots: list[Slot]) -> None:
    """Move spare members to the slots that have too few holders."""
    missing_holders = [(count, slot) for slot in slots for count in range(slot.coverage, slot.required_holder_count)]
    unmet_needs: set[tuple[BlockCost, int]] = set()  # No spare member can meet these.
    move_count = 0
    for holder_count, slot in sorted(missing_holders, key=lambda missing: missing[0]):
        kept_count = max(holder_count + 1, MIN_HOLDER_COUNT)
        if (slot.cost, kept_count) not in unmet_needs:
            if not _move_spare_member(slots, slot, kept_count):
                unmet_needs.add((slot.cost, kept_count))
            elif (move_count := move_count + 1) >= MAX_MOVE_COUNT_PER_ROUND:
                return
    _cover_unservable_models(slots)


def _cover_unservable_models(slots: list[Slot]) -> None:
    """Serving a model at all outranks the second holders of other blocks, if they suffice to complete a chain."""
    chains: dict[tuple[str, int], list[Slot]] = {}
    for slot in slots:
        chains.setdefault((slot.block.manifest_id, slot.cell), []).append(slot)
    covered_ids = {manifest_id for (manifest_id, _), chain in chains.items() if all(slot.coverage for slot in chain)}
    for (manifest_id, _), chain in chains.items():
        if manifest_id not in covered_ids:
            empty_slots = [slot for slot in chain if not slot.coverage]
            largest_cost = max(slot.cost for slot in empty_slots)
            spare_count = sum(
                any(member.can_hold(largest_cost) for member in _list_spare_members(slot, 1)) for slot in slots
            )
            if spare_count >= len(empty_slots):
                covered_ids.add(manifest_id)
                for slot in empty_slots:
                    _move_spare_member(slots, slot, 1)
            else:
                _relieve_large_members(slots, largest_cost, len(empty_slots))


def _relieve_large_members(slots: list[Slot], cost: BlockCost, needed_count: int) -> None:
    """Give a small spare member the block of a sole holder that can hold `cost`, and which then becomes spare."""
    sole_slots, small_slots = [], []
    for slot in slots:
        holders = [holder for holder in slot.holders if holder.record.is_online]
        if not any(holder.can_hold(cost) for holder in holders):
            small_slots.append(slot)
        elif len(holders) == 1:
            sole_slots.append(slot)
        else:
            needed_count -= 1
    donors = [slot for slot in small_slots if len(slot.holders) > 1]
    for slot in sole_slots:
        if needed_count > 0:
            needed_count -= _move_spare_member(donors, slot, 1)


def follow_demand(slots: list[Slot], members: list[Member]) -> None:
    """Move settled spare members from the slots with the least pressure to those with the most."""
    loading_count = sum(
        record.is_online and not record.is_admitted for member in members if (record := member.record).block
    )
    move_count = min(math.ceil(MAX_LOADING_SHARE * len(members)) - loading_count, MAX_MOVE_COUNT_PER_ROUND)
    receivers = heapq.nlargest(move_count, slots, key=Slot.compute_pressure)
    for _ in range(len(receivers)):
        receiver = max(receivers, key=Slot.compute_pressure)
        max_pressure = receiver.compute_pressure() / MIN_PRESSURE_RATIO
        if not _move_spare_member(slots, receiver, None, max_pressure):
            return


def _list_spare_members(slot: Slot, kept_count: int) -> list[Member]:
    """Return the online holders without any one of which the slot keeps `kept_count` that are as useful."""
    online_holders = [holder for holder in slot.holders if holder.record.is_online]
    if len(online_holders) <= kept_count:
        return []
    if sum(holder.is_serving for holder in online_holders) > kept_count:
        return online_holders
    return [holder for holder in online_holders if not holder.is_serving]


def _move_spare_member(
    slots: list[Slot], receiver: Slot, kept_count: int | None, max_pressure: float | None = None
) -> bool:
    """The donor keeps `kept_count` holders or, if that is None, those that it requires.

    With `max_pressure`, move only a settled member, and only if its slot's pressure then stays below that.
    """
    kept_counts = {slot: kept_count or slot.required_holder_count for slot in slots if slot is not receiver}
    donors = [slot for slot, count in kept_counts.items() if len(slot.holders) > count]
    # A member that stays in its cell keeps its gateway connections.
    for donor in sorted(donors, key=lambda slot: (slot.cell != receiver.cell, slot.compute_pressure(-1))):
        spare_members = _list_spare_members(donor, kept_counts[donor])
        for member in sorted(spare_members, key=lambda member: (member.is_serving, bool(member.record.screen_blocks))):
            if member.can_hold(receiver.cost) and (
                max_pressure is None
                or (member.is_settled and donor.compute_pressure(-member.core_count) < max_pressure)
            ):
                donor.holders.remove(member)
                receiver.add_holder(member)
                return True
    return False
