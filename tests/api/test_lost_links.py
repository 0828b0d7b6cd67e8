"""What is sent and charged when the link between a front end and its scheduler fails."""

# ruff: noqa: F811
import asyncio
import contextlib
from unittest import mock

import pytest

from shardex.accounting.closes import Closes
from shardex.accounting.history import History
from shardex.accounting.service import create_reader
from shardex.accounting.writer import LedgerWriter
from shardex.errors import LeaseExpiredError, RevokedError
from shardex.gateway.frontend import server
from shardex.gateway.scheduler.running.closer import Closer
from shardex.gateway.streams import messages
from shardex.ledger.records import Disposition
from shardex.tasks import run_together
from tests.api.harness import MEMBER_ID
from tests.api.test_billing import (  # noqa: F401
    TOKEN_COUNT,
    count_tokens,
    exchange,
    read_net_credits,
    read_provisional_charges,
    require_one_request_id,
    stall_commit,
    uses_tls,
)
from tests.support import wait_until

BUFFERED_FIELDS = [{}, {"stream": True, "verification": "full"}]


@pytest.fixture
def is_remote():
    return True


@pytest.fixture(autouse=True)
def disable_continuations(monkeypatch):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.CONTINUATION_TIMEOUT_S", 0)


def get_scheduler_end(exchange):
    return next(each for each in exchange.server.api._scheduler._frontends.values() if each.sinks)


def drop_messages(channel, *message_types):
    send = channel.send
    return mock.patch.object(channel, "send", lambda each: isinstance(each, message_types or object) or send(each))


@contextlib.contextmanager
def disconnect_gateways(exchange):
    links = exchange.frontend.api._links
    links._pool.close()
    yield
    links._update_addresses()


async def start_acknowledged_stream(exchange):
    attempt = await exchange.start_stream()
    (sink,) = get_scheduler_end(exchange).sinks.values()
    await wait_until(lambda: sink.sent_count)
    return attempt


async def fill_stream(exchange):
    """Return the front end's sink, once it holds tokens that the client's socket does not accept."""
    (await exchange.start_stream()).emit_tokens(TOKEN_COUNT - 1)
    (stream,) = exchange.link.streams.values()
    await wait_until(lambda: len(stream.sink.output.token_ids) == TOKEN_COUNT)
    await asyncio.sleep(0.1)
    assert stream.sink.sent_count < TOKEN_COUNT / 2
    return stream.sink


@pytest.mark.parametrize("fields", BUFFERED_FIELDS)
async def test_answer_that_is_lost_between_the_gateways_costs_nothing(monkeypatch, exchange, registry, fields):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 0)
    attempt = await exchange.send_request(max_tokens=5, **fields)
    with drop_messages(channel := get_scheduler_end(exchange).channel, messages.StreamResult):
        attempt.emit_tokens(5)
        await wait_until(lambda: exchange.final_records and not exchange.engine._waiters)
        channel.close()
    assert b"lost the gateway" in await exchange.read_response()
    assert await read_provisional_charges(exchange, registry) == []
    assert await read_net_credits(exchange, registry) == (0, 0)


@pytest.mark.parametrize("is_fenced", [False, True])
async def test_answer_that_is_lost_with_its_scheduler_earns_nothing(monkeypatch, exchange, registry, closer, is_fenced):
    monkeypatch.setattr("shardex.gateway.frontend.dispatch.TAKEOVER_TIMEOUT_S", 0)
    attempt = await exchange.send_request(max_tokens=5)
    (sink,) = get_scheduler_end(exchange).sinks.values()
    with drop_messages(get_scheduler_end(exchange).channel, messages.StreamResult):
        attempt.emit_tokens(5)
        await wait_until(lambda: exchange.final_records and sink._is_result_sent)
    if is_fenced:
        exchange.writing.cancel()
        await exchange.engine.writer.close()
    reader = create_reader(registry.store, registry, endpoint=None)
    with disconnect_gateways(exchange):
        assert b"lost the gateway" in await exchange.read_response()
        await wait_until(lambda: not exchange.link._awaited_records)
        assert await read_net_credits(exchange, registry) == (0, 0)
        assert not any(job.credit for job in (await reader.get_request(attempt.request.request_id)).jobs)
    if not is_fenced:  # The scheduler gets the close too, and repeats the reversal.
        assert await read_provisional_charges(exchange, registry) == []
        assert await read_net_credits(exchange, registry) == (0, 0)
    assert (await reader.check_conservation()).is_conserved


