"""Applies one fault to one node of a local co-op, and waits until that node serves again."""

import asyncio
import contextlib
import random
import resource
import signal
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import grpc
import psutil
from aetcd import rpc

from shardex.cluster.description import NodeDescription
from shardex.cluster.local import LocalCluster
from shardex.cluster.operator import Operator
from shardex.errors import UnavailableError
from shardex.node.config import load_config
from shardex.store.credentials import load_store_credentials
from shardex.store.etcd import REQUIRE_LEADER, open_channel
from shardex.testing.faults import disks
from shardex.testing.faults.history import Fault, FaultKind, Incident, RecordEvent
from shardex.testing.faults.observer import list_listening_addresses
from shardex.testing.faults.partition import limit_uplink, partition_node
from shardex.testing.faults.schedule import PlannedFault
from shardex.trust.identity import Role

RECOVERY_TIMEOUT_S = 120.0
DOWNLOAD_START_TIMEOUT_S = 20.0
FULL_DISK_FILE_SIZE_BYTES = 100_000
SLOW_CPU_FACTOR = 10
# The limit is per connection. A member sends on two at once: to its neighbour and to a gateway.
SLOW_UPLINK_BYTES_PER_S = 5_000_000 // 8 // 2
_TIME_SLICE_S = 0.002
_POLL_INTERVAL_S = 0.1


class Injector:
    def __init__(self, cluster: LocalCluster, record_event: RecordEvent) -> None:
        self._cluster = cluster
        self._record_event = record_event
        self._faulted_ids: set[str] = set()

    async def apply_fault(self, planned: PlannedFault, node: NodeDescription) -> None:
        fault = Fault(planned.kind, node.role, node.id, time.time())
        fault.is_leader = node.role == Role.STORE and await self.is_store_leader(node)
        if node.role == Role.GATEWAY:
            fault.api_url = load_config(Path(node.data_dir)).get_api_url()
        self._faulted_ids.add(node.id)
        try:
            await self._inject_fault(planned, node, fault)
            if not await _wait_until(lambda: self._is_serving(node), RECOVERY_TIMEOUT_S):
                self._record_incident(node, f"did not serve within {RECOVERY_TIMEOUT_S:g} s after {planned.kind}")
        finally:
            self._faulted_ids.remove(node.id)
            fault.ended_at_s = time.time()
            self._record_event(fault)

    async def restart_exited_nodes(self) -> None:
        """Record each node that has exited without a fault, and start it again."""
        for node in self._cluster.description.nodes:
            if node.id not in self._faulted_ids and not _find_process(node):
                self._record_incident(node, "exited")
                await self._cluster.restart_node(node)

    async def is_store_leader(self, node: NodeDescription) -> bool:
        """Return False too if the node cannot answer a linearizable read."""
        return bool(await self._query_store_node(node))

    async def _inject_fault(self, planned: PlannedFault, node: NodeDescription, fault: Fault) -> None:
        directory, generator = Path(node.data_dir), random.Random(planned.seed)
        match planned.kind:
            case FaultKind.PAUSE:
                _send_signal(node, signal.SIGSTOP)
                try:
                    await asyncio.sleep(planned.duration_s)
                finally:
                    _send_signal(node, signal.SIGCONT)
                return
            case FaultKind.PARTITION | FaultKind.REVOKE_IN_PARTITION:
                await self._partition_node(node, fault.api_url, planned.duration_s)
                return
            case FaultKind.SLOW_CPU:
                await asyncio.to_thread(_throttle_process, psutil.Process(node.pid), planned.duration_s)
                return
            case FaultKind.SLOW_UPLINK:
                await asyncio.to_thread(limit_uplink, [node.pid], SLOW_UPLINK_BYTES_PER_S, planned.duration_s)
                return
            case FaultKind.POWER_CUT:
                await self._kill_node(node)
                disks.truncate_spool(directory, generator)
                await asyncio.sleep(planned.duration_s)
            case FaultKind.RESTART:
                await self._cluster.stop_node(node)
                await asyncio.to_thread(disks.save_old_disk, directory)
            case FaultKind.KILL:
                await self._kill_node(node)
                await asyncio.sleep(planned.duration_s)
            case FaultKind.BIT_ROT:  # The node first serves the shard to peers, then loads it.
                fault.file_name = disks.corrupt_shard(directory, generator)
                await asyncio.sleep(planned.duration_s)
                await self._kill_node(node)
            case _:
                await self._kill_node(node)
                await asyncio.to_thread(disks.replace_disk, directory, planned.kind != FaultKind.OLD_DISK)
        await self._cluster.restart_node(node)
        if planned.kind == FaultKind.FULL_DISK:
            await _limit_file_size(node, planned.duration_s)
        if planned.kind == FaultKind.KILL_IN_DOWNLOAD:
            await asyncio.to_thread(_kill_during_download, node)
            await self._kill_node(node)
            await asyncio.sleep(planned.duration_s + 2)  # The observer scans the cache meanwhile.
            await self._cluster.restart_node(node)

    async def _kill_node(self, node: NodeDescription) -> None:
        _send_signal(node, signal.SIGKILL)
        await self._cluster.stop_node(node)

    async def _partition_node(self, node: NodeDescription, api_url: str, duration_s: float) -> None:
        others = [other for other in self._cluster.description.nodes if other is not node]
        node_pids = [process.pid for process in _list_processes(node)]
        other_pids = [process.pid for other in others for process in _list_processes(other)]
        api_port = int(api_url.rpartition(":")[2] or 0)  # Clients still reach a cut-off gateway.
        await asyncio.to_thread(partition_node, node_pids, other_pids, api_port, duration_s)

    async def _is_serving(self, node: NodeDescription) -> bool:
        if node.role == Role.STORE:
            return await self._query_store_node(node) is not None
        directory = Path(node.data_dir)
        ports = [port for _, port in await asyncio.to_thread(list_listening_addresses, directory)]
        return load_config(directory).api_port in ports if node.role == Role.GATEWAY else bool(ports)

    async def _query_store_node(self, node: NodeDescription) -> bool | None:
        return await query_store_node(self._cluster.operator, self._cluster.list_nodes(Role.STORE).index(node))

    def _record_incident(self, node: NodeDescription, text: str) -> None:
        self._record_event(Incident(time.time(), f"{Path(node.data_dir).name} {text}"))


