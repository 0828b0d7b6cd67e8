"""What a download reports while it runs."""

import collections
from collections.abc import Sequence, Set
from typing import NamedTuple

from shardex.clock import get_monotonic_s
from shardex.swarm.transfer import Transfer

_RATE_SAMPLE_COUNT = 20


class Progress(NamedTuple):
    verified_bytes: int
    total_bytes: int
    bytes_per_s: float  # Over the last few seconds.
    remaining_s: float | None  # None while the rate is zero.
    source_ids: frozenset[str]  # The nodes that have supplied a verified chunk.
    banned_ids: frozenset[str]  # The nodes that have supplied a tampered chunk.


class ProgressMeter:
    def __init__(self, transfers: Sequence[Transfer]) -> None:
        self._transfers = transfers
        self._shards = [shard for transfer in transfers for shard in transfer.shards]
        self._samples: collections.deque[tuple[float, int]] = collections.deque(maxlen=_RATE_SAMPLE_COUNT)

    def measure_progress(self, banned_ids: Set[str]) -> Progress:
        now_s, verified_bytes = get_monotonic_s(), sum(shard.verified_bytes for shard in self._shards)
        total_bytes = sum(shard.key.size_bytes for shard in self._shards)
        self._samples.append((now_s, verified_bytes))
        start_s, start_bytes = self._samples[0]
        bytes_per_s = max(0.0, (verified_bytes - start_bytes) / (now_s - start_s)) if now_s > start_s else 0.0
        remaining_s = (total_bytes - verified_bytes) / bytes_per_s if bytes_per_s else None
        source_ids = frozenset(source_id for transfer in self._transfers for source_id in transfer.source_ids)
        return Progress(verified_bytes, total_bytes, bytes_per_s, remaining_s, source_ids, frozenset(banned_ids))
