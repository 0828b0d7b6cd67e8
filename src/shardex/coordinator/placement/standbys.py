"""Assigns standby blocks in a co-op without screeners. A standby gets jobs only when no holder can take them."""

import collections
import random
from collections.abc import Iterable, Mapping

from shardex.coordinator.placement.holders import create_slots
from shardex.coordinator.placement.model import PREFERRED_HOLDER_COUNT, Member, ModelLoad, Slot, estimate_block_costs
from shardex.manifest.schema import VerifiedManifest
from shardex.registry.records import MemberRecord

# Holders and standbys. Losing a tenth of the members leaves 1 in 2,000 such blocks with fewer than two, and 1 in 36
# blocks that have three. See journal/paused-members.md.
LOADED_COUNT_WITH_STANDBYS = 5
_CANDIDATE_COUNT = 24  # Per block and round.


def assign_standbys(slots: list[Slot], generator: random.Random) -> None:
    """Give each member at most one extra block. Standbys are added only if every block can have its holders."""
    slots_by_block = {(slot.cell, slot.block): slot for slot in slots}
    # A holder that is still loading ends the search for standbys, but replaces none.
    loading_counts = {slot: sum(not holder.record.is_admitted for holder in slot.holders) for slot in slots}
    missing_counts = {slot: LOADED_COUNT_WITH_STANDBYS - len(slot.holders) + loading_counts[slot] for slot in slots}
    candidates: dict[int, list[tuple[Member, Slot]]] = collections.defaultdict(list)  # By cell.

    def is_suitable(member: Member, own_slot: Slot, slot: Slot) -> bool:
        # A route uses a member only once, so the two blocks must belong to different models.
        is_other_model = slot.block.manifest_id != own_slot.block.manifest_id
        return missing_counts[slot] > 0 and is_other_model and member.can_hold(own_slot.cost, slot.cost)

    def set_standby(member: Member, slot: Slot) -> None:
        missing_counts[slot] -= 1
        if member.record.screen_blocks != (slot.block,):
            member.set_blocks(slot.cell, member.record.block, (slot.block,))

    for own_slot in slots:
        for member in own_slot.holders:
            if blocks := member.record.screen_blocks:
                kept_slot = slots_by_block.get((own_slot.cell, blocks[0]))
                if kept_slot and is_suitable(member, own_slot, kept_slot):
                    set_standby(member, kept_slot)
                    continue
                member.set_blocks(own_slot.cell, own_slot.block)
            if member.record.is_online:
                candidates[own_slot.cell].append((member, own_slot))

    if sum(len(slot.holders) for slot in slots) < PREFERRED_HOLDER_COUNT * len(slots):
        return
    for slot in slots:
        if missing_counts[slot] > loading_counts[slot]:
            cell_candidates = candidates[slot.cell]
            for member, own_slot in generator.sample(cell_candidates, min(len(cell_candidates), _CANDIDATE_COUNT)):
                if not member.record.screen_blocks and is_suitable(member, own_slot, slot):
                    set_standby(member, slot)


def are_first_standbys_pending(
    records: Mapping[str, MemberRecord], manifests: Iterable[VerifiedManifest], cells: list[int]
) -> bool:
    """Whether no member is a standby, although a dry run of `assign_standbys` makes one."""
    members = [Member(member_id, record) for member_id, record in records.items() if record.is_online and record.block]
    if not cells or any(member.record.screen_blocks for member in members):
        return False
    models = [ModelLoad(manifest.manifest_id, estimate_block_costs(manifest), 0) for manifest in manifests]
    assign_standbys(create_slots(models, cells, members), random.Random())
    return any(member.record.screen_blocks for member in members)
