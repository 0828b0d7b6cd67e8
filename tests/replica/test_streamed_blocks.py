"""A replica judges a block that exceeds its memory one layer at a time."""

import weakref

import pytest

from shardex.audit.judge import judge_jobs
from shardex.audit.probe import create_probe_input
from shardex.errors import OverloadedError
from shardex.model import standin
from shardex.model.execution.streamed_block import StreamedBlock
from shardex.model.execution.weights import WeightLoader
from shardex.node.loading import BlockParts, load_block
from shardex.node.publishing import publish_model
from shardex.replica.block_pool import BlockPool
from shardex.replica.prefix_cache import PrefixCache
from tests.model.checkpoints import write_standin_like

MIB = 1 << 20


def create_claims(block):
    """Return an honest output, and one for another input."""
    jobs = [create_probe_input(block.manifest, block.block_index, seed) for seed in (1, 2)]
    honest, wrong = (b"".join(block.replay_with_trace(job)) for job in jobs)
    return [(jobs[0], honest), (jobs[0], wrong)]


@pytest.mark.parametrize("model_type", ["llama", "gemma3_text", "qwen3_moe", "gpt_oss", "qwen3_5_text"])
async def test_streamed_block_reaches_the_same_verdicts(plane, tmp_path, model_type):
    node = await plane.start_replica("replica")
    write_standin_like(tmp_path / "model", model_type)
    manifest = await publish_model(plane.publisher, tmp_path / "model", "model")
    for index in range(len(manifest.content.blocks)):
        claims = create_claims(block := await load_block(node, manifest, index))
        streamed = BlockParts(node, manifest, index).create_block()
        honest, wrong = PrefixCache(MIB).judge_jobs(streamed, claims)
        assert not (honest.is_mismatch or honest.has_unverified_token)
        assert wrong.is_mismatch and wrong == judge_jobs(block, claims)[1]


async def test_block_above_the_memory_limit_is_not_loaded_whole(plane, monkeypatch):
    monkeypatch.setitem(standin.STANDIN_SIZES, "tiny", (6, 256, 704))  # Each layer has 3.1 MiB.
    node, manifest = await plane.start_replica("replica"), await plane.publish()
    claims, pool = (
        create_claims(await load_block(node, manifest, 1)),
        BlockPool(node, 9 * MIB, max_holder_bytes=12 * MIB),
    )
    load_layer, live_matrices, live_counts = WeightLoader.load_layer, weakref.WeakSet(), []

    def count_layers(loader, index):
        live_matrices.add((layer := load_layer(loader, index)).query)
        live_counts.append(len(live_matrices))
        return layer

    monkeypatch.setattr(WeightLoader, "load_layer", count_layers)
    async with pool.hold_block(manifest, 1, MIB) as block:
        assert [each.is_mismatch for each in judge_jobs(block, claims)] == [False, True]
        assert 0 <= pool.get_spare_bytes() < MIB
    assert isinstance(block, StreamedBlock) and max(live_counts) == 2
    for working_bytes, queued_bytes in ((3 * MIB, 0), (MIB, 2 * MIB)):
        pool.get_queued_bytes = lambda size_bytes=queued_bytes: size_bytes
        with pytest.raises(OverloadedError, match=f"max_memory_bytes leaves {12 * MIB}"):
            async with pool.hold_block(manifest, 1, working_bytes):
                pytest.fail("the check exceeds the limit")
