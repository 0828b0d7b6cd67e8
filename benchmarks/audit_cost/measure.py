"""Measures the CPU time that audits add to a request, in every process of a co-op.

    python benchmarks/audit_cost/measure.py short:300 medium:30 [--method shifted] [--samples 8] [--source DIR]...

A pair of equal co-ops serves the same trace at the same time, and one of them draws. Each sample is the difference of
their CPU times in one period, so a change in the host's load affects both. Both sign and commit receipts.

shifted     Every check starts one period after its request, while another pair serves the load and evicts the
            caches. The period then holds only the checks, so a 3% cost is not the difference of two noisy totals.
            Checks share no wake-up and no commit with requests, so this overstates the cost.
difference  Checks run beside their requests.

Each --source is the `src` directory of a version. Its nodes form one pair, so the versions alternate period by period.
"""

import argparse
import asyncio
import collections
import contextlib
import itertools
import math
import os
import secrets
import statistics
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.gateway.scheduler.auditing.check_batches import MAX_CHECK_DELAY_S
from shardex.model.standin import CONTEXT_LENGTH, VOCABULARY_SIZE, write_standin
from shardex.testing.workloads import Arrival, create_prompt, generate_arrivals
from shardex.trust.identity import Role

# The end of each period has no arrivals, so that its requests and checks finish within it.
DRAIN_DURATION_S = MAX_CHECK_DELAY_S + 1
RETRY_DELAY_S = 0.2
MIN_BLOCK_COUNT = 4  # Of the stand-in with index 0.
HOOKS_DIRECTORY = Path(__file__).absolute().with_name("hooks")
SOURCE_DIRECTORY = HOOKS_DIRECTORY.parents[2] / "src"


def read_cpu_s(cluster: LocalCluster) -> collections.Counter[str]:
    """Return the CPU time by role, from each process's CPU clock; /proc rounds it to 10 ms."""
    totals: collections.Counter[str] = collections.Counter()
    for node in cluster.description.nodes:
        # A coordinator settles in a child process.
        children = psutil.Process(node.pid).children() if node.role == Role.COORDINATOR else []
        for pid in (node.pid, *(child.pid for child in children)):
            totals[node.role] += time.clock_gettime(~pid << 3 | 2)  # The ID that clock_getcpuclockid returns.
    return totals


async def send_until_accepted(client: ApiClient, body: dict[str, object]) -> None:
    """Repeat a request that a burst got refused, so that every period has the same number of requests."""
    while True:
        try:
            return await client.post_json("/v1/completions", body)
        except ApiError as error:
            if error.status != 429:
                raise
        await asyncio.sleep(RETRY_DELAY_S)


async def send_requests(cluster: LocalCluster, arrivals: list[Arrival], is_drawn: bool) -> None:
    flag_path = cluster.options.data_directory / "undrawn"
    flag_path.unlink(missing_ok=True) if is_drawn else flag_path.touch()
    description, started_at_s = cluster.description, time.monotonic()
    async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
        clients = [
            await stack.enter_async_context(ApiClient([url], description.api_key)) for url in description.api_urls
        ]
        for arrival, client in zip(arrivals, itertools.cycle(clients)):
            await asyncio.sleep(started_at_s + arrival.arrival_s - time.monotonic())
            body = {
                "model": description.models[arrival.model_index].name,
                "prompt": create_prompt(arrival, VOCABULARY_SIZE),
                "max_tokens": arrival.output_tokens,
                "temperature": 0,
                "ignore_eos": True,
            }
            tasks.create_task(send_until_accepted(client, body))


