"""Held streams in virtual time: three front ends, seeded message faults, and clients that resume, race or lie."""

import asyncio
import collections
import contextlib
import itertools
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from shardex.errors import LeaseExpiredError, OverloadedError, ShardexError, UnavailableError
from shardex.gateway.frontend.choice import Choice
from shardex.gateway.frontend.event_ids import LAST_EVENT_ID_HEADER, NO_EVENT_ID, ChoiceCursor, ResponseCursor
from shardex.gateway.frontend.scheduler_links import SUSPECT_HEARTBEAT_COUNT, SchedulerLink
from shardex.gateway.frontend.sink import ChoiceSink
from shardex.gateway.request import Continuation
from shardex.gateway.scheduler.serving import holds
from shardex.gateway.scheduler.serving.hold import Hold
from shardex.gateway.scheduler.serving.hold_log import HoldLog
from shardex.gateway.scheduler.serving.server import StreamServer
from shardex.gateway.streams import messages
from shardex.gateway.streams.local import connect_in_memory
from shardex.model.job import Sampling
from shardex.proxy.events import EventJoiner
from tests.accounting.simulation import MemoryStore, StoreClient
from tests.gateway.test_token_streams import MANIFEST, Endpoint, History, Output, Simulation, SlowStream
from tests.virtual_time import run_in_virtual_time

CLIENT_COUNT = 40
FRONTEND_COUNT = 3
SEEDS = range(10)
MISSING_PART = messages.HeldPart(0, "", "", 0, 0, 1, None)


class EventOutput(Output):
    def take_events(self):
        return b"%d\n\n" % self.token_ids[-1]


class ClientSocket(SlowStream):
    """Passes each write to `receive`, after `delay_s`."""

    async def _write_events(self, receive, delay_s):
        while True:
            await asyncio.sleep(delay_s)
            if self.queue and not self._is_paused():
                events, on_sent = self.queue.popleft()
                receive(events)
                on_sent()
            if not self.queue:
                self.is_flushed.set()


class Frontend:
    """A killed one sends and writes nothing more."""

    def __init__(self, simulation, name):
        trust = mock.Mock(require=lambda _: None, is_convicted=lambda _: False)
        self.name, self.is_killed, self.requests = name, False, []
        self.link = SchedulerLink(trust, self, False, lambda: 0.02)
        self._simulation, self.confirm_charge = simulation, simulation.confirm_charge
        self.is_up, self.generator, self.tasks = asyncio.Event(), simulation.generator, simulation.tasks  # Of its link.
        self.is_up.set()

    async def close_stream(self, checkpoint):
        if self.is_killed:
            return None
        if not checkpoint.attempts:
            await asyncio.sleep(6)
            self._simulation.histories[checkpoint.prompt_token_ids[0]].is_reversed = True
            return None
        return await self._simulation.close_stream(checkpoint)

    def maintain_link(self):
        if self.link._channel is None and self.is_up.is_set():
            near = Endpoint(self, "scheduler", self.link)
            far = Endpoint(self, self.name, self._simulation.server)
            near.peer, far.peer = far, near
            self.link.handle_connect(near)
        if self.link.check_liveness() >= SUSPECT_HEARTBEAT_COUNT:
            self.link.interrupt_young_streams(lambda _: self._simulation.generator.random() < 0.3)

    def kill(self):
        self.is_killed = True
        if channel := self.link._channel:
            channel.close()
        for task in self.requests:
            task.cancel()


