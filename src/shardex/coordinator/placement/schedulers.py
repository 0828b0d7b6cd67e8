"""Assigns partitions to gateways.

- The partitions of a gateway that is down go at once to the least loaded ones that are up, if possible at another site.
- So do those of a gateway that lags although it uses little CPU time, since something else takes its core. One that
  lags at full speed gives up only its excess over the others, but without the wait below.
- A gateway at which every request of a model fails gives its partitions of that model to one that has not failed it.
  It gets none back for a time that doubles, so a cause that moves with the members causes few moves.
- Any other move is optional, and leaves the partition's running streams without spare holders. So it is made only
  from a gateway that is busy, or to one that has few members. It waits until its receiver is stable, and no
  partition makes two in quick succession.
- Members follow demand within seconds, which evens most loads out. So an imbalance moves a partition only once it has
  lasted, or if a gateway has no member; see journal/partitions-at-scale.md.
- A model whose partitions are all at one site gets one at another, so that the loss of a site does not stop it.
- A gateway that returns gets its own partitions back, since their members are one another's standbys.
"""

import collections
import math
import statistics
from collections.abc import Collection, Container, Iterable, Mapping
from typing import NamedTuple

from shardex.registry.records import FailureRecord, PartitionRecord

# Loads are in tokens per second. This is added per member, so that an idle co-op is spread by its connections.
MEMBER_LOAD = 50.0
LOAD_TOLERANCE = 0.25  # No partition moves between two gateways that are within this share of the mean load.
MAX_MOVED_SHARE_OF_GAP = 2 / 3  # Of the difference between two loads. Below 1, so that no move is worth reversing.
MIN_MEMBER_SHARE = 0.7  # Of the mean member count. A gateway with fewer gets more, even if no other is busy.
MIN_IMBALANCE_DURATION_S = 75.0
MIN_MOVE_INTERVAL_S = 60.0
MAX_DISPLACEMENT_S = 600.0
MIN_EXCLUSION_S = 60.0
MAX_EXCLUSION_S = 3600.0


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


class AssignmentInput(NamedTuple):
    partitions: Mapping[str, PartitionRecord]
    sizes: Mapping[str, int]  # Member counts, by partition ID.
    loads: Mapping[str, float]  # By partition ID.
    up_ids: Collection[str]  # Of gateways. One that is neither up nor down keeps what it has.
    stable_ids: Container[str]
    busy_ids: Container[str]
    down_ids: Container[str]
    slow_ids: Container[str] = ()
    lagging_ids: Container[str] = ()
    sites: Mapping[str, str] = {}  # By gateway ID.
    failures: Mapping[str, FailureRecord] = {}  # Likewise.


class _Plan:
    """The moves of one tick, and what the gateways that are up have after them."""

    def __init__(self, state: AssignmentInput) -> None:
        self.moves: dict[str, str] = {}
        self.loads = sum_scheduler_loads(state.partitions, state.loads, state.up_ids)
        self.sizes = sum_scheduler_loads(state.partitions, state.sizes, state.up_ids)
        self.model_keys = collections.defaultdict[str, list[str]](list)  # Of partitions with members, by manifest ID.
        for key, partition in state.partitions.items():
            self.model_keys[partition.manifest_id] += [key] * bool(state.sizes[key])
        self._state = state

    def list_sites(self, keys: Iterable[str]) -> set[str | None]:
        state = self._state
        return {state.sites.get(self.moves.get(key) or state.partitions[key].scheduler_id) for key in keys}

    def would_gather_model(self, key: str, receiver_id: str) -> bool:
        """Return whether the move would take the model of partition `key` from two sites to one."""
        keys, site = self.model_keys[self._state.partitions[key].manifest_id], self._state.sites.get(receiver_id)
        return self.list_sites([key]) != {site} == self.list_sites(each for each in keys if each != key)

    def select_successor(self, key: str, candidate_ids: Iterable[str]) -> str:
        """The other gateways of a site may be the next to fail, or to be stopped."""
        state = self._state
        site = state.sites.get(state.partitions[key].scheduler_id)
        return min(
            candidate_ids, key=lambda each: (each in state.slow_ids, state.sites.get(each) == site, self.loads[each])
        )

    def add_move(self, key: str, receiver_id: str) -> None:
        self.moves[key], donor_id = receiver_id, self._state.partitions[key].scheduler_id
        for totals, amount in ((self.loads, self._state.loads[key]), (self.sizes, self._state.sizes[key])):
            totals[receiver_id] += amount
            if donor_id in totals:
                totals[donor_id] -= amount


