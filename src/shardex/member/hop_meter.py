"""Measures this member's hop; see `chain/hop_times.py`."""

import contextlib
import dataclasses
import math
import weakref

from shardex.chain.hop_times import HopTimes
from shardex.clock import get_monotonic_s
from shardex.transport.connection import Connection
from shardex.transport.flow_control import MAX_CLOCK_DRIFT

REPORT_INTERVAL_S = 1.0
_MAX_LINK_DELAY_S = 60.0  # A larger one is a step of the sender's clock.


@dataclasses.dataclass(slots=True)
class _Link:
    min_one_way_s: float  # Half of the shortest round trip.
    min_delay_s: float = math.inf  # Includes the offset between the two clocks.


class HopMeter:
    """`current` has the sums since the latest report."""

    def __init__(self) -> None:
        self.current = HopTimes()
        self._report_at_s = 0.0
        self._reported = HopTimes()
        self._links = weakref.WeakKeyDictionary[Connection, _Link]()
        self._excess_delay_s = 0.0  # The part of `current.link_s` above the links' minimum.
        self._run_delay_s = _read_run_delay_s()

    def get_totals(self) -> HopTimes:
        """Return the sums as of the latest report. Any thread may call this."""
        return self._reported

    def record_frame(self, source: Connection, sent_at_s: float) -> None:
        """The clocks are not synchronized, so a frame's delay is its excess over the link's fastest frame."""
        link = self._links.get(source) or self._links.setdefault(source, _Link(source.read_min_round_trip_s() / 2))
        delay_s = source.received_at_s - sent_at_s * (1 + MAX_CLOCK_DRIFT)
        if not 0 <= delay_s - link.min_delay_s < _MAX_LINK_DELAY_S:
            link.min_delay_s = delay_s
        self._excess_delay_s += delay_s - link.min_delay_s
        self.current.link_s += delay_s - link.min_delay_s + link.min_one_way_s
        self.current.frame_count += 1

    def record_pass(
        self, gateway: Connection, queued_s: float, duration_s: float, cpu_time_s: float, is_prefill: bool = False
    ) -> None:
        """End a pass, and report to `gateway` if that is due. A timer would wake the process.

        Reading a thread's CPU clock lets Linux end an expired time slice, which would hold finished outputs back until
        the next one. So `cpu_time_s` is read after they are sent, and counts only up to the computation's `duration_s`.
        """
        times, compute_s = self.current, min(cpu_time_s, duration_s)
        times.pass_count += 1
        times.queued_s += max(0.0, queued_s)
        times.compute_s += compute_s
        times.core_wait_s += duration_s - compute_s
        if is_prefill:
            times.prefill_compute_s += compute_s
        if (now_s := get_monotonic_s()) >= self._report_at_s:
            self._send_report(gateway, now_s)

    def record_spooling(self, started_at_s: float) -> float:
        """Return the time."""
        now_s = get_monotonic_s()
        self.current.spool_s += now_s - started_at_s
        return now_s

    def _send_report(self, gateway: Connection, now_s: float) -> None:
        """A frame is read only once this process has a core, so that wait is moved out of the link's time."""
        report, previous_delay_s, self._run_delay_s = self.current, self._run_delay_s, _read_run_delay_s()
        wake_up_s = min(self._excess_delay_s, max(0.0, self._run_delay_s - previous_delay_s - report.core_wait_s))
        report.link_s = max(0.0, report.link_s - wake_up_s)
        report.core_wait_s += wake_up_s
        gateway.send(report)
        self._reported += report
        self.current, self._excess_delay_s, self._report_at_s = HopTimes(), 0.0, now_s + REPORT_INTERVAL_S


def _read_run_delay_s() -> float:
    """Return the time that this thread has spent in Linux's run queues, or 0 on another system."""
    with contextlib.suppress(OSError), open("/proc/thread-self/schedstat", "rb", buffering=0) as file:
        return int(file.read(128).split()[1]) / 1e9
    return 0.0
