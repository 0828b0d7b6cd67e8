"""A block that loses all its holders at once."""

import asyncio

from shardex.cluster.api_client import ApiClient
from shardex.registry.records import BlockId
from shardex.trust.identity import Role
from tests.support import wait_until

BLOCK_COUNT = 4 + 5  # Of the first two stand-ins.
BODY = {"model": "standin-0", "prompt": [1, 2], "max_tokens": 4, "temperature": 0, "return_token_ids": True}


async def test_standby_serves_a_block_without_holders(start_cluster):
    cluster = await start_cluster(member_count=3 * BLOCK_COUNT, standin_count=2)
    records = dict(cluster.registry.members.rows)
    block = BlockId(cluster.registry.models.rows["standin-0"].manifest_id, 1)
    standby_ids = {member_id for member_id, record in records.items() if block in record.screen_blocks}
    holders = [node for node in cluster.list_nodes(Role.MEMBER) if records[node.id].block == block]
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        expected = await client.post_json("/v1/completions", BODY)
        await asyncio.gather(*map(cluster.stop_node, holders))

        async def is_servable():
            return (await client.get_json("/v1/models/standin-0"))["is_servable"]

        await wait_until(is_servable)  # The gateway's copy of the registry may still lack the admission.
        response = await client.post_json("/v1/completions", BODY)
    assert response["choices"] == expected["choices"]
    assert response["shardex"]["jobs"][1]["member_id"] in standby_ids
