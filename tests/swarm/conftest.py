import logging

import pytest

from tests.swarm.harness import Network, Sample


@pytest.fixture
async def network(tmp_path, caplog):
    network = Network(tmp_path)
    await network.start_tracker()
    yield network
    network.close()
    assert not [record for record in caplog.get_records("call") if record.exc_info and record.levelno >= logging.ERROR]


@pytest.fixture
def sample():
    return Sample()
