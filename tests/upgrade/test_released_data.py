"""Data that each release stored opens whole in this version. create_fixture.py describes the archive."""

import contextlib
import json
import sqlite3
import tarfile
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.accounting.layout import BATCH_PREFIX, FENCE_KEY, UNVERIFIABLE_PREFIX
from shardex.accounting.writer import LedgerWriter
from shardex.cache.verification import verify_cache
from shardex.cluster.api_client import ApiClient
from shardex.cluster.local import LocalClusterOptions, start_local_cluster
from shardex.cluster.processes import PortAllocator
from shardex.coordinator.accounts import AccountService
from shardex.errors import InvalidInputError, UnavailableError
from shardex.ledger.encoding import EARLIER_FORMAT_VERSIONS
from shardex.node.config import load_config, update_config
from shardex.node.directory import NodeDirectory
from shardex.node.messages import ReplaceMemberApiKey
from shardex.registry.access import compute_secret_digest, find_api_key
from shardex.registry.commands import Command
from shardex.registry.registry import Registry
from shardex.registry.suspensions import set_suspension
from shardex.store.interface import Selector
from shardex.store.sqlite import SqliteStore
from shardex.trust.identity import Role
from tests.support import run_shardex

OPTIONS = LocalClusterOptions(Path("co-op"), models=("model",), node_settings={"receipt_retention_days": 1e6})
# These describe running processes, or placement, and not stored data.
VOLATILE_FIELDS = {"time_s", "history", "health", "holder_counts", "cell", "partition_id", "scheduler_id"}


