"""A client of a co-op's HTTP API, for commands and tests."""

import asyncio
import math
import socket
import ssl
import struct
from collections.abc import AsyncGenerator, AsyncIterator, Mapping, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from http import HTTPStatus
from typing import Any, Self

import aiohttp
import msgspec

from shardex.clock import get_monotonic_s
from shardex.errors import InvalidInputError, ShardexError, UnavailableError
from shardex.tasks import run_together
from shardex.transport.sockets import CONNECT_TIMEOUT_S, LOOKUP_TIMEOUT_S, enable_keepalive

HEDGE_DELAY_S = 2.0
KEEPALIVE_IDLE_S = 2  # A request at a gateway whose machine has rebooted resumes after this long.
PROBE_INTERVAL_S = 5.0
PROBE_TIMEOUT_S = 20.0
READ_TIMEOUT_S = 300.0
_CERTIFICATE_HINT = (
    ". If the authority was rotated, update api_authority_pem in the cluster file; "
    "a member does so with `shardex api-key claim`"
)
_HTTPS_HINT = (
    ". If the gateway now serves HTTPS, update api_urls and api_authority_pem in the cluster file; "
    "a member does so with `shardex api-key claim`"
)


class ApiError(ShardexError):
    """The gateway answered with an error. `status` is 200 if a stream had already begun."""

    def __init__(self, status: int, body: Mapping[str, Any]) -> None:
        self.status = status
        self.code: str = body["error"]["code"]
        super().__init__(f"{body['error']['message']} (HTTP {status}, {self.code})")


def create_tls_context(authority_pem: str) -> ssl.SSLContext:
    """Trust `authority_pem` and the system's authorities."""
    context = ssl.create_default_context()
    try:
        context.load_verify_locations(cadata=authority_pem)
    except (ssl.SSLError, TypeError):
        raise InvalidInputError("api_authority_pem in the cluster file is not a certificate in PEM") from None
    return context


def configure_client_socket(connection: socket.socket) -> None:
    enable_keepalive(connection, KEEPALIVE_IDLE_S)
    # Without a reset on close, the kernel delivers an abandoned request when a partition ends, and the account pays.
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    configure_client_socket(connection := socket.socket(*address_info[:3]))
    return connection


def create_connector(authority_pem: str) -> aiohttp.TCPConnector:
    """It has no limit on connections, so a probe never waits behind requests."""
    context = create_tls_context(authority_pem) if authority_pem else None
    return aiohttp.TCPConnector(ssl=context or True, limit=0, socket_factory=_create_socket)


