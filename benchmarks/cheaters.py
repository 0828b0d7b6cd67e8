"""Measures promise P4 on running co-ops, and by simulation.

    python benchmarks/cheaters.py run --output-dir DIR [--strategy NAME]... [--cheaters 32] [--no-honest]
    python benchmarks/cheaters.py simulate --output-dir DIR [--cheaters 100000]
    python benchmarks/cheaters.py report --output-dir DIR [--plot FILE]
    python benchmarks/cheaters.py probation --output-dir DIR [--seed 0]

`run` starts one co-op per strategy, with --replica-budget 0.005 and three gateways, and saves one result per co-op.
`probation` counts the checks that probation adds in a new co-op of honest members, in each mode.
"""

import argparse
import collections
import functools
import math
import os
import statistics
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import uvloop

from shardex.audit.rates import (
    CONVICTION_PROBABILITY,
    JOB_HORIZON,
    MAX_COLLUDING_SHARE,
    REPLICA_MODE_RATE,
    SKIP_SHARE,
    derive_rates,
)
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.testing.audit_simulation import Scenario, simulate_cheater
from shardex.testing.cheater_trial import CONTROL_BEHAVIOR, MemberOutcome, TrialResult, run_trial

REPLICA_BUDGET = 0.005
GATEWAY_COUNT = 3
CONCURRENCY = 48
PROBATION_DURATION_S = 20.0
HONEST_MEMBER_COUNT = 44  # Enough for every block to stay in screen mode after the last conviction.
# These vouch for the `vouch` members and skip no job, so a third of the screeners collude after every conviction too.
ACCOMPLICE_BEHAVIOR = "vouch=0"
ACCOMPLICE_COUNT = HONEST_MEMBER_COUNT // 2
# These keep returning wrong outputs on 5% of their jobs, so P4 applies to them.
SKIPPING_STRATEGIES = (
    *("skip", "evade", "sleeper", "long-jobs", "one-token", "one-layer", "one-mlp", "int8", "cached", "wrong-token"),
    *("nan", "frame", "equivocate", "withhold-evidence", "withhold-receipt", "abort", "stall", "restart", "vouch"),
)
OTHER_STRATEGIES = (
    *("collude", "perturb", "lazy-screen", "lying-screen", "silent-screen"),
    *("accuse", "misquote", "misquote-direct", "equivocate-direct", "replay-receipt", "forge-receipt"),
)
# These are measured as whole coalitions. Their accomplices have a share of 0: they follow a leader, and never lead.
REPEATING_STRATEGIES = ("repeat-unsigned", "repeat-misquote", "repeat", "repeat-withhold", "repeat-quit")
LEAVING_STRATEGY = "repeat-leave=1"  # Its accomplices lead too, because honest work would give them credit to lose.
COALITION_STRATEGIES = (*(name + share for name in REPEATING_STRATEGIES for share in ("", "=1")), LEAVING_STRATEGY)
STRATEGIES = (*SKIPPING_STRATEGIES, *OTHER_STRATEGIES, *COALITION_STRATEGIES)
SCENARIOS = {
    "replica mode": Scenario(derive_rates(REPLICA_MODE_RATE)),
    "screen mode": Scenario(derive_rates(REPLICA_BUDGET)),
    "screen mode, a third collude": Scenario(derive_rates(REPLICA_BUDGET), MAX_COLLUDING_SHARE),
}
SIMULATION_FILE_NAME = "simulation.json"


def list_cheaters(members: list[MemberOutcome]) -> list[MemberOutcome]:
    return [member for member in members if member.skipped_count and member.behavior != ACCOMPLICE_BEHAVIOR]


def list_accomplices(trials: list[TrialResult]) -> list[MemberOutcome]:
    return [member for trial in trials for member in trial.members if member.behavior == ACCOMPLICE_BEHAVIOR]


def is_convicted_in_time(member: MemberOutcome) -> bool:
    return member.state == "convicted" and member.job_count_from_first_skip <= JOB_HORIZON


def is_decided(member: MemberOutcome) -> bool:
    return member.state == "convicted" or member.job_count_from_first_skip > JOB_HORIZON


def list_behaviors(strategy: str, cheater_count: int, has_honest_members: bool) -> tuple[tuple[int, str], ...]:
    accomplice = strategy if strategy == LEAVING_STRATEGY else f"{strategy.partition('=')[0]}=0"
    behaviors = (
        (HONEST_MEMBER_COUNT, CONTROL_BEHAVIOR if has_honest_members else accomplice),
        (cheater_count, strategy),
    )
    return (*behaviors, (ACCOMPLICE_COUNT, accomplice)) if strategy in ("vouch", *COALITION_STRATEGIES) else behaviors


