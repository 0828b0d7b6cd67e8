import pytest

from shardex.chain.layout import ChainLayout
from shardex.gateway.scheduler.committed import Model
from shardex.model.checkpoints.packing import pack_model, read_block_file
from shardex.model.checkpoints.safetensors_format import read_tensors
from shardex.model.execution.block import Block
from shardex.model.standin import write_standin
from shardex.trust.identity import Identity


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standin")
    write_standin(directory, "tiny", 0)
    return directory


@pytest.fixture(scope="module")
def model(model_directory):
    manifest = pack_model(model_directory, "standin-0", Identity.generate()).manifest
    return Model(manifest, ChainLayout(manifest.content))


@pytest.fixture(scope="module")
def blocks(model, model_directory):
    content = model.manifest.content
    return [
        Block(content, index, read_tensors(read_block_file(model_directory, content, index)))
        for index in range(len(content.blocks))
    ]
