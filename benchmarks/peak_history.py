"""Records and checks a history at rates beyond `shardex faults record`, which is one process.

`record` sends one phase (see schedules.py) from several processes, as the co-op's only client, while something else
injects the faults. `look-up` asks the ledger about a sample of the requests, because asking about all takes too long.
`check` runs the checkers of `shardex faults check`, and compares every member's job count with what clients saw.
See docs/scale.md.
"""

import asyncio
import collections
import gc
import math
import multiprocessing
import os
import random
import re
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import aiohttp
import typer
from msgspec.structs import replace
from schedules import create_schedule, format_surge

from shardex.cli.options import ClusterOption, print_json, run_async
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.client import open_registry
from shardex.cluster.description import ClusterDescription, read_cluster_file
from shardex.errors import ShardexError
from shardex.ledger.views import JobState, JobView
from shardex.manifest.limits import MAX_BLOCK_COUNT
from shardex.testing.answers import find_wrong_answers
from shardex.testing.faults import history
from shardex.testing.faults.checkers import CHECKERS, check_answers
from shardex.testing.faults.recorder import Recorder, open_recorder
from shardex.testing.load import fetch_target_models
from shardex.testing.load_client import LoadTarget, RequestResult
from shardex.testing.load_monitor import collect_samples
from shardex.testing.load_processes import run_load
from shardex.testing.load_report import summarize_run
from shardex.trust.revocation import Revocation, RevocationKind

CORE_COUNT = len(os.sched_getaffinity(0))
LOOKUPS_PER_GATEWAY = 2
MAX_LOOKUP_ATTEMPT_COUNT = 5
SHOWN_VIOLATION_COUNT = 5

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
_inherited_histories: list[history.History] = []  # Forked workers read it, so that it is never pickled.


def create_request_event(result: RequestResult, target: LoadTarget, started_at_s: float) -> history.Request:
    """The end of the stream stands in for the time of its last token, which makes P3 stricter."""
    scheduled_at_s = started_at_s + result.arrival.arrival_s
    ended_at_s = scheduled_at_s + result.ended_s
    status_match = re.match(r"HTTP (\d+)", result.error)
    jobs = list(map(history.PaidJob, result.member_ids, result.block_indexes, result.job_credits))
    return history.Request(
        target.models[result.arrival.model_index].name,
        result.arrival,
        target.temperature,
        sent_at_s=scheduled_at_s + result.sent_s,
        api_url=result.api_url,
        status=int(status_match[1]) if status_match else 200 if result.request_id else 0,
        request_id=result.request_id,
        token_ids=list(result.token_ids),
        last_token_at_s=ended_at_s if result.token_ids else 0.0,
        ended_at_s=ended_at_s,
        jobs=jobs if result.outcome == "completed" else None,
        error=result.error,
    )


async def look_up_request(client: ApiClient, request_id: str) -> history.RequestLookup:
    for _ in range(MAX_LOOKUP_ATTEMPT_COUNT):
        try:
            body = await client.get_json(f"/v1/requests/{request_id}")
            return history.RequestLookup.from_response(body)
        except (ShardexError, aiohttp.ClientError) as error:
            message = str(error)
            if isinstance(error, ApiError) and error.status == 404:
                break
            await asyncio.sleep(1)
    return history.RequestLookup(request_id, None, error=message)


async def record_lookups(
    description: ClusterDescription, request_ids: list[str], record_event: history.RecordEvent
) -> None:
    async def look_up_remaining(api_url: str) -> None:
        async with ApiClient([api_url], description.admin_key) as client:
            while request_ids:
                record_event(await look_up_request(client, request_ids.pop()))

    await asyncio.gather(*map(look_up_remaining, description.api_urls * LOOKUPS_PER_GATEWAY))