async def run_strategy(
    strategy: str, behaviors: tuple[tuple[int, str], ...], seed: int, timeout_s: float
) -> TrialResult:
    options = {"member_count": sum(count for count, _ in behaviors), "behaviors": behaviors}
    with tempfile.TemporaryDirectory() as directory:
        async with start_local_cluster(
            LocalClusterOptions(Path(directory), gateway_count=GATEWAY_COUNT, replica_budget=REPLICA_BUDGET, **options)
        ) as cluster:
            cheater_ids = {node.id for node in cluster.description.nodes if node.behavior == strategy}

            def can_cheat(member: MemberOutcome) -> bool:
                block = cluster.registry.members.rows[member.member_id].block
                return member.member_id in cheater_ids and (strategy != "wrong-token" or block.block_index == 3)

            return await run_trial(
                cluster.description,
                lambda members: all(map(is_decided, filter(can_cheat, members))),
                timeout_s,
                CONCURRENCY,
                seed,
            )


def run_strategies(arguments: argparse.Namespace) -> None:
    for strategy in arguments.strategy or (COALITION_STRATEGIES if arguments.no_honest else STRATEGIES):
        if arguments.no_honest and strategy not in COALITION_STRATEGIES:
            raise SystemExit(f"--no-honest needs a coalition strategy, not strategy={strategy}")
        behaviors = list_behaviors(strategy, arguments.cheaters, not arguments.no_honest)
        result = uvloop.run(run_strategy(strategy, behaviors, arguments.seed, arguments.timeout_s))
        (arguments.output_dir / f"{strategy}.{arguments.seed}.trial").write_bytes(msgspec.json.encode(result))
        states = collections.Counter(member.state for member in list_cheaters(result.members))
        print(f"{strategy}: {dict(states)}, {result.completed_count} requests in {result.duration_s:.0f} s", flush=True)


async def run_honest_trial(replica_budget: float, seed: int) -> TrialResult:
    options = {"member_count": HONEST_MEMBER_COUNT, "behaviors": ((HONEST_MEMBER_COUNT, CONTROL_BEHAVIOR),)}
    with tempfile.TemporaryDirectory() as directory:
        async with start_local_cluster(
            LocalClusterOptions(Path(directory), gateway_count=GATEWAY_COUNT, replica_budget=replica_budget, **options)
        ) as cluster:
            return await run_trial(cluster.description, lambda _: False, PROBATION_DURATION_S, CONCURRENCY, seed)


def measure_probation(arguments: argparse.Namespace) -> None:
    for replica_budget in (REPLICA_MODE_RATE, REPLICA_BUDGET):
        result = uvloop.run(run_honest_trial(replica_budget, arguments.seed))
        path = arguments.output_dir / f"honest-{replica_budget}.{arguments.seed}.trial"
        path.write_bytes(msgspec.json.encode(result))
        rates, audits = derive_rates(replica_budget), result.audits
        job_counts = [member.job_count for member in result.members if member.job_count]
        expected_screen_count = (rates.total_rate - rates.replica_rate) * sum(job_counts)
        extra_count = audits.escalation_count + audits.screen_count - expected_screen_count
        print(
            f"replica_budget={replica_budget}: {len(job_counts)} members, {sum(job_counts):,} jobs, "
            f"{audits.escalation_count:,} escalations, {audits.screen_count:,} screens; "
            f"{extra_count / len(job_counts) / GATEWAY_COUNT:.1f} extra checks per member and gateway",
            flush=True,
        )


def run_simulation(arguments: argparse.Namespace) -> None:
    results = {}
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for name, scenario in SCENARIOS.items():
            simulate = functools.partial(simulate_cheater, scenario)
            results[name] = list(executor.map(simulate, range(arguments.cheaters), chunksize=500))
    (arguments.output_dir / SIMULATION_FILE_NAME).write_bytes(msgspec.json.encode(results))


def compute_p_value(miss_count: int, count: int) -> float:
    """Return the probability of at least `miss_count` misses if P4 holds exactly."""
    miss_rate = 1 - CONVICTION_PROBABILITY
    return 1 - sum(math.comb(count, k) * miss_rate**k * (1 - miss_rate) ** (count - k) for k in range(miss_count))


def compute_credit_per_token(members: list[MemberOutcome]) -> float:
    return sum(member.kept_credit for member in members) / sum(member.computed_tokens for member in members)


def split_members(trials: list[TrialResult]) -> tuple[list[MemberOutcome], list[MemberOutcome]]:
    """Return the members that deviated, and the honest ones."""
    members = [member for trial in trials for member in trial.members]
    return list_cheaters(members), [member for member in members if member.behavior == CONTROL_BEHAVIOR]


def print_table(header: str, rows: list[list[object]]) -> None:
    print(f"\n| {header} |\n|{'---|' * (header.count('|') + 1)}")
    for row in rows:
        print(f"| {' | '.join(map(str, row))} |")


