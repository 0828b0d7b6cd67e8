"""Runs the scenarios of tools/promise_check whose results depend neither on chance nor on the machine's speed."""

import contextlib
import importlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

TOOLS_DIRECTORY = Path(__file__).parents[2] / "tools"


@pytest.mark.timeout(900)
@pytest.mark.parametrize("name", ["interface", "malformed-http", "slow-clients"])
def test_scenario_passes(tmp_path, monkeypatch, name):
    monkeypatch.setenv("PYTHONPATH", str(TOOLS_DIRECTORY), prepend=os.pathsep)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    monkeypatch.setenv("SHARDEX_NODE_MEMBER_NICENESS", "0")  # Otherwise concurrent tests starve the members.
    command = [sys.executable, "-m", "promise_check", "--scenario", name]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            assert process.wait() == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_plugins_import(monkeypatch):
    """Only the members of other scenarios import them."""
    monkeypatch.syspath_prepend(TOOLS_DIRECTORY)
    assert importlib.import_module("promise_check.plugins").AttemptLogger
