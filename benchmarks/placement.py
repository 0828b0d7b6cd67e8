"""Simulates placement under the `full` workload, whose popularity shifts, and reports what chains and gateways carry.

Example: python -m benchmarks.placement --members 6000 --gateways 200 --rate 2000

A block is admitted ADMISSION_DURATION_S after its assignment, and demand reaches the planner REPORT_DELAY_S late. A
request goes to a scheduler in proportion to its chains, or to another if those are full. It is refused if all are.
Members leave as in `benchmarks.machines`, and a stream stays on its first chain whatever moves. With `--kill-at-s`, a
tenth of the members is killed, and the report counts the streams whose scheduler has a replacement for them.
"""

import argparse
import collections
import itertools
import random
import time

import numpy as np
from msgspec.structs import replace

from shardex.coordinator.placement.model import BlockCost
from shardex.coordinator.placement.planner import PlacementInput, Planner
from shardex.coordinator.placement.schedulers import AssignmentInput, SchedulerAssigner, estimate_partition_loads
from shardex.coordinator.placement.takeover import DEMAND_TIME_CONSTANT_S
from shardex.registry.records import BlockId, Capacity, MemberRecord
from shardex.testing.workloads import generate_arrivals

MODEL_COUNT = 40
TINY_COST = BlockCost(memory_bytes=2 << 20, disk_bytes=1 << 20, work=700_000)
TOKEN_INTERVAL_S = 0.22
ROUND_INTERVAL_S = 2
REPORT_DELAY_S = 2
REPORT_DURATION_S = 4
ADMISSION_DURATION_S = 4
MAX_CHAIN_STREAM_COUNT = 200
CHURN_SHARE_PER_S = 0.01 / 60
ABSENCE_DURATION_S = 30
KILLED_SHARE = 0.1
START_S = -60
WARM_UP_S = 60


class PlacementSimulation:
    def __init__(self, member_count, gateway_count, seed):
        self.block_costs = {str(index): (TINY_COST,) * (4 + index % 5) for index in range(MODEL_COUNT)}
        self.records = {str(index): MemberRecord(Capacity(1 << 30, 1 << 40)) for index in range(member_count)}
        self.gateway_ids, self.partitions = [f"g{index}" for index in range(gateway_count)], {}
        self.generator = random.Random(seed)
        self.changes, self.round_durations_s = collections.Counter(), []
        self._planner, self._assigner = Planner(self.generator, START_S), SchedulerAssigner()
        self._slow_demand, self._absent_until_s = collections.Counter(), {}
        self._assignments = collections.defaultdict(list)  # By the time of their admission.

    def run_round(self, demand, now_s):
        for key, block in self._assignments.pop(now_s, ()):
            if key in self._absent_until_s:
                self._assignments[now_s + ROUND_INTERVAL_S].append((key, block))
            elif block in (record := self.records[key]).assigned_blocks and block not in record.admitted_blocks:
                self.records[key] = replace(record, admitted_blocks=(*record.admitted_blocks, block))
        for key in self.records:
            if self.generator.random() < CHURN_SHARE_PER_S * ROUND_INTERVAL_S:
                self._absent_until_s[key] = now_s + ABSENCE_DURATION_S
        self._absent_until_s = {key: until_s for key, until_s in self._absent_until_s.items() if until_s > now_s}
        present_ids, gateway_ids = [key for key in self.records if key not in self._absent_until_s], self.gateway_ids
        state = PlacementInput(
            self.records,
            present_ids,
            (),
            self.block_costs,
            demand,
            self.partitions,
            gateway_ids,
            len(gateway_ids),
            False,
        )
        started_at_s = time.process_time()
        planned = self._planner.plan_round(state, now_s)
        self.round_durations_s.append(time.process_time() - started_at_s)
        previous_records, previous_partitions = self.records, self.partitions
        self.records = self.records | planned.members
        self.partitions = {key: row for key, row in self.partitions.items() if key not in planned.empty_partition_ids}
        self.partitions |= planned.new_partitions
        self._move_partitions(demand, now_s)
        self.changes["member rows"] += len(planned.members)
        for key, record in self.records.items():
            previous = previous_records[key]
            new_blocks = set(record.assigned_blocks).difference(previous.assigned_blocks)
            self._assignments[now_s + ADMISSION_DURATION_S] += [(key, block) for block in sorted(new_blocks)]
            self.changes["block moves"] += record.block != previous.block
            self.changes["block loads"] += len(new_blocks)
            if partition := previous_partitions.get(previous.partition_id):
                scheduler_id = self.partitions[record.partition_id].scheduler_id
                self.changes["changes of scheduler"] += scheduler_id != partition.scheduler_id

    def _move_partitions(self, demand, now_s):
        for name in self.block_costs:
            self._slow_demand[name] += (
                (demand[name] - self._slow_demand[name]) * ROUND_INTERVAL_S / DEMAND_TIME_CONSTANT_S
            )
        sizes = collections.Counter(each.partition_id for each in self.records.values())
        loads, ids = estimate_partition_loads(self.partitions, sizes, self._slow_demand), self.gateway_ids
        moves = self._assigner.plan_moves(AssignmentInput(self.partitions, sizes, loads, ids, ids, ids, ()), now_s)
        self.partitions |= {key: replace(self.partitions[key], scheduler_id=each) for key, each in moves.items()}

    def map_loaders(self):
        """Return the online admitted members by scheduler and block."""
        loaders = collections.defaultdict(list)
        for key, record in self.records.items():
            for block in record.admitted_blocks if record.is_online else ():
                loaders[self.partitions[record.partition_id].scheduler_id, block].append(key)
        return loaders

    def list_chains(self):
        """Return the members of the chains that front ends count, by model and scheduler."""
        loaders, chains = self.map_loaders(), {name: {} for name in self.block_costs}
        assigned_keys = {(each.partition_id, each.block) for each in self.records.values()}
        for partition_id, row in self.partitions.items():
            columns = []
            for index in range(len(self.block_costs[row.manifest_id])):
                keys = loaders[row.scheduler_id, block := BlockId(row.manifest_id, index)]
                standby_ids = keys[:1] if (partition_id, block) in assigned_keys else []
                columns.append([key for key in keys if self.records[key].block == block] or standby_ids)
            if all(columns):
                chains[row.manifest_id][row.scheduler_id] = list(zip(*columns, strict=False))
        return chains

    def kill_members(self, streams, now_s):
        """Print what becomes of `streams`, which are tuples of a model, a scheduler and a chain."""
        killed_ids = self.generator.sample(sorted(self.records), round(KILLED_SHARE * len(self.records)))
        self._absent_until_s |= dict.fromkeys(killed_ids, now_s + ABSENCE_DURATION_S)
        loaders, counts = self.map_loaders(), collections.Counter()
        for (name, gateway_id, chain), count in collections.Counter(streams).items():
            if not set(chain).isdisjoint(killed_ids):
                columns = [loaders[gateway_id, BlockId(name, index)] for index in range(len(chain))]
                if all(set(keys).difference(self._absent_until_s) for keys in columns):
                    counts["have a route at their scheduler"] += count
                elif all(self.records[key].block == BlockId(name, index) for index, key in enumerate(chain)):
                    counts["have none"] += count
                else:
                    counts["have none, on a chain that has changed its model"] += count
        print(
            f"The kill ends {counts.total()} streams", *(f"{n} {text}" for text, n in sorted(counts.items())), sep="; "
        )


