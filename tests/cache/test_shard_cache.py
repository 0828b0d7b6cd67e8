import errno
import json
import os
from types import SimpleNamespace
from unittest import mock

import pytest

from shardex.cache import stored_shard
from shardex.cache.shard_cache import ShardCache
from shardex.cache.stored_shard import HashedChunk
from shardex.cache.verification import verify_cache
from shardex.errors import OverloadedError, UnavailableError, VerificationError
from shardex.swarm.buffers import BufferPool
from tests.cache.filling import CHUNK_SIZE_BYTES, SHARD_SIZE_BYTES, create_sample, fill_cache, get_chunk, get_keys
from tests.support import run_shardex
from tests.swarm.harness import Sample, corrupt_file, flip_first_bit

SAMPLE = create_sample()
DAMAGES = {
    "first byte": corrupt_file,
    "last byte": lambda path: corrupt_file(path, SHARD_SIZE_BYTES - 1),
    "truncated": lambda path: os.truncate(path, SHARD_SIZE_BYTES - 1),
    "chunks swapped": lambda path: path.write_bytes(b"".join(get_chunk(SAMPLE, 0, index) for index in (1, 0, 2))),
}


@pytest.fixture
def cache(tmp_path):
    cache = ShardCache(tmp_path)
    fill_cache(cache, SAMPLE)
    return cache


@pytest.fixture
def shard_path(cache):
    return cache.layout.cache_directory / get_keys(SAMPLE)[0].file_name


@pytest.fixture
def staged_shard(tmp_path):
    shard = ShardCache(tmp_path).pin_shards(get_keys(SAMPLE))[0]
    shard.set_leaves(b"".join(SAMPLE.leaves[shard.key.root]))
    return shard


def test_complete_shards_are_plain_files(cache, shard_path):
    assert shard_path.read_bytes() == SAMPLE.content[:SHARD_SIZE_BYTES]
    assert cache.read_file(SAMPLE.manifest, SAMPLE.file) == SAMPLE.content


@pytest.mark.parametrize("shard_index", [0, 1])
def test_threaded_read_verifies_every_shard(cache, shard_index):
    assert cache.read_file(SAMPLE.manifest, SAMPLE.file, thread_count=2) == SAMPLE.content
    corrupt_file(cache.layout.cache_directory / get_keys(SAMPLE)[shard_index].file_name)
    with pytest.raises(VerificationError):
        cache.read_file(SAMPLE.manifest, SAMPLE.file, thread_count=2)


def test_editing_a_file_does_not_change_what_was_loaded(cache, shard_path):
    content = cache.read_file(SAMPLE.manifest, SAMPLE.file)
    with open(shard_path, "r+b") as file:
        file.write(bytes(100))
    assert content == SAMPLE.content


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
def test_bit_rot_is_reported_refused_and_evicted(tmp_path, cache, shard_path, damage, is_restarted):
    DAMAGES[damage](shard_path)
    assert list(verify_cache(tmp_path).failures) == [str(shard_path)]
    with pytest.raises(VerificationError):
        (ShardCache(tmp_path) if is_restarted else cache).read_file(SAMPLE.manifest, SAMPLE.file)
    report = verify_cache(tmp_path)
    assert (report.verified_count, report.failures) == (1, {})


def test_shard_and_leaves_forged_together_are_refused(tmp_path, cache, shard_path):
    other = create_sample(9)
    shard_path.write_bytes(other.content[:SHARD_SIZE_BYTES])
    (cache.layout.leaves_directory / shard_path.name).write_bytes(b"".join(other.leaves[get_keys(other)[0].root]))
    with pytest.raises(VerificationError):
        ShardCache(tmp_path).read_file(SAMPLE.manifest, SAMPLE.file)


@pytest.mark.parametrize("damage", DAMAGES.values(), ids=DAMAGES)
def test_scrub_after_a_restart_evicts_only_the_corrupt_shard(tmp_path, shard_path, damage):
    damage(shard_path)
    restarted = ShardCache(tmp_path)
    for key in restarted.list_keys():
        restarted.scrub_shard(key)
    report = verify_cache(tmp_path)
    assert (report.verified_count, report.failures) == (len(get_keys(SAMPLE)) - 1, {})


