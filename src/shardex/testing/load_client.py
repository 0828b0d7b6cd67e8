"""The open-loop HTTP client: it sends each request at its scheduled time, whatever earlier requests do."""

import asyncio
import bisect
import contextlib
import itertools
import math
import sys
import time
from collections import Counter
from collections.abc import Sequence
from typing import Literal

import httptools
import msgspec
from blake3 import blake3
from msgspec import Struct

from shardex.model.job import Sampling
from shardex.proxy.events import EventJoiner
from shardex.proxy.gateways import PROBE_PATH, ConnectError, DisconnectedError, Gateway, GatewayPool
from shardex.testing.load_connections import ConnectionPool
from shardex.testing.workloads import Arrival, create_request_body

FIRST_TOKEN_DEADLINE_S = 2.0
TOKEN_DEADLINE_S = 0.2
LATE_RESPONSE_TIMEOUT_S = 30.0  # How long after its last deadline a response is abandoned.
MIN_PAUSE_S = 1.5  # Between two tokens.
MAX_SILENCE_S = 12.0  # A gateway sends a comment every 10 s, so a stream that is silent for longer has hung.
MAX_OPEN_REQUEST_COUNT = 8192  # Per client process; further arrivals fail unsent.

Outcome = Literal["completed", "open", "refused", "failed"]  # The client closes an open stream when a steady run ends.
# A later token is late by a pause if the stream has had one, and otherwise by its pace.
LateCause = Literal["first_token", "pause", "pace", "end"]


class TargetModel(Struct, frozen=True):
    name: str
    vocabulary_size: int
    context_length: int
    network_s_per_token: float = 0.0  # Injected time along its chain, added to the deadline of every token.

    def get_deadline_s(self, token_index: int) -> float:
        """Return the time allowed after the scheduled arrival. The stream's end counts as one more token."""
        return FIRST_TOKEN_DEADLINE_S + token_index * TOKEN_DEADLINE_S + (token_index + 1) * self.network_s_per_token


class LoadTarget(Struct, frozen=True):
    """Where requests go, and what they all have in common."""

    api_urls: list[str]
    api_key: str
    models: list[TargetModel]
    temperature: float = 0.0
    verification: str = "sampled"
    account_keys: Sequence[str] = ()  # If not empty, requests use these instead of `api_key`, by Zipf's law.
    is_resuming: bool = False  # Requests ask for holds, and attach again after a lost connection.

    def get_sampling(self, arrival: Arrival) -> Sampling:
        return Sampling(temperature=self.temperature, seed=arrival.seed)


class RequestResult(Struct, gc=False):
    """What the client saw. Times are seconds after the scheduled arrival."""

    arrival: Arrival
    outcome: Outcome = "failed"
    error: str = ""
    late_cause: LateCause | None = None  # Of the first missed deadline, as is the next.
    missed_deadline_s: float = 0.0
    is_slow: bool = False  # A token was late if the allowance per token starts at the actual first token.
    sent_s: float = 0.0
    first_token_s: float | None = None
    ended_s: float = 0.0
    request_id: str = ""
    token_ids: tuple[int, ...] = ()
    member_ids: tuple[str, ...] = ()  # One per job.
    block_indexes: tuple[int, ...] = ()
    job_credits: tuple[int, ...] = ()
    credit: int = 0
    account_index: int = 0
    api_url: str = ""  # The gateway that was tried last.
    try_count: int = 0  # HTTP requests other than redirected ones, and connections that failed.
    interruption_count: int = 0  # Lost connections after which it tried to resume.
    measured_token_count: int = 0  # The tokens that arrived from time 0 until the end of a steady run.

    @property
    def is_late(self) -> bool:
        return self.late_cause is not None


class _Choice(Struct, gc=False):
    token_ids: list[int] = []


class _Job(Struct, gc=False):
    member_id: str
    block_index: int
    credit: int


class _Provenance(Struct, gc=False):
    jobs: list[_Job] | None  # None if the record of a part is not durable.


