"""Starts and stops the node processes under one directory."""

import asyncio
import contextlib
import itertools
import json
import logging
import os
import random
import signal
import socket
import subprocess
import sys
import weakref
from collections.abc import AsyncIterator, Iterable, Sequence
from pathlib import Path
from subprocess import DEVNULL, PIPE
from typing import IO, cast

import psutil

from shardex.clock import get_monotonic_s
from shardex.cluster.description import NodeDescription
from shardex.cluster.identities import get_identities_directory, restore_identity, save_identity
from shardex.errors import ShardexError, UnavailableError
from shardex.node.config import MEMBER_DRAIN_TIMEOUT_S
from shardex.node.directory import NodeDirectory, get_lock_holder_pid, hold_lock
from shardex.tasks import run_periodically, start_task
from shardex.trust.identity import Role

logger = logging.getLogger(__name__)

LOOPBACK_HOST = "127.0.0.1"
GATEWAY_ABORT_DELAY_S = 9.0
STOP_TIMEOUT_S = 25.0  # A gateway needs up to 5 s for checks and 3 s to close its log.
_NODE_COMMAND = (sys.executable, "-m", "shardex.cli.node_main")
_POLL_INTERVAL_S = 0.05
_REAP_INTERVAL_S = 0.25
_LOG_TAIL_LENGTH = 2000
_PORT_RANGE = range(10000, 32000)
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
# Each group stops after those that depend on it.
_STOP_ORDER = ((Role.GATEWAY,), (Role.MEMBER, Role.REPLICA, Role.COORDINATOR), (Role.STORE,))


def _list_candidate_ports() -> Sequence[int]:
    """Avoid ephemeral ports if possible: an outgoing connection may take one while its node is down."""
    try:
        first_port, last_port = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    except OSError:
        return _PORT_RANGE
    return [port for port in _PORT_RANGE if not first_port <= port <= last_port] or _PORT_RANGE


class PortAllocator:
    """On Linux, its ports stay reserved while it exists, so that concurrent launchers never select the same one.

    A reservation is a bound socket that does not listen. With SO_REUSEADDR, a node can still listen on its port.
    """

    def __init__(self) -> None:
        self._candidate_ports = _list_candidate_ports()
        self._allocated_ports: set[int] = set()
        self._reservations = contextlib.ExitStack()
        weakref.finalize(self, self._reservations.close)

    def allocate_port(self, preferred_port: int = 0, count: int = 1) -> int:
        """Return the first of `count` consecutive free loopback ports: `preferred_port` if possible."""
        for first_port in filter(None, (preferred_port, *random.SystemRandom().choices(self._candidate_ports, k=100))):
            ports = range(first_port, first_port + count)
            if self._allocated_ports.isdisjoint(ports) and self._reserve_ports(ports, first_port == preferred_port):
                self._allocated_ports.update(ports)
                return first_port
        raise UnavailableError(f"found no free port from {_PORT_RANGE.start} to {_PORT_RANGE.stop}")

    def _reserve_ports(self, ports: range, is_reused: bool) -> bool:
        with contextlib.ExitStack() as sockets:
            for port in ports:
                reservation = sockets.enter_context(socket.socket())
                # A port from the previous run may have connections in TIME_WAIT.
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_reused)
                try:
                    reservation.bind((LOOPBACK_HOST, port))
                except OSError:
                    return False
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
            if sys.platform == "linux":
                self._reservations.push(sockets.pop_all())
        return True


