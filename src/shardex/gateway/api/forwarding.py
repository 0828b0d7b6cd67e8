"""Forwards a completion request to a gateway of a cell that has the model."""

import logging
import random
import ssl

import aiohttp
from aiohttp import web

from shardex.errors import UnavailableError
from shardex.gateway.api.errors import encode_error
from shardex.gateway.api.responses import (
    REQUEST_ID_HEADER,
    REQUEST_ID_KEY,
    STREAM_HEADERS,
    EventStreamResponse,
    frame_event,
)
from shardex.gateway.api.target_health import TargetHealth
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

FORWARDED_HEADER = "Shardex-Forwarded"  # A request is forwarded at most once.
MAX_ATTEMPT_COUNT = 3
CONNECT_TIMEOUT_S = 1.0


class Forwarder:
    def __init__(self, node: Node, coverage: Coverage, tls_context: ssl.SSLContext | None) -> None:
        self.forwarded_count = 0
        self._node = node
        self._coverage = coverage
        self._healths: dict[str, TargetHealth] = {}  # By URL.
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=tls_context or True),
            cookie_jar=aiohttp.DummyCookieJar(),
            # A response may take any time. TargetHealth ends the requests to a lost gateway.
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S),
        )

    def list_target_urls(self, manifest: VerifiedManifest) -> list[str]:
        cells = self._coverage.find_cells(manifest) - {self._node.config.cell}
        return [gateway.api_url for gateway in self._node.registry.list_services(Role.GATEWAY) if gateway.cell in cells]

    async def forward_request(
        self, request: web.Request, body: bytes, manifest: VerifiedManifest
    ) -> web.StreamResponse | None:
        """Return the other gateway's response, or None if none could be reached."""
        if FORWARDED_HEADER in request.headers:
            return None
        if not self.list_target_urls(manifest):
            self._coverage.refresh()
        urls = [url for url in self.list_target_urls(manifest) if self._get_health(url).check_health()]
        headers = {"Authorization": request.headers["Authorization"], FORWARDED_HEADER: self._node.node_id}
        for url in random.sample(urls, min(len(urls), MAX_ATTEMPT_COUNT)):
            stream = EventStreamResponse()
            try:
                async with (
                    self._get_health(url).guard_request(),
                    self._session.post(url + request.path, data=body, headers=headers) as upstream,
                ):
                    self.forwarded_count += 1
                    return await _relay_response(request, upstream, stream)
            except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
                logger.debug("cannot forward to %s: %s", url, error)  # Nothing was sent, so a retry cannot pay twice.
            except (aiohttp.ClientError, TimeoutError) as cause:
                failure = UnavailableError(f"lost the gateway that serves the model: {type(cause).__name__}")
                if not stream.prepared:
                    raise failure from None
                await stream.write(frame_event(encode_error(failure, request[REQUEST_ID_KEY])))
                return stream
        return None

    async def close(self) -> None:
        for health in self._healths.values():
            health.close()
        await self._session.close()

    def _get_health(self, url: str) -> TargetHealth:
        if url not in self._healths:
            self._healths[url] = TargetHealth(self._session, url)
        return self._healths[url]


async def _relay_response(
    request: web.Request, upstream: aiohttp.ClientResponse, stream: web.StreamResponse
) -> web.StreamResponse:
    request[REQUEST_ID_KEY] = upstream.headers.get(REQUEST_ID_HEADER, request[REQUEST_ID_KEY])
    if upstream.content_type != STREAM_HEADERS["Content-Type"]:
        headers = {name: upstream.headers[name] for name in ("Content-Type", "Retry-After") if name in upstream.headers}
        return web.Response(status=upstream.status, body=await upstream.read(), headers=headers)
    await stream.prepare(request)
    remainder = b""
    async for received in upstream.content.iter_any():
        # Only whole events are relayed, so that an error event can follow at any time.
        events, separator, remainder = (remainder + received).rpartition(b"\n\n")
        await stream.write(events + separator)
    return stream
