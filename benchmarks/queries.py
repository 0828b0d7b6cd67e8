"""Latency of the report routes, chat and the client commands.

Usage, from the repository's root:
    python -m benchmarks.queries --cluster FILE    a running co-op
    python -m benchmarks.queries --members N       the routes of one gateway whose registry has N synthetic members
"""

import argparse
import asyncio
import functools
import statistics
import tempfile
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import uvloop

from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import read_cluster_file
from shardex.registry.records import BlockId, Capacity, MemberRecord
from tests.api.harness import API_KEYS, open_registry, pack_standin, start_gateway
from tests.support import run_shardex

RUN_COUNT = 9
PAUSE_S = 0.5  # Longer than the spacing of a shared query, which would otherwise be measured too.
REPORT_PATHS = ("/v1/models", "/v1/status", "/v1/members", "/v1/audits", "/v1/balance", "/v1/balances", "/v1/ledger")


async def print_latency(label: str, operation: Callable[[], Awaitable[object]]) -> None:
    times_ms = []
    for _ in range(RUN_COUNT):
        await asyncio.sleep(PAUSE_S)
        start_s = time.perf_counter()
        await operation()
        times_ms.append(1000 * (time.perf_counter() - start_s))
    print(f"{label:<44} median {statistics.median(times_ms):8.1f} ms, max {max(times_ms):8.1f} ms", flush=True)


async def measure_reports(client: ApiClient, paths: tuple[str, ...]) -> None:
    for path in paths:
        await print_latency(f"GET {path[:30]}", functools.partial(client.get_json, path))


async def measure_cluster(cluster_path: Path) -> None:
    description = read_cluster_file(cluster_path)
    async with ApiClient(description.api_urls, description.admin_key) as client:
        model = description.models[0].name
        for word_count in (2, 400):
            for verification in ("sampled", "full"):
                messages = [{"role": "user", "content": "hi " * word_count}]
                body = {"model": model, "messages": messages, "max_tokens": 16, "ignore_eos": True}
                post = functools.partial(
                    client.post_json, "/v1/chat/completions", body | {"verification": verification}
                )
                response = await post()
                await print_latency(f"chat, {response['usage']['prompt_tokens']} + 16 tokens, {verification}", post)
        await measure_reports(client, (*REPORT_PATHS, f"/v1/requests/{response['id']}"))
    for arguments in (["status"], ["balance"], ["chat", "hi", "--max-tokens", "16", "--model", model]):
        run_command = functools.partial(asyncio.to_thread, run_shardex, *arguments, "--cluster", cluster_path)
        await print_latency(f"shardex {arguments[0]}", run_command)


async def measure_synthetic_registry(directory: Path, member_count: int) -> None:
    model = pack_standin(directory / "model")
    blocks = [BlockId(model.manifest.manifest_id, index % 4) for index in range(member_count)]
    async with open_registry(directory, model) as registry:
        await registry.members.write(
            {
                f"{index:064x}": MemberRecord(Capacity(1, 1), "", block, (), (block,))
                for index, block in enumerate(blocks)
            }
        )
        await registry.refresh()
        async with start_gateway(registry, model) as gateway, ApiClient([gateway.url], API_KEYS["admin"]) as client:
            await measure_reports(client, REPORT_PATHS[:3])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument("--cluster", type=Path)
    source.add_argument("--members", type=int)
    arguments = parser.parse_args()
    if arguments.cluster:
        uvloop.run(measure_cluster(arguments.cluster))
    else:
        with tempfile.TemporaryDirectory() as directory:
            uvloop.run(measure_synthetic_registry(Path(directory), arguments.members))


if __name__ == "__main__":
    main()
