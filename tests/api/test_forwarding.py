import asyncio
import socket
import ssl
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import aiohttp
import pytest
from msgspec.structs import replace

from shardex.cluster.api_client import ApiClient, ApiError
from shardex.errors import InsufficientCreditError, InvalidInputError, UnavailableError
from shardex.gateway.frontend.certificate import load_api_certificate
from shardex.gateway.frontend.target_health import TargetHealth
from shardex.gateway.scheduler.engine import OversizedRequestError
from shardex.node.config import NodeConfig
from shardex.node.directory import NodeDirectory
from shardex.trust.identity import Role
from tests.api.harness import (
    API_AUTHORITY,
    API_KEYS,
    BLOCK,
    MODEL_NAME,
    create_certificate_pem,
    find_free_port,
    register_cell,
    register_gateway,
    start_gateway,
)
from tests.support import wait_until
from tests.virtual_time import run_in_virtual_time

PATH = "/v1/completions"
BODY = {"model": MODEL_NAME, "prompt": [5], "max_tokens": 2, "return_token_ids": True}


@pytest.fixture
async def remote(registry, packed_model, gateway):
    """The live gateway of the only cell that has the model. That cell also has a dead gateway."""
    async with start_gateway(registry, packed_model, cell=1) as remote:
        await register_cell(registry, packed_model.manifest, 1, [f"http://127.0.0.1:{find_free_port()}"])
        await register_gateway(remote)
        gateway.engine.has_chain = False
        await gateway.api.refresh()
        yield remote


async def test_request_is_served_by_cell_with_model(gateway, remote, client):
    for _ in range(8):
        assert (await client.post_json(PATH, BODY))["choices"][0]["token_ids"] == [500, 500]
    events = [event async for event in client.stream_events(PATH, BODY)]
    assert "shardex" in events[-1]
    assert [request.account_id for request in remote.engine.requests] == ["alice"] * 9
    assert not gateway.engine.requests
    assert (await client.get_json(f"/v1/models/{MODEL_NAME}"))["is_servable"]


async def test_reports_of_a_forwarder_that_is_not_registered_yet_are_accepted(gateway, remote, client):
    """A report of an unknown delivery would end the stream, and its tokens would be charged although not relayed."""
    assert gateway.node.node_id not in remote.node.registry.services.rows
    await wait_until(lambda: remote.node.endpoint.connections)
    assert "shardex" in [event async for event in client.stream_events(PATH, BODY)][-1]
    assert [gateway_id for gateway_id, _ in remote.api._deliveries._deliveries] == [gateway.node.node_id]


async def test_stream_is_retried_after_a_failed_connection(monkeypatch, gateway, remote, client):
    forwarder = gateway.api._forwarder
    (live,) = [each for each in gateway.node.registry.list_services(Role.GATEWAY) if each.api_url == remote.url]
    with socket.socket() as closed:  # Bound but not listening, so it refuses connections.
        closed.bind(("127.0.0.1", 0))
        dead = replace(live, api_url=f"http://127.0.0.1:{closed.getsockname()[1]}")  # Its node port still answers.
        monkeypatch.setattr(forwarder, "_list_targets", lambda _: [dead, live])
        monkeypatch.setattr(TargetHealth, "check_health", lambda _: True)
        monkeypatch.setattr("shardex.gateway.frontend.forwarding.random", mock.Mock(sample=lambda targets, _: targets))
        post = mock.Mock(wraps=forwarder._session.post)
        monkeypatch.setattr(forwarder, "_session", mock.Mock(wraps=forwarder._session, post=post))
        events = [event async for event in client.stream_events(PATH, BODY)]
    assert [call.args[0] for call in post.call_args_list if call.args[0].endswith(PATH)] == [
        dead.api_url + PATH,
        live.api_url + PATH,
    ]
    assert "shardex" in events[-1] and len(remote.engine.requests) == 1


