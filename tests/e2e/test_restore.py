"""`shardex store backup` and `restore` on a co-op whose store is then lost."""

import asyncio

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.cluster.operator import Operator
from shardex.store.backup import RESTORE_MARKER_KEY
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
from tests.support import run_shardex, wait_until


async def complete_prompt(client, model_name):
    return await client.post_json("/v1/completions", {"model": model_name, "prompt": [1, 2, 3], "max_tokens": 2})


async def test_restore_keeps_credit_and_undoes_no_revocation_or_conviction(tmp_path):
    options = LocalClusterOptions(tmp_path / "co-op", standin_count=2, member_count=10)
    async with start_local_cluster(options) as cluster:
        description, registry = cluster.description, cluster.registry
        arguments = [tmp_path / "backup", "--data-dir", cluster.list_nodes(Role.COORDINATOR)[0].data_dir]
        revocation = Revocation(RevocationKind.MANIFEST, description.models[1].manifest_id)
        async with ApiClient(description.api_urls, description.api_key) as client:
            saved_completion = await complete_prompt(client, "standin-0")
            await asyncio.to_thread(run_shardex, "store", "backup", *arguments)
            convicted_id = (await complete_prompt(client, "standin-1"))["shardex"]["jobs"][0]["member_id"]
        await registry.convict(convicted_id, "test", b"")
        await registry.revoke(revocation)
        trust_paths = list(options.data_directory.glob("nodes/member-*/trust.msgpack"))
        subject_ids = [revocation.subject_id.encode(), convicted_id.encode()]
        await wait_until(lambda: any(all(each in path.read_bytes() for each in subject_ids) for path in trust_paths))

    assert "not empty" in run_shardex("store", "restore", *arguments, expected_status=1)
    for path in options.data_directory.glob("store.sqlite*"):
        path.unlink()
    assert "2 API keys and 0 unused invitations have expired" in run_shardex("store", "restore", *arguments)

    async with start_local_cluster(options) as cluster:
        assert await cluster.registry.revocations.get(revocation.key)
        assert await cluster.registry.convictions.get(convicted_id)
        async with ApiClient(cluster.description.api_urls, description.admin_key) as client:
            with pytest.raises(ApiError, match="expired"):
                await complete_prompt(client, "standin-0")
        async with ApiClient(cluster.description.api_urls, cluster.description.admin_key) as client:
            with pytest.raises(ApiError, match="HTTP 410"):
                await complete_prompt(client, "standin-1")
            for completion in (saved_completion, await complete_prompt(client, "standin-0")):
                jobs = (await client.get_json(f"/v1/requests/{completion['id']}"))["jobs"]
                assert jobs == [job | {"state": "pending"} for job in completion["shardex"]["jobs"]]
            assert (await client.get_json("/v1/ledger"))["is_conserved"]


async def test_services_and_commands_refuse_an_interrupted_restore(tmp_path):
    operator_directory, replica_directory = tmp_path / "operator", tmp_path / "replica"
    cluster = ("--cluster", operator_directory / "cluster.json")
    run_shardex("init", "--data-dir", operator_directory, "--coordinator", "127.0.0.1:8401")
    run_shardex("provision", "replica", *cluster, "--address", "127.0.0.1:8402", "--output-dir", replica_directory)
    async with Operator(operator_directory).open_registry() as registry:
        await registry.store.transact({}, {RESTORE_MARKER_KEY: b"digest"})
    assert "interrupted restore" in run_shardex("revoke", "--member", "0" * 64, "--force", *cluster, expected_status=1)
    assert "interrupted restore" in run_shardex("replica", "--data-dir", replica_directory, expected_status=1)


@pytest.mark.parametrize(("arguments", "expected_state"), [((), "expired"), (("--keep-access",), "unused")])
def test_restore_expires_unused_invitations_unless_nothing_changed(tmp_path, arguments, expected_state):
    run_shardex("init", "--data-dir", tmp_path, "--coordinator", "127.0.0.1:8401")
    run_shardex("invite", "--cluster", tmp_path)
    run_shardex("store", "backup", tmp_path / "backup", "--data-dir", tmp_path)
    (tmp_path / "store.sqlite").unlink()
    run_shardex("store", "restore", tmp_path / "backup", "--data-dir", tmp_path, *arguments)
    assert expected_state in run_shardex("invitation", "list", "--cluster", tmp_path)


def test_operator_directory_takes_a_store_on_other_hosts_and_keeps_its_authority(tmp_path):
    def create_store(first_port, **options):
        nodes = [f"--node=127.0.0.1:{first_port + offset}" for offset in (0, 3, 6)]
        return run_shardex("store", "init", "--output-dir", tmp_path, *nodes, **options)

    create_store(2000)
    run_shardex("init", "--data-dir", tmp_path, "--coordinator", "127.0.0.1:8401")
    authority, credentials = ((tmp_path / name).read_text() for name in ("authority.key", "store-credentials.json"))
    assert "already holds" in create_store(2000, expected_status=1)
    create_store(3000)
    assert "127.0.0.1:3000" in run_shardex("init", "--data-dir", tmp_path, "--coordinator", "127.0.0.1:8401")
    assert (tmp_path / "authority.key").read_text() == authority
    assert [path.read_text() for path in tmp_path.glob("previous-store-*/store-credentials.json")] == [credentials]
