from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.node.config import NodeConfig
from shardex.node.runtime import Node
from shardex.trust.identity import Role


@pytest.mark.parametrize(
    ("role", "max_disk_bytes", "expected_quota_bytes"),
    [(Role.MEMBER, None, 500), (Role.MEMBER, 700, 700), (Role.REPLICA, None, None)],
)
async def test_member_cache_defaults_to_half_of_the_disk(monkeypatch, role, max_disk_bytes, expected_quota_bytes):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=1000))
    directory = mock.MagicMock()
    with mock.patch.multiple(
        "shardex.node.runtime", Endpoint=mock.DEFAULT, Swarm=mock.DEFAULT, ShardCache=mock.DEFAULT
    ) as mocks:
        Node(NodeConfig(role=role, max_disk_bytes=max_disk_bytes), directory)
    mocks["ShardCache"].assert_called_once_with(directory.path, expected_quota_bytes)
