from types import SimpleNamespace

import pytest

from shardex.cache.layout import get_shard_keys
from shardex.swarm.scheduler import select_offer
from shardex.swarm.transfer import Link, Transfer
from shardex.testing.storm.options import StormOptions

RARE_INDEX = 5


def create_origin_transfer(sample, peer_count, rare_holder_count):
    """Every peer has every chunk but one, and is being supplied by other members."""
    shards = [
        SimpleNamespace(key=key, chunk_mask=(1 << key.chunk_count) - 1)
        for key in get_shard_keys(sample.manifest, sample.file)
    ]
    transfer = Transfer(sample.file_id, sample.manifest, shards)
    for index in range(peer_count):
        transfer.links.append(link := Link(SimpleNamespace(peer_id=str(index)), transfer, is_inbound=True))
        link.peer_mask = transfer.held_mask ^ (index >= rare_holder_count) << RARE_INDEX
        link.supplied_at_s = 0.0
    return transfer


def test_origin_repeats_a_chunk_that_its_only_holder_has_not_passed_on(sample):
    transfer = create_origin_transfer(sample, peer_count=8, rare_holder_count=1)
    link, candidates = select_offer(transfer, transfer.links, is_origin=True, now_s=0.0)
    assert candidates == (RARE_INDEX,)
    link.offered_mask |= 1 << RARE_INDEX
    assert not select_offer(transfer, transfer.links, is_origin=True, now_s=0.0)


@pytest.mark.parametrize(("peer_count", "rare_holder_count"), [(4, 1), (16, 4)])
def test_origin_leaves_a_spreading_chunk_to_the_members(sample, peer_count, rare_holder_count):
    transfer = create_origin_transfer(sample, peer_count, rare_holder_count)
    assert not select_offer(transfer, transfer.links, is_origin=True, now_s=0.0)


@pytest.mark.parametrize(("origin_lost_at_s", "expected_s"), [(None, 50), (10, 90), (70, 50)])
def test_lower_bound_counts_the_origin_only_until_it_is_lost(origin_lost_at_s, expected_s):
    options = StormOptions(
        joiner_count=10,
        shard_count=1,
        shard_size_bytes=100_000,
        upload_bytes_per_s=1000,
        origin_upload_bytes_per_s=10_000,
    )
    assert options.compute_lower_bound_s(origin_lost_at_s) == expected_s
