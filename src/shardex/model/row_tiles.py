"""Divides an edge into tiles, so that its decoded states are never in memory at once."""

from collections.abc import Iterator

MAX_TILE_VALUE_COUNT = 1 << 20


def compute_tile_row_count(hidden_size: int) -> int:
    return max(1, MAX_TILE_VALUE_COUNT // hidden_size)


def iterate_tiles(content: bytes, row_size_bytes: int, row_count: int, hidden_size: int) -> Iterator[bytes]:
    """Yield the last `row_count` rows of `content`. It is only sliced, so it may be a FileBuffer."""
    stride = compute_tile_row_count(hidden_size) * row_size_bytes
    for offset in range(len(content) - row_count * row_size_bytes, len(content), stride):
        yield content[offset : offset + stride]
