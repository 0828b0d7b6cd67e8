"""A paused coordinator runs its copy of a command after the caller has sent later commands to another."""

import contextlib

import pytest
from msgspec.structs import replace

from shardex.coordinator import accounts
from shardex.errors import InvalidInputError, NotFoundError
from shardex.node.messages import (
    GetApiKeyCommandId,
    GetModelCommandId,
    PublishManifest,
    ReplaceMemberApiKey,
    UnpublishModel,
)
from shardex.registry import commands
from shardex.registry.commands import Command, CommandOrder
from shardex.registry.records import PublisherRecord
from shardex.store.interface import Selector
from shardex.trust.identity import Role
from shardex.trust.manifest_signing import sign_manifest
from tests.coordinator.test_members import create_manifest  # noqa: F401

TIMEOUT_S = 60


@pytest.mark.parametrize(
    ("versions", "is_applied"),
    [
        ((None, 0, None), True),
        ((0, 1, 0), True),
        ((0, None, 0), True),
        ((0, 1, 0), False),  # The later command changes nothing, but still ends the one that timed out.
    ],
)
async def test_late_copy_does_not_undo_a_later_model_command(plane, create_manifest, versions, is_applied):  # noqa: F811
    """`versions` are those before, in and after the late command. None is unpublished."""
    publisher = await plane.start_node("publisher", Role.PUBLISHER)
    first = create_manifest(publisher.identity)
    manifests = [first, sign_manifest(replace(first.content, credit_per_token=2), publisher.identity)]
    name = first.content.name

    async def create_request(version):
        command = Command(await publisher.call_coordinator(GetModelCommandId(name), TIMEOUT_S))
        if version is None:
            return UnpublishModel(name, command)
        return PublishManifest(manifests[version].signed, command, is_immediate=True)

    async with plane.operator.open_registry() as registry:
        await registry.publishers.put(publisher.node_id, PublisherRecord(0))
        if versions[0] is not None:
            await publisher.call_coordinator(await create_request(versions[0]), TIMEOUT_S)
        late_request = await create_request(versions[1])
        for _ in range(2 * is_applied):  # A repetition succeeds, as after a lost response.
            await publisher.call_coordinator(late_request, TIMEOUT_S)
        await publisher.call_coordinator(await create_request(versions[2]), TIMEOUT_S)
        with pytest.raises(InvalidInputError, match="another command"):
            await publisher.call_coordinator(late_request, TIMEOUT_S)
        model = await registry.models.get(name)
        assert (model and model.manifest_id) == (None if versions[2] is None else first.manifest_id)


async def test_late_publish_does_not_follow_an_unpublish_of_an_absent_name(plane, create_manifest):  # noqa: F811
    publisher = await plane.start_node("publisher", Role.PUBLISHER)
    manifest = create_manifest(publisher.identity)
    name = manifest.content.name
    async with plane.operator.open_registry() as registry:
        await registry.publishers.put(publisher.node_id, PublisherRecord(0))
        previous_id = await publisher.call_coordinator(GetModelCommandId(name), TIMEOUT_S)
        late_request = PublishManifest(manifest.signed, Command(previous_id), is_immediate=True)
        with pytest.raises(NotFoundError, match="not published"):
            await publisher.call_coordinator(UnpublishModel(name, Command(previous_id)), TIMEOUT_S)
        with contextlib.suppress(InvalidInputError):
            await publisher.call_coordinator(late_request, TIMEOUT_S)
        assert await registry.models.get(name) is None


async def test_late_copy_of_a_claim_revives_no_api_key(plane, monkeypatch):
    monkeypatch.setattr(accounts, "MIN_KEY_REPLACEMENT_INTERVAL_S", 0)
    member = await plane.start_node("member")
    requests = []
    for digest in ("a" * 64, "b" * 64):
        command = Command(await member.call_coordinator(GetApiKeyCommandId(), TIMEOUT_S))
        requests.append(ReplaceMemberApiKey(digest, command))
        await member.call_coordinator(requests[-1], TIMEOUT_S)
    with pytest.raises(InvalidInputError, match="another command"):
        await member.call_coordinator(requests[0], TIMEOUT_S)
    async with plane.operator.open_registry() as registry:
        await registry.api_keys.refresh()
        assert list(registry.api_keys.rows) == ["b" * 64]
        await registry.api_keys.delete("b" * 64)
        await member.call_coordinator(requests[1], TIMEOUT_S)
        assert not await registry.api_keys.get("b" * 64)


async def test_command_that_pauses_before_its_commit_is_not_applied(plane):
    async with plane.operator.open_registry() as registry:
        order = CommandOrder(registry.store, "commands")
        paused, later = [await order.begin_transaction("subject", "caller", Command("")) for _ in range(2)]
        assert await later.commit() is not None
        assert await paused.commit() is None


async def test_refusals_have_few_rows_and_end_no_command_of_another_caller(plane, monkeypatch):
    monkeypatch.setattr(commands, "MAX_REFUSAL_ROW_COUNT", 4)
    async with plane.operator.open_registry() as registry:
        order = registry.model_commands
        other_transaction = await order.begin_transaction("0", "other", Command(""))
        for name in map(str, range(40)):
            command = Command(await order.read_last_id(name, "signer"))
            for _ in range(2):  # A repetition gets the same answer, as after a lost response.
                with pytest.raises(NotFoundError, match="not published"):
                    await registry.unpublish(name, "signer", command)
        keys = (await registry.store.read(Selector("", is_prefix=True, keys_only=True))).entries
        assert sum("model_commands/rows/" in key for key in keys) == 4
        assert await other_transaction.commit() is not None


async def test_refusal_and_a_concurrent_command_do_not_both_commit(plane):
    async with plane.operator.open_registry() as registry:
        for caller_id, is_first_refused in (("a", True), ("b", False)):
            first, second = [
                await registry.model_commands.begin_transaction(caller_id, caller_id, Command(""), is_refused)
                for is_refused in (is_first_refused, not is_first_refused)
            ]
            assert await first.commit() is not None
            assert await second.commit() is None