def test_rotten_leaves_are_recomputed(tmp_path, cache, shard_path):
    corrupt_file(cache.layout.leaves_directory / shard_path.name)
    assert ShardCache(tmp_path).read_file(SAMPLE.manifest, SAMPLE.file) == SAMPLE.content


@pytest.mark.parametrize(
    "content",
    [flip_first_bit(get_chunk(SAMPLE, 0, 0)), get_chunk(SAMPLE, 0, 1), get_chunk(SAMPLE, 0, 0)[:-1], b""],
    ids=["altered", "valid at another index", "truncated", "empty"],
)
def test_wrong_chunk_is_never_written(tmp_path, staged_shard, content):
    with pytest.raises(VerificationError):
        staged_shard.write_chunks({1: HashedChunk(get_chunk(SAMPLE, 0, 1)), 0: HashedChunk(content)})
    assert not list((tmp_path / "staging").iterdir())


@pytest.mark.parametrize("batches", [[(0, 1, 2)], [(2, 0), (1,)], [(1,), (2, 1, 0)]])
@pytest.mark.parametrize("max_write_bytes", [700, CHUNK_SIZE_BYTES, SHARD_SIZE_BYTES])
def test_batch_survives_any_order_and_short_writes(staged_shard, monkeypatch, batches, max_write_bytes):
    def write_partially(descriptor, views, offset):
        return os.pwrite(descriptor, b"".join(views)[:max_write_bytes], offset)

    monkeypatch.setattr(os, "pwritev", write_partially)
    for indices in batches:
        staged_shard.write_chunks({index: HashedChunk(get_chunk(SAMPLE, 0, index)) for index in indices})
    staged_shard.commit()
    assert staged_shard.cache_path.read_bytes() == SAMPLE.content[:SHARD_SIZE_BYTES]


def test_leaves_of_another_shard_are_refused(tmp_path):
    first, second = ShardCache(tmp_path).pin_shards(get_keys(SAMPLE))
    with pytest.raises(VerificationError):
        first.set_leaves(b"".join(SAMPLE.leaves[second.key.root]))


def test_staged_chunks_are_hashed_again_after_a_restart(tmp_path, staged_shard):
    for chunk_index in (0, 1):
        staged_shard.write_chunks({chunk_index: HashedChunk(get_chunk(SAMPLE, 0, chunk_index))})
    corrupt_file(tmp_path / "staging" / staged_shard.key.file_name, CHUNK_SIZE_BYTES)
    assert ShardCache(tmp_path).pin_shards(get_keys(SAMPLE))[0].chunk_mask == 0b001


def test_staging_file_deleted_during_a_download_is_not_committed(tmp_path, staged_shard):
    for chunk_index in range(3):
        (tmp_path / "staging" / staged_shard.key.file_name).unlink(missing_ok=True)
        staged_shard.write_chunks({chunk_index: HashedChunk(get_chunk(SAMPLE, 0, chunk_index))})
    staged_shard.commit()
    assert (staged_shard.is_complete, staged_shard.chunk_mask) == (False, 0b100)


def test_write_that_follows_an_eviction_is_not_mistaken_for_tampering(tmp_path, staged_shard):
    staged_shard.delete()
    with pytest.raises(UnavailableError, match="deleted"):
        staged_shard.write_chunks({0: HashedChunk(get_chunk(SAMPLE, 0, 0))})
    assert not list((tmp_path / "staging").iterdir())


def test_quota_evicts_the_least_recently_used_shards(tmp_path):
    samples = [create_sample(seed) for seed in range(3)]
    cache = ShardCache(tmp_path, quota_bytes=2 * sum(key.disk_size_bytes for key in get_keys(SAMPLE)))
    for index in (0, 1, 0, 2):
        fill_cache(cache, samples[index])
    expected_names = {key.file_name for index in (0, 2) for key in get_keys(samples[index])}
    assert {path.name for path in cache.layout.cache_directory.iterdir()} == expected_names


