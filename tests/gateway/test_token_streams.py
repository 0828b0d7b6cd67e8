"""Both ends of the token protocol in virtual time, with seeded late, lost and repeated messages, and slow clients."""

import asyncio
import collections
import contextlib
import dataclasses
import itertools
import math
import random
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from shardex.chain.ticket import Ticket
from shardex.clock import get_monotonic_s
from shardex.errors import OverloadedError, ShardexError, UnavailableError
from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.continuation import ContinuedChoice
from shardex.gateway.frontend.lag import LagMonitor
from shardex.gateway.frontend.scheduler_links import SUSPECT_HEARTBEAT_COUNT, SchedulerLink
from shardex.gateway.frontend.sink import ChoiceSink
from shardex.gateway.frontend.token_stream import StreamInterruptedError, TokenStream
from shardex.gateway.scheduler.serving.server import StreamServer
from shardex.gateway.scheduler.serving.sink import MessageSink
from shardex.gateway.streams import messages
from shardex.gateway.streams.states import FRONTEND_TRANSITIONS, SCHEDULER_TRANSITIONS, Event
from shardex.ledger.records import RequestRecord
from shardex.model.job import Sampling
from shardex.model.selection import Adjustments, SelectorOptions
from tests.accounting.simulation import MemoryStore, StoreClient
from tests.ledger.builders import create_job
from tests.virtual_time import run_in_virtual_time

STREAM_COUNT = 90
DURATION_S = 60
MANIFEST = SimpleNamespace(
    manifest_id="model",
    content=SimpleNamespace(architecture=mock.Mock(vocabulary_size=10**4), blocks=[None], credit_per_token=1),
)
WRONG_TOKEN_ID = 9999  # The scheduler discards it, as it does a convicted member's token.
REPEATABLE_TYPES = (messages.CloseStream, messages.AcknowledgeTokens, messages.HeartbeatReply, messages.StreamResult)
DECODER = msgspec.msgpack.Decoder(messages.FrontendMessage | messages.SchedulerMessage)


@dataclasses.dataclass
class History:
    """One stream. Its token IDs count up from 0."""

    is_buffered: bool
    max_tokens: int
    stop_count: int  # The tokens up to a stop string.
    delivered_ids: list[int] = dataclasses.field(default_factory=list)
    is_successful: bool = False
    is_reversed: bool = False  # By the front end's own gateway.
    charged_count: int = 0  # Of a buffered output.
    response_count: int = 0  # The tokens that the response's record pays for.
    # By request ID: the tokens that earlier schedulers pay for, and the last one that this request does.
    paid_ranges: dict = dataclasses.field(default_factory=dict)
    scheduler_count: int = 0  # The tokens that the schedulers' own records pay for.
    is_sent: asyncio.Future | None = None

    def record_payment(self, request_id, continuation, sent_count):
        """Return a record with one job for each token. A close never lowers the credit."""
        start = continuation.paid_count if continuation else 0
        _, stop = self.paid_ranges.get(request_id, (start, start))
        self.paid_ranges[request_id] = start, max(stop, sent_count)
        return RequestRecord(request_id, "account", 0.0, [create_job("member")] * (max(stop, sent_count) - start))


class Output:
    error = None
    may_withhold_tokens = is_in_call = is_withholding = has_call_end = False
    stop_token_ids = ()

    def __init__(self, stop_count):
        self.token_ids, self._stop_count = [], stop_count

    def add_token(self, token_id):
        self.token_ids.append(token_id)
        return len(self.token_ids) < self._stop_count

    def take_events(self):
        return b"%d " % self.token_ids[-1]

    async def end_output(self):
        """Nothing is withheld."""

    def report_failure(self, *_):
        """The history has the charge."""


