"""The cache of a block with recurrent layers, whose state cannot be cut at a position as keys and values can.

`kernels/delta_rule.py` stores a state at the start of each chunk of positions, and a log of the chunk. A cache keeps
both for its last two chunks, so it can return to any of the last RECURRENT_CHUNK_LENGTH positions that it has reached.
That covers rejected drafts and failovers. For prefixes, it keeps the state at every multiple of SNAPSHOT_INTERVAL.
A state is never written again once its position is committed, so caches share it. See journal/recurrent-layers.md.
"""

import ctypes
from array import array
from typing import NamedTuple

from shardex.errors import InvalidInputError
from shardex.model.execution.kv_cache import KvCache, PageLease
from shardex.model.execution.page_pool import PagePool
from shardex.model.kernels.program import CHUNK_TABLE_LENGTH, RECURRENT_CHUNK_LENGTH, SNAPSHOT_INTERVAL

_SNAPSHOT_CHUNK_COUNT = SNAPSHOT_INTERVAL // RECURRENT_CHUNK_LENGTH


class ChunkPools(NamedTuple):
    states: PagePool
    logs: PagePool


class _Chunk(NamedTuple):
    state: PageLease
    log: PageLease | None  # None in a snapshot.


class RecurrentCache(KvCache):
    __slots__ = ("_chunk_pools", "_chunks", "_table")

    def __init__(self, pool: PagePool, chunk_pools: ChunkPools, capacity: int) -> None:
        super().__init__(pool, capacity)
        self._chunk_pools = chunk_pools
        self._chunks: dict[int, _Chunk] = {}  # By index. It is replaced, never changed, so any thread may read it.
        self._table = array("q")

    def find_restorable_count(self, position_count: int) -> int:
        return _find_restorable_count(self._chunks, position_count)

    def reserve_pages(self, position_count: int) -> int:
        """Prepare a pass from `token_count` to `position_count`. Its chunk table precedes the page table."""
        first_index, last_index = self.token_count // RECURRENT_CHUNK_LENGTH, position_count // RECURRENT_CHUNK_LENGTH
        if first_index < last_index or not (first_index in self._chunks and self._chunks[first_index].log):
            self._add_chunks(first_index, last_index)
        addresses, state, log = [0] * CHUNK_TABLE_LENGTH, 0, 0
        for index in range(last_index, first_index - 1, -1):  # What is not kept borrows a later chunk's memory.
            if chunk := self._chunks.get(index):
                state, log = chunk.state.address, chunk.log.address if chunk.log else log
            offset = 2 * (index - first_index)
            addresses[offset : offset + 2] = state, log
        super().reserve_pages(position_count)
        self._table = array("q", addresses) + self._pages
        return self._table.buffer_info()[0] + self._table.itemsize * CHUNK_TABLE_LENGTH

    def share_prefix(self, source: KvCache, position_count: int) -> None:
        assert isinstance(source, RecurrentCache)
        chunks = source._chunks  # A thread may still run the source's last pass, which writes only later positions.
        position_count = _find_restorable_count(chunks, position_count)
        last_index, remainder = divmod(position_count, RECURRENT_CHUNK_LENGTH)
        super().share_prefix(source, position_count)
        self._chunks = _select_snapshots(chunks, last_index)
        if position_count:
            state, source_log = chunks[last_index]
            self._chunks[last_index] = _Chunk(state, log := PageLease(self._chunk_pools.logs))
            if remainder and source_log:
                self._chunk_pools.logs.copy_page(source_log.address, log.address)

    def truncate(self, position_count: int) -> None:
        if (restorable_count := self.find_restorable_count(position_count)) != position_count:
            raise InvalidInputError(
                f"the recurrent state at position_count={position_count} is gone; the nearest is at {restorable_count}"
            )
        super().truncate(position_count)
        last_index = position_count // RECURRENT_CHUNK_LENGTH
        self._chunks = {index: chunk for index, chunk in self._chunks.items() if index <= last_index}

    def _add_chunks(self, first_index: int, last_index: int) -> None:
        pools, first = self._chunk_pools, self._chunks.get(first_index)
        if first is None:
            assert not first_index
            first = _Chunk(PageLease(pools.states), None)
            ctypes.memset(first.state.address, 0, pools.states.page_size_bytes)
        first = _Chunk(first.state, first.log or PageLease(pools.logs))
        self._chunks = _select_snapshots(self._chunks, first_index) | {first_index: first}  # Frees pages for the rest.
        self._chunks = self._chunks | {
            index: _Chunk(PageLease(pools.states), PageLease(pools.logs) if index >= last_index - 1 else None)
            for index in range(first_index + 1, last_index + 1)
            if index >= last_index - 1 or not index % _SNAPSHOT_CHUNK_COUNT
        }


def _select_snapshots(chunks: dict[int, _Chunk], stop_index: int) -> dict[int, _Chunk]:
    indices = range(_SNAPSHOT_CHUNK_COUNT, stop_index, _SNAPSHOT_CHUNK_COUNT)
    return {index: _Chunk(chunks[index].state, None) for index in indices}


def _find_restorable_count(chunks: dict[int, _Chunk], position_count: int) -> int:
    chunk = chunks.get(position_count // RECURRENT_CHUNK_LENGTH)
    return position_count if chunk and chunk.log else position_count - position_count % SNAPSHOT_INTERVAL
