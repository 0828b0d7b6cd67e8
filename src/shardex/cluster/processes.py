"""Starts and stops the node processes under one directory."""

import asyncio
import contextlib
import logging
import os
import random
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Iterable
from pathlib import Path

from shardex.clock import get_monotonic_s
from shardex.cluster.description import NodeDescription
from shardex.errors import ShardexError, UnavailableError
from shardex.node.directory import NodeDirectory, get_lock_holder_pid, hold_lock
from shardex.tasks import run_periodically, start_task
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

LOOPBACK_HOST = "127.0.0.1"
STOP_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.05
_REAP_INTERVAL_S = 0.25
_LOG_TAIL_LENGTH = 2000
# Below the ephemeral range, so that no outgoing connection takes a port while its node is down.
_PORT_RANGE = range(10000, 32000)
# Each group stops after those that depend on it.
_STOP_ORDER = ((Role.GATEWAY,), (Role.MEMBER, Role.REPLICA, Role.COORDINATOR), (Role.STORE,))


class PortAllocator:
    def __init__(self) -> None:
        self._allocated_ports: set[int] = set()

    def allocate_port(self, preferred_port: int = 0) -> int:
        """Return a free loopback port: `preferred_port` if possible."""
        for port in (preferred_port, *random.SystemRandom().sample(_PORT_RANGE, 100)):
            if port and port not in self._allocated_ports and _is_port_free(port):
                self._allocated_ports.add(port)
                return port
        raise UnavailableError(f"found no free port from {_PORT_RANGE.start} to {_PORT_RANGE.stop}")


def _is_port_free(port: int) -> bool:
    try:
        socket.create_server((LOOPBACK_HOST, port)).close()
    except OSError:
        return False
    return True


class NodeGroup:
    """Created by `open_node_group`. Every node, even one restarted by its command, ends when this process does."""

    def __init__(self, data_directory: Path) -> None:
        self.nodes: list[NodeDescription] = []
        self.lock_path = data_directory / "launcher.lock"
        self._nodes_directory = data_directory / "nodes"
        self._processes: dict[Path, subprocess.Popen[bytes]] = {}

    def get_directory(self, role: Role, index: int) -> Path:
        return self._nodes_directory / f"{role}-{index}"

    def list_directories(self, role: Role) -> list[Path]:
        """Return the directories of `role`, from this run and earlier ones."""
        return list(self._nodes_directory.glob(f"{role}-*"))

    def start_node(
        self, node_id: str, role: Role, directory: Path, behavior: str = "", arguments: Iterable[str] = ()
    ) -> NodeDescription:
        command = [sys.executable, "-m", "shardex.cli.node_main", str(directory)]
        command += ["--launcher-lock", str(self.lock_path), *arguments]
        node = NodeDescription(node_id, role, 0, str(directory), command, behavior or None)
        self.spawn_process(node)
        self.nodes.append(node)
        return node

    def spawn_process(self, node: NodeDescription) -> None:
        """Run the node's command and update its `pid`. Its own session keeps Ctrl-C from reaching it directly."""
        directory = NodeDirectory(Path(node.data_dir))
        directory.create()
        with directory.log_path.open("ab") as log:
            process = subprocess.Popen(
                node.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self._processes[directory.path] = process
        node.pid = process.pid

    def require_running(self) -> None:
        """Raise ShardexError, with the end of its log, if a node has exited."""
        for directory, process in list(self._processes.items()):
            if process.returncode is not None:
                log_path = NodeDirectory(directory).log_path
                log_tail = log_path.read_text(errors="replace")[-_LOG_TAIL_LENGTH:]
                raise ShardexError(f"{directory.name} exited with status {process.returncode}; {log_path}:\n{log_tail}")

    async def reap_processes(self) -> None:
        for directory, process in self._processes.items():
            if process.returncode is None and process.poll() is not None:
                logger.warning("%s exited with status %s", directory.name, process.returncode)

    async def stop_nodes(self, directories: list[Path]) -> None:
        """Send SIGTERM, and SIGKILL after STOP_TIMEOUT_S. Return once the processes have ended."""
        for signal_numbers in ((signal.SIGTERM, signal.SIGCONT), (signal.SIGKILL,)):
            for directory in directories:
                for pid in self._list_pids(directory):
                    for signal_number in signal_numbers:
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(pid, signal_number)
            deadline_s = get_monotonic_s() + STOP_TIMEOUT_S
            while (directories := [path for path in directories if self._list_pids(path)]) and (
                get_monotonic_s() < deadline_s
            ):
                await asyncio.sleep(_POLL_INTERVAL_S)

    async def stop_all_nodes(self) -> None:
        for roles in _STOP_ORDER:
            await self.stop_nodes([directory for role in roles for directory in self.list_directories(role)])

    def _list_pids(self, directory: Path) -> set[int]:
        process = self._processes.get(directory)
        if process and process.poll() is None:
            return {process.pid}
        pid = get_lock_holder_pid(NodeDirectory(directory).lock_path)
        return {pid} if pid else set()


@contextlib.asynccontextmanager
async def open_node_group(data_directory: Path) -> AsyncIterator[NodeGroup]:
    NodeDirectory(data_directory).create()
    group = NodeGroup(data_directory)
    with hold_lock(group.lock_path):
        await group.stop_all_nodes()  # Those of a launcher that was killed may still be stopping, or paused.
        reaper = start_task(run_periodically(group.reap_processes, _REAP_INTERVAL_S))
        try:
            yield group
        finally:
            reaper.cancel()
            await group.stop_all_nodes()
