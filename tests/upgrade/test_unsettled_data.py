"""Co-ops with pending credit, an open check and a dispute; see create_unsettled_fixture.py."""

import contextlib
import fcntl
import json
import tarfile
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import start_local_cluster
from shardex.cluster.processes import PortAllocator
from tests.store.etcd_cluster import require_etcd
from tests.support import wait_until
from tests.upgrade.test_released_data import OPTIONS


@pytest.fixture(params=["066d9f5-sqlite", "066d9f5-etcd", "de4456cf-sqlite", "de4456cf-etcd"])
def options(tmp_path, request, monkeypatch):
    release, store = request.param.split("-")
    allocate_port = PortAllocator.allocate_port
    monkeypatch.setattr(PortAllocator, "allocate_port", lambda ports, _=0, count=1: allocate_port(ports, 0, count))
    with tarfile.open(Path(__file__).with_name(f"release-{request.param}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.4 added it.
        archive.extractall(tmp_path)
    with contextlib.chdir(tmp_path), open(Path(tempfile.gettempdir()) / "shardex-etcd-fixture.lock", "w") as lock_file:
        if store == "etcd":
            require_etcd()
            fcntl.flock(lock_file, fcntl.LOCK_EX)  # Its disks name fixed ports.
        yield replace(OPTIONS, store=store, gateway_count=2 if release == "066d9f5" else 8)


def summarize_members(members):
    credit_names = "pending_credit", "settled_credit", "voided_credit"
    return {each["id"]: (each["job_count"], sum(each[name] for name in credit_names)) for each in members}


def summarize_jobs(request):
    return [(job["member_id"], job["block_index"], job["credit"]) for job in request["jobs"]]


async def test_open_check_and_dispute_are_decided_after_the_upgrade(options):
    """The colluders restart as honest members, and so supply the edge that convicts at least one of them."""
    released_responses = json.loads(Path("responses.json").read_text())
    released_members = released_responses.pop("/v1/members")["data"]
    released_balances = {each["account_id"]: each for each in released_responses.pop("/v1/balances")["data"]}
    async with (
        start_local_cluster(options) as cluster,
        ApiClient(cluster.description.api_urls, cluster.description.admin_key) as admin,
    ):

        async def list_decided_members():
            is_open = (await admin.get_json("/v1/audits"))["oldest_unresolved_s"]
            members = (await admin.get_json("/v1/members"))["data"]
            is_disputed = any(each["is_disputed"] and each["state"] != "convicted" for each in members)
            is_unrefunded = (await admin.get_json("/v1/ledger"))["totals"]["unrefunded"]
            return not (is_open or is_disputed or is_unrefunded) and members

        members = await wait_until(list_decided_members, timeout_s=60)
        assert summarize_members(members) == summarize_members(released_members)
        voided_credits = {each["id"]: each["voided_credit"] for each in members if each["state"] == "convicted"}
        assert voided_credits.keys() <= {each["id"] for each in released_members if each["is_disputed"]}
        assert voided_credits and all(voided_credits.values())
        for account_id, refund in (("local", sum(voided_credits.values())), ("admin", 0)):
            released = released_balances[account_id]
            expected = released | {"balance": released["balance"] + refund, "refunded_credit": refund}
            assert await admin.get_json(f"/v1/balance?account_id={account_id}") == expected
        for path, released in released_responses.items():
            assert summarize_jobs(await admin.get_json(path)) == summarize_jobs(released), path
        await admin.post_json("/v1/completions", {"model": "model", "prompt": [3, 4, 5], "max_tokens": 2})
        assert (await admin.get_json("/v1/ledger"))["is_conserved"]