class ApiClient:
    """Sends each request to the first of `api_urls` that answers it. An async context manager.

    A request is repeated at the next gateway after a failure or a 503, so a grant or transfer needs its ID.
    """

    def __init__(self, api_urls: Sequence[str], api_key: str, authority_pem: str = "") -> None:
        if not api_urls:
            raise InvalidInputError("the cluster file has no api_urls")
        self._api_urls = [url.rstrip("/") for url in api_urls]
        self._answered_at_s: dict[str, float] = {}
        if not (api_key.isascii() and api_key.isprintable()):
            raise InvalidInputError("the API key has a character that is not printable ASCII, such as a curly quote")
        self._headers = {"Authorization": f"Bearer {api_key}"}
        self._unconfirmed_urls = {url for url in self._api_urls if url.lower().startswith("http:")}
        self._session = aiohttp.ClientSession(
            connector=create_connector(authority_pem),
            timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S),
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._session.close()

    async def get_json(self, path: str) -> Any:
        async with self._open_response("GET", path) as response:
            return await response.json(loads=msgspec.json.decode)

    async def post_json(self, path: str, body: Mapping[str, Any]) -> Any:
        async with self._open_response("POST", path, body) as response:
            return await response.json(loads=msgspec.json.decode)

    async def stream_events(self, path: str, body: Mapping[str, Any]) -> AsyncIterator[Any]:
        """Post `body` with `stream` set, and yield the events."""
        async with self._open_response("POST", path, {**body, "stream": True}) as response:
            async for line in response.content:
                if line.startswith(b"data: {"):
                    event = msgspec.json.decode(line.removeprefix(b"data: "))
                    if "error" in event:
                        raise ApiError(response.status, event)
                    yield event

    @asynccontextmanager
    async def _open_response(
        self, method: str, path: str, body: Mapping[str, Any] | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            async with await self._send_request(method, path, body) as response:
                if response.status != 200:
                    raise ApiError(response.status, await response.json())
                yield response
        except aiohttp.ClientError as error:
            raise UnavailableError(f"{method} {path} failed: {error}") from None

    async def _send_request(self, method: str, path: str, body: Mapping[str, Any] | None) -> aiohttp.ClientResponse:
        """Return the first response other than 503, or else the last one."""
        failures: dict[str, Exception] = {}
        response = None
        async with aclosing(self._iterate_responsive_urls(failures)) as urls:
            async for url in urls:
                try:
                    response = await self._send_to_gateway(url, method, path, body)
                except (aiohttp.ClientError, TimeoutError) as error:
                    failures[url] = error
                    self._answered_at_s.pop(url, None)
                    continue
                self._answered_at_s[url] = get_monotonic_s()
                if response.status != HTTPStatus.SERVICE_UNAVAILABLE:
                    break
                await response.read()  # Releases the connection.
        if response is None:
            causes = [self._describe_failure(*failure) for failure in failures.items()]
            hint = next((hint for _, hint in causes if hint), "")
            raise UnavailableError(f"no gateway is reachable: {'; '.join(text for text, _ in causes)}{hint}")
        return response

    async def _iterate_responsive_urls(self, failures: dict[str, Exception]) -> AsyncGenerator[str, None]:
        """Probe the URLs in order, HEDGE_DELAY_S apart, and yield each as it answers. Add the others to `failures`."""
        remaining_urls = list(self._api_urls)
        probes: dict[asyncio.Task[None], str] = {}
        try:
            while remaining_urls or probes:
                if remaining_urls:
                    url = remaining_urls.pop(0)
                    if get_monotonic_s() - self._answered_at_s.get(url, -math.inf) < PROBE_INTERVAL_S:
                        yield url
                        continue
                    probes[asyncio.create_task(self._probe_gateway(url))] = url
                timeout_s = HEDGE_DELAY_S if remaining_urls else None
                finished, _ = await asyncio.wait(probes, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                for probe in finished:
                    url = probes.pop(probe)
                    try:
                        probe.result()
                    except (aiohttp.ClientError, TimeoutError) as error:
                        failures[url] = error
                    else:
                        yield url
        finally:
            for probe in probes:
                probe.cancel()
            await asyncio.gather(*probes, return_exceptions=True)

    async def _probe_gateway(self, url: str) -> None:
        """The probe has no key, which would cross the network in plain text even if the port expects TLS."""
        timeout = aiohttp.ClientTimeout(LOOKUP_TIMEOUT_S, sock_connect=CONNECT_TIMEOUT_S, sock_read=PROBE_TIMEOUT_S)
        async with self._session.get(f"{url}/healthz", timeout=timeout) as response:
            await response.read()
        self._unconfirmed_urls.discard(url)

    async def _send_to_gateway(
        self, url: str, method: str, path: str, body: Mapping[str, Any] | None
    ) -> aiohttp.ClientResponse:
        """A long answer takes minutes, so only a probe can tell that the gateway hangs."""
        responses = []

        async def send_request() -> None:
            responses.append(await self._session.request(method, url + path, json=body, headers=self._headers))

        async def wait_for_hang() -> None:
            while True:
                await asyncio.sleep(PROBE_INTERVAL_S)
                with suppress(aiohttp.ClientOSError, aiohttp.ServerDisconnectedError):  # It may be draining.
                    await self._probe_gateway(url)

        await run_together(send_request(), wait_for_hang())
        return responses[0]

    def _describe_failure(self, url: str, error: Exception) -> tuple[str, str]:
        """Return the cause, and a hint or ""."""
        if isinstance(error, aiohttp.ClientConnectorCertificateError):
            reason = getattr(error.certificate_error, "verify_message", error.certificate_error)
            return f"the certificate of {url} is not trusted: {reason}", _CERTIFICATE_HINT
        if isinstance(error, TimeoutError):
            return f"{url} does not answer", ""
        if url in self._unconfirmed_urls and not isinstance(error, aiohttp.ClientConnectorError):
            return f"{url} does not answer plain HTTP: {error}", _HTTPS_HINT
        return f"{url}: {error}", ""
