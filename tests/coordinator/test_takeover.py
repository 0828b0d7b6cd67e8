"""Gateways' liveness and the moves of partitions, tick by tick."""

import collections
import random

import pytest

from shardex.coordinator.placement.liveness import TICK_INTERVAL_S, LivenessTracker
from shardex.coordinator.placement.schedulers import AssignmentInput, SchedulerAssigner
from shardex.node.messages import SchedulerState
from shardex.registry.records import FailureRecord, PartitionRecord


class Simulation:
    def __init__(self, gateway_count=3, loads=(1.0,) * 6):
        self.tracker, self.assigner = LivenessTracker(), SchedulerAssigner()
        self.heartbeats = {f"gateway-{index}": SchedulerState.READY for index in range(gateway_count)}  # None: silent.
        self.loads = {f"partition-{index}": load for index, load in enumerate(loads)}
        self.owners = {key: f"gateway-{index % gateway_count}" for index, key in enumerate(self.loads)}
        self.cut_off_ids, self.has_store, self.move_count = set(), True, 0
        self.busy_ids, self.lagging_ids, self.sites = set(), set(), {}
        self.replicaless_ids, self.failing_ids = set(), set()
        self.run_for(5)

    def run_for(self, duration_s):
        for _ in range(round(duration_s / TICK_INTERVAL_S)):
            for gateway_id, state in self.heartbeats.items():
                if state:
                    lag_s = 0.2 * (gateway_id in self.lagging_ids)
                    self.tracker.record_heartbeat(gateway_id, state, lag_s, gateway_id not in self.replicaless_ids)
            if not self.has_store:
                self.tracker.restart_timeouts()
            self.states = states = self.tracker.advance_tick(
                self.heartbeats, self.cut_off_ids & {*self.owners.values()}, self.sites
            )
            partitions = {key: PartitionRecord("model", owner_id) for key, owner_id in self.owners.items()}
            sizes, gateways = dict.fromkeys(partitions, 12), (states.up_ids, states.stable_ids, self.busy_ids)
            state = AssignmentInput(
                partitions,
                sizes,
                self.loads,
                *gateways,
                states.outage_causes,
                states.slow_ids,
                states.lagging_ids,
                self.sites,
                dict.fromkeys(self.failing_ids & {*self.owners.values()}, FailureRecord({"model"}, {"model"})),
            )
            moves = self.assigner.plan_moves(state, self.tracker.now_s)
            if self.has_store:
                self.owners |= moves
                self.move_count += len(moves)
        return self

    def count_partitions(self):
        counts = collections.Counter(self.owners.values())
        return [counts[each] for each in self.heartbeats]

    def kill_gateway(self, gateway_id):
        self.heartbeats[gateway_id] = None
        self.tracker.record_close(gateway_id)


@pytest.mark.parametrize(
    ("fault", "kept_s", "moved_s", "cause"),
    [
        ("stop", 0, 0.25, "stopped"),
        ("kill", 0.25, 1, "silent"),
        ("pause", 4.5, 5.5, "silent"),
        ("no store", 4.5, 5.5, "unready"),
        ("no members", 5.5, 6.5, "unreachable"),
        ("no replica", 5.5, 6.5, "no_replica"),
    ],
)
def test_partitions_leave_a_failed_gateway_and_return_to_it(fault, kept_s, moved_s, cause):
    simulation = Simulation()
    owners = dict(simulation.owners)
    if fault == "kill":
        simulation.kill_gateway("gateway-0")
    elif fault == "no replica":
        simulation.replicaless_ids = {"gateway-0"}
    elif fault == "no members":
        simulation.cut_off_ids = {"gateway-0"}
    else:
        simulation.heartbeats["gateway-0"] = {"stop": SchedulerState.STOPPING, "no store": SchedulerState.UNREADY}.get(
            fault
        )
    assert simulation.run_for(kept_s).owners == owners
    assert simulation.run_for(moved_s - kept_s).count_partitions() == [0, 3, 3]
    assert simulation.states.outage_causes == {"gateway-0": cause}
    simulation.heartbeats["gateway-0"], simulation.cut_off_ids = SchedulerState.READY, set()
    simulation.replicaless_ids = set()
    assert simulation.run_for(40).owners == owners
    assert (simulation.move_count, simulation.states.outage_causes) == (4, {})


