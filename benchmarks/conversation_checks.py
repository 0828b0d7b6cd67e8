"""Positions that checks replay, per distinct position of a conversation: python -m benchmarks.conversation_checks

Each conversation has its own 1,500 random tokens, then 30 turns of 100, on the `tiny` stand-in. "Judged" positions are
those that the checks cover, and that a replica without a prefix cache would replay.
"""

import argparse
import asyncio
import random
import tempfile
from pathlib import Path

import aiohttp

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster
from shardex.cluster.processes import PortAllocator
from shardex.node.config import RUNTIME_MEMORY_BYTES, update_config
from shardex.trust.identity import Role

SYSTEM_TOKEN_COUNT, QUESTION_TOKEN_COUNT, ANSWER_TOKEN_COUNT = 1500, 80, 20
TURN_COUNT = 30
BLOCK_COUNT = 4


async def generate_tokens(client: ApiClient, body: dict[str, object]) -> list[int]:
    """Retry while the members' windows are full, because a closed loop can outrun the replica."""
    while True:
        try:
            return (await client.post_json("/v1/completions", body))["choices"][0]["token_ids"]
        except ApiError as error:
            if error.status != 429:
                raise
            await asyncio.sleep(0.5)


async def run_conversations(client: ApiClient, conversation_count: int) -> int:
    """Return the number of distinct positions of all blocks."""
    body = {"model": "standin-0", "max_tokens": ANSWER_TOKEN_COUNT, "ignore_eos": True, "return_token_ids": True}
    position_count = 0
    for _ in range(conversation_count):
        token_ids = random.choices(range(3, 1000), k=SYSTEM_TOKEN_COUNT)
        for _ in range(TURN_COUNT):
            token_ids += random.choices(range(3, 1000), k=QUESTION_TOKEN_COUNT)
            token_ids += await generate_tokens(client, body | {"prompt": token_ids})
        position_count += BLOCK_COUNT * (len(token_ids) - 1)
    return position_count


async def measure_replays(cluster: LocalCluster, arguments: argparse.Namespace) -> None:
    (replica,), port = cluster.list_nodes(Role.REPLICA), PortAllocator().allocate_port()
    settings = {"metrics_port": port, "max_memory_bytes": RUNTIME_MEMORY_BYTES + (arguments.replica_mib << 20)}
    update_config(Path(replica.data_dir), Role.REPLICA, settings)
    await cluster.restart_node(replica)
    await cluster.wait_until_ready()
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        counts = [arguments.conversation_count // arguments.concurrency] * arguments.concurrency
        distinct_count = sum(await asyncio.gather(*(run_conversations(client, count) for count in counts)))
        while (audits := await client.get_json("/v1/audits"))["oldest_unresolved_s"]:
            await asyncio.sleep(0.2)
        states = {member["state"] for member in (await client.get_json("/v1/members"))["data"]}
    async with aiohttp.request("GET", f"http://127.0.0.1:{port}/metrics") as response:
        metrics = dict(line.split() for line in (await response.text()).splitlines() if line.startswith("shardex_"))
    judged_count, reused_count = (float(metrics[f"shardex_{name}_positions_total"]) for name in ("judged", "reused"))
    print(
        f"judged {judged_count / distinct_count:.2f}, replayed {(judged_count - reused_count) / distinct_count:.2f}, "
        f"cache {float(metrics['shardex_prefix_cache_bytes']) / 2**20:.0f} MiB, members {states}, {audits}"
    )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--conversation-count", type=int, default=48)
    parser.add_argument("--concurrency", type=int, default=8)
    parser.add_argument("--replica-mib", type=int, default=1024, help="Beside the runtime; a quarter is the cache's.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        settings = {"min_prefix_multiplication_count": 1, "first_token_deadline_s": 60}
        options = LocalClusterOptions(Path(directory), gateway_count=2, node_settings=settings)
        async with start_local_cluster(options) as cluster:
            await measure_replays(cluster, arguments)


if __name__ == "__main__":
    asyncio.run(main())