def test_quota_counts_staging_and_never_evicts_a_pinned_shard(tmp_path):
    cache = ShardCache(tmp_path, quota_bytes=3 * SHARD_SIZE_BYTES)
    cache.pin_shards(get_keys(SAMPLE))
    with pytest.raises(OverloadedError, match="quota_bytes"):
        fill_cache(cache, create_sample(1))
    cache.unpin_shards(get_keys(SAMPLE))
    fill_cache(cache, create_sample(1))


def test_cache_verify_command_fails_on_a_corrupt_shard(tmp_path, shard_path):
    assert json.loads(run_shardex("cache", "verify", "--data-dir", tmp_path, "--json"))["verified_count"] == 2
    corrupt_file(shard_path)
    assert shard_path.name in run_shardex("cache", "verify", "--data-dir", tmp_path, expected_status=1)


def test_direct_and_buffered_writes_mix_in_one_shard(tmp_path, monkeypatch):
    monkeypatch.setattr(stored_shard, "MIN_DIRECT_SHARD_SIZE_BYTES", 0)
    sample, cache, buffers = Sample(), ShardCache(tmp_path), BufferPool()
    offset = 0
    for shard_index, shard in enumerate(cache.pin_shards(get_keys(sample))):
        shard.set_leaves(b"".join(sample.leaves[shard.key.root]))
        for chunk_index in range(shard.key.chunk_count):  # The file's last chunk has an unaligned size.
            sample.read_into(chunk := buffers.acquire(shard.key.get_chunk_size(chunk_index)), offset)
            shard.write_chunks({chunk_index: HashedChunk(chunk)})
            offset += len(chunk)
            if (shard_index, chunk_index) == (0, 3):
                shard.read_chunk(0, chunk)
        shard.commit()
    assert cache.read_file(sample.manifest, sample.file) == sample.content


@pytest.mark.parametrize("restart_count", [1, 2])
def test_restarted_cache_holds_a_shard_only_once_it_is_verified(tmp_path, shard_path, restart_count):
    corrupt_file(shard_path)
    for _ in range(restart_count):
        restarted = ShardCache(tmp_path)
    corrupt_key, intact_key = get_keys(SAMPLE)
    assert not verify_cache(tmp_path).failures
    assert (restarted.is_stored(intact_key), restarted.is_complete(intact_key)) == (True, False)
    assert [shard.chunk_mask for shard in restarted.pin_shards([corrupt_key, intact_key])] == [0b110, 0b111]
    assert os.listdir(tmp_path / "cache") == [intact_key.file_name]