class SlowStream:
    """Like `EventStream`, with a client that takes `delay_s` for each write."""

    outage_at_s = -math.inf

    def __init__(self, history, is_paused, delay_s):
        self.is_flushed, self.queue = asyncio.Event(), collections.deque()
        self.is_flushed.set()
        self._is_paused = is_paused
        self.task = asyncio.create_task(self._write_events(history, delay_s))

    async def confirm_client(self):
        """It is always there."""

    def stop_pausing(self):
        self._is_paused = lambda: False

    def send_event(self, events, on_sent, guard):
        assert guard is None, "no choice of this simulation has a tool call"
        self.is_flushed.clear()
        self.queue.append((events, on_sent))

    def abort(self, _):
        self.task.cancel()

    async def _write_events(self, history, delay_s):
        while True:
            await asyncio.sleep(delay_s)
            if self.queue and not self._is_paused():
                events, on_sent = self.queue.popleft()
                history.delivered_ids += map(int, events.split())
                on_sent()
            if not self.queue:
                self.is_flushed.set()


class Endpoint:
    """One end of a connection. It sends in order, and nothing arrives during an outage or after a close."""

    def __init__(self, simulation, peer_id, owner):
        self.simulation, self.peer_id, self.owner = simulation, peer_id, owner
        self.is_closed, self.peer, self._queue = False, None, asyncio.Queue()
        simulation.tasks.append(asyncio.create_task(self._deliver_messages()))

    def send(self, message):
        generator = self.simulation.generator
        for _ in range(1 + (isinstance(message, REPEATABLE_TYPES) and generator.random() < 0.1)):
            due_at_s = asyncio.get_running_loop().time() + generator.expovariate(50)
            self._queue.put_nowait((due_at_s, msgspec.msgpack.encode(message)))

    def close(self, reason=""):
        if not self.is_closed:
            self.is_closed, loop = True, asyncio.get_running_loop()
            loop.call_soon(self.owner.handle_disconnect, self)
            if self.simulation.generator.random() < 0.8:  # Otherwise the peer never learns of it.
                loop.call_later(self.simulation.generator.expovariate(2), self.peer.close)

    async def _deliver_messages(self):
        while True:
            due_at_s, content = await self._queue.get()
            await asyncio.sleep(due_at_s - asyncio.get_running_loop().time())
            await self.simulation.is_up.wait()
            if not (self.is_closed or self.peer.is_closed):
                self.peer.owner.handle_message(self.peer, DECODER.decode(content))


