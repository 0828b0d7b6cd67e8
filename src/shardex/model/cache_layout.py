"""The sizes of a sequence's cache: pages of keys and values, and the states and logs of recurrent layers."""

import itertools
import math
from typing import NamedTuple

from shardex.manifest.schema import Manifest, Recurrence
from shardex.model.job import VALUE_SIZE_BYTES
from shardex.model.kernels.program import (
    KV_SCALE_SIZE_BYTES,
    MAX_LOGGED_CHUNK_COUNT,
    PAGE_LENGTH,
    RECURRENT_CHUNK_LENGTH,
    SNAPSHOT_INTERVAL,
    pad_to_panels,
    pad_value_size,
)


class ChunkLayout(NamedTuple):
    """One recurrent layer's state and log of one chunk, in bytes; see `kernels/delta_rule.py`."""

    history_offset: int
    state_size_bytes: int
    keys_offset: int
    updates_offset: int
    decays_offset: int
    log_size_bytes: int


class CacheSize(NamedTuple):
    """An upper bound: `fixed_bytes`, plus `position_bytes` for each position of whole pages."""

    fixed_bytes: int
    position_bytes: int


def compute_chunk_layout(recurrence: Recurrence) -> ChunkLayout:
    def accumulate_sizes(*value_counts: int) -> list[int]:
        return list(itertools.accumulate(VALUE_SIZE_BYTES * pad_to_panels(count) for count in value_counts))

    update_width = recurrence.value_head_count * pad_to_panels(recurrence.value_size)
    history_size = (recurrence.convolution_length - 1) * recurrence.channel_count
    key_width, decay_width = recurrence.key_head_count * recurrence.key_size, 2 * recurrence.value_head_count
    log_widths = recurrence.channel_count, key_width, update_width, decay_width
    return ChunkLayout(
        *accumulate_sizes(recurrence.key_size * update_width, history_size),
        *accumulate_sizes(*(RECURRENT_CHUNK_LENGTH * width for width in log_widths)),
    )


def compute_cache_size(manifest: Manifest, layers: range) -> CacheSize:
    architecture = manifest.architecture
    kv_size_bytes = compute_kv_size_bytes(manifest, architecture.count_attention_layers(layers), PAGE_LENGTH)
    if architecture.recurrence is None:
        return CacheSize(0, kv_size_bytes // PAGE_LENGTH)
    chunk, layer_count = compute_chunk_layout(architecture.recurrence), architecture.count_recurrent_layers(layers)
    return CacheSize(
        MAX_LOGGED_CHUNK_COUNT * layer_count * (chunk.state_size_bytes + chunk.log_size_bytes),
        kv_size_bytes // PAGE_LENGTH + math.ceil(layer_count * chunk.state_size_bytes / SNAPSHOT_INTERVAL),
    )


def compute_cache_size_bytes(manifest: Manifest, layers: range, position_count: int) -> int:
    size = compute_cache_size(manifest, layers)
    return size.fixed_bytes + size.position_bytes * pad_to_panels(position_count)


def compute_kv_size_bytes(manifest: Manifest, layer_count: int, position_count: int) -> int:
    """Return the size of the pages that hold the keys and values of `position_count` positions."""
    architecture = manifest.architecture
    channel_count = architecture.head_size + pad_value_size(architecture.head_size)
    head_size_bytes = VALUE_SIZE_BYTES * channel_count
    if manifest.contract.is_kv_int16:
        head_size_bytes = 2 * (channel_count + KV_SCALE_SIZE_BYTES)
    return layer_count * architecture.kv_head_count * head_size_bytes * pad_to_panels(position_count)
