import asyncio
import contextlib
import io
import json
import socket
from types import SimpleNamespace
from unittest import mock

import aiohttp
import pytest
from blake3 import blake3

from shardex.audit.draw import AuditEpoch
from shardex.audit.rates import REPLICA_MODE_RATES
from shardex.cluster.api_client import ApiClient, ApiError
from shardex.errors import OverloadedError, UnavailableError
from shardex.gateway.epochs import Epochs
from shardex.gateway.frontend import access, large_bodies, ledger_routes
from shardex.gateway.load_limit import BURST_LEVEL
from shardex.gateway.scheduler.serving.fair_share import FairShare
from shardex.registry.access import add_api_key, compute_secret_digest
from shardex.registry.records import Settings
from shardex.shared_query import SharedQuery
from shardex.store.interface import ROLLBACK_KEY
from tests.api.harness import API_KEYS, BLOCK, MEMBER_ID, MODEL_NAME
from tests.support import wait_until

COMPLETION_BODY = {"model": MODEL_NAME, "prompt": [5], "max_tokens": 1}


@pytest.mark.parametrize(
    ("method", "path"),
    [
        ("GET", "/v1/balances"),
        ("GET", "/v1/balance?account_id=bob"),
        ("GET", "/v1/ledger"),
        ("GET", f"/v1/members/{MEMBER_ID}/evidence"),
        ("GET", f"/v1/members/{MEMBER_ID}/tainted-requests"),
        ("POST", "/v1/grants"),
    ],
)
async def test_admin_route_refuses_other_keys(gateway, registry, method, path):
    await registry.convict(MEMBER_ID, "reason", b"evidence")
    await registry.refresh()
    for api_key, expected_status in (("", 401), ("unknown", 401), (API_KEYS["alice"], 403), (API_KEYS["admin"], 200)):
        headers = {"Authorization": f"Bearer {api_key}"}
        body = {"account_id": "alice", "credit": 5}
        async with aiohttp.request(method, gateway.url + path, headers=headers, json=body) as response:
            assert response.status == expected_status


async def test_grant_reaches_only_its_account(gateway, client):
    async with ApiClient([gateway.url], API_KEYS["admin"]) as admin:
        for account_id in ("alice", "alice", "bob"):
            await admin.post_json("/v1/grants", {"account_id": account_id, "credit": 5, "grant_id": account_id})
    assert (await client.get_json("/v1/balance"))["balance"] == 5


async def test_seed_of_open_epoch_is_secret(monkeypatch, client):
    async def list_epochs(*_):
        return [AuditEpoch("g", 0, bytes([index]) * 32, REPLICA_MODE_RATES, {}, index == 1) for index in (1, 2)]

    monkeypatch.setattr(ledger_routes.PublicEpochs, "list_epochs", list_epochs)
    closed_epoch, open_epoch = (await client.get_json("/v1/audits/epochs"))["data"]
    assert blake3(bytes.fromhex(closed_epoch["seed"])).hexdigest() == closed_epoch["seed_digest"]
    assert "02" * 32 not in str(open_epoch)
    with pytest.raises(ApiError, match="HTTP 404"):
        await client.get_json("/v1/audits/epochs?gateway_id=unknown")


@pytest.mark.parametrize(("replica_budget", "expected"), [(0.08, "unconditional"), (0.005, "at most a third")])
async def test_status_names_guarantee(registry, client, replica_budget, expected):
    await registry.save_settings(Settings(replica_budget=replica_budget))
    await registry.refresh()
    assert expected in (await client.get_json("/v1/status"))["guarantee"]["description"]


async def test_stalled_body_times_out(monkeypatch, gateway):
    monkeypatch.setattr(access, "BODY_TIMEOUT_S", 0.01)
    reader, writer = await asyncio.open_connection("127.0.0.1", gateway.node.config.api_port)
    writer.write(b"POST /v1/completions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer bob-key\r\n")
    writer.write(b"Content-Length: 9\r\n\r\n{")
    assert b" 408 " in await reader.readline()
    writer.close()


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize(("padding_bytes", "expected_status"), [(1_000_000, 200), (1 << 20, 413)])
async def test_body_size_limit(gateway, is_chunked, padding_bytes, expected_status):
    body = io.BytesIO(b" " * padding_bytes + json.dumps(COMPLETION_BODY).encode())
    options = {"headers": {"Authorization": "Bearer bob-key"}, "data": body, "chunked": is_chunked or None}
    async with aiohttp.request("POST", gateway.url + "/v1/completions", **options) as response:
        assert response.status == expected_status


async def test_chunked_body_counts_with_its_own_size(monkeypatch, gateway):
    async def send_request():
        options = {"headers": {"Authorization": "Bearer bob-key"}, "data": io.BytesIO(body), "chunked": True}
        async with aiohttp.request("POST", gateway.url + "/v1/completions", **options) as response:
            return response.status

    body = json.dumps(COMPLETION_BODY).encode()
    monkeypatch.setattr(access, "MAX_OPEN_BODY_BYTES_PER_ACCOUNT", 2 * len(body))
    gateway.engine.scripts = [[BLOCK, 400], [BLOCK, 400]]
    blocked = asyncio.gather(send_request(), send_request())
    await wait_until(lambda: blocked.done() or len(gateway.engine.requests) == 2)
    assert await send_request() == 429
    gateway.engine.unblocked.set()
    assert await blocked == [200, 200]


