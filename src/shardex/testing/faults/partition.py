"""Cuts one local node off from the others, or slows its connections, on Linux, without privileges.

A socket filter that drops every packet is attached to the node's sockets and to their other ends. As in a real
partition, nothing is reset, and TCP retransmits once the filters are removed. Sockets that the node opens later are
found by polling, so a new connection can carry traffic for some milliseconds: at times enough to renew a lease.
"""

import contextlib
import ctypes
import os
import socket
import struct
import time
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

from shardex.errors import UnavailableError

POLL_INTERVAL_S = 0.002
_PIDFD_OPEN_SYSCALL = 434
_PIDFD_GETFD_SYSCALL = 438
_SO_ATTACH_FILTER, _SO_DETACH_FILTER, _SO_MAX_PACING_RATE = 26, 27, 47
_DROP_PROGRAM = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.


def partition_node(node_pids: list[int], other_pids: list[int], exempt_port: int, duration_s: float) -> None:
    """Block for `duration_s`. Connections with this process, and those on `exempt_port`, stay usable."""
    handled_inodes: set[str] = set()
    filtered_endpoints = set()
    observer_endpoints = {_get_endpoints(each)[::-1] for each in _iterate_sockets([os.getpid()], set())}

    def filter_new_sockets() -> None:
        for duplicate in _iterate_sockets(node_pids, handled_inodes):
            endpoints = _get_endpoints(duplicate)
            if endpoints[0][1] != exempt_port and endpoints not in observer_endpoints:
                _attach_filter(duplicate)
                filtered_endpoints.add(endpoints)

    try:
        end_s = time.monotonic() + duration_s
        filter_new_sockets()
        for duplicate in _iterate_sockets(other_pids, set()):
            if _get_endpoints(duplicate)[::-1] in filtered_endpoints:
                _attach_filter(duplicate)
        while time.monotonic() < end_s:
            filter_new_sockets()
            time.sleep(POLL_INTERVAL_S)
    finally:
        for duplicate in _iterate_sockets(node_pids, set()):
            _detach_filter(duplicate)
        for duplicate in _iterate_sockets(other_pids, set()):
            if _get_endpoints(duplicate)[::-1] in filtered_endpoints:
                _detach_filter(duplicate)


def limit_uplink(pids: list[int], bytes_per_s: int, duration_s: float) -> None:
    """Block for `duration_s`, while the kernel paces each connection of `pids` at `bytes_per_s`."""
    handled_inodes: set[str] = set()
    end_s = time.monotonic() + duration_s
    try:
        while time.monotonic() < end_s:
            for duplicate in _iterate_sockets(pids, handled_inodes):
                duplicate.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, bytes_per_s)
            time.sleep(10 * POLL_INTERVAL_S)
    finally:
        for duplicate in _iterate_sockets(pids, set()):
            duplicate.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, -1)


def _attach_filter(duplicate: socket.socket) -> None:
    duplicate.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(_DROP_PROGRAM)))


def _detach_filter(duplicate: socket.socket) -> None:
    with contextlib.suppress(FileNotFoundError):  # It has none.
        duplicate.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)


def _get_endpoints(duplicate: socket.socket) -> tuple[Any, ...]:
    """Return the local and remote (host, port); the latter is None unless the socket is connected."""

    def normalize(address: Any) -> tuple[str, int]:
        return address[0].removeprefix("::ffff:"), address[1]

    try:
        return normalize(duplicate.getsockname()), normalize(duplicate.getpeername())
    except OSError:
        return normalize(duplicate.getsockname()), None


def _iterate_sockets(pids: Iterable[int], handled_inodes: set[str]) -> Iterator[socket.socket]:
    """Yield a duplicate of each IP socket of `pids` that is not in `handled_inodes`, and add it to that set."""
    for pid in pids:
        for descriptor, inode in _list_sockets(pid, handled_inodes):
            if duplicate := _duplicate_socket(pid, descriptor):
                with duplicate:
                    handled_inodes.add(inode)
                    if duplicate.family in (socket.AF_INET, socket.AF_INET6):
                        yield duplicate


def _list_sockets(pid: int, excluded_inodes: Collection[str]) -> list[tuple[int, str]]:
    sockets = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if (inode := os.readlink(path)).startswith("socket:") and inode not in excluded_inodes:
                    sockets.append((int(path.name), inode))
    return sockets


def _duplicate_socket(pid: int, descriptor: int) -> socket.socket | None:
    """Return None if the process has ended, or has closed the socket."""
    syscall = ctypes.CDLL(None, use_errno=True).syscall
    if (process_descriptor := syscall(_PIDFD_OPEN_SYSCALL, pid, 0)) < 0:  # conda-forge's Python has no `os.pidfd_open`.
        error = OSError(ctypes.get_errno(), "pidfd_open")
        if isinstance(error, ProcessLookupError | FileNotFoundError):  # The latter while it is being reaped.
            return None
        raise error
    new_descriptor = syscall(_PIDFD_GETFD_SYSCALL, process_descriptor, descriptor, 0)
    error = OSError(ctypes.get_errno(), "pidfd_getfd")
    os.close(process_descriptor)
    if new_descriptor < 0 and isinstance(error, PermissionError):
        raise UnavailableError(f"a partition needs permission to trace pid={pid}; omit that kind of fault")
    try:
        return socket.socket(fileno=new_descriptor) if new_descriptor >= 0 else None
    except OSError:
        os.close(new_descriptor)
        return None
