"""Like create_fixture.py, for a co-op of release de4456cf that stops with unfinished work; see test_unsettled_data.py.

    PYTHONPATH=/tmp/release/src python tests/upgrade/create_unsettled_fixture.py sqlite release-de4456cf-sqlite.tar.xz

It has eight gateways, and a model with an int16 cache. All credit is pending, two members have a dispute, a stream was
closed and continued, a pool is open, and so is a check. The last receipts are beyond the checkpoint.
The archives of 066d9f5, with two cells, come from this file as of de4456cf.
"""

import asyncio
import contextlib
import datetime
import json
import os
import signal
import sys
import tarfile
import tempfile
from pathlib import Path

import create_fixture
from create_fixture import TRANSFER, VALIDITY, run_command, send_request, wait_for_checks

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.ledger.request_id import compute_writer_id
from shardex.model import standin
from shardex.node.config import update_config
from shardex.store.interface import Selector
from shardex.store.server import provisioning
from shardex.store.server.config import StoreNodeAddress
from shardex.trust import certificates
from shardex.trust.identity import Role

# etcd stores its peers' ports, so they must be outside the range that tests allocate.
ETCD_ADDRESSES = [StoreNodeAddress("127.0.0.1", *range(port, port + 3)) for port in (7411, 7414, 7417)]


async def create_dispute(cluster, user, admin, request_ids):
    members = (await admin.get_json("/v1/members"))["data"]
    colluder_ids = {each["id"] for each in members if each["block_index"] in (1, 2)}
    assert colluder_ids
    for node in cluster.list_nodes(Role.MEMBER):
        if node.id in colluder_ids:
            update_config(Path(node.data_dir), Role.MEMBER, {"behavior": "collude=1"})
            await cluster.restart_node(node)
    while not any(each["state"] == "suspended" for each in (await admin.get_json("/v1/members"))["data"]):
        await send_request(user, request_ids)
        await asyncio.sleep(1)
    while any(each["state"] == "suspended" for each in (await admin.get_json("/v1/members"))["data"]):
        await asyncio.sleep(1)
    assert any(each["is_disputed"] for each in (await admin.get_json("/v1/members"))["data"])
    await asyncio.gather(
        *(cluster.stop_node(each) for each in cluster.list_nodes(Role.MEMBER) if each.id in colluder_ids)
    )
    for _ in range(4):
        await cluster.add_member()
    await wait_for_answer(user, request_ids)


async def wait_for_answer(user, request_ids):
    request_count = len(request_ids)
    while len(request_ids) == request_count:
        await asyncio.sleep(1)
        await send_request(user, request_ids)


async def create_close(cluster, users, request_ids):
    """Kill the scheduler of a stream whose client is at another gateway."""
    gateways = cluster.list_nodes(Role.GATEWAY)
    (index,) = (index for index, each in enumerate(gateways) if request_ids[-1].startswith(compute_writer_id(each.id)))
    body = {"model": "model", "prompt": [3, 4], "max_tokens": 1500, "ignore_eos": True}
    event_count = 0
    with contextlib.suppress(ApiError):
        async for event in users[index - 1].stream_events("/v1/completions", body):
            if (event_count := event_count + 1) == 20:
                os.kill(gateways[index].pid, signal.SIGKILL)
                request_ids.append(event["id"])
    await cluster.restart_node(gateways[index])
    await asyncio.sleep(15)  # Until it serves again, and placement has balanced the members.


async def has_keys(cluster, prefix):
    return bool((await cluster.registry.store.read(Selector(prefix, is_prefix=True))).entries)


async def record_responses(cluster, users, admin):
    request_ids = []
    await users[0].post_json("/v1/transfers", TRANSFER)
    for user in users:
        await send_request(user, request_ids)
    await wait_for_checks(admin)
    await create_dispute(cluster, users[1], admin, request_ids)
    while not await has_keys(cluster, "ledger/continuation/"):
        await create_close(cluster, users, request_ids)
        await wait_for_answer(users[0], request_ids)
    for user in users * 2:
        await send_request(user, request_ids)
    assert await has_keys(cluster, "ledger/pooled/") and list(Path("co-op").glob("nodes/*/archive/*"))
    for node in cluster.list_nodes(Role.COORDINATOR):
        await cluster.stop_node(node)
    await send_request(users[0], request_ids)
    await wait_for_checks(admin)
    paths = [f"/v1/requests/{each}" for each in request_ids]
    responses = {path: await admin.get_json(path) for path in paths}  # A replica holds the only running archive.
    for node in cluster.list_nodes(Role.REPLICA):
        os.kill(node.pid, signal.SIGSTOP)
    while not (await admin.get_json("/v1/audits"))["oldest_unresolved_s"]:
        await send_request(users[0], request_ids)
    paths = ["/v1/members", "/v1/balances", *(f"/v1/requests/{each}" for each in request_ids[len(paths) :])]
    responses |= {path: await admin.get_json(path) for path in paths}
    for node in cluster.list_nodes(Role.REPLICA):
        os.kill(node.pid, signal.SIGKILL)
    await asyncio.gather(*map(cluster.stop_node, cluster.list_nodes(Role.GATEWAY)))
    await asyncio.to_thread(run_command, "store", "backup", "store.backup", "--data-dir", "co-op/nodes/coordinator-0")
    return responses


async def run_cluster(store):
    options = LocalClusterOptions(Path("co-op"), models=("model",), member_count=4, gateway_count=8, store=store)
    async with start_local_cluster(options) as cluster, contextlib.AsyncExitStack() as resources:
        urls, description = cluster.description.api_urls, cluster.description
        users = [await resources.enter_async_context(ApiClient([url], description.api_key)) for url in urls]
        admin = await resources.enter_async_context(ApiClient(urls, description.admin_key))
        Path("responses.json").write_text(json.dumps(await record_responses(cluster, users, admin), indent=1))


def main(store, archive_path):
    certificates.AUTHORITY_VALIDITY, certificates.MAX_CLOCK_SKEW = VALIDITY, datetime.timedelta(days=30 * 365)
    provisioning._Authority.__init__.__defaults__ = ("shardex store authority", provisioning._UNLIMITED_VALIDITY)
    standin.STANDIN_SIZES["tiny"] = (1, 16, 32)
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        standin.write_standin(Path("model"), "tiny", 0)
        if store == "etcd":
            provisioning.create_store_cluster(Path("co-op/operator"), ETCD_ADDRESSES)
        asyncio.run(run_cluster(store))
        create_fixture.extend_member_certificates()
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(".", filter=create_fixture.filter_entry)


if __name__ == "__main__":
    main(sys.argv[1], Path(sys.argv[2]).absolute())
