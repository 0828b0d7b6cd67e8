"""A gateway exports the sums of its members' hop times."""

from shardex.cluster.api_client import ApiClient
from tests.support import fetch_metric, wait_until

BLOCK_COUNT = 4
PROMPT_TOKEN_COUNT = 300
BODY = {"model": "standin-0", "max_tokens": 3, "ignore_eos": True}


async def test_gateway_counts_each_reported_row_once(start_cluster):
    cluster = await start_cluster(member_count=BLOCK_COUNT, node_settings={"drafting": "off"})
    request_count = 0
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def is_first_request_reported():
            """A member reports only when it has work."""
            nonlocal request_count
            await client.post_json("/v1/completions", {**BODY, "prompt": [request_count] * PROMPT_TOKEN_COUNT})
            request_count += 1
            return await fetch_metric(cluster, "hop_decode_rows_total") >= 2 * BLOCK_COUNT

        await wait_until(is_first_request_reported)
    assert await fetch_metric(cluster, "hop_decode_rows_total") <= 2 * BLOCK_COUNT * request_count
    assert 0 < await fetch_metric(cluster, "hop_prompt_rows_total") <= PROMPT_TOKEN_COUNT * BLOCK_COUNT * request_count
    for name in ("frames", "passes", "queued_seconds", "compute_seconds", "spool_seconds"):
        assert await fetch_metric(cluster, f"hop_{name}_total") > 0
