"""Measures what stock and resuming clients see of each fault, on a local co-op with etcd and three sites.

Each kind of client sends half of the load. Every answer is compared with the reference model, and every stream's tokens
with its record in the ledger. A paused process closes no connection, like a lost machine.
"""

import argparse
import asyncio
import collections
import contextlib
import functools
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

import psutil

from shardex.clock import get_monotonic_s
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.description import NodeDescription
from shardex.cluster.local import LocalCluster, start_local_cluster
from shardex.cluster.options import LocalClusterOptions
from shardex.member.behavior import Behavior
from shardex.store.table import Table
from shardex.testing import load_client
from shardex.testing.answers import find_wrong_answers
from shardex.testing.faults.injector import query_store_node
from shardex.testing.load import fetch_target_models
from shardex.testing.load_client import LoadTarget, RequestResult, TargetModel, send_arrivals
from shardex.testing.workloads import generate_arrivals
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

SITE_COUNT = 3
EDGE_DELAY_S = 0.02
FAULT_DURATION_S = 30.0
SLOWDOWN_FACTOR = 3
TIME_SLICE_S = 0.003
HOLD_DURATION_S = 32.0
RESPONSE_TIMEOUT_S = 150.0


class DelayedWrites(Behavior):
    """A member whose writes take as long as a network's, so that streams last as they do on separate machines."""

    def attach(self, node) -> None:
        flush, loop = Connection.flush, asyncio.get_running_loop()
        Connection.flush = lambda connection: loop.call_later(EDGE_DELAY_S, flush, connection)


def list_processes(nodes: Iterable[NodeDescription]) -> list[psutil.Process]:
    return [each for node in nodes for each in (psutil.Process(node.pid), *psutil.Process(node.pid).children())]


async def lose_nodes(
    cluster: LocalCluster, nodes: list[NodeDescription], signal_number: int, duration_s: float
) -> None:
    """They are killed after `duration_s` in any case, so no paused one writes a record, and then start again."""
    processes, lost_ids, lost_at_s = list_processes(nodes), {node.id for node in nodes}, get_monotonic_s()
    for process in processes:
        process.send_signal(signal_number)
    try:
        if any(node.role == Role.GATEWAY for node in nodes):
            while any(row.scheduler_id in lost_ids for row in cluster.registry.partitions.rows.values()):
                await asyncio.sleep(0.2)
                await cluster.registry.partitions.refresh()
            print(f"  partitions moved after {get_monotonic_s() - lost_at_s:.1f} s")
        await asyncio.sleep(lost_at_s + duration_s - get_monotonic_s())
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    for node in nodes:
        await cluster.restart_node(node)


async def lose_site(cluster: LocalCluster, signal_number: int) -> None:
    """It has the leaders of placement and of the store."""
    leader_id = await Table(cluster.registry.store, "placement", str).get("leader")
    index = [node.id for node in cluster.list_nodes(Role.COORDINATOR)].index(leader_id)
    roles, stores = (Role.COORDINATOR, Role.REPLICA, Role.GATEWAY), enumerate(cluster.list_nodes(Role.STORE))
    nodes = [node for role in roles for node in cluster.list_nodes(role)[index::SITE_COUNT]]
    nodes += [node for index, node in stores if await query_store_node(cluster.operator, index)]
    await lose_nodes(cluster, nodes, signal_number, FAULT_DURATION_S)


async def lose_schedulers(cluster: LocalCluster, signal_number: int, max_count: int) -> None:
    """They are those of the first model."""
    scheduler_ids = cluster.registry.ownership.map_schedulers(cluster.description.models[0].manifest_id).values()
    nodes = [node for node in cluster.list_nodes(Role.GATEWAY) if node.id in scheduler_ids]
    await lose_nodes(cluster, nodes[:max_count], signal_number, FAULT_DURATION_S)


def starve_process(pid: int) -> None:
    """Measure its CPU time for 3 s, and then give it a third of that rate, in short slices."""

    def read_cpu_time_s() -> float:
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9

    process, start_cpu_s = psutil.Process(pid), read_cpu_time_s()
    time.sleep(3)
    cpu_share = (read_cpu_time_s() - start_cpu_s) / 3 / SLOWDOWN_FACTOR
    start_cpu_s, start_s = read_cpu_time_s(), get_monotonic_s()
    while (elapsed_s := get_monotonic_s() - start_s) < FAULT_DURATION_S:
        process.suspend()
        time.sleep(max(0.0, (read_cpu_time_s() - start_cpu_s) / cpu_share - elapsed_s))
        process.resume()
        time.sleep(TIME_SLICE_S)


