"""How fast coordinators settle and archive on etcd while they renew leases: python -m benchmarks.settlement --help

The gateways' logs are filled while the coordinators are paused, so the result is a capacity. The records are those of
`benchmarks.ledger_traffic`, with a stream's interim records closer together. The run fails unless the members' credit
equals the credit in the logs.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import logging
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import psutil
import uvloop

from benchmarks.ledger import get_cpu_s
from benchmarks.ledger_traffic import Population, create_screen
from shardex.accounting import layout
from shardex.accounting.appender import LogAppender
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state
from shardex.cluster.operator import Operator
from shardex.ledger.batch import Batch, get_job_check_id
from shardex.ledger.records import Disposition, Outcome, Resolution
from shardex.ledger.request_id import create_request_id
from shardex.node.directory import NodeDirectory
from shardex.node.messages import RenewLease
from shardex.store.credentials import CREDENTIALS_FILE_NAME
from shardex.store.interface import Selector
from shardex.store.versions import require_current_format
from shardex.tasks import retry_until_available
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role
from shardex.trust.revocation import EMPTY_SET_DIGEST
from tests.store.etcd_cluster import EtcdCluster, find_free_ports

RENEWAL_INTERVAL_S = 1.0  # Per connection.
BATCHES_PER_RECORD = 4  # From one record of a stream to its next.


async def fill_log(store, population, gateway_index, options, funded_ids):
    """Return the number of batches and their credit. `funded_ids` holds the accounts that have a pool."""
    writer_id, credit = os.urandom(8).hex(), 0
    appender, due_streams, final_jobs = LogAppender(store, writer_id), collections.defaultdict(list), []
    await appender.claim_log()
    while (sequence := appender.head.sequence) <= options.batches or due_streams or final_jobs:
        batch = Batch()
        for job in final_jobs:
            _, check = appender.open_checks.entries[get_job_check_id(job)]
            batch.closed_checks.append(check.create_closed_check(Resolution(*get_job_check_id(job), Outcome.PASSED)))
            if job.disposition is Disposition.SCREEN:
                request_id = create_request_id(writer_id, sequence, time.time())
                batch.requests.append(create_screen(request_id, job, random.choice(population.member_ids)))
        streams, final_jobs, continued_streams = due_streams.pop(sequence, []), [], []
        for _ in range(options.batch_requests if sequence <= options.batches else 0):
            stream = population.create_stream(create_request_id(writer_id, sequence, time.time()), gateway_index)
            streams.append((stream, stream.list_record_times_s(), 0))
            if stream.record.account_id not in funded_ids:
                funded_ids.add(stream.record.account_id)
                batch.pool_withdrawals[stream.record.account_id] = 10**10
        for stream, (time_s, *later_times_s), prior_revision in streams:
            batch.requests.append(record := stream.create_record(time_s, prior_revision))
            batch.pool_draws[record.account_id] = batch.pool_draws.get(record.account_id, 0) + record.added_credit
            if later_times_s:
                continued_streams.append((stream, later_times_s))
            else:
                final_jobs += [job for job in record.jobs if job.disposition]
        batch.check_counts.screen_count = 1  # An empty batch would get no sequence.
        await appender.append_batch(batch, {})
        delay = BATCHES_PER_RECORD if sequence < options.batches else 1
        for stream, times_s in continued_streams:
            due_streams[sequence + delay].append((stream, times_s, appender.revision))
        credit += sum(request.added_credit for request in batch.requests)
    return appender.head.sequence, credit


async def renew_leases(connection, latencies_s):
    while True:
        await asyncio.sleep(random.uniform(0, 2 * RENEWAL_INTERVAL_S))
        started_at_s = time.monotonic()
        await connection.call(RenewLease(EMPTY_SET_DIGEST), 60)
        latencies_s.append(time.monotonic() - started_at_s)


async def wait_for_cursor(store, key, value_type, batch_count):
    while sum(layout.decode_entry(await store.read(Selector(key)), key, value_type).sequences.values()) < batch_count:
        await asyncio.sleep(0.2)


def start_process(resources, cpu_indexes, *arguments):
    command = ["taskset", "-c", ",".join(map(str, cpu_indexes)), sys.executable, *map(str, arguments)]
    process = resources.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
    resources.callback(process.kill)
    return psutil.Process(process.pid)


async def start_coordinators(options, resources, operator, directory, ports):
    """Return their processes, and a connection to the first one for each lease holder."""
    processes = []
    for port in ports:
        operator.provision_node(directory / str(port), Role.COORDINATOR, {"listen_port": port, "log_level": "error"})
        arguments = "-m", "shardex", "coordinator", "--data-dir", directory / str(port)
        processes.append(start_process(resources, options.coordinator_cpus, *arguments))
    credentials = NodeDirectory(directory / str(ports[-1])).load_credentials()
    endpoint = resources.enter_context(contextlib.closing(Endpoint(credentials)))
    connect = functools.partial(endpoint.connect, "127.0.0.1", ports[0])
    connection_count = round(options.lease_rate * RENEWAL_INTERVAL_S)
    return processes, [await retry_until_available(connect) for _ in range(connection_count)]


async def measure_settlement(options, resources, store, operator, directory, ports):
    population = Population(options.members, options.accounts, options.gateways)
    await require_current_format(store)
    await population.write_checkpoint(store)
    coordinators, connections = await start_coordinators(options, resources, operator, directory, ports)
    await asyncio.sleep(10)
    settlers = [coordinator.children()[0] for coordinator in coordinators]
    for process in settlers:
        process.suspend()
        resources.callback(process.resume)
    funded_ids = set()
    fills = (fill_log(store, population, index, options, funded_ids) for index in range(options.gateways))
    batch_count, credit = map(sum, zip(*await asyncio.gather(*fills), strict=True))
    request_count = options.gateways * options.batches * options.batch_requests
    for cpu_index in options.coordinator_cpus * options.competitors:
        start_process(resources, [cpu_index], "-c", "while True: pass")
    for process in settlers:
        process.resume()
    latencies_s, started_at_s, started_cpu_s = [], time.monotonic(), [get_cpu_s([each]) for each in settlers]
    renewals = [asyncio.create_task(renew_leases(connection, latencies_s)) for connection in connections]
    for name, key, value_type in (
        ("settled", layout.SUMMARY_KEY, layout.Summary),
        ("settled and archived", layout.ARCHIVE_KEY, layout.ArchiveState),
    ):
        await wait_for_cursor(store, key, value_type, batch_count)
        print(f"{name}: {request_count / (time.monotonic() - started_at_s):,.0f} requests/s")
    assert all(renewal.cancel() for renewal in renewals), "a lease renewal failed"
    percentiles_ms = [1000 * each for each in statistics.quantiles(latencies_s, n=100)]
    print(f"lease renewal: p50 {percentiles_ms[49]:.0f} ms, p99 {percentiles_ms[98]:.0f} ms")
    for process, cpu_s in zip(settlers, started_cpu_s, strict=True):
        cpu_us = 1e6 * (get_cpu_s([process]) - cpu_s) / request_count
        print(f"settler process: {cpu_us:.0f} CPU us per request, RSS {process.memory_info().rss >> 20} MiB")
    state = decode_state(await store.read(*CHECKPOINT_SELECTORS))
    assert credit == sum(
        member.pending_credit + state.accounts[key].settled_credit for key, member in state.members.items()
    )


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=6000)
    parser.add_argument("--accounts", type=int, default=500, help="with Zipf popularity")
    parser.add_argument("--coordinators", type=int, default=2, help="at least 2, to hold the archive")
    parser.add_argument("--gateways", type=int, default=128)
    parser.add_argument("--batches", type=int, default=100, help="per gateway")
    parser.add_argument("--batch-requests", type=int, default=12, help="new ones")
    parser.add_argument("--lease-rate", type=float, default=500, help="renewals per second")
    parser.add_argument("--coordinator-cpus", type=int, nargs="+", default=sorted(os.sched_getaffinity(0)))
    parser.add_argument("--competitors", type=int, default=0, help="busy loops on each of the coordinator's CPUs")
    options = parser.parse_args()
    logging.disable(logging.WARNING)  # Connections are refused until the coordinator listens.
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        etcd = resources.enter_context(EtcdCluster(directory))
        await etcd.wait_until_serving()
        ports, url = find_free_ports(options.coordinators), etcd.cluster.url
        operator = Operator.create(directory / "operator", [f"127.0.0.1:{port}" for port in ports], url)
        (operator.path / CREDENTIALS_FILE_NAME).write_bytes(msgspec.json.encode(etcd.cluster.credentials))
        store = etcd.open_store(timeout_s=60)
        await measure_settlement(options, resources, store, operator, directory, ports)
        await store.close()


if __name__ == "__main__":
    uvloop.run(main())
