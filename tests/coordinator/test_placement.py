"""The planner, driven by a simulated clock and simulated members."""

import collections
import itertools
import operator
import random
import statistics

import pytest
from msgspec.structs import replace

from shardex.coordinator.placement.holders import MAX_LOADING_SHARE
from shardex.coordinator.placement.model import BlockCost, estimate_block_costs
from shardex.coordinator.placement.planner import DRAIN_DURATION_S, PlacementInput, Planner
from shardex.coordinator.placement.presence import LOST_AFTER_S, OFFLINE_AFTER_S, STALLED_AFTER_S, assess_members
from shardex.coordinator.placement.schedulers import estimate_partition_loads, sum_scheduler_loads
from shardex.coordinator.placement.screeners import LOADED_COUNT_PER_BLOCK
from shardex.coordinator.placement.standbys import LOADED_COUNT_WITH_STANDBYS
from shardex.model.checkpoints.packing import pack_model
from shardex.model.standin import write_standin
from shardex.node.messages import MemberFaults
from shardex.registry.records import BlockId, Capacity, MemberRecord
from shardex.trust.identity import Identity

COST = BlockCost(memory_bytes=10, disk_bytes=10, work=1e6)
UNSPREAD_COST = COST._replace(work=1e9)  # Four such chains saturate no scheduler.


class Simulation:
    def __init__(self, block_counts, member_count, gateway_count=1, uses_screens=False):
        self.block_costs = {f"model-{index}": (COST,) * count for index, count in enumerate(block_counts)}
        self.records, self.demand = {}, {}
        self.absent_ids, self.convicted_ids, self.failing_ids = set(), set(), set()
        self.suspended_ids, self.unobtainable_names = set(), set()
        self.refusing_ids = set()
        self.gateway_ids, self.uses_screens = [f"gateway-{index}" for index in range(gateway_count)], uses_screens
        self.partitions, self.sites = {}, {}
        self.now_s = 0.0
        self.move_count = self.partition_change_count = 0
        self.replace_leader()
        self.add_members(member_count)

    def replace_leader(self):
        self.planner = Planner(random.Random(0), self.now_s)

    def add_members(self, count, memory_bytes=1000, **network):
        member_ids = [f"member-{len(self.records) + index}" for index in range(count)]
        self.records |= dict.fromkeys(member_ids, MemberRecord(Capacity(memory_bytes, 1 << 40, 1, **network)))
        return member_ids

    def run_for(self, duration_s, step_s=2.0):
        for _ in range(round(duration_s / step_s)):
            self.now_s += step_s
            present_ids = self.records.keys() - self.absent_ids
            for member_id in present_ids - self.failing_ids:
                record = self.records[member_id]
                blocks = tuple(
                    each for each in record.assigned_blocks if each.manifest_id not in self.unobtainable_names
                )
                self.records[member_id] = replace(record, admitted_blocks=blocks)
            state = PlacementInput(
                self.records,
                present_ids,
                self.convicted_ids,
                self.block_costs,
                self.demand,
                self.partitions,
                self.gateway_ids,
                len(self.gateway_ids),
                self.uses_screens,
                self.suspended_ids,
                self.refusing_ids,
                self.sites,
            )
            changes = self.planner.plan_round(state, self.now_s)
            self.partitions |= changes.new_partitions
            for partition_id in changes.empty_partition_ids:
                assert all(record.partition_id != partition_id for record in self.records.values())
                del self.partitions[partition_id]
            for member_id, record in changes.members.items():
                previous = self.records[member_id]
                self.move_count += previous.block not in (None, record.block)
                self.partition_change_count += previous.partition_id not in ("", record.partition_id)
                assert not record.block or self.partitions[record.partition_id].manifest_id == record.block.manifest_id
                self.records[member_id] = record
        return self

    def count_holders(self):
        working_ids = self.records.keys() - self.absent_ids - self.failing_ids - self.suspended_ids - self.refusing_ids
        return collections.Counter(self.records[member_id].block for member_id in working_ids)

    def get_min_holder_count(self):
        counts = self.count_holders()
        return min(
            counts[BlockId(name, index)] for name, costs in self.block_costs.items() for index in range(len(costs))
        )

    def count_chains(self, name):
        """Return the number of whole chains of working members in each partition of a model, in rising order."""
        records = [record for member_id, record in self.records.items() if member_id not in self.absent_ids]
        counts = collections.Counter((each.partition_id, each.block) for each in records if each.is_admitted)
        blocks = [BlockId(name, index) for index in range(len(self.block_costs[name]))]
        keys = [key for key, partition in self.partitions.items() if partition.manifest_id == name]
        return sorted(min(counts[key, block] for block in blocks) for key in keys)

    def get_scheduler_id(self, member_id):
        return self.partitions[self.records[member_id].partition_id].scheduler_id

    def list_holders(self, name, block_index):
        return [member_id for member_id, record in self.records.items() if record.block == BlockId(name, block_index)]


