"""The page pool never hands out or frees memory that is in use, and returns the rest."""

import ctypes
import random
import subprocess
import sys

import pytest

from shardex.model.execution.kv_cache import KvCache
from shardex.model.execution.page_pool import PagePool
from shardex.model.kernels.program import PAGE_LENGTH


@pytest.mark.parametrize("page_size_bytes", [8704, 65536, 688_128, 3_670_016])
def test_pages_keep_their_content_and_an_idle_pool_is_small(page_size_bytes):
    pool, generator, marks = PagePool(page_size_bytes), random.Random(0), {}

    def view_ends(address):
        return [ctypes.c_int64.from_address(address + offset) for offset in (0, page_size_bytes - 8)]

    for round_index in range(6):
        while len(marks) * page_size_bytes < 40 << 20:
            address = pool.acquire_page()
            assert address not in marks
            marks[address] = generator.getrandbits(63)
            for end in view_ends(address):
                end.value = marks[address]
        for address in generator.sample(sorted(marks), len(marks) * (round_index + 5) // 10):
            assert [end.value for end in view_ends(address)] == [marks.pop(address)] * 2
            pool.release_page(address)
        assert marks or pool.resident_size_bytes <= 4 << 20
        pool.release_spare_granules()
    assert (marks, pool.resident_size_bytes) == ({}, 0)


def test_cache_that_is_alive_at_exit_prints_no_error():
    source = """
import sys
from shardex.model.execution.kv_cache import KvCache, PagePool
sys.main_module = sys.modules[__name__]  # The cache then outlives the globals of other modules.
cache = KvCache(PagePool(1 << 22), 1024)
cache.reserve_pages(1024)
"""
    assert subprocess.run([sys.executable, "-c", source], capture_output=True, text=True, check=True).stderr == ""


def test_long_sequence_does_not_keep_the_memory_of_an_earlier_peak():
    def view_pages(cache, page_count):
        addresses = (ctypes.c_int64 * page_count).from_address(cache.reserve_pages(page_count * PAGE_LENGTH))
        return [ctypes.c_int64.from_address(address + 65528) for address in addresses]

    pool = PagePool(65536)
    caches = [KvCache(pool, 8192) for _ in range(32)]
    for index in range(20):
        for cache in caches:
            view_pages(cache, index + 1)[-1].value = index if cache is caches[-1] else -1
    extension = KvCache(pool, 8192)
    extension.share_prefix(caches[-1], 2 * PAGE_LENGTH)
    del caches[:-1]
    assert pool.resident_size_bytes >= 20 << 20
    assert [page.value for page in view_pages(caches[0], 21)[:20]] == list(range(20))
    pool.release_spare_granules()
    assert [page.value for page in view_pages(extension, 3)[:2]] == [0, 1]
    assert pool.resident_size_bytes <= 8 << 20