async def query_store_node(operator: Operator, index: int) -> bool | None:
    """Return whether the node is the leader; None unless it answers a linearizable read."""
    address = operator.config.store_url.removeprefix("etcd://").split(",")[index]
    if (credentials := load_store_credentials(operator.path)) is None:
        raise UnavailableError(f"{operator.path} has no store credentials")
    with contextlib.suppress(grpc.aio.AioRpcError):
        async with open_channel(address, credentials) as channel:
            await rpc.KVStub(channel).Range(rpc.RangeRequest(key=b"\0"), timeout=1, metadata=REQUIRE_LEADER)
            status = await rpc.MaintenanceStub(channel).Status(rpc.StatusRequest(), timeout=1)
            return bool(status.leader == status.header.member_id)
    return None


async def _wait_until(condition: Callable[[], Awaitable[bool]], timeout_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while not await condition():
                await asyncio.sleep(_POLL_INTERVAL_S)
            return True
    return False


def _find_process(node: NodeDescription) -> psutil.Process | None:
    """Return the node's running process. The ancestry check guards against a reused process ID."""
    with contextlib.suppress(psutil.NoSuchProcess):
        process = psutil.Process(node.pid)
        if process.status() != psutil.STATUS_ZOMBIE and psutil.Process() in process.parents():
            return process
    return None


def _list_processes(node: NodeDescription) -> list[psutil.Process]:
    """Return the node's process, and a store node's etcd or a coordinator's settler."""
    with contextlib.suppress(psutil.NoSuchProcess):
        if process := _find_process(node):
            return [process, *(process.children() if node.role in (Role.STORE, Role.COORDINATOR) else [])]
    return []


def _send_signal(node: NodeDescription, signal_number: int) -> None:
    for process in _list_processes(node):
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def _throttle_process(process: psutil.Process, duration_s: float) -> None:
    """Block for `duration_s`, while `process` runs for one time slice in SLOW_CPU_FACTOR."""
    end_s = time.monotonic() + duration_s
    with contextlib.suppress(psutil.NoSuchProcess):
        while time.monotonic() < end_s:
            process.suspend()
            time.sleep(_TIME_SLICE_S * (SLOW_CPU_FACTOR - 1))
            process.resume()
            time.sleep(_TIME_SLICE_S)


async def _limit_file_size(node: NodeDescription, duration_s: float) -> None:
    """Make the node's writes fail from its start until `duration_s` after its download has begun."""
    _, hard_limit = original_limits = resource.prlimit(node.pid, resource.RLIMIT_FSIZE)
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (FULL_DISK_FILE_SIZE_BYTES, hard_limit))
    await _wait_until(lambda: asyncio.to_thread(disks.has_shard_files, Path(node.data_dir)), DOWNLOAD_START_TIMEOUT_S)
    await asyncio.sleep(duration_s)
    with contextlib.suppress(ProcessLookupError):
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, original_limits)


def _kill_during_download(node: NodeDescription) -> None:
    deadline_s = time.monotonic() + DOWNLOAD_START_TIMEOUT_S
    while not disks.has_shard_files(Path(node.data_dir)) and time.monotonic() < deadline_s:
        time.sleep(0.001)
    _send_signal(node, signal.SIGKILL)