class HoldSimulation(Simulation):
    def __init__(self, seed, has_gateway_faults):
        super().__init__(seed, 0)
        self.has_gateway_faults = has_gateway_faults
        self._names = map("front end {}".format, itertools.count())
        self.frontends = [Frontend(self, next(self._names)) for _ in range(FRONTEND_COUNT)]

    async def run(self):
        self.tasks += [
            asyncio.create_task(self._maintain_links()),
            faults := asyncio.create_task(self._inject_faults()),
        ]
        await asyncio.gather(*map(self._run_client, range(CLIENT_COUNT)))
        faults.cancel()
        await asyncio.sleep(90)
        assert self.server.open_count == 0 and not any(each.sinks for each in self.server._frontends.values())
        assert not any(value for value in vars(self.server._holds).values() if isinstance(value, dict))
        assert not any(each.link.streams or each.link._lookups or each.link._awaited_records for each in self.frontends)
        for task in (*self.tasks, self.server._sweeper):
            assert not task.done() or task.cancelled() or not task.exception(), task.exception()
            task.cancel()

    async def _maintain_links(self):
        while True:
            for frontend in self.frontends:
                frontend.maintain_link()
            await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)

    async def _inject_faults(self):
        generator = self.generator
        while True:
            await asyncio.sleep(generator.uniform(0.5, 3))
            index = generator.randrange(FRONTEND_COUNT)
            if not self.has_gateway_faults or generator.random() < 0.5:
                if (is_up := self.frontends[index].is_up).is_set():  # Its messages are late, but it keeps its link.
                    is_up.clear()
                    asyncio.get_running_loop().call_later(generator.uniform(0, 1.5), is_up.set)
            elif generator.random() < 0.7:
                self.frontends[index].kill()
                self.frontends[index] = Frontend(self, next(self._names))
            elif channel := self.frontends[index].link._channel:
                channel.close()

    async def _run_client(self, index):
        generator, joiner = self.generator, EventJoiner()
        history = History(generator.random() < 0.3, generator.randint(1, 60), generator.randint(1, 120))
        history.written_ids, history.has_lost_gateway, history.attach_count = set(), False, 0
        history.is_cheating = generator.random() < 0.3  # It keeps its old connections, and denies having any token.
        self.histories.append(history)
        await asyncio.sleep(generator.uniform(1, 30))
        for _ in range(generator.randint(1, 6)):
            frontend = generator.choice(self.frontends)
            last_event_id = joiner.get_headers().get(LAST_EVENT_ID_HEADER, NO_EVENT_ID)
            cursor = ResponseCursor(NO_EVENT_ID if history.is_cheating else last_event_id)
            connection = mock.Mock(is_current=True, is_losing_bytes=False)
            task = asyncio.create_task(self._serve_request(frontend, index, cursor, joiner, connection))
            frontend.requests.append(task)
            self.tasks.append(task)
            await asyncio.wait([task], timeout=generator.expovariate(generator.choice([0.5, 0.5, 10])))
            if not task.done():
                connection.is_losing_bytes = True
                await asyncio.sleep(generator.uniform(0, 0.3))
                delay_s = generator.uniform(0, 5) if history.is_cheating else 0
                asyncio.get_running_loop().call_later(delay_s, task.cancel)
            elif not task.cancelled():
                history.is_successful = task.result()
                break
            joiner.interrupt_response()
            await asyncio.sleep(generator.expovariate(3))
        if generator.random() < 0.7:
            generator.choice(self.frontends).link.send(messages.ReleaseHolds(b"%d" % index))

    async def _serve_request(self, frontend, index, cursor, joiner, connection):
        """Return whether the response has ended normally."""
        history, link = self.histories[index], frontend.link
        key, is_attaching = (
            messages.HoldKey(b"%d" % index, b"digest", 0, b"%d" % history.attach_count),
            bool(history.attach_count),
        )
        history.attach_count += 1

        def receive(received):
            history.written_ids.update(int(each) for each in received.split(b"\n\n") if each.isdigit())
            if connection.is_losing_bytes and connection.is_current:
                received = received[: self.generator.randrange(len(received))]
            if connection.is_current and joiner.interruption_count == interruption_count:
                history.delivered_ids += map(int, joiner.add_bytes(received))
            connection.is_current = not connection.is_losing_bytes

        interruption_count, delay_s = joiner.interruption_count, self.generator.choice([0.01, 0.2])
        stream = None if history.is_buffered else ClientSocket(receive, link.is_paused, delay_s)
        is_ready = stream and stream.is_flushed
        sink = ChoiceSink(lambda: EventOutput(history.stop_count), stream, is_ready, lambda: None, lambda: None)
        sink.cursor = stream and ChoiceCursor(cursor, 0)
        choice = Choice("account", MANIFEST, [index], history.max_tokens, Sampling(), hold=key)
        channel, found_holds = link._channel, self.server._holds.find_holds(key.hold_id, key.request_digest)
        if is_attaching:
            choice.held_part = found_holds[0].describe_part() if found_holds else MISSING_PART
        try:
            await link.generate(choice, sink, [], lambda *_: None)
        except ShardexError:
            return False
        finally:
            history.has_lost_gateway |= link._channel is not channel or frontend.is_killed
            if stream:  # A live front end is given the time to write after its close, so that this would be seen.
                asyncio.get_running_loop().call_later(0 if frontend.is_killed else 5, stream.task.cancel)
        if history.is_buffered:
            history.written_ids.update(sink.output.token_ids)
            history.delivered_ids = sink.output.token_ids
            sink.is_sent.set_result(True)
        return True


