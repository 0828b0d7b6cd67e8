"""The client: it sends requests in open loop, and records them and the ledger's account of them."""

import asyncio
import contextlib
import functools
import itertools
import random
import time
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from typing import Any, NoReturn

import aiohttp
import msgspec

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.description import ClusterDescription
from shardex.errors import NotFoundError, ShardexError, UnavailableError
from shardex.model.standin import CONTEXT_LENGTH
from shardex.tasks import run_periodically, run_together
from shardex.testing.faults import history
from shardex.testing.faults.history import Model, RecordEvent, Request
from shardex.testing.workloads import Arrival, create_request_body, generate_arrivals

REQUEST_TIMEOUT_S = 120.0
QUERY_TIMEOUT_S = 60.0
HEALTH_INTERVAL_S = 2.0
CHECK_DRAIN_TIMEOUT_S = 60.0
MAX_OPEN_REQUEST_COUNT = 4096  # Further arrivals are recorded as failed, unsent.
LOOKUP_CONCURRENCY = 16
_MIN_LOOKUPS_PER_S = 200
_ROUND_DURATION_S = 10.0
_MAX_MEDIUM_TOKEN_COUNT = 512
_REPEATED_SEED_INTERVAL = 5
_BUFFERED_INTERVAL = 7  # Coprime with the gateway count, so that each gateway gets non-streaming requests.
_MEDIUM_SHARE = 0.05  # Longer requests, so that a fault finds generations in progress.
_REVOKED_SHARE = 0.1
_LONG_STREAM_COUNT = 4
_LONG_STREAM_LEAD_S = 0.05


