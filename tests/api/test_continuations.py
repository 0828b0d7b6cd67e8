"""A stream whose link is lost. It continues on the next connection, as a new request at the same scheduler."""

# ruff: noqa: F811
import asyncio
import json
import re
from unittest import mock

import pytest

from shardex.accounting.service import create_reader
from shardex.errors import InsufficientCreditError, NoRouteError, RevokedError, UnavailableError
from shardex.proxy.events import EventJoiner
from tests.api.harness import API_KEYS, MEMBER_ID
from tests.api.test_billing import (  # noqa: F401
    BODY,
    TOKEN_COUNT,
    count_tokens,
    exchange,
    read_net_credits,
    script_tool_call,
    uses_tls,
)
from tests.api.test_holds import session  # noqa: F401
from tests.api.test_lost_links import closer, fill_stream, is_remote  # noqa: F401
from tests.support import wait_until

pytestmark = pytest.mark.usefixtures("closer")
CALL_TEXTS = ['<tool_call>{"name": "add", "arguments": {"x": 1', "}}</tool_call>"]


async def lose_link(exchange, token_count):
    """Close the connection once the front end has `token_count` tokens, and return the next attempt."""
    attempt_count = len(exchange.attempts)
    await wait_until(lambda: all(each.sink.accepted_count == token_count for each in exchange.link.streams.values()))
    exchange.link._channel.close()
    return await exchange.wait_for_attempt(attempt_count)


async def require_payment(exchange, registry, response, token_count):
    """The balances, the lookup and, unless the stream failed, its last event must agree."""
    events = [json.loads(each) for each in re.findall(rb"data: ({.*})", response)]
    (request_id,) = {event["id"] for event in events if "id" in event}
    await wait_until(lambda: not exchange.link._awaited_records)
    credit = token_count * len(exchange.attempts[0].ticket.member_ids)
    assert await read_net_credits(exchange, registry) == (credit, credit)
    view = await create_reader(registry.store, registry, endpoint=None).get_request(request_id)
    assert request_id.endswith(view.request_id) and sum(job.credit for job in view.jobs) == credit
    assert "error" in events[-1] or sum(job["credit"] for job in events[-1]["shardex"]["jobs"]) == credit


async def test_stream_continues_twice_and_its_first_id_is_tainted(exchange, registry):
    (await exchange.start_stream(max_tokens=9)).emit_tokens(2)
    (await lose_link(exchange, 3)).emit_tokens(2)
    (await lose_link(exchange, 5)).emit_tokens(4)
    response = await exchange.read_response()
    assert count_tokens(response) == 9 and response.endswith(b"[DONE]\n\n")
    await require_payment(exchange, registry, response, 9)
    await registry.convict(MEMBER_ID, "wrong", b"")
    tainted = await create_reader(registry.store, registry, endpoint=None).list_tainted_requests(MEMBER_ID)
    assert [each.request_id for each in tainted] == [exchange.attempts[0].request.request_id]


async def test_stream_that_has_all_its_tokens_needs_no_continuation(exchange, registry):
    await fill_stream(exchange)
    exchange.link._channel.close()
    response = await exchange.read_response()
    assert count_tokens(response) == TOKEN_COUNT and response.endswith(b"[DONE]\n\n") and len(exchange.attempts) == 1
    await require_payment(exchange, registry, response, TOKEN_COUNT)


async def test_stream_whose_scheduler_has_no_holder_left_is_continued(exchange, registry):
    attempt, start_attempt = await exchange.start_stream(max_tokens=3), exchange.engine.chains.start_attempt

    async def start_continuation(model, request, *arguments):
        if not request.continuation:
            raise NoRouteError("no member")
        return await start_attempt(model, request, *arguments)

    exchange.engine.chains.start_attempt = start_continuation
    attempt.end(UnavailableError("the member has failed"))
    (await exchange.wait_for_attempt(1)).emit_tokens(2)
    response = await exchange.read_response()
    assert count_tokens(response) == 3 and response.endswith(b"[DONE]\n\n")
    await require_payment(exchange, registry, response, 3)


