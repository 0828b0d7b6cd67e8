"""A client of a co-op's HTTP API, for commands and tests."""

import ssl
from collections.abc import AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import Any, Self

import aiohttp
import msgspec

from shardex.errors import InvalidInputError, ShardexError, UnavailableError

CONNECT_TIMEOUT_S = 5.0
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


def create_connector(authority_pem: str) -> aiohttp.TCPConnector | None:
    """Return None, which selects aiohttp's default, if `authority_pem` is empty."""
    return aiohttp.TCPConnector(ssl=create_tls_context(authority_pem)) if authority_pem else None


class ApiClient:
    """Sends each request to the first of `api_urls` that accepts a connection. An async context manager."""

    def __init__(self, api_urls: Sequence[str], api_key: str, authority_pem: str = "") -> None:
        if not api_urls:
            raise InvalidInputError("the cluster file has no api_urls")
        self._api_urls = api_urls
        if not (api_key.isascii() and api_key.isprintable()):
            raise InvalidInputError("the API key has a character that is not printable ASCII, such as a curly quote")
        self._headers = {"Authorization": f"Bearer {api_key}"}
        self._unconfirmed_urls = {url for url in api_urls if url.lower().startswith("http:")}
        self._session = aiohttp.ClientSession(
            connector=create_connector(authority_pem),
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S, sock_read=READ_TIMEOUT_S),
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
        failures, hint = [], ""
        for url in self._api_urls:
            try:
                if url in self._unconfirmed_urls:
                    # Without the key, which would cross the network in plain text even if the port expects TLS.
                    async with self._session.get(url.rstrip("/") + "/healthz"):
                        self._unconfirmed_urls.discard(url)
                return await self._session.request(method, url.rstrip("/") + path, json=body, headers=self._headers)
            except aiohttp.ClientConnectorCertificateError as error:
                reason = getattr(error.certificate_error, "verify_message", error.certificate_error)
                failures.append(f"the certificate of {url} is not trusted: {reason}")
                hint = _CERTIFICATE_HINT
            except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
                failures.append(str(error))
            except (aiohttp.ServerDisconnectedError, aiohttp.ClientOSError) as error:
                if url not in self._unconfirmed_urls:
                    raise  # The request may have had its effect.
                failures.append(f"{url} does not answer plain HTTP: {error}")
                hint = _HTTPS_HINT
        raise UnavailableError(f"no gateway is reachable: {'; '.join(failures)}{hint}")
