import random

from shardex.cache.layout import get_shard_keys
from shardex.cache.stored_shard import HashedChunk
from tests.swarm.harness import Sample

CHUNK_SIZE_BYTES = 1024
SHARD_SIZE_BYTES = 3 * CHUNK_SIZE_BYTES


def create_sample(seed=0):
    """Return a file of two shards; the second ends in a short chunk."""
    return Sample(random.Random(seed).randbytes(2 * SHARD_SIZE_BYTES - 100), SHARD_SIZE_BYTES, CHUNK_SIZE_BYTES)


def get_keys(sample):
    return get_shard_keys(sample.manifest, sample.file)


def get_chunk(sample, shard_index, chunk_index):
    offset = shard_index * SHARD_SIZE_BYTES + chunk_index * CHUNK_SIZE_BYTES
    return bytes(sample.content[offset : offset + CHUNK_SIZE_BYTES])


def fill_cache(cache, sample, on_commit=lambda key: None):
    """Store `sample` as a download does, with its chunks out of order, and leave it unpinned."""
    shards = cache.pin_shards(get_keys(sample))
    try:
        for shard_index, shard in enumerate(shards):
            shard.set_leaves(b"".join(sample.leaves[shard.key.root]))
            for chunk_index in (2, 0, 1):
                shard.write_chunks({chunk_index: HashedChunk(get_chunk(sample, shard_index, chunk_index))})
            shard.commit()
            assert shard.is_complete
            on_commit(shard.key)
    finally:
        cache.unpin_shards(get_keys(sample))
