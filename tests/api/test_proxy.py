"""`shardex proxy` in front of scripted gateways."""

# ruff: noqa: F811
import asyncio
import contextlib
import json
import re
import socket

import aiohttp
import anthropic
import openai
import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer

from shardex.cluster.description import ClusterDescription
from shardex.errors import InsufficientCreditError
from shardex.proxy.events import EventJoiner
from shardex.proxy.server import serve_proxy
from shardex.proxy.upstream import ResumingClient, may_use_url
from tests.api.harness import (
    API_KEYS,
    BLOCK,
    MODEL_NAME,
    find_free_port,
    register_gateway,
    start_gateway,
    wait_for_link,
)
from tests.api.test_agent_apis import MESSAGE, RESPONSE
from tests.api.test_holds import COMPLETION, gateways, session  # noqa: F401
from tests.support import wait_until

PATH = "/v1/completions"
BODY = COMPLETION | {"max_tokens": 2, "return_token_ids": True}


@pytest.fixture
async def proxy_url(gateway):
    async with serve_proxy(ClusterDescription([gateway.url]), API_KEYS["alice"], 0) as url:
        yield url


def abort_connections(gateway):
    for request in gateway.api.drain._requests.values():
        request.transport.abort()


@pytest.mark.parametrize(
    ("headers", "account_id"),
    [
        ({}, "alice"),
        ({"Authorization": "Bearer local"}, "alice"),
        ({"X-Api-Key": "local"}, "alice"),
        ({"X-Api-Key": API_KEYS["bob"]}, "bob"),
        ({"Authorization": "Bearer wrong"}, None),
    ],
)
async def test_key_of_the_file_is_used_only_if_the_request_has_none(proxy_url, session, headers, account_id):
    async with session.get(proxy_url + "/v1/balance", headers=headers) as response:
        assert (response.status, (await response.json()).get("account_id")) == (200 if account_id else 401, account_id)


@pytest.mark.parametrize(
    "headers",
    [
        {"Origin": "https://example.org"},
        {"Origin": "null"},
        {"Origin": "http://127.0.0.1:1"},
        {"Sec-Fetch-Site": "cross-site"},
        {"Sec-Fetch-Site": "same-site", "Sec-Fetch-Mode": "navigate"},
        {"Host": "rebound.example.org", "Origin": "http://rebound.example.org", "Sec-Fetch-Site": "same-origin"},
        {"Host": "127.0.0.1.example.org:80"},
    ],
)
@pytest.mark.parametrize(("method", "path"), [("POST", PATH), ("OPTIONS", PATH), ("GET", "/v1/balance")])
async def test_page_of_another_origin_is_refused(gateway, proxy_url, session, headers, method, path):
    async with session.request(method, proxy_url + path, data=json.dumps(BODY), headers=headers) as response:
        assert response.status == 403 and "Access-Control-Allow-Origin" not in response.headers
    assert not gateway.engine.requests