def describe_skipping(name: str, trials: list[TrialResult]) -> list[object]:
    cheaters, _ = split_members(trials)
    counts = [member.job_count_from_first_skip for member in cheaters if member.state == "convicted"]
    in_time_count, decided_count = sum(map(is_convicted_in_time, cheaters)), sum(map(is_decided, cheaters))
    skipped_count = sum(member.skipped_count for member in cheaters)
    return [
        *(name, len(cheaters), in_time_count, decided_count - in_time_count, len(cheaters) - decided_count),
        f"{compute_p_value(decided_count - in_time_count, decided_count):.2f}",
        f"{statistics.median(counts):.0f} / {max(counts):,}" if counts else "",
        f"{skipped_count / len(cheaters):.1f}",
    ]


def describe_fines(members: list[MemberOutcome]) -> str:
    """Return the sum of the fines and the largest one, each also as a share of the pay for the tokens computed."""
    groups = [members, [max(members, key=lambda member: member.fine_credit)]]
    fines = [sum(member.fine_credit for member in group) for group in groups]
    if not any(fines):
        return "0"
    return " / ".join(
        f"{fine:,} ({fine / sum(member.computed_tokens for member in group):.1%})"
        for fine, group in zip(fines, groups, strict=True)
    )


def describe_costs(name: str, trials: list[TrialResult]) -> list[object]:
    cheaters, honest = split_members(trials)
    job_count = sum(trial.audits.job_count for trial in trials)
    states = collections.Counter(member.state for member in cheaters)
    return [
        name,
        ", ".join(f"{count} {state}" for state, count in states.most_common()),
        f"{compute_credit_per_token(cheaters + list_accomplices(trials)):.3f}",
        f"{compute_credit_per_token(honest):.3f}",
        describe_fines(honest),
        " / ".join(str(sum(member.state == state for member in honest)) for state in ("convicted", "supervised")),
        f"{sum(trial.audits.replica_check_count for trial in trials) / job_count:.2%}",
        f"{sum(trial.audits.escalation_count for trial in trials) / job_count:.2%}",
        f"{max(trial.max_unresolved_s for trial in trials):.1f}",
    ]


def compute_surplus_credit(members: list[MemberOutcome]) -> int:
    """Return the credit beyond what honest work earns for the same computation, at 1 credit per token."""
    return round(sum(member.kept_credit - member.computed_tokens for member in members))


def describe_coalition(name: str, trials: list[TrialResult]) -> list[object]:
    leaders, honest = split_members(trials)
    coalition = [member for trial in trials for member in trial.members if member.behavior != CONTROL_BEHAVIOR]
    followers = [member for member in coalition if not member.skipped_count]
    states = collections.Counter(member.state for member in leaders)
    job_count = sum(trial.audits.job_count for trial in trials)
    return [
        name,
        ", ".join(f"{count} {state}" for state, count in states.most_common()),
        f"{sum(member.skipped_count for member in leaders):,} / {sum(member.repeated_count for member in coalition):,}",
        " / ".join(f"{compute_surplus_credit(group):+,}" for group in (leaders, followers, coalition)),
        f"{compute_credit_per_token(coalition):.4f}",
        f"{compute_credit_per_token(honest):.4f}" if honest else "",
        describe_fines(honest) if honest else "",
        f"{sum(trial.audits.escalation_count for trial in trials) / job_count:.2%}",
        f"{max(trial.max_unresolved_s for trial in trials):.1f}",
    ]


def describe_totals(trials: list[TrialResult]) -> str:
    honest = split_members(trials)[1]
    return (
        f"\n{len(trials)} co-ops, {sum(trial.is_conserved for trial in trials)} with credit conserved; "
        f"{len(honest)} honest members, "
        f"{sum(member.state in ('convicted', 'supervised') for member in honest)} convicted or supervised; "
        f"{sum(trial.audits.job_count for trial in trials):,} jobs; "
        f"{sum(trial.completed_count for trial in trials):,} requests completed and "
        f"{sum(trial.failed_count for trial in trials):,} failed"
    )


def describe_vouching(trials: list[TrialResult]) -> str:
    cheaters, accomplices = split_members(trials)[0], list_accomplices(trials)
    false_count = sum(member.false_screen_count for member in cheaters + accomplices)
    convicted_counts = [sum(member.state == "convicted" for member in group) for group in (cheaters, accomplices)]
    return (
        f"vouch: {false_count} skipped jobs got a false screen; {convicted_counts[0]} of {len(cheaters)} cheaters and "
        f"{convicted_counts[1]} of {len(accomplices)} accomplices were convicted"
    )


