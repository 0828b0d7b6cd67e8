"""Provisions and runs the storm processes of one machine."""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from blake3 import blake3

from shardex.cluster.operator import Operator
from shardex.errors import ShardexError
from shardex.files import write_atomically
from shardex.node.directory import NodeDirectory, save_key
from shardex.trust.certificates import Authority
from shardex.trust.identity import Identity, Role

_POLL_INTERVAL_S = 0.05
_LOG_TAIL_LENGTH = 2000


def create_operator(directory: Path, secret: str, coordinator: str, store_url: str = "") -> Operator:
    """Derive the authority of a disposable co-op from `secret`, so that every machine can certify its own joiners."""
    authority = Authority(Identity(blake3(secret.encode(), derive_key_context="shardex storm authority 1").digest()))
    files = NodeDirectory(directory / "operator")
    files.create()
    write_atomically(files.authority_path, authority.create_root_pem().encode())
    save_key(files.authority_key_path, authority.identity)
    return Operator.create(files.path, [coordinator], store_url)


async def run_processes(operator: Operator, directory: Path, roles: Sequence[Role], host: str, controller: str) -> None:
    """Run one process per entry of `roles` until all have ended. A member that is killed is restarted."""
    roles_by_path = {directory / f"{role}-{index}": role for index, role in enumerate(roles)}
    processes: dict[Path, subprocess.Popen[bytes]] = {}
    try:
        for path, role in roles_by_path.items():
            await asyncio.to_thread(operator.provision_node, path, role, {"listen_host": host})
            processes[path] = _spawn_process(path, controller)
        while processes:
            await asyncio.sleep(_POLL_INTERVAL_S)
            for path in [path for path, process in processes.items() if process.poll() is not None]:
                status = processes.pop(path).returncode
                if status == -signal.SIGKILL and roles_by_path[path] == Role.MEMBER:
                    processes[path] = _spawn_process(path, controller)
                elif status not in (0, -signal.SIGKILL):
                    log_tail = NodeDirectory(path).log_path.read_text(errors="replace")[-_LOG_TAIL_LENGTH:]
                    raise ShardexError(f"{path.name} exited with {status=}:\n{log_tail}")
    finally:
        for process in processes.values():
            process.kill()
        for process in processes.values():
            process.wait()


def _spawn_process(path: Path, controller: str) -> subprocess.Popen[bytes]:
    command = [sys.executable, "-m", "shardex.testing.storm.node_main", str(path), controller]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    with NodeDirectory(path).log_path.open("ab") as log:
        return subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, process_group=0
        )
