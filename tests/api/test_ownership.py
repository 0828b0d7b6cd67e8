"""A held choice has one generation and one paid position, whichever front ends take part."""

# ruff: noqa: F811
import asyncio
import collections
import json
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.accounting.closes import Close
from shardex.accounting.owners import Owners
from shardex.accounting.service import create_reader
from shardex.errors import ConvictedOutputError, UnavailableError
from shardex.gateway.frontend import completions
from shardex.gateway.frontend.delivery import Delivery
from shardex.gateway.frontend.holds import HoldFinder
from shardex.gateway.scheduler.pricing import compute_earlier_credit
from shardex.gateway.streams import messages
from shardex.ledger.ownership import close_part, create_ownership
from shardex.ledger.records import RequestRecord
from shardex.proxy.events import EventJoiner
from shardex.registry.coverage import Coverage
from tests.api.harness import BLOCK, MEMBER_ID, register_scheduler, wait_for_link
from tests.api.test_billing import BODY, exchange, read_net_credits, uses_tls  # noqa: F401
from tests.api.test_holds import (  # noqa: F401
    COMPLETION,
    gateways,
    post_request,
    read_events,
    remove_comments,
    session,
    start_stream,
)
from tests.api.test_interrupted_holds import PATH, list_token_ids
from tests.api.test_lost_links import (  # noqa: F401
    closer,
    disconnect_gateways,
    drop_messages,
    get_scheduler_end,
    is_remote,
)
from tests.ledger.builders import create_job
from tests.support import wait_until

ANSWER_BODY = BODY | {"max_tokens": 5}


async def read_answer(exchange, session, joiner, gateway=None):
    """Generate each new attempt's tokens, and return the response's body."""
    attempt_count = len(exchange.attempts)
    request = asyncio.ensure_future(post_request(session, gateway or exchange.frontend, PATH, ANSWER_BODY, joiner))
    await wait_until(lambda: request.done() or exchange.attempts[attempt_count:])
    for attempt in exchange.attempts[attempt_count:]:
        attempt.emit_tokens(5)
    joiner.interrupt_response()
    return await (await request).json()


async def test_choice_of_a_batch_is_not_resumed_from_the_generation_of_a_delayed_opening(gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK, 502]] * 2 + [[601, BLOCK, 602]] * 2
    body, joiner, events = COMPLETION | {"n": 2, "return_token_ids": True}, EventJoiner(), []
    with drop_messages((await wait_for_link(first, scheduler))._channel, messages.AcknowledgeTokens):
        async with post_request(session, first, PATH, body, joiner) as response:
            while len(list_token_ids(events)) < 2:
                events += joiner.add_bytes(await response.content.readany())
            async with post_request(session, second, PATH, body, joiner):
                await wait_until(lambda: not scheduler.engine.scripts)
    scheduler.engine.unblocked.set()
    joiner.interrupt_response()
    assert list_token_ids(await read_events(session, second, PATH, body, joiner)) == [502, 502]


async def test_choices_of_an_answer_that_is_not_streamed_are_repeated_if_their_scheduler_is_lost(gateways, session):
    scheduler, first, _ = gateways
    scheduler.engine.scripts = [[501, 502], [501, BLOCK], [501, BLOCK], [601, 602], [601, 602]]
    body = COMPLETION | {"stream": False, "n": 3, "max_tokens": 2, "return_token_ids": True}
    request = asyncio.ensure_future(post_request(session, first, PATH, body, EventJoiner(is_held=False)))
    await wait_until(lambda: len(scheduler.engine.requests) == 3)
    (await wait_for_link(first, scheduler))._channel.close()
    choices = (await (await request).json())["choices"]
    assert [(each["finish_reason"], len(each["token_ids"])) for each in choices] == [("length", 2)] * 3


async def test_choice_of_a_batch_whose_member_is_convicted_is_repeated(gateways, session):
    scheduler, first, _ = gateways
    scheduler.engine.scripts = [[501, 502], [501, ConvictedOutputError("convicted")], [601, 602]]
    body = COMPLETION | {"stream": False, "n": 2, "max_tokens": 2, "return_token_ids": True}
    async with post_request(session, first, PATH, body, EventJoiner(is_held=False)) as response:
        assert [each.get("token_ids") for each in (await response.json())["choices"]] == [[501, 502], [601, 602]]


