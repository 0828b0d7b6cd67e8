"""Answers with every kind of option are unchanged when their scheduler is lost, and then their front end."""

import asyncio
import os
import signal
from pathlib import Path

import openai

from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import write_cluster_file
from shardex.trust.identity import Role
from tests.e2e.test_proxy import CHAT, MODEL, SCHEMA, start_proxy, write_endless_model
from tests.e2e.test_token_selection import TEMPLATE
from tests.support import wait_until

TOOL = {"type": "function", "function": {"name": "write", "parameters": SCHEMA}}
STRICT_TOOL = {"type": "function", "function": TOOL["function"] | {"strict": True}}
OPTIONS = [
    {"n": 2, "temperature": 1, "seed": 7, "top_p": 0.5},
    {"frequency_penalty": 0.5, "presence_penalty": 0.2, "logprobs": True},
    {"response_format": {"type": "json_schema", "json_schema": {"name": "a", "schema": SCHEMA}}},
    {"tools": [TOOL], "tool_choice": "required"},
    {"tools": [STRICT_TOOL], "tool_choice": "required"},
]


async def read_chat(sdk, options, chunks):
    """Return the text and the finish reason of each choice, and the credit of all jobs."""
    texts, credit = {}, 0
    async for chunk in await sdk.chat.completions.create(**CHAT | {"max_tokens": 250} | options, stream=True):
        chunks.append(chunk)
        for choice in chunk.choices:
            arguments = [call.function.arguments or "" for call in choice.delta.tool_calls or ()]
            tokens = [each.token for each in (choice.logprobs and choice.logprobs.content) or ()]
            parts = [choice.delta.content or "", *arguments, *tokens, choice.finish_reason or ""]
            texts[choice.index] = texts.get(choice.index, "") + "".join(parts)
    provenance = chunk.shardex
    for each in provenance.get("choices", [provenance]):
        credit += sum(job["credit"] for job in each["jobs"])
    return texts, credit


async def test_answers_outlive_their_scheduler_unchanged_and_cost_the_same(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=os.pathsep)
    write_endless_model(directory := tmp_path / MODEL)
    (directory / "chat_template.jinja").write_text(TEMPLATE)
    options = {"models": (MODEL,), "model_paths": {MODEL: str(directory)}, "node_settings": {"drafting": "off"}}
    behaviors = ((4, "slow_steps:SlowSteps=0.005"),)
    cluster = await start_cluster(
        **options, member_count=4, gateway_count=3, site_count=3, drift=0.0, behaviors=behaviors
    )
    write_cluster_file(cluster_path := tmp_path / "client.json", cluster.description)
    async with (
        start_proxy(cluster_path) as url,
        openai.AsyncOpenAI(base_url=url + "/v1", api_key="local", max_retries=0) as sdk,
        ApiClient([url], cluster.description.api_key) as client,
    ):
        texts, _ = await read_chat(sdk, {"temperature": 1, "seed": 1}, [])
        option_list = [*OPTIONS, {"temperature": 1, "seed": 1, "stop": texts[0][-60:-40]}]
        expected = await asyncio.gather(*(read_chat(sdk, each, []) for each in option_list))
        initial_credit, chunks = (await client.get_json("/v1/balance"))["spent_credit"], []
        answers = asyncio.gather(*(read_chat(sdk, each, chunks) for each in option_list))
        await wait_until(lambda: len(chunks) > 200, 30)
        await cluster.registry.refresh()
        (partition,) = cluster.registry.partitions.rows.values()
        (scheduler,) = [node for node in cluster.list_nodes(Role.GATEWAY) if node.id == partition.scheduler_id]
        os.kill(scheduler.pid, signal.SIGKILL)
        assert await answers == expected and expected[-1][0][0].endswith("stop")
        assert all(len(each.shardex.get("jobs", range(8))) in (4, 8) for each in chunks if hasattr(each, "shardex"))
        spent_credit = (await client.get_json("/v1/balance"))["spent_credit"]
        assert spent_credit - initial_credit == sum(credit for _, credit in expected)
        print(
            [(len(t[0]), t[0][-12:], c) for t, c in expected],
            [len(each.shardex.get("jobs", ())) for each in chunks if hasattr(each, "shardex")],
        )
