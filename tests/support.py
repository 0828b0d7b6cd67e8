"""Functions with which tests wait for a condition or run commands."""

import asyncio
import contextlib
import inspect
import os
import signal
import sqlite3
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import aiohttp
import psutil
import pytest

from shardex.cluster.description import CLUSTER_FILE_NAME, ClusterDescription, read_cluster_file
from shardex.coordinator.placement.rosters import RosterPublisher

COMMAND = [sys.executable, "-m", "shardex"]


async def wait_until(condition, timeout_s=90):
    """Return the first truthy result of `condition()`, which may be a coroutine function."""
    async with asyncio.timeout(timeout_s):
        while True:
            result = condition()
            if result := await result if inspect.isawaitable(result) else result:
                return result
            await asyncio.sleep(0.05)


async def fetch_metric(cluster, name):
    """Return the first gateway's metric whose name ends with `name`."""
    headers = {"Authorization": f"Bearer {cluster.description.admin_key}"}
    async with (
        aiohttp.ClientSession(headers=headers) as session,
        session.get(f"{cluster.description.api_urls[0]}/metrics") as response,
    ):
        samples = [line.split() for line in (await response.text()).splitlines() if line.startswith("shardex_")]
    (value,) = (sample[-1] for sample in samples if sample[0].endswith(name))
    return float(value)


def run_shardex(*arguments, expected_status=0):
    """Run a command, and return its standard output or, if it is expected to fail, its standard error."""
    result = subprocess.run([*COMMAND, *map(str, arguments)], input="", capture_output=True, text=True, check=False)
    assert result.returncode == expected_status, f"arguments={arguments}:\n{result.stdout}\n{result.stderr}"
    assert "Traceback" not in result.stderr, result.stderr
    return result.stderr if expected_status else result.stdout


@contextlib.contextmanager
def start_shardex(*arguments):
    """Run a command in the background, and stop it with SIGTERM on exit."""
    with subprocess.Popen([*COMMAND, *map(str, arguments)]) as process:
        try:
            yield process
        finally:
            process.terminate()


class RunningCluster(NamedTuple):
    process: subprocess.Popen
    cluster_path: Path
    description: ClusterDescription


@contextlib.contextmanager
def run_up_command(data_directory, *arguments):
    """Run `shardex up`, and yield a RunningCluster once it is ready."""
    cluster_path = data_directory / CLUSTER_FILE_NAME
    cluster_path.unlink(missing_ok=True)
    with start_shardex("up", "--data-dir", data_directory, *arguments) as process:
        while not cluster_path.exists():
            assert process.poll() is None, f"shardex up exited with status {process.returncode}"
            time.sleep(0.05)
        yield RunningCluster(process, cluster_path, read_cluster_file(cluster_path))


def skip_missing_dependency(reason):
    """CI installs every dependency, so there a missing one is a failure."""
    (pytest.fail if os.environ.get("REQUIRE_TEST_DEPENDENCIES") else pytest.skip)(reason)


async def publish_rosters(registry):
    """Do what the placement leader would after a write to members' rows, and refresh `registry`."""
    await registry.refresh()
    await RosterPublisher(registry, dict).publish_changes({})
    await registry.refresh()


def send_signal(cluster, node, signal_number):
    """A service that is paused with SQLite's write lock would stop all others too, so a pause waits for that lock."""
    if signal_number != signal.SIGSTOP:
        os.kill(node.pid, signal_number)
        return
    uri = f"{(cluster.options.data_directory / 'store.sqlite').as_uri()}?mode=rw"
    with contextlib.closing(sqlite3.connect(uri, timeout=30, uri=True)) as connection:
        connection.execute("BEGIN IMMEDIATE")
        os.kill(node.pid, signal_number)
        while psutil.Process(node.pid).status() != psutil.STATUS_STOPPED:
            time.sleep(0.001)
