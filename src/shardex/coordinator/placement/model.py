"""The working state of one placement round. This package's planning modules perform no I/O."""

import dataclasses
import random
from typing import NamedTuple

from msgspec.structs import replace

from shardex.cache.layout import get_shard_keys
from shardex.manifest.schema import VerifiedManifest
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.config import WEIGHT_SHARE_OF_MEMORY
from shardex.registry.records import BlockId, Capacity, MemberRecord

MIN_HOLDER_COUNT = 2
# Where members suffice, this comes before demand. Losing a tenth of them takes 1 in 100 blocks that have two holders.
PREFERRED_HOLDER_COUNT = 3
# So many admitted standbys or screeners protect a block better than its third holder, which may then follow demand.
MIN_BACKUP_COUNT = 2
# A member states its own core count, so a false one must not be able to keep other holders away.
MAX_CREDITED_CORE_COUNT = 4
# The fixed cost of handling a token, as a number of multiply-adds.
_TOKEN_OVERHEAD = 500_000
# About a fifth of a core, added to every block's load so that demand moves nobody until holders are busy. It does not
# grow with the block: otherwise a large idle model would keep spare members from a small busy one.
BASE_LOAD = 4e9
CORE_WORK_PER_S = 2e10  # Multiply-adds.
SCHEDULER_TOKENS_PER_S = 15_000.0  # What a gateway's core handles.
_HEAD_TIME_SHARE = 0.5  # Only decode steps run the output head, and they take about this share of a chain's time.


class BlockCost(NamedTuple):
    memory_bytes: int
    disk_bytes: int
    work: float  # Multiply-adds per token, or their equivalent in time.

    def is_within(self, capacity: Capacity) -> bool:
        return self.memory_bytes <= capacity.memory_bytes and self.disk_bytes <= capacity.disk_bytes


class ModelLoad(NamedTuple):
    manifest_id: str
    blocks: tuple[BlockCost, ...]
    demand: float  # Tokens per second.


def create_partition_id(generator: random.Random) -> str:
    return generator.randbytes(8).hex()


def estimate_block_costs(manifest: VerifiedManifest) -> tuple[BlockCost, ...]:
    architecture = manifest.content.architecture
    costs = []
    for block in manifest.content.blocks:
        parameter_count = architecture.count_parameters(block.layers)
        if block.stop_layer == architecture.layer_count:
            parameter_count += round(_HEAD_TIME_SHARE * architecture.vocabulary_size * architecture.hidden_size)
        weight_bytes = compute_loaded_size_bytes(architecture, block)
        disk_bytes = sum(key.disk_size_bytes for key in get_shard_keys(manifest, block.file))
        costs.append(
            BlockCost(round(weight_bytes / WEIGHT_SHARE_OF_MEMORY), disk_bytes, parameter_count + _TOKEN_OVERHEAD)
        )
    return tuple(costs)


@dataclasses.dataclass(eq=False, slots=True)
class Member:
    """A member counts as a holder unless it is convicted, lost or stalled."""

    member_id: str
    record: MemberRecord
    is_present: bool = True  # In this round. Its row shows an absence only after OFFLINE_AFTER_S.
    is_settled: bool = True  # Is present, and has held its block for long enough to be moved because of demand.
    is_replaced: bool = False  # It is offline but not lost, and a standby at its scheduler serves its block.

    @property
    def is_serving(self) -> bool:
        return self.record.is_online and self.record.is_admitted

    @property
    def core_count(self) -> int:
        return min(self.record.capacity.core_count, MAX_CREDITED_CORE_COUNT)

    @property
    def network_kind(self) -> tuple[bool, bool]:
        """In ascending order: listening members, those that need a listening peer, and traversable ones."""
        return self.record.capacity.is_outbound_only, not self.record.capacity.needs_listening_peer

    def can_hold(self, *costs: BlockCost) -> bool:
        memory_bytes = disk_bytes = 0
        for cost in costs:
            memory_bytes += cost.memory_bytes
            disk_bytes += cost.disk_bytes
        return memory_bytes <= self.record.capacity.memory_bytes and disk_bytes <= self.record.capacity.disk_bytes

    def set_blocks(self, block: BlockId | None, screen_blocks: tuple[BlockId, ...] = ()) -> None:
        admitted_blocks = tuple(held for held in self.record.admitted_blocks if held == block or held in screen_blocks)
        self.record = replace(self.record, block=block, screen_blocks=screen_blocks, admitted_blocks=admitted_blocks)

    def set_partition(self, partition_id: str) -> None:
        self.record = replace(self.record, partition_id=partition_id)


@dataclasses.dataclass(eq=False, slots=True)
class Slot:
    """One block, and the members that run it."""

    block: BlockId
    cost: BlockCost
    load: float
    order: int  # Breaks ties, so that one chain is completed before the next is begun.
    required_holder_count: int = MIN_HOLDER_COUNT
    holders: list[Member] = dataclasses.field(default_factory=list)
    backups: list[Member] = dataclasses.field(default_factory=list)  # Its admitted standbys and screeners.

    @property
    def coverage(self) -> int:
        """The number of holders, up to those required. A brief absence counts only while another is online."""
        if not any(holder.record.is_online for holder in self.holders):
            return 0
        return min(len(self.holders), self.required_holder_count)

    def compute_pressure(self, added_core_count: int = 0) -> float:
        """Return the load per core if the slot gained `added_core_count` cores, which may be negative."""
        return self.load / max(sum(holder.core_count for holder in self.holders) + added_core_count, 1)

    def compute_priority(self) -> tuple[int, float, int]:
        """The slot with the least priority value receives the next member."""
        coverage = self.coverage
        return coverage, -self.compute_pressure() if coverage >= MIN_HOLDER_COUNT else 0.0, self.order

    def add_holder(self, member: Member) -> None:
        """The member keeps its former block after its extra ones. Later steps drop those that are not needed."""
        kept_blocks = (*member.record.screen_blocks, member.record.block)
        member.set_blocks(self.block, tuple(block for block in kept_blocks if block and block != self.block))
        member.is_settled = False
        self.holders.append(member)
