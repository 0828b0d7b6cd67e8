"""Sizes and costs of the tensors on a chain's edges. Edge `i` is the input of block `i`."""

import functools
from collections.abc import Sequence
from typing import NamedTuple

from shardex.manifest.schema import Manifest
from shardex.model.cache_layout import compute_cache_size
from shardex.model.job import VALUE_SIZE_BYTES, get_trace_size_bytes, list_row_sizes_bytes
from shardex.model.job_layout import BlockLayout
from shardex.model.kernels.program import PAGE_LENGTH, SNAPSHOT_INTERVAL

MIN_MULTIPLICATIONS_PER_S = 5e8  # The slowest member for which timeouts allow.

BlockKey = tuple[str, int]  # Manifest ID and block index.

MAX_PREFILL_STEP_TOKEN_COUNT = 128
_MAX_STEP_SIZE_BYTES = 1 << 20
_JOB_OVERHEAD_BYTES = 8192
_CACHED_SIZE_COUNT = 4
ROWS_PER_MEMORY_READ = 8  # Reading weights or keys takes about as long as multiplying this many rows by them.


class JobSize(NamedTuple):
    """What a member reserves for one job, or the most that it can reserve."""

    memory_bytes: int
    spool_bytes: int

    def is_within(self, limit: "JobSize") -> bool:
        return self.memory_bytes <= limit.memory_bytes and self.spool_bytes <= limit.spool_bytes


class ChainLayout:
    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        architecture = manifest.architecture
        self.block_count = len(manifest.blocks)
        self.last_block = BlockLayout(manifest, self.block_count - 1)
        self.has_experts = architecture.experts is not None
        hidden_size_bytes = architecture.hidden_size * VALUE_SIZE_BYTES
        self.row_sizes_bytes = list_row_sizes_bytes(manifest)
        self.fetch_token_count = max(1, _MAX_STEP_SIZE_BYTES // hidden_size_bytes)  # Of one `FetchPrefix`.
        self.prefill_step_token_count = min(MAX_PREFILL_STEP_TOKEN_COUNT, self.fetch_token_count)
        self._cache_sizes = [compute_cache_size(manifest, block.layers) for block in manifest.blocks]
        # A prefix can be reused only in multiples of this many positions.
        self.prefix_stride = SNAPSHOT_INTERVAL if architecture.recurrence else 1
        # The memory that one position takes in each block's KV cache and as evidence.
        self.position_sizes_bytes = [size.position_bytes + 2 * hidden_size_bytes for size in self._cache_sizes]
        # The weights that each block multiplies for one position.
        self.parameter_counts = [architecture.count_parameters(block.layers) for block in manifest.blocks]
        self.parameter_counts[-1] += architecture.hidden_size * architecture.vocabulary_size
        # The multiplications of one query with one earlier position.
        layer_counts = [architecture.count_attention_layers(block.layers) for block in manifest.blocks]
        self.attention_counts = [2 * count * architecture.head_count * architecture.head_size for count in layer_counts]
        # A request's limits and its admission need the same sizes, one after the other.
        self.list_job_sizes = functools.lru_cache(maxsize=_CACHED_SIZE_COUNT)(self._list_job_sizes)

    def compute_step_cost(self, block_index: int, position: int, token_count: int) -> int:
        """Return the work of `token_count` positions from `position`, in multiplications, without reading weights."""
        query_count = max(token_count, ROWS_PER_MEMORY_READ)
        attention_count = query_count * (position + token_count // 2) * self.attention_counts[block_index]
        return token_count * self.parameter_counts[block_index] + attention_count

    def compute_job_memory_bytes(self, block_index: int, token_count: int, waiting_count: int) -> int:
        """Return the peak size of a KV cache of `token_count` positions, of which `waiting_count` may arrive at once.

        A position is either a waiting input row or in the cache. Only the step that is being computed is both.
        """
        (fixed_bytes, kv_size_bytes), row_size_bytes = self._cache_sizes[block_index], self.row_sizes_bytes[block_index]
        return (
            fixed_bytes
            + -(-token_count // PAGE_LENGTH) * PAGE_LENGTH * kv_size_bytes
            + waiting_count * max(0, row_size_bytes - kv_size_bytes)
            + min(waiting_count, self.prefill_step_token_count) * row_size_bytes
        )

    def compute_job_size(
        self, block_index: int, token_count: int, prompt_token_count: int, max_rejected_count: int = 0
    ) -> JobSize:
        """The memory does not depend on `prompt_token_count`, because a failover's prompt may be all positions."""
        counts = token_count + max_rejected_count, prompt_token_count
        return JobSize(
            _JOB_OVERHEAD_BYTES + self.compute_job_memory_bytes(block_index, token_count, token_count),
            self.get_edge_size_bytes(block_index, *counts) + self.get_edge_size_bytes(block_index + 1, *counts),
        )

    def _list_job_sizes(self, token_count: int, prompt_token_count: int) -> Sequence[JobSize]:
        return [self.compute_job_size(index, token_count, prompt_token_count) for index in range(self.block_count)]

    def count_spare_rows(self, block_index: int, token_count: int, prompt_token_count: int, limit: JobSize) -> int:
        """Return how many more rows fit in the spool of `limit`, on both edges of the block."""
        size = self.compute_job_size(block_index, token_count, prompt_token_count)
        return max(0, limit.spool_bytes - size.spool_bytes) // sum(self.row_sizes_bytes[block_index : block_index + 2])

    def get_edge_size_bytes(self, edge_index: int, token_count: int, prompt_token_count: int) -> int:
        """Return the size of the first `token_count` positions on an edge. The last edge has sampled rows only."""
        if edge_index < self.block_count:
            return token_count * self.row_sizes_bytes[edge_index]
        if token_count < prompt_token_count:
            return 0
        trace_size_bytes = get_trace_size_bytes(self._manifest, prompt_token_count)
        return trace_size_bytes + (token_count - prompt_token_count + 1) * self.row_sizes_bytes[-1]


def extend_timeout_s(timeout_s: float, elapsed_s: float) -> float:
    """Double a prompt's timeout each time that it passes, so that one late prompt does not make all others late."""
    while 0 < timeout_s < elapsed_s:
        timeout_s *= 2
    return timeout_s


def compute_prompt_rank_s(timeout_s: float, elapsed_s: float) -> float:
    """The prompt with the lowest rank runs first: its remaining time, but at least a quarter of `timeout_s`.

    So a long prompt that nears its deadline does not block prompts whose timeout is a fraction of its own.
    """
    return extend_timeout_s(timeout_s, elapsed_s) - 0.75 * elapsed_s