async def test_request_waits_for_a_restarted_gateway_while_the_other_drains(monkeypatch, gateway, remote, client):
    forwarder, is_redialled = gateway.api._forwarder, False
    (restarted,) = [each for each in gateway.node.registry.list_services(Role.GATEWAY) if each.api_url == remote.url]
    await wait_until(lambda: forwarder._reporter.is_connected(remote.node.node_id))

    def is_connected(gateway_id):  # The cell's other gateway has closed only its API port.
        return is_redialled or gateway_id != remote.node.node_id

    async def redial_gateway(_):
        nonlocal is_redialled
        is_redialled = True

    monkeypatch.setattr(forwarder._reporter, "is_connected", is_connected)
    monkeypatch.setattr("shardex.gateway.frontend.forwarding.asyncio", mock.Mock(wraps=asyncio, sleep=redial_gateway))
    forwarder._get_health(restarted.api_url).is_listening = False  # The latest probe preceded the restart.
    await client.post_json(PATH, BODY)
    assert len(remote.engine.requests) == 1


@pytest.mark.parametrize("has_stopped_gateway", [False, True])
async def test_only_target_is_dialled_again_after_a_timeout(monkeypatch, gateway, remote, client, has_stopped_gateway):
    forwarder, services = gateway.api._forwarder, gateway.node.registry.list_services(Role.GATEWAY)
    targets = [each for each in services if has_stopped_gateway or each.api_url == remote.url]
    post = mock.Mock(wraps=forwarder._session.post, side_effect=[aiohttp.ConnectionTimeoutError(), mock.DEFAULT])
    monkeypatch.setattr(forwarder, "_list_targets", lambda _: targets)
    monkeypatch.setattr(forwarder, "_session", mock.Mock(wraps=forwarder._session, post=post))
    await client.post_json(PATH, BODY)
    assert len(remote.engine.requests) == 1


async def test_request_that_exceeds_the_members_of_its_cell_is_forwarded(gateway, remote, client):
    gateway.engine.has_chain = True
    gateway.engine.require_member_capacity = mock.Mock(side_effect=OversizedRequestError("too large"))
    assert (await client.post_json(PATH, BODY))["choices"][0]["token_ids"] == [500, 500]
    remote.engine.require_member_capacity = gateway.engine.require_member_capacity
    with pytest.raises(ApiError, match="HTTP 400, context_length_exceeded"):
        await client.post_json(PATH, BODY)


async def test_request_is_not_forwarded_without_a_connection_for_reports(monkeypatch, gateway, remote, client):
    """Its answer would be charged before it is relayed, so a revocation could not drop it."""
    monkeypatch.setattr("shardex.gateway.frontend.forwarding.REPORT_CONNECTION_TIMEOUT_S", 0.05)
    monkeypatch.setattr(gateway.api._forwarder._reporter, "_gateways", mock.Mock(connections={}))
    with pytest.raises(ApiError, match=r"listen_port.*HTTP 503"):
        await anext(client.stream_events(PATH, BODY))
    with pytest.raises(ApiError, match=r"listen_port.*HTTP 503"):
        await client.post_json(PATH, BODY)
    assert not remote.engine.requests
    assert not (await client.get_json("/v1/models"))["data"][0]["is_servable"]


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


async def test_paused_gateway_fails_its_open_request_and_gets_no_more(
    monkeypatch, registry, packed_model, gateway, client
):
    monkeypatch.setattr(gateway.api._forwarder._reporter, "is_connected", lambda _: True)  # Until a timeout.
    with socket.create_server(("127.0.0.1", 0)) as paused:  # It never accepts, so connections wait in its backlog.
        await register_cell(registry, packed_model.manifest, 1, [f"http://127.0.0.1:{paused.getsockname()[1]}"])
        gateway.engine.has_chain = False
        await gateway.api.refresh()
        gateway.engine.scripts = [[UnavailableError("not forwarded")]]
        with pytest.raises(ApiError, match="lost the gateway"):
            await client.post_json(PATH, BODY)
        with pytest.raises(ApiError, match="not forwarded"):
            await client.post_json(PATH, BODY)


