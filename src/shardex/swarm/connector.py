"""Opens and accepts authenticated streams.

The dialler gets a ticket over mutual TLS, which proves both identities. The ticket's key is a MAC of the dialler's ID
and an expiry time under the listener's secret, so the listener stores nothing per ticket. Each stream derives its own
two keys from the ticket's key and a nonce from each end. In a rendezvous, the tracker's key replaces the ticket's.
"""

import asyncio
import functools
import os
import socket
import weakref
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple

from blake3 import blake3

from shardex.clock import get_monotonic_s
from shardex.errors import ProtocolError, ShardexError, UnauthorizedError, UnavailableError
from shardex.swarm.buffers import BufferPool
from shardex.swarm.messages import (
    NONCE_SIZE_BYTES,
    PROTOCOL_VERSION,
    Bitmap,
    GetLinkTicket,
    Hello,
    LinkMessage,
    LinkTicket,
    Welcome,
)
from shardex.swarm.stream import FrameStream
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.transport.listener import Listener
from shardex.transport.messages import NodeAddress
from shardex.transport.sockets import connect_socket
from shardex.transport.traversal_messages import Rendezvous
from shardex.trust.identity import ENROLLED_ROLES

HANDSHAKE_TIMEOUT_S = 10.0
TICKET_VALIDITY_S = 600
MAX_HANDSHAKE_COUNT = 256
MAX_CACHED_TICKET_COUNT = 64


class _CachedTicket(NamedTuple):
    ticket: LinkTicket
    usable_until_s: float  # On this node's clock; the ticket's own expiry is on its issuer's.


def _derive_keys(ticket_key: bytes, dialler_nonce: bytes, listener_nonce: bytes) -> tuple[bytes, bytes]:
    """Return the dialler's and the listener's sending keys."""
    keys = blake3(dialler_nonce + listener_nonce, key=ticket_key).digest(64)
    return keys[:32], keys[32:]


