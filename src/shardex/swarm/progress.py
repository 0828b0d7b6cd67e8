"""What a download reports while it runs."""

from typing import NamedTuple


class Progress(NamedTuple):
    verified_bytes: int
    total_bytes: int
    bytes_per_s: float  # Over the last few seconds.
    remaining_s: float | None  # None while the rate is zero.
    source_ids: frozenset[str]  # The nodes that have supplied a verified chunk.
    banned_ids: frozenset[str]  # The nodes that have supplied a tampered chunk.
