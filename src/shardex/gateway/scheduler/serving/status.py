"""What a front end may ask the scheduler of its own process about its state, and what other gateways learn of it."""

from typing import Any, NoReturn

from shardex.clock import get_monotonic_s
from shardex.gateway.heartbeat import LoopMeter
from shardex.gateway.prober import ServiceProber
from shardex.gateway.scheduler.context_limits import ContextLimits
from shardex.gateway.scheduler.engine import Engine
from shardex.gateway.scheduler.outcomes import MAX_FAILURE_AGE_S
from shardex.manifest.schema import VerifiedManifest
from shardex.node.runtime import Node
from shardex.registry.records import FailureRecord, OutageCause, OutageRecord
from shardex.registry.replicas import list_holders
from shardex.tasks import run_periodically

REPORT_INTERVAL_S = 0.5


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

    def has_replica(self) -> bool:
        return self._engine.auditor.replica_prober.has_any_responded

    def is_failing(self, manifest_id: str) -> bool:
        return self._engine.outcomes.is_failing(manifest_id, get_monotonic_s()) and not self._engine.is_generating(
            manifest_id
        )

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
        if not engine.is_servable(manifest_id):  # Another scheduler's windows fill without a replica.
            is_cut_off = self._node.registry.outages.rows.get(self._node.node_id) == OutageRecord(
                OutageCause.NO_REPLICA
            )
            return bool(unresponsive_ids) and not is_cut_off and any(map(lacks_replica, block_indices))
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

    async def report_failures(self) -> NoReturn:
        await run_periodically(self._write_failures, REPORT_INTERVAL_S)

    async def _write_failures(self) -> None:
        registry, node_id, engine = self._node.registry, self._node.node_id, self._engine
        if not self.is_ready():  # Its heartbeat says so.
            return
        manifest_ids = {each.manifest_id for each in registry.partitions.rows.values() if each.scheduler_id == node_id}
        engine.outcomes.retain_models(manifest_ids)
        unservable_ids, relinquished_ids = set(), set()
        for manifest in filter(None, map(registry.get_manifest, manifest_ids)):
            key = manifest.manifest_id
            if self.is_failing(key) or not self.is_servable(key) or self.is_blocked(manifest, needs_selection=False):
                unservable_ids.add(key)
            if self.is_failing(key) and engine.outcomes.should_relinquish(key, get_monotonic_s()):
                relinquished_ids.add(key)
        record = FailureRecord(frozenset(unservable_ids), frozenset(relinquished_ids))
        if record != registry.failures.rows.get(node_id, FailureRecord()):
            await registry.failures.put(node_id, record)
