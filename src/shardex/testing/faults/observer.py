"""Watches the nodes of one machine: scans their caches, asks members to run blocks, and downloads from peers."""

import asyncio
import contextlib
import random
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NoReturn

import psutil

from shardex.audit.probe import create_probe_input
from shardex.cache.verification import verify_cache
from shardex.chain.checks import RunScreen
from shardex.cluster.client import open_client_node, open_registry
from shardex.cluster.operator import Operator
from shardex.errors import NotFoundError, ShardexError, UnavailableError
from shardex.manifest.schema import VerifiedManifest
from shardex.node.config import read_config_file
from shardex.node.directory import NodeDirectory, load_key
from shardex.registry.records import BlockId
from shardex.registry.registry import Registry
from shardex.registry.suspensions import MIN_WITNESS_DURATION_S
from shardex.tasks import retry_until_available, run_periodically, run_together
from shardex.testing.faults.history import (
    BlockProbe,
    CacheScan,
    Download,
    Misbehavior,
    Model,
    RecordEvent,
    WitnessedMembers,
)
from shardex.transport.connection import Connection
from shardex.transport.endpoint import Endpoint
from shardex.trust.identity import Role

SCAN_INTERVAL_S = 1.0
PROBE_INTERVAL_S = 1.0
PROBE_TIMEOUT_S = 2.0
PROBE_RETENTION_S = 90.0  # How long a member is still asked for a block that it no longer serves.
DOWNLOAD_INTERVAL_S = 3.0
MAX_DOWNLOADED_MODEL_COUNT = 2
DOWNLOAD_TIMEOUT_S = 10.0


def find_node_process(directory: Path) -> psutil.Process | None:
    """Return the running process of the node in `directory`. Testing its lock could make a starting node fail."""
    lock_path = NodeDirectory(directory).lock_path
    with contextlib.suppress(OSError, ValueError, psutil.Error):
        process = psutil.Process(int(lock_path.read_text()))
        if process.status() != psutil.STATUS_ZOMBIE and process.create_time() <= lock_path.stat().st_mtime + 1:
            return process
    return None


def list_listening_addresses(directory: Path) -> list[tuple[str, int]]:
    """Blocks: it reads the machine's whole socket table."""
    process = find_node_process(directory)
    with contextlib.suppress(psutil.Error):
        connections = process.net_connections("tcp") if process else []
        return [(each.laddr[0], each.laddr[1]) for each in connections if each.laddr and each.status == "LISTEN"]
    return []


def list_invalid_names(directory: Path) -> tuple[int, list[str]]:
    """Return the number of valid shards in the cache, and the names of the others."""
    with contextlib.suppress(NotFoundError, FileNotFoundError):  # The disk is empty, or is being replaced.
        report = verify_cache(directory)
        return report.verified_count, [Path(path).name for path in report.failures]
    return 0, []


class ObservedNode:
    def __init__(self, directory: Path, record_event: RecordEvent) -> None:
        config = read_config_file(directory)
        self.node_id = load_key(NodeDirectory(directory).identity_path).node_id
        self.is_member = config["role"] == Role.MEMBER
        self._directory = directory
        self._record_event = record_event
        self._connection: Connection | None = None
        self._expiries_s: dict[BlockId, float] = {}
        if behavior := config.get("behavior"):
            record_event(Misbehavior(self.node_id, behavior))

    def scan_cache(self) -> None:
        """Blocks."""
        time_s, process = time.time(), find_node_process(self._directory)
        started_at_s = None
        with contextlib.suppress(FileNotFoundError):  # A process's own start time is accurate only to a second.
            started_at_s = NodeDirectory(self._directory).lock_path.stat().st_mtime if process else None
        self._record_event(CacheScan(self.node_id, time_s, started_at_s, *list_invalid_names(self._directory)))

    async def probe_blocks(self, endpoint: Endpoint, registry: Registry) -> None:
        """Ask for each block that the member is assigned or has lately served, whatever the registry says of it."""
        now_s = time.monotonic()
        if (record := registry.members.rows.get(self.node_id)) and record.block:
            self._expiries_s[record.block] = now_s + PROBE_RETENTION_S
        self._expiries_s = {block: expiry_s for block, expiry_s in self._expiries_s.items() if expiry_s > now_s}
        if not self._connection or self._connection.is_closed:
            self._connection = await self._connect(endpoint)
        for block in self._expiries_s:
            if self._connection and (manifest := registry.get_manifest(block.manifest_id)):
                await self._probe_block(self._connection, manifest, block)

    async def _probe_block(self, connection: Connection, manifest: VerifiedManifest, block: BlockId) -> None:
        job = create_probe_input(manifest.content, block.block_index, seed=0)
        probe = BlockProbe(self.node_id, block.manifest_id, time.time(), is_served=False)
        with contextlib.suppress(ShardexError):
            await connection.call(RunScreen(bytes(16), block.manifest_id, block.block_index, job), PROBE_TIMEOUT_S)
            probe.is_served = True
            self._expiries_s[block] = time.monotonic() + PROBE_RETENTION_S
        self._record_event(probe)

    async def _connect(self, endpoint: Endpoint) -> Connection | None:
        for host, port in await asyncio.to_thread(list_listening_addresses, self._directory):
            with contextlib.suppress(UnavailableError, TimeoutError):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    return await endpoint.connect(host, port, Role.MEMBER, self.node_id)
        return None