def check_history(history, has_gateway_faults):
    written_count, expected_count = len(history.written_ids), min(history.max_tokens, history.stop_count)
    assert history.written_ids == set(range(written_count))
    if not history.is_cheating:
        assert history.delivered_ids == list(range(len(history.delivered_ids)))
        assert len(history.delivered_ids) == expected_count or not history.is_successful
    if history.is_buffered:
        is_sent = history.is_sent.result() if history.is_sent else False
        assert is_sent == bool(written_count) or (is_sent is None and has_gateway_faults)
        assert not written_count or history.charged_count == written_count == expected_count
        assert not (history.is_reversed and written_count) or history.has_lost_gateway
        return
    assert len(history.paid_ranges) <= 1
    paid_count = sum(stop - start for start, stop in history.paid_ranges.values())
    assert paid_count <= written_count
    # A killed front end takes its last acknowledgement with it, unless the client resumes past that.
    assert paid_count == written_count or (has_gateway_faults and not history.is_successful)


async def simulate_holds(seed, has_gateway_faults):
    random.seed(seed)
    errors = []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
    await (simulation := HoldSimulation(seed, has_gateway_faults)).run()
    assert not errors
    for history in simulation.histories:
        check_history(history, has_gateway_faults)
    return simulation.histories


@pytest.mark.parametrize("has_gateway_faults", [False, True])
@pytest.mark.parametrize("seed", SEEDS)
@run_in_virtual_time
async def test_resumed_stream_has_each_token_once_and_pays_for_each_once(seed, has_gateway_faults):
    histories = await simulate_holds(seed, has_gateway_faults)
    resumed_counts = collections.Counter(each.is_successful for each in histories if each.attach_count > 1)
    assert resumed_counts[True] >= 3 and resumed_counts[False]


@pytest.mark.parametrize(
    ("target", "name", "replacement"),
    [
        (HoldLog, "_add_tokens_message", lambda _: None),
        (ChoiceCursor, "add_id", lambda self, events, position: self._format % (events, position)),
        (Hold, "close_sink_if_due", lambda self: self.sink and self.sink.expire()),
        (holds.Holds, "expire_holds", lambda _: None),
    ],
)
@run_in_virtual_time
async def test_simulation_finds_a_defect(target, name, replacement):
    with mock.patch.object(target, name, replacement), pytest.raises(AssertionError):
        for seed in SEEDS:
            await simulate_holds(seed, False)


@contextlib.contextmanager
def start_scheduler():
    """Yield a server whose generations never end, a function that opens a stream, and the messages that it sent."""
    node = mock.Mock(node_id="gateway", **{"trust.is_service_revoked": lambda _: False})
    node.registry.get_manifest.return_value = MANIFEST
    node.registry.store = StoreClient(MemoryStore(), random.Random(0))
    engine = mock.Mock(
        generate=mock.Mock(side_effect=lambda *_: asyncio.Event().wait()), is_changing_owner=lambda _: False
    )
    engine.create_request_id = map(str, itertools.count()).__next__
    engine.writer.get_pending_duration_s = lambda: 0.0
    server, received, stream_ids = StreamServer(node, engine), [], itertools.count()
    server.get_recovery_s, server._is_within_share = lambda: 0, lambda *_: False
    channel = connect_in_memory("gateway", lambda _, message: received.append(message), server.handle_message)

    async def open_stream(account_id="alice", is_detached=True):
        key = messages.HoldKey(b"%d" % (stream_id := next(stream_ids)), b"", 0)
        fields = account_id, "model", [5], 9, Sampling(), False, False, False, [], None, []
        channel.send(messages.OpenStream(stream_id, *fields, hold=key))
        if is_detached:
            channel.send(messages.CloseStream(stream_id, 0, False, True))
        await asyncio.sleep(0.001)
        return key

    yield server, open_stream, received
    server._sweeper.cancel()


