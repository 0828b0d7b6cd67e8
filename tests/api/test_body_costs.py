"""Parsing a body precedes any test of credit, so it must cost time and memory in proportion to the body's size."""

import contextlib
import json
import random
import tracemalloc
from collections import Counter
from unittest import mock

import aiohttp
import pytest

from shardex.errors import InvalidInputError
from shardex.gateway.frontend import access
from shardex.gateway.frontend.formats import responses_request
from shardex.gateway.frontend.formats.messages_request import parse_messages_request
from shardex.gateway.frontend.formats.responses_request import parse_responses_request
from shardex.gateway.frontend.parameters import MAX_BODY_SIZE_BYTES, CompletionParameters, parse_body
from tests.api.harness import API_KEYS, MODEL_NAME

MAX_BYTES_PER_BODY_BYTE = 40  # An empty object or list takes over 20 times its JSON.
CALL = {"type": "function_call", "call_id": "a", "name": "f", "arguments": "{}"}


def create_responses_body(generator, create_text, item_count):
    functions = [{"type": "function", "name": f"f{index}"} for index in range(item_count)]
    items = [
        lambda text: {"role": generator.choice(["user", "assistant"]), "content": text},
        lambda text: {"type": "reasoning", "summary": [{"type": "summary_text", "text": text}]},
        lambda text: CALL | {"namespace": text},
        lambda text: {"type": "function_call_output", "call_id": "a", "output": text},
    ]
    return {
        "tools": [{"type": "namespace", "name": create_text(), "description": create_text(), "tools": functions}],
        "input": [generator.choice(items)(text) for text in [create_text(), *"a" * item_count]],
    }


def create_messages_body(generator, create_text, item_count):
    blocks = [
        lambda text: ("user", {"type": "tool_result", "tool_use_id": "a", "content": text}),
        lambda text: ("user", {"type": "text", "text": text}),
        lambda text: ("assistant", {"type": "thinking", "thinking": text}),
        lambda text: ("assistant", {"type": "tool_use", "id": "a", "name": "f", "input": {"x": text}}),
    ]
    create_block = generator.choice(blocks)
    content = [create_block(text)[1] for text in [create_text(), *"a" * item_count]]
    messages = [{"role": create_block("")[0], "content": content}, {"role": "user", "content": create_text()}]
    return {"max_tokens": 1, "system": create_text(), "messages": messages}


@pytest.mark.parametrize(
    ("create_body", "parse_request"),
    [(create_responses_body, parse_responses_request), (create_messages_body, parse_messages_request)],
)
def test_memory_is_proportional_to_the_body(create_body, parse_request):
    generator = random.Random(0)

    def create_text():
        return "\U0001f600" + "x" * generator.choice([1, 1, 200, 15_000, 100_000])

    for _ in range(30):
        fields = create_body(generator, create_text, generator.choice([1, 128, 1000]))
        body = json.dumps({"model": "model", **fields}).encode()
        assert len(body) <= MAX_BODY_SIZE_BYTES
        tracemalloc.start()
        try:
            with contextlib.suppress(InvalidInputError):
                parse_request(body)
            _, peak_bytes = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
        # The longest prompt, with 4 bytes per character, may be built once.
        assert peak_bytes <= MAX_BYTES_PER_BODY_BYTE * len(body) + (9 << 20)


@pytest.mark.parametrize("is_reasoning", [False, True])
def test_adjacent_items_are_not_copied_once_for_each_item(monkeypatch, is_reasoning):
    copied_lengths = []

    class CountedText(str):
        def __radd__(self, other):
            copied_lengths.append(len(other))
            return "".join([other, self])

    join_parts = responses_request._join_parts
    monkeypatch.setattr(responses_request, "_join_parts", lambda parts: CountedText(join_parts(parts)))
    texts = ["x" * 1000, *"a" * 1000]
    items = [
        {"type": "reasoning", "summary": [{"type": "summary_text", "text": text}]}
        if is_reasoning
        else {"role": "assistant", "content": text}
        for text in texts
    ]
    (message,) = parse_responses_request(json.dumps({"model": "model", "input": [CALL, *items]}).encode()).messages
    assert (message.reasoning_content if is_reasoning else message.content) == "".join(texts)
    assert sum(copied_lengths) <= len("".join(texts))


def test_keys_whose_integer_hashes_collide_are_refused_at_the_first():
    logit_bias = {str(index * ((1 << 61) - 1)): 1 for index in range(1, 1000)}
    with pytest.raises(InvalidInputError, match="logit_bias"):
        parse_body(json.dumps({"model": "m", "prompt": "", "logit_bias": logit_bias}).encode(), CompletionParameters)


async def measure_counted_bytes(body):
    open_request, request = access.OpenRequest("alice", Counter()), mock.MagicMock(content_length=len(body))
    request.__getitem__.return_value, request.content.read_nowait.return_value = open_request, body
    await access.read_body(request)
    return open_request.size_bytes


@pytest.mark.parametrize("text", ["1,2,3\n", '{"a": [{"b": "\\"}]},', "if (a[i]) { f(a, b); }\n"])
async def test_text_counts_with_its_encoded_size(text):
    body = json.dumps({"model": "m", "messages": [{"role": "user", "content": text * 20_000}]}).encode()
    assert await measure_counted_bytes(body) == len(body)


@pytest.mark.parametrize(
    "template", ['{"arguments": "%s"}', r'{"\u0061rguments":"%s"}', r'{"a":"\\","b":[%s0],"c":""}']
)
async def test_containers_that_are_decoded_count_also_beside_or_inside_a_string(template):
    assert await measure_counted_bytes((template % ("[]," * 10_000)).encode()) > 56 * 10_000


@pytest.mark.parametrize(
    "value", ["[]", "[[[[0]]]]", "{}", '{"":{"":{"":0}}}', "1000", '"ab"', '"' + "x" * 999 + '\U0001f600"'], ids=len
)
async def test_account_is_charged_for_the_decoded_size_of_its_body(value):
    body = f'{{"model":"m","prompt":"","metadata":{{"a":[{",".join([value] * (500_000 // len(value)))}]}}}}'.encode()
    size_bytes = await measure_counted_bytes(body)
    tracemalloc.start()
    try:
        parameters = parse_body(body, CompletionParameters)
        decoded_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert parameters.metadata and decoded_bytes <= 1.2 * size_bytes


@pytest.mark.parametrize(("choice_count", "status"), [(1, 200), (16, 429), (128, 400)])
async def test_echoed_prompts_are_counted_before_they_are_repeated(monkeypatch, gateway, choice_count, status):
    """A token that strips whitespace makes a long text a short prompt."""
    monkeypatch.setattr("shardex.gateway.frontend.completions.encode_prompts", mock.AsyncMock(return_value=[[5]]))
    monkeypatch.setattr(access, "MAX_OPEN_BODY_BYTES_PER_ACCOUNT", 8 << 20)
    body = {"model": MODEL_NAME, "prompt": " " * 500_000, "echo": True, "n": choice_count, "max_tokens": 1}
    headers = {"X-Api-Key": API_KEYS["alice"]}
    async with aiohttp.request("POST", gateway.url + "/v1/completions", json=body, headers=headers) as response:
        await response.read()
    assert (response.status, len(gateway.engine.requests)) == (status, int(status == 200))
