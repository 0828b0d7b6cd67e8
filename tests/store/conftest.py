import asyncio

import pytest

from shardex.store.connect import open_store
from shardex.store.interface import BATCH_KEY_COUNT, Selector
from tests.store.etcd_cluster import EtcdCluster


@pytest.fixture(scope="session")
def shared_etcd_cluster(tmp_path_factory):
    with EtcdCluster(tmp_path_factory.mktemp("etcd")) as cluster:
        asyncio.run(cluster.wait_for_store_id())
        yield cluster


@pytest.fixture
async def etcd_store(shared_etcd_cluster):
    """An empty etcd store."""
    store = shared_etcd_cluster.open_store(timeout_s=60)
    while keys := (await store.read(Selector("", is_prefix=True, keys_only=True, limit=BATCH_KEY_COUNT))).entries:
        await store.transact({}, {}, list(keys))
    yield store
    await store.close()


@pytest.fixture
async def sqlite_store(tmp_path):
    store = open_store(f"sqlite://{tmp_path}/store.db", timeout_s=60)
    yield store
    await store.close()


@pytest.fixture(params=["sqlite", "etcd"])
def store(request):
    return request.getfixturevalue(f"{request.param}_store")
