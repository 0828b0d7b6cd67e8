"""Cheaters, tamperers, drift and revocation on a running co-op, as its clients see them."""

import asyncio
from pathlib import Path

import pytest

from shardex.cache.verification import verify_cache
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.client import open_client_node
from shardex.ledger.accounts import SETTLEMENT_JOB_COUNT
from shardex.trust.identity import Role
from tests.support import run_shardex, wait_until

BODY = {"model": "standin-0", "prompt": "a request", "max_tokens": 2}


async def fetch_members(client):
    return {member["id"]: member for member in (await client.get_json("/v1/members"))["data"]}


async def test_skipping_member_is_convicted_and_drifting_members_are_paid(start_cluster):
    cluster = await start_cluster(member_count=8, drift=1e-6, behaviors=((1, "skip=0.05"),))
    description = cluster.description
    (cheater_id,) = (node.id for node in description.nodes if node.behavior)
    responses = []
    async with ApiClient(description.api_urls, description.admin_key) as client:

        async def send_requests_and_find_conviction():
            responses.extend(await asyncio.gather(*(client.post_json("/v1/completions", BODY) for _ in range(32))))
            members = await fetch_members(client)
            # An early conviction may precede another member's first turn.
            return members[cheater_id]["state"] == "convicted" and all(each["job_count"] for each in members.values())

        async def find_voided_credit():
            members = await fetch_members(client)
            return members if members[cheater_id]["voided_credit"] else None

        await wait_until(send_requests_and_find_conviction, timeout_s=240)
        members = await wait_until(find_voided_credit)
        cheater = members.pop(cheater_id)
        jobs = [(response["id"], job) for response in responses for job in response["shardex"]["jobs"]]
        credits = [job["credit"] for _, job in jobs if job["member_id"] == cheater_id]
        # About one run in 3,000 exceeds SETTLEMENT_JOB_COUNT, and one in 10 million exceeds twice that.
        assert len(credits) <= 2 * SETTLEMENT_JOB_COUNT
        assert cheater["settled_credit"] <= sum(sorted(credits)[SETTLEMENT_JOB_COUNT:])
        assert (cheater["pending_credit"], cheater["settled_credit"] + cheater["voided_credit"]) == (0, sum(credits))
        for member_id, member in members.items():
            expected_credit = sum(job["credit"] for _, job in jobs if job["member_id"] == member_id)
            assert member["state"] == "active"
            assert member["pending_credit"] + member["settled_credit"] == expected_credit > 0

        tainted_ids = {request_id for request_id, job in jobs if job["member_id"] == cheater_id}
        listed = await client.get_json(f"/v1/members/{cheater_id}/tainted-requests")
        assert {request["request_id"] for request in listed["data"]} == tainted_ids
        recent_ids = sorted(tainted_ids)[-SETTLEMENT_JOB_COUNT // 2 :]
        request = await client.get_json(f"/v1/requests/{recent_ids[0]}")
        assert request["tainted"]
        assert [job["member_id"] for job in request["jobs"] if job["state"] == "voided"] == [cheater_id]
        assert (await client.get_json("/v1/ledger"))["is_conserved"]


async def test_tampering_member_poisons_no_cache(start_cluster):
    cluster = await start_cluster(member_count=4)
    tamperer = await cluster.add_member("tamper=1")
    await cluster.wait_until_ready()

    async def download_and_find_convictions():
        async with open_client_node(cluster.cluster_path) as node:
            manifest = await node.resolve_model("standin-0")
            await node.swarm.fetch(manifest, manifest.content.files)
            report = verify_cache(node.data_directory)
            assert report.verified_count >= len(manifest.content.blocks)
            assert not report.failures
            assert set(node.swarm.banned_ids) <= {tamperer.id}
        await cluster.registry.refresh()
        return set(cluster.registry.convictions.rows)

    for _ in range(4):
        await cluster.add_member()
    # Only a downloader's report leads to the conviction, so it proves that a tampered chunk was received.
    assert await wait_until(download_and_find_convictions) == {tamperer.id}
    await cluster.wait_until_ready()
    for member in cluster.list_nodes(Role.MEMBER):
        report = verify_cache(Path(member.data_dir))
        assert report.verified_count
        assert not report.failures


@pytest.mark.parametrize("option", ["--manifest", "--signer"])
async def test_revocation_stops_running_and_new_requests(start_cluster, option):
    cluster = await start_cluster(standin_count=2, member_count=9)
    revoked, other = cluster.description.models
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        events = client.stream_events("/v1/completions", {**BODY, "max_tokens": 8000, "ignore_eos": True})
        await anext(events)
        subject_id = revoked.manifest_id if option == "--manifest" else revoked.signer_id
        await asyncio.to_thread(run_shardex, "revoke", option, subject_id, "--cluster", cluster.cluster_path)
        with pytest.raises(ApiError, match="revoked"):
            _ = [event async for event in events]
        with pytest.raises(ApiError, match="HTTP 410"):
            await client.post_json("/v1/completions", BODY)
        model_names = [model["id"] for model in (await client.get_json("/v1/models"))["data"]]
        assert model_names == ([other.name] if option == "--manifest" else [])
        for name in model_names:
            await client.post_json("/v1/completions", {**BODY, "model": name})


def test_demo_runs_every_step():
    output = run_shardex("demo")
    for expected_text in ("verified", "Banned", "signed receipts", "Convicted", "Honest members are paid", "HTTP 410"):
        assert expected_text in output
