"""Assigns standby blocks in a co-op without screeners. A standby gets jobs only when no holder can take them.

A scheduler can use only its own members, so a standby is drawn from those of a scheduler that runs the block. If their
partitions are separated later, it keeps the block until it is needed for another, and may hold it without a download.
"""

import random
from collections.abc import Callable, Iterable

from shardex.coordinator.placement.model import PREFERRED_HOLDER_COUNT, BlockCost, Member, Slot
from shardex.registry.records import BlockId

# Holders and standbys. Losing a tenth of the members leaves 1 in 2,000 such blocks with fewer than two, and 1 in 36
# blocks that have three. See journal/paused-members.md.
LOADED_COUNT_WITH_STANDBYS = 5
_CANDIDATE_COUNT = 24  # Per block and round.


def assign_standbys(
    slots: list[Slot],
    slots_by_scheduler: Iterable[list[Slot]],
    generator: random.Random,
    may_return: Callable[[Member, BlockCost], bool] = lambda *_: False,
) -> None:
    """Give each member at most one extra block. Standbys are added only if every block can have its holders.

    `may_return` tells whether a member's partition moved too recently to discard a block of that cost.
    """
    costs = {slot.block: slot.cost for slot in slots}
    can_add = sum(len(slot.holders) for slot in slots) >= PREFERRED_HOLDER_COUNT * len(slots)
    for local_slots in slots_by_scheduler:
        _assign_local_standbys(local_slots, costs, can_add, generator, may_return)


def _assign_local_standbys(
    slots: list[Slot],
    costs: dict[BlockId, BlockCost],
    can_add: bool,
    generator: random.Random,
    may_return: Callable[[Member, BlockCost], bool],
) -> None:
    # A holder that is still loading ends the search for standbys, but replaces none.
    loading_counts = {slot.block: sum(not holder.record.is_admitted for holder in slot.holders) for slot in slots}
    missing_counts = {
        slot.block: LOADED_COUNT_WITH_STANDBYS - len(slot.holders) + loading_counts[slot.block] for slot in slots
    }
    candidates: list[tuple[Member, Slot]] = []

    def is_suitable(member: Member, own_slot: Slot, block: BlockId) -> bool:
        # A route uses a member only once, so the two blocks must belong to different models.
        is_other_model = block.manifest_id != own_slot.block.manifest_id
        return missing_counts.get(block, 1) > 0 and is_other_model and member.can_hold(own_slot.cost, costs[block])

    for own_slot in slots:
        for member in own_slot.holders:
            blocks = member.record.screen_blocks
            kept_blocks = (
                blocks[:1] if blocks and blocks[0] in costs and is_suitable(member, own_slot, blocks[0]) else ()
            )
            if kept_blocks != blocks:
                member.set_blocks(own_slot.block, kept_blocks)
            if kept_blocks and kept_blocks[0] in missing_counts:
                missing_counts[kept_blocks[0]] -= 1
            elif member.record.is_online and not (kept_blocks and may_return(member, costs[kept_blocks[0]])):
                candidates.append((member, own_slot))

    def add_standby(block: BlockId) -> bool:
        for candidate in generator.sample(candidates, min(len(candidates), _CANDIDATE_COUNT)):
            member, own_slot = candidate
            if is_suitable(member, own_slot, block):
                missing_counts[block] -= 1
                member.set_blocks(own_slot.block, (block,))
                candidates.remove(candidate)
                return True
        return False

    # The block with the fewest loaders comes first, because the members may not suffice for all.
    blocks_in_need = [block for block in missing_counts if can_add and missing_counts[block] > loading_counts[block]]
    while blocks_in_need and candidates:
        block = max(blocks_in_need, key=lambda each: missing_counts[each] - loading_counts[each])
        if not add_standby(block) or missing_counts[block] <= loading_counts[block]:
            blocks_in_need.remove(block)
