"""A requester pays for exactly what it was sent. The server, engine and ledger are real; the tests emit the tokens."""

import asyncio
import contextlib
import itertools
import json
import socket
import ssl
from unittest import mock

import pytest

from shardex.accounting.allowances import WithdrawalPlan
from shardex.accounting.service import create_reader
from shardex.chain.ticket import Ticket
from shardex.cluster.api_client import ApiClient
from shardex.errors import InsufficientCreditError, InvalidInputError, LeaseExpiredError, RevokedError, UnavailableError
from shardex.gateway.frontend import server
from shardex.gateway.frontend.batch import MAX_RUNNING_CHOICE_COUNT
from shardex.gateway.frontend.output import OutputBuffer
from shardex.gateway.frontend.token_stream import TokenStream
from shardex.gateway.scheduler.committed import CommittedAttempt
from shardex.gateway.scheduler.engine import LEDGER_TIMEOUT_S, MAX_FULLY_VERIFIED_REQUEST_COUNT, Engine
from shardex.gateway.scheduler.running.generation import MAX_UNFUNDED_DURATION_S, Generation
from shardex.gateway.scheduler.running.growth import Growth
from shardex.gateway.scheduler.running.policy import INTERIM_RECORD_INTERVAL_S
from shardex.ledger.records import Disposition
from tests.api.harness import API_KEYS, MEMBER_ID, MODEL_NAME, register_scheduler, start_gateway, wait_for_link
from tests.support import wait_until

TOKEN_ID = 500
TOKEN_COUNT = 1000  # Their events exceed the socket buffers.
# With one prompt token, a job's credit is the number of paid output tokens.
BODY = {"model": MODEL_NAME, "prompt": [5], "max_tokens": TOKEN_COUNT, "return_token_ids": True}
CALL_TEXTS = ["Yes.", '<tool_call>{"name": "add",', ' "arguments": {}}', "</tool_call>"]


def script_tool_call(monkeypatch, texts, is_strict=False):
    """Give the tokens `texts`, and return the fields of a chat with one prompt token. A strict call is withheld."""
    monkeypatch.setattr("shardex.model.text.detokenizer.Detokenizer.add_token", mock.Mock(side_effect=texts))
    monkeypatch.setattr("shardex.gateway.frontend.completions.encode_prompts", mock.AsyncMock(return_value=[[5]]))
    tool = {"function": {"name": "add", "strict": is_strict}}
    return {"messages": [{"role": "user", "content": ""}], "tools": [tool]}


class ManualAttempt:
    def __init__(self, model, request, handle_token):
        block_count = model.layout.block_count
        self.ticket = Ticket(
            bytes.fromhex(request.request_id)[-16:],
            model.manifest.manifest_id,
            1 + len(request.continuation.token_ids if request.continuation else ()),
            request.max_position_count,
            request.sampling,
            [MEMBER_ID] * block_count,
            [0] * block_count,
            [True] * (block_count + 1),
        )
        self.ended = asyncio.get_running_loop().create_future()
        self.members, self.committed_count, self.issued_at_s, self.is_first_token = [], 0, 0.0, False
        self.request = request
        self.edge_digests = bytes(32 * (block_count + 1))
        self._model, self._handle_token = model, handle_token

    def emit_tokens(self, token_count):
        for _ in range(token_count):
            if not self.ended.done():
                self.committed_count = max(self.committed_count + 1, self.ticket.prompt_token_count)
                self.is_first_token = self.committed_count == self.ticket.prompt_token_count
                if not self._handle_token(self, TOKEN_ID) or self.committed_count == self.ticket.max_token_count:
                    self.end(None)

    def end(self, error):
        if not self.ended.done():
            self.ended.set_result(error)

    def get_committed(self):
        digests = [bytes(32)] * len(self.ticket.relayed_edges)
        return CommittedAttempt(self._model, self.ticket, self.committed_count, digests, None)


