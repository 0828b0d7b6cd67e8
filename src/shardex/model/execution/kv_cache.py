"""The keys and values of a block's sequences, in pages that are reused."""

import sys
from array import array
from collections.abc import Callable

from shardex.errors import InvalidInputError
from shardex.model.execution.page_pool import PagePool
from shardex.model.kernels.program import PAGE_LENGTH


class PageLease:
    """Returns a page to its pool once no cache refers to it."""

    __slots__ = ("_pool", "address")

    def __init__(self, pool: PagePool) -> None:
        self._pool = pool
        self.address = pool.acquire_page()

    def __del__(self, is_finalizing: Callable[[], bool] = sys.is_finalizing) -> None:
        if not is_finalizing():  # At exit, imports fail and module globals may be None.
            self._pool.release_page(self.address)


class KvCache:
    """Up to `capacity` positions of one sequence. Its pages return to `pool` when it is dropped."""

    __slots__ = ("_leases", "_pages", "_shared_page_count", "capacity", "expert_choices", "pool", "token_count")

    def __init__(self, pool: PagePool, capacity: int) -> None:
        self._pages = array("q")
        self._leases: list[PageLease] = []
        self._shared_page_count = 0
        self.pool = pool
        self.capacity = capacity
        self.token_count = 0
        self.expert_choices = bytearray()  # See `expert_routing`. The next pass drops those of truncated positions.

    def find_restorable_count(self, position_count: int) -> int:
        """Return the most positions, up to `position_count`, to which this cache can return."""
        return position_count

    def reserve_pages(self, position_count: int) -> int:
        """Cover `position_count` positions, and return the address of the page table, valid until the next call."""
        if self._pages and len(self._pages) * PAGE_LENGTH < position_count:
            self._compact_pages()
        while len(self._pages) * PAGE_LENGTH < position_count:
            self._leases.append(PageLease(self.pool))
            self._pages.append(self._leases[-1].address)
        return self._pages.buffer_info()[0]

    def share_prefix(self, source: "KvCache", position_count: int) -> None:
        """Start this empty cache with the restorable ones of `position_count` positions of `source`.

        Neither may be truncated below that.
        """
        page_count, remainder = divmod(position_count, PAGE_LENGTH)
        leases = source._leases.copy()  # A thread may still run the source's last pass, which may move its pages.
        self._leases, self._shared_page_count = leases[:page_count], page_count
        self._pages = array("q", [lease.address for lease in self._leases])
        self.token_count, self.expert_choices = position_count, source.expert_choices.copy()
        if remainder:
            KvCache.reserve_pages(self, position_count)
            self.pool.copy_page(leases[page_count].address, self._pages[page_count])

    def truncate(self, position_count: int) -> None:
        """Drop all positions from the restorable `position_count` on. No pass may be using this cache."""
        if not 0 <= position_count <= self.token_count:
            raise InvalidInputError(f"position_count={position_count} is not in [0, token_count={self.token_count}]")
        self.token_count = position_count
        page_count = -(-position_count // PAGE_LENGTH)
        del self._pages[page_count:], self._leases[page_count:]

    def _compact_pages(self) -> None:
        """Otherwise a few long sequences would keep all the memory of an earlier peak; see journal/memory.md."""
        address_limit = self.pool.compute_address_limit()
        for index in range(self._shared_page_count, len(self._pages)):
            if self._pages[index] >= address_limit:
                lease = PageLease(self.pool)
                self.pool.copy_page(self._pages[index], lease.address)
                self._pages[index], self._leases[index] = lease.address, lease
