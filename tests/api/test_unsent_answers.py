"""A finished answer is not sent if its model is no longer trusted."""

# ruff: noqa: F811
from unittest import mock

import pytest

from shardex.errors import LeaseExpiredError, RevokedError
from tests.api.test_billing import (  # noqa: F401
    TOKEN_ID,
    count_tokens,
    exchange,
    is_remote,
    read_net_credits,
    read_provisional_charges,
    stall_commit,
    uses_tls,
)


@pytest.mark.parametrize("error", [RevokedError("untrusted"), LeaseExpiredError("untrusted")])
@pytest.mark.parametrize("fields", [{}, {"stream": True, "verification": "full"}])
async def test_answer_of_an_untrusted_model_is_neither_sent_nor_charged(monkeypatch, exchange, registry, error, fields):
    trust = exchange.frontend.node.trust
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
        monkeypatch.setattr(
            exchange.frontend.node.trust, "require", mock.Mock(side_effect=LeaseExpiredError("untrusted"))
        )
    second_attempt.emit_tokens(5)
    response = await exchange.read_response()
    assert b"untrusted" in response
    assert b'"credit"' not in response
    assert await read_net_credits(exchange, registry) == (0, 0)


async def test_request_that_ends_as_it_is_failed_logs_no_traceback(exchange, caplog):
    async def end_generation(_):
        exchange.engine._fail_requests(error := RevokedError("failed"))
        return error

    exchange.engine._run_generation = end_generation
    exchange.attempts.append(mock.Mock())  # `send_request` waits for one.
    await exchange.send_request()
    await exchange.read_response()
    assert "InvalidStateError" not in caplog.text
