"""Speculative decoding on a running co-op changes neither tokens, nor prices, nor verdicts."""

import asyncio
import contextlib

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from tests.support import fetch_metric, run_shardex, wait_until

BODY = {"model": "standin-0", "prompt": [5, 6, 7] * 4, "max_tokens": 150, "ignore_eos": True, "return_token_ids": True}


async def fetch_draft_counts(cluster):
    return [await fetch_metric(cluster, f"drafts_{kind}_total") for kind in ("sent", "accepted")]


@pytest.mark.parametrize("relay_all_edges", [False, True])
async def test_drafts_change_neither_tokens_nor_prices_and_pass_their_checks(start_cluster, relay_all_edges):
    cluster = await start_cluster(member_count=4, drift=0.0, node_settings={"relay_all_edges": relay_all_edges})
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        for seed, temperature in enumerate((0, 0.1, 0.7)):
            body = {**BODY, "temperature": temperature, "seed": seed}
            response = await client.post_json("/v1/completions", body)
            # Every job of this request is judged, and its tokens are those of the replica's own plain replay.
            verified = await client.post_json("/v1/completions", {**body, "verification": "full"})
            assert response["choices"][0]["token_ids"] == verified["choices"][0]["token_ids"]
            for jobs in (response["shardex"]["jobs"], verified["shardex"]["jobs"]):
                assert [job["credit"] for job in jobs] == [12 + 150 - 1] * 4
        sent_count, accepted_count = await fetch_draft_counts(cluster)
        assert sent_count > accepted_count > 0

        async def are_checks_resolved():
            audits = await client.get_json("/v1/audits")
            return not audits["oldest_unresolved_s"]

        await wait_until(are_checks_resolved)
        assert [member["state"] for member in (await client.get_json("/v1/members"))["data"]] == ["active"] * 4


async def test_member_that_accepts_unchecked_drafts_is_convicted(start_cluster):
    cluster = await start_cluster(member_count=4, behaviors=((4, "accept-drafts=1"),))
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        response = await client.post_json("/v1/completions", {**BODY, "temperature": 1, "seed": 0})
        cheater_id = response["shardex"]["jobs"][-1]["member_id"]
        assert (await fetch_draft_counts(cluster))[1] > 0

        async def send_request_and_find_convictions():
            with contextlib.suppress(ApiError):
                await client.post_json("/v1/completions", {**BODY, "temperature": 1})
            members = (await client.get_json("/v1/members"))["data"]
            return [member["id"] for member in members if member["state"] == "convicted"]

        assert await wait_until(send_request_and_find_convictions) == [cheater_id]


async def test_published_draft_model_supplies_drafts_and_changes_no_token(start_cluster, tmp_path):
    cluster = await start_cluster(member_count=8, drift=0.0)
    directory = cluster.description.models[0].directory
    cluster_option = "--cluster", cluster.cluster_path
    await asyncio.to_thread(
        run_shardex, "publish", directory, "--name", "drafted", "--draft-model", directory, *cluster_option
    )
    await cluster.wait_until_ready()
    # At this temperature no sequence repeats, so only the draft model can be right.
    body = {**BODY, "temperature": 1, "seed": 3}
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        plain = await client.post_json("/v1/completions", body)

        async def send_request_and_count_drafts():
            _, previous_count = await fetch_draft_counts(cluster)
            response = await client.post_json("/v1/completions", {**body, "model": "drafted"})
            assert response["choices"][0]["token_ids"] == plain["choices"][0]["token_ids"]
            return (await fetch_draft_counts(cluster))[1] - previous_count > 20

        await wait_until(send_request_and_count_drafts)
    await asyncio.to_thread(run_shardex, "fetch", "drafted", "--output-dir", tmp_path / "fetched", *cluster_option)
    assert not list((tmp_path / "fetched").glob("draft*"))
