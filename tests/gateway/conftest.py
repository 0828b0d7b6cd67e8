import pytest

from shardex.chain.layout import ChainLayout
from shardex.gateway.committed import Model
from shardex.model.packing import pack_model
from shardex.model.standin import write_standin
from shardex.trust.identity import Identity


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    manifest = pack_model(directory, "standin-0", Identity.generate()).manifest
    return Model(manifest, ChainLayout(manifest.content))
