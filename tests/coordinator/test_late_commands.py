"""A paused coordinator runs its copy of a command after the caller has sent later commands to another."""

import contextlib

import pytest
from msgspec.structs import replace

from shardex.coordinator import accounts
from shardex.errors import InvalidInputError, NotFoundError
from shardex.manifest.signing import sign_manifest
from shardex.node.messages import (
    GetApiKeyCommandId,
    GetModelCommandId,
    PublishManifest,
    ReplaceMemberApiKey,
    UnpublishModel,
)
from shardex.registry.commands import Command, CommandOrder
from shardex.registry.records import PublisherRecord
from shardex.trust.identity import Role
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


@pytest.mark.xfail(
    strict=True, reason="late-publish-follows-refused-unpublish: a refusal records no command", raises=AssertionError
)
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
        paused, later = [await order.begin_transaction("subject", Command("")) for _ in range(2)]
        assert await later.commit() is not None
        assert await paused.commit() is None
