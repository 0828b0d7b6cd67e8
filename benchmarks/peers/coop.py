"""A local co-op with default safety, measured through its HTTP API. Every answer is checked afterwards."""

import asyncio
import contextlib
import itertools
import os
import random
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from benchmarks.peers.workload import DECODE_TOKEN_COUNT, LOAD_DURATION_S, PROMPT_TOKEN_COUNT, STREAM_COUNT
from shardex.cluster.api_client import ApiError
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.manifest.schema import Quantization
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.testing.load_connections import ConnectionPool

LOAD_CONCURRENCIES = (48, 256)  # The better rate is reported.
RETRY_DELAY_S = 0.1
# The other systems neither draft tokens nor refuse slow requests.
NODE_SETTINGS = {"drafting": "off", "first_token_deadline_s": 60, "token_interval_s": 5}


class Completion(NamedTuple):
    prompt_ids: list[int]
    output_ids: list[int]
    sent_at_s: float
    first_token_at_s: float
    ended_at_s: float  # The receipts are durable by then.


def parse_events(parts: list[tuple[float, bytes]]) -> Iterator[tuple[float, Any]]:
    """Yield (arrival time, event), given the (arrival time, bytes) of each part of an event stream."""
    remainder = b""
    for received_at_s, part in parts:
        *lines, remainder = (remainder + part).split(b"\n")
        for line in lines:
            if line.startswith(b"data: {"):
                yield received_at_s, msgspec.json.decode(line.removeprefix(b"data: "))


class Driver:
    def __init__(self, pools: list[ConnectionPool], api_key: str, model_name: str) -> None:
        self._api_key = api_key
        self._pools = itertools.cycle(pools)
        self._body = {"model": model_name, "temperature": 0, "ignore_eos": True, "return_token_ids": True}
        self.completions: list[Completion] = []

    async def request_completion(self, token_count: int) -> Completion:
        prompt_ids = random.choices(range(1000), k=PROMPT_TOKEN_COUNT)
        body = self._body | {"prompt": prompt_ids, "max_tokens": token_count, "stream": True}
        parts: list[tuple[float, bytes]] = []
        output_ids, times_s = [], [time.perf_counter()]
        status = await next(self._pools).post_body(
            "/v1/completions",
            msgspec.json.encode(body),
            self._api_key,
            lambda _, part: parts.append((time.perf_counter(), part)),
            {},
        )
        if status != HTTPStatus.OK:
            raise ApiError(status, msgspec.json.decode(b"".join(part for _, part in parts)))
        for received_at_s, event in parse_events(parts):
            if "error" in event:
                raise ApiError(status, event)
            for choice in event["choices"]:
                output_ids += choice.get("token_ids") or []
            if output_ids:
                times_s.append(received_at_s)
        if len(output_ids) != token_count:
            raise RuntimeError(f"received {len(output_ids)} tokens; expected {token_count}")
        self.completions.append(Completion(prompt_ids, output_ids, *times_s[:2], time.perf_counter()))
        return self.completions[-1]

    async def measure_decode_rate(self, stream_count: int) -> float:
        """Return tokens/s from the first token of one stream, or the first request of several, to the last response."""
        streams = await asyncio.gather(*(self.request_completion(1 + DECODE_TOKEN_COUNT) for _ in range(stream_count)))
        started_at_s = min(stream.sent_at_s if stream_count > 1 else stream.first_token_at_s for stream in streams)
        duration_s = max(stream.ended_at_s for stream in streams) - started_at_s
        return stream_count * DECODE_TOKEN_COUNT / duration_s

    async def measure_request_rate(self, concurrency: int) -> float:
        started_at_s, initial_count = time.perf_counter(), len(self.completions)

        async def send_requests() -> None:
            while time.perf_counter() < started_at_s + LOAD_DURATION_S:
                try:
                    await self.request_completion(1)
                except ApiError as error:
                    if error.status != HTTPStatus.TOO_MANY_REQUESTS:
                        raise
                    await asyncio.sleep(RETRY_DELAY_S)

        await asyncio.gather(*(send_requests() for _ in range(concurrency)))
        return (len(self.completions) - initial_count) / (time.perf_counter() - started_at_s)

    async def measure_one_stream(self) -> dict[str, float]:
        await self.measure_decode_rate(1)  # Warm-up.
        singles = [await self.request_completion(1) for _ in range(21)]
        return {
            "latency_ms": 1000 * statistics.median(item.first_token_at_s - item.sent_at_s for item in singles),
            "response_ms": 1000 * statistics.median(item.ended_at_s - item.sent_at_s for item in singles),
            "one_stream_tokens_per_s": statistics.median([await self.measure_decode_rate(1) for _ in range(3)]),
        }


async def measure_coop(
    model_directory: Path,
    member_count: int,
    settings: dict[str, Any],
    quantization: Quantization | None,
    should_measure_requests: bool,
) -> dict[str, float]:
    with tempfile.TemporaryDirectory() as directory:
        options = LocalClusterOptions(
            Path(directory),
            (str(model_directory),),
            member_count=member_count,
            node_settings=NODE_SETTINGS | settings,
            quantization=quantization,
        )
        async with start_local_cluster(options) as cluster, contextlib.AsyncExitStack() as stack:
            description = cluster.description
            pools = [ConnectionPool(url) for url in description.api_urls]
            for pool in pools:
                stack.callback(pool.close)
            driver = Driver(pools, description.api_key, description.models[0].name)
            figures = await driver.measure_one_stream()
            rates = [await driver.measure_decode_rate(STREAM_COUNT) for _ in range(3)]
            figures["many_streams_tokens_per_s"] = statistics.median(rates)
            if should_measure_requests:
                rates = [await driver.measure_request_rate(count) for count in LOAD_CONCURRENCIES]
                figures["requests_per_s"] = max(rates)
    check_completions(ReferenceModel(model_directory, quantization), driver.completions)
    return figures


def check_completions(model: ReferenceModel, completions: list[Completion]) -> None:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = executor.map(
            lambda item: model.check_tokens(item.prompt_ids, item.output_ids, Sampling()), completions
        )
        if wrong_count := list(results).count(False):
            raise RuntimeError(f"{wrong_count} of {len(completions)} answers are wrong")
