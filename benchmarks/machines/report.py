"""Prints where a run's time went, from the reports of its load generators and the samples of its machines."""

import collections
import dataclasses
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, get_args

import msgspec
import numpy as np
import typer

from benchmarks.machines.samples import BACKLOG_GAUGES, CHECK_AGE_GAUGE, MachineSample
from shardex.gateway.scheduler.running.first_token import Phase
from shardex.testing.load_client import LateCause
from shardex.testing.load_monitor import Sample, list_unsustained_reasons, summarize_memory
from shardex.testing.load_report import LoadReport

MAX_BACKLOG_GROWTH = 1.5  # Of the last quarter's mean over the second's.
MIN_BACKLOG_BATCH_COUNT = 2000  # A smaller backlog is a few seconds of commits.
SLOWEST_MACHINE_COUNT = 4
STORE_PREFIX_COUNT = 8
PERCENTILES = (50, 90, 99, 100)
CPU_STATES = {
    "programs": ("user", "nice"),
    "sockets, files and other system time": ("system", "irq", "softirq"),
    "disk": ("iowait",),
    "other tenants": ("steal",),
    "idle": ("idle",),
}
LATE_CAUSES = get_args(LateCause)
HOP_PHASES = ("link", "queued", "core_wait", "compute", "spool")

Row = tuple[str, str]


@dataclasses.dataclass
class MachineUsage:
    """One machine's rates, per second of the reported interval."""

    name: str
    core_counts: dict[str, float]  # By CPU_STATES.
    rates: dict[str, collections.Counter]  # By role, then by counter; with "cpu" and "core_wait".
    process_loads: dict[str, list[float]]  # By role: the cores that each node used between two samples.

    def get_share(self, state: str) -> float:
        return self.core_counts[state] / sum(self.core_counts.values())


def compute_usage(name: str, samples: list[MachineSample]) -> MachineUsage:
    first, last = samples[0], samples[-1]
    duration_s = last.time_s - first.time_s
    rates, previous_values = collections.defaultdict(collections.Counter), {}
    process_loads = collections.defaultdict(list)
    for previous, sample in itertools.pairwise([first, *samples]):
        for node in sample.nodes:
            if sample is not first and (node.pid, "cpu") in previous_values:
                cpu_s = node.cpu_s - previous_values[node.pid, "cpu"]
                process_loads[node.role].append(cpu_s / (sample.time_s - previous.time_s))
            values = {"cpu": node.cpu_s, "core_wait": node.core_wait_s, **node.counters}
            for key, value in values.items():
                if sample is not first:
                    rates[node.role][key] += (value - previous_values.get((node.pid, key), 0.0)) / duration_s
                previous_values[node.pid, key] = value
    core_counts = {
        state: sum(last.cpu_times_s[key] - first.cpu_times_s[key] for key in keys) / duration_s
        for state, keys in CPU_STATES.items()
    }
    return MachineUsage(name, core_counts, dict(rates), dict(process_loads))


