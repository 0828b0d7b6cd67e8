"""Assigns the extra blocks that members load in order to screen others' jobs."""

import collections
import random

from shardex.audit.rates import MIN_SCREENER_COUNT
from shardex.coordinator.placement.model import Member, Slot
from shardex.node.messages import MAX_BLOCKS_PER_MEMBER
from shardex.registry.records import BlockId

# The screeners, the member under audit, and one more so that a single absence does not end screen mode.
LOADED_COUNT_PER_BLOCK = MIN_SCREENER_COUNT + 4
_CANDIDATE_COUNT = 4 * LOADED_COUNT_PER_BLOCK  # Per block and round; bounds the work when few members have room.


def assign_screeners(slots: list[Slot], generator: random.Random) -> None:
    """Have each block loaded by LOADED_COUNT_PER_BLOCK members of its cell, as far as their capacity allows."""
    slots_by_cell = collections.defaultdict(list)
    for slot in slots:
        slots_by_cell[slot.cell].append(slot)
    for cell_slots in slots_by_cell.values():
        _assign_cell_screeners(cell_slots, generator)


def _assign_cell_screeners(slots: list[Slot], generator: random.Random) -> None:
    costs = {slot.block: slot.cost for slot in slots}
    members = [member for slot in slots for member in slot.holders]

    def can_hold_blocks(member: Member, blocks: tuple[BlockId | None, ...]) -> bool:
        return member.can_hold(*(costs[block] for block in blocks if block))

    for member in members:
        record = member.record
        screen_blocks = tuple(block for block in record.screen_blocks if block in costs)
        while screen_blocks and not can_hold_blocks(member, (record.block, *screen_blocks)):
            screen_blocks = screen_blocks[:-1]
        if screen_blocks != record.screen_blocks:
            member.set_blocks(record.cell, record.block, screen_blocks)
    loaded_counts = collections.Counter(block for member in members for block in member.record.assigned_blocks)
    online_members = [member for member in members if member.record.is_online]
    for slot in slots:
        missing_count = min(LOADED_COUNT_PER_BLOCK, len(members)) - loaded_counts[slot.block]
        if missing_count <= 0:
            continue
        # A uniform choice: a member must not be able to influence whose jobs it screens.
        for member in generator.sample(online_members, min(len(online_members), _CANDIDATE_COUNT)):
            blocks = member.record.assigned_blocks
            has_room = len(blocks) < MAX_BLOCKS_PER_MEMBER and can_hold_blocks(member, (slot.block, *blocks))
            if has_room and slot.block not in blocks:
                member.set_blocks(slot.cell, member.record.block, (*member.record.screen_blocks, slot.block))
                missing_count -= 1
                if not missing_count:
                    break
