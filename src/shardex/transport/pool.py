"""Standing connections to a changing set of peers."""

import asyncio
import logging
import random
from collections.abc import Callable, Iterable

from shardex.errors import UnavailableError
from shardex.tasks import start_task
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MIN_REDIAL_DELAY_S = 0.1
MAX_REDIAL_DELAY_S = 2.0


class ConnectionPool:
    """Keeps one connection to each address, and redials it with randomized exponential backoff."""

    def __init__(self, endpoint: Endpoint, role: Role, on_connect: Callable[[Connection], None] | None = None) -> None:
        self.connections: dict[str, Connection] = {}  # The open ones, by node ID.
        self._held_connections: list[Connection] = []  # Several addresses may reach one peer.
        self._connected_addresses: list[NodeAddress] = []  # A cancelled task may overlap with its successor.
        self._endpoint = endpoint
        self._role = role
        self._on_connect = on_connect
        self._tasks: dict[NodeAddress, asyncio.Task[None]] = {}

    def set_addresses(self, addresses: Iterable[NodeAddress]) -> None:
        """Connect to exactly `addresses`. An empty `node_id` accepts any peer that has the pool's role."""
        expected = set(addresses)
        for address in self._tasks.keys() - expected:
            self._tasks.pop(address).cancel()
        for address in expected - self._tasks.keys():
            self._tasks[address] = start_task(self._maintain_connection(address))

    def cancel_dials(self) -> None:
        """Keep only the addresses that are connected, until the next `set_addresses`."""
        self.set_addresses(self._tasks.keys() & self._connected_addresses)

    def close(self) -> None:
        self.set_addresses(())

    async def _maintain_connection(self, address: NodeAddress) -> None:
        delay_s = MIN_REDIAL_DELAY_S
        loop = asyncio.get_running_loop()
        while True:
            try:
                connection = await self._endpoint.connect(
                    address.host, address.port, self._role, address.node_id or None
                )
            except UnavailableError as error:
                logger.debug("%s", error)
            else:
                opened_at_s = loop.time()
                await self._hold_connection(address, connection)
                if loop.time() - opened_at_s > MAX_REDIAL_DELAY_S:
                    delay_s = MIN_REDIAL_DELAY_S
            await asyncio.sleep(delay_s * random.uniform(0.5, 1.0))
            delay_s = min(2 * delay_s, MAX_REDIAL_DELAY_S)

    async def _hold_connection(self, address: NodeAddress, connection: Connection) -> None:
        self._held_connections.append(connection)
        self._connected_addresses.append(address)
        self.connections[connection.peer_id] = connection
        try:
            if self._on_connect:
                self._on_connect(connection)
            await connection.wait_closed()
        finally:
            self._held_connections.remove(connection)
            self._connected_addresses.remove(address)
            del self.connections[connection.peer_id]
            self.connections.update((held.peer_id, held) for held in self._held_connections)
            connection.close()
