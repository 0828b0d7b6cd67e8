"""Silent partitions between a co-op's services, with nftables in a network namespace of the checker's own.

Each service runs under its own group ID, which marks the connections that it opens. A rule drops the packets of a
connection by that mark and the port that it was opened to, in both directions, so nothing is reset.
"""

import asyncio
import contextlib
import functools
import itertools
import os
import signal
import subprocess
import sys
from collections.abc import AsyncIterator, Iterable, Sequence

import psutil

from promise_check.client import Client
from promise_check.control import has_recovered, restore_node
from promise_check.coop import START_TIMEOUT_S, Json, send_signal, wait_until

SERVICE_ROLES = ("store", "coordinator", "replica", "gateway")
OUTSIDE: Json = {"group_id": 0}  # The members, the clients and the operator's commands.
_NAMESPACE_VARIABLE = "PROMISE_CHECK_NAMESPACE"
_GROUP_IDS = range(60_000, 60_100)
_unused_group_ids = iter(_GROUP_IDS)
_table_indices = itertools.count()


def enter_namespace() -> None:
    """Run this program again in a new network namespace, unless it is in that one. It needs root."""
    if os.environ.get(_NAMESPACE_VARIABLE) != str(os.getpid()):
        environment = os.environ | {_NAMESPACE_VARIABLE: str(os.getpid())}
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.orig_argv[1:]], environment)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    marks = format_set(f"{group_id} : {group_id}" for group_id in _GROUP_IDS)
    rule = f"type filter hook output priority 0; ct state new ct mark set meta skgid map {marks}"
    _run_nft(f"table inet marks {{ chain output {{ {rule}; }}; }}")


def _run_nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script + "\n", text=True, check=True)


async def assign_sites(client: Client, site_count: int) -> list[list[Json]]:
    """Restart the services with a site and a group ID, and return those of each site."""
    coop, sites = client.coop, [list[Json]() for _ in range(site_count)]
    for role in SERVICE_ROLES:
        for index, node in enumerate(coop.list_nodes(role)):
            node["group_id"] = next(_unused_group_ids)
            variables = [] if role == "store" else [f"SHARDEX_NODE_SITE=site-{index % site_count}"]
            node["command"] = [
                "setpriv",
                f"--regid={node['group_id']}",
                "--keep-groups",
                "env",
                *variables,
                *node["command"],
            ]
            sites[index % site_count].append(node)
    for site in sites:
        for node in site:
            send_signal(node["process"], signal.SIGTERM)
        await asyncio.gather(*(restore_node(coop, node, signal.SIGTERM) for node in site))
        if not await wait_until(functools.partial(has_recovered, client), START_TIMEOUT_S):
            raise TimeoutError(f"the co-op has not recovered from a restart within timeout_s={START_TIMEOUT_S}")
    return sites


def list_ports(nodes: Iterable[Json]) -> set[int]:
    processes = [each for node in nodes for each in (node["process"], *node["process"].children())]
    sockets = (each for process in processes for each in process.net_connections("tcp"))
    return {each.laddr.port for each in sockets if each.status == psutil.CONN_LISTEN}


def format_set(values: Iterable[object]) -> str:
    return "{ " + ", ".join(map(str, values)) + " }"


@contextlib.asynccontextmanager
async def filter_packets(conditions: Iterable[str], verdict: str = "drop") -> AsyncIterator[None]:
    table = f"inet faults_{next(_table_indices)}"
    rules = "".join(f"meta l4proto tcp {condition} {verdict}; " for condition in conditions)
    _run_nft(f"table {table} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}")
    try:
        yield
    finally:
        _run_nft(f"delete table {table}")


def partition_nodes(
    client: Client, side: Sequence[Json], other_side: Sequence[Json]
) -> contextlib.AbstractAsyncContextManager[None]:
    """Each side lists services, and may include OUTSIDE. A node on neither side reaches all."""

    def create_condition(sources: Sequence[Json], destinations: Sequence[Json]) -> str:
        nodes = [each for each in destinations if each is not OUTSIDE]
        ports = list_ports(nodes + client.coop.list_nodes("member") * (OUTSIDE in destinations))
        return f"ct mark {format_set(each['group_id'] for each in sources)} ct original proto-dst {format_set(ports)}"

    return filter_packets([create_condition(side, other_side), create_condition(other_side, side)])
