"""An HTTP client that records every completion request and what came back."""

import asyncio
import contextlib
import dataclasses
import json
import random
import re
import socket
import time
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import aiohttp

from promise_check.coop import Coop, Json

REQUEST_TIMEOUT_S = 90
VOCABULARY_SIZE = 1024
MAX_UNREAD_SIZE_BYTES = 1 << 22
PROXY_INDEX = -1  # The gateway index of `shardex proxy`.


@dataclasses.dataclass(eq=False)
class Connection:
    """One that a gateway answered with 200."""

    gateway_index: int
    started_at_s: float
    ended_at_s: float = 0.0


@dataclasses.dataclass
class Exchange:
    body: Json
    gateway_index: int
    started_at_s: float
    ended_at_s: float = 0.0
    status: int = 0  # 0 if no status line arrived.
    error: str = ""
    request_id: str = ""
    token_ids: list[int] = dataclasses.field(default_factory=list)
    text: str = ""
    finish_reason: str | None = None
    usage: Json | None = None
    jobs: list[Json] | None = None
    has_error_response: bool = False  # The gateway reported `error`, so every token that it sent has arrived.
    api_key: str = ""  # Empty for the key in cluster.json.
    has_read_to_end: bool = False  # The gateway ended the stream cleanly, so every token that it sent has arrived.
    token_times_s: list[float] = dataclasses.field(default_factory=list)
    connections: list[Connection] = dataclasses.field(default_factory=list)
    is_resuming: bool = False
    client_fault: str = ""  # How the client broke its own connection, if it did.
    unread_token_count: int = 0  # Those that had arrived in the buffers of a connection that the client closed.
    may_omit_jobs: bool = False  # `jobs` may be null, because it lost both its scheduler and its connection.
    has_lost_scheduler: bool = False  # In its last attempt, so a continuation had to reserve credit again.
    context_length: int = 0  # If set, the answer must end at this total length, before `max_tokens`.
    may_exhaust_credit: bool = False  # The answer may end at the end of a reservation.
    excused_token_count: int = 0  # So many tokens may be unpaid, because their front end crashed.
    is_prompt_excused: bool = False  # They include the first one.

    @property
    def is_complete(self) -> bool:
        return self.status == 200 and not self.error

    def add_event(self, event: Json) -> None:
        if "error" in event:
            self.error, self.has_error_response = event["error"]["message"], True
            return
        self.request_id = event["id"]
        self.usage = event.get("usage") or self.usage
        if provenance := event.get("shardex"):
            self.jobs = provenance["jobs"]
        for choice in event["choices"]:
            self.token_ids += choice.get("token_ids", [])
            self.token_times_s += [time.monotonic()] * len(choice.get("token_ids", []))
            self.text += choice.get("text") or (choice.get("delta") or choice.get("message") or {}).get("content") or ""
            self.finish_reason = choice["finish_reason"] or self.finish_reason


def create_body(generator: random.Random, model: str, prompt_length: int, max_tokens: int, **overrides: Any) -> Json:
    """Return a greedy completion request with a random prompt."""
    return {
        "model": model,
        "prompt": [generator.randrange(3, VOCABULARY_SIZE) for _ in range(prompt_length)],
        "max_tokens": max_tokens,
        "temperature": 0,
        "ignore_eos": True,
        "return_token_ids": True,
        **overrides,
    }