async def test_closed_stream_is_continued_after_its_paid_tokens(exchange, registry, session, closer):
    body, joiner = BODY | {"stream": True, "max_tokens": 6}, EventJoiner()
    request = asyncio.ensure_future(post_request(session, exchange.frontend, PATH, body, joiner))
    (attempt := await exchange.wait_for_attempt(0)).emit_tokens(2)
    response = await request
    (stream,) = exchange.link.streams.values()
    await wait_until(lambda: stream.sink.sent_count == 2)
    response.close()
    await wait_until(lambda: not exchange.link.streams)
    attempt.emit_tokens(3)
    key, request_id = stream.choice.hold, attempt.request.request_id
    await closer._closes.owners.update_ownership(
        key.hold_id,
        key.request_digest,
        create_ownership(request_id, key.owner_id),
        lambda each: close_part(each, request_id, key.owner_id, 2, False),
    )
    joiner.interrupt_response()
    record = RequestRecord(request_id, "alice", 0.0, [create_job(MEMBER_ID, 2)])
    exchange.link.send(messages.KeepClosingRecord(key, record))
    resuming = asyncio.create_task(read_events(session, exchange.frontend, PATH, body, joiner))
    (attempt := await exchange.wait_for_attempt(1)).emit_tokens(4)
    assert attempt.request.continuation.paid_count == 2
    jobs = json.loads(remove_comments(await resuming)[-2][6:])["shardex"]["jobs"]
    assert [job["credit"] for job in jobs] == [2, *[4] * len(attempt.ticket.member_ids)]


async def test_answer_whose_charge_is_reversed_is_not_replayed(monkeypatch, exchange, registry, session, closer):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 0)
    request = asyncio.ensure_future(
        post_request(session, exchange.frontend, PATH, ANSWER_BODY, joiner := EventJoiner())
    )
    attempt = await exchange.wait_for_attempt(0)
    with drop_messages(get_scheduler_end(exchange).channel, messages.StreamResult):
        attempt.emit_tokens(5)
        await wait_until(lambda: exchange.final_records and not exchange.engine._waiters)
    with disconnect_gateways(exchange):
        assert (await request).status == 503
        await wait_until(lambda: not exchange.link._awaited_records)
        joiner.interrupt_response()
        answer = await read_answer(exchange, session, joiner, exchange.server)
    assert answer["id"] != attempt.request.request_id
    credit = 5 * len(attempt.ticket.member_ids)
    assert await read_net_credits(exchange, registry) == (credit, credit)


async def test_paid_answer_stays_held_after_a_resuming_connection_breaks(exchange, registry, session, closer):
    answer = await read_answer(exchange, session, joiner := EventJoiner())
    with mock.patch.object(Delivery, "confirm_choices"):  # As if the connection had closed.
        await read_answer(exchange, session, joiner)
    assert (await read_answer(exchange, session, joiner))["id"] == answer["id"] and len(exchange.attempts) == 1


async def test_paid_answer_is_not_generated_again_if_its_attachment_fails(exchange, session, closer):
    answer = await read_answer(exchange, session, joiner := EventJoiner())
    with mock.patch.object(Owners, "update_ownership", side_effect=UnavailableError("no store")):
        assert "error" in await read_answer(exchange, session, joiner)
    assert (await read_answer(exchange, session, joiner))["id"] == answer["id"] and len(exchange.attempts) == 1


async def read_scripted_answer(session, gateway, joiner):
    async with post_request(session, gateway, PATH, COMPLETION | {"stream": False}, joiner) as response:
        joiner.interrupt_response()
        return await response.json()


async def test_paid_answer_is_found_after_its_scheduler_has_lost_the_model(gateways, session):
    (scheduler, first, second), joiner = gateways, EventJoiner()
    scheduler.engine.scripts = [[501], [601]]
    answer = await read_scripted_answer(session, first, joiner)
    with mock.patch.object(Coverage, "count_chains", return_value={}):
        assert await read_scripted_answer(session, second, joiner) == answer | {"created": mock.ANY}


async def test_paid_answer_is_preferred_to_a_generation_whose_charge_is_reversed(gateways, session):
    (scheduler, first, second), joiner = gateways, EventJoiner()
    scheduler.engine.scripts = [[501], [601], [701]]
    answer = await read_scripted_answer(session, first, joiner)
    with mock.patch.object(HoldFinder, "find_holds"):  # As if the first generation were out of reach.
        await read_scripted_answer(session, first, joiner)
    request_id = scheduler.engine.requests[1].request_id
    ownership = close_part(create_ownership(request_id, b"owner"), request_id, b"owner", 0, False)
    with mock.patch.object(Owners, "read_ownerships", return_value={request_id: ownership}):
        assert await read_scripted_answer(session, second, joiner) == answer | {"created": mock.ANY}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="silent-scheduler-hides-paid-answer: it starts again")
