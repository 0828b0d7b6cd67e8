"""Grants, spending, settlement, failover and the archive on a running co-op."""

import asyncio
import json
import os
import shutil
import signal
from pathlib import Path

from shardex.accounting import layout
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.registry.access import add_api_key, generate_api_key
from shardex.store.interface import Selector
from shardex.trust.identity import Role
from tests.support import run_shardex, wait_until

BODY = {"model": "standin-0", "prompt": [1, 2], "max_tokens": 1}
REQUEST_CREDIT = 8  # Two positions on each of four blocks.


async def run_command(cluster, *arguments, **options):
    return await asyncio.to_thread(run_shardex, *arguments, "--cluster", cluster.cluster_path, **options)


async def create_api_key(cluster, account_id):
    api_key = generate_api_key()
    await add_api_key(cluster.registry, api_key, account_id)
    await asyncio.sleep(1)  # The gateways mirror the keys.
    return api_key


async def send_request(api_url, api_key):
    """Return the response, or the HTTP status of a refusal."""
    async with ApiClient([api_url], api_key) as client:
        try:
            return await client.post_json("/v1/completions", BODY)
        except ApiError as error:
            return error.status


async def test_grant_is_spent_exactly_across_gateways(start_cluster):
    cluster = await start_cluster(member_count=4, gateway_count=2)
    api_urls, api_key = cluster.description.api_urls, await create_api_key(cluster, "alice")
    assert await send_request(api_urls[0], api_key) == 402
    for _ in range(2):
        output = await run_command(cluster, "grant", "alice", 10 * REQUEST_CREDIT, "--grant-id", "first", "--json")
        assert json.loads(output)["balance"] == 10 * REQUEST_CREDIT
    error = await run_command(cluster, "grant", "alice", 1, "--grant-id", "first", expected_status=1)
    assert "grant_id=first was already used" in error
    results = await asyncio.gather(*(send_request(api_url, api_key) for api_url in 10 * api_urls))
    assert [result for result in results if isinstance(result, int)] == [402] * 10
    report = json.loads(await run_command(cluster, "check-ledger", "--json"))
    assert report["totals"]["pending"] == 10 * REQUEST_CREDIT
    member_id = cluster.list_nodes(Role.MEMBER)[0].id
    assert await run_command(cluster, "tainted", member_id) == ""


async def test_member_spends_settled_credit_after_a_settler_failover(start_cluster):
    cluster = await start_cluster(member_count=4, coordinator_count=2)
    description, member_id = cluster.description, cluster.list_nodes(Role.MEMBER)[0].id
    member_key = await create_api_key(cluster, member_id)
    async with ApiClient(description.api_urls, description.admin_key) as client:
        first_response = await client.post_json("/v1/completions", BODY)
        assert await send_request(description.api_urls[0], member_key) == 402
        snapshot = await cluster.registry.store.read(Selector(layout.SUMMARY_KEY))
        settler_id = layout.decode_entry(snapshot, layout.SUMMARY_KEY, layout.Summary).settler_id
        os.kill(next(node.pid for node in description.nodes if node.id == settler_id), signal.SIGKILL)

        async def send_requests_and_find_settlement():
            await asyncio.gather(*(send_request(description.api_urls[0], description.api_key) for _ in range(64)))
            jobs = (await client.get_json(f"/v1/requests/{first_response['id']}"))["jobs"]
            return all(job["state"] == "settled" for job in jobs)

        await wait_until(send_requests_and_find_settlement, timeout_s=280)
        assert (await client.get_json("/v1/audits"))["job_count"] > 4 * 2000
        assert "choices" in await send_request(description.api_urls[0], member_key)
        assert (await client.get_json(f"/v1/balance?account_id={member_id}"))["spent_credit"] == REQUEST_CREDIT
        assert (await client.get_json("/v1/ledger"))["is_conserved"]


async def test_archived_request_survives_its_gateway_and_one_disk(start_cluster):
    cluster = await start_cluster(member_count=4, gateway_count=2)
    description = cluster.description
    response = await send_request(description.api_urls[0], description.api_key)
    os.kill(cluster.list_nodes(Role.GATEWAY)[0].pid, signal.SIGKILL)
    async with ApiClient(description.api_urls, description.admin_key) as client:

        async def is_adopted_and_archived():
            if (await client.get_json("/v1/ledger"))["totals"]["allowances"]:
                return False  # The adoption writes the last batch, so it must precede the read below.
            return not (await cluster.registry.store.read(Selector(layout.BATCH_PREFIX, is_prefix=True))).entries

        await wait_until(is_adopted_and_archived)
        directory = Path(cluster.list_nodes(Role.REPLICA)[0].data_dir) / "archive"
        expected_paths = set(directory.iterdir())
        assert expected_paths
        shutil.rmtree(directory)
        jobs = (await client.get_json(f"/v1/requests/{response['id']}"))["jobs"]
        assert jobs == [{**job, "state": "pending"} for job in response["shardex"]["jobs"]]
        await wait_until(lambda: set(directory.glob("*")) == expected_paths)