async def attach_frontend(server, channel, stream_id, key):
    (hold,) = server._holds.find_holds(key.hold_id, key.request_digest)
    part, key = hold.describe_part(), replace(key, owner_id=b"%d" % stream_id)
    server.handle_message(channel, messages.AttachStream(stream_id, key, part.request_id, part.attachment_count))
    await asyncio.sleep(0.5)


def is_held(server, key):
    return bool(server._holds.find_holds(key.hold_id, key.request_digest))


@pytest.mark.parametrize("is_delivered", [False, True])
@run_in_virtual_time
async def test_record_waits_for_a_fenced_front_end_only_if_that_may_have_written_more(is_delivered):
    with start_scheduler() as (server, open_stream, _):
        key = await open_stream(is_detached=False)
        (first,), sink = server._frontends, server._engine.generate.call_args.args[1]
        for token_id in range(5):
            sink.add_token(token_id)
        second = mock.Mock(peer_id="second", is_closed=False)
        await attach_frontend(server, second, 7, key)
        server.handle_message(second, messages.CloseStream(7, 5 if is_delivered else 1, is_delivered, True))
        server.handle_message(second, messages.ReleaseHolds(key.hold_id))
        assert sink.is_sent.done() == is_delivered
        server.handle_message(first, messages.CloseStream(0, 4, False))
        assert sink.is_sent.done() and sink.sent_count == (5 if is_delivered else 4)


@pytest.mark.parametrize(
    ("paid_count", "owner_id", "is_replaced"), [(0, b"", False), (3, b"other", False), (3, b"", True)]
)
@run_in_virtual_time
async def test_only_a_continuation_by_its_owner_replaces_a_hold(paid_count, owner_id, is_replaced):
    with start_scheduler() as (server, open_stream, _):
        key = await open_stream(is_detached=False)
        (first,), sink = server._frontends, server._engine.generate.call_args.args[1]
        for token_id in range(5):
            sink.add_token(token_id)
        server.handle_message(first, messages.CloseStream(0, 3, False, True))
        await attach_frontend(server, mock.Mock(peer_id="second", is_closed=False), 6, key)
        continuation = Continuation("0", list(range(paid_count)), paid_count, 0, []) if paid_count else None
        fields = "alice", "model", [5], 9, Sampling(), False, False, False, [], None, [], continuation
        opening = messages.OpenStream(7, *fields, hold=replace(key, owner_id=owner_id or b"6", opening_count=1))
        server.handle_message(mock.Mock(peer_id="woken", is_closed=False), opening)
        if confirm_owner := server._engine.generate.call_args.args[0].confirm_owner:
            with contextlib.nullcontext() if is_replaced else pytest.raises(UnavailableError):
                await confirm_owner()
        assert all(each.sink is not sink for each in server._holds.find_holds(key.hold_id, b"")) == is_replaced


@run_in_virtual_time
async def test_hold_ends_after_30_s():
    with start_scheduler() as (server, open_stream, _):
        key = await open_stream()
        await asyncio.sleep(30)
        assert is_held(server, key) and server.open_count == 1
        await asyncio.sleep(1.5)
        assert not is_held(server, key) and server.open_count == 0


@run_in_virtual_time
async def test_hold_outlasts_an_attachment_that_the_store_has_not_recorded():
    with start_scheduler() as (server, open_stream, _):
        key, server._node.registry.store.is_partitioned = await open_stream(), True
        await asyncio.sleep(25)
        await attach_frontend(server, frontend := mock.Mock(peer_id="second", is_closed=False), 7, key)
        await asyncio.sleep(15)
        assert is_held(server, key) and frontend.send.call_args_list == [mock.call(messages.FenceStream(7))]


