"""The longest request that a model's members can hold and its replicas can check, in the whole co-op."""

import bisect
import collections
import contextlib
import functools
import math
from collections.abc import Iterator

from shardex.chain.layout import ChainLayout, JobSize
from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.scheduler.auditing.replica_status import ReplicaStatus
from shardex.manifest.schema import VerifiedManifest
from shardex.model.layout import compute_loaded_size_bytes
from shardex.node.config import compute_job_memory_limit_bytes
from shardex.registry.records import BlockId, MemberRecord
from shardex.registry.registry import Registry

MAX_AGE_S = 2.0  # A model may have a thousand members, and any account may list the models.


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
        layout, get_weight_bytes = ChainLayout(manifest.content), functools.cache(self._get_weight_bytes)
        limits = collections.defaultdict[str, list[set[JobSize]]](lambda: [set() for _ in manifest.content.blocks])
        for scheduler_id, block_index, record in self._iterate_holders(manifest.manifest_id, only_scheduler_id):
            capacity, weight_bytes = record.capacity, sum(map(get_weight_bytes, record.assigned_blocks))
            memory_bytes = compute_job_memory_limit_bytes(
                capacity.memory_bytes, weight_bytes, capacity.max_job_memory_bytes
            )
            limits[scheduler_id][block_index].add(JobSize(memory_bytes, capacity.max_spool_bytes))
        candidates = list(filter(all, limits.values())) or list(limits.values())

        def is_oversized(token_count: int) -> bool:
            """The last token is no position of a job. A prompt of one token needs the most spool space."""
            sizes = layout.list_job_sizes(token_count - 1, 1)
            if candidates and not any(all(map(_has_fitting_holder, sizes, each)) for each in candidates):
                return True
            with contextlib.suppress(UnavailableError):  # That lasts only while a replica does not answer.
                return self._replicas.find_oversized_check(manifest, token_count - 1) is not None
            return False

        length = manifest.content.architecture.context_length
        return bisect.bisect_left(range(2, length), True, key=is_oversized) + 1 if is_oversized(length) else length

    def _iterate_holders(self, manifest_id: str, only_scheduler_id: str) -> Iterator[tuple[str, int, MemberRecord]]:
        registry = self._registry
        for partition_id, scheduler_id in registry.ownership.map_schedulers(manifest_id).items():
            if only_scheduler_id not in ("", scheduler_id):
                continue
            for member_id in registry.ownership.get_member_ids(partition_id):
                record = registry.members.rows.get(member_id)
                is_usable = record and record.is_online and member_id not in registry.convictions.rows
                if record and is_usable and record.block and record.block.manifest_id == manifest_id:
                    yield scheduler_id, record.block.block_index, record

    def _get_weight_bytes(self, block: BlockId) -> int:
        if (manifest := self._registry.get_manifest(block.manifest_id)) is None:
            return 0
        return compute_loaded_size_bytes(manifest.content.architecture, manifest.content.blocks[block.block_index])


def _has_fitting_holder(size: JobSize, limits: set[JobSize]) -> bool:
    return not limits or any(map(size.is_within, limits))
