import asyncio
import contextlib
import functools
import random
from types import SimpleNamespace
from unittest import mock

import aiohttp
import pytest
from aiohttp import test_utils, web

from shardex.gateway.frontend.ledger_routes import LedgerRoutes
from shardex.node import evidence
from shardex.registry.records import ApiKeyRecord, ServiceRecord
from shardex.registry.registry import Registry
from shardex.replica import judging
from shardex.store.connect import open_store
from shardex.store.interface import Selector
from shardex.store.server.quota import DEFAULT_QUOTA_BYTES
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role


async def test_evidence_above_the_blob_limit_is_served_from_the_replica(create_credentials, tmp_path, monkeypatch):
    monkeypatch.setattr(evidence, "MAX_STORED_SIZE_BYTES", 100)
    monkeypatch.setattr(LedgerRoutes, "_resolve_member", lambda *_: asyncio.sleep(0, "member"))
    store = open_store(f"sqlite:///{tmp_path}/store.sqlite")
    content, registry = random.Random(0).randbytes(2 * evidence.CHUNK_SIZE_BYTES + 1), Registry(store)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(store.close)
        gateway, replica = (
            SimpleNamespace(
                registry=registry,
                data_directory=tmp_path,
                node_id="",
                endpoint=stack.enter_context(contextlib.closing(Endpoint(create_credentials(role)))),
            )
            for role in (Role.GATEWAY, Role.REPLICA)
        )
        replica.endpoint.on_request(
            evidence.ReadEvidence, functools.partial(evidence.answer_read, replica), Role.GATEWAY
        )
        port = await replica.endpoint.listen("127.0.0.1", 0)
        replica.node_id = (await gateway.endpoint.connect("127.0.0.1", port)).peer_id
        address = NodeAddress(replica.node_id, "127.0.0.1", port)
        await registry.services.put(replica.node_id, ServiceRecord(Role.REPLICA, address))
        await evidence.convict_with_evidence(replica, "member", "reason", content)

        app, routes = web.Application(), LedgerRoutes(gateway, SimpleNamespace(get_audit_totals=None))
        app.router.add_get("/{id}", functools.partial(routes.get_evidence, caller=ApiKeyRecord("member")))
        client = await stack.enter_async_context(test_utils.TestClient(test_utils.TestServer(app)))
        assert await (await client.get("/member")).read() == content
        (path,) = (tmp_path / "evidence").iterdir()
        path.write_bytes(content[:-1])
        with pytest.raises(aiohttp.ClientPayloadError):
            await (await client.get("/member")).read()


async def test_second_mismatch_of_a_convicted_member_stores_no_evidence(tmp_path, monkeypatch, caplog):
    """The replica's mirror of the convictions does not have the first one yet."""
    monkeypatch.setattr(evidence, "MAX_STORED_SIZE_BYTES", 0)
    monkeypatch.setattr(judging, "encode_evidence_file", mock.Mock(side_effect=[b"first", b"second"]))
    job_evidence = mock.Mock(**{"signed_receipt.receipt.member_id": "member"})
    store = open_store(f"sqlite:///{tmp_path}/store.sqlite")
    node = SimpleNamespace(registry=Registry(store), data_directory=tmp_path, node_id="replica")
    judge = judging.Judge(node, mock.Mock(), mock.Mock())
    try:
        for _ in range(2):
            await judge._convict_member(mock.Mock(), job_evidence, mock.Mock())
    finally:
        await store.close()
    assert [path.read_bytes() for path in (tmp_path / "evidence").iterdir()] == [b"first"]
    assert caplog.text.count("convicted member_id=member") == 1


@pytest.mark.parametrize("size_bytes", [1 << 10, 256 << 10, 1 << 20, 2 << 20])
async def test_evidence_of_every_member_would_leave_most_of_the_quota_free(tmp_path, size_bytes):
    store = open_store(f"sqlite:///{tmp_path}/store.sqlite")
    node = SimpleNamespace(registry=Registry(store), data_directory=tmp_path, node_id="replica")
    try:
        await evidence.convict_with_evidence(node, "member", "reason", bytes(size_bytes))
        entries = (await store.read(Selector("", is_prefix=True))).entries
    finally:
        await store.close()
    stored_bytes = sum(len(entry.value) for entry in entries.values())
    assert 6000 * stored_bytes < DEFAULT_QUOTA_BYTES / 4
    assert stored_bytes + sum(path.stat().st_size for path in tmp_path.glob("evidence/*")) >= size_bytes


async def test_replica_that_cannot_write_a_file_convicts_through_the_store(tmp_path):
    (tmp_path / "evidence").touch()
    store, content = open_store(f"sqlite:///{tmp_path}/store.sqlite"), bytes(evidence.MAX_STORED_SIZE_BYTES + 1)
    node = SimpleNamespace(registry=Registry(store), data_directory=tmp_path, node_id="replica")
    try:
        await evidence.convict_with_evidence(node, "member", "reason", content)
        assert [chunk async for chunk in evidence.stream_evidence(node, "member")] == [content]
    finally:
        await store.close()
