"""Divides an edge into tiles, so that its decoded states are never in memory at once."""

from collections.abc import Iterator

MAX_TILE_VALUE_COUNT = 1 << 20


def compute_tile_row_count(hidden_size: int) -> int:
    return max(1, MAX_TILE_VALUE_COUNT // hidden_size)


def iterate_tiles(
    content: bytes, row_size_bytes: int, row_count: int, hidden_size: int, stop_offset: int | None = None
) -> Iterator[bytes]:
    """Yield the last `row_count` rows of `content[:stop_offset]`. It is only sliced, so it may be a FileBuffer."""
    stride, stop = compute_tile_row_count(hidden_size) * row_size_bytes, stop_offset or len(content)
    for offset in range(stop - row_count * row_size_bytes, stop, stride):
        yield content[offset : min(offset + stride, stop)]
