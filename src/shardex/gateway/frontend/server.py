"""The HTTP server and its routing table."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable
from importlib import resources
from typing import NoReturn, cast

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.log import server_logger
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from shardex.accounting.reader import LedgerReader
from shardex.errors import NotFoundError, UnauthorizedError, UnavailableError
from shardex.gateway.frontend.access import (
    KEY_CONFIRMATION_INTERVAL_S,
    OPEN_REQUEST_KEY,
    AccountLimiter,
    KeyMirrorAge,
    authenticate_request,
)
from shardex.gateway.frontend.certificate import load_api_certificate
from shardex.gateway.frontend.completions import CompletionRoutes
from shardex.gateway.frontend.connections import ConnectionLimiter, LimitedListener
from shardex.gateway.frontend.dispatch import Dispatcher
from shardex.gateway.frontend.draining import RequestDrain
from shardex.gateway.frontend.errors import MESSAGES_PATH, RESPONSES_PATH, MisdirectedError, create_error_response
from shardex.gateway.frontend.event_ids import LAST_EVENT_ID_HEADER, REDIRECT_HEADER
from shardex.gateway.frontend.holds import HoldFinder
from shardex.gateway.frontend.lag import LagMonitor
from shardex.gateway.frontend.large_bodies import PART_SIZE_BYTES, send_large_response
from shardex.gateway.frontend.ledger_routes import LedgerRoutes
from shardex.gateway.frontend.metrics import ApiMetrics
from shardex.gateway.frontend.model_routes import ModelRoutes
from shardex.gateway.frontend.overload import FrontendLimit
from shardex.gateway.frontend.responses import REQUEST_ID_HEADER, REQUEST_ID_KEY, create_json_response
from shardex.gateway.frontend.scheduler_links import SchedulerLinks
from shardex.gateway.frontend.status_route import StatusRoute
from shardex.gateway.frontend.tokenizer_cache import TokenizerCache
from shardex.gateway.health import HealthMonitor
from shardex.gateway.streams.local import LocalScheduler
from shardex.node.config import GATEWAY_DRAIN_TIMEOUT_S
from shardex.node.runtime import Node
from shardex.registry import manifest_use
from shardex.registry.coverage import Coverage
from shardex.registry.records import ApiKeyRecord
from shardex.tasks import run_cleanup, run_periodically, run_together
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

REFRESH_INTERVAL_S = 0.5
REFRESHES_PER_HISTORY_POINT = 4
KEEPALIVE_TIMEOUT_S = 120.0
DRAIN_TIMEOUT_S = GATEWAY_DRAIN_TIMEOUT_S
_SHUTDOWN_TIMEOUT_S = 0.01  # Follows the drain. aiohttp takes 0 for no limit.
MAX_HEADER_COUNT = 64
MAX_READY_LAG_S = 0.25

_STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/status.css": ("status.css", "text/css"),
    "/status.js": ("status.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
    "/chat.js": ("chat.js", "text/javascript"),
    "/events.js": ("events.js", "text/javascript"),
    "/errors.js": ("errors.js", "text/javascript"),
    "/gateways.js": ("gateways.js", "text/javascript"),
    "/records.js": ("records.js", "text/javascript"),
    "/transcript.js": ("transcript.js", "text/javascript"),
    "/accounts.js": ("accounts.js", "text/javascript"),
    "/common.js": ("common.js", "text/javascript"),
}
_STATIC_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}
# Any origin may call the API: a key is never sent implicitly, as a cookie is.
_CORS_HEADERS = {"Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*"}
_PREFLIGHT_HEADERS = {
    "Access-Control-Allow-Methods": "GET, POST",
    "Access-Control-Allow-Headers": "Authorization, *",
    "Access-Control-Max-Age": "7200",
}

_KeyedHandler = Callable[[web.Request, ApiKeyRecord], Awaitable[web.StreamResponse]]


class Api:
    def __init__(self, node: Node, scheduler: LocalScheduler, ledger_reader: LedgerReader) -> None:
        self.certificate = load_api_certificate(node)
        self.connections = connections = ConnectionLimiter(node.config)
        self.drain = RequestDrain(lambda: scheduler.open_count)
        self.loop_meter = scheduler.loop_meter
        self._node = node
        self._scheduler = scheduler
        self._metrics = metrics = ApiMetrics()
        self._limiter = AccountLimiter(node.config.api_max_open_requests_per_account)
        self._load_limit = load_limit = FrontendLimit()
        self.key_age = KeyMirrorAge(node.registry)
        self._tokenizers = tokenizers = TokenizerCache(node)
        self._coverage = Coverage(node.registry)
        self._links = links = SchedulerLinks(node, scheduler, self._coverage)
        self._lag = lag = LagMonitor(links)
        self._models = ModelRoutes(node, scheduler, tokenizers, self._coverage, links)
        self.use_reporter = self._models.use_reporter
        dispatcher = Dispatcher(node, scheduler, self._coverage, links)
        self._holds = holds = HoldFinder(node, self._coverage, links)
        self._completions = CompletionRoutes(
            self._models, scheduler, tokenizers, dispatcher, metrics, node.trust, holds
        )
        self._ledger = LedgerRoutes(node, ledger_reader)
        self.health = HealthMonitor(node, scheduler, self._models.summarize_models)
        self._status = StatusRoute(node, self._models, self._ledger, metrics, self.health)
        self._refresh_count = 0
        node.metrics.add("api_open_requests", "Open authenticated requests.", lambda: self._limiter.open_count)
        node.metrics.add(
            "api_remote_streams_total", "Streams opened at other gateways.", lambda: links.remote_stream_count
        )
        node.metrics.add("refusals_frontend_total", "Refused for this CPU.", lambda: load_limit.refusal_count)
        node.metrics.add("moved_clients_total", "Sent away by this gateway's lag.", lambda: lag.moved_client_count)
        node.metrics.add("moved_streams_total", "Taken from a lagging scheduler.", lambda: lag.moved_stream_count)
        node.metrics.add("api_evicted_connections_total", "Closed by a limit.", lambda: connections.evicted_count)
        node.metrics.add("api_certificate_expiry_seconds", "Unix time.", lambda: self.certificate.expires_at_s)
        node.metrics.add("loop_lag_seconds", "The median lateness of a timer.", lambda: self.loop_meter.lag_s)
        metrics.registry.register(node.metrics)

    def create_application(self) -> web.Application:
        ledger = self._ledger
        keyed_routes: list[tuple[str, str, _KeyedHandler]] = [
            ("POST", "/v1/completions", self._limit_load(self._completions.create_completion)),
            ("POST", "/v1/chat/completions", self._limit_load(self._completions.create_chat_completion)),
            ("POST", RESPONSES_PATH, self._limit_load(self._completions.create_response)),
            ("POST", MESSAGES_PATH, self._limit_load(self._completions.create_message)),
            ("POST", MESSAGES_PATH + "/count_tokens", self._completions.count_message_tokens),
            ("POST", "/v1/holds/{key}/release", self._holds.release_hold),
            ("GET", "/v1/gateways", self._list_gateways),
            ("GET", "/v1/models", self._models.list_models),
            ("GET", "/v1/models/{name:.*[^/]}", self._models.get_model),
            ("GET", "/v1/requests/{id}", ledger.get_request),
            ("GET", "/v1/members", ledger.list_members),
            ("GET", "/v1/members/{id}/evidence", ledger.get_evidence),
            ("GET", "/v1/members/{id}/tainted-requests", ledger.list_tainted_requests),
            ("GET", "/v1/audits", ledger.get_audits),
            ("GET", "/v1/audits/epochs", ledger.list_epochs),
            ("GET", "/v1/balance", ledger.get_balance),
            ("GET", "/v1/balances", ledger.list_balances),
            ("POST", "/v1/grants", ledger.create_grant),
            ("POST", "/v1/transfers", ledger.create_transfer),
            ("GET", "/v1/ledger", ledger.check_ledger),
        ]
        public_routes: list[tuple[str, str, Handler]] = [
            ("GET", "/v1/status", self._status.get_status),
            ("GET", "/metrics", self._get_metrics),
            *(("GET", path, _create_static_handler(*file)) for path, file in _STATIC_FILES.items()),
            ("OPTIONS", "/{path:.*}", _answer_preflight),
            ("*", "/{path:.*}", _refuse_unknown_route),
        ]
        application = web.Application()
        routes = [
            # Never delayed: a late answer would take the gateway out of service.
            ("GET", "/healthz", self._get_health),
            ("GET", "/health", self._get_health),
            ("GET", "/readyz", self._get_readiness),
            *((method, path, self._require_key(handler)) for method, path, handler in keyed_routes),
            *((method, path, self._pace_requests(handler)) for method, path, handler in public_routes),
        ]
        routes += [
            (method, path + "/", handler)
            for method, path, handler in routes
            if path.startswith(("/v1", "/health", "/readyz"))
        ]
        application.on_response_prepare.extend([_add_headers, self.drain.close_after_response])
        application.add_routes(
            web.route(method, path, self._report_errors(handler)) for method, path, handler in routes
        )
        return application

    async def run(self) -> None:
        """The background work, which open requests also need while they are drained."""
        await run_together(
            run_periodically(self.refresh, REFRESH_INTERVAL_S),
            run_periodically(self.use_reporter.report_changes, manifest_use.POLL_INTERVAL_S),
            run_periodically(self.key_age.confirm_keys, KEY_CONFIRMATION_INTERVAL_S),
            self.health.run(),
            self.loop_meter.run(self._record_lag),
        )

    def _record_lag(self, compute_lag_s: float, elapsed_s: float) -> None:
        self._load_limit.record_lag(compute_lag_s, elapsed_s)
        self._lag.check_lags()

    async def refresh(self) -> None:
        self.connections.evict_excess()
        self.certificate.refresh()
        self._ledger.public_epochs.clock.observe_revision()
        self._tokenizers.retain_models(self._node.registry.list_current_manifests())
        self._refresh_count += 1
        if self._refresh_count % REFRESHES_PER_HISTORY_POINT == 0:
            self._metrics.append_history()

    async def close(self) -> None:
        self._tokenizers.close()
        await asyncio.gather(self._links.close(), self._scheduler.close())

    def abort_requests(self, error: UnavailableError) -> None:
        self._scheduler.abort_requests(error)
        self._links.abort_remote_streams(error)

    def _require_key(self, handler: _KeyedHandler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            try:
                caller = authenticate_request(self._node.registry, request)
            except UnauthorizedError:
                await self.connections.pace_request(request)
                caller = await self.key_age.authenticate_new_key(request)
            connection = self.connections.begin_request(request)
            try:
                # The models are also in /v1/status, which needs no key, and say why they are not servable.
                if self.key_age.is_expired and not request.path.startswith("/v1/models"):
                    await self.key_age.confirm_keys()
                    caller = authenticate_request(self._node.registry, request)
                return await self._serve_account(handler, request, caller)
            finally:
                self.connections.end_request(connection, caller.account_id)

        return handle_request

    async def _serve_account(
        self, handler: _KeyedHandler, request: web.Request, caller: ApiKeyRecord
    ) -> web.StreamResponse:
        open_request = request[OPEN_REQUEST_KEY] = self._limiter.acquire(caller.account_id)
        try:
            if request.method == "POST":
                response = await handler(request, caller)
            else:
                async with self._limiter.query_semaphores[caller.account_id]:
                    response = await handler(request, caller)
            body = response.body if isinstance(response, web.Response) else None
            if not isinstance(body, bytes) or len(body) <= PART_SIZE_BYTES:
                return response
            open_request.add_bytes(len(body))
            return await send_large_response(request, response, body)
        finally:
            self._limiter.release(open_request)

    def _limit_load(self, handler: _KeyedHandler) -> _KeyedHandler:
        async def handle_request(request: web.Request, caller: ApiKeyRecord) -> web.StreamResponse:
            """A held stream is running already, and the requests that queued during a pause are no lasting load."""
            if self._links.local_link.is_slow and REDIRECT_HEADER in request.headers:
                raise MisdirectedError("this gateway's event loop lags; use another")
            is_exempt = LAST_EVENT_ID_HEADER in request.headers or self._scheduler.get_recovery_s() > 0
            with self._load_limit.hold_request(caller.account_id, is_exempt, REDIRECT_HEADER in request.headers):
                return await handler(request, caller)

        return handle_request

    def _pace_requests(self, handler: Handler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            await self.connections.pace_request(request)
            return await handler(request)

        return handle_request

    def _report_errors(self, handler: Handler) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            request[REQUEST_ID_KEY] = self._scheduler.create_request_id()
            try:
                self.drain.add_request(request)
                return await handler(request)
            except Exception as error:
                response = create_error_response(error, request)
                self._metrics.record_error(response.status)
                return response

        return handle_request

    async def _list_gateways(self, request: web.Request, caller: ApiKeyRecord) -> web.Response:
        api_urls = {gateway.api_url for gateway in self._node.registry.list_services(Role.GATEWAY)}
        return create_json_response({"api_urls": sorted(api_urls)})

    async def _get_metrics(self, request: web.Request) -> web.Response:
        return web.Response(body=generate_latest(self._metrics.registry), headers={"Content-Type": CONTENT_TYPE_LATEST})

    async def _get_health(self, request: web.Request) -> web.Response:
        if self.drain.is_draining:
            raise UnavailableError("the gateway is stopping")
        has_lease, are_responsive = self._node.trust.has_lease, self.health.are_services_responsive
        return create_json_response({"status": "ok", "has_lease": has_lease, "are_services_responsive": are_responsive})

    async def _get_readiness(self, request: web.Request) -> web.Response:
        """Fail while a load balancer should send new requests to another gateway."""
        if self.drain.is_draining:
            raise UnavailableError("the gateway is stopping")
        if not self._node.trust.has_lease:
            raise UnavailableError("the gateway has no trust lease")
        if self._node.node_id not in self._node.registry.services.rows:
            raise UnavailableError("the gateway is not registered; if it was removed, restart it")
        if self.key_age.is_expired:
            raise UnavailableError("the store is unavailable, so the gateway cannot confirm API keys")
        if (lag_s := self.loop_meter.lag_s) > MAX_READY_LAG_S or self._links.local_link.is_slow:
            raise UnavailableError(f"the gateway is overloaded: its event loop has lag_s={lag_s:.2f}")
        return create_json_response({"status": "ok"})


async def _add_headers(request: web.Request, response: web.StreamResponse) -> None:
    if request_id := request.get(REQUEST_ID_KEY):  # aiohttp refuses an unknown `Expect` header before any handler.
        response.headers[REQUEST_ID_HEADER] = request_id
    # A page of another origin may not read the keyless reports of a gateway on a private network.
    if "Origin" in request.headers and not request.path.startswith(("/v1/status", "/metrics")):
        response.headers.update(_CORS_HEADERS)


async def _answer_preflight(request: web.Request) -> web.Response:
    return web.Response(status=204, headers=_PREFLIGHT_HEADERS)


async def _refuse_unknown_route(request: web.Request) -> NoReturn:
    raise NotFoundError(f"{request.method} {request.path[:200]} is not a route of this API")


def _create_static_handler(file_name: str, content_type: str) -> Handler:
    body = (resources.files("shardex.gateway.frontend") / "static" / file_name).read_bytes()

    async def get_file(request: web.Request) -> web.Response:
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=_STATIC_HEADERS)

    return get_file


def _is_server_fault(record: logging.LogRecord) -> bool:
    """aiohttp logs a malformed request with the offending line, which may hold an API key."""
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


@contextlib.asynccontextmanager
async def serve_api(node: Node, scheduler: LocalScheduler, ledger_reader: LedgerReader) -> AsyncIterator[Api]:
    """Listen until exit, then give open requests DRAIN_TIMEOUT_S to finish."""
    config = node.config
    api = Api(node, scheduler, ledger_reader)
    server_logger.addFilter(_is_server_fault)
    runner = web.AppRunner(
        api.create_application(),
        access_log=None,
        handler_cancellation=True,
        auto_decompress=False,
        max_headers=MAX_HEADER_COUNT,
        keepalive_timeout=KEEPALIVE_TIMEOUT_S,
        shutdown_timeout=_SHUTDOWN_TIMEOUT_S,
    )
    async with contextlib.AsyncExitStack() as resources:
        resources.push_async_callback(lambda: run_cleanup(api.close()))
        await runner.setup()
        resources.push_async_callback(_drain_requests, runner, api)
        try:
            listener = LimitedListener(config, cast(web.Server, runner.server), api.certificate, api.connections)
        except OSError as error:
            raise UnavailableError(f"cannot listen on api_port={config.api_port}: {error}") from None
        resources.callback(listener.close)
        resources.callback(scheduler.refuse_remote_streams)
        logger.info("API is serving at %s", config.get_api_url())
        yield api


async def _drain_requests(runner: web.AppRunner, api: Api) -> None:
    try:
        await api.drain.drain_requests(cast(web.Server, runner.server), DRAIN_TIMEOUT_S, api.abort_requests)
    finally:
        await run_cleanup(runner.cleanup())
