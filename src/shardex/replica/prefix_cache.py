"""The KV caches of jobs that passed, so that the check of a later turn replays only its new positions.

An entry is found by the hashes of its rows, so it serves only a job that commits to the same bytes. It can only shorten
a pass: a conviction replays every position. See journal/reused-prefixes.md.
"""

import collections
import threading
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from shardex.audit.judge import SuspicionCallback, judge_extension, judge_jobs
from shardex.audit.verdict import Verdict
from shardex.clock import get_monotonic_s
from shardex.model.cache_layout import compute_cache_size_bytes
from shardex.model.execution.block import Block, KvCache
from shardex.model.execution.streamed_block import StreamedBlock
from shardex.model.job import JobInput

RETENTION_S = 3600.0  # A conversation's checks are about 12 turns apart.
CHUNK_POSITION_COUNT = 16
_HASH_SIZE_BYTES = 32


class _Entry(NamedTuple):
    cache: KvCache
    prompt_token_count: int
    size_bytes: int
    expires_at_s: float


class PrefixCache:
    """Thread-safe. Pages that several entries share count once for each."""

    def __init__(self, max_size_bytes: int) -> None:
        self.size_bytes = 0
        self.reused_position_count = 0
        self._max_size_bytes = self._capacity_bytes = max_size_bytes
        self._entries = collections.OrderedDict[bytes, _Entry]()  # By their chunks' hashes, oldest first.
        self._lock = threading.Lock()

    def judge_jobs(
        self, block: Block, claims: Sequence[tuple[JobInput, bytes]], on_suspicion: SuspicionCallback = lambda _: None
    ) -> list[Verdict]:
        """Like `audit.judge.judge_jobs`."""
        if isinstance(block, StreamedBlock):  # It has no KV cache.
            return judge_jobs(block, claims, on_suspicion=on_suspicion)
        return [self._judge_job(block, job, edge, on_suspicion) for job, edge in claims]

    def limit_size(self, free_bytes: int) -> None:
        """Use at most `free_bytes` until the next call."""
        with self._lock:
            self._capacity_bytes = min(self._max_size_bytes, free_bytes)
            self._evict_entries()

    def _judge_job(self, block: Block, job: JobInput, edge: bytes, on_suspicion: SuspicionCallback) -> Verdict:
        layout, architecture = block.layout, block.manifest.architecture
        cache, hashes = block.create_cache(architecture.context_length), _compute_hashes(block, job, edge)
        # A last block's hashes cover no output row. The replay needs at least one position.
        max_count = (job.prompt_token_count if layout.is_last else layout.count_positions(job.payload)) - 1
        with self._lock:
            keys = [key for key in self._entries if hashes and key.startswith(hashes[:_HASH_SIZE_BYTES])]
            common_count, key = max(((_count_common_positions(key, hashes), key) for key in keys), default=(0, b""))
            if (reused_count := min(common_count, max_count)) > 0:
                cache.share_prefix(self._entries[key].cache, reused_count)
                self.reused_position_count += cache.token_count
        verdict = judge_extension(block, job, edge, cache, on_suspicion)
        if not (verdict.is_mismatch or verdict.has_unverified_token):
            layers = block.manifest.blocks[block.block_index].layers
            size_bytes = compute_cache_size_bytes(block.manifest, layers, cache.token_count)
            entry = _Entry(cache, job.prompt_token_count, size_bytes, get_monotonic_s() + RETENTION_S)
            self._add_entry(hashes, entry, key, common_count)
        return verdict

    def _add_entry(self, key: bytes, entry: _Entry, extended_key: bytes, common_count: int) -> None:
        with self._lock:
            extended = self._entries.get(extended_key)
            if extended and common_count + CHUNK_POSITION_COUNT > extended.prompt_token_count:  # An earlier turn.
                self._remove_entry(extended_key)
            self._remove_entry(key)
            if entry.size_bytes <= self._capacity_bytes:
                self._entries[key] = entry
                self.size_bytes += entry.size_bytes
                self._evict_entries()

    def _remove_entry(self, key: bytes) -> None:
        if entry := self._entries.pop(key, None):
            self.size_bytes -= entry.size_bytes

    def _evict_entries(self) -> None:
        while self._entries:
            key, entry = next(iter(self._entries.items()))
            if self.size_bytes <= self._capacity_bytes and get_monotonic_s() < entry.expires_at_s:
                return
            self._remove_entry(key)


def _compute_hashes(block: Block, job: JobInput, edge: bytes) -> bytes:
    """Return one hash per complete chunk, of the block and of all rows up to the chunk's end."""
    layout, hashes = block.layout, []
    hasher = blake3(msgspec.msgpack.encode((block.manifest, block.block_index, job.prefix_commitment)))
    tensors = [
        (job.payload, layout.input_row_size_bytes),
        (edge, 0 if layout.is_last else layout.output_row_size_bytes),
    ]
    for stop in range(CHUNK_POSITION_COUNT, layout.count_positions(job.payload) + 1, CHUNK_POSITION_COUNT):
        for tensor, row_size_bytes in tensors:
            hasher.update(tensor[(stop - CHUNK_POSITION_COUNT) * row_size_bytes : stop * row_size_bytes])
        hashes.append(hasher.digest(_HASH_SIZE_BYTES))
    return b"".join(hashes)


def _count_common_positions(hashes: bytes, other_hashes: bytes) -> int:
    count = min(len(hashes), len(other_hashes)) // _HASH_SIZE_BYTES
    first, second = (np.frombuffer(each, f"V{_HASH_SIZE_BYTES}", count) for each in (hashes, other_hashes))
    return CHUNK_POSITION_COUNT * int((first == second).sum())