class Simulation:
    def __init__(self, seed, max_outage_s):
        self.generator, self.histories, self.tasks, self.is_up = random.Random(seed), [], [], asyncio.Event()
        self.is_up.set()
        self._max_outage_s = max_outage_s
        trust = mock.Mock(has_lease=True, is_service_revoked=lambda _: False, require=lambda _: None)
        node = mock.Mock(node_id="scheduler", trust=trust, **{"registry.get_manifest": lambda _: MANIFEST})
        node.registry.store = StoreClient(MemoryStore(), self.generator)
        engine = mock.Mock(generate=self._generate, is_changing_owner=lambda _: self.generator.random() < 0.5)
        engine.admission.planner.step_shares = {}
        engine.create_request_id = map(str, itertools.count()).__next__
        engine.writer.process_id, engine.writer.get_unconfirmed_time_s = b"process", lambda: math.inf
        engine.writer.get_pending_duration_s = lambda: 0.0
        self.server, self.link = StreamServer(node, engine), SchedulerLink(trust, self, False, lambda: 0.02)
        self.server._fair_share = mock.Mock()

    async def run(self):
        self.tasks += map(asyncio.create_task, (self._maintain_link(), faults := self._inject_faults()))
        await asyncio.gather(*(self._run_client(index) for index in range(STREAM_COUNT)))
        next(each for each in self.tasks if each.get_coro() is faults).cancel()
        self.is_up.set()
        await asyncio.sleep(40)
        assert (self.server.open_count, self.link.streams, len(self.link.unconfirmed_closes)) == (0, {}, 0)
        assert len(self.server._frontends) <= 1
        for task in (*self.tasks, self.server._sweeper):
            assert not task.done() or task.cancelled(), task.exception()
            task.cancel()

    def confirm_charge(self, _):
        """The history has only the scheduler's result."""

    async def close_stream(self, checkpoint):
        """The edge digests of the simulation are the position count."""
        if not checkpoint.attempts:
            history = self.histories[checkpoint.prompt_token_ids[0]]
            assert history.is_buffered and not history.is_successful, "the charge of a sent answer is reversed"
            history.is_reversed = True
            return None
        for attempt, inputs in zip(checkpoint.attempts, checkpoint.list_inputs(), strict=True):
            assert attempt.edge_digests == b"%d" % attempt.position_count
            assert inputs[1:] == list(range(attempt.position_count - 1))
        assert checkpoint.process_id == b"process" and checkpoint.sent_count <= checkpoint.attempts[-1].position_count
        await asyncio.sleep(6)
        history = self.histories[checkpoint.prompt_token_ids[0]]
        return history.record_payment(checkpoint.request_id, checkpoint.continuation, checkpoint.sent_count)

    async def _maintain_link(self):
        lag_monitor = LagMonitor(mock.Mock(local_link=mock.Mock(lag_s=0.0, is_local=True), remote_links=[self.link]))
        while True:
            self.server.loop_meter.lag_s = float(asyncio.get_running_loop().time() % 10 < 1)
            if self.link._channel is None and self.is_up.is_set():
                near, far = Endpoint(self, "scheduler", self.link), Endpoint(self, "front end", self.server)
                near.peer, far.peer = far, near
                self.link.handle_connect(near)
            if self.link.check_liveness() >= SUSPECT_HEARTBEAT_COUNT:
                self.link.interrupt_young_streams(lambda _: self.generator.random() < 0.3)
            lag_monitor.check_lags()
            await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)

    async def _inject_faults(self):
        while True:
            await asyncio.sleep(self.generator.uniform(5, 15))
            if self.link._channel and self.generator.random() < 0.4:
                self.generator.choice([self.link._channel, self.link._channel.peer]).close()
            else:
                self.is_up.clear()
                await asyncio.sleep(self.generator.uniform(0, self._max_outage_s))
                self.is_up.set()

    async def _run_client(self, index):
        generator = self.generator
        history = History(generator.random() < 0.3, generator.randint(1, 60), generator.randint(1, 120))
        self.histories.append(history)
        await asyncio.sleep(generator.uniform(0, DURATION_S))
        delay_s = generator.choice([0.01, 0.2])
        stream = None if history.is_buffered else SlowStream(history, self.link.is_paused, delay_s)
        is_ready = stream and stream.is_flushed
        sink = ChoiceSink(lambda: Output(history.stop_count), stream, is_ready, lambda: None, lambda: None)
        choice = Choice("account", MANIFEST, [index], history.max_tokens, Sampling())
        task = asyncio.create_task(self._generate_choice(choice, sink))
        if stream:
            self.tasks.append(stream.task)
            stream.task.add_done_callback(lambda _: task.cancel())
        if generator.random() < 0.2:  # The client disconnects.
            asyncio.get_running_loop().call_later(generator.uniform(0, 3), (stream.task if stream else task).cancel)
        with contextlib.suppress(ShardexError, asyncio.CancelledError):
            record = await task
            assert record, "the store never fails here, so a response must name its jobs"
            history.response_count = len(record.jobs)
            history.is_successful = not history.is_buffered or generator.random() < 0.9
            if history.is_buffered:
                history.delivered_ids = sink.output.token_ids if history.is_successful else []
                sink.is_sent.set_result(history.is_successful)
        if stream:
            asyncio.get_running_loop().call_later(5, stream.task.cancel)  # So a write after the close is seen.

    async def _generate_choice(self, choice, sink):
        try:
            return await self.link.generate(choice, sink, [], lambda each, _: setattr(choice, "request_id", each))
        except StreamInterruptedError as interruption:
            if sink.is_buffered:
                raise
            return await ContinuedChoice(choice, sink, lambda serve: serve(self.link), mock.Mock()).generate(
                interruption
            )

    async def _generate(self, request, sink):
        """Use `sink` as `Engine` and `Generation` do."""
        is_aborted = asyncio.Event()
        self.tasks.append(task := asyncio.create_task(self._run_generation(request, sink, is_aborted)))
        try:
            result = await asyncio.shield(task)
        except asyncio.CancelledError:
            is_aborted.set()
            sink.abort(UnavailableError("cancelled"))
            raise
        finally:
            task.add_done_callback(lambda _: task.result() and self.tasks.remove(task))
        if isinstance(result, ShardexError):
            raise result
        return result

    async def _run_generation(self, request, sink, is_aborted):
        generator, history = self.generator, self.histories[request.prompt_token_ids[0]]
        token_count = first_count = len(request.continuation.token_ids) if request.continuation else 0
        if generator.random() < 0.05:
            return OverloadedError("full")
        request.on_started()
        try:
            if sink.is_buffered and generator.random() < 0.3:
                sink.add_token(WRONG_TOKEN_ID)
                await asyncio.sleep(generator.expovariate(20))
                sink.discard_tokens()
            while token_count < request.max_tokens:
                await asyncio.sleep(generator.expovariate(20))
                if is_aborted.is_set() or generator.random() < 0.002:
                    raise UnavailableError("failed")
                token_count += 1
                if token_count == first_count + 1 or generator.random() < 0.05:
                    sink.start_attempt(Ticket(b"", "model", token_count, 0, Sampling(), [], [], []))
                if not sink.add_token(token_count - 1, b"%d" % token_count):
                    break
            await sink.end_output(lambda: False)
            while sink.is_buffered and not sink.is_ready.is_set():
                await asyncio.sleep(0.01)
                if is_aborted.is_set():
                    raise UnavailableError("aborted")
            result = record = RequestRecord("id", "account", 0.0, [])
        except ShardexError as error:
            result, record = error, RequestRecord("id", "account", 0.0, [])
        if token_count and (is_counted := sink.watch_sent_count()):
            await asyncio.shield(is_counted)
        if not sink.is_buffered:
            record.jobs = history.record_payment(request.request_id, request.continuation, sink.sent_count).jobs
            history.scheduler_count += sink.sent_count - first_count
        elif isinstance(result, RequestRecord):
            history.charged_count, history.is_sent = sink.output_count, sink.is_sent
        await asyncio.sleep(generator.expovariate(10))  # The commit.
        if isinstance(result, ShardexError):
            sink.report_failure(record)
        return result


