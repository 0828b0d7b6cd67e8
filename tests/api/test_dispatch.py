import asyncio
import collections
import contextlib
import itertools
import ssl
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import aiohttp
import pytest

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.errors import InsufficientCreditError, InvalidInputError, NoRouteError, OverloadedError, UnavailableError
from shardex.gateway.frontend.certificate import load_api_certificate
from shardex.gateway.frontend.dispatch import rank_schedulers
from shardex.gateway.request import OversizedRequestError
from shardex.node.config import NodeConfig
from shardex.node.directory import NodeDirectory
from shardex.registry.records import PartitionRecord
from shardex.trust.identity import Role
from tests.api.harness import (
    API_AUTHORITY,
    API_KEYS,
    BLOCK,
    MODEL_NAME,
    create_certificate_pem,
    find_free_port,
    register_absent_scheduler,
    register_gateway,
    register_partition,
    register_scheduler,
    start_gateway,
    wait_for_link,
)
from tests.support import wait_until

PATH = "/v1/completions"
BODY = {"model": MODEL_NAME, "prompt": [5], "max_tokens": 2, "return_token_ids": True}


@pytest.fixture
async def remote(registry, packed_model, gateway):
    """The only scheduler of the model."""
    async with start_gateway(registry, packed_model) as remote:
        await register_scheduler(remote, packed_model.manifest)
        gateway.engine.has_chain = False
        await wait_for_link(gateway, remote)
        yield remote


@pytest.mark.parametrize(("remote_site", "expected_counts"), [("here", [8, 0]), ("there", [0, 8])])
async def test_scheduler_at_another_site_comes_first(registry, packed_model, remote_site, expected_counts):
    async with (
        start_gateway(registry, packed_model, site="here") as frontend,
        start_gateway(registry, packed_model, site=remote_site) as remote,
        ApiClient([frontend.url], API_KEYS["alice"]) as client,
    ):
        for each in (frontend, remote):
            await register_scheduler(each, packed_model.manifest)
        await wait_for_link(frontend, remote)
        for _ in range(8):
            await client.post_json(PATH, BODY)
        assert [len(each.engine.requests) for each in (frontend, remote)] == expected_counts


async def test_request_is_served_by_the_live_scheduler_of_its_model(registry, packed_model, gateway, remote, client):
    await register_absent_scheduler(registry, packed_model.manifest, f"http://127.0.0.1:{find_free_port()}")
    for _ in range(8):
        assert (await client.post_json(PATH, BODY))["choices"][0]["token_ids"] == [500, 500]
    events = [event async for event in client.stream_events(PATH, BODY)]
    assert "shardex" in events[-1]
    assert [request.account_id for request in remote.engine.requests] == ["alice"] * 9
    assert not gateway.engine.requests
    assert (await client.get_json(f"/v1/models/{MODEL_NAME}"))["is_servable"]


@pytest.fixture
async def schedulers(registry, packed_model):
    """Three gateways that each have a partition of the model."""
    async with contextlib.AsyncExitStack() as resources:
        gateways = [await resources.enter_async_context(start_gateway(registry, packed_model)) for _ in range(3)]
        for each in gateways:
            await register_scheduler(each, packed_model.manifest)
        for frontend, scheduler in itertools.permutations(gateways, 2):
            await wait_for_link(frontend, scheduler)
        yield gateways


async def read_response(url, body):
    headers = {"Authorization": f"Bearer {API_KEYS['alice']}"}
    async with aiohttp.request("POST", url + PATH, json=body, headers=headers) as response:
        return await response.read()


async def send_request(gateway, body=BODY, path=PATH):
    async with ApiClient([gateway.url], API_KEYS["alice"]) as client:
        return await client.post_json(path, body)


async def test_request_waits_until_its_partition_is_taken_over(monkeypatch, registry, packed_model, gateway, client):
    dead_url, dispatcher = f"http://127.0.0.1:{find_free_port()}", gateway.api._completions._dispatcher
    await register_absent_scheduler(registry, packed_model.manifest, dead_url)
    gateway.engine.has_chain = False
    monkeypatch.setattr(dispatcher, "_try_scheduler", try_scheduler := mock.AsyncMock(wraps=dispatcher._try_scheduler))
    async with start_gateway(registry, packed_model) as successor:
        await register_gateway(successor)
        response = asyncio.create_task(client.post_json(PATH, BODY))
        await wait_until(lambda: try_scheduler.call_count > 1)
        successor.engine.is_moving = True  # Its members have not connected yet, and then wait for their checks.
        successor.engine.scripts = [[UnavailableError("no member")], [OverloadedError("no window")]]
        await registry.partitions.put(
            dead_url, PartitionRecord(packed_model.manifest.manifest_id, successor.node.node_id)
        )
        await registry.refresh()
        assert (await response)["choices"][0]["token_ids"] == [500, 500]
        assert len(successor.engine.requests) == 3


