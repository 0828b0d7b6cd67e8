"""`shardex proxy`: the co-op's whole API on a loopback port, for clients that do not resume.

It adds the user's key, so any program on this machine can spend that. A web page cannot:

- A browser says where a request comes from, in `Origin` or `Sec-Fetch-Site`. Those of other origins are refused.
- A page whose name was rebound to 127.0.0.1 is of the same origin, but sends its own name in `Host`, and is refused.
"""

import contextlib
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from multidict import CIMultiDict

from shardex.cluster.description import ClusterDescription
from shardex.errors import ShardexError, TooLargeError, UnavailableError
from shardex.gateway.frontend.access import get_api_key
from shardex.gateway.frontend.errors import ForeignOriginError, create_error_response, encode_error_event
from shardex.gateway.frontend.event_ids import HOLD_HEADER, LAST_EVENT_ID_HEADER, REDIRECT_HEADER
from shardex.gateway.frontend.parameters import MAX_BODY_SIZE_BYTES
from shardex.gateway.frontend.responses import REQUEST_ID_HEADER, REQUEST_ID_KEY
from shardex.gateway.frontend.slow_answers import send_when_answered
from shardex.proxy.upstream import Response, ResumingClient, is_loopback_host
from shardex.tasks import run_periodically, start_task

HOST = "127.0.0.1"
PLACEHOLDER_KEY = "local"  # For the SDKs, which do not start without a key.
UPDATE_INTERVAL_S = 30.0
SHUTDOWN_TIMEOUT_S = 1.0
_REQUEST_HEADERS = ("Content-Type", "Content-Encoding", HOLD_HEADER, LAST_EVENT_ID_HEADER)
# They describe one connection, or an encoding that the client has removed.
_OMITTED_RESPONSE_HEADERS = {"connection", "keep-alive", "transfer-encoding", "content-length", "content-encoding"}


class _Options(msgspec.Struct):
    stream: bool | None = None


def require_local_origin(request: web.Request) -> None:
    headers = request.headers
    host = headers.get("Host", HOST)
    if not is_loopback_host(host.rpartition(":")[0] or host):
        raise ForeignOriginError(f"Host={host[:200]!r} is not loopback; use http://{HOST}")
    is_link_to_page = (request.method, request.path, headers.get("Sec-Fetch-Mode")) == ("GET", "/", "navigate")
    is_foreign = headers.get("Sec-Fetch-Site", "none") not in ("none", "same-origin") and not is_link_to_page
    if is_foreign or headers.get("Origin", f"http://{host}") != f"http://{host}":
        raise ForeignOriginError("a page of another origin may not use this proxy; it can call a gateway with a key")


class Proxy:
    def __init__(self, client: ResumingClient, api_key: str) -> None:
        self._client = client
        self._api_key = api_key

    async def forward_request(self, request: web.Request) -> web.StreamResponse:
        request[REQUEST_ID_KEY] = ""
        try:
            require_local_origin(request)
            headers, body = self._create_headers(request), await _read_body(request)
            parts = self._client.send_request(request.method, request.rel_url.raw_path_qs, headers, body)
            async with contextlib.aclosing(parts):
                answer = _forward_response(request, parts)
                return await (answer if _is_streamed(body) else send_when_answered(request, answer))
        except ShardexError as error:
            return create_error_response(error, request)

    def _create_headers(self, request: web.Request) -> dict[str, str]:
        api_key = get_api_key(request)
        api_key = self._api_key if not api_key or api_key == PLACEHOLDER_KEY else api_key
        headers = {name: request.headers[name] for name in _REQUEST_HEADERS if name in request.headers}
        if HOLD_HEADER in headers and REDIRECT_HEADER in request.headers:  # Otherwise the proxy handles each 421.
            headers[REDIRECT_HEADER] = request.headers[REDIRECT_HEADER]
        return headers | {"Authorization": f"Bearer {api_key}"}


async def _forward_response(request: web.Request, parts: AsyncIterator[Response | bytes]) -> web.StreamResponse:
    response = await anext(parts)
    assert isinstance(response, Response)
    if response.body is not None:
        return web.Response(status=response.status, headers=_copy_headers(response), body=response.body)
    request[REQUEST_ID_KEY] = response.headers.get(REQUEST_ID_HEADER, "")
    stream = web.StreamResponse(headers=_copy_headers(response))
    with contextlib.suppress(ConnectionError):  # The client has disconnected.
        await stream.prepare(request)
        try:
            async for part in parts:
                if isinstance(part, Response):
                    raise UnavailableError(f"the stream could not be resumed: {part.decode_error()}")
                await stream.write(part)
        except ShardexError as error:
            if HOLD_HEADER in request.headers and request.transport:  # The client resumes a broken connection itself.
                request.transport.abort()
            else:
                await stream.write(encode_error_event(error, request))
    return stream


def _is_streamed(body: bytes) -> bool:
    try:
        return bool(msgspec.json.decode(body, type=_Options).stream)
    except (msgspec.DecodeError, RecursionError):  # The gateway reports it.
        return False


async def _read_body(request: web.Request) -> bytes:
    try:
        return await request.read()
    except web.HTTPRequestEntityTooLarge:
        raise TooLargeError(f"the request body exceeds {MAX_BODY_SIZE_BYTES} bytes") from None


def _copy_headers(response: Response) -> CIMultiDict[str]:
    return CIMultiDict(each for each in response.headers.items() if each[0].lower() not in _OMITTED_RESPONSE_HEADERS)


@contextlib.asynccontextmanager
async def serve_proxy(description: ClusterDescription, api_key: str, port: int) -> AsyncIterator[str]:
    """Yield the proxy's URL. A `port` of 0 selects a free one."""
    async with contextlib.AsyncExitStack() as resources:
        client = ResumingClient(description.api_urls, api_key, description.api_authority_pem)
        await resources.enter_async_context(client)
        application = web.Application(client_max_size=MAX_BODY_SIZE_BYTES + 1)
        application.router.add_route("*", "/{path:.*}", Proxy(client, api_key).forward_request)
        runner = web.AppRunner(
            application,
            access_log=None,
            handler_cancellation=True,
            auto_decompress=False,
            shutdown_timeout=SHUTDOWN_TIMEOUT_S,
        )
        await runner.setup()
        resources.push_async_callback(runner.cleanup)
        try:
            await web.TCPSite(runner, HOST, port).start()
        except OSError as error:
            raise UnavailableError(f"cannot listen on port={port}: {error}") from None
        resources.callback(start_task(run_periodically(client.update_gateways, UPDATE_INTERVAL_S)).cancel)
        yield f"http://{HOST}:{runner.addresses[0][1]}"