class Recorder:
    """Created by `open_recorder`. It must be the only client, or the ledger's totals cannot be checked."""

    def __init__(self, description: ClusterDescription, record_event: RecordEvent) -> None:
        self.models: list[Model] = []
        self.revoked_models: list[Model] = []
        self._request_indexes = itertools.count()
        self._record_event = record_event
        self._api_urls = description.api_urls
        self._user_client = ApiClient(description.api_urls, description.api_key)
        self._admin_client = ApiClient(description.api_urls, description.admin_key)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, force_close=True),  # A stale connection is not a failed request.
            headers={"Authorization": f"Bearer {description.api_key}"},
            timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S, sock_connect=2.0),
        )
        self._open_tasks: set[asyncio.Task[Request]] = set()
        self._request_ids: list[str] = []

    async def describe_models(self) -> dict[str, Any]:
        """Return the entries of /v1/models by name."""
        return {entry["id"]: entry for entry in (await self._query("/v1/models"))["data"]}

    async def add_models(self, directories: Mapping[str, Path]) -> None:
        """Send requests to these models too. `directories` holds their reference copies, by name."""
        entries = await self.describe_models()
        for name, directory in directories.items():
            if not (entry := entries.get(name)):
                raise NotFoundError(f"model={name!r} is not published, or is revoked")
            fields = entry["manifest_id"], entry["owned_by"], str(directory), entry["vocabulary_size"]
            self.models.append(Model(name, *fields, entry["credit_per_token"]))
            self._record_event(self.models[-1])

    def record_revocation(self, models: list[Model]) -> None:
        """Call this when the revocation of `models` has been acknowledged. A few requests still go to them."""
        self._record_event(history.Revoked([model.manifest_id for model in models], time.time()))
        self.models = [model for model in self.models if model not in models]
        self.revoked_models += models

    async def send_load(self, rate_per_s: float, seed: int, workload_name: str = "short") -> NoReturn:
        generator, arrival_indexes = random.Random(seed), itertools.count(1)
        while True:
            started_at_s = time.monotonic()
            for arrival in _generate_round(generator, rate_per_s, workload_name):
                await asyncio.sleep(started_at_s + arrival.arrival_s - time.monotonic())
                is_revoked = self.revoked_models and (not self.models or generator.random() < _REVOKED_SHARE)
                model = generator.choice(self.revoked_models[-2:] if is_revoked else self.models)
                self._start_request(model, arrival, generator, next(arrival_indexes) % _BUFFERED_INTERVAL > 0)

    async def record_health(self) -> None:
        """Sample every gateway's health until cancelled."""

        async def record_sample(api_url: str) -> None:
            sent_at_s = time.time()
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with asyncio.timeout(HEALTH_INTERVAL_S), self._session.get(f"{api_url}/v1/status") as response:
                    if response.status == 200:
                        state = (await response.json())["health"]["state"]
                        self._record_event(history.HealthSample(api_url, sent_at_s, state))

        samplers = (functools.partial(record_sample, api_url) for api_url in self._api_urls)
        await run_together(*(run_periodically(sampler, HEALTH_INTERVAL_S) for sampler in samplers))

    async def start_long_streams(self, generator: random.Random) -> list[str]:
        """Start streams that a fault can interrupt. Return the member IDs of their likely route, by block."""
        model = generator.choice(self.models)
        for _ in range(_LONG_STREAM_COUNT):
            self._start_request(model, Arrival(0, 0, 100, 300, generator.getrandbits(32)), generator)
        await asyncio.sleep(_LONG_STREAM_LEAD_S)
        probe = await self._start_request(model, Arrival(0, 0, 4, 1, generator.getrandbits(32)), generator)
        return list({job.block_index: job.member_id for job in probe.jobs or []}.values())

    def _start_request(
        self, model: Model, arrival: Arrival, generator: random.Random, is_streamed: bool = True
    ) -> asyncio.Task[Request]:
        request = Request(model.name, arrival, generator.choice((0.0, 1.0)), time.time(), is_streamed=is_streamed)
        task = asyncio.create_task(self._record_request(model, request, next(self._request_indexes)))
        self._open_tasks.add(task)
        task.add_done_callback(self._open_tasks.discard)
        return task

    async def record_ledger(self) -> None:
        audits, balance = await self._query("/v1/audits"), await self._query("/v1/balance", self._user_client)
        snapshot = history.LedgerSnapshot(
            time.time(),
            msgspec.convert((await self._query("/v1/members"))["data"], list[history.MemberAccount]),
            balance["spent_credit"] - balance["refunded_credit"],
            audits["screen_count"],
            audits["oldest_unresolved_s"],
            (await self._query("/v1/ledger"))["violations"],
        )
        self._record_event(snapshot)

    async def record_final_state(self) -> None:
        """Once the load has been cancelled, wait for open requests and checks; then ask the ledger about each."""
        await asyncio.gather(*self._open_tasks)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CHECK_DRAIN_TIMEOUT_S):
                while (await self._query("/v1/audits"))["oldest_unresolved_s"]:
                    await asyncio.sleep(0.5)
        retry_deadline_s = time.monotonic() + QUERY_TIMEOUT_S + len(self._request_ids) / _MIN_LOOKUPS_PER_S
        await asyncio.gather(*(self._record_lookups(retry_deadline_s) for _ in range(LOOKUP_CONCURRENCY)))
        await self._record_epochs()
        await self.record_ledger()

    async def _record_epochs(self) -> None:
        for gateway_id in (await self._query("/v1/audits/epochs"))["gateway_ids"]:
            for epoch in (await self._query(f"/v1/audits/epochs?gateway_id={gateway_id}"))["data"]:
                self._record_event(msgspec.convert(epoch | {"gateway_id": gateway_id}, history.Epoch))

    async def _record_lookups(self, retry_deadline_s: float) -> None:
        """The deadline is shared, so that many lost requests do not each take a timeout."""
        while self._request_ids:
            request_id = self._request_ids.pop()
            try:
                body = await self._query(f"/v1/requests/{request_id}", deadline_s=retry_deadline_s)
                lookup = history.RequestLookup.from_response(body)
            except ShardexError as error:
                lookup = history.RequestLookup(request_id, None, error=str(error))
            self._record_event(lookup)

    async def _query(self, path: str, client: ApiClient | None = None, deadline_s: float | None = None) -> Any:
        """Get `path`, retrying temporary failures until `deadline_s`; by default for QUERY_TIMEOUT_S."""
        deadline_s = deadline_s or time.monotonic() + QUERY_TIMEOUT_S
        while True:
            try:
                return await (client or self._admin_client).get_json(path)
            except (ApiError, UnavailableError) as error:
                if time.monotonic() > deadline_s or (isinstance(error, ApiError) and error.status not in (429, 503)):
                    raise
            await asyncio.sleep(0.5)

    async def _record_request(self, model: Model, request: Request, request_index: int) -> Request:
        try:
            if len(self._open_tasks) > MAX_OPEN_REQUEST_COUNT:
                raise UnavailableError("too many open requests in the client")
            async with await self._post_request(model, request, request_index) as response:
                request.status = response.status
                await _read_response(request, response)
        except (aiohttp.ClientError, TimeoutError, UnavailableError) as error:
            request.error = repr(error)
        request.ended_at_s = time.time()
        if request.request_id:
            self._request_ids.append(request.request_id)
        self._record_event(request)
        return request

    async def _post_request(self, model: Model, request: Request, request_index: int) -> aiohttp.ClientResponse:
        """Like a load balancer, skip a gateway that accepts no connection. Never send a request twice."""
        body = create_request_body(request.arrival, model.name, model.vocabulary_size, request.temperature)
        body |= {"stream_options": {"include_usage": True}} if request.is_streamed else {"stream": False}
        for offset in range(len(self._api_urls)):
            request.api_url = self._api_urls[(request_index + offset) % len(self._api_urls)]
            with contextlib.suppress(aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError):
                return await self._session.post(f"{request.api_url}/v1/completions", json=body)
        request.api_url = ""
        raise UnavailableError("no gateway accepts a connection")