async def observe_nodes(cluster_path: Path, directories: Sequence[Path], record_event: RecordEvent) -> None:
    """Until cancelled, scan and probe the local nodes in `directories`. `cluster_path` must be an operator's."""
    nodes = [ObservedNode(directory, record_event) for directory in directories]
    operator = Operator.from_cluster_file(cluster_path)
    with open_endpoint(operator, Role.GATEWAY) as endpoint:  # Members run screens only for a gateway.
        async with operator.open_registry() as registry:
            await run_together(
                registry.run(),
                _scan_caches(nodes),
                *(_probe_member(node, endpoint, registry) for node in nodes if node.is_member),
            )


@contextlib.contextmanager
def open_endpoint(operator: Operator, role: Role) -> Iterator[Endpoint]:
    """Yield an endpoint with a temporary identity of `role`. Call this in a running event loop."""
    with tempfile.TemporaryDirectory() as directory:
        operator.provision_node(Path(directory), role, {})
        with contextlib.closing(Endpoint(NodeDirectory(Path(directory)).load_credentials())) as endpoint:
            yield endpoint


async def _scan_caches(nodes: list[ObservedNode]) -> NoReturn:
    while True:
        for node in nodes:
            await asyncio.to_thread(node.scan_cache)
        await asyncio.sleep(SCAN_INTERVAL_S)


async def _probe_member(node: ObservedNode, endpoint: Endpoint, registry: Registry) -> NoReturn:
    await run_periodically(lambda: node.probe_blocks(endpoint, registry), PROBE_INTERVAL_S)


async def record_witnessed_members(cluster_path: Path, record_event: RecordEvent) -> None:
    """Call this after the last request. The store keeps only a member's latest period, and a repeat is longer."""

    async def read_earliest_times_s() -> dict[str, float]:
        async with open_registry(cluster_path) as registry:
            return {
                member_id: 0.0 if period.duration_s > MIN_WITNESS_DURATION_S else period.ends_at_s - period.duration_s
                for member_id, period in registry.witness_periods.rows.items()
            }

    record_event(WitnessedMembers(await retry_until_available(read_earliest_times_s)))


async def record_downloads(
    cluster_path: Path, get_models: Callable[[], list[Model]], record_event: RecordEvent
) -> NoReturn:
    """Repeatedly fetch some of the models as a new member would, and record which sources sent bad chunks."""
    await run_periodically(lambda: _record_download(cluster_path, get_models(), record_event), DOWNLOAD_INTERVAL_S)


async def _record_download(cluster_path: Path, models: list[Model], record_event: RecordEvent) -> None:
    selected_models = random.sample(models, min(len(models), MAX_DOWNLOADED_MODEL_COUNT))
    download = Download([model.manifest_id for model in selected_models], time.time(), False, [], [])
    async with open_client_node(cluster_path) as node:
        with contextlib.suppress(ShardexError, TimeoutError):
            async with asyncio.timeout(DOWNLOAD_TIMEOUT_S):
                for manifest_id in download.manifest_ids:
                    manifest = await node.get_manifest(manifest_id)
                    await node.swarm.fetch(manifest, manifest.content.files)
                download.is_complete = True
        _, download.invalid_names = await asyncio.to_thread(list_invalid_names, node.data_directory)
        download.banned_ids = list(node.swarm.banned_ids)
        download.corrupted_chunk_count = node.swarm.counters.corrupted_chunk_count
    record_event(download)