class Exchange:
    """One HTTP request, whose client reads only when it is told to."""

    def __init__(self):
        self.attempts, self.final_records = [], []
        self.pending_commit_count = 0
        self.connection = socket.socket()
        self.server_resources = contextlib.AsyncExitStack()  # Those of the serving gateway.

    def create_engine(self, node):
        self.config = node.config  # Of the gateway that the client connects to.
        self.trust = node.trust
        with (
            mock.patch("shardex.gateway.scheduler.engine.Chains"),
            mock.patch("shardex.gateway.scheduler.engine.Auditor"),
        ):
            self.engine = engine = Engine(node)
        engine.is_changing_owner = lambda _: False
        engine.chains.prefixes.find_prefix.return_value = None
        engine.chains.plan_route.return_value = None
        engine.chains.growth = Growth(node, engine.directory, engine.auditor.judges.status, engine.admission)
        plan_first_step = engine.chains.growth.plan_first_step  # It may refuse the request.
        engine.chains.growth.plan_first_step = lambda model, request, is_buffered: max(
            plan_first_step(model, request, is_buffered), request.max_tokens
        )
        engine.chains.start_attempt = self._start_attempt
        engine.chains.admission.get_reservation = engine.admission.get_reservation
        engine.chains.admission.running_count = 0
        engine.chains.admission.wait_for_recomputation = mock.AsyncMock()
        engine.chains.auditor.judges.replay_tokens = mock.AsyncMock(side_effect=lambda *arguments: arguments[2])
        engine.auditor.judges.status.find_oversized_check.return_value = None
        engine.auditor.charges_screens = False
        engine.auditor.draw_jobs = lambda *_: [Disposition.UNDRAWN]
        self._commit, engine.writer.commit = engine.writer.commit, self._commit_record
        return engine

    async def send_request(self, extra_headers="", **fields):
        """Return the attempt of the first choice."""
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self.connection.settimeout(60)
        self.connection.connect(("127.0.0.1", self.config.api_port))
        if self.config.api_certificate_file:
            context = ssl.create_default_context(cafile=self.config.api_certificate_file)
            self.connection = await asyncio.to_thread(context.wrap_socket, self.connection, server_hostname="127.0.0.1")
        path, fields = "/v1/completions", BODY | fields
        if "messages" in fields:
            path = "/v1/chat/completions"
            del fields["prompt"]
        body = json.dumps(fields)
        headers = f"{extra_headers}Authorization: Bearer {API_KEYS['alice']}\r\nContent-Length: {len(body)}"
        self.connection.sendall(f"POST {path} HTTP/1.0\r\n{headers}\r\n\r\n{body}".encode())
        return await self.wait_for_attempt(0)

    async def start_stream(self, **fields):
        """Return the attempt of the first choice, once its first token was sent."""
        attempt = await self.send_request(stream=True, **fields)
        attempt.emit_tokens(1)
        assert await asyncio.to_thread(self.connection.recv, 12) == b"HTTP/1.0 200"
        return attempt

    async def wait_for_attempt(self, index):
        return (await wait_until(lambda: self.attempts[index:]))[0]

    async def read_response(self):
        with self.connection.makefile("rb") as file:
            return await asyncio.to_thread(file.read)

    async def wait_for_paid_count(self):
        await wait_until(lambda: len(self.final_records) == len(self.attempts))
        return sum(job.credit for record in self.final_records for job in record.jobs)

    async def _start_attempt(self, model, request, _token_ids, _members, _failure_count, handle_token, *_):
        self.attempts.append(ManualAttempt(model, request, handle_token))
        return self.attempts[-1]

    async def _commit_record(self, record, *arguments):
        self.pending_commit_count += 1
        try:
            revision = await self._commit(record, *arguments)
        finally:
            self.pending_commit_count -= 1
        if not record.is_interim:
            self.final_records.append(record)
        return revision


@pytest.fixture
def uses_tls():
    return False


@pytest.fixture(params=[False, True], ids=["local", "remote"])
def is_remote(request):
    return request.param


@pytest.fixture
async def exchange(registry, packed_model, certificate_file, uses_tls, is_remote):
    exchange, settings = Exchange(), {"api_certificate_file": certificate_file} if uses_tls else {}
    async with start_gateway(registry, packed_model) as gateway, ApiClient([gateway.url], API_KEYS["admin"]) as admin:
        await admin.post_json("/v1/grants", {"account_id": "alice", "credit": 10**9, "grant_id": "grant"})
    async with exchange.server_resources, contextlib.AsyncExitStack() as resources:
        gateway = await exchange.server_resources.enter_async_context(
            start_gateway(registry, packed_model, exchange.create_engine, **settings)
        )
        exchange.server = exchange.frontend = gateway
        if is_remote:
            await register_scheduler(gateway, packed_model.manifest)
            frontend = await resources.enter_async_context(start_gateway(registry, packed_model, **settings))
            exchange.frontend, exchange.config, frontend.engine.has_chain = frontend, frontend.node.config, False
        exchange.link = await wait_for_link(exchange.frontend, gateway)
        await exchange.engine.writer.start()
        exchange.writing = asyncio.create_task(exchange.engine.writer.run())
        yield exchange
        exchange.connection.close()
    exchange.writing.cancel()
    await exchange.engine.writer.close()


def count_tokens(response):
    return response.count(b'"token_ids":[%d]}]}\n\n' % TOKEN_ID)


