import asyncio
import threading
import time

import msgspec
import pytest

from shardex.accounting.appender import LogAppender
from shardex.errors import InvalidInputError, UnavailableError
from shardex.ledger.batch import Batch
from shardex.node.config import NodeConfig
from shardex.node.store_access import open_node_store
from shardex.store.connect import open_store
from shardex.store.credentials import CREDENTIALS_FILE_NAME
from shardex.store.interface import Entry, Selector
from shardex.store.threaded import ThreadedStore
from shardex.trust.identity import Role


@pytest.fixture
async def gateway_store(shared_etcd_cluster, tmp_path):
    cluster = shared_etcd_cluster.cluster
    (tmp_path / CREDENTIALS_FILE_NAME).write_bytes(msgspec.json.encode(cluster.credentials))
    store = open_node_store(NodeConfig(role=Role.GATEWAY, store_url=cluster.url), tmp_path)
    yield store
    await store.close()


async def test_gateway_writes_its_head_while_its_event_loop_is_blocked(gateway_store):
    appender = LogAppender(gateway_store, "0" * 16)
    await appender.claim_log()
    append = asyncio.create_task(appender.append_batch(Batch(), {}))
    for _ in range(5):  # An etcd client on this loop needs 12 iterations.
        await asyncio.sleep(0)
        time.sleep(0 if append.done() else 0.4)
    assert append.result()


async def test_watch_and_export_include_a_write(gateway_store, tmp_path):
    watch = gateway_store.watch_prefixes(["threaded/"])
    assert await anext(watch) is None
    revision = await gateway_store.transact({}, {"threaded/a": b"1"})
    assert (await anext(watch)).puts.entries == {"threaded/a": Entry(b"1", revision)}
    async with gateway_store.export_entries(tmp_path) as export:
        assert dict(export.entries)["threaded/a"] == Entry(b"1", revision)


async def test_errors_and_cancellations_cross_the_thread(gateway_store):
    with pytest.raises(InvalidInputError):
        await gateway_store.transact({}, {"": b""})
    watch = gateway_store.watch_prefixes(["threaded/"])
    await anext(watch)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(anext(watch), 0.05)
    assert not (await gateway_store.read(Selector("threaded/absent"))).entries


async def test_close_ends_the_thread_and_refuses_later_calls(gateway_store):
    await gateway_store.close()
    assert "store" not in {thread.name for thread in threading.enumerate()}
    with pytest.raises(UnavailableError, match="closed"):
        await gateway_store.read()


def test_error_of_opening_reaches_the_caller():
    with pytest.raises(InvalidInputError):
        ThreadedStore(lambda: open_store("unknown://"))
