"""A node's listener and dialler."""

import asyncio
import collections
import functools
import socket
import ssl

from shardex.errors import OverloadedError, UnavailableError
from shardex.transport.allowance import MessageAllowance
from shardex.transport.connection import Connection
from shardex.transport.dispatcher import Dispatcher
from shardex.transport.handshake_pool import HandshakePool
from shardex.transport.observation import Observer
from shardex.transport.paced_listener import PacedListener
from shardex.transport.plain_calls import PlainCallServer, PlainHandler
from shardex.transport.sockets import connect_socket
from shardex.transport.tls import Credentials, create_context
from shardex.trust.identity import Role

__all__ = ["Credentials", "Endpoint"]

MAX_CONNECTIONS_PER_MEMBER = 16
MAX_CONNECTIONS_PER_PUBLISHER = 64  # Its concurrent commands share one identity.
_MAX_CONNECTION_COUNTS = {Role.MEMBER: MAX_CONNECTIONS_PER_MEMBER, Role.PUBLISHER: MAX_CONNECTIONS_PER_PUBLISHER}


class Endpoint(Dispatcher[Connection]):
    def __init__(self, credentials: Credentials) -> None:
        super().__init__()
        self.connections: set[Connection] = set()
        self.observer = Observer()
        self.credentials = credentials
        self._contexts: dict[tuple[bool, bool], ssl.SSLContext] = {}
        self._servers: list[PacedListener] = []
        self._connection_counts: collections.Counter[str] = collections.Counter()
        self._allowances: dict[str, MessageAllowance] = {}
        self._expiry_timers: dict[str, asyncio.TimerHandle] = {}
        self.on_connect(self._add_connection)

    def set_credentials(self, credentials: Credentials) -> None:
        """Use a renewed certificate for new connections."""
        self.credentials = credentials
        self._contexts.clear()

    def create_sibling(self) -> "Endpoint":
        """Return an endpoint with the current credentials, whose connections no handler of this one sees."""
        sibling = Endpoint(self.credentials)
        sibling._contexts = self._contexts
        return sibling

    async def listen(
        self, host: str, port: int, allow_anonymous: bool = False, pool: HandshakePool | None = None
    ) -> int:
        """Accept connections, and return the port; `port` 0 selects a free one."""
        factory = functools.partial(self._accept_connection, allow_anonymous, pool)
        try:
            server = PacedListener(host, port, factory, pool)
        except OSError as error:
            raise UnavailableError(f"cannot listen on {host}:{port}: {error}") from None
        self._servers.append(server)
        return server.port

    def on_plain_call(self, handler: PlainHandler) -> None:
        """Answer `plain_calls` on the ports that are open."""
        for server in self._servers:
            server.plain_server = PlainCallServer(handler)

    async def connect(self, host: str, port: int, role: Role | None = None, node_id: str | None = None) -> Connection:
        """Dial a peer whose certificate must have `role` and `node_id`, where given."""
        try:
            peer_socket = await connect_socket(host, port)
        except (OSError, ValueError, OverflowError) as error:
            raise UnavailableError(f"cannot connect to {host}:{port}: {str(error) or 'timed out'}") from None
        connection = self._create_connection(False, False)
        connection.dialled_address = host, port
        return await self._authenticate_peer(connection, peer_socket, role, node_id)

    async def open_connection(
        self, peer_socket: socket.socket, is_server: bool, role: Role, node_id: str
    ) -> Connection:
        """Take over a connected socket, and authenticate its peer as `connect` does."""
        return await self._authenticate_peer(self._create_connection(is_server, False), peer_socket, role, node_id)

    async def _authenticate_peer(
        self, connection: Connection, peer_socket: socket.socket, role: Role | None, node_id: str | None
    ) -> Connection:
        try:
            await asyncio.get_running_loop().create_connection(lambda: connection, sock=peer_socket)
        except BaseException as error:
            connection.connection_lost(None)  # When cancelled, uvloop closes the socket and does not tell the protocol.
            if isinstance(error, OSError):
                raise UnavailableError(f"cannot open a connection: {error}") from None
            raise
        try:
            await connection.wait_open()
            if role not in (None, connection.peer_role) or node_id not in (None, connection.peer_id):
                raise UnavailableError(
                    f"{connection.peer_host} is {connection.peer_role} {connection.peer_id}, "
                    f"expected {role} {node_id or ''}"
                )
        except BaseException:
            connection.close()
            raise
        return connection

    def close(self) -> None:
        for server in self._servers:
            server.close()
        for connection in list(self.connections):
            connection.flush()
            connection.close()

    def _accept_connection(self, allow_anonymous: bool, pool: HandshakePool | None) -> Connection:
        connection = self._create_connection(True, allow_anonymous)
        connection.observer, connection.handshake_pool = self.observer, pool
        return connection

    def _create_connection(self, is_server: bool, allow_anonymous: bool) -> Connection:
        key = (is_server, allow_anonymous)
        if key not in self._contexts:
            self._contexts[key] = create_context(self.credentials, *key)
        return Connection(self._contexts[key], self)

    def _add_connection(self, connection: Connection) -> None:
        self.connections.add(connection)
        self._connection_counts[connection.peer_id] += 1
        connection.on_close(self._remove_connection)
        if connection.allowance and connection.peer_id:
            connection.allowance = self._allowances.setdefault(connection.peer_id, connection.allowance)
            if timer := self._expiry_timers.pop(connection.peer_id, None):
                timer.cancel()
        max_count = _MAX_CONNECTION_COUNTS.get(connection.peer_role)
        if max_count and self._connection_counts[connection.peer_id] > max_count:
            raise OverloadedError(f"{connection.peer_role} has more than {max_count} connections")

    def _remove_connection(self, connection: Connection) -> None:
        self.connections.discard(connection)
        peer_id = connection.peer_id
        self._connection_counts[peer_id] -= 1
        if not self._connection_counts[peer_id]:
            del self._connection_counts[peer_id]
            if allowance := self._allowances.get(peer_id):  # Reconnecting must not refill it.
                delay_s = max(0.0, allowance.get_refill_delay_s())
                self._expiry_timers[peer_id] = asyncio.get_running_loop().call_later(
                    delay_s, self._remove_allowance, peer_id
                )

    def _remove_allowance(self, peer_id: str) -> None:
        del self._allowances[peer_id], self._expiry_timers[peer_id]
