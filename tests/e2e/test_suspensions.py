"""A suspension on a running co-op, from its cause through restarts to an operator's decisions."""

import asyncio
import contextlib
import os
import signal

from shardex.cluster.api_client import ApiClient
from shardex.errors import ShardexError, UnavailableError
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
            return sorted(member["id"] for member in members if member["state"] == "suspended" or member["is_disputed"])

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


PLUGIN_SOURCE = '''
import os

from shardex.testing.behaviors.concealment import EvidenceWithholder


class Neighbours(EvidenceWithholder):
    """Block 1 skips and withholds. Block 2 is honest, and crashes at the first fetch of its input."""

    block_index = None

    def should_skip(self, job):
        self.block_index = job.loaded.block_index
        return self.block_index == 1

    def alter_evidence(self, request, tensor):
        if self.block_index == request.edge_index == 2:
            os._exit(1)
        return super().alter_evidence(request, tensor)
'''


async def test_suspension_survives_a_gateway_crash_and_ends_when_the_edge_arrives(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "neighbours.py").write_text(PLUGIN_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = await start_cluster(member_count=4, behaviors=((4, "neighbours:Neighbours"),))
    (gateway,), nodes = cluster.list_nodes(Role.GATEWAY), {node.id: node for node in cluster.description.nodes}
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        # A member's first job is always drawn.
        response = await client.post_json("/v1/completions", {"model": "standin-0", "prompt": [5, 6], "max_tokens": 1})
        member_ids = [job["member_id"] for job in response["shardex"]["jobs"]]

        async def wait_for_states(*expected_states):
            """Return the members, by block."""

            async def find_members():
                with contextlib.suppress(ShardexError):
                    rows = {row["id"]: row for row in (await client.get_json("/v1/members"))["data"]}
                    members = [rows[member_id] for member_id in member_ids]
                    return tuple(member["state"] for member in members) == expected_states and members

            return await wait_until(find_members)

        await wait_for_states("active", "suspended", "suspended", "active")
        os.kill(gateway.pid, signal.SIGKILL)
        await cluster.restart_node(gateway)
        await wait_for_states("active", "suspended", "suspended", "active")
        assert (await client.get_json(f"/v1/requests/{response['id']}"))["tainted"]
        await cluster.restart_node(nodes[member_ids[2]])
        members = await wait_for_states("active", "convicted", "active", "active")
        assert (members[2]["pending_credit"], members[2]["voided_credit"]) == (2, 0)
        assert (await client.get_json(f"/v1/requests/{response['id']}"))["tainted"]
