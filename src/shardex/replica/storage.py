"""Keeps a replica's models and evidence files, and reports what it holds."""

from shardex.node.replication import GetHoldings, ReplicateModel, VerifiedHoldings
from shardex.node.runtime import Node
from shardex.registry.holdings import Holdings
from shardex.registry.records import DeclinedBlocksRecord
from shardex.registry.replicas import scale_interval_s
from shardex.replica.evidence_copies import EvidenceCopies
from shardex.replica.heartbeats import Heartbeats
from shardex.replica.seeding import RECONCILE_INTERVAL_S, Seeder
from shardex.tasks import run_periodically, run_together
from shardex.transport.connection import Connection
from shardex.trust.identity import Role

EVIDENCE_INTERVAL_S = 2.0


class ReplicaStorage:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._heartbeats = Heartbeats(node.registry, node.node_id)
        self._seeder = Seeder(node, self._heartbeats)
        self.release_spare_block = self._seeder.release_spare_block
        self._evidence = EvidenceCopies(node, self._heartbeats.map_live_replicas)
        node.endpoint.on_request(ReplicateModel, self._seeder.answer_publisher, Role.PUBLISHER)
        node.endpoint.on_request(GetHoldings, self._answer_holdings, Role.COORDINATOR)

    async def run(self) -> None:
        await run_together(
            self._seeder.run(),
            run_periodically(
                self._evidence.reconcile_files, lambda: scale_interval_s(self._node.registry, EVIDENCE_INTERVAL_S)
            ),
            run_periodically(self._write_rows, RECONCILE_INTERVAL_S),
        )

    async def _answer_holdings(self, connection: Connection, request: GetHoldings) -> VerifiedHoldings:
        holdings = Holdings(self._seeder.list_paths(lambda file: file.is_durable), self._evidence.verified_ids)
        unchecked_paths = self._seeder.list_paths(lambda file: file.is_stored and not file.is_durable)
        is_partial = self._seeder.is_stopped or unchecked_paths or self._evidence.has_unchecked_files
        return VerifiedHoldings(holdings, is_final=not is_partial)

    async def _write_rows(self) -> None:
        registry, node_id = self._node.registry, self._node.node_id
        paths = self._seeder.list_paths(lambda file: file.is_stored)
        await self._heartbeats.write_holdings(Holdings(paths, self._evidence.verified_ids))
        record = DeclinedBlocksRecord(self._seeder.list_declined_blocks())
        if record != registry.declined_blocks.rows.get(node_id, DeclinedBlocksRecord()):
            await registry.declined_blocks.put(node_id, record)
