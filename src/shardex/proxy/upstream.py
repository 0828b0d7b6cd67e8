"""The connections of the proxy and of `shardex chat` to a co-op's gateways."""

import asyncio
import contextlib
import ipaddress
import logging
from collections.abc import AsyncGenerator, AsyncIterator, Iterator, Mapping
from http import HTTPStatus
from typing import Any, NamedTuple

import aiohttp
import msgspec
from yarl import URL

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.frontend.event_ids import HOLD_HEADER, REDIRECT_HEADER
from shardex.proxy.events import EventJoiner
from shardex.proxy.gateways import PROBE_PATH, ConnectError, DisconnectedError, Gateway, GatewayPool
from shardex.transport.sockets import CONNECT_TIMEOUT_S

logger = logging.getLogger(__name__)

GENERATION_PATHS = ("/v1/completions", "/v1/chat/completions", "/v1/responses", "/v1/messages")
QUERY_PATHS = ("/v1/messages/count_tokens",)  # A POST to these changes nothing.
EVENT_STREAM_TYPE = "text/event-stream"
STREAM_SILENCE_TIMEOUT_S = 25.0  # A gateway sends a comment every 10 s.
RELEASE_TIMEOUT_S = 2.0
_TIMEOUT = aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S)  # The pool's probes find a gateway that hangs.
_LOST_GATEWAY_STATUSES = (HTTPStatus.BAD_GATEWAY, HTTPStatus.GATEWAY_TIMEOUT)  # From a load balancer.


