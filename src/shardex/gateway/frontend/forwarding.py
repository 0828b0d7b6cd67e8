"""Forwards a completion request to a gateway of a cell that has the model."""

import asyncio
import contextlib
import functools
import logging
import random
import ssl
from collections.abc import AsyncIterator

import aiohttp
from aiohttp import web

from shardex.clock import get_monotonic_s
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
from shardex.gateway.frontend.target_health import PROBE_INTERVAL_S, TargetHealth
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.coverage import Coverage
from shardex.registry.records import ServiceRecord
from shardex.transport.pool import MAX_REDIAL_DELAY_S, MIN_REDIAL_DELAY_S
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

MAX_ATTEMPT_COUNT = 3
CONNECT_TIMEOUT_S = 1.0
REPORT_CONNECTION_TIMEOUT_S = MAX_REDIAL_DELAY_S + CONNECT_TIMEOUT_S


class Forwarder:
    def __init__(self, node: Node, coverage: Coverage, tls_context: ssl.SSLContext) -> None:
        self.forwarded_count = 0
        self._node = node
        self._coverage = coverage
        self._healths: dict[str, TargetHealth] = {}  # By URL.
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

    def list_target_urls(self, manifest: VerifiedManifest) -> list[str]:
        """Return the gateways that would take a request for `manifest`, as far as their latest probes show."""
        healths = {gateway: self._get_health(gateway.api_url) for gateway in self._list_targets(manifest)}
        return [
            gateway.api_url
            for gateway, health in healths.items()
            if health.check_health() and health.is_listening and self._reporter.is_connected(gateway.address.node_id)
        ]

    async def forward_request(
        self, request: web.Request, body: bytes, manifest: VerifiedManifest, is_buffered: bool
    ) -> web.StreamResponse | None:
        """Return the other gateway's response, or None if none could be reached. `is_buffered` is as in OutputSink."""
        if FORWARDED_HEADER in request.headers or self._stop_error:  # A request is forwarded at most once.
            return None
        if not self._list_targets(manifest):
            self._coverage.refresh()
        targets = [each for each in self._list_targets(manifest) if self._get_health(each.api_url).check_health()]
        for _ in range(MAX_ATTEMPT_COUNT):
            if not (connected_targets := await self._select_connected_targets(targets)):
                break
            target = random.sample(connected_targets, 1)[0]
            url = target.api_url
            with self._reporter.open_delivery(target.address.node_id) as delivery:
                headers = {"Authorization": f"Bearer {get_api_key(request)}", FORWARDED_HEADER: delivery.header}
                async with self._guard_request(url):
                    try:
                        upstream = await self._session.post(url + request.path, data=body, headers=headers)
                    except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
                        logger.debug("cannot forward to %s: %s", url, error)  # Nothing was sent, or can be charged.
                        # A stall of this process also causes a timeout, so the only connected target is dialled again.
                        if len(connected_targets) > 1 or not isinstance(error, aiohttp.ConnectionTimeoutError):
                            targets.remove(target)
                        continue
                self.forwarded_count += 1
                async with upstream:
                    return await self._relay_response(request, url, upstream, delivery, manifest, is_buffered)
        return None

    def abort_requests(self, error: UnavailableError) -> None:
        self._stop_error = error
        for health in self._healths.values():
            health.abort_requests()

    async def close(self) -> None:
        for health in self._healths.values():
            health.close()
        await self._session.close()
        await self._reporter.close()

    def _list_targets(self, manifest: VerifiedManifest) -> list[ServiceRecord]:
        cells = self._coverage.find_cells(manifest) - {self._node.config.cell}
        return [gateway for gateway in self._node.registry.list_services(Role.GATEWAY) if gateway.cell in cells]

    async def _select_connected_targets(self, targets: list[ServiceRecord]) -> list[ServiceRecord]:
        """Without delivery reports, an answer would be charged before a revocation can drop it here."""
        started_at_s = get_monotonic_s()
        while not (connected := [each for each in targets if self._reporter.is_connected(each.address.node_id)]):
            delay_s = get_monotonic_s() - started_at_s
            is_listening = any(self._get_health(each.api_url).is_listening for each in targets)
            # An earlier probe may have preceded a target's restart.
            if self._stop_error or not targets or (not is_listening and delay_s > 2 * PROBE_INTERVAL_S):
                break
            if delay_s >= REPORT_CONNECTION_TIMEOUT_S:
                raise UnavailableError("cannot forward the request: no serving gateway is reachable at its listen_port")
            await asyncio.sleep(MIN_REDIAL_DELAY_S)
        return connected

    def _update_targets(self) -> None:
        gateways = self._node.registry.list_services(Role.GATEWAY)
        self._reporter.set_gateways([each.address for each in gateways if each.cell != self._node.config.cell])
        for url in self._healths.keys() - {gateway.api_url for gateway in gateways}:
            health = self._healths.pop(url)
            health.abort_requests()
            health.close()

    def _get_health(self, url: str) -> TargetHealth:
        if url not in self._healths:
            self._healths[url] = TargetHealth(self._session, url)
        return self._healths[url]

    @contextlib.asynccontextmanager
    async def _guard_request(self, url: str) -> AsyncIterator[None]:
        """Raise UnavailableError if the gateway at `url` is lost, or this one stops."""
        if self._stop_error:
            raise self._stop_error
        try:
            async with self._get_health(url).guard_request():
                yield
        except (aiohttp.ClientError, TimeoutError) as cause:
            failure = UnavailableError(f"lost the gateway that serves the model: {type(cause).__name__}")
            raise self._stop_error or failure from None

    async def _relay_response(
        self,
        request: web.Request,
        url: str,
        upstream: aiohttp.ClientResponse,
        delivery: ReportedDelivery,
        manifest: VerifiedManifest,
        is_buffered: bool,
    ) -> web.StreamResponse:
        request[REQUEST_ID_KEY] = upstream.headers.get(REQUEST_ID_HEADER, request[REQUEST_ID_KEY])
        served_manifest = self._node.registry.get_manifest(upstream.headers.get(MANIFEST_HEADER, "")) or manifest
        if upstream.content_type != STREAM_HEADERS["Content-Type"]:
            async with self._guard_request(url):
                body = await upstream.read()
            if upstream.ok:
                self._node.trust.require(served_manifest)
            delivery.add_sent_bytes(len(body) * is_connection_open(request))
            headers = {key: upstream.headers[key] for key in ("Content-Type", "Retry-After") if key in upstream.headers}
            return web.Response(status=upstream.status, body=body, headers=headers)

        def require_sendable() -> None:
            self._node.trust.require(served_manifest)
            delivery.require_lease()

        stream = EventStream(request, require_sendable, delivery.is_paused)

        async def relay_events() -> bytes:
            try:
                async with self._guard_request(url):
                    async for events in _iterate_events(upstream):
                        if is_buffered:  # As in `Delivery`, a client that does not read must not delay the report.
                            self._node.trust.require(served_manifest)
                            delivery.add_sent_bytes(len(events) * is_connection_open(request))
                            stream.send_event(events)
                        else:
                            require_sendable()
                            stream.send_event(events, functools.partial(delivery.add_sent_bytes, len(events)))
                            await stream.is_flushed.wait()
            except ShardexError as error:
                stream.abort(error)
            return b""

        return await stream.send_response(relay_events(), asyncio.get_running_loop().create_future())


async def _iterate_events(upstream: aiohttp.ClientResponse) -> AsyncIterator[bytes]:
    """Yield only whole events, so that an error event can follow at any time."""
    pending = bytearray()
    async for received in upstream.content.iter_chunked(POLL_INTERVAL_BYTES):
        pending += received
        if (index := pending.rfind(b"\n\n", max(0, len(pending) - len(received) - 1))) >= 0:
            events = bytes(pending[: index + 2])
            del pending[: index + 2]
            yield events
