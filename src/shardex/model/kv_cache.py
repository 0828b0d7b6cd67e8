"""The keys and values of a block's sequences, in pages that are reused."""

import ctypes
import mmap
from array import array

import numpy as np

from shardex.errors import InvalidInputError
from shardex.model.kernels.program import PAGE_LENGTH

_MIN_SLAB_SIZE_BYTES = 4 << 20
_MIN_RETAINED_SIZE_BYTES = 12 << 20


class PagePool:
    """Pages, named by their addresses. A few free ones stay resident, since the first write to memory is slow.

    It uses only atomic list operations and no lock, because the garbage collector may release a cache at any time.
    """

    def __init__(self, page_size_bytes: int) -> None:
        self._page_size_bytes = page_size_bytes + -page_size_bytes % mmap.PAGESIZE
        self._max_retained_count = -(-_MIN_RETAINED_SIZE_BYTES // self._page_size_bytes)
        self._locations: dict[int, tuple[mmap.mmap, int]] = {}
        self._resident_pages: list[int] = []
        self._unbacked_pages: list[int] = []

    def acquire_page(self) -> int:
        while True:
            try:
                return (self._resident_pages or self._unbacked_pages).pop()
            except IndexError:
                self._add_slab()

    def release_page(self, address: int) -> None:
        if len(self._resident_pages) < self._max_retained_count:
            self._resident_pages.append(address)
            return
        slab, offset = self._locations[address]
        slab.madvise(mmap.MADV_DONTNEED, offset, self._page_size_bytes)
        self._unbacked_pages.append(address)

    def copy_page(self, source_address: int, target_address: int) -> None:
        ctypes.memmove(target_address, source_address, self._page_size_bytes)

    def _add_slab(self) -> None:
        offsets = range(0, _MIN_SLAB_SIZE_BYTES, self._page_size_bytes)
        slab = mmap.mmap(-1, len(offsets) * self._page_size_bytes, flags=mmap.MAP_PRIVATE)
        address = np.frombuffer(slab, np.uint8).ctypes.data
        for offset in reversed(offsets):
            self._locations[address + offset] = slab, offset
            self._unbacked_pages.append(address + offset)


class _PageLease:
    """Returns a page to its pool once no cache refers to it."""

    __slots__ = ("_pool", "address")

    def __init__(self, pool: PagePool) -> None:
        self._pool = pool
        self.address = pool.acquire_page()

    def __del__(self) -> None:
        self._pool.release_page(self.address)


class KvCache:
    """Up to `capacity` positions of one sequence. Its pages return to `pool` when it is dropped."""

    __slots__ = ("_leases", "_pages", "capacity", "pool", "routing_digests", "token_count")

    def __init__(self, pool: PagePool, capacity: int) -> None:
        self._pages = array("q")
        self._leases: list[_PageLease] = []
        self.pool = pool
        self.capacity = capacity
        self.token_count = 0
        self.routing_digests = bytearray()  # See `routing.py`. The next pass drops those of truncated positions.

    def reserve_pages(self, position_count: int) -> int:
        """Cover `position_count` positions, and return the address of the page table, valid until the next call."""
        while len(self._pages) * PAGE_LENGTH < position_count:
            self._leases.append(_PageLease(self.pool))
            self._pages.append(self._leases[-1].address)
        return self._pages.buffer_info()[0]

    def share_prefix(self, source: "KvCache", position_count: int) -> None:
        """Start this empty cache with `position_count` positions of `source`. Neither may be truncated below that."""
        page_count, remainder = divmod(position_count, PAGE_LENGTH)
        self._leases, self._pages = source._leases[:page_count], source._pages[:page_count]
        self.token_count, self.routing_digests = position_count, source.routing_digests.copy()
        if remainder:
            self.reserve_pages(position_count)
            self.pool.copy_page(source._pages[page_count], self._pages[page_count])

    def truncate(self, position_count: int) -> None:
        """Drop all positions from `position_count` on. No pass may be using this cache."""
        if not 0 <= position_count <= self.token_count:
            raise InvalidInputError(f"position_count={position_count} is not in [0, token_count={self.token_count}]")
        self.token_count = position_count
        page_count = -(-position_count // PAGE_LENGTH)
        del self._pages[page_count:], self._leases[page_count:]