async def test_paid_answer_is_not_generated_again_while_its_scheduler_is_silent(gateways, session):
    (scheduler, first, second), joiner = gateways, EventJoiner()
    scheduler.engine.scripts = second.engine.scripts = [[501], [601]]
    await read_scripted_answer(session, first, joiner)
    second.engine.has_chain = True
    await register_scheduler(second, scheduler.engine.requests[0].manifest)
    with mock.patch.object(await wait_for_link(second, scheduler), "is_answering", lambda: False):
        await read_scripted_answer(session, second, joiner)
    assert not second.engine.requests


async def test_charge_of_an_unsent_answer_is_reversed_if_its_scheduler_never_learns_that(
    monkeypatch, exchange, registry, session, closer
):
    monkeypatch.setattr(Delivery, "confirm_choices", lambda _: exchange.link._channel.close())
    with drop_messages(exchange.link._channel, messages.CloseStream):
        monkeypatch.setattr(exchange.link, "unconfirmed_closes", collections.deque(maxlen=0))
        await read_answer(exchange, session, EventJoiner(is_held=False))

    async def is_free():
        return await read_net_credits(exchange, registry) == (0, 0)

    await wait_until(is_free)


async def test_continuation_needs_the_credit_of_all_interrupted_choices(exchange, session):
    are_recorded, body = asyncio.Event(), BODY | {"stream": True, "n": 3, "max_tokens": 5}

    async def close_stream(checkpoint):
        await are_recorded.wait()
        return RequestRecord(checkpoint.request_id, "alice", 0.0, [create_job(MEMBER_ID, 4)])

    exchange.frontend.engine.close_stream = close_stream
    response = asyncio.create_task(read_events(session, exchange.frontend, PATH, body, EventJoiner(is_held=False)))
    for index in range(3):
        (await exchange.wait_for_attempt(index)).emit_tokens(4)
    await wait_until(lambda: [each.sink.sent_count for each in exchange.link.streams.values()] == [4] * 3)
    exchange.link._channel.close()
    attempts = [await exchange.wait_for_attempt(index) for index in range(3, 6)]
    are_recorded.set()
    for attempt in attempts:
        attempt.emit_tokens(1)
    await response
    assert all(compute_earlier_credit(each.request, False) >= 3 * 4 * len(each.ticket.member_ids) for each in attempts)


FAILED_REPEAT_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="failed-repeat-loses-prepaid-credit")


@pytest.mark.parametrize("does_repeat_fail", [False, pytest.param(True, marks=FAILED_REPEAT_MARK)])
async def test_paid_answer_that_is_repeated_after_a_conviction_costs_no_honest_job_twice(
    monkeypatch, exchange, registry, session, closer, does_repeat_fail
):
    start_attempt = exchange.engine.chains.start_attempt

    async def start_attempt_with_cheater(*arguments):
        attempt = await start_attempt(*arguments)
        attempt.ticket.member_ids[0] = "cheater" if len(exchange.attempts) == 1 else MEMBER_ID
        return attempt

    exchange.engine.chains.start_attempt = start_attempt_with_cheater
    await read_answer(exchange, session, joiner := EventJoiner())
    monkeypatch.setattr(exchange.frontend.node.trust, "is_convicted", "cheater".__eq__)
    abandoned_request = asyncio.ensure_future(post_request(session, exchange.frontend, PATH, ANSWER_BODY, joiner))
    attempt = await exchange.wait_for_attempt(1)
    abandoned_request.cancel()
    await wait_until(exchange.server.api._scheduler._holds.count_held_streams)
    if does_repeat_fail:
        next(iter(exchange.engine._waiters)).abort(UnavailableError("the repeat has failed"))
        await wait_until(lambda: not exchange.server.api._scheduler._holds.count_held_streams())
    else:
        attempt.emit_tokens(5)
    answer = await read_answer(exchange, session, joiner)
    assert (await read_answer(exchange, session, joiner))["id"] == answer["id"]
    assert len(exchange.attempts) == 2 + does_repeat_fail
    balance = await create_reader(registry.store, registry, endpoint=None).get_balance("alice")
    refund = 5  # The conviction's, which this ledger does not know.
    assert balance.spent_credit - refund == sum(job["credit"] for job in answer["shardex"]["jobs"])


async def test_front_end_confirms_a_sent_answer_that_its_scheduler_has_not(exchange, registry, session, closer):
    with drop_messages(exchange.link._channel, messages.CloseStream, messages.FrontendHeartbeat):
        answer = await read_answer(exchange, session, EventJoiner(is_held=False))
    reader = create_reader(registry.store, registry, endpoint=None)

    async def is_confirmed():
        return not any((await reader._get_state()).state.provisional_charges.values())

    with disconnect_gateways(exchange):
        await wait_until(is_confirmed)
    credit = sum(job["credit"] for job in answer["shardex"]["jobs"])
    assert await read_net_credits(exchange, registry) == (credit, credit)


