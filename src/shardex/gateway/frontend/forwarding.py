"""Forwards a completion request to another gateway, and relays its answer."""

import asyncio
import collections
import contextlib
import functools
import logging
import ssl
from collections.abc import AsyncIterator
from typing import NamedTuple
from urllib.parse import urlsplit

import aiohttp
from aiohttp import web

from shardex.errors import ShardexError, UnavailableError
from shardex.gateway.frontend.access import get_api_key
from shardex.gateway.frontend.delivery import is_connection_open
from shardex.gateway.frontend.delivery_reports import (
    FORWARDED_HEADER,
    MANIFEST_HEADER,
    DeliveryReporter,
    ReportedDelivery,
)
from shardex.gateway.frontend.responses import REQUEST_ID_HEADER, REQUEST_ID_KEY, STREAM_HEADERS
from shardex.gateway.frontend.streaming import POLL_INTERVAL_BYTES, EventStream
from shardex.gateway.frontend.target_health import TargetHealth
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 1.0
REFUSAL_HEADER = "Shardex-Refusal"  # "final", or "temporary" if the model's partitions are moving.
REFUSAL_KEY = web.RequestKey("refusal", str)


class ForwardedBody(NamedTuple):
    content: bytes
    manifest: VerifiedManifest
    is_buffered: bool  # As in OutputSink.


class Refusal(NamedTuple):
    """A scheduler's failure before any output. The requester pays nothing for it."""

    status: int
    cause: Exception | web.Response
    is_temporary: bool  # The scheduler is unreachable, or a takeover is in progress.

    def get_response(self) -> web.Response:
        """Raise the cause if it is an exception, since the route decides the shape of its own errors."""
        if isinstance(self.cause, Exception):
            raise self.cause
        return self.cause


