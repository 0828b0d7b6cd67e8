"""Like create_fixture.py, for a co-op of release 066d9f5 that stops with unfinished work; see test_unsettled_data.py.

    PYTHONPATH=/tmp/release/src python tests/upgrade/create_unsettled_fixture.py sqlite release-066d9f5-sqlite.tar.xz

It has two cells, each with one gateway and two chains. All credit is pending, members of cell 1 have a dispute, and
a check of cell 0 is open. Some receipts are archived, and the last ones are beyond the checkpoint.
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

from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.model import standin
from shardex.node.config import update_config
from shardex.store.server import provisioning
from shardex.store.server.config import StoreNodeAddress
from shardex.trust import certificates
from shardex.trust.identity import Role

# etcd stores its peers' ports, so they must be outside the range that tests allocate.
ETCD_ADDRESSES = [StoreNodeAddress("127.0.0.1", *range(port, port + 3)) for port in (7411, 7414, 7417)]


async def create_dispute(cluster, user, admin, request_ids):
    members = (await admin.get_json("/v1/members"))["data"]
    colluder_ids = {each["id"] for each in members if each["cell"] == 1 and each["block_index"] in (1, 2)}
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


async def record_responses(cluster, users, admin):
    request_ids = []
    await users[0].post_json("/v1/transfers", TRANSFER)
    for user in users * 6:
        await send_request(user, request_ids)
    await wait_for_checks(admin)
    await create_dispute(cluster, users[1], admin, request_ids)
    assert list(Path("co-op").glob("nodes/*/archive/*"))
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
    options = LocalClusterOptions(Path("co-op"), models=("model",), member_count=16, cell_count=2, store=store)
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
