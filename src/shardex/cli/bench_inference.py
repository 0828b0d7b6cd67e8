"""`shardex bench inference`."""

import math
import secrets
import time
from pathlib import Path
from typing import Annotated

import typer

from shardex.cli.options import ClusterOption, JsonOption, print_json, run_async
from shardex.cluster.description import read_cluster_file
from shardex.errors import InvalidInputError, UnavailableError, VerificationError
from shardex.testing.load import create_accounts, fetch_target_models, run_benchmark
from shardex.testing.load_client import LoadTarget
from shardex.testing.load_history import HistoryOptions
from shardex.testing.load_report import LoadReport
from shardex.testing.workloads import generate_arrivals, read_trace

DEFAULT_DURATION_S = 30.0
MAX_ACCOUNT_COUNT = 100_000
MAX_START_DELAY_S = 3600.0


def bench_inference(
    cluster_path: ClusterOption,
    workload: Annotated[str | None, typer.Option(help="`short` (the default), `medium` or `full`.")] = None,
    rate: Annotated[float | None, typer.Option(help="Mean requests per second.")] = None,
    duration_s: Annotated[float | None, typer.Option("--duration-s", "--duration", help="Default: 30.")] = None,
    seed: Annotated[int | None, typer.Option(min=0, help="Seeds the workload. Default: random.")] = None,
    trace: Annotated[Path | None, typer.Option(help="Replay this JSON Lines file instead of a workload.")] = None,
    model: Annotated[list[str] | None, typer.Option(help="Use only these models, in this order.")] = None,
    temperature: Annotated[float, typer.Option(min=0, max=2)] = 0.0,
    verification: Annotated[str, typer.Option(help="`sampled` or `full`.")] = "sampled",
    network_s_per_token: Annotated[float, typer.Option(min=0, help="Injected network time per token.")] = 0.0,
    round_trip_s: Annotated[float, typer.Option(min=0, help="Injected. Each edge adds half of it to a token.")] = 0.0,
    accounts: Annotated[
        int, typer.Option(min=0, max=MAX_ACCOUNT_COUNT, help="Create and use this many accounts, as the operator.")
    ] = 0,
    is_steady: Annotated[bool, typer.Option("--steady", help="Start with open streams, and close the last.")] = False,
    is_resuming: Annotated[bool, typer.Option("--resume", help="Resume streams whose gateway is lost.")] = False,
    machines: Annotated[int, typer.Option(min=1, help="Machines that divide the schedule among them.")] = 1,
    machine_index: Annotated[int, typer.Option(min=0, help="This one's index among them.")] = 0,
    start_at_s: Annotated[float, typer.Option(min=0, help="The Unix time of the schedule's start.")] = 0.0,
    clients: Annotated[int | None, typer.Option(min=1, help="Client processes. Default: by the load.")] = None,
    check_fraction: Annotated[float, typer.Option(min=0, max=1, help="The share of answers to check.")] = 1.0,
    history_path: Annotated[
        Path | None, typer.Option("--history", help="Record the requests in this .npz file. It needs --accounts.")
    ] = None,
    is_json: JsonOption = False,
) -> None:
    """Send requests in open loop, check the answers and report the on-time rate."""
    if trace and (workload, rate, duration_s, seed) != (None,) * 4:
        raise InvalidInputError("--trace cannot be combined with --workload, --rate, --duration-s or --seed")
    if machine_index >= machines:
        raise InvalidInputError(f"--machine-index {machine_index} must be less than --machines {machines}")
    if machines > 1 and not (start_at_s and (trace or seed is not None)):
        raise InvalidInputError(f"--machines {machines} needs --start-at-s, and --seed or --trace, the same on each")
    if start_at_s and not 0 < start_at_s - time.time() < MAX_START_DELAY_S:
        raise InvalidInputError(f"--start-at-s {start_at_s} is not a Unix time in the next {MAX_START_DELAY_S:g} s")
    if history_path and not (accounts and history_path.suffix == ".npz" and history_path.parent.is_dir()):
        raise InvalidInputError(f"--history {history_path} needs --accounts, the suffix .npz and an existing directory")
    description = read_cluster_file(cluster_path)
    # A trace refers to models by index, so skipping a revoked model would send its requests to another.
    names = model or ([entry.name for entry in description.models] if trace else [])
    models = run_async(fetch_target_models(description, names, network_s_per_token, round_trip_s / 2))
    if trace:
        arrivals = read_trace(trace, len(models))
        duration_s = max(1, math.ceil(arrivals[-1].arrival_s))
    elif rate is None:
        raise InvalidInputError("give --rate or --trace")
    else:
        duration_s = DEFAULT_DURATION_S if duration_s is None else duration_s
        seed = secrets.randbits(32) if seed is None else seed
        context_length = min(entry.context_length for entry in models)
        arrivals = generate_arrivals(workload or "short", rate, duration_s, len(models), context_length, seed)
    if not (arrivals := arrivals[machine_index::machines]):
        raise InvalidInputError(f"the schedule has no request for --machine-index {machine_index}")
    account_keys = run_async(create_accounts(cluster_path, description, accounts)) if accounts else []
    source = trace or f"{workload or 'short'}, seed {seed}"
    typer.echo(f"Sending {len(arrivals):,} requests ({source}) over {duration_s:g} s", err=True)
    target = LoadTarget(
        description.api_urls, description.api_key, models, temperature, verification, account_keys, is_resuming
    )
    history = HistoryOptions(history_path, machine_index, machines) if history_path else None
    report = run_benchmark(
        description, target, arrivals, duration_s, clients, check_fraction, is_steady, start_at_s, history
    )
    (print_json if is_json else _print_report)(report)
    if report.wrong_honest_chain_count:
        raise VerificationError(
            f"{report.wrong_honest_chain_count} wrong answers came from honest chains,"
            f" such as request_id={report.wrong_honest_request_ids[0]}"
        )
    if not report.completed_count + report.open_count:
        raise UnavailableError(f"no request completed: {report.error_counts}")


