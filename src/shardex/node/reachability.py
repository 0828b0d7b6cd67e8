"""Finds out how peers can reach an untrusted node, and reports that to each service that it has dialled.

One local port is shown to all of them. The node is traversable if they see that same port, or if at least two see
one other port. It listens, as far as peers know, only once a coordinator has dialled its ports.
"""

import asyncio
import contextlib
import logging
import random
from collections.abc import Callable
from typing import NamedTuple, NoReturn

from shardex.errors import NotFoundError, ShardexError
from shardex.tasks import run_together, wait_for_event
from shardex.transport.addresses import get_ip_version
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Request
from shardex.transport.observation import Observation
from shardex.transport.shared_port import SharedPort
from shardex.transport.traversal import observe_port
from shardex.transport.traversal_messages import ReportRoute, VerifyPorts, WithdrawRoute
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

SURVEY_INTERVAL_S = 300.0
MIN_RETRY_DELAY_S = 0.5  # It doubles up to SURVEY_INTERVAL_S.
CALL_TIMEOUT_S = 8.0


class Ports(NamedTuple):
    listen_port: int
    swarm_port: int


class Route(NamedTuple):
    """How this node appears to the services over one IP version."""

    host: str
    local_host: str
    is_traversable: bool
    verified_ports: Ports | None = None


class Reachability:
    def __init__(self, endpoint: Endpoint) -> None:
        self.routes: dict[int, Route] = {}  # By IP version.
        self.ports: Ports | None = None  # None while the node does not listen.
        self.has_surveyed = asyncio.Event()  # Set after each survey of IPv4; the waiter clears it.
        self.has_route = asyncio.Event()  # Stays set from the first route on.
        self.handle_address_change: Callable[[str], None] = lambda _: None  # Gets the previous public host.
        self._endpoint = endpoint
        self._is_stale = {4: asyncio.Event(), 6: asyncio.Event()}
        endpoint.on_connect(self._handle_connect)

    def set_ports(self, ports: Ports | None) -> None:
        """Also call this when the same ports may have become reachable."""
        self.ports = ports
        self._request_survey()

    async def run(self) -> None:
        await run_together(*map(self._keep_surveyed, self._is_stale))

    def _handle_connect(self, connection: Connection) -> None:
        if _is_introducer(connection):
            self._request_survey()

    def _request_survey(self) -> None:
        for is_stale in self._is_stale.values():
            is_stale.set()

    async def _keep_surveyed(self, ip_version: int) -> NoReturn:
        is_stale, retry_delay_s = self._is_stale[ip_version], MIN_RETRY_DELAY_S
        while True:
            is_stale.clear()
            is_complete = await self._survey_route(ip_version)
            if ip_version == 4:
                self.has_surveyed.set()
            delay_s = SURVEY_INTERVAL_S if is_complete else retry_delay_s
            retry_delay_s = MIN_RETRY_DELAY_S if is_complete else min(2 * retry_delay_s, SURVEY_INTERVAL_S)
            await wait_for_event(is_stale, delay_s * random.uniform(0.5, 1.0))

    async def _survey_route(self, ip_version: int) -> bool:
        """Return whether every service that is connected over `ip_version` now has the final report."""
        services = list(filter(_is_introducer, self._endpoint.connections))
        observations: dict[Connection, Observation] = {}
        with contextlib.closing(SharedPort(ip_version)) as port:

            async def add_observation(service: Connection) -> None:
                with contextlib.suppress(ShardexError):
                    observations[service] = await observe_port(port, service, ip_version)

            await asyncio.gather(*map(add_observation, services))
        is_complete = all(each in observations for each in services if get_ip_version(each.peer_host) == ip_version)
        if not observations:
            if self.routes.pop(ip_version, None):
                await asyncio.gather(*(_try_call(service, WithdrawRoute(ip_version)) for service in services))
            return is_complete
        # The choice of a coordinator spreads the load of verifications.
        service = max(observations, key=lambda each: (each.peer_role == Role.COORDINATOR, random.random()))
        public_ports = {observation.port for observation in observations.values()}
        is_traversable = public_ports == {port.local_port} or len(public_ports) == 1 < len(observations)
        route = Route(observations[service].host, port.local_host, is_traversable)
        previous, ports = self.routes.get(ip_version), self.ports
        # Services on different networks may see different hosts at once.
        if previous and all(previous.host != observation.host for observation in observations.values()):
            self.handle_address_change(previous.host)
        elif previous and previous.host == route.host and previous.verified_ports == ports:
            route = route._replace(verified_ports=ports)
        is_complete &= await self._report_route(ip_version, route, observations)
        if ports and service.peer_role == Role.COORDINATOR:
            try:
                await service.call(VerifyPorts(observations[service], *ports), CALL_TIMEOUT_S)
            except NotFoundError:
                is_complete, ports = False, None
            except ShardexError:
                return False
            if ports != route.verified_ports:
                is_complete &= await self._report_route(ip_version, route._replace(verified_ports=ports), observations)
        return is_complete

    async def _report_route(self, ip_version: int, route: Route, observations: dict[Connection, Observation]) -> bool:
        if route != self.routes.get(ip_version):
            logger.info("IPv%d: %s", ip_version, route)
        self.routes[ip_version] = route
        self.has_route.set()
        listen_port = route.verified_ports.listen_port if route.verified_ports else 0
        reports = {
            service: ReportRoute(each, route.is_traversable, listen_port) for service, each in observations.items()
        }
        return all(await asyncio.gather(*map(_try_call, reports, reports.values())))


async def _try_call(service: Connection, request: Request[None]) -> bool:
    with contextlib.suppress(ShardexError):
        await service.call(request, CALL_TIMEOUT_S)
        return True
    return False


def _is_introducer(connection: Connection) -> bool:
    return not connection.is_server and connection.peer_role in (Role.COORDINATOR, Role.GATEWAY)
