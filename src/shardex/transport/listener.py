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

logger = logging.getLogger(__name__)

BACKLOG = 4096
MAX_ACCEPT_COUNT_PER_ITERATION = 512
HANDSHAKE_TIMEOUT_S = 20.0
ACCEPT_RETRY_DELAY_S = 1.0


class Listener:
    """Listens from construction until `close`. The constructor raises OSError if it cannot bind."""

    def __init__(
        self, host: str, port: int, create_protocol: Callable[[], asyncio.Protocol], tls_context: ssl.SSLContext | None
    ) -> None:
        self._create_protocol = create_protocol
        self._tls_context = tls_context
        self._loop = asyncio.get_running_loop()
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        self._socket = socket.create_server((host, port), family=family, backlog=BACKLOG)
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self._is_closed = False
        self._resume_accepting()

    def close(self) -> None:
        """Stop accepting. Open connections are unaffected."""
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._socket)
            self._socket.close()

    def _resume_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._socket, self._accept_connections)

    def _accept_connections(self) -> None:
        for _ in range(MAX_ACCEPT_COUNT_PER_ITERATION):
            try:
                connection, _ = self._socket.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:  # Out of descriptors or memory. The socket stays readable, so pause.
                logger.warning("cannot accept a connection on port=%d: %s", self.port, error)
                self._loop.remove_reader(self._socket)
                self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._resume_accepting)
                return
            start_task(self._start_protocol(connection))

    async def _start_protocol(self, connection: socket.socket) -> None:
        timeout_s = HANDSHAKE_TIMEOUT_S if self._tls_context else None
        with contextlib.suppress(OSError):  # The peer disconnected or failed the handshake.
            await self._loop.connect_accepted_socket(
                self._create_protocol, connection, ssl=self._tls_context, ssl_handshake_timeout=timeout_s
            )
