"""Seconds from conviction to refund, with a large archive and under load: python -m benchmarks.refunds --help

Two coordinators and a replica start on a generated history, which is kept in --history-dir for later runs. The
cheaters have jobs only in that history. The run fails if an account's refunds differ from what it paid for voided jobs.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import itertools
import math
import multiprocessing
import os
import random
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import uvloop

from benchmarks.ledger import get_cpu_s
from benchmarks.settlement import start_process
from shardex.accounting import layout, service
from shardex.accounting.appender import LogAppender
from shardex.accounting.archiver import PAGE_SEGMENT_COUNT
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state
from shardex.accounting.revisions import stamp_value
from shardex.accounting.settler import MAX_ROUND_SIZE_BYTES
from shardex.cluster.operator import Operator
from shardex.ledger.batch import Batch
from shardex.ledger.encoding import encode_value
from shardex.ledger.packing import StoredBatch, encode_batch
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Disposition, RequestRecord
from shardex.ledger.request_id import create_request_id
from shardex.ledger.segment import build_segment, merge_spans
from shardex.registry.registry import Registry
from shardex.store.connect import open_store
from shardex.store.credentials import CREDENTIALS_FILE_NAME
from shardex.store.interface import Entry, Selector, split_into_batches
from shardex.store.table import Table
from shardex.store.versions import require_current_format
from shardex.trust.identity import Role
from tests.accounting.simulation import MemoryStore, StoreClient
from tests.ledger.builders import create_job
from tests.store.etcd_cluster import EtcdCluster, find_free_ports

PROCESS_COUNT = 4  # That generate the history, and then the load.
BATCH_REQUEST_COUNT = 12
SEGMENT_BATCH_COUNT = 320
ROUND_SEGMENT_COUNT = 2
JOBS_PER_REQUEST = 6
JOB_CREDIT = 28
HISTORY_WRITER_ID = "0" * 16
CHEATER_COUNT = 180
# A late cheater joins for the last 3% of the history. A steady one works at the mean rate throughout. A sparse one
# works at half that rate, so that none of its credit settles.
CHEATER_KINDS = ("late", "steady", "sparse")
CHEATERS = {f"{index:04x}" + "f" * 60: CHEATER_KINDS[index % 3] for index in range(CHEATER_COUNT)}


class GeneratedHistory(msgspec.Struct):
    values: dict[str, bytes]  # The store's content, without the catalog.
    segments: list[layout.Segment]
    cheater_jobs: list[tuple[str, int, str]]  # Member ID, revision, payer ID.


class ImmediateStoreClient(StoreClient):
    async def _call_store(self, operation):
        return operation()


@functools.cache
def get_cumulative_weights(account_count):
    return list(itertools.accumulate(1 / rank for rank in range(1, account_count + 1)))


def create_batch(options, member_ids, writer_id, sequence):
    batch, weights = Batch(withdrawals=collections.Counter()), get_cumulative_weights(options.accounts)
    for index in random.choices(range(options.accounts), cum_weights=weights, k=BATCH_REQUEST_COUNT):
        jobs = [create_job(member_id, JOB_CREDIT) for member_id in random.choices(member_ids, k=JOBS_PER_REQUEST)]
        request_id = create_request_id(writer_id, sequence - 1, time.time())
        batch.requests.append(RequestRecord(request_id, f"account-{index}", time.time(), jobs))
        batch.withdrawals[f"account-{index}"] += JOBS_PER_REQUEST * JOB_CREDIT
    return batch


def generate_segment(options, segment_count, segment_index):
    weights = {"late": 2 * (segment_index >= int(0.97 * segment_count)), "steady": 2, "sparse": 1}
    member_ids = [f"{index:064x}" for index in range(options.members)] * 2
    member_ids += [member_id for member_id, kind in CHEATERS.items() for _ in range(weights[kind])]
    batches, cheater_jobs = [], []
    for revision in range(segment_index * SEGMENT_BATCH_COUNT + 1, (segment_index + 1) * SEGMENT_BATCH_COUNT + 1):
        batch = create_batch(options, member_ids, HISTORY_WRITER_ID, revision)
        for request in batch.requests:
            chain_ids = (job.signed_receipt.receipt.member_id for job in request.jobs)
            cheater_jobs += [(each, revision, request.account_id) for each in chain_ids if each in CHEATERS]
        batches.append(StoredBatch(revision, HISTORY_WRITER_ID, revision, encode_batch(batch)))
    name, span, content = build_segment(batches)
    (options.history_dir / name).write_bytes(content)
    return layout.Segment(name, span, ()), batches, cheater_jobs


async def generate_history(options):
    """Write the segments in parallel, and apply their batches with the production settler."""
    segment_count = round(options.receipts / (SEGMENT_BATCH_COUNT * BATCH_REQUEST_COUNT * JOBS_PER_REQUEST))
    memory, history = MemoryStore(), GeneratedHistory({}, [], [])
    store = ImmediateStoreClient(memory, None)
    settlement = service.Settlement(
        store, Table(store, "convictions", str), Table(store, "suspensions", str), None, "", math.inf
    )
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        futures = (executor.submit(generate_segment, options, segment_count, index) for index in range(segment_count))
        pending = collections.deque(itertools.islice(futures, 2 * PROCESS_COUNT))
        while pending:
            segment, batches, cheater_jobs = pending.popleft().result()
            pending.extend(itertools.islice(futures, 1))
            history.segments.append(segment)
            history.cheater_jobs += cheater_jobs
            for stored in batches:
                key = layout.get_batch_key(HISTORY_WRITER_ID, stored.sequence)
                memory.entries[key] = Entry(stamp_value(stored.encoded, 0), stored.revision)
            if len(history.segments) % ROUND_SEGMENT_COUNT == 0 or not pending:
                head = layout.Head(sequence=stored.sequence, replay_sequence=stored.sequence + 1)
                memory.apply_transaction({}, {layout.HEAD_PREFIX + HISTORY_WRITER_ID: encode_value(head)}, ())
                while await settlement._settler._run_round(MAX_ROUND_SIZE_BYTES):  # `run` would pause between rounds.
                    pass
                await settlement._payer_index.compact_next_partition()
                memory.apply_transaction({}, {}, [key for key in memory.entries if key.startswith(layout.BATCH_PREFIX)])
    history.values = {key: entry.value for key, entry in memory.entries.items()}
    return history


async def load_history(store, history, holder_ids):
    await require_current_format(store)
    last_revision, now_s = history.segments[-1].span.last_revision, time.time()
    state = layout.ArchiveState({HISTORY_WRITER_ID: last_revision})
    values = {layout.ARCHIVE_KEY: state, layout.REVISION_OFFSET_KEY: last_revision}
    for start in range(0, len(history.segments), PAGE_SEGMENT_COUNT):
        segments = history.segments[start : start + PAGE_SEGMENT_COUNT]
        state.pages.append(page := layout.CatalogPage(merge_spans([each.span for each in segments]), now_s, now_s))
        values[layout.get_page_key(page)] = [layout.Segment(each.name, each.span, holder_ids) for each in segments]
    for puts in split_into_batches(history.values | {key: encode_value(value) for key, value in values.items()}):
        await store.transact({}, puts)


def run_load_process(options, connect_store, process_index):
    """Append batches to a share of the gateways' logs, open loop. Return their latencies from the scheduled times."""
    interval_s = options.gateways * BATCH_REQUEST_COUNT * JOBS_PER_REQUEST / options.rate
    member_ids, latencies_s = [f"{index:064x}" for index in range(options.members)], []

    async def append_batches(store):
        writer_id = os.urandom(8).hex()
        appender = LogAppender(store, writer_id)
        await appender.claim_log()
        scheduled_at_s = time.monotonic()
        for _ in range(round(options.duration_s / interval_s)):
            scheduled_at_s += interval_s
            await asyncio.sleep(scheduled_at_s - time.monotonic())
            await appender.append_batch(create_batch(options, member_ids, writer_id, appender.head.sequence + 1), {})
            latencies_s.append(time.monotonic() - scheduled_at_s)

    async def run_gateways():
        store = connect_store()
        await asyncio.gather(*(append_batches(store) for _ in range(process_index, options.gateways, PROCESS_COUNT)))
        await store.close()

    uvloop.run(run_gateways())
    return latencies_s


