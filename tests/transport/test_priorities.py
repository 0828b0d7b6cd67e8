"""Priorities, flow control and call timeouts on simulated home links."""

import asyncio
import random

import pytest

from shardex.errors import UnavailableError
from shardex.transport.calls import DEADLINE_BYTES_PER_S
from shardex.transport.dispatcher import Dispatcher
from shardex.transport.flow_control import MIN_PROGRESS_BYTES_PER_S
from shardex.transport.messages import Message, Priority, Request
from shardex.trust.identity import Role
from tests.transport.simulated_link import connect_over_link, use_virtual_clock

MIB = 1 << 20


class Sample(Message):
    priority: Priority
    payload: bytes


class Exchange(Request[bytes]):
    response_size_bytes: int = 0
    payload: bytes = b""
    delay_s: float = 0


class Peer(Dispatcher):
    def __init__(self, credentials):
        super().__init__()
        self.credentials, self.samples, self.request_count = credentials, asyncio.Queue(), 0
        self.on_message(Sample, lambda _, sample: self.samples.put_nowait(sample) or True, Role.MEMBER)
        self.on_request(Exchange, self.answer_exchange, Role.MEMBER)

    async def answer_exchange(self, _, request):
        self.request_count += 1
        await asyncio.sleep(request.delay_s)
        return bytes(request.response_size_bytes)

    async def connect(self, bytes_per_s=625_000, round_trip_s=0.04):
        client, self.server = await connect_over_link(self, self.credentials, bytes_per_s, round_trip_s)
        return client


@pytest.fixture
def peer(create_credentials):
    return Peer(create_credentials(Role.MEMBER))


def get_time_s():
    return asyncio.get_running_loop().time()


# Utilization is with both directions saturated, slow start included. Only one case reaches the goal of 0.8.
@pytest.mark.parametrize(
    ("mbit_per_s", "round_trip_s", "min_utilization"), [(5, 0.04, 0.7), (20, 0.04, 0.8), (20, 0.15, 0.6)]
)
@use_virtual_clock
async def test_ping_overtakes_transfers_that_fill_the_link(peer, mbit_per_s, round_trip_s, min_utilization):
    bytes_per_s, transfer_s = mbit_per_s * 125_000, 6
    size_bytes = bytes_per_s * transfer_s
    connection = await peer.connect(bytes_per_s, round_trip_s)
    started_at_s = get_time_s()
    connection.send(Sample(Priority.PREFILL, bytes(size_bytes)), Priority.PREFILL)
    transfers = asyncio.gather(connection.call(Exchange(size_bytes), 1, size_bytes), peer.samples.get())
    while not transfers.done():
        await connection.call(Exchange(), round_trip_s + 0.25)
    assert len(transfers.result()[0]) == size_bytes
    assert transfer_s / (get_time_s() - started_at_s) > min_utilization


@use_virtual_clock
async def test_new_link_with_the_window_of_a_used_one_needs_fewer_round_trips(peer):
    async def time_sample(connection):
        started_at_s = get_time_s()
        connection.send(Sample(Priority.PREFILL, bytes(250_000)), Priority.PREFILL)
        await peer.samples.get()
        return get_time_s() - started_at_s

    used, unused, new = [await peer.connect(1e8) for _ in range(3)]
    durations_s = [await time_sample(used) for _ in range(5)]
    new.window.inherit_size([used.window, unused.window, new.window])
    assert await time_sample(new) < 0.04 < durations_s[0] / 2
    size_bytes = used.window.size_bytes
    used.window.inherit_size([unused.window])
    assert used.window.size_bytes == size_bytes


async def send_spaced_samples(peer, connection, sample_count):
    for _ in range(sample_count):
        connection.send(Sample(Priority.DECODE, bytes(8000)), Priority.DECODE)
        await peer.samples.get()
        await asyncio.sleep(0.1)