class Response(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes | None  # None if it is a stream, whose events follow.

    def decode_error(self) -> ShardexError:
        try:
            return ApiError(self.status, msgspec.json.decode(self.body or b""))
        except (msgspec.DecodeError, KeyError, TypeError):
            return UnavailableError(f"the gateway has answered with HTTP {self.status}")


class _Gateways(msgspec.Struct):
    api_urls: list[str]


def is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def may_use_url(url: str, known_urls: list[str]) -> bool:
    """A learned URL must not send the key in plain text, or to this machine, unless the cluster file does too."""
    try:
        parsed, known = URL(url), list(map(URL, known_urls))
    except ValueError:
        return False
    is_loopback = is_loopback_host(parsed.host or "")
    return bool(parsed.host) and any(
        parsed.scheme in ("https", each.scheme) and is_loopback == is_loopback_host(each.host or "") for each in known
    )


class ResumingClient(ApiClient):
    """Its generations ask for a hold, and continue at another gateway if theirs is lost."""

    async def __aenter__(self) -> "ResumingClient":
        self._pool = await GatewayPool(self._api_urls, self._get_probe_status).__aenter__()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._pool.__aexit__()
        await super().__aexit__()

    async def update_gateways(self) -> None:
        """Add the co-op's current gateways to those of the cluster file. A failure leaves the last ones."""
        try:
            async with contextlib.aclosing(self.send_request("GET", "/v1/gateways", self._headers, b"")) as parts:
                response = await anext(parts)
            assert isinstance(response, Response)
            if response.status != HTTPStatus.OK:
                raise UnavailableError(f"HTTP {response.status}")
            urls = msgspec.json.decode(response.body or b"", type=_Gateways).api_urls
        except (ShardexError, msgspec.DecodeError) as error:
            logger.warning("cannot list the co-op's gateways: %s", error)
            return
        self._pool.set_urls([*self._api_urls, *(url.rstrip("/") for url in urls if may_use_url(url, self._api_urls))])

    async def stream_events(self, path: str, body: Mapping[str, Any]) -> AsyncIterator[Any]:
        headers, content = {**self._headers, "Content-Type": "application/json"}, {**body, "stream": True}
        async with contextlib.aclosing(self.send_request("POST", path, headers, msgspec.json.encode(content))) as parts:
            async for part in parts:
                if isinstance(part, Response):
                    if part.body is not None:
                        raise part.decode_error()
                    continue
                for line in part.split(b"\n"):
                    if line.startswith(b"data: {"):
                        if "error" in (event := msgspec.json.decode(line.removeprefix(b"data: "))):
                            raise ApiError(HTTPStatus.OK, event)
                        yield event

    async def send_request(
        self, method: str, path: str, headers: Mapping[str, str], body: bytes
    ) -> AsyncGenerator[Response | bytes, None]:
        """Yield the response, and then a stream's events. A stream that cannot be resumed ends with another response.

        A caller that sends HOLD_HEADER resumes by itself. Closing the generator ends the generation.
        """
        route = URL(path, encoded=True).path.rstrip("/")
        is_generation, is_query = (
            method == "POST" and route in GENERATION_PATHS,
            method == "GET" or route in QUERY_PATHS,
        )
        is_held = is_generation and HOLD_HEADER not in headers
        joiner = EventJoiner(is_held or is_query)
        exchange = _Exchange(self, method, path, headers, body, joiner)
        task = asyncio.create_task(exchange.run(self._pool, is_repeatable=is_generation or is_query))
        try:
            while (part := await exchange.parts.get()) is not None:
                exchange.parts.task_done()
                if isinstance(part, Exception):
                    raise part
                yield part
        finally:
            task.cancel()
            if is_held and not exchange.is_answered:
                await self._release_hold(joiner.hold_key, headers)

    async def open_response(
        self, url: str, method: str, path: str, headers: Mapping[str, str], body: bytes
    ) -> aiohttp.ClientResponse:
        if url in self._unconfirmed_urls:
            await self._get_probe_status(url)
        with self.translate_errors(url):
            target, timeout = (
                URL(url + path, encoded=True),
                _TIMEOUT if HOLD_HEADER in headers else self._session.timeout,
            )
            return await self._session.request(
                method, target, headers=headers, data=body or None, timeout=timeout, allow_redirects=False
            )

    @contextlib.contextmanager
    def translate_errors(self, url: str) -> Iterator[None]:
        try:
            yield
        except (aiohttp.ClientError, TimeoutError) as error:
            is_unsent = isinstance(error, aiohttp.ClientConnectorError | aiohttp.ConnectionTimeoutError)
            error_type = ConnectError if is_unsent or url in self._unconfirmed_urls else DisconnectedError
            raise error_type("".join(self._describe_failure(url, error))) from None

    async def _get_probe_status(self, url: str) -> int:
        with self.translate_errors(url):
            async with self._session.get(url + PROBE_PATH, timeout=_TIMEOUT, allow_redirects=False) as response:
                await response.read()
        self._unconfirmed_urls.discard(url)
        return response.status

    async def _release_hold(self, hold_key: str, headers: Mapping[str, str]) -> None:
        """Otherwise the members would compute for another 30 s."""
        with contextlib.suppress(ShardexError, TimeoutError):
            async with asyncio.timeout(RELEASE_TIMEOUT_S):
                async for _ in self.send_request("POST", f"/v1/holds/{hold_key}/release", headers, b""):
                    pass


class _Exchange:
    """One request, at as many gateways as it takes."""

    def __init__(
        self,
        client: ResumingClient,
        method: str,
        path: str,
        headers: Mapping[str, str],
        body: bytes,
        joiner: EventJoiner,
    ) -> None:
        self.parts: asyncio.Queue[Response | bytes | Exception | None] = asyncio.Queue(1)  # None ends them.
        self.is_answered = False  # The whole response has arrived.
        self._client = client
        self._method, self._path, self._headers, self._body = method, path, headers, body
        self._joiner = joiner
        self._is_streaming = False
        self._response: Response | None = None  # The latest, unless it was a stream.

    async def run(self, pool: GatewayPool, is_repeatable: bool) -> None:
        try:
            status = await pool.send_request(self._send_request, self._joiner, is_repeatable=is_repeatable)
        except Exception as error:
            await self.parts.put(error)
            return
        self.is_answered = status == HTTPStatus.OK or not self._joiner.interruption_count
        if self._response:
            await self.parts.put(self._response)
        await self.parts.put(None)

    async def _send_request(self, gateway: Gateway, hold_headers: dict[str, str]) -> int:
        client, joiner, headers = self._client, self._joiner, {**self._headers, **hold_headers}
        async with await client.open_response(gateway.url, self._method, self._path, headers, self._body) as response:
            if response.status in _LOST_GATEWAY_STATUSES:
                raise DisconnectedError(f"{gateway.url} has answered with HTTP {response.status}")
            if response.status != HTTPStatus.OK or response.content_type != EVENT_STREAM_TYPE:
                with client.translate_errors(gateway.url):
                    whole_response = await _read_response(response)
                if response.status != HTTPStatus.MISDIRECTED_REQUEST or REDIRECT_HEADER not in hold_headers:
                    self._response = whole_response
                return whole_response.status
            self._response = None
            if not self._is_streaming:
                self.parts.put_nowait(Response(response.status, response.headers, None))
                self._is_streaming = True
            while True:
                await self.parts.join()  # The pool may cancel any wait, so none may follow `add_bytes`.
                with client.translate_errors(gateway.url):
                    async with asyncio.timeout(STREAM_SILENCE_TIMEOUT_S):
                        received = await response.content.readany()
                if not (received or joiner.is_complete):
                    raise DisconnectedError(f"the stream from {gateway.url} has ended before its final event")
                gateway.silent_tick_count = 0
                if events := joiner.add_bytes(received) if received else joiner.end_response():
                    self.parts.put_nowait(b"\n\n".join([*events, b""]))
                if not received:
                    return response.status


async def _read_response(response: aiohttp.ClientResponse) -> Response:
    """A slow answer that fails after its status 200 ends with a whole error, in a body that is cut off."""
    body = bytearray()
    try:
        async for part in response.content.iter_any():
            body += part
    except aiohttp.ClientPayloadError:
        failure = Response(HTTPStatus.INTERNAL_SERVER_ERROR, response.headers, bytes(body))
        if isinstance(failure.decode_error(), ApiError):
            return failure
        raise
    return Response(response.status, response.headers, bytes(body))
