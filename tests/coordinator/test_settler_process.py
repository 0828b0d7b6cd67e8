"""The coordinator's child process, which settles and archives."""

import subprocess
import sys

import psutil

from shardex.coordinator import settler_process
from tests.coordinator.harness import ControlPlane
from tests.support import wait_until


def find_settler(parent):
    children = (child for child in parent.children() if child.status() != psutil.STATUS_ZOMBIE)
    return next((child for child in children if settler_process.__name__ in child.cmdline()), None)


def get_metric(node, name):
    return next(family.samples[0].value for family in node.metrics.collect() if family.name == name)


async def test_settler_is_restarted_and_ends_with_its_coordinator(plane):
    (coordinator,) = plane.coordinators
    await wait_until(lambda: get_metric(coordinator, "shardex_settlement_leader"))
    find_settler(psutil.Process()).kill()
    await wait_until(lambda: not get_metric(coordinator, "shardex_settlement_leader"))
    await wait_until(lambda: get_metric(coordinator, "shardex_settlement_leader"))
    settler = find_settler(psutil.Process())
    await plane.stop_node("coordinator-0")
    assert not settler.is_running()


async def test_leases_are_granted_while_the_settler_is_paused(plane):
    await wait_until(lambda: find_settler(psutil.Process()))
    find_settler(psutil.Process()).suspend()
    assert (await plane.start_node("member")).trust.has_lease


async def test_settler_exits_when_its_coordinator_is_killed(tmp_path):
    plane, directory = ControlPlane(tmp_path, 1), tmp_path / "coordinator-0"
    await plane.start_coordinator(0)
    await plane.close()
    command = [sys.executable, "-m", "shardex", "coordinator", "--data-dir", directory]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as coordinator:
        try:
            await wait_until(lambda: find_settler(psutil.Process(coordinator.pid)))
        finally:
            coordinator.kill()
        _, log = coordinator.communicate(timeout=60)  # The settler shares this pipe, so it has exited too.
    assert b"Traceback" not in log
