"""Asks a home router, by UPnP, to forward two ports to a member that would otherwise accept no connection.

It searches only once a service has seen the member behind NAT, at a public address. Peers learn of the ports only
once a coordinator has dialled them; see `node.reachability`.
"""

import asyncio
import logging
import socket
from typing import TYPE_CHECKING, NoReturn

from shardex.errors import UnavailableError
from shardex.node.reachability import Ports, Route
from shardex.node.runtime import Node
from shardex.tasks import run_cleanup
from shardex.transport.addresses import Scope, get_scope

if TYPE_CHECKING:
    from shardex.member.upnp import Router

logger = logging.getLogger(__name__)

CHECK_INTERVAL_S = 15.0  # A router that restarts forgets its mappings.


class PortMapper:
    def __init__(self, node: Node) -> None:
        self.error = ""  # Why the latest attempt mapped no port.
        self._node = node
        self._ports: Ports | None = None
        self._is_listening = False
        self._router: Router | None = None

    @property
    def is_mapped(self) -> bool:
        return self._router is not None and not self.error

    async def run(self) -> NoReturn:
        """Remove the mappings when cancelled."""
        config, reachability = self._node.config, self._node.reachability
        try:
            while True:
                route = reachability.routes.get(4)
                is_behind_nat = route and route.host != route.local_host and get_scope(route.host) == Scope.PUBLIC
                if route and is_behind_nat and config.port_mapping and config.outbound_only:
                    await self._try_mapping(route)
                reachability.has_surveyed.clear()
                if self._router:
                    await asyncio.sleep(CHECK_INTERVAL_S)
                elif route == reachability.routes.get(4):
                    await reachability.has_surveyed.wait()
        finally:
            await run_cleanup(self._remove_mappings())

    async def _try_mapping(self, route: Route) -> None:
        from shardex.member.upnp import find_router  # Its HTTP client adds about 15 MiB to a process.

        try:
            if not self.is_mapped or not self._router or self._router.local_host != route.local_host:
                router = await find_router(route.local_host, route.host)
                await self._remove_mappings()
                self._router = router
            if not (self._ports and self._is_listening):
                self._ports = _find_free_ports()
            is_new = await self._router.renew_mappings(self._ports)
            if not self._is_listening:
                await self._node.listen_unadvertised("0.0.0.0", self._ports)
                self._is_listening = True
            if is_new or self.error:
                logger.info("the router forwards ports %d and %d to this member, until it stops", *self._ports)
                self._node.reachability.set_ports(self._ports)
            self.error = ""
        except UnavailableError as error:
            if self.is_mapped:
                self._node.reachability.set_ports(None)
            self.error = str(error)

    async def _remove_mappings(self) -> None:
        if self._router and self._ports:
            await self._router.remove_mappings(self._ports)


def _find_free_ports() -> Ports:
    with socket.socket() as first, socket.socket() as second:
        for probe in (first, second):
            probe.bind(("0.0.0.0", 0))
        return Ports(first.getsockname()[1], second.getsockname()[1])
