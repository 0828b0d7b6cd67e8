from types import SimpleNamespace

import pytest

from shardex.transport.addresses import restrict_address
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role


@pytest.mark.parametrize(
    ("role", "peer_host", "advertised_host", "expected_host"),
    [
        pytest.param(Role.MEMBER, "93.184.215.14", "192.168.0.1", "93.184.215.14", id="private_target"),
        pytest.param(Role.MEMBER, "93.184.215.14", "victim.example.org", "93.184.215.14", id="named_target"),
        pytest.param(Role.PUBLISHER, "2a00::1", "::1", "2a00::1", id="publisher"),
        pytest.param(Role.MEMBER, "10.0.0.2", "victim.example.org", "10.0.0.2", id="operator_network"),
        pytest.param(Role.REPLICA, "93.184.215.14", "a.example.org", "a.example.org", id="trusted_role"),
    ],
)
def test_untrusted_peer_is_dialled_only_at_its_own_address(role, peer_host, advertised_host, expected_host):
    connection = SimpleNamespace(peer_id="peer", peer_role=role, peer_host=peer_host)
    address = restrict_address(NodeAddress("other", advertised_host, 8410), connection)
    assert address == NodeAddress("peer", expected_host, 8410)
    assert restrict_address(None, connection) is None
