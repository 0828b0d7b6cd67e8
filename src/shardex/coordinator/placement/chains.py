"""Follows the demand of the models that are spread over gateways, by changing the model of a whole chain.

- A new chain's members all come from one scheduler, and stay there. So their running streams can still fail over, and
  no claim of a former scheduler delays their first jobs.
- Members of no whole chain are taken first, then those of the chain whose model has the least pressure.
- Any model may surge next, and new chains take seconds. So none gives up chains as if it had no demand.
- The scheduler is one of the least loaded, and if possible new to the model, which thus gains a gateway.

For example, a gateway has one chain of a 6-block model that has become idle, and a 4-block model surges. Four of the
six members load its blocks. The other two stay as they are, and are the first to join this gateway's next new chain.
"""

import collections
import itertools
import random
import statistics
from collections.abc import Iterator
from typing import NamedTuple

from shardex.coordinator.placement.holders import list_spare_members
from shardex.coordinator.placement.model import BASE_LOAD, Member, ModelLoad, Slot, create_partition_id
from shardex.coordinator.placement.schedulers import MEMBER_LOAD, estimate_partition_loads, sum_scheduler_loads
from shardex.registry.records import BlockId, PartitionRecord

# Lower than for single members, because these moves cost less. The figures are in journal/surge-headroom.md.
MIN_PRESSURE_RATIO = 1.5
# Every spread model is planned for the mean load, but for no more than this share of the highest.
MAX_RESERVED_SHARE = 1 / 8
_COMPARED_GATEWAY_COUNT = 16  # The least loaded ones that can supply a chain.


class _Donor(NamedTuple):
    pressure: float  # Of its model without its chain; 0 if it is in no whole chain.
    member: Member
    slot: Slot


class _Offer(NamedTuple):
    gateway_id: str
    has_model: bool
    donors: list[_Donor]  # By the index of the block that each would hold.


def reserve_headroom(slots: list[Slot]) -> None:
    """Raise the loads of the least busy of `slots`, which are those of the spread models."""
    if loads := [slot.load - BASE_LOAD for slot in slots]:
        reserved_load = min(statistics.fmean(loads), MAX_RESERVED_SHARE * max(loads))
        for slot in slots:
            slot.load = max(slot.load, BASE_LOAD + reserved_load)


