"""The ledger's parts as each role runs them."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from shardex.accounting.archive_client import ArchiveClient
from shardex.accounting.archive_host import ArchiveHost
from shardex.accounting.archiver import Archiver
from shardex.accounting.history import History
from shardex.accounting.reader import LedgerReader
from shardex.accounting.repair import Repairer
from shardex.accounting.settler import Settler
from shardex.registry.registry import Registry
from shardex.store.interface import Store
from shardex.store.table import Table
from shardex.tasks import run_periodically, run_together
from shardex.transport.endpoint import Endpoint
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role

SETTLEMENT_INTERVAL_S = 0.4
ARCHIVE_INTERVAL_S = 5.0
EXPIRY_INTERVAL_S = 15.0
PROBE_INTERVAL_S = 0.5

AddMetric = Callable[[str, str, Callable[[], float]], None]  # Name, description, getter.


def serve_archive(endpoint: Endpoint, data_directory: Path) -> ArchiveHost:
    """Hold archive segments on this node. Every replica calls this; `run_settlement` does for a coordinator."""
    host = ArchiveHost(data_directory)
    host.register_handlers(endpoint)
    return host


def create_reader(store: Store, registry: Registry, endpoint: Endpoint) -> LedgerReader:
    return LedgerReader(store, registry.convictions, History(store, _create_archive_client(registry, endpoint, {})))


async def run_settlement(
    store: Store,
    registry: Registry,
    endpoint: Endpoint,
    node_id: str,
    data_directory: Path,
    retention_s: float,
    add_metric: AddMetric,
) -> None:
    """Settle and archive whenever this coordinator is the leader, and hold archive segments, until cancelled."""
    archive = _create_archive_client(registry, endpoint, {node_id: serve_archive(endpoint, data_directory)})
    await run_settler(store, registry.convictions, archive, node_id, retention_s, add_metric)


async def run_settler(
    store: Store,
    convictions: Table[Any],
    archive: ArchiveClient,
    node_id: str,
    retention_s: float,
    add_metric: AddMetric,
) -> None:
    settler = Settler(store, convictions, History(store, archive), node_id)
    archiver, repairer = Archiver(store, archive, retention_s), Repairer(store, archive)
    add_metric("settlement_leader", "1 if this coordinator settles and archives.", lambda: settler.is_leader)
    add_metric(
        "degraded_segments",
        "Archive segments with fewer reachable copies than the target; reported by the settlement leader.",
        lambda: repairer.degraded_segment_count,
    )
    add_metric(
        "unreachable_segments",
        "Archive segments with no reachable copy; reported by the settlement leader.",
        lambda: repairer.unreachable_segment_count,
    )

    async def seal_segments() -> None:
        await archiver.seal_when_due(settler.is_leader, settler.unarchived_batch_count)

    async def expire_segments() -> None:
        if settler.is_leader:
            await archiver.expire_segments()

    async def probe_hosts() -> None:
        if settler.is_leader:
            await repairer.probe_hosts()
        else:
            repairer.reset_state()

    await run_together(
        run_periodically(settler.run_round, SETTLEMENT_INTERVAL_S),
        run_periodically(settler.compute_refunds, SETTLEMENT_INTERVAL_S),
        run_periodically(seal_segments, ARCHIVE_INTERVAL_S),
        run_periodically(expire_segments, EXPIRY_INTERVAL_S),
        run_periodically(probe_hosts, PROBE_INTERVAL_S),
        run_periodically(repairer.repair_when_due, PROBE_INTERVAL_S),
    )


def _create_archive_client(
    registry: Registry, endpoint: Endpoint, local_hosts: Mapping[str, ArchiveHost]
) -> ArchiveClient:
    def get_addresses() -> dict[str, NodeAddress]:
        services = registry.services.rows
        return {node_id: service.address for node_id, service in services.items() if service.role != Role.GATEWAY}

    return ArchiveClient(endpoint, get_addresses, local_hosts)
