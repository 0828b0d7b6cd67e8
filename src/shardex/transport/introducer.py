"""A service's part in connecting two nodes: it selects a way, and passes on only addresses that it has observed.

| Way | When |
|---|---|
| One dials the other | The other listens, on an IP version that both have. |
| A rendezvous | Both are traversable on one IP version. |
| None | Otherwise. A gateway then relays their edge, and a tracker names other holders. |

All state is tied to connections. A node that has reported no route is dialled at its advertised port. Other machines
may share a public host, so its port is passed on only once this service has reached the node there.
"""

import asyncio
import contextlib
import dataclasses
import os
from typing import Literal, NamedTuple

from shardex.errors import NotFoundError, OverloadedError, ShardexError, UnauthorizedError, UnavailableError
from shardex.tasks import start_task
from shardex.transport.addresses import Scope, get_ip_version, get_scope, may_dial
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.transport.shared_port import OBSERVATION_TIMEOUT_S
from shardex.transport.sockets import CONNECT_TIMEOUT_S, connect_socket
from shardex.transport.traversal_messages import (
    KEY_SIZE_BYTES,
    TOKEN_SIZE_BYTES,
    Introduction,
    OfferRendezvous,
    Rendezvous,
    ReportRoute,
    RequestRendezvous,
    VerifyPorts,
    WithdrawRoute,
)
from shardex.trust.identity import SERVICE_ROLES, Role

OFFER_TIMEOUT_S = OBSERVATION_TIMEOUT_S + 1
MAX_VERIFICATION_COUNT = 2  # At once on one connection: one per IP version.
MIN_REDIAL_DELAY_S = 2.0  # It doubles with each failed verification.
MAX_REDIAL_DELAY_S = 300.0
_UNTRUSTED_ROLES = (Role.MEMBER, Role.PUBLISHER)
_TRAVERSAL_VERSIONS: tuple[Literal[4, 6], ...] = (6, 4)  # IPv6 has no translation that could defeat it.


class _Route(NamedTuple):
    host: str
    is_traversable: bool
    listen_port: int


@dataclasses.dataclass(slots=True)
class _Client:
    token: bytes
    routes: dict[int, _Route] = dataclasses.field(default_factory=dict)  # By IP version.
    verification_count: int = 0
    verified_addresses: dict[int, NodeAddress] = dataclasses.field(default_factory=dict)  # By IP version.
    pending_addresses: dict[int, NodeAddress] = dataclasses.field(default_factory=dict)  # Likewise; each has a task.


