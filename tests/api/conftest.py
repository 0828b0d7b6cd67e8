from unittest import mock

import pytest
from tokenizers import Tokenizer

from shardex.cluster.api_client import ApiClient
from shardex.gateway.frontend import completions
from shardex.gateway.frontend.tokenizer_cache import TokenizerCache
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from tests.api.chat_templates import FAMILIES, ScriptedFamily
from tests.api.harness import API_KEYS, create_certificate_pem, open_registry, pack_standin, start_gateway


@pytest.fixture(scope="session")
def model_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("standin")


@pytest.fixture(scope="session")
def packed_model(model_directory):
    return pack_standin(model_directory)


@pytest.fixture
async def registry(tmp_path, packed_model):
    async with open_registry(tmp_path, packed_model) as registry:
        yield registry


@pytest.fixture
async def gateway(registry, packed_model):
    async with start_gateway(registry, packed_model) as gateway:
        yield gateway


@pytest.fixture
async def client(gateway):
    async with ApiClient([gateway.url], API_KEYS["alice"]) as client:
        yield client


@pytest.fixture
def certificate_file(tmp_path):
    path = tmp_path / "api.pem"
    path.write_bytes(create_certificate_pem())
    return str(path)


@pytest.fixture
def install_family(monkeypatch, model_directory):
    """Give every gateway the tokenizer of one of FAMILIES."""

    async def install(name):
        family, native = FAMILIES[name], Tokenizer.from_file(str(model_directory / "tokenizer.json"))
        native.add_special_tokens(list(family.special_texts))
        files = {"tokenizer.json": native.to_str().encode(), "chat_template.jinja": family.template.encode()}
        tokenizer = await IsolatedTokenizer.load_files(files)
        monkeypatch.setattr(TokenizerCache, "get_tokenizer", mock.AsyncMock(return_value=tokenizer))
        monkeypatch.setattr(completions, "check_token_ids", mock.Mock())  # The model lacks the added IDs.
        return ScriptedFamily(family, native)

    return install