@pytest.fixture(autouse=True, params=["de4456cf", "066d9f5", "e11171c", "1cf7ee6", "0.1.0"])
def extract_fixture(tmp_path, request):
    with tarfile.open(Path(__file__).with_name(f"release-{request.param}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python 3.11.4 added it.
        archive.extractall(tmp_path)
    with contextlib.chdir(tmp_path):
        yield


def normalize_response(value):
    """Remove what changes with time. Credit settles after 24 h, so pending credit counts as settled."""
    if isinstance(value, list):
        return sorted(map(normalize_response, value), key=lambda item: item.get("id", ""))  # Members have no order.
    if not isinstance(value, dict):
        return {"pending": "settled", "supervised": "active"}.get(value, value)
    fields = {name: normalize_response(item) for name, item in value.items() if name not in VOLATILE_FIELDS}
    if (
        "job_count" in fields and "state" in fields and "block_index" in fields
    ):  # A member may be placed on another block.
        del fields["block_index"], fields["model"]
    fields.pop("owed_credit", None)  # The migration cancels owed fines and supervisions.
    if fined_credit := fields.pop("fined_credit", 0):
        fields["settled_credit"] -= fined_credit
    if supervised_count := fields.pop("supervised", 0):
        fields["active"] += supervised_count
    if pending_credit := fields.pop("pending_credit", 0):
        fields |= {name: fields[name] + pending_credit for name in ("settled_credit", "balance") if name in fields}
    return fields


def select_released_fields(actual, released):
    """Return `actual` without the fields that were added since the release."""
    if isinstance(actual, dict) and isinstance(released, dict):
        return {name: select_released_fields(actual[name], released[name]) for name in released if name in actual}
    if isinstance(actual, list) and isinstance(released, list) and len(actual) == len(released):
        return list(map(select_released_fields, actual, released))
    return actual


def get_shard_write_times():
    return {path: path.stat().st_mtime_ns for path in Path("co-op").glob("nodes/*/cache/*")}


def test_node_directories_load():
    directories = sorted(Path("co-op/nodes").iterdir())
    assert len(directories) == 11
    for path in directories:
        assert path.name.startswith(load_config(path).role)
        assert NodeDirectory(path).read_certificate_expiry_s() > 0
        assert len(NodeDirectory(path).load_trust().revocations) == 2  # An unreadable file would load as empty.
    reports = [verify_cache(path) for path in directories if (path / "cache").exists()]
    assert sum(report.verified_count for report in reports) == len(get_shard_write_times()) > 0


def test_evidence_file_proves_the_conviction():
    assert json.loads(run_shardex("audit", "verify", "evidence.msgpack", "--model", "model", "--json"))["is_mismatch"]


async def test_nothing_changes_a_store_that_an_earlier_service_has_open():
    path = Path("co-op/store.sqlite").absolute()
    update_config(Path("co-op/operator"), Role.OPERATOR, {"store_url": f"sqlite://{path}"})
    Path("cluster.json").write_text('{"operator_dir": "co-op/operator"}')
    with contextlib.closing(sqlite3.connect(path)) as connection:
        statements = list(connection.iterdump())
        error = run_shardex("api-key", "create", "bob", "--cluster", "cluster.json", expected_status=1)
        assert "stop every service" in error
        run_shardex("store", "backup", "new.backup", "--data-dir", "co-op/operator")
        if connection.execute("PRAGMA user_version").fetchone() == (1,):
            async with contextlib.AsyncExitStack() as resources:
                resources.push_async_callback((store := SqliteStore(path, timeout_s=0.1)).close)
                with pytest.raises(UnavailableError, match="a service of an earlier release has it open"):
                    await store.read()
        assert list(connection.iterdump()) == statements
    update_config(Path("co-op/operator"), Role.OPERATOR, {"store_url": f"sqlite://{path}.restored"})
    run_shardex("store", "restore", "new.backup", "--data-dir", "co-op/operator")
    assert json.loads(run_shardex("api-key", "list", "--cluster", "cluster.json", "--json"))


@pytest.fixture
async def registry():
    """The released store. Before 066d9f5, it has neither the tables of `CommandOrder` nor FENCE_KEY."""
    store = SqliteStore(Path("co-op/store.sqlite").absolute())
    await (registry := Registry(store)).refresh()
    yield registry
    await store.close()


async def test_released_model_can_be_unpublished_and_published_in_order(registry):
    (manifest,) = registry.list_current_manifests()
    signer_id = manifest.content.signer_id
    unpublishing = Command(await registry.model_commands.read_last_id("model", signer_id))
    await registry.unpublish("model", signer_id, unpublishing)
    assert await registry.models.get("model") is None
    await registry.publish(manifest, command=Command(await registry.model_commands.read_last_id("model", signer_id)))
    with pytest.raises(InvalidInputError, match="another command has changed"):
        await registry.unpublish("model", signer_id, unpublishing)
    assert (await registry.models.get("model")).manifest_id == manifest.manifest_id


async def test_released_member_can_claim_and_replace_its_api_key(registry):
    member_id, released_keys = min(registry.members.rows), dict(registry.api_keys.rows)
    for api_key in ("first", "second"):
        service = AccountService(mock.Mock(), registry, None, None)  # Each one limits a member's rate of replacements.
        command = Command(await registry.api_key_commands.read_last_id(member_id, member_id))
        request = ReplaceMemberApiKey(compute_secret_digest(api_key), command)
        await service._replace_api_key(SimpleNamespace(peer_id=member_id), request)
        await registry.refresh()
        assert find_api_key(registry, api_key).account_id == member_id
    assert registry.api_keys.rows.keys() == {*released_keys, compute_secret_digest("second")}


async def test_first_writer_creates_the_fence_key_and_can_suspend_until_it_closes(registry):
    member_id, writer = min(registry.members.rows), LedgerWriter(registry.store, "new", mock.Mock(), mock.Mock())
    await writer.start()
    conditions = await writer.read_fence_conditions()
    assert conditions[FENCE_KEY] > 0
    await set_suspension(registry, member_id, "00/0", True, writer.read_fence_conditions)
    await writer.close()
    assert not await registry.suspensions.write({}, [member_id], conditions)
    assert (await registry.suspensions.get(member_id)).check_keys == {"00/0"}


@pytest.mark.parametrize("is_restored", [False, True])
async def test_cooperative_resumes_with_the_same_state(is_restored, monkeypatch):
    # Every copy of a fixture has the same saved ports, and concurrent tests could all reserve them.
    allocate_port = PortAllocator.allocate_port
    monkeypatch.setattr(PortAllocator, "allocate_port", lambda ports, _=0, count=1: allocate_port(ports, 0, count))
    if is_restored:
        Path("co-op/store.sqlite").unlink()
        store_url = f"sqlite://{Path('co-op/store.sqlite').absolute()}"
        update_config(Path("co-op/nodes/coordinator-0"), Role.COORDINATOR, {"store_url": store_url})
        run_shardex("store", "restore", "store.backup", "--data-dir", "co-op/nodes/coordinator-0")
    released_responses, write_times = json.loads(Path("responses.json").read_text()), get_shard_write_times()
    async with (
        start_local_cluster(OPTIONS) as cluster,
        ApiClient(cluster.description.api_urls, cluster.description.api_key) as user,
        ApiClient(cluster.description.api_urls, cluster.description.admin_key) as admin,
    ):
        assert (await admin.get_json("/healthz"))["are_services_responsive"]
        for path, released in released_responses.items():
            expected = normalize_response(released)
            assert select_released_fields(normalize_response(await admin.get_json(path)), expected) == expected, path
        (conviction,) = released_responses["/v1/status"]["convictions"]
        assert await cluster.registry.read_evidence(conviction["member_id"]) == Path("evidence.msgpack").read_bytes()
        completion = await user.post_json("/v1/completions", {"model": "model", "prompt": [3, 4, 5], "max_tokens": 2})
        assert len((await user.get_json(f"/v1/requests/{completion['id']}"))["jobs"]) == 4
        assert (await admin.get_json("/v1/ledger"))["is_conserved"]
        entries = (await cluster.registry.store.read(Selector("ledger/", is_prefix=True))).entries
        earlier_keys = [key for key, entry in entries.items() if entry.value.startswith(EARLIER_FORMAT_VERSIONS)]
        assert all(key.startswith((BATCH_PREFIX, UNVERIFIABLE_PREFIX)) for key in earlier_keys)
    assert write_times.items() <= get_shard_write_times().items(), "a cached shard was fetched again"