async def test_stream_that_loses_its_last_holder_before_its_first_token_is_continued(exchange, registry):
    start_attempt, requests = exchange.engine.chains.start_attempt, []

    async def refuse_failover(model, request, *arguments):
        requests.append(request)
        if len(requests) == 2:
            raise NoRouteError("no member")
        return await start_attempt(model, request, *arguments)

    exchange.engine.chains.start_attempt = refuse_failover
    attempt = await exchange.send_request(stream=True, max_tokens=3)
    requests[0].on_started()
    assert await asyncio.to_thread(exchange.connection.recv, 12) == b"HTTP/1.0 200"
    attempt.end(UnavailableError("the member has failed"))
    (await exchange.wait_for_attempt(1)).emit_tokens(3)
    response = await exchange.read_response()
    assert count_tokens(response) == 3 and response.endswith(b"[DONE]\n\n")
    await require_payment(exchange, registry, response, 3)


async def test_continuation_is_repeated_after_a_refusal(exchange, registry):
    await exchange.start_stream(max_tokens=3)
    start_attempt, refusals = exchange.engine.chains.start_attempt, [NoRouteError("no member")] * 2

    async def refuse_twice(*arguments):
        if refusals:
            raise refusals.pop()
        return await start_attempt(*arguments)

    exchange.engine.chains.start_attempt = refuse_twice
    (await lose_link(exchange, 1)).emit_tokens(2)
    response = await exchange.read_response()
    assert count_tokens(response) == 3 and not refusals
    await require_payment(exchange, registry, response, 3)


async def test_continuation_is_admitted_beyond_the_limit_of_load_once_it_is_overdue(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.OVERDUE_AFTER_S", 0.2)
    await exchange.start_stream(max_tokens=3)
    planner = exchange.engine.admission.planner
    monkeypatch.setattr(planner.limit, "has_room", lambda *_: False)
    planner._prompt_load += 100
    attempt = await lose_link(exchange, 1)
    assert planner.refusal_counts.total() and attempt.request.is_overdue
    attempt.emit_tokens(2)
    response = await exchange.read_response()
    assert count_tokens(response) == 3
    await require_payment(exchange, registry, response, 3)


async def test_choice_that_was_never_admitted_does_not_become_overdue(monkeypatch, exchange, session):
    """The client claims that choice 0 has ended, and a move makes the refusal of choice 1 an interruption."""
    monkeypatch.setattr("shardex.gateway.frontend.continuation.OVERDUE_AFTER_S", 0.2)
    monkeypatch.setattr("shardex.gateway.frontend.continuation.CONTINUATION_TIMEOUT_S", 1.5)
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 0)
    monkeypatch.setattr(exchange.engine.admission.planner.limit, "has_room", lambda *_: False)
    monkeypatch.setattr(exchange.engine, "is_changing_owner", lambda _: True)
    headers = {"X-Api-Key": API_KEYS["alice"], **EventJoiner().get_headers(), "Last-Event-ID": "r:a.1,0:end.1.0.0"}
    body = BODY | {"stream": True, "n": 2}
    async with session.post(exchange.frontend.url + "/v1/completions", json=body, headers=headers) as response:
        content = asyncio.create_task(response.read())
        await wait_until(lambda: exchange.attempts or content.done())
        assert not exchange.attempts and b"no scheduler has continued the stream" in content.result()


