"""Limits on the HTTP connections that have no authenticated request in progress.

A connection counts against its client's address until it presents a valid key, and against that key's account
between requests. While an authenticated request is in progress, AccountLimiter bounds it instead.
"""

import asyncio
import collections
import contextlib
import heapq
import ipaddress
import itertools
import socket
import sys
from collections.abc import Callable
from dataclasses import dataclass, field

from aiohttp import web

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.frontend.certificate import ApiCertificate
from shardex.node.config import NodeConfig
from shardex.transport.listener import Listener

MAX_KEYLESS_CONNECTION_COUNT = 8192  # Of all addresses together.
# A client that opens a burst of connections has this long to present its key on each.
GRACE_PERIOD_S = 2.0
MAX_KEYLESS_REQUESTS_PER_S = 100
MAX_UNSENT_SOCKET_SIZE_BYTES = 32768  # The kernel would otherwise hold megabytes of tokens, which count as sent.
_TCP_NOTSENT_LOWAT = getattr(socket, "TCP_NOTSENT_LOWAT", 25)  # Linux's value, which conda-forge's Python lacks.
_TCPI_LAST_ACK_RECV_OFFSET = 56  # In Linux's `struct tcp_info`.
MIN_KEEPALIVE_IDLE_S = 1  # The least that the kernel accepts. A resuming client leaves only after a longer silence.
CONFIRMATION_TIMEOUT_S = 2.0
MAX_UNCONFIRMED_DURATION_S = 2.0  # Before a first charge. A token that is on time thus needs no round trip.
MAX_PROBE_COUNT = 4
_CONFIRMATION_INTERVAL_S = 0.01
_KERNEL_TICK_S = 0.02  # Twice the longest resolution of `tcp_info`'s times.
_IPV6_PREFIX_LENGTH = 64  # One subscriber usually owns the whole prefix.


@dataclass(slots=True, eq=False)
class _Group:
    """The connections that count against one address or account."""

    # The time since which each has been in the group, oldest first.
    added_at_s: dict[socket.socket, float] = field(default_factory=dict)
    pacing_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    next_request_at_s: float = 0.0


class ConnectionLimiter:
    def __init__(self, config: NodeConfig) -> None:
        self.evicted_count = 0
        self._max_count_per_address = config.api_max_keyless_connections_per_address
        self._max_count_per_account = 2 * config.api_max_open_requests_per_account
        self._addresses: collections.defaultdict[str, _Group] = collections.defaultdict(_Group)
        self._accounts: collections.defaultdict[str, _Group] = collections.defaultdict(_Group)
        self._entries: dict[int, tuple[socket.socket, _Group]] = {}  # By file descriptor.
        self._accepted_count = 0  # The keyless connections at the last `evict_excess`, and those accepted since.

    def add_connection(self, connection: socket.socket, host: str) -> None:
        if self._accepted_count >= MAX_KEYLESS_CONNECTION_COUNT:
            self._evict_largest_groups()
        self._accepted_count += 1
        self._add_to_group(connection, self._addresses[_get_address_prefix(host)])

    def begin_request(self, request: web.Request) -> socket.socket | None:
        """Exempt the connection of an authenticated request. Pass the result to `end_request`."""
        if entry := self._entries.get(get_descriptor(request)):
            connection, group = entry
            group.added_at_s.pop(connection, None)
            return connection
        return None

    def end_request(self, connection: socket.socket | None, account_id: str) -> None:
        if connection and connection.fileno() >= 0:
            self._add_to_group(connection, self._accounts[account_id])

    async def pace_request(self, request: web.Request) -> None:
        """Delay a keyless request until its address is within MAX_KEYLESS_REQUESTS_PER_S, with 1 s of burst."""
        if entry := self._entries.get(get_descriptor(request)):
            _, group = entry
            async with group.pacing_lock:
                now_s = get_monotonic_s()
                if group.next_request_at_s > now_s:
                    await asyncio.sleep(group.next_request_at_s - now_s)
                group.next_request_at_s = max(group.next_request_at_s, now_s - 1) + 1 / MAX_KEYLESS_REQUESTS_PER_S

    def evict_excess(self) -> None:
        """Forget closed connections, and close the oldest of each group that is over its limit."""
        self._entries = {descriptor: entry for descriptor, entry in self._entries.items() if entry[0].fileno() >= 0}
        self._trim_groups(self._addresses, self._max_count_per_address)
        self._trim_groups(self._accounts, self._max_count_per_account)
        self._accepted_count = sum(len(group.added_at_s) for group in self._addresses.values())

    def _add_to_group(self, connection: socket.socket, group: _Group) -> None:
        group.added_at_s[connection] = get_monotonic_s()
        self._entries[connection.fileno()] = connection, group

    def _trim_groups(self, groups: dict[str, _Group], max_count: int) -> None:
        cutoff_s = get_monotonic_s() - GRACE_PERIOD_S
        for name, group in list(groups.items()):
            times_s = {connection: at_s for connection, at_s in group.added_at_s.items() if connection.fileno() >= 0}
            group.added_at_s = times_s
            expired_count = sum(at_s <= cutoff_s for at_s in times_s.values())
            self._evict_oldest(group, min(expired_count, len(times_s) - max_count))
            if not times_s and group.next_request_at_s < cutoff_s:
                del groups[name]

    def _evict_largest_groups(self) -> None:
        """Close connections of the addresses that have the most, until an eighth of the limit is free."""
        self.evict_excess()
        heap = [(-len(group.added_at_s), name) for name, group in self._addresses.items()]
        heapq.heapify(heap)
        while self._accepted_count > MAX_KEYLESS_CONNECTION_COUNT * 7 // 8:
            negative_count, name = heap[0]
            self._evict_oldest(self._addresses[name], 1)
            heapq.heapreplace(heap, (negative_count + 1, name))
            self._accepted_count -= 1

    def _evict_oldest(self, group: _Group, count: int) -> None:
        for connection in list(itertools.islice(group.added_at_s, max(0, count))):
            del group.added_at_s[connection]
            self.evicted_count += 1
            with contextlib.suppress(OSError):  # The transport then reads the end of the stream, and closes.
                connection.shutdown(socket.SHUT_RDWR)