def list_request_rows(reports: list[LoadReport]) -> Iterator[Row]:
    def add_field(name: str) -> float:
        return sum(getattr(report, name) for report in reports)

    def format_share(name: str) -> str:
        return f"{add_field(name) / add_field('offered_count'):.2%}"

    def format_percentiles(name: str) -> str:
        values_ms = (max(getattr(report, name).get(key, 0) for report in reports) for key in ("p50", "p99"))
        return " / ".join(f"{value_ms:,.0f}" for value_ms in values_ms)

    yield "Offered", f"{add_field('offered_per_s'):,.0f}/s for {reports[0].duration_s:g} s"
    yield "**On time**", f"**{add_field('on_time_per_s'):,.1f}/s, {format_share('on_time_count')}**"
    yield "Refused / late / failed", " / ".join(format_share(f"{name}_count") for name in ("refused", "late", "failed"))
    seconds = [second for report in reports for second in report.series]
    late_counts = sum((collections.Counter(each.late_counts) for each in seconds), collections.Counter())
    yield "Late requests, by cause", ", ".join(f"{cause} {late_counts[cause]:,}" for cause in LATE_CAUSES)
    yield "Warm-up streams that missed", f"{add_field('warm_up_miss_count'):,} of {add_field('warm_up_count'):,}"
    yield "Tokens received / expected", f"{add_field('token_share') / len(reports):.0%}"
    yield "Wrong answers of honest chains", f"{add_field('wrong_honest_chain_count')} of {add_field('checked_count')}"
    yield "First token, p50 / p99 ms", format_percentiles("first_token_ms")
    yield "Time per token, p50 / p99 ms", format_percentiles("token_interval_ms")
    yield "Refusal, p50 / p99 ms", format_percentiles("refusal_ms")
    yield "The load generator's delay, p50 / p99 ms", format_percentiles("send_delay_ms")
    yield (
        "Completed with a failover; of those, late",
        f"{add_field('failover_count'):,}; {add_field('late_failover_count'):,}",
    )
    yield (
        "Interrupted; of those, resumed; of those, late",
        "; ".join(f"{add_field(f'{name}_count'):,}" for name in ("interrupted", "resumed", "late_resumed")),
    )
    error_counts = sum((collections.Counter(report.error_counts) for report in reports), collections.Counter())
    yield "Errors", ", ".join(f"{count:,} x {error}" for error, count in error_counts.most_common(5)) or "none"


def list_machine_rows(usages: list[MachineUsage]) -> Iterator[Row]:
    """Machines with the same roles share their rows."""

    def get_roles(usage: MachineUsage) -> list[str]:
        return sorted(usage.rates)

    for roles, iterator in itertools.groupby(sorted(usages, key=get_roles), get_roles):
        group = list(iterator)
        label = f"Machines of {' + '.join(roles)} ({len(group)})"
        shares = {state: np.mean([usage.get_share(state) for usage in group]) for state in CPU_STATES}
        yield label, ", ".join(f"{state} {share:.0%}" for state, share in shares.items())
        if len(group) > 1:
            busy_shares = np.percentile([1 - usage.get_share("idle") for usage in group], (50, 90, 100))
            yield "Not idle, by machine: p50 / p90 / last", " / ".join(f"{share:.0%}" for share in busy_shares)


