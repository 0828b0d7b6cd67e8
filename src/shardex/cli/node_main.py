"""Runs one node until it is told to stop. Launchers run this module directly, because it loads no CLI library."""

import argparse
import asyncio
import contextlib
import fcntl
import gc
import os
import resource
import signal
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Any

import uvloop

from shardex.cluster.identities import restore_identity
from shardex.errors import ShardexError
from shardex.node.config import NodeConfig, load_config
from shardex.node.directory import NodeDirectory, hold_lock
from shardex.node.logs import configure_logging
from shardex.node.memory import limit_heap_arenas, map_tls_buffers, raise_heap_thresholds, trim_heap_periodically
from shardex.tasks import run_together
from shardex.trust.identity import Role

if TYPE_CHECKING:
    from shardex.member.service import MemberObserver
    from shardex.node.runtime import Node

ORPHAN_STOP_TIMEOUT_S = 5.0
# At the default of 700, collections rescan open requests and connections; see journal/http-layer.md.
SERVER_GC_THRESHOLD = 50_000
_THREAD_COUNT_VARIABLES = ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS")


def set_thread_count(thread_count: int) -> None:
    """BLAS reads these variables when NumPy is first imported."""
    os.environ.update(dict.fromkeys(_THREAD_COUNT_VARIABLES, str(thread_count)))
    # Idle threads then spin for 2**20 cycles after a step, instead of for tens of milliseconds.
    os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "20")


def run_node(
    config: NodeConfig, data_directory: Path, log_path: Path | None = None, observer: "MemberObserver | None" = None
) -> None:
    """Call this before NumPy is imported."""
    set_thread_count(1)  # Members and replicas run `max_cores` threads of their own.
    if config.role == Role.MEMBER and sys.platform == "linux" and os.sched_getscheduler(0) == os.SCHED_OTHER:
        # A member that wakes up then preempts neither the volunteer's programs nor another member's batch.
        with contextlib.suppress(OSError):  # A sandbox may forbid it.
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    if config.role == Role.MEMBER:
        with contextlib.suppress(OSError):
            os.nice(max(config.member_niceness - os.nice(0), 0))  # Threads that start later inherit it.
    else:  # A member has few threads, and they transfer shards in parallel.
        limit_heap_arenas()
    node_id = NodeDirectory(data_directory).load_or_create_identity().node_id
    configure_logging(config.log_level, config.role, node_id, log_path)
    gc.disable()  # Modules are never garbage, so collections need not scan them, now or later.
    run_role = _import_role(config, data_directory, observer)
    from shardex.node.runtime import open_node

    async def serve() -> None:
        async with open_node(config, data_directory) as node:
            with contextlib.suppress(OSError):
                node.directory.started_path.touch()
            await run_together(run_role(node), node.wait_for_failure(), trim_heap_periodically())

    raise_heap_thresholds()
    if config.role == Role.GATEWAY:
        map_tls_buffers()
    gc.freeze()
    gc.enable()
    if config.role in (Role.GATEWAY, Role.COORDINATOR):
        gc.set_threshold(SERVER_GC_THRESHOLD)
    run_until_signal(serve())


def run_until_signal(coroutine: Coroutine[Any, Any, object]) -> None:
    """The first SIGINT, SIGTERM or SIGHUP cancels `coroutine`, which may drain; a second SIGINT ends the drain."""
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.suppress(ValueError):  # macOS refuses an unlimited soft limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))

    async def supervise() -> None:
        task = asyncio.create_task(coroutine)

        def handle_signal(signal_number: int) -> None:
            if not task.cancelling() or signal_number == signal.SIGINT:
                task.cancel()

        hangup = [] if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN else [signal.SIGHUP]  # As under nohup.
        for signal_number in (signal.SIGINT, signal.SIGTERM, *hangup):
            asyncio.get_running_loop().add_signal_handler(signal_number, handle_signal, signal_number)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    uvloop.run(supervise())


def _import_role(
    config: NodeConfig, data_directory: Path, observer: "MemberObserver | None"
) -> "Callable[[Node], Coroutine[Any, Any, object]]":
    if config.role == Role.COORDINATOR:
        from shardex.coordinator.service import run_coordinator

        return run_coordinator
    if config.role == Role.GATEWAY:
        from shardex.gateway.service import run_gateway

        return run_gateway
    from shardex.model.kernels.launch import load_kernels

    load_kernels()  # Compiling later would hold the GIL while leases must be renewed.
    if config.role == Role.REPLICA:
        from shardex.replica.service import run_replica

        return run_replica
    from shardex.member.service import run_member

    behavior = None
    if config.behavior:
        from shardex.testing.behaviors import create_behavior

        behavior = create_behavior(config.behavior, data_directory)
    return lambda node: run_member(node, behavior, observer)


def _run_store_node(config_directory: Path, data_directory: Path, log_path: Path | None) -> None:
    from shardex.store.server.service import StoreNode

    async def serve() -> None:
        await StoreNode(config_directory, data_directory).run()

    configure_logging("info", Role.STORE, config_directory.name, log_path)
    with hold_lock(NodeDirectory(data_directory).lock_path):
        run_until_signal(serve())


def _stop_with_launcher(lock_path: Path) -> None:
    """Block until the launcher releases its lock, as it does however it ends; then stop this process."""
    with contextlib.suppress(FileNotFoundError), lock_path.open() as file:
        fcntl.flock(file, fcntl.LOCK_SH)
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(ORPHAN_STOP_TIMEOUT_S)
    os._exit(1)


def main(argument_list: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--launcher-lock", type=Path, required=True)
    parser.add_argument("--store-config-dir", type=Path)
    arguments = parser.parse_args(argument_list)
    directory = NodeDirectory(arguments.data_directory)
    restore_identity(arguments.launcher_lock.parent, directory.path)
    try:
        config = None if arguments.store_config_dir else load_config(directory.path)
        if config and config.role != Role.MEMBER:
            limit_heap_arenas()  # Otherwise the next thread would create an arena, which later threads would share.
        threading.Thread(target=_stop_with_launcher, args=[arguments.launcher_lock], daemon=True).start()
        if config:
            run_node(config, directory.path, directory.log_path)
        else:
            _run_store_node(arguments.store_config_dir, directory.path, directory.log_path)
    except ShardexError as error:
        sys.exit(f"error: {error}")


if __name__ == "__main__":
    main(sys.argv[1:])
