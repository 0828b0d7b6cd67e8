"""The planner, driven by a simulated clock and simulated members."""

import collections
import itertools
import random

import pytest
from msgspec.structs import replace

from shardex.coordinator.placement.holders import MAX_LOADING_SHARE
from shardex.coordinator.placement.model import BlockCost
from shardex.coordinator.placement.planner import PlacementInput, Planner
from shardex.coordinator.placement.presence import LOST_AFTER_S, STALLED_AFTER_S, find_capable_members
from shardex.coordinator.placement.screeners import LOADED_COUNT_PER_BLOCK
from shardex.coordinator.placement.standbys import LOADED_COUNT_WITH_STANDBYS
from shardex.node.messages import MemberFaults
from shardex.registry.records import BlockId, Capacity, MemberRecord

COST = BlockCost(memory_bytes=10, disk_bytes=10, work=1e6)


class Simulation:
    def __init__(self, block_counts, member_count, cell_count=1, uses_screens=False):
        self.block_costs = {f"model-{index}": (COST,) * count for index, count in enumerate(block_counts)}
        self.records, self.demand = {}, {}
        self.absent_ids, self.convicted_ids, self.failing_ids = set(), set(), set()
        self.suspended_ids, self.unobtainable_names = set(), set()
        self.refusing_ids = set()
        self.cells, self.uses_screens = list(range(cell_count)), uses_screens
        self.now_s = 0.0
        self.move_count = 0
        self.replace_leader()
        self.add_members(member_count)

    def replace_leader(self):
        self.planner = Planner(random.Random(0), self.now_s)

    def add_members(self, count, memory_bytes=1000, is_outbound_only=False):
        member_ids = [f"member-{len(self.records) + index}" for index in range(count)]
        self.records |= dict.fromkeys(member_ids, MemberRecord(Capacity(memory_bytes, 1 << 40, 1, is_outbound_only)))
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
                self.cells,
                self.uses_screens,
                self.suspended_ids,
                self.refusing_ids,
            )
            for member_id, record in self.planner.plan_round(state, self.now_s).items():
                previous = self.records[member_id]
                self.move_count += previous.block is not None and (previous.block, previous.cell) != (
                    record.block,
                    record.cell,
                )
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


def test_each_block_gets_a_holder_that_accepts_connections():
    simulation = Simulation([4], 0)
    simulation.add_members(4, is_outbound_only=True)
    inbound_ids = simulation.add_members(4)
    simulation.run_for(10)
    assert len({simulation.records[member_id].block for member_id in inbound_ids}) == 4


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


def test_suspended_holders_are_replaced_and_keep_their_cell():
    simulation = Simulation([4], 6).run_for(10)
    simulation.suspended_ids = {each for index in (2, 3) for each in simulation.list_holders("model-0", index)}
    assert simulation.run_for(20).get_min_holder_count() == 1
    assert [simulation.records[each].cell for each in simulation.suspended_ids] == [0, 0]
    simulation.cells = [1]
    simulation.run_for(LOST_AFTER_S)
    assert [simulation.records[each].cell for each in simulation.suspended_ids] == [1, 1]


@pytest.mark.parametrize(("failure_count", "expected_ids"), [(1, "bcd"), (2, "cd"), (3, "abcd"), (4, "abcd")])
def test_unreachable_gateway_counts_against_members_unless_most_cannot_reach_it(failure_count, expected_ids):
    records = dict.fromkeys("abcde", MemberRecord(Capacity(1, 1), cell=0)) | {"f": MemberRecord(Capacity(1, 1), cell=1)}
    faults = dict.fromkeys("abcd", MemberFaults()) | {"f": MemberFaults(is_local=True)}
    faults |= dict.fromkeys("abcd"[:failure_count], MemberFaults(False, frozenset({"gateway"})))
    assert find_capable_members(records, faults) == set(expected_ids)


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


@pytest.mark.parametrize(("member_count", "expected_chain_count"), [(32, 4), (96, 12)])
def test_cells_hold_whole_chains(member_count, expected_chain_count):
    simulation = Simulation([4] * 4, member_count, cell_count=3).run_for(200)
    counts = collections.Counter((record.cell, record.block) for record in simulation.records.values())
    chains = {(cell, block.manifest_id) for cell, block in counts}
    assert len(chains) == expected_chain_count
    assert {cell for cell, _ in chains} == {0, 1, 2}
    assert all(counts[cell, BlockId(name, index)] == 2 for cell, name in chains for index in range(4))


def test_duplicate_chains_dissolve_when_most_members_are_lost():
    simulation = Simulation([4] * 4, 96, cell_count=3).run_for(10)
    simulation.absent_ids = set(random.Random(0).sample(sorted(simulation.records), 64))
    simulation.run_for(400)
    slots = {(record.cell, record.block) for record in simulation.records.values() if record.is_online}
    for name in simulation.block_costs:
        assert any(all((cell, BlockId(name, index)) in slots for index in range(4)) for cell in simulation.cells)
    move_count = simulation.move_count
    assert simulation.run_for(400).move_count == move_count


def test_members_of_a_cell_without_gateways_move_to_another():
    simulation = Simulation([4], 16, cell_count=2).run_for(10)
    simulation.cells = [1]
    assert {record.cell for record in simulation.run_for(4).records.values()} == {1}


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
    assert all(block.manifest_id != records[member_id].block.manifest_id for member_id, (block,) in standbys.items())
    simulation.absent_ids = set(list(standbys)[:2])
    simulation.run_for(30).absent_ids = set()
    simulation.replace_leader()
    assert list_standbys(simulation.run_for(100)) == standbys


@pytest.mark.parametrize(("block_counts", "member_count"), [([4, 4], 23), ([4, 4], 40), ([4], 12)])
def test_no_standby_without_three_holders_or_with_five_or_with_one_model(block_counts, member_count):
    assert not list_standbys(Simulation(block_counts, member_count).run_for(20))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="colluders-gather-by-capacity: an offer can fit only the smallest block"
)
def test_few_colluders_cannot_become_a_third_of_the_screeners_of_a_block():
    simulation = Simulation([4] * 6, 0, uses_screens=True)
    simulation.block_costs["model-0"] = (COST, COST._replace(memory_bytes=9), COST, COST)
    simulation.add_members(152)
    colluder_ids = simulation.add_members(8, memory_bytes=9)
    records = simulation.run_for(60).records
    loader_ids = {each for each, record in records.items() if BlockId("model-0", 1) in record.assigned_blocks}
    assert 3 * len(loader_ids.intersection(colluder_ids)) <= len(loader_ids)
