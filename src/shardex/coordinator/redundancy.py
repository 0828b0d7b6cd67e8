"""Counts the receipts, model files and evidence files that lack verified copies."""

import asyncio
import contextlib
from collections.abc import Callable, Mapping
from typing import NoReturn

from shardex.accounting.service import SettlementMetrics
from shardex.clock import get_monotonic_s
from shardex.errors import ShardexError
from shardex.node.replication import GetHoldings, GetRedundancy, Redundancy, VerifiedHoldings
from shardex.node.runtime import Node
from shardex.registry.machines import is_redundant, map_machines, spans_machines
from shardex.registry.records import ConvictionRecord
from shardex.registry.replicas import REPLICAS_PER_BLOCK, map_replica_machines, scale_interval_s
from shardex.tasks import run_periodically
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

PROBE_INTERVAL_S = 0.5
PROBE_TIMEOUT_S = 2.0
HEALTH_DELAY_S = 10.0  # A shorter lack of copies is normal after a start or a conviction, and is no health problem.


class RedundancyMonitor:
    """Asks the replicas themselves, because a replica's row outlives its disk. `connections` is by replica ID."""

    def __init__(
        self, node: Node, connections: Mapping[str, Connection], get_archive_metrics: Callable[[], SettlementMetrics]
    ) -> None:
        self.unresponsive_ids: set[str] = set()  # The replicas whose latest probe failed. It is updated in place.
        self._node = node
        self._connections = connections
        self._get_archive_metrics = get_archive_metrics
        self._degraded_file_count = self._unreachable_file_count = 0
        self._lost_file_names: list[tuple[str, str] | None] = []  # Model name and manifest ID, or None for evidence.
        self._service_change_count, self._probed_change_count = 1, 0
        self._redundant_at_s = self._intact_at_s = get_monotonic_s()
        node.registry.services.add_listener(self._count_service_change)
        node.registry.convictions.add_listener(self._count_conviction)
        node.endpoint.on_request(GetRedundancy, self._answer_redundancy, Role.GATEWAY)
        node.metrics.add(
            "degraded_segments",
            "Archive segments, model files and evidence files that lack verified copies; above 0 while unknown.",
            self.count_degraded,
        )
        node.metrics.add("unreachable_segments", "Those with no reachable, verified copy.", self.count_unreachable)

    async def run(self) -> NoReturn:
        await run_periodically(self._count_copies, lambda: scale_interval_s(self._node.registry, PROBE_INTERVAL_S))

    def count_degraded(self) -> int:
        is_unknown = self._probed_change_count != self._service_change_count
        return self._get_archive_metrics().degraded_segments + self._degraded_file_count + is_unknown

    def count_unreachable(self) -> int:
        return self._get_archive_metrics().unreachable_segments + self._unreachable_file_count

    def _count_service_change(self, *_: object) -> None:
        self._service_change_count += 1

    def _count_conviction(self, _: str, conviction: ConvictionRecord | None) -> None:
        if conviction and conviction.evidence_replica_id:  # The file has one copy until a probe shows more.
            self._service_change_count += 1

    async def _answer_redundancy(self, connection: Connection, request: GetRedundancy) -> Redundancy:
        since_s = get_monotonic_s() - HEALTH_DELAY_S
        redundancy = Redundancy(is_degraded=self._redundant_at_s < since_s)
        if self._intact_at_s < since_s:
            redundancy.lost_segment_count = self._get_archive_metrics().lost_segments
            redundancy.lost_evidence_count = self._lost_file_names.count(None)
            redundancy.lost_manifests = sorted(set(filter(None, self._lost_file_names)))
        return redundancy

    async def _count_copies(self) -> None:
        # All of this is read before the probes, so that the answers include whatever was registered.
        registry, change_count = self._node.registry, self._service_change_count
        manifests = [each for each in map(registry.get_manifest, registry.manifests.rows) if each]
        blob_ids, machines = registry.map_evidence_files(), map_replica_machines(registry)
        # If a coordinator is on another machine than the replicas, one disk is not the whole co-op.
        hosts = map_machines(each for each in registry.services.rows.values() if each.role != Role.GATEWAY)
        answers = await asyncio.gather(*map(self._fetch_holdings, machines))
        holdings = {key: answer.holdings for key, answer in zip(machines, answers, strict=True) if answer}
        self.unresponsive_ids.clear()
        self.unresponsive_ids.update(machines.keys() - holdings.keys())
        files: list[tuple[tuple[str, str] | None, list[str]]] = [
            (
                (manifest.content.name, manifest.manifest_id),
                [key for key in holdings if holdings[key].has_file(manifest.manifest_id, file.path)],
            )
            for manifest in manifests
            if not self._node.trust.is_revoked(manifest)
            for file in manifest.content.files
        ]
        files += [(None, [key for key in holdings if each in holdings[key].evidence_blob_ids]) for each in blob_ids]
        self._degraded_file_count = sum(
            not (is_redundant(ids, machines, REPLICAS_PER_BLOCK) and spans_machines(ids, hosts)) for _, ids in files
        )
        self._unreachable_file_count = sum(not ids for _, ids in files)
        is_final = all(answer and answer.is_final for answer in answers)
        self._lost_file_names = [name for name, ids in files if is_final and not ids]
        self._probed_change_count = change_count
        if not self.count_degraded():
            self._redundant_at_s = get_monotonic_s()
        if not (self._lost_file_names or self._get_archive_metrics().lost_segments):
            self._intact_at_s = get_monotonic_s()

    async def _fetch_holdings(self, replica_id: str) -> VerifiedHoldings | None:
        if connection := self._connections.get(replica_id):
            with contextlib.suppress(ShardexError):
                return await connection.call(GetHoldings(), PROBE_TIMEOUT_S)
        return None
