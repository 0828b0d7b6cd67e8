"""Runs settlement and archiving in a child process, so that they never delay a lease; see journal/settler-process.md.

The parent writes one line to the child's standard input, a `_Settings`. The child writes its `SettlementMetrics` as
lines to its standard output, and exits when its input ends, as it does however the parent ends.
"""

import asyncio
import contextlib
import functools
import gc
import logging
import os
import subprocess
import sys
import threading
from pathlib import Path
from subprocess import PIPE
from typing import NoReturn

import msgspec
import uvloop
from msgspec import Struct
from msgspec.structs import replace

from shardex.accounting.archive_host import ArchiveHost
from shardex.accounting.service import Settlement, SettlementMetrics, create_archive_client
from shardex.clock import get_monotonic_s
from shardex.node.config import NodeConfig
from shardex.node.directory import NodeDirectory
from shardex.node.logs import configure_logging
from shardex.node.memory import limit_heap_arenas, trim_heap_periodically
from shardex.node.messages import PushRevocations
from shardex.node.metrics import NodeMetrics
from shardex.node.store_access import open_node_store
from shardex.registry.registry import Registry
from shardex.store.table import mirror_tables
from shardex.tasks import retry_until_available, run_periodically, run_together
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role

logger = logging.getLogger("shardex.coordinator.settler_process")  # `__name__` is "__main__" in the child.

RESTART_DELAY_S = 1.0
REPORT_INTERVAL_S = 0.5
MAX_REPORT_AGE_S = 3.0
GC_ALLOCATION_COUNT = 200_000  # A checkpoint allocates a few lists per member, and none is in a cycle.
CREDENTIALS_RELOAD_INTERVAL_S = 3600.0  # The parent renews the certificate.
_METRIC_DESCRIPTIONS = {
    "settlement_leader": "1 if this coordinator settles and archives.",
    "unsettled_batches": "Batches of receipts that are not applied to the state.",
    "unarchived_batches": "Batches of receipts that are applied, and still in the store.",
    "unrefunded_members": "Convicted members whose voided credit is not refunded yet; from the settlement leader.",
}


class _Settings(Struct):
    config: NodeConfig
    data_directory: str
    node_id: str


class SettlerProcess:
    def __init__(self, config: NodeConfig, data_directory: Path, node_id: str, metrics: NodeMetrics) -> None:
        self._settings = _Settings(config, str(data_directory), node_id)
        self._metrics = SettlementMetrics()
        self._reported_at_s = 0.0
        for name, description in _METRIC_DESCRIPTIONS.items():
            metrics.add(name, description, functools.partial(self._get_metric, name))

    async def run(self) -> NoReturn:
        """Keep one child running, until cancelled."""
        await run_periodically(self._run_child, RESTART_DELAY_S)

    def get_metrics(self) -> SettlementMetrics:
        """Return the child's latest report. If the child has stalled, the archive's state is unknown."""
        metrics = self._metrics
        if metrics.is_archive_scanned and get_monotonic_s() - self._reported_at_s > MAX_REPORT_AGE_S:
            return replace(metrics, degraded_segments=metrics.degraded_segments + 1, is_archive_scanned=False)
        return metrics

    def _get_metric(self, name: str) -> float:
        return float(getattr(self._metrics, name))

    async def _run_child(self) -> None:
        # Unlike the event loop's own subprocesses, Popen runs none of gRPC's fork handlers.
        command = [sys.executable, "-P", "-m", __name__]
        with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, process_group=0) as child:  # Out of Ctrl-C's reach.
            try:
                await asyncio.to_thread(self._communicate_with_child, child)
            finally:
                child.kill()  # Each of its writes is a conditional transaction or an atomic rename.
        logger.error("the settler process exited with status=%s; restarting it", child.returncode)

    def _communicate_with_child(self, child: subprocess.Popen[bytes]) -> None:
        assert child.stdin and child.stdout
        with contextlib.suppress(BrokenPipeError):
            os.write(child.stdin.fileno(), msgspec.json.encode(self._settings) + b"\n")
        for line in child.stdout:
            self._metrics, self._reported_at_s = msgspec.json.decode(line, type=SettlementMetrics), get_monotonic_s()
        self._metrics = SettlementMetrics()


async def _run_settlement(config: NodeConfig, directory: NodeDirectory, node_id: str) -> None:
    store, endpoint = open_node_store(config, directory.path), Endpoint(directory.load_credentials())
    endpoint.on_message(PushRevocations, lambda *_: None, Role.COORDINATOR)  # A revoked host leaves `services` too.
    registry = Registry(store)
    archive = create_archive_client(registry, endpoint, {node_id: ArchiveHost(directory.path)})
    settlement = Settlement(
        store, registry.convictions, registry.suspensions, archive, node_id, config.receipt_retention_days * 24 * 3600
    )

    async def report_metrics() -> None:
        with contextlib.suppress(BrokenPipeError):  # `_exit_with_parent` is about to end this process.
            os.write(sys.stdout.fileno(), msgspec.json.encode(settlement.get_metrics()) + b"\n")

    async def reload_credentials() -> None:
        endpoint.set_credentials(directory.load_credentials())

    await retry_until_available(registry.services.refresh)  # A segment with no registered holder counts as lost.
    await run_together(
        mirror_tables(store, [registry.services]),
        settlement.run(),
        trim_heap_periodically(),
        run_periodically(report_metrics, REPORT_INTERVAL_S),
        run_periodically(reload_credentials, CREDENTIALS_RELOAD_INTERVAL_S),
    )


def _exit_with_parent() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def main() -> None:
    if not (line := sys.stdin.buffer.readline()):
        return
    settings = msgspec.json.decode(line, type=_Settings)
    limit_heap_arenas()
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    configure_logging(settings.config.log_level, settings.config.role, settings.node_id)
    gc.freeze()
    gc.set_threshold(GC_ALLOCATION_COUNT)
    uvloop.run(_run_settlement(settings.config, NodeDirectory(Path(settings.data_directory)), settings.node_id))


if __name__ == "__main__":
    main()
