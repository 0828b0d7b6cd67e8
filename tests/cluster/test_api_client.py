import asyncio
import contextlib

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from shardex.cluster import api_client
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.errors import UnavailableError


async def test_key_is_not_sent_to_a_port_that_no_longer_serves_plain_http():
    requests = []

    async def close_like_a_tls_server(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.close()

    async with (
        await asyncio.start_server(close_like_a_tls_server, "127.0.0.1", 0) as server,
        ApiClient([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], "sx-secret") as client,
    ):
        with pytest.raises(UnavailableError) as error:
            await client.get_json("/v1/balance")
    assert requests and b"sx-secret" not in b"".join(requests)
    assert "HTTPS" in str(error.value)


@contextlib.asynccontextmanager
async def open_client(monkeypatch, *states):
    """Yield a client of one mock gateway per state, and the states of those that have received its key."""
    for name, value in {"HEDGE_DELAY_S": 0.1, "PROBE_INTERVAL_S": 0.05, "PROBE_TIMEOUT_S": 1.0}.items():
        monkeypatch.setattr(api_client, name, value)
    keyed_states = []

    def create_handler(state):
        async def handle_request(request):
            if has_key := "Authorization" in request.headers:
                keyed_states.append(state)
            if state == "paused" or (state == "pausing" and state in keyed_states):
                await asyncio.Event().wait()
            if has_key and state == "crashing":
                request.transport.abort()
            if has_key and state == "slow":
                await asyncio.sleep(1.5)
            status = int(state) if has_key and state.isdecimal() else 200
            return web.json_response({"state": state, "error": {"code": "code", "message": state}}, status=status)

        return handle_request

    async with contextlib.AsyncExitStack() as resources:
        servers = [await resources.enter_async_context(RawTestServer(create_handler(state))) for state in states]
        client = ApiClient([str(server.make_url("")) for server in servers], "key")
        yield await resources.enter_async_context(client), keyed_states


@pytest.mark.parametrize("state", ["paused", "pausing", "crashing", "503"])
async def test_next_gateway_answers(monkeypatch, state):
    monkeypatch.setenv("http_proxy", "http://127.0.0.1:0")
    async with open_client(monkeypatch, state, "200") as (client, keyed_states):
        assert (await client.post_json("/v1/completions", {}))["state"] == "200"
    assert "paused" not in keyed_states


async def test_slow_answer_of_a_responsive_gateway_is_awaited(monkeypatch):
    async with open_client(monkeypatch, "slow") as (client, _):
        assert (await client.post_json("/v1/completions", {}))["state"] == "slow"


@pytest.mark.parametrize(("states", "message"), [(["402"], "HTTP 402"), (["503", "paused"], "HTTP 503")])
async def test_error_of_a_gateway_is_reported(monkeypatch, states, message):
    async with open_client(monkeypatch, *states) as (client, _):
        with pytest.raises(ApiError, match=message):
            await client.get_json("/v1/balance")


async def test_only_gateway_that_hangs_is_named(monkeypatch):
    async with open_client(monkeypatch, "pausing") as (client, _):
        with pytest.raises(UnavailableError, match=r"127\.0\.0\.1:\d+ does not answer"):
            await client.get_json("/v1/balance")