@run_in_virtual_time
async def test_target_that_recovers_long_after_its_last_request_is_healthy():
    health = TargetHealth(None, "")
    health._probe_target = mock.AsyncMock(return_value=False)
    health.check_health()
    await asyncio.sleep(60)
    health._probe_target.return_value = True
    await asyncio.sleep(1)
    assert health.check_health()
    health.close()


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_stopping_forwarder_ends_its_requests_with_an_error(
    monkeypatch, registry, packed_model, remote, is_streamed
):
    monkeypatch.setattr("shardex.gateway.frontend.server.DRAIN_TIMEOUT_S", 0)
    remote.engine.scripts = [[400, BLOCK]]
    body, headers = {**BODY, "stream": is_streamed}, {"Authorization": f"Bearer {API_KEYS['alice']}"}

    async def read_response(url):
        async with aiohttp.request("POST", url + PATH, json=body, headers=headers) as response:
            return await response.read()

    async with start_gateway(registry, packed_model) as forwarder:
        forwarder.engine.has_chain = False
        response = asyncio.create_task(read_response(forwarder.url))
        await wait_until(lambda: remote.engine.requests)
    assert b"the gateway is stopping" in await response


async def test_request_is_forwarded_at_most_once(registry, packed_model, gateway, remote, client):
    await register_cell(registry, packed_model.manifest, 0, [gateway.url])
    remote.engine.has_chain = False
    await remote.api.refresh()
    remote.engine.scripts = [[UnavailableError("no chain in cell 1")]]
    with pytest.raises(ApiError, match="no chain in cell 1"):
        await client.post_json(PATH, BODY)


async def test_https_serves_and_forwards(registry, packed_model, certificate_file):
    async with (
        start_gateway(registry, packed_model, api_certificate_file=certificate_file) as local,
        start_gateway(registry, packed_model, api_certificate_file=certificate_file, cell=1) as remote,
        aiohttp.TCPConnector(ssl=ssl.create_default_context(cafile=certificate_file)) as connector,
    ):
        await register_cell(registry, packed_model.manifest, 1, [])
        await register_gateway(remote)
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


async def test_gateway_without_a_certificate_forwards_to_one_with_the_co_ops(
    registry, packed_model, gateway, client, tmp_path
):
    (path := tmp_path / "issued.pem").write_text(API_AUTHORITY.issue_certificate(["127.0.0.1"]))
    async with start_gateway(registry, packed_model, api_certificate_file=str(path), cell=1) as remote:
        await register_cell(registry, packed_model.manifest, 1, [])
        await register_gateway(remote)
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
async def test_request_is_forwarded_after_its_cell_loses_the_chain(gateway, remote, is_streamed):
    gateway.engine.has_chain = True
    remote.engine.create_request_id = lambda: "remote-request"
    gateway.engine.scripts = [[UnavailableError("no reachable member")]]
    body, headers = {**BODY, "stream": is_streamed}, {"Authorization": f"Bearer {API_KEYS['alice']}"}
    async with aiohttp.request("POST", gateway.url + PATH, json=body, headers=headers) as response:
        assert response.status == 200
        assert response.headers["X-Request-Id"] == remote.engine.requests[0].request_id


@pytest.mark.parametrize("settings", [{}, {"api_url": "http://a.invalid"}])
def test_gateway_off_loopback_needs_a_certificate_or_plain_http(tmp_path, settings):
    def load_certificate(**overrides):
        config = NodeConfig(role=Role.GATEWAY, api_host="0.0.0.0", **settings, **overrides)
        return load_api_certificate(SimpleNamespace(config=config, directory=NodeDirectory(tmp_path)))

    with pytest.raises(InvalidInputError, match="api_plain_http=true"):
        load_certificate()
    assert load_certificate(api_plain_http=True).server_context is None