def test_every_block_gets_two_holders_without_a_move():
    simulation = Simulation([4, 5, 8], 0)
    for _ in range(34):
        simulation.add_members(1)
        simulation.run_for(2)
    assert (simulation.run_for(120).get_min_holder_count(), simulation.move_count) == (2, 0)


def test_scarce_members_complete_one_chain_first():
    counts = Simulation([4, 4], 4).run_for(10).count_holders()
    assert counts == {BlockId("model-0", index): 1 for index in range(4)}


@pytest.mark.parametrize("member_count", [5, 6, 7])
def test_holders_of_a_model_without_a_chain_complete_another(member_count):
    simulation = Simulation([4, 4], member_count).run_for(10)
    simulation.absent_ids = set(simulation.list_holders("model-0", 1))
    counts = simulation.run_for(OFFLINE_AFTER_S + 6).count_holders()
    assert all(counts[BlockId("model-0", index)] for index in range(4))
    assert simulation.run_for(600).move_count == 1


@pytest.mark.parametrize("seed", range(5))
def test_every_model_has_a_chain_and_placement_is_stable_after_most_members_are_lost(seed):
    simulation = Simulation([4] * 4, 96, gateway_count=3).run_for(10)
    simulation.absent_ids = set(random.Random(seed).sample(sorted(simulation.records), 64))
    simulation.run_for(400)
    assert all(any(simulation.count_chains(name)) for name in simulation.block_costs)
    counts = simulation.move_count, simulation.partition_change_count
    assert (simulation.run_for(400).move_count, simulation.partition_change_count) == counts


def test_models_keep_their_holders_while_absent_ones_may_return():
    simulation = Simulation([4, 4], 8).run_for(10)
    simulation.absent_ids = {*simulation.list_holders("model-0", 1), *simulation.list_holders("model-1", 2)}
    assert simulation.run_for(LOST_AFTER_S - 10).move_count == 0
    assert simulation.run_for(600).move_count == 1


def test_each_block_gets_a_holder_that_accepts_connections():
    simulation = Simulation([4], 0)
    simulation.add_members(4, is_outbound_only=True)
    inbound_ids = simulation.add_members(4)
    simulation.run_for(10)
    assert len({simulation.records[member_id].block for member_id in inbound_ids}) == 4


def test_members_that_arrive_one_by_one_spread_over_the_blocks_by_their_kind_of_router():
    """Without regard to the kinds, block 0 would get every listening member, and block 1 every one that needs those."""
    simulation, member_ids = Simulation([4], 0), []
    for kind in [(False, False), (True, True), (True, False), (True, False)] * 3:
        member_ids += simulation.add_members(1, is_outbound_only=kind[0], needs_listening_peer=kind[1])
        simulation.run_for(2)
    for offset in (0, 1):
        assert len({simulation.records[member_id].block for member_id in member_ids[offset::4]}) == 3
    assert (set(simulation.count_holders().values()), simulation.move_count) == ({3}, 0)


def test_member_gets_only_a_block_that_fits():
    simulation = Simulation([4], 0)
    simulation.block_costs["model-0"] = (COST._replace(memory_bytes=500),) * 3 + (COST,)
    (small_id,), (too_small_id,) = simulation.add_members(1, memory_bytes=20), simulation.add_members(1, memory_bytes=5)
    simulation.run_for(10)
    assert simulation.records[small_id].block == BlockId("model-0", 3)
    assert simulation.records[too_small_id].block is None


@pytest.mark.parametrize("sizes_bytes", sorted(set(itertools.permutations([20, 20, 1000, 1000]))))
def test_feasible_model_is_covered_in_any_order_of_joining(sizes_bytes):
    simulation = Simulation([4], 0)
    large_cost = COST._replace(memory_bytes=500)
    simulation.block_costs["model-0"] = (large_cost, COST, COST, large_cost)
    for memory_bytes in sizes_bytes:
        simulation.add_members(1, memory_bytes)
        simulation.run_for(10)
    assert simulation.run_for(20).get_min_holder_count() == 1
    assert simulation.move_count == simulation.run_for(300).move_count <= 4


