"""What OpenAI clients send beyond one plain prompt."""

import asyncio

import aiohttp
import pytest
from openai import AsyncOpenAI

from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.frontend import streaming
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from shardex.model.text.tokenizer import ModelTokenizer
from tests.api.harness import API_KEYS, BLOCK, MODEL_NAME
from tests.api.test_completions import BODY, HEADERS, PATH

CALL = '{"name": "add", "arguments": {"x": 1}}'


async def test_batch_retries_a_refused_choice_and_reports_a_failed_one(gateway, client):
    gateway.engine.scripts = [[400, 9, 401], [OverloadedError("full")], [UnavailableError("lost")]]
    body = await client.post_json(PATH, {**BODY, "prompt": [[5], [6, 7]], "n": 2, "stop_token_ids": [9], "seed": 1})
    assert [choice["finish_reason"] for choice in body["choices"]] == ["stop", "length", "error", "length"]
    counts = {"prompt_tokens": 3, "completion_tokens": 8, "total_tokens": 11}
    assert body["usage"] == {**counts, "prompt_tokens_details": {"cached_tokens": 0}}
    assert [request.sampling.seed for request in gateway.engine.requests] == [1, 2, 1, 2, 2]


async def test_streamed_choices_have_every_token(client):
    body = {**BODY, "n": 20, "stop": "", "top_p": 0, "metadata": {}, "stream_options": {"include_usage": True}}
    *events, last_event = [event async for event in client.stream_events(PATH, body)]
    assert {event["usage"] for event in events} == {None}
    assert last_event["usage"]["completion_tokens"] == 60
    choices = [event["choices"][0] for event in events]
    for index in range(20):
        assert [choice["token_ids"] for choice in choices if choice["index"] == index] == [[500]] * 3 + [[]]


@pytest.mark.parametrize("reply", [f"Yes.\n<tool_call>\n{CALL}\n</tool_call>", CALL, f" [{CALL}]"])
async def test_streamed_tool_call_returns_as_history(monkeypatch, gateway, model_directory, reply):
    vocabulary = (model_directory / "tokenizer.json").read_bytes()
    template = b"{{ tools }}{% for message in messages %}{{ message.content }}{{ message.tool_calls }}{% endfor %}"
    files = {"tokenizer.json": vocabulary, "chat_template.jinja": template}
    tokenizer, isolated_tokenizer = ModelTokenizer(files), await IsolatedTokenizer.load_files(files)

    async def get_tokenizer(*_):
        return isolated_tokenizer

    monkeypatch.setattr("shardex.gateway.frontend.tokenizer_cache.TokenizerCache.get_tokenizer", get_tokenizer)
    gateway.engine.scripts = [[*tokenizer.encode_text(text), 2] for text in (reply, reply[:-20])]
    options = {"model": MODEL_NAME, "tools": [{"type": "function", "function": {"name": "add"}}]}
    async with AsyncOpenAI(base_url=gateway.url + "/v1", api_key=API_KEYS["alice"]) as sdk:
        async with sdk.chat.completions.stream(messages=[{"role": "user", "content": "a"}], **options) as stream:
            (choice,) = (await stream.get_final_completion()).choices
        (call,) = choice.message.tool_calls
        assert (choice.finish_reason, call.function.arguments) == ("tool_calls", '{"x": 1}')
        messages = [choice.message, {"role": "tool", "tool_call_id": call.id, "content": "2"}]
        completion = await sdk.chat.completions.create(messages=messages, **options)
    assert completion.choices[0].message.content == reply[:-20]
    assert "'arguments': {'x': 1}" in tokenizer.decode_tokens(gateway.engine.requests[1].prompt_token_ids)


async def test_headers_follow_admission_without_a_token(monkeypatch, gateway):
    monkeypatch.setattr(streaming, "KEEPALIVE_INTERVAL_S", 3600)
    gateway.engine.scripts = [[BLOCK, 400]]
    body = {**BODY, "stream": True}
    async with asyncio.timeout(30), aiohttp.request("POST", gateway.url + PATH, json=body, headers=HEADERS) as response:
        assert response.status == 200
        gateway.engine.unblocked.set()
        assert (await response.read()).endswith(b"[DONE]\n\n")


async def test_slow_prefill_gets_keepalives(monkeypatch, gateway):
    monkeypatch.setattr(streaming, "KEEPALIVE_INTERVAL_S", 0.01)
    gateway.engine.scripts = [[BLOCK, 400]]
    async with aiohttp.request(
        "POST", gateway.url + PATH + "/", json={**BODY, "stream": True}, headers=HEADERS
    ) as response:
        assert [await response.content.readuntil(b"\n\n") for _ in range(2)] == [b": keep-alive\n\n"] * 2
        assert response.headers["X-Request-Id"] == gateway.engine.requests[0].request_id
        gateway.engine.unblocked.set()
        assert (await response.read()).endswith(b"[DONE]\n\n")


async def test_huge_prompt_is_refused_before_it_is_encoded_whole(gateway):
    async with aiohttp.request(
        "POST", gateway.url + PATH, json={**BODY, "prompt": "a 1" * 300_000}, headers=HEADERS
    ) as response:
        body = await response.json()
    assert (body["error"]["code"], body["error"]["param"]) == ("context_length_exceeded", "prompt")
    assert body["error"]["message"].startswith("prompt is too long: the prompt's tokens exceed")
    assert body["request_id"] == response.headers["X-Request-Id"]


@pytest.mark.parametrize(
    ("method", "path", "status"), [("OPTIONS", PATH, 204), ("GET", "/health", 200), ("POST", PATH, 401)]
)
async def test_other_origin_is_allowed(gateway, method, path, status):
    async with aiohttp.request(method, gateway.url + path, headers={"Origin": "null"}) as response:
        assert (response.status, response.headers["Access-Control-Allow-Origin"]) == (status, "*")


async def test_stream_with_recent_tokens_gets_no_keepalive(monkeypatch, gateway):
    monkeypatch.setattr(streaming, "KEEPALIVE_INTERVAL_S", 1.0)
    gateway.engine.step_duration_s, gateway.engine.scripts = 0.05, [[*[400] * 30, BLOCK, 400]]
    body = {**BODY, "stream": True, "max_tokens": 31}
    async with aiohttp.request("POST", gateway.url + PATH, json=body, headers=HEADERS) as response:
        events = await response.content.readuntil(b": keep-alive\n\n")
        gateway.engine.unblocked.set()
    assert events.count(b"data: ") >= 30
