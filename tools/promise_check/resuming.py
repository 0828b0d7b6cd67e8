"""A client that resumes broken responses, written from docs/api.md#resuming."""

import asyncio
import dataclasses
import enum
import json
import math
import random
import time
import uuid
from typing import Any

import aiohttp

from promise_check.client import Client, Connection, Exchange
from promise_check.coop import Json

SILENCE_TIMEOUT_S = 3  # For a readiness probe; the response then moves to another gateway.
RESUME_TIMEOUT_S = 25  # From the end of the first or the last accepted connection. A hold lasts 30 s.
OUTAGE_TIMEOUT_S = 150  # Replaces it while the gateways refuse a stream, because a hold outlasts a store outage.
MAX_REFUSAL_COUNT = 4  # Of a request that has not started.
RETRIED_STATUSES = (421, 429, 503)


class ClientFault(enum.Enum):
    RECONNECT = enum.auto()  # Closes the connection, and resumes up to 4 s later.
    ABANDON = enum.auto()  # Closes the connection, and leaves the hold to expire.
    OVERLAP = enum.auto()  # Attaches at a second gateway, leaves it, and then reads the first connection to its end.


@dataclasses.dataclass
class ResumingRequest:
    client: Client
    exchange: Exchange
    generator: random.Random
    fault: ClientFault | None = None
    fault_token_count: int = 0
    _hold_key: str = dataclasses.field(default_factory=lambda: uuid.uuid4().hex)
    _event_ids: dict[str, str] = dataclasses.field(default_factory=dict)
    _may_be_held: bool = False
    _is_finished: bool = False

    async def run(self) -> None:
        exchange, refusal_count = self.exchange, 0
        exchange.is_resuming = True
        self.client.exchanges.append(exchange)
        index, lost_at_s, timeout_s = exchange.gateway_index, math.inf, RESUME_TIMEOUT_S
        while not self._is_finished and time.monotonic() < lost_at_s + timeout_s and refusal_count < MAX_REFUSAL_COUNT:
            exchange.error, exchange.has_error_response = "", False
            connection = Connection(index, time.monotonic())
            reading = asyncio.create_task(self._read_response(connection))
            probing = asyncio.create_task(self._wait_for_silence(index))
            await asyncio.wait([reading, probing], return_when=asyncio.FIRST_COMPLETED)
            probing.cancel()
            if reading.cancel():
                exchange.error, self._may_be_held = "the gateway is silent", True
            elif error := reading.exception():
                if not isinstance(error, aiohttp.ClientError | TimeoutError):
                    raise error
                exchange.error = repr(error)
                self._may_be_held |= not isinstance(error, aiohttp.ClientConnectorError)
            connection.ended_at_s = time.monotonic()
            if connection in exchange.connections or lost_at_s == math.inf:
                lost_at_s, timeout_s = time.monotonic(), RESUME_TIMEOUT_S
            elif self._event_ids and exchange.has_error_response:
                timeout_s = OUTAGE_TIMEOUT_S
            refusal_count += exchange.has_error_response and exchange.status != 421 and not self._may_be_held
            index = self._select_other_gateway(index)
            await asyncio.sleep(0 if self._is_finished else 0.2)
        exchange.ended_at_s = time.monotonic()
        # An earlier connection may have been sent tokens that the client did not read.
        exchange.has_error_response &= len(exchange.connections) <= (exchange.status == 200)

    def _select_other_gateway(self, index: int) -> int:
        gateway_count = len(self.client.coop.description["api_urls"])
        return (index + self.generator.randrange(1, gateway_count)) % gateway_count

    async def _wait_for_silence(self, index: int) -> None:
        timeout = aiohttp.ClientTimeout(SILENCE_TIMEOUT_S)
        while True:
            await asyncio.sleep(1)
            try:
                async with self.client.send_request("GET", "/readyz", index, timeout=timeout):
                    pass
            except TimeoutError:
                return
            except aiohttp.ClientError:  # A stopping gateway closes its listener, and keeps its streams.
                pass

    def _send_request(self, index: int) -> Any:
        headers = {"Shardex-Hold": self._hold_key, "Shardex-Redirect": "1"}
        if self._may_be_held:
            headers["Last-Event-ID"] = ",".join(self._event_ids.values()) or "start"
        exchange = self.exchange
        return self.client.send_request("POST", "/v1/completions", index, exchange.api_key, headers, json=exchange.body)

    async def _read_response(self, connection: Connection) -> None:
        exchange = self.exchange
        async with self._send_request(connection.gateway_index) as response:
            exchange.status = response.status
            if response.status != 200:
                exchange.add_event(await response.json())
                self._is_finished = response.status not in RETRIED_STATUSES
                return
            exchange.connections.append(connection)
            if exchange.body["stream"]:
                self._may_be_held = True
                exchange.request_id = response.headers["X-Request-Id"]
                await self._read_stream(response, connection.gateway_index)
            else:
                exchange.add_event(await response.json())
                self._is_finished = True

    async def _read_stream(self, response: aiohttp.ClientResponse, index: int) -> None:
        exchange, events = self.exchange, list[Json]()  # Those that no ID has followed yet.
        exchange.error = "the stream ended without [DONE]"
        async for line in response.content:
            name, _, value = line.decode().strip().partition(": ")
            if not line.endswith(b"\n"):
                break
            if name == "data" and value != "[DONE]":
                events.append(json.loads(value))
            is_last = value == "[DONE]" or bool(events and "error" in events[-1])
            if name == "id" or is_last:
                while events:
                    exchange.add_event(events.pop(0))
            if is_last:
                exchange.error, self._is_finished = "" if value == "[DONE]" else exchange.error, True
                return
            if name == "id":
                self._event_ids[value.partition(":")[0]] = value
                if self.fault and len(exchange.token_ids) >= self.fault_token_count:
                    fault, self.fault, exchange.client_fault = self.fault, None, self.fault.name
                    if fault is not ClientFault.OVERLAP:
                        response.close()
                        self._is_finished = fault is ClientFault.ABANDON
                        await asyncio.sleep(0 if self._is_finished else self.generator.uniform(0, 4))
                        return
                    await asyncio.sleep(2)  # Tokens queue on the first connection.
                    await self._attach_briefly(self._select_other_gateway(index))

    async def _attach_briefly(self, index: int) -> None:
        connection = Connection(index, time.monotonic())
        try:
            async with asyncio.timeout(SILENCE_TIMEOUT_S), self._send_request(index) as response:
                response.close()
        except (aiohttp.ClientError, TimeoutError):
            pass
        connection.ended_at_s = time.monotonic()
        self.exchange.connections.append(connection)
