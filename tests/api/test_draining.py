"""A stopping gateway answers every request that reaches it, as a reverse proxy needs."""

import asyncio
import contextlib
import json

import pytest

from shardex.cluster.api_client import ApiError
from shardex.gateway.frontend import draining, server
from tests.api.harness import API_KEYS, MODEL_NAME, register_gateway, start_gateway
from tests.support import wait_until

BODY = json.dumps({"model": MODEL_NAME, "prompt": [1, 2], "max_tokens": 2}).encode()
HEAD = f"POST /v1/completions HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {API_KEYS['alice']}\r\n"
REQUEST = f"{HEAD}Content-Length: {len(BODY)}\r\n\r\n".encode() + BODY
HEALTH_REQUEST = b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n"


@pytest.mark.parametrize(
    ("before_stop", "after_stop", "timeout_s", "expected_status"),
    [
        pytest.param(REQUEST[:-5], REQUEST[-5:], 60, b"200", id="upload_completes"),
        pytest.param(REQUEST[:-5], b"", 0.5, b"503", id="upload_outlasts_the_drain"),
        pytest.param(b"", REQUEST, 60, b"200", id="pooled_connection"),
        pytest.param(b"", HEALTH_REQUEST, 60, b"503", id="health_check"),
        pytest.param(b"", HEALTH_REQUEST.replace(b"healthz", b"readyz"), 60, b"503", id="readiness_check"),
    ],
)
async def test_request_is_answered(
    registry, packed_model, monkeypatch, before_stop, after_stop, timeout_s, expected_status
):
    monkeypatch.setattr(server, "DRAIN_TIMEOUT_S", timeout_s)
    monkeypatch.setattr(draining, "IDLE_TIME_S", 60)
    resources = contextlib.AsyncExitStack()
    gateway = await resources.enter_async_context(start_gateway(registry, packed_model))
    address = "127.0.0.1", gateway.node.config.api_port
    reader, writer = await asyncio.open_connection(*address)
    writer.write(before_stop)
    stopping = asyncio.create_task(resources.aclose())
    await wait_until(lambda: gateway.api.drain.is_draining)
    with pytest.raises(ConnectionRefusedError):
        await asyncio.open_connection(*address)
    writer.write(after_stop)
    head = await reader.readuntil(b"\r\n\r\n")
    assert head.split()[1] == expected_status
    assert b"Connection: close" in head
    writer.close()
    await stopping


async def test_overloaded_gateway_is_alive_but_not_ready(gateway, client):
    await register_gateway(gateway)
    await gateway.api.key_age.confirm_keys()
    assert await client.get_json("/readyz") == {"status": "ok"}
    gateway.api.loop_meter.lag_s = 2 * server.MAX_READY_LAG_S
    with pytest.raises(ApiError, match="overloaded"):
        await client.get_json("/readyz")
    assert (await client.get_json("/healthz"))["status"] == "ok"


async def test_gateway_that_cannot_confirm_keys_is_not_ready(gateway, client, monkeypatch):
    await register_gateway(gateway)
    await gateway.api.key_age.confirm_keys()
    with monkeypatch.context() as patch:
        patch.setattr(type(gateway.api.key_age), "is_expired", True)
        with pytest.raises(ApiError, match="cannot confirm API keys"):
            await client.get_json("/readyz")
    assert await client.get_json("/readyz") == {"status": "ok"}


async def test_gateway_that_is_not_registered_is_not_ready(client):
    with pytest.raises(ApiError, match="not registered"):
        await client.get_json("/readyz")
