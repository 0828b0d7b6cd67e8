"""The memory of a block's KV caches, as pages of one size that are named by their addresses."""

import bisect
import ctypes
import heapq
import math
import threading

from shardex.model.arrays import HUGE_PAGE_SIZE_BYTES, Array, allocate_huge_pages, release_pages

# Memory is acquired and returned in granules of one huge page: faster to read, and 7 times cheaper to fault in.
_MIN_ARENA_SIZE_BYTES = 32 << 20
_MAX_SPARE_GRANULE_COUNT = 6
_MAX_IDLE_GRANULE_COUNT = 2  # While no page is in use.
_MAX_MOVED_PAGE_SIZE_BYTES = HUGE_PAGE_SIZE_BYTES // 4  # A larger page keeps few free ones resident.
_COMPACTION_SLACK = 1 / 8  # Pages would otherwise move whenever a job ends.


class PagePool:
    """Thread-safe. The lowest free page is used first, so that the pages in use share few granules."""

    def __init__(self, page_size_bytes: int) -> None:
        self.page_size_bytes = page_size_bytes
        self._arena_page_count = max(_MIN_ARENA_SIZE_BYTES // page_size_bytes, 8)
        self._arena_addresses: list[int] = []  # Sorted.
        self._free_pages: list[int] = []  # A heap.
        self._released_pages: list[int] = []  # Not yet in the heap.
        self._huge_pages: dict[int, Array] = {}  # By granule.
        self._page_counts: dict[int, int] = {}  # Of the pages in use that overlap each resident granule.
        self._spare_granules: set[int] = set()  # Those whose count is 0.
        self._lock = threading.Lock()

    @property
    def resident_size_bytes(self) -> int:
        return len(self._page_counts) * HUGE_PAGE_SIZE_BYTES

    def acquire_page(self) -> int:
        with self._lock:
            if self._released_pages:
                self._reclaim_pages()
            if not self._free_pages:
                self._add_arena()
            address = heapq.heappop(self._free_pages)
            for granule in self._list_granules(address):
                self._page_counts[granule] = self._page_counts.get(granule, 0) + 1
                self._spare_granules.discard(granule)
            return address

    def release_page(self, address: int) -> None:
        """Never blocks, because the garbage collector may call it while this thread holds the lock."""
        self._released_pages.append(address)
        if self._lock.acquire(blocking=False):
            try:
                self._reclaim_pages()
            finally:
                self._lock.release()

    def release_spare_granules(self) -> None:
        with self._lock:
            self._reclaim_pages()
            self._limit_spare_granules(0)

    def compute_address_limit(self) -> float:
        """Return the address from which a page in use should move to a new one, so that its granule can be released."""
        if self.page_size_bytes > _MAX_MOVED_PAGE_SIZE_BYTES:
            return math.inf
        with self._lock:
            used_count = len(self._arena_addresses) * self._arena_page_count - len(self._free_pages)
            kept_count = int(used_count * (1 + _COMPACTION_SLACK)) + HUGE_PAGE_SIZE_BYTES // self.page_size_bytes
            arena_index, page_index = divmod(kept_count, self._arena_page_count)
            if arena_index >= len(self._arena_addresses):
                return math.inf
            return self._arena_addresses[arena_index] + page_index * self.page_size_bytes

    def copy_page(self, source_address: int, target_address: int) -> None:
        ctypes.memmove(target_address, source_address, self.page_size_bytes)

    def _list_granules(self, address: int) -> range:
        return range(address // HUGE_PAGE_SIZE_BYTES, -(-(address + self.page_size_bytes) // HUGE_PAGE_SIZE_BYTES))

    def _reclaim_pages(self) -> None:
        while self._released_pages:
            address = self._released_pages.pop()
            heapq.heappush(self._free_pages, address)
            for granule in self._list_granules(address):
                self._page_counts[granule] -= 1
                if not self._page_counts[granule]:
                    self._spare_granules.add(granule)
        is_idle = len(self._spare_granules) == len(self._page_counts)
        # The pages in use fluctuate with their number, and each granule that is returned has to be zeroed again.
        max_spare_count = max(_MAX_SPARE_GRANULE_COUNT, len(self._page_counts) // 3)
        self._limit_spare_granules(_MAX_IDLE_GRANULE_COUNT if is_idle else max_spare_count)

    def _limit_spare_granules(self, max_count: int) -> None:
        while len(self._spare_granules) > max_count:
            granule = max(self._spare_granules)
            self._spare_granules.remove(granule)
            del self._page_counts[granule]
            release_pages(self._huge_pages[granule])

    def _add_arena(self) -> None:
        size_bytes = self._arena_page_count * self.page_size_bytes
        arena = allocate_huge_pages(size_bytes)
        start = arena.ctypes.data
        bisect.insort(self._arena_addresses, start)
        self._free_pages = list(range(start, start + size_bytes, self.page_size_bytes))
        self._huge_pages |= dict(enumerate(arena.reshape(-1, HUGE_PAGE_SIZE_BYTES), start // HUGE_PAGE_SIZE_BYTES))
