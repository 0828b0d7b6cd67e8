"""Runs a small co-op with the installed version of shardex, and archives its data for test_released_data.py.

    git worktree add /tmp/release RELEASE_COMMIT
    PYTHONPATH=/tmp/release/src python tests/upgrade/create_fixture.py tests/upgrade/release-VERSION.tar.xz

The archive holds `co-op/` (the store and every node's data directory), `model/`, `store.backup`, `evidence.msgpack` and
`responses.json`, which maps API paths to that version's responses. Its keys are generated here and protect nothing.
"""

import asyncio
import contextlib
import datetime
import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.model import standin
from shardex.node.directory import NodeDirectory, load_key
from shardex.trust import certificates
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind

VALIDITY = datetime.timedelta(days=1000 * 365)
OMITTED_NAMES = ("node.log", "options.json", "behavior.jsonl")  # Logs, and absolute paths.
OPTIONS = LocalClusterOptions(Path("co-op"), models=("model",), member_count=8, behaviors=((1, "skip=0.5"),))
TRANSFER = {"to_account_id": "admin", "credit": 700, "transfer_id": "released-transfer"}


def run_command(*arguments):
    subprocess.run([sys.executable, "-m", "shardex", *arguments], check=True)


async def send_request(client, request_ids):
    body = {"model": "model", "prompt": [3, 4, 5, len(request_ids) % 1000], "max_tokens": 2, "ignore_eos": True}
    with contextlib.suppress(ApiError):
        request_ids.append((await client.post_json("/v1/completions", body))["id"])


async def wait_for_checks(admin):
    await asyncio.sleep(2)
    while (await admin.get_json("/v1/audits"))["oldest_unresolved_s"]:
        await asyncio.sleep(0.5)


async def record_responses(cluster, user, admin):
    """Produce a transfer, a limited key, a conviction, a revocation, archived receipts and unsettled receipts."""
    await user.post_json("/v1/transfers", TRANSFER)
    await asyncio.to_thread(run_command, "api-key", "create", "admin", "--max-credit", "5000", "--cluster", "co-op")
    request_ids, states = [], set()
    while len(request_ids) < 20 or "convicted" not in states:
        await send_request(user, request_ids)
        states = {member["state"] for member in (await admin.get_json("/v1/members"))["data"]}
    await cluster.registry.revoke(Revocation(RevocationKind.SIGNER, "ab" * 32))
    await wait_for_checks(admin)
    await asyncio.sleep(12)  # Two rounds of the archiver.
    assert list(Path("co-op").glob("nodes/*/archive/*"))
    await cluster.stop_node(cluster.list_nodes(Role.COORDINATOR)[0])
    for _ in range(3):
        await send_request(user, request_ids)
    await wait_for_checks(admin)
    await cluster.registry.refresh()
    (convicted_id,) = cluster.registry.convictions.rows
    Path("evidence.msgpack").write_bytes(await cluster.registry.read_evidence(convicted_id))
    paths = ["/v1/models", "/v1/members", "/v1/balances", "/v1/audits", "/v1/status"]
    paths += [f"/v1/members/{convicted_id}/tainted-requests", *(f"/v1/requests/{each}" for each in request_ids)]
    return {path: await admin.get_json(path) for path in paths}


async def run_cluster():
    async with (
        start_local_cluster(OPTIONS) as cluster,
        ApiClient(cluster.description.api_urls, cluster.description.api_key) as user,
        ApiClient(cluster.description.api_urls, cluster.description.admin_key) as admin,
    ):
        Path("responses.json").write_text(json.dumps(await record_responses(cluster, user, admin), indent=1))


def extend_member_certificates():
    """The launcher reissues the other nodes' certificates at every start."""
    authority = certificates.Authority(load_key(NodeDirectory(Path("co-op/operator")).authority_key_path))
    for directory in map(NodeDirectory, Path("co-op").glob("*/member-*")):
        identity = directory.load_or_create_identity()
        directory.save_certificate(identity, *authority.issue_certificate(identity.node_id, Role.MEMBER, VALIDITY))


def filter_entry(entry):
    entry.uname = entry.gname = ""
    return None if Path(entry.name).name in OMITTED_NAMES else entry


def create_fixture(archive_path):
    certificates.AUTHORITY_VALIDITY, certificates.MAX_CLOCK_SKEW = VALIDITY, datetime.timedelta(days=30 * 365)
    standin.STANDIN_SIZES["tiny"] = (1, 16, 32)
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        standin.write_standin(Path("model"), "tiny", 0)
        asyncio.run(run_cluster())
        extend_member_certificates()
        run_command("store", "backup", "store.backup", "--data-dir", "co-op/nodes/coordinator-0")
        with tarfile.open(archive_path, "w:xz") as archive:
            archive.add(".", filter=filter_entry)


if __name__ == "__main__":
    create_fixture(Path(sys.argv[1]).absolute())
