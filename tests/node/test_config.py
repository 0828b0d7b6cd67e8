import os
import stat

import pytest

from shardex.errors import InvalidInputError, UnavailableError
from shardex.node.config import NodeConfig, create_config, load_config, parse_size, save_config, update_config
from shardex.node.directory import NodeDirectory, get_lock_holder_pid, hold_lock
from shardex.trust.identity import Role


def test_flags_override_the_environment_which_overrides_the_file(tmp_path, monkeypatch):
    save_config(tmp_path, NodeConfig(role=Role.MEMBER, listen_port=1, swarm_port=1, max_cores=2))
    monkeypatch.setenv("SHARDEX_NODE_LISTEN_PORT", "2")
    monkeypatch.setenv("SHARDEX_NODE_SWARM_PORT", "2")
    config = load_config(tmp_path, {"swarm_port": "3"})
    assert (config.max_cores, config.listen_port, config.swarm_port) == (2, 2, 3)


def test_saved_configuration_is_read_back_unchanged(tmp_path):
    config = NodeConfig(role=Role.MEMBER, coordinators=("[::1]:1", "a:2"), drift=1e-6, behavior='é="\\\n')
    save_config(tmp_path, config)
    assert load_config(tmp_path) == config


def test_misspelt_key_is_named_in_every_source(tmp_path, monkeypatch):
    expected = "'listen_prot'; did you mean 'listen_port'"
    (tmp_path / "config.toml").write_text('role = "member"\nlisten_prot = 1\n')
    with pytest.raises(InvalidInputError, match=expected):
        load_config(tmp_path)
    (tmp_path / "config.toml").write_text('role = "member"\n')
    with pytest.raises(InvalidInputError, match=expected):
        load_config(tmp_path, {"listen_prot": "1"})
    monkeypatch.setenv("SHARDEX_NODE_LISTEN_PROT", "1")
    with pytest.raises(InvalidInputError, match=expected):
        load_config(tmp_path)


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("listen_port", "70000"),
        ("max_cores", 0),
        ("max_disk_bytes", "many"),
        ("coordinators", "a"),
        ("drift", "nan"),
        ("receipt_retention_days", "inf"),
        ("first_token_deadline_s", "inf"),
        ("token_interval_s", "inf"),
    ],
)
def test_invalid_value_is_refused_with_its_key(key, value):
    with pytest.raises(InvalidInputError, match=key):
        create_config({"role": "member", key: value})


@pytest.mark.parametrize(("text", "expected"), [("12", 12), ("500MB", 5 * 10**8), ("1.5GiB", 3 << 29), ("2 K", 2000)])
def test_sizes_accept_units(text, expected):
    assert parse_size(text) == expected


def test_file_is_read_as_utf8_with_an_optional_byte_order_mark(tmp_path):
    (tmp_path / "config.toml").write_text('role = "member"  # é\n', encoding="utf-8-sig")
    assert load_config(tmp_path).role == Role.MEMBER


def test_trailing_slash_of_api_url_is_removed():
    config = create_config({"role": "gateway", "api_url": "https://a.example.org/"})
    assert config.get_api_url() == "https://a.example.org"


def test_api_url_without_a_scheme_is_refused():
    with pytest.raises(InvalidInputError, match="api_url"):
        create_config({"role": "gateway", "api_url": "a.example.org:443"})


def test_listeners_default_to_loopback():
    config = NodeConfig(role=Role.GATEWAY)
    assert {config.listen_host, config.api_host, config.metrics_host} == {"127.0.0.1"}


def test_wildcard_listener_requires_an_advertised_host():
    with pytest.raises(InvalidInputError, match="advertised_host"):
        create_config({"role": "member", "listen_host": "0.0.0.0"})


def test_directory_of_another_role_is_not_overwritten(tmp_path):
    update_config(tmp_path, Role.GATEWAY, {})
    with pytest.raises(InvalidInputError, match="role=gateway"):
        update_config(tmp_path, Role.MEMBER, {})


def test_identity_is_stable_and_readable_only_by_its_owner(tmp_path):
    directory = NodeDirectory(tmp_path)
    assert directory.load_or_create_identity().node_id == directory.load_or_create_identity().node_id
    assert stat.S_IMODE(directory.identity_path.stat().st_mode) == 0o600


def test_data_directory_admits_one_node(tmp_path):
    lock_path = NodeDirectory(tmp_path).lock_path
    with hold_lock(lock_path):
        assert get_lock_holder_pid(lock_path) == os.getpid()
        with pytest.raises(UnavailableError, match=f"process {os.getpid()}"), hold_lock(lock_path):
            pass
    assert get_lock_holder_pid(lock_path) is None


def test_saved_charge_screens_of_an_earlier_release_is_ignored(tmp_path):
    (tmp_path / "config.toml").write_text('role = "gateway"\ncharge_screens = true\n')
    assert load_config(tmp_path).role == "gateway"