@pytest.mark.parametrize(("is_read", "is_streamed"), [(False, False), (True, False), (False, True)])
async def test_unread_response_counts_until_it_is_read_or_times_out(monkeypatch, gateway, client, is_read, is_streamed):
    size_bytes, loop = 4 << 20, asyncio.get_running_loop()
    monkeypatch.setattr(access, "MAX_OPEN_BODY_BYTES_PER_ACCOUNT", size_bytes)
    monkeypatch.setattr(large_bodies, "SEND_TIMEOUT_S", 60 if is_read else 0.1)
    monkeypatch.setattr(
        "shardex.gateway.frontend.output.OutputBuffer.finish_output", lambda *_: asyncio.sleep(0, b"x" * size_bytes)
    )
    body = json.dumps(COMPLETION_BODY | {"stream": is_streamed})
    headers = f"Host: a\r\nAuthorization: Bearer alice-key\r\nConnection: close\r\nContent-Length: {len(body)}"
    with socket.create_connection(("127.0.0.1", gateway.node.config.api_port)) as connection:
        connection.setblocking(False)
        await loop.sock_sendall(connection, f"POST /v1/completions HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        received = await loop.sock_recv(connection, 1)
        if is_read:
            with pytest.raises(ApiError, match=r"unread responses.*429"):
                await client.get_json("/v1/models")
        else:
            await wait_until(lambda: not gateway.api._limiter.open_count)
        with contextlib.suppress(ConnectionResetError):
            while part := await loop.sock_recv(connection, 1 << 20):
                received += part
    assert received.startswith(b"HTTP/1.1 200")
    assert received.endswith(b"\r\n\r\n" + b"x" * size_bytes) == is_read
    await client.get_json("/v1/models")


async def test_open_bodies_of_an_account_are_bounded(monkeypatch, gateway, client):
    monkeypatch.setattr(access, "MAX_OPEN_BODY_BYTES_PER_ACCOUNT", len(json.dumps(COMPLETION_BODY)))
    gateway.engine.scripts = [[BLOCK, 400]]
    blocked = asyncio.create_task(client.post_json("/v1/completions", COMPLETION_BODY))
    await wait_until(lambda: gateway.engine.requests)
    with pytest.raises(ApiError, match=r"bytes \(HTTP 429"):
        await client.post_json("/v1/completions", COMPLETION_BODY)
    async with ApiClient([gateway.url], API_KEYS["bob"]) as bob:
        await bob.post_json("/v1/completions", COMPLETION_BODY)
    gateway.engine.unblocked.set()
    await blocked
    await client.post_json("/v1/completions", COMPLETION_BODY)


async def test_full_gateway_refuses_before_the_engine_and_reserves_a_share(gateway, client):
    gateway.engine.scripts = [[BLOCK, 1]] * 2
    blocked = asyncio.gather(*[client.post_json("/v1/completions", COMPLETION_BODY) for _ in range(2)])
    await wait_until(lambda: len(gateway.engine.requests) == 2)
    gateway.engine.admission.limit.max_level = 0
    async with ApiClient([gateway.url], API_KEYS["bob"]) as bob:
        with pytest.raises(ApiError, match="limit of admitted work"):
            await bob.post_json("/v1/completions", COMPLETION_BODY)
        assert len(gateway.engine.requests) == 2
        gateway.engine.admission.limit.max_level = BURST_LEVEL
        with pytest.raises(ApiError, match="share of 1"):
            await client.post_json("/v1/completions", COMPLETION_BODY)
        await bob.post_json("/v1/completions", COMPLETION_BODY)
    gateway.engine.unblocked.set()
    await blocked


async def test_refusal_during_a_takeover_holds_no_account_to_a_share(monkeypatch, gateway, client):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 0)
    gateway.engine.scripts = [[BLOCK, 1], [BLOCK, 1], [OverloadedError("every audit window is full")]]
    blocked = asyncio.gather(*[client.post_json("/v1/completions", COMPLETION_BODY) for _ in range(2)])
    await wait_until(lambda: len(gateway.engine.requests) == 2)
    gateway.engine.is_moving = True
    async with ApiClient([gateway.url], API_KEYS["bob"]) as bob:
        with pytest.raises(ApiError, match="audit window"):
            await bob.post_json("/v1/completions", COMPLETION_BODY)
    gateway.engine.is_moving = False
    await client.post_json("/v1/completions", COMPLETION_BODY)
    gateway.engine.unblocked.set()
    await blocked


async def test_key_in_a_malformed_header_is_not_logged(gateway, caplog):
    host, port = gateway.url.removeprefix("http://").split(":")
    reader, writer = await asyncio.open_connection(host, int(port))
    writer.write(f"GET /v1/models HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {API_KEYS['bob']}\r\r\n\r\n".encode())
    assert b" 400 " in await reader.readline()
    writer.close()
    assert API_KEYS["bob"] not in caplog.text


