"""Measures the CPU time that audits add to a request, in every process of a co-op.

    python benchmarks/audit_cost/measure.py short:300 medium:30 [--method shifted] [--rounds 3]

Two equal co-ops share the cores. Each sample is a co-op's CPU time in a period with draws, less its CPU time in a
period without them. Receipts are signed and committed in both.

shifted     Every check starts one period after its request, while the other co-op serves the load and evicts the
            caches. The period then holds only the checks, so a 3% cost is not the difference of two noisy totals.
            Checks share no wake-up and no commit with requests, so this overstates the cost.
difference  Both co-ops serve the same trace at the same time, and one of them draws. It needs twice the cores.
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

import uvloop

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.model.standin import CONTEXT_LENGTH, VOCABULARY_SIZE
from shardex.testing.workloads import Arrival, create_prompt, generate_arrivals

DRAIN_DURATION_S = 3.0  # The end of each period has no arrivals, so that its requests and checks finish within it.
WARM_UP_PERIOD_COUNT = 2
RETRY_DELAY_S = 0.2


def read_cpu_s(cluster: LocalCluster) -> collections.Counter[str]:
    """Return the CPU time by role, from each process's CPU clock; /proc rounds it to 10 ms."""
    totals: collections.Counter[str] = collections.Counter()
    for node in cluster.description.nodes:
        totals[node.role] += time.clock_gettime(~node.pid << 3 | 2)  # The ID that clock_getcpuclockid returns.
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
        """Send one new trace to the co-ops whose indices `draws` has. Return the CPU time of both."""
        model_count, seed = len(self._clusters[0].description.models), secrets.randbits(32)
        trace = generate_arrivals(self._workload, self._rate_per_s, self._duration_s, model_count, CONTEXT_LENGTH, seed)
        before = list(map(read_cpu_s, self._clusters))
        loads = [send_requests(self._clusters[index], trace, is_drawn) for index, is_drawn in draws.items()]
        await asyncio.gather(asyncio.sleep(self._duration_s + DRAIN_DURATION_S), *loads)
        return [read_cpu_s(cluster) - earlier for cluster, earlier in zip(self._clusters, before, strict=True)]

    async def measure_shifted(self, round_count: int) -> list[tuple[collections.Counter[str], ...]]:
        """Return pairs of CPU times: with draws, and without."""
        schedule = [True] * WARM_UP_PERIOD_COUNT + [True, True, False, False] * round_count + [False]
        periods = [await self.run_period({index % 2: is_drawn}) for index, is_drawn in enumerate(schedule)]
        checks = [periods[index + 1][index % 2] for index in range(WARM_UP_PERIOD_COUNT, len(schedule) - 1)]
        return [(checks[index], checks[index + 2]) for index in range(len(checks)) if index % 4 < 2]

    async def measure_difference(self, round_count: int) -> list[tuple[collections.Counter[str], ...]]:
        await self.run_period({0: True, 1: True})
        pairs = []
        for index in [0, 1] * round_count:
            totals = await self.run_period({index: True, 1 - index: False})
            pairs.append((totals[index], totals[1 - index]))
        return pairs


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
    async with contextlib.AsyncExitStack() as stack:
        clusters = []
        for name in "ab":
            options = LocalClusterOptions(
                directory / name,
                standin_count=arguments.standin_count,
                member_count=arguments.members,
                gateway_count=arguments.gateways,
                replica_budget=arguments.replica_budget,
            )
            clusters.append(await stack.enter_async_context(start_local_cluster(options)))
        for phase in arguments.phases:
            experiment = Experiment(clusters, phase, arguments.duration_s)
            measure = experiment.measure_shifted if arguments.method == "shifted" else experiment.measure_difference
            print(f"{phase}: {format_costs(await measure(arguments.rounds), experiment.request_count)}", flush=True)
        async with ApiClient(clusters[0].description.api_urls, clusters[0].description.admin_key) as admin:
            print(await admin.get_json("/v1/audits"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("phases", nargs="+", metavar="WORKLOAD:RATE")
    parser.add_argument("--method", choices=("shifted", "difference"), default="shifted")
    parser.add_argument("--rounds", type=int, default=3, help="each gives two samples")
    parser.add_argument("--duration-s", type=float, default=10, help="of the arrivals in one period")
    parser.add_argument("--standin-count", type=int, default=1)
    parser.add_argument("--members", type=int, default=16)
    parser.add_argument("--gateways", type=int, default=3)
    parser.add_argument("--replica-budget", type=float, default=0.005)
    arguments = parser.parse_args()
    delay_s = arguments.duration_s + DRAIN_DURATION_S if arguments.method == "shifted" else 0
    os.environ["AUDIT_COST_DELAY_S"] = str(delay_s)
    hooks_directory = Path(__file__).absolute().with_name("hooks")
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(hooks_directory), os.environ.get("PYTHONPATH")]))
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(arguments, Path(directory)))


if __name__ == "__main__":
    main()
