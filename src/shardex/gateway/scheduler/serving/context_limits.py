"""The longest request that a model's members can hold and its replicas can check, in the whole co-op."""

import bisect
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
        self._lengths: dict[str, int] = {}  # By manifest ID.
        self._expires_at_s = -math.inf

    def get_context_length(self, manifest: VerifiedManifest) -> int:
        """Return the most tokens of a prompt and its answer. A block without a holder sets no limit."""
        if get_monotonic_s() > self._expires_at_s:
            self._lengths, self._expires_at_s = {}, get_monotonic_s() + MAX_AGE_S
        if manifest.manifest_id not in self._lengths:
            self._lengths[manifest.manifest_id] = self._compute_context_length(manifest)
        return self._lengths[manifest.manifest_id]

    def _compute_context_length(self, manifest: VerifiedManifest) -> int:
        layout, get_weight_bytes = ChainLayout(manifest.content), functools.cache(self._get_weight_bytes)
        limits: list[set[JobSize]] = [set() for _ in manifest.content.blocks]
        for block_index, record in self._iterate_holders(manifest.manifest_id):
            capacity, weight_bytes = record.capacity, sum(map(get_weight_bytes, record.assigned_blocks))
            memory_bytes = compute_job_memory_limit_bytes(
                capacity.memory_bytes, weight_bytes, capacity.max_job_memory_bytes
            )
            limits[block_index].add(JobSize(memory_bytes, capacity.max_spool_bytes))

        def is_oversized(token_count: int) -> bool:
            """The last token is no position of a job. A prompt of one token needs the most spool space."""
            for size, block_limits in zip(layout.list_job_sizes(token_count - 1, 1), limits, strict=True):
                if block_limits and not any(map(size.is_within, block_limits)):
                    return True
            with contextlib.suppress(UnavailableError):  # That lasts only while a replica does not answer.
                return self._replicas.find_oversized_check(manifest, token_count - 1) is not None
            return False

        length = manifest.content.architecture.context_length
        return bisect.bisect_left(range(2, length), True, key=is_oversized) + 1 if is_oversized(length) else length

    def _iterate_holders(self, manifest_id: str) -> Iterator[tuple[int, MemberRecord]]:
        registry = self._registry
        for partition_id in registry.ownership.map_schedulers(manifest_id):
            for member_id in registry.ownership.get_member_ids(partition_id):
                record = registry.members.rows.get(member_id)
                is_usable = record and record.is_online and member_id not in registry.convictions.rows
                if record and is_usable and record.block and record.block.manifest_id == manifest_id:
                    yield record.block.block_index, record

    def _get_weight_bytes(self, block: BlockId) -> int:
        if (manifest := self._registry.get_manifest(block.manifest_id)) is None:
            return 0
        return compute_loaded_size_bytes(manifest.content.architecture, manifest.content.blocks[block.block_index])
