"""The life cycle of `shardex up`."""

import json
import os
import shutil
import signal
import stat
import subprocess
from pathlib import Path

import psutil
import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.model.standin import write_standin
from shardex.store.connect import open_store
from shardex.store.interface import ROLLBACK_KEY
from shardex.trust.identity import Role
from tests.support import run_shardex, run_up_command, wait_until

BODY = {"model": "standin-0", "prompt": "a b c", "max_tokens": 4, "temperature": 0, "ignore_eos": True}


def is_running(pid):
    try:
        return psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def create_client(description):
    return ApiClient(description.api_urls, description.admin_key)


async def get_members(client):
    return {member["id"]: member for member in (await client.get_json("/v1/members"))["data"]}


async def test_resumes_with_the_same_identities_ports_caches_and_credit(tmp_path):
    def get_cache_inodes():
        return {path: path.stat().st_ino for path in tmp_path.glob("nodes/member-*/cache/*")}

    with run_up_command(tmp_path, "--members", "5", "--outbound-only", "2") as first:
        async with create_client(first.description) as client:
            completion = await client.post_json("/v1/completions", BODY)
        cache_inodes = get_cache_inodes()
    assert first.process.returncode == 0 and not first.cluster_path.exists()
    assert not any(is_running(node.pid) for node in first.description.nodes)
    with run_up_command(tmp_path) as second:
        assert [node.id for node in second.description.nodes] == [node.id for node in first.description.nodes]
        assert second.description.api_urls == first.description.api_urls
        assert cache_inodes and get_cache_inodes() == cache_inodes
        async with create_client(first.description) as client:
            earned_credit = sum(job["credit"] for job in completion["shardex"]["jobs"])

            async def has_credit():
                return sum(member["pending_credit"] for member in (await get_members(client)).values()) == earned_credit

            await wait_until(has_credit)
            assert (await client.post_json("/v1/completions", BODY))["choices"] == completion["choices"]
        assert "in use by process" in run_shardex("up", "--data-dir", tmp_path, expected_status=1)
        assert stat.S_IMODE(second.cluster_path.stat().st_mode) == 0o600
    secret_paths = [*tmp_path.rglob("*.key"), *tmp_path.rglob("certificate.pem")]
    assert {stat.S_IMODE(path.stat().st_mode) for path in secret_paths} == {0o600}
    logs = "".join(path.read_text() for path in tmp_path.glob("nodes/*/node.log"))
    assert all(json.loads(line)["level"] in ("info", "warning") for line in logs.splitlines())
    assert first.description.admin_key not in logs and "shardex1-" not in logs


@pytest.mark.parametrize(("signal_number", "is_disk_lost"), [(signal.SIGINT, False), (signal.SIGKILL, True)])
async def test_node_restarted_by_its_command_serves_and_ends_with_the_launcher(tmp_path, signal_number, is_disk_lost):
    with run_up_command(tmp_path, "--members", "4") as cluster:
        nodes = cluster.description.nodes
        killed_nodes = [next(node for node in nodes if node.role == role) for role in (Role.COORDINATOR, Role.MEMBER)]
        for node in killed_nodes:
            os.kill(node.pid, signal.SIGKILL)
        await wait_until(lambda: not any(psutil.pid_exists(node.pid) for node in killed_nodes))
        if is_disk_lost:
            for node in killed_nodes:
                shutil.rmtree(node.data_dir)
        restarted = [subprocess.Popen(node.command) for node in killed_nodes]
        async with create_client(cluster.description) as client:

            async def is_answered():
                try:
                    return await client.post_json("/v1/completions", BODY)
                except ApiError:
                    return False

            assert killed_nodes[1].id in str((await wait_until(is_answered))["shardex"]["jobs"])
        descendants = psutil.Process(cluster.process.pid).children(recursive=True)
        cluster.process.send_signal(signal_number)
        await wait_until(lambda: not any(is_running(process.pid) for process in descendants))
        await wait_until(lambda: all(process.poll() is not None for process in restarted))


def test_resumes_without_a_revoked_model_and_with_a_deleted_member_directory(tmp_path):
    with run_up_command(tmp_path, "--standin-count", "2", "--members", "9") as cluster:
        revoke = ("revoke", "--cluster", cluster.cluster_path, "--manifest")
        assert "--force" in run_shardex(*revoke, "0" * 64, expected_status=1)
        run_shardex(*revoke, cluster.description.models[1].manifest_id)
    shutil.rmtree(tmp_path / "nodes" / "member-0")
    with run_up_command(tmp_path) as resumed:
        assert [model.name for model in resumed.description.models] == ["standin-0"]
        assert [node.id for node in resumed.description.nodes] == [node.id for node in cluster.description.nodes]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--members", "3"], "less than the 4 blocks"),
        (["--behavior", "skip=0.05"], "COUNT:SPEC"),
        (["--behavior", "1:absent"], "absent"),
        (["--replica-budget", "0"], "replica_budget"),
        (["--set", "log_levl=debug"], "log_level"),
    ],
)
def test_bad_option_is_named_and_leaves_nothing_running(tmp_path, arguments, expected):
    assert expected in run_shardex("up", "--data-dir", tmp_path, *arguments, expected_status=1)
    assert not any(is_running(int(path.read_text())) for path in tmp_path.glob("nodes/*/node.lock"))


