"""Calls to the nodes that hold segments."""

import asyncio
import collections
from collections.abc import Callable, Iterable, Mapping
from typing import TypeVar

from shardex.accounting.archive_host import ArchiveHost
from shardex.clock import get_monotonic_s
from shardex.errors import NotFoundError, UnavailableError
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress, Request

ResponseT = TypeVar("ResponseT")

CALL_TIMEOUT_S = 10.0


class ArchiveClient:
    """Connects on first use. `local_hosts` are the hosts in this process, by node ID."""

    def __init__(
        self,
        endpoint: Endpoint,
        get_addresses: Callable[[], Mapping[str, NodeAddress]],
        local_hosts: Mapping[str, ArchiveHost],
    ) -> None:
        self._endpoint = endpoint
        self._get_addresses = get_addresses
        self._local_hosts = local_hosts
        self._connections: dict[str, Connection] = {}
        self._connect_locks: dict[str, asyncio.Lock] = collections.defaultdict(asyncio.Lock)
        self._unreachable_since_s: dict[str, float] = {}

    def list_host_ids(self) -> list[str]:
        return sorted({*self._local_hosts, *self._get_addresses()})

    def sort_host_ids(self, host_ids: Iterable[str]) -> list[str]:
        """Move the hosts whose last call failed to the end."""
        return sorted(host_ids, key=lambda host_id: host_id in self._unreachable_since_s)

    def get_outage_s(self, host_id: str) -> float:
        now_s = get_monotonic_s()
        return now_s - self._unreachable_since_s.get(host_id, now_s)

    async def call_host(self, host_id: str, request: Request[ResponseT]) -> ResponseT:
        response: ResponseT
        try:
            if host_id in self._local_hosts:
                response = await self._local_hosts[host_id].execute_request(request)
            else:
                response = await self._call_remote_host(host_id, request)
        except UnavailableError:
            self._unreachable_since_s.setdefault(host_id, get_monotonic_s())
            raise
        self._unreachable_since_s.pop(host_id, None)
        return response

    async def call_any_host(self, host_ids: Iterable[str], request: Request[ResponseT]) -> ResponseT:
        """Return the first response. A host that lacks the segment is no evidence that it does not exist."""
        errors = []
        for host_id in self.sort_host_ids(host_ids):
            try:
                return await self.call_host(host_id, request)
            except (UnavailableError, NotFoundError) as error:
                errors.append(f"node_id={host_id}: {error}")
        raise UnavailableError(f"no holder of an archive segment answered: {'; '.join(errors)}")

    async def _call_remote_host(self, host_id: str, request: Request[ResponseT]) -> ResponseT:
        connection = await self._get_connection(host_id)
        try:
            return await connection.call(request, CALL_TIMEOUT_S)
        except UnavailableError:
            connection.close()  # It may be half open, after the peer's power loss.
            raise

    async def _get_connection(self, host_id: str) -> Connection:
        async with self._connect_locks[host_id]:
            connection = self._connections.get(host_id)
            if connection is None or connection.is_closed:
                if (address := self._get_addresses().get(host_id)) is None:
                    raise UnavailableError(f"node_id={host_id} is not a registered coordinator or replica")
                connection = await self._endpoint.connect(address.host, address.port, node_id=host_id)
                self._connections[host_id] = connection
            return connection
