"""What the replicas report of their judging: the memory that one check may use, and the members that they suspect."""

import sys
from collections.abc import Mapping

from shardex.audit.judge import estimate_check_memory_bytes
from shardex.chain.checks import GetJudgeStatus
from shardex.errors import UnavailableError
from shardex.gateway.prober import ServiceProber
from shardex.gateway.scheduler.routing.directory import Directory
from shardex.manifest.schema import VerifiedManifest
from shardex.registry.registry import Registry
from shardex.registry.replicas import list_holders
from shardex.tasks import run_periodically, run_together
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

UPDATE_INTERVAL_S = 0.25


class ReplicaStatus:
    """`connections` is a pool's, by replica ID. A replica that has never answered is assumed to have no limit."""

    def __init__(self, registry: Registry, connections: Mapping[str, Connection]) -> None:
        self._registry = registry
        self._prober = ServiceProber(registry, Role.REPLICA, connections, GetJudgeStatus())
        self._limits_bytes: dict[str, int] = {}  # The latest that each replica reported.
        self._fitting_counts: dict[str, int] = {}  # By manifest ID: a number of positions that fits on every replica.
        self._suspect_ids: set[str] = set()

    async def run(self, directory: Directory) -> None:
        async def apply_responses() -> None:
            self._update_limits()
            self._pause_suspects(directory)

        await run_together(self._prober.run(), run_periodically(apply_responses, UPDATE_INTERVAL_S))

    def record_pending_call(self, replica_id: str) -> None:
        """The replica may come to suspect the call's member."""
        self._prober.record_use([replica_id])

    def list_fitting_replicas(
        self, replica_ids: list[str], manifest: VerifiedManifest, block_index: int, position_count: int
    ) -> list[str]:
        """Return those of `replica_ids` that have memory for a check."""
        if self._fits_everywhere(manifest, position_count):
            return replica_ids
        size_bytes = estimate_check_memory_bytes(manifest.content, block_index, position_count)
        return self._list_fitting_ids(replica_ids, size_bytes)

    def find_oversized_check(self, manifest: VerifiedManifest, position_count: int) -> tuple[int, int] | None:
        """Return the index of a block whose check fits on none of its holders, and the bytes that it needs.

        Raise UnavailableError if a check would have to run on a holder that is too small, for now.
        """
        if self._fits_everywhere(manifest, position_count):
            return None
        for block_index, size_bytes in enumerate(_list_check_sizes_bytes(manifest, position_count)):
            holder_ids = list_holders(self._registry, manifest.manifest_id, block_index)
            fitting_ids, unresponsive_ids = (
                self._list_fitting_ids(holder_ids, size_bytes),
                self._prober.unresponsive_ids,
            )
            if holder_ids and not fitting_ids:
                return block_index, size_bytes
            if unresponsive_ids.issuperset(fitting_ids) and not unresponsive_ids.issuperset(holder_ids):
                raise UnavailableError(f"no replica with memory for this check of block_index={block_index} answers")
        return None

    def can_check(self, manifest: VerifiedManifest) -> bool:
        """Return whether the smallest request is admitted."""
        try:
            return self.find_oversized_check(manifest, 1) is None
        except UnavailableError:
            return False

    def _list_fitting_ids(self, holder_ids: list[str], size_bytes: int) -> list[str]:
        return [each for each in holder_ids if size_bytes <= self._limits_bytes.get(each, sys.maxsize)]

    def _fits_everywhere(self, manifest: VerifiedManifest, position_count: int) -> bool:
        if self._limits_bytes and position_count > self._fitting_counts.get(manifest.manifest_id, 0):
            if max(_list_check_sizes_bytes(manifest, position_count)) > min(self._limits_bytes.values()):
                return False
            self._fitting_counts[manifest.manifest_id] = position_count
        return True

    def _update_limits(self) -> None:
        limits_bytes = {key: each for key, each in self._limits_bytes.items() if key in self._registry.services.rows}
        limits_bytes |= {key: status.max_check_memory_bytes for key, status in self._prober.responses.items()}
        if limits_bytes != self._limits_bytes:
            self._limits_bytes, self._fitting_counts = limits_bytes, {}

    def _pause_suspects(self, directory: Directory) -> None:
        """Until the verdict, a suspect gets no job, and placement replaces it. A silent replica suspects nobody."""
        suspect_ids = {member_id for status in self._prober.responses.values() for member_id in status.suspect_ids}
        for member_id in suspect_ids - self._suspect_ids:
            directory.get_member(member_id).lag.block_until_resolved(self)
            directory.get_member(member_id).is_suspected = True
        for member_id in self._suspect_ids - suspect_ids:
            directory.get_member(member_id).lag.resolve_check(self)
            directory.get_member(member_id).is_suspected = False
        self._suspect_ids = suspect_ids


def _list_check_sizes_bytes(manifest: VerifiedManifest, position_count: int) -> list[int]:
    block_indices = range(len(manifest.content.blocks))
    return [estimate_check_memory_bytes(manifest.content, index, position_count) for index in block_indices]