class LimitedListener(Listener):
    """Registers each connection with the limiter, and then begins its TLS handshake with the current certificate."""

    def __init__(
        self,
        config: NodeConfig,
        create_protocol: Callable[[], asyncio.Protocol],
        certificate: ApiCertificate,
        limiter: ConnectionLimiter,
    ) -> None:
        super().__init__(config.api_host, config.api_port, create_protocol, certificate.server_context)
        self._certificate = certificate
        self._limiter = limiter

    def close(self) -> None:
        """The kernel would reset the connections in its backlog, whose clients may have sent their requests."""
        if not self._is_closed:
            for listener in self._sockets:
                self._accept_connections(listener)
        super().close()

    async def _start_protocol(self, connection: socket.socket) -> None:
        try:
            host = connection.getpeername()[0]
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_SIZE_BYTES)
        except OSError:  # The client has already reset the connection.
            connection.close()
            return
        self._limiter.add_connection(connection, host)
        self._tls_context = self._certificate.server_context
        await super()._start_protocol(connection)


def get_descriptor(request: web.Request) -> int:
    connection = request.get_extra_info("socket")
    return connection.fileno() if connection else -1


def read_acknowledgement_age_s(request: web.Request) -> float:
    """Return the time since the client's machine sent a TCP acknowledgement. Only Linux reports it; otherwise 0."""
    if sys.platform != "linux" or get_descriptor(request) < 0:
        return 0.0
    connection = request.get_extra_info("socket")
    tcp_info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCPI_LAST_ACK_RECV_OFFSET + 4)
    return int.from_bytes(tcp_info[_TCPI_LAST_ACK_RECV_OFFSET:], sys.byteorder) / 1000


async def wait_for_acknowledgement(request: web.Request, sent_at_s: float) -> None:
    """Raise UnavailableError unless the client's machine sends a TCP acknowledgement after `sent_at_s`."""
    deadline_s = get_monotonic_s() + CONFIRMATION_TIMEOUT_S
    while (
        get_descriptor(request) < 0
        or read_acknowledgement_age_s(request) > get_monotonic_s() - sent_at_s + _KERNEL_TICK_S
    ):
        if get_monotonic_s() >= deadline_s:
            raise UnavailableError(f"the client has acknowledged nothing for {CONFIRMATION_TIMEOUT_S:g} s")
        await asyncio.sleep(_CONFIRMATION_INTERVAL_S)


async def probe_client(request: web.Request) -> None:
    """Raise UnavailableError unless the client is connected. After a partition, its reset arrives only as an answer.

    A TCP keep-alive probe needs no status line before it. The kernel sends one when the idle time is lowered.
    """
    if read_acknowledgement_age_s(request) <= MIN_KEEPALIVE_IDLE_S:
        return
    connection, sent_at_s = request.get_extra_info("socket"), get_monotonic_s()
    idle_s = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, MIN_KEEPALIVE_IDLE_S)
    try:
        await wait_for_acknowledgement(request, sent_at_s)
    finally:
        if get_descriptor(request) >= 0:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, idle_s)


def is_client_silent(request: web.Request) -> bool:
    return read_acknowledgement_age_s(request) > MAX_UNCONFIRMED_DURATION_S


async def wait_for_silent_client(request: web.Request) -> None:
    """Call before a response's first charge. A client that has left in a partition then resets the connection.

    One that answers no probe may still be there, so this returns in the end.
    """
    for _ in range(MAX_PROBE_COUNT):
        if is_client_silent(request):
            with contextlib.suppress(UnavailableError):
                await probe_client(request)


def _get_address_prefix(host: str) -> str:
    return str(ipaddress.ip_network((host, _IPV6_PREFIX_LENGTH), strict=False)) if ":" in host else host
