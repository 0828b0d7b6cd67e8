"""The blocks that a replica holds in memory. Each is loaded at its first use."""

import asyncio
import contextlib
import dataclasses
import logging
import sys
from collections.abc import AsyncIterator, Callable

from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError
from shardex.manifest.schema import VerifiedManifest
from shardex.model.execution.block import Block
from shardex.model.execution.streamed_block import StreamedBlock
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.loading import BlockParts, get_block_file, load_block
from shardex.node.runtime import Node

logger = logging.getLogger(__name__)

IDLE_TIMEOUT_S = 900.0
_MAX_BACKFILL_SHARE = 1 / 16  # Of the pool's memory.

_EntryKey = tuple[str, int, bool]  # Manifest ID, block index, and whether the block is streamed.


@dataclasses.dataclass
class _Entry:
    manifest: VerifiedManifest
    size_bytes: int
    block: Block | None = None
    holder_count: int = 0
    used_at_s: float = 0.0
    loading_lock: asyncio.Lock = dataclasses.field(default_factory=asyncio.Lock)


class BlockPool:
    """Blocks and their holders' working memory total at most `max_size_bytes`. One holder may exceed it alone.

    That holder and the queued tensors stay within `max_holder_bytes`. If its whole block would not, it gets a
    `StreamedBlock`. If that would not either, it is refused, and its gateway repeats the call.

    `on_free_bytes` receives the unused remainder, periodically and before a holder uses any of it.
    `on_drop` receives the manifest and index of each block that leaves memory.
    """

    def __init__(
        self,
        node: Node,
        max_size_bytes: int,
        on_free_bytes: Callable[[int], None] = lambda _: None,
        on_drop: Callable[[VerifiedManifest, int], None] = lambda *_: None,
        max_holder_bytes: int = sys.maxsize,
    ) -> None:
        self.get_queued_bytes: Callable[[], int] = lambda: 0  # The memory of the tensors that await a verdict.
        self._max_holder_bytes = max_holder_bytes
        self._on_free_bytes = on_free_bytes
        self._on_drop = on_drop
        self._node = node
        self._max_size_bytes = max_size_bytes
        self._entries: dict[_EntryKey, _Entry] = {}
        self._used_bytes = 0  # By the entries and their holders.
        self._large_holder_count = 0
        self._refused_keys: set[_EntryKey] = set()  # Each is logged once.
        self._was_released = asyncio.Event()
        self._waiting_lock = asyncio.Lock()  # It is fair, so small blocks do not starve a large one.

    def __len__(self) -> int:
        return len(self._entries)

    def get_spare_bytes(self) -> int:
        """Return the memory that the blocks and their holders leave for queued tensors."""
        return self._max_holder_bytes - self._used_bytes

    @contextlib.asynccontextmanager
    async def hold_block(
        self, manifest: VerifiedManifest, block_index: int, working_bytes: int
    ) -> AsyncIterator[Block]:
        """Wait for memory, and provide the block even if it is not in this replica's share. Holders share it."""
        self._node.trust.require(manifest)
        key, content, parts = (manifest.manifest_id, block_index, False), manifest.content, None
        entry = self._entries.get(key)
        size_bytes = (
            entry.size_bytes if entry else compute_loaded_size_bytes(content.architecture, content.blocks[block_index])
        )
        is_streamed = size_bytes + working_bytes + self.get_queued_bytes() > self._max_holder_bytes
        if is_streamed or not entry:  # A download may take hours or stall, so it precedes the reservation.
            await self._node.swarm.fetch(manifest, [get_block_file(manifest, block_index)])
        if is_streamed:
            parts = await asyncio.to_thread(BlockParts, self._node, manifest, block_index)
            size_bytes, layer_bytes = parts.compute_sizes_bytes()
            key, working_bytes = (manifest.manifest_id, block_index, True), working_bytes + layer_bytes
            self._require_memory(key, manifest, size_bytes + working_bytes)
        entry = _Entry(manifest, size_bytes)
        is_large = size_bytes + working_bytes > _MAX_BACKFILL_SHARE * self._max_size_bytes
        # While a large holder delays the waiters anyway, a small one that fits may pass them.
        if is_large or not self._large_holder_count or not self._free_memory(key, entry, working_bytes):
            async with self._waiting_lock:
                while not self._free_memory(key, entry, working_bytes):
                    self._was_released.clear()
                    await self._was_released.wait()
        self._require_memory(key, manifest, size_bytes + working_bytes)  # The queue may have grown meanwhile.
        self._used_bytes += working_bytes + (0 if key in self._entries else size_bytes)
        entry = self._entries.setdefault(key, entry)
        entry.holder_count += 1
        self._large_holder_count += is_large
        self._report_free_bytes()
        try:
            async with entry.loading_lock:
                if entry.block is None and parts:
                    entry.block = await asyncio.to_thread(parts.create_block)
                elif entry.block is None:
                    entry.block = await load_block(self._node, manifest, block_index)
            self._node.trust.require(manifest)
            yield entry.block
        finally:
            entry.holder_count -= 1
            self._used_bytes -= working_bytes
            self._large_holder_count -= is_large
            entry.used_at_s = get_monotonic_s()
            if entry.block is None and not entry.holder_count:
                self._drop_entry(key)
            self._was_released.set()

    async def drop_unused_blocks(self) -> None:
        for key, entry in list(self._entries.items()):
            is_expired = get_monotonic_s() - entry.used_at_s > IDLE_TIMEOUT_S
            if not entry.holder_count and (is_expired or self._node.trust.is_revoked(entry.manifest)):
                self._drop_entry(key)
            elif entry.block and not (entry.holder_count or isinstance(entry.block, StreamedBlock)):
                entry.block.release_spare_memory()  # Its free KV pages may exceed a small block's weights.
        self._report_free_bytes()

    def _require_memory(self, key: _EntryKey, manifest: VerifiedManifest, size_bytes: int) -> None:
        if size_bytes + self.get_queued_bytes() > self._max_holder_bytes:
            error = OverloadedError(
                f"a check of block_index={key[1]} of {manifest.content.name} waits for {size_bytes} bytes; "
                f"max_memory_bytes leaves {self._max_holder_bytes}, and queued jobs take {self.get_queued_bytes()}"
            )
            if key not in self._refused_keys:
                self._refused_keys.add(key)
                logger.warning("%s", error)
            raise error

    def _drop_entry(self, key: _EntryKey) -> None:
        entry = self._entries.pop(key)
        self._used_bytes -= entry.size_bytes
        self._on_drop(entry.manifest, key[1])

    def _report_free_bytes(self) -> None:
        self._on_free_bytes(self._max_size_bytes - self._used_bytes)

    def _free_memory(self, key: _EntryKey, new_entry: _Entry, working_bytes: int) -> bool:
        """Return whether another holder of `key` may start. If so, drop as many idle blocks as it needs."""
        entries = self._entries
        max_used_bytes = self._max_size_bytes - working_bytes - (0 if key in entries else new_entry.size_bytes)
        if (excess_bytes := self._used_bytes - max_used_bytes) <= 0:
            return True
        idle_keys = [other for other, entry in entries.items() if other != key and not entry.holder_count]
        idle_bytes = sum(entries[other].size_bytes for other in idle_keys)
        if idle_bytes < excess_bytes and any(entry.holder_count for entry in entries.values()):
            return False
        for idle_key in sorted(idle_keys, key=lambda other: entries[other].used_at_s):
            if self._used_bytes > max_used_bytes:
                self._drop_entry(idle_key)
        return True