def list_role_rows(usages: list[MachineUsage], served_per_s: float, limit_cpu_ms: float) -> Iterator[Row]:
    rates = collections.defaultdict(collections.Counter)
    for usage in usages:
        for role, role_rates in usage.rates.items():
            rates[role].update(role_rates)
    costs_ms = {role: 1000 * role_rates["cpu"] / served_per_s for role, role_rates in sorted(rates.items())}
    costs_ms["all roles"] = sum(costs_ms.values())
    busy_core_count = sum(usage.core_counts[state] for usage in usages for state in list(CPU_STATES)[:2])
    costs_ms["whole machines"] = 1000 * busy_core_count / served_per_s
    yield "CPU ms per served request", ", ".join(f"{role} {cost_ms:.1f}" for role, cost_ms in costs_ms.items())
    if limit_cpu_ms:
        core_count = sum(sum(usage.core_counts.values()) for usage in usages if "member" in usage.rates)
        limit_per_s = 1000 * core_count / limit_cpu_ms
        yield "**Limit**", f"**{limit_per_s:,.0f}/s**: {core_count:.0f} member cores at {limit_cpu_ms:g} ms of kernels"
    for role in sorted(rates):
        loads = np.percentile([each for usage in usages for each in usage.process_loads.get(role, ())], PERCENTILES)
        yield f"Cores of one {role} over 10 s: p50 / p90 / p99 / most", " / ".join(f"{load:.2f}" for load in loads)
    yield "Processes waiting for a core", ", ".join(f"{role} {rates[role]['core_wait']:.1f}" for role in sorted(rates))
    gateway = rates["gateway"]
    if frame_rate := gateway["hop_frames"]:
        times_ms = {phase: 1000 * gateway[f"hop_{phase}_seconds"] / frame_rate for phase in HOP_PHASES}
        yield "A frame's ms at each hop", ", ".join(f"{phase} {time_ms:.2f}" for phase, time_ms in times_ms.items())
        yield "Members' frames per request", f"{frame_rate / served_per_s:.0f}"
        total_ms, prefill_ms = (
            1000 * gateway[f"hop_{name}_seconds"] / served_per_s for name in ("compute", "prefill_compute")
        )
        yield "Members' kernel ms per request", f"prompts {prefill_ms:.0f}, decode {total_ms - prefill_ms:.0f}"
    if request_rate := gateway["first_tokens"]:
        times_ms = {each.value: 1000 * gateway[f"first_token_{each.value}_seconds"] / request_rate for each in Phase}
        yield "A first token's mean ms", ", ".join(f"{phase} {time_ms:.0f}" for phase, time_ms in times_ms.items())
    for name in ("slow_first_tokens", "refusals", "failovers"):
        causes = [(key.removeprefix(f"{name}_"), rate) for key, rate in gateway.most_common() if key.startswith(name)]
        yield (
            f"{name.capitalize().replace('_', ' ')}/s, by cause",
            ", ".join(f"{key} {rate:.2f}" for key, rate in causes if rate) or "none",
        )
    sizes_mb = (rates["store"][f"{name}_bytes"] / 1e6 for name in ("sent", "received"))
    yield "The store: sent / received MB/s", " / ".join(f"{size_mb:.2f}" for size_mb in sizes_mb)
    totals = sum(rates.values(), collections.Counter())
    for name, label in ("store_messages ", "messages/s"), ("store_received_bytes ", "bytes/s sent"):
        largest = [(key.removeprefix(name), rate) for key, rate in totals.most_common() if key.startswith(name)]
        yield f"The store's {label}", ", ".join(f"{key} {rate:,.0f}" for key, rate in largest[:STORE_PREFIX_COUNT])


def list_slowest_rows(usages: list[MachineUsage]) -> Iterator[Row]:
    """The last machines are those whose processes wait longest for a core."""
    for role in ("member", "gateway"):
        group = [usage for usage in usages if role in usage.rates]
        group.sort(key=lambda usage, role=role: -usage.rates[role]["core_wait"])
        descriptions = (
            f"{usage.name}: {usage.rates[role]['core_wait']:.1f} waiting, {usage.rates[role]['cpu']:.1f} cores used, "
            f"{usage.core_counts['other tenants']:.1f} stolen"
            for usage in group[:SLOWEST_MACHINE_COUNT]
        )
        yield f"The slowest {role} machines", "; ".join(descriptions)


def list_growing_backlogs(gauges: dict[str, dict[int, float]]) -> Iterator[str]:
    for name in BACKLOG_GAUGES:
        if len(values := [value for _, value in sorted(gauges[name].items())]) < 4:
            yield f"{name} was not measured"
            continue
        _, second, _, last = map(np.mean, np.array_split(values, 4))
        if last > max(MIN_BACKLOG_BATCH_COUNT, MAX_BACKLOG_GROWTH * second):
            yield f"{name} grew from {second:,.0f} to {last:,.0f}"


