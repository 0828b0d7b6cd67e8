"""A member's lack of KV memory is an HTTP 429, and never ends a stream that has received status 200."""

import time
from pathlib import Path

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.member.behavior import Behavior
from shardex.node.config import update_config


class SlowMember(Behavior):
    def alter_output(self, job, step_input, step_output):
        time.sleep(0.1)
        return step_output


async def test_full_last_member_refuses_a_prompt_that_has_not_reached_it(start_cluster, monkeypatch):
    monkeypatch.chdir(Path(__file__).parents[2])  # The members import this module.
    cluster = await start_cluster(member_count=4, behaviors=((4, f"{__name__}:SlowMember"),))
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        members = (await client.get_json("/v1/members"))["data"]
        (last_id,) = (member["id"] for member in members if member["block_index"] == 3)
        (node,) = (node for node in cluster.description.nodes if node.id == last_id)
        update_config(Path(node.data_dir), node.role, {"max_job_memory_bytes": 6 << 20})  # For one of the two jobs.
        await cluster.restart_node(node)
        await cluster.wait_until_ready()
        stream_body = {"model": "standin-0", "prompt": [5] * 7000, "max_tokens": 1000, "ignore_eos": True}
        stream = client.stream_events("/v1/completions", stream_body)
        await anext(stream)
        body = {"model": "standin-0", "prompt": [5] * 8000, "max_tokens": 2}
        with pytest.raises(ApiError, match="block_index=3 is full") as raised:
            await anext(client.stream_events("/v1/completions", body))
        assert raised.value.status == 429
        await stream.aclose()


@pytest.mark.parametrize("setting", ["max_job_memory_bytes", "max_spool_bytes"])
async def test_listed_context_length_is_the_longest_that_is_served(start_cluster, setting):
    cluster = await start_cluster(member_count=4, node_settings={setting: 1 << 20})
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        model = await client.get_json("/v1/models/standin-0")
        length = model["context_length"]
        assert 1000 < length < 2000 < model["model_context_length"]
        body = {"model": "standin-0", "prompt": [5], "ignore_eos": True}
        with pytest.raises(ApiError, match="context_length_exceeded"):
            await client.post_json("/v1/completions", body | {"prompt": [5] * 2000})
        verified_body = body | {"verification": "full"}  # It reserves all of `max_tokens`.
        with pytest.raises(ApiError, match="context_length_exceeded"):
            await client.post_json("/v1/completions", verified_body | {"max_tokens": length})
        response = await client.post_json("/v1/completions", body | {"max_tokens": 32_000})
        assert (response["usage"]["total_tokens"], response["choices"][0]["finish_reason"]) == (length, "length")
