"""Reaches, through the other gateways, the members and the saved edges that a check's owner does not have."""

import asyncio
import collections
import contextlib
import functools
import math
from collections.abc import Awaitable, Callable, Collection, Iterator
from typing import NoReturn

from blake3 import blake3

from shardex.chain.checks import FetchEdge
from shardex.chain.spool import Spool
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.scheduler.edges import Edge, collect_edge
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.registry.registry import Registry
from shardex.tasks import run_periodically
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.flow_control import MIN_PROGRESS_BYTES_PER_S
from shardex.transport.messages import Request
from shardex.transport.pool import ConnectionPool
from shardex.trust.identity import Role

FETCH_TIMEOUT_S = 2.0
HEDGE_BYTES_PER_S = 2e6  # Below a home uplink.
POLL_INTERVAL_S = 0.5
POLL_TIMEOUT_S = 2.0
# A started gateway counts as absent while its members redial. Its outer edges alone would cause a span check.
MEMBER_REDIAL_TIMEOUT_S = 6.0


class ListSessions(Request[dict[str, bytes]]):
    """Gateway to gateway: the session ID of each of `member_ids` that is connected to the receiver."""

    member_ids: list[str]


class RelayFetch(Request[bytes]):
    """Gateway to gateway: a member's response to `request`. A plain FetchEdge asks for the gateway's saved edge."""

    member_id: str
    request: FetchEdge


def compute_fetch_timeout_s(size_bytes: int) -> float:
    """The transport does not count the time in which the transfer progresses."""
    return FETCH_TIMEOUT_S + size_bytes / HEDGE_BYTES_PER_S


class Relay:
    def __init__(
        self, endpoint: Endpoint, registry: Registry, directory: Directory, gateway_id: str, spool: Spool
    ) -> None:
        self.pool = ConnectionPool(endpoint, Role.GATEWAY)  # To the gateways of every cell.
        self._registry = registry
        self._directory = directory
        self._gateway_id = gateway_id
        self._spool = spool
        self._ready_at_s = math.inf
        self._watch_counts: collections.Counter[str] = collections.Counter()  # By member ID; never zero.
        self._sessions: dict[str, dict[str, bytes]] = {}  # The responses to the latest poll, by gateway ID.
        endpoint.on_request(ListSessions, self._list_sessions, Role.GATEWAY)
        endpoint.on_request(RelayFetch, self._relay_fetch, Role.GATEWAY)
        endpoint.on_request(FetchEdge, self._read_saved_edge, Role.GATEWAY)

    async def run(self) -> NoReturn:
        self._ready_at_s = get_monotonic_s() + MEMBER_REDIAL_TIMEOUT_S
        await run_periodically(self._poll_gateways, POLL_INTERVAL_S)

    @contextlib.contextmanager
    def watch_members(self, member_ids: Collection[str]) -> Iterator[None]:
        """Poll the gateways meanwhile. Without that, every other gateway and its members count as absent."""
        self._watch_counts.update(member_ids)
        try:
            yield
        finally:
            self._watch_counts -= collections.Counter(member_ids)

    def has_absent_gateway(self) -> bool:
        """Return whether a registered gateway, which may hold a saved edge, does not answer."""
        return not self._is_ready() or any(each not in self._sessions for each in self._list_other_ids())

    def get_session_id(self, member: MemberState) -> bytes | None:
        """Return a value that changes when `member` reconnects, or None if it is connected to no gateway."""
        if member.connection:
            return member.session_key
        return next((each[member.member_id] for each in self._sessions.values() if member.member_id in each), None)

    async def fetch_from_member(self, member: MemberState, request: FetchEdge) -> bytes:
        timeout_s = compute_fetch_timeout_s(request.size_bytes)
        if not member.connection:
            for gateway_id, sessions in self._sessions.items():
                if member.member_id in sessions and (connection := self.pool.connections.get(gateway_id)):
                    # This connection shows no progress while the member uploads.
                    timeout_s += FETCH_TIMEOUT_S + request.size_bytes / MIN_PROGRESS_BYTES_PER_S
                    return await connection.call(RelayFetch(member.member_id, request), timeout_s, request.size_bytes)
        return await member.call(request, timeout_s, request.size_bytes)

    async def fetch_saved_edge(self, ticket_id: bytes, edge_index: int, size_bytes: int) -> Edge | None:
        """Return the copy of the ticket's gateway, not yet verified. A check does not name it, so all are asked."""

        async def fetch_copy(fetch: Callable[[FetchEdge], Awaitable[bytes]]) -> Edge | None:
            try:
                return await collect_edge(
                    lambda *part: fetch(FetchEdge(ticket_id, edge_index, *part)), size_bytes, self._spool.directory
                )
            except ShardexError:
                return None

        connections = [self.pool.connections[each] for each in self._sessions if each in self.pool.connections]
        edges = await asyncio.gather(
            fetch_copy(functools.partial(self._read_saved_edge, None)),
            *(fetch_copy(functools.partial(_fetch_from_gateway, connection)) for connection in connections),
        )
        return next(filter(None, edges), None)

    def _is_ready(self) -> bool:
        return get_monotonic_s() >= self._ready_at_s

    def _require_ready(self) -> None:
        if not self._is_ready():
            raise UnavailableError(f"gateway_id={self._gateway_id} is starting")

    def _list_other_ids(self) -> list[str]:
        node_ids = (service.address.node_id for service in self._registry.list_services(Role.GATEWAY))
        return [node_id for node_id in node_ids if node_id != self._gateway_id]

    async def _poll_gateways(self) -> None:
        gateway_ids = self._list_other_ids()
        self.pool.set_addresses(self._registry.services.rows[each].address for each in gateway_ids)
        request = ListSessions([each for each in self._watch_counts if not self._directory.get_member(each).connection])
        sessions = {}

        async def poll_gateway(gateway_id: str) -> None:
            if connection := self.pool.connections.get(gateway_id):
                with contextlib.suppress(ShardexError):
                    sessions[gateway_id] = await connection.call(request, POLL_TIMEOUT_S)

        if self._watch_counts:
            await asyncio.gather(*map(poll_gateway, gateway_ids))
        self._sessions = dict(sorted(sessions.items()))

    async def _list_sessions(self, _: Connection, request: ListSessions) -> dict[str, bytes]:
        self._require_ready()
        members = filter(None, map(self._directory.members.get, request.member_ids))
        return {member.member_id: blake3(member.session_key).digest(8) for member in members if member.connection}

    async def _relay_fetch(self, _: Connection, message: RelayFetch) -> bytes:
        member, size_bytes = self._directory.get_member(message.member_id), message.request.size_bytes
        return await member.call(message.request, compute_fetch_timeout_s(size_bytes), size_bytes)

    async def _read_saved_edge(self, _: Connection | None, request: FetchEdge) -> bytes:
        self._require_ready()
        return await self._spool.read_edge(
            request.ticket_id, request.edge_index, request.size_bytes, request.offset_bytes
        )


async def _fetch_from_gateway(connection: Connection, request: FetchEdge) -> bytes:
    return await connection.call(request, compute_fetch_timeout_s(request.size_bytes), request.size_bytes)
