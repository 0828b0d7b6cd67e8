"""A client moves to another front end while its stream is between two schedulers."""

# ruff: noqa: F811
import asyncio
import contextlib
import json
from unittest import mock

import aiohttp
import pytest

from shardex.errors import OverloadedError
from shardex.gateway.frontend.continuation import ContinuedChoice
from shardex.gateway.streams import messages
from shardex.proxy.events import EventJoiner
from tests.api.harness import BLOCK, register_scheduler, start_gateway, wait_for_link
from tests.api.test_billing import BODY, exchange, read_net_credits, uses_tls  # noqa: F401
from tests.api.test_holds import (  # noqa: F401
    COMPLETION,
    gateways,
    post_request,
    read_events,
    read_until_disconnect,
    remove_comments,
    session,
    start_stream,
)
from tests.api.test_lost_links import closer, drop_messages, is_remote  # noqa: F401
from tests.support import wait_until

PATH = "/v1/completions"


def list_token_ids(events):
    bodies = [json.loads(event[6:]) for event in events if event.startswith(b"data: {")]
    return [each for body in bodies for choice in body.get("choices", ()) for each in choice.get("token_ids") or ()]


@pytest.mark.parametrize("is_continuation_silent", [False, True])
async def test_stream_does_not_run_at_two_schedulers_whose_tokens_would_both_be_paid(
    registry, packed_model, gateways, session, is_continuation_silent
):
    """The first front end stalls after it has opened a continuation, and its close has not reached the scheduler."""
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK, 502]]
    body = COMPLETION | {"max_tokens": 2, "return_token_ids": True}
    async with start_stream(session, first, body) as (response, joiner), contextlib.AsyncExitStack() as resources:
        successor = await resources.enter_async_context(start_gateway(registry, packed_model))
        successor.engine.scripts = [[BLOCK, 503]]
        await register_scheduler(successor, packed_model.manifest)
        link, _, other_link = [
            await wait_for_link(*pair) for pair in ((first, scheduler), (first, successor), (second, successor))
        ]
        resources.enter_context(drop_messages(link._channel))
        resources.enter_context(mock.patch.object(link, "is_reachable", lambda: False))
        with mock.patch("shardex.gateway.frontend.scheduler_links.MAX_AGE_PER_SILENT_HEARTBEAT_S", 60):
            await wait_until(lambda: not successor.engine.scripts, 10)
        joiner.add_bytes(response.content.read_nowait())
        if is_continuation_silent:
            with mock.patch.object(other_link, "is_answering", lambda: False):
                async with post_request(session, second, PATH, body, joiner) as refusal:
                    assert refusal.status == 503
        async with post_request(session, second, PATH, body, joiner) as resumed:
            scheduler.engine.unblocked.set()
            successor.engine.unblocked.set()
            while not (events := remove_comments(joiner.add_bytes(await resumed.content.readany()))):
                assert not resumed.content.at_eof()
        token_id_lists = list_token_ids(events), list_token_ids((await read_until_disconnect(response)).split(b"\n\n"))
    if link._channel:
        link._channel.close()  # The close is repeated on the next connection.
    await wait_until(lambda: not scheduler.api._scheduler.open_count)
    assert token_id_lists == ([503], [])


@pytest.mark.parametrize("is_refused", [False, True])
async def test_stream_that_its_front_end_has_given_up_is_continued_after_its_paid_tokens(
    exchange, registry, session, closer, is_refused
):
    body, joiner = BODY | {"stream": True, "max_tokens": 6}, EventJoiner()
    request = asyncio.ensure_future(post_request(session, exchange.frontend, PATH, body, joiner))
    (attempt := await exchange.wait_for_attempt(0)).emit_tokens(1)
    response, events = await request, []
    while not events:
        events += remove_comments(joiner.add_bytes(await response.content.readany()))
    attempt.emit_tokens(2)  # They are sent, and the client does not read them.
    await wait_until(lambda: all(each.sink.sent_count == 3 for each in exchange.link.streams.values()))
    server, try_scheduler = exchange.server.api._scheduler, ContinuedChoice._try_scheduler

    async def lose_frontend(continued, link):
        if is_refused:
            await wait_until(lambda: exchange.final_records and not exchange.link._awaited_records)
            with (
                mock.patch.object(server, "_require_capacity", side_effect=OverloadedError("full")),
                pytest.raises(OverloadedError),
            ):
                await try_scheduler(continued, link)
        raise asyncio.CancelledError

    (frontend,) = (each for each in server._frontends.values() if each.sinks)
    with drop_messages(frontend.channel), mock.patch.object(ContinuedChoice, "_try_scheduler", lose_frontend):
        attempt.emit_tokens(2)  # They are never sent, so nobody pays for them.
        exchange.link._channel.close()
        await wait_until(lambda: not exchange.frontend.api.drain._requests and exchange.link.is_reachable())
    await wait_until(lambda: not server.open_count)
    joiner.interrupt_response()
    resuming = asyncio.create_task(read_events(session, exchange.frontend, PATH, body, joiner))
    continued_attempt = await exchange.wait_for_attempt(1)
    assert continued_attempt.request.continuation.paid_count == 3
    continued_attempt.emit_tokens(3)
    *events, last_event, _ = events + remove_comments(await resuming)
    credit = 6 * len(attempt.ticket.member_ids)
    assert len(events) == 6 and sum(job["credit"] for job in json.loads(last_event[6:])["shardex"]["jobs"]) == credit
    assert await read_net_credits(exchange, registry) == (credit, credit)


async def test_attachment_that_fails_after_the_status_line_lets_the_client_try_again(gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK, 502]]
    link = await wait_for_link(second, scheduler)
    async with start_stream(session, first) as (_, joiner):
        with drop_messages(link._channel, messages.AttachStream):
            async with post_request(session, second, PATH, COMPLETION, joiner) as response:
                link._channel.close()
                with pytest.raises(aiohttp.ClientError):
                    await response.read()
        await wait_for_link(second, scheduler)
        scheduler.engine.unblocked.set()
        resuming = asyncio.create_task(read_events(session, second, PATH, COMPLETION, joiner))
    assert (await resuming)[-1] == b"data: [DONE]"


async def test_continuation_that_is_refused_after_an_attachment_is_opened_again(gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK], [BLOCK, OverloadedError("full")], [502]]
    body = COMPLETION | {"return_token_ids": True}
    async with start_stream(session, first, body) as (_, joiner):
        (await wait_for_link(first, scheduler))._channel.close()
        await wait_until(lambda: len(scheduler.engine.requests) == 2)
        async with post_request(session, second, PATH, body, joiner) as response:
            scheduler.engine.unblocked.set()
            while not (events := remove_comments(joiner.add_bytes(await response.content.readany()))):
                assert not response.content.at_eof()
    assert list_token_ids(events) == [502]