async def revoke_last_model(cluster_path: Path, recorder: Recorder, delay_s: float) -> None:
    async with open_registry(cluster_path) as registry:
        await asyncio.sleep(delay_s)
        await registry.revoke(Revocation(RevocationKind.MANIFEST, recorder.models[-1].manifest_id))
        recorder.record_revocation(recorder.models[-1:])


async def wait_for_checks(description: ClusterDescription, timeout_s: float = 60.0) -> None:
    deadline_s = time.monotonic() + timeout_s
    async with ApiClient(description.api_urls, description.admin_key) as client:
        while (await client.get_json("/v1/audits"))["oldest_unresolved_s"] and time.monotonic() < deadline_s:
            await asyncio.sleep(1)


@app.command("record")
def record_history(
    phase: str,
    cluster_path: ClusterOption,
    output: Annotated[Path, typer.Option(help="The history file to create.")],
    seed: int | None = None,
    round_trip_s: Annotated[float, typer.Option(help="Injected. Each edge adds half of it to a token's time.")] = 0,
    check_fraction: float = 0.003,
    clients: int = CORE_COUNT,
    revoke_after_s: Annotated[float, typer.Option(help="When to revoke the last model; 0 means never.")] = 0,
) -> None:
    """Write the history, and print the report of `shardex bench inference --json` without revoked requests."""
    description = read_cluster_file(cluster_path)

    async def run_recorder(record_event: history.RecordEvent) -> None:
        models = await fetch_target_models(description, network_s_per_edge=round_trip_s / 2)
        target = LoadTarget(description.api_urls, description.api_key, models)
        schedule = create_schedule(phase, len(models), seed)
        names = {model.name for model in models}
        directories = {each.name: Path(each.directory) for each in description.models if each.name in names}
        async with open_recorder(description, record_event) as recorder:
            await recorder.add_models(directories)
            await wait_for_checks(description)
            await recorder.record_ledger()
            with collect_samples(replace(description, nodes=[])) as samples:
                load = asyncio.create_task(asyncio.to_thread(run_load, target, schedule.arrivals, clients, []))
                if revoke_after_s:
                    await revoke_last_model(cluster_path, recorder, revoke_after_s)
                run = await load
        for result in run.results:
            record_event(create_request_event(result, target, run.started_at_s))
        run = run._replace(results=[result for result in run.results if not result.error.endswith("revoked")])
        completed = [result for result in run.results if result.outcome == "completed"]
        checked = random.sample(completed, math.ceil(check_fraction * len(completed)))
        wrong_results = find_wrong_answers(target, list(directories.values()), checked, CORE_COUNT)
        report = summarize_run(run, schedule.duration_s, len(checked), wrong_results, description.nodes, samples)
        print_json(report)
        if schedule.surge:
            print(format_surge(schedule, [second.miss_counts for second in report.series]), file=sys.stderr)

    with history.create_history(output) as record_event:
        for node in description.nodes:
            if node.behavior:
                record_event(history.Misbehavior(node.id, node.behavior))
        run_async(run_recorder(record_event))


@app.command("look-up")
def record_final_state(
    recorded_path: Annotated[Path, typer.Argument(help="The output of `record`.")],
    cluster_path: ClusterOption,
    output: Annotated[Path, typer.Option(help="The history file to create.")],
    sample_fraction: float = 0.02,
) -> None:
    """Look up a random sample, every request that failed, and every request with a retry."""
    description = read_cluster_file(cluster_path)
    gc.disable()
    requests = [each for each in history.read_history([recorded_path]).list_events(history.Request) if each.request_id]

    async def run_recorder(record_event: history.RecordEvent) -> None:
        await wait_for_checks(description)
        request_ids = [
            request.request_id
            for request in requests
            if request.jobs is None
            or random.random() < sample_fraction
            or sum(job.block_index == 0 for job in request.jobs) > 1
        ]
        random.shuffle(request_ids)  # Consecutive requests are in one segment, and so on one host.
        print(f"Looking up {len(request_ids)} of {len(requests)} requests", flush=True)
        await record_lookups(description, request_ids, record_event)
        async with open_recorder(description, record_event) as recorder:
            await recorder.record_ledger()

    with history.create_history(output) as record_event:
        run_async(run_recorder(record_event))


