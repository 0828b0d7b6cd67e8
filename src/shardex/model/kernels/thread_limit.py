"""Adapts the number of threads per pass to the cores that the process really gets.

Threads that wait for a preempted one spin, and repeat its task. So on shared cores fewer threads are faster.
"""

_WINDOW_S = 0.05
_MIN_UTILIZATION = 0.65
# After a reduction, more threads are tried once this share of the contention's duration so far has passed.
_BACKOFF_SHARE = 1 / 8
_MAX_BACKOFF_S = 3.0


class ThreadLimit:
    """`thread_count` is in [1, `max_thread_count`]. Concurrent updates may be lost, which only delays adaptation."""

    core_share = 1.0  # Of the process's cores that one pass may use; see `member/lockstep.py`.

    def __init__(self, max_thread_count: int) -> None:
        self.thread_count = self._max_thread_count = max_thread_count
        self._duration_s = self._thread_time_s = self._cpu_time_s = 0.0
        self._contended_since_s: float | None = None
        self._increase_at_s = self._expires_at_s = 0.0

    def get_thread_count(self, now_s: float) -> int:
        """A reduction expires once the process has been idle for as long as the contention had lasted."""
        if now_s > self._expires_at_s:
            self.thread_count = self._max_thread_count
        return self.thread_count

    def record_pass(self, thread_count: int, duration_s: float, cpu_time_s: float, ended_at_s: float) -> None:
        """`cpu_time_s` is what all `thread_count` threads used in `duration_s`."""
        self._duration_s += duration_s
        self._thread_time_s += thread_count * duration_s
        self._cpu_time_s += cpu_time_s
        self._expires_at_s = 2 * ended_at_s - (self._contended_since_s or ended_at_s)
        if (window_s := self._duration_s) < _WINDOW_S:
            return
        if self._cpu_time_s < _MIN_UTILIZATION * self._thread_time_s:
            if self._contended_since_s:  # A first window may be one pass that waited for page faults.
                self.thread_count = max(min(round(self._cpu_time_s / window_s), self.thread_count), 1)
            since_s = self._contended_since_s = self._contended_since_s or ended_at_s
            self._increase_at_s = ended_at_s + min(_BACKOFF_SHARE * (ended_at_s - since_s), _MAX_BACKOFF_S)
        elif self.thread_count == self._max_thread_count:
            self._contended_since_s = None
        elif ended_at_s >= self._increase_at_s:
            self.thread_count = min(2 * self.thread_count, self._max_thread_count)
        self._duration_s = self._thread_time_s = self._cpu_time_s = 0.0
