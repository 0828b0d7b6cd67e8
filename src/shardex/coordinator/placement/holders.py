"""Assigns each member the block that it runs in chains."""

import collections
import heapq
import math
from collections.abc import Container, Mapping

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
from shardex.registry.records import BlockId, PartitionRecord

# A member follows demand only if the pressure of its former slot stays this many times below that of its new one.
MIN_PRESSURE_RATIO = 2.0
MAX_LOADING_SHARE = 0.04  # Of the members. Moves are therefore as fast as downloads and admissions turn out to be.
MAX_MOVE_COUNT_PER_ROUND = 50  # Each move scans every slot, and planning blocks the event loop.


def create_slots(
    models: list[ModelLoad], members: list[Member], partitions: Mapping[str, PartitionRecord]
) -> list[Slot]:
    """Return a slot for each block, with its present holders and backups."""
    slots: dict[BlockId, Slot] = {}
    for model in models:
        for block_index, cost in enumerate(model.blocks):
            block = BlockId(model.manifest_id, block_index)
            slots[block] = Slot(block, cost, BASE_LOAD + model.demand * cost.work, len(slots))
    hosted_models = {(partition.scheduler_id, partition.manifest_id) for partition in partitions.values()}
    usable_backup_counts = collections.Counter[BlockId]()  # Those whose scheduler runs the block.
    for member in members:
        record = member.record
        if record.block:
            slots[record.block].holders.append(member)
        for block in record.screen_blocks:
            if block in record.admitted_blocks and block in slots and (own := partitions.get(record.partition_id)):
                slots[block].backups.append(member)
                usable_backup_counts[block] += (own.scheduler_id, block.manifest_id) in hosted_models
    if len(members) >= PREFERRED_HOLDER_COUNT * len(slots):
        for block, slot in slots.items():
            if usable_backup_counts[block] < MIN_BACKUP_COUNT:
                slot.required_holder_count = PREFERRED_HOLDER_COUNT
    return list(slots.values())


def divide_slots(slots: list[Slot], partitions: Mapping[str, PartitionRecord]) -> list[list[Slot]]:
    """Return, for each scheduler, the slots with only the holders that it owns."""
    local_slots = collections.defaultdict[str, dict[BlockId, Slot]](dict)
    for slot in slots:
        for member in slot.holders:
            owned_slots = local_slots[partitions[member.record.partition_id].scheduler_id]
            if slot.block not in owned_slots:
                owned_slots[slot.block] = Slot(slot.block, slot.cost, slot.load, slot.order)
            owned_slots[slot.block].holders.append(member)
    return [list(owned_slots.values()) for owned_slots in local_slots.values()]


def assign_free_members(slots: list[Slot], members: list[Member]) -> None:
    """Give each online member without a block the slot of highest priority that fits it.

    Among one model's equal slots, it gets the one with the fewest holders behind its kind of router. Members that
    link only by dialling then find enough listening ones in the adjacent blocks.
    """
    free_members = [member for member in members if member.record.is_online and not member.record.block]
    if not free_members:
        return
    heap = [(slot.compute_priority(), slot) for slot in slots]
    heapq.heapify(heap)
    costs = {slot.cost for slot in slots}
    counts = collections.Counter((slot, holder.network_kind) for slot in slots for holder in slot.holders)
    # Members that accept connections come first, so that each block's first holder can be dialled.
    for member in sorted(free_members, key=lambda member: member.network_kind):
        if not any(member.can_hold(cost) for cost in costs):
            continue
        popped = [heapq.heappop(heap)]
        while not member.can_hold(popped[-1][1].cost):
            popped.append(heapq.heappop(heap))
        priority, first = popped[-1]
        while heap and heap[0][0][:2] == priority[:2] and heap[0][1].block.manifest_id == first.block.manifest_id:
            popped.append(heapq.heappop(heap))
        kind = member.network_kind
        selected = min((slot for _, slot in popped if member.can_hold(slot.cost)), key=lambda each: counts[each, kind])
        selected.add_holder(member)
        counts[selected, kind] += 1
        for priority, slot in popped:
            heapq.heappush(heap, (slot.compute_priority() if slot is selected else priority, slot))


