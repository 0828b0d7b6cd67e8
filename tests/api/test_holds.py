"""A response that is cut anywhere, and resumed at another gateway, is the one that would have been sent."""

# ruff: noqa: F811
import asyncio
import contextlib
import json
import re
from unittest import mock

import aiohttp
import pytest

from shardex.accounting.owners import Owners
from shardex.errors import NoRouteError, RevokedError, UnavailableError
from shardex.gateway.frontend.connections import read_acknowledgement_age_s
from shardex.gateway.frontend.continuation import ContinuedChoice
from shardex.ledger.ownership import Part, add_part, create_ownership
from shardex.proxy.events import EventJoiner
from tests.api.chat_templates import ECHO_TOOL
from tests.api.harness import (
    API_KEYS,
    BLOCK,
    MEMBER_ID,
    MODEL_NAME,
    register_scheduler,
    start_gateway,
    wait_for_link,
)
from tests.api.test_agent_apis import MESSAGE, MESSAGE_TOOL, RESPONSE, RESPONSE_TOOL
from tests.api.test_billing import BODY, exchange, read_net_credits, uses_tls  # noqa: F401
from tests.api.test_lost_links import closer, is_remote  # noqa: F401
from tests.support import wait_until

COMPLETION = {"model": MODEL_NAME, "prompt": "Hi", "max_tokens": 300, "stream": True}
CHAT = {**MESSAGE, "stream": True, "stream_options": {"include_usage": True}}
REQUESTS = {
    "completion": ("/v1/completions", COMPLETION | {"echo": True, "stop": ["wörld", "never"]}),
    "chat": ("/v1/chat/completions", CHAT | {"tools": [ECHO_TOOL]}),
    "chat with IDs": ("/v1/chat/completions", CHAT | {"tools": [ECHO_TOOL], "return_token_ids": True}),
    "responses": ("/v1/responses", RESPONSE | {"stream": True, "tools": [RESPONSE_TOOL]}),
    "strict tool": ("/v1/responses", RESPONSE | {"stream": True, "tools": [RESPONSE_TOOL | {"strict": True}]}),
    "messages": ("/v1/messages", MESSAGE | {"stream": True, "tools": [MESSAGE_TOOL]}),
}


@pytest.fixture
async def gateways(registry, packed_model):
    """A scheduler, and two front ends."""
    async with contextlib.AsyncExitStack() as resources:
        scheduler = await resources.enter_async_context(start_gateway(registry, packed_model))
        await register_scheduler(scheduler, packed_model.manifest)
        frontends = [await resources.enter_async_context(start_gateway(registry, packed_model)) for _ in range(2)]
        for frontend in frontends:
            frontend.engine.has_chain = False
            await wait_for_link(frontend, scheduler)
        yield [scheduler, *frontends]
        scheduler.api._scheduler._holds.release_all_holds()  # A stopping gateway would wait for them.


@pytest.fixture
async def session():
    async with aiohttp.ClientSession() as session:
        yield session


def post_request(session, gateway, path, body, joiner, account_id="alice"):
    return session.post(
        gateway.url + path, json=body, headers={"X-Api-Key": API_KEYS[account_id], **joiner.get_headers()}
    )


async def read_events(session, gateway, path, body, joiner):
    async with post_request(session, gateway, path, body, joiner) as response:
        assert response.status == 200, await response.text()
        return joiner.add_bytes(await response.read()) + joiner.end_response()


def cut_response(content, size_bytes, hold_key):
    """Return a client that has received the start of `content`, and the events that it has passed on."""
    joiner = EventJoiner()
    joiner.hold_key, events = hold_key, joiner.add_bytes(content[:size_bytes])
    joiner.interrupt_response()
    return joiner, events


def remove_comments(events):
    """Also remove the empty events of withheld tokens, which keep the connection alive as comments do."""
    return [event for event in events if not (event.startswith(b":") or event.endswith(b'{"content":null}}]}'))]


def list_cuts(content):
    """Cut once after each ID, in turn at its end and before the end of the next one."""
    ends = [match.end() for match in re.finditer(rb"id: 0:.*\n\n", content)]
    return [0, *ends[::2], *(end - 1 for end in ends[2::2]), len(content) - 1]


