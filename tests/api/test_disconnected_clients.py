"""A client's connection ends during a partition or a store outage."""

# ruff: noqa: F811
import asyncio
import contextlib
from unittest import mock

import pytest

from shardex.errors import LeaseExpiredError
from shardex.gateway.frontend.connections import MIN_KEEPALIVE_IDLE_S
from shardex.proxy.events import EventJoiner
from tests.api.test_billing import BODY, TOKEN_ID, exchange, read_net_credits, uses_tls  # noqa: F401
from tests.api.test_holds import post_request, session  # noqa: F401
from tests.api.test_lost_links import closer, disconnect_gateways, is_remote  # noqa: F401
from tests.support import wait_until

STREAM_BODY = BODY | {"stream": True, "max_tokens": 5}


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("has_left", [False, True])
async def test_request_that_waited_through_a_partition_costs_nothing_if_its_client_has_left(
    monkeypatch, exchange, registry, session, has_left, is_streamed
):
    """The client's reset is lost, so its connection stays open at the front end and acknowledges nothing."""
    if has_left:
        monkeypatch.setattr("shardex.gateway.frontend.connections.read_acknowledgement_age_s", lambda _: 60.0)
    monkeypatch.setattr("shardex.gateway.frontend.connections.CONFIRMATION_TIMEOUT_S", 0.5 if has_left else 10)
    with disconnect_gateways(exchange):
        body = STREAM_BODY | {"stream": is_streamed}
        response = asyncio.ensure_future(
            post_request(session, exchange.frontend, "/v1/completions", body, EventJoiner())
        )
        await wait_until(lambda: exchange.frontend.api.drain._requests)
        await asyncio.sleep(MIN_KEEPALIVE_IDLE_S + 0.1)
        assert not (exchange.attempts or response.done()), "the request must wait until the partition ends"
    await wait_until(lambda: exchange.attempts or response.done())
    for attempt in exchange.attempts:
        attempt.emit_tokens(5)
    await (await response).read()
    await exchange.wait_for_paid_count()
    expected = (503, (0, 0)) if has_left else (200, (5, 5))
    assert (response.result().status, await read_net_credits(exchange, registry)) == expected


async def test_client_that_answers_the_probe_with_a_reset_starts_nothing(monkeypatch, exchange, session, caplog):
    probed_requests = []
    monkeypatch.setattr("shardex.gateway.frontend.completions.MIN_KEEPALIVE_IDLE_S", 0)
    monkeypatch.setattr(
        "shardex.gateway.frontend.connections.read_acknowledgement_age_s",
        lambda each: probed_requests.append(each) or 60.0,
    )
    request = asyncio.ensure_future(post_request(session, exchange.frontend, "/v1/completions", BODY, EventJoiner()))
    await wait_until(lambda: probed_requests)
    request.cancel()
    await wait_until(lambda: not exchange.frontend.api.drain._requests)
    assert not exchange.attempts and "request failed" not in caplog.text


@pytest.mark.parametrize("loses_lease", [False, True])
async def test_held_stream_without_a_client_is_resumed_after_the_lease_returns(exchange, session, closer, loses_lease):
    joiner, error = EventJoiner(), LeaseExpiredError("no lease")
    request = asyncio.ensure_future(post_request(session, exchange.frontend, "/v1/completions", STREAM_BODY, joiner))
    (await exchange.wait_for_attempt(0)).emit_tokens(1)
    with contextlib.closing(await request) as response:
        while not joiner.add_bytes(await response.content.readany()):
            pass
    joiner.interrupt_response()
    await wait_until(exchange.server.api._scheduler._holds.count_held_streams)
    if loses_lease:
        with mock.patch.object(exchange.trust, "require", side_effect=error):
            exchange.trust._notify_listeners()
            await wait_until(lambda: exchange.engine.auditor.start_checks.called)

    async def emit_remaining_tokens():
        holds = exchange.server.api._scheduler._holds
        await wait_until(lambda: holds.attached_count and not exchange.attempts[-1].ended.done())
        exchange.attempts[-1].emit_tokens(4)

    emitting = asyncio.create_task(emit_remaining_tokens())
    try:
        async with post_request(session, exchange.frontend, "/v1/completions", STREAM_BODY, joiner) as response:
            content = await response.read()
    finally:
        emitting.cancel()
    assert response.status == 200, content
    assert content.count(b'"token_ids":[%d]' % TOKEN_ID) == 4 and content.endswith(b"[DONE]\n\n")
