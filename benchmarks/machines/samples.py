"""Samples one machine's CPU time and memory, and the metrics of its services."""

import asyncio
import contextlib
import http.client
import ssl
import time
import urllib.request
from pathlib import Path

import msgspec
import psutil
from prometheus_client.parser import text_string_to_metric_families

from shardex.cluster.description import NodeDescription
from shardex.node.config import read_config_file
from shardex.store.server.config import AUTHORITY_FILE_NAME, CERTIFICATE_FILE_NAME, load_store_node_config
from shardex.testing.load_processes import list_node_processes
from shardex.trust.identity import SERVICE_ROLES, Role

SAMPLE_INTERVAL_S = 10
STORE_METRIC_PREFIX = "etcd_network_client_grpc_"
CHECK_AGE_GAUGE = "oldest_check_seconds"
BACKLOG_GAUGES = ("unsettled_batches", "unarchived_batches")
LEASE_GAUGE = "lease_remaining_seconds"
MIN_LEASE_S = 12.0  # A service with less has missed a renewal, so it may be cut off, and its gauges stale.


class NodeSample(msgspec.Struct, array_like=True):
    role: str
    pid: int
    cpu_s: float
    core_wait_s: float  # The time that its main thread was runnable without a core.
    pss_mib: float
    counters: dict[str, float]  # Those that are not zero.
    gauges: dict[str, float] = {}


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
        with contextlib.suppress(psutil.Error, OSError):
            processes = list_node_processes(node)
            cpu_s = sum(sum(process.cpu_times()[:2]) for process in processes)
            core_wait_s = int(Path(f"/proc/{node.pid}/schedstat").read_text().split()[1]) / 1e9
            pss_mib = sum(process.memory_full_info().pss for process in processes) / 2**20
            figures = round(cpu_s, 2), round(core_wait_s, 2), round(pss_mib, 1)
            values = fetch_metrics(node)
            gauges = {name: values.pop(name) for name in (CHECK_AGE_GAUGE, *BACKLOG_GAUGES) if name in values}
            is_current = values.pop(LEASE_GAUGE, 0.0) >= MIN_LEASE_S
            sample.nodes.append(NodeSample(node.role, node.pid, *figures, values, gauges if is_current else {}))
    return sample


def fetch_metrics(node: NodeDescription) -> dict[str, float]:
    if node.role == Role.STORE:
        directory = Path(node.command[node.command.index("--store-config-dir") + 1])
        context = ssl.create_default_context(cafile=directory / AUTHORITY_FILE_NAME)
        context.load_cert_chain(directory / CERTIFICATE_FILE_NAME)
        url, prefix = f"https://{load_store_node_config(directory).address.client_address}/metrics", STORE_METRIC_PREFIX
    elif node.role in SERVICE_ROLES:
        port = read_config_file(Path(node.data_dir))["metrics_port"]
        url, prefix, context = f"http://127.0.0.1:{port}/metrics", "shardex_", None
    else:
        return {}
    with (
        contextlib.suppress(OSError, http.client.HTTPException),
        urllib.request.urlopen(url, timeout=2, context=context) as response,
    ):
        lines = "".join(line for line in response.read().decode().splitlines(True) if line.startswith(prefix))
        samples = (each for family in text_string_to_metric_families(lines) for each in family.samples)
        return {
            " ".join([each.name.removeprefix(prefix).removesuffix("_total"), *each.labels.values()]): each.value
            for each in samples
            if (each.name.endswith("_total") and each.value)
            or each.name.endswith((LEASE_GAUGE, CHECK_AGE_GAUGE, *BACKLOG_GAUGES))
        }
    return {}
