"""Unmodified SDKs and `shardex chat` while their gateways are lost."""

import asyncio
import contextlib
import os
import signal
import subprocess

import aiohttp
import anthropic
import openai
import pytest
import safetensors.numpy

from shardex.cluster.api_client import ApiClient
from shardex.cluster.description import write_cluster_file
from shardex.model.standin import write_standin
from shardex.trust.identity import Role
from tests.support import COMMAND, send_signal, wait_until

MODEL = "endless"
TOKEN_COUNT = 400
MESSAGES = [{"role": "user", "content": "Hello"}]
SCHEMA = {"type": "object", "properties": {"text": {"type": "string", "minLength": 4000}}, "required": ["text"]}
CHAT = {"model": MODEL, "messages": MESSAGES, "max_tokens": TOKEN_COUNT, "temperature": 0}


def write_endless_model(directory):
    """The logits of its special tokens are 0, and so never among the largest."""
    write_standin(directory, "tiny", 0)
    tensors = safetensors.numpy.load_file(path := directory / "model.safetensors")
    tensors["lm_head.weight"][:3] = 0
    safetensors.numpy.save_file(tensors, path)


async def read_chat(sdk, **options):
    texts, logprobs = {}, []
    async for chunk in await sdk.chat.completions.create(**CHAT | options, stream=True):
        for choice in chunk.choices:
            texts[choice.index] = texts.get(choice.index, "") + (choice.delta.content or "")
            logprobs += [each.token for each in (choice.logprobs and choice.logprobs.content) or ()]
    return texts, logprobs


async def read_whole_chat(sdk):
    return (await sdk.chat.completions.create(**CHAT)).choices[0].message.content


async def read_response(sdk):
    async with sdk.responses.stream(
        model=MODEL, input=MESSAGES, max_output_tokens=TOKEN_COUNT, temperature=0
    ) as stream:
        events = [event async for event in stream]
    assert [event.sequence_number for event in events] == list(range(len(events)))
    assert "".join(getattr(event, "delta", "") for event in events) == events[-1].response.output_text
    return events[-1].response.output_text


async def read_message(sdk):
    options = {"model": MODEL, "messages": MESSAGES, "max_tokens": TOKEN_COUNT, "extra_body": {"temperature": 0}}
    async with sdk.messages.stream(**options) as stream:
        return (await stream.get_final_message()).content[0].text


async def read_chat_command(cluster_path):
    arguments = "chat", "--cluster", cluster_path, "--max-tokens", TOKEN_COUNT, "--temperature", 0, "Hello"
    process = await asyncio.create_subprocess_exec(*COMMAND, *map(str, arguments), stdout=subprocess.PIPE)
    text = await process.stdout.read()
    assert await process.wait() == 0
    return text


@contextlib.asynccontextmanager
async def start_proxy(cluster_path):
    arguments = "proxy", "--cluster", str(cluster_path), "--port", "0"
    process = await asyncio.create_subprocess_exec(*COMMAND, *arguments, stdout=subprocess.PIPE)
    try:
        yield (await process.stdout.readline()).split()[-1].decode()
    finally:
        process.terminate()
        assert await process.wait() == 0


async def get_metric(session, url, name):
    async with session.get(url + "/metrics") as response:
        return next(float(line.split()[-1]) for line in (await response.text()).splitlines() if line.startswith(name))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda each: each.name)
async def test_answers_outlive_their_gateway_unchanged_and_cost_the_same(start_cluster, tmp_path, signal_number):
    write_endless_model(tmp_path / MODEL)
    model_paths = {MODEL: str(tmp_path / MODEL)}
    cluster = await start_cluster(models=(MODEL,), model_paths=model_paths, member_count=4, gateway_count=2, drift=0.0)
    write_cluster_file(cluster_path := tmp_path / "client.json", cluster.description)
    await cluster.registry.refresh()
    (partition,) = cluster.registry.partitions.rows.values()
    gateways = zip(cluster.list_nodes(Role.GATEWAY), cluster.description.api_urls, strict=True)
    (lost, _), (_, scheduler_url) = sorted(gateways, key=lambda each: each[0].id == partition.scheduler_id)
    async with (
        start_proxy(cluster_path) as url,
        openai.AsyncOpenAI(base_url=url + "/v1", api_key="local", max_retries=0) as sdk,
        anthropic.AsyncAnthropic(base_url=url, api_key="local", max_retries=0) as anthropic_sdk,
        ApiClient([scheduler_url], cluster.description.api_key) as client,
        aiohttp.ClientSession() as session,
    ):

        async def read_answers(on_started):
            """Return the answers, and what they cost."""
            initial_credit = (await client.get_json("/v1/balance"))["spent_credit"]
            command = asyncio.create_task(read_chat_command(cluster_path))
            await on_started(1)
            answers = asyncio.gather(
                command,
                read_chat(sdk, n=2, temperature=1, seed=7, top_p=0.5),
                read_chat(sdk, frequency_penalty=0.5, logprobs=True, stop="never written"),
                read_chat(sdk, response_format={"type": "json_schema", "json_schema": {"name": "a", "schema": SCHEMA}}),
                read_whole_chat(sdk),
                read_response(sdk),
                read_message(anthropic_sdk),
            )
            await on_started(8)
            return await answers, (await client.get_json("/v1/balance"))["spent_credit"] - initial_credit

        async def lose_gateway(stream_count):
            async def has_streams():
                return await get_metric(session, scheduler_url, "shardex_running_requests") >= stream_count

            await wait_until(has_streams, 30)
            if stream_count > 1:
                await asyncio.sleep(0.3)
                send_signal(cluster, lost, signal_number)

        expected = await read_answers(lambda _: asyncio.sleep(0))
        try:
            assert await read_answers(lose_gateway) == expected
        finally:
            if signal_number == signal.SIGSTOP:
                os.kill(lost.pid, signal.SIGCONT)
        assert await get_metric(session, scheduler_url, "shardex_attached_streams_total") >= 7
    assert not cluster.registry.convictions.rows and not cluster.registry.suspensions.rows
