import asyncio
import weakref
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.model.checkpoints.packing import pack_model
from shardex.model.standin import write_standin
from shardex.replica import block_pool
from shardex.trust.identity import Identity

GIB = 1 << 30


class FakeBlock:
    pass


@pytest.fixture
def manifest(tmp_path):
    write_standin(tmp_path, "tiny", 4)
    return pack_model(tmp_path, "model", Identity.generate()).manifest


@pytest.fixture
def live_counts(monkeypatch):
    """The number of blocks in memory at each load."""
    live_blocks, counts = weakref.WeakSet(), []

    async def load_block(*_):
        live_blocks.add(block := FakeBlock())
        counts.append(len(live_blocks))
        await asyncio.sleep(0)
        return block

    monkeypatch.setattr(block_pool, "load_block", load_block)
    monkeypatch.setattr(block_pool, "compute_loaded_size_bytes", lambda *_: GIB)
    return counts


def create_pool(size_gib, *arguments):
    node = SimpleNamespace(trust=SimpleNamespace(require=lambda _: None), swarm=mock.AsyncMock())
    return block_pool.BlockPool(node, size_gib * GIB, *arguments)


async def use_block(pool, manifest, block_index, working_bytes=0):
    async with pool.hold_block(manifest, block_index, working_bytes):
        await asyncio.sleep(0)


@pytest.mark.parametrize(("size_gib", "expected_count"), [(0, 1), (2.5, 2), (7, 6)])
async def test_concurrent_first_uses_keep_the_memory_limit(manifest, live_counts, size_gib, expected_count):
    pool = create_pool(size_gib)
    await asyncio.gather(*(use_block(pool, manifest, index) for index in range(1, 7)))
    await use_block(pool, manifest, 6)
    assert (len(live_counts), max(live_counts), len(pool)) == (6, expected_count, expected_count)


async def test_block_that_is_still_downloading_reserves_no_memory(manifest, live_counts):
    free_sizes_bytes, is_fetching = [], asyncio.Event()
    pool = create_pool(1, free_sizes_bytes.append)

    async def fetch_files(_, files):
        if files == [manifest.content.blocks[1].file]:
            is_fetching.set()
            await asyncio.Event().wait()

    pool._node.swarm.fetch = fetch_files
    stalled = asyncio.create_task(use_block(pool, manifest, 1))
    async with asyncio.timeout(5):
        await is_fetching.wait()
        assert not free_sizes_bytes
        await use_block(pool, manifest, 2)
    stalled.cancel()


async def test_concurrent_holders_share_one_load(manifest, live_counts):
    pool = create_pool(8)
    await asyncio.gather(*(use_block(pool, manifest, 1) for _ in range(4)))
    assert live_counts == [1]


async def test_holder_waits_for_working_memory_while_a_small_one_passes(manifest, live_counts):
    pool = create_pool(32)
    async with asyncio.timeout(30):
        async with pool.hold_block(manifest, 1, 20 * GIB):
            waiter = asyncio.create_task(use_block(pool, manifest, 1, 20 * GIB))
            await asyncio.sleep(0)
            await use_block(pool, manifest, 2)
            assert not waiter.done()
        await waiter


async def test_free_memory_is_reported_before_a_block_loads(manifest, live_counts):
    reports = []
    pool = create_pool(8, lambda size_bytes: reports.append((size_bytes // GIB, len(live_counts))))
    await use_block(pool, manifest, 1, 2 * GIB)
    await use_block(pool, manifest, 2)
    assert reports == [(5, 0), (6, 1)]