class Client:
    def __init__(
        self,
        coop: Coop,
        http_version: aiohttp.HttpVersion = aiohttp.HttpVersion11,
        timeout_s: float = REQUEST_TIMEOUT_S,
    ) -> None:
        """With HTTP/1.0, a stream whose gateway is killed ends cleanly. Otherwise aiohttp drops its unread events."""
        self.coop = coop
        self.http_version = http_version
        self.timeout_s = timeout_s
        self.proxy_url = ""
        self.block_counts: dict[str, int] = {}  # By model name, including revoked models.
        self.exchanges: list[Exchange] = []

    async def __aenter__(self) -> "Client":
        # A fresh connection per request, so that a failure belongs to its request and not to a stale connection.
        connector = aiohttp.TCPConnector(limit=0, force_close=True)
        timeout = aiohttp.ClientTimeout(self.timeout_s)
        self.session = aiohttp.ClientSession(connector=connector, timeout=timeout, version=self.http_version)
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.session.close()

    def send_request(
        self,
        method: str,
        path: str,
        gateway_index: int = 0,
        key: str = "",
        headers: dict[str, str] | None = None,
        **options: Any,
    ) -> Any:
        headers = {"Authorization": f"Bearer {key or self.coop.description['api_key']}", **(headers or {})}
        url = [*self.coop.description["api_urls"], self.proxy_url][gateway_index] + path
        return self.session.request(method, url, headers=headers, **options)

    async def get_json(self, path: str, gateway_index: int = 0, key: str = "") -> Json:
        async with self.send_request("GET", path, gateway_index, key) as response:
            return await response.json()

    async def get_members(self, gateway_index: int = 0) -> dict[str, Json]:
        return {member["id"]: member for member in (await self.get_json("/v1/members", gateway_index))["data"]}

    async def send_completion(
        self, body: Json, gateway_index: int = 0, disconnect_after: int = 0, api_key: str = "", timeout_s: float = 0
    ) -> Exchange:
        """Record one exchange. A positive `disconnect_after` closes a stream after that many tokens."""
        exchange = Exchange(body, gateway_index, time.monotonic(), api_key=api_key)
        self.exchanges.append(exchange)
        path = "/v1/chat/completions" if "messages" in body else "/v1/completions"
        timeout = aiohttp.ClientTimeout(timeout_s or self.timeout_s)
        try:
            async with self.send_request("POST", path, gateway_index, api_key, json=body, timeout=timeout) as response:
                exchange.status, exchange.request_id = response.status, response.headers.get("X-Request-Id", "")
                exchange.connections += [Connection(gateway_index, exchange.started_at_s)] * (response.status == 200)
                if response.content_type == "text/event-stream":
                    await _read_stream(response, exchange, disconnect_after)
                else:
                    exchange.add_event(await response.json())
        except (aiohttp.ClientError, TimeoutError) as error:
            exchange.error = repr(error)
        exchange.ended_at_s = time.monotonic()
        for connection in exchange.connections:
            connection.ended_at_s = exchange.ended_at_s
        if gateway_index == PROXY_INDEX:  # Its earlier connections may have been sent tokens that it did not read.
            exchange.has_error_response = exchange.has_read_to_end = False
        return exchange

    async def send_load(
        self, create_next_body: Callable[[], Json], rate_per_s: float, is_stopped: Callable[[], bool]
    ) -> None:
        """Send requests to every gateway in turn, in open loop, and wait for the last response."""
        gateway_count = len(self.coop.description["api_urls"])
        async with asyncio.TaskGroup() as group:
            request_count = 0
            while not is_stopped():
                request_count += 1
                group.create_task(self.send_completion(create_next_body(), request_count % gateway_count))
                await asyncio.sleep(1 / rate_per_s)

    @contextlib.asynccontextmanager
    async def run_background_load(self, create_next_body: Callable[[], Json], rate_per_s: float) -> AsyncIterator[None]:
        """Run `send_load` for the duration of the context."""
        stopped = asyncio.Event()
        load = asyncio.create_task(self.send_load(create_next_body, rate_per_s, stopped.is_set))
        try:
            yield
        finally:
            stopped.set()
            await load

    def write_history(self, directory: Path) -> None:
        lines = (json.dumps(dataclasses.asdict(exchange)) + "\n" for exchange in self.exchanges)
        (directory / "history.jsonl").write_text("".join(lines))

    def list_errors(self) -> list[str]:
        return [exchange.error for exchange in self.exchanges if exchange.error]


def _count_unread_tokens(response: aiohttp.ClientResponse) -> int:
    content = response.content.read_nowait()
    if response.connection and response.connection.transport:
        with response.connection.transport.get_extra_info("socket").dup() as duplicate, contextlib.suppress(OSError):
            content += duplicate.recv(MAX_UNREAD_SIZE_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
    return sum(len(json.loads(each)) for each in re.findall(rb'"token_ids":(\[[\d,]*\])', content))


async def _read_stream(response: aiohttp.ClientResponse, exchange: Exchange, disconnect_after: int) -> None:
    async for line in response.content:
        if line.strip() == b"data: [DONE]":
            return
        if line.startswith(b"data: "):
            exchange.add_event(json.loads(line.removeprefix(b"data: ")))
        if 0 < disconnect_after <= len(exchange.token_ids):
            exchange.unread_token_count = _count_unread_tokens(response)
            response.close()
            exchange.client_fault = "DISCONNECT"
            break
    else:
        exchange.has_read_to_end = True
    exchange.error = exchange.error or "the stream ended without [DONE]"