async def test_stopping_front_end_keeps_the_close_of_a_lost_scheduler(monkeypatch, exchange, closer):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.CONTINUATION_TIMEOUT_S", 0)
    monkeypatch.setattr(Close, "observe_running_log", lambda *_: False)  # Its log is not adopted yet.
    await exchange.start_stream()
    with disconnect_gateways(exchange):
        await exchange.read_response()
        exchange.link.finish_closes()
        await asyncio.sleep(0.1)
        assert closer.unwritten_count == 1
        exchange.link._resolve_record(next(iter(exchange.link._awaited_records)), None)


async def test_attachment_that_arrived_before_the_live_one_probes_its_client(monkeypatch, gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts, body = [[501, BLOCK, 502]], COMPLETION | {"return_token_ids": True}
    async with start_stream(session, first, body) as (_, joiner):
        pass

    async def reset_stale_connection(request):
        if request.url.port == second.node.config.api_port:
            raise asyncio.CancelledError

    monkeypatch.setattr(completions, "probe_client", reset_stale_connection)
    channel, lookups = (await wait_for_link(second, scheduler))._channel, []
    send = channel.send
    with mock.patch.object(
        channel, "send", lambda each: (lookups.append if isinstance(each, messages.FindHolds) else send)(each)
    ):
        stale_request = asyncio.ensure_future(post_request(session, second, PATH, body, joiner))
        await wait_until(lambda: lookups)
        live_request = asyncio.create_task(read_events(session, first, PATH, body, joiner))
        await wait_until(lambda: scheduler.api._scheduler._holds.attached_count)
    send(lookups[0])
    await asyncio.gather(stale_request, return_exceptions=True)
    scheduler.engine.unblocked.set()
    assert list_token_ids(await live_request) == [502] and scheduler.api._scheduler._holds.attached_count == 1


async def test_stream_is_resumed_although_its_template_now_gives_other_tokens(monkeypatch, gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts, body = [[501, BLOCK, 502]], COMPLETION | {"return_token_ids": True}
    async with start_stream(session, first, body) as (_, joiner):
        monkeypatch.setattr(completions, "encode_prompts", mock.AsyncMock(return_value=[[7, 8, 9]]))
        async with post_request(session, second, PATH, body, joiner) as response:
            await wait_until(lambda: scheduler.api._scheduler._holds.attached_count)
            (stream,) = second.api._links.get_link(scheduler.node.node_id).streams.values()
            scheduler.engine.unblocked.set()
            assert list_token_ids(joiner.add_bytes(await response.read())) == [502]
    assert stream.choice.prompt_token_ids == scheduler.engine.requests[0].prompt_token_ids


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_client_that_left_while_its_request_waited_at_the_scheduler_pays_nothing(
    monkeypatch, exchange, registry, is_streamed
):
    async def answer_with_reset(request):
        request.transport.abort()
        await asyncio.Event().wait()

    attempt = await exchange.send_request(stream=is_streamed, max_tokens=5)
    monkeypatch.setattr("shardex.gateway.frontend.connections.read_acknowledgement_age_s", lambda _: 3.0)
    monkeypatch.setattr("shardex.gateway.frontend.connections.probe_client", answer_with_reset)
    attempt.emit_tokens(5)
    await exchange.wait_for_paid_count()

    async def is_free():
        return await read_net_credits(exchange, registry) == (0, 0)

    await wait_until(is_free)


@pytest.mark.parametrize("is_sent", [False, True])
async def test_prefix_is_indexed_only_once_it_is_paid(monkeypatch, exchange, session, is_sent):
    start_attempt, add_prefix = exchange.engine.chains.start_attempt, exchange.engine.chains.prefixes.add_prefix

    async def start_retained_attempt(*arguments):
        attempt = await start_attempt(*arguments)
        attempt.ticket = replace(attempt.ticket, is_retained=True)
        return attempt

    exchange.engine.chains.start_attempt = start_retained_attempt
    if not is_sent:
        monkeypatch.setattr(Delivery, "confirm_choices", lambda _: None)
    await read_answer(exchange, session, EventJoiner(is_held=False))
    await wait_until(lambda: not exchange.server.api._scheduler.open_count)
    assert [len(call.args[2]) for call in add_prefix.call_args_list] == [5] * is_sent


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="resuming-stream-fails: it gets 404")
async def test_stream_is_resumed_although_its_scheduler_has_lost_the_hold(gateways, session):
    scheduler, first, second = gateways
    scheduler.engine.scripts = [[501, BLOCK], [502]]
    async with start_stream(session, first) as (response, joiner):
        response.close()
    await wait_until(scheduler.api._scheduler._holds.count_held_streams)
    scheduler.api._scheduler._holds.release_all_holds()  # As a restart does.
    await read_events(session, second, PATH, COMPLETION, joiner)
