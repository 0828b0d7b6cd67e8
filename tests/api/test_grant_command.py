import asyncio
import json
import os
import pty
import subprocess

import pytest

from shardex.cluster.api_client import ApiClient
from tests.api.harness import API_KEYS
from tests.support import COMMAND


@pytest.mark.parametrize(
    ("account_id", "answer", "expected_balance"), [("alice", b"n\n", 5), ("alcie", b"\n", 0), ("alcie", None, 5)]
)
async def test_grant_to_unknown_account_needs_confirmation(gateway, tmp_path, account_id, answer, expected_balance):
    """`answer` is typed into a terminal; None runs the command as a script does."""
    (tmp_path / "cluster.json").write_text(json.dumps({"api_urls": [gateway.url], "admin_key": API_KEYS["admin"]}))
    command = [*COMMAND, "grant", account_id, "5", "--cluster", tmp_path]
    parent_descriptor, child_descriptor = pty.openpty()
    with open(parent_descriptor, "wb"), open(child_descriptor, "rb") as terminal:
        os.write(parent_descriptor, answer or b"")
        stdin = terminal if answer else subprocess.DEVNULL
        result = await asyncio.to_thread(subprocess.run, command, stdin=stdin, capture_output=True, text=True)
    assert ("has no API key" in result.stderr) == (account_id == "alcie")
    assert result.returncode == (0 if expected_balance else 1)
    async with ApiClient([gateway.url], API_KEYS["admin"]) as admin:
        assert (await admin.get_json(f"/v1/balance?account_id={account_id}"))["balance"] == expected_balance