def test_bit_rot_in_a_running_cache_is_found_once_its_verification_is_old(cache, shard_path, monkeypatch):
    status, keys = shard_path.stat(), get_keys(SAMPLE)
    corrupt_file(shard_path)
    os.utime(shard_path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert cache.list_due_for_scrub(keys) == []
    monkeypatch.setattr(stored_shard, "MAX_VERIFICATION_AGE_S", 0.0)
    for key in cache.list_due_for_scrub(keys):
        cache.scrub_shard(key)
    assert list(map(cache.is_complete, keys)) == [False, True]


def test_protected_shards_stay_usable_above_a_lowered_quota(tmp_path, cache):
    fill_cache(cache, other := create_sample(1))
    restarted = ShardCache(tmp_path, quota_bytes=SHARD_SIZE_BYTES)
    restarted.protected_keys = frozenset([*get_keys(SAMPLE), *get_keys(other)])
    with pytest.raises(OverloadedError, match="quota_bytes"):
        restarted.pin_shards(get_keys(create_sample(2))[:1])
    for sample in (SAMPLE, other):
        assert restarted.read_file(sample.manifest, sample.file) == sample.content


def test_idle_shards_are_evicted_down_to_a_lowered_quota(tmp_path, cache):
    restarted = ShardCache(tmp_path, quota_bytes=SHARD_SIZE_BYTES)
    assert restarted.used_bytes > SHARD_SIZE_BYTES
    restarted.evict_for_free_space()
    assert restarted.used_bytes <= SHARD_SIZE_BYTES


def test_idle_shards_are_evicted_before_the_disk_is_full(tmp_path, monkeypatch):
    def measure_disk(_):
        """Other programs leave room for 5.5 shards, of which one must stay free."""
        used_bytes = sum(path.stat().st_size for path in (tmp_path / "cache").iterdir())
        return SimpleNamespace(total=20 * SHARD_SIZE_BYTES, free=int(5.5 * SHARD_SIZE_BYTES) - used_bytes)

    monkeypatch.setattr("shutil.disk_usage", measure_disk)
    cache, samples = ShardCache(tmp_path), [create_sample(seed) for seed in range(5)]
    for sample in samples:
        fill_cache(cache, sample)
        assert measure_disk(tmp_path).free >= 2 * SHARD_SIZE_BYTES
    cache.pin_shards(get_keys(samples[4]))
    cache.pin_shards(get_keys(samples[0]))
    with pytest.raises(OverloadedError, match="is full"):
        cache.pin_shards(get_keys(samples[1]))


def test_late_scrub_of_an_evicted_shard_leaves_its_new_download(tmp_path, cache):
    restarted, keys = ShardCache(tmp_path), get_keys(SAMPLE)
    evicted_shard = restarted._shards[keys[0]]
    restarted.delete_unpinned(keys)
    fill_cache(restarted, SAMPLE)
    evicted_shard.scrub()
    assert restarted.read_file(SAMPLE.manifest, SAMPLE.file) == SAMPLE.content
    assert not evicted_shard.is_complete


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_fetched_again", [False, True])
def test_unreadable_shard_is_kept_until_a_download_replaces_it(tmp_path, cache, is_restarted, is_fetched_again):
    cache, error = ShardCache(tmp_path) if is_restarted else cache, OSError(errno.EIO, os.strerror(errno.EIO))
    with (
        mock.patch.object(os, "preadv", side_effect=error),
        mock.patch.object(stored_shard, "hash_file", side_effect=error),
        pytest.raises(VerificationError),
    ):
        cache.read_file(SAMPLE.manifest, SAMPLE.file)
    assert not cache.is_stored(get_keys(SAMPLE)[0])
    if is_fetched_again:
        fill_cache(cache, SAMPLE)
        assert not os.listdir(tmp_path / "unverified")
    assert ShardCache(tmp_path).read_file(SAMPLE.manifest, SAMPLE.file) == SAMPLE.content


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("error_number", "is_kept"), [(errno.EACCES, False), (errno.EBADMSG, False), (errno.EMFILE, True)]
)
def test_read_error_withdraws_a_shard_unless_the_process_lacks_resources(
    tmp_path, cache, is_restarted, error_number, is_kept
):
    cache, error = ShardCache(tmp_path) if is_restarted else cache, OSError(error_number, os.strerror(error_number))
    with (
        mock.patch.object(os, "preadv", side_effect=error),
        mock.patch.object(stored_shard, "hash_file", side_effect=error),
        pytest.raises(UnavailableError if is_kept else VerificationError),
    ):
        cache.read_file(SAMPLE.manifest, SAMPLE.file)
    assert cache.is_stored(get_keys(SAMPLE)[0]) == is_kept


@pytest.mark.parametrize("is_restarted", [False, True])
def test_corrupt_shard_is_repaired_in_place_on_a_full_disk(tmp_path, cache, shard_path, monkeypatch, is_restarted):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=1 << 30, free=0))
    inode = shard_path.stat().st_ino
    corrupt_file(shard_path)
    with pytest.raises(VerificationError):
        cache.read_file(SAMPLE.manifest, SAMPLE.file)
    assert not os.listdir(tmp_path / "unverified")
    fill_cache(ShardCache(tmp_path) if is_restarted else cache, SAMPLE)
    assert (shard_path.stat().st_ino, shard_path.read_bytes()) == (inode, SAMPLE.content[:SHARD_SIZE_BYTES])


def test_idle_shards_are_evicted_when_other_files_fill_the_disk(cache, monkeypatch):
    fill_cache(cache, used := create_sample(1))
    cache.pin_shards(get_keys(used))
    cache.evict_for_free_space()
    assert set(cache.list_keys()) == {*get_keys(SAMPLE), *get_keys(used)}
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=1 << 30, free=0))
    cache.evict_for_free_space()
    assert set(cache.list_keys()) == set(get_keys(used))
