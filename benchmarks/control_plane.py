"""The real services under thousands of simulated members: python -m benchmarks.control_plane --help

The members join, and then each of `--phases` runs. No request is sent, but the phase `ledger` writes the records of
`--rate` requests/s. Each phase prints the CPU time of each role, and what the store sent to gateways by prefix.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import multiprocessing
import os
import re
import resource
import signal
import tempfile
import time
from pathlib import Path

import aiohttp
import psutil
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.ledger_load import measure_ledger
from benchmarks.machines.samples import fetch_metrics
from benchmarks.simulated_members import COUNTER_NAMES, run_members
from shardex.cluster.client import provision_publisher
from shardex.cluster.description import PUBLISHER_DIRECTORY_NAME
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.node.loading import read_file
from shardex.node.runtime import open_node
from shardex.registry.access import create_invitation_secrets
from shardex.registry.coverage import Coverage
from shardex.store.table import refresh_tables
from shardex.tasks import run_together
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

PHASE_TIMEOUT_S = 400
STEADY_DURATION_S = 30
LEADER_DURATION_S = 15
QUERY_PATHS = ("/healthz", "/v1/models", "/v1/audits", "/v1/status", "/v1/members")
TRAFFIC_NAMES = [f"shardex_store_{name}_total" for name in ("messages", "keys", "received_bytes")]


class Benchmark:
    def __init__(self, cluster, session, options, arrays, processes):
        self._cluster, self._session, self._options = cluster, session, options
        self._member_count, self._arrays, self._processes = options.members, arrays, processes
        self._coordinators = cluster.list_nodes(Role.COORDINATOR)

    async def run_join(self):
        async with self._measure_costs("join"):
            for name in ("leased", "assigned", "admitted"):
                await self._wait_for_total(f"then all {name}", name, self._member_count)
            await self._wait_for_total("then all connected twice", "connections", 2 * self._member_count)

    async def run_steady(self):
        await self._wait_until_placed()
        async with self._measure_costs("steady state"):
            await asyncio.sleep(STEADY_DURATION_S)

    async def run_demand(self):
        async with self._measure_costs("changing demand"):
            await run_together(self._change_demand(), asyncio.sleep(10 * LEADER_DURATION_S + 1))

    async def run_ledger(self):
        measuring = measure_ledger(
            self._cluster.operator, self._cluster.registry.store, self._options, self._measure_costs
        )
        await run_together(self._change_demand(), measuring)

    async def run_queries(self):
        """The slowest /healthz during a query shows how long the query stalls the gateway's streams."""
        url = self._cluster.description.api_urls[0]
        for path in QUERY_PATHS:
            durations_s, stalls_s = [], []
            for _ in range(5):
                query = asyncio.create_task(self._time_query(url + path))
                while not query.done():
                    stalls_s.append(await self._time_query(url + "/healthz"))
                    await asyncio.sleep(0.002)
                durations_s.append(round(query.result(), 3))
                await asyncio.sleep(1)
            print(f"{path}: {durations_s} s, longest stall {max(stalls_s):.3f} s")

    async def run_restart(self):
        await asyncio.sleep(10)
        previous_loss_count = self._get_total("lease_losses")
        for coordinator in self._coordinators:
            os.kill(coordinator.pid, signal.SIGKILL)
        started_at_s = time.monotonic()
        await asyncio.gather(*map(self._cluster.restart_node, self._coordinators))
        while time.monotonic() < started_at_s + 25:
            await asyncio.sleep(2.5)
            print(f"  {time.monotonic() - started_at_s:.0f} s: {self._get_total('connections')} connections")
        await self._wait_for_total("then all connected twice", "connections", 2 * self._member_count)
        print(
            f"leases lost in the restart of all coordinators: {self._get_total('lease_losses') - previous_loss_count}"
        )

    async def run_faults(self):
        await self._cluster.registry.revoke(Revocation(RevocationKind.SIGNER, "0" * 64))
        await self._wait_for_total("revocation known to all", "revoked", self._member_count)
        os.kill(self._coordinators[0].pid, signal.SIGKILL)
        async with self._measure_costs("one coordinator killed"):
            await asyncio.sleep(25)
        await self._cluster.restart_node(self._coordinators[0])
        await self._wait_for_total("all reconnected after its restart", "connections", 2 * self._member_count)
        os.kill(self._coordinators[1].pid, signal.SIGSTOP)
        async with self._measure_costs("another paused"):
            await asyncio.sleep(25)
        os.kill(self._coordinators[1].pid, signal.SIGCONT)

    def print_warnings(self):
        """Print the services' most frequent warnings so far, and how often placement got a leader."""
        messages = collections.Counter()
        for node in (*self._coordinators, *self._cluster.list_nodes(Role.GATEWAY)):
            lines = (Path(node.data_dir) / "node.log").read_text().splitlines()
            for record in (json.loads(line) for line in lines if line.startswith("{")):
                if record["level"] != "info" or "runs placement" in record["message"]:
                    messages[re.sub(r"[0-9a-f]*[0-9][0-9a-f]*", "N", record["message"])[:80]] += 1
        print(f"  logged: {messages.most_common(4)}")

    async def _change_demand(self):
        """Demand has a Zipf distribution, and its leader changes. Print the holders that front ends see it gain."""
        registry = self._cluster.registry
        manifests, coverage = registry.list_current_manifests(), Coverage(registry)
        while True:
            manifests.insert(0, manifests.pop())
            demand = {each.manifest_id: 100 * self._member_count / rank for rank, each in enumerate(manifests, 1)}
            await registry.report_demand("benchmark", demand, [])
            started_at_s, counts = time.monotonic(), []
            for elapsed_s in range(1, LEADER_DURATION_S + 1):
                await refresh_tables(registry.store, [registry.partitions, registry.coverage])
                counts.append(sum(coverage.count_holders(manifests[0])))
                await asyncio.sleep(started_at_s + elapsed_s - time.monotonic())
            print("  the leader's new holders, by second:", *(count - counts[0] for count in counts))

    def _get_total(self, name):
        return sum(array[COUNTER_NAMES.index(name)] for array in self._arrays)

    async def _time_query(self, url):
        started_at_s = time.monotonic()
        async with self._session.get(url) as response:
            await response.read()
        return time.monotonic() - started_at_s

    async def _wait_for_total(self, name, counter_name, expected):
        reported_at_s = started_at_s = time.monotonic()
        while self._get_total(counter_name) != expected and time.monotonic() - started_at_s < PHASE_TIMEOUT_S:
            await asyncio.sleep(0.05)
            if time.monotonic() - reported_at_s > 20:
                reported_at_s = time.monotonic()
                print(f"  {reported_at_s - started_at_s:.0f} s: {list(map(self._get_total, COUNTER_NAMES))}")
        totals = {each: self._get_total(each) for each in COUNTER_NAMES}
        print(f"{name}: {time.monotonic() - started_at_s:.1f} s {totals}")

    async def _wait_until_placed(self):
        """Standbys and screeners are admitted after the holders."""
        members, started_at_s = self._cluster.registry.members, time.monotonic()
        while time.monotonic() - started_at_s < PHASE_TIMEOUT_S:
            await members.refresh()
            if all(set(each.assigned_blocks) <= set(each.admitted_blocks) for each in members.rows.values()):
                break
            await asyncio.sleep(3)
        block_count = sum(len(each.admitted_blocks) for each in members.rows.values())
        print(f"then {block_count} blocks admitted: {time.monotonic() - started_at_s:.1f} s")

    @contextlib.asynccontextmanager
    async def _measure_costs(self, name):
        before, started_at_s = await self._read_counters(), time.monotonic()
        yield
        duration_s = time.monotonic() - started_at_s
        rates = {key: (count - before[key]) / duration_s for key, count in (await self._read_counters()).items()}
        cores = {key[1]: round(rate, 2) for key, rate in rates.items() if key[0] == "cpu"}
        memory_mib = [
            process.memory_info().rss >> 20 for node in self._coordinators for process in _list_tree(node.pid)
        ]
        print(f"{name}, {duration_s:.0f} s: cores={cores}, lease_losses={self._get_total('lease_losses')}")
        print(f"  coordinators' processes: {memory_mib} MiB; the store sent {rates['sent',] / 1e6:.3f} MB/s")
        print(f"  {'to gateways, per second':32}{'messages':>10}{'keys':>10}{'bytes':>10}")
        for labels in sorted({key[1:] for key in rates if key[0] in TRAFFIC_NAMES}):
            figures = [rates.get((each, *labels), 0) for each in TRAFFIC_NAMES]
            if figures[0] >= 1 or figures[2] >= 1000:
                print(f"  {' '.join(labels):32}" + "".join(f"{figure:10.0f}" for figure in figures))

    async def _read_counters(self):
        counters, description = collections.Counter(), self._cluster.description
        for index, node in enumerate(self._coordinators):
            for name, process in zip(("coordinator", "settler"), _list_tree(node.pid), strict=False):
                counters["cpu", f"{name} {index}"] = sum(process.cpu_times()[:2])
        excluded_roles = Role.MEMBER, Role.COORDINATOR
        roles = [*((str(node.role), node.pid) for node in description.nodes if node.role not in excluded_roles)]
        for role, pid in roles + [("simulated", process.pid) for process in self._processes]:
            counters["cpu", role] += sum(sum(process.cpu_times()[:2]) for process in _list_tree(pid))
        for node in self._cluster.list_nodes(Role.STORE):
            counters["sent",] += (await asyncio.to_thread(fetch_metrics, node)).get("sent_bytes", 0)
        for url in description.api_urls:
            async with self._session.get(url + "/metrics") as response:
                for family in text_string_to_metric_families(await response.text()):
                    for each in (sample for sample in family.samples if sample.name in TRAFFIC_NAMES):
                        counters[each.name, each.labels["operation"], each.labels["prefix"]] += each.value
        return counters


