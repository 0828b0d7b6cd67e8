"""Commit latency of both stores, and etcd's stall when its leader fails. Run: python -m benchmarks.store"""

import asyncio
import os
import statistics
import tempfile
import time
from pathlib import Path

import uvloop

from shardex.store.blob import put_blob
from shardex.store.connect import open_store
from shardex.store.interface import Selector
from tests.store.etcd_cluster import EtcdCluster

WRITER_COUNT = 8
INTERVAL_S = 0.05
BATCH = os.urandom(20_000)
FAULT_COUNT = 5


async def run_writer(store, key, duration_s, latencies_s):
    """Commit conditional writes, and fail if one is lost or applied twice."""
    revision, end_s = 0, time.monotonic() + duration_s
    while (start_s := time.monotonic()) < end_s:
        revision = await store.transact({key: revision}, {key: BATCH})
        if revision is None:
            raise RuntimeError(f"the condition on key={key} failed")
        latencies_s.append(time.monotonic() - start_s)
        await asyncio.sleep(INTERVAL_S - latencies_s[-1])
    if (await store.read(Selector(key))).entries[key].revision != revision:
        raise RuntimeError(f"key={key} does not have revision={revision}")


async def measure_latencies(create_store, duration_s):
    stores, latencies_s = [create_store() for _ in range(WRITER_COUNT)], []
    await asyncio.gather(*(run_writer(store, os.urandom(8).hex(), duration_s, latencies_s) for store in stores))
    await asyncio.gather(*(store.close() for store in stores))
    return latencies_s


def print_percentiles(name, latencies_s):
    percentiles = statistics.quantiles(latencies_s, n=100)
    print(f"{name}: p50 {percentiles[49] * 1e3:.1f} ms, p99 {percentiles[98] * 1e3:.1f} ms, {len(latencies_s)} commits")


async def restart_node(cluster, index):
    cluster.kill_nodes(index)
    start_s = time.monotonic()
    cluster.start_nodes(index)
    await cluster.wait_until_serving(index)
    return time.monotonic() - start_s


async def measure_leader_fault(cluster, fault):
    index = await cluster.find_leader()
    (process,) = cluster.get_etcd_processes(index)
    if fault == "kill":
        asyncio.get_running_loop().call_later(1, cluster.kill_nodes, index)
    else:
        asyncio.get_running_loop().call_later(1, process.suspend)
    stall_s = max(await measure_latencies(cluster.open_store, 4))
    if fault == "kill":
        cluster.start_nodes(index)
    else:
        process.resume()
    await cluster.wait_until_serving()
    await asyncio.sleep(2)
    return stall_s


async def main(directory):
    print_percentiles("sqlite", await measure_latencies(lambda: open_store(f"sqlite://{directory}/store.db"), 10))
    with EtcdCluster(directory) as cluster:
        await cluster.wait_until_serving()
        print_percentiles("etcd", await measure_latencies(cluster.open_store, 10))
        for fault in ("kill", "pause"):
            stalls_s = sorted([await measure_leader_fault(cluster, fault) for _ in range(FAULT_COUNT)])
            print(f"{fault} the leader: longest commit", ", ".join(f"{stall_s:.2f}" for stall_s in stalls_s), "s")
        store = cluster.open_store()
        await put_blob(store, os.urandom(128 << 20))
        await store.close()
        durations_s = [await restart_node(cluster, index) for index in range(3)]
        print("restart with 128 MiB stored: serving after", ", ".join(f"{value:.1f}" for value in durations_s), "s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(main(Path(temporary_directory)))
