"""One request and one answer on a node's port, without TLS, and so without waiting behind other clients' handshakes.

Neither side is authenticated, so an answer must be public and carry its own signature. A request is PLAIN_CALL_PREFIX
and a payload, in one segment. The answer ends when the server closes the connection; an empty one is a refusal.
"""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable

from shardex.errors import ShardexError, UnavailableError
from shardex.transport.sockets import connect_socket

PLAIN_CALL_PREFIX = b"shardex call 1\n"
MAX_REQUEST_SIZE_BYTES = 256
MAX_ANSWER_SIZE_BYTES = 16_384
SERVER_TIMEOUT_S = 12.0  # For a client's first bytes, and then for the answer.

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


async def serve_plain_call(connection: socket.socket, handler: PlainHandler) -> bool:
    """Return False, having read nothing, if an accepted `connection` begins with anything else. Otherwise close it."""
    connection.setblocking(False)
    with contextlib.suppress(OSError, ShardexError):
        async with asyncio.timeout(SERVER_TIMEOUT_S):
            if await _peek_bytes(connection, len(PLAIN_CALL_PREFIX)) != PLAIN_CALL_PREFIX:
                return False
        async with asyncio.timeout(SERVER_TIMEOUT_S):
            answer = await handler(connection.recv(MAX_REQUEST_SIZE_BYTES).removeprefix(PLAIN_CALL_PREFIX))
            await asyncio.get_running_loop().sock_sendall(connection, answer)
    connection.close()
    return True


async def _peek_bytes(connection: socket.socket, size_bytes: int) -> bytes:
    with contextlib.suppress(BlockingIOError):
        return connection.recv(size_bytes, socket.MSG_PEEK)
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection.fileno(), is_readable.set)
    try:
        await is_readable.wait()
    finally:
        loop.remove_reader(connection.fileno())
    return connection.recv(size_bytes, socket.MSG_PEEK)