class Experiment:
    def __init__(self, clusters: list[LocalCluster], phase: str, duration_s: float) -> None:
        self._clusters = clusters
        self._workload, rate = phase.split(":")
        self._rate_per_s, self._duration_s = float(rate), duration_s
        self.request_count = round(self._rate_per_s * duration_s)

    async def run_period(self, draws: dict[int, bool]) -> list[collections.Counter[str]]:
        """Send one new trace to the co-ops whose indices `draws` has. Return the CPU time of all."""
        model_count, seed = len(self._clusters[0].description.models), secrets.randbits(32)
        trace = generate_arrivals(self._workload, self._rate_per_s, self._duration_s, model_count, CONTEXT_LENGTH, seed)
        before = list(map(read_cpu_s, self._clusters))
        loads = [send_requests(self._clusters[index], trace, is_drawn) for index, is_drawn in draws.items()]
        await asyncio.gather(asyncio.sleep(self._duration_s + DRAIN_DURATION_S), *loads)
        return [read_cpu_s(cluster) - earlier for cluster, earlier in zip(self._clusters, before, strict=True)]

    async def measure_samples(self, sample_count: int, shift_count: int) -> list[tuple[collections.Counter[str], ...]]:
        """Return pairs of CPU times, with draws and without, `shift_count` periods after each pair's turn to serve."""
        pair_count = len(self._clusters) // 2
        for pair_index in range(pair_count):  # Warm-up.
            await self.run_period({2 * pair_index: True, 2 * pair_index + 1: True})
        drawn_indices = [
            2 * (index % pair_count) + index // pair_count % 2 for index in range(sample_count + shift_count)
        ]
        periods = [await self.run_period({index: True, index ^ 1: False}) for index in drawn_indices]
        return [
            (totals[index], totals[index ^ 1])
            for index, totals in zip(drawn_indices, periods[shift_count:], strict=False)
        ]


def format_costs(pairs: list[tuple[collections.Counter[str], ...]], request_count: int) -> str:
    scale = 1000 / request_count
    samples = [scale * (drawn.total() - undrawn.total()) for drawn, undrawn in pairs]
    roles = {role: scale * statistics.mean(a[role] - b[role] for a, b in pairs) for role in sorted(pairs[0][0])}
    return (
        f"{statistics.mean(samples):.2f} ± {statistics.stdev(samples) / math.sqrt(len(samples)):.2f} CPU ms/request "
        f"({', '.join(f'{role} {value:.2f}' for role, value in roles.items())}); "
        f"samples {' '.join(f'{sample:.2f}' for sample in samples)}; "
        f"without draws {scale * statistics.mean(undrawn.total() for _, undrawn in pairs):.2f}"
    )


async def run_benchmark(arguments: argparse.Namespace, directory: Path) -> None:
    model_directory = directory / "standin"
    write_standin(model_directory, "tiny", arguments.blocks - MIN_BLOCK_COUNT)
    async with contextlib.AsyncExitStack() as stack:
        sources, shift_count = arguments.source or [SOURCE_DIRECTORY], int(arguments.method == "shifted")
        clusters: list[LocalCluster] = []
        for source in sources if len(sources) > 1 else sources * (1 + shift_count):
            os.environ["PYTHONPATH"] = os.pathsep.join([str(HOOKS_DIRECTORY), str(source.absolute())])
            for _ in range(2):
                options = LocalClusterOptions(
                    directory / str(len(clusters)),
                    models=(str(model_directory),),
                    member_count=arguments.holders * arguments.blocks,
                    gateway_count=arguments.gateways,
                    replica_budget=arguments.replica_budget,
                )
                clusters.append(await stack.enter_async_context(start_local_cluster(options)))
        for phase in arguments.phases:
            experiment = Experiment(clusters, phase, arguments.duration_s)
            pairs = await experiment.measure_samples(arguments.samples * len(sources), shift_count)
            for index, source in enumerate(sources):
                print(phase, source, format_costs(pairs[index :: len(sources)], experiment.request_count), flush=True)
        async with ApiClient(clusters[0].description.api_urls, clusters[0].description.admin_key) as admin:
            print(await admin.get_json("/v1/audits"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("phases", nargs="+", metavar="WORKLOAD:RATE")
    parser.add_argument("--method", choices=("shifted", "difference"), default="shifted")
    parser.add_argument("--samples", type=int, default=8, help="per phase and source")
    parser.add_argument("--source", type=Path, action="append", help="default: that of this checkout")
    parser.add_argument("--duration-s", type=float, default=10, help="of the arrivals in one period")
    parser.add_argument("--blocks", type=int, choices=range(4, 9), default=6, help="6 is the mean of the stand-ins")
    parser.add_argument("--holders", type=int, default=4, help="members per block")
    parser.add_argument("--gateways", type=int, default=3)
    parser.add_argument("--replica-budget", type=float, default=0.005)
    arguments = parser.parse_args()
    delay_s = arguments.duration_s + DRAIN_DURATION_S if arguments.method == "shifted" else 0
    os.environ["AUDIT_COST_DELAY_S"] = str(delay_s)
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(arguments, Path(directory)))


if __name__ == "__main__":
    main()