@run_in_virtual_time
async def test_account_with_too_many_holds_loses_only_its_own_oldest():
    with start_scheduler() as (server, open_stream, _):
        keys = [await open_stream("bob")] + [await open_stream() for _ in range(257)]
        assert [index for index, key in enumerate(keys) if not is_held(server, key)] == [1]


@run_in_virtual_time
async def test_hold_is_evicted_before_a_request_is_refused_once_its_client_had_time_to_attach():
    with start_scheduler() as (server, open_stream, received):
        attached_key, held_key = await open_stream(is_detached=False), await open_stream()
        server._engine.admission.require_capacity.side_effect = OverloadedError("full")
        await open_stream("bob", is_detached=False)
        assert received[-1].failure_kind is messages.FailureKind.ORDINARY and is_held(server, held_key)
        await asyncio.sleep(7)
        await open_stream("bob", is_detached=False)
        kinds = {each.stream_id: each.failure_kind for each in received}
        assert kinds[3] is messages.FailureKind.TEMPORARY, "the front end must try again"
        assert is_held(server, attached_key) and not is_held(server, held_key)


@run_in_virtual_time
async def test_hold_does_not_age_while_the_store_stalls():
    """An attachment needs the store, also while the lease lasts."""
    with start_scheduler() as (server, open_stream, _):
        key, engine = await open_stream(), server._engine
        engine.admission.require_capacity.side_effect = OverloadedError("full")
        engine.writer.get_pending_duration_s = lambda: 2.0
        await asyncio.sleep(15)
        await open_stream("bob", is_detached=False)
        assert is_held(server, key)
        engine.writer.get_pending_duration_s = lambda: 0.0
        await asyncio.sleep(29)
        assert is_held(server, key)
        await asyncio.sleep(3)
        assert not is_held(server, key)


@run_in_virtual_time
async def test_hold_does_not_expire_while_the_lease_has():
    with start_scheduler() as (server, open_stream, _):
        key, server._node.trust.has_lease = await open_stream(), False
        await asyncio.sleep(90)
        server._node.trust.has_lease = True
        await asyncio.sleep(29)
        assert is_held(server, key)


@pytest.mark.parametrize("is_closed", [False, True])
@run_in_virtual_time
async def test_failed_stream_replays_exactly_its_paid_tokens_once_they_are_counted(is_closed):
    with start_scheduler() as (server, open_stream, _):
        key = await open_stream(is_detached=False)
        (first,), sink = server._frontends, server._engine.generate.call_args.args[1]
        for token_id in 1, 2, 9, 9:
            sink.add_token(token_id)
        sink.discard_tokens(2)
        for token_id in 3, 4, 5:
            sink.add_token(token_id)
        server.handle_message(first, messages.AcknowledgeTokens([0], [3], [3], [3]))
        sink.abort(LeaseExpiredError("no lease"))
        await attach_frontend(server, second := mock.Mock(peer_id="second", is_closed=False), 7, key)
        assert is_held(server, key) and second.send.call_args.args == (messages.FenceStream(7),)
        if is_closed:
            server.handle_message(first, messages.CloseStream(0, 3, False, True))
        else:
            server._expire_streams(server._frontends[first], "the front end was silent")
        await asyncio.sleep(0.001)
        assert is_held(server, key) and not server.open_count
        await attach_frontend(server, second, 8, key)
        (attached,) = second.send.call_args.args
        assert attached.continuation.token_ids == [1, 2, 3] and attached.continuation.paid_count == 3
        assert list(map(type, attached.messages)) == [messages.StreamResult]


@run_in_virtual_time
async def test_refused_continuation_adds_no_hold():
    with start_scheduler() as (server, _, _):
        server._engine.admission.require_capacity.side_effect = OverloadedError("full")
        key, continuation = messages.HoldKey(b"key", b"", 0), Continuation("request", [1], 1, 1, [])
        fields = "alice", "model", [5], 9, Sampling(), False, False, False, [], None, [], continuation
        server.handle_message(frontend := mock.Mock(peer_id="first"), messages.OpenStream(7, *fields, hold=key))
        await asyncio.sleep(0.001)
        server.handle_message(frontend, messages.CloseStream(7, 1, False))
        assert not is_held(server, key) and not server.open_count
