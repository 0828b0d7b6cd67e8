"""After a load, reduces the ledger's records to one row per request, on all load machines in parallel.

A lookup through the API costs the store too much to repeat a million times. So each machine reads its share of the
archive and of the logs, and looks up only a sample. All requests must be streamed, because reversals are not applied.
"""

import asyncio
import collections
import contextlib
import dataclasses
import os
import random
import time
from collections.abc import Iterable
from concurrent.futures import Executor
from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
import typer

from benchmarks.machines.provisioning import get_cluster_path
from shardex.accounting import layout
from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.archive_host import ReadSegment
from shardex.accounting.history import read_page
from shardex.accounting.log import HEADS_SELECTOR, get_last_sequences, iterate_logs, retry_on_truncation
from shardex.accounting.service import create_archive_client
from shardex.cli.options import run_async
from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import ClusterDescription, read_cluster_file
from shardex.cluster.operator import Operator
from shardex.errors import ShardexError
from shardex.ledger.packing import StoredBatch
from shardex.ledger.records import RequestRecord
from shardex.ledger.request_id import parse_request_id
from shardex.ledger.segment import list_segment_batches
from shardex.ledger.views import BalanceView
from shardex.store.interface import Selector, Store
from shardex.tasks import retry_until_available
from shardex.testing.faults.history import MemberAccount, RequestLookup
from shardex.testing.faults.observer import open_endpoint
from shardex.testing.load import ACCOUNT_PREFIX
from shardex.testing.load_history import (
    REQUEST_DTYPE,
    LoadSummary,
    Table,
    compute_jobs_digest,
    get_request_key,
    read_table,
    write_table,
)
from shardex.testing.process_pool import create_process_pool
from shardex.trust.identity import Role

REVISIONS_PER_SHARE = 4096  # Several segments, so that few are read by two machines.
CONCURRENT_SEGMENT_COUNT = 32
CONCURRENT_LOOKUP_COUNT = 8
MAX_CLOCK_SKEW_S = 2.0
RECORD_DELAY_S = 35.0  # A closed stream is held for 30 s before its last record.
LOOKUP_DURATION_S = 20.0
MIN_IDLE_DURATION_S = 2.0

CHARGE_DTYPE = np.dtype(
    [
        ("key", "u8"),
        ("account_index", "u4"),
        ("credit", "i8"),
        ("fee", "i8"),
        ("jobs_digest", "u4"),
        ("has_cheater", "?"),
    ]
)


class LedgerTotals(msgspec.Struct):
    """The sums over some records, of any run."""

    spent_credits: dict[str, int] = {}  # By account ID.
    job_credits: dict[str, int] = {}  # By member ID, as are the next two fields.
    screen_credits: dict[str, int] = {}
    job_counts: dict[str, int] = {}
    cheater_credits: dict[str, int] = {}  # By "MEMBER_ID ACCOUNT_ID".


class Accounts(msgspec.Struct):
    members: list[MemberAccount]
    balances: list[BalanceView]


class LedgerSummary(msgspec.Struct):
    machine_index: int
    time_s: float  # Of `accounts`.
    accounts: Accounts
    is_idle: bool  # `accounts` did not change while the last records were read.
    totals: LedgerTotals
    sequences: dict[str, list[int]]  # The batches that this machine has read, by writer ID.
    last_sequences: dict[str, int]
    conservation_violations: list[str]
    oldest_check_s: float
    prices: dict[str, int]  # By model name: the whole chain's credit per position.
    behaviors: dict[str, str]  # By member ID, for those that are not honest.
    lookups: list[RequestLookup]


