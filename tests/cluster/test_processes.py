import socket
import sys

import pytest

from shardex.cluster import processes
from shardex.cluster.members import list_member_settings
from shardex.cluster.processes import LOOPBACK_HOST, PortAllocator
from shardex.errors import InvalidInputError, UnavailableError


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux lets a node listen on a reserved port")
def test_allocated_port_is_unavailable_to_other_launchers_but_not_to_its_node(monkeypatch):
    allocator = PortAllocator()
    port = allocator.allocate_port()
    monkeypatch.setattr(processes.random.SystemRandom, "choices", lambda *_, k: [port])
    with pytest.raises(UnavailableError):
        PortAllocator().allocate_port()
    with socket.create_server((LOOPBACK_HOST, port)) as server:
        assert server.getsockname()[1] == port


@pytest.mark.parametrize(("ephemeral_range", "stop_port"), [("10500\t32767\n", 10500), ("1024\t65535\n", 32000)])
def test_ephemeral_ports_are_avoided_if_possible(monkeypatch, tmp_path, ephemeral_range, stop_port):
    (tmp_path / "range").write_text(ephemeral_range)
    monkeypatch.setattr(processes, "_EPHEMERAL_RANGE_PATH", tmp_path / "range")
    allocator = PortAllocator()
    assert all(10000 <= allocator.allocate_port() < stop_port for _ in range(10))


def test_previous_port_is_kept_unless_another_program_listens_on_it():
    with socket.create_server((LOOPBACK_HOST, 0)) as server:
        port = server.getsockname()[1]
        assert PortAllocator().allocate_port(port) != port
    assert PortAllocator().allocate_port(port) == port


@pytest.mark.parametrize("outbound_only_count", range(8))
def test_member_settings_have_the_requested_counts(outbound_only_count):
    settings = list_member_settings(7, outbound_only_count, [(2, "skip=1"), (1, "tamper=1")], {})
    assert sum(each["outbound_only"] for each in settings) == outbound_only_count
    assert [each["behavior"] for each in settings] == [""] * 4 + ["skip=1", "skip=1", "tamper=1"]


def test_common_settings_override_the_default_member_settings():
    (settings,) = list_member_settings(1, 0, [], {"outbound_only": "true"})
    assert settings["outbound_only"] == "true"


def test_more_behaviors_than_members_are_refused():
    with pytest.raises(InvalidInputError, match="--behavior"):
        list_member_settings(1, 0, [(2, "skip=1")], {})
