"""What a front end may ask the scheduler of its own process about its state."""

from typing import Any

from shardex.clock import get_monotonic_s
from shardex.gateway.heartbeat import LoopMeter
from shardex.gateway.prober import ServiceProber
from shardex.gateway.scheduler.context_limits import ContextLimits
from shardex.gateway.scheduler.engine import Engine
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.replicas import list_holders

MAX_FAILURE_AGE_S = 10.0  # Only a request shows that a member has recovered, and clients may wait for `is_servable`.


class SchedulerStatus:
    def __init__(self, node: Node, engine: Engine) -> None:
        self.loop_meter = LoopMeter()
        self._node = node
        self._engine = engine
        self._context_limits = ContextLimits(node.registry, engine.auditor.judges.status)

    def create_request_id(self) -> str:
        return self._engine.create_request_id()

    def is_ready(self) -> bool:
        return self._engine.is_ready()

    def is_servable(self, manifest_id: str) -> bool:
        return self._engine.is_servable(manifest_id)

    def may_reuse_prefixes(self, manifest: VerifiedManifest) -> bool:
        return self._engine.may_reuse_prefixes(manifest)

    def get_context_length(self, manifest: VerifiedManifest) -> int:
        return self._context_limits.get_context_length(manifest)

    def get_recovery_s(self) -> float:
        return self._engine.admission.recovery.get_remaining_s()

    def is_store_failing(self) -> bool:
        return self._engine.is_starting or bool(self._engine.writer.get_failure_duration_s())

    def get_replica_prober(self) -> ServiceProber[Any]:
        return self._engine.auditor.replica_prober

    def is_blocked(self, manifest: VerifiedManifest, needs_selection: bool) -> bool:
        """A full audit window is only load while checks run. `needs_selection` is whether default requests do."""
        engine, manifest_id = self._engine, manifest.manifest_id
        if not self._node.trust.has_lease or engine.writer.get_failure_duration_s():
            return True
        if not engine.auditor.judges.status.can_check(manifest):
            return True
        unresponsive_ids = engine.auditor.replica_prober.unresponsive_ids

        def lacks_replica(block_index: int) -> bool:
            holder_ids = list_holders(self._node.registry, manifest_id, block_index, unresponsive_ids)
            return unresponsive_ids.issuperset(holder_ids)

        block_indices = range(len(manifest.content.blocks))
        if needs_selection and lacks_replica(block_indices[-1]):
            return True
        if not engine.is_servable(manifest_id):  # Another scheduler's windows are unknown, but fill without a replica.
            return bool(unresponsive_ids) and any(map(lacks_replica, block_indices))
        failed_since_s = get_monotonic_s() - MAX_FAILURE_AGE_S
        for index in block_indices:
            members = [
                each
                for each in engine.directory.loaders[manifest_id, index]
                if not (each.is_unresponsive or each.failures.has_lasting_failures(failed_since_s))
            ]
            if not any(member.lag.has_room() for member in members) and (not members or lacks_replica(index)):
                return True
        return False
