import pytest

from shardex.cluster.members import assign_member_indexes
from shardex.cluster.operator import Operator
from shardex.cluster.options import LocalClusterOptions, merge_saved_options, save_options
from shardex.cluster.processes import PortAllocator, open_node_group
from shardex.cluster.services import provision_services
from shardex.errors import InvalidInputError
from shardex.node.enrolment import accept_invitation
from shardex.trust.identity import Role


def test_resuming_keeps_other_settings_and_finds_a_relative_model(tmp_path, monkeypatch):
    (tmp_path / "model").mkdir()
    monkeypatch.chdir(tmp_path)
    save_options(merge_saved_options(tmp_path, {"models": ["model"], "node_settings": {"max_memory_bytes": "1GiB"}}))
    monkeypatch.chdir(tmp_path.parent)
    options = merge_saved_options(tmp_path, {"node_settings": {"log_level": "warning"}})
    assert options.node_settings == {"max_memory_bytes": "1GiB", "log_level": "warning"}
    assert (options.models, options.get_model_source("model")) == (("model",), str(tmp_path / "model"))


def test_resuming_drops_a_saved_setting_that_no_longer_exists(tmp_path):
    save_options(LocalClusterOptions(tmp_path, node_settings={"charge_screens": "true", "log_level": "info"}))
    assert merge_saved_options(tmp_path, {}).node_settings == {"log_level": "info"}


async def test_set_is_applied_or_refused(tmp_path):
    options = LocalClusterOptions(tmp_path, gateway_count=2, node_settings={"api_port": "9000"})
    async with open_node_group(tmp_path) as group:
        _, services = provision_services(group, options, PortAllocator(), f"sqlite://{tmp_path}/store.db")
    api_urls = [service.api_url for service in services.values() if service.api_url]
    assert api_urls == ["http://127.0.0.1:9000", "http://127.0.0.1:9001"]
    with pytest.raises(InvalidInputError, match="listen_port"):
        LocalClusterOptions(tmp_path, node_settings={"listen_port": "9000"})


async def test_members_of_an_edited_file_keep_their_own_invitations(tmp_path):
    operator = Operator.create(tmp_path / "operator", ["127.0.0.1:8401"], f"sqlite://{tmp_path}/store.db")
    async with operator.open_registry() as registry, open_node_group(tmp_path) as group:
        *saved, new = await operator.create_invitations(registry, Role.MEMBER, 3, 600)
        for index, invitation in enumerate(saved):
            accept_invitation(group.get_directory(Role.MEMBER, index), Role.MEMBER, invitation, {})
        assert assign_member_indexes(group, [new, saved[1]]) == [2, 1]