@use_virtual_clock
async def test_fast_link_that_is_mostly_idle_has_few_acknowledgements(peer):
    connection = await peer.connect(1e9, 0.0002)
    await send_spaced_samples(peer, connection, 200)
    previous_frame_count = connection.frame_count
    await send_spaced_samples(peer, connection, 200)
    assert 0 < connection.frame_count - previous_frame_count - 200 < 20


@use_virtual_clock
async def test_spaced_messages_do_not_inflate_the_window_of_a_slow_link(peer):
    connection = await peer.connect()
    for _ in range(5):
        await send_spaced_samples(peer, connection, 100)
        connection.send(Sample(Priority.PREFILL, bytes(MIB)), Priority.PREFILL)
        while peer.samples.empty():
            await connection.call(Exchange(), 0.25)
        peer.samples.get_nowait()


@pytest.mark.parametrize("seed", range(4))
@use_virtual_clock
async def test_order_is_kept_within_each_priority(peer, seed):
    generator, connection, samples = random.Random(seed), await peer.connect(), []
    for _ in range(100):
        size_bytes = int(2 ** generator.uniform(2, 19))
        samples.append(Sample(generator.choice(list(Priority)), generator.randbytes(size_bytes)))
        connection.send(samples[-1], samples[-1].priority)
        if generator.random() < 0.3:
            cancelled_call = asyncio.create_task(connection.call(Exchange(MIB, bytes(size_bytes)), 60, MIB))
            await asyncio.sleep(generator.uniform(0, 0.5))
            cancelled_call.cancel()
    received = [await peer.samples.get() for _ in samples]
    assert sorted(received, key=lambda each: each.priority) == sorted(samples, key=lambda each: each.priority)


@use_virtual_clock
async def test_saturated_link_is_shared_by_weight(peer):
    connection = await peer.connect()
    priorities = [Priority.BULK, Priority.PREFILL, Priority.DECODE]
    for priority in priorities * 300:
        connection.send(Sample(priority, bytes(15_000)), priority)
    received = [(await peer.samples.get()).priority for _ in range(210)]
    assert [received.count(priority) for priority in priorities] == pytest.approx([10, 40, 160], abs=4)


@use_virtual_clock
async def test_timeout_excludes_transfer_time(peer):
    connection = await peer.connect()
    calls = [connection.call(Exchange(MIB, bytes(MIB)), 0.5, MIB) for _ in range(4)]
    assert await asyncio.gather(*calls) == [bytes(MIB)] * 4
    started_at_s = get_time_s()
    with pytest.raises(UnavailableError, match="timeout_s"):
        await connection.call(Exchange(0, bytes(2_500_000), delay_s=100), 1)
    assert get_time_s() - started_at_s == pytest.approx(4 + 1, abs=0.6)


@pytest.mark.parametrize(
    ("bytes_per_s", "max_response_size_bytes"), [(MIN_PROGRESS_BYTES_PER_S / 2, 8 * MIB), (625_000, 0)]
)
@use_virtual_clock
async def test_slow_or_unrequested_transfer_times_out(peer, bytes_per_s, max_response_size_bytes):
    connection = await peer.connect(bytes_per_s)
    started_at_s = get_time_s()
    with pytest.raises(UnavailableError, match="timeout_s"):
        await connection.call(Exchange(8 * MIB), 5, max_response_size_bytes)
    assert get_time_s() - started_at_s <= 10


@use_virtual_clock
async def test_trickled_reply_ends_at_the_deadline_of_its_size(peer):
    connection, started_at_s = await peer.connect(2 * MIN_PROGRESS_BYTES_PER_S), get_time_s()
    with pytest.raises(UnavailableError, match="timeout_s"):
        await connection.call(Exchange(2 * MIB), 2, 2 * MIB)
    assert get_time_s() - started_at_s == pytest.approx(2 + 2 * MIB / DEADLINE_BYTES_PER_S, abs=0.5)