async def test_answer_that_is_never_closed_is_orphaned(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.gateway.scheduler.serving.server.MAX_SILENT_SWEEP_COUNT", 2)
    with drop_messages(exchange.link._channel, messages.CloseStream):
        (await exchange.send_request(max_tokens=5)).emit_tokens(5)
        await exchange.read_response()
    with disconnect_gateways(exchange):
        assert [charge.is_orphaned for charge in await read_provisional_charges(exchange, registry)] == [True]


@pytest.mark.parametrize("message_type", [messages.OutputReady, messages.CloseStream])
async def test_checks_do_not_wait_for_a_silent_front_end(exchange, message_type):
    start_checks = exchange.engine.auditor.start_checks
    with drop_messages(exchange.link._channel, message_type, messages.FrontendHeartbeat):
        (await exchange.send_request(max_tokens=5)).emit_tokens(5)
        await wait_until(lambda: start_checks.called, 10)
    exchange.link._channel.close()
    await wait_until(lambda: not exchange.server.api._scheduler.open_count and exchange.final_records)
    start_checks.assert_called_once()
    assert [job.credit for job in start_checks.call_args.args[1]] == [0]  # So a replica replaces a paid screener.


async def test_answer_is_not_sent_after_a_conviction_that_only_the_front_end_knows(exchange, registry):
    convicted_ids = exchange.frontend.node.trust._convicted_ids
    async with stall_commit(exchange, registry.store, await exchange.send_request(max_tokens=5)):
        convicted_ids.add(MEMBER_ID)
    attempt = await exchange.wait_for_attempt(1)
    convicted_ids.clear()
    attempt.emit_tokens(5)
    response = await exchange.read_response()
    await require_one_request_id(exchange, registry, response)
    assert await read_net_credits(exchange, registry) == (5, 5)


async def test_tokens_that_never_arrive_cost_nothing(monkeypatch, exchange):
    monkeypatch.setattr("shardex.gateway.scheduler.serving.server.MAX_SILENT_SWEEP_COUNT", 2)
    attempt = await start_acknowledged_stream(exchange)
    with drop_messages(get_scheduler_end(exchange).channel), drop_messages(exchange.link._channel):
        attempt.emit_tokens(5)
        assert await exchange.wait_for_paid_count() == 1
    response = await exchange.read_response()
    assert count_tokens(response) == 1 and b"lost the gateway" in response


@pytest.fixture
async def closer(monkeypatch, exchange, registry):
    """Give the front end's scripted engine a real log, in which it closes streams."""
    monkeypatch.setattr("shardex.accounting.closes.LOOKUP_INTERVAL_S", 0.3)
    writer, model = LedgerWriter(registry.store, "front end", mock.Mock(), mock.Mock()), exchange.engine._get_model
    closes = Closes(registry.store, writer, History(registry.store, None))
    closer = Closer(closes, writer, exchange.engine.auditor)
    exchange.frontend.engine.close_stream = lambda checkpoint: closer.close_stream(
        model(checkpoint.manifest), checkpoint
    )
    exchange.frontend.engine.writer.confirm_charge = writer.confirm_charge
    exchange.engine.auditor.draw_jobs = lambda attempt, *_: [Disposition.UNDRAWN] * len(attempt.ticket.member_ids)
    await writer.start()
    running = asyncio.create_task(run_together(writer.run(), closes.run()))
    yield closer
    running.cancel()
    await writer.close()


@pytest.mark.parametrize("is_restored", [True, False])
async def test_every_written_token_is_paid_if_its_acknowledgement_is_lost(
    monkeypatch, exchange, registry, closer, is_restored
):
    attempt = await start_acknowledged_stream(exchange)
    (stream,) = exchange.link.streams.values()
    with drop_messages(exchange.link._channel):
        attempt.emit_tokens(5)
        await wait_until(lambda: stream.sink.sent_count == 6)
        with disconnect_gateways(exchange):
            response = await exchange.read_response()
            if not is_restored:
                monkeypatch.setattr("shardex.gateway.scheduler.serving.server.MAX_SILENT_SWEEP_COUNT", 1)
                await exchange.wait_for_paid_count()
    await wait_until(lambda: not exchange.link._awaited_records)
    assert count_tokens(response) == 6 and closer.closed_count == (not is_restored)
    assert await read_net_credits(exchange, registry) == (6 * len(attempt.ticket.member_ids),) * 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="woken-front-end-unpaid: only the first token is paid")