def test_outage_of_all_replicas_moves_nothing():
    simulation = Simulation()
    for gateway_id in simulation.heartbeats:
        simulation.run_for(2).replicaless_ids.add(gateway_id)
    simulation.run_for(60)
    for gateway_id in simulation.heartbeats:
        simulation.run_for(2).replicaless_ids.remove(gateway_id)
    assert simulation.run_for(60).move_count == 0


def test_gateway_that_fails_a_model_loses_its_partitions_and_is_tried_ever_more_rarely():
    simulation = Simulation()
    simulation.failing_ids = {"gateway-0"}
    assert simulation.run_for(0.25).count_partitions() == [0, 3, 3]
    assert simulation.run_for(55).move_count == 2
    assert simulation.run_for(3600).move_count < 25
    simulation.failing_ids = set()
    assert simulation.run_for(3700).count_partitions() == [2, 2, 2]


def test_failure_that_follows_a_partition_causes_few_moves():
    simulation = Simulation(loads=[1.0])
    simulation.failing_ids = set(simulation.heartbeats)
    assert 2 <= simulation.run_for(3600).move_count < 25


def test_repeated_stalls_of_a_busy_gateway_move_nothing():
    simulation = Simulation()
    for _ in range(50):
        simulation.heartbeats["gateway-0"] = None
        simulation.run_for(4).heartbeats["gateway-0"] = SchedulerState.READY
        simulation.run_for(0.25)
    assert simulation.move_count == 0


@pytest.mark.parametrize("state", [None, SchedulerState.UNREADY])
def test_gateways_that_recover_from_a_store_outage_at_different_times_keep_their_partitions(state):
    simulation = Simulation()
    simulation.heartbeats = dict.fromkeys(simulation.heartbeats, state)
    simulation.run_for(4.5).has_store = False  # The coordinator notices it only then.
    simulation.run_for(90).has_store = True
    for gateway_id in simulation.heartbeats:
        simulation.run_for(1).heartbeats[gateway_id] = SchedulerState.READY
    assert simulation.run_for(60).move_count == 0


def test_gateways_that_all_redial_keep_their_partitions():
    simulation = Simulation()
    for gateway_id in simulation.heartbeats:
        simulation.kill_gateway(gateway_id)
    for gateway_id in simulation.heartbeats:
        simulation.run_for(1).heartbeats[gateway_id] = SchedulerState.READY
    assert simulation.run_for(60).move_count == 0


def test_gateway_that_keeps_failing_soon_gets_no_partition():
    simulation = Simulation()
    for cycle_index in range(40):
        simulation.kill_gateway("gateway-0")
        simulation.run_for(5).heartbeats["gateway-0"] = SchedulerState.READY
        assert simulation.run_for(10).count_partitions()[0] == 0 or cycle_index < 3


def test_gateway_that_no_member_reaches_is_tried_ever_more_rarely():
    simulation = Simulation()
    simulation.cut_off_ids = {"gateway-0"}
    assert simulation.run_for(1800).move_count <= 4 * 7


def test_only_gateway_keeps_its_partitions_while_it_is_down():
    simulation = Simulation(1)
    simulation.kill_gateway("gateway-0")
    assert simulation.run_for(60).count_partitions() == [6]


def test_new_gateway_gets_its_share():
    simulation = Simulation(3, (1.0,) * 12)
    simulation.heartbeats["gateway-3"] = SchedulerState.READY
    assert (simulation.run_for(10).count_partitions(), simulation.move_count) == ([3] * 4, 3)


@pytest.mark.parametrize("seed", range(5))
def test_uneven_loads_are_spread_once_gateways_are_busy_and_noise_then_moves_little(seed):
    generator, loads = random.Random(seed), [min(1 / rank, 0.125) for rank in range(1, 65)]
    generator.shuffle(loads)
    simulation = Simulation(8, loads).run_for(200)
    assert simulation.move_count == 0
    simulation.busy_ids = set(simulation.heartbeats)
    simulation.run_for(200)
    totals = collections.Counter()
    for key, owner_id in simulation.owners.items():
        totals[owner_id] += simulation.loads[key]
    assert max(totals.values()) <= 1.25 * sum(loads) / 8
    move_count = simulation.move_count
    for _ in range(60):
        simulation.loads = {
            key: load * generator.uniform(0.9, 1.1) for key, load in zip(simulation.loads, loads, strict=True)
        }
        simulation.run_for(10)
    assert simulation.move_count <= move_count + 3


