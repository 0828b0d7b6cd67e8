import json

from shardex.cluster.processes import PortAllocator
from tests.support import run_shardex, start_shardex

SIZES = ("--shards", "8", "--shard-bytes", "131072", "--upload-bytes-per-s", "262144")


def run_storm(tmp_path, *arguments):
    return json.loads(run_shardex("bench", "storm", *SIZES, "--data-dir", tmp_path, "--json", *arguments))


def test_storm_survives_tampering_stalling_crashes_and_the_loss_of_its_origin(tmp_path):
    faults = ("--tampering", "1", "--stalling", "1", "--crashes", "2", "--outbound-only", "2", "--lose-origin")
    report = run_storm(tmp_path, "--joiners", "8", *faults)
    assert report["completed_count"] == report["verified_cache_count"] == 6
    assert report["convicted_other_count"] == 0
    assert report["last_s"] >= report["lower_bound_s"] == 4


def test_storm_accepts_joiners_from_another_command(tmp_path):
    allocator = PortAllocator()  # Its ports stay reserved only while it exists.
    port = allocator.allocate_port()
    arguments = ["--controller", f"127.0.0.1:{port}", "--secret", "test", "--joiners", "2", "--data-dir", tmp_path]
    with start_shardex("bench", "storm-joiners", *arguments) as remote:
        report = run_storm(tmp_path, "--joiners", "3", "--remote-joiners", "2", "--port", port, "--secret", "test")
        assert remote.wait(60) == 0
    assert report["verified_cache_count"] == 3