@pytest.mark.parametrize("name", REQUESTS)
async def test_response_that_is_cut_at_any_event_is_resumed_byte_for_byte(
    monkeypatch, install_family, gateways, session, name
):
    monkeypatch.setattr("shardex.gateway.scheduler.serving.hold.MAX_ATTACHMENT_COUNT", 10**6)
    (path, body), (scheduler, first, second), joiner = REQUESTS[name], gateways, EventJoiner()
    scheduler.engine.scripts = [(await install_family("json")).write_call("Hm.", "héllo wörld", "b")]
    scheduler.engine.step_duration_s = 0.002  # So that writes hold one token or several.
    async with post_request(session, first, path, body, joiner) as response:
        content = await response.read()
    expected = remove_comments(joiner.add_bytes(content) + joiner.end_response())
    assert len(expected) > 5 and b'"error":{' not in content and (b"echo" in content) == ("tools" in body)
    for index, size_bytes in enumerate(list_cuts(content)):
        client, events = cut_response(content, size_bytes, joiner.hold_key)
        events += await read_events(session, (second, scheduler)[index % 2], path, body, client)
        if size_bytes > content.index(b"id: 0:") + 30:
            assert remove_comments(events) == expected
        else:  # A client without an event may get another time of creation.
            assert len(remove_comments(events)) == len(expected)
    assert len(scheduler.engine.requests) == 1


async def test_choices_that_have_ended_run_or_not_begun_are_each_sent_once(gateways, session):
    scheduler, first, second = gateways
    body = CHAT | {"n": 20, "max_tokens": 3, "return_token_ids": True}
    scheduler.engine.scripts = [[501, 502, 503]] * 2 + [[501, BLOCK, 502, 503]] * 8 + [[BLOCK, 501, 502, 503]] * 10
    joiner, events = EventJoiner(), []
    async with post_request(session, first, "/v1/chat/completions", body, joiner) as response:
        while sum(b"[501]" in event for event in events) < 10 or sum(b"length" in event for event in events) < 2:
            events += joiner.add_bytes(await response.content.readany())
        await wait_until(lambda: len(scheduler.engine.requests) == 18)
        response.close()
    await wait_until(lambda: scheduler.api._scheduler._holds.count_held_streams() == 16)
    scheduler.engine.unblocked.set()
    joiner.interrupt_response()
    events += await read_events(session, second, "/v1/chat/completions", body, joiner)
    *chunks, usage = [json.loads(event[len("data: ") :]) for event in remove_comments(events)[:-1]]
    choices = [chunk["choices"][0] for chunk in chunks]
    for index in range(20):
        parts = [each for each in choices if each["index"] == index]
        assert [token_id for each in parts for token_id in each["token_ids"]] == [501, 502, 503]
        assert sum("role" in each["delta"] for each in parts) == sum(bool(each["finish_reason"]) for each in parts) == 1
    assert len({(chunk["id"], chunk["created"]) for chunk in chunks}) == 1 and events[-1] == b"data: [DONE]"
    assert usage["usage"]["completion_tokens"] == 60 and len(scheduler.engine.requests) == 20


@pytest.mark.parametrize("choice_count", [1, 3])
async def test_answer_that_is_not_streamed_is_found_without_an_event_id(gateways, session, choice_count):
    (scheduler, first, second), joiner = gateways, EventJoiner()
    body = COMPLETION | {"stream": False, "max_tokens": 2, "n": choice_count, "return_token_ids": True}
    scheduler.engine.scripts = [[501, BLOCK, 502], [501, 502], [501, 502]]
    request = asyncio.ensure_future(post_request(session, first, "/v1/completions", body, joiner))
    await wait_until(lambda: scheduler.engine.requests)
    request.cancel()
    await wait_until(scheduler.api._scheduler._holds.count_held_streams)
    joiner.interrupt_response()
    request = asyncio.ensure_future(post_request(session, second, "/v1/completions", body, joiner))
    await wait_until(lambda: scheduler.api._scheduler._holds.attached_count)
    scheduler.engine.unblocked.set()
    async with await request as response:
        assert [choice["token_ids"] for choice in (await response.json())["choices"]] == [[501, 502]] * choice_count
    assert len(scheduler.engine.requests) == choice_count


async def test_attached_answer_that_is_not_streamed_starts_again_if_its_scheduler_is_lost(gateways, session):
    (scheduler, first, second), joiner = gateways, EventJoiner()
    body = COMPLETION | {"stream": False, "max_tokens": 2, "return_token_ids": True}
    scheduler.engine.scripts = [[501, BLOCK], [501, 502]]
    request = asyncio.ensure_future(post_request(session, first, "/v1/completions", body, joiner))
    await wait_until(lambda: scheduler.engine.requests)
    request.cancel()
    joiner.interrupt_response()
    request = asyncio.ensure_future(post_request(session, second, "/v1/completions", body, joiner))
    await wait_until(lambda: scheduler.api._scheduler._holds.attached_count)
    (await wait_for_link(second, scheduler))._channel.close()
    async with await request as response:
        assert (await response.json())["choices"][0]["token_ids"] == [501, 502]