@use_virtual_clock
async def test_later_transfers_do_not_extend_an_unanswered_call(peer):
    connection = await peer.connect()
    unanswered_call = asyncio.create_task(connection.call(Exchange(delay_s=1000), 2, 100_000))
    await asyncio.sleep(0.1)
    assert await connection.call(Exchange(4 * MIB), 2, 4 * MIB) == bytes(4 * MIB)
    assert unanswered_call.done() and isinstance(unanswered_call.exception(), UnavailableError)


@use_virtual_clock
async def test_deadline_covers_the_earlier_calls_on_a_slow_home_link(peer):
    connection, sizes_bytes = await peer.connect(), [2 * MIB] * 12 + [100_000]
    replies = await asyncio.gather(*(connection.call(Exchange(each), 2, each) for each in sizes_bytes))
    assert list(map(len, replies)) == sizes_bytes


@use_virtual_clock
async def test_oversized_reply_is_refused_at_its_first_chunk(peer):
    connection = await peer.connect()
    with pytest.raises(UnavailableError, match="exceeds"):
        await connection.call(Exchange(8 * MIB), 60, 2000)
    assert peer.server._transport.sent_bytes < 200_000


@pytest.mark.parametrize("exchange", [Exchange(40 * MIB), Exchange(0, bytes(8 * MIB))], ids=["reply", "request"])
@use_virtual_clock
async def test_cancelled_call_stops_its_transfer(peer, exchange):
    connection = await peer.connect()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(connection.call(exchange, 60, exchange.response_size_bytes), 0.5)
    assert await connection.call(Exchange(100_000, bytes(100_000)), 1, 100_000) == bytes(100_000)
    assert connection._transport.sent_bytes + peer.server._transport.sent_bytes < MIB


@use_virtual_clock
async def test_handlers_wait_for_the_response_budget(peer, monkeypatch):
    monkeypatch.setattr("shardex.transport.calls.RESPONSE_BUDGET_BYTES", 2 * MIB)
    monkeypatch.setattr("shardex.transport.connection.MAX_UNSENT_SIZE_BYTES", MIB // 2)
    connection = await peer.connect()
    calls = asyncio.gather(*(connection.call(Exchange(MIB), 1, MIB) for _ in range(6)))
    await asyncio.sleep(1.2)
    assert peer.request_count == 2
    assert await calls == [bytes(MIB)] * 6


@use_virtual_clock
async def test_slow_handler_does_not_hold_the_response_budget(peer):
    connection = await peer.connect()
    slow_call = asyncio.create_task(connection.call(Exchange(delay_s=30), 60, 100 * MIB))
    await asyncio.sleep(1)
    assert await connection.call(Exchange(MIB), 1, MIB) == bytes(MIB)
    await slow_call


@use_virtual_clock
async def test_backlog_of_one_way_messages_is_limited(peer, monkeypatch):
    monkeypatch.setattr("shardex.transport.connection.MAX_UNSENT_SIZE_BYTES", MIB)
    connection = await peer.connect()
    connection.send(Sample(Priority.BULK, bytes(2 * MIB)), Priority.BULK)
    await connection.wait_closed()
    assert "has not read" in connection.close_reason


@use_virtual_clock
async def test_backlogs_to_all_untrusted_peers_share_one_limit(peer, monkeypatch):
    monkeypatch.setattr("shardex.transport.connection.MAX_TOTAL_UNSENT_SIZE_BYTES", 8 * MIB)
    connections = [await peer.connect() for _ in range(4)]
    for connection, size_bytes in zip(connections, (2 * MIB, 5 * MIB, 2 * MIB, 2 * MIB), strict=True):
        connection.send(Sample(Priority.PREFILL, bytes(size_bytes)), Priority.PREFILL)
    assert [len((await peer.samples.get()).payload) for _ in range(3)] == [2 * MIB] * 3
    assert [connection.is_closed for connection in connections] == [False, True, False, False]
    connections[0].send(Sample(Priority.PREFILL, bytes(7 * MIB)), Priority.PREFILL)  # The others have drained.
    assert len((await peer.samples.get()).payload) == 7 * MIB