class _Error(Struct, gc=False):
    code: str


class _Event(Struct, gc=False):
    id: str = ""
    choices: list[_Choice] = []
    shardex: _Provenance | None = None
    error: _Error | None = None


_event_decoder = msgspec.json.Decoder(_Event)


async def send_arrivals(
    target: LoadTarget, arrivals: Sequence[Arrival], start_delay_s: float = 0.0, end_s: float = math.inf
) -> list[RequestResult]:
    """Send `arrivals`, which are in time order, with time 0 after `start_delay_s`. Return a result for each, in order.

    Streams are closed once every request that was scheduled before `end_s` has passed its first deadline.
    """
    results = [RequestResult(arrival) for arrival in arrivals]
    open_tasks: set[asyncio.Task[None]] = set()
    pools = {url: ConnectionPool(url) for url in target.api_urls}
    api_keys = target.account_keys or [target.api_key]
    key_weights = list(itertools.accumulate(1 / rank for rank in range(1, len(api_keys) + 1)))
    seed_counts = Counter[int]()
    gateways = GatewayPool(pools, lambda url: pools[url].get_status(PROBE_PATH))
    async with contextlib.AsyncExitStack() as resources, gateways, asyncio.TaskGroup() as task_group:
        for pool in pools.values():
            resources.callback(pool.close)
        start_s = time.monotonic() + start_delay_s
        for result in results:
            scheduled_s = start_s + result.arrival.arrival_s
            while (delay_s := scheduled_s - time.monotonic()) > 0:
                await asyncio.sleep(max(delay_s, 0.001))  # uvloop rounds shorter delays to zero.
            if len(open_tasks) >= MAX_OPEN_REQUEST_COUNT:
                result.error = "too many open requests in the client"
                continue
            seed_counts[seed := result.arrival.seed] += 1  # A trace may repeat a seed.
            digest = blake3(b"%d %d" % (seed, seed_counts[seed])).digest()  # It selects the account and the gateway.
            result.account_index = bisect.bisect(key_weights, int.from_bytes(digest[:6]) / 2**48 * key_weights[-1])
            exchange = _Exchange(target, pools, api_keys[result.account_index], result, scheduled_s, end_s)
            task = task_group.create_task(exchange.run(gateways, int.from_bytes(digest[6:12])))
            open_tasks.add(task)
            task.add_done_callback(open_tasks.discard)
    return results