def describe_simulation(name: str, cheaters: list[list[int]]) -> list[object]:
    counts = sorted(job_count for job_count, _ in cheaters)
    return [
        *(name, f"{len(counts):,}", f"{sum(count <= JOB_HORIZON for count in counts) / len(counts):.2%}"),
        f"{counts[len(counts) // 2]:,} / {counts[len(counts) * 99 // 100]:,}",
        f"{statistics.mean(skipped_count for _, skipped_count in cheaters):.1f}",
    ]


def read_trials(directory: Path, strategies: tuple[str, ...]) -> dict[str, list[TrialResult]]:
    return {
        name: [msgspec.json.decode(path.read_bytes(), type=TrialResult) for path in paths]
        for name in strategies
        if (paths := sorted(directory.glob(f"{name}.*.trial")))
    }


def print_report(arguments: argparse.Namespace) -> None:
    trials = read_trials(arguments.output_dir, (*SKIPPING_STRATEGIES, *OTHER_STRATEGIES))
    skipping = {name: trials[name] for name in SKIPPING_STRATEGIES if name in trials}
    every_trial = [trial for group in trials.values() for trial in group]
    if skipping_trials := [trial for group in skipping.values() for trial in group]:
        print_table(
            "Strategy | Cheaters | Convicted in time | Missed | Undecided | p | Jobs, median / max | Skips each",
            [describe_skipping(*item) for item in [*skipping.items(), ("all", skipping_trials)]],
        )
    if trials:
        print_table(
            "Strategy | Final states | Credit per token | The same, honest | Honest fines, all / largest | "
            "Honest convicted / supervised | Replica checks | Escalations | Oldest check, s",
            [describe_costs(*item) for item in [*trials.items(), ("all", every_trial)]],
        )
        print(describe_totals(every_trial))
    if "vouch" in trials:
        print(describe_vouching(trials["vouch"]))
    if coalitions := read_trials(arguments.output_dir, COALITION_STRATEGIES):
        print_table(
            "Strategy | Leaders | Jobs skipped / repeated | Surplus of leaders / followers / both | "
            "Credit per token | The same, honest | Honest fines, all / largest | Escalations | Oldest check, s",
            [describe_coalition(*item) for item in coalitions.items()],
        )
        print(describe_totals([trial for group in coalitions.values() for trial in group]))
    path = arguments.output_dir / SIMULATION_FILE_NAME
    simulation = msgspec.json.decode(path.read_bytes()) if path.exists() else {}
    header = "Scenario | Cheaters | Convicted in time | Jobs, median / 99th percentile | Skips each"
    print_table(header, [describe_simulation(*item) for item in simulation.items()])
    if arguments.plot:
        save_plot(arguments.plot, {name: split_members(group)[0] for name, group in skipping.items()})


def save_plot(path: Path, cheaters_by_strategy: dict[str, list[MemberOutcome]]) -> None:
    from matplotlib import pyplot

    figure, axes = pyplot.subplots(figsize=(8, 6), layout="constrained")
    for label, is_convicted, marker, color in (("convicted", True, "o", "C0"), ("not convicted", False, "x", "C3")):
        points = [
            (member.job_count_from_first_skip, row)
            for row, cheaters in enumerate(cheaters_by_strategy.values())
            for member in cheaters
            if (member.state == "convicted") == is_convicted
        ]
        if points:
            axes.scatter(*zip(*points, strict=True), s=18, c=color, marker=marker, alpha=0.5, label=label)
    axes.axvline(JOB_HORIZON, color="black", linestyle="--", label=f"P4: {JOB_HORIZON:,} jobs")
    axes.set_yticks(range(len(cheaters_by_strategy)), list(cheaters_by_strategy))
    axes.set(xscale="log", xlabel="Jobs from the first skip, by the cheater's own log")
    axes.set_title(f"Members that cheat on {SKIP_SHARE:.0%} of their jobs, --replica-budget {REPLICA_BUDGET}")
    axes.invert_yaxis()
    axes.grid(axis="x", alpha=0.3)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run, simulate, report, probation = map(commands.add_parser, ("run", "simulate", "report", "probation"))
    functions = {run: run_strategies, simulate: run_simulation, report: print_report, probation: measure_probation}
    for command, function in functions.items():
        command.add_argument("--output-dir", type=Path, required=True)
        command.set_defaults(function=function)
    run.add_argument("--strategy", action="append", choices=STRATEGIES)
    run.add_argument("--no-honest", action="store_true", help="replace the honest members with a coalition's followers")
    run.add_argument("--cheaters", type=int, default=32, help="per strategy")
    for command in (run, probation):
        command.add_argument("--seed", type=int, default=0, help="of the prompts; also names the result files")
    run.add_argument("--timeout-s", type=float, default=600, help="per strategy")
    simulate.add_argument("--cheaters", type=int, default=100_000, help="per scenario")
    report.add_argument("--plot", type=Path)
    arguments = parser.parse_args()
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    arguments.function(arguments)


if __name__ == "__main__":
    main()
