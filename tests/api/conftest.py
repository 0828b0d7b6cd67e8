import pytest

from shardex.cluster.api_client import ApiClient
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
