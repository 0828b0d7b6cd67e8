"""A finished answer is not sent if its model is no longer trusted, nor a token whose report cannot arrive."""

# ruff: noqa: F811
import asyncio
import copy
from unittest import mock

import pytest

from shardex.errors import LeaseExpiredError, RevokedError
from tests.api.test_billing import (  # noqa: F401
    TOKEN_ID,
    count_tokens,
    exchange,
    is_forwarded,
    read_net_credits,
    read_provisional_charges,
    stall_commit,
    uses_tls,
)
from tests.support import wait_until


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("error", [RevokedError("untrusted"), LeaseExpiredError("untrusted")])
@pytest.mark.parametrize("fields", [{}, {"stream": True, "verification": "full"}])
async def test_answer_of_an_untrusted_model_is_neither_sent_nor_charged(
    monkeypatch, exchange, registry, is_forwarded, error, fields
):
    trust = exchange.forwarder.node.trust if is_forwarded else exchange.trust
    async with stall_commit(exchange, registry.store, await exchange.send_request(max_tokens=5, **fields)):
        monkeypatch.setattr(trust, "require", mock.Mock(side_effect=error))
    response = await exchange.read_response()
    assert b"untrusted" in response
    assert b'"token_ids":[%d' % TOKEN_ID not in response
    assert await read_provisional_charges(exchange, registry) == []
    assert await read_net_credits(exchange, registry) == (0, 0)


async def test_dropped_choice_reports_no_charge(monkeypatch, exchange, registry):
    attempt = await exchange.send_request(max_tokens=5, stream=True, verification="full", n=2)
    async with stall_commit(exchange, registry.store, attempt):
        second_attempt = await exchange.wait_for_attempt(1)
        monkeypatch.setattr(exchange.trust, "require", mock.Mock(side_effect=LeaseExpiredError("untrusted")))
    second_attempt.emit_tokens(5)
    response = await exchange.read_response()
    assert b"untrusted" in response
    assert b'"credit"' not in response
    assert await read_net_credits(exchange, registry) == (0, 0)


@pytest.mark.parametrize("is_forwarded", [True])
async def test_forwarder_checks_the_manifest_of_the_answer(exchange, packed_model):
    forwarder, other_manifest = exchange.forwarder, copy.copy(packed_model.manifest)
    forward_request = forwarder.api._forwarder.forward_request
    forwarder.api._forwarder.forward_request = lambda request, body, gateway_id: forward_request(
        request, body._replace(manifest=other_manifest), gateway_id
    )
    with mock.patch.object(forwarder.node.trust, "require") as require:
        (await exchange.send_request(max_tokens=5)).emit_tokens(5)
        assert (await exchange.read_response()).startswith(b"HTTP/1.0 200")
    assert require.call_args.args[0] is forwarder.node.registry.get_manifest(other_manifest.manifest_id)


@pytest.mark.parametrize("is_forwarded", [True])
async def test_new_stream_relays_no_token_before_a_report_is_acknowledged(exchange):
    reporter, is_reachable = exchange.forwarder.api._forwarder._reporter, asyncio.Event()
    send_reports = reporter._send_reports

    async def send_reports_late(gateway_id):
        await is_reachable.wait()
        await send_reports(gateway_id)

    reporter._send_reports = send_reports_late
    (await exchange.send_request(stream=True, max_tokens=5)).emit_tokens(5)
    (delivery,) = reporter._open_deliveries
    await wait_until(lambda: any(each.callbacks for each in exchange.server.api._deliveries._deliveries.values()))
    await asyncio.sleep(0.2)
    assert delivery.sent_size_bytes == 0
    is_reachable.set()
    assert count_tokens(await exchange.read_response()) == await exchange.wait_for_paid_count() == 5


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="failed-request-logs-traceback: the waiter gets a second result"
)
async def test_request_that_ends_as_it_is_failed_logs_no_traceback(exchange, caplog):
    async def end_generation(_):
        exchange.engine._fail_requests(error := RevokedError("failed"))
        return error

    exchange.engine._run_generation = end_generation
    exchange.attempts.append(mock.Mock())  # `send_request` waits for one.
    await exchange.send_request()
    await exchange.read_response()
    assert "InvalidStateError" not in caplog.text
