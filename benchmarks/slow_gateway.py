"""Takes most of one gateway's core away, and times the requests that clients send to the other gateways.

Example: python -m benchmarks.slow_gateway --rate 60 --competitors 9

The gateway shares the last usable core with busy processes, and the co-op has the other cores. Linux only.
"""

import argparse
import asyncio
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.trust.identity import Role

MODEL_COUNT = 3
PHASE_DURATION_S = 5
SLOW_PHASE_COUNT = 6


async def time_request(client):
    body = {"model": f"standin-{random.randrange(MODEL_COUNT)}", "max_tokens": 8, "ignore_eos": True}
    started_at_s = time.monotonic()
    try:
        await client.post_json("/v1/completions", body | {"prompt": random.choices(range(1000), k=24)})
    except ApiError:
        return None
    return time.monotonic() - started_at_s


async def send_requests(clients, rate_per_s):
    started_at_s, tasks = time.monotonic(), []
    for index in range(round(rate_per_s * PHASE_DURATION_S)):
        await asyncio.sleep(started_at_s + index / rate_per_s - time.monotonic())
        tasks.append(asyncio.create_task(time_request(random.choice(clients))))
    return tasks


async def measure_phases(cluster, clients, core, rate_per_s, competitor_count):
    gateway, competitors, phases = cluster.list_nodes(Role.GATEWAY)[-1], [], []
    try:
        for index in range(2 + SLOW_PHASE_COUNT):
            if index == 2:
                command = [sys.executable, "-c", "while True: pass"]
                competitors = [subprocess.Popen(command, start_new_session=True) for _ in range(competitor_count)]
                for pid in (gateway.pid, *(each.pid for each in competitors)):
                    os.sched_setaffinity(pid, {core})
            tasks = await send_requests(clients, rate_per_s)
            await cluster.registry.partitions.refresh()
            phases.append(
                (tasks, sum(row.scheduler_id == gateway.id for row in cluster.registry.partitions.rows.values()))
            )
        for index, (tasks, partition_count) in enumerate(phases, -2):
            durations_s = [each for each in await asyncio.gather(*tasks) if each]
            print(
                f"from {index * PHASE_DURATION_S:3} s: failed {len(tasks) - len(durations_s)} of {len(tasks)}; "
                f"p50/p90/p99 {np.percentile(durations_s, (50, 90, 99)).round(2)} s; then partitions {partition_count}"
            )
    finally:
        for process in competitors:
            process.kill()
            process.wait()


async def run_benchmark(directory, rate_per_s, competitor_count):
    *cores, last_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores)
    options = LocalClusterOptions(directory, standin_count=MODEL_COUNT, member_count=15, gateway_count=3)
    async with start_local_cluster(options) as cluster:
        urls, key = cluster.description.api_urls, cluster.description.api_key
        async with ApiClient(urls[:1], key) as first, ApiClient(urls[1:2], key) as second:
            await measure_phases(cluster, [first, second], last_core, rate_per_s, competitor_count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=float, default=60)
    parser.add_argument("--competitors", type=int, default=9)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(run_benchmark(Path(temporary_directory), arguments.rate, arguments.competitors))
