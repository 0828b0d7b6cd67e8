"""Time from a signer's revocation to each member's refusal. Run: python -m benchmarks.revocation

Members cache about 50,000 small shards of one signer's models, while another signer's model serves requests.
One member is cut off just before the revocation. A refusal's time is that of its line in the member's log,
which is written after the member has stopped its transfers and jobs.
"""

import argparse
import asyncio
import datetime
import json
import statistics
import tempfile
import time
from pathlib import Path
from unittest import mock

import uvloop
from msgspec.structs import replace

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.client import provision_publisher
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.manifest.merkle import compute_root, hash_leaf
from shardex.manifest.schema import Shard
from shardex.model.checkpoints.packing import PackedModel, pack_model
from shardex.model.standin import write_standin
from shardex.node.publishing import publish_model
from shardex.node.runtime import open_node
from shardex.testing.faults.partition import partition_node
from shardex.trust.identity import Role
from shardex.trust.manifest_signing import sign_manifest
from shardex.trust.revocation import Revocation, RevocationKind

MODEL_COUNT = 5
SHARD_SIZE_BYTES = 2688
PARTITION_DURATION_S = 26


def pack_in_small_shards(directory, name, identity, *_):
    """Pack as `publish` does, but with one small chunk per shard, so that 50,000 shards need little disk."""
    manifest, files, _ = pack_model(directory, name, identity)
    leaves = {}

    def split_file(entry):
        content = memoryview(bytearray(entry.size_bytes))
        files[entry.path].read_into(content, 0)
        shards = []
        for start in range(0, len(content), SHARD_SIZE_BYTES):
            chunk = content[start : start + SHARD_SIZE_BYTES]
            shards.append(Shard(compute_root([hash_leaf(chunk)]), len(chunk)))
            leaves[shards[-1].root] = [hash_leaf(chunk)]
        return replace(entry, shards=tuple(shards))

    content = replace(
        manifest.content,
        blocks=tuple(replace(block, file=split_file(block.file)) for block in manifest.content.blocks),
        metadata_files=tuple(map(split_file, manifest.content.metadata_files)),
        chunk_size_bytes=SHARD_SIZE_BYTES,
    )
    return PackedModel(sign_manifest(content, identity), files, leaves)


async def publish_models(cluster):
    directory = cluster.options.data_directory / "second-publisher"
    async with open_node(await provision_publisher(cluster.operator, cluster.registry, directory), directory) as node:
        for index in range(1, MODEL_COUNT + 1):
            write_standin(directory / f"model-{index}", "tiny", index)
            with mock.patch("shardex.node.publishing.pack_model", pack_in_small_shards):
                await publish_model(node, directory / f"model-{index}", f"revoked-{index}")
        return node.node_id


async def send_requests(client, latencies_s, failures):
    while True:
        started_at_s = time.monotonic()
        try:
            await client.post_json("/v1/completions", {"model": "standin-0", "prompt": "a b c", "max_tokens": 4})
            latencies_s.append(time.monotonic() - started_at_s)
        except ApiError as error:
            failures.append(str(error))
        await asyncio.sleep(0.05)


def find_log_time_s(node, text, after_s):
    for line in Path(node.data_dir, "node.log").read_text().splitlines():
        if text in line and (time_s := datetime.datetime.fromisoformat(json.loads(line)["time"]).timestamp()) > after_s:
            return time_s
    raise RuntimeError(f"{node.data_dir} never logged {text!r}")


def count_shards(nodes):
    return sum(1 for node in nodes for _ in Path(node.data_dir, "cache").iterdir())


async def measure_revocation(cluster, member_count):
    signer_id = await publish_models(cluster)
    for _ in range(member_count - len(cluster.list_nodes(Role.MEMBER))):
        await cluster.add_member()
        await asyncio.sleep(0.2)
    await cluster.wait_until_ready()
    records, other_id = cluster.registry.members.rows, cluster.description.models[0].manifest_id
    cut_off, *connected = [
        node for node in cluster.list_nodes(Role.MEMBER) if records[node.id].block.manifest_id != other_id
    ]
    shard_count = count_shards([cut_off, *connected])
    other_pids = [node.pid for node in cluster.description.nodes if node is not cut_off]
    latencies_s, failures = [], []
    async with ApiClient(cluster.description.api_urls, cluster.description.api_key) as client:
        traffic = asyncio.create_task(send_requests(client, latencies_s, failures))
        partition = asyncio.create_task(
            asyncio.to_thread(partition_node, [cut_off.pid], other_pids, 0, PARTITION_DURATION_S)
        )
        await asyncio.sleep(0.5)
        revoked_at_s = time.time()
        await cluster.registry.revoke(Revocation(RevocationKind.SIGNER, signer_id))
        await partition
        traffic.cancel()
    delays_s = [find_log_time_s(node, "is revoked", revoked_at_s) - revoked_at_s for node in connected]
    print(
        f"{shard_count} shards on {len(connected) + 1} members; "
        f"connected: median {statistics.median(delays_s):.2f} s, slowest {max(delays_s):.2f} s; "
        f"cut off: {find_log_time_s(cut_off, 'lease expired', revoked_at_s) - revoked_at_s:.1f} s; "
        f"other model: {len(latencies_s)} answered, {len(failures)} failed, slowest {max(latencies_s):.2f} s; "
        f"{count_shards(connected)} shards of any model left on the connected members"
    )


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=185)
    parser.add_argument("--store", default="etcd")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        async with start_local_cluster(LocalClusterOptions(Path(directory), store=arguments.store)) as cluster:
            await measure_revocation(cluster, arguments.members)


if __name__ == "__main__":
    uvloop.run(main())