async def test_tokens_are_paid_if_their_front_end_crashes_before_its_close(monkeypatch, exchange):
    """The scripted engine never writes a close."""
    attempt = await start_acknowledged_stream(exchange)
    (stream,) = exchange.link.streams.values()
    with drop_messages(exchange.link._channel):
        attempt.emit_tokens(5)
        await wait_until(lambda: stream.sink.sent_count == 6)
        with disconnect_gateways(exchange):
            monkeypatch.setattr("shardex.gateway.scheduler.serving.server.MAX_SILENT_SWEEP_COUNT", 1)
            assert await exchange.wait_for_paid_count() == 6


async def test_confirmed_record_of_a_cancelled_stream_needs_no_close(exchange):
    await start_acknowledged_stream(exchange)
    exchange.connection.close()
    await wait_until(lambda: exchange.frontend.engine.checkpoints and not exchange.link._awaited_records)
    assert await exchange.wait_for_paid_count() == 1


async def require_exact_payment(exchange, registry, response):
    await wait_until(lambda: not exchange.link._awaited_records)
    credit = count_tokens(response) * len(exchange.attempts[0].ticket.member_ids)
    assert await read_net_credits(exchange, registry) == (credit, credit)


async def test_new_stream_writes_no_token_while_the_scheduler_hears_nothing(monkeypatch, exchange, registry, closer):
    monkeypatch.setattr(messages, "RELEASE_LEASE_S", 0.2)
    with drop_messages(exchange.link._channel, messages.FrontendHeartbeat, messages.AcknowledgeTokens):
        attempt = await exchange.send_request(stream=True, max_tokens=5)
        await asyncio.sleep(0.2)
        attempt.emit_tokens(5)
        (stream,) = exchange.link.streams.values()
        await wait_until(lambda: stream.sink.accepted_count == 5)
        await asyncio.sleep(0.5)
        assert stream.sink.sent_count == 0
        response = await exchange.read_response()  # Once the scheduler is lost, the front end answers for them.
    assert count_tokens(response) == 5 and response.endswith(b"[DONE]\n\n")
    await require_exact_payment(exchange, registry, response)


async def test_front_end_continues_once_its_heartbeats_are_answered_again(monkeypatch, exchange):
    monkeypatch.setattr("shardex.gateway.frontend.scheduler_links.MAX_SILENT_HEARTBEAT_COUNT", 1000)
    attempt, channel, replies = await start_acknowledged_stream(exchange), get_scheduler_end(exchange).channel, []
    (stream,), send = exchange.link.streams.values(), channel.send

    def delay_replies(message):
        (replies.append if isinstance(message, messages.HeartbeatReply) else send)(message)

    with mock.patch.object(channel, "send", delay_replies):
        await wait_until(exchange.link.is_paused)
        attempt.emit_tokens(TOKEN_COUNT)
        await wait_until(lambda: len(stream.sink.output.token_ids) == TOKEN_COUNT)
        await asyncio.sleep(0.2)
        assert stream.sink.sent_count == 1
    send(*replies)
    assert count_tokens(await exchange.read_response()) == await exchange.wait_for_paid_count() == TOKEN_COUNT