@contextlib.asynccontextmanager
async def start_stream(session, gateway, body=COMPLETION):
    """Yield the response once it has a token, and a client that is ready to resume it."""
    joiner = EventJoiner()
    async with post_request(session, gateway, "/v1/completions", body, joiner) as response:
        while not joiner.add_bytes(await response.content.readany()):
            pass
        joiner.interrupt_response()
        yield response, joiner


async def read_until_disconnect(response):
    content = b""
    with pytest.raises(aiohttp.ClientPayloadError):
        async for received in response.content.iter_any():
            content += received
    return content


async def test_attachment_fences_the_previous_front_end(gateways, session):
    """An error event would end the stream for a client whose earlier try has attached late."""
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK, 502]]
    async with start_stream(session, first) as (response, joiner):
        resuming = asyncio.create_task(read_events(session, second, "/v1/completions", COMPLETION, joiner))
        rest = await read_until_disconnect(response)
    scheduler.engine.unblocked.set()
    assert b"data:" not in rest and (await resuming)[-1] == b"data: [DONE]"
    assert not first.engine.checkpoints


@pytest.mark.parametrize(
    ("account_id", "path", "fields"),
    [("bob", "/v1/completions", {}), ("alice", "/v1/completions", {"stop": "x"})],
    ids=["another account", "another body"],
)
async def test_only_the_same_request_of_the_same_account_attaches(gateways, session, account_id, path, fields):
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK, 502]]
    async with start_stream(session, first) as (response, joiner):
        async with post_request(session, second, path, COMPLETION | fields, joiner, account_id) as refusal:
            assert (refusal.status, (await refusal.json())["error"]["code"]) == (404, "hold_not_found")
        scheduler.engine.unblocked.set()
        assert (await response.read()).endswith(b"[DONE]\n\n") and len(scheduler.engine.requests) == 1


async def test_stream_is_not_resumed_from_another_generation_with_its_key(gateways, session):
    (scheduler, first, second), joiner = gateways, EventJoiner()
    scheduler.engine.scripts = [[501, 502], [601, BLOCK, 602]]
    async with post_request(session, first, "/v1/completions", COMPLETION, joiner) as response:
        content = await response.read()
    client, _ = cut_response(content, content.index(b"id: 0:") + 30, joiner.hold_key)
    scheduler.api._scheduler._holds.release_all_holds()
    async with post_request(session, first, "/v1/completions", COMPLETION, joiner):  # As a woken front end would.
        asyncio.get_running_loop().call_later(1, scheduler.engine.unblocked.set)
        async with post_request(session, second, "/v1/completions", COMPLETION, client) as response:
            assert (response.status, (await response.json())["error"]["code"]) == (404, "hold_not_found")


async def test_hold_of_an_earlier_part_is_not_attached_to(gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK, 502]]
    async with start_stream(session, first) as (_, joiner):
        (stream,) = first.api._links.get_link(scheduler.node.node_id).streams.values()
        key, request_id = stream.choice.hold, stream.choice.request_id
        await Owners(scheduler.node.registry.store).update_ownership(
            key.hold_id,
            key.request_digest,
            create_ownership(request_id, key.owner_id),
            lambda each: add_part(each, Part("continuation", "lostnode", 1, key.owner_id), 2),
        )
        async with post_request(session, second, "/v1/completions", COMPLETION, joiner) as refusal:
            assert refusal.status == 404 and not scheduler.api._scheduler._holds.attached_count


@pytest.mark.parametrize("is_cut_off", [False, True])
async def test_held_stream_is_continued_only_for_a_client_that_acknowledges(monkeypatch, gateways, session, is_cut_off):
    scheduler, first, _ = gateways
    scheduler.engine.scripts = [[501, BLOCK], [BLOCK]]
    async with start_stream(session, first) as (response, _):
        await asyncio.sleep(0.7)
        (request,) = first.api.drain._requests.values()
        assert 0.5 < read_acknowledgement_age_s(request) < 60
        if is_cut_off:
            monkeypatch.setattr("shardex.gateway.frontend.connections.read_acknowledgement_age_s", lambda _: 60.0)
        (await wait_for_link(first, scheduler))._channel.close()
        assert await response.content.readany() == b": keep-alive\n\n"
        await (asyncio.sleep(0.5) if is_cut_off else wait_until(lambda: len(scheduler.engine.requests) > 1))
        assert len(scheduler.engine.requests) == 2 - is_cut_off


