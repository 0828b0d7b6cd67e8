"""Ledger throughput, CPU and query times: python -m benchmarks.ledger --help

One process runs all the gateways' writers under open-loop load, one runs settlement and two archive hosts, and this
one queries. The run fails unless the members' credit equals the acknowledged credit.
"""

import argparse
import asyncio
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

import psutil
import uvloop

from shardex.accounting import layout, writer
from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.archive_host import ArchiveHost
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS
from shardex.accounting.history import History
from shardex.accounting.log import HEADS_SELECTOR, decode_heads
from shardex.accounting.operations import grant_credit
from shardex.accounting.reader import LedgerReader
from shardex.accounting.service import Settlement
from shardex.errors import UnavailableError
from shardex.ledger.receipt import Receipt, SignedReceipt
from shardex.ledger.records import Disposition, JobRecord, Outcome, RequestRecord, Resolution
from shardex.model.job import Sampling
from shardex.store.connect import open_store
from shardex.store.interface import Selector
from shardex.store.table import Table
from shardex.tasks import start_task
from tests.store.etcd_cluster import EtcdCluster

JOBS_PER_REQUEST = 6
JOB_CREDIT = 28
CHECK_RATE = 0.12
REQUEST_DURATION_S = 0.1
CHECK_DURATION_S = 0.5


def create_archive_client(directory):
    return ArchiveClient(None, dict, {name: ArchiveHost(directory / name) for name in ("first", "second")})


def create_job(member_id, block_index):
    noise = os.urandom(144)
    receipt = Receipt(noise[:16], "a" * 64, block_index, member_id, 28, 24, Sampling(), noise[16:48], noise[48:80])
    disposition = Disposition.SCREEN if random.random() < CHECK_RATE else Disposition.UNDRAWN
    return JobRecord(SignedReceipt(receipt, noise[80:]), JOB_CREDIT, disposition)


async def generate_load(options, connect_store):
    """Return the acknowledged request IDs, the commit latencies and the CPU time."""
    writer.GROUP_COMMIT_INTERVAL_S = options.group_commit_interval_s
    store, loop = connect_store(), asyncio.get_running_loop()
    member_ids = [f"{index:064x}" for index in range(options.members)]
    account_weights = list(itertools.accumulate(1 / rank for rank in range(1, options.accounts + 1)))
    request_ids, latencies_s, fencings, refusals = [], [], [], []
    gateways = [
        writer.LedgerWriter(store, f"gateway-{index}", list, lambda: fencings.append(1))
        for index in range(options.gateways)
    ]
    for gateway in gateways:
        await gateway.start()
        start_task(gateway.run())

    async def run_request(gateway):
        request_id = gateway.create_request_id()
        (account_index,) = random.choices(range(options.accounts), cum_weights=account_weights)
        try:
            reservation = await gateway.reserve(f"account-{account_index}", JOBS_PER_REQUEST * JOB_CREDIT)
        except UnavailableError as error:
            refusals.append(error)
            return
        await asyncio.sleep(REQUEST_DURATION_S)
        jobs = [create_job(random.choice(member_ids), index) for index in range(JOBS_PER_REQUEST)]
        started_at_s = time.time()
        await gateway.commit(RequestRecord(request_id, reservation.account_id, started_at_s, jobs), reservation)
        latencies_s.append(time.time() - started_at_s)
        request_ids.append(request_id)
        for receipt in (job.signed_receipt.receipt for job in jobs if job.disposition):
            resolution = Resolution(receipt.ticket_id, receipt.block_index, receipt.member_id, Outcome.PASSED)
            loop.call_later(CHECK_DURATION_S, gateway.resolve, resolution)

    started_cpu_s, arrival_s = time.process_time(), time.monotonic()
    end_s = arrival_s + options.duration_s
    async with asyncio.TaskGroup() as tasks:
        while (arrival_s := arrival_s + random.expovariate(options.rate / JOBS_PER_REQUEST)) < end_s:
            if (delay_s := arrival_s - time.monotonic()) > 0:
                await asyncio.sleep(max(delay_s, 0.005))
            tasks.create_task(run_request(random.choice(gateways)))
    cpu_s = time.process_time() - started_cpu_s
    await asyncio.sleep(2 * CHECK_DURATION_S)
    await asyncio.gather(*(gateway.close() for gateway in gateways))
    print(f"fencings: {len(fencings)}; refused requests: {len(refusals)}", flush=True)
    return request_ids, latencies_s, cpu_s


def run_load_process(options, connect_store):
    return uvloop.run(generate_load(options, connect_store))


def run_settler_process(connect_store, directory):
    async def run_settlement():
        store, archive = connect_store(), create_archive_client(directory)
        await Settlement(
            store, Table(store, "convictions", str), Table(store, "suspensions", str), archive, "settler", math.inf
        ).run()

    uvloop.run(run_settlement())


def get_cpu_s(processes):
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def print_query_time(name, run_query, repeat_count=5):
    times_ms = []
    for _ in range(repeat_count):
        started_at_s = time.perf_counter()
        await run_query()
        times_ms.append(1000 * (time.perf_counter() - started_at_s))
        await asyncio.sleep(0.3)
    print(f"{name}: median {statistics.median(times_ms):.1f} ms, max {max(times_ms):.1f} ms")


