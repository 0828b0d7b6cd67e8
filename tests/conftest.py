"""Fixtures that run a local co-op, and the order of the tests."""

import contextlib
import os
from pathlib import Path

import pytest

from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.model.kernels.launch import load_kernels
from shardex.node.directory import NodeDirectory
from shardex.transport.tls import Credentials
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity
from tests.support import run_up_command

SLOW_DIRECTORY_NAMES = ("faults", "e2e", "networks", "store")


def pytest_sessionstart():
    """Compile before any test's timeout starts."""
    load_kernels()


def pytest_collection_modifyitems(items):
    """Run the slowest files first, so that the quick ones keep every worker busy until the end."""
    ranks = {name: rank for rank, name in enumerate(SLOW_DIRECTORY_NAMES)}
    items.sort(key=lambda item: ranks.get(item.path.parent.name, len(ranks)))


@pytest.fixture
async def start_cluster(tmp_path):
    """`await start_cluster(**options)` returns a ready LocalCluster, which stops when the test ends."""
    async with contextlib.AsyncExitStack() as clusters:

        async def start(**options):
            # At the default niceness, concurrent tests starve the members, which then fail over.
            options["node_settings"] = {"member_niceness": 0, **options.get("node_settings", {})}
            options = LocalClusterOptions(**{"data_directory": tmp_path / "co-op", **options})
            return await clusters.enter_async_context(start_local_cluster(options))

        yield start


@pytest.fixture
def break_build(monkeypatch):
    """`break_build(*defects)` applies defects from faults/broken_build/ to the nodes that start afterwards."""

    def apply_defects(*defects):
        monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "faults/broken_build"), prepend=os.pathsep)
        monkeypatch.setenv("SHARDEX_TEST_DEFECTS", ",".join(defects))
        monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")  # The defects import NumPy before the node sets this.

    return apply_defects


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """`shardex up` with two stand-ins, shared by a module's tests, which must leave it intact."""
    with run_up_command(tmp_path_factory.mktemp("co-op"), "--standin-count", "2", "--members", "10") as cluster:
        yield cluster


@pytest.fixture
def create_credentials(tmp_path):
    default_authority = Authority.generate()

    def create(role, authority=default_authority):
        identity = Identity.generate()
        directory = NodeDirectory(tmp_path / identity.node_id)
        directory.create()
        directory.save_certificate(identity, *authority.issue_certificate(identity.node_id, role))
        return Credentials(default_authority.create_root_pem(), directory.certificate_path)

    return create
