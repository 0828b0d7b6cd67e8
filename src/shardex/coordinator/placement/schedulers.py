"""Assigns partitions to gateways.

- The partitions of a gateway that is down go at once to the least loaded ones that are up.
- Any other move is optional. It waits until its receiver is stable, and no partition makes two in quick succession.
- A gateway that returns gets its own partitions back, since their members are one another's standbys.
"""

import collections
import math
from collections.abc import Collection, Container, Iterable, Mapping

from shardex.registry.records import PartitionRecord

# Loads are in tokens per second. This is added per member, so that an idle co-op is spread by its connections.
MEMBER_LOAD = 50.0
LOAD_TOLERANCE = 0.25  # No partition moves between two gateways that are within this share of the mean load.
MAX_MOVED_SHARE_OF_GAP = 2 / 3  # Of the difference between two loads. Below 1, so that no move is worth reversing.
MIN_MOVE_INTERVAL_S = 60.0
MAX_DISPLACEMENT_S = 600.0


def estimate_partition_loads(
    partitions: Mapping[str, PartitionRecord], sizes: Mapping[str, int], demand: Mapping[str, float]
) -> dict[str, float]:
    """Return the load by partition ID. `sizes` are member counts, and `demand` is in tokens per second by manifest."""
    model_sizes = collections.Counter[str]()
    for key, partition in partitions.items():
        model_sizes[partition.manifest_id] += sizes[key]
    return {
        key: sizes[key] * (MEMBER_LOAD + demand.get(row.manifest_id, 0.0) / (model_sizes[row.manifest_id] or 1))
        for key, row in partitions.items()
    }


def sum_scheduler_loads(
    partitions: Mapping[str, PartitionRecord], loads: Mapping[str, float], gateway_ids: Iterable[str]
) -> dict[str, float]:
    totals = dict.fromkeys(gateway_ids, 0.0)
    for key, partition in partitions.items():
        if partition.scheduler_id in totals:
            totals[partition.scheduler_id] += loads[key]
    return totals


class SchedulerAssigner:
    def __init__(self) -> None:
        self._moved_at_s: dict[str, float] = {}  # Of optional moves, by partition ID.
        self._origins: dict[str, tuple[str, float]] = {}  # The gateway that lost each displaced partition, and when.

    def plan_moves(
        self,
        partitions: Mapping[str, PartitionRecord],
        loads: Mapping[str, float],
        up_ids: Collection[str],
        stable_ids: Container[str],
        down_ids: Container[str],
        now_s: float,
    ) -> dict[str, str]:
        """Return the new scheduler by partition ID. A gateway that is neither up nor down keeps what it has."""
        self._moved_at_s = {key: at_s for key, at_s in self._moved_at_s.items() if at_s > now_s - MIN_MOVE_INTERVAL_S}
        self._origins = {
            key: origin
            for key, origin in self._origins.items()
            if key in partitions and origin[1] > now_s - MAX_DISPLACEMENT_S
        }
        if not up_ids:
            return {}
        totals, moves = sum_scheduler_loads(partitions, loads, up_ids), {}
        for key in sorted(
            (key for key, row in partitions.items() if row.scheduler_id in down_ids), key=loads.__getitem__
        )[::-1]:
            moves[key] = min(totals, key=totals.__getitem__)
            totals[moves[key]] += loads[key]
            self._origins.setdefault(key, (partitions[key].scheduler_id, now_s))
        return moves or self._plan_optional_moves(partitions, loads, totals, stable_ids, now_s)

    def _plan_optional_moves(
        self,
        partitions: Mapping[str, PartitionRecord],
        loads: Mapping[str, float],
        totals: dict[str, float],
        stable_ids: Container[str],
        now_s: float,
    ) -> dict[str, str]:
        moves: dict[str, str] = {}
        receiver_ids = [each for each in totals if each in stable_ids]
        movable_keys = collections.defaultdict[str, list[str]](list)  # By scheduler ID.

        def move_partition(key: str, receiver_id: str) -> None:
            totals[partitions[key].scheduler_id] -= loads[key]
            totals[receiver_id] += loads[key]
            moves[key], self._moved_at_s[key] = receiver_id, now_s

        for key, partition in partitions.items():
            if (owner_id := partition.scheduler_id) not in totals:
                continue
            origin_id = self._origins[key][0] if key in self._origins else ""
            if origin_id in receiver_ids:
                del self._origins[key]
                if totals[origin_id] + loads[key] < totals[owner_id]:
                    move_partition(key, origin_id)
            if key not in self._moved_at_s:
                movable_keys[owner_id].append(key)
        mean_load = math.fsum(totals.values()) / len(totals)
        for donor_id in sorted(totals, key=totals.__getitem__, reverse=True) if receiver_ids else ():
            receiver_id = min(receiver_ids, key=totals.__getitem__)
            gap = totals[donor_id] - totals[receiver_id]
            deviation = max(totals[donor_id] - mean_load, mean_load - totals[receiver_id])
            keys = [key for key in movable_keys[donor_id] if 0 < loads[key] <= MAX_MOVED_SHARE_OF_GAP * gap]
            if keys and totals[donor_id] > mean_load and deviation > LOAD_TOLERANCE * mean_load:
                move_partition(min(keys, key=lambda key: abs(loads[key] - gap / 2)), receiver_id)
        return moves
