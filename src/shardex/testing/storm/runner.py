"""Assembles a storm: its co-op, its controller and this machine's processes."""

import asyncio
import contextlib
import secrets
from pathlib import Path
from typing import NamedTuple

from shardex.cluster.operator import Operator
from shardex.cluster.processes import LOOPBACK_HOST, PortAllocator, open_node_group
from shardex.node.config import format_address
from shardex.node.directory import NodeDirectory
from shardex.testing.storm.controller import StormController
from shardex.testing.storm.launcher import create_operator, run_processes
from shardex.testing.storm.options import StormOptions, StormReport
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role


class StormSite(NamedTuple):
    """Where the controller, the coordinator, the replica and the origin run."""

    directory: Path
    host: str = LOOPBACK_HOST
    port: int = 0  # The controller's.
    secret: str = ""  # Shared with the machines that run remote joiners.
    remote_joiner_count: int = 0
    cluster_path: Path | None = None  # A running co-op to use instead of a new one.


async def run_storm(options: StormOptions, site: StormSite) -> StormReport:
    roles = [Role.PUBLISHER, *[Role.MEMBER] * (options.joiner_count - site.remote_joiner_count)]
    async with contextlib.AsyncExitStack() as resources:
        if site.cluster_path:
            operator = Operator.from_cluster_file(site.cluster_path)
        else:
            operator = await _start_coordinator(site, resources)
            roles.insert(0, Role.REPLICA)
        registry = await resources.enter_async_context(operator.open_registry())
        directory = site.directory / "controller"
        operator.provision_node(directory, Role.OPERATOR, {})
        endpoint = resources.enter_context(contextlib.closing(Endpoint(NodeDirectory(directory).load_credentials())))
        controller = StormController(options, endpoint, registry, operator.config.coordinators)
        address = format_address(site.host, await endpoint.listen(site.host, site.port))
        processes = asyncio.create_task(run_processes(operator, site.directory, roles, site.host, address))
        report = asyncio.create_task(controller.run())
        try:
            await asyncio.wait([processes, report], return_when=asyncio.FIRST_COMPLETED)
            if processes.done():
                processes.result()
            return await report
        finally:
            processes.cancel()
            report.cancel()
            await asyncio.wait([processes, report])


async def run_remote_joiners(directory: Path, joiner_count: int, host: str, controller: str, secret: str) -> None:
    """Contribute joiners to a storm whose controller runs on another machine, and return when it ends."""
    # The controller tells each joiner the real coordinators.
    operator = create_operator(directory, secret, coordinator=controller)
    await run_processes(operator, directory, [Role.MEMBER] * joiner_count, host, controller)


async def _start_coordinator(site: StormSite, resources: contextlib.AsyncExitStack) -> Operator:
    group = await resources.enter_async_context(open_node_group(site.directory))
    port = PortAllocator().allocate_port()
    store_url = f"sqlite://{site.directory / 'store.sqlite'}"
    secret = site.secret or secrets.token_hex()
    operator = create_operator(site.directory, secret, format_address(site.host, port), store_url)
    path = group.get_directory(Role.COORDINATOR, 0)
    node_id, _ = operator.provision_node(path, Role.COORDINATOR, {"listen_host": site.host, "listen_port": port})
    group.start_node(node_id, Role.COORDINATOR, path)
    return operator