def add_expected_lookups(events: history.History) -> None:
    """Give each acknowledged request outside the sample the record that it should have. Only totals test these."""
    lookups = events.list_events(history.RequestLookup)
    sampled_ids = {lookup.request_id for lookup in lookups}
    members = events.list_events(history.LedgerSnapshot)[-1].members
    states = {each.id: JobState.VOIDED if each.state == "convicted" else JobState.PENDING for each in members}
    for request in events.list_events(history.Request):
        if request.jobs is not None and request.request_id not in sampled_ids:
            jobs = [JobView(job.member_id, job.block_index, job.credit, states[job.member_id]) for job in request.jobs]
            is_tainted = any(job.state == JobState.VOIDED for job in jobs)
            lookups.append(history.RequestLookup(request.request_id, jobs, is_tainted))


def check_job_counts(events: history.History) -> Iterator[str | None]:
    """A lost receipt lowers its member's job count, and a duplicate raises it. Screens do not count."""
    first, last = events.list_events(history.LedgerSnapshot)
    expected_counts = collections.Counter({member.id: member.job_count for member in first.members})
    lookups = events.list_events(history.RequestLookup)
    expected_counts.update(job.member_id for lookup in lookups for job in lookup.jobs or [])
    for member in last.members:
        is_short = member.job_count < expected_counts[member.id]
        yield f"{member.id[:12]} has {member.job_count} of {expected_counts[member.id]} jobs" if is_short else None
    surplus_count = sum(member.job_count for member in last.members) - expected_counts.total()
    unknown_count = sum(not each.request_id and not each.status for each in events.list_events(history.Request))
    description = f"{surplus_count} jobs that no client saw, and {unknown_count} requests without a response"
    print(description)
    yield description if surplus_count > unknown_count * MAX_BLOCK_COUNT else None


def check_answer_share(worker_index: int, stride: int) -> list[str | None]:
    (events,) = _inherited_histories
    shared_types = (history.Model, history.Misbehavior, history.RequestLookup)
    shared_events = [event for event_type in shared_types for event in events.list_events(event_type)]
    requests = sorted(events.list_events(history.Request)[worker_index::stride], key=lambda each: each.model_name)
    return list(check_answers(history.History([*shared_events, *requests])))


@app.command("check")
def check_history(files: list[Path], check_fraction: float = 1.0) -> None:
    """Run every checker, and check `check_fraction` of the answers. Set OPENBLAS_NUM_THREADS=1."""
    gc.disable()  # Collections would rescan millions of events.
    events = history.read_history(files)
    events.list_events(history.LedgerSnapshot).sort(key=lambda snapshot: snapshot.time_s)
    print(f"{len(events.list_events(history.RequestLookup))} requests were looked up")
    add_expected_lookups(events)
    _inherited_histories.append(events)
    with multiprocessing.get_context("fork").Pool(CORE_COUNT) as pool:
        stride = round(CORE_COUNT / check_fraction)
        answer_shares = pool.starmap_async(check_answer_share, [(index, stride) for index in range(CORE_COUNT)])
        findings = {name: list(checker(events)) for name, checker in CHECKERS.items() if checker is not check_answers}
        findings["job counts"] = list(check_job_counts(events))
        findings["answers"] = [finding for share in answer_shares.get() for finding in share]
    for name, items in findings.items():
        violations = list(filter(None, items))
        print(
            f"{name}: {len(violations)} violations in {len(items)} observations",
            *violations[:SHOWN_VIOLATION_COUNT],
            sep="\n  ",
        )
    if any(any(items) for items in findings.values()):
        raise typer.Exit(1)


if __name__ == "__main__":
    app()
