import pytest

from shardex.node.resources import measure_core_count, measure_memory_bytes

VERSION_1_FILES = {
    "memory/a/memory.limit_in_bytes": "4096",
    "cpu,cpuacct/a/cpu.cfs_quota_us": "150000",
    "cpu,cpuacct/a/cpu.cfs_period_us": "100000",
    "cpu,cpuacct/a/b/cpu.cfs_quota_us": "-1",
    "cpu,cpuacct/a/b/cpu.cfs_period_us": "100000",
}
VERSION_2_FILES = {"a/memory.max": "4096", "a/b/memory.max": "max", "cpu.max": "150000 100000", "a/cpu.max": "max 1000"}


@pytest.mark.parametrize(
    ("cgroups", "files"), [("4:memory:/a/b\n1:cpu,cpuacct:/a/b\n", VERSION_1_FILES), ("0::/a/b\n", VERSION_2_FILES)]
)
def test_limits_of_ancestor_cgroups_apply(tmp_path, monkeypatch, cgroups, files):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(8), raising=False)
    assert measure_core_count(tmp_path) == 8
    assert measure_memory_bytes(tmp_path) > 4096
    contents = {"proc/self/cgroup": cgroups} | {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in contents.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert (measure_memory_bytes(tmp_path), measure_core_count(tmp_path)) == (4096, 2)
