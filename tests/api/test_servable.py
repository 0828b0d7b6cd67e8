"""`is_servable` means that a request can succeed now."""

import asyncio
import gc
from unittest import mock

import pytest

from shardex.clock import get_monotonic_s
from shardex.errors import UnavailableError
from shardex.gateway.frontend.scheduler_links import SchedulerLink
from shardex.gateway.scheduler.routing.member_state import MemberState
from shardex.model.text.sampling_defaults import SamplingDefaults
from shardex.registry.records import FailureRecord, OutageCause, OutageRecord, ServiceRecord
from shardex.shared_query import SharedQuery
from shardex.transport.messages import NodeAddress
from shardex.trust.identity import Role
from shardex.trust.revocation import Revocation, RevocationKind
from tests.api.harness import MODEL_NAME, find_free_port, register_absent_scheduler, register_partition
from tests.support import wait_until


async def is_servable(client):
    return (await client.get_json("/v1/models"))["data"][0]["is_servable"]


async def test_model_behind_a_stopped_gateway_is_unavailable(gateway, client, registry, packed_model):
    await register_absent_scheduler(registry, packed_model.manifest, f"http://127.0.0.1:{find_free_port()}")
    gateway.engine.has_chain = False
    await gateway.api.refresh()
    await wait_until(lambda: gateway.api.health.assess_health().state == "down", 20)
    assert not await is_servable(client)
    assert "gateway" in gateway.api.health.assess_health().description


async def test_gateway_that_is_down_is_named_and_its_members_are_not_counted(gateway, client, registry, packed_model):
    for scheduler_id in ("a" * 64, "b" * 64):
        await register_partition(registry, packed_model.manifest, scheduler_id)
    assert (await client.get_json("/v1/models"))["data"][0]["holder_counts"] == [2] * 4
    await registry.outages.put("b" * 64, OutageRecord(OutageCause.SILENT))
    await registry.refresh()
    status = await client.get_json("/v1/status")
    (problem,) = [each for each in status["health"]["problems"] if each["cause"] == "gateway_down"]
    assert problem["node_ids"] == ["b" * 64]
    assert "Gateway bbbbbbbbbbbb does not answer" in status["health"]["description"]
    assert (status["models"][0]["holder_counts"], status["member_counts"]) == ([1] * 4, {"active": 4, "offline": 4})


@pytest.mark.parametrize("has_room", [False, True])
@pytest.mark.parametrize("is_replica_down", [False, True])
async def test_full_window_without_a_replica_is_unavailable(
    gateway, client, registry, packed_model, has_room, is_replica_down
):
    await client.post_json("/v1/completions", {"model": MODEL_NAME, "prompt": [5], "max_tokens": 1})
    await registry.services.put("replica", ServiceRecord(Role.REPLICA, NodeAddress("replica", "host", 1)))
    await registry.refresh()
    gateway.engine.directory.loaders[packed_model.manifest.manifest_id, 1] = [member := MemberState("member")]
    member.lag = mock.Mock(has_room=lambda: has_room)
    gateway.engine.auditor.replica_prober.unresponsive_ids = {"replica"} if is_replica_down else set()
    assert await is_servable(client) == (has_room or not is_replica_down)


@pytest.mark.parametrize("is_replica_down", [False, True])
async def test_remote_model_needs_a_replica(gateway, client, registry, packed_model, monkeypatch, is_replica_down):
    await registry.services.put("replica", ServiceRecord(Role.REPLICA, NodeAddress("replica", "host", 1)))
    await registry.refresh()
    await gateway.api._tokenizers.get_tokenizer(packed_model.manifest)
    gateway.engine.has_chain = False
    await register_partition(registry, packed_model.manifest, "other")
    monkeypatch.setattr(SchedulerLink, "is_reachable", lambda *_: True)
    gateway.engine.auditor.replica_prober.unresponsive_ids = {"replica"} if is_replica_down else set()
    assert await is_servable(client) != is_replica_down


async def test_remote_model_is_servable_unless_all_its_schedulers_report_failures(
    gateway, client, registry, packed_model, monkeypatch
):
    await gateway.api._tokenizers.get_tokenizer(packed_model.manifest)
    gateway.engine.has_chain = False
    monkeypatch.setattr(SchedulerLink, "is_reachable", lambda *_: True)
    for scheduler_id in "ab":
        await register_partition(registry, packed_model.manifest, scheduler_id)
    for scheduler_id in "ab":
        assert await is_servable(client)
        await registry.failures.put(scheduler_id, FailureRecord(frozenset([packed_model.manifest.manifest_id])))
        await registry.refresh()
    assert not await is_servable(client)


async def test_model_whose_only_holder_fails_its_jobs_is_unavailable(gateway, client, packed_model):
    await client.post_json("/v1/completions", {"model": MODEL_NAME, "prompt": [5], "max_tokens": 1})
    gateway.engine.directory.loaders[packed_model.manifest.manifest_id, 1] = [member := MemberState("member")]
    assert await is_servable(client)
    for age_s in (100, 80, 60):
        member.failures.record_failure(get_monotonic_s() - age_s)
    assert await is_servable(client)  # It may have recovered.
    member.failures.record_failure(get_monotonic_s())
    assert not await is_servable(client)


async def test_revocation_keeps_its_model_name_after_the_name_is_gone(client, registry, packed_model):
    await registry.revoke(Revocation(RevocationKind.MANIFEST, packed_model.manifest.manifest_id))
    await registry.unpublish(MODEL_NAME, packed_model.manifest.content.signer_id)
    await registry.refresh()
    assert (await client.get_json("/v1/status"))["revocations"][0]["models"] == [MODEL_NAME]


async def test_model_with_a_default_penalty_needs_a_replica(gateway, client, registry, packed_model):
    (await gateway.api._tokenizers.get_tokenizer(packed_model.manifest)).sampling_defaults = SamplingDefaults(
        repetition_penalty=1.1
    )
    await registry.services.put("replica", ServiceRecord(Role.REPLICA, NodeAddress("replica", "host", 1)))
    await registry.refresh()
    assert await is_servable(client)
    gateway.engine.auditor.replica_prober.unresponsive_ids = {"replica"}
    assert not await is_servable(client)


async def test_status_does_not_wait_for_a_store_that_is_known_to_be_down(gateway, client, registry, monkeypatch):
    await client.post_json("/v1/completions", {"model": MODEL_NAME, "prompt": [5], "max_tokens": 1})
    monkeypatch.setattr(registry.store, "read", read := mock.AsyncMock(side_effect=UnavailableError("no quorum")))
    gateway.node.store = registry.store
    await gateway.api.health._probe_store()
    status = await client.get_json("/v1/status")
    assert (status["health"]["state"], status["models"][0]["is_servable"], read.call_count) == ("down", False, 1)


async def test_failure_of_an_abandoned_query_is_not_logged(caplog):
    caller = asyncio.create_task(SharedQuery(query := mock.AsyncMock(side_effect=UnavailableError)).get_result())
    await asyncio.sleep(0)
    caller.cancel()
    await wait_until(lambda: query.call_count)
    await asyncio.sleep(0)
    del caller
    gc.collect()
    assert "never retrieved" not in caplog.text


async def test_model_that_no_replica_has_memory_to_check_is_unavailable(gateway, client):
    await client.post_json("/v1/completions", {"model": MODEL_NAME, "prompt": [5], "max_tokens": 1})
    assert await is_servable(client)
    gateway.engine.auditor.judges.status.can_check = lambda _: False
    assert not await is_servable(client)
