from types import SimpleNamespace

import pytest

from shardex.cluster.published_models import PublishedModels
from shardex.model.checkpoints.packing import PackingOptions, pack_model
from shardex.model.standin import write_standin
from shardex.registry.records import PublisherRecord
from shardex.registry.registry import Registry
from shardex.store.connect import open_store
from shardex.trust.identity import Identity


@pytest.mark.parametrize("has_record", [False, True])
async def test_directory_is_published_again_only_if_that_undoes_no_command(tmp_path, has_record):
    store = open_store(f"sqlite://{tmp_path}/store.db")
    registry, owner, stranger = Registry(store), Identity.generate(), Identity.generate()
    node = SimpleNamespace(node_id=owner.node_id, identity=owner)
    for seed in range(3):
        write_standin(tmp_path / str(seed), "tiny", seed)

    async def publish_directory(seed, identity=owner):
        await registry.publishers.put(identity.node_id, PublisherRecord(0))
        manifest = pack_model(tmp_path / str(seed), "name", identity).manifest
        await registry.publish(manifest, is_immediate=True)
        return manifest

    async def find_reason(seed):
        await registry.refresh()
        published = PublishedModels(tmp_path, registry, node)
        return await published.find_skip_reason("name", tmp_path / str(seed), PackingOptions())

    try:
        assert await find_reason(0) is None
        first = await publish_directory(0)
        if has_record:
            PublishedModels(tmp_path, registry, node).record_manifest(first)
        assert await find_reason(0) is None
        second = await publish_directory(1)
        assert second.manifest_id in await find_reason(0)
        (tmp_path / "0" / "added_tokens.json").write_text("{}")  # As when a release includes another file.
        assert second.manifest_id in await find_reason(0)
        assert await find_reason(2) is None
        PublishedModels(tmp_path, registry, node).record_manifest(second)
        assert await find_reason(0) is None
        await registry.unpublish("name", owner.node_id)
        assert await find_reason(1) == "it was unpublished"
        await publish_directory(2, stranger)
        assert stranger.node_id in await find_reason(1)
    finally:
        await store.close()
