"""Returns free heap pages to the operating system."""

import asyncio
import ctypes
from typing import NoReturn

TRIM_INTERVAL_S = 30.0


async def trim_heap_periodically() -> NoReturn:
    """glibc keeps the high-water mark of each thread's arena, so RSS would creep upward; see journal/memory.md."""
    malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)  # Other C libraries lack it.
    while True:
        await asyncio.sleep(TRIM_INTERVAL_S)
        if malloc_trim:
            malloc_trim(ctypes.c_size_t(0))