async def test_only_its_account_releases_a_hold(gateways, session):
    scheduler, first, _ = gateways
    scheduler.engine.scripts = [[501, BLOCK]]
    async with start_stream(session, first) as (response, joiner):
        response.close()
    await wait_until(scheduler.api._scheduler._holds.count_held_streams)
    for account_id, held_count in [("bob", 1), ("alice", 0)]:
        async with post_request(session, scheduler, f"/v1/holds/{joiner.hold_key}/release", {}, joiner, account_id):
            await asyncio.sleep(0.05)
        assert scheduler.api._scheduler._holds.count_held_streams() == held_count
    await scheduler.engine.cancelled.wait()


async def test_failed_stream_is_not_replayed(gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK, 502, RevokedError("revoked")]]
    async with start_stream(session, first) as (response, joiner):
        response.close()
    await wait_until(scheduler.api._scheduler._holds.count_held_streams)
    scheduler.engine.unblocked.set()
    await wait_until(lambda: not scheduler.api._scheduler.open_count)
    async with post_request(session, second, "/v1/completions", COMPLETION, joiner) as refusal:
        assert refusal.status == 404


async def test_call_of_a_member_that_was_convicted_during_the_hold_is_not_replayed(
    monkeypatch, exchange, session, closer
):
    monkeypatch.setattr("shardex.gateway.frontend.completions.encode_prompts", lambda *_: asyncio.sleep(0, [[5]]))
    body, joiner = CHAT | {"tools": [ECHO_TOOL], "max_tokens": 5}, EventJoiner()
    request = asyncio.ensure_future(post_request(session, exchange.frontend, "/v1/chat/completions", body, joiner))
    (await exchange.wait_for_attempt(0)).emit_tokens(1)
    (await request).close()
    joiner.interrupt_response()
    monkeypatch.setattr(exchange.frontend.node.trust, "is_convicted", MEMBER_ID.__eq__)
    async with post_request(session, exchange.frontend, "/v1/chat/completions", body, joiner) as refusal:
        assert refusal.status == 503 and "convicted" in await refusal.text()


@pytest.mark.parametrize(
    "headers",
    [
        {"Last-Event-ID": "0:1.ab"},
        {"Shardex-Hold": "short"},
        {"Shardex-Hold": "a" * 16, "Last-Event-ID": "1:1.ab"},
        {"Shardex-Hold": "a" * 16, "Last-Event-ID": "0:1.ab"},
        {"Shardex-Hold": "a" * 16, "Last-Event-ID": "0:end.1.0.0"},
        {"Shardex-Hold": "a" * 16, "Last-Event-ID": 'r:a"b.1'},
    ],
)
async def test_malformed_headers_are_refused(gateway, session, headers):
    headers = {"X-Api-Key": API_KEYS["alice"], **headers}
    async with session.post(gateway.url + "/v1/completions", json=COMPLETION, headers=headers) as response:
        assert response.status == 400 and not gateway.engine.requests


@pytest.mark.parametrize("is_continued", [False, True])
async def test_each_token_is_paid_once_however_often_it_is_replayed(exchange, registry, session, closer, is_continued):
    body, joiner = BODY | {"stream": True, "max_tokens": 9}, EventJoiner()
    request = asyncio.ensure_future(post_request(session, exchange.frontend, "/v1/completions", body, joiner))
    (attempt := await exchange.wait_for_attempt(0)).emit_tokens(3)
    response = await request
    if is_continued:
        await wait_until(lambda: all(each.sink.sent_count == 3 for each in exchange.link.streams.values()))
        exchange.link._channel.close()
        attempt = await exchange.wait_for_attempt(1)
    response.close()
    await wait_until(lambda: not exchange.link.streams)
    attempt.emit_tokens(6)
    joiner.interrupt_response()
    for gateway in (exchange.server, exchange.frontend):
        client, _ = cut_response(b"", 0, joiner.hold_key)
        *events, last_event, _ = remove_comments(await read_events(session, gateway, "/v1/completions", body, client))
        assert len(events) == 9 and json.loads(last_event[6:])["id"] == exchange.attempts[0].request.request_id
        jobs = json.loads(last_event[6:])["shardex"]["jobs"]
        assert sum(job["credit"] for job in jobs) == 9 * len(attempt.ticket.member_ids)
    await wait_until(lambda: not exchange.link._awaited_records)
    credit = 9 * len(attempt.ticket.member_ids)
    assert await read_net_credits(exchange, registry) == (credit, credit)


