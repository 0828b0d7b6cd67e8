import asyncio
import weakref
from types import SimpleNamespace

import pytest

from shardex.model.packing import pack_model
from shardex.model.standin import write_standin
from shardex.node.config import NodeConfig
from shardex.replica import block_pool
from shardex.trust.identity import Identity, Role

INNER_BLOCK_SIZE_BYTES = 804_000  # Rounded up.


class FakeBlock:
    pass


@pytest.mark.parametrize(("max_memory_bytes", "expected_count"), [(1, 1), (2 * INNER_BLOCK_SIZE_BYTES, 2), (None, 6)])
async def test_concurrent_first_uses_keep_the_memory_limit(tmp_path, monkeypatch, max_memory_bytes, expected_count):
    write_standin(tmp_path, "tiny", 4)
    manifest = pack_model(tmp_path, "model", Identity.generate()).manifest
    live_blocks, live_counts = weakref.WeakSet(), []

    async def load_block(*_):
        live_blocks.add(block := FakeBlock())
        live_counts.append(len(live_blocks))
        await asyncio.sleep(0)
        return block

    async def use_block(block_index):
        async with pool.hold_block(manifest, block_index):
            await asyncio.sleep(0)

    monkeypatch.setattr(block_pool, "load_block", load_block)
    config, trust = (
        NodeConfig(role=Role.REPLICA, max_memory_bytes=max_memory_bytes),
        SimpleNamespace(require=lambda _: None),
    )
    pool = block_pool.BlockPool(SimpleNamespace(config=config, trust=trust))
    await asyncio.gather(*map(use_block, range(1, 7)))
    await use_block(6)
    assert (len(live_counts), max(live_counts), len(pool)) == (6, expected_count, expected_count)
