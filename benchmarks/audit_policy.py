"""The audit policy in the seeded simulator: python -m benchmarks.audit_policy {years,cheaters,load} --help

The command fails if a simulated co-op breaks a promise.
"""

import argparse
import collections
import dataclasses
import functools
import math
import os
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor

from shardex.audit.rates import CONVICTION_PROBABILITY, JOB_HORIZON, MAX_COLLUDING_SHARE, derive_rates
from shardex.testing.audit_simulation.scenario import STRATEGIES, Scenario
from shardex.testing.audit_simulation.simulation import YEAR_S, compute_mean_token_count, simulate_cooperative
from shardex.testing.workloads import WORKLOADS

MODES = {"replica": {}, "screen": {"rates": derive_rates(0.005), "colluding_share": MAX_COLLUDING_SHARE}}
FULL = Scenario(holder_count=3, gateway_count=12, burst_request_count=2400)
SHORT = dataclasses.replace(FULL, workload_name="short", requests_per_s=100)
LOADS = {
    "full, the first 30 jobs of each member": dataclasses.replace(FULL, requests_per_s=0.5, burst_request_count=90),
    "full, 4/s": FULL,
    "full, 4/s, slow members": dataclasses.replace(FULL, slow_share=0.25),
    "short, 100/s": SHORT,
    "short, 100/s, verdicts take 0.5 s": dataclasses.replace(SHORT, replica_tokens_per_s=60),
    "short, 300/s, one chain": dataclasses.replace(SHORT, holder_count=1, gateway_count=1, requests_per_s=300),
}


def run_scenario(scenario, run_count):
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return list(pool.map(functools.partial(simulate_cooperative, scenario), range(run_count)))


def sum_counts(results, field="counts"):
    return sum((getattr(result, field) for result in results), collections.Counter())


def run_years(arguments):
    """No cheater. Each member has one fault a day, and each fault strikes during a burst of requests."""
    scenario = Scenario(slow_share=0.25, has_faults=True, burst_request_count=24, row_size_bytes=2048)
    member_count = scenario.block_count * scenario.holder_count
    interval_s = 86400 / member_count
    scenario = dataclasses.replace(scenario, burst_interval_s=interval_s, burst_count=round(YEAR_S / 4 / interval_s))
    results = run_scenario(scenario, math.ceil(4.001 * arguments.member_years / member_count))
    print(f"member-years: {sum(result.member_years for result in results):.0f}")
    for name, count in sorted(sum_counts(results).items()):
        print(f"{name}: {count}")
    return results


def run_cheaters(arguments):
    """One cheater per co-op. The gain assumes colluding followers in every later block, and is in mean jobs."""
    all_results = []
    print("mode | strategy | stopped in 2,000 jobs | undrawn skips | jobs after the draw, mean and max | gain")
    for mode, fields in MODES.items():
        for name, strategy in STRATEGIES.items():
            if strategy.min_token_count and arguments.workload != "full":
                continue
            scenario = Scenario(strategy, workload_name=arguments.workload, requests_per_s=arguments.rate, **fields)
            scenario = dataclasses.replace(scenario, has_self_paid_stake=arguments.self_paid_stake)
            if arguments.moves:
                scenario = dataclasses.replace(
                    scenario, gateway_count=3, holder_count=1, move_interval_s=10, crash_interval_s=60
                )
            if arguments.faults:
                scenario = dataclasses.replace(
                    scenario,
                    has_faults=True,
                    slow_share=0.25,
                    burst_count=5000,
                    burst_request_count=24,
                    burst_interval_s=2400,
                )
            results = run_scenario(scenario, arguments.count)
            stopped_count = sum(each.cheater_state != "active" and each.job_count <= JOB_HORIZON for each in results)
            results[0].violations["P4"] += stopped_count < CONVICTION_PROBABILITY * len(results)
            late_counts = [each.late_job_count for each in results]
            follower_count = scenario.block_count - 1 - strategy.block_index
            gain = statistics.mean(
                (follower_count + (each.cheater_state != "convicted")) * each.skipped_credit - each.computed_credit
                for each in results
            )
            print(
                f"{mode} | {name} | {stopped_count}/{len(results)} |"
                f" {statistics.mean(each.undrawn_skip_count for each in results):.1f} |"
                f" {statistics.mean(late_counts):.1f}, {max(late_counts)} |"
                f" {gain / compute_mean_token_count(scenario.workload_name):.0f}",
                flush=True,
            )
            all_results += results
    print(f"member-years: {sum(result.member_years for result in all_results):.0f}")
    print(f"most jobs past an open check of a skip: {max(result.max_lag_job_count for result in all_results)}")
    print({name: sum_counts(all_results)[name] for name in ("moves", "takeovers")})
    print({name: count for name, count in sum_counts(all_results).items() if "honest" in name or "credit" in name})
    return all_results


def run_load(arguments):
    """New co-ops without a cheater: what the draws cost, and how often a window holds back an honest member."""
    all_results = []
    print("load | drawn jobs | drawn positions | diverted routes | refused requests")
    for name, scenario in LOADS.items():
        results = run_scenario(scenario, arguments.count)
        counts = sum_counts(results)
        shares = (
            counts["drawn jobs"] / counts["jobs"],
            counts["drawn positions"] / counts["positions"],
            counts["routes diverted by a window"] / counts["requests"],
            counts["requests refused by a window"] / counts["requests"],
        )
        print(" | ".join([name, *(f"{share:.2%}" for share in shares)]), flush=True)
        all_results += results
    return all_results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function):
        command = commands.add_parser(name, description=function.__doc__)
        command.set_defaults(function=function)
        return command

    add_command("years", run_years).add_argument("--member-years", type=float, default=1000)
    add_command("load", run_load).add_argument("--count", type=int, default=12, help="Co-ops per load.")
    cheaters = add_command("cheaters", run_cheaters)
    cheaters.add_argument("--count", type=int, default=300, help="Cheaters per strategy and mode.")
    cheaters.add_argument("--workload", choices=WORKLOADS, default="full")
    cheaters.add_argument("--rate", type=float, default=4.0, help="Requests per second; one chain gets them all.")
    cheaters.add_argument("--faults", action="store_true", help="One fault per 24 requests, and slow members.")
    cheaters.add_argument(
        "--moves", action="store_true", help="One chain, with a move every 10 s and a takeover every 60 s."
    )
    cheaters.add_argument("--self-paid-stake", action="store_true", help="The cheater starts with a refundable stake.")
    arguments = parser.parse_args()
    violations = sum_counts(arguments.function(arguments), "violations")
    print(f"violations: {dict(violations)}")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
