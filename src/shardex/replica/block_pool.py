"""The blocks that a replica holds in memory. Each is loaded at its first use."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import NamedTuple

from shardex.clock import get_monotonic_s
from shardex.manifest.schema import VerifiedManifest
from shardex.model.block import Block
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.loading import load_block
from shardex.node.runtime import Node

IDLE_TIMEOUT_S = 900.0


class _Entry(NamedTuple):
    manifest: VerifiedManifest
    block: Block
    size_bytes: int
    used_at_s: float


class BlockPool:
    """Blocks that are loading, in use or idle total at most `max_memory_bytes`. One block may exceed it alone."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._max_size_bytes = node.config.get_memory_limit_bytes()
        self._idle_entries: dict[tuple[str, int], _Entry] = {}  # Least recently used first.
        self._held_sizes_bytes: dict[tuple[str, int], int] = {}
        self._was_released = asyncio.Event()
        self._waiting_lock = asyncio.Lock()  # It is fair, so small blocks do not starve a large one.

    def __len__(self) -> int:
        return len(self._idle_entries) + len(self._held_sizes_bytes)

    @contextlib.asynccontextmanager
    async def hold_block(self, manifest: VerifiedManifest, block_index: int) -> AsyncIterator[Block]:
        """Wait for memory, and provide the block even if it is not in this replica's share. It has one holder."""
        key = (manifest.manifest_id, block_index)
        is_loaded = key in self._idle_entries
        size_bytes = (
            self._idle_entries[key].size_bytes
            if is_loaded
            else compute_loaded_size_bytes(manifest.content.architecture, manifest.content.blocks[block_index])
        )
        await self._wait_for_memory(size_bytes)
        self._node.trust.require(manifest)
        self._held_sizes_bytes[key] = size_bytes
        try:
            entry = self._idle_entries.pop(key, None)
            block = entry.block if entry else await self._load_block(manifest, block_index)
            yield block
            self._idle_entries[key] = _Entry(manifest, block, size_bytes, get_monotonic_s())
        finally:
            del self._held_sizes_bytes[key]
            self._was_released.set()

    async def drop_unused_blocks(self) -> None:
        for key, entry in list(self._idle_entries.items()):
            if self._node.trust.is_revoked(entry.manifest) or get_monotonic_s() - entry.used_at_s > IDLE_TIMEOUT_S:
                del self._idle_entries[key]

    async def _wait_for_memory(self, size_bytes: int) -> None:
        async with self._waiting_lock:
            while self._held_sizes_bytes and sum(self._held_sizes_bytes.values()) + size_bytes > self._max_size_bytes:
                self._was_released.clear()
                await self._was_released.wait()

    async def _load_block(self, manifest: VerifiedManifest, block_index: int) -> Block:
        available_bytes = self._max_size_bytes - sum(self._held_sizes_bytes.values())
        while self._idle_entries and sum(entry.size_bytes for entry in self._idle_entries.values()) > available_bytes:
            del self._idle_entries[next(iter(self._idle_entries))]
        return await load_block(self._node, manifest, block_index)
