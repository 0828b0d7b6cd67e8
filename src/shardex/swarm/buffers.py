"""Memory for chunks in flight."""

import collections
import contextlib
import mmap
from collections.abc import Iterable

from shardex.manifest.schema import CHUNK_SIZE_BYTES

_MAX_FREE_BUFFER_COUNT = 32
_HUGE_PAGE_SIZE_BYTES = 2 << 20


class BufferPool:
    """Reuses chunk buffers, because faulting in new pages costs more than hashing them.

    They are page-aligned, as direct I/O requires.
    """

    def __init__(self) -> None:
        self._free_buffers: collections.deque[memoryview] = collections.deque(maxlen=_MAX_FREE_BUFFER_COUNT)

    def acquire(self, size_bytes: int) -> memoryview:
        for index in reversed(range(len(self._free_buffers))):
            if len(buffer := self._free_buffers[index]) == size_bytes:
                del self._free_buffers[index]
                return buffer
        if size_bytes != CHUNK_SIZE_BYTES:
            return memoryview(mmap.mmap(-1, max(size_bytes, 1), flags=mmap.MAP_PRIVATE))[:size_bytes]
        page = _allocate_huge_page()
        self._free_buffers.append(page[size_bytes:])
        return page[:size_bytes]

    def release(self, buffers: Iterable[memoryview]) -> None:
        """Each of `buffers` must come from `acquire`, and must not be used again."""
        self._free_buffers.extend(buffers)

    def clear(self) -> None:
        self._free_buffers.clear()


def _allocate_huge_page() -> memoryview:
    """A direct write from a huge page pins one page and is one disk segment, instead of 256 of each per MiB."""
    page = mmap.mmap(-1, _HUGE_PAGE_SIZE_BYTES, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # The platform has no transparent huge pages.
        page.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(page)