class Introducer:
    def __init__(self, endpoint: Endpoint) -> None:
        self.revision = 0  # Increases whenever a node reports a different route, or its address is verified.
        self._endpoint = endpoint
        self._clients: dict[Connection, _Client] = {}
        self._connections: dict[bytes, Connection] = {}  # By token.
        endpoint.on_request(ReportRoute, self._record_route, *_UNTRUSTED_ROLES)
        endpoint.on_request(WithdrawRoute, self._withdraw_route, *_UNTRUSTED_ROLES)
        endpoint.on_request(VerifyPorts, self._verify_ports, *_UNTRUSTED_ROLES)
        endpoint.on_request(RequestRendezvous, self._arrange_rendezvous, *_UNTRUSTED_ROLES)

    def find_way(
        self,
        first: Connection,
        first_address: NodeAddress | None,
        second: Connection,
        second_address: NodeAddress | None,
    ) -> NodeAddress | Introduction | None:
        """Return the address of either node, which the other can dial, or else an introduction of `second`."""
        return (
            self.find_address(first, second, second_address)
            or self.find_address(second, first, first_address)
            or self._find_introduction(first, second)
        )

    def find_address(self, dialler: Connection, target: Connection, address: NodeAddress | None) -> NodeAddress | None:
        """Return where `dialler` can dial `target`, whose advertised `address` has passed `restrict_address`."""
        if target.peer_role in SERVICE_ROLES:
            return address
        addresses = [address] if address else []
        if routes := self._get_routes(target):
            listening = (route for _, route in sorted(routes.items()) if route.listen_port)
            addresses = [NodeAddress(target.peer_id, route.host, route.listen_port) for route in listening]
        versions = self._get_routes(dialler)
        for each in addresses:
            has_version = not versions or get_ip_version(each.host) in versions
            if may_dial(dialler.peer_host, each.host) and has_version and self._check_address(target, each):
                return each
        return None

    def _check_address(self, target: Connection, address: NodeAddress) -> bool:
        """Return whether `address` may be passed on. Otherwise, verify it in the background."""
        if get_scope(address.host) != Scope.PUBLIC:
            return True
        if target.is_closed:
            return False
        client, ip_version = self._get_client(target), get_ip_version(address.host)
        if client.verified_addresses.get(ip_version) == address:
            return True
        if ip_version not in client.pending_addresses:
            start_task(self._verify_pending_address(target, client, ip_version))
        client.pending_addresses[ip_version] = address
        return False

    async def _verify_pending_address(self, target: Connection, client: _Client, ip_version: int) -> None:
        delay_s = MIN_REDIAL_DELAY_S
        while not target.is_closed and client.verified_addresses.get(ip_version) != (
            address := client.pending_addresses[ip_version]
        ):
            try:
                async with asyncio.timeout(CONNECT_TIMEOUT_S):
                    (await self._dial_node(address)).close()
                self._record_verification(client, address)
            except (OSError, ShardexError):
                await asyncio.sleep(delay_s)
                delay_s = min(2 * delay_s, MAX_REDIAL_DELAY_S)
        del client.pending_addresses[ip_version]

    async def _dial_node(self, address: NodeAddress) -> Connection:
        """On this service's own endpoint, the connection would count as the member's."""
        return await self._endpoint.create_sibling().connect(address.host, address.port, None, address.node_id)

    def _record_verification(self, client: _Client, address: NodeAddress) -> None:
        ip_version = get_ip_version(address.host)
        self.revision += client.verified_addresses.get(ip_version) != address
        client.verified_addresses[ip_version] = address

    def _find_introduction(self, dialler: Connection, target: Connection) -> Introduction | None:
        dialler_routes, target_routes = self._get_routes(dialler), self._get_routes(target)
        for version in _TRAVERSAL_VERSIONS:
            first, second = dialler_routes.get(version), target_routes.get(version)
            if (
                first
                and second
                and first.is_traversable
                and second.is_traversable
                and _may_meet(first.host, second.host)
            ):
                return Introduction(target.peer_id, version, self._clients[target].token)
        return None

    def _get_routes(self, connection: Connection) -> dict[int, _Route]:
        return client.routes if (client := self._clients.get(connection)) else {}

    def _get_client(self, connection: Connection) -> _Client:
        if connection not in self._clients:
            self._clients[connection] = client = _Client(os.urandom(TOKEN_SIZE_BYTES))
            self._connections[client.token] = connection
            connection.on_close(self._remove_client)
        return self._clients[connection]

    def _remove_client(self, connection: Connection) -> None:
        del self._connections[self._clients.pop(connection).token]

    async def _withdraw_route(self, connection: Connection, request: WithdrawRoute) -> None:
        self.revision += self._get_routes(connection).pop(request.ip_version, None) is not None

    async def _record_route(self, connection: Connection, report: ReportRoute) -> None:
        self._endpoint.observer.verify_observation(report.observation)
        route = _Route(report.observation.host, report.is_traversable, report.listen_port)
        routes, ip_version = self._get_client(connection).routes, get_ip_version(route.host)
        self.revision += routes.get(ip_version) != route
        routes[ip_version] = route
        if route.listen_port:
            self._check_address(connection, NodeAddress(connection.peer_id, route.host, route.listen_port))

    async def _verify_ports(self, connection: Connection, request: VerifyPorts) -> None:
        self._endpoint.observer.verify_observation(request.observation)
        host, client = request.observation.host, self._get_client(connection)
        if client.verification_count >= MAX_VERIFICATION_COUNT:
            raise OverloadedError(f"more than {MAX_VERIFICATION_COUNT} verifications at once")
        address = NodeAddress(connection.peer_id, host, request.listen_port)
        client.verification_count += 1
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                with contextlib.closing(await self._dial_node(address)):
                    (await connect_socket(host, request.swarm_port)).close()
            self._record_verification(client, address)
        except (OSError, UnavailableError):  # The cause would tell the caller which ports of a shared host are open.
            raise NotFoundError(f"the node is not reachable at host={host}") from None
        finally:
            client.verification_count -= 1

    async def _arrange_rendezvous(self, dialler: Connection, request: RequestRendezvous) -> Rendezvous:
        first, key = request.observation, os.urandom(KEY_SIZE_BYTES)
        self._endpoint.observer.verify_observation(first)
        target = self._connections.get(request.token)
        if not target or not (route := self._get_routes(target).get(get_ip_version(first.host))):
            raise NotFoundError("the introduced node has disconnected")
        _require_meeting(first.host, route.host)
        offer = OfferRendezvous(Rendezvous(dialler.peer_id, first.host, first.port, key))
        second = await target.call(offer, OFFER_TIMEOUT_S)
        self._endpoint.observer.verify_observation(second)
        _require_meeting(first.host, second.host)
        return Rendezvous(target.peer_id, second.host, second.port, key)


def _may_meet(first_host: str, second_host: str) -> bool:
    """Each dials the other."""
    is_same_version = get_ip_version(first_host) == get_ip_version(second_host)
    return is_same_version and may_dial(first_host, second_host) and may_dial(second_host, first_host)


def _require_meeting(first_host: str, second_host: str) -> None:
    if not _may_meet(first_host, second_host):
        raise UnauthorizedError("the two nodes are not on the same kind of network")
