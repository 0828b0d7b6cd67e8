"""`shardex bench storm` and `shardex bench storm-joiners`."""

import contextlib
import logging
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from shardex.cli.node_main import run_until_signal
from shardex.cli.options import JsonOption, print_json
from shardex.cluster.processes import LOOPBACK_HOST
from shardex.errors import InvalidInputError, UnavailableError, VerificationError
from shardex.manifest.limits import check_range
from shardex.testing.storm.options import StormOptions, StormReport
from shardex.testing.storm.runner import StormSite, run_remote_joiners, run_storm

DirectoryOption = Annotated[
    Path | None, typer.Option("--data-dir", help="Where to create the temporary files. Default: the system's choice.")
]
HostOption = Annotated[str, typer.Option(help="This machine's address, on which its nodes listen.")]
_SECRET_HELP = "A password shared by the machines of one storm."


def bench_storm(
    joiners: Annotated[int, typer.Option(help="Members that join at once, on all machines.")] = 16,
    shards: Annotated[int, typer.Option(help="Shards that each of them fetches.")] = 30,
    shard_bytes: Annotated[int, typer.Option(help="Each shard has at least 16 chunks.")] = 1 << 20,
    upload_bytes_per_s: Annotated[int, typer.Option(min=0, help="Every node's limit; 0 is unlimited.")] = 0,
    origin_upload_bytes_per_s: Annotated[int | None, typer.Option(min=1, help="Default: the same.")] = None,
    tampering: Annotated[int, typer.Option(min=0, help="Joiners that alter 5% of the chunks they send.")] = 0,
    stalling: Annotated[int, typer.Option(min=0, help="Joiners that offer chunks and never send them.")] = 0,
    crashes: Annotated[int, typer.Option(help="Honest joiners that are killed once and restarted.")] = 0,
    outbound_only: Annotated[int, typer.Option(help="Joiners that accept no connection.")] = 0,
    lose_origin: Annotated[bool, typer.Option(help="Kill the origin once honest joiners hold one copy.")] = False,
    seed: Annotated[int, typer.Option(help="Selects which joiners have which faults.")] = 0,
    timeout_s: Annotated[float, typer.Option(min=0)] = 600.0,
    cluster: Annotated[Path | None, typer.Option(help="Join this co-op and also serve its inference.")] = None,
    warm_up_s: Annotated[float, typer.Option(min=0, help="Delay between readiness and the start.")] = 0.0,
    remote_joiners: Annotated[int, typer.Option(help="How many of the joiners `storm-joiners` supplies.")] = 0,
    host: HostOption = LOOPBACK_HOST,
    port: Annotated[int, typer.Option(min=0, max=65535, help="The port that remote joiners dial.")] = 0,
    secret: Annotated[str, typer.Option(envvar="SHARDEX_STORM_SECRET", help=_SECRET_HELP)] = "",
    data_directory: DirectoryOption = None,
    is_json: JsonOption = False,
) -> None:
    """Start a co-op, have every joiner fetch the same shards at once, and verify their caches."""
    options = StormOptions(
        joiner_count=joiners,
        shard_count=shards,
        shard_size_bytes=shard_bytes,
        upload_bytes_per_s=upload_bytes_per_s or None,
        origin_upload_bytes_per_s=origin_upload_bytes_per_s or upload_bytes_per_s or None,
        tampering_count=tampering,
        stalling_count=stalling,
        crash_count=crashes,
        outbound_only_count=outbound_only,
        loses_origin=lose_origin,
        serves_inference=cluster is not None,
        warm_up_s=warm_up_s,
        timeout_s=timeout_s,
        seed=seed,
    )
    check_range("--remote-joiners", remote_joiners, 0, joiners)
    if remote_joiners and (cluster or not port or not secret):
        raise InvalidInputError("--remote-joiners requires --port and --secret, and excludes --cluster")

    async def run_and_report(directory: Path) -> None:
        report = await run_storm(options, StormSite(directory, host, port, secret, remote_joiners, cluster))
        (print_json if is_json else _print_report)(report)
        _check_report(report)

    logging.basicConfig(level=logging.INFO, format="%(message)s")
    with _create_temporary_directory(data_directory) as directory:
        run_until_signal(run_and_report(directory))


def run_storm_joiners(
    controller: Annotated[str, typer.Option(metavar="HOST:PORT", help="The --host and --port of `bench storm`.")],
    secret: Annotated[str, typer.Option(envvar="SHARDEX_STORM_SECRET", help=_SECRET_HELP)],
    joiners: Annotated[int, typer.Option(min=1, help="Joiners on this machine.")] = 1,
    host: HostOption = LOOPBACK_HOST,
    data_directory: DirectoryOption = None,
) -> None:
    """Run joiners for a `bench storm` on another machine, until it ends."""
    with _create_temporary_directory(data_directory) as directory:
        run_until_signal(run_remote_joiners(directory, joiners, host, controller, secret))


@contextlib.contextmanager
def _create_temporary_directory(parent: Path | None) -> Iterator[Path]:
    if parent:
        parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="shardex-storm-", dir=parent) as name:
        yield Path(name).absolute()


def _print_report(report: StormReport) -> None:
    for name, value in msgspec.structs.asdict(report).items():
        print(f"{name:<27}{round(value, 2) if value is not None else '-'}")


def _check_report(report: StormReport) -> None:
    if report.verified_cache_count < report.completed_count or report.convicted_other_count:
        raise VerificationError(
            f"verified_cache_count={report.verified_cache_count} of {report.completed_count}, "
            f"convicted_other_count={report.convicted_other_count}"
        )
    if report.completed_count < report.honest_count:
        raise UnavailableError(f"only {report.completed_count} of {report.honest_count} honest joiners finished")
