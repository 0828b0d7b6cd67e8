"""Under a burst of long prompts from several gateways, every check ends and every node stays within its limit."""

import asyncio
import itertools
import re
import subprocess
import sys
from pathlib import Path

import pytest

from shardex.cluster.api_client import ApiClient
from shardex.cluster.limits import compute_member_limits, compute_service_limits
from shardex.node.config import RUNTIME_MEMORY_BYTES
from shardex.trust.identity import Role
from tests.support import wait_until

GENERATOR_PATH = Path(__file__).parents[2] / "benchmarks/real_size/generate_model.py"
LIMIT_BYTES = RUNTIME_MEMORY_BYTES + (160 << 20)


def read_peak_memory_bytes(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
async def test_peak_memory_of_each_node_is_within_its_limit(start_cluster, tmp_path):
    model = str(tmp_path / "model")
    command = [sys.executable, GENERATOR_PATH, model, "--layers", "4", "--kv-heads", "1", "--vocabulary", "1024"]
    await asyncio.to_thread(subprocess.run, command, check=True)
    settings = {"max_memory_bytes": LIMIT_BYTES, "first_token_deadline_s": 120, "token_interval_s": 10}
    cluster = await start_cluster(models=(model,), member_count=4, gateway_count=3, node_settings=settings)
    description = cluster.description

    async def send_requests(api_url, token_id):
        async with ApiClient([api_url], description.api_key) as client:

            async def have_checks_ended():
                return not (audits := await client.get_json("/v1/audits"))["oldest_unresolved_s"] and audits

            for index in range(2):
                body = {"model": model, "prompt": [token_id + index] * 2000, "max_tokens": 2}
                await client.post_json("/v1/completions", body)
            audits = await wait_until(have_checks_ended)
            return audits["replica_check_count"] + audits["escalation_count"]

    for offset in range(0, 600, 100):  # Draws are random, so one burst may open fewer than 8 checks.
        check_counts = await asyncio.gather(*map(send_requests, description.api_urls, itertools.count(offset + 10, 10)))
        if max(check_counts) >= 8:
            break
    assert max(check_counts) >= 8
    peaks = {Path(node.data_dir).name: read_peak_memory_bytes(node.pid) for node in description.nodes}
    print({name: size_bytes >> 20 for name, size_bytes in peaks.items()})
    assert max(peaks.values()) <= LIMIT_BYTES, peaks


def test_local_nodes_divide_the_machine(monkeypatch):
    monkeypatch.setattr("shardex.cluster.limits.measure_memory_bytes", lambda: 16 << 30)
    monkeypatch.setattr("shardex.cluster.limits.measure_core_count", lambda: 8)
    assert compute_service_limits(Role.REPLICA, 2) == {"max_memory_bytes": 2 << 30, "max_cores": 4}
    assert compute_service_limits(Role.GATEWAY, 16) == {"max_memory_bytes": 128 << 20, "max_cores": 1}
    assert compute_member_limits(16, []) == {
        "max_job_memory_bytes": 512 << 20,
        "max_cores": 2,
        "lockstep_batches": False,
    }
