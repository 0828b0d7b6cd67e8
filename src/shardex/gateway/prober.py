"""Detects dead and paused services. The timeout of a large check cannot, because it allows for hours of work."""

import asyncio
from collections.abc import Mapping
from typing import Generic, NoReturn

from shardex.errors import ShardexError
from shardex.registry.registry import Registry
from shardex.tasks import run_periodically
from shardex.transport.connection import Connection
from shardex.transport.messages import Request, ResponseT
from shardex.trust.identity import Role

PROBE_INTERVAL_S = 1.0
PROBE_TIMEOUT_S = 2.0
MAX_FAILED_PROBE_COUNT = 2  # A failure may be a delay of this process, or a connection that is being opened.


class ServiceProber(Generic[ResponseT]):
    """Sends `request` to each registered service of `role`. `connections` is a pool's, by node ID."""

    def __init__(
        self, registry: Registry, role: Role, connections: Mapping[str, Connection], request: Request[ResponseT]
    ) -> None:
        self.responses: dict[str, ResponseT] = {}  # To the latest probe, by node ID.
        self.unresponsive_ids: set[str] = set()
        self._registry = registry
        self._role = role
        self._connections = connections
        self._request = request
        self._failure_counts: dict[str, int] = {}  # Of consecutive probes.

    @property
    def have_all_responded(self) -> bool:
        return bool(self.responses) and not self._failure_counts

    async def run(self) -> NoReturn:
        await run_periodically(self._probe_services, PROBE_INTERVAL_S)

    async def _probe_services(self) -> None:
        node_ids = [service.address.node_id for service in self._registry.list_services(self._role)]
        results = dict(zip(node_ids, await asyncio.gather(*map(self._send_probe, node_ids)), strict=True))
        self.responses = {node_id: result for node_id, result in results.items() if result is not None}
        counts = {each: self._failure_counts.get(each, 0) + 1 for each in node_ids if each not in self.responses}
        self._failure_counts = counts
        self.unresponsive_ids = {node_id for node_id, count in counts.items() if count > MAX_FAILED_PROBE_COUNT}

    async def _send_probe(self, node_id: str) -> ResponseT | None:
        if node_id not in self._connections:
            return None
        try:
            return await self._connections[node_id].call(self._request, PROBE_TIMEOUT_S)
        except ShardexError:
            return None
