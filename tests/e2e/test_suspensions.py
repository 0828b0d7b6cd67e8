"""A suspension on a running co-op, from its cause through restarts to an operator's decisions."""

import asyncio
import contextlib

from shardex.cluster.api_client import ApiClient
from shardex.errors import UnavailableError
from shardex.trust.identity import SHORT_ID_LENGTH, Role
from tests.support import run_shardex, wait_until


async def test_suspension_survives_restarts_until_an_operator_decides(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "collude=1"),))
    description = cluster.description

    async def run_command(*arguments, **options):
        return await asyncio.to_thread(run_shardex, *arguments, "--cluster", cluster.cluster_path, **options)

    async with ApiClient(description.api_urls, description.admin_key) as client:

        async def list_suspended_ids():
            members = (await client.get_json("/v1/members"))["data"]
            return sorted(member["id"] for member in members if member["state"] == "suspended")

        async def is_resolved():
            return not (await client.get_json("/v1/audits"))["oldest_unresolved_s"]

        async with asyncio.timeout(90):
            while not await list_suspended_ids():  # Colluders wait for their direct links.
                response = await client.post_json("/v1/completions", {"model": "standin-0", "prompt": [1, 2, 3]})
                await wait_until(is_resolved)
        suspended_ids = await list_suspended_ids()
        assert (await client.get_json(f"/v1/requests/{response['id']}"))["tainted"]
        for node in (cluster.list_nodes(Role.MEMBER)[1], *cluster.list_nodes(Role.GATEWAY)):
            await asyncio.wait_for(cluster.stop_node(node), 20)  # A drain does not wait for the suspension.
            await cluster.restart_node(node)

        async def list_ids_after_restart():
            with contextlib.suppress(UnavailableError):
                return await list_suspended_ids()

        assert await wait_until(list_ids_after_restart) == suspended_ids

        lifted_id, revoked_id, *_ = suspended_ids
        await run_command("lift-suspension", lifted_id[:SHORT_ID_LENGTH])
        assert await list_suspended_ids() == suspended_ids[1:]
        assert "not suspended" in await run_command("lift-suspension", lifted_id, expected_status=1)
        await run_command("revoke", "--member", revoked_id)

        async def is_cleared():
            return not await list_suspended_ids()

        await wait_until(is_cleared)
