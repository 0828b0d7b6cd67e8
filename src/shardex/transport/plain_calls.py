"""One request and one answer on a node's port, without TLS, and so without waiting behind other clients' handshakes.

Neither side is authenticated, so an answer must be public and carry its own signature. A request is PLAIN_CALL_PREFIX
and a payload, in one segment. The answer ends when the server closes the connection; an empty one is a refusal.
"""

import asyncio
import contextlib
import socket
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator

from shardex.errors import ShardexError, UnavailableError
from shardex.transport.sockets import connect_socket

PLAIN_CALL_PREFIX = b"shardex call 1\n"
MAX_REQUEST_SIZE_BYTES = 256
MAX_ANSWER_SIZE_BYTES = 16_384
SERVER_TIMEOUT_S = 12.0  # For a client's first bytes and the answer together.
# Connections that wait for their first bytes or for an answer. One host must not exclude the others.
MAX_PENDING_COUNT = 4096
MAX_PENDING_COUNT_PER_HOST = 512

PlainHandler = Callable[[bytes], Awaitable[bytes]]


async def call_plainly(host: str, port: int, payload: bytes, timeout_s: float) -> bytes:
    loop, answer = asyncio.get_running_loop(), b""
    try:
        async with asyncio.timeout(timeout_s):
            with await connect_socket(host, port) as connection:
                await loop.sock_sendall(connection, PLAIN_CALL_PREFIX + payload)
                while part := await loop.sock_recv(connection, MAX_ANSWER_SIZE_BYTES):
                    if len(answer := answer + part) > MAX_ANSWER_SIZE_BYTES:
                        raise UnavailableError(f"the answer of {host}:{port} exceeds {MAX_ANSWER_SIZE_BYTES} bytes")
    except (OSError, ValueError, OverflowError) as error:
        raise UnavailableError(f"cannot call {host}:{port}: {str(error) or 'timed out'}") from None
    return answer


class PlainCallServer:
    def __init__(self, handler: PlainHandler) -> None:
        self._handler = handler
        self._pending_count = 0
        self._pending_counts = Counter[str]()  # By host; never zero.

    async def serve_call(self, connection: socket.socket) -> bool:
        """Return False, having read nothing, if an accepted `connection` is no plain call. Otherwise close it.

        At a limit, a call is refused, and a connection that has sent nothing yet counts as no plain call.
        """
        is_call = True
        try:
            connection.setblocking(False)
            with self._reserve_slot(connection.getpeername()[0]) as has_slot:
                async with asyncio.timeout(SERVER_TIMEOUT_S):
                    is_call = await _peek_prefix(connection, can_wait=has_slot) == PLAIN_CALL_PREFIX
                    if is_call:
                        request = connection.recv(MAX_REQUEST_SIZE_BYTES).removeprefix(PLAIN_CALL_PREFIX)
                        answer = await self._handler(request) if has_slot else b""
                        await asyncio.get_running_loop().sock_sendall(connection, answer)
        except (OSError, ShardexError):
            pass
        finally:
            if is_call:
                connection.close()
        return is_call

    @contextlib.contextmanager
    def _reserve_slot(self, host: str) -> Iterator[bool]:
        counts = self._pending_counts
        if self._pending_count >= MAX_PENDING_COUNT or counts[host] >= MAX_PENDING_COUNT_PER_HOST:
            yield False
            return
        self._pending_count += 1
        counts[host] += 1
        try:
            yield True
        finally:
            self._pending_count -= 1
            counts[host] -= 1
            if not counts[host]:
                del counts[host]


async def _peek_prefix(connection: socket.socket, can_wait: bool) -> bytes:
    with contextlib.suppress(BlockingIOError):
        return connection.recv(len(PLAIN_CALL_PREFIX), socket.MSG_PEEK)
    if not can_wait:
        return b""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
    return connection.recv(len(PLAIN_CALL_PREFIX), socket.MSG_PEEK)