def simulate_placement(member_count, gateway_count, rate_per_s, duration_s, seed, kill_at_s):
    simulation, arrivals = PlacementSimulation(member_count, gateway_count, seed), collections.defaultdict(list)
    for arrival in generate_arrivals("full", rate_per_s, duration_s, MODEL_COUNT, 8192, seed):
        arrivals[int(arrival.arrival_s)].append(arrival)
    stream_counts, gateway_counts, endings = collections.Counter(), collections.Counter(), collections.defaultdict(list)
    gateway_loads, chain_loads, gateway_rates, refusal_count = [], [], [], 0
    for now_s in range(START_S, duration_s):
        if now_s == WARM_UP_S:
            simulation.changes, simulation.round_durations_s = collections.Counter(), []
            gateway_loads, chain_loads, gateway_rates, refusal_count = [], [], [], 0
        if now_s % ROUND_INTERVAL_S == 0:
            demand = collections.Counter()
            for age_s in range(REPORT_DELAY_S, REPORT_DELAY_S + REPORT_DURATION_S):
                for each in arrivals[now_s - age_s]:
                    demand[str(each.model_index)] += (each.prompt_tokens + each.output_tokens) / REPORT_DURATION_S
            simulation.run_round(demand, now_s)
            chains = simulation.list_chains()
            chain_counts = {name: {key: len(each) for key, each in chains[name].items()} for name in chains}
            if kill_at_s is not None and 0 <= now_s - kill_at_s < 2 * ABSENCE_DURATION_S and now_s % 6 == 0:
                chain_count = sum(sum(each.values()) for each in chain_counts.values())
                change_count = simulation.changes["changes of scheduler"]
                print(f"{now_s} s: {chain_count} chains; {change_count} changes of scheduler; {refusal_count} refused")
        if now_s == kill_at_s:
            simulation.kill_members(itertools.chain(*endings.values()), now_s)
        for name, gateway_id, _ in endings.pop(now_s, ()):
            stream_counts[name, gateway_id] -= 1
            gateway_counts[gateway_id] -= 1
        started_counts = collections.Counter()
        for arrival in arrivals[now_s]:
            name = str(arrival.model_index)
            counts = {
                key: count
                for key, count in chain_counts[name].items()
                if stream_counts[name, key] < count * MAX_CHAIN_STREAM_COUNT
            }
            if not counts:
                refusal_count += 1
                continue
            (gateway_id,) = simulation.generator.choices(list(counts), list(counts.values()))
            stream_counts[name, gateway_id] += 1
            gateway_counts[gateway_id] += 1
            started_counts[gateway_id] += 1
            stream = name, gateway_id, simulation.generator.choice(chains[name][gateway_id])
            endings[now_s + 1 + int(arrival.output_tokens * TOKEN_INTERVAL_S)].append(stream)
            gateway_loads.append(gateway_counts[gateway_id])
            chain_loads.append(stream_counts[name, gateway_id] / counts[gateway_id])
        gateway_rates += [count for count in started_counts.values() for _ in range(count)]
    print(
        *(f"{name}/s {count / (duration_s - WARM_UP_S):.1f}" for name, count in simulation.changes.items()),
        f"partitions {len(simulation.partitions)}",
        f"chains {sum(sum(each.values()) for each in chain_counts.values())}",
        f"round, p50/max {np.percentile(simulation.round_durations_s, (50, 100)).round(2)} s",
        f"refused {refusal_count / (refusal_count + len(chain_loads)):.2%}",
        sep="; ",
    )
    for name, values in (
        ("streams on its chain", chain_loads),
        ("streams at its scheduler", gateway_loads),
        ("requests at its scheduler in that second", gateway_rates),
    ):
        print(f"A request finds, p50/p90/p99: {np.percentile(values, (50, 90, 99)).round()} {name}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=750)
    parser.add_argument("--gateways", type=int, default=25)
    parser.add_argument("--rate", type=float, default=250)
    parser.add_argument("--duration-s", type=int, default=360)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kill-at-s", type=int)
    simulate_placement(*vars(parser.parse_args()).values())
