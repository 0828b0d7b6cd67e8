"""How fast a coordinator settles and archives while it renews leases: python -m benchmarks.settlement --help

The gateways' logs are filled while the coordinator is paused, so the result is a capacity. One replica is the second
archive host. The run fails unless the members' credit equals the credit in the logs.
"""

import argparse
import asyncio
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

from benchmarks.ledger import JOB_CREDIT, JOBS_PER_REQUEST, create_job, get_cpu_s
from shardex.accounting import layout
from shardex.accounting.appender import LogAppender
from shardex.accounting.checkpoint import CHECKPOINT_SELECTORS, decode_state, encode_state
from shardex.cluster.operator import Operator
from shardex.ledger.accounts import SettlementBatch
from shardex.ledger.batch import Batch, ClosedCheck
from shardex.ledger.records import TREASURY_ACCOUNT_ID, Outcome, RequestRecord, Resolution
from shardex.ledger.request_id import create_request_id
from shardex.ledger.state import MAX_SETTLEMENT_BATCH_JOB_COUNT, LedgerState
from shardex.node.directory import NodeDirectory
from shardex.node.messages import RenewLease
from shardex.store.credentials import CREDENTIALS_FILE_NAME
from shardex.store.interface import Selector
from shardex.tasks import retry_until_available
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role
from shardex.trust.revocation import EMPTY_SET_DIGEST
from tests.store.etcd_cluster import EtcdCluster, find_free_ports

PENDING_SETTLEMENT_BATCH_COUNT = 8
RENEWAL_INTERVAL_S = 1.0  # Per connection.


async def write_checkpoint(store, member_ids):
    """Write the state of a co-op that has run for long, without credit."""
    state = LedgerState()
    for member_id in member_ids:
        batches = [
            SettlementBatch(0, int(time.time()), MAX_SETTLEMENT_BATCH_JOB_COUNT)
            for _ in range(PENDING_SETTLEMENT_BATCH_COUNT)
        ]
        state.members[member_id].settlement_batches = batches
    await store.transact({}, encode_state(state, "", 0))


async def fill_log(store, member_ids, batch_count, request_count):
    writer_id = os.urandom(8).hex()
    appender = LogAppender(store, writer_id)
    await appender.claim_log()
    for index in range(batch_count + 1):
        batch = Batch()
        for check_id, (_, check) in appender.open_checks.entries.items():
            resolution = Resolution(*check_id, Outcome.PASSED)
            batch.closed_checks.append(ClosedCheck(resolution, check.job_revision))
        for _ in range(request_count if index < batch_count else 0):
            jobs = [create_job(random.choice(member_ids), block_index) for block_index in range(JOBS_PER_REQUEST)]
            request_id = create_request_id(writer_id, index, time.time())
            batch.requests.append(RequestRecord(request_id, TREASURY_ACCOUNT_ID, time.time(), jobs))
        await appender.append_batch(batch, {})
    return appender.head.sequence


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


async def start_services(options, resources, operator, directory, port):
    """Return the coordinator's process, and a connection to it for each lease holder."""
    for role, settings in ((Role.COORDINATOR, {"listen_port": port}), (Role.REPLICA, {})):
        operator.provision_node(directory / role, role, {**settings, "log_level": "error"})
    start_process(resources, os.sched_getaffinity(0), "-m", "shardex", "replica", "--data-dir", directory / "replica")
    arguments = "-m", "shardex", "coordinator", "--data-dir", directory / "coordinator"
    coordinator = start_process(resources, options.coordinator_cpus, *arguments)
    endpoint = resources.enter_context(
        contextlib.closing(Endpoint(NodeDirectory(directory / "replica").load_credentials()))
    )
    connect = functools.partial(endpoint.connect, "127.0.0.1", port)
    connection_count = round(options.lease_rate * RENEWAL_INTERVAL_S)
    return coordinator, [await retry_until_available(connect) for _ in range(connection_count)]


async def measure_settlement(options, resources, store, operator, directory, port):
    member_ids = [os.urandom(32).hex() for _ in range(options.members)]
    await write_checkpoint(store, member_ids)
    coordinator, connections = await start_services(options, resources, operator, directory, port)
    await asyncio.sleep(3)
    processes = [coordinator, *coordinator.children()]
    for process in processes:
        process.suspend()
        resources.callback(process.resume)
    fills = (fill_log(store, member_ids, options.batches, options.batch_requests) for _ in range(options.gateways))
    batch_count = sum(await asyncio.gather(*fills))
    receipt_count = options.gateways * options.batches * options.batch_requests * JOBS_PER_REQUEST
    for cpu_index in options.coordinator_cpus * options.competitors:
        start_process(resources, [cpu_index], "-c", "while True: pass")
    for process in processes:
        process.resume()
    latencies_s, started_at_s, started_cpu_s = [], time.monotonic(), get_cpu_s(processes)
    renewals = [asyncio.create_task(renew_leases(connection, latencies_s)) for connection in connections]
    for name, key, value_type in (
        ("settled", layout.SUMMARY_KEY, layout.Summary),
        ("settled and archived", layout.ARCHIVE_KEY, layout.ArchiveState),
    ):
        await wait_for_cursor(store, key, value_type, batch_count)
        print(f"{name}: {receipt_count / (time.monotonic() - started_at_s):,.0f} receipts/s")
    assert all(renewal.cancel() for renewal in renewals), "a lease renewal failed"
    percentiles_ms = [1000 * each for each in statistics.quantiles(latencies_s, n=100)]
    print(f"lease renewal: p50 {percentiles_ms[49]:.0f} ms, p99 {percentiles_ms[98]:.0f} ms")
    cpu_us = 1e6 * (get_cpu_s(processes) - started_cpu_s) / receipt_count
    rss_sizes_mib = [process.memory_info().rss >> 20 for process in processes]
    print(f"coordinator, with leases: {cpu_us:.1f} CPU us per receipt; RSS MiB by process {rss_sizes_mib}")
    state = decode_state(await store.read(*CHECKPOINT_SELECTORS))
    earned_credit = sum(state.members[each].pending_credit + state.accounts[each].settled_credit for each in member_ids)
    assert earned_credit == receipt_count * JOB_CREDIT


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=6000)
    parser.add_argument("--gateways", type=int, default=32)
    parser.add_argument("--batches", type=int, default=300, help="per gateway")
    parser.add_argument("--batch-requests", type=int, default=12)
    parser.add_argument("--lease-rate", type=float, default=500, help="renewals per second")
    parser.add_argument("--coordinator-cpus", type=int, nargs="+", default=sorted(os.sched_getaffinity(0)))
    parser.add_argument("--competitors", type=int, default=0, help="busy loops on each of the coordinator's CPUs")
    options = parser.parse_args()
    logging.disable(logging.WARNING)  # Connections are refused until the coordinator listens.
    with contextlib.ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        etcd = resources.enter_context(EtcdCluster(directory))
        await etcd.wait_until_serving()
        (port,), url = find_free_ports(1), "etcd://" + ",".join(address.client_address for address in etcd.addresses)
        operator = Operator.create(directory / "operator", [f"127.0.0.1:{port}"], url)
        (operator.path / CREDENTIALS_FILE_NAME).write_bytes(msgspec.json.encode(etcd.cluster.credentials))
        store = etcd.open_store(timeout_s=60)
        await measure_settlement(options, resources, store, operator, directory, port)
        await store.close()


if __name__ == "__main__":
    uvloop.run(main())