class _Exchange:
    """One streamed request, which fills in its result."""

    def __init__(
        self,
        target: LoadTarget,
        pools: dict[str, ConnectionPool],
        api_key: str,
        result: RequestResult,
        scheduled_s: float,
        end_s: float,
    ) -> None:
        self._target = target
        self._pools = pools
        self._api_key = api_key
        self._end_s = end_s
        self._model = target.models[result.arrival.model_index]
        self._result = result
        self._scheduled_s = scheduled_s
        self._token_ids: list[int] = []
        self._token_received_s = 0.0  # Of the latest one.
        self._bytes_received_s = 0.0  # Of the latest ones.
        self._has_paused = False
        self._joiner = EventJoiner(target.is_resuming)
        self._error_body = b""

    async def run(self, gateways: GatewayPool, gateway_seed: int) -> None:
        result = self._result
        result.sent_s = self._get_elapsed_s()
        result.error = "truncated stream"
        deadline_s = self._model.get_deadline_s(result.arrival.output_tokens)
        close_s = self._end_s - result.arrival.arrival_s + self._model.get_deadline_s(0)
        try:
            async with asyncio.timeout(min(deadline_s + LATE_RESPONSE_TIMEOUT_S, close_s - result.sent_s)):
                status = await gateways.send_request(self._post_request, self._joiner, gateway_seed)
            if status != 200:
                self._record_error_response(status)
        except (ConnectError, DisconnectedError, httptools.HttpParserError, TimeoutError, msgspec.DecodeError) as error:
            result.outcome, result.error = "failed", type(error).__name__
            is_closed = isinstance(error, TimeoutError) and close_s < deadline_s + LATE_RESPONSE_TIMEOUT_S
            if is_closed and self._token_ids and self._get_elapsed_s() < self._bytes_received_s + MAX_SILENCE_S:
                result.outcome, result.error = "open", ""
                deadline_s = self._model.get_deadline_s(len(self._token_ids))
        result.token_ids, result.interruption_count = tuple(self._token_ids), self._joiner.interruption_count
        result.ended_s = self._get_elapsed_s()
        self._check_deadline(result.ended_s, deadline_s)

    def _check_deadline(self, elapsed_s: float, deadline_s: float) -> None:
        """Call this for each event with tokens before adding them, and for the stream's end."""
        result, token_count = self._result, len(self._token_ids)
        self._has_paused |= token_count > 0 and elapsed_s > self._token_received_s + MIN_PAUSE_S
        self._token_received_s = elapsed_s
        if elapsed_s <= deadline_s or result.is_late:
            return
        result.missed_deadline_s = deadline_s
        if 0 < token_count < result.arrival.output_tokens:
            result.late_cause = "pause" if self._has_paused else "pace"
        else:
            result.late_cause = "end" if token_count else "first_token"

    def _get_elapsed_s(self) -> float:
        return time.monotonic() - self._scheduled_s

    async def _post_request(self, gateway: Gateway, headers: dict[str, str]) -> int:
        result, joiner, error_parts = self._result, self._joiner, []

        def handle_body(status: int, received: bytes) -> None:
            gateway.silent_tick_count, self._bytes_received_s = 0, self._get_elapsed_s()
            if status == 200:
                self._handle_events(joiner.add_bytes(received))
            else:
                error_parts.append(received)

        result.api_url, result.try_count = gateway.url, result.try_count + 1
        status = await self._pools[gateway.url].post_body(
            "/v1/completions", self._encode_body(), self._api_key, handle_body, headers
        )
        self._error_body = b"".join(error_parts) if status != 421 else self._error_body
        result.try_count -= status == 421
        self._handle_events(joiner.end_response())
        return status

    def _encode_body(self) -> bytes:
        arrival, target, model = self._result.arrival, self._target, self._model
        body = create_request_body(arrival, model.name, model.vocabulary_size, target.temperature)
        return msgspec.json.encode(body | {"verification": target.verification})

    def _record_error_response(self, status: int) -> None:
        error = _event_decoder.decode(self._error_body).error
        self._result.outcome = "refused" if status in (429, 503) and not self._token_ids else "failed"
        self._result.error = sys.intern(f"HTTP {status} {error.code if error else ''}")

    def _handle_events(self, events: list[bytes]) -> None:
        for event in events:
            if event.startswith(b"data: {"):
                self._handle_event(_event_decoder.decode(event[len(b"data: ") :]))

    def _handle_event(self, event: _Event) -> None:
        result = self._result
        result.request_id = event.id or result.request_id
        if event.choices and event.choices[0].token_ids:
            elapsed_s = self._get_elapsed_s()
            if result.first_token_s is None:
                result.first_token_s = elapsed_s
            deadline_s = self._model.get_deadline_s(len(self._token_ids))
            self._check_deadline(elapsed_s, deadline_s)
            result.is_slow |= elapsed_s - result.first_token_s > deadline_s - self._model.get_deadline_s(0)
            self._token_ids += event.choices[0].token_ids
            if 0 <= result.arrival.arrival_s + elapsed_s < self._end_s:
                result.measured_token_count += len(event.choices[0].token_ids)
        if event.error:
            result.error = f"stream error {event.error.code}"
        elif event.shardex:
            result.outcome, result.error = "completed", ""
            jobs = event.shardex.jobs or []
            result.member_ids = tuple(sys.intern(job.member_id) for job in jobs)
            result.block_indexes = tuple(job.block_index for job in jobs)
            result.job_credits = tuple(job.credit for job in jobs)
            result.credit = sum(result.job_credits)
