import asyncio
import itertools
import platform
import subprocess
import sys
from unittest import mock

import pytest

from shardex.node import memory
from tests.virtual_time import run_in_virtual_time

# Prints the bytes of RSS that remain after a thread has freed a 6 MiB buffer and the heap has been trimmed.
PROGRAM = """
import asyncio, contextlib, psutil
from shardex.node import memory

async def measure_growth_bytes():
    await asyncio.to_thread(int)
    initial_bytes = psutil.Process().memory_info().rss
    await asyncio.to_thread(lambda: len(b"x" * (6 << 20)))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(memory.trim_heap_periodically(), 0.2)
    return psutil.Process().memory_info().rss - initial_bytes

memory.TRIM_INTERVAL_S = 0
memory.limit_heap_arenas()
memory.raise_heap_thresholds()
print(asyncio.run(measure_growth_bytes()))
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="other C libraries have no arenas to limit")
def test_trimming_releases_memory_that_a_thread_has_freed():
    growth_bytes = int(subprocess.check_output([sys.executable, "-c", PROGRAM], timeout=60))
    assert growth_bytes < 1 << 20


@run_in_virtual_time
async def test_collection_interval_follows_the_amount_of_garbage(monkeypatch):
    loop, garbage_counts = asyncio.get_running_loop(), iter([0, 40_000, 1_000_000, 5000])
    times_s = [loop.time()]

    def collect_garbage():
        times_s.append(loop.time())
        return next(garbage_counts, 0)

    monkeypatch.setattr(memory, "gc", mock.Mock(collect=collect_garbage))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(memory.collect_garbage_periodically(), 1000)
    intervals_s = [later_s - earlier_s for earlier_s, later_s in itertools.pairwise(times_s)]
    assert intervals_s == pytest.approx([60, 600, 150, 60, 120])


@run_in_virtual_time
async def test_long_collection_is_repeated_only_once_the_process_has_doubled(monkeypatch):
    loop, times_s = asyncio.get_running_loop(), []
    started_at_s = loop.time()

    def collect_garbage():
        times_s.append(loop.time() - started_at_s)
        return 1_000_000

    def read_memory():
        sizes_bytes = [400, 400, 700, 300, 500, 600, 600, 600]  # By minute.
        return mock.Mock(rss=sizes_bytes[round((loop.time() - started_at_s) / 60)])

    monkeypatch.setattr(memory, "gc", mock.Mock(collect=collect_garbage))
    monkeypatch.setattr(memory, "time", mock.Mock(thread_time=lambda: float(len(times_s))))
    monkeypatch.setattr("psutil.Process", lambda: mock.Mock(memory_info=read_memory))
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(memory.collect_garbage_periodically(), 430)
    assert times_s == pytest.approx([60, 300])
