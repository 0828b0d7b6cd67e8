"""Publishing and fetching, against a running co-op."""

import asyncio
import contextlib
import json
import os
import signal
from pathlib import Path

import pytest
from msgspec.structs import replace

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.client import open_client_node, open_publisher_node
from shardex.errors import NotFoundError, OverloadedError, UnauthorizedError, UnavailableError, VerificationError
from shardex.manifest.schema import CHUNK_SIZE_BYTES
from shardex.model.checkpoints.packing import PackingOptions
from shardex.model.job import Sampling
from shardex.model.reference import ReferenceModel
from shardex.model.standin import write_standin
from shardex.node import publishing
from shardex.node.config import update_config
from shardex.node.export import export_model
from shardex.node.loading import read_file
from shardex.node.messages import ListReplicas
from shardex.node.publishing import publish_model
from shardex.node.replication import ReplicateModel
from shardex.registry.replicas import list_holders
from shardex.trust.identity import Identity, Role
from shardex.trust.manifest_signing import sign_manifest
from tests.support import run_shardex, wait_until


@pytest.fixture
def model_directory(tmp_path):
    write_standin(tmp_path / "source", "small", 7)
    return tmp_path / "source"


@pytest.mark.parametrize(("dtype", "is_tied"), [("bfloat16", True), ("float16", False)])
def test_fetched_model_equals_the_published_one_in_transformers(
    shared_cluster, model_directory, tmp_path, dtype, is_tied
):
    import torch
    import transformers

    config = transformers.AutoConfig.from_pretrained(
        model_directory, tie_word_embeddings=is_tied, num_key_value_heads=2
    )
    (model_directory / "model.safetensors").unlink()
    transformers.AutoModelForCausalLM.from_config(config, dtype=getattr(torch, dtype)).save_pretrained(
        model_directory, max_shard_size="4MB"
    )
    assert len(list(model_directory.glob("*.safetensors"))) > 1
    options = ["--cluster", shared_cluster.cluster_path, "--json"]
    (tmp_path / ".copy.partial/model").mkdir(parents=True)  # As a killed fetch leaves it.
    (tmp_path / ".copy.partial/model/config.json").write_text("stale" * 1000)

    published = json.loads(run_shardex("publish", model_directory, "--name", dtype, "--blocks", 5, *options))
    fetched = json.loads(run_shardex("fetch", dtype, "--output-dir", tmp_path / "copy", *options))

    assert fetched == published
    assert fetched["block_count"] == 5
    assert sorted(os.listdir(tmp_path)) == ["copy", "source"]
    expected, actual = (
        transformers.AutoModelForCausalLM.from_pretrained(path).state_dict()
        for path in (model_directory, tmp_path / "copy")
    )
    torch.testing.assert_close(actual, expected, rtol=0, atol=0)
    assert transformers.AutoTokenizer.from_pretrained(tmp_path / "copy").chat_template
    assert json.loads(run_shardex("publish", tmp_path / "copy", "--name", dtype, "--blocks", 5, *options)) == published


def test_revoked_weights_are_refused_with_other_blocks(shared_cluster, model_directory, tmp_path):
    option = ("--cluster", shared_cluster.cluster_path)

    def publish_directory(directory, block_count, *arguments, expected_status=0):
        arguments = ("--name", "revoked-blocks", "--blocks", block_count, "--immediate", "--json", *arguments)
        return run_shardex("publish", directory, *arguments, *option, expected_status=expected_status)

    revoked_id = json.loads(publish_directory(model_directory, 4))["manifest_id"]
    run_shardex("revoke", "--manifest", revoked_id, *option)
    expected = f"manifest_id={revoked_id}, with the same name and weights, is revoked"
    assert expected in publish_directory(model_directory, 5, expected_status=1)
    publish_directory(model_directory, 5, "--allow-revoked-weights")
    publish_directory(model_directory, 6)  # The name still serves these weights.
    write_standin(tmp_path / "other", "small", 8)
    publish_directory(tmp_path / "other", 5)


async def test_kv_dtype_is_part_of_the_manifest(shared_cluster, model_directory):
    description = shared_cluster.description
    for name, options in (("default-kv", []), ("int16-kv", ["--kv-dtype", "int16"])):
        arguments = ("publish", model_directory, "--name", name, "--cluster", shared_cluster.cluster_path, *options)
        await asyncio.to_thread(run_shardex, *arguments)
    async with ApiClient(description.api_urls, description.api_key) as client:

        async def get_kv_dtypes():
            kv_dtypes = {model["id"]: model["kv_dtype"] for model in (await client.get_json("/v1/models"))["data"]}
            return kv_dtypes if "int16-kv" in kv_dtypes else None

        kv_dtypes = await wait_until(get_kv_dtypes)
    assert [kv_dtypes[name] for name in ("standin-0", "default-kv", "int16-kv")] == ["int16", "float32", "int16"]


