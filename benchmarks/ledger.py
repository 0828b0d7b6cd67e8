"""Ledger throughput, CPU and query times: python -m benchmarks.ledger --help

One process runs all the gateways' writers under the load of `benchmarks.ledger_traffic`, but in real time, one runs
settlement and two archive hosts, and this one queries. The run fails unless the members' credit equals the
acknowledged credit.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import http.client
import math
import multiprocessing
import random
import re
import ssl
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import psutil
import uvloop

from benchmarks.ledger_traffic import Load, Population
from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.archive_host import ArchiveHost
from shardex.accounting.history import History
from shardex.accounting.operations import grant_credit
from shardex.accounting.reader import LedgerReader
from shardex.accounting.service import Settlement
from shardex.accounting.writer import LedgerWriter
from shardex.store.connect import open_store
from shardex.store.table import Table
from shardex.tasks import start_task
from tests.store.etcd_cluster import EtcdCluster


def create_archive_client(directory):
    return ArchiveClient(None, dict, {name: ArchiveHost(directory / name) for name in ("first", "second")})


async def generate_load(options, connect_store):
    """Return the load, after it has stopped."""
    store, fencings = connect_store(), []
    writers = [
        LedgerWriter(store, f"gateway-{index}", list, lambda: fencings.append(1)) for index in range(options.gateways)
    ]
    for writer in writers:
        await writer.start()
        start_task(writer.run())
    load = Load(Population(options.members, options.accounts, options.gateways), writers)
    arrivals = asyncio.create_task(load.run(options.rate))
    await asyncio.sleep(options.warmup_s + options.duration_s)
    load.is_stopped = arrivals.cancel()
    await asyncio.sleep(2)
    await asyncio.gather(*(writer.close() for writer in writers))
    print(f"fencings: {len(fencings)}", flush=True)
    return load.request_ids, load.latencies_s, load.acknowledged_credit


def read_sent_bytes(etcd):
    """Return what the store nodes have sent to clients and to peers, by their own metrics."""
    totals = collections.Counter()
    if etcd is None:
        return totals
    credentials, path = etcd.cluster.credentials, etcd.directory / "client.pem"
    path.write_text(credentials.certificate_pem)
    context = ssl.create_default_context(cadata=credentials.authority_pem)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(path)
    for address in etcd.addresses:
        with contextlib.closing(http.client.HTTPSConnection(address.client_address, context=context)) as connection:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        for name, value in re.findall(r"^etcd_network_(client|peer)\w*_sent_bytes_total\S* (\S+)", text, re.MULTILINE):
            totals[name] += float(value)
    return totals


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


async def measure_queries(store, directory, request_ids, acknowledged_credit):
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
    assert earned_credit == acknowledged_credit
    print(f"settled: {sum(member.settled_credit for member in members.values()) / earned_credit:.1%} of the credit")
    member_id, started_at_s = max(members, key=lambda key: members[key].job_count), time.perf_counter()
    await convictions.put(member_id, "benchmark")
    while (report := await reader.check_conservation()).totals["unrefunded"]:
        await asyncio.sleep(0.1)
    print(f"conviction to refund: {time.perf_counter() - started_at_s:.1f} s")
    assert report.is_conserved, report.violations
    await print_query_time("latest 1,000 tainted requests", lambda: reader.list_tainted_requests(member_id), 3)


async def measure_ledger(options, connect_store, directory, etcd):
    store, context = connect_store(), multiprocessing.get_context("spawn")
    for index in range(options.accounts):
        await grant_credit(store, f"account-{index}", 10**12)
    settler = context.Process(target=run_settler_process, args=(connect_store, directory), daemon=True)
    settler.start()
    await asyncio.sleep(2)
    store_processes = [process for index in range(3 if etcd else 0) for process in etcd.get_etcd_processes(index)]
    with ProcessPoolExecutor(1, context) as executor:
        load = asyncio.wrap_future(executor.submit(run_load_process, options, connect_store))
        await asyncio.sleep(options.warmup_s)
        processes = {
            "writers and load generator": list(map(psutil.Process, executor._processes)),
            "settler": [psutil.Process(settler.pid)],
            "etcd": store_processes,
        }
        started_cpu_s = {name: get_cpu_s(each) for name, each in processes.items()}
        started_bytes = read_sent_bytes(etcd)
        await asyncio.sleep(options.duration_s)
        for name, size_bytes in (read_sent_bytes(etcd) - started_bytes).items():
            print(f"etcd sent {size_bytes / options.duration_s / 1e6:.2f} MB/s to {name}s")
        for name, each in processes.items():
            cpu_ms = 1000 * (get_cpu_s(each) - started_cpu_s[name]) / options.duration_s / options.rate
            print(f"CPU of {name}: {cpu_ms:.2f} ms per request")
        request_ids, latencies_s, acknowledged_credit = await load
    percentiles_s = statistics.quantiles(latencies_s, n=100)
    print(f"commit: p50 {1000 * percentiles_s[49]:.1f} ms, p99 {1000 * percentiles_s[98]:.1f} ms")
    await measure_queries(store, directory, request_ids, acknowledged_credit)
    settler.kill()
    await store.close()


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store", choices=["sqlite", "etcd"], default="sqlite")
    parser.add_argument("--rate", type=float, default=250, help="requests per second")
    parser.add_argument("--warmup-s", type=float, default=75)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--gateways", type=int, default=16)
    parser.add_argument("--members", type=int, default=750)
    parser.add_argument("--accounts", type=int, default=500, help="with Zipf popularity")
    options = parser.parse_args()
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        connect_store, etcd = functools.partial(open_store, f"sqlite://{directory}/store.db"), None
        if options.store == "etcd":
            etcd = resources.enter_context(EtcdCluster(directory))
            await etcd.wait_until_serving()
            url = "etcd://" + ",".join(address.client_address for address in etcd.addresses)
            connect_store = functools.partial(open_store, url, etcd.cluster.credentials)
        await measure_ledger(options, connect_store, directory, etcd)


if __name__ == "__main__":
    uvloop.run(main())