def test_brief_absence_or_a_new_leader_moves_nobody():
    simulation = Simulation([4, 4], 20).run_for(120)
    simulation.absent_ids = {simulation.list_holders("model-1", index)[0] for index in range(4)}
    simulation.run_for(LOST_AFTER_S - 10)
    assert not any(simulation.records[member_id].is_online for member_id in simulation.absent_ids)
    simulation.absent_ids = set()
    simulation.replace_leader()
    assert simulation.run_for(300).move_count == 0
    assert all(record.is_online for record in simulation.records.values())


def test_absence_of_every_member_moves_nobody():
    simulation = Simulation([4, 4], 30).run_for(120)
    simulation.absent_ids = set(simulation.records)
    simulation.run_for(300)
    simulation.absent_ids = set()
    assert simulation.run_for(300).move_count == 0


def test_lost_member_that_offers_too_little_for_its_block_loses_it():
    simulation = Simulation([4], 4)
    simulation.run_for(10)
    simulation.absent_ids.add("member-0")
    simulation.run_for(2 * LOST_AFTER_S)
    simulation.records["member-0"] = replace(simulation.records["member-0"], capacity=Capacity(1000, 9))
    simulation.run_for(2)
    assert simulation.records["member-0"].block is None


def test_lost_member_is_replaced_and_keeps_its_block():
    simulation = Simulation([4], 9).run_for(10)
    lost_id = simulation.list_holders("model-0", 3)[0]
    simulation.absent_ids = {lost_id}
    assert simulation.run_for(LOST_AFTER_S + 4).get_min_holder_count() == 2
    assert simulation.records[lost_id].block == BlockId("model-0", 3)


@pytest.mark.parametrize("elapsed_s", [STALLED_AFTER_S + 20, 2 * STALLED_AFTER_S + 40])
def test_unobtainable_model_does_not_keep_the_spare_members_of_another(elapsed_s):
    simulation = Simulation([4, 4], 0)
    simulation.unobtainable_names = {"model-1"}
    simulation.add_members(16, memory_bytes=COST.memory_bytes)
    counts = simulation.run_for(elapsed_s).count_holders()
    assert [counts[BlockId("model-0", index)] for index in range(4)] == [2] * 4


def test_holder_that_fails_its_jobs_is_joined_by_another_and_keeps_its_block():
    simulation = Simulation([4], 7).run_for(10)
    (member_id,) = min((simulation.list_holders("model-0", index) for index in range(4)), key=len)
    simulation.refusing_ids, record = {member_id}, simulation.records[member_id]
    assert simulation.run_for(4).get_min_holder_count() == 1
    assert simulation.run_for(600).records[member_id] == record
    simulation.refusing_ids = set()
    assert simulation.run_for(600).move_count == 1


@pytest.mark.parametrize("departure_count", [0, 3])
def test_block_that_fails_on_every_member_takes_only_two_more(departure_count):
    simulation = Simulation([4, 4], 16).run_for(10)
    for _ in range(departure_count):
        simulation.absent_ids.update(simulation.list_holders("model-0", 0))
        simulation.run_for(LOST_AFTER_S + 10).add_members(2)
        simulation.run_for(60)
    for _ in range(20):
        simulation.refusing_ids.update(simulation.list_holders("model-0", 0))
        simulation.run_for(20)
    assert 2 < len(set(simulation.list_holders("model-0", 0)) - simulation.absent_ids) <= 4


@pytest.mark.parametrize("member_count", [12, 24])
def test_block_whose_many_holders_all_refuse_gets_another(member_count):
    simulation = Simulation([4], member_count).run_for(10)
    simulation.refusing_ids.update(simulation.list_holders("model-0", 0))
    assert len(simulation.refusing_ids) >= 3
    assert len(set(simulation.run_for(20).list_holders("model-0", 0)) - simulation.refusing_ids) >= 2


def test_suspended_holders_are_replaced_and_keep_a_scheduler():
    simulation = Simulation([4], 6).run_for(10)
    simulation.suspended_ids = {each for index in (2, 3) for each in simulation.list_holders("model-0", index)}
    assert simulation.run_for(20).get_min_holder_count() == 1
    assert set(map(simulation.get_scheduler_id, simulation.suspended_ids)) == {"gateway-0"}
    simulation.block_costs = {"model-1": (COST,) * 4}
    simulation.run_for(LOST_AFTER_S)
    assert [partition.manifest_id for partition in simulation.partitions.values()] == ["model-1"]
    assert set(map(simulation.get_scheduler_id, simulation.suspended_ids)) == {"gateway-0"}
    simulation.block_costs = {}
    assert set(map(simulation.run_for(10).get_scheduler_id, simulation.suspended_ids)) == {"gateway-0"}


