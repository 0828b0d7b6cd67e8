"""Measures what one failover costs each role, when a member with many running `tiny` streams is killed.

One gateway has two chains of six blocks, whose writes take 20 ms. A role's cost is its CPU time from the kill until the
checks have ended, minus what it would have taken for as many seconds and tokens, by two samples before the kill.
"""

import argparse
import asyncio
import itertools
import os
import random
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Awaitable
from pathlib import Path

import aiohttp
import numpy as np
import psutil

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.model.standin import write_standin
from shardex.trust.identity import Role

STANDIN_INDEX = 2  # It has six blocks.
ROLES = (Role.GATEWAY, Role.MEMBER, Role.REPLICA)
WARMUP_REQUEST_COUNT = 240  # They end the members' probation.
OPENING_INTERVAL_S = 0.06
BASELINE_DURATION_S = 5.0
FIRST_STREAM_COUNT = 20  # Those of the first sample. Fewer would not be paced.
CHECK_DURATION_S = 3.0


def create_body(cluster: LocalCluster, prompt_token_count: int, max_tokens: int) -> dict:
    prompt_ids = random.choices(range(3, 1000), k=prompt_token_count)
    body = {"model": cluster.description.models[0].name, "prompt": prompt_ids, "max_tokens": max_tokens}
    return body | {"ignore_eos": True, "return_token_ids": True}


async def record_stream(client: ApiClient, body: dict, times_s: list[float]) -> None:
    while not times_s:
        try:
            async for event in client.stream_events("/v1/completions", body):
                times_s += [time.monotonic() for choice in event["choices"] for _ in choice.get("token_ids") or []]
        except ApiError:
            if times_s:
                raise
            await asyncio.sleep(0.5)


async def fetch_metrics(cluster: LocalCluster) -> dict[str, float]:
    headers = {"Authorization": f"Bearer {cluster.description.admin_key}"}
    async with aiohttp.request("GET", f"{cluster.description.api_urls[0]}/metrics", headers=headers) as response:
        samples = [line.split() for line in (await response.text()).splitlines() if line.startswith("shardex_")]
    return {sample[0].removeprefix("shardex_").removeprefix("gateway_"): float(sample[-1]) for sample in samples}


def read_cpu_time_s(pid: int) -> float:
    return sum(psutil.Process(pid).cpu_times()[:2])


async def find_busiest_holder(cluster: LocalCluster, block_index: int) -> int:
    await cluster.registry.refresh()
    records, members = cluster.registry.members.rows, cluster.list_nodes(Role.MEMBER)
    pids = [node.pid for node in members if records[node.id].block.block_index == block_index]
    times_s = {pid: read_cpu_time_s(pid) for pid in pids}
    await asyncio.sleep(1)
    return max(pids, key=lambda pid: read_cpu_time_s(pid) - times_s[pid])


async def measure_failovers(cluster: LocalCluster, client: ApiClient, arguments: argparse.Namespace) -> None:
    pids_by_role = {role: [node.pid for node in cluster.list_nodes(role)] for role in ROLES}
    streams, tasks = [], []

    async def warm_up() -> None:
        for _ in range(WARMUP_REQUEST_COUNT // 8):
            await record_stream(client, create_body(cluster, arguments.prompt_token_count, 1), [])

    async def open_streams(total_count: int) -> None:
        while len(streams) < total_count:
            streams.append([])
            body = create_body(cluster, arguments.prompt_token_count, 2000)
            tasks.append(asyncio.create_task(record_stream(client, body, streams[-1])))
            await asyncio.sleep(OPENING_INTERVAL_S)
        await wait_for_tokens(0.0)

    async def wait_for_tokens(since_s: float) -> None:
        """The first few tokens after a kill may have been in flight."""
        pairs = list(zip(streams, tasks, strict=True))
        while not all(task.done() or sum(time_s > since_s for time_s in each[-3:]) == 3 for each, task in pairs):
            await asyncio.sleep(0.2)
        await asyncio.sleep(CHECK_DURATION_S)

    def read_totals() -> np.ndarray:
        cpu_times_s = [sum(map(read_cpu_time_s, pids)) for pids in pids_by_role.values()]
        return np.array([time.monotonic(), sum(map(len, streams)), *cpu_times_s])

    async def take_sample(interval: Awaitable[None]) -> np.ndarray:
        """Return the seconds, the tokens, and each role's CPU seconds."""
        totals = read_totals()
        await interval
        return read_totals() - totals

    await asyncio.gather(*(warm_up() for _ in range(8)))
    samples = []
    for stream_count in (FIRST_STREAM_COUNT, arguments.stream_count):
        await open_streams(stream_count)
        samples.append(await take_sample(asyncio.sleep(BASELINE_DURATION_S)))
    rates = np.linalg.solve(*np.split(np.array(samples), [2], axis=1))
    pids_by_role[Role.MEMBER].remove(lost_pid := await find_busiest_holder(cluster, arguments.block_index))
    old_metrics = await fetch_metrics(cluster)
    os.kill(lost_pid, signal.SIGKILL)
    sample = await take_sample(wait_for_tokens(killed_at_s := time.monotonic()))
    counts = {name: value - old_metrics[name] for name, value in (await fetch_metrics(cluster)).items()}
    failover_count = int(counts["failovers_total"])
    costs_ms = 1000 * (sample[2:] - sample[:2] @ rates) / failover_count
    costs = [f"{role.name.lower()} {cost_ms:.1f}" for role, cost_ms in zip(ROLES, costs_ms, strict=True)]
    gaps_s = [max(stop - start for start, stop in itertools.pairwise(each) if stop > killed_at_s) for each in streams]
    gaps_s = sorted(gaps_s)[-failover_count:]
    print(
        f"{failover_count} failovers, {counts['resumptions_total']:.0f} resumed, "
        f"{sum(task.done() for task in tasks)} failed, {counts['checks_passed_total']:.0f} checks; "
        f"CPU ms each: {', '.join(costs)}; gap: median {statistics.median(gaps_s):.1f} s, longest {gaps_s[-1]:.1f} s",
        flush=True,
    )
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stream-count", type=int, default=150)
    parser.add_argument("--prompt-token-count", type=int, default=1200)
    parser.add_argument("--block-index", type=int, default=2, help="Of the member that is killed.")
    parser.add_argument("--retain", action="store_true", help="Treat the model as one whose prefixes are retained.")
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).parent), *sys.path])
    settings = {"drafting": "off", "token_interval_s": 0.3}  # Admission takes the delay for load.
    settings |= {"min_prefix_multiplication_count": 1} if arguments.retain else {}
    with tempfile.TemporaryDirectory() as directory:
        write_standin(model_directory := Path(directory) / "model", "tiny", STANDIN_INDEX)
        options = LocalClusterOptions(
            Path(directory) / "data",
            (str(model_directory),),
            member_count=12,
            behaviors=((12, "stream_faults:DelayedWrites"),),
            node_settings=settings | {"max_cores": 1},
        )
        async with (
            start_local_cluster(options) as cluster,
            ApiClient(cluster.description.api_urls, cluster.description.api_key) as client,
        ):
            await measure_failovers(cluster, client, arguments)


if __name__ == "__main__":
    asyncio.run(main())