async def test_stream_that_no_scheduler_continues_pays_for_what_was_sent(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.CONTINUATION_TIMEOUT_S", 2)
    (await exchange.start_stream()).emit_tokens(1)
    (await lose_link(exchange, 2)).emit_tokens(1)
    exchange.engine.chains.start_attempt = mock.AsyncMock(side_effect=NoRouteError("no member"))
    await wait_until(lambda: any(each.sink.sent_count == 3 for each in exchange.link.streams.values()))
    exchange.link._channel.close()
    response = await exchange.read_response()
    assert count_tokens(response) == 3 and b"no scheduler has continued" in response
    await require_payment(exchange, registry, response, 3)


@pytest.mark.parametrize("is_refused", [False, True])
async def test_failed_continuation_states_the_charge_of_every_part(monkeypatch, exchange, registry, is_refused):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.CONTINUATION_TIMEOUT_S", 1)
    (await exchange.start_stream(n=2, max_tokens=5, stream_options={"include_usage": True})).emit_tokens(1)
    (await exchange.wait_for_attempt(1)).emit_tokens(5)
    await wait_until(lambda: len(exchange.link.streams) == 1)
    attempt = await lose_link(exchange, 2)
    await wait_until(lambda: not exchange.link._awaited_records)
    attempt.emit_tokens(1)
    await wait_until(lambda: any(each.sink.sent_count == 3 for each in exchange.link.streams.values()))
    exchange.engine.chains.start_attempt = mock.AsyncMock(side_effect=NoRouteError("no member"))
    attempt.end(UnavailableError("the member has failed") if is_refused else RevokedError("revoked"))
    response = await exchange.read_response()
    assert (b"no scheduler has continued" if is_refused else b"revoked") in response
    choices = json.loads(re.findall(rb"data: ({.*})", response)[-1])["shardex"]["choices"]
    credits = [sum(job["credit"] for job in choice["jobs"]) for choice in choices]
    assert credits == [token_count * len(attempt.ticket.member_ids) for token_count in (3, 5)]
    assert await read_net_credits(exchange, registry) == (sum(credits), sum(credits))


async def test_withheld_call_is_computed_again(monkeypatch, exchange, registry):
    call = '<tool_call>{"name": "add", "arguments": {"%s": 1'
    texts = ["Yes.", call % "lost", "Yes.", call % "continued", "}}</tool_call>"]
    fields = script_tool_call(monkeypatch, texts, is_strict=True)
    monkeypatch.setattr("shardex.gateway.frontend.completions.needs_selector", lambda *_: False)
    (await exchange.start_stream(max_tokens=3, return_token_ids=False, **fields)).emit_tokens(1)
    attempt = await lose_link(exchange, 2)
    assert len(attempt.request.continuation.token_ids) == 1
    attempt.emit_tokens(2)
    response = await exchange.read_response()
    assert b"lost" not in response and b"continued" in response and response.count(b"Yes.") == 1
    await require_payment(exchange, registry, response, 3)


@pytest.mark.parametrize("is_convicted", [False, True])
async def test_streamed_call_is_completed_unless_an_earlier_member_is_convicted(
    monkeypatch, exchange, registry, is_convicted
):
    exchange.engine.chains.get_member = {MEMBER_ID: mock.Mock(is_convicted=is_convicted)}.get
    await exchange.start_stream(max_tokens=2, return_token_ids=False, **script_tool_call(monkeypatch, CALL_TEXTS))
    (await lose_link(exchange, 1)).emit_tokens(1)
    response = await exchange.read_response()
    arguments = b"".join(re.findall(rb'"arguments":"(.*?)"}}]', response))
    assert arguments == (rb"{\"x\": 1" if is_convicted else rb"{\"x\": 1}")
    assert (b"a member was convicted" in response) == is_convicted
    await require_payment(exchange, registry, response, 1 if is_convicted else 2)


@pytest.mark.parametrize("is_convicted", [False, True])
async def test_finished_call_is_sent_without_its_scheduler_unless_a_member_is_convicted(
    monkeypatch, exchange, registry, is_convicted
):
    fields = script_tool_call(
        monkeypatch, ["Yes.", '<tool_call>{"name": "add", "arguments": {}}</tool_call>'], is_strict=True
    )
    attempt = await exchange.start_stream(max_tokens=2, return_token_ids=False, **fields)
    exchange.frontend.node.trust._convicted_ids.update([MEMBER_ID] * is_convicted)
    (stream,) = exchange.link.streams.values()
    with mock.patch.object(stream, "handle_message"):  # Only the token arrives.
        attempt.emit_tokens(1)
        await wait_until(lambda: stream.sink.accepted_count == 2)
        exchange.link._channel.close()
        response = await exchange.read_response()
    assert (b'"tool_calls"' in response, b"a member was convicted" in response) == (not is_convicted, is_convicted)
    await require_payment(exchange, registry, response, 1 if is_convicted else 2)


@pytest.mark.parametrize("is_spent", [False, True])
async def test_continuation_without_credit_waits_for_the_earlier_part_and_then_ends_with_length(
    exchange, registry, is_spent
):
    await exchange.start_stream(max_tokens=3)
    reserve, errors = exchange.engine.writer.reserve, [InsufficientCreditError("no credit")] * (100 if is_spent else 1)

    async def reserve_or_refuse(*arguments):
        if errors:
            raise errors.pop()
        return await reserve(*arguments)

    exchange.engine.writer.reserve = reserve_or_refuse
    exchange.link._channel.close()
    if not is_spent:
        (await exchange.wait_for_attempt(1)).emit_tokens(2)
    response, token_count = await exchange.read_response(), 1 if is_spent else 3
    assert count_tokens(response) == token_count and b'"length"' in response and response.endswith(b"[DONE]\n\n")
    await require_payment(exchange, registry, response, token_count)