def test_imbalance_that_does_not_last_moves_no_partition():
    simulation = Simulation(4, (1.0,) * 12)
    simulation.busy_ids, even_loads = set(simulation.heartbeats), dict(simulation.loads)
    for key in even_loads:
        simulation.loads = even_loads | {key: 4.0}
        simulation.run_for(30).loads = even_loads
        simulation.run_for(5)
    assert simulation.move_count == 0
    simulation.loads = even_loads | {key: 4.0}
    assert simulation.run_for(90).move_count > 0


def test_partitions_of_a_lost_gateway_go_to_another_site():
    simulation = Simulation(4, (1.0,) * 8)
    simulation.sites = dict(zip(simulation.heartbeats, "aaab", strict=True))
    simulation.kill_gateway("gateway-0")
    assert simulation.run_for(1).count_partitions() == [0, 2, 2, 4]


@pytest.mark.parametrize(("silent_count", "is_moved"), [(1, False), (2, True), (4, False)])
def test_silent_site_loses_its_partitions_early_unless_most_gateways_are_silent(silent_count, is_moved):
    simulation = Simulation(6)
    simulation.sites = dict(zip(simulation.heartbeats, "aabbcc", strict=True))
    simulation.heartbeats |= dict.fromkeys(list(simulation.heartbeats)[:silent_count])
    assert simulation.run_for(2).move_count == 0
    assert simulation.run_for(1).move_count == 2 * is_moved


def test_model_at_one_site_gets_a_partition_at_another_and_keeps_it():
    simulation = Simulation(3, (1.0, 1.0))
    simulation.sites = dict(zip(simulation.heartbeats, "aab", strict=True))
    assert simulation.run_for(1).count_partitions()[2] == 1
    simulation.busy_ids = set(simulation.heartbeats)
    assert simulation.run_for(300).move_count == 1


def test_gateway_with_part_of_a_core_loses_its_partitions_and_is_tried_ever_more_rarely():
    simulation = Simulation()
    simulation.lagging_ids = {"gateway-0"}
    assert simulation.run_for(1.5).move_count == 0
    assert simulation.run_for(1).count_partitions() == [0, 3, 3]
    for _ in range(1800):  # It lags only while it schedules.
        simulation.lagging_ids = {"gateway-0"} & set(simulation.owners.values())
        simulation.run_for(1)
    assert 2 < simulation.move_count <= 4 * 7
    simulation.lagging_ids = set()
    assert simulation.run_for(2000).count_partitions() == [2, 2, 2]


def test_saturated_gateway_gives_up_its_excess_at_once():
    simulation = Simulation(4, (1.0,) * 12)
    simulation.loads["partition-0"] = 3.0
    simulation.busy_ids = simulation.lagging_ids = {"gateway-0"}
    assert sorted(simulation.run_for(3).count_partitions()) == [2, 3, 3, 4]


def test_lag_of_most_gateways_moves_nothing():
    simulation = Simulation()
    simulation.lagging_ids = {"gateway-0", "gateway-1"}
    assert simulation.run_for(60).move_count == 0


def test_overload_does_not_pass_from_gateway_to_gateway():
    simulation = Simulation(4, (1.0,) * 8)
    for gateway_id in simulation.heartbeats:
        simulation.lagging_ids = {gateway_id}
        simulation.run_for(5)
    assert simulation.move_count == 2


def test_gateway_that_lags_during_a_general_overload_keeps_its_partitions():
    generator, simulation = random.Random(0), Simulation(20, (1.0,) * 40)
    for _ in range(20):
        simulation.lagging_ids = {"gateway-0", *generator.sample(list(simulation.heartbeats), 3)}
        simulation.run_for(1).lagging_ids = {"gateway-0"}
        simulation.run_for(5)
    assert simulation.move_count == 0