@pytest.mark.parametrize(("failure_count", "expected_ids"), [(1, "bcd"), (2, "cd"), (3, "abcd"), (4, "abcd")])
def test_unreachable_gateway_counts_against_members_unless_most_cannot_reach_it(failure_count, expected_ids):
    scheduler_ids = dict.fromkeys("abcde", "gateway") | {"f": "other"}
    faults = dict.fromkeys("abcd", MemberFaults(False, "former")) | {"f": MemberFaults(is_local=True)}
    faults |= dict.fromkeys("abcd"[:failure_count], MemberFaults(False, "gateway"))
    assert assess_members(faults, scheduler_ids.get) == (set(expected_ids), {"gateway"} if failure_count > 2 else set())


def test_block_without_an_online_holder_is_covered_before_the_grace_period_ends():
    simulation = Simulation([4], 8).run_for(10)
    simulation.absent_ids = set(simulation.list_holders("model-0", 2))
    assert simulation.run_for(20).get_min_holder_count() == 1


def test_convicted_member_loses_its_block_and_is_replaced():
    simulation = Simulation([4], 9).run_for(10)
    convicted_id = simulation.list_holders("model-0", 3)[0]
    simulation.convicted_ids = {convicted_id}
    assert simulation.run_for(4).get_min_holder_count() == 2
    assert simulation.records[convicted_id].assigned_blocks == ()


def test_member_that_never_passes_admission_cannot_occupy_a_block():
    simulation = Simulation([4], 9)
    simulation.failing_ids = {"member-3"}
    assert simulation.run_for(STALLED_AFTER_S + 10).get_min_holder_count() == 2


def test_new_model_takes_second_holders_only_if_they_complete_it():
    simulation = Simulation([4], 8).run_for(10)
    simulation.block_costs["too-long"] = (COST,) * 5
    assert simulation.run_for(10).move_count == 0
    del simulation.block_costs["too-long"]
    simulation.block_costs["model-1"] = (COST,) * 4
    assert simulation.run_for(10).get_min_holder_count() == 1


def test_members_of_a_revoked_model_move_to_the_others():
    simulation = Simulation([4, 4], 16).run_for(10)
    del simulation.block_costs["model-0"]
    assert simulation.run_for(4).get_min_holder_count() == 4


def test_spare_members_follow_demand_and_then_stay():
    simulation = Simulation([4, 4, 4], 0)
    simulation.add_members(60, memory_bytes=COST.memory_bytes)
    simulation.run_for(10).demand = {"model-2": 50_000.0}
    simulation.run_for(400)
    assert min(len(simulation.list_holders("model-2", index)) for index in range(4)) >= 8
    assert simulation.get_min_holder_count() == 3
    move_count = simulation.move_count
    assert simulation.run_for(400).move_count == move_count


def test_large_idle_model_does_not_keep_spare_members_from_a_small_busy_one():
    simulation = Simulation([4, 4], 28)
    simulation.block_costs["model-0"] = (COST._replace(work=1e9),) * 4
    simulation.demand = {"model-1": 2000.0}
    assert [len(simulation.run_for(300).list_holders(name, 0)) for name in ("model-0", "model-1")] == [3, 4]


@pytest.mark.parametrize(("member_count", "expected_holder_count"), [(35, 2), (36, 3)])
def test_third_holder_comes_before_demand_once_every_block_can_have_one(member_count, expected_holder_count):
    simulation = Simulation([4, 4, 4], 0)
    simulation.demand = {"model-2": 50_000.0}
    simulation.add_members(35, memory_bytes=COST.memory_bytes)  # Too small to be standbys.
    simulation.run_for(100).add_members(member_count - 35, memory_bytes=COST.memory_bytes)
    move_count = simulation.run_for(300).move_count
    assert simulation.get_min_holder_count() == expected_holder_count
    assert simulation.run_for(300).move_count == move_count


@pytest.mark.parametrize("uses_screens", [False, True])
def test_surge_takes_third_holders_of_blocks_that_have_backups(uses_screens):
    simulation = Simulation([4] * 20, 240, uses_screens=uses_screens).run_for(70)
    for name in ("model-3", "model-7"):
        simulation.demand = {name: 100_000.0}
        for _ in range(40):
            records = simulation.run_for(2).records.values()
            admitted_counts = collections.Counter(block for record in records for block in record.admitted_blocks)
            assert len(admitted_counts) == 80
            assert min(admitted_counts.values()) >= 3
        assert min(len(simulation.list_holders(name, index)) for index in range(4)) >= 15
        assert simulation.get_min_holder_count() == 2


