import asyncio
import json
import subprocess

import pytest
from typer.testing import CliRunner

from shardex.cli.main import create_app
from shardex.cluster.api_client import ApiClient
from tests.api.harness import API_KEYS
from tests.support import COMMAND


@pytest.mark.parametrize(
    ("account_id", "options", "expected_balance"), [("alice", [], 5), ("alcie", [], 0), ("alcie", ["--force"], 5)]
)
async def test_grant_to_unknown_account_needs_force(gateway, tmp_path, account_id, options, expected_balance):
    (tmp_path / "cluster.json").write_text(json.dumps({"api_urls": [gateway.url], "admin_key": API_KEYS["admin"]}))
    command = [*COMMAND, "grant", account_id, "5", "--cluster", tmp_path, *options]
    result = await asyncio.to_thread(subprocess.run, command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
    is_refused = expected_balance == 0
    assert result.returncode == int(is_refused)
    assert ("'alcie' has no API key" in result.stderr and "--force" in result.stderr) == is_refused
    async with ApiClient([gateway.url], API_KEYS["admin"]) as admin:
        assert (await admin.get_json(f"/v1/balance?account_id={account_id}"))["balance"] == expected_balance


def test_key_limit_beyond_any_balance_is_refused():
    arguments = ["api-key", "create", "alice", "--max-credit", str(1 << 70), "--cluster", "absent.json"]
    result = CliRunner().invoke(create_app(["api-key"]), arguments)
    assert result.exit_code == 2 and str(1 << 60) in result.output
