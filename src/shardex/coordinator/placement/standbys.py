"""Assigns standby blocks in a co-op without screeners. A standby gets jobs only when no holder can take them.

- A scheduler can use only its own members, so a standby is drawn from those of a scheduler that runs the block.
- A block that has left the scheduler stays loaded while it is *reserved*: it may return, or still have streams there.
- After that, a member keeps one such block until it is needed for another, and may hold it without a download.
"""

import random
from collections.abc import Callable, Iterable, Mapping

from shardex.coordinator.placement.model import PREFERRED_HOLDER_COUNT, BlockCost, Member, Slot
from shardex.registry.records import BlockId, PartitionRecord

# Holders and standbys. Losing a tenth of the members leaves 1 in 2,000 such blocks with fewer than two, and 1 in 36
# blocks that have three. See journal/paused-members.md.
LOADED_COUNT_WITH_STANDBYS = 5
# Per block. Each costs a download and a probe whenever a chain changes its model. See journal/chain-repair.md.
MAX_STANDBY_COUNT = 2
MAX_EXTRA_BLOCK_COUNT = 4  # Per member.
_CANDIDATE_COUNT = 24  # Per block and round.

IsReserved = Callable[[Member, BlockId], bool]


def mark_replaced_holders(slots: Iterable[Slot], partitions: Mapping[str, PartitionRecord]) -> None:
    def get_scheduler_id(member: Member) -> str | None:
        return partition.scheduler_id if (partition := partitions.get(member.record.partition_id)) else None

    for slot in slots:
        if absent_holders := [each for each in slot.holders if not each.record.is_online and each.record.is_admitted]:
            scheduler_ids = {get_scheduler_id(each) for each in slot.backups if each.record.is_online}
            for holder in absent_holders:
                holder.is_replaced = get_scheduler_id(holder) in scheduler_ids


def assign_standbys(
    slots: list[Slot],
    slots_by_scheduler: Iterable[list[Slot]],
    generator: random.Random,
    is_reserved: IsReserved = lambda *_: False,
) -> None:
    """Standbys are added only if every block can have its holders."""
    costs = {slot.block: slot.cost for slot in slots}
    can_add = sum(len(slot.holders) for slot in slots) >= PREFERRED_HOLDER_COUNT * len(slots)
    for local_slots in slots_by_scheduler:
        standbys = _LocalStandbys(local_slots, costs, generator, is_reserved)
        if can_add:
            standbys.add_missing()


class _LocalStandbys:
    """The extra blocks of one scheduler's members. Creating it drops those that are not needed or do not fit."""

    def __init__(
        self, slots: list[Slot], costs: dict[BlockId, BlockCost], generator: random.Random, is_reserved: IsReserved
    ) -> None:
        self._costs = costs
        self._generator = generator
        self._missing_counts: dict[BlockId, int] = {}
        self._surplus_counts: dict[BlockId, int] = {}  # Standbys that are kept until the loading holders are admitted.
        self._needed_blocks: dict[Member, list[BlockId]] = {}  # The block that it runs in chains is first.
        for slot in slots:
            admitted_count = sum(holder.record.is_admitted for holder in slot.holders)
            missing_count = min(MAX_STANDBY_COUNT, LOADED_COUNT_WITH_STANDBYS - len(slot.holders))
            self._missing_counts[slot.block] = missing_count
            self._surplus_counts[slot.block] = LOADED_COUNT_WITH_STANDBYS - admitted_count - missing_count
        for slot in slots:
            for member in slot.holders:
                self._keep_blocks(member, slot.block, is_reserved)

    def add_missing(self) -> None:
        """The block that lacks the most comes first, because the members' capacity may not suffice for all."""
        members = [member for member in self._needed_blocks if member.is_present]
        blocks = [block for block, count in self._missing_counts.items() if count > 0]
        while blocks:
            block = max(blocks, key=self._missing_counts.__getitem__)
            drawn_members = self._generator.sample(members, min(len(members), _CANDIDATE_COUNT))
            drawn_members.sort(key=lambda each: len(self._needed_blocks[each]))
            if member := next((each for each in drawn_members if self._can_add_block(each, block)), None):
                (needed_blocks := self._needed_blocks[member]).append(block)
                member.set_blocks(needed_blocks[0], tuple(needed_blocks[1:]))
                self._missing_counts[block] -= 1
            if not (member and self._missing_counts[block]):
                blocks.remove(block)

    def _keep_blocks(self, member: Member, own_block: BlockId, is_reserved: IsReserved) -> None:
        self._needed_blocks[member] = needed_blocks = [own_block]
        unused_blocks: list[BlockId] = []
        for block in member.record.screen_blocks:
            if block not in self._costs or not self._can_add_block(member, block):
                continue
            if block not in self._missing_counts:
                (needed_blocks if is_reserved(member, block) else unused_blocks).append(block)
            elif self._missing_counts[block] + self._surplus_counts[block] > 0:
                self._missing_counts[block] -= 1
                needed_blocks.append(block)
        if (kept_blocks := tuple(needed_blocks[1:] or unused_blocks[:1])) != member.record.screen_blocks:
            member.set_blocks(own_block, kept_blocks)

    def _can_add_block(self, member: Member, block: BlockId) -> bool:
        """A route uses a member only once, so its blocks must belong to different models."""
        blocks = self._needed_blocks[member]
        return (
            len(blocks) <= MAX_EXTRA_BLOCK_COUNT
            and block.manifest_id not in [each.manifest_id for each in blocks]
            and member.can_hold(self._costs[block], *map(self._costs.__getitem__, blocks))
        )