async def test_queued_tokens_that_the_client_does_not_read_are_dropped_with_the_connection(monkeypatch, exchange):
    monkeypatch.setattr("shardex.gateway.frontend.token_stream.FLUSH_TIMEOUT_S", 0.1)
    sent_count = (await fill_stream(exchange)).sent_count
    exchange.link._channel.close()
    await wait_until(lambda: not exchange.link.streams)
    assert count_tokens(await exchange.read_response()) == await exchange.wait_for_paid_count() == sent_count


@pytest.mark.parametrize("uses_tls", [False, True])
@pytest.mark.parametrize("is_abort_lost", [False, True])
async def test_tokens_that_are_written_after_their_scheduler_stops_are_paid(
    monkeypatch, exchange, registry, closer, is_abort_lost
):
    monkeypatch.setattr(server, "DRAIN_TIMEOUT_S", 0)
    await fill_stream(exchange)
    channel = get_scheduler_end(exchange).channel
    with drop_messages(channel) if is_abort_lost else contextlib.nullcontext(), mock.patch.object(channel, "close"):
        await exchange.server_resources.aclose()
        await exchange.wait_for_paid_count()
        response = await exchange.read_response()
    channel.close()
    assert count_tokens(response) == TOKEN_COUNT if is_abort_lost else count_tokens(response) < TOKEN_COUNT / 2
    assert (b"[DONE]" if is_abort_lost else b"gateway is stopping") in response.split(b"\n\n")[-2]
    await require_exact_payment(exchange, registry, response)


@pytest.mark.parametrize("error", [RevokedError("untrusted"), LeaseExpiredError("untrusted")])
@pytest.mark.parametrize("is_queued", [False, True])
async def test_front_end_writes_no_token_of_a_model_that_only_it_distrusts(monkeypatch, exchange, error, is_queued):
    for module in "continuation", "streaming":
        monkeypatch.setattr(f"shardex.gateway.frontend.{module}.OUTAGE_TIMEOUT_S", 2)
    attempt = None if is_queued else await exchange.start_stream()
    sent_count = (await fill_stream(exchange)).sent_count if is_queued else 1
    with mock.patch.object(exchange.frontend.node.trust, "require", side_effect=error):
        if attempt:
            attempt.emit_tokens(5)
        response = await exchange.read_response()
    assert count_tokens(response) == await exchange.wait_for_paid_count() == sent_count
    assert b"untrusted" in response.split(b"\n\n")[-2]


@pytest.mark.parametrize("fields", BUFFERED_FIELDS)
async def test_buffered_output_that_only_its_front_end_distrusts_fails_after_its_record(exchange, registry, fields):
    attempt = await exchange.send_request(max_tokens=5, **fields)
    with mock.patch.object(exchange.frontend.node.trust, "require", side_effect=RevokedError("untrusted")):
        attempt.emit_tokens(5)
        response = await exchange.read_response()
    assert b"untrusted" in response and b"token_ids" not in response and exchange.final_records
    assert await read_net_credits(exchange, registry) == (0, 0)


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("fields", [*BUFFERED_FIELDS, {"stream": True}])
@pytest.mark.parametrize("max_tokens", [8, 1000])
async def test_tokens_after_a_stop_string_are_recorded_but_not_paid(monkeypatch, exchange, fields, max_tokens):
    def add_token(detokenizer, _):
        detokenizer.token_count = getattr(detokenizer, "token_count", 0) + 1
        detokenizer.is_stopped = detokenizer.token_count == 3
        return "a"

    monkeypatch.setattr("shardex.model.text.detokenizer.Detokenizer.add_token", add_token)
    attempt = await exchange.send_request(max_tokens=max_tokens, **fields)
    while not attempt.ended.done():
        attempt.emit_tokens(8)
        await asyncio.sleep(0.05)
    assert b'"finish_reason":"stop"' in await exchange.read_response()
    assert await exchange.wait_for_paid_count() == 3
    (job,) = exchange.final_records[0].jobs
    assert 8 <= job.signed_receipt.receipt.token_count == attempt.committed_count < 1000