async def test_answer_that_ends_during_its_hold_is_charged_only_once_it_is_sent(exchange, registry, session, closer):
    body, joiner = BODY | {"max_tokens": 9}, EventJoiner()
    request = asyncio.ensure_future(post_request(session, exchange.frontend, "/v1/completions", body, joiner))
    attempt = await exchange.wait_for_attempt(0)
    request.cancel()
    await wait_until(exchange.server.api._scheduler._holds.count_held_streams)
    attempt.emit_tokens(9)
    await wait_until(lambda: exchange.engine.auditor.start_checks.called)
    assert not exchange.final_records
    joiner.interrupt_response()
    for _ in range(2):
        async with post_request(session, exchange.frontend, "/v1/completions", body, joiner) as response:
            assert len((await response.json())["choices"][0]["token_ids"]) == 9
    credit = 9 * len(attempt.ticket.member_ids)
    assert await read_net_credits(exchange, registry) == (credit, credit) and len(exchange.attempts) == 1


async def test_abandoned_hold_pays_for_the_sent_tokens_and_draws_all(monkeypatch, exchange, registry, closer):
    monkeypatch.setattr("shardex.gateway.scheduler.serving.holds.HOLD_SWEEP_COUNT", 1)
    attempt = await exchange.start_stream(extra_headers="Shardex-Hold: abandoned\r\n")
    exchange.connection.close()
    await wait_until(lambda: not exchange.link.streams)
    attempt.emit_tokens(5)
    await asyncio.sleep(0.1)
    assert not exchange.engine.chains.close_attempt.called, "that would let the attempt's audit seed be published"
    (record,) = await wait_until(lambda: exchange.final_records)
    assert {(job.credit, job.signed_receipt.receipt.token_count) for job in record.jobs} == {(1, 6)}
    assert exchange.engine.auditor.start_checks.called and exchange.engine.chains.close_attempt.called


@pytest.mark.parametrize("received_count", [1, 3])
async def test_stream_is_continued_if_its_front_end_is_lost_between_two_parts(
    exchange, registry, session, closer, received_count
):
    body, joiner = BODY | {"stream": True, "max_tokens": 5}, EventJoiner()
    request = asyncio.ensure_future(post_request(session, exchange.frontend, "/v1/completions", body, joiner))
    (attempt := await exchange.wait_for_attempt(0)).emit_tokens(received_count)
    response, events, start_attempt = await request, [], exchange.engine.chains.start_attempt
    while len(events) < received_count:
        events += remove_comments(joiner.add_bytes(await response.content.readany()))
    attempt.emit_tokens(3 - received_count)
    exchange.engine.chains.start_attempt = mock.AsyncMock(side_effect=NoRouteError("no member"))
    with mock.patch.object(ContinuedChoice, "generate", side_effect=asyncio.CancelledError) as generate:
        attempt.end(UnavailableError("the member has failed"))
        await wait_until(lambda: generate.called)
    exchange.engine.chains.start_attempt = start_attempt
    joiner.interrupt_response()
    resuming = asyncio.create_task(read_events(session, exchange.frontend, "/v1/completions", body, joiner))
    (await exchange.wait_for_attempt(1)).emit_tokens(2)
    *events, last_event, _ = events + remove_comments(await resuming)
    credit = 5 * len(attempt.ticket.member_ids)
    assert len(events) == 5 and sum(job["credit"] for job in json.loads(last_event[6:])["shardex"]["jobs"]) == credit
    assert await read_net_credits(exchange, registry) == (credit, credit)


async def test_last_tokens_that_meet_a_closed_connection_are_paid_once_they_are_replayed(gateways, session):
    """The handler's cancellation follows the close by several iterations, in which the output may end."""
    scheduler, first, second = gateways
    scheduler.engine.scripts, body, joiner = [[501, BLOCK, 502]], COMPLETION | {"max_tokens": 2}, EventJoiner()
    with mock.patch.object(scheduler.engine, "generate", wraps=scheduler.engine.generate) as generate:
        async with post_request(session, first, "/v1/completions", body, joiner) as response:
            while not joiner.has_events:
                joiner.add_bytes(await response.content.readany())
            (stream,) = first.api._links.get_link(scheduler.node.node_id).streams.values()
            stream.sink._stream._transport = mock.Mock(is_closing=lambda: True)
            scheduler.engine.unblocked.set()
            await wait_until(lambda: stream._ending is not None)
    joiner.interrupt_response()
    assert (await read_events(session, second, "/v1/completions", body, joiner))[-1] == b"data: [DONE]"
    await wait_until(lambda: not scheduler.api._scheduler.open_count)
    assert generate.call_args.args[1].sent_count == 2 and len(scheduler.engine.requests) == 1