@pytest.mark.parametrize(("disk_bytes", "is_followed"), [(1 << 20, True), (4 << 30, False)])
def test_new_co_op_follows_its_first_demand_at_once_if_downloads_are_short(disk_bytes, is_followed):
    simulation = Simulation([4] * 3, 60)
    simulation.block_costs = dict.fromkeys(simulation.block_costs, (COST._replace(disk_bytes=disk_bytes),) * 4)
    simulation.run_for(4).demand = {"model-0": 50_000.0}
    assert bool(simulation.run_for(10).move_count) == is_followed


def test_moves_wait_for_earlier_downloads():
    simulation = Simulation([4] * 4, 100).run_for(70)
    simulation.failing_ids = set(simulation.records)
    simulation.demand = {"model-0": 100_000.0}
    assert simulation.run_for(100).move_count == MAX_LOADING_SHARE * 100


@pytest.mark.parametrize(("disk_bytes", "is_followed"), [(1 << 20, True), (4 << 30, False)])
def test_burst_is_followed_only_if_it_outlasts_a_download(disk_bytes, is_followed):
    simulation = Simulation([4] * 3, 60)
    simulation.block_costs = dict.fromkeys(simulation.block_costs, (COST._replace(disk_bytes=disk_bytes),) * 4)
    simulation.run_for(5000, step_s=10).demand = {"model-0": 50_000.0}
    assert bool(simulation.run_for(10).move_count) == is_followed


def test_noisy_demand_moves_nobody():
    simulation = Simulation([4, 4, 4], 60)
    simulation.demand = dict.fromkeys(simulation.block_costs, 10_000.0)
    simulation.run_for(10)
    generator = random.Random(0)
    for _ in range(200):
        simulation.demand = {name: generator.uniform(5000, 15000) for name in simulation.block_costs}
        simulation.run_for(4)
    assert simulation.move_count == 0


@pytest.mark.parametrize(
    ("holder_count", "expected_chain_counts"), [(1, [1]), (2, [2]), (5, [5]), (6, [3, 3]), (13, [4, 4, 5])]
)
def test_partitions_hold_about_four_whole_chains_on_different_gateways(holder_count, expected_chain_counts):
    simulation = Simulation([4], 4 * holder_count, gateway_count=3).run_for(20)
    assert simulation.count_chains("model-0") == expected_chain_counts
    assert len({partition.scheduler_id for partition in simulation.partitions.values()}) == len(expected_chain_counts)
    change_count = simulation.partition_change_count
    simulation.replace_leader()
    assert simulation.run_for(200).partition_change_count == change_count


def test_busy_model_gets_smaller_partitions_until_its_demand_has_fallen():
    simulation = Simulation([4], 32, gateway_count=8)
    simulation.block_costs["model-0"] = (UNSPREAD_COST,) * 4
    simulation.run_for(20)
    for demand, expected_chain_counts in ((1000, [4, 4]), (50_000, [2] * 4), (2000, [2] * 4), (0, [2, 3, 3])):
        simulation.demand = {"model-0": demand}
        assert simulation.run_for(200).count_chains("model-0") == expected_chain_counts
        assert len({each.scheduler_id for each in simulation.partitions.values()}) == len(expected_chain_counts)


def test_loading_members_split_no_partition():
    simulation = Simulation([4], 12, gateway_count=2).run_for(20)
    simulation.failing_ids = set(simulation.add_members(20))
    assert simulation.run_for(20).count_chains("model-0") == [3]


@pytest.mark.parametrize("seed", range(10))
def test_any_losses_that_leave_a_holder_of_each_block_leave_a_chain_without_a_download(seed):
    generator, simulation = random.Random(seed), Simulation([4], 32, gateway_count=4)
    simulation.demand = {"model-0": 50_000}
    assert simulation.run_for(20).count_chains("model-0") == [2] * 4
    simulation.absent_ids = {
        each for index in range(4) for each in generator.sample(simulation.list_holders("model-0", index), 7)
    }
    assert (simulation.run_for(OFFLINE_AFTER_S + 4).count_chains("model-0"), simulation.move_count) == ([1], 0)


def test_partition_that_loses_a_block_gets_a_holder_from_another():
    simulation = Simulation([4], 48, gateway_count=3).run_for(20)
    partition_id = min(simulation.partitions)
    holder_ids = simulation.list_holders("model-0", 2)
    simulation.absent_ids = {each for each in holder_ids if simulation.records[each].partition_id == partition_id}
    assert simulation.run_for(OFFLINE_AFTER_S + 2).count_chains("model-0") == [2, 3, 3]


def test_neither_id_nor_order_of_joining_selects_a_partition():
    simulation = Simulation([1], 64).run_for(20)
    partition_ids = [record.partition_id for record in simulation.records.values()]
    for distance in (1, len(simulation.partitions)):
        assert sum(map(operator.eq, partition_ids, partition_ids[distance:])) < 12


