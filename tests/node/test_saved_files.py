"""Files and options as people write them."""

import errno
import fcntl
import os
import shutil
import subprocess
import time

import pytest

from shardex.cluster.description import read_cluster_file
from shardex.errors import InvalidInputError
from shardex.files import write_atomically
from shardex.model.checkpoints.huggingface_config import read_config
from shardex.model.standin import write_standin
from shardex.node.config import create_config, read_config_file
from tests.store.etcd_cluster import find_free_ports
from tests.support import COMMAND, run_shardex


@pytest.mark.parametrize(
    ("name", "read_file"),
    [("cluster.json", read_cluster_file), ("config.json", read_config), ("config.toml", read_config_file)],
)
def test_byte_order_mark_is_accepted_and_utf16_is_named(tmp_path, name, read_file):
    write_standin(tmp_path, "tiny", 0)
    (tmp_path / "cluster.json").write_text('{"api_key": "sx-key"}')
    (tmp_path / "config.toml").write_text('role = "member"')
    expected, text = read_file(tmp_path), (tmp_path / name).read_text()
    (tmp_path / name).write_text(text, encoding="utf-8-sig")
    assert read_file(tmp_path) == expected
    for encoding in ("utf-16", "utf-16-le", "utf-16-be"):
        (tmp_path / name).write_text(text, encoding=encoding)
        with pytest.raises(InvalidInputError, match="UTF-16; save it as UTF-8"):
            read_file(tmp_path)


def test_spaces_between_coordinators_are_dropped():
    assert create_config({"role": "member", "coordinators": "a:1, b:2 "}).coordinators == ("a:1", "b:2")


def test_size_without_a_unit_is_refused_before_anything_is_saved(tmp_path):
    message = run_shardex("join", "--memory", "8", "--data-dir", tmp_path / "member", expected_status=1)
    assert "8 is 8 bytes, and a member needs at least 321MiB" in message
    assert not (tmp_path / "member").exists()


def test_member_starts_under_the_idle_policy_from_an_invitation_with_a_byte_order_mark(tmp_path):
    chrt = shutil.which("chrt") or pytest.skip("chrt is not on PATH")
    run_shardex("init", "--data-dir", tmp_path / "operator", "--coordinator", f"127.0.0.1:{find_free_ports(1)[0]}")
    (tmp_path / "invitation").write_text(run_shardex("invite", "--cluster", tmp_path / "operator"), "utf-8-sig")
    member = ("--data-dir", tmp_path / "member")
    with subprocess.Popen([chrt, "--idle", "0", *COMMAND, "join", f"@{tmp_path}/invitation", *member]) as process:
        try:
            while not (tmp_path / "member" / "node.lock").exists():
                assert process.poll() is None
                time.sleep(0.1)
            assert os.sched_getscheduler(process.pid) == os.SCHED_IDLE
            assert "connecting: no coordinator" in run_shardex("status", *member)
        finally:
            process.kill()


def test_full_fsync_is_used_where_it_exists(tmp_path, monkeypatch):
    commands, error_number = [], errno.ENOTSUP

    def run_command(descriptor, command):
        commands.append(command)
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(fcntl, "F_FULLFSYNC", 51, raising=False)
    monkeypatch.setattr(fcntl, "fcntl", run_command)
    write_atomically(tmp_path / "file", b"content")
    assert commands == [51, 51]  # The file and its directory.
    error_number = errno.EIO
    with pytest.raises(OSError, match="Input/output"):
        write_atomically(tmp_path / "file", b"content")
