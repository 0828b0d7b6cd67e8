"""Clients that stop reading or disconnect. A requester pays only for what it was sent."""

import asyncio
import http.client
import json
import random
import socket
import time
from pathlib import Path
from urllib.parse import urlsplit

from promise_check.client import REQUEST_TIMEOUT_S, Client, Exchange, create_body
from promise_check.coop import Coop, Json, wait_until
from promise_check.history import check_history
from promise_check.report import Report

RECEIVE_BUFFER_SIZE_BYTES = 16384
LONG_OUTPUT_TOKEN_COUNT = 8000
MAX_UNREAD_TOKEN_COUNT = 2048  # From docs/api.md.


def _send_request(coop: Coop, body: Json) -> http.client.HTTPConnection:
    """Use a blocking socket, because aiohttp reads ahead."""
    url = urlsplit(coop.description["api_urls"][0])
    connection = http.client.HTTPConnection(url.netloc)
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_SIZE_BYTES)
    connection.sock.settimeout(REQUEST_TIMEOUT_S)
    connection.sock.connect((url.hostname, url.port))
    headers = {"Authorization": f"Bearer {coop.description['api_key']}", "Content-Type": "application/json"}
    connection.request("POST", "/v1/completions", json.dumps(body), headers)
    return connection


async def _read_stream_late(client: Client, body: Json) -> Exchange:
    """Read the events only once the generation has ended, and the ledger has a record of the request."""
    exchange, connection = Exchange(body, 0, time.monotonic()), _send_request(client.coop, body)
    client.exchanges.append(exchange)
    response = await asyncio.to_thread(connection.getresponse)
    exchange.status, exchange.request_id = response.status, response.headers["X-Request-Id"]

    async def has_ended() -> bool:
        async with client.send_request("GET", "/metrics") as metrics:
            is_idle = "shardex_running_requests 0.0" in await metrics.text()
        return is_idle and "jobs" in await client.get_json(f"/v1/requests/{exchange.request_id}")

    await wait_until(has_ended, REQUEST_TIMEOUT_S)
    for line in (await asyncio.to_thread(response.read)).splitlines():
        if line.startswith(b"data: {"):
            exchange.add_event(json.loads(line.removeprefix(b"data: ")))
    connection.close()
    return exchange


async def run_slow_clients(report: Report, directory: Path, seed: int) -> None:
    generator = random.Random(seed)
    async with Coop(directory / "coop") as coop, Client(coop) as client:
        for choice_count in (1, 2):  # These are not in the history, so `check_history` requires that they are free.
            body = create_body(generator, "standin-0", 8, LONG_OUTPUT_TOKEN_COUNT, n=choice_count)
            connection = _send_request(coop, body)
            await asyncio.sleep(0.3)
            connection.close()
        delayed, failed = [
            await _read_stream_late(client, create_body(generator, "standin-0", 8, max_tokens, stream=True))
            for max_tokens in (MAX_UNREAD_TOKEN_COUNT, LONG_OUTPUT_TOKEN_COUNT)
        ]
        report.check_condition(
            "a stream within the limit of unread tokens completes", delayed.is_complete, delayed.error
        )
        report.check_condition(
            f"a stream beyond it ends with an error event, after the {len(failed.token_ids)} tokens in its socket",
            failed.has_error_response and 0 < len(failed.token_ids) < MAX_UNREAD_TOKEN_COUNT,
            failed.error,
        )
        await check_history(report, client, cheater_ids=())
