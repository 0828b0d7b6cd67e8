"""Flags follow the installed etcd's version."""

import pytest

from shardex.errors import InvalidInputError
from shardex.store.server.config import StoreNodeAddress, StoreNodeConfig
from shardex.store.server.process import create_flags, start_etcd


@pytest.fixture
def create_flags_for_version(tmp_path, monkeypatch):
    def create(version):
        (tmp_path / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        (tmp_path / "etcd").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))
        config = StoreNodeConfig(1, 0, [StoreNodeAddress("127.0.0.1", 1, 2, 3)] * 3)
        return create_flags(config, tmp_path, "127.0.0.1", 1 << 30)

    return create


@pytest.mark.parametrize(("version", "prefix"), [("3.5.30", "experimental-"), ("3.6.0", ""), ("3.7.4", "")])
def test_experimental_flag_is_used_only_before_it_graduated(create_flags_for_version, version, prefix):
    names = [name for name in create_flags_for_version(version) if "experimental" in name or "-san-" in name]
    assert names == [f"{prefix}peer-skip-client-san-verification"]


def test_old_etcd_is_refused(create_flags_for_version):
    with pytest.raises(InvalidInputError, match=r"not etcd 3\.4 or later"):
        create_flags_for_version("3.3.25")


def test_etcd_that_a_crash_can_corrupt_is_refused(create_flags_for_version):
    with pytest.raises(InvalidInputError, match=r"install 3\.5\.6 or later"):
        create_flags_for_version("3.5.5")
    assert create_flags_for_version("3.5.6")


def test_etcd_inherits_no_proxy_variable(tmp_path, monkeypatch):
    (tmp_path / "etcd").write_text(f"#!/bin/sh\nexport -p > {tmp_path}/environment\n")
    (tmp_path / "etcd").chmod(0o755)
    for name in ("PATH", "HTTPS_PROXY", "https_proxy", "ALL_PROXY", "KEPT"):
        monkeypatch.setenv(name, str(tmp_path))
    assert start_etcd({}).wait() == 0
    environment = (tmp_path / "environment").read_text()
    assert "KEPT=" in environment and "_proxy=" not in environment.lower()