class NodeGroup:
    """Created by `open_node_group`. Every node, even one restarted by its command, ends when this process does."""

    def __init__(self, data_directory: Path) -> None:
        self.nodes: list[NodeDescription] = []
        self.lock_path = data_directory / "launcher.lock"
        self._nodes_directory = data_directory / "nodes"
        self._pids: dict[Path, int] = {}  # Of the running nodes that this group started.
        self._children: dict[int, subprocess.Popen[bytes]] = {}  # Those that this process must reap.
        self._failed_directories: list[Path] = []
        self._stopping_directories: set[Path] = set()
        self._fork_server = subprocess.Popen(
            [sys.executable, "-m", "shardex.cli.fork_server"], stdin=PIPE, stdout=PIPE, process_group=0
        )

    def get_directory(self, role: Role, index: int) -> Path:
        return self._nodes_directory / f"{role}-{index}"

    def list_directories(self, role: Role) -> list[Path]:
        """Return the directories of `role`, from this run and earlier ones."""
        return list(self._nodes_directory.glob(f"{role}-*"))

    def restore_identities(self) -> None:
        """Give each node of an earlier run its keys and configuration, if it has lost them."""
        for saved_directory in get_identities_directory(self.lock_path.parent).glob("*"):
            restore_identity(self.lock_path.parent, self._nodes_directory / saved_directory.name)

    def start_node(
        self, node_id: str, role: Role, directory: Path, behavior: str = "", arguments: Iterable[str] = ()
    ) -> NodeDescription:
        command = [*_NODE_COMMAND, str(directory), "--launcher-lock", str(self.lock_path), *arguments]
        node = NodeDescription(node_id, role, 0, str(directory), command, behavior or None)
        save_identity(self.lock_path.parent, directory)
        self.spawn_process(node)
        self.nodes.append(node)
        return node

    def spawn_process(self, node: NodeDescription) -> None:
        """Start the node and update its `pid`. Its own process group keeps Ctrl-C from reaching it directly."""
        directory = NodeDirectory(Path(node.data_dir))
        restore_identity(self.lock_path.parent, directory.path)
        if node.role == Role.MEMBER:
            node.pid = self._fork_member(node.command[len(_NODE_COMMAND) :])
        else:
            with directory.log_path.open("ab") as log:
                child = subprocess.Popen(node.command, stdin=DEVNULL, stdout=log, stderr=log, process_group=0)
            node.pid = child.pid
            self._children[child.pid] = child
        self._pids[directory.path] = node.pid

    def require_running(self) -> None:
        """Raise ShardexError, with the end of its log, if a node has exited without being stopped."""
        if self._failed_directories:
            log_path = NodeDirectory(self._failed_directories[0]).log_path
            log_tail = log_path.read_text(errors="replace")[-_LOG_TAIL_LENGTH:]
            raise ShardexError(f"{log_path.parent.name} exited; the end of {log_path}:\n{log_tail}")

    async def reap_processes(self) -> None:
        for directory in list(self._pids):
            if not self._is_running(directory) and directory not in self._stopping_directories:
                logger.warning("%s exited", directory.name)
                self._failed_directories.append(directory)

    async def stop_nodes(self, directories: list[Path]) -> None:
        """Send SIGTERM, and SIGKILL once no node has ended for STOP_TIMEOUT_S. Return when all have ended.

        Members get MEMBER_DRAIN_TIMEOUT_S in addition. Gateways get GATEWAY_ABORT_DELAY_S, and then end their requests.
        """
        self._stopping_directories.update(directories)
        try:
            self._send_signals(directories, (signal.SIGTERM, signal.SIGCONT))
            gateway_directories = list(set(self.list_directories(Role.GATEWAY)).intersection(directories))
            await self._wait_for_exits(gateway_directories, GATEWAY_ABORT_DELAY_S)
            self._send_signals(gateway_directories, (signal.SIGINT,))
            member_directories = set(self.list_directories(Role.MEMBER)).intersection(directories)
            await self._wait_for_exits(list(member_directories), MEMBER_DRAIN_TIMEOUT_S)
            await self._wait_for_exits(directories, STOP_TIMEOUT_S)
            self._send_signals(directories, (signal.SIGKILL,))
            await self._wait_for_exits(directories, STOP_TIMEOUT_S)
        finally:
            self._stopping_directories.difference_update(directories)

    async def stop_all_nodes(self) -> None:
        for roles in _STOP_ORDER:
            await self.stop_nodes([directory for role in roles for directory in self.list_directories(role)])

    def close(self) -> None:
        self._fork_server.kill()
        self._fork_server.communicate()

    def _fork_member(self, arguments: list[str]) -> int:
        requests, replies = cast(IO[bytes], self._fork_server.stdin), cast(IO[bytes], self._fork_server.stdout)
        try:
            requests.write(json.dumps(arguments).encode() + b"\n")
            requests.flush()
            return int(replies.readline())
        except (BrokenPipeError, ValueError):
            raise ShardexError(f"the fork server (process {self._fork_server.pid}) has exited") from None

    def _send_signals(self, directories: list[Path], signal_numbers: Iterable[signal.Signals]) -> None:
        for pid, signal_number in itertools.product(filter(None, map(self._find_pid, directories)), signal_numbers):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    async def _wait_for_exits(self, directories: list[Path], timeout_s: float) -> None:
        deadline_s = get_monotonic_s() + timeout_s
        while running_directories := list(filter(self._find_pid, directories)):
            if len(running_directories) < len(directories):
                directories, deadline_s = running_directories, get_monotonic_s() + timeout_s
            elif get_monotonic_s() > deadline_s:
                return
            await asyncio.sleep(_POLL_INTERVAL_S)

    def _is_running(self, directory: Path) -> bool:
        """Whether the process that this group started is running. An ended one is forgotten: its ID may be reused."""
        if not (pid := self._pids.get(directory)):
            return False
        if self._children[pid].poll() is None if pid in self._children else psutil.pid_exists(pid):
            return True
        del self._pids[directory]
        self._children.pop(pid, None)
        return False

    def _find_pid(self, directory: Path) -> int | None:
        """Return the ID of the node's process, whoever started it."""
        if self._is_running(directory):
            return self._pids[directory]
        return get_lock_holder_pid(NodeDirectory(directory).lock_path)


@contextlib.asynccontextmanager
async def open_node_group(data_directory: Path) -> AsyncIterator[NodeGroup]:
    NodeDirectory(data_directory).create()
    with contextlib.closing(NodeGroup(data_directory)) as group, hold_lock(group.lock_path):
        await group.stop_all_nodes()  # Those of a launcher that was killed may still be stopping, or paused.
        group.restore_identities()
        reaper = start_task(run_periodically(group.reap_processes, _REAP_INTERVAL_S))
        try:
            yield group
        finally:
            reaper.cancel()
            await group.stop_all_nodes()
