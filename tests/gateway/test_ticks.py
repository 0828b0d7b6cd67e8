"""What a busy scheduler writes to its front ends, and when."""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from shardex.clock import get_monotonic_s
from shardex.gateway.frontend import scheduler_links
from shardex.gateway.frontend.scheduler_links import SchedulerLinks
from shardex.gateway.scheduler.serving.outbox import TickOutbox
from shardex.gateway.streams import messages, ticks
from tests.virtual_time import run_in_virtual_time


@pytest.fixture(autouse=True)
def align_ticks_to_virtual_time(monkeypatch):
    monkeypatch.setattr(ticks, "time", SimpleNamespace(time=get_monotonic_s, thread_time=float))


async def create_outboxes(outbox_count, stream_count):
    """Return them at the start of a tick, with the list of their messages and the times since that start."""
    await asyncio.sleep(1 - get_monotonic_s() % 1)
    sent, started_at_s, ticker = [], get_monotonic_s(), ticks.Ticker(lambda: stream_count)

    def record_message(message):
        sent.append((round(get_monotonic_s() - started_at_s, 3), message))

    channel = SimpleNamespace(send=record_message, is_closed=False)
    return sent, *(TickOutbox(channel, ticker) for _ in range(outbox_count))


@pytest.mark.parametrize(("stream_count", "expected_s"), [(16, 0), (141, 0.125), (300, 0.25), (500, 0.5), (4096, 0.5)])
def test_tick_grows_with_the_streams(stream_count, expected_s):
    assert ticks.compute_tick_s(stream_count) == expected_s


@run_in_virtual_time
async def test_tokens_of_all_links_and_a_heartbeat_reply_leave_at_the_end_of_the_tick():
    sent, first, second = await create_outboxes(2, 500)
    await asyncio.sleep(0.1)
    first.add_token(1, 10, b"a", math.inf)
    await asyncio.sleep(ticks.get_heartbeat_delay_s(0))
    first.add_reply(reply := messages.HeartbeatReply(1, True))
    first.add_token(1, 11, b"b", math.inf)
    second.add_token(2, 20, b"c", math.inf)
    await asyncio.sleep(1)
    expected = [reply, messages.Tokens([1], [[10, 11]], [b"b"]), messages.Tokens([2], [[20]], [b"c"])]
    assert sent == [(0.5, message) for message in expected]


@run_in_virtual_time
async def test_heartbeat_from_a_wrong_clock_does_not_wait_for_a_whole_tick():
    sent, outbox = await create_outboxes(1, 500)
    await asyncio.sleep(0.1)
    outbox.add_reply(reply := messages.HeartbeatReply(1, True))
    await asyncio.sleep(1)
    assert sent == [(0.1, reply)]


@run_in_virtual_time
async def test_urgent_token_and_other_messages_follow_the_waiting_tokens_of_their_stream():
    sent, outbox = await create_outboxes(1, 500)
    await asyncio.sleep(0.1)
    for stream_id, spare_s in (1, math.inf), (2, -0.1), (3, 0.45 + ticks.DELIVERY_TIME_S):
        outbox.add_token(stream_id, 10, b"a", spare_s)
    outbox.add_token(1, 11, b"b", 0.35 + ticks.DELIVERY_TIME_S)
    outbox.send(end := messages.EndOutput(2, True))
    await asyncio.sleep(1)
    assert sent == [
        (0.1, messages.Tokens([1], [[10, 11]], [b"b"])),
        (0.1, messages.Tokens([2], [[10]], [b"a"])),
        (0.1, end),
        (0.5, messages.Tokens([3], [[10]], [b"a"])),
    ]


@pytest.mark.parametrize(("cpu_share", "expected_s"), [(0.3, 2.5), (0.4, 3.0)])
@run_in_virtual_time
async def test_busy_event_loop_doubles_the_tick(cpu_share, expected_s):
    ticks.time.thread_time = lambda: cpu_share * get_monotonic_s()
    sent, outbox = await create_outboxes(1, 500)
    await asyncio.sleep(2.1)
    outbox.add_token(1, 10, b"a", math.inf)
    await asyncio.sleep(1)
    assert [time_s for time_s, _ in sent] == [expected_s]


@pytest.mark.parametrize(("cpu_share", "lag_s", "expected_gap_s"), [(0.3, 0, 0.5), (0.4, 0, 1), (0.4, 0.3, 1)])
@run_in_virtual_time
async def test_busy_front_end_sends_a_heartbeat_per_tick_and_keeps_its_lease(cpu_share, lag_s, expected_gap_s):
    """`lag_s` is how late the front end's timers fire."""
    ticks.time.thread_time = lambda: cpu_share * get_monotonic_s()
    times_s, links = [], SchedulerLinks(mock.MagicMock(node_id="front end"), mock.Mock(), mock.Mock())
    (link := links.get_link("scheduler")).streams = dict.fromkeys(range(500))

    def answer_heartbeat(heartbeat):
        times_s.append(get_monotonic_s())
        asyncio.get_running_loop().call_later(
            0.2, link.handle_message, channel, messages.HeartbeatReply(heartbeat.sequence, True)
        )

    link.handle_connect(channel := SimpleNamespace(send=answer_heartbeat, is_closed=False))
    with mock.patch.object(
        scheduler_links, "get_heartbeat_delay_s", lambda phase_s: ticks.get_heartbeat_delay_s(phase_s) + lag_s
    ):
        await asyncio.sleep(5)
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert not link.is_paused()
    assert np.diff(times_s[-6:]) == pytest.approx([expected_gap_s] * 5)
    phase_s = ticks.select_phase_s("front end", "scheduler")
    assert (times_s[-1] + ticks.HEARTBEAT_LEAD_S - phase_s + 0.01) % expected_gap_s == pytest.approx(0.01) or lag_s
    await links.close()