class ChainMover:
    """One round. It changes members' records and the slots' holders, and adds the new rows to `partitions`."""

    def __init__(
        self,
        slots: list[Slot],
        models: list[ModelLoad],
        partitions: dict[str, PartitionRecord],
        gateway_ids: list[str],
        generator: random.Random,
    ) -> None:
        self._partitions = partitions
        self._generator = generator
        self._slots = collections.defaultdict[str, list[Slot]](list)  # By manifest ID.
        self._holders = collections.defaultdict[str, list[tuple[Member, Slot]]](list)  # By scheduler ID.
        self._counts = collections.Counter[tuple[str, BlockId]]()  # By partition ID and block; online or replaced.
        sizes = collections.Counter[str]()
        for slot in slots:
            self._slots[slot.block.manifest_id].append(slot)
            for member in slot.holders:
                partition = partitions.get(member.record.partition_id)
                if partition and (member.record.is_online or member.is_replaced):
                    self._holders[partition.scheduler_id].append((member, slot))
                    self._counts[member.record.partition_id, slot.block] += 1
                    sizes[member.record.partition_id] += 1
        loads = estimate_partition_loads(partitions, sizes, {each.manifest_id: each.demand for each in models})
        self._loads = sum_scheduler_loads(partitions, loads, gateway_ids)
        self._pressures: dict[str, float] = {}  # By manifest ID.
        self._donor_pressures: dict[str, float] = {}  # Likewise, with one chain less.
        self._spare_members: dict[Slot, tuple[float, set[Member]]] = {}  # With the slot's pressure without one.
        for manifest_id in self._slots:
            self._assess_model(manifest_id)

    def follow_demand(self, models: list[ModelLoad], max_move_count: int) -> None:
        """Give chains to those of `models` with the most pressure, until `max_move_count` members have moved."""
        move_count = 0
        while models and move_count < max_move_count:
            model = max(models, key=lambda each: self._pressures[each.manifest_id])
            offers = list(itertools.islice(self._list_offers(model.manifest_id), _COMPARED_GATEWAY_COUNT))
            if not offers:
                break
            offer = self._select_offer(offers)
            self._add_chain(model, offer.gateway_id, offer.donors)
            move_count += len(model.blocks)

    def _assess_model(self, manifest_id: str) -> None:
        slots = self._slots[manifest_id]
        for slot in slots:
            members = list_spare_members(slot, slot.required_holder_count)
            self._spare_members[slot] = slot.compute_pressure(-1), {each for each in members if each.is_settled}
        self._pressures[manifest_id] = max(slot.compute_pressure() for slot in slots)
        self._donor_pressures[manifest_id] = max(self._spare_members[slot][0] for slot in slots)

    def _select_offer(self, offers: list[_Offer]) -> _Offer:
        """The gateway's load and the donors' pressure count alike, each relative to its mean."""
        mean_pressure = statistics.fmean(self._pressures.values())
        mean_load = statistics.fmean(self._loads.values()) or MEMBER_LOAD

        def compute_cost(offer: _Offer) -> tuple[bool, float]:
            pressure = max(donor.pressure for donor in offer.donors)
            return offer.has_model, self._loads[offer.gateway_id] / mean_load + pressure / mean_pressure

        return min(offers, key=compute_cost)

    def _list_offers(self, manifest_id: str) -> Iterator[_Offer]:
        """Yield gateways in the order of their loads, each with a member for every block of the model."""
        max_pressure = self._pressures[manifest_id] / MIN_PRESSURE_RATIO
        spare_members = {
            slot: members
            for slot, (pressure, members) in self._spare_members.items()
            if members and pressure < max_pressure and slot.block.manifest_id != manifest_id
        }
        host_ids = {row.scheduler_id for row in self._partitions.values() if row.manifest_id == manifest_id}
        gateway_ids = sorted(self._loads, key=lambda each: (each in host_ids, self._loads[each]))
        for gateway_id in gateway_ids if spare_members else ():
            donors = [
                self._create_donor(member, slot)
                for member, slot in self._holders[gateway_id]
                if member in spare_members.get(slot, ())
            ]
            self._generator.shuffle(donors)  # No member may choose its neighbours.
            donors.sort(key=lambda donor: (donor.pressure, donor.member.record.partition_id))
            if selected := _select_donors(self._slots[manifest_id], [d for d in donors if d.pressure < max_pressure]):
                yield _Offer(gateway_id, gateway_id in host_ids, selected)

    def _create_donor(self, member: Member, slot: Slot) -> _Donor:
        manifest_id, partition_id = slot.block.manifest_id, member.record.partition_id
        chain_count = min(self._counts[partition_id, each.block] for each in self._slots[manifest_id])
        is_in_chain = self._counts[partition_id, slot.block] <= chain_count
        return _Donor(self._donor_pressures[manifest_id] if is_in_chain else 0.0, member, slot)

    def _add_chain(self, model: ModelLoad, gateway_id: str, donors: list[_Donor]) -> None:
        row, slots = PartitionRecord(model.manifest_id, gateway_id), self._slots[model.manifest_id]
        partition_id = next((key for key, each in self._partitions.items() if each == row), None)
        self._partitions[partition_id := partition_id or create_partition_id(self._generator)] = row
        for (_, member, previous_slot), slot in zip(donors, slots, strict=True):
            self._counts[member.record.partition_id, previous_slot.block] -= 1
            self._counts[partition_id, slot.block] += 1
            previous_slot.holders.remove(member)
            slot.add_holder(member)
            member.set_partition(partition_id)
        self._loads[gateway_id] += model.demand / min(len(slot.holders) for slot in slots)
        for manifest_id in {model.manifest_id, *(donor.slot.block.manifest_id for donor in donors)}:
            self._assess_model(manifest_id)


def _select_donors(slots: list[Slot], donors: list[_Donor]) -> list[_Donor]:
    """Return one of the first `donors` for each slot, no two of one block, or none. A standby needs no download."""
    selected: dict[Slot, _Donor] = {}
    for slot in sorted(slots, key=lambda slot: slot.cost, reverse=True):
        used_slots = {donor.slot for donor in selected.values()}
        candidates = [each for each in donors if each.slot not in used_slots and each.member.can_hold(slot.cost)]
        if not candidates:
            return []
        selected[slot] = min(
            candidates, key=lambda each: (each.pressure, slot.block not in each.member.record.admitted_blocks)
        )
    return [selected[slot] for slot in slots]