async def test_refusal_is_temporary_if_the_takeover_ends_before_it_is_reported(remote, client):
    remote.engine.is_changing_owner = mock.Mock(side_effect=itertools.chain([True], itertools.repeat(False)))
    remote.engine.scripts = [[UnavailableError("no member")]]
    await client.post_json(PATH, BODY)
    assert len(remote.engine.requests) == 2
    assert remote.engine.is_changing_owner.call_count == 2  # Once before each try.


async def test_request_gets_429_only_if_every_scheduler_is_full(schedulers):
    for each in schedulers[:2]:
        each.engine.scripts = [[OverloadedError("full")]] * 2
    await send_request(schedulers[0])
    assert len(schedulers[2].engine.requests) == 1
    schedulers[2].engine.scripts = [[UnavailableError("no chain")]]
    counts = [len(each.engine.requests) for each in schedulers]
    with pytest.raises(ApiError, match="HTTP 429"):
        await send_request(schedulers[0])
    assert [len(each.engine.requests) - 1 for each in schedulers] == counts


@pytest.mark.parametrize("is_full", [False, True])
async def test_gateway_with_only_standbys_serves_a_lost_model_but_no_overload(gateway, remote, client, is_full):
    gateway.engine.has_chain = gateway.engine.is_moving = True  # It has no partition of the model.
    remote.engine.scripts = [[OverloadedError("full") if is_full else UnavailableError("no chain")]]
    with pytest.raises(ApiError, match="HTTP 429") if is_full else contextlib.nullcontext():
        await client.post_json(PATH, BODY)
    assert (len(remote.engine.requests), len(gateway.engine.requests)) == (1, not is_full)


async def test_overload_reaches_few_schedulers(monkeypatch, schedulers):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.RETRIES_PER_S", 0)
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.MAX_RETRY_BUDGET", 2)
    for each in schedulers:
        each.engine.scripts = [[OverloadedError("full")]] * 5
    for _ in range(5):
        with pytest.raises(ApiError, match="HTTP 429"):
            await send_request(schedulers[0])
    assert sum(len(each.engine.requests) for each in schedulers) == 3 + 1 + 2 + 1 + 2


async def test_request_tries_a_bounded_number_of_schedulers(monkeypatch, schedulers):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.MAX_TRY_COUNT", 2)
    for each in schedulers:
        each.engine.scripts = [[OverloadedError("full")]]
    with pytest.raises(ApiError, match="HTTP 429"):
        await send_request(schedulers[0])
    assert sum(len(each.engine.requests) for each in schedulers) == 2


async def test_one_moving_partition_does_not_hold_a_request_for_a_full_model(schedulers):
    for each in schedulers:
        each.engine.scripts = [[OverloadedError("full")]]
    schedulers[1].engine.is_moving = True
    with pytest.raises(ApiError, match="HTTP 429"):
        await send_request(schedulers[0])


async def test_request_outwaits_a_brief_silence_of_all_members(schedulers):
    for each in schedulers:
        each.engine.scripts = [[NoRouteError("no reachable member")]] * 2
    await send_request(schedulers[0])


async def test_old_buffered_request_is_repeated_after_its_scheduler_loses_a_last_holder(monkeypatch, schedulers):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 1)
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.MEMBER_STALL_TIMEOUT_S", 0)
    scripts = [[400, NoRouteError("no member")]]
    for each in schedulers:  # They share the list, so only the first try fails.
        each.engine.scripts, each.engine.step_duration_s = scripts, 0.55
    await send_request(schedulers[0])
    assert sorted(len(each.engine.requests) for each in schedulers) == [0, 1, 1]


@pytest.mark.parametrize("failure_count", [3, 100])
async def test_long_try_makes_earlier_refusals_stale_a_bounded_number_of_times(monkeypatch, schedulers, failure_count):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 1)
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.MEMBER_STALL_TIMEOUT_S", 0)
    scripts = [[400, NoRouteError("no member")] for _ in range(failure_count)]
    for each in schedulers:  # Each failing try takes longer than TAKEOVER_TIMEOUT_S.
        each.engine.scripts, each.engine.step_duration_s = scripts, 0.55
    with pytest.raises(ApiError, match="no member") if failure_count > 3 else contextlib.nullcontext():
        await send_request(schedulers[0])
    assert sum(len(each.engine.requests) for each in schedulers) == 4


