"""The keys and values of a block's sequences, in pages that are reused."""

import sys
from array import array
from collections.abc import Callable

from shardex.errors import InvalidInputError
from shardex.model.kernels.program import PAGE_LENGTH
from shardex.model.page_pool import PagePool


class _PageLease:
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
