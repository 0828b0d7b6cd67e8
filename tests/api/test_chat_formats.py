"""What a chat template or a client asks for is applied, or refused by name."""

import contextlib

import pytest
from tokenizers import Tokenizer

from shardex.cluster.api_client import ApiError
from shardex.model.isolated_tokenizer import IsolatedTokenizer
from tests.api.harness import MODEL_NAME

PATH = "/v1/chat/completions"
BODY = {"model": MODEL_NAME, "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 100}
TOOLS = [{"type": "function", "function": {"name": "add"}}]
TEMPLATE = "{{ tools }}{% for message in messages %}{% for call in message.tool_calls %}CALL{% endfor %}{% endfor %}"


@pytest.fixture
def install_template(monkeypatch, model_directory, gateway):
    async def install(call_source):
        native = Tokenizer.from_file(str(model_directory / "tokenizer.json"))
        native.add_special_tokens(["[TOOL_CALLS]"])
        template = TEMPLATE.replace("CALL", call_source)
        files = {"tokenizer.json": native.to_str().encode(), "chat_template.jinja": template.encode()}
        tokenizer = await IsolatedTokenizer.load_files(files)

        async def get_tokenizer(*_):
            return tokenizer

        monkeypatch.setattr("shardex.gateway.api.tokenizer_cache.TokenizerCache.get_tokenizer", get_tokenizer)
        return native

    return install


async def test_call_follows_text_and_a_special_token(install_template, gateway, client):
    native = await install_template("[TOOL_CALLS][{{ call.function | tojson }}]")
    gateway.engine.scripts = [[*native.encode('Wait.[TOOL_CALLS][{"name": "add", "arguments": {}}]').ids, 2]]
    (choice,) = (await client.post_json(PATH, BODY | {"tools": TOOLS}))["choices"]
    assert (choice["message"]["content"], choice["finish_reason"]) == ("Wait.", "tool_calls")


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


async def test_strict_tool_is_refused_unless_a_grammar_enforces_it(install_template, client):
    await install_template("{{ call.function | tojson }}")
    body = BODY | {"tools": [{"type": "function", "function": {"name": "add", "strict": True}}]}
    with pytest.raises(ApiError, match=r"`function.strict` is not supported.*400"):
        await client.post_json(PATH, body)
    for fields in ({"tool_choice": "none"}, {"tool_choice": "required"}, {"response_format": {"type": "json_object"}}):
        await client.post_json(PATH, body | fields)
