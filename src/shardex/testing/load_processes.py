"""Runs the open-loop client in several processes, and measures the co-op's CPU time meanwhile."""

import contextlib
import functools
import gc
import math
import resource
import time
from collections.abc import Sequence
from multiprocessing.synchronize import Barrier
from threading import BrokenBarrierError
from typing import NamedTuple

import psutil
import uvloop

from shardex.cluster.description import NodeDescription
from shardex.testing.load_client import LoadTarget, RequestResult, send_arrivals
from shardex.testing.process_pool import SPAWN_CONTEXT, create_process_pool
from shardex.testing.workloads import Arrival

START_TIMEOUT_S = 300.0
GC_THRESHOLD = 50_000  # At the default of 700, collections slow down a client that has many requests open.

# Set in each client process. The clients and their parent meet at it before and after the timed interval.
_barriers: list[Barrier] = []


class LoadRun(NamedTuple):
    results: list[RequestResult]  # In order of arrival, without the warm-up.
    started_at_s: float  # The Unix time of the schedule's time 0.
    cpu_s_by_role: dict[str, float]
    unmeasured_node_count: int  # Nodes whose process did not exist for the whole run.
    client_cpu_s: float
    warm_up_results: Sequence[RequestResult] = ()


def run_load(
    target: LoadTarget,
    arrivals: Sequence[Arrival],
    process_count: int,
    nodes: Sequence[NodeDescription],
    end_s: float = math.inf,
    start_at_s: float = 0.0,
) -> LoadRun:
    """Send `arrivals` from `process_count` processes. Blocks until every request has ended; see `send_arrivals`.

    CPU time is measured from the schedule's time 0 until `end_s`, or until the last request ends. Time 0 is at the Unix
    time `start_at_s`, or as early as the warm-up allows if that is 0.
    """
    warm_up_s = max(0.0, -arrivals[0].arrival_s)
    barrier = SPAWN_CONTEXT.Barrier(process_count + 1)
    with create_process_pool(process_count, functools.partial(_initialize_client, barrier)) as executor:
        futures = [
            executor.submit(_run_client, target, arrivals[index::process_count], warm_up_s, end_s)
            for index in range(process_count)
        ]
        for future in futures:
            future.add_done_callback(lambda done: barrier.abort() if done.exception() else None)
        try:
            time.sleep(max(0.0, start_at_s - warm_up_s - time.time()))
            barrier.wait(START_TIMEOUT_S)
            started_at_s = time.time() + warm_up_s
            time.sleep(warm_up_s)
            cpu_before_s = _read_cpu_times(nodes)
            if end_s < math.inf:
                time.sleep(max(0.0, started_at_s + end_s - time.time()))
                cpu_after_s = _read_cpu_times(nodes)
            barrier.wait()
        except BrokenBarrierError:
            for future in futures:
                if future.done() and not isinstance(future.exception(), BrokenBarrierError):
                    future.result()  # Raises the error that broke the barrier.
            raise
        if end_s == math.inf:
            cpu_after_s = _read_cpu_times(nodes)
        outputs = [future.result() for future in futures]
    measured_nodes = [node for node in nodes if node.pid in cpu_before_s and node.pid in cpu_after_s]
    cpu_s_by_role: dict[str, float] = {}
    for node in measured_nodes:
        elapsed_cpu_s = cpu_after_s[node.pid] - cpu_before_s[node.pid]
        cpu_s_by_role[node.role] = cpu_s_by_role.get(node.role, 0.0) + elapsed_cpu_s
    results = sorted((result for part, _ in outputs for result in part), key=lambda result: result.arrival.arrival_s)
    return LoadRun(
        [result for result in results if result.arrival.arrival_s >= 0],
        started_at_s,
        cpu_s_by_role,
        len(nodes) - len(measured_nodes),
        sum(cpu_s for _, cpu_s in outputs),
        [result for result in results if result.arrival.arrival_s < 0],
    )


def list_node_processes(node: NodeDescription) -> list[psutil.Process]:
    process = psutil.Process(node.pid)
    children = process.children() if node.role in ("store", "coordinator") else []  # etcd; the settler.
    return [process, *children]


def _read_cpu_times(nodes: Sequence[NodeDescription]) -> dict[int, float]:
    """Return the CPU seconds of each node that is running, by process ID."""
    cpu_times_s = {}
    for node in nodes:
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_times_s[node.pid] = sum(sum(each.cpu_times()[:2]) for each in list_node_processes(node))
    return cpu_times_s


def _initialize_client(barrier: Barrier) -> None:
    _barriers.append(barrier)
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS reports a hard limit that it does not grant.
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def _run_client(
    target: LoadTarget, arrivals: Sequence[Arrival], warm_up_s: float, end_s: float
) -> tuple[list[RequestResult], float]:
    gc.freeze()
    gc.set_threshold(GC_THRESHOLD)
    _barriers[0].wait()
    cpu_before_s = time.process_time()
    results = uvloop.run(send_arrivals(target, arrivals, warm_up_s, end_s))
    cpu_s = time.process_time() - cpu_before_s
    _barriers[0].wait()
    return results, cpu_s