async def test_status_page_is_served_and_may_call_the_api(proxy_url, session):
    async with session.get(proxy_url, headers={"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "navigate"}) as page:
        assert page.status == 200 and "frame-ancestors 'none'" in page.headers["Content-Security-Policy"]
    headers = {"Origin": proxy_url, "Sec-Fetch-Site": "same-origin"}
    async with session.post(proxy_url + PATH, json=BODY, headers=headers) as response:
        assert (await response.read()).endswith(b"[DONE]\n\n") and response.headers["X-Request-Id"]


async def test_proxy_listens_only_on_loopback(proxy_url):
    port = int(proxy_url.rpartition(":")[2])
    listeners = [each for each in psutil.Process().net_connections() if each.status == "LISTEN"]
    assert [(each.family, each.laddr.ip) for each in listeners if each.laddr.port == port] == [
        (socket.AF_INET, "127.0.0.1")
    ]


async def test_large_body_and_unreachable_co_op_get_errors_in_the_shape_of_their_route(session):
    async with serve_proxy(ClusterDescription([f"http://127.0.0.1:{find_free_port()}"]), "key", 0) as url:
        async with session.post(url + PATH, data=bytes((1 << 20) + 2)) as response:
            assert (response.status, (await response.json())["error"]["code"]) == (413, "too_large")
        async with session.post(url + "/v1/messages", json=MESSAGE) as response:
            assert response.status == 503 and "Retry-After" in response.headers
            assert "no gateway is reachable" in (error := await response.json())["error"]["message"]
            assert error["type"] == "error"


async def test_abandoned_connection_is_reset_so_that_its_unsent_request_is_dropped():
    error = asyncio.get_running_loop().create_future()

    async def read_to_end(reader, writer):
        with contextlib.closing(writer):
            error.set_result((await asyncio.gather(reader.read(), return_exceptions=True))[0])

    async with await asyncio.start_server(read_to_end, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with ResumingClient([url], "key") as client:
            await asyncio.gather(
                asyncio.wait_for(client.open_response(url, "GET", "/", {}, b""), 0.2), return_exceptions=True
            )
        assert isinstance(await error, ConnectionResetError)


async def test_client_that_disconnects_ends_its_generation_without_a_hold(gateway, proxy_url, session):
    gateway.engine.scripts = [[501, BLOCK]]
    async with session.post(proxy_url + PATH, json=BODY) as response:
        assert b"id: " not in await response.content.readany()
        response.close()
    await asyncio.wait_for(gateway.engine.cancelled.wait(), 20)


@pytest.mark.parametrize("api", ["chat", "responses", "messages"])
async def test_stream_that_cannot_be_resumed_fails_in_the_sdk(gateway, proxy_url, api):
    gateway.engine.scripts = [[501, BLOCK]]
    async with (
        openai.AsyncOpenAI(base_url=proxy_url + "/v1", api_key="local") as openai_sdk,
        anthropic.AsyncAnthropic(base_url=proxy_url, api_key="local") as anthropic_sdk,
    ):
        route = {"chat": openai_sdk.chat.completions, "responses": openai_sdk.responses}.get(
            api, anthropic_sdk.messages
        )
        stream = await route.create(**RESPONSE if api == "responses" else MESSAGE, stream=True)
        await anext(stream)
        gateway.api._scheduler._holds.release_all_holds()
        abort_connections(gateway)
        with pytest.raises((openai.APIError, anthropic.APIError), match="no longer held"):
            _ = [event async for event in stream]
    assert len(gateway.engine.requests) == 1


@pytest.mark.parametrize("last_step", [502, InsufficientCreditError("no credit")])
async def test_slow_answer_keeps_its_connection_in_use_and_is_not_repeated(
    monkeypatch, gateway, proxy_url, session, last_step
):
    monkeypatch.setattr("shardex.gateway.frontend.slow_answers.STATUS_DELAY_S", 0.01)
    monkeypatch.setattr("shardex.gateway.frontend.slow_answers.KEEPALIVE_INTERVAL_S", 0.01)
    gateway.engine.scripts, body = [[501, BLOCK, last_step]], b""
    async with session.post(proxy_url + PATH, json=BODY | {"stream": False}) as response:
        assert await response.content.readexactly(20) == b" " * 20
        gateway.engine.unblocked.set()
        with contextlib.nullcontext() if last_step == 502 else pytest.raises(aiohttp.ClientPayloadError):
            async for part in response.content.iter_any():
                body += part
    assert len(gateway.engine.requests) == 1
    assert last_step != 502 or json.loads(body)["choices"][0]["token_ids"] == [501, 502]


async def test_stream_outlives_a_gateway_that_ends_its_drain(monkeypatch, registry, packed_model, gateways, session):
    monkeypatch.setattr("shardex.gateway.frontend.server.DRAIN_TIMEOUT_S", 0)
    scheduler, stopping = gateways[0], start_gateway(registry, packed_model)
    await wait_for_link(frontend := await stopping.__aenter__(), scheduler)
    await register_gateway(frontend)
    scheduler.engine.scripts, frontend.engine.has_chain = [[501, BLOCK, 502]], False
    async with (
        serve_proxy(ClusterDescription([frontend.url, scheduler.url]), API_KEYS["alice"], 0) as url,
        session.post(url + PATH, json=BODY) as response,
    ):
        content = await response.content.readany()
        await stopping.__aexit__(None, None, None)
        scheduler.engine.unblocked.set()
        content += await response.read()
    assert re.findall(rb'"token_ids":\[(\d+)', content) == [b"501", b"502"] and content.endswith(b"[DONE]\n\n")
    assert scheduler.api._scheduler._holds.attached_count == len(scheduler.engine.requests) == 1


async def test_client_that_resumes_by_itself_gets_the_event_ids(gateway, proxy_url, session):
    gateway.engine.scripts, joiner = [[501, BLOCK, 502]], EventJoiner()
    async with session.post(proxy_url + PATH, json=BODY, headers=joiner.get_headers()) as response:
        events = joiner.add_bytes(await response.content.readany())
        abort_connections(gateway)
        with pytest.raises(aiohttp.ClientPayloadError):
            await response.read()
    gateway.engine.unblocked.set()
    joiner.interrupt_response()
    async with session.post(proxy_url + PATH, json=BODY, headers=joiner.get_headers()) as response:
        events += joiner.add_bytes(await response.read()) + joiner.end_response()
    assert [json.loads(each[6:])["choices"][0]["token_ids"] for each in events[:-1]] == [[501], [502], []]


async def test_proxy_learns_of_a_gateway_that_its_file_lacks(registry, packed_model, gateway, session, monkeypatch):
    await register_gateway(gateway)
    learned = asyncio.Event()
    monkeypatch.setattr("shardex.proxy.upstream.may_use_url", lambda *each: learned.set() or may_use_url(*each))
    first = start_gateway(registry, packed_model)
    description = ClusterDescription([(await first.__aenter__()).url])
    async with serve_proxy(description, API_KEYS["alice"], 0) as url:
        await learned.wait()
        await first.__aexit__(None, None, None)
        async with session.get(f"{url}/v1/models/{MODEL_NAME}") as response:
            assert response.status == 200


@pytest.mark.parametrize(
    ("url", "known_url", "expected"),
    [
        ("https://b.example", "https://a.example", True),
        ("https://b.example", "http://a.example", True),
        ("http://127.0.0.1:2", "http://localhost:1", True),
        ("http://b.example", "https://a.example", False),
        ("http://b.example", "http://127.0.0.1:1", False),
        ("http://127.0.0.1:8400", "http://a.example", False),
        ("", "https://a.example", False),
        ("https://b.example:port", "https://a.example", False),
    ],
)
def test_learned_url_does_not_expose_the_key(url, known_url, expected):
    assert may_use_url(url, [known_url]) == expected


@pytest.mark.parametrize("is_trusted", [False, True])
async def test_proxy_trusts_the_authority_of_its_file(registry, packed_model, certificate_file, session, is_trusted):
    with open(certificate_file) as file:
        pem = file.read().partition("-----BEGIN PRIVATE")[0] if is_trusted else ""
    async with (
        start_gateway(registry, packed_model, api_certificate_file=certificate_file) as gateway,
        serve_proxy(ClusterDescription([gateway.url], api_authority_pem=pem), API_KEYS["alice"], 0) as url,
        session.get(url + "/v1/models") as response,
    ):
        assert (MODEL_NAME if is_trusted else "is not trusted") in await response.text()


async def test_held_stream_avoids_the_gateway_of_its_scheduler_unless_no_other_answers(monkeypatch, gateways, session):
    scheduler, frontend, _ = gateways
    await register_gateway(frontend)
    monkeypatch.setattr("shardex.proxy.upstream.may_use_url", lambda *_: False)
    for urls, remote_count in [([frontend.url], 8), ([f"http://127.0.0.1:{find_free_port()}"], 0)]:
        initial_count = frontend.api._links.remote_stream_count
        async with serve_proxy(ClusterDescription([scheduler.url, *urls]), API_KEYS["alice"], 0) as url:
            for _ in range(8):
                async with session.post(url + PATH, json=BODY) as response:
                    assert (await response.read()).endswith(b"[DONE]\n\n")
        await wait_until(lambda: not scheduler.api._scheduler.open_count)
        assert frontend.api._links.remote_stream_count - initial_count == remote_count


async def test_client_that_resumes_by_itself_is_redirected_from_its_scheduler(monkeypatch, gateways, session):
    scheduler, frontend, _ = gateways
    await register_gateway(frontend)
    monkeypatch.setattr("shardex.proxy.upstream.may_use_url", lambda *_: False)
    for gateway, is_held, expected_status in [(frontend, True, 200), (scheduler, True, 421), (scheduler, False, 200)]:
        headers = EventJoiner(is_held).get_headers() | {"Shardex-Redirect": "1"}
        async with (
            serve_proxy(ClusterDescription([gateway.url]), API_KEYS["alice"], 0) as url,
            session.post(url + PATH, json=BODY, headers=headers) as response,
        ):
            await response.read()
            assert response.status == expected_status


@contextlib.asynccontextmanager
async def connect_to_handler(handle_post):
    """Yield a client of a server that stands for a reverse proxy in front of the gateways."""

    async def report_readiness(_):
        return web.Response()

    application = web.Application()
    application.add_routes([web.get("/readyz", report_readiness), web.post("/{path:.*}", handle_post)])
    async with HttpServer(application) as server, ResumingClient([str(server.make_url(""))], "key") as client:
        yield client


async def test_stream_that_ends_normally_before_its_final_event_is_resumed():
    async def send_events(request):
        is_resumed = request.headers.get("Last-Event-ID") == "0:1"
        body = b'data: {"n":2}\n\ndata: [DONE]\n\n' if is_resumed else b'data: {"n":1}\n\nid: 0:1\n\n'
        return web.Response(body=body, content_type="text/event-stream")

    async with connect_to_handler(send_events) as client:
        assert [event async for event in client.stream_events(PATH, {})] == [{"n": 1}, {"n": 2}]


async def test_token_count_is_repeated_after_a_lost_connection():
    statuses = [502, 200]

    async def send_status(_):
        return web.Response(status=statuses.pop(0))

    async with connect_to_handler(send_status) as client:
        (response,) = [part async for part in client.send_request("POST", "/v1/messages/count_tokens", {}, b"{}")]
    assert response.status == 200