async def starve_gateways(cluster: LocalCluster) -> None:
    """They are the one with the most members and the one with the fewest, which is mostly a front end."""
    ownership = cluster.registry.ownership
    nodes = sorted(cluster.list_nodes(Role.GATEWAY), key=lambda node: len(ownership.list_owned_ids(node.id)))
    await asyncio.gather(*(asyncio.to_thread(starve_process, node.pid) for node in (nodes[0], nodes[-1])))


async def lose_block(cluster: LocalCluster, signal_number: int) -> None:
    """Each model with several schedulers loses the holders of block 2 at one of them."""
    registry, nodes = cluster.registry, []
    for model in cluster.description.models:
        first_id, *other_ids = set(registry.ownership.map_schedulers(model.manifest_id).values())
        for node in cluster.list_nodes(Role.MEMBER) if other_ids else ():
            block = registry.members.rows[node.id].block
            if block and (block.manifest_id, block.block_index) == (model.manifest_id, 2):
                nodes += [node] * (registry.ownership.get_scheduler_id(node.id) == first_id)
    print(f"  {len(nodes)} members")
    await lose_nodes(cluster, nodes, signal_number, FAULT_DURATION_S)


async def lose_role(cluster: LocalCluster, role: Role, count: int, duration_s: float) -> None:
    await lose_nodes(cluster, cluster.list_nodes(role)[:count], signal.SIGSTOP, duration_s)


async def restart_gateways(cluster: LocalCluster) -> None:
    """One site at a time."""

    async def restart_gateway(node: NodeDescription) -> None:
        (process := psutil.Process(node.pid)).terminate()
        with contextlib.suppress(psutil.NoSuchProcess):
            while process.status() != psutil.STATUS_ZOMBIE:
                await asyncio.sleep(0.2)
        await cluster.restart_node(node)

    for index in range(SITE_COUNT):
        await asyncio.gather(*map(restart_gateway, cluster.list_nodes(Role.GATEWAY)[index::SITE_COUNT]))
        await cluster.wait_until_ready()


async def slow_store_disks(cluster: LocalCluster) -> None:
    command = ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fdatasync,fsync"]
    command += ["-e", "inject=fdatasync,fsync:delay_exit=500000", "-p"]
    processes = [each for each in list_processes(cluster.list_nodes(Role.STORE)) if each.name() == "etcd"]
    tracers = [subprocess.Popen([*command, str(each.pid)]) for each in processes]
    await asyncio.sleep(FAULT_DURATION_S)
    assert [tracer.poll() for tracer in tracers] == [None] * SITE_COUNT, "strace is not attached to every etcd"
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()


FAULTS = {
    "none": lambda _: asyncio.sleep(0),
    "restart-gateways": restart_gateways,
    "kill-gateway": functools.partial(lose_schedulers, signal_number=signal.SIGKILL, max_count=1),
    "pause-gateway": functools.partial(lose_schedulers, signal_number=signal.SIGSTOP, max_count=1),
    "pause-schedulers": functools.partial(lose_schedulers, signal_number=signal.SIGSTOP, max_count=1000),
    "starve-gateway": starve_gateways,
    "kill-block": functools.partial(lose_block, signal_number=signal.SIGKILL),
    "pause-block": functools.partial(lose_block, signal_number=signal.SIGSTOP),
    "store-30": functools.partial(lose_role, role=Role.STORE, count=2, duration_s=30),
    "store-90": functools.partial(lose_role, role=Role.STORE, count=2, duration_s=90),
    "coordinators-30": functools.partial(lose_role, role=Role.COORDINATOR, count=SITE_COUNT, duration_s=30),
    "slow-disks": slow_store_disks,
    "kill-site": functools.partial(lose_site, signal_number=signal.SIGKILL),
    "pause-site": functools.partial(lose_site, signal_number=signal.SIGSTOP),
}


