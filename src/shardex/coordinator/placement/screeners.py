"""Assigns the extra blocks that members load in order to screen others' jobs, or to stand in for a failed holder."""

import collections
import random
import statistics
from collections.abc import Iterable

from msgspec.structs import replace

from shardex.audit.rates import MIN_SCREENER_COUNT
from shardex.coordinator.placement.model import BlockCost, Member, Slot
from shardex.coordinator.placement.standbys import LOADED_COUNT_WITH_STANDBYS
from shardex.node.messages import MAX_BLOCKS_PER_MEMBER
from shardex.registry.records import BlockId

# The screeners, the member under audit, and one more so that a single absence does not end screen mode.
LOADED_COUNT_PER_BLOCK = MIN_SCREENER_COUNT + 4
_MAX_LOADED_COUNT = 2 * LOADED_COUNT_PER_BLOCK  # Beyond it, a member keeps a block only for its own scheduler.
_CANDIDATE_COUNT = 4 * LOADED_COUNT_PER_BLOCK  # Per block and round; bounds the work when few members have room.


def mark_selective_members(slots: list[Slot], members: list[Member]) -> None:
    """Keep members from screening if their offer fits few blocks: a few colluders could be most loaders of those.

    A member keeps its block if it then offers more, so it stays marked until it has one that the former offer excludes.
    """
    if not slots:
        return
    costs = {slot.block: slot.cost for slot in slots}
    median_cost = BlockCost._make(map(statistics.median_low, zip(*costs.values(), strict=True)))
    for member in members:
        record = member.record
        capacity, cost = record.selective_capacity, record.block and costs.get(record.block)
        if capacity and (median_cost.is_within(capacity) or (cost and not cost.is_within(capacity))):
            capacity = None
        if capacity is None and not median_cost.is_within(record.capacity):
            capacity = record.capacity
        if capacity is not record.selective_capacity:
            member.record = replace(record, selective_capacity=capacity)


def assign_screeners(slots: list[Slot], slots_by_scheduler: Iterable[list[Slot]], generator: random.Random) -> None:
    """Have each block loaded by LOADED_COUNT_PER_BLOCK members of any partitions, as far as their capacity allows.

    Some are drawn from the members of each scheduler that runs the block, since only those can replace its holders.
    """
    costs = {slot.block: slot.cost for slot in slots}
    members = [member for slot in slots for member in slot.holders]
    loaded_counts = collections.Counter(
        block for each in members if each.record.may_screen for block in each.record.assigned_blocks
    )

    def can_hold_blocks(member: Member, blocks: tuple[BlockId | None, ...]) -> bool:
        return member.can_hold(*(costs[block] for block in blocks if block))

    def drop_blocks(member: Member, local_blocks: set[BlockId]) -> None:
        record = member.record
        screen_blocks = tuple(
            block
            for block in record.screen_blocks
            if block in local_blocks or (block in costs and loaded_counts[block] <= _MAX_LOADED_COUNT)
        )
        while screen_blocks and not can_hold_blocks(member, (record.block, *screen_blocks)):
            screen_blocks = screen_blocks[:-1]
        if screen_blocks != record.screen_blocks:
            loaded_counts.subtract(set(record.screen_blocks).difference(screen_blocks) if record.may_screen else ())
            member.set_blocks(record.block, screen_blocks)

    def add_loaders(group: list[Member], blocks: list[BlockId], expected_count: int) -> None:
        counts = collections.Counter(block for member in group for block in member.record.assigned_blocks)
        online_members = [member for member in group if member.record.is_online]
        for block in blocks:
            missing_count = min(expected_count, len(group)) - counts[block]
            if missing_count <= 0:
                continue
            # A uniform choice: a member must not be able to influence whose jobs it screens.
            for member in generator.sample(online_members, min(len(online_members), _CANDIDATE_COUNT)):
                held = member.record.assigned_blocks
                if block not in held and len(held) < MAX_BLOCKS_PER_MEMBER and can_hold_blocks(member, (block, *held)):
                    member.set_blocks(member.record.block, (*member.record.screen_blocks, block))
                    missing_count -= 1
                    if not missing_count:
                        break

    for local_slots in slots_by_scheduler:
        local_members = [member for slot in local_slots for member in slot.holders]
        local_blocks = {slot.block for slot in local_slots}
        for member in local_members:
            if member.record.screen_blocks:
                drop_blocks(member, local_blocks)
        add_loaders(local_members, [slot.block for slot in local_slots], LOADED_COUNT_WITH_STANDBYS)
    add_loaders([member for member in members if member.record.may_screen], list(costs), LOADED_COUNT_PER_BLOCK)
