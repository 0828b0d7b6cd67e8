"""`shardex faults record`, `observe` and `check`, as used on separate machines."""

import json
import subprocess

from shardex.testing.faults.history import BlockProbe, Misbehavior, Revoked, read_history
from shardex.trust.identity import Role
from tests.support import COMMAND, run_shardex, start_shardex, wait_until


async def test_recorded_and_observed_histories_are_checked_together(start_cluster, tmp_path):
    cluster = await start_cluster(standin_count=2, member_count=9, behaviors=((1, "tamper=0"),))
    client_path, observer_path = tmp_path / "client.jsonl", tmp_path / "observer.jsonl"
    directories = [node.data_dir for node in cluster.list_nodes(Role.MEMBER)]
    cluster_option = ["--cluster", cluster.cluster_path]
    observe_options = [*cluster_option, "--output", observer_path, "--duration-s", 600]
    record_options = [*cluster_option, "--output", client_path, "--duration-s", 3, "--rate", 10, "--seed", 0]
    with start_shardex("faults", "observe", *directories, *observe_options) as observer:
        await wait_until(lambda: observer_path.exists() and read_history([observer_path]).list_events(BlockProbe))
        run_shardex("faults", "record", *record_options, "--revoke", "standin-1", "--revoke-after-s", 2)
    assert observer.returncode == 0

    history = read_history([client_path, observer_path])
    assert [event.manifest_ids for event in history.list_events(Revoked)] == [
        [cluster.description.models[1].manifest_id]
    ]
    assert [event.behavior for event in history.list_events(Misbehavior)] == ["tamper=0"] * 2
    command = [*COMMAND, "faults", "check", client_path, observer_path, "--json"]
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    checks = {check["name"]: check for check in json.loads(result.stdout)["checks"]}
    assert all(checks[name]["observation_count"] for name in ("P1", "P4", "P5", "answers"))
    (violation,) = (violation for check in checks.values() for violation in check["violations"])
    assert violation.startswith("too little traffic")
    assert result.returncode == 1
