"""Placement on a running co-op."""

import asyncio
import os
import signal
from pathlib import Path

from shardex.cluster.api_client import ApiClient
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
from tests.support import wait_until

BODY = {"model": "standin-0", "prompt": "a b c", "max_tokens": 4}


async def test_second_coordinator_replaces_a_convicted_sole_holder_and_moves_nobody_else(start_cluster):
    cluster = await start_cluster(member_count=5, coordinator_count=2)
    members = cluster.registry.members
    blocks = {member_id: record.block for member_id, record in members.rows.items()}
    convicted_id = next(member_id for member_id, block in blocks.items() if block.block_index == 3)
    (leader,) = [
        node
        for node in cluster.list_nodes(Role.COORDINATOR)
        if "now runs placement" in await asyncio.to_thread(Path(node.data_dir, "node.log").read_text)
    ]
    os.kill(leader.pid, signal.SIGKILL)
    await cluster.registry.revoke(Revocation(RevocationKind.MEMBER, convicted_id), "test")

    async def find_replacement():
        await members.refresh()
        holder_ids = {
            member_id for member_id, row in members.rows.items() if blocks[convicted_id] in row.admitted_blocks
        }
        return holder_ids - {convicted_id}

    (replacement_id,) = await wait_until(find_replacement)
    await cluster.wait_until_ready()
    moved_ids = {member_id for member_id, record in members.rows.items() if record.block != blocks[member_id]}
    assert moved_ids == {convicted_id, replacement_id}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        jobs = (await client.post_json("/v1/completions", BODY))["shardex"]["jobs"]
    assert jobs[-1]["member_id"] == replacement_id