def print_series(reports: list[LoadReport], gauges: dict[str, dict[int, float]], interval_s: int) -> None:
    """Requests count at their scheduled arrival, but the causes of late ones at their first missed deadline.

    A gauge is the largest value of any service during the interval.
    """
    names = CHECK_AGE_GAUGE, *BACKLOG_GAUGES
    labels = "From, s", "Offered", "On time", "Refused", "Late", "Failed", "The model with the most misses"
    labels += f"Became late: {' / '.join(LATE_CAUSES)}", *names
    print(f"\n| {' | '.join(labels)} |\n{'|---' * len(labels)}|")
    for start_s in range(0, len(reports[0].series), interval_s):
        seconds = [second for report in reports for second in report.series[start_s : start_s + interval_s]]
        offered, on_time, refused, failed = (
            sum(getattr(each, f"{name}_count") for each in seconds)
            for name in ("offered", "on_time", "refused", "failed")
        )
        miss_counts = sum((collections.Counter(each.miss_counts) for each in seconds), collections.Counter())
        cells = [
            *(
                start_s,
                offered,
                f"{on_time / (offered or 1):.2%}",
                refused,
                offered - on_time - refused - failed,
                failed,
            ),
            "".join(f"{index}: {count}" for index, count in miss_counts.most_common(1)),
            " / ".join(str(sum(each.late_counts.get(cause, 0) for each in seconds)) for cause in LATE_CAUSES),
        ]
        for name in names:
            values = [value for time_s, value in gauges[name].items() if start_s < time_s <= start_s + interval_s]
            cells.append(f"{max(values):.0f}" if values else "")
        print(f"| {' | '.join(map(str, cells))} |")


def print_report(
    paths: Annotated[list[Path], typer.Argument(help="Each load generator's JSON report, and *-samples.jsonl.")],
    limit_cpu_ms: Annotated[float, typer.Option(help="The result of `floor` on the members' machines.")] = 0,
    interval_s: Annotated[int, typer.Option(min=1, help="Of each row of the second table.")] = 30,
) -> None:
    """Print a Markdown table of where the time went. A percentile is the worst of the load generators'."""
    reports = [msgspec.json.decode(path.read_bytes(), type=LoadReport) for path in paths if path.suffix == ".json"]
    started_at_s, duration_s = reports[0].started_at_s, reports[0].duration_s
    usages, memory_mib = [], collections.defaultdict(lambda: collections.defaultdict(list))  # By time and role.
    gauges = collections.defaultdict(dict)  # By name, then by the time since the start.
    for path in (path for path in paths if path.suffix == ".jsonl"):
        samples = msgspec.json.Decoder(MachineSample).decode_lines(path.read_bytes())
        samples = [each for each in samples if -1 <= each.time_s - started_at_s <= duration_s]
        if len(samples) < 2:
            typer.echo(f"{path} has {len(samples)} samples during the run, so it is left out", err=True)
            continue
        usages.append(compute_usage(path.name.removesuffix("-samples.jsonl"), samples))
        for sample in samples:
            for node in sample.nodes:
                memory_mib[sample.time_s][node.role].append(node.pss_mib)
                for name, value in node.gauges.items():
                    time_s = round(sample.time_s - started_at_s)
                    gauges[name][time_s] = max(value, gauges[name].get(time_s, 0.0))
    check_ages_s = gauges[CHECK_AGE_GAUGE]
    samples = [Sample(key, check_ages_s.get(round(key - started_at_s)), each) for key, each in memory_mib.items()]
    memory = summarize_memory(samples, started_at_s, duration_s)
    on_time_share = sum(each.on_time_count for each in reports) / sum(each.offered_count for each in reports)
    reasons = [*list_unsustained_reasons(duration_s, on_time_share, samples, memory), *list_growing_backlogs(gauges)]
    memory_text = ", ".join(
        f"{role} {each.peak_node_mib:.0f} ({each.growth or 0:+.0%})" for role, each in memory.items()
    )
    served_per_s = sum(report.completed_count + report.open_count for report in reports) / duration_s
    print("| | |\n|---|---|")
    for label, text in (
        *list_request_rows(reports),
        *list_role_rows(usages, served_per_s, limit_cpu_ms),
        *list_machine_rows(usages),
        *list_slowest_rows(usages),
        ("The largest node's MiB, and the role's growth", memory_text),
        ("Oldest check", f"{max(check_ages_s.values()):.1f} s" if check_ages_s else "not measured"),
        ("**Sustained**", f"no: {'; '.join(reasons)}" if reasons else "yes"),
    ):
        print(f"| {label} | {text} |")
    print_series(reports, gauges, interval_s)
