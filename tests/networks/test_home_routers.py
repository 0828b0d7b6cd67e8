"""Members behind nftables routers, with 40 ms round trips. Each test has namespaces from which no packet leaves."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.home_networks.topology import ISOLATION_COMMAND
from tests.support import skip_missing_dependency


@pytest.fixture(autouse=True)
def require_namespaces():
    if (
        sys.platform != "linux"
        or subprocess.run([*ISOLATION_COMMAND, "sh", "-c", ": <> /dev/net/tun"], check=False).returncode
    ):
        pytest.skip("this machine allows no user namespace with a TUN device")
    if not all(map(shutil.which, ("ip", "nft"))):
        skip_missing_dependency("iproute2 and nftables are not on PATH")


def run_module(*arguments):
    command = [sys.executable, "-m", *map(str, arguments)]
    return subprocess.check_output(command, cwd=Path(__file__).parents[2], timeout=280)


def test_joiners_behind_routers_pass_shards_on():
    sites = "preserving=2", "rejecting=2", "unfiltered=2"
    report = json.loads(run_module("benchmarks.home_networks.storm", *sites, "--shards=8"))
    assert report["verified_cache_count"] == 6
    assert report["origin_copies"] <= 2


def test_ports_are_mapped_verified_reported_and_removed(tmp_path):
    run_module("tests.networks.scenarios", "check_port_mapping", tmp_path)
