"""Runs one machine's nodes, makes members leave and return, and restarts the nodes that were killed."""

import asyncio
import multiprocessing
import os
import random
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks.machines.provisioning import POLL_INTERVAL_S, get_cluster_path, get_host_directory
from benchmarks.machines.samples import record_samples
from shardex.cli.node_main import run_until_signal
from shardex.cli.options import run_async
from shardex.cluster.description import NodeDescription
from shardex.cluster.members import start_members
from shardex.cluster.operator import Operator
from shardex.cluster.processes import NodeGroup, open_node_group
from shardex.model.kernels.launch import load_kernels
from shardex.node.config import read_config_file
from shardex.store.server.config import load_store_node_config
from shardex.store.server.provisioning import load_store_cluster
from shardex.tasks import retry_until_available, run_periodically, run_together
from shardex.testing.faults import history
from shardex.testing.faults.injector import query_store_node
from shardex.testing.faults.observer import ObservedNode, find_node_process
from shardex.trust.identity import SERVICE_ROLES, Role

ABSENCE_S = 30.0
RESTART_SCAN_DELAY_S = 10.0
SCAN_INTERVAL_S = 30.0
TIME_SLICE_S = 0.005
KILL_MARKER_NAME = "killed"  # Distinguishes a fault from a node that exited by itself.


def serve_machine(
    plan_directory: Path,
    host: str,
    output_directory: Annotated[Path, typer.Option("--output-dir")],
    standin_count: Annotated[int, typer.Option(help="Members start once this many models are published.")] = 40,
    churn_share_per_minute: float = 0.01,
    observed_member_count: Annotated[int, typer.Option(help="Members whose caches are scanned at a time, for P1.")] = 2,
) -> None:
    """Run the nodes of HOST until stopped, and write HOST-samples.jsonl and HOST-history.jsonl."""
    cluster_path = get_cluster_path(plan_directory)
    operator = Operator.from_cluster_file(cluster_path)

    async def wait_for_models() -> None:
        async with operator.open_registry() as registry:
            while len(registry.models.rows) < standin_count:
                await asyncio.sleep(POLL_INTERVAL_S)
                await registry.refresh()

    async def run_nodes(record_event: history.RecordEvent) -> None:
        async with open_node_group(get_host_directory(plan_directory, host)) as group:
            start_services(group, operator, host)
            if member_directories := group.list_directories(Role.MEMBER):
                await asyncio.to_thread(load_kernels)
                await retry_until_available(wait_for_models)
                await start_members(group, {get_index(path): read_config_file(path) for path in member_directories}, {})

            async def scan_random_caches() -> None:
                for directory in random.sample(member_directories, min(len(member_directories), observed_member_count)):
                    await scan_cache(directory, record_event)

            await run_together(
                record_samples(group.nodes, output_directory / f"{host}-samples.jsonl"),
                run_periodically(scan_random_caches, SCAN_INTERVAL_S),
                *(supervise_node(group, node, churn_share_per_minute, record_event) for node in group.nodes),
            )

    output_directory.mkdir(parents=True, exist_ok=True)
    with history.create_history(output_directory / f"{host}-history.jsonl") as record_event:
        run_until_signal(run_nodes(record_event))


def get_index(node_directory: Path) -> int:
    return int(node_directory.name.rpartition("-")[2])


def start_services(group: NodeGroup, operator: Operator, host: str) -> None:
    for index, config_directory in enumerate(load_store_cluster(operator.path).config_directories):
        if load_store_node_config(config_directory).address.host == host:
            arguments = ["--store-config-dir", str(config_directory)]
            group.start_node(config_directory.name, Role.STORE, group.get_directory(Role.STORE, index), "", arguments)
    for role in SERVICE_ROLES:
        for directory in group.list_directories(role):
            group.start_node(directory.name, role, directory)


async def supervise_node(
    group: NodeGroup, node: NodeDescription, churn_share_per_minute: float, record_event: history.RecordEvent
) -> None:
    directory = Path(node.data_dir)
    marker_path = directory / KILL_MARKER_NAME
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        fault = history.Fault(history.FaultKind.KILL, node.role, node.id, time.time())
        if marker_path.exists():
            marker_path.unlink()
        elif not psutil.pid_exists(node.pid):
            record_event(history.Incident(time.time(), f"{directory.name} exited"))
        elif node.role == Role.MEMBER and random.random() < churn_share_per_minute * POLL_INTERVAL_S / 60:
            fault.kind = history.FaultKind.RESTART
        else:
            continue
        await group.stop_nodes([directory])
        if node.role != Role.STORE:
            await scan_cache(directory, record_event)
        await asyncio.sleep(ABSENCE_S)
        group.spawn_process(node)
        fault.ended_at_s = time.time()
        record_event(fault)
        if node.role != Role.STORE:
            await asyncio.sleep(RESTART_SCAN_DELAY_S)
            await scan_cache(directory, record_event)


async def scan_cache(directory: Path, record_event: history.RecordEvent) -> None:
    await asyncio.to_thread(ObservedNode(directory, record_event).scan_cache)


def kill_nodes(
    plan_directory: Path,
    host: str,
    role: Role,
    count: int = 1,
    at_s: Annotated[float, typer.Option(help="Unix time. Store machines need the same, or two leaders may die.")] = 0,
) -> None:
    """Send SIGKILL to `count` random nodes of ROLE on this machine; to a store node only if it is the leader."""
    time.sleep(max(0.0, at_s - time.time()))
    directories = list((get_host_directory(plan_directory, host) / "nodes").glob(f"{role}-*"))
    if role == Role.STORE:
        operator = Operator.from_cluster_file(get_cluster_path(plan_directory))
        directories = [each for each in directories if run_async(query_store_node(operator, get_index(each)))]
    running = [(directory, process) for directory in directories if (process := find_node_process(directory))]
    for directory, process in random.sample(running, min(count, len(running))):
        process.kill()
        (directory / KILL_MARKER_NAME).touch()
        print(f"Killed {directory.name} at {time.time():.1f}")


def slow_machine(duration_s: float, factor: int = 3) -> None:
    """Take all but one FACTOR-th of every core's time from this machine's other programs, as another tenant would.

    It needs root, for the real-time priority.
    """
    end_s = time.monotonic() + duration_s

    def occupy_core(core: int) -> None:
        os.sched_setaffinity(0, {core})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while (started_at_s := time.monotonic()) < end_s:
            while time.monotonic() < started_at_s + (factor - 1) * TIME_SLICE_S:
                pass
            time.sleep(TIME_SLICE_S)

    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=occupy_core, args=(core,)) for core in os.sched_getaffinity(0)]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise typer.Exit(1)
