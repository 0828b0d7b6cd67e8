"""Nodes behind nftables routers, and nodes that move. Each test has namespaces from which no packet leaves."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.home_networks.topology import ISOLATION_COMMAND
from tests.store.etcd_cluster import require_etcd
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


def test_edges_are_direct_and_return_after_a_router_changes_its_address():
    arguments = "preserving=6", "rejecting=2", "--requests=12", "--restart=changed"
    report = json.loads(run_module("benchmarks.home_networks.inference", *arguments))
    assert report["direct_share"] > 0.5  # Without links it is 0. A busy machine makes a scheduler relay some.
    assert report["restart_changed"]["are_answers_equal"]
    assert report["restart_changed"]["linked_after_s"] < 30


def test_ipv6_links_members_whose_routers_change_ports():
    report = json.loads(run_module("benchmarks.home_networks.inference", "random=4", "--ipv6", "--requests=12"))
    assert report["direct_share"] > 0.5


def test_store_client_follows_a_node_whose_name_moves(tmp_path):
    require_etcd()
    run_module("tests.networks.scenarios", "check_moved_store_node", tmp_path)
