"""TCP simultaneous open, which connects two nodes that both accept no connection.

Most routers give all connections from one local port the same public port. A service observes that port. Each node
then dials the other's from its own, so each router takes the peer's SYN for an answer.
"""

import asyncio
import contextlib
import ipaddress
import socket

import msgspec

from shardex.errors import UnavailableError
from shardex.tasks import run_together
from shardex.transport.observation import MAX_ANSWER_SIZE_BYTES, OBSERVATION_REQUEST, Observation

OBSERVATION_TIMEOUT_S = 5.0
OPEN_TIMEOUT_S = 5.0  # Three SYNs.
REDIAL_DELAY_S = 0.01  # Shorter than a round trip, so that the SYNs of two routers that reject each other cross.


class SharedPort:
    """A new local port, from which several sockets connect. `close` closes all but a returned one."""

    def __init__(self, ip_version: int) -> None:
        self.local_host = ""  # Known after an observation.
        self._family = socket.AF_INET6 if ip_version == 6 else socket.AF_INET
        self._resources = contextlib.ExitStack()
        self.local_port = 0

    def close(self) -> None:
        self._resources.close()

    async def observe_address(self, host: str, port: int) -> Observation:
        """Ask the service at `host`, an IP address. The connection stays open, so the router keeps its mapping."""
        loop, answer = asyncio.get_running_loop(), b""
        try:
            connection = self._resources.enter_context(self._create_socket())
            async with asyncio.timeout(OBSERVATION_TIMEOUT_S):
                await loop.sock_connect(connection, (host, port))
                await loop.sock_sendall(connection, OBSERVATION_REQUEST)
                while not answer.endswith(b"\n") and len(answer) < MAX_ANSWER_SIZE_BYTES:
                    if not (part := await loop.sock_recv(connection, MAX_ANSWER_SIZE_BYTES)):
                        break
                    answer += part
            self.local_host = connection.getsockname()[0]
            observation = msgspec.json.decode(answer, type=Observation)
            ipaddress.ip_address(observation.host)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise UnavailableError(f"{host}:{port} did not observe this node: {str(error) or 'timed out'}") from None
        return observation

    async def open_simultaneously(self, host: str, port: int) -> socket.socket:
        """Return a connection with the peer at `host`, an IP address, which must dial this port meanwhile."""
        connections: list[socket.socket] = []
        try:
            listener = self._resources.enter_context(self._create_socket())
            listener.listen()
            async with asyncio.timeout(OPEN_TIMEOUT_S):
                await run_together(self._dial_peer(host, port, connections), _accept_peer(listener, host, connections))
            return connections.pop()
        except OSError as error:
            raise UnavailableError(f"cannot traverse to {host}:{port}: {str(error) or 'timed out'}") from None
        finally:
            for connection in connections:
                connection.close()

    async def _dial_peer(self, host: str, port: int, connections: list[socket.socket]) -> None:
        while True:
            with contextlib.ExitStack() as resources:
                connection = resources.enter_context(self._create_socket())
                with contextlib.suppress(OSError):
                    await asyncio.get_running_loop().sock_connect(connection, (host, port))
                    resources.pop_all()
                    connections.append(connection)
                    return
            await asyncio.sleep(REDIAL_DELAY_S)

    def _create_socket(self) -> socket.socket:
        with contextlib.ExitStack() as resources:
            result = resources.enter_context(socket.socket(self._family, socket.SOCK_STREAM, socket.IPPROTO_TCP))
            result.setblocking(False)
            if is_first := not self.local_port:  # With the options set, the kernel could select a port in use.
                result.bind(("", 0))
                self.local_port = result.getsockname()[1]
            result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
            if not is_first:
                result.bind((self.local_host, self.local_port))
            resources.pop_all()
        return result


async def _accept_peer(listener: socket.socket, host: str, connections: list[socket.socket]) -> None:
    """The peer's SYN may arrive between two dials."""
    while True:
        connection, address = await asyncio.get_running_loop().sock_accept(listener)
        if address[0] == host:
            connections.append(connection)
            return
        connection.close()