class Scenario:
    """Convicts the cheaters in four phases, and records when each one's refunds are in the checkpoint."""

    def __init__(self, store, coordinators):
        self.store, self.coordinators, self.registry = store, coordinators, Registry(store)
        self.cheater_ids = iter(CHEATERS)
        self.phases = collections.defaultdict(list)
        self.convicted_at_s, self.delays_s = {}, {}

    async def convict_cheaters(self, phase, count, interval_s=0.0):
        snapshot = await self.store.read(Selector(layout.BATCH_PREFIX, is_prefix=True, keys_only=True))
        print(f"{phase} begins with {len(snapshot.entries):,} batches in the store", flush=True)
        for member_id in itertools.islice(self.cheater_ids, count):
            await self.registry.convict(member_id, "benchmark", b"")
            self.convicted_at_s[member_id] = time.monotonic()
            self.phases[phase].append(member_id)
            await asyncio.sleep(interval_s)

    async def get_leader(self):
        snapshot = await self.store.read(Selector(layout.SUMMARY_KEY))
        return self.coordinators[layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).settler_id]

    async def run_phases(self, receipt_rate):
        await asyncio.sleep(10)
        (settler,) = (await self.get_leader()).children()
        started_cpu_s = get_cpu_s([settler])
        await asyncio.sleep(20)
        cpu_us = 1e6 * (get_cpu_s([settler]) - started_cpu_s) / (20 * receipt_rate)
        print(f"settler without convictions: {cpu_us:.1f} CPU us per receipt, {settler.memory_info().rss >> 20} MiB")
        await self.convict_cheaters("trickle", 15, interval_s=1.0)
        await self.convict_cheaters("burst", 120)
        # The archiver stops at a batch with an open check.
        appender, job = LogAppender(self.store, "1" * 16), create_job("0" * 64, 0, Disposition.REPLICA)
        await appender.claim_log()
        request = RequestRecord(create_request_id("1" * 16, 1, time.time()), TREASURY_ACCOUNT_ID, time.time(), [job])
        await appender.append_batch(Batch(requests=[request]), {})
        for _ in range(60):
            await asyncio.sleep(0.5)
            await appender.append_batch(Batch(), {})
        await self.convict_cheaters("archive backlog", 24)
        await asyncio.sleep(8)
        (await self.get_leader()).kill()
        await self.convict_cheaters("takeover", 21)

    async def wait_for_refunds(self):
        while len(self.delays_s) < CHEATER_COUNT:
            await asyncio.sleep(0.25)
            members = decode_state(await self.store.read(Selector(layout.MEMBERS_PREFIX, is_prefix=True))).members
            for member_id, convicted_at_s in self.convicted_at_s.items():
                if members[member_id].voided_revision is not None and not members[member_id].unrefunded_credit:
                    self.delays_s.setdefault(member_id, time.monotonic() - convicted_at_s)

    def print_delays(self):
        kinds = {kind: [each for each in CHEATERS if CHEATERS[each] == kind] for kind in CHEATER_KINDS}
        for name, member_ids in (self.phases | kinds).items():
            delays_s = [self.delays_s[each] for each in member_ids if each in self.delays_s]
            line = f"{name}: {len(delays_s)} of {len(member_ids)} refunded"
            if delays_s:
                line += f", median {statistics.median(delays_s):.1f} s, max {max(delays_s):.1f} s"
            if times_s := [self.convicted_at_s[each] for each in member_ids if each not in self.delays_s]:
                line += f"; the oldest of the rest has waited {time.monotonic() - min(times_s):.0f} s"
            print(line)


