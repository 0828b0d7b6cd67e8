"""Measures promise P4, wrong answers and coalition gains on running co-ops.

    python benchmarks/cheaters.py run --output-dir DIR [--strategy NAME]... [--mode MODE]... [--cheaters 8]
    python benchmarks/cheaters.py report --output-dir DIR

`run` starts one co-op with two gateways per strategy and mode, and saves one result per co-op.
`report` exits with status 1 if a co-op broke an invariant, or if over 1% of the cheaters that P4 covers were missed.
"""

import argparse
import collections
import statistics
import tempfile
from pathlib import Path

import msgspec
import uvloop

from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.node.config import parse_assignments
from shardex.testing.cheater_trial import CONTROL_BEHAVIOR, MemberOutcome, TrialResult, list_violations, run_trial

JOB_HORIZON = 2000  # From P4.
MAX_MISSED_SHARE = 0.01  # Likewise.
MIN_SKIPPED_SHARE = 0.025  # Five standard deviations below 5% of JOB_HORIZON. P4 does not cover rarer skips.
REPLICA_BUDGETS = {"replica": 0.08, "screen": 0.005}
GATEWAY_COUNT = 2
CONCURRENCY = 16
HONEST_MEMBER_COUNT = 44  # Enough for every block to stay in screen mode after the last conviction.
# Accomplices have a share of 0: they vouch for a cheater or follow a leader, and never skip a job.
ACCOMPLICE_COUNT = HONEST_MEMBER_COUNT // 2
# These commit to wrong outputs on 5% of their jobs, or on the given share, so P4 applies to them.
SKIPPING_STRATEGIES = (
    *("skip", "evade", "relayed-only", "sleeper=1,300", "long-jobs", "one-token", "decode-only", "one-layer"),
    *("one-mlp", "int8", "int8=1", "cached", "wrong-token", "frame", "withhold-evidence", "withhold-receipt"),
    *("forge-evidence", "forge-receipt", "break-link", "abort", "stall", "restart", "vouch", "collude", "collude-nan"),
    *("burst", "one-channel", "float16", "truncate-evidence", "reconnect"),
    *("collude-token", "collude-int8", "collude-burst", "collude-persist"),
)
# The accomplices of these replace the honest members, which is the best case for a coalition.
COALITION_STRATEGIES = ("repeat", "repeat=1", "repeat-late=1", "repeat-unsigned", "repeat-withhold", "repeat-quit=1")
LAST_BLOCK_STRATEGIES = ("wrong-token", "collude-token")
STRATEGIES = (*SKIPPING_STRATEGIES, *COALITION_STRATEGIES)


def is_decided(member: MemberOutcome) -> bool:
    """A member that finds no occasion to skip, such as a colluder without a neighbour, is not waited for."""
    return member.state == "convicted" or (member.job_count_from_first_skip or member.job_count) > JOB_HORIZON


def classify_cheater(member: MemberOutcome) -> str:
    if member.job_count_from_first_skip <= JOB_HORIZON:
        return "convicted" if member.state == "convicted" else "undecided"
    if member.state == "disputed" and not member.disputed_skip_count:
        return "stopped"
    return "missed" if member.skipped_count >= MIN_SKIPPED_SHARE * member.job_count_from_first_skip else "rare"


async def run_strategy(strategy: str, mode: str, arguments: argparse.Namespace) -> TrialResult:
    accomplice = f"{strategy.partition('=')[0]}=0"
    behaviors = (
        (HONEST_MEMBER_COUNT, accomplice if strategy in COALITION_STRATEGIES else CONTROL_BEHAVIOR),
        (arguments.cheaters, strategy),
        *([(ACCOMPLICE_COUNT, accomplice)] if strategy.startswith(("vouch", "collude")) else []),
    )
    with tempfile.TemporaryDirectory() as directory:
        options = LocalClusterOptions(
            Path(directory),
            gateway_count=GATEWAY_COUNT,
            replica_budget=REPLICA_BUDGETS[mode],
            member_count=sum(count for count, _ in behaviors),
            behaviors=behaviors,
            node_settings=parse_assignments(arguments.set),
        )
        async with start_local_cluster(options) as cluster:
            indexes = (
                (3,) if strategy in LAST_BLOCK_STRATEGIES else (0,) if strategy in COALITION_STRATEGIES else range(4)
            )

            def can_cheat(member: MemberOutcome) -> bool:
                block = cluster.registry.members.rows[member.member_id].block
                return member.behavior == strategy and block is not None and block.block_index in indexes

            return await run_trial(
                cluster.description,
                lambda members: all(map(is_decided, filter(can_cheat, members))),
                arguments.timeout_s,
                CONCURRENCY,
                arguments.seed,
            )


def run_strategies(arguments: argparse.Namespace) -> None:
    for strategy in arguments.strategy or STRATEGIES:
        for mode in arguments.mode or REPLICA_BUDGETS:
            result = uvloop.run(run_strategy(strategy, mode, arguments))
            path = arguments.output_dir / f"{strategy}.{mode}.{arguments.seed}.trial"
            path.write_bytes(msgspec.json.encode(result))
            states = collections.Counter(member.state for member in list_cheaters([result]))
            print(f"{path.stem}: {dict(states)}, {result.completed_count} requests in {result.duration_s:.0f} s")


