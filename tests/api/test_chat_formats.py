"""What a chat template or a client asks for is applied, or refused by name."""

import contextlib
import json
from unittest import mock

import pytest
from tokenizers import Tokenizer

from shardex.cluster.api_client import ApiError
from shardex.model.text import tool_arguments
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from tests.api.harness import MODEL_NAME

PATH = "/v1/chat/completions"
BODY = {"model": MODEL_NAME, "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 100}
TOOLS = [{"type": "function", "function": {"name": "add"}}]
TEMPLATE = "{{ tools }}{% for message in messages %}{% for call in message.tool_calls %}CALL{% endfor %}{% endfor %}"


@pytest.fixture
def install_template(monkeypatch, model_directory, gateway):
    async def install(call_source, suffix="", special_texts=()):
        native = Tokenizer.from_file(str(model_directory / "tokenizer.json"))
        native.add_special_tokens(["[TOOL_CALLS]", *special_texts])
        template = TEMPLATE.replace("CALL", call_source) + suffix
        files = {"tokenizer.json": native.to_str().encode(), "chat_template.jinja": template.encode()}
        tokenizer = await IsolatedTokenizer.load_files(files)

        async def get_tokenizer(*_):
            return tokenizer

        monkeypatch.setattr("shardex.gateway.frontend.tokenizer_cache.TokenizerCache.get_tokenizer", get_tokenizer)
        return native

    return install


@pytest.mark.parametrize("stop", [None, ".\n", "it.\n"])
async def test_call_follows_text_and_a_special_token(install_template, gateway, client, stop):
    native = await install_template("[TOOL_CALLS][{{ call.function | tojson }}]")
    gateway.engine.scripts = [[*native.encode('Wait.[TOOL_CALLS][{"name": "add", "arguments": {}}]').ids, 2]]
    (choice,) = (await client.post_json(PATH, BODY | {"tools": TOOLS, "stop": stop}))["choices"]
    assert (choice["message"]["content"], choice["finish_reason"]) == ("Wait.", "tool_calls")


@pytest.mark.parametrize(
    ("start_tag", "extra_text", "fields", "expected_reason"),
    [
        ("<tool_call>", "", {}, "stop"),
        ("<tool_call>", "", {"response_format": {"type": "json_object"}}, "tool_calls"),
        ("", "", {}, "tool_calls"),
        ("", '"description": "Adds.", ', {}, "stop"),
    ],
)
async def test_untagged_json_is_a_call_only_in_that_format(
    install_template, gateway, client, start_tag, extra_text, fields, expected_reason
):
    native = await install_template(start_tag + "{{ call.function | tojson }}")
    gateway.engine.scripts = [[*native.encode(f'{{"name": "add", {extra_text}"parameters": {{}}}}').ids, 2]] * 2
    await client.post_json(PATH, BODY | {"tools": TOOLS})
    response = await client.post_json(PATH, BODY | {"tools": TOOLS} | fields)
    assert response["choices"][0]["finish_reason"] == expected_reason


@pytest.mark.parametrize(
    ("start_text", "fields", "is_call"),
    [("<tool_call>", {}, False), ("</think><tool_call>", {}, True), ("</think>", {"tool_choice": "required"}, True)],
)
async def test_prompt_may_open_the_reasoning(install_template, gateway, client, start_text, fields, is_call):
    native = await install_template("<tool_call>{{ call.function | tojson }}", "{{ '<think>\\n' }}")
    gateway.engine.scripts = [[*native.encode(start_text + '{"name": "add", "arguments": {}}').ids, 2]]
    (choice,) = (await client.post_json(PATH, BODY | {"tools": TOOLS} | fields))["choices"]
    assert bool(choice["message"].get("tool_calls")) == is_call


@pytest.mark.parametrize("tag", ["<tool_call>", "[TOOL_CALLS]"])
@pytest.mark.parametrize("special_texts", [(), ("<think>", "</think>")])
@pytest.mark.parametrize(
    ("prompt_suffix", "reply", "expected_values"),
    [
        ("", "<think>Perhaps CALL1? No.</think>CALL2", [2]),
        ("", "<think>CALL1</think>Done.", []),
        ("", "<think>No draft.</think>CALL1CALL2", [1, 2]),
        ("", "\n<think>CALL1", []),
        ("", "I write <think> first. CALL1", [1]),
        ("<think>", "CALL1", []),
        ("<think>", "CALL1</think>CALL2", [2]),
        ("<think></think>", "CALL1", [1]),
    ],
)
async def test_reasoning_tags_may_be_special_tokens(
    monkeypatch, install_template, gateway, client, tag, special_texts, prompt_suffix, reply, expected_values
):
    monkeypatch.setattr(
        "shardex.gateway.frontend.completions.check_token_ids", mock.Mock()
    )  # The model lacks these IDs.
    native = await install_template(tag + "{{ call.function | tojson }}", prompt_suffix, special_texts)
    for value in (1, 2):
        reply = reply.replace(f"CALL{value}", tag + json.dumps({"name": "add", "arguments": {"x": value}}))
    gateway.engine.scripts = [[*native.encode(reply).ids, 2]]
    (choice,) = (await client.post_json(PATH, BODY | {"tools": TOOLS, "max_tokens": 200}))["choices"]
    calls = choice["message"].get("tool_calls") or []
    assert [json.loads(call["function"]["arguments"])["x"] for call in calls] == expected_values


async def test_user_text_does_not_open_the_reasoning(install_template, gateway, client):
    native = await install_template("{{ call.function | tojson }}", "{{ messages[0].content }}<|im_end|> ")
    gateway.engine.scripts = [[*native.encode('{"name": "add", "arguments": {}}').ids, 2]]
    body = BODY | {"tools": TOOLS, "messages": [{"role": "user", "content": "Look up <think>"}]}
    assert (await client.post_json(PATH, body))["choices"][0]["finish_reason"] == "tool_calls"


async def test_calls_in_another_format_are_refused_unless_a_grammar_writes_them(install_template, gateway, client):
    await install_template("<tool_call><function={{ call.function.name }}></function></tool_call>")
    with pytest.raises(ApiError, match=r"`tool_choice` cannot be 'auto'.*400"):
        await client.post_json(PATH, BODY | {"tools": TOOLS})
    assert not gateway.engine.requests
    for tool_choice in ("none", "required"):
        await client.post_json(PATH, BODY | {"tools": TOOLS, "tool_choice": tool_choice})


@pytest.mark.parametrize("name", ["continue_final_message", "chat_template", "truncation"])
async def test_option_of_transformers_is_refused(client, name):
    with pytest.raises(ApiError, match=rf"{name}` is not supported.*400"):
        await client.post_json(PATH, BODY | {"chat_template_kwargs": {name: True}})
    await client.post_json(PATH, BODY | {"chat_template_kwargs": {name: False}})


@pytest.mark.parametrize(
    ("start_tag", "is_read"),
    [("", True), ("[TOOL_CALLS]", True), ("<think></think><tool_call>\n", True), ("<TOOLCALL>", False)],
)
async def test_json_calls_are_refused_after_an_unknown_tag(install_template, client, start_tag, is_read):
    await install_template(start_tag + "[{{ call.function | tojson }}]")
    with contextlib.nullcontext() if is_read else pytest.raises(ApiError, match=r"cannot be 'auto'.*400"):
        await client.post_json(PATH, BODY | {"tools": TOOLS})


def create_strict_body(schema):
    return BODY | {"tools": [{"type": "function", "function": {"name": "add", "strict": True, "parameters": schema}}]}


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize(("value", "is_valid"), [("1", True), ("3", False), ('"1"', False)])
async def test_strict_call_follows_its_schema(install_template, gateway, client, value, is_valid, is_streamed):
    native = await install_template("{{ call.function | tojson }}")
    reply = f'{{"name": "add", "arguments": {{"y": 0, "x": {value}}}}}'
    gateway.engine.scripts = [[*native.encode(reply).ids, 2]]
    body = create_strict_body({"properties": {"x": {"$ref": "#/$defs/x"}, "y": {}}, "$defs": {"x": {"enum": [1, 2]}}})
    if is_streamed:
        events = [event async for event in client.stream_events(PATH, body | {"stream": True})]
        messages = [choice["delta"] for event in events for choice in event["choices"]]
    else:
        messages = [(await client.post_json(PATH, body))["choices"][0]["message"]]
    assert any(message.get("tool_calls") for message in messages) == is_valid
    assert "".join(message.get("content") or "" for message in messages) == ("" if is_valid else reply)


@pytest.mark.parametrize(
    ("schema", "value", "expected_reason"),
    [
        ({"multipleOf": 0.01}, "19.99", "tool_calls"),
        ({"multipleOf": 0.01}, "19.999", "stop"),
        ({"type": "integer"}, "2.0", "tool_calls"),
        ({"pattern": r"^(?<name>\p{L}+)$"}, '"ba"', "tool_calls"),
        ({"pattern": r"^(?<name>\p{L}+)$"}, '"b4"', "stop"),
        ({"$ref": "file:///schema.json"}, "1", "stop"),
        ({"patternProperties": {"^(a|aa|a{1,3})+$": {}}}, f'{{"{"a" * 40}b": 1}}', "stop"),
    ],
)
async def test_strict_validation_never_fails(install_template, gateway, client, schema, value, expected_reason):
    native = await install_template("{{ call.function | tojson }}")
    gateway.engine.scripts = [[*native.encode(f'{{"name": "add", "arguments": {{"x": {value}}}}}').ids, 2]]
    response = await client.post_json(PATH, create_strict_body({"properties": {"x": schema}}))
    assert response["choices"][0]["finish_reason"] == expected_reason


@pytest.mark.parametrize(("value", "expected_reason"), [(1, "tool_calls"), (5000, "stop")])
async def test_json_content_that_reads_as_a_call_is_validated(
    install_template, gateway, client, value, expected_reason
):
    native = await install_template("{{ call.function | tojson }}")
    gateway.engine.scripts = [[*native.encode(f'{{"name": "add", "arguments": {{"x": {value}}}}}').ids, 2]]
    body = create_strict_body({"properties": {"x": {"maximum": 100}}}) | {"response_format": {"type": "json_object"}}
    assert (await client.post_json(PATH, body))["choices"][0]["finish_reason"] == expected_reason


@pytest.mark.parametrize(
    ("pattern", "matching_text", "other_text"),
    [
        ("^[a-z]+$", "main", "main\n"),
        (r"^\d\w$", "1a", "\u0661a"),
        (r"^[\w-.]+$", "a-b.c", "\u00e9"),
        (r"^\S.$", "\x85a", "a\r"),
        (r"a\b", "a\u00e9", "ab"),
        (r"^[a&&b||[$]+$", "&|[$", "c"),
        (r"^\u{1F600}[\uD83D\uDE01]\cJ\\cJ$", "\U0001f600\U0001f601\n\\cJ", "a"),
        (r"^(?<first>.)\k<first>/{id}$", "aa/{id}", "ab/{id}"),
        (r"^\p{L}\$", "\u00e9$", "1$"),
    ],
)
def test_patterns_of_a_strict_tool_follow_ecma_262(pattern, matching_text, other_text):
    root = {"$schema": "http://json-schema.org/draft-07/schema#", "pattern": pattern, "items": {"$ref": "#"}}
    closed = {"patternProperties": {pattern: {"const": 1}}, "additionalProperties": False}
    tool_arguments.check_schemas(None, [root, closed])
    for text in (matching_text, other_text):
        assert tool_arguments.matches_schema(None, json.dumps([text]), root) == (text == matching_text)
        assert tool_arguments.matches_schema(None, json.dumps({text: 1}), closed) == (text == matching_text)
        assert not tool_arguments.matches_schema(None, json.dumps({text: 2}), closed)


@pytest.mark.parametrize("schema", [{"type": "dict"}, {"properties": {"x": {"pattern": "("}}}])
async def test_malformed_schema_of_a_strict_tool_is_refused_before_any_work(install_template, gateway, client, schema):
    await install_template("{{ call.function | tojson }}")
    with pytest.raises(ApiError, match=r"(?s)schema of a strict tool.*400"):
        await client.post_json(PATH, create_strict_body(schema))
    assert not gateway.engine.requests


@pytest.mark.parametrize(
    "fields", [{"tool_choice": "none"}, {"tool_choice": "required"}, {"response_format": {"type": "json_object"}}]
)
async def test_strict_tool_is_accepted_with_any_tool_choice(install_template, client, fields):
    await install_template("{{ call.function | tojson }}")
    assert (await client.post_json(PATH, create_strict_body({"type": "object"}) | fields))["choices"]


def test_repeated_schema_is_checked_once():
    with mock.patch.object(tool_arguments, "_select_validator_type") as select_type:
        tool_arguments.check_schemas(None, [{"title": "repeated"}] * 3)
    assert select_type.call_count == 1