@pytest.mark.parametrize("uses_tls", [False, True])
@pytest.mark.parametrize("error", [None, RevokedError("revoked")])
async def test_slow_client_gets_and_pays_for_every_token_and_holds_no_capacity(exchange, error):
    attempt = await exchange.start_stream(max_tokens=TOKEN_COUNT + bool(error))
    attempt.emit_tokens(TOKEN_COUNT - 1)
    attempt.end(error)
    await wait_until(lambda: exchange.engine.auditor.start_checks.called)
    assert (exchange.engine.admission.running_count, exchange.final_records) == (0, [])
    response = await exchange.read_response()
    assert count_tokens(response) == await exchange.wait_for_paid_count() == TOKEN_COUNT
    assert (b"revoked" if error else b"[DONE]") in response.split(b"\n\n")[-2]


@pytest.mark.parametrize("is_complete", [False, True])
async def test_queued_tokens_wait_for_the_lease(exchange, is_complete):
    attempt, error = await exchange.start_stream(), LeaseExpiredError("no lease")
    attempt.emit_tokens(TOKEN_COUNT - 2 + is_complete)
    (stream,) = exchange.link.streams.values()
    await wait_until(lambda: stream.sink.accepted_count == TOKEN_COUNT - 1 + is_complete)
    with (
        mock.patch.object(exchange.trust, "require", side_effect=error),
        mock.patch.object(exchange.frontend.node.trust, "require", side_effect=error),
    ):
        sent_count = stream.sink.sent_count
        exchange.trust._notify_listeners()
        response = asyncio.create_task(exchange.read_response())
        await wait_until(lambda: stream.sink.has_paused_since(0) or response.done())
        await asyncio.sleep(0.3)
        assert stream.sink.sent_count == sent_count < TOKEN_COUNT / 2
    if not is_complete:
        (await exchange.wait_for_attempt(1)).emit_tokens(1)
    assert count_tokens(await response) == await exchange.wait_for_paid_count() == TOKEN_COUNT


@pytest.mark.parametrize("is_complete", [False, True])
async def test_queued_tokens_of_an_untrusted_model_are_neither_sent_nor_charged(exchange, is_complete):
    error = RevokedError("untrusted")
    attempt = await exchange.start_stream()
    attempt.emit_tokens(TOKEN_COUNT - 2 + is_complete)
    if is_complete:
        await wait_until(lambda: not exchange.engine.admission.running_count)
    with mock.patch.object(exchange.trust, "require", side_effect=error):
        exchange.trust._notify_listeners()
    paid_count, response = await exchange.wait_for_paid_count(), await exchange.read_response()
    assert count_tokens(response) == paid_count < TOKEN_COUNT / 2
    assert b"untrusted" in response.split(b"\n\n")[-2]


@pytest.mark.parametrize("is_complete", [False, True])
async def test_client_that_disconnects_does_not_pay_for_queued_tokens(exchange, is_complete):
    attempt = await exchange.start_stream()
    attempt.emit_tokens(TOKEN_COUNT - 2 + is_complete)
    await asyncio.sleep(0.2)  # The front end takes what it can.
    exchange.connection.close()
    assert 0 < await exchange.wait_for_paid_count() < TOKEN_COUNT / 2


async def test_tokens_between_a_reset_and_the_cancellation_cost_nothing(exchange):
    attempt = await exchange.start_stream()
    exchange.connection.close()  # It has unread bytes, so this resets the connection.
    attempt.emit_tokens(10)
    assert await exchange.wait_for_paid_count() == 1


@pytest.mark.parametrize("uses_tls", [False, True])
@pytest.mark.parametrize("choice_count", [1, 3])
async def test_stopping_gateway_charges_what_a_slow_client_receives(monkeypatch, exchange, choice_count):
    monkeypatch.setattr(server, "DRAIN_TIMEOUT_S", 0)
    await exchange.start_stream(n=choice_count)
    for index in range(choice_count):
        (await exchange.wait_for_attempt(index)).emit_tokens(TOKEN_COUNT - 2 + index)
    await exchange.server_resources.aclose()
    response = await exchange.read_response()
    assert count_tokens(response) == await exchange.wait_for_paid_count() < TOKEN_COUNT / 2
    assert b"the gateway is stopping" in response.split(b"\n\n")[-2]


@pytest.mark.parametrize(
    ("limit_name", "limit", "max_unpaid_count"),
    [
        ("scheduler.serving.sink.MAX_UNSENT_TOKEN_COUNT", 100, 100),
        ("frontend.streaming.SEND_TIMEOUT_S", 0.01, TOKEN_COUNT),
    ],
)
async def test_client_that_does_not_read_gets_bounded_unpaid_work(
    monkeypatch, exchange, limit_name, limit, max_unpaid_count
):
    monkeypatch.setattr(f"shardex.gateway.{limit_name}", limit)
    attempt = await exchange.start_stream()
    while not attempt.ended.done():
        attempt.emit_tokens(25)
        await asyncio.sleep(0.04)  # For their acknowledgement.
    paid_count = await exchange.wait_for_paid_count()
    assert 0 < attempt.committed_count - paid_count <= max_unpaid_count
    response = await exchange.read_response()
    assert count_tokens(response) == paid_count
    assert b"the client has" in response.split(b"\n\n")[-2]