def check_history(history, is_link_restored):
    delivered_count = len(history.delivered_ids)
    assert history.delivered_ids == list(range(delivered_count))
    if history.is_successful:
        assert delivered_count == min(history.max_tokens, history.stop_count)
    if history.is_buffered:
        is_sent = history.is_sent.result() if history.is_sent else False
        assert is_sent == history.is_successful or (is_sent is None and not is_link_restored)
        assert not history.is_successful or history.charged_count == delivered_count
        assert not (history.is_reversed and history.is_successful)
    else:
        assert sorted(index for each in history.paid_ranges.values() for index in range(*each)) == history.delivered_ids
        assert history.scheduler_count == delivered_count or not is_link_restored
        assert history.response_count == delivered_count or not history.is_successful


@pytest.fixture(autouse=True)
def shorten_flush_timeout(monkeypatch):
    """A slow client then sometimes exceeds it."""
    monkeypatch.setattr("shardex.gateway.frontend.token_stream.FLUSH_TIMEOUT_S", 1.0)


@pytest.fixture(autouse=True)
def align_ticks_to_virtual_time(monkeypatch):
    monkeypatch.setattr("shardex.gateway.streams.ticks.time", SimpleNamespace(time=get_monotonic_s, thread_time=float))


async def simulate_streams(seed, max_outage_s):
    random.seed(seed)  # For the jitter of retries.
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    await (simulation := Simulation(seed, max_outage_s)).run()
    assert not errors
    for history in simulation.histories:
        check_history(history, max_outage_s < 10)
    return simulation.histories