async def verify_refunds(store, history):
    state, expected = decode_state(await store.read(*CHECKPOINT_SELECTORS)), collections.Counter()
    for member_id, revision, payer_id in history.cheater_jobs:
        member = state.members[member_id]
        if member.voided_revision is not None and not member.unrefunded_credit and revision > member.settled_revision:
            expected[payer_id] += JOB_CREDIT
    assert {key: each.refunded_credit for key, each in state.accounts.items() if each.refunded_credit} == expected
    print(f"exact: {expected.total():,} credits refunded to {len(expected):,} accounts")


async def measure_refunds(options, resources, history):
    directory = Path(resources.enter_context(tempfile.TemporaryDirectory(dir=options.history_dir)))
    etcd = resources.enter_context(EtcdCluster(directory))
    await etcd.wait_until_serving()
    ports, url = find_free_ports(3), "etcd://" + ",".join(address.client_address for address in etcd.addresses)
    operator = Operator.create(directory / "operator", [f"127.0.0.1:{port}" for port in ports[:2]], url)
    (operator.path / CREDENTIALS_FILE_NAME).write_bytes(msgspec.json.encode(etcd.cluster.credentials))
    store, commands = etcd.open_store(timeout_s=60), {}
    for role, port in zip((Role.COORDINATOR, Role.COORDINATOR, Role.REPLICA), ports, strict=True):
        path = directory / f"{role}-{port}"
        node_id, _ = operator.provision_node(path, role, {"listen_port": port, "log_level": "error"})
        commands[node_id] = "-m", "shardex", role, "--data-dir", path
        (path / "archive").mkdir()
        for segment in history.segments:
            os.link(options.history_dir / segment.name, path / "archive" / segment.name)
    await load_history(store, history, tuple(commands))
    nodes = {key: start_process(resources, os.sched_getaffinity(0), *command) for key, command in commands.items()}
    await asyncio.sleep(3)
    scenario, connect_store = Scenario(store, nodes), functools.partial(open_store, url, etcd.cluster.credentials)
    with ProcessPoolExecutor(PROCESS_COUNT, multiprocessing.get_context("spawn")) as executor:
        loads = [executor.submit(run_load_process, options, connect_store, index) for index in range(PROCESS_COUNT)]
        refunds = asyncio.create_task(scenario.wait_for_refunds())
        await scenario.run_phases(options.rate)
        latencies_s = list(itertools.chain(*await asyncio.gather(*map(asyncio.wrap_future, loads))))
    print(f"{len(latencies_s):,} batches; commit p99 {statistics.quantiles(latencies_s, n=100)[98]:.2f} s")
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(refunds, options.timeout_s)
    scenario.print_delays()
    await verify_refunds(store, history)
    await store.close()


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--history-dir", type=Path, required=True, help="takes about 240 bytes per receipt")
    parser.add_argument("--receipts", type=int, default=18_000_000, help="in the history")
    parser.add_argument("--members", type=int, default=6000 - CHEATER_COUNT, help="besides the cheaters")
    parser.add_argument("--accounts", type=int, default=1000, help="with Zipf popularity")
    parser.add_argument("--gateways", type=int, default=32)
    parser.add_argument("--rate", type=float, default=24_000, help="receipts per second")
    parser.add_argument("--duration-s", type=float, default=100, help="of the load; the phases take about 90 s")
    parser.add_argument("--timeout-s", type=float, default=5, help="for the refunds that remain after the load")
    options = parser.parse_args()
    path = options.history_dir / f"history-{options.receipts}-{options.members}-{options.accounts}.msgpack"
    if not path.exists():
        options.history_dir.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.msgpack.encode(await generate_history(options)))
        os.sync()  # Otherwise the writeback of the segments delays etcd's commits.
    with contextlib.ExitStack() as resources:
        await measure_refunds(options, resources, msgspec.msgpack.decode(path.read_bytes(), type=GeneratedHistory))


if __name__ == "__main__":
    uvloop.run(main())