@pytest.mark.parametrize(
    "fields", [{}, {"stream": True, "verification": "full"}, {"stream": True, "echo": True, "max_tokens": 0}]
)
async def test_disconnect_while_the_record_is_queued_costs_nothing(exchange, fields):
    attempt = await exchange.send_request(**fields)
    async with exchange.engine.writer._append_lock:
        attempt.emit_tokens(TOKEN_COUNT)
        await wait_until(lambda: exchange.pending_commit_count)
        exchange.connection.close()
        await wait_until(lambda: not exchange.engine._waiters)
    assert (await exchange.wait_for_paid_count(), exchange.final_records[0].fee) == (0, 0)
    exchange.engine.auditor.start_checks.assert_called_once()


@contextlib.asynccontextmanager
async def stall_commit(exchange, store, attempt):
    """End `attempt` after 5 tokens, and delay the transaction that holds its record until exit."""
    writer, transact, is_available = exchange.engine.writer, store.transact, asyncio.Event()

    async def transact_late(*arguments, **options):
        await is_available.wait()
        return await transact(*arguments, **options)

    with contextlib.ExitStack() as patches:
        async with writer._append_lock:
            attempt.emit_tokens(5)
            await wait_until(lambda: exchange.pending_commit_count)
            patches.enter_context(mock.patch.object(store, "transact", transact_late))
        await wait_until(lambda: writer._unfinished_commit)
        yield
        is_available.set()


async def read_net_credits(exchange, registry):
    """Return the requester's net spending and the member's credit, once every charge is confirmed or reversed."""
    await wait_until(lambda: not (exchange.engine.unrecorded_count or exchange.engine.writer._has_unwritten_changes()))
    reader = create_reader(registry.store, registry, endpoint=None)
    balance = await reader.get_balance("alice")
    return 10**9 - balance.balance, (await reader.get_balance(MEMBER_ID)).pending_credit


@pytest.mark.parametrize(
    ("fields", "fault"),
    [
        *itertools.product([{}, {"stream": True, "verification": "full"}], ["timeout", "disconnect", "stop"]),
        *itertools.product([{"stream": True}], ["disconnect", "stop"]),
    ],
)
async def test_record_that_is_applied_late_is_reversed_unless_output_was_sent(exchange, registry, fields, fault):
    engine, is_sent = exchange.engine, fields == {"stream": True}
    async with stall_commit(exchange, registry.store, await exchange.send_request(max_tokens=5, **fields)):
        if fault == "disconnect":
            exchange.connection.close()
            await wait_until(lambda: not exchange.link.streams and (is_sent or not engine._waiters))
        else:
            if fault == "stop":
                engine.abort_requests(UnavailableError("stopping"))
            with mock.patch.object(engine.writer, "get_failure_duration_s", return_value=LEDGER_TIMEOUT_S):
                await (engine._fail_stalled_requests() if fault == "timeout" else asyncio.sleep(0))
            response = await exchange.read_response()
            assert b'"code":"unavailable"' in response
            if fault == "timeout":  # A stop takes longer, so a stream's status line may precede its error.
                assert response.startswith(b"HTTP/1.0 503")
    assert await read_net_credits(exchange, registry) == (5 * is_sent, 5 * is_sent)
    assert [record.added_credit > 0 for record in exchange.final_records] == [True]
    assert [job.credit for job in engine.auditor.start_checks.call_args.args[1]] == [5 * is_sent]


async def time_out_ledger(engine):
    with mock.patch.object(engine.writer, "get_failure_duration_s", return_value=LEDGER_TIMEOUT_S):
        await engine._fail_stalled_requests()


@pytest.mark.parametrize("has_returned", [False, True])
async def test_stream_that_delivered_every_token_survives_a_long_store_outage(
    monkeypatch, exchange, registry, has_returned
):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.OUTAGE_TIMEOUT_S", 60 if has_returned else 0.2)
    async with stall_commit(exchange, registry.store, await exchange.send_request(max_tokens=5, stream=True)):
        await time_out_ledger(exchange.engine)
        response = None if has_returned else await exchange.read_response()
    response = response or await exchange.read_response()
    assert b'"error"' not in response and response.endswith(b"[DONE]\n\n")
    assert (b'"credit":5' if has_returned else b'"jobs":null') in response
    assert await read_net_credits(exchange, registry) == (5, 5)


