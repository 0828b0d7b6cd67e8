"""When gateways write to one another. A socket write costs far more than a token, so a busy gateway collects them.

- A **tick** grows with a gateway's open streams. An idle gateway has none, and sends at once.
- It is twice as long while the event loop takes over BUSY_CPU_SHARE of a core, where the alternative is to refuse.
- A first token never waits, and neither does one that the wait would make late.
- Ticks are MAX_TICK_S times a power of two, and end at its multiples in Unix time, plus one of a few **phases** that
  depends on the link. So a gateway wakes once for many links, yet no second's tokens block its loop in one burst.
  A wrong clock only loses that gain.
- Heartbeats leave HEARTBEAT_LEAD_S before the end of a tick. They carry the acknowledgements, and their replies share
  the tick's write. A busy event loop sends only those before its doubled ticks. So a link has one write per tick in
  each direction. See journal/gateway-cpu.md.
"""

import asyncio
import math
import time
from collections.abc import Callable

from shardex.clock import compute_phase, get_tick_delay_s
from shardex.gateway.streams.messages import HEARTBEAT_INTERVAL_S

MAX_UNPACED_STREAM_COUNT = 16
TICK_PER_STREAM_S = 0.001
MAX_TICK_S = HEARTBEAT_INTERVAL_S
MAX_BUSY_TICK_S = 2 * MAX_TICK_S
BUSY_CPU_SHARE = 0.35
CPU_WINDOW_S = 2.0
# No token waits until it is nearer to its deadline. This covers the way from the client to the front end, and back from
# the end of a tick through two busy event loops. A stream with little lead takes that risk at every tick.
DELIVERY_TIME_S = 0.7
PHASES_S = tuple(index * MAX_BUSY_TICK_S / 4 for index in range(4))
HEARTBEAT_LEAD_S = 0.125
MAX_REPLY_DELAY_S = 0.25  # Of a heartbeat's reply. It must arrive before the next heartbeat is due.


def compute_tick_s(stream_count: int) -> float:
    """Return the tick that is nearest to TICK_PER_STREAM_S for each stream beyond MAX_UNPACED_STREAM_COUNT."""
    if stream_count <= MAX_UNPACED_STREAM_COUNT:
        return 0.0
    exponent = round(math.log2(TICK_PER_STREAM_S * (stream_count - MAX_UNPACED_STREAM_COUNT) / MAX_TICK_S))
    return math.ldexp(MAX_TICK_S, min(0, exponent))


def select_phase_s(frontend_id: str, scheduler_id: str) -> float:
    return PHASES_S[int(len(PHASES_S) * compute_phase(frontend_id + scheduler_id))]


def get_heartbeat_delay_s(phase_s: float) -> float:
    """Return the time until the next heartbeat. It has a minimum, because a timer may fire early."""
    min_delay_s = HEARTBEAT_INTERVAL_S / 4
    return min_delay_s + get_tick_delay_s(HEARTBEAT_INTERVAL_S, time.time() - phase_s + HEARTBEAT_LEAD_S + min_delay_s)


def precedes_busy_tick(phase_s: float) -> bool:
    """Return whether a heartbeat that is sent now is the last before the end of the longest tick."""
    return get_tick_delay_s(MAX_BUSY_TICK_S, time.time() - phase_s - HEARTBEAT_LEAD_S) <= HEARTBEAT_INTERVAL_S


class LoadMeter:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._is_busy = False
        self._measured_at_s, self._cpu_time_s = self._loop.time(), time.thread_time()

    def is_busy(self) -> bool:
        """Return whether this thread took over BUSY_CPU_SHARE of a core in the last window of CPU_WINDOW_S or more."""
        if (elapsed_s := self._loop.time() - self._measured_at_s) >= CPU_WINDOW_S:
            cpu_time_s = time.thread_time()
            self._is_busy = cpu_time_s - self._cpu_time_s > BUSY_CPU_SHARE * elapsed_s
            self._measured_at_s, self._cpu_time_s = self._measured_at_s + elapsed_s, cpu_time_s
        return self._is_busy


class Ticker:
    """One timer for all of a gateway's links with one phase."""

    def __init__(self, count_streams: Callable[[], int], phase_s: float = 0.0) -> None:
        self._phase_s = phase_s
        self._count_streams = count_streams
        self._callbacks: list[Callable[[], None]] = []
        self._ends_at_s = 0.0  # On the event loop's clock.
        self._loop = asyncio.get_running_loop()
        self._meter = LoadMeter()

    def add_callback(self, callback: Callable[[], None]) -> None:
        """Call `callback` once, at the end of the tick."""
        if not self._callbacks:
            if tick_s := compute_tick_s(self._count_streams()):
                delay_s = get_tick_delay_s(2 * tick_s if self._meter.is_busy() else tick_s, time.time() - self._phase_s)
                self._ends_at_s = self._loop.time() + delay_s
                self._loop.call_later(delay_s, self._end_tick)
            else:
                self._loop.call_soon(self._end_tick)
        self._callbacks.append(callback)

    def get_remaining_s(self) -> float:
        """Return how long the latest callback waits."""
        return max(0.0, self._ends_at_s - self._loop.time())

    def _end_tick(self) -> None:
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback()
