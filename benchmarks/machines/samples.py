"""Samples one machine's CPU time, memory and service metrics, and summarizes the samples of all machines."""

import asyncio
import collections
import contextlib
import itertools
import time
import urllib.request
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
import typer
from prometheus_client.parser import text_string_to_metric_families

from shardex.cluster.description import NodeDescription
from shardex.node.config import read_config_file
from shardex.testing.load_monitor import Sample, summarize_memory
from shardex.testing.load_processes import list_node_processes
from shardex.testing.load_report import LoadReport
from shardex.trust.identity import SERVICE_ROLES

SAMPLE_INTERVAL_S = 10


class NodeSample(msgspec.Struct, array_like=True):
    role: str
    pid: int
    cpu_s: float
    pss_mib: float
    metrics: dict[str, float | None]


class MachineSample(msgspec.Struct):
    time_s: int  # Unix time; a multiple of SAMPLE_INTERVAL_S, so that the machines' samples can be joined.
    cpu_times_s: dict[str, float]
    nodes: list[NodeSample]


async def record_samples(nodes: list[NodeDescription], path: Path) -> None:
    with path.open("wb", buffering=0) as file:
        while True:
            time_s = (int(time.time()) // SAMPLE_INTERVAL_S + 1) * SAMPLE_INTERVAL_S
            await asyncio.sleep(time_s - time.time())
            file.write(msgspec.json.encode(await asyncio.to_thread(take_sample, nodes, time_s)) + b"\n")


def take_sample(nodes: list[NodeDescription], time_s: int) -> MachineSample:
    sample = MachineSample(time_s, psutil.cpu_times()._asdict(), [])
    for node in nodes:
        with contextlib.suppress(psutil.Error):
            processes = list_node_processes(node)
            cpu_s = sum(sum(process.cpu_times()[:2]) for process in processes)
            pss_mib = sum(process.memory_full_info().pss for process in processes) / 2**20
            sample.nodes.append(
                NodeSample(node.role, node.pid, round(cpu_s, 2), round(pss_mib, 1), fetch_metrics(node))
            )
    return sample


def fetch_metrics(node: NodeDescription) -> dict[str, float]:
    if node.role in SERVICE_ROLES:
        url = f"http://127.0.0.1:{read_config_file(Path(node.data_dir))['metrics_port']}/metrics"
        with contextlib.suppress(OSError), urllib.request.urlopen(url, timeout=1) as response:
            families = text_string_to_metric_families(response.read().decode())
            return {each.name: each.value for family in families for each in family.samples if not each.labels}
    return {}


def summarize_samples(
    report_path: Annotated[Path, typer.Argument(help="The output of `peak_history.py record`.")],
    sample_paths: list[Path],
) -> None:
    """Print the cores and the memory that each machine and role used during the report's schedule."""
    report = msgspec.json.decode(report_path.read_bytes(), type=LoadReport)
    core_counts = collections.Counter()
    memory_mib = collections.defaultdict(lambda: collections.defaultdict(list))  # By time and role.
    for path in sample_paths:
        samples = msgspec.json.Decoder(MachineSample).decode_lines(path.read_bytes())
        samples = [each for each in samples if 0 <= each.time_s - report.started_at_s <= report.duration_s]
        first, last = samples[0], samples[-1]
        duration_s = last.time_s - first.time_s
        for previous, sample in itertools.pairwise(samples):
            previous_cpu_s = {node.pid: node.cpu_s for node in previous.nodes}
            for node in sample.nodes:
                core_counts[node.role] += (node.cpu_s - previous_cpu_s.get(node.pid, 0.0)) / duration_s
                memory_mib[sample.time_s][node.role].append(node.pss_mib)
        cores = {name: (time_s - first.cpu_times_s[name]) / duration_s for name, time_s in last.cpu_times_s.items()}
        busy_core_count = sum(cores[name] for name in ("user", "nice", "system", "irq", "softirq"))
        core_counts["all machines"] += busy_core_count
        print(
            f"{path.name}: {busy_core_count:.1f} of {sum(cores.values()):.0f} cores busy, {cores['steal']:.1f} stolen"
        )
    for name, core_count in core_counts.items():
        cpu_ms = 1000 * core_count * report.duration_s / report.completed_count
        print(f"{name}: {core_count:.1f} cores, {cpu_ms:.1f} CPU ms per completed request")
    joined_samples = [Sample(time_s, None, sizes_mib) for time_s, sizes_mib in memory_mib.items()]
    for role, memory in summarize_memory(joined_samples, report.started_at_s, report.duration_s).items():
        print(f"{role}: {memory}")