@pytest.mark.parametrize("loses_scheduler_lease", [False, True])
async def test_stream_pauses_without_a_lease_and_continues(exchange, registry, loses_scheduler_lease):
    attempt, error = await exchange.start_stream(max_tokens=5), LeaseExpiredError("no lease")
    with mock.patch.object(exchange.frontend.node.trust, "require", side_effect=error):
        if loses_scheduler_lease:
            attempt.end(error)
        else:
            exchange.link.streams[next(iter(exchange.link.streams))].add_tokens([TOKEN_ID + 1], attempt.edge_digests)
        assert await exchange.wait_for_paid_count() == 1
        await asyncio.sleep(1)
        assert len(exchange.attempts) == 1
    (await exchange.wait_for_attempt(1)).emit_tokens(4)
    response = await exchange.read_response()
    assert b'"error"' not in response and b"[%d]" % (TOKEN_ID + 1) not in response
    assert response.count(b'"token_ids":[%d]' % TOKEN_ID) == 5
    assert await read_net_credits(exchange, registry) == (5, 5)


async def test_stream_fails_once_its_gateway_has_had_no_lease_for_too_long(monkeypatch, exchange):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.OUTAGE_TIMEOUT_S", 0.2)
    attempt, error = await exchange.start_stream(), LeaseExpiredError("no lease")
    with mock.patch.object(exchange.frontend.node.trust, "require", side_effect=error):
        attempt.end(error)
        assert b"no lease" in await exchange.read_response()


async def test_answer_whose_member_is_convicted_before_its_front_end_is_ready_is_computed_again(exchange, registry):
    attempt, member = await exchange.send_request(max_tokens=5), mock.Mock(is_convicted=False)
    attempt.members.append(member)
    (frontend,) = exchange.server.api._scheduler._frontends.values()
    (sink,) = frontend.sinks.values()
    sink.is_ready.set = lambda: (setattr(member, "is_convicted", True), asyncio.Event.set(sink.is_ready))
    attempt.emit_tokens(5)
    (await exchange.wait_for_attempt(1)).emit_tokens(5)
    assert (await exchange.read_response()).startswith(b"HTTP/1.0 200")
    assert member.is_convicted and await read_net_credits(exchange, registry) == (5, 5)


async def test_answer_whose_member_is_convicted_during_its_commit_is_computed_again(exchange, registry):
    attempt, member = await exchange.send_request(max_tokens=5), mock.Mock(is_convicted=False)
    attempt.members.append(member)
    async with stall_commit(exchange, registry.store, attempt):
        member.is_convicted = True
    (await exchange.wait_for_attempt(1)).emit_tokens(5)
    response = await exchange.read_response()
    assert response.startswith(b"HTTP/1.0 200")
    await require_one_request_id(exchange, registry, response)
    assert await read_provisional_charges(exchange, registry) == []
    assert await read_net_credits(exchange, registry) == (5, 5)


async def test_answer_whose_member_is_convicted_just_before_its_commit_keeps_its_request_id(exchange, registry):
    attempt, member = await exchange.send_request(max_tokens=5), mock.Mock(is_convicted=False)
    attempt.members.append(member)

    async def convict_member(stream):
        member.is_convicted = True
        await validate_output(stream)

    validate_output = TokenStream._validate_output
    with mock.patch.object(TokenStream, "_validate_output", convict_member):
        attempt.emit_tokens(5)
        (await exchange.wait_for_attempt(1)).emit_tokens(5)
        response = await exchange.read_response()
    await require_one_request_id(exchange, registry, response)
    assert await read_net_credits(exchange, registry) == (5, 5)


async def require_one_request_id(exchange, registry, response):
    """The response of a repeated request names the discarded jobs too, as the ledger does under the same ID."""
    body = json.loads(response.partition(b"\r\n\r\n")[2])
    assert [record.client_request_id for record in exchange.final_records] == [body["id"].removeprefix("cmpl-")] * 2
    assert await read_provisional_charges(exchange, registry) == []
    request = await create_reader(registry.store, registry, endpoint=None).get_request(body["id"])
    assert [job["credit"] for job in body["shardex"]["jobs"]] == [job.credit for job in request.jobs] == [0, 5]


async def test_answer_whose_member_is_convicted_during_its_commit_is_neither_sent_nor_charged(exchange, registry):
    attempt, member = await exchange.send_request(max_tokens=5), mock.Mock(is_convicted=False)
    attempt.members.append(member)
    async with stall_commit(exchange, registry.store, attempt):
        member.is_convicted = True
        exchange.engine.writer.reserve = mock.AsyncMock(side_effect=InsufficientCreditError("no credit for a repeat"))
    assert (await exchange.read_response()).startswith(b"HTTP/1.0 503")
    assert await read_provisional_charges(exchange, registry) == []
    assert await read_net_credits(exchange, registry) == (0, 0)


async def test_tool_call_with_token_ids_does_not_wait_for_its_record(monkeypatch, exchange):
    """A conviction during that wait would otherwise precede the call."""
    attempt = await exchange.start_stream(max_tokens=4, **script_tool_call(monkeypatch, CALL_TEXTS))
    with mock.patch.object(OutputBuffer, "take_last_events", return_value=b"data: {}\n\n") as take_event:
        async with exchange.engine.writer._append_lock:
            attempt.emit_tokens(3)
            await wait_until(lambda: take_event.called, 10)


