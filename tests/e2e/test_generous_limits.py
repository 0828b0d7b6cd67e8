"""A request reserves memory and credit as its answer grows, so `max_tokens` is only an upper limit."""

import asyncio
import json
from pathlib import Path
from unittest import mock

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.gateway.scheduler.running.growth import STEP_TOKEN_COUNT
from shardex.model import standin
from shardex.node.config import update_config
from tests.e2e.test_credit import create_api_key, run_command
from tests.support import fetch_metric, wait_until

PATH = "/v1/completions"
BODY = {"model": "standin-0", "prompt": [5], "ignore_eos": True, "return_token_ids": True, "temperature": 0}


def write_model_with_70b_cache(directory):
    """Llama 3.3 70B has 80 layers of 8 KV heads of size 128. The hidden size stays that of a stand-in."""
    write_config = standin._write_config

    def write_large_config(*arguments, **options):
        write_config(*arguments, **options)
        config = json.loads((directory / "config.json").read_text())
        config |= {"num_hidden_layers": 80, "num_attention_heads": 8, "num_key_value_heads": 8, "head_dim": 128}
        (directory / "config.json").write_text(json.dumps(config | {"max_position_embeddings": 131_072}))

    with mock.patch.object(standin, "_write_config", write_large_config):
        standin.write_standin(directory, "tiny", 0)


async def collect_stream(client, body):
    choices = [event["choices"][0] async for event in client.stream_events(PATH, body) if event["choices"]]
    return [token_id for choice in choices for token_id in choice["token_ids"]], choices[-1]["finish_reason"]


async def test_sixteen_chats_with_generous_limits_run_at_once(start_cluster, tmp_path):
    """Each member has 20 layers, so its 16 GiB hold the whole `max_tokens` of only six."""
    write_model_with_70b_cache(model := tmp_path / "model")
    settings = {"max_memory_bytes": 17 << 30, "max_job_memory_bytes": 16 << 30, "token_interval_s": 5}
    settings |= {"first_token_deadline_s": 60}
    cluster = await start_cluster(models=(str(model),), member_count=4, node_settings=settings)
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        body = {"model": str(model), "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 32_000}
        streams = [client.stream_events("/v1/chat/completions", body | {"ignore_eos": True}) for _ in range(16)]
        for _ in range(8):
            await asyncio.gather(*map(anext, streams))
        assert await fetch_metric(cluster, "running_attempts") == 16
        assert await fetch_metric(cluster, "failovers_full_total") == 0
        await asyncio.gather(*(stream.aclose() for stream in streams))


@pytest.mark.parametrize("setting", ["max_job_memory_bytes", "max_spool_bytes"])
async def test_streams_that_outgrow_their_chain_together_all_complete(start_cluster, setting):
    """The chain holds about 1,900 positions: the first steps of three streams, and one whole stream."""
    settings = {setting: 1300 << 10, "drafting": "off"}
    cluster = await start_cluster(member_count=4, drift=0.0, node_settings=settings)
    bodies = [BODY | {"prompt": [token_id], "max_tokens": 1300} for token_id in (5, 6, 7)]
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        results = await asyncio.gather(*(collect_stream(client, body) for body in bodies))
        assert [(len(token_ids), reason) for token_ids, reason in results] == [(1300, "length")] * 3
        assert await fetch_metric(cluster, "preemptions_total") > 0

        async def collect_reference():
            """The three streams' evidence may fill the spools until their checks end, and their release is sent."""
            try:
                return await collect_stream(client, bodies[0] | {"max_tokens": 600})
            except ApiError as error:
                if error.status != 429 or setting != "max_spool_bytes":
                    raise

        assert await wait_until(collect_reference, timeout_s=30) == (results[0][0][:600], "length")
    totals = json.loads(await run_command(cluster, "check-ledger", "--json"))["totals"]
    assert totals["pending"] == 4 * (3 * 1300 + 600)


async def test_stream_moves_to_a_member_that_can_hold_it(start_cluster):
    cluster = await start_cluster(member_count=8, drift=0.0)
    async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
        member_ids = {each["block_index"]: each["id"] for each in (await client.get_json("/v1/members"))["data"]}
        for node in (each for each in cluster.description.nodes if each.id in member_ids.values()):
            update_config(Path(node.data_dir), node.role, {"max_job_memory_bytes": 500 << 10})  # For one step.
            await cluster.restart_node(node)
        await cluster.wait_until_ready()
        while not await fetch_metric(cluster, "pauses_total"):  # A route may have only the large members.
            token_ids, reason = await collect_stream(client, BODY | {"max_tokens": 1000})
            assert (len(token_ids), reason) == (1000, "length")
        assert await fetch_metric(cluster, "failovers_full_total") == 0


async def test_answer_ends_at_the_models_context_length(start_cluster):
    cluster = await start_cluster(member_count=4)
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        token_ids, reason = await collect_stream(client, BODY | {"prompt": [5] * 8100, "max_tokens": 32_000})
    assert (len(token_ids), reason) == (standin.CONTEXT_LENGTH - 8100, "length")


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_answer_ends_where_its_account_cannot_pay_for_a_step(start_cluster, is_streamed):
    cluster = await start_cluster(member_count=4)
    api_key, step_credit = await create_api_key(cluster, "alice"), 4 * STEP_TOKEN_COUNT
    await run_command(cluster, "grant", "alice", 2 * step_credit + 100)
    body = BODY | {"max_tokens": 100_000}
    async with ApiClient(cluster.description.api_urls, api_key) as client:
        if is_streamed:
            token_ids, reason = await collect_stream(client, body)
        else:
            (choice,) = (await client.post_json(PATH, body))["choices"]
            token_ids, reason = choice["token_ids"], choice["finish_reason"]
        assert (len(token_ids), reason) == (2 * STEP_TOKEN_COUNT, "length")
        with pytest.raises(ApiError, match="HTTP 402"):
            await client.post_json(PATH, body)
        assert (await client.get_json("/v1/balance"))["balance"] == 100
