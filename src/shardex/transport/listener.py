"""A TCP listener that empties its backlog in every iteration of the event loop.

uvloop's own server accepts one connection per iteration. Iterations are long under load, so a burst of connections
would wait for seconds in the kernel, where nothing can refuse them. See journal/http-layer.md.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Callable

from shardex.tasks import start_task
from shardex.transport.sockets import bind_listeners

logger = logging.getLogger(__name__)

BACKLOG = 4096
MAX_ACCEPT_COUNT_PER_ITERATION = 512
HANDSHAKE_TIMEOUT_S = 20.0
ACCEPT_RETRY_DELAY_S = 1.0


class Listener:
    """Listens from construction until `close`. The constructor raises OSError if it cannot bind."""

    def __init__(
        self,
        host: str,
        port: int,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self._create_protocol = create_protocol
        self._tls_context = tls_context
        self._loop = asyncio.get_running_loop()
        self._sockets = bind_listeners(host, port, BACKLOG)
        self.port: int = self._sockets[0].getsockname()[1]
        self._is_closed = False
        for listener in self._sockets:
            self._resume_accepting(listener)

    def close(self) -> None:
        """Stop accepting. Open connections are unaffected."""
        if not self._is_closed:
            self._is_closed = True
            for listener in self._sockets:
                self._loop.remove_reader(listener)
                listener.close()

    def _resume_accepting(self, listener: socket.socket) -> None:
        if not self._is_closed:
            self._loop.add_reader(listener, self._accept_connections, listener)

    def _accept_connections(self, listener: socket.socket) -> None:
        for _ in range(MAX_ACCEPT_COUNT_PER_ITERATION):
            try:
                connection, _ = listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Out of descriptors or memory. The socket stays readable, so pause.
                logger.warning("cannot accept a connection on port=%d: %s", self.port, error)
                self._loop.remove_reader(listener)
                self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._resume_accepting, listener)
                return
            start_task(self._start_protocol(connection))

    async def _start_protocol(self, connection: socket.socket) -> None:
        timeout_s = HANDSHAKE_TIMEOUT_S if self._tls_context else None
        with contextlib.suppress(OSError):  # The peer disconnected or failed the handshake.
            await self._loop.connect_accepted_socket(
                self._create_protocol, connection, ssl=self._tls_context, ssl_handshake_timeout=timeout_s
            )