async def test_disconnect_between_the_commits_of_two_choices_costs_nothing(exchange, registry):
    commit, is_released = exchange._commit, asyncio.Event()

    async def delay_second_commit(record, *arguments):
        if not record.is_interim and exchange.pending_commit_count > 1:
            await is_released.wait()
        return await commit(record, *arguments)

    exchange._commit = delay_second_commit
    (await exchange.send_request(n=2, max_tokens=5)).emit_tokens(5)
    (await exchange.wait_for_attempt(1)).emit_tokens(5)
    await wait_until(lambda: exchange.final_records)
    exchange.connection.close()
    await wait_until(lambda: not exchange.engine._waiters)
    is_released.set()
    assert await read_net_credits(exchange, registry) == (0, 0)


async def read_provisional_charges(exchange, registry):
    engine, writer = exchange.engine, exchange.engine.writer
    await wait_until(
        lambda: not (engine.unrecorded_count or writer._provisional_requests or writer._has_unwritten_changes()), 10
    )
    state = (await create_reader(registry.store, registry, endpoint=None)._get_state()).state
    return [charge for charges in state.provisional_charges.values() for charge in charges.values()]


@pytest.mark.parametrize("fields", [{}, {"stream": True, "verification": "full"}])
async def test_sent_answer_is_confirmed(exchange, registry, fields):
    (await exchange.send_request(max_tokens=5, **fields)).emit_tokens(5)
    assert b'"finish_reason":"length"' in await exchange.read_response()
    assert await read_provisional_charges(exchange, registry) == []
    assert await read_net_credits(exchange, registry) == (exchange.final_records[0].added_credit, 5)


