"""The blocks that a replica holds in memory. Each is loaded at its first use."""

import math
from typing import NamedTuple

from shardex.clock import get_monotonic_s
from shardex.manifest.schema import VerifiedManifest
from shardex.model.block import Block
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.layout import get_tensor_shapes
from shardex.node.loading import load_block
from shardex.node.runtime import Node

IDLE_TIMEOUT_S = 900.0


class _Entry(NamedTuple):
    manifest: VerifiedManifest
    block: Block
    size_bytes: int
    used_at_s: float


class BlockPool:
    """Drops the least recently used blocks to stay within `max_memory_bytes`. One block may exceed it alone."""

    def __init__(self, node: Node) -> None:
        self._node = node
        self._entries: dict[tuple[str, int], _Entry] = {}  # Least recently used first.

    def __len__(self) -> int:
        return len(self._entries)

    async def get_block(self, manifest: VerifiedManifest, block_index: int) -> Block:
        """Return the block, whether or not it is in this replica's share."""
        self._node.trust.require(manifest)
        key = (manifest.manifest_id, block_index)
        entry = self._entries.pop(key, None) or await self._load_entry(manifest, block_index)
        self._entries[key] = entry._replace(used_at_s=get_monotonic_s())
        return entry.block

    async def drop_unused_blocks(self) -> None:
        for key, entry in list(self._entries.items()):
            if self._node.trust.is_revoked(entry.manifest) or get_monotonic_s() - entry.used_at_s > IDLE_TIMEOUT_S:
                del self._entries[key]

    async def _load_entry(self, manifest: VerifiedManifest, block_index: int) -> _Entry:
        entry = manifest.content.blocks[block_index]
        shapes = get_tensor_shapes(manifest.content.architecture, range(entry.start_layer, entry.stop_layer))
        size_bytes = VALUE_SIZE_BYTES * sum(map(math.prod, shapes.values()))
        available_bytes = (self._node.config.max_memory_bytes or math.inf) - size_bytes
        while self._entries and sum(entry.size_bytes for entry in self._entries.values()) > available_bytes:
            del self._entries[next(iter(self._entries))]
        return _Entry(manifest, await load_block(self._node, manifest, block_index), size_bytes, 0.0)