class Forwarder:
    def __init__(self, node: Node, tls_context: ssl.SSLContext) -> None:
        self.forwarded_count = 0
        self._node = node
        self._targets: dict[str, TargetHealth] = {}  # By node ID.
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, ssl=tls_context),
            cookie_jar=aiohttp.DummyCookieJar(),
            # A response may take any time. TargetHealth ends the requests to a lost gateway.
            timeout=aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S),
        )
        self._stop_error: UnavailableError | None = None
        self._reporter = DeliveryReporter(node)
        node.registry.services.add_listener(lambda *_: self._update_targets())
        self._update_targets()

    def is_reachable(self, gateway_id: str) -> bool:
        """Return whether another gateway would take a request, as far as its latest probe shows."""
        target = self._targets.get(gateway_id)
        return (
            target is not None
            and target.check_health()
            and target.is_listening
            and self._reporter.is_connected(gateway_id)
        )

    def require_running(self) -> None:
        if self._stop_error:
            raise self._stop_error

    async def forward_request(
        self, request: web.Request, body: ForwardedBody, gateway_id: str
    ) -> web.StreamResponse | Refusal:
        self.require_running()
        target = self._targets.get(gateway_id)
        if target is None or not target.check_health():
            return _refuse_unreachable("the gateway that serves the model does not answer at its api_url")
        # Without delivery reports, an answer would be charged before a revocation can drop it here.
        if not self._reporter.is_connected(gateway_id):
            return _refuse_unreachable("the gateway that serves the model is not reachable at its listen_port")
        with self._reporter.open_delivery(gateway_id) as delivery:
            headers = {"Authorization": f"Bearer {get_api_key(request)}", FORWARDED_HEADER: delivery.header}
            async with contextlib.AsyncExitStack() as resources:
                try:
                    async with target.guard_request():
                        posting = self._session.post(
                            target.url + request.path,
                            data=body.content,
                            headers=headers,
                            server_hostname=target.hostname,
                        )
                        upstream = await resources.enter_async_context(posting)
                        is_streamed = upstream.content_type == STREAM_HEADERS["Content-Type"]
                        content = b"" if is_streamed else await upstream.read()
                except (aiohttp.ClientError, TimeoutError) as error:
                    logger.debug("cannot forward to %s: %r", target.url, error)
                    self.require_running()
                    return _refuse_unreachable(_describe_loss(error))  # No byte was reported, so none is charged.
                self.forwarded_count += 1
                target.record_response()
                request[REQUEST_ID_KEY] = upstream.headers.get(REQUEST_ID_HEADER, request[REQUEST_ID_KEY])
                manifest = self._node.registry.get_manifest(upstream.headers.get(MANIFEST_HEADER, "")) or body.manifest
                if is_streamed:
                    return await self._relay_stream(request, target, upstream, delivery, manifest, body.is_buffered)
                if upstream.ok:
                    self._node.trust.require(manifest)
                delivery.add_sent_bytes(len(content) * is_connection_open(request))
                return _copy_response(upstream, content)

    def abort_requests(self, error: UnavailableError) -> None:
        self._stop_error = error
        for target in self._targets.values():
            target.abort_requests()

    async def close(self) -> None:
        for target in self._targets.values():
            target.close()
        await self._session.close()
        await self._reporter.close()

    def _update_targets(self) -> None:
        gateways = self._node.registry.list_services(Role.GATEWAY)
        url_counts = collections.Counter(gateway.api_url for gateway in gateways)
        others = [each for each in gateways if each.address.node_id != self._node.node_id]
        self._reporter.set_gateways([each.address for each in others])
        previous, self._targets = self._targets, {}
        for gateway in others:
            # A load balancer would give the request to another gateway than the one that gets its delivery reports.
            url = (url_counts[gateway.api_url] > 1 and gateway.direct_api_url) or gateway.api_url
            gateway_id = gateway.address.node_id
            if gateway_id in previous and previous[gateway_id].url == url:
                self._targets[gateway_id] = previous.pop(gateway_id)
            else:
                hostname = urlsplit(gateway.api_url).hostname if url.startswith("https:") else None
                self._targets[gateway_id] = TargetHealth(self._session, url, hostname)
        for target in previous.values():
            target.abort_requests()
            target.close()

    async def _relay_stream(
        self,
        request: web.Request,
        target: TargetHealth,
        upstream: aiohttp.ClientResponse,
        delivery: ReportedDelivery,
        served_manifest: VerifiedManifest,
        is_buffered: bool,
    ) -> web.StreamResponse:
        def require_sendable() -> None:
            self._node.trust.require(served_manifest)
            delivery.require_lease()

        stream = EventStream(request, require_sendable, delivery.is_paused)

        async def relay_events() -> bytes:
            try:
                self.require_running()
                async with target.guard_request():
                    async for events in _iterate_events(upstream):
                        target.record_response()
                        if is_buffered:  # As in `Delivery`, a client that does not read must not delay the report.
                            self._node.trust.require(served_manifest)
                            delivery.add_sent_bytes(len(events) * is_connection_open(request))
                            stream.send_event(events)
                        else:
                            require_sendable()
                            stream.send_event(events, functools.partial(delivery.add_sent_bytes, len(events)))
                            await stream.is_flushed.wait()
            except (aiohttp.ClientError, TimeoutError) as error:
                stream.abort(self._stop_error or UnavailableError(_describe_loss(error)))
            except ShardexError as error:
                stream.abort(error)
            return b""

        return await stream.send_response(relay_events(), asyncio.get_running_loop().create_future())


def _describe_loss(error: Exception) -> str:
    return f"lost the gateway that serves the model: {type(error).__name__}"


def _refuse_unreachable(reason: str) -> Refusal:
    return Refusal(503, UnavailableError(reason), is_temporary=True)


def _copy_response(upstream: aiohttp.ClientResponse, content: bytes) -> web.Response | Refusal:
    headers = {key: upstream.headers[key] for key in ("Content-Type", "Retry-After") if key in upstream.headers}
    response = web.Response(status=upstream.status, body=content, headers=headers)
    if upstream.status in (429, 503) or REFUSAL_HEADER in upstream.headers:
        return Refusal(upstream.status, response, upstream.headers.get(REFUSAL_HEADER) == "temporary")
    return response


async def _iterate_events(upstream: aiohttp.ClientResponse) -> AsyncIterator[bytes]:
    """Yield only whole events, so that an error event can follow at any time."""
    pending = bytearray()
    async for received in upstream.content.iter_chunked(POLL_INTERVAL_BYTES):
        pending += received
        if (index := pending.rfind(b"\n\n", max(0, len(pending) - len(received) - 1))) >= 0:
            events = bytes(pending[: index + 2])
            del pending[: index + 2]
            yield events
