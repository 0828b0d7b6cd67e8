"""A publisher's tokenizer files can make the library raise or panic. That must fail only the request."""

import json

import pytest
from tokenizers import Tokenizer, decoders, models

from shardex.cluster.api_client import ApiError
from shardex.errors import InvalidInputError
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from tests.api.harness import MODEL_NAME

PATH = "/v1/completions"
BODY = {"model": MODEL_NAME, "prompt": [5], "max_tokens": 3}


async def create_tokenizer(**fields):
    """Its unknown token is missing, and decoding token 0 panics."""
    tokenizer = Tokenizer(models.WordLevel({"a": 0, "b": 1}, "missing"))
    tokenizer.decoder = decoders.Strip("a", 5, 5)
    content = json.dumps(json.loads(tokenizer.to_str()) | fields).encode()
    return await IsolatedTokenizer.load_files({"tokenizer.json": content})


async def test_panic_while_loading_is_a_malformed_file():
    with pytest.raises(InvalidInputError, match=r"malformed.*precompiled_charsmap"):
        await create_tokenizer(normalizer={"type": "Precompiled", "precompiled_charsmap": "AA=="})


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize(
    ("prompt", "script", "expected_message"),
    [("q", [], "cannot encode"), ([1], [0, 1], "cannot decode"), ([1], [1, 1, 0], "cannot decode")],
)
async def test_failure_ends_only_its_request(
    monkeypatch, gateway, client, is_streamed, prompt, script, expected_message
):
    tokenizer = await create_tokenizer()

    async def get_tokenizer(*_):
        return tokenizer

    async def send_request(body):
        if is_streamed:
            return [event async for event in client.stream_events(PATH, body)][-1]
        return await client.post_json(PATH, body)

    monkeypatch.setattr("shardex.gateway.frontend.tokenizer_cache.TokenizerCache.get_tokenizer", get_tokenizer)
    gateway.engine.scripts = [script]
    with pytest.raises(ApiError, match=expected_message):
        await send_request({**BODY, "prompt": prompt})
    gateway.engine.scripts = [[1, 1, 1]]
    assert "shardex" in await send_request(BODY)