class Connector:
    """Calls `on_accept` with each inbound stream and its first authenticated message."""

    def __init__(
        self, node_id: str, endpoint: Endpoint, buffers: BufferPool, on_accept: Callable[[FrameStream, Bitmap], None]
    ) -> None:
        self._node_id = node_id
        self._endpoint = endpoint
        self._buffers = buffers
        self._on_accept = on_accept
        self._secret = os.urandom(32)
        self._server: Listener | None = None
        self._handshake_timers: dict[FrameStream, asyncio.TimerHandle] = {}
        self._tickets: dict[str, _CachedTicket] = {}
        # Concurrent dials to one peer share a TLS handshake.
        self._ticket_locks: weakref.WeakValueDictionary[NodeAddress, asyncio.Lock] = weakref.WeakValueDictionary()

    async def listen(self, host: str, port: int) -> int:
        """Return the port."""
        try:
            self._server = Listener(host, port, self._accept_stream, None)
        except OSError as error:
            raise UnavailableError(f"cannot listen on {host}:{port}: {error}") from None
        issue_ticket = functools.partial(self._issue_ticket, self._server.port)
        self._endpoint.on_request(GetLinkTicket, issue_ticket, *ENROLLED_ROLES)
        return self._server.port

    async def dial(self, address: NodeAddress) -> FrameStream:
        """Return an open stream, on which the caller sends the first message."""

        async def connect_stream(stream: FrameStream) -> None:
            ticket = await self._get_ticket(address)
            await self._send_hello(stream, await connect_socket(address.host, ticket.port), ticket.expiry_s, ticket.key)

        return await self._open_stream(address.node_id, connect_stream)

    async def dial_socket(self, peer_socket: socket.socket, rendezvous: Rendezvous) -> FrameStream:
        """Like `dial`, for a peer that calls `accept_socket`."""
        return await self._open_stream(
            rendezvous.node_id, lambda stream: self._send_hello(stream, peer_socket, 0, rendezvous.key)
        )

    async def accept_socket(self, peer_socket: socket.socket, rendezvous: Rendezvous) -> None:
        await asyncio.get_running_loop().create_connection(lambda: self._accept_stream(rendezvous), sock=peer_socket)

    async def _open_stream(
        self, node_id: str, connect: Callable[[FrameStream], Coroutine[Any, Any, None]]
    ) -> FrameStream:
        stream = FrameStream(self._buffers)
        stream.peer_id = node_id
        try:
            async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                await connect(stream)
        except (OSError, ShardexError) as error:
            stream.close(error)
            self.discard_ticket(node_id)
            raise UnavailableError(f"cannot open a link to {node_id[:12]}: {error!r}") from None
        except asyncio.CancelledError:
            stream.close("the dial was cancelled")
            raise
        return stream

    def discard_ticket(self, node_id: str) -> None:
        """Make the next dial get a new ticket; a cached one is invalid once the peer has restarted."""
        self._tickets.pop(node_id, None)

    def close(self) -> None:
        if self._server:
            self._server.close()
        for stream in list(self._handshake_timers):
            stream.close("the node is stopping")

    async def _get_ticket(self, address: NodeAddress) -> LinkTicket:
        async with self._ticket_locks.setdefault(address, asyncio.Lock()):
            cached, now_s = self._tickets.get(address.node_id), get_monotonic_s()
            if cached is None or now_s >= cached.usable_until_s:
                connection = await self._endpoint.connect(address.host, address.port, node_id=address.node_id)
                try:
                    ticket = await connection.call(GetLinkTicket(), HANDSHAKE_TIMEOUT_S)
                finally:
                    connection.close()
                if len(self._tickets) >= MAX_CACHED_TICKET_COUNT:
                    self.discard_ticket(next(iter(self._tickets)))
                cached = _CachedTicket(ticket, now_s + TICKET_VALIDITY_S - 2 * HANDSHAKE_TIMEOUT_S)
                self._tickets[address.node_id] = cached
            return cached.ticket

    async def _send_hello(self, stream: FrameStream, peer_socket: socket.socket, expiry_s: int, key: bytes) -> None:
        nonce = os.urandom(NONCE_SIZE_BYTES)
        is_settled = asyncio.Event()
        reject_frame = stream.on_frame

        def handle_welcome(message: LinkMessage, _: memoryview) -> None:
            if not isinstance(message, Welcome):
                raise ProtocolError(f"expected Welcome, received {type(message).__name__}")
            stream.set_keys(*_derive_keys(key, nonce, message.nonce))
            stream.on_frame = reject_frame
            is_settled.set()

        stream.on_frame, stream.on_close = handle_welcome, is_settled.set
        await asyncio.get_running_loop().create_connection(lambda: stream, sock=peer_socket)
        stream.send(Hello(PROTOCOL_VERSION, self._node_id, expiry_s, nonce))
        await is_settled.wait()
        if stream.is_closed:
            raise UnavailableError("the peer closed the stream during the handshake")

    async def _issue_ticket(self, port: int, connection: Connection, _: GetLinkTicket) -> LinkTicket:
        expiry_s = int(get_monotonic_s()) + TICKET_VALIDITY_S
        return LinkTicket(port, expiry_s, self._compute_ticket_key(connection.peer_id, expiry_s))

    def _compute_ticket_key(self, node_id: str, expiry_s: int) -> bytes:
        return blake3(f"{node_id} {expiry_s}".encode(), key=self._secret).digest()

    def _accept_stream(self, rendezvous: Rendezvous | None = None) -> FrameStream:
        if len(self._handshake_timers) >= MAX_HANDSHAKE_COUNT:
            next(iter(self._handshake_timers)).close(f"more than {MAX_HANDSHAKE_COUNT} concurrent handshakes")
        stream = FrameStream(self._buffers)
        stream.on_frame = functools.partial(self._handle_hello, stream, rendezvous)
        stream.on_close = functools.partial(self._finish_handshake, stream)
        loop = asyncio.get_running_loop()
        self._handshake_timers[stream] = loop.call_later(HANDSHAKE_TIMEOUT_S, stream.close, "handshake timeout")
        return stream

    def _handle_hello(
        self, stream: FrameStream, rendezvous: Rendezvous | None, hello: LinkMessage, _: memoryview
    ) -> None:
        if not isinstance(hello, Hello) or hello.protocol_version != PROTOCOL_VERSION:
            raise ProtocolError(f"expected Hello with protocol_version={PROTOCOL_VERSION}")
        if rendezvous:
            peer_id, key = rendezvous.node_id, rendezvous.key
        elif hello.ticket_expiry_s < get_monotonic_s():
            raise UnauthorizedError(f"the ticket of node_id={hello.node_id} has expired")
        else:
            peer_id, key = hello.node_id, self._compute_ticket_key(hello.node_id, hello.ticket_expiry_s)
        nonce = os.urandom(NONCE_SIZE_BYTES)
        stream.send(Welcome(nonce))
        receive_key, send_key = _derive_keys(key, hello.nonce, nonce)
        stream.set_keys(send_key, receive_key)
        stream.peer_id, stream.on_frame = peer_id, functools.partial(self._handle_bitmap, stream)

    def _handle_bitmap(self, stream: FrameStream, bitmap: LinkMessage, _: memoryview) -> None:
        if not isinstance(bitmap, Bitmap):
            raise ProtocolError(f"expected Bitmap, received {type(bitmap).__name__}")
        self._finish_handshake(stream)
        self._on_accept(stream, bitmap)

    def _finish_handshake(self, stream: FrameStream) -> None:
        if timer := self._handshake_timers.pop(stream, None):
            timer.cancel()
