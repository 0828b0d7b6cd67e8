"""Injects a fault at every write of a download that also evicts, and checks what a restart finds."""

import contextlib
import os
import random

import pytest

from shardex.cache import stored_shard
from shardex.cache.shard_cache import ShardCache
from shardex.cache.verification import verify_cache
from shardex.errors import OverloadedError
from tests.cache.filling import SHARD_SIZE_BYTES, create_sample, fill_cache, get_chunk, get_keys
from tests.cache.simulated_disk import Crash, SimulatedDisk

QUOTA_BYTES = 3 * SHARD_SIZE_BYTES
IMAGE_COUNT = 6
OLD_SAMPLE, SAMPLE = create_sample(1), create_sample(2)


def iterate_faulty_runs(tmp_path, fault, break_build=lambda patch: None):
    """Yield the cache, the disk and the committed keys of one run per write, and of a final run without a fault."""
    for fault_index in range(1000):
        cache, committed_keys = ShardCache(tmp_path / str(fault_index), QUOTA_BYTES), []
        with pytest.MonkeyPatch.context() as patch:
            disk = SimulatedDisk(patch, cache.layout)
            break_build(patch)
            fill_cache(cache, OLD_SAMPLE)
            disk.operation_count, disk.fault_index, disk.fault = 0, fault_index, fault
            with contextlib.suppress(Crash, OverloadedError):
                fill_cache(cache, SAMPLE, committed_keys.append)
        yield cache, disk, committed_keys
        if disk.operation_count <= fault_index:
            assert fault_index >= 20, "the run made too few writes"
            return


def check_restart(data_directory, committed_keys):
    assert not verify_cache(data_directory).failures, "the cache holds an unverified shard"
    cache = ShardCache(data_directory, QUOTA_BYTES)
    for shard_index, shard in enumerate(cache.pin_shards(get_keys(SAMPLE))):
        assert shard.is_complete or shard.key not in committed_keys, "a committed shard was lost"
        for chunk_index in range(shard.key.chunk_count):
            if shard.chunk_mask >> chunk_index & 1:
                content = memoryview(bytearray(shard.key.get_chunk_size(chunk_index)))
                shard.read_chunk(chunk_index, content)
                assert content == get_chunk(SAMPLE, shard_index, chunk_index)
    fill_cache(cache, SAMPLE)
    assert cache.read_file(SAMPLE.manifest, SAMPLE.file) == SAMPLE.content


def check_power_losses(tmp_path, fault, break_build=lambda patch: None):
    generator = random.Random(0)
    for run_index, (_, disk, committed_keys) in enumerate(iterate_faulty_runs(tmp_path, fault, break_build)):
        for image_index in range(IMAGE_COUNT):
            image = tmp_path / f"image-{run_index}-{image_index}"
            disk.write_power_loss_image(image, generator)
            check_restart(image, committed_keys)


@pytest.fixture(autouse=True)
def skip_real_fsync(monkeypatch):
    """SimulatedDisk decides what is durable, so the real call would only cost time."""
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)


def test_crash_at_every_write(tmp_path):
    for cache, _, committed_keys in iterate_faulty_runs(tmp_path, "crash"):
        check_restart(cache.layout.cache_directory.parent, committed_keys)


@pytest.mark.parametrize("fault", ["crash", "full disk"])
def test_power_loss_at_every_write(tmp_path, fault):
    check_power_losses(tmp_path, fault)


def test_full_disk_at_every_write_then_retry_in_the_same_process(tmp_path):
    for cache, _, _ in iterate_faulty_runs(tmp_path, "full disk"):
        data_directory = cache.layout.cache_directory.parent
        assert not verify_cache(data_directory).failures
        fill_cache(cache, SAMPLE)
        assert cache.read_file(SAMPLE.manifest, SAMPLE.file) == SAMPLE.content
        assert cache.used_bytes <= QUOTA_BYTES


def test_checker_detects_a_missing_file_fsync(tmp_path):
    def break_build(patch):
        fsync = os.fsync
        patch.setattr(os, "fsync", lambda descriptor: os.path.isdir(descriptor) and fsync(descriptor))

    with pytest.raises(AssertionError, match="unverified shard"):
        check_power_losses(tmp_path, "crash", break_build)


def test_checker_detects_a_missing_directory_fsync(tmp_path):
    with pytest.raises(AssertionError, match="committed shard was lost"):
        check_power_losses(tmp_path, "crash", lambda patch: patch.setattr(stored_shard, "sync_directory", id))
