"""A storm's parameters and results."""

import math

from msgspec import Struct

from shardex.errors import InvalidInputError
from shardex.manifest.limits import MAX_CHUNK_COUNT_PER_SHARD, MAX_SHARD_COUNT_PER_FILE, check_range
from shardex.manifest.schema import CHUNK_SIZE_BYTES, MAX_SHARD_SIZE_BYTES

MIN_CHUNK_COUNT_PER_SHARD = 16


class StormOptions(Struct, frozen=True, kw_only=True):
    joiner_count: int
    shard_count: int
    shard_size_bytes: int
    upload_bytes_per_s: int | None = None  # Of each joiner.
    origin_upload_bytes_per_s: int | None = None
    tampering_count: int = 0
    stalling_count: int = 0
    crash_count: int = 0
    outbound_only_count: int = 0
    loses_origin: bool = False  # Once the honest joiners together hold one full copy.
    serves_inference: bool = False
    warm_up_s: float = 0.0
    timeout_s: float = 600.0
    seed: int = 0

    def __post_init__(self) -> None:
        check_range("--joiners", self.joiner_count, 1, 10_000)
        check_range("--shards", self.shard_count, 1, MAX_SHARD_COUNT_PER_FILE)
        check_range("--shard-bytes", self.shard_size_bytes, MAX_CHUNK_COUNT_PER_SHARD, MAX_SHARD_SIZE_BYTES)
        check_range("--outbound-only", self.outbound_only_count, 0, self.joiner_count)
        if self.honest_count < 1:
            raise InvalidInputError(f"--tampering and --stalling leave no honest joiner of {self.joiner_count}")
        check_range("--crashes", self.crash_count, 0, self.honest_count)

    @property
    def honest_count(self) -> int:
        return self.joiner_count - self.tampering_count - self.stalling_count

    @property
    def file_size_bytes(self) -> int:
        return self.shard_count * self.shard_size_bytes

    @property
    def chunk_size_bytes(self) -> int:
        return min(CHUNK_SIZE_BYTES, self.shard_size_bytes // MIN_CHUNK_COUNT_PER_SHARD)

    @property
    def chunk_count(self) -> int:
        return self.shard_count * -(-self.shard_size_bytes // self.chunk_size_bytes)

    def compute_lower_bound_s(self, origin_lost_at_s: float | None) -> float | None:
        """Return the time for the origin to send one copy, or for all uplinks to send every copy, if longer.

        The origin's uplink counts only until `origin_lost_at_s`.
        """
        if not (origin_bytes_per_s := self.origin_upload_bytes_per_s):
            return None
        total_bytes = self.joiner_count * self.file_size_bytes
        joiner_bytes_per_s = self.joiner_count * (self.upload_bytes_per_s or math.inf)
        delivery_s = total_bytes / (origin_bytes_per_s + joiner_bytes_per_s)
        if origin_lost_at_s is not None and origin_lost_at_s < delivery_s:
            delivery_s = (total_bytes - origin_bytes_per_s * origin_lost_at_s) / joiner_bytes_per_s
        return max(self.file_size_bytes / origin_bytes_per_s, delivery_s)


class StormReport(Struct, kw_only=True):
    """Counts and times are of the honest joiners. Times run from the start signal until the file is durable."""

    honest_count: int
    completed_count: int
    verified_cache_count: int
    last_s: float | None
    median_s: float | None
    lower_bound_s: float | None
    origin_copies: float
    origin_lost_at_s: float | None
    convicted_tampering_count: int
    convicted_other_count: int
    download_ratio: float  # Bytes received per file byte; a crashed joiner counts only its last process.
    cpu_s_per_gib: float  # Of the origin and all joiners, per GiB delivered.
    peak_rss_bytes: int
    max_commit_s: float | None  # From the last verified chunk until the file was durable.
    restart_s: float | None  # From killing one complete joiner until it serves again.
