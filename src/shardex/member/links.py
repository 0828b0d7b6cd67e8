"""A member's connections to its chain neighbours."""

import functools
import logging
import socket
from collections.abc import Awaitable, Callable

from shardex.chain.messages import MAX_LINK_COUNT, NEAR_ROUND_TRIP_S, AcceptLink, OpenLink
from shardex.errors import OverloadedError, ShardexError
from shardex.tasks import start_task
from shardex.transport.addresses import get_ip_version
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.traversal import Traversal
from shardex.transport.traversal_messages import Introduction, OpenIntroducedLink, Rendezvous
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

_ACCEPT_TIMEOUT_S = 5.0


class Links:
    """A gateway asks for a link and relays the edge until both ends report it, so no step waits for a handshake.

    A link stays open while it is idle. At MAX_LINK_COUNT, a new one replaces the oldest that no job uses.
    """

    def __init__(
        self,
        endpoint: Endpoint,
        traversal: Traversal,
        node_id: str,
        handle_change: Callable[[], None],
        is_used: Callable[[Connection], bool],
    ) -> None:
        self.connections: dict[str, Connection] = {}
        self._endpoint = endpoint
        self._traversal = traversal
        self._node_id = node_id
        self._handle_change = handle_change
        self._dialling_ids: set[str] = set()
        self._is_used = is_used
        endpoint.on_message(OpenLink, self._handle_open_link, Role.GATEWAY)
        endpoint.on_message(OpenIntroducedLink, self._handle_introduction, Role.GATEWAY)
        traversal.on_socket(Role.GATEWAY, self._accept_socket)
        endpoint.on_request(AcceptLink, self._accept_link, Role.MEMBER)

    def list_near_ids(self) -> tuple[str, ...]:
        return tuple(key for key, each in self.connections.items() if each.read_min_round_trip_s() < NEAR_ROUND_TRIP_S)

    def prepare_sending(self, link: Connection) -> None:
        """All links share this member's uplink. A new one would otherwise need round trips to fit its first prompt."""
        link.window.inherit_size(each.window for each in self.connections.values())

    def close_stale_links(self, previous_host: str) -> None:
        """After this member's public address has changed, its peers' routers drop the packets without a reset."""
        for connection in list(self.connections.values()):
            if get_ip_version(connection.peer_host) == get_ip_version(previous_host):
                connection.close("the public address has changed")

    def _handle_open_link(self, _: Connection, message: OpenLink) -> None:
        member_id, host, port = message.address.node_id, message.address.host, message.address.port
        self._start_dial(member_id, functools.partial(self._endpoint.connect, host, port, Role.MEMBER, member_id))

    def _handle_introduction(self, gateway: Connection, message: OpenIntroducedLink) -> None:
        introduction = message.introduction
        self._start_dial(introduction.node_id, functools.partial(self._meet_neighbour, gateway, introduction))

    async def _meet_neighbour(self, gateway: Connection, introduction: Introduction) -> Connection:
        peer_socket, _ = await self._traversal.dial_peer(gateway, introduction)
        return await self._endpoint.open_connection(peer_socket, False, Role.MEMBER, introduction.node_id)

    async def _accept_socket(self, peer_socket: socket.socket, rendezvous: Rendezvous) -> None:
        await self._endpoint.open_connection(peer_socket, True, Role.MEMBER, rendezvous.node_id)

    def _start_dial(self, member_id: str, dial: Callable[[], Awaitable[Connection]]) -> None:
        is_known = member_id in self.connections or member_id in self._dialling_ids
        if not is_known and len(self._dialling_ids) < MAX_LINK_COUNT:
            self._dialling_ids.add(member_id)
            start_task(self._dial_neighbour(member_id, dial))

    async def _dial_neighbour(self, member_id: str, dial: Callable[[], Awaitable[Connection]]) -> None:
        connection = None
        try:
            connection = await dial()
            await connection.call(AcceptLink(), _ACCEPT_TIMEOUT_S)
            self._add_link(connection)
        except ShardexError as error:
            logger.debug("no link to member_id=%s: %s", member_id, error)
            if connection:
                connection.close()
        finally:
            self._dialling_ids.remove(member_id)

    async def _accept_link(self, connection: Connection, _: AcceptLink) -> None:
        if connection.peer_id in self._dialling_ids and self._node_id < connection.peer_id:
            raise OverloadedError("both ends are dialling; the connection from the lower member ID is kept")
        self._add_link(connection)

    def _add_link(self, connection: Connection) -> None:
        previous = self.connections.get(connection.peer_id)
        if previous is connection:
            return
        if not previous and len(self.connections) >= MAX_LINK_COUNT:
            previous = next((each for each in self.connections.values() if not self._is_used(each)), None)
            if not previous:
                raise OverloadedError(f"jobs use all {MAX_LINK_COUNT} links of the member")
        if previous:
            del self.connections[previous.peer_id]
            previous.close("the link was replaced")
        self.connections[connection.peer_id] = connection
        connection.on_close(self._remove_link)
        self._handle_change()

    def _remove_link(self, connection: Connection) -> None:
        if self.connections.get(connection.peer_id) is connection:
            del self.connections[connection.peer_id]
        self._handle_change()