def test_account_that_fills_model_is_held_to_its_share(monkeypatch):
    fair_share = FairShare()
    for account_id in ["heavy"] * 9 + ["light"]:
        fair_share.acquire("model", account_id)
    fair_share.release("model", "light", is_refused=True)
    with pytest.raises(OverloadedError, match="share of 5"):
        fair_share.acquire("model", "heavy")
    for _ in range(10):
        fair_share.acquire("model", "light")
    fair_share.acquire("other-model", "heavy")
    monkeypatch.setattr("shardex.gateway.scheduler.serving.fair_share.get_monotonic_s", lambda: float("inf"))
    fair_share.acquire("model", "heavy")


def test_refusal_among_many_accounts_holds_only_a_large_one():
    fair_share = FairShare()
    for account_id in ["busy"] * 15 + ["large"] * 40 + list(map(str, range(45))):
        fair_share.acquire("model", account_id)
    fair_share.release("model", "0", is_refused=True)
    fair_share.acquire("model", "busy")
    with pytest.raises(OverloadedError, match="share of 33"):
        fair_share.acquire("model", "large")


async def test_shared_query_is_shared_but_never_stale():
    run_count = 0
    may_finish = asyncio.Event()

    async def count_runs():
        nonlocal run_count
        run_number = run_count = run_count + 1
        await may_finish.wait()
        return run_number

    query = SharedQuery(count_runs)
    first = asyncio.create_task(query.get_result())
    await wait_until(lambda: run_count)
    later = asyncio.gather(*(query.get_result() for _ in range(5)))
    may_finish.set()
    assert (await first, await later) == (1, [2] * 5)


async def test_seeds_of_a_removed_gateway_stay_listed(registry, client):
    epochs = Epochs(registry, SimpleNamespace(loaders={}), "a" * 64)
    await epochs.start()
    (epoch,) = (await client.get_json(f"/v1/audits/epochs?gateway_id={'a' * 64}"))["data"]
    assert epoch["seed_digest"] == epochs.current.seed_digest
    with pytest.raises(ApiError, match="HTTP 404"):
        await client.get_json(f"/v1/audits/epochs?gateway_id={'b' * 64}")


@pytest.mark.parametrize(("path", "age_s"), [("/v1/balances", 21), ("/v1/grants", 0), ("/v1/transfers", 0)])
async def test_deleted_key_is_refused_by_a_gateway_with_a_stale_mirror(gateway, registry, monkeypatch, path, age_s):
    await gateway.api.key_age.confirm_keys()
    await registry.api_keys.write({}, [compute_secret_digest(API_KEYS["admin"])])
    now_s = access.get_monotonic_s()
    monkeypatch.setattr(access, "get_monotonic_s", lambda: now_s + age_s)
    body = {"credit": 5, "account_id" if path == "/v1/grants" else "to_account_id": "alice"}
    headers = {"Authorization": f"Bearer {API_KEYS['admin']}"}
    async with aiohttp.request("GET" if age_s else "POST", gateway.url + path, headers=headers, json=body) as response:
        assert response.status == 401


async def test_key_that_the_store_cannot_confirm_gets_only_the_models(registry, client, monkeypatch):
    monkeypatch.setattr(registry.api_keys, "refresh", mock.AsyncMock(side_effect=UnavailableError("no quorum")))
    with pytest.raises(ApiError, match=r"cannot confirm API keys.*503"):
        await client.post_json("/v1/completions", COMPLETION_BODY)
    assert (await client.get_json("/v1/models"))["data"]


async def test_new_key_is_not_called_unknown_without_the_store(gateway, registry, monkeypatch):
    await add_api_key(registry, "sx-new", "alice")
    monkeypatch.setattr(registry.api_keys, "refresh", mock.AsyncMock(side_effect=UnavailableError("no quorum")))
    async with ApiClient([gateway.url], "sx-new") as client:
        with pytest.raises(ApiError, match=r"cannot confirm API keys.*503"):
            await client.get_json("/v1/balance")


@pytest.mark.parametrize("is_mirror_expired", [False, True])
async def test_key_works_as_soon_as_it_is_created(gateway, registry, is_mirror_expired):
    if not is_mirror_expired:
        await gateway.api.key_age.confirm_keys()
    await add_api_key(registry, "sx-new", "alice")
    async with ApiClient([gateway.url], "sx-new") as client:
        assert (await client.get_json("/v1/balance"))["account_id"] == "alice"


async def test_key_from_before_lost_writes_is_refused_without_a_coordinator(gateway, registry, client):
    await client.post_json("/v1/completions", COMPLETION_BODY)
    await registry.store.transact({}, {ROLLBACK_KEY: b"random"})  # As `reset-membership` leaves it.
    await add_api_key(registry, "reissued", "alice")
    await registry.refresh()
    with pytest.raises(ApiError, match=r"lost writes.*HTTP 401"):
        await client.post_json("/v1/completions", COMPLETION_BODY)
    async with ApiClient([gateway.url], "reissued") as new_client:
        await new_client.post_json("/v1/completions", COMPLETION_BODY)