async def test_long_buffered_request_outlives_two_schedulers(monkeypatch, schedulers):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 1)
    scripts = [[400, UnavailableError("the partition has moved")] for _ in range(2)]
    for each in schedulers:
        each.engine.scripts, each.engine.step_duration_s, each.engine.is_moving = scripts, 0.55, True
    await send_request(schedulers[0])


async def test_long_wait_for_admission_does_not_restart_the_timeout(monkeypatch, schedulers):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 1)
    requests = []

    async def refuse_request(request, _sink):
        requests.append(request)
        await asyncio.sleep(1.1)
        raise UnavailableError("the partition is moving")

    for each in schedulers:
        each.engine.generate, each.engine.is_moving = refuse_request, True
    with pytest.raises(ApiError, match="is moving"):
        await send_request(schedulers[0])
    assert len(requests) <= 2


async def test_heartbeat_reports_the_share_of_refused_requests(gateway, remote, packed_model):
    remote.engine.scripts = [[UnavailableError("no chain")]]
    with pytest.raises(ApiError, match="HTTP 503"):
        await send_request(gateway)
    link = await wait_for_link(gateway, remote)
    link.send_heartbeat()
    await wait_until(lambda: 0 < link.get_load(packed_model.manifest.manifest_id).refusal_share < 0.5)


async def test_turns_of_a_conversation_reach_one_scheduler_through_any_gateway(schedulers):
    for each in schedulers:
        each.engine.reuses_prefixes = True
    for conversation_index in range(12):
        for turn_index, gateway in enumerate(schedulers):
            await send_request(gateway, {**BODY, "prompt": [conversation_index] * 70 + [9] * turn_index})
    counts = [
        collections.Counter(each.prompt_token_ids[0] for each in gateway.engine.requests) for gateway in schedulers
    ]
    assert [count for each in counts for count in each.values()] == [3] * 12


def test_schedulers_get_keys_in_proportion_to_their_chains_and_keep_them():
    counts, keys = {"a": 1, "b": 3, "c": 4, "standbys": 0}, [str(index).encode() for index in range(4000)]
    first_ids = {key: rank_schedulers(counts, key)[0] for key in keys}
    assert collections.Counter(first_ids.values()) == pytest.approx({"a": 500, "b": 1500, "c": 2000}, rel=0.1)
    assert all(rank_schedulers(counts | {"new": 2}, key)[0] in ("new", first_ids[key]) for key in keys)


async def test_gateways_that_share_an_api_url_serve_one_another(registry, packed_model):
    api_url = f"http://127.0.0.1:{find_free_port()}"
    async with (
        start_gateway(registry, packed_model, api_url=api_url) as local,
        start_gateway(registry, packed_model, api_url=api_url) as remote,
    ):
        await register_gateway(local)
        await register_scheduler(remote, packed_model.manifest)
        local.url, local.engine.has_chain = f"http://127.0.0.1:{local.node.config.api_port}", False
        await send_request(local)
        assert len(remote.engine.requests) == 1


async def test_request_that_exceeds_the_local_members_is_served_elsewhere(
    registry, packed_model, gateway, remote, client
):
    gateway.engine.has_chain = True
    await register_partition(registry, packed_model.manifest, gateway.node.node_id)
    gateway.engine.generate = mock.Mock(side_effect=OversizedRequestError("too large"))
    assert (await client.post_json(PATH, BODY))["choices"][0]["token_ids"] == [500, 500]
    remote.engine.generate = gateway.engine.generate
    with pytest.raises(ApiError, match="HTTP 400, context_length_exceeded"):
        await client.post_json(PATH, BODY)


async def test_front_end_that_is_not_registered_yet_is_served(gateway, remote, client):
    assert gateway.node.node_id not in remote.node.registry.services.rows
    assert "shardex" in [event async for event in client.stream_events(PATH, BODY)][-1]


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_request_is_repeated_after_a_lost_connection(gateway, remote, client, is_streamed):
    link = await wait_for_link(gateway, remote)
    body = {**BODY, "stream": is_streamed}
    with mock.patch.object(link._channel, "send"):  # The request is lost with the connection.
        response = asyncio.create_task(read_response(gateway.url, body))
        await wait_until(lambda: link.streams)
        link._channel.close()
    assert b'"finish_reason":"length"' in await response
    assert len(remote.engine.requests) == 1