async def test_edges_of_a_record_with_an_unknown_outcome_are_not_released(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.accounting.writer.FLUSH_TIMEOUT_S", 0.01)
    engine = exchange.engine
    async with stall_commit(exchange, registry.store, await exchange.send_request(max_tokens=5, stream=True)):
        exchange.writing.cancel()
        await engine.writer.close()
        await wait_until(lambda: not engine.unrecorded_count)
    assert not (engine.auditor.discard_attempt.called or engine.auditor.start_checks.called)


async def test_stream_is_recorded_once_per_interval(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.gateway.scheduler.running.generation.INTERIM_RECORD_INTERVAL_S", 0.2)
    reader, attempt = create_reader(registry.store, registry, endpoint=None), await exchange.start_stream()

    async def is_recorded():
        return (await reader.get_balance(MEMBER_ID)).pending_credit == attempt.committed_count

    await wait_until(is_recorded, INTERIM_RECORD_INTERVAL_S / 2)
    attempt.emit_tokens(9)
    await wait_until(is_recorded, INTERIM_RECORD_INTERVAL_S / 2)


@pytest.mark.parametrize("is_remote", [False])
async def test_stream_is_recorded_soon_after_its_first_and_later_tokens(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.gateway.scheduler.running.policy.MIN_LOCAL_RECORD_INTERVAL_S", 0.05)
    reader, attempt = create_reader(registry.store, registry, endpoint=None), await exchange.start_stream()

    async def is_recorded():
        return (await reader.get_balance(MEMBER_ID)).pending_credit == attempt.committed_count

    await wait_until(is_recorded, INTERIM_RECORD_INTERVAL_S / 2)
    attempt.emit_tokens(9)
    await wait_until(is_recorded, INTERIM_RECORD_INTERVAL_S / 2)


@pytest.mark.parametrize("is_remote", [False])
async def test_tokens_that_a_slow_client_reads_after_a_pause_are_recorded_soon(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.gateway.scheduler.running.policy.MIN_LOCAL_RECORD_INTERVAL_S", 0.05)
    reader, attempt = create_reader(registry.store, registry, endpoint=None), await exchange.start_stream()
    attempt.emit_tokens(TOKEN_COUNT - 2)
    await asyncio.sleep(0.5)
    (stream,) = exchange.link.streams.values()
    sent_count = stream.sink.sent_count
    while stream.sink.sent_count == sent_count:
        await asyncio.to_thread(exchange.connection.recv, 4096)

    async def is_recorded():
        return (await reader.get_balance(MEMBER_ID)).pending_credit > sent_count

    await wait_until(is_recorded, INTERIM_RECORD_INTERVAL_S / 2)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="gateway-crash-mid-stream: a token is sent before its record is durable"
)
@pytest.mark.parametrize("is_remote", [False])
async def test_crash_would_leave_no_sent_token_unpaid(exchange, registry):
    exchange.engine.chains.admission.running_count = 1000
    await exchange.start_stream()
    assert (await create_reader(registry.store, registry, endpoint=None).get_balance(MEMBER_ID)).pending_credit == 1


async def test_record_that_is_due_during_another_follows_it(monkeypatch, exchange):
    monkeypatch.setattr("shardex.gateway.scheduler.running.generation.FAILOVER_RECORD_DELAY_S", 0.05)
    monkeypatch.setattr("shardex.gateway.scheduler.running.generation.INTERIM_RECORD_INTERVAL_S", 3600)
    start_record = mock.create_autospec(Generation._start_record, side_effect=Generation._start_record)
    monkeypatch.setattr(Generation, "_start_record", start_record)
    attempt, engine = await exchange.send_request(stream=True), exchange.engine
    (generation,) = engine._waiters
    async with engine.writer._append_lock:
        attempt.emit_tokens(1)
        generation._schedule_record(generation._billing, 0)
        await wait_until(lambda: exchange.pending_commit_count)
        attempt.emit_tokens(TOKEN_COUNT - 1)
        await wait_until(lambda: not engine.admission.running_count)
        start_record.reset_mock()
        await wait_until(lambda: start_record.called)
    await wait_until(lambda: engine.auditor.start_checks.called, 30)
    assert not exchange.final_records
    assert count_tokens(await exchange.read_response()) == await exchange.wait_for_paid_count() == TOKEN_COUNT


def take_reservations(monkeypatch, engine, reserve):
    """Act as a fence does. `reserve` then replaces the allowances' own method."""
    allowances = engine.writer._allowances
    allowances.reservations.clear()
    monkeypatch.setattr(allowances, "reserve", reserve)
    engine._handle_fence()


def empty_account(monkeypatch, engine):
    allowances = engine.writer._allowances
    allowances._allowances["alice"].free_credit = 0
    monkeypatch.setattr(allowances, "plan_withdrawals", mock.AsyncMock(return_value=WithdrawalPlan()))
    take_reservations(monkeypatch, engine, mock.AsyncMock(side_effect=InsufficientCreditError("")))


async def test_stream_whose_credit_was_spent_elsewhere_ends_at_the_fence(monkeypatch, exchange):
    await exchange.start_stream()
    empty_account(monkeypatch, exchange.engine)
    assert b"has spent this request's reservation" in await exchange.read_response()
    assert await exchange.wait_for_paid_count() == exchange.final_records[0].loan_credit == 1


@pytest.mark.parametrize("is_funded", [False, True])
async def test_stream_computes_nothing_while_its_reservation_awaits_credit(monkeypatch, exchange, is_funded):
    attempt = await exchange.send_request(stream=True)
    reserve, is_decided = exchange.engine.writer._allowances.reserve, asyncio.Event()

    async def reserve_late(*arguments):
        await is_decided.wait()
        if not is_funded:
            raise InsufficientCreditError("")
        return await reserve(*arguments)

    take_reservations(monkeypatch, exchange.engine, reserve_late)
    attempt.emit_tokens(1)
    await asyncio.sleep(1.5 * MAX_UNFUNDED_DURATION_S)
    assert not attempt.ended.done()  # So far, only the store is slow.
    monkeypatch.setattr(exchange.engine.writer._allowances, "is_starved", lambda _: True)
    await wait_until(lambda: exchange.engine.chains.close_attempt.called, 10)
    await asyncio.sleep(0.1)
    assert len(exchange.attempts) == 1
    is_decided.set()
    if is_funded:
        await exchange.wait_for_attempt(1)
        assert len(exchange.engine.writer._allowances.reservations) == 1
    else:
        assert b"has spent this request's reservation" in await exchange.read_response()
        assert len(exchange.attempts) == 1


async def test_tool_call_whose_credit_was_spent_elsewhere_is_not_lent(monkeypatch, exchange):
    fields = script_tool_call(monkeypatch, CALL_TEXTS[1:], is_strict=True)
    attempt = await exchange.send_request(stream=True, max_tokens=3, return_token_ids=False, **fields)
    attempt.emit_tokens(1)
    empty_account(monkeypatch, exchange.engine)
    await asyncio.sleep(0.1)
    attempt.emit_tokens(2)
    response = await exchange.read_response()
    assert b"has spent this request's reservation" in response and b"tool_calls" not in response
    assert await exchange.wait_for_paid_count() == exchange.final_records[0].loan_credit == 0


@pytest.mark.parametrize("has_success", [False, True])
async def test_last_event_states_the_charge_of_a_failed_choice(exchange, has_success):
    first = await exchange.start_stream(n=2, max_tokens=5, stream_options={"include_usage": True})
    second = await exchange.wait_for_attempt(1)
    first.emit_tokens(4 * has_success)
    second.emit_tokens(3)
    for attempt in (first, second):
        attempt.end(RevokedError("revoked"))
    *_, summary, last_event, _ = (await exchange.read_response()).split(b"\n\n")
    summary, paid_count = json.loads(summary.removeprefix(b"data: ")), await exchange.wait_for_paid_count()
    stated_count = sum(job["credit"] for choice in summary["shardex"]["choices"] for job in choice["jobs"])
    assert stated_count == summary["usage"]["completion_tokens"] == paid_count == 4 + 4 * has_success
    assert (b"[DONE]" if has_success else b"revoked") in last_event


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("is_strict", [False, True])
async def test_streamed_tool_call_is_charged_only_once_it_is_sent(monkeypatch, exchange, is_finished, is_strict):
    """The third token releases the call's name and the start of its arguments, unless the tool is strict."""
    fields = script_tool_call(monkeypatch, CALL_TEXTS, is_strict)
    attempt = await exchange.start_stream(max_tokens=4, return_token_ids=False, **fields)
    attempt.emit_tokens(2 + is_finished)
    attempt.end(RevokedError("revoked"))
    assert (b'"name":"add"' in await exchange.read_response()) == (is_finished or not is_strict)
    assert await exchange.wait_for_paid_count() == (4 if is_finished else 1 if is_strict else 3)


@pytest.mark.parametrize("is_complete", [False, True])
async def test_tool_call_whose_token_ids_were_sent_fails_after_a_conviction(monkeypatch, exchange, is_complete):
    attempt = await exchange.start_stream(max_tokens=4, **script_tool_call(monkeypatch, CALL_TEXTS))
    attempt.members.append(mock.Mock(is_convicted=True))
    attempt.emit_tokens(2 + is_complete)
    attempt.end(UnavailableError("lost"))
    await wait_until(lambda: exchange.final_records or exchange.attempts[1:])
    assert len(exchange.attempts) == 1
    response = await exchange.read_response()
    assert b"a member was convicted" in response.split(b"\n\n")[-2]
    assert count_tokens(response) == await exchange.wait_for_paid_count() == 3 + is_complete


async def test_finished_choice_of_an_unsent_body_costs_nothing(exchange):
    (await exchange.send_request(n=2)).emit_tokens(TOKEN_COUNT)
    (await exchange.wait_for_attempt(1)).emit_tokens(1)
    exchange.connection.close()
    assert await exchange.wait_for_paid_count() == 0


async def test_stopping_gateway_starts_no_further_choice(exchange):
    (await exchange.send_request(n=MAX_RUNNING_CHOICE_COUNT + 2, max_tokens=2)).emit_tokens(2)
    await exchange.wait_for_attempt(MAX_RUNNING_CHOICE_COUNT)
    for attempt in exchange.attempts:
        attempt.emit_tokens(1)
    exchange.engine.abort_requests(UnavailableError("stopping"))
    assert (await exchange.read_response()).startswith(b"HTTP/1.0 503")
    assert await exchange.wait_for_paid_count() == 0


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_batch_with_more_choices_than_slots_pays_for_all(exchange, is_streamed):
    choice_count = MAX_FULLY_VERIFIED_REQUEST_COUNT + 1
    await exchange.send_request(n=choice_count, max_tokens=2, verification="full", stream=is_streamed)
    for index in range(choice_count):
        (await exchange.wait_for_attempt(index)).emit_tokens(2)
    assert (await exchange.read_response()).count(b'"finish_reason":"length"') == choice_count
    assert await exchange.wait_for_paid_count() == 2 * choice_count


@pytest.mark.parametrize(("is_streamed", "method"), [(False, "add_token"), (False, "flush_text"), (True, "add_token")])
async def test_output_that_cannot_be_decoded_costs_nothing(monkeypatch, exchange, is_streamed, method):
    monkeypatch.setattr(
        f"shardex.model.text.detokenizer.Detokenizer.{method}", mock.Mock(side_effect=InvalidInputError(""))
    )
    (await exchange.send_request(stream=is_streamed)).emit_tokens(TOKEN_COUNT)
    assert (await exchange.read_response()).startswith(b"HTTP/1.0 400")
    assert await exchange.wait_for_paid_count() == 0


async def test_record_that_arrives_with_a_streams_failure_is_not_dropped(monkeypatch, exchange, registry):
    monkeypatch.setattr("shardex.gateway.frontend.continuation.OUTAGE_TIMEOUT_S", 1)
    is_recorded, flush_output = asyncio.Event(), TokenStream._flush_output

    async def flush_late(stream):
        await is_recorded.wait()
        await flush_output(stream)

    monkeypatch.setattr(TokenStream, "_flush_output", flush_late)
    async with stall_commit(exchange, registry.store, await exchange.send_request(max_tokens=5, stream=True)):
        await time_out_ledger(exchange.engine)
        await asyncio.sleep(0.1)
    await wait_until(lambda: not exchange.engine.unrecorded_count)
    await asyncio.sleep(0.1)
    is_recorded.set()
    assert b'"credit":5' in await exchange.read_response()