def _format_values(values: dict[str, float]) -> str:
    return ", ".join(f"{name} {value:,.2f}" for name, value in values.items()) or "not measured"


def _print_report(report: LoadReport) -> None:
    lines = {
        "On time": f"{report.on_time_per_s:,.1f} of {report.offered_per_s:,.1f} requests/s, {report.on_time_share:.2%}"
        f" ({report.strict_on_time_share:.2%} by the strict rule)",
        "Requests": f"{report.completed_count:,} completed and {report.open_count:,} open "
        f"({report.late_count:,} late), {report.refused_count:,} refused, {report.failed_count:,} failed",
        "Gateways": f"{report.retried_count:,} requests tried another; {report.resumed_count:,} of "
        f"{report.interrupted_count:,} interrupted ones resumed ({report.late_resumed_count:,} late)",
        "Warm-up": f"{report.warm_up_count:,} streams, of which {report.warm_up_miss_count:,} missed; "
        f"the run received {report.token_share:.0%} of its requests' tokens",
        "Answers": f"{report.checked_count:,} checked; wrong: {report.wrong_cheating_chain_count:,} from chains with "
        f"a cheater, {report.wrong_honest_chain_count:,} from honest chains",
        "Mean tokens": f"{report.mean_prompt_tokens:.1f} + {report.mean_output_tokens:.1f}",
        "First token, ms": _format_values(report.first_token_ms),
        "Per token, ms": _format_values(report.token_interval_ms),
        "Send delay, ms": _format_values(report.send_delay_ms),
        "CPU ms/request": f"{_format_values(report.cpu_ms_per_request)}; client {report.client_cpu_ms_per_request:.2f}",
        "Oldest check": "not measured" if report.oldest_check_s is None else f"{report.oldest_check_s:.1f} s",
        "Peak MiB/node": _format_values({role: memory.peak_node_mib for role, memory in report.memory.items()}),
        "Peak MiB/role": _format_values({role: memory.peak_total_mib for role, memory in report.memory.items()}),
        "Sustained": f"no: {'; '.join(report.unsustained_reasons)}" if report.unsustained_reasons else "yes",
        "Errors": ", ".join(f"{count:,} x {error}" for error, count in report.error_counts.items()) or "none",
    }
    for label, text in lines.items():
        print(f"{label:<17}{text}")
