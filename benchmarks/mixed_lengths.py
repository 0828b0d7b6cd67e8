"""Measure the token gaps of one account's short streams, alone and beside another account's long prompts.

Example: python -m benchmarks.mixed_lengths -- --model HuggingFaceTB/SmolLM2-135M-Instruct --set max_cores=1

Beside the long prompts, the first account also sends a 300-token prompt every second. Each member needs cores of its
own, or the gaps are those of the operating system's scheduler. Arguments after `--` go to `shardex up`.
"""

import argparse
import asyncio
import itertools
import secrets
import tempfile
import time
from pathlib import Path

import numpy as np

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.testing.workloads import Arrival, create_request_body
from tests.support import run_up_command

VOCABULARY_SIZE = 1000  # Every model has these token IDs.
SHORT_TOKEN_COUNTS, MEDIUM_TOKEN_COUNTS = (24, 24), (300, 1)  # Of the prompt and the output.
LONG_PROMPT_COUNT = 3


async def time_tokens(client, model, token_counts):
    """Return the time of each token after the request, or nothing if it is refused."""
    body = create_request_body(Arrival(0, 0, *token_counts, secrets.randbits(63)), model, VOCABULARY_SIZE, 0)
    started_at_s = time.monotonic()
    try:
        return [
            time.monotonic() - started_at_s
            async for event in client.stream_events("/v1/completions", body)
            if event["choices"][0].get("token_ids")
        ]
    except ApiError as error:
        if error.status != 429:
            raise
        return []


async def repeat_requests(client, model, token_counts, interval_s, completion):
    results = []
    while not completion.done():
        results.append(await time_tokens(client, model, token_counts))
        await asyncio.sleep(interval_s)
    return results


async def run_streams(client, model, stream_count, completion):
    streams = [repeat_requests(client, model, SHORT_TOKEN_COUNTS, 0.05, completion) for _ in range(stream_count)]
    return list(itertools.chain(*await asyncio.gather(*streams)))


def compute_gap_percentiles_ms(results):
    return 1000 * np.percentile(np.concatenate([np.diff(times_s) for times_s in results]), [50, 99])


def format_first_tokens(results):
    times_s = [each[0] for each in results if each]
    summary = f"p50 {np.median(times_s):.2f} max {max(times_s):.2f} s, " if times_s else ""
    return f"{summary}{len(results) - len(times_s)} of {len(results)} refused"


async def measure_gaps(description, stream_count, arguments):
    model = description.models[0].name
    async with (
        ApiClient(description.api_urls, description.api_key) as client,
        ApiClient(description.api_urls, description.admin_key) as other_client,
    ):
        await time_tokens(client, model, SHORT_TOKEN_COUNTS)
        while (await other_client.get_json("/v1/audits"))["oldest_unresolved_s"]:
            await asyncio.sleep(0.5)
        alone = await run_streams(client, model, stream_count, asyncio.create_task(asyncio.sleep(arguments.alone_s)))
        token_counts = arguments.prompt_token_count, 4
        completion = asyncio.gather(*(time_tokens(other_client, model, token_counts) for _ in range(LONG_PROMPT_COUNT)))
        beside, medium_results = await asyncio.gather(
            run_streams(client, model, stream_count, completion),
            repeat_requests(client, model, MEDIUM_TOKEN_COUNTS, 1.0, completion),
        )
    alone_ms, beside_ms = map(compute_gap_percentiles_ms, (alone, beside))
    print(
        f"{stream_count} streams: gap p50/p99 {alone_ms[0]:.1f}/{alone_ms[1]:.1f} ms alone, "
        f"{beside_ms[0]:.1f}/{beside_ms[1]:.1f} ms beside long prompts, p99 ratio {beside_ms[1] / alone_ms[1]:.2f}; "
        f"first token: alone {format_first_tokens(alone)}; short {format_first_tokens(beside)}; "
        f"medium {format_first_tokens(medium_results)}; long {format_first_tokens(completion.result())}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--stream-counts", type=int, nargs="+", default=[3])
    parser.add_argument("--prompt-token-count", type=int, default=8000)
    parser.add_argument("--alone-s", type=float, default=10)
    parser.add_argument("up_arguments", nargs="*")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_up_command(Path(directory), *arguments.up_arguments) as cluster,
    ):
        for stream_count in arguments.stream_counts:
            asyncio.run(measure_gaps(cluster.description, stream_count, arguments))


if __name__ == "__main__":
    main()