def _list_tree(pid):
    try:
        return [psutil.Process(pid), *psutil.Process(pid).children(recursive=True)]
    except psutil.NoSuchProcess:
        return []


async def read_block_files(cluster):
    directory = cluster.operator.path / PUBLISHER_DIRECTORY_NAME
    async with open_node(await provision_publisher(cluster.operator, cluster.registry, directory), directory) as node:
        return {
            (manifest.manifest_id, index): (manifest.content, bytes(await read_file(node, manifest, block.file)))
            for manifest in cluster.registry.list_current_manifests()
            for index, block in enumerate(manifest.content.blocks)
        }


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=6000)
    parser.add_argument("--processes", type=int, default=2, help="Of simulated members.")
    parser.add_argument("--ramp-s", type=float, default=0.0, help="Spread the members' start over this time.")
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--gateways", type=int, default=2)
    parser.add_argument("--models", type=int, default=4)
    parser.add_argument("--rate", type=float, default=6000, help="Requests per second in the phase `ledger`.")
    parser.add_argument("--accounts", type=int, default=10_000)
    parser.add_argument("--ledger-processes", type=int, default=12)
    parser.add_argument("--ledger-duration-s", type=float, default=120)
    phase_names = ["steady", "demand", "queries", "restart", "faults"]
    parser.add_argument("--phases", nargs="*", choices=[*phase_names, "ledger"], default=phase_names)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    context = multiprocessing.get_context("spawn")
    arrays = [context.Array("q", len(COUNTER_NAMES)) for _ in range(arguments.processes)]
    barrier = context.Barrier(arguments.processes + 1)
    async with contextlib.AsyncExitStack() as resources:
        options = LocalClusterOptions(
            Path(resources.enter_context(tempfile.TemporaryDirectory())),
            standin_count=arguments.models,
            store="etcd",
            coordinator_count=arguments.coordinators,
            gateway_count=arguments.gateways,
        )
        cluster = await resources.enter_async_context(start_local_cluster(options))
        secrets = await create_invitation_secrets(cluster.registry, Role.MEMBER, arguments.members, 3600)
        common = cluster.operator.path, cluster.operator.config.coordinators, await read_block_files(cluster)
        processes = []
        for index, array in enumerate(arrays):
            own_arguments = secrets[index :: len(arrays)], arguments.ramp_s, array, barrier
            processes.append(process := context.Process(target=run_members, args=(*common, *own_arguments)))
            process.start()
            resources.callback(process.kill)
        await asyncio.to_thread(barrier.wait)
        headers = {"Authorization": f"Bearer {cluster.description.admin_key}"}
        session = await resources.enter_async_context(aiohttp.ClientSession(headers=headers, raise_for_status=True))
        benchmark = Benchmark(cluster, session, arguments, arrays, processes)
        for name in ("join", *arguments.phases):
            await getattr(benchmark, f"run_{name}")()
            benchmark.print_warnings()


if __name__ == "__main__":
    uvloop.run(main())
