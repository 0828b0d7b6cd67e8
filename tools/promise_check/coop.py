"""A co-op under test, controlled only through `shardex` commands, cluster.json and signals."""

import asyncio
import contextlib
import json
import os
import signal
import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any

import psutil

SHARDEX_COMMAND = [sys.executable, "-m", "shardex"]
START_TIMEOUT_S = 150
STOP_TIMEOUT_S = 45
COMMAND_TIMEOUT_S = 120
Json = dict[str, Any]


async def wait_until(condition: Callable[[], Awaitable[bool]], timeout_s: float) -> bool:
    """Return whether `condition` became true within `timeout_s`."""
    deadline_s = time.monotonic() + timeout_s
    while not await condition():
        if time.monotonic() > deadline_s:
            return False
        await asyncio.sleep(0.25)
    return True


async def run_shardex(*arguments: object, timeout_s: float = COMMAND_TIMEOUT_S) -> tuple[int, str, str]:
    """Return the exit status, standard output and standard error of a command."""
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(
        *SHARDEX_COMMAND, *map(str, arguments), stdin=asyncio.subprocess.DEVNULL, stdout=pipe, stderr=pipe
    )
    try:
        output, errors = await asyncio.wait_for(process.communicate(), timeout_s)
    except TimeoutError:
        process.kill()
        return await process.wait(), "", f"the command exceeded timeout_s={timeout_s}"
    return await process.wait(), output.decode(), errors.decode()


def is_running(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


class Coop:
    """Entering the context runs `shardex up`; entering it again resumes the same directory.

    Each node's `pid` is replaced by a `process`, which psutil distinguishes from a later one with the same PID.
    """

    def __init__(self, directory: Path, *options: object) -> None:
        self.directory = directory
        self.cluster_path = directory / "cluster.json"
        self.log_path = directory.with_suffix(".log")
        self.options = [str(option) for option in options]
        self.description: Json = {}
        self.leaked_pids: list[int] = []  # Nodes that outlived `up`.
        # A restarted node's plug-in is found in the same way as under `up`.
        python_path = [str(Path(__file__).parent.parent), *filter(None, [os.environ.get("PYTHONPATH")])]
        self._environment = {**os.environ, "PYTHONPATH": os.pathsep.join(python_path)}

    async def __aenter__(self) -> "Coop":
        self.cluster_path.unlink(missing_ok=True)
        self._launcher = await self._start_process(*SHARDEX_COMMAND, "up", "--data-dir", self.directory, *self.options)

        async def has_started() -> bool:
            return self.cluster_path.exists() or not is_running(self._launcher)

        await wait_until(has_started, START_TIMEOUT_S)
        if not self.cluster_path.exists():
            await self.__aexit__()
            raise RuntimeError(f"`shardex up` wrote no cluster.json; see {self.log_path}")
        description = json.loads(self.cluster_path.read_text())
        try:
            for node in description["nodes"]:
                node["process"] = psutil.Process(node.pop("pid"))
        except psutil.NoSuchProcess:
            await self.__aexit__()
            raise
        self.description = description
        return self

    async def __aexit__(self, *_: object) -> None:
        processes = [node["process"] for node in self.description.get("nodes", [])]
        for process in processes:
            send_signal(process, signal.SIGCONT)
        with contextlib.suppress(psutil.NoSuchProcess):
            self._launcher.terminate()
        processes.append(self._launcher)

        async def has_stopped() -> bool:
            return not any(map(is_running, processes))

        await wait_until(has_stopped, STOP_TIMEOUT_S)
        leaked_processes = list(filter(is_running, processes))
        self.leaked_pids = [process.pid for process in leaked_processes]
        for process in leaked_processes:
            send_signal(process, signal.SIGKILL)

    def list_nodes(self, role: str) -> list[Json]:
        return [node for node in self.description["nodes"] if node["role"] == role]

    def list_tracebacks(self) -> list[str]:
        """Return the paths of the logs that contain an unhandled exception."""
        paths = [self.log_path, *self.directory.glob("nodes/*/node.log")]
        return [str(path) for path in paths if "Traceback (most recent" in path.read_text(errors="replace")]

    async def run_command(self, *arguments: object) -> tuple[int, str, str]:
        return await run_shardex(*arguments, "--cluster", self.cluster_path)

    async def kill_node(self, node: Json) -> None:
        async def has_exited() -> bool:
            return not is_running(node["process"])

        send_signal(node["process"], signal.SIGKILL)
        await wait_until(has_exited, STOP_TIMEOUT_S)

    async def restart_node(self, node: Json) -> None:
        node["process"] = await self._start_process(*node["command"])

    async def _start_process(self, *command: str | Path) -> psutil.Process:
        with self.log_path.open("ab") as log:
            process = await asyncio.create_subprocess_exec(*command, stdout=log, stderr=log, env=self._environment)
        return psutil.Process(process.pid)


def send_signal(process: psutil.Process, signal_number: int) -> None:
    """Signal a node and its children; a store node's child is etcd."""
    with contextlib.suppress(psutil.NoSuchProcess):
        for each in [process, *process.children()]:
            each.send_signal(signal_number)


def create_load_condition(member: Json) -> Callable[[], Awaitable[bool]]:
    """Return a condition that holds once `member` has loaded a block after this call."""
    log_path = Path(member["data_dir"], "node.log")
    log_offset = log_path.stat().st_size

    async def has_loaded() -> bool:
        return b"loaded block" in log_path.read_bytes()[log_offset:]

    return has_loaded
