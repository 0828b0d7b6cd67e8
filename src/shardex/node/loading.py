"""Reading a manifest's files through the swarm and the cache, verified."""

import asyncio
import collections
import logging
import re
from collections.abc import Callable
from typing import TypeVar

from shardex.errors import NotFoundError, VerificationError
from shardex.manifest.schema import FileEntry, Manifest, VerifiedManifest
from shardex.model.arrays import Array, release_pages
from shardex.model.checkpoints.safetensors_format import LENGTH_SIZE_BYTES, get_data_offset, parse_header, read_tensors
from shardex.model.execution.block import Block
from shardex.model.execution.streamed_block import StreamedBlock
from shardex.model.execution.weights import MAX_LOADING_THREAD_COUNT
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.runtime import Node
from shardex.swarm.progress import Progress

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
ProgressCallback = Callable[[Progress], None]


async def load_block(
    node: Node,
    manifest: VerifiedManifest,
    block_index: int,
    drift: float = 0.0,
    on_progress: ProgressCallback | None = None,
) -> Block:
    """Fetch a block and build it from verified bytes. The node serves its shards until `swarm.release`."""
    file = get_block_file(manifest, block_index)
    arguments = node, manifest, manifest.content, block_index, drift, node.config.get_core_count()
    return await _consume_file(node, manifest, file, lambda: _read_block(*arguments), on_progress)


class BlockParts:
    """The layers of a block's file, and the rest of it, which `StreamedBlock` reads apart. The file must be cached."""

    def __init__(self, node: Node, manifest: VerifiedManifest, block_index: int) -> None:
        self._node, self._manifest, self._block_index = node, manifest, block_index
        self._file = get_block_file(manifest, block_index)
        self._header = range(get_data_offset(self._read_ranges([range(LENGTH_SIZE_BYTES)])))
        self._ranges = collections.defaultdict[int | None, dict[str, range]](dict)  # By layer index and tensor name.
        for name, tensor in parse_header(self._read_ranges([self._header]), self._file.size_bytes).items():
            match, offset = re.match(r"model\.layers\.([0-9]+)\.", name), self._header.stop + tensor.data_offsets[0]
            self._ranges[int(match[1]) if match else None][name] = range(offset, offset + tensor.size_bytes)

    def compute_sizes_bytes(self) -> tuple[int, int]:
        """Return the memory that the streamed block keeps, and what each of its runs adds."""
        content = self._manifest.content
        padding_bytes = compute_loaded_size_bytes(content.architecture, content.blocks[self._block_index])
        padding_bytes -= self._file.size_bytes
        sizes_bytes = {key: sum(map(len, ranges.values())) for key, ranges in self._ranges.items()}
        return sizes_bytes.pop(None, 0) + padding_bytes, 2 * max(sizes_bytes.values()) + padding_bytes

    def create_block(self) -> Block:
        thread_count = self._node.config.get_core_count()
        return StreamedBlock(self._manifest.content, self._block_index, self._read_tensors, thread_count, release_pages)

    def _read_tensors(self, layer_index: int | None) -> dict[str, Array]:
        ranges = self._ranges.get(layer_index, {})
        tensors = read_tensors(self._read_ranges([self._header, *ranges.values()]))
        return {name: tensors[name] for name in ranges}

    def _read_ranges(self, byte_ranges: list[range]) -> memoryview:
        return self._node.cache.read_file(self._manifest, self._file, byte_ranges=byte_ranges)


async def load_draft_block(node: Node, manifest: VerifiedManifest, thread_count: int) -> Block:
    """Like `load_block`, for the only block of the manifest's draft model."""
    draft = manifest.content.create_draft_manifest()
    arguments = node, manifest, draft, 0, 0.0, thread_count
    return await _consume_file(node, manifest, draft.blocks[0].file, lambda: _read_block(*arguments))


def _read_block(
    node: Node, manifest: VerifiedManifest, model: Manifest, block_index: int, drift: float, thread_count: int
) -> Block:
    file = model.blocks[block_index].file
    tensors = read_tensors(node.cache.read_file(manifest, file, min(thread_count, MAX_LOADING_THREAD_COUNT)))
    # Releasing each copied part means that the weights are never in memory twice.
    return Block(model, block_index, tensors, drift, thread_count, on_copied=release_pages)


async def read_file(node: Node, manifest: VerifiedManifest, file: FileEntry) -> memoryview:
    """Fetch a file and return its verified bytes. The node serves its shards until `swarm.release`."""
    return await _consume_file(node, manifest, file, lambda: node.cache.read_file(manifest, file))


async def _consume_file(
    node: Node,
    manifest: VerifiedManifest,
    file: FileEntry,
    consume: Callable[[], ResultT],
    on_progress: ProgressCallback | None = None,
) -> ResultT:
    """Fetch `file`, then run `consume`, which reads it from the cache, in a thread. Repeat if a shard was corrupt."""
    # Each failed attempt evicts one shard, and every shard may be corrupt.
    remaining_retry_count = len(file.shards) + 1
    while True:
        node.trust.require(manifest)
        await node.swarm.fetch(manifest, [file], on_progress)
        try:
            result = await asyncio.to_thread(consume)
        except VerificationError as error:
            if not remaining_retry_count:
                raise
            remaining_retry_count -= 1
            logger.warning("fetching %s of %s again: %s", file.path, manifest.content.name, error)
        else:
            node.trust.require(manifest)
            return result


def get_block_file(manifest: VerifiedManifest, block_index: int) -> FileEntry:
    if not 0 <= block_index < len(manifest.content.blocks):
        raise NotFoundError(f"manifest_id={manifest.manifest_id} has no block_index={block_index}")
    return manifest.content.blocks[block_index].file
