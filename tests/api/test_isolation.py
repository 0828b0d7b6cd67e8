"""A client's schema or a publisher's tokenizer fails only its own requests."""

import asyncio
import json
from types import SimpleNamespace

import pytest
from tokenizers import AddedToken, Tokenizer, decoders, models, normalizers

from shardex.cluster.api_client import ApiError
from shardex.errors import InvalidInputError
from shardex.gateway.frontend import tokenizer_cache
from shardex.manifest.schema import FileEntry
from shardex.model.text import grammar, isolated_tokenizer
from shardex.model.text.chat_template import render_template
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer, check_tokenizer_files
from shardex.model.text.tokenizer import ModelTokenizer
from tests.api.harness import MODEL_NAME

PATH = "/v1/chat/completions"
BODY = {"model": MODEL_NAME, "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 1}
DOUBLING = normalizers.Replace("a", "aa")


def create_body(schema):
    return BODY | {"response_format": {"type": "json_schema", "json_schema": {"name": "reply", "schema": schema}}}


def create_files(added_tokens=(), vocabulary="ab", **components):
    tokenizer = Tokenizer(models.BPE({token: token_id for token_id, token in enumerate(vocabulary)}, []))
    for name, component in components.items():
        setattr(tokenizer, name, component)
    content = json.loads(tokenizer.to_str()) | {"added_tokens": list(added_tokens)}
    return {"tokenizer.json": json.dumps(content).encode()}


async def test_deep_reference_chain_gets_400(gateway, client):
    definitions = {f"d{index}": {"items": {"$ref": f"#/$defs/d{index + 1}"}} for index in range(5000)} | {"d5000": {}}
    with pytest.raises(ApiError, match="JSON schema is nested too deeply"):
        await client.post_json(PATH, create_body({"$ref": "#/$defs/d0", "$defs": definitions}))
    assert not gateway.engine.requests
    assert await client.post_json(PATH, create_body({"type": "integer"}))


async def test_slow_schema_gets_400(monkeypatch, gateway, client):
    monkeypatch.setattr(grammar, "COMPILE_LIMITS", grammar.COMPILE_LIMITS._replace(cpu_time_s=0.3))
    with pytest.raises(ApiError, match=r"JSON schema exceeded 0\.3 s"):
        await client.post_json(PATH, create_body({"properties": {f"p{index}": {} for index in range(9000)}}))
    assert not gateway.engine.requests


@pytest.mark.parametrize(
    ("changed_limit", "expected_message"), [({"cpu_time_s": 0.1}, "CPU time"), ({"memory_bytes": 8 << 20}, "memory")]
)
async def test_expanding_normalizer_is_limited(monkeypatch, changed_limit, expected_message):
    normalizer = normalizers.Sequence([DOUBLING] * 40)
    tokenizer = await IsolatedTokenizer.load_files(create_files(normalizer=normalizer))
    for name in ("LOAD_LIMITS", "ENCODE_LIMITS"):
        monkeypatch.setattr(isolated_tokenizer, name, getattr(isolated_tokenizer, name)._replace(**changed_limit))
    with pytest.raises(InvalidInputError, match=f"tokenizing the prompt exceeded .*{expected_message}"):
        await tokenizer.encode_texts("alice", ["a"], True, 100)
    assert await tokenizer.encode_texts("alice", ["b"], True, 100) == [[1]]
    added_token = AddedToken("a", normalized=True).__getstate__() | {"id": 0}
    with pytest.raises(InvalidInputError, match=f"loading the model's tokenizer exceeded .*{expected_message}"):
        check_tokenizer_files(create_files([added_token], normalizer=normalizer))


@pytest.mark.parametrize(
    "options",
    [
        {"decoder": decoders.Replace("a", "aa")},
        {"decoder": decoders.Sequence([decoders.BPEDecoder("")] * 2)},
        {"decoder": decoders.Sequence([decoders.Fuse()] * 100)},
        {"vocabulary": ["a" * 1025]},
    ],
)
def test_tokenizer_that_is_slow_to_decode_is_refused(options):
    with pytest.raises(InvalidInputError, match=r"`decoder`|token length"):
        ModelTokenizer(create_files(**options))


def test_added_token_has_the_bytes_of_its_text():
    added_token = AddedToken("▁▁", normalized=False).__getstate__() | {"id": 2}
    tokenizer = ModelTokenizer(create_files([added_token], decoder=decoders.Replace("▁", " ")))
    assert tokenizer.get_token_bytes(2) == tokenizer.decode_tokens([2]).encode() == b"  "


async def test_unavailable_files_of_one_manifest_do_not_block_another(monkeypatch):
    async def read_file(_, manifest, file):
        if manifest.manifest_id == "absent":
            await asyncio.Event().wait()
        return create_files()[file.path]

    monkeypatch.setattr(tokenizer_cache, "read_file", read_file)
    file = FileEntry("tokenizer.json", ())
    content = SimpleNamespace(name="model", signer_id="signer", metadata_files=(file,))
    manifests = [SimpleNamespace(manifest_id=name, content=content) for name in ("absent", "first", "second")]
    cache = tokenizer_cache.TokenizerCache(SimpleNamespace(swarm=SimpleNamespace(release=lambda *_: None)))
    cache.retain_models(manifests)
    assert await cache.get_tokenizer(manifests[1]) is await cache.get_tokenizer(manifests[2])
    cache.close()


@pytest.mark.parametrize(
    "source",
    [
        "{{ namespace(__html__=lipsum) | escape }}",
        "{% set state = namespace() %}{% set state.__html__ = lipsum %}",
        "{{ dict.clear(messages[0]) }}",
    ],
)
def test_template_cannot_leave_the_sandbox_through_its_globals(source):
    with pytest.raises(InvalidInputError, match=r"unsafe|no attribute"):
        render_template(source, {"messages": [{}]})
    assert render_template("{% set n = namespace(self=dict(a=1)) %}{% set n.b = 2 %}{{ n.self.a + n.b }}", {}) == "3"