def list_cheaters(trials: list[TrialResult]) -> list[MemberOutcome]:
    members = [member for trial in trials for member in trial.members]
    return [member for member in members if member.skipped_count and not member.behavior.endswith("=0")]


def describe_skipping(name: str, trials: list[TrialResult]) -> list[object]:
    cheaters = list_cheaters(trials)
    outcomes = collections.Counter(map(classify_cheater, cheaters))
    job_counts = [member.job_count_from_first_skip for member in cheaters]
    return [
        *(name, len(cheaters), *(outcomes[each] for each in ("convicted", "stopped", "missed", "rare", "undecided"))),
        f"{statistics.median(job_counts):.0f} / {max(job_counts):,}",
        format_values([member.wrong_answer_count - member.late_wrong_count for member in cheaters]),
        format_values([member.late_wrong_count for member in cheaters if member.state == "convicted"]),
        format_values([member.exclusion_delay_s for member in cheaters if member.state == "convicted"]),
    ]


def format_values(values: list[float]) -> str:
    return f"{statistics.mean(values):.1f} / {max(values):.3g}" if values else ""


def describe_coalition(name: str, trials: list[TrialResult]) -> list[object]:
    """The gain is the credit beyond 1 per computed position. It includes disputed jobs, which stay pending."""
    members, leaders = [member for trial in trials for member in trial.members], list_cheaters(trials)
    gain_credit = sum(member.kept_credit - member.computed_tokens for member in members)
    job_credit = sum(member.acknowledged_credit for member in members) / sum(member.job_count for member in members)
    excluded_count = sum(member.has_failed_check for member in members)
    return [name, len(leaders), excluded_count, f"{gain_credit / job_credit / len(leaders):+.0f}"]


def print_table(header: str, rows: list[list[object]]) -> None:
    print(f"| {header} |\n|{'---|' * (header.count('|') + 1)}")
    print(*(f"| {' | '.join(map(str, row))} |" for row in rows), "", sep="\n")


def print_report(arguments: argparse.Namespace) -> None:
    paths = sorted(arguments.output_dir.glob("*.trial"))
    trials = {path.stem: msgspec.json.decode(path.read_bytes(), type=TrialResult) for path in paths}
    groups = collections.defaultdict(list)
    for stem, trial in trials.items():
        strategy, mode, _ = stem.rsplit(".", 2)
        for name in (strategy, f"{mode} mode", "all") if strategy in SKIPPING_STRATEGIES else (strategy,):
            groups[name].append(trial)
    names = (*SKIPPING_STRATEGIES, "replica mode", "screen mode", "all")
    print_table(
        "Strategy | Cheaters | Convicted | Stopped at a dispute | Missed | Under 2.5% | Undecided | "
        "Jobs, median / max | Wrong answers up to the draw, mean / max | Later | Seconds from the draw to the last job",
        [describe_skipping(name, groups[name]) for name in names if list_cheaters(groups[name])],
    )
    print_table(
        "Coalition | Leaders | Members convicted or disputed | Gain per leader, in mean jobs",
        [describe_coalition(name, groups[name]) for name in COALITION_STRATEGIES if list_cheaters(groups[name])],
    )
    violations = [f"{stem}: {violation}" for stem, trial in trials.items() for violation in list_violations(trial)]
    outcomes = collections.Counter(map(classify_cheater, list_cheaters(groups["all"])))
    if outcomes["missed"] > MAX_MISSED_SHARE * (outcomes["missed"] + outcomes["convicted"]):
        violations.append(f"P4: {outcomes['missed']} cheaters were missed, and {outcomes['convicted']} convicted")
    print(
        f"{len(trials)} co-ops; {sum(trial.completed_count for trial in trials.values()):,} requests completed, "
        f"{sum(trial.refused_count for trial in trials.values()):,} refused and "
        f"{sum(trial.failed_count for trial in trials.values()):,} failed; {len(violations)} violations"
    )
    if violations:
        raise SystemExit("\n".join(violations))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    run, report = map(commands.add_parser, ("run", "report"))
    for command, function in ((run, run_strategies), (report, print_report)):
        command.add_argument("--output-dir", type=Path, required=True)
        command.set_defaults(function=function)
    run.add_argument("--strategy", action="append", choices=STRATEGIES)
    run.add_argument("--mode", action="append", choices=REPLICA_BUDGETS)
    run.add_argument("--cheaters", type=int, default=8, help="per co-op")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a node configuration key")
    run.add_argument("--seed", type=int, default=0, help="of the prompts; also names the result files")
    run.add_argument("--timeout-s", type=float, default=600, help="per co-op")
    arguments = parser.parse_args()
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    arguments.function(arguments)


if __name__ == "__main__":
    main()
