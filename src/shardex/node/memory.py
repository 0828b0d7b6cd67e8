"""Controls when garbage and free heap pages return to the operating system."""

import asyncio
import ctypes
import gc
import time
from typing import NoReturn

TRIM_INTERVAL_S = 30.0
MIN_COLLECTION_INTERVAL_S = 60.0
MAX_COLLECTION_INTERVAL_S = 600.0
TARGET_GARBAGE_COUNT = 10_000  # Unreachable objects per collection.
MAX_ROUTINE_PAUSE_S = 0.15
MAX_GROWTH_FACTOR = 2
_MMAP_THRESHOLD_BYTES = 8 << 20
_TLS_BUFFER_SIZE_BYTES = 256 << 10  # uvloop's SSL_READ_MAX_SIZE.
_M_MMAP_THRESHOLD, _M_ARENA_MAX = -3, -8  # From glibc's malloc.h.
_MAX_ARENA_COUNT = 1


def raise_heap_thresholds() -> None:
    """Keep freed buffers on the heap; otherwise each batch faults its temporary arrays in again.

    When a mapped chunk is freed, glibc raises M_MMAP_THRESHOLD to its size and M_TRIM_THRESHOLD to twice that.
    Unlike `mallopt`, this leaves both free to rise further for a large model. See journal/model-kernels.md.
    """
    bytes(_MMAP_THRESHOLD_BYTES)


def map_tls_buffers() -> None:
    """uvloop gives each HTTPS connection a read buffer, of which a request touches a few pages.

    On the heap it takes the place of freed tensors, and keeps all of their pages resident. See journal/memory.md.
    """
    _set_heap_option(_M_MMAP_THRESHOLD, _TLS_BUFFER_SIZE_BYTES)


def limit_heap_arenas() -> None:
    """Make all threads use the main arena, the only one whose free top `malloc_trim` releases.

    Call this before any thread starts: later threads share every arena that exists by then.
    """
    _set_heap_option(_M_ARENA_MAX, _MAX_ARENA_COUNT)


def _set_heap_option(option: int, value: int) -> None:
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(option, value)


def trim_heap() -> None:
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):  # Other C libraries lack it.
        malloc_trim(ctypes.c_size_t(0))


async def trim_heap_periodically() -> NoReturn:
    """glibc keeps the heap's high-water mark resident, so RSS would creep upward; see journal/memory.md."""
    while True:
        await asyncio.sleep(TRIM_INTERVAL_S)
        trim_heap()


async def collect_garbage_periodically() -> NoReturn:
    """The collector's threshold counts objects, not bytes. A gateway's lets thousands of closed connections stay.

    A collection pauses a busy gateway for up to a second, which makes its new streams late. So it is rare while it
    finds little garbage, and after a long one, the next waits until the process has grown by MAX_GROWTH_FACTOR.
    """
    import psutil  # Members import this module too, and need not spend memory on that.

    interval_s, process, due_size_bytes = MIN_COLLECTION_INTERVAL_S, psutil.Process(), 0
    while True:
        await asyncio.sleep(interval_s)
        if (size_bytes := process.memory_info().rss) < due_size_bytes:
            due_size_bytes = min(due_size_bytes, MAX_GROWTH_FACTOR * size_bytes)
            continue
        started_at_s = time.thread_time()
        interval_s *= TARGET_GARBAGE_COUNT / (gc.collect() or 1)
        interval_s = min(MAX_COLLECTION_INTERVAL_S, max(MIN_COLLECTION_INTERVAL_S, interval_s))
        is_long = time.thread_time() - started_at_s > MAX_ROUTINE_PAUSE_S
        due_size_bytes = MAX_GROWTH_FACTOR * process.memory_info().rss if is_long else 0