def assign_stalled_members(slots: list[Slot], members: list[Member]) -> None:
    """Give members that could not load their block the slots of other models that no spare member could fill.

    One stays on each block, because its download may only be slow.
    """
    stalled_slots = {member.record.block: member for member in members}
    members = [member for member in members if stalled_slots[member.record.block] is not member]
    needy_slots = [slot for slot in slots if slot.coverage < MIN_HOLDER_COUNT and slot.block not in stalled_slots]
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
    chains: dict[str, list[Slot]] = {}
    for slot in slots:
        chains.setdefault(slot.block.manifest_id, []).append(slot)
    for chain in [chain for chain in chains.values() if not all(slot.coverage for slot in chain)]:
        empty_slots = [slot for slot in chain if not slot.coverage]
        largest_cost = max(slot.cost for slot in empty_slots)
        spare_count = sum(
            any(member.can_hold(largest_cost) for member in list_spare_members(slot, 1)) for slot in slots
        )
        if spare_count >= len(empty_slots):
            for slot in empty_slots:
                _move_spare_member(slots, slot, 1)
        else:
            _relieve_large_members(slots, largest_cost, len(empty_slots))
    _merge_incomplete_models(list(chains.values()))


def _merge_incomplete_models(chains: list[list[Slot]]) -> None:
    """Complete the model that lacks the fewest blocks from the holders of others that have no chain either.

    A model gives up holders only if one of its blocks has none that may soon return.
    """
    incomplete_chains = [chain for chain in chains if not all(slot.coverage for slot in chain)]
    if len(incomplete_chains) < 2:
        return
    incomplete_chains.sort(key=lambda chain: sum(not slot.coverage for slot in chain))
    spares = [(slot, member) for chain in chains for slot in chain for member in list_spare_members(slot, 1)[:1]]
    for receiver in incomplete_chains:
        donors = [each for each in incomplete_chains if each is not receiver and not all(slot.holders for slot in each)]
        stranded = [
            (slot, member)
            for chain in reversed(donors)
            for slot in chain
            for member in slot.holders
            if member.record.is_online
        ]
        candidates, moves = list(dict.fromkeys(stranded + spares)), []
        empty_slots = sorted((slot for slot in receiver if not slot.coverage), key=lambda slot: slot.cost, reverse=True)
        for slot in empty_slots:
            if candidate := next((each for each in candidates if each[1].can_hold(slot.cost)), None):
                candidates.remove(candidate)
                moves.append((*candidate, slot))
        if len(moves) == len(empty_slots):
            for donor, member, slot in moves:
                donor.holders.remove(member)
                slot.add_holder(member)
            return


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


def count_loading_members(members: list[Member]) -> int:
    return sum(record.is_online and not record.is_admitted for member in members if (record := member.record).block)


def count_allowed_moves(members: list[Member]) -> int:
    return math.ceil(MAX_LOADING_SHARE * len(members)) - count_loading_members(members)


def follow_demand(slots: list[Slot], receiver_ids: Container[str], max_move_count: int) -> None:
    """Move settled spare members to the slots with the most pressure, among those of the manifests `receiver_ids`."""
    receivers = [slot for slot in slots if slot.block.manifest_id in receiver_ids]
    receivers = heapq.nlargest(min(max_move_count, MAX_MOVE_COUNT_PER_ROUND), receivers, key=Slot.compute_pressure)
    for _ in range(len(receivers)):
        receiver = max(receivers, key=Slot.compute_pressure)
        max_pressure = receiver.compute_pressure() / MIN_PRESSURE_RATIO
        if not _move_spare_member(slots, receiver, None, max_pressure):
            return


def list_spare_members(slot: Slot, kept_count: int) -> list[Member]:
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
    # A member that has already loaded the block needs no download.
    backup_blocks = {member.record.block for member in receiver.backups}
    pressures = {slot: slot.compute_pressure(-1) for slot in donors}
    donors = sorted(
        (each for each in donors if max_pressure is None or pressures[each] < max_pressure), key=pressures.__getitem__
    )
    searches = [(donor, True) for donor in donors if donor.block in backup_blocks] + [(each, False) for each in donors]
    for donor, needs_backup in searches:
        spare_members = list_spare_members(donor, kept_counts[donor])
        if needs_backup:
            spare_members = [member for member in spare_members if member in receiver.backups]
        for member in sorted(spare_members, key=lambda member: (member.is_serving, bool(member.record.screen_blocks))):
            if member.can_hold(receiver.cost) and (
                max_pressure is None
                or (member.is_settled and donor.compute_pressure(-member.core_count) < max_pressure)
            ):
                donor.holders.remove(member)
                receiver.add_holder(member)
                return True
    return False