async def count_unpaid_positions(client: ApiClient, result: RequestResult) -> int:
    """A negative count was paid although the client did not receive it."""
    credits = collections.Counter()
    try:
        for job in (await client.get_json(f"/v1/requests/{result.request_id}"))["jobs"]:
            credits[job["block_index"]] += job["credit"]
    except ApiError as error:
        if error.status != 404:
            raise
    position_count = result.arrival.prompt_tokens + len(result.token_ids) - 1
    return max((position_count - each for each in credits.values()), key=abs, default=position_count)


async def describe_results(cluster: LocalCluster, target: LoadTarget, results: list[RequestResult]) -> str:
    started = [each for each in results if each.token_ids]
    async with ApiClient(target.api_urls, cluster.description.admin_key) as client:
        unpaid_counts = [await count_unpaid_positions(client, each) for each in started]
    completed = [each for each in results if each.outcome == "completed"]
    directories = [Path(model.directory) for model in cluster.description.models]
    wrong_results = await asyncio.to_thread(find_wrong_answers, target, directories, completed, 2)
    errors = collections.Counter(
        f"{each.error}{' mid-stream' * bool(each.token_ids)}" for each in results if each.error
    )
    inexact = [f"{count} {each.outcome}" for each, count in zip(started, unpaid_counts, strict=True) if count]
    return (
        f"{len(results)} requests, {sum(each.interruption_count > 0 for each in results)} interrupted,"
        f" {sum(each.is_late for each in completed)} late, {len(wrong_results)} wrong,"
        f" {sum(not each.member_ids for each in completed)} without jobs; errors {dict(errors)}; unpaid {inexact}"
    )


async def measure_fault(cluster: LocalCluster, models: list[TargetModel], name: str, arguments) -> None:
    description, fault_at_s = cluster.description, arguments.duration_s / 2
    schedule = arguments.workload, arguments.rate, arguments.duration_s
    arrivals = generate_arrivals(*schedule, len(models), models[0].context_length, arguments.seed)
    targets = [
        LoadTarget(description.api_urls, description.api_key, models, is_resuming=each) for each in (False, True)
    ]
    loads = asyncio.gather(*(send_arrivals(target, arrivals[index::2]) for index, target in enumerate(targets)))
    await asyncio.sleep(fault_at_s)
    await cluster.registry.refresh()
    print(name, flush=True)
    result_lists, _ = await asyncio.gather(loads, FAULTS[name](cluster))
    await cluster.wait_until_ready()
    if any(each.outcome == "failed" for each in result_lists[1]):
        await asyncio.sleep(HOLD_DURATION_S)
    for target, results in zip(targets, result_lists, strict=True):
        open_count = sum(0 < fault_at_s - each.arrival.arrival_s < each.ended_s for each in results)
        summary = await describe_results(cluster, target, results)
        print(
            f"  {'resuming' if target.is_resuming else 'stock'}: {open_count} open at the fault, {summary}", flush=True
        )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="+", choices=FAULTS)
    parser.add_argument("--members", type=int, default=54)
    parser.add_argument("--models", type=int, default=2)
    parser.add_argument("--gateways", type=int, default=9)
    parser.add_argument("--workload", default="medium")
    parser.add_argument("--rate", type=float, default=8)
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--data-dir", type=Path, help="Keep the logs in this directory.")
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).parent), *sys.path])
    load_client.LATE_RESPONSE_TIMEOUT_S = RESPONSE_TIMEOUT_S
    with tempfile.TemporaryDirectory() as directory:
        options = LocalClusterOptions(
            arguments.data_dir or Path(directory),
            standin_count=arguments.models,
            member_count=arguments.members,
            gateway_count=arguments.gateways,
            coordinator_count=SITE_COUNT,
            replica_count=SITE_COUNT,
            site_count=SITE_COUNT,
            store="etcd",
            behaviors=((arguments.members, "stream_faults:DelayedWrites"),),
            node_settings={"drafting": "off", "token_interval_s": 0.3},  # Admission takes the delay for load.
        )
        async with start_local_cluster(options) as cluster:
            models = await fetch_target_models(cluster.description, network_s_per_edge=EDGE_DELAY_S)
            for name in arguments.faults:
                await measure_fault(cluster, models, name, arguments)


if __name__ == "__main__":
    asyncio.run(main())
