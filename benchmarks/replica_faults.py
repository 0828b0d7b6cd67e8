"""Slow, pause and kill both replicas of one block under load, and print what each model and the operator then see.

Example: python -m benchmarks.replica_faults -- --standin-count 3 --replicas 6

Each fault begins after `--delay-s`, and is followed by a phase without it. With `--site`, it hits every third replica
and gateway instead, and clients use the other gateways. Arguments after `--` go to `shardex up`.
"""

import argparse
import asyncio
import collections
import contextlib
import re
import secrets
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from shardex.cluster.client import open_registry
from shardex.registry.replicas import list_holders
from shardex.testing.load import fetch_target_models
from shardex.testing.load_client import LoadTarget
from shardex.testing.load_monitor import collect_samples, find_oldest_check_s, summarize_memory
from shardex.testing.load_processes import run_load
from shardex.testing.workloads import generate_arrivals
from shardex.trust.identity import Role
from tests.support import run_shardex, run_up_command

SLOW_RUN_DURATION_S = 0.002


async def find_replica_pair(cluster_path):
    """Return the IDs of the two replicas whose loss affects the fewest models, and those models' names."""
    names_by_pair = collections.defaultdict(set)
    async with open_registry(cluster_path) as registry:
        for manifest in registry.list_current_manifests():
            for index in range(len(manifest.content.blocks)):
                names_by_pair[frozenset(list_holders(registry, manifest.manifest_id, index))].add(manifest.content.name)
    return min(names_by_pair.items(), key=lambda item: len(item[1]))


def inject_fault(fault, processes, slowdown_factor, delay_s, stopped):
    stopped.wait(delay_s)
    if fault == "kill":
        for process in processes:
            process.kill()
    while fault in ("slow", "pause") and not stopped.is_set():
        for process in processes:
            process.suspend()
        stopped.wait((slowdown_factor - 1) * SLOW_RUN_DURATION_S if fault == "slow" else None)
        for process in processes:
            process.resume()
        time.sleep(SLOW_RUN_DURATION_S)


def observe_health(cluster, stopped):
    """Return the time at which the metrics first named each cause, and the output of `shardex status` by then."""
    started_at_s, times_s, status = time.monotonic(), {}, ""
    while not stopped.wait(1.0):
        with urllib.request.urlopen(cluster.description.api_urls[0] + "/metrics") as response:
            causes = set(re.findall(r"^shardex_health_(\w+) 1", response.read().decode(), re.MULTILINE))
        if new_causes := causes.difference(times_s):
            times_s |= dict.fromkeys(new_causes, round(time.monotonic() - started_at_s))
            status = run_shardex("status", "--cluster", cluster.cluster_path)
    return times_s, status


def run_phase(cluster, target, fault, nodes, arguments):
    description, stopped = cluster.description, threading.Event()
    schedule = arguments.workload, arguments.rate, arguments.duration_s
    arrivals = generate_arrivals(*schedule, len(target.models), target.models[0].context_length, secrets.randbits(32))
    processes = [psutil.Process(node.pid) for node in nodes]
    with ThreadPoolExecutor() as executor, collect_samples(description) as samples:
        injection = executor.submit(
            inject_fault, fault, processes, arguments.slowdown_factor, arguments.delay_s, stopped
        )
        observation = executor.submit(observe_health, cluster, stopped)
        try:
            run = run_load(target, arrivals, 1, description.nodes)
        finally:
            stopped.set()
    injection.result()
    print(f"{fault}: oldest check {find_oldest_check_s(samples):.0f} s, at the end {samples[-1].oldest_check_s:.0f} s")
    for index, model in enumerate(target.models):
        results = [result for result in run.results if result.arrival.model_index == index]
        print(
            f"  {model.name}", dict(collections.Counter("late" if each.is_late else each.outcome for each in results))
        )
    memory = summarize_memory(samples, run.started_at_s, arguments.duration_s)
    print("  peak MiB of a node:", *(f"{role} {report.peak_node_mib:.0f}" for role, report in memory.items()))
    times_s, status = observation.result()
    print(f"  seconds until a metric names a cause: {times_s}", *re.findall(r"\nHealth.*", "\n" + status), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--faults", nargs="+", choices=["slow", "pause", "kill"], default=["slow", "pause", "kill"])
    parser.add_argument("--workload", default="short")
    parser.add_argument("--rate", type=float, default=100)
    parser.add_argument("--duration-s", type=float, default=60)
    parser.add_argument("--slowdown-factor", type=int, default=100)
    parser.add_argument("--delay-s", type=float, default=0)
    parser.add_argument("--site", action="store_true")
    parser.add_argument("up_arguments", nargs="*")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        cluster = stack.enter_context(run_up_command(Path(directory), *arguments.up_arguments))
        description = cluster.description
        if arguments.site:
            del description.api_urls[2::3]
        target = LoadTarget(description.api_urls, description.api_key, asyncio.run(fetch_target_models(description)))
        replica_ids, affected_names = asyncio.run(find_replica_pair(cluster.cluster_path))
        nodes = [node for node in description.nodes if node.id in replica_ids]
        if arguments.site:
            roles = Role.GATEWAY, Role.REPLICA
            nodes = [node for role in roles for node in [each for each in description.nodes if each.role == role][2::3]]
        else:
            print("models of the block:", *sorted(affected_names))
        for fault in arguments.faults:
            run_phase(cluster, target, fault, nodes, arguments)
            for node in nodes if fault == "kill" else ():
                process = stack.enter_context(subprocess.Popen(node.command))
                stack.callback(process.terminate)
                node.pid = process.pid
            run_phase(cluster, target, "recovery", nodes, arguments)


if __name__ == "__main__":
    main()
