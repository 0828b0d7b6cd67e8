"""Strategies against a mixture of experts, on a running co-op with drifting members."""

import asyncio
import os
import random
import signal
from pathlib import Path

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.manifest.schema import Experts
from shardex.model.job import TRACE_PART_SIZE_BYTES
from tests.e2e.upload_recorder import UploadRecorder, read_upload_sizes_bytes
from tests.model.checkpoints import VOCABULARY_SIZE, create_config, write_checkpoint
from tests.support import fetch_metric, wait_until


async def wait_for_checks(client):
    async def are_checks_resolved():
        audits = await client.get_json("/v1/audits")
        return audits["replica_check_count"] + audits["escalation_count"] and not audits["oldest_unresolved_s"]

    await wait_until(are_checks_resolved, timeout_s=120)


@pytest.mark.parametrize("behavior", ["false-routing=1", "tie-experts=1"])
async def test_only_the_cheaters_are_convicted(start_cluster, tmp_path, behavior):
    write_checkpoint(tmp_path / "model", create_config("qwen3_moe", num_hidden_layers=8))
    name, generator = str(tmp_path / "model"), random.Random(0)
    cluster = await start_cluster(models=(name,), standin_count=0, member_count=4, drift=1e-6)
    cheater_ids = {(await cluster.add_member(behavior)).id for _ in range(4)}
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def send_requests_until_convicted():
            prompts = [generator.choices(range(VOCABULARY_SIZE), k=12) for _ in range(4)]
            bodies = [{"model": name, "prompt": prompt, "max_tokens": 4, "ignore_eos": True} for prompt in prompts]
            requests = (client.post_json("/v1/completions", body) for body in bodies)
            for result in await asyncio.gather(*requests, return_exceptions=True):
                assert isinstance(result, dict | ApiError)
            await cluster.registry.refresh()
            members = (await client.get_json("/v1/members"))["data"]
            # A member of the last block has no neighbour to frame.
            idle_ids = {member["id"] for member in members if member["block_index"] == 3 and "tie" in behavior}
            return (
                cluster.registry.convictions.rows and cheater_ids - idle_ids <= cluster.registry.convictions.rows.keys()
            )

        await wait_until(send_requests_until_convicted, timeout_s=180)
        await wait_for_checks(client)
    await cluster.registry.refresh()
    assert cluster.registry.convictions.rows.keys() <= cheater_ids
    assert cluster.registry.suspensions.rows.keys() <= cheater_ids


async def test_trace_in_parts_survives_a_reused_prefix_and_a_duplicated_ticket(start_cluster, tmp_path):
    experts, layer_count, prompt_length = Experts(260, 32, True), 12, 800
    assert prompt_length * layer_count * experts.active_count * 2 > 2 * TRACE_PART_SIZE_BYTES
    sizes = {"num_experts": experts.count, "num_experts_per_tok": experts.active_count, "moe_intermediate_size": 4}
    config = create_config("qwen3_moe", num_hidden_layers=layer_count, max_position_embeddings=2048, **sizes)
    write_checkpoint(tmp_path / "model", config)
    name, settings = str(tmp_path / "model"), {"min_prefix_multiplication_count": 1}
    behaviors = ((8, "duplicate-ticket=1"),)
    cluster = await start_cluster(
        models=(name,), standin_count=0, member_count=8, behaviors=behaviors, drift=0.0, node_settings=settings
    )
    prompt = random.Random(0).choices(range(VOCABULARY_SIZE), k=prompt_length)
    body = {"model": name, "prompt": prompt, "max_tokens": 300, "ignore_eos": True, "return_token_ids": True, "seed": 1}
    pids, token_ids = {node.id: node.pid for node in cluster.description.nodes}, []
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        expected = await client.post_json("/v1/completions", body)
        assert await fetch_metric(cluster, "failovers_total") == 0
        async for event in client.stream_events("/v1/completions", body):
            if not token_ids:
                os.kill(pids[expected["shardex"]["jobs"][1]["member_id"]], signal.SIGKILL)
            token_ids += event["choices"][0]["token_ids"]
        assert token_ids == expected["choices"][0]["token_ids"]
        assert await fetch_metric(cluster, "resumptions_total") > 0
        await wait_for_checks(client)
    await cluster.registry.refresh()
    assert not (cluster.registry.convictions.rows or cluster.registry.suspensions.rows)


async def test_last_member_uploads_the_trace_of_a_prefix_once(start_cluster, tmp_path, monkeypatch):
    """A position has 772 bytes of choices, so the second part of the prefix's trace ends in generated positions."""
    monkeypatch.chdir(Path(__file__).parents[2])  # The members import UploadRecorder.
    sizes = {"num_experts": 260, "num_experts_per_tok": 32, "moe_intermediate_size": 4, "num_hidden_layers": 12}
    write_checkpoint(tmp_path / "model", create_config("qwen3_moe", max_position_embeddings=2048, **sizes))
    name, settings, log_path = str(tmp_path / "model"), {"min_prefix_multiplication_count": 1}, tmp_path / "uploads"
    behaviors = ((4, f"{UploadRecorder.__module__}:UploadRecorder={log_path}"),)
    cluster = await start_cluster(
        models=(name,), standin_count=0, member_count=4, behaviors=behaviors, drift=1e-6, node_settings=settings
    )
    prompt = random.Random(0).choices(range(VOCABULARY_SIZE), k=650)
    body = {"model": name, "max_tokens": 60, "ignore_eos": True, "return_token_ids": True, "seed": 1}
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:

        async def is_prefix_reused():  # It is not while a member's edges are relayed.
            answer = await client.post_json("/v1/completions", body | {"prompt": prompt})
            next_prompt = prompt + answer["choices"][0]["token_ids"]
            answer = await client.post_json("/v1/completions", body | {"prompt": next_prompt, "max_tokens": 2})
            return answer["usage"]["prompt_tokens_details"]["cached_tokens"] == 704

        await wait_until(is_prefix_reused, timeout_s=120)
        sizes_bytes = read_upload_sizes_bytes(log_path)
        assert sizes_bytes[-1] < TRACE_PART_SIZE_BYTES < sizes_bytes[0]
        await wait_for_checks(client)
    await cluster.registry.refresh()
    assert not (cluster.registry.convictions.rows or cluster.registry.suspensions.rows)
