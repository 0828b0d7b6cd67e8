"""Loads draft models on demand, and keeps them and their KV caches within a share of the gateway's memory."""

import collections
import dataclasses
import logging
import math
from concurrent.futures import ThreadPoolExecutor

from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError
from shardex.gateway.request import GenerationRequest
from shardex.gateway.scheduler.drafting.draft_model import DraftModel, DraftStream
from shardex.manifest.schema import Manifest, VerifiedManifest
from shardex.model.cache_layout import compute_cache_size_bytes
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.loading import load_draft_block
from shardex.node.runtime import Node
from shardex.tasks import start_task

logger = logging.getLogger(__name__)

MEMORY_SHARE = 1 / 4
MAX_DRAFTED_TOKEN_COUNT = 4096  # Of one answer. A generous `max_tokens` must not take other streams' memory.
MAX_STREAM_COUNT = 8  # More would make drafts arrive after the tokens that they guess.
MAX_THREAD_COUNT = 4
MIN_IDLE_S = 60.0  # Before a model gives way to another, or a failed load is repeated.


@dataclasses.dataclass(slots=True)
class _Entry:
    size_bytes: int
    model: DraftModel | None = None  # None while it loads, and after that failed.
    used_at_s: float = math.inf  # Infinite while it loads.


class DraftModelPool:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._entries = collections.OrderedDict[str, _Entry]()  # By manifest ID, least recently used first.
        self._streams: dict[DraftStream, tuple[_Entry, int]] = {}  # With the size of each cache.
        self._executor = ThreadPoolExecutor(1, "draft")

    def open_stream(self, request: GenerationRequest) -> DraftStream | None:
        """Return None if the manifest has no draft model, if that is not loaded yet, or if resources are short."""
        manifest = request.manifest
        if not manifest.content.draft_model or len(self._streams) >= MAX_STREAM_COUNT:
            return None
        draft = manifest.content.create_draft_manifest()
        entry = self._entries.get(manifest.manifest_id)
        if entry is None or (entry.model is None and entry.used_at_s < get_monotonic_s() - MIN_IDLE_S):
            self._start_load(manifest, draft)
        if entry is None or entry.model is None:
            return None
        self._entries.move_to_end(manifest.manifest_id)
        entry.used_at_s = get_monotonic_s()
        capacity = min(request.max_position_count, draft.architecture.context_length)
        capacity = min(capacity, len(request.prompt_token_ids) + MAX_DRAFTED_TOKEN_COUNT)
        size_bytes = compute_cache_size_bytes(
            manifest.content.create_draft_manifest(), range(draft.architecture.layer_count), capacity
        )
        if len(request.prompt_token_ids) >= capacity or not self._make_room(size_bytes):
            return None
        stream = DraftStream(entry.model, capacity, request.sampling, self._remove_stream)
        self._streams[stream] = entry, size_bytes
        return stream

    def _remove_stream(self, stream: DraftStream) -> None:
        del self._streams[stream]

    def _make_room(self, size_bytes: int) -> bool:
        """Unload idle models until `size_bytes` more fit. Return whether they do."""
        free_bytes = MEMORY_SHARE * self._node.config.get_memory_limit_bytes()
        free_bytes -= sum(entry.size_bytes for entry in self._entries.values())
        free_bytes -= sum(cache_size_bytes for _, cache_size_bytes in self._streams.values())
        for manifest_id, entry in list(self._entries.items()):
            is_open = any(entry is each for each, _ in self._streams.values())
            if free_bytes < size_bytes and not is_open and entry.used_at_s < get_monotonic_s() - MIN_IDLE_S:
                free_bytes += self._entries.pop(manifest_id).size_bytes
        return free_bytes >= size_bytes

    def _start_load(self, manifest: VerifiedManifest, draft: Manifest) -> None:
        size_bytes = compute_loaded_size_bytes(draft.architecture, draft.blocks[0])
        if self._make_room(size_bytes):
            self._entries[manifest.manifest_id] = entry = _Entry(size_bytes)
            start_task(self._load_model(manifest, draft, entry))

    async def _load_model(self, manifest: VerifiedManifest, draft: Manifest, entry: _Entry) -> None:
        thread_count = min(MAX_THREAD_COUNT, max(1, self._node.config.get_core_count() - 1))
        try:
            block = await load_draft_block(self._node, manifest, thread_count)
            entry.model = DraftModel(block, manifest.content.architecture.vocabulary_size, self._executor)
            logger.info("loaded the draft model of model=%r", manifest.content.name)
        except (ShardexError, OSError) as error:
            logger.warning("cannot load the draft model of model=%r: %s", manifest.content.name, error)
            entry.size_bytes = 0
        finally:
            entry.used_at_s = get_monotonic_s()
            self._node.swarm.release(manifest.manifest_id, [draft.blocks[0].file])
