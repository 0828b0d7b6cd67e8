"""Samples the oldest check and each role's memory during a load run, and decides whether its rate was sustained."""

import asyncio
import contextlib
import statistics
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import psutil
from msgspec import Struct

from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import ClusterDescription, NodeDescription
from shardex.errors import ShardexError
from shardex.testing.load_processes import list_node_processes

SAMPLE_INTERVAL_S = 2.0
MAX_MEMORY_SAMPLING_CPU_SHARE = 0.2  # Reading the PSS of 750 members takes 2 CPU seconds.
QUERY_TIMEOUT_S = 5.0
MIN_SUSTAINED_DURATION_S = 600.0
MIN_SUSTAINED_ON_TIME_SHARE = 0.99
MAX_SUSTAINED_CHECK_AGE_S = 30.0
MAX_SUSTAINED_MEMORY_GROWTH = 0.05


class Sample(NamedTuple):
    taken_at_s: float  # Unix time.
    oldest_check_s: float | None  # None if the query failed.
    memory_mib: dict[str, list[float]]  # The PSS of each running node, by role; empty if it was not due.


class MemoryReport(Struct):
    """One role's memory; see docs/benchmarking.md."""

    peak_node_mib: float
    peak_total_mib: float
    growth: float | None


@contextlib.contextmanager
def collect_samples(description: ClusterDescription) -> Iterator[list[Sample]]:
    """Append samples to the yielded list from a thread; the last one is taken after the body ends."""
    samples: list[Sample] = []
    stopped = threading.Event()

    async def sample_until_stopped() -> None:
        async with ApiClient(description.api_urls, description.api_key) as client:
            is_stopped, memory_due_at_s = False, 0.0
            while not is_stopped:
                is_stopped = await asyncio.to_thread(stopped.wait, SAMPLE_INTERVAL_S)
                oldest_check_s = await _fetch_oldest_check_s(client)
                now_s, cpu_time_s, memory_mib = time.time(), time.thread_time(), {}
                if is_stopped or now_s >= memory_due_at_s:
                    memory_mib = _measure_memory_mib(description.nodes)
                    memory_due_at_s = now_s + (time.thread_time() - cpu_time_s) / MAX_MEMORY_SAMPLING_CPU_SHARE
                samples.append(Sample(now_s, oldest_check_s, memory_mib))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(asyncio.run, sample_until_stopped())
        try:
            yield samples
        finally:
            stopped.set()
        future.result()


def summarize_memory(samples: Sequence[Sample], started_at_s: float, duration_s: float) -> dict[str, MemoryReport]:
    reports = {}
    for role in sorted({role for sample in samples for role in sample.memory_mib}):
        role_samples = [sample for sample in samples if role in sample.memory_mib]
        totals_mib = defaultdict[int, list[float]](list)  # By quarter of the schedule.
        for sample in role_samples:
            totals_mib[int(4 * (sample.taken_at_s - started_at_s) / duration_s)].append(sum(sample.memory_mib[role]))
        third_mib, fourth_mib = totals_mib[2], totals_mib[3]
        reports[role] = MemoryReport(
            peak_node_mib=max(max(sample.memory_mib[role]) for sample in role_samples),
            peak_total_mib=max(sum(sample.memory_mib[role]) for sample in role_samples),
            growth=statistics.fmean(fourth_mib) / statistics.fmean(third_mib) - 1 if third_mib and fourth_mib else None,
        )
    return reports


def find_oldest_check_s(samples: Sequence[Sample]) -> float | None:
    return max((sample.oldest_check_s for sample in samples if sample.oldest_check_s is not None), default=None)


def list_unsustained_reasons(
    duration_s: float, on_time_share: float, samples: Sequence[Sample], memory: dict[str, MemoryReport]
) -> list[str]:
    """Return each condition of a sustained rate that failed or was not measured."""
    reasons = []
    if duration_s < MIN_SUSTAINED_DURATION_S:
        reasons.append(f"duration_s={duration_s:g} is under {MIN_SUSTAINED_DURATION_S:g}")
    if on_time_share < MIN_SUSTAINED_ON_TIME_SHARE:
        reasons.append(f"on_time_share={on_time_share:.4f} is under {MIN_SUSTAINED_ON_TIME_SHARE}")
    if (oldest_check_s := find_oldest_check_s(samples) or 0.0) > MAX_SUSTAINED_CHECK_AGE_S:
        reasons.append(f"oldest_check_s={oldest_check_s:.1f} is over {MAX_SUSTAINED_CHECK_AGE_S:g}")
    if failed_count := sum(sample.oldest_check_s is None for sample in samples):
        reasons.append(f"{failed_count} of {len(samples)} samples have no age of the oldest check")
    if not memory or any(report.growth is None for report in memory.values()):
        reasons.append("memory growth was not measured for every role")
    for role, report in memory.items():
        if report.growth is not None and report.growth > MAX_SUSTAINED_MEMORY_GROWTH:
            reasons.append(f"the memory of role={role} grew by {report.growth:.0%}")
    return reasons


async def _fetch_oldest_check_s(client: ApiClient) -> float | None:
    with contextlib.suppress(ShardexError, TimeoutError):
        async with asyncio.timeout(QUERY_TIMEOUT_S):
            return float((await client.get_json("/v1/audits"))["oldest_unresolved_s"])
    return None


def _measure_memory_mib(nodes: Sequence[NodeDescription]) -> dict[str, list[float]]:
    sizes_mib: dict[str, list[float]] = {}
    for node in nodes:
        with contextlib.suppress(psutil.NoSuchProcess, psutil.AccessDenied):
            usages = [process.memory_full_info() for process in list_node_processes(node)]
            size_bytes = sum(getattr(usage, "pss", usage.rss) for usage in usages)  # Only Linux reports PSS.
            if size_bytes:  # A zombie has none.
                sizes_mib.setdefault(node.role, []).append(size_bytes / 2**20)
    return sizes_mib