async def measure_queries(store, directory, request_ids):
    convictions = Table(store, "convictions", str)
    reader = LedgerReader(
        store, convictions, Table(store, "suspensions", str), History(store, create_archive_client(directory))
    )
    await print_query_time("latest request", lambda: reader.get_request(request_ids[-1]))
    await print_query_time("random request", lambda: reader.get_request(random.choice(request_ids)), 15)
    await print_query_time("members", reader.list_members)
    await print_query_time("conservation check", reader.check_conservation)
    members = await reader.list_members()
    earned_credit = sum(member.pending_credit + member.settled_credit for member in members.values())
    assert earned_credit == len(request_ids) * JOBS_PER_REQUEST * JOB_CREDIT
    print(f"settled: {sum(member.settled_credit for member in members.values()) / earned_credit:.1%} of the credit")
    member_id, started_at_s = min(members), time.perf_counter()
    await convictions.put(member_id, "benchmark")
    while (report := await reader.check_conservation()).totals["unrefunded"]:
        await asyncio.sleep(0.1)
    print(f"conviction to refund: {time.perf_counter() - started_at_s:.1f} s")
    assert report.is_conserved, report.violations
    assert (await reader.get_balance("treasury")).refunded_credit == 0
    await print_query_time("latest 1,000 tainted requests", lambda: reader.list_tainted_requests(member_id), 3)


async def measure_ledger(options, connect_store, directory, store_processes):
    store, context = connect_store(), multiprocessing.get_context("spawn")
    for index in range(options.accounts):
        await grant_credit(store, f"account-{index}", 10**12)
    settler = context.Process(target=run_settler_process, args=(connect_store, directory), daemon=True)
    settler.start()
    await asyncio.sleep(2)
    settler_processes = [psutil.Process(settler.pid)]
    settler_cpu_s, store_cpu_s, max_lag_batch_count = -get_cpu_s(settler_processes), -get_cpu_s(store_processes), 0
    with ProcessPoolExecutor(1, context) as executor:
        load = asyncio.wrap_future(executor.submit(run_load_process, options, connect_store))
        while not (await asyncio.wait([load], timeout=1))[0]:
            snapshot = await store.read(HEADS_SELECTOR, Selector(layout.SUMMARY_KEY))
            batch_count = sum(head.sequence for head in decode_heads(snapshot).values())
            applied_count = sum(layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).sequences.values())
            max_lag_batch_count = max(max_lag_batch_count, batch_count - applied_count)
        request_ids, latencies_s, writer_cpu_s = load.result()
    settler_cpu_s += get_cpu_s(settler_processes)
    store_cpu_s += get_cpu_s(store_processes)
    receipt_count, percentiles_s = len(request_ids) * JOBS_PER_REQUEST, statistics.quantiles(latencies_s, n=100)
    batch_rate = batch_count / options.duration_s
    print(f"{receipt_count:,} receipts; {batch_rate / options.gateways:.1f} batches/s per gateway")
    print(f"commit: p50 {1000 * percentiles_s[49]:.1f} ms, p99 {1000 * percentiles_s[98]:.1f} ms")
    print(f"longest settlement lag: {max_lag_batch_count / batch_rate:.1f} s")
    for name, cpu_s in (
        ("writers and load generator", writer_cpu_s),
        ("settler", settler_cpu_s),
        ("etcd", store_cpu_s),
    ):
        if cpu_s:
            print(f"CPU of {name}: {1e6 * cpu_s / receipt_count:.1f} us per receipt")
    checkpoint_size_bytes = sum(len(each.value) for each in (await store.read(*CHECKPOINT_SELECTORS)).entries.values())
    print(
        f"checkpoint: {checkpoint_size_bytes:,} bytes; settler RSS: {settler_processes[0].memory_info().rss >> 20} MiB"
    )
    await measure_queries(store, directory, request_ids)
    archive_size_bytes = sum(path.stat().st_size for path in directory.glob("first/archive/0*"))
    print(f"archive: {archive_size_bytes / receipt_count:.0f} bytes per receipt and copy")
    settler.kill()
    await store.close()


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--rate", type=float, default=25_000, help="receipts per second")
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--gateways", type=int, default=8)
    parser.add_argument("--members", type=int, default=6000)
    parser.add_argument("--accounts", type=int, default=1, help="with Zipf popularity")
    parser.add_argument("--group-commit-interval-s", type=float, default=writer.GROUP_COMMIT_INTERVAL_S)
    options = parser.parse_args()
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        connect_store, store_processes = functools.partial(open_store, f"sqlite://{directory}/store.db"), []
        if options.store == "etcd":
            etcd = resources.enter_context(EtcdCluster(directory))
            await etcd.wait_until_serving()
            url = "etcd://" + ",".join(address.client_address for address in etcd.addresses)
            connect_store = functools.partial(open_store, url, etcd.cluster.credentials)
            store_processes = [process for index in range(3) for process in etcd.get_etcd_processes(index)]
        await measure_ledger(options, connect_store, directory, store_processes)


if __name__ == "__main__":
    uvloop.run(main())
