"""What a coalition gains by repeating one prompt on its own chain: python -m benchmarks.self_dealing

The coalition owns the requester, the first request's route, and further members up to a third of the co-op. It knows
every output after that request, so all of its gain is credit for uncomputed work.
"""

import argparse
import asyncio
import random
import tempfile
from pathlib import Path

from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import LocalClusterOptions, start_local_cluster

MEMBER_COUNT = 24
PROMPT_LENGTH = 513
REPLICA_BUDGETS = {"replica": 0.08, "screen": 0.005}


async def measure_gain(client: ApiClient, request_count: int) -> str:
    body = {"model": "standin-0", "prompt": random.choices(range(3, 1000), k=PROMPT_LENGTH), "max_tokens": 1}

    async def send_request() -> set[str]:
        return {job["member_id"] for job in (await client.post_json("/v1/completions", body))["shardex"]["jobs"]}

    routes = [await send_request() for _ in range(request_count)]
    while (await client.get_json("/v1/audits"))["oldest_unresolved_s"]:
        await asyncio.sleep(0.2)
    members = (await client.get_json("/v1/members"))["data"]
    members.sort(key=lambda member: (member["id"] not in routes[0], random.random()))
    credits = [member["pending_credit"] + member["settled_credit"] for member in members]
    spent_credit, scale = (await client.get_json("/v1/balance"))["spent_credit"], 1000 / request_count / PROMPT_LENGTH
    return (
        f"{routes.count(routes[0])} of {request_count} requests on one route; per 1,000 requests, in uncached jobs: "
        f"spent {scale * spent_credit:.0f}, paid by the treasury {scale * (sum(credits) - spent_credit):+.0f}, "
        f"the coalition's gain {scale * (sum(credits[: MEMBER_COUNT // 3]) - spent_credit):+.0f}"
    )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--request-count", type=int, default=1000)
    arguments = parser.parse_args()
    for mode, replica_budget in REPLICA_BUDGETS.items():
        with tempfile.TemporaryDirectory() as directory:
            settings = {"min_prefix_multiplication_count": 1}
            options = LocalClusterOptions(
                Path(directory), member_count=MEMBER_COUNT, replica_budget=replica_budget, node_settings=settings
            )
            async with (
                start_local_cluster(options) as cluster,
                ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client,
            ):
                print(f"{mode}: {await measure_gain(client, arguments.request_count)}", flush=True)


if __name__ == "__main__":
    asyncio.run(main())