@contextlib.asynccontextmanager
async def open_recorder(description: ClusterDescription, record_event: RecordEvent) -> AsyncIterator[Recorder]:
    recorder = Recorder(description, record_event)
    async with recorder._session, recorder._user_client, recorder._admin_client:
        yield recorder


def _generate_round(generator: random.Random, rate_per_s: float, workload_name: str) -> list[Arrival]:
    """Some arrivals repeat an earlier prompt and seed, so that they must get equal tokens and may reuse a prefix."""
    arrivals = []
    context_length = CONTEXT_LENGTH if workload_name == "full" else _MAX_MEDIUM_TOKEN_COUNT
    for workload, share in ((workload_name, 1 - _MEDIUM_SHARE), ("medium", _MEDIUM_SHARE)):
        workload_rate_per_s = max(rate_per_s * share, 1 / _ROUND_DURATION_S)
        seed = generator.getrandbits(32)
        arrivals += generate_arrivals(workload, workload_rate_per_s, _ROUND_DURATION_S, 1, context_length, seed)
    arrivals.sort(key=lambda arrival: arrival.arrival_s)
    for index in range(_REPEATED_SEED_INTERVAL, len(arrivals), _REPEATED_SEED_INTERVAL):
        arrivals[index] = msgspec.structs.replace(arrivals[index // 2], arrival_s=arrivals[index].arrival_s)
    return arrivals


async def _read_response(request: Request, response: aiohttp.ClientResponse) -> None:
    request.request_id = response.headers.get("X-Request-Id", "")
    if response.status != 200:
        request.has_error_response = True
        request.error = (await response.json())["error"]["message"]
        return
    if not request.is_streamed:
        _add_response_event(request, await response.json())
        return
    async for line in response.content:
        if line.startswith(b"data: {") and line.endswith(b"\n"):
            _add_response_event(request, msgspec.json.decode(line.removeprefix(b"data: ")))


def _add_response_event(request: Request, event: dict[str, Any]) -> None:
    request.request_id = event.get("id", request.request_id)
    choices = event.get("choices", [])
    if token_ids := [token_id for choice in choices for token_id in choice.get("token_ids") or []]:
        request.token_ids += token_ids
        request.last_token_at_s = time.time()
    if usage := event.get("usage"):
        request.cached_token_count = usage["prompt_tokens_details"]["cached_tokens"]
    if "shardex" in event:
        request.jobs = msgspec.convert(event["shardex"]["jobs"], list[history.PaidJob])
    if "error" in event:
        request.has_error_response = True
        request.error = event["error"]["message"]