@pytest.mark.parametrize("cost", [COST, UNSPREAD_COST], ids=["spread", "unspread"])
def test_large_co_op_spreads_its_demand_over_all_gateways(cost):
    simulation = Simulation([4 + index % 5 for index in range(40)], 6000, gateway_count=70)
    simulation.block_costs = {name: (cost,) * len(costs) for name, costs in simulation.block_costs.items()}
    simulation.demand = {name: 640_000 / (index + 1) for index, name in enumerate(simulation.block_costs)}
    simulation.run_for(8)
    sizes = collections.Counter(record.partition_id for record in simulation.records.values())
    loads = estimate_partition_loads(simulation.partitions, sizes, simulation.demand)
    totals = sum_scheduler_loads(simulation.partitions, loads, simulation.gateway_ids).values()
    assert max(totals) < 1.4 * statistics.mean(totals)
    for counts in map(simulation.count_chains, simulation.block_costs):
        if cost is COST and counts[0] == 1:  # Only to reach a quarter of the gateways.
            assert len(counts) == min(sum(counts), 70 // 4) and counts[-1] <= 2
        else:
            assert set(counts) <= {2, 3, 4, 5}


def test_many_new_members_wait_until_all_models_are_published():
    simulation = Simulation([4] * 6, 1200)
    block_costs = list(simulation.block_costs.items())
    for count in range(7):
        simulation.block_costs = dict(block_costs[:count])
        simulation.run_for(4)
    assert (simulation.run_for(20).get_min_holder_count(), simulation.move_count) == (50, 0)


def test_partitions_of_a_model_are_at_two_sites():
    simulation = Simulation([4], 32, gateway_count=5)
    simulation.sites = dict(zip(simulation.gateway_ids, "aaaab", strict=True))
    assert {simulation.sites[each] for each in list_scheduler_ids(simulation.run_for(20), "model-0")} == {"a", "b"}


def create_spread_simulation():
    simulation = Simulation([4 + index % 5 for index in range(10)], 300, gateway_count=20)
    simulation.demand = dict.fromkeys(simulation.block_costs, 20_000.0)
    return simulation.run_for(80)


def list_scheduler_ids(simulation, name):
    return {each.scheduler_id for each in simulation.partitions.values() if each.manifest_id == name}


@pytest.mark.parametrize(("work", "expected_chain_counts"), [(COST.work, [1] * 4), (1e9, [4])])
def test_model_is_spread_over_gateways_only_if_its_chains_could_saturate_one(work, expected_chain_counts):
    simulation = Simulation([4], 16, gateway_count=16)
    simulation.block_costs["model-0"] = (COST._replace(work=work),) * 4
    assert simulation.run_for(20).count_chains("model-0") == expected_chain_counts
    assert len(list_scheduler_ids(simulation, "model-0")) == len(expected_chain_counts)


def test_surging_model_gains_chains_and_gateways_while_members_keep_their_schedulers():
    simulation = create_spread_simulation()
    scheduler_ids = {each: simulation.get_scheduler_id(each) for each in simulation.records}
    assert simulation.count_chains("model-2") == [1] * 5
    simulation.demand["model-2"] = 100_000.0
    simulation.run_for(20)
    assert sum(simulation.count_chains("model-2")) >= 10
    assert len(list_scheduler_ids(simulation, "model-2")) >= 10
    assert min(sum(simulation.count_chains(name)) for name in simulation.block_costs) >= 3
    new_ids = [each for index in range(6) for each in simulation.list_holders("model-2", index)]
    assert all(simulation.get_scheduler_id(each) == scheduler_ids[each] for each in new_ids)
    move_count = simulation.run_for(200).move_count
    assert simulation.run_for(200).move_count == move_count


def test_idle_spread_model_keeps_chains_for_its_own_surge():
    simulation = Simulation([4] * 10, 400, gateway_count=20).run_for(80)
    simulation.demand = {f"model-{index}": 100_000 / (index + 1) for index in range(9)}
    assert sum(simulation.run_for(400).count_chains("model-9")) >= 4


def test_absence_of_one_member_of_a_spread_model_changes_no_scheduler():
    simulation = create_spread_simulation()
    change_count, simulation.absent_ids = simulation.partition_change_count, {simulation.list_holders("model-0", 2)[0]}
    assert simulation.run_for(30).count_chains("model-0") == [0, 1, 1, 1, 1]
    simulation.absent_ids = set()
    assert simulation.run_for(30).count_chains("model-0") == [1] * 5
    assert simulation.partition_change_count == change_count


def count_local_loaders(simulation):
    """Return the number of present members that load each block, by scheduler ID and block."""
    return collections.Counter(
        (simulation.get_scheduler_id(member_id), block)
        for member_id, record in simulation.records.items()
        for block in record.assigned_blocks
        if member_id not in simulation.absent_ids
    )


def test_chains_stay_as_they_are_while_standbys_serve_for_their_absent_holders():
    simulation = Simulation([4] * 10, 1000, gateway_count=100).run_for(80)
    loader_counts, records = count_local_loaders(simulation), dict(simulation.records)
    replaceable_ids = {
        simulation.get_scheduler_id(member_id): member_id
        for member_id, record in random.Random(0).sample(sorted(records.items()), len(records))
        if loader_counts[simulation.get_scheduler_id(member_id), record.block] > 1
    }
    simulation.absent_ids = set(replaceable_ids.values())
    assert len(simulation.absent_ids) > 90
    simulation.run_for(LOST_AFTER_S - 10).absent_ids = set()
    assert simulation.run_for(10).records == records


def test_demand_moves_no_member_that_has_just_disconnected():
    simulation = create_spread_simulation()
    simulation.absent_ids = set(random.Random(0).sample(sorted(simulation.records), 30))
    records, simulation.demand["model-2"] = dict(simulation.records), 100_000.0
    assert simulation.run_for(OFFLINE_AFTER_S - 2).move_count
    assert all(simulation.records[each].block == records[each].block for each in simulation.absent_ids)


def test_chain_that_changes_its_model_keeps_its_former_blocks_for_running_streams():
    simulation = create_spread_simulation()
    records, simulation.demand["model-2"] = dict(simulation.records), 100_000.0
    simulation.run_for(DRAIN_DURATION_S - 4)
    moved_ids = [each for each, record in simulation.records.items() if record.block != records[each].block]

    def get_kept_share():
        return statistics.fmean(records[each].block in simulation.records[each].admitted_blocks for each in moved_ids)

    assert get_kept_share() > 0.75
    simulation.run_for(DRAIN_DURATION_S)
    assert get_kept_share() < 0.25


@pytest.mark.parametrize("seed", range(5))
def test_spread_model_keeps_a_chain_for_each_holder_of_its_scarcest_block(seed):
    generator, simulation = random.Random(seed), Simulation([4], 24, gateway_count=24).run_for(20)
    simulation.absent_ids = {
        each for index in range(4) for each in generator.sample(simulation.list_holders("model-0", index), 4)
    }
    assert (sum(simulation.run_for(OFFLINE_AFTER_S + 4).count_chains("model-0")), simulation.move_count) == (2, 0)


def test_standbys_that_do_not_suffice_are_shared_among_the_blocks():
    simulation = create_spread_simulation()
    loaded_counts = count_local_loaders(simulation)
    assert statistics.fmean(count >= 2 for count in loaded_counts.values()) > 0.75


def test_nearly_every_holder_of_a_spread_model_has_two_standbys():
    simulation = Simulation([4 + index % 5 for index in range(20)], 1200, gateway_count=40).run_for(20)
    assert statistics.fmean(count >= 3 for count in count_local_loaders(simulation).values()) > 0.99


def test_last_block_costs_its_output_head(tmp_path):
    write_standin(tmp_path, "tiny", 0)
    works = [cost.work for cost in estimate_block_costs(pack_model(tmp_path, "model", Identity.generate()).manifest)]
    assert works[0] == works[1] == works[2] == works[3] - 1024 * 128 / 2


@pytest.mark.parametrize("uses_screens", [False, True])
def test_every_scheduler_has_its_own_backups_for_its_blocks(uses_screens):
    simulation = Simulation([4] * 12, 144, gateway_count=3, uses_screens=uses_screens).run_for(20)
    loaded_counts = count_local_loaders(simulation)
    for partition in simulation.partitions.values():
        for index in range(4):
            assert loaded_counts[partition.scheduler_id, BlockId(partition.manifest_id, index)] >= 5


def test_takeover_makes_no_standby_download_another_large_block():
    simulation = Simulation([4] * 8, 96, gateway_count=2)
    simulation.block_costs = dict.fromkeys(simulation.block_costs, (COST._replace(disk_bytes=4 << 30),) * 4)
    standbys = list_standbys(simulation.run_for(20))
    for key, partition in simulation.partitions.items():
        if partition.scheduler_id == "gateway-0":
            simulation.partitions[key] = replace(partition, scheduler_id=f"successor-{int(key, 16) % 2}")
    assert standbys.items() <= list_standbys(simulation.run_for(300)).items()


def test_screeners_are_assigned_within_capacity_and_replaced():
    simulation = Simulation([4, 4], 40, uses_screens=True)
    small_ids = simulation.add_members(4, memory_bytes=COST.memory_bytes)
    simulation.run_for(10).convicted_ids = {"member-0", "member-1"}
    records = simulation.run_for(10).records
    loaded_counts = collections.Counter(block for record in records.values() for block in record.assigned_blocks)
    assert min(loaded_counts.values()) >= LOADED_COUNT_PER_BLOCK
    assert all(len(set(record.assigned_blocks)) == len(record.assigned_blocks) for record in records.values())
    assert not any(records[member_id].screen_blocks for member_id in small_ids)
    simulation.uses_screens = False
    assert not any(record.screen_blocks for record in simulation.run_for(4).records.values())


def list_standbys(simulation):
    return {member_id: record.screen_blocks for member_id, record in simulation.records.items() if record.screen_blocks}


@pytest.mark.parametrize("had_screeners", [False, True])
def test_standbys_complete_every_block_within_capacity_and_stay(had_screeners):
    simulation = Simulation([4] * 4, 46, uses_screens=had_screeners)
    small_ids = simulation.add_members(2, memory_bytes=COST.memory_bytes)
    simulation.run_for(10).uses_screens = False
    records, standbys = simulation.run_for(10).records, list_standbys(simulation)
    loaded_counts = collections.Counter(block for record in records.values() for block in record.assigned_blocks)
    assert set(loaded_counts.values()) == {LOADED_COUNT_WITH_STANDBYS}
    assert standbys.keys().isdisjoint(small_ids)
    for record in records.values():
        assert len({block.manifest_id for block in record.assigned_blocks}) == len(record.assigned_blocks)
    assert had_screeners or set(map(len, standbys.values())) == {1}
    simulation.absent_ids = set(list(standbys)[:2])
    simulation.run_for(30).absent_ids = set()
    simulation.replace_leader()
    assert list_standbys(simulation.run_for(100)) == standbys


@pytest.mark.parametrize(("block_counts", "member_count"), [([4, 4], 23), ([4, 4], 40), ([4], 12)])
def test_no_standby_without_three_holders_or_with_five_or_with_one_model(block_counts, member_count):
    assert not list_standbys(Simulation(block_counts, member_count).run_for(20))


@pytest.mark.parametrize("later_memory_bytes", [9, 1000])
def test_few_colluders_cannot_become_a_third_of_the_screeners_of_a_block(later_memory_bytes):
    simulation = Simulation([4] * 6, 0, uses_screens=True)
    simulation.block_costs["model-0"] = (COST, COST._replace(memory_bytes=9), COST, COST)
    simulation.add_members(152)
    colluder_ids = simulation.add_members(8, memory_bytes=9)
    records = simulation.run_for(60).records
    for each in colluder_ids:
        records[each] = replace(records[each], capacity=Capacity(later_memory_bytes, 1 << 40))
    simulation.replace_leader()
    simulation.run_for(60)
    loader_ids = {each for each, record in records.items() if BlockId("model-0", 1) in record.assigned_blocks}
    screener_ids = {each for each in loader_ids if records[each].may_screen}
    assert loader_ids.issuperset(colluder_ids) and len(screener_ids) >= LOADED_COUNT_PER_BLOCK
    assert 3 * len(screener_ids.intersection(colluder_ids)) <= len(screener_ids)


def test_small_members_screen_again_once_most_blocks_fit_them():
    simulation = Simulation([4, 4, 4], 0, uses_screens=True)
    simulation.block_costs["model-0"] = (COST._replace(memory_bytes=9),) * 4
    simulation.add_members(8, memory_bytes=9)
    assert not any(record.may_screen for record in simulation.run_for(10).records.values())
    del simulation.block_costs["model-1"]
    assert all(record.may_screen for record in simulation.run_for(10).records.values())


@pytest.mark.parametrize(
    ("tokens_per_s", "disk_bytes", "expected"), [(200_000, 10, True), (50_000, 10, False), (200_000, 4 << 30, False)]
)
def test_round_starts_early_only_for_a_surge_that_it_could_follow(tokens_per_s, disk_bytes, expected):
    simulation = create_spread_simulation()
    simulation.block_costs["model-2"] = (COST._replace(disk_bytes=disk_bytes),) * 6
    simulation.run_for(2).demand["model-2"] = tokens_per_s
    assert simulation.planner.has_surge(simulation.demand, simulation.now_s + 1) == expected
    assert not simulation.run_for(1, step_s=1).planner.has_surge(simulation.demand, simulation.now_s + 1)
