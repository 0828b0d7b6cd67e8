"""Simulates placement under the `full` workload, whose popularity shifts, and counts the changes that it makes.

Example: python -m benchmarks.placement --members 750 --gateways 21 --rate 170

A block is admitted in the round after its assignment. A request goes to a partition in proportion to its chains, and
costs that partition's gateway for its stream's duration.
"""

import argparse
import collections
import random

import numpy as np
from msgspec.structs import replace

from shardex.coordinator.placement.model import BlockCost
from shardex.coordinator.placement.planner import PlacementInput, Planner
from shardex.coordinator.placement.schedulers import AssignmentInput, SchedulerAssigner, estimate_partition_loads
from shardex.coordinator.placement.takeover import DEMAND_TIME_CONSTANT_S
from shardex.registry.records import Capacity, MemberRecord
from shardex.testing.workloads import generate_arrivals

MODEL_COUNT = 40
TINY_COST = BlockCost(memory_bytes=2 << 20, disk_bytes=1 << 20, work=700_000)
TOKEN_INTERVAL_S = 0.22
REPORT_DURATION_S = 5
WARM_UP_S = 60


def count_chains(records, partitions, block_costs):
    counts = collections.Counter((each.partition_id, each.block) for each in records.values() if each.is_admitted)
    by_partition = collections.defaultdict(list)
    for (key, _), count in counts.items():
        by_partition[key].append(count)
    return {
        key: min(by_partition[key]) if len(by_partition[key]) == len(block_costs[row.manifest_id]) else 0
        for key, row in partitions.items()
    }


def simulate_placement(member_count, gateway_count, rate_per_s, duration_s, seed):
    block_costs = {str(index): (TINY_COST,) * (4 + index % 5) for index in range(MODEL_COUNT)}
    records = {str(index): MemberRecord(Capacity(1 << 30, 1 << 40)) for index in range(member_count)}
    gateway_ids, partitions, generator = [f"g{index}" for index in range(gateway_count)], {}, random.Random(seed)
    planner, assigner, slow_demand = Planner(generator, -30), SchedulerAssigner(), collections.Counter()
    arrivals = collections.defaultdict(list)
    for arrival in generate_arrivals("full", rate_per_s, duration_s, MODEL_COUNT, 8192, seed):
        arrivals[int(arrival.arrival_s)].append(arrival)
    changes, streams, gateway_ratios, chain_loads = collections.Counter(), [], [], []
    for now_s in range(-30, duration_s):
        records = {key: replace(each, admitted_blocks=each.assigned_blocks) for key, each in records.items()}
        demand = collections.Counter()
        for arrival in (each for age_s in range(1, REPORT_DURATION_S + 1) for each in arrivals[now_s - age_s]):
            demand[str(arrival.model_index)] += (arrival.prompt_tokens + arrival.output_tokens) / REPORT_DURATION_S
        state = PlacementInput(records, records, (), block_costs, demand, partitions, gateway_ids, gateway_count, False)
        planned, previous_partitions = planner.plan_round(state, now_s), partitions
        partitions = {key: row for key, row in partitions.items() if key not in planned.empty_partition_ids}
        partitions |= planned.new_partitions
        previous_records, records = records, records | planned.members
        for name in block_costs:
            slow_demand[name] += (demand[name] - slow_demand[name]) / DEMAND_TIME_CONSTANT_S
        sizes = collections.Counter(each.partition_id for each in records.values())
        loads = estimate_partition_loads(partitions, sizes, slow_demand)
        assignment = AssignmentInput(partitions, sizes, loads, gateway_ids, gateway_ids, gateway_ids, ())
        moves = assigner.plan_moves(assignment, now_s)
        partitions |= {key: replace(partitions[key], scheduler_id=each) for key, each in moves.items()}
        chain_counts = count_chains(records, partitions, block_costs)
        streams = [stream for stream in streams if stream[0] > now_s]
        gateway_counts, partition_counts = (collections.Counter(each[i] for each in streams) for i in (1, 2))
        for arrival in arrivals[now_s]:
            keys = [key for key, row in partitions.items() if row.manifest_id == str(arrival.model_index)]
            (key,) = generator.choices(keys, [chain_counts[each] + 1e-9 for each in keys])
            streams.append((now_s + arrival.output_tokens * TOKEN_INTERVAL_S, partitions[key].scheduler_id, key))
            if now_s >= WARM_UP_S:
                gateway_ratios.append(gateway_counts[partitions[key].scheduler_id] * gateway_count / len(streams))
                chain_loads.append(partition_counts[key] / (chain_counts[key] or 1))
        for key, record in records.items() if now_s >= WARM_UP_S else ():
            previous = previous_records[key]
            changes["block moves"] += record.block != previous.block
            changes["block loads"] += len(set(record.assigned_blocks) - set(previous.assigned_blocks))
            scheduler_id = previous_partitions[previous.partition_id].scheduler_id
            changes["changes of scheduler"] += partitions[record.partition_id].scheduler_id != scheduler_id
    print(
        *(f"{name}/s {count / (duration_s - WARM_UP_S):.1f}" for name, count in changes.items()),
        f"partitions {len(partitions)}",
        f"a request's gateway over the mean, p50/p90/p99 {np.percentile(gateway_ratios, (50, 90, 99)).round(2)}",
        f"streams per chain of its partition {np.percentile(chain_loads, (50, 90, 99)).round()}",
        sep="; ",
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=750)
    parser.add_argument("--gateways", type=int, default=21)
    parser.add_argument("--rate", type=float, default=170)
    parser.add_argument("--duration-s", type=int, default=360)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    simulate_placement(arguments.members, arguments.gateways, arguments.rate, arguments.duration_s, arguments.seed)
