"""Measures for how long models are unavailable after a gateway fails, on a local co-op with etcd.

Short requests for every model arrive at one surviving gateway. Each fault hits another gateway, which then returns.
"""

import argparse
import asyncio
import itertools
import os
import signal
import tempfile
from pathlib import Path

from shardex.clock import get_monotonic_s
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalCluster, start_local_cluster
from shardex.cluster.options import LocalClusterOptions
from shardex.store.table import Table
from shardex.trust.identity import Role

PHASE_DURATION_S = 15.0
FAULTS = {
    "stop": (signal.SIGTERM, False),
    "kill": (signal.SIGKILL, False),
    "pause": (signal.SIGSTOP, False),
    "kill, with the placement leader": (signal.SIGKILL, True),
    "pause, with the placement leader": (signal.SIGSTOP, True),
}


async def run_phase(client: ApiClient, model_names: list[str], rate_per_s: float) -> str:
    async def time_request(name: str) -> float | None:
        started_at_s = get_monotonic_s()
        try:
            await client.post_json("/v1/completions", {"model": name, "prompt": [1, 2, 3], "max_tokens": 4})
        except ApiError:
            return None
        return get_monotonic_s() - started_at_s

    tasks = []
    for name in itertools.islice(itertools.cycle(model_names), round(PHASE_DURATION_S * rate_per_s)):
        tasks.append(asyncio.create_task(time_request(name)))
        await asyncio.sleep(1 / rate_per_s)
    latencies_s = [each for each in await asyncio.gather(*tasks) if each is not None]
    return f"{len(tasks) - len(latencies_s)} of {len(tasks)} failed, slowest {max(latencies_s):.1f} s"


async def measure_faults(cluster: LocalCluster, rate_per_s: float) -> None:
    description, registry = cluster.description, cluster.registry
    names = [model.name for model in description.models]
    async with ApiClient(description.api_urls[:1], description.admin_key) as client:
        for label, (signal_number, includes_leader) in FAULTS.items():
            await registry.refresh()
            gateways = cluster.list_nodes(Role.GATEWAY)[1:]
            nodes = [max(gateways, key=lambda node: len(registry.ownership.list_owned_ids(node.id)))]
            member_count = len(registry.ownership.list_owned_ids(nodes[0].id))
            if includes_leader:
                leader_id = await Table(registry.store, "placement", str).get("leader")
                nodes += [node for node in description.nodes if node.id == leader_id]
            for node in nodes:
                os.kill(node.pid, signal_number)
            outage = await run_phase(client, names, rate_per_s)
            for node in nodes:
                if signal_number == signal.SIGSTOP:
                    os.kill(node.pid, signal.SIGCONT)
                else:
                    await cluster.restart_node(node)
            print(f"{label} ({member_count} members): {outage}; return: {await run_phase(client, names, rate_per_s)}")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=60)
    parser.add_argument("--models", type=int, default=5)
    parser.add_argument("--gateways", type=int, default=4)
    parser.add_argument("--rate", type=float, default=40)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        options = LocalClusterOptions(
            Path(directory),
            standin_count=arguments.models,
            member_count=arguments.members,
            gateway_count=arguments.gateways,
            store="etcd",
        )
        async with start_local_cluster(options) as cluster:
            await measure_faults(cluster, arguments.rate)


if __name__ == "__main__":
    asyncio.run(main())
