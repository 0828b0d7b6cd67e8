"""The longest request that a model's members can hold and its replicas can check, in the whole co-op."""

import bisect
import contextlib
import math

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.auditing.replica_status import ReplicaStatus
from shardex.manifest.schema import VerifiedManifest
from shardex.registry.registry import Registry

MAX_AGE_S = 2.0  # A model may have a hundred partitions, and any account may list the models.


class ContextLimits:
    """Members' limits come from the registry, since only a member's own scheduler has its status."""

    def __init__(self, registry: Registry, replicas: ReplicaStatus) -> None:
        self._registry = registry
        self._replicas = replicas
        self._lengths: dict[tuple[str, str], int] = {}  # By manifest ID and scheduler ID.
        self._expires_at_s = -math.inf

    def get_context_length(self, manifest: VerifiedManifest, scheduler_id: str = "") -> int:
        """Return the most tokens of a prompt and its answer, at one scheduler or at the best.

        A chain has only one scheduler's members. While no scheduler has all blocks, a missing one sets no limit.
        """
        if get_monotonic_s() > self._expires_at_s:
            self._lengths, self._expires_at_s = {}, get_monotonic_s() + MAX_AGE_S
        if (key := (manifest.manifest_id, scheduler_id)) not in self._lengths:
            self._lengths[key] = self._compute_context_length(manifest, scheduler_id)
        return self._lengths[key]

    def _compute_context_length(self, manifest: VerifiedManifest, only_scheduler_id: str) -> int:
        length = self._compute_member_limit(manifest, only_scheduler_id)

        def is_oversized(token_count: int) -> bool:
            """The last token is no position of a job."""
            with contextlib.suppress(UnavailableError):  # That lasts only while a replica does not answer.
                return self._replicas.find_oversized_check(manifest, token_count - 1) is not None
            return False

        is_limited = length > 1 and is_oversized(length)
        return bisect.bisect_left(range(2, length), True, key=is_oversized) + 1 if is_limited else length

    def _compute_member_limit(self, manifest: VerifiedManifest, only_scheduler_id: str) -> int:
        limits: dict[str, list[int]] = {}  # By scheduler ID and block index.
        for partition_id, scheduler_id in self._registry.ownership.map_schedulers(manifest.manifest_id).items():
            record = self._registry.coverage.rows.get(partition_id)
            if record and any(counts := record.max_token_counts) and only_scheduler_id in ("", scheduler_id):
                limits[scheduler_id] = list(map(max, counts, limits.get(scheduler_id, counts)))
        candidates = list(filter(all, limits.values())) or list(limits.values())
        lengths = (min(filter(None, each)) for each in candidates)
        return max(lengths, default=manifest.content.architecture.context_length)
