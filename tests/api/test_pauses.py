"""Requests that reach a gateway just after a pause of its process."""

import asyncio
import time
from unittest import mock

import pytest

from shardex.cluster.api_client import ApiError
from shardex.errors import OverloadedError
from tests.api.harness import MODEL_NAME
from tests.api.test_billing import exchange, is_remote, uses_tls

__all__ = ["exchange", "is_remote", "uses_tls"]

BODY = {"model": MODEL_NAME, "prompt": [5], "max_tokens": 1}


def advance_clock(monkeypatch, duration_s):
    get_time_s = time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda clock_id: get_time_s(clock_id) + duration_s)


def pause_gateway(monkeypatch, engine, duration_s):
    monkeypatch.setattr("shardex.gateway.scheduler.admission.pauses.MAX_RECOVERY_S", duration_s)  # For a busy machine.
    engine.admission.recovery.record_activity()
    advance_clock(monkeypatch, duration_s)


async def test_request_waits_for_the_renewal_of_a_lease_that_expired_in_a_pause(monkeypatch, gateway, client):
    async def renew_lease():
        await asyncio.sleep(0)
        gateway.node.trust.extend_lease(gateway.node.trust.get_time_s() + 3600)

    gateway.node.link.wait_for_lease = renew_lease
    pause_gateway(monkeypatch, gateway.engine, 7200)
    assert not gateway.node.trust.has_lease
    assert (await client.post_json("/v1/completions", BODY))["usage"]["completion_tokens"] == 1


@pytest.mark.parametrize("is_paused", [False, True])
async def test_request_is_refused_if_no_coordinator_renews_the_lease(monkeypatch, gateway, client, is_paused):
    gateway.node.link.wait_for_lease = mock.AsyncMock(side_effect=asyncio.Event().wait)
    monkeypatch.setattr(gateway.engine.admission.recovery, "get_remaining_s", lambda: 0.01 * is_paused)
    advance_clock(monkeypatch, 7200)
    with pytest.raises(ApiError, match=r"trust lease.*HTTP 503"):
        await client.post_json("/v1/completions", BODY)
    assert gateway.node.link.wait_for_lease.call_count == is_paused


async def test_request_waits_for_the_backlog_of_a_pause(monkeypatch, exchange):
    refusals = [OverloadedError("the gateway is at its limit of admitted work")] * 3
    monkeypatch.setattr(exchange.engine.admission.planner, "require_room", mock.Mock(side_effect=[*refusals, None]))
    pause_gateway(monkeypatch, exchange.engine, 600)
    (await exchange.send_request(max_tokens=1)).emit_tokens(1)
    assert (await exchange.read_response()).startswith(b"HTTP/1.0 200")