class SchedulerAssigner:
    def __init__(self) -> None:
        self._moved_at_s: dict[str, float] = {}  # Of optional moves, by partition ID.
        self._due_at_s: dict[str, float] = {}  # By gateway whose load is uneven: when that will have lasted.
        self._origins: dict[str, tuple[str, float]] = {}  # The gateway that lost each displaced partition, and when.
        self._exclusions: dict[tuple[str, str], tuple[float, float]] = {}  # End and duration, by gateway and manifest.

    def plan_moves(self, state: AssignmentInput, now_s: float) -> dict[str, str]:
        """Return the new scheduler by partition ID."""
        self._moved_at_s = {key: at_s for key, at_s in self._moved_at_s.items() if at_s > now_s - MIN_MOVE_INTERVAL_S}
        self._origins = {
            key: origin
            for key, origin in self._origins.items()
            if key in state.partitions and origin[1] > now_s - MAX_DISPLACEMENT_S
        }
        if not state.up_ids:
            return {}
        plan = _Plan(state)
        has_receiver = any(each not in state.slow_ids for each in state.up_ids)

        def must_leave(gateway_id: str) -> bool:
            is_starved = has_receiver and gateway_id in state.lagging_ids and gateway_id not in state.busy_ids
            return is_starved or gateway_id in state.down_ids

        lost_keys = [key for key, partition in state.partitions.items() if must_leave(partition.scheduler_id)]
        for key in sorted(lost_keys, key=state.loads.__getitem__, reverse=True):
            plan.add_move(key, plan.select_successor(key, self._list_candidates(state, key, now_s) or state.up_ids))
            self._origins.setdefault(key, (state.partitions[key].scheduler_id, now_s))
        self._move_relinquished_partitions(state, plan, now_s)
        if not plan.moves:
            self._return_partitions(state, plan)
            self._separate_sites(state, plan)
            self._balance_loads(state, plan, now_s)
            plan.moves = {key: to for key, to in plan.moves.items() if to in self._list_candidates(state, key, now_s)}
            self._moved_at_s |= dict.fromkeys(plan.moves, now_s)
        return plan.moves

    def _list_candidates(self, state: AssignmentInput, key: str, now_s: float) -> list[str]:
        """Return the gateways that are up, and have not recently failed the model of partition `key`."""
        manifest_id = state.partitions[key].manifest_id
        return [each for each in state.up_ids if self._exclusions.get((each, manifest_id), (now_s,))[0] <= now_s]

    def _move_relinquished_partitions(self, state: AssignmentInput, plan: _Plan, now_s: float) -> None:
        self._exclusions = {key: each for key, each in self._exclusions.items() if now_s < each[0] + MAX_EXCLUSION_S}
        keys = []
        for key, partition in state.partitions.items():
            record, pair = state.failures.get(partition.scheduler_id), (partition.scheduler_id, partition.manifest_id)
            if record and partition.manifest_id in record.relinquished_ids and key not in plan.moves:
                keys.append(key)
                ends_at_s, duration_s = self._exclusions.get(pair, (now_s, MIN_EXCLUSION_S / 2))
                if ends_at_s <= now_s:
                    duration_s = min(2 * duration_s, MAX_EXCLUSION_S)
                    self._exclusions[pair] = now_s + duration_s, duration_s
        for key in keys:
            if candidate_ids := self._list_candidates(state, key, now_s):
                serving_ids = [
                    each for each in candidate_ids if not state.failures.get(each, FailureRecord()).unservable_ids
                ]
                plan.add_move(key, plan.select_successor(key, serving_ids or candidate_ids))

    def _return_partitions(self, state: AssignmentInput, plan: _Plan) -> None:
        for key, (origin_id, _) in list(self._origins.items()):
            owner_id = state.partitions[key].scheduler_id
            if origin_id in state.stable_ids and {origin_id, owner_id} <= plan.loads.keys():
                del self._origins[key]
                if plan.loads[origin_id] + state.loads[key] < plan.loads[owner_id]:
                    plan.add_move(key, origin_id)

    def _separate_sites(self, state: AssignmentInput, plan: _Plan) -> None:
        for keys in plan.model_keys.values():
            if len(keys) < 2 or len(sites := plan.list_sites(keys)) > 1 or not self._moved_at_s.keys().isdisjoint(keys):
                continue
            if receiver_ids := [
                each for each in plan.loads if each in state.stable_ids and state.sites.get(each) not in sites
            ]:
                plan.add_move(max(keys, key=state.sizes.__getitem__), min(receiver_ids, key=plan.loads.__getitem__))

    def _balance_loads(self, state: AssignmentInput, plan: _Plan, now_s: float) -> None:
        loads, receiver_ids = plan.loads, [each for each in state.up_ids if each in state.stable_ids]
        movable_keys = collections.defaultdict[str, list[str]](list)  # By scheduler ID.
        for key, partition in state.partitions.items():
            if state.loads[key] and key not in self._moved_at_s and key not in plan.moves:
                movable_keys[partition.scheduler_id].append(key)
        mean_load, mean_size = statistics.fmean(loads.values()), statistics.fmean(plan.sizes.values())

        def is_outlier(gateway_id: str) -> bool:
            return abs(loads[gateway_id] - mean_load) > LOAD_TOLERANCE * mean_load

        previous_due_at_s, self._due_at_s = self._due_at_s, {}
        for each in filter(is_outlier, loads):
            due_at_s = previous_due_at_s.get(each, now_s + MIN_IMBALANCE_DURATION_S)
            self._due_at_s[each] = due_at_s if plan.sizes[each] and each not in state.lagging_ids else now_s
        donor_ids = [each for each in loads if loads[each] > mean_load and receiver_ids]
        for donor_id in sorted(donor_ids, key=loads.__getitem__, reverse=True):
            receiver_id = min(receiver_ids, key=loads.__getitem__)
            gap = loads[donor_id] - loads[receiver_id]
            is_uneven = any(
                is_outlier(each) and self._due_at_s.get(each, math.inf) <= now_s for each in (donor_id, receiver_id)
            )
            is_needed = donor_id in state.busy_ids or plan.sizes[receiver_id] < MIN_MEMBER_SHARE * mean_size
            keys = [key for key in movable_keys[donor_id] if state.loads[key] <= MAX_MOVED_SHARE_OF_GAP * gap]
            if (
                is_uneven
                and is_needed
                and (keys := [key for key in keys if not plan.would_gather_model(key, receiver_id)])
            ):
                plan.add_move(min(keys, key=lambda key: abs(state.loads[key] - gap / 2)), receiver_id)
