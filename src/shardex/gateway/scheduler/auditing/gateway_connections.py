"""Connections to other gateways. One is dialled when it is first needed, and closed once it is idle."""

import asyncio
import dataclasses

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.registry.registry import Registry
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import Message, Request, ResponseT
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role

DIAL_TIMEOUT_S = 1.0  # From a gateway's first use. Later uses fail at once while the pool redials it.
IDLE_TIMEOUT_S = 60.0
_DIAL_POLL_INTERVAL_S = 0.01


@dataclasses.dataclass(slots=True)
class _Usage:
    dialled_at_s: float
    used_at_s: float
    call_count: int = 0


class GatewayConnections:
    def __init__(self, endpoint: Endpoint, registry: Registry) -> None:
        self._pool = ConnectionPool(endpoint, Role.GATEWAY)
        self._services = registry.services
        self._usages: dict[str, _Usage] = {}  # By gateway ID.

    async def call(
        self, gateway_id: str, request: Request[ResponseT], timeout_s: float, max_response_size_bytes: int = 0
    ) -> ResponseT:
        usage = self._record_use(gateway_id)
        usage.call_count += 1
        try:
            connection = await self._wait_for_connection(gateway_id, usage)
            return await connection.call(request, timeout_s, max_response_size_bytes)
        finally:
            usage.call_count -= 1

    def send(self, gateway_id: str, message: Message) -> bool:
        """Return False if the gateway is not connected yet."""
        self._record_use(gateway_id)
        if connection := self._pool.connections.get(gateway_id):
            connection.send(message)
        return connection is not None

    def close_idle(self) -> None:
        oldest_s = get_monotonic_s() - IDLE_TIMEOUT_S
        self._usages = {key: each for key, each in self._usages.items() if each.call_count or each.used_at_s > oldest_s}
        self._update_addresses()

    def close(self) -> None:
        self._pool.close()

    def _record_use(self, gateway_id: str) -> _Usage:
        now_s = get_monotonic_s()
        if gateway_id not in self._usages:
            self._usages[gateway_id] = _Usage(now_s, now_s)
            self._update_addresses()
        self._usages[gateway_id].used_at_s = now_s
        return self._usages[gateway_id]

    def _update_addresses(self) -> None:
        self._pool.set_addresses(service.address for service in map(self._services.rows.get, self._usages) if service)

    async def _wait_for_connection(self, gateway_id: str, usage: _Usage) -> Connection:
        while (connection := self._pool.connections.get(gateway_id)) is None:
            if get_monotonic_s() >= usage.dialled_at_s + DIAL_TIMEOUT_S:
                raise UnavailableError(f"gateway_id={gateway_id} is not reachable")
            await asyncio.sleep(_DIAL_POLL_INTERVAL_S)
        return connection