async def test_stopping_member_finishes_its_running_job(start_cluster):
    cluster = await start_cluster(member_count=4)
    member = cluster.list_nodes(Role.MEMBER)[0]
    async with create_client(cluster.description) as client:
        events = []
        async for event in client.stream_events("/v1/completions", {**BODY, "max_tokens": 400}):
            if not events:
                os.kill(member.pid, signal.SIGTERM)
            events.append(event)
    assert len(events[-1]["shardex"]["jobs"]) == 4  # The block has no other holder, and no job was repeated.
    await wait_until(lambda: not is_running(member.pid))
    assert "draining" in Path(member.data_dir, "node.log").read_text()


def test_selftest_passes_at_the_drift_bound_and_fails_far_above_it():
    assert json.loads(run_shardex("selftest", "--drift", "1e-6", "--json"))["is_passed"]
    assert "audits would fail" in run_shardex("selftest", "--drift", "1e-3", expected_status=1)


async def test_resuming_undoes_no_deletion_setting_or_unpublishing(tmp_path):
    with run_up_command(tmp_path, "--members", "4", "--replica-budget", "0.09") as first:
        option = ("--cluster", first.cluster_path)
        saved_key = run_shardex("api-key", "create", "admin", "--admin", "--save", *option).strip()
        deleted_keys = (first.description.admin_key, first.description.api_key)
        for api_key in deleted_keys:
            run_shardex("api-key", "delete", api_key, *option)
        run_shardex("configure", "--replica-budget", "0.1", *option)
        run_shardex("unpublish", "standin-0", *option)
    with run_up_command(tmp_path) as second:
        description = second.description
        for api_key in deleted_keys:
            async with ApiClient(description.api_urls, api_key) as client:
                with pytest.raises(ApiError, match="HTTP 401"):
                    await client.get_json("/v1/balance")
        assert description.admin_key == saved_key
        async with ApiClient(description.api_urls, description.api_key) as client:
            assert (await client.get_json("/v1/models"))["data"] == []
        assert "replica_budget = 0.1\n" in run_shardex("configure", *option)


@pytest.mark.parametrize("is_unpublished", [False, True])
def test_revoked_weights_stay_out_although_their_manifest_id_changes(tmp_path, is_unpublished):
    model_directory, data_directory = tmp_path / "model", tmp_path / "co-op"
    write_standin(model_directory, "tiny", 0)
    with run_up_command(data_directory, "--model", model_directory, "--members", "4") as first:
        option = ("--cluster", first.cluster_path)
        if is_unpublished:
            run_shardex("unpublish", model_directory, *option)
        run_shardex("revoke", "--manifest", first.description.models[0].manifest_id, *option)
    (model_directory / "added_tokens.json").write_text("{}")  # As when a release includes another file.
    with run_up_command(data_directory) as second:
        assert second.description.models == []
        assert "--allow-revoked-weights" in run_shardex("publish", model_directory, *option, expected_status=1)
        run_shardex("publish", model_directory, "--allow-revoked-weights", *option)
        run_shardex("publish", model_directory, "--credit-per-token", "2", *option)


async def test_resuming_keeps_a_republished_name_and_replaces_a_revoked_service(tmp_path):
    directories, data_directory = [tmp_path / "model", tmp_path / "next"], tmp_path / "co-op"
    for seed, directory in zip((0, 5), directories, strict=True):
        write_standin(directory, "tiny", seed)
    with run_up_command(data_directory, "--model", directories[0], "--members", "4") as first:
        option, model = ("--cluster", first.cluster_path), first.description.models[0]
        (gateway_id,) = (node.id for node in first.description.nodes if node.role == Role.GATEWAY)
        assert json.loads((data_directory / "published-models.json").read_text()) == {model.name: model.manifest_id}
        run_shardex("publish", directories[1], "--name", model.name, "--immediate", *option)
        run_shardex("publish", directories[1], "--name", model.name, "--credit-per-token", "2", *option)
        run_shardex("revoke", "--service", gateway_id, *option)
    store = open_store(f"sqlite://{data_directory}/store.sqlite")
    await store.transact({}, {ROLLBACK_KEY: b"random"})  # As an accepted loss of writes leaves it.
    await store.close()
    with run_up_command(data_directory) as second:
        assert second.description.admin_key != first.description.admin_key
        assert gateway_id not in {node.id for node in second.description.nodes}
        async with create_client(second.description) as client:
            response = await client.post_json("/v1/completions", BODY | {"model": model.name})
        assert response["shardex"]["manifest_id"] != model.manifest_id
