"""The ledger's parts as each role runs them."""

import functools
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec import Struct

from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.archive_host import ArchiveHost
from shardex.accounting.archiver import Archiver
from shardex.accounting.closed_accounts import AccountSweeper
from shardex.accounting.dispute_payers import DisputePayers
from shardex.accounting.history import History
from shardex.accounting.migration import migrate_ledger
from shardex.accounting.payer_index import PayerIndex
from shardex.accounting.reader import LedgerReader
from shardex.accounting.repair import Repairer
from shardex.accounting.settler import HEARTBEAT_INTERVAL_S, Settler
from shardex.registry.records import ServiceRecord
from shardex.registry.registry import Registry
from shardex.store.interface import Store
from shardex.store.table import Table
from shardex.tasks import retry_until_available, run_periodically, run_together
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role

SETTLEMENT_INTERVAL_S = 0.5
COMPACTION_INTERVAL_S = 1.0  # Between two partitions of the payer index.
SWEEP_INTERVAL_S = 0.7  # Not a multiple of the settlement interval, since a sweep skips a running round.
ARCHIVE_INTERVAL_S = 5.0
EXPIRY_INTERVAL_S = 15.0
PROBE_INTERVAL_S = 0.5


def serve_archive(endpoint: Endpoint, data_directory: Path) -> None:
    """Hold archive segments on this node, a coordinator or a replica."""
    ArchiveHost(data_directory).register_handlers(endpoint)


def create_reader(store: Store, registry: Registry, endpoint: Endpoint) -> LedgerReader:
    history = History(store, create_archive_client(registry, endpoint, {}))
    return LedgerReader(store, registry.convictions, registry.suspensions, history)


class SettlementMetrics(Struct, frozen=True):
    settlement_leader: bool = False
    unsettled_batches: int = 0
    unarchived_batches: int = 0
    degraded_segments: int = 1  # One more than the latest scan found, unless `is_archive_scanned`.
    unreachable_segments: int = 0
    unrefunded_members: int = 0
    lost_segments: int = 0
    is_archive_scanned: bool = False


class Settlement:
    """Settles and repairs whenever this coordinator is the leader, and archives when `Archiver.should_archive`."""

    def __init__(
        self,
        store: Store,
        convictions: Table[Any],
        suspensions: Table[Any],
        archive: ArchiveClient,
        node_id: str,
        retention_s: float,
    ) -> None:
        self._migrate_ledger = functools.partial(migrate_ledger, store, History(store, archive))
        self._dispute_payers = DisputePayers(History(store, archive))
        self._settler = Settler(store, convictions, suspensions, self._dispute_payers, node_id)
        self._sweeper = AccountSweeper(store, self._settler)
        self._archiver = Archiver(store, archive, node_id, retention_s)
        self._payer_index = PayerIndex(store)
        self._is_archiver = False
        self._repairer = Repairer(store, archive)

    async def run(self) -> None:
        await retry_until_available(self._migrate_ledger)
        await run_together(
            run_periodically(self._settler.settle_when_due, SETTLEMENT_INTERVAL_S, is_aligned=True),
            run_periodically(self._settler.write_heartbeat, HEARTBEAT_INTERVAL_S),
            run_periodically(self._settler.compute_refunds, SETTLEMENT_INTERVAL_S),
            run_periodically(self._compact_payer_index, COMPACTION_INTERVAL_S),
            run_periodically(self._dispute_payers.find_payers, ARCHIVE_INTERVAL_S),
            run_periodically(self._sweeper.sweep_accounts, SWEEP_INTERVAL_S),
            run_periodically(self._seal_segments, ARCHIVE_INTERVAL_S),
            run_periodically(self._expire_segments, EXPIRY_INTERVAL_S),
            run_periodically(self._repairer.probe_hosts, PROBE_INTERVAL_S),
            run_periodically(self._repair_segments, PROBE_INTERVAL_S),
        )

    def get_metrics(self) -> SettlementMetrics:
        scan, is_scanned = self._repairer.result, self._repairer.is_result_current
        return SettlementMetrics(
            self._settler.is_leader,
            self._settler.unsettled_batch_count,
            self._settler.unarchived_batch_count,
            scan.degraded_count + (not is_scanned),
            scan.unreachable_count,
            self._settler.unrefunded_member_count,
            scan.lost_count,
            is_scanned,
        )

    async def _seal_segments(self) -> None:
        while True:
            self._is_archiver = await self._archiver.should_archive()
            # Queries wait for settlement and not for the archive, so settlement goes first.
            if not self._is_archiver or self._settler.is_catching_up or not await self._archiver.seal_segments():
                return

    async def _compact_payer_index(self) -> None:
        if self._is_archiver:
            await self._payer_index.compact_next_partition()

    async def _expire_segments(self) -> None:
        if self._settler.is_leader:
            await self._archiver.expire_segments()

    async def _repair_segments(self) -> None:
        await self._repairer.repair_when_due(self._settler.is_leader)


def create_archive_client(
    registry: Registry, endpoint: Endpoint, local_hosts: Mapping[str, ArchiveHost]
) -> ArchiveClient:
    def get_services() -> dict[str, ServiceRecord]:
        services = registry.services.rows
        return {node_id: service for node_id, service in services.items() if service.role != Role.GATEWAY}

    return ArchiveClient(endpoint, get_services, local_hosts)