async def test_request_waits_for_a_restarted_gateway_while_the_other_drains(
    registry, packed_model, gateway, remote, client
):
    remote.api._scheduler.refuse_remote_streams()
    link = await wait_for_link(gateway, remote)
    async with start_gateway(registry, packed_model) as restarted:
        await register_partition(registry, packed_model.manifest, restarted.node.node_id)
        response = asyncio.create_task(client.post_json(PATH, BODY))
        await wait_until(lambda: link.opened_count)
        await register_gateway(restarted)
        await response
        assert (len(remote.engine.requests), len(restarted.engine.requests)) == (0, 1)


async def test_stopping_gateway_finishes_the_streams_of_other_gateways(registry, packed_model, gateway):
    gateway.engine.has_chain = False
    async with start_gateway(registry, packed_model) as remote:
        await register_scheduler(remote, packed_model.manifest)
        remote.engine.step_duration_s = 0.1
        response = asyncio.create_task(read_response(gateway.url, {**BODY, "max_tokens": 35, "stream": True}))
        await wait_until(lambda: remote.engine.requests)
    assert (await response).endswith(b"[DONE]\n\n")


async def test_paused_scheduler_loses_its_open_request_and_is_used_once_it_recovers(
    monkeypatch, gateway, remote, client
):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 0)
    link = await wait_for_link(gateway, remote)
    with mock.patch.object(remote.api._scheduler, "handle_message"):
        response = asyncio.create_task(client.post_json(PATH, BODY))
        await wait_until(lambda: not link.is_reachable())
        with pytest.raises(ApiError, match="does not answer at its listen_port"):
            await client.post_json(PATH, BODY)
        assert not (await client.get_json("/v1/models"))["data"][0]["is_servable"]
        with pytest.raises(ApiError, match="lost the gateway"):
            await response
    await wait_for_link(gateway, remote)
    await client.post_json(PATH, BODY)


async def test_scheduler_without_a_lease_is_avoided_until_it_has_one(gateway, remote):
    link = await wait_for_link(gateway, remote)
    with mock.patch.object(type(remote.node.trust), "has_lease", False):
        link.send_heartbeat()
        await wait_until(lambda: not link.is_reachable())
    await wait_for_link(gateway, remote)


async def test_revoked_front_end_is_refused(gateway, remote, client):
    remote.node.trust.is_service_revoked = lambda node_id: node_id == gateway.node.node_id
    with pytest.raises(ApiError, match=r"is revoked.*HTTP 503"):
        await anext(client.stream_events(PATH, BODY))
    assert not remote.engine.requests


async def test_remote_error_keeps_its_status(remote, client):
    remote.engine.scripts = [[InsufficientCreditError("no credit")]]
    with pytest.raises(ApiError, match="HTTP 402"):
        await client.post_json(PATH, BODY)


async def test_disconnect_cancels_remote_generation(remote, client):
    remote.engine.scripts = [[400, BLOCK]]
    events = client.stream_events(PATH, BODY)
    await anext(events)
    await events.aclose()
    await wait_until(remote.engine.cancelled.is_set)


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_stopping_front_end_ends_its_requests_with_an_error(
    monkeypatch, registry, packed_model, remote, is_streamed
):
    monkeypatch.setattr("shardex.gateway.frontend.server.DRAIN_TIMEOUT_S", 0)
    remote.engine.scripts = [[400, BLOCK]]
    async with start_gateway(registry, packed_model) as frontend:
        frontend.engine.has_chain = False
        response = asyncio.create_task(read_response(frontend.url, {**BODY, "stream": is_streamed}))
        await wait_until(lambda: remote.engine.requests)
    assert b"the gateway is stopping" in await response


async def test_each_scheduler_is_tried_once(registry, packed_model, gateway, remote, client):
    await register_scheduler(gateway, packed_model.manifest)
    gateway.engine.scripts = [[UnavailableError("no chain here")]]
    remote.engine.has_chain = False
    await remote.api.refresh()
    remote.engine.scripts = [[UnavailableError("no chain there")]]
    with pytest.raises(ApiError, match="no chain"):
        await client.post_json(PATH, BODY)
    assert (len(gateway.engine.requests), len(remote.engine.requests)) == (1, 1)