async def test_quantized_model_answers_as_its_fetched_copy_does(start_cluster, model_directory, tmp_path):
    cluster = await start_cluster(member_count=12)
    options = ["--cluster", cluster.cluster_path, "--json"]
    output = await asyncio.to_thread(
        run_shardex, "publish", model_directory, "--quantize", "q4", "--blocks", 4, *options
    )
    name = f"{model_directory}:q4"
    assert json.loads(output)["size_bytes"] < (model_directory / "model.safetensors").stat().st_size / 5
    await asyncio.to_thread(run_shardex, "fetch", name, "--output-dir", tmp_path / "copy", *options)
    body = {"model": name, "prompt": [5, 6], "temperature": 0, "ignore_eos": True, "return_token_ids": True}
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:

        async def request_completion():
            with contextlib.suppress(ApiError):
                return await client.post_json("/v1/completions", body | {"max_tokens": 16, "verification": "full"})

        token_ids = (await wait_until(request_completion))["choices"][0]["token_ids"]
    assert len(token_ids) == 16
    assert ReferenceModel(tmp_path / "copy").check_tokens([5, 6], token_ids, Sampling())


def test_fetch_names_the_cause_and_changes_no_file(shared_cluster, tmp_path):
    options = ["--output-dir", tmp_path, "--cluster", shared_cluster.cluster_path]
    (tmp_path / "notes.txt").write_text("kept")
    assert "not an empty directory" in run_shardex("fetch", "standin-0", *options, expected_status=1)
    assert "'absent' is not published" in run_shardex("fetch", "absent", *options, expected_status=1)
    assert os.listdir(tmp_path) == ["notes.txt"]


async def test_shards_that_rot_before_a_load_are_fetched_again(shared_cluster, model_directory):
    async with open_publisher_node(shared_cluster.cluster_path) as node:
        manifest = await publish_model(
            node, model_directory, "rot", PackingOptions(shard_size_bytes=2 * CHUNK_SIZE_BYTES)
        )
    file = manifest.content.blocks[0].file
    async with open_client_node(shared_cluster.cluster_path) as node:
        expected = bytes(await read_file(node, manifest, file))
        paths = list((node.data_directory / "cache").iterdir())
        assert len(paths) == 4
        for path in paths:
            path.write_bytes(bytes(path.stat().st_size))
        assert await read_file(node, manifest, file) == expected


async def test_source_edited_during_the_upload_is_not_published(shared_cluster, model_directory):
    def edit_source(phase, completed_bytes, total_bytes):
        if phase == "hashing" and completed_bytes == total_bytes:
            with (model_directory / "model.safetensors").open("r+b") as file:
                file.seek(-8, os.SEEK_END)
                file.write(bytes(8))

    async with open_publisher_node(shared_cluster.cluster_path) as node:
        with pytest.raises(VerificationError, match="changed while"):
            await publish_model(node, model_directory, "edited", on_progress=edit_source)
        with pytest.raises(NotFoundError):
            await node.resolve_model("edited")


async def test_model_outlives_its_publisher_and_one_of_three_replicas(
    start_cluster, model_directory, tmp_path, monkeypatch
):
    cluster = await start_cluster(standin_count=0, member_count=0, replica_count=3)
    async with open_publisher_node(cluster.cluster_path) as node:
        manifest = await publish_model(node, model_directory, "model")
    replicas = cluster.list_nodes(Role.REPLICA)
    cached_names = [path.name for replica in replicas for path in (Path(replica.data_dir) / "cache").iterdir()]
    copy_counts = [sum(file.shards[0].root in name for name in cached_names) for file in manifest.content.files]
    assert copy_counts == [2] * 6 + [3] * 3

    os.kill(replicas[0].pid, signal.SIGKILL)
    await cluster.restart_node(replicas[1])
    async with open_client_node(cluster.cluster_path) as node:
        await export_model(node, manifest, tmp_path / "copy")
    assert (tmp_path / "copy/tokenizer.json").read_bytes() == (model_directory / "tokenizer.json").read_bytes()

    # After a timeout, a publisher continues without a dead replica, which catches up when it returns.
    monkeypatch.setattr(publishing, "UNREACHABLE_REPLICA_TIMEOUT_S", 0.5)
    write_standin(model_directory, "tiny", 4)
    async with open_publisher_node(cluster.cluster_path) as node:
        manifest = await publish_model(node, model_directory, "model")
    await cluster.restart_node(replicas[0])
    root = manifest.content.metadata_files[0].shards[0].root
    await wait_until(lambda: list((Path(replicas[0].data_dir) / "cache").glob(f"{root}*")))