@pytest.mark.parametrize("max_outage_s", [6, 40])
@pytest.mark.parametrize("seed", range(12))
@run_in_virtual_time
async def test_requester_pays_for_what_it_was_sent(seed, max_outage_s):
    histories = await simulate_streams(seed, max_outage_s)
    assert any(each.is_successful for each in histories) and not all(each.is_successful for each in histories)
    assert any(each.is_successful and len(each.paid_ranges) > 1 for each in histories) or max_outage_s > 10


@pytest.mark.parametrize(
    ("target", "name", "replacement"),
    [
        (ChoiceSink, "abort", lambda *_: None),
        (TokenStream, "_discard_tokens", lambda *_: None),
        (SchedulerLink, "send_close", SchedulerLink.send),
        (SchedulerLink, "_watch_record", lambda *_: None),
        (ContinuedChoice, "_prepare_continuation", lambda *_: None),
    ],
)
@run_in_virtual_time
async def test_simulation_finds_a_defect(target, name, replacement):
    with mock.patch.object(target, name, replacement), pytest.raises(AssertionError):
        for seed in range(12):
            await simulate_streams(seed, 6)


@pytest.mark.parametrize("transitions", [FRONTEND_TRANSITIONS, SCHEDULER_TRANSITIONS])
def test_stream_is_closed_once_has_one_result_and_then_no_output(transitions):
    def visit_paths(state, seen):
        assert set(transitions[state]) & {Event.CLOSE, Event.RESULT} == {Event.CLOSE, Event.RESULT} - seen
        assert not (seen & {Event.CLOSE, Event.RESULT, Event.END} and Event.OUTPUT in transitions[state])
        for event, next_state in transitions[state].items():
            if next_state is not state:
                visit_paths(next_state, seen | {event})

    visit_paths(next(iter(transitions)), set())


async def test_mask_is_requested_with_the_token_before_it_and_again_after_a_discard():
    queries, options = [], SelectorOptions(Adjustments(), True, None, False)

    def answer_query(message):
        if isinstance(message, messages.QueryMask):
            queries.append(message.output_ids)
            reply = messages.TokenMask(0, message.query_id, bytes(message.output_ids))
            asyncio.get_running_loop().call_soon(sink.handle_message, reply)
        return True

    opening = messages.OpenStream(0, "", "", [5], 3, Sampling(), False, True, False, [9], options, [])
    sink = MessageSink(opening, "id", b"", mock.Mock(send=answer_query))
    await sink.compute_mask([])
    sink.add_token(1)
    assert queries == [[], [1]] and await sink.compute_mask([1]) == bytes([1])
    sink.add_token(2)
    sink.discard_tokens(1)
    assert await sink.compute_mask([1]) == bytes([1])
    sink.add_token(3)
    assert await sink.compute_mask([1, 3]) == bytes([1, 3])
    sink.add_token(4)  # The last one needs no mask after it.
    assert queries == [[], [1], [1, 2], [1], [1, 3]]


@pytest.mark.parametrize("iteration_count", range(10))
async def test_interrupted_stream_is_not_continued_once_its_client_has_left(iteration_count):
    sink = ChoiceSink(lambda: Output(10), mock.Mock(), None, lambda: None, lambda: None)
    stream = TokenStream(
        1, Choice("account", MANIFEST, [0], 10, Sampling()), sink, mock.Mock(), mock.Mock(), mock.Mock()
    )
    task = asyncio.create_task(stream.run([]))
    await asyncio.sleep(0)
    stream.handle_message(messages.StreamStarted(1, "request", b"process"))
    stream.handle_message(messages.AttemptStarted(1, Ticket(b"", "model", 1, 0, Sampling(), [], [], [])))
    stream.interrupt(StreamInterruptedError(UnavailableError("lost")))
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    with pytest.raises(asyncio.CancelledError if task.cancel() else StreamInterruptedError):
        await task