class Share(NamedTuple):
    machine_index: int
    machine_count: int
    first_created_at_ms: float  # Earlier requests belong to another run, and get no row.
    cheater_ids: frozenset[str]

    def has_revisions(self, first_revision: int, last_revision: int) -> bool:
        indexes = range(first_revision // REVISIONS_PER_SHARE, last_revision // REVISIONS_PER_SHARE + 1)
        return any(index % self.machine_count == self.machine_index for index in indexes)


class Reduction(NamedTuple):
    charges: Table
    totals: LedgerTotals
    positions: list[tuple[str, int]]  # The writer ID and sequence of each batch.


def add_totals(parts: Iterable[LedgerTotals]) -> LedgerTotals:
    counters = [collections.Counter() for _ in LedgerTotals.__struct_fields__]
    for part in parts:
        for counter, values in zip(counters, msgspec.structs.astuple(part), strict=True):
            counter.update(values)
    return LedgerTotals(*counters)


def merge_charges(tables: list[Table]) -> Table:
    """Return one row per key and account, in the order of the keys."""
    rows = np.concatenate(tables)
    rows = rows[np.lexsort((rows["account_index"], rows["key"]))]
    is_first = np.ones(len(rows), bool)
    is_first[1:] = (rows["key"][1:] != rows["key"][:-1]) | (rows["account_index"][1:] != rows["account_index"][:-1])
    merged = rows[is_first]
    for name in ("credit", "fee", "jobs_digest", "has_cheater"):
        merged[name] = np.add.reduceat(rows[name], np.flatnonzero(is_first), dtype=rows[name].dtype)
    return merged


def reduce_records(records: Iterable[RequestRecord], share: Share) -> tuple[Table, LedgerTotals]:
    rows, totals = [], add_totals([])
    for record in records:
        jobs, has_cheater = [], False
        for job_index, job in enumerate(record.jobs):
            receipt, credit, payer_id = job.signed_receipt.receipt, job.added_credit, record.get_payer_id(job_index)
            jobs.append((receipt.member_id, receipt.block_index, credit))
            totals.spent_credits[payer_id] += credit
            (totals.screen_credits if record.is_screen else totals.job_credits)[receipt.member_id] += credit
            totals.job_counts[receipt.member_id] += job.prior_credit is None and not record.is_screen
            if receipt.member_id in share.cheater_ids:
                totals.cheater_credits[f"{receipt.member_id} {payer_id}"] += credit
                has_cheater = True
        totals.spent_credits[record.account_id] += record.fee
        if record.account_id.startswith(ACCOUNT_PREFIX):
            request_id, account_index = record.client_request_id, int(record.account_id.removeprefix(ACCOUNT_PREFIX))
            if parse_request_id(request_id).created_at_ms >= share.first_created_at_ms:
                figures = sum(credit for _, _, credit in jobs), record.fee, compute_jobs_digest(jobs), has_cheater
                rows.append((get_request_key(request_id), account_index, *figures))
    return np.array(rows, CHARGE_DTYPE), totals


def reduce_batches(batches: list[StoredBatch], share: Share) -> Reduction:
    batches = [stored for stored in batches if share.has_revisions(stored.revision, stored.revision)]
    records = (record for stored in batches for record in stored.decode_batch().requests)
    return Reduction(*reduce_records(records, share), [(stored.writer_id, stored.sequence) for stored in batches])


def reduce_segment(name: str, content: bytes, share: Share) -> Reduction:
    return reduce_batches(list_segment_batches(name, content), share)


@dataclasses.dataclass
class LedgerScanner:
    store: Store
    archive: ArchiveClient
    executor: Executor
    share: Share
    segment_reductions: dict[str, Reduction] = dataclasses.field(default_factory=dict)  # By name.

    async def scan_ledger(self) -> tuple[list[Reduction], dict[str, int]]:
        """Return this machine's share of the present batches, and each log's last sequence."""
        state, last_sequences, batches = await retry_on_truncation(self._read_logs)
        segments = [
            segment
            for page in state.pages
            for segment in await read_page(self.store, page)
            if segment.span.last_revision <= page.span.last_revision  # `batches` has those of later segments.
            if self.share.has_revisions(segment.span.first_revision, segment.span.last_revision)
            if segment.name not in self.segment_reductions
        ]
        await asyncio.gather(*(self._reduce_segments(segments) for _ in range(CONCURRENT_SEGMENT_COUNT)))
        reduction = await asyncio.wrap_future(self.executor.submit(reduce_batches, batches, self.share))
        return [*self.segment_reductions.values(), reduction], last_sequences

    async def _read_logs(self) -> tuple[layout.ArchiveState, dict[str, int], list[StoredBatch]]:
        snapshot = await self.store.read(HEADS_SELECTOR, Selector(layout.ARCHIVE_KEY))
        state = layout.decode_entry(snapshot, layout.ARCHIVE_KEY, layout.ArchiveState)
        last_sequences = get_last_sequences(snapshot)
        return state, last_sequences, [each async for each in iterate_logs(self.store, state.sequences, last_sequences)]

    async def _reduce_segments(self, segments: list[layout.Segment]) -> None:
        while segments:
            segment = segments.pop()
            content = await self.archive.call_any_host(segment.holder_ids, ReadSegment(segment.name))
            future = self.executor.submit(reduce_segment, segment.name, content, self.share)
            self.segment_reductions[segment.name] = await asyncio.wrap_future(future)


def open_admin_client(description: ClusterDescription) -> ApiClient:
    return ApiClient(random.sample(description.api_urls, len(description.api_urls)), description.admin_key)


async def fetch_json(client: ApiClient, path: str) -> Any:
    while True:
        try:
            return await client.get_json(path)
        except ShardexError as error:
            typer.echo(f"GET {path} failed, and is repeated: {error}", err=True)
            await asyncio.sleep(1)


async def fetch_accounts(client: ApiClient) -> Accounts:
    members, balances = await asyncio.gather(fetch_json(client, "/v1/members"), fetch_json(client, "/v1/balances"))
    members = sorted(members["data"], key=lambda member: member["id"])
    return msgspec.convert({"members": members, "balances": balances["data"]}, Accounts)


async def fetch_lookups(description: ClusterDescription, load: LoadSummary) -> list[RequestLookup]:
    """Look up as many of the sample's completed requests as LOOKUP_DURATION_S allows."""
    request_ids, lookups = [each.request_id for each in load.sample if each.outcome == "completed"], []
    random.shuffle(request_ids)

    async def look_up_remaining() -> None:
        async with open_admin_client(description) as client:
            while request_ids:
                request_id = request_ids.pop()
                try:
                    lookups.append(RequestLookup.from_response(await client.get_json(f"/v1/requests/{request_id}")))
                except ShardexError as error:
                    lookups.append(RequestLookup(request_id, None, error=str(error)))

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(LOOKUP_DURATION_S):
            await asyncio.gather(*(look_up_remaining() for _ in range(CONCURRENT_LOOKUP_COUNT)))
    return lookups


async def summarize_ledger(
    description: ClusterDescription, load: LoadSummary, scanner: LedgerScanner, deadline_s: float
) -> tuple[LedgerSummary, Table]:
    started_at_s = time.monotonic()
    lookups, _ = await asyncio.gather(fetch_lookups(description, load), retry_until_available(scanner.scan_ledger))
    typer.echo(f"Read the archive and {len(lookups)} lookups in {time.monotonic() - started_at_s:.0f} s", err=True)
    await asyncio.sleep(load.last_ended_at_s + RECORD_DELAY_S - time.time())
    async with open_admin_client(description) as client:
        later_accounts = await fetch_accounts(client)
        while True:
            time_s, accounts = time.time(), later_accounts
            reductions, last_sequences = await retry_until_available(scanner.scan_ledger)
            await asyncio.sleep(time_s + MIN_IDLE_DURATION_S - time.time())
            later_accounts = await fetch_accounts(client)
            if (is_idle := accounts.balances == later_accounts.balances) or time.monotonic() > deadline_s:
                break
        paths = "/v1/ledger", "/v1/audits", "/v1/models"
        conservation, audits, models = await asyncio.gather(*(fetch_json(client, path) for path in paths))
    sequences = collections.defaultdict(list)
    for writer_id, sequence in sorted(position for each in reductions for position in each.positions):
        sequences[writer_id].append(sequence)
    summary = LedgerSummary(
        load.machine_index,
        time_s,
        later_accounts,  # The members of the earlier query may be older than its balances.
        is_idle,
        add_totals(each.totals for each in reductions),
        sequences,
        last_sequences,
        conservation["violations"],
        audits["oldest_unresolved_s"],
        {model["id"]: model["credit_per_token"] for model in models["data"]},
        {node.id: node.behavior for node in description.nodes if node.behavior},
        lookups,
    )
    return summary, merge_charges([each.charges for each in reductions])


def get_export_path(history_path: Path) -> Path:
    return history_path.with_suffix(".ledger.npz")


def export_ledger(
    plan_directory: Path,
    history_path: Annotated[Path, typer.Argument(help="This machine's `bench inference --history`, as NAME.npz.")],
    idle_timeout_s: Annotated[float, typer.Option(help="How long to wait for the balances to stop changing.")] = 70,
) -> None:
    """Write NAME.ledger.npz. Run it on every load machine once the load has ended, and before any other load."""
    cluster_path, deadline_s = get_cluster_path(plan_directory), time.monotonic() + idle_timeout_s
    description, operator = read_cluster_file(cluster_path), Operator.from_cluster_file(cluster_path)
    load, _ = read_table(history_path, LoadSummary, REQUEST_DTYPE)
    cheater_ids = frozenset(node.id for node in description.nodes if node.behavior)
    share = Share(load.machine_index, load.machine_count, 1000 * (load.first_sent_at_s - MAX_CLOCK_SKEW_S), cheater_ids)

    async def read_ledger(executor: Executor) -> tuple[LedgerSummary, Table]:
        with open_endpoint(operator, Role.COORDINATOR) as endpoint:  # Hosts send segments only to a coordinator.
            async with operator.open_registry() as registry:
                scanner = LedgerScanner(registry.store, create_archive_client(registry, endpoint, {}), executor, share)
                return await summarize_ledger(description, load, scanner, deadline_s)

    with create_process_pool(len(os.sched_getaffinity(0))) as executor:
        summary, charges = run_async(read_ledger(executor))
    write_table(get_export_path(history_path), summary, charges)
    print(f"Exported {len(charges):,} charges {time.time() - load.last_ended_at_s:.0f} s after the load's end")
