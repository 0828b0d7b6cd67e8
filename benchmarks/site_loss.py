"""Measures what resuming clients see when one of three sites is lost, on a local co-op with etcd.

The site has the leaders of placement and of the store. Its processes are stopped, so no connection closes.
"""

import argparse
import asyncio
import collections
import os
import signal
import sys
import tempfile
from pathlib import Path

import psutil

from shardex.clock import get_monotonic_s
from shardex.cluster.local import LocalCluster, start_local_cluster
from shardex.cluster.options import LocalClusterOptions
from shardex.member.behavior import Behavior
from shardex.store.table import Table
from shardex.testing.answers import find_wrong_answers
from shardex.testing.faults.injector import query_store_node
from shardex.testing.load import fetch_target_models
from shardex.testing.load_client import LoadTarget, RequestResult, send_arrivals
from shardex.testing.workloads import generate_arrivals
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

SITE_COUNT = 3
EDGE_DELAY_S = 0.02


class DelayedWrites(Behavior):
    """A member whose writes take as long as a network's, so that streams last as they do on separate machines."""

    def attach(self, node) -> None:
        flush, loop = Connection.flush, asyncio.get_running_loop()
        Connection.flush = lambda connection: loop.call_later(EDGE_DELAY_S, flush, connection)


async def select_site(cluster: LocalCluster) -> list:
    leader_id = await Table(cluster.registry.store, "placement", str).get("leader")
    index = [node.id for node in cluster.list_nodes(Role.COORDINATOR)].index(leader_id)
    roles = Role.COORDINATOR, Role.REPLICA, Role.GATEWAY
    nodes = [node for role in roles for node in cluster.list_nodes(role)[index::SITE_COUNT]]
    stores = enumerate(cluster.list_nodes(Role.STORE))
    return nodes + [node for index, node in stores if await query_store_node(cluster.operator, index)]


async def lose_site(cluster: LocalCluster, delay_s: float, signal_number: int, processes: list) -> None:
    nodes, registry = await select_site(cluster), cluster.registry
    for process in (psutil.Process(node.pid) for node in nodes):
        processes += [process, *process.children()]
    await asyncio.sleep(delay_s)
    for process in processes:
        process.send_signal(signal_number)
    lost_ids, lost_at_s = {node.id for node in nodes}, get_monotonic_s()
    while any(row.scheduler_id in lost_ids for row in registry.partitions.rows.values()):
        await asyncio.sleep(0.2)
        await registry.partitions.refresh()
    print(f"partitions moved after {get_monotonic_s() - lost_at_s:.1f} s")


def print_results(results: list[RequestResult], fault_at_s: float) -> None:
    for each in results:
        if each.outcome == "failed" or each.outcome == "refused" or each.is_late:
            print(
                f"  arrival {each.arrival.arrival_s - fault_at_s:+.1f} s, model {each.arrival.model_index}:"
                f" {each.error or 'late'}, first token {each.first_token_s or 0:.1f} s, {len(each.token_ids)} tokens"
                f" in {each.ended_s:.1f} s, {each.interruption_count} interruptions, {len(each.member_ids)} jobs"
            )
    open_count = sum(0 < fault_at_s - each.arrival.arrival_s < each.ended_s for each in results)
    errors = collections.Counter(each.error or "late" for each in results if each.error or each.is_late)
    print(f"{len(results)} requests, {open_count} open at the loss, {errors.total()} misses: {dict(errors)}")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=48)
    parser.add_argument("--models", type=int, default=3)
    parser.add_argument("--gateways", type=int, default=9)
    parser.add_argument("--workload", default="medium")
    parser.add_argument("--rate", type=float, default=6)
    parser.add_argument("--duration-s", type=float, default=40)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--kill", action="store_true", help="Kill the processes instead.")
    parser.add_argument("--no-resume", action="store_true")
    parser.add_argument("--data-dir", type=Path, help="Keep the logs in this directory.")
    arguments = parser.parse_args()
    os.environ["PYTHONPATH"] = os.pathsep.join([str(Path(__file__).parent), *sys.path])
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
            behaviors=((arguments.members, "site_loss:DelayedWrites"),),
            node_settings={"drafting": "off", "token_interval_s": 0.3},  # Admission takes the delay for load.
        )
        async with start_local_cluster(options) as cluster:
            description, processes, fault_at_s = cluster.description, [], arguments.duration_s / 2
            models = await fetch_target_models(description, network_s_per_edge=EDGE_DELAY_S)
            target = LoadTarget(description.api_urls, description.api_key, models, is_resuming=not arguments.no_resume)
            schedule = arguments.workload, arguments.rate, arguments.duration_s
            arrivals = generate_arrivals(*schedule, len(models), models[0].context_length, arguments.seed)
            fault = lose_site(cluster, fault_at_s, signal.SIGKILL if arguments.kill else signal.SIGSTOP, processes)
            try:
                results, _ = await asyncio.gather(send_arrivals(target, arrivals), fault)
            finally:
                for process in () if arguments.kill else processes:
                    process.kill()
        print_results(results, fault_at_s)
        completed = [each for each in results if each.outcome == "completed"]
        directories = [Path(model.directory) for model in description.models]
        print(f"{len(find_wrong_answers(target, directories, completed, 2))} wrong answers")


if __name__ == "__main__":
    asyncio.run(main())
