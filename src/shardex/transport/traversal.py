"""A node's part in a rendezvous: it yields a socket to a peer that a service has introduced. See `shared_port`."""

import collections
import contextlib
import logging
import socket
from collections.abc import Awaitable, Callable

from shardex.errors import OverloadedError, ShardexError, UnavailableError
from shardex.tasks import start_task
from shardex.transport.addresses import get_ip_version
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.introducer import OFFER_TIMEOUT_S
from shardex.transport.observation import Observation
from shardex.transport.shared_port import SharedPort
from shardex.transport.sockets import resolve_host
from shardex.transport.traversal_messages import Introduction, OfferRendezvous, Rendezvous, RequestRendezvous
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

# Offers at once from the services of one role, so that a swarm's peers cannot keep chain neighbours out.
MAX_OFFER_COUNT = 96
MAX_OFFER_COUNT_PER_PEER = 24  # A downloader opens this many links, one per file.

SocketHandler = Callable[[socket.socket, Rendezvous], Awaitable[object]]


async def observe_port(port: SharedPort, service: Connection, ip_version: int) -> Observation:
    """Ask `service`, which this node has dialled, over `ip_version`."""
    name, service_port = service.dialled_address
    hosts = [service.peer_host]
    if get_ip_version(service.peer_host) != ip_version:
        with contextlib.suppress(OSError):
            hosts = await resolve_host(name)
    for host in hosts:
        if get_ip_version(host) == ip_version:
            return await port.observe_address(host, service_port)
    raise UnavailableError(f"host={name} has no IPv{ip_version} address")


class Traversal:
    def __init__(self, endpoint: Endpoint) -> None:
        self.attempt_count = 0  # Of simultaneous opens, at either end.
        self.success_count = 0
        self._handlers: dict[Role, SocketHandler] = {}
        self._offered_ids: dict[Role, list[str]] = collections.defaultdict(list)
        endpoint.on_request(OfferRendezvous, self._accept_offer, Role.COORDINATOR, Role.GATEWAY)

    def on_socket(self, role: Role, handler: SocketHandler) -> None:
        """`handler` takes over each socket that a service of `role` has offered. It must authenticate the peer."""
        self._handlers[role] = handler

    async def dial_peer(self, service: Connection, introduction: Introduction) -> tuple[socket.socket, Rendezvous]:
        """Raise a ShardexError on failure. The caller must authenticate the peer."""
        with contextlib.closing(SharedPort(introduction.ip_version)) as port:
            observation = await observe_port(port, service, introduction.ip_version)
            rendezvous = await service.call(RequestRendezvous(introduction.token, observation), OFFER_TIMEOUT_S + 1)
            return await self._open_socket(port, rendezvous), rendezvous

    async def _accept_offer(self, service: Connection, offer: OfferRendezvous) -> Observation:
        rendezvous, offered_ids = offer.rendezvous, self._offered_ids[service.peer_role]
        if not (handler := self._handlers.get(service.peer_role)):
            raise UnavailableError(f"this node takes no introduction from a {service.peer_role}")
        if len(offered_ids) >= MAX_OFFER_COUNT or offered_ids.count(rendezvous.node_id) >= MAX_OFFER_COUNT_PER_PEER:
            raise OverloadedError(f"this node is meeting {len(offered_ids)} peers")
        ip_version = get_ip_version(rendezvous.host)
        with contextlib.ExitStack() as resources:
            offered_ids.append(rendezvous.node_id)
            resources.callback(offered_ids.remove, rendezvous.node_id)
            port = resources.enter_context(contextlib.closing(SharedPort(ip_version)))
            observation = await observe_port(port, service, ip_version)
            task, remaining = start_task(self._meet_peer(port, rendezvous, handler)), resources.pop_all()
            task.add_done_callback(lambda _: remaining.close())
        return observation

    async def _meet_peer(self, port: SharedPort, rendezvous: Rendezvous, handler: SocketHandler) -> None:
        try:
            await handler(await self._open_socket(port, rendezvous), rendezvous)
        except (OSError, ShardexError) as error:
            logger.debug("no link to node_id=%s: %s", rendezvous.node_id, error)

    async def _open_socket(self, port: SharedPort, rendezvous: Rendezvous) -> socket.socket:
        self.attempt_count += 1
        peer_socket = await port.open_simultaneously(rendezvous.host, rendezvous.port)
        self.success_count += 1
        return peer_socket
