"""P4 for requests that reuse a prefix and speculate: python -m benchmarks.conversation_cheaters [STRATEGY]...

Each strategy has its own co-op on the `tiny` stand-in. Cheaters deviate on 5% of their jobs. The command fails if one
is not convicted within 2,000 jobs, or if another member is excluded.
"""

import argparse
import asyncio
import contextlib
import random
import sys
import tempfile
from pathlib import Path

from shardex.audit.rates import JOB_HORIZON
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalCluster, LocalClusterOptions, start_local_cluster

BLOCK_COUNT = 4
CHEATER_COUNT = 12


async def run_strategy(cluster: LocalCluster, strategy: str) -> bool:
    cheater_ids = {(await cluster.add_member(strategy)).id for _ in range(CHEATER_COUNT)}
    await cluster.wait_until_ready()
    body = {"model": "standin-0", "max_tokens": 8, "temperature": 1, "ignore_eos": True}
    if strategy == "accept-drafts":  # It deviates only in the last block, once a token has repeated.
        rows, body["max_tokens"] = cluster.registry.members.rows, 64
        cheater_ids = {member_id for member_id in cheater_ids if rows[member_id].block.block_index == BLOCK_COUNT - 1}
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        while True:
            system_prompt = random.choices(range(3, 1000), k=64)
            for _ in range(20):
                prompt = system_prompt + random.choices(range(3, 1000), k=8)
                with contextlib.suppress(ApiError):  # A conviction may take a block's last holder, until another moves.
                    await client.post_json("/v1/completions", body | {"prompt": prompt})
            members = (await client.get_json("/v1/members"))["data"]
            cheaters = [member for member in members if member["id"] in cheater_ids]
            if all(each["state"] == "convicted" or each["job_count"] > JOB_HORIZON for each in cheaters):
                break
    job_counts = sorted(each["job_count"] for each in cheaters if each["job_count"] <= JOB_HORIZON)
    other_states = {member["state"] for member in members if member not in cheaters}
    print(f"{strategy}: {len(job_counts)} of {len(cheaters)} convicted, after {job_counts} jobs; others {other_states}")
    return len(job_counts) == len(cheaters) > 0 and other_states == {"active"}


async def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("strategies", nargs="*", default=["int8", "float16", "stale-prefix", "accept-drafts"])
    results, settings = [], {"min_prefix_multiplication_count": 1}
    for strategy in parser.parse_args().strategies:
        with tempfile.TemporaryDirectory() as directory:
            options = LocalClusterOptions(Path(directory), member_count=BLOCK_COUNT, node_settings=settings)
            async with start_local_cluster(options) as cluster:
                results.append(await run_strategy(cluster, strategy))
    return all(results)


if __name__ == "__main__":
    sys.exit(not asyncio.run(main()))
