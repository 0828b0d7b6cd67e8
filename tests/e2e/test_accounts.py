"""Invitations, limited API keys, transfers and short IDs, through the commands."""

import asyncio
import json

import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.errors import InvalidInputError
from shardex.trust.identity import expand_id
from tests.support import run_shardex, start_shardex, wait_until

BODY = {"model": "standin-0", "prompt": [5, 6, 7], "max_tokens": 3, "ignore_eos": True}
REQUEST_CREDIT = 4 * 5  # Blocks times positions.


@pytest.fixture
def run_command(shared_cluster):
    return lambda *arguments, **options: run_shardex(*arguments, "--cluster", shared_cluster.cluster_path, **options)


async def open_client(shared_cluster, api_key):
    """Return a client once the gateway knows `api_key`."""

    async def is_known():
        try:
            return await client.get_json("/v1/models")
        except ApiError as error:
            return "unknown" not in str(error)

    client = ApiClient(shared_cluster.description.api_urls, api_key.strip())
    await wait_until(is_known)
    return client


async def test_capped_key_spends_at_most_its_cap(shared_cluster, run_command):
    run_command("grant", "carol", 1000, "--force")
    assert "can transfer 1000" in run_command("api-key", "create", "carol", "--max-credit", 1001, expected_status=1)
    api_key = run_command("api-key", "create", "carol", "--max-credit", 2 * REQUEST_CREDIT)
    async with await open_client(shared_cluster, api_key) as client:
        results = await asyncio.gather(
            *(client.post_json("/v1/completions", BODY) for _ in range(5)), return_exceptions=True
        )
        assert sorted(getattr(result, "status", 200) for result in results) == [200, 200, 402, 402, 402]
        with pytest.raises(ApiError, match="admin key"):
            await client.post_json("/v1/transfers", {"to_account_id": "carol", "credit": 1})
    unused_key = run_command("api-key", "create", "carol", "--max-credit", 500).strip()
    assert "Returned 500 to carol" in run_command("api-key", "delete", unused_key)
    assert json.loads(run_command("balance", "carol", "--json"))["balance"] == 1000 - 2 * REQUEST_CREDIT
    run_command("check-ledger")


async def test_expired_key_is_refused(shared_cluster, run_command):
    async with await open_client(shared_cluster, run_command("api-key", "create", "dave", "--valid-days", 0)) as client:
        with pytest.raises(ApiError, match="has expired"):
            await client.get_json("/v1/models")
    async with await open_client(shared_cluster, run_command("api-key", "create", "dave", "--valid-days", 1)) as client:
        assert (await client.get_json("/v1/balance"))["account_id"] == "dave"


async def test_owner_and_admin_transfer_credit_by_short_id(shared_cluster, run_command):
    member_id = next(node.id for node in shared_cluster.description.nodes if node.role == "member")
    api_key = run_command("api-key", "create", "erin").strip()
    run_command("grant", "erin", 100)
    async with await open_client(shared_cluster, api_key) as client:
        with pytest.raises(ApiError, match="admin key"):
            await client.post_json(
                "/v1/transfers", {"from_account_id": member_id, "to_account_id": "erin", "credit": 1}
            )
        with pytest.raises(ApiError, match="'eirn' has no API key"):
            await client.post_json("/v1/transfers", {"to_account_id": "eirn", "credit": 1})
    assert f"Transferred 30 to {member_id}" in run_command("transfer", member_id[:12], 30, "--api-key", api_key)
    assert json.loads(run_command("balance", member_id[:12], "--json"))["balance"] == 30
    assert "Transferred 30 to erin" in run_command("transfer", "erin", "all", "--from", member_id[:12])
    run_command("check-ledger")


async def test_repeated_transfer_and_grant_succeed_after_the_recipient_lost_its_key(shared_cluster, run_command):
    api_key = run_command("api-key", "create", "frank").strip()
    run_command("grant", "gina", 100, "--force")
    commands = [
        ("grant", "frank", 5, "--grant-id", "g"),
        ("transfer", "frank", 7, "--from", "gina", "--transfer-id", "t"),
    ]
    for command in commands:
        run_command(*command)
    run_command("api-key", "delete", api_key)
    assert "has no API key" in run_command("grant", "frank", 5, expected_status=1)
    for command in commands:
        run_command(*command)
    assert json.loads(run_command("balance", "frank", "--json"))["balance"] == 12


async def test_label_follows_an_invitation_to_its_conviction(shared_cluster, run_command, tmp_path):
    def list_invitations():
        return [row for row in json.loads(run_command("invitation", "list", "--json"))["data"] if row["label"]]

    async def get_labels(api_key):
        async with ApiClient(shared_cluster.description.api_urls, api_key) as client:
            return {
                row["id"]: row["label"] for row in (await client.get_json("/v1/members"))["data"] if row.get("label")
            }

    used, cancelled = run_command("invite", "--count", 2, "--label", "Mallory").split()
    run_command("invitation", "cancel", cancelled)
    assert "cancelled" in run_shardex("join", cancelled, "--data-dir", tmp_path / "refused", expected_status=1)
    with start_shardex("join", used, "--data-dir", tmp_path / "member", "--set", "max_memory_bytes=1"):
        labels = await wait_until(lambda: get_labels(shared_cluster.description.admin_key))
    (row,) = list_invitations()
    assert (row["state"], labels) == ("used", {row["node_id"]: "Mallory"})
    assert await get_labels(shared_cluster.description.api_key) == {}
    assert "was used" in run_command("invitation", "cancel", row["id"], expected_status=1)
    assert row["node_id"] in run_command("revoke", "--member", row["node_id"][:12])
    assert list_invitations()[0]["state"] == "convicted"
    assert "convicted member" in run_command("invite", "--label", "mallory", expected_status=1)


def test_ambiguous_short_id_is_refused():
    known_ids = ["a" * 64, "a" * 12 + "b" * 52]
    assert (expand_id("a" * 13, known_ids), expand_id("a" * 11, known_ids)) == (known_ids[0], "a" * 11)
    with pytest.raises(InvalidInputError, match="ambiguous"):
        expand_id("a" * 12, known_ids)