async def test_https_serves_a_remote_model(registry, packed_model, certificate_file):
    async with (
        start_gateway(registry, packed_model, api_certificate_file=certificate_file) as local,
        start_gateway(registry, packed_model, api_certificate_file=certificate_file) as remote,
        aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=certificate_file)) as connector,
    ):
        await register_scheduler(remote, packed_model.manifest)
        local.engine.has_chain = False
        await local.api.refresh()
        headers = {"Authorization": f"Bearer {API_KEYS['alice']}"}
        async with aiohttp.request(
            "POST", local.url + PATH, json=BODY, headers=headers, connector=connector
        ) as response:
            assert (response.url.scheme, response.status) == ("https", 200)
        assert len(remote.engine.requests) == 1
        async with ApiClient([local.url], API_KEYS["alice"]) as untrusting_client:
            with pytest.raises(
                UnavailableError, match=r"is not trusted: self.signed.*api_authority_pem.*api-key claim"
            ):
                await untrusting_client.get_json("/healthz")


async def test_gateway_without_a_certificate_uses_one_with_the_co_ops(
    registry, packed_model, gateway, client, tmp_path
):
    (path := tmp_path / "issued.pem").write_text(API_AUTHORITY.issue_certificate(["127.0.0.1"]))
    async with start_gateway(registry, packed_model, api_certificate_file=str(path)) as remote:
        await register_scheduler(remote, packed_model.manifest)
        gateway.engine.has_chain = False
        await client.post_json(PATH, BODY)
        assert len(remote.engine.requests) == 1


async def test_renewed_certificate_is_served_without_a_restart(registry, packed_model, certificate_file):
    async def install_certificate(content):
        Path(certificate_file).write_bytes(content)
        await gateway.api.refresh()
        return await asyncio.to_thread(ssl.get_server_certificate, ("127.0.0.1", gateway.node.config.api_port))

    async with start_gateway(registry, packed_model, api_certificate_file=certificate_file) as gateway:
        original, renewed = Path(certificate_file).read_bytes(), create_certificate_pem()
        assert await install_certificate(renewed[:-100]) in original.decode()
        assert await install_certificate(renewed) in renewed.decode()


async def test_missing_certificate_is_named(registry, packed_model, tmp_path):
    with pytest.raises(InvalidInputError, match=r"api_certificate_file=.*missing\.pem"):
        async with start_gateway(registry, packed_model, api_certificate_file=str(tmp_path / "missing.pem")):
            pass


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_request_moves_after_its_scheduler_loses_the_chain(registry, packed_model, gateway, remote, is_streamed):
    gateway.engine.has_chain = True
    await register_partition(registry, packed_model.manifest, gateway.node.node_id)
    remote.engine.create_request_id = lambda: "remote-request"
    gateway.engine.scripts = [[UnavailableError("no reachable member")]]
    body, headers = {**BODY, "stream": is_streamed}, {"Authorization": f"Bearer {API_KEYS['alice']}"}
    async with aiohttp.request("POST", gateway.url + PATH, json=body, headers=headers) as response:
        assert response.status == 200
        assert response.headers["X-Request-Id"] == remote.engine.requests[0].request_id
    assert len(gateway.engine.requests) == 1


@pytest.mark.parametrize("settings", [{}, {"api_url": "http://a.invalid"}])
def test_gateway_off_loopback_needs_a_certificate_or_plain_http(tmp_path, settings):
    def load_certificate(**overrides):
        config = NodeConfig(role=Role.GATEWAY, api_host="0.0.0.0", **settings, **overrides)
        return load_api_certificate(SimpleNamespace(config=config, directory=NodeDirectory(tmp_path)))

    with pytest.raises(InvalidInputError, match="api_plain_http=true"):
        load_certificate()
    assert load_certificate(api_plain_http=True).server_context is None


async def test_requests_leave_a_scheduler_whose_steps_are_slow(schedulers, packed_model):
    frontend, slow, _ = schedulers
    step_shares = {packed_model.manifest.manifest_id: 2.0}
    slow.engine.admission.planner.step_shares = step_shares
    frontend.engine.admission.planner.step_shares = dict.fromkeys(step_shares, 0.1)
    frontend.engine.has_chain = False
    link = frontend.api._completions._dispatcher._links.get_link(slow.node.node_id)
    link.send_heartbeat()
    await wait_until(lambda: link.get_load(packed_model.manifest.manifest_id).step_share)
    for _ in range(40):
        await send_request(frontend)
    assert len(slow.engine.requests) < 5