async def test_publisher_waits_for_the_second_copy_during_a_short_replica_outage(
    start_cluster, model_directory, caplog
):
    cluster = await start_cluster(standin_count=0, member_count=0, replica_count=2)
    replica = cluster.list_nodes(Role.REPLICA)[0]
    os.kill(replica.pid, signal.SIGKILL)
    complete_poll_count = 0

    def count_complete_polls(phase, completed_bytes, total_bytes):
        nonlocal complete_poll_count
        complete_poll_count += phase == "uploading" and 0 < completed_bytes == total_bytes

    async with open_publisher_node(cluster.cluster_path) as node:
        task = asyncio.create_task(publish_model(node, model_directory, "model", on_progress=count_complete_polls))
        await wait_until(lambda: task.done() or complete_poll_count > 4)
        assert not task.done()
        assert caplog.text.count("waiting up to 60 s for an unreachable replica") == 1
        await cluster.restart_node(replica)
        manifest = await task
    cached_roots = {path.name.partition(".")[0] for path in (Path(replica.data_dir) / "cache").iterdir()}
    assert cached_roots == {shard.root for file in manifest.content.files for shard in file.shards}


async def test_name_is_not_registered_unless_a_replica_holds_the_model(start_cluster, model_directory, monkeypatch):
    cluster = await start_cluster(standin_count=0, member_count=0)
    (replica,) = cluster.list_nodes(Role.REPLICA)
    update_config(Path(replica.data_dir), Role.REPLICA, {"max_disk_bytes": 10 << 20})
    await cluster.restart_node(replica)
    async with open_publisher_node(cluster.cluster_path) as node:
        with pytest.raises(OverloadedError, match="quota_bytes"):
            await publish_model(node, model_directory, "model")
        await cluster.stop_node(replica)
        monkeypatch.setattr(publishing, "STALL_TIMEOUT_S", 0.5)
        with pytest.raises(UnavailableError, match="reachable_replica_count=0"):
            await publish_model(node, model_directory, "model")
    await cluster.registry.refresh()
    assert not cluster.registry.models.rows


async def test_blocks_that_do_not_fit_a_replica_go_to_the_others(start_cluster, model_directory):
    cluster = await start_cluster(standin_count=0, member_count=0, replica_count=3)
    small_replica, *other_replicas = cluster.list_nodes(Role.REPLICA)
    update_config(Path(small_replica.data_dir), Role.REPLICA, {"max_disk_bytes": 300_000})
    await cluster.restart_node(small_replica)
    async with open_publisher_node(cluster.cluster_path) as node:
        manifest = await publish_model(node, model_directory, "model")
    for replica in other_replicas:
        cached_roots = {path.name.partition(".")[0] for path in (Path(replica.data_dir) / "cache").iterdir()}
        assert cached_roots == {shard.root for file in manifest.content.files for shard in file.shards}
    await cluster.registry.refresh()
    for block_index in range(len(manifest.content.blocks)):
        assert small_replica.id not in list_holders(cluster.registry, manifest.manifest_id, block_index)


async def test_replica_refuses_a_manifest_of_a_signer_that_is_not_enrolled(shared_cluster):
    stranger = Identity.generate()
    async with open_publisher_node(shared_cluster.cluster_path) as node:
        content = (await node.resolve_model("standin-0")).content
        signed = sign_manifest(replace(content, signer_id=stranger.node_id), stranger).signed
        (address,) = await node.call_coordinator(ListReplicas())
        connection = await node.endpoint.connect(address.host, address.port)
        with pytest.raises(UnauthorizedError, match=stranger.node_id):
            await connection.call(ReplicateModel(signed), 30)


async def test_name_moves_without_a_failed_request_and_can_be_unpublished(start_cluster, tmp_path):
    cluster = await start_cluster(member_count=8)
    write_standin(tmp_path / "next", "tiny", 5)
    body = {"model": "standin-0", "prompt": "a request", "max_tokens": 8}
    manifest_ids = []
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:

        async def send_requests_until_moved():
            response = await client.post_json("/v1/completions", body)
            manifest_ids.append(response["shardex"]["manifest_id"])
            assert len((await client.get_json("/v1/models"))["data"]) == 1
            await cluster.registry.refresh()
            blocks = [member.block for member in cluster.registry.members.rows.values() if member.is_admitted]
            return [block.manifest_id for block in blocks] == [manifest_ids[-1]] * 8 and len(set(manifest_ids)) == 2

        requests = asyncio.create_task(wait_until(send_requests_until_moved))
        async with open_publisher_node(cluster.cluster_path) as node:
            manifest = await publish_model(node, tmp_path / "next", "standin-0")
        await requests
        assert manifest_ids[-1] == manifest.manifest_id
        events = client.stream_events("/v1/completions", {**body, "max_tokens": 3000, "ignore_eos": True})
        await anext(events)
        await asyncio.to_thread(run_shardex, "unpublish", "standin-0", "--cluster", cluster.cluster_path)
        assert [event async for event in events][-1]["shardex"]["manifest_id"] == manifest.manifest_id

        async def is_unlisted():
            return not (await client.get_json("/v1/models"))["data"]

        await wait_until(is_unlisted)
        with pytest.raises(ApiError, match="HTTP 404"):
            await client.post_json("/v1/completions", body)
    await cluster.registry.refresh()
    assert not cluster.registry.revocations.rows
