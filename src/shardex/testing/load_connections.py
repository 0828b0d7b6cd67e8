"""The load generator's HTTP connections.

The generator shares its cores with the co-op, and a general client costs more per refused request than the gateway
does; see journal/load-generator.md.
"""

import asyncio
import ssl
import urllib.parse
from collections.abc import Callable, Mapping
from typing import cast

import httptools

from shardex.cluster.api_client import configure_client_socket
from shardex.proxy.gateways import ConnectError, DisconnectedError

CONNECT_TIMEOUT_S = 5.0

BodyHandler = Callable[[int, bytes], None]  # It takes the status, and a part of the body.


class ConnectionPool:
    """Sends requests to one server, with one request at a time on each connection."""

    def __init__(self, url: str) -> None:
        parts = urllib.parse.urlsplit(url)
        self._tls_context = ssl.create_default_context() if parts.scheme == "https" else None
        self._host = parts.hostname or ""
        self._port = parts.port or (443 if self._tls_context else 80)
        self._path_prefix, self._host_header = parts.path.rstrip("/"), f"Host: {parts.netloc}"
        self._idle_connections: list[_Connection] = []

    async def post_body(
        self, path: str, body: bytes, api_key: str, handle_body: BodyHandler, headers: Mapping[str, str]
    ) -> int:
        """Pass each part of the response's body to `handle_body`, and return the status. Raise what it raises."""
        fields = "".join([f"{name}: {value}\r\n" for name, value in headers.items()])
        header = (
            f"POST {self._path_prefix}{path} HTTP/1.1\r\n{self._host_header}\r\nContent-Type: application/json\r\n"
            f"Authorization: Bearer {api_key}\r\nContent-Length: {len(body)}\r\n{fields}\r\n"
        )
        return await self._send_request(header.encode() + body, handle_body)

    async def get_status(self, path: str) -> int:
        request = f"GET {self._path_prefix}{path} HTTP/1.1\r\n{self._host_header}\r\n\r\n"
        return await self._send_request(request.encode(), lambda *_: None)

    async def _send_request(self, request: bytes, handle_body: BodyHandler) -> int:
        connection = self._take_idle_connection() or await self._open_connection()
        try:
            status = await connection.send_request(request, handle_body)
        except BaseException:
            connection.transport.abort()
            raise
        self._idle_connections.append(connection)
        return status

    def close(self) -> None:
        for connection in self._idle_connections:
            connection.transport.abort()

    def _take_idle_connection(self) -> "_Connection | None":
        while self._idle_connections:
            connection = self._idle_connections.pop()
            if not connection.transport.is_closing():
                return connection
        return None

    async def _open_connection(self) -> "_Connection":
        loop = asyncio.get_running_loop()
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                _, connection = await loop.create_connection(_Connection, self._host, self._port, ssl=self._tls_context)
        except OSError as error:
            raise ConnectError(f"cannot connect to host={self._host} port={self._port}: {error}") from None
        return connection


class _Connection(asyncio.Protocol):
    """The parser calls the methods named `on_*`."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        configure_client_socket(transport.get_extra_info("socket"))
        self._parser = httptools.HttpResponseParser(self)
        self._ended: asyncio.Future[int] | None = None

    def send_request(self, request: bytes, handle_body: BodyHandler) -> asyncio.Future[int]:
        self._handle_body = handle_body
        self._ended = asyncio.get_running_loop().create_future()
        if self.transport.is_closing():
            self.connection_lost(None)
        else:
            self.transport.write(request)
        return self._ended

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError as error:
            self._fail_request(error.__context__ or error)  # The context is the exception of a callback.
            self.transport.abort()

    def connection_lost(self, error: Exception | None) -> None:
        self._fail_request(DisconnectedError("the connection has closed"))

    def on_body(self, data: bytes) -> None:
        self._handle_body(self._parser.get_status_code(), data)

    def on_message_complete(self) -> None:
        if not self._parser.should_keep_alive():
            self.transport.close()
        if self._ended and not self._ended.done():
            self._ended.set_result(self._parser.get_status_code())

    def _fail_request(self, error: BaseException) -> None:
        if self._ended and not self._ended.done():
            self._ended.set_exception(error)
