"""`shardex faults`: inject faults, record histories and check the promises against them."""

import asyncio
import logging
import random
import time
from pathlib import Path
from typing import Annotated, Literal

import typer

from shardex.cli.node_main import run_until_signal
from shardex.cli.options import ClusterOption, JsonOption, SetOption, print_json, run_async
from shardex.cluster.client import open_registry
from shardex.cluster.description import read_cluster_file
from shardex.errors import InvalidInputError, VerificationError
from shardex.node.config import parse_assignments
from shardex.tasks import retry_until_available, run_together
from shardex.testing.faults.history import FaultKind, Misbehavior, RecordEvent, create_history, read_history
from shardex.testing.faults.observer import observe_nodes, record_downloads, record_witnessed_members
from shardex.testing.faults.recorder import Recorder, open_recorder
from shardex.testing.faults.report import create_report, format_report
from shardex.testing.faults.run import RunOptions, run_schedule
from shardex.testing.faults.schedule import NODE_ROLES, create_schedule
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

app = typer.Typer(no_args_is_help=True, help="Test the promises under faults.")

_DEFAULTS = RunOptions()
OutputOption = Annotated[Path, typer.Option("--output", metavar="FILE", help="The history file to create.")]
RateOption = Annotated[float, typer.Option("--rate", min=1, max=5000, help="Requests per second.")]
DurationOption = Annotated[float, typer.Option(min=1, max=86_400)]


@app.command("run")
def run_faults(
    output_directory: Annotated[Path, typer.Option("--output-dir", metavar="DIR", help="For the history and logs.")],
    fault_count: Annotated[int, typer.Option(min=1, max=100_000)] = 45,
    seed: int = _DEFAULTS.seed,
    kinds: Annotated[list[FaultKind] | None, typer.Option("--kind", help="Default: all.")] = None,
    roles: Annotated[list[Role] | None, typer.Option("--role", help="Default: all.")] = None,
    concurrency: Annotated[int, typer.Option(min=1, help="Faults at once.")] = _DEFAULTS.concurrency,
    rate: RateOption = _DEFAULTS.rate_per_s,
    workload_name: Annotated[
        Literal["short", "medium", "full"], typer.Option("--workload", help="Token lengths of 95% of requests.")
    ] = "short",
    member_count: Annotated[int, typer.Option("--members", min=9)] = _DEFAULTS.member_count,
    replica_budget: float = _DEFAULTS.replica_budget,
    is_honest: Annotated[bool, typer.Option("--honest", help="Omit the cheater and the tamperer.")] = False,
    behaviors: Annotated[
        list[str] | None, typer.Option("--behavior", metavar="SPEC", help="One member each, in place of those two.")
    ] = None,
    assignments: SetOption = None,
    is_json: JsonOption = False,
) -> None:
    """Start a co-op on this machine, inject a seeded schedule of faults under load, and check the history."""
    logging.basicConfig(level=logging.ERROR, format="%(asctime)s %(message)s")
    logging.getLogger("shardex.testing").setLevel(logging.INFO)
    schedule = create_schedule(seed, fault_count, kinds or list(FaultKind), roles or NODE_ROLES)
    cheaters = tuple((1, behavior) for behavior in behaviors or ()) or (() if is_honest else _DEFAULTS.behaviors)
    settings = parse_assignments(assignments or [])
    options = RunOptions(seed, rate, concurrency, member_count, replica_budget, cheaters, settings, workload_name)
    check_histories([run_async(run_schedule(output_directory.absolute(), schedule, options))], is_json)


@app.command("record")
def record_clients(
    cluster_path: ClusterOption,
    output: OutputOption,
    duration_s: DurationOption,
    rate: RateOption = _DEFAULTS.rate_per_s,
    seed: Annotated[int | None, typer.Option(help="Default: random, so that no prompt is already cached.")] = None,
    models_directory: Annotated[
        Path | None, typer.Option("--models-dir", metavar="DIR", help="Holds a reference copy of each model, by name.")
    ] = None,
    revoked_name: Annotated[str, typer.Option("--revoke", metavar="MODEL", help="Revoke it, permanently.")] = "",
    revoke_after_s: Annotated[float, typer.Option(min=0)] = 0,
) -> None:
    """Be the only client of a running co-op, while something else injects the faults."""
    description = read_cluster_file(cluster_path)
    directories = {model.name: Path(model.directory) for model in description.models}
    if models_directory:
        directories = {path.name: path.absolute() for path in sorted(models_directory.iterdir()) if path.is_dir()}
    if not directories or revoked_name not in ("", *directories):
        raise InvalidInputError(f"--models-dir must hold each model to request or revoke; found {list(directories)}")

    async def follow_timetable(recorder: Recorder) -> None:
        end_s = time.monotonic() + duration_s
        if revoked_name:
            await asyncio.sleep(revoke_after_s)
            await retry_until_available(lambda: _revoke_model(cluster_path, recorder, revoked_name))
        await asyncio.sleep(end_s - time.monotonic())

    async def record_history(record_event: RecordEvent) -> None:
        async with open_recorder(description, record_event) as recorder:
            await recorder.add_models(directories)
            await recorder.record_ledger()
            load = recorder.send_load(rate, random.getrandbits(32) if seed is None else seed)
            background = [load, recorder.record_health()]
            if description.operator_dir:
                background.append(record_downloads(cluster_path, lambda: recorder.models, record_event))
            await run_together(follow_timetable(recorder), *background)
            await recorder.record_final_state()
            if description.operator_dir:
                await record_witnessed_members(cluster_path, record_event)

    with create_history(output) as record_event:
        for node in description.nodes:
            if node.behavior:
                record_event(Misbehavior(node.id, node.behavior))
        run_async(record_history(record_event))


@app.command("observe")
def observe_local_nodes(
    directories: Annotated[list[Path], typer.Argument(metavar="DATA_DIR...", help="Nodes on this machine.")],
    cluster_path: ClusterOption,
    output: OutputOption,
    duration_s: DurationOption,
) -> None:
    """Record the caches of this machine's nodes, and which manifests its members still run."""
    with create_history(output) as record_event:
        run_until_signal(
            run_together(asyncio.sleep(duration_s), observe_nodes(cluster_path, directories, record_event))
        )


@app.command("check")
def check_histories(
    files: Annotated[list[Path], typer.Argument(help="The files of one run.")], is_json: JsonOption = False
) -> None:
    """Run every checker on a history. Fail if a promise is broken."""
    report = create_report(read_history(files))
    if is_json:
        print_json(report)
    else:
        print(format_report(report))
    if not report.is_passed:
        raise VerificationError(f"failed checks: {', '.join(each.name for each in report.checks if each.violations)}")


async def _revoke_model(cluster_path: Path, recorder: Recorder, name: str) -> None:
    (model,) = (model for model in recorder.models if model.name == name)
    async with open_registry(cluster_path) as registry:
        await registry.revoke(Revocation(RevocationKind.MANIFEST, model.manifest_id))
        recorder.record_revocation([model])
