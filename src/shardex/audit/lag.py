"""The window: the work that a member may do past its oldest unresolved check. journal/audit-window.md derives it."""

import bisect
import collections
import math
from collections.abc import Hashable
from typing import NamedTuple

from shardex.audit.rates import MAX_LAG_JOB_COUNT

MIN_WINDOW_JOB_COUNT = 64
# A skipped job pays at most 7 colluding followers, so the forfeited stake exceeds what this share of it can gain.
WINDOW_STAKE_SHARE = 1 / 8


def compute_lag_share(gateway_count: int) -> int:
    """Return one gateway's share of the bound. One extra share covers a dead gateway's unadopted checks."""
    return max(1, MAX_LAG_JOB_COUNT // (gateway_count + 1))


class _CheckOffset(NamedTuple):
    ended_count: int  # Before the checked job.
    ended_credit: int  # Including the checked job.


class LagWindow:
    """One member's jobs at one gateway.

    Ended jobs may reach MIN_WINDOW_JOB_COUNT, or WINDOW_STAKE_SHARE of the stake if that is more. Ended and running
    jobs together never exceed MAX_LAG_JOB_COUNT. The gateways divide each limit equally.
    """

    def __init__(self) -> None:
        self.running_count = 0
        self.passed_check_count = 0
        self._ended_count = 0
        self._ended_credit = 0
        self._stake_credit = 0
        self._gateway_count = 1
        self._open_checks: dict[Hashable, _CheckOffset] = {}  # Oldest first.
        self._end_times_s: collections.deque[float] = collections.deque(maxlen=MAX_LAG_JOB_COUNT)
        self._remote_ended_counts: dict[Hashable, int] = {}  # At the end of each job that another gateway checks.
        self._blocking_check_ids: set[Hashable] = set()

    def update_limits(self, gateway_count: int, stake_credit: int, passed_check_count: int) -> None:
        self._gateway_count = gateway_count
        self._stake_credit = stake_credit
        self.passed_check_count = max(self.passed_check_count, passed_check_count)

    def get_lag(self) -> int:
        """Return the number of jobs that are running, or ended no earlier than the oldest unresolved check."""
        if not self._open_checks:
            return self.running_count
        ended_count = next(iter(self._open_checks.values())).ended_count
        if self._remote_ended_counts:
            ended_count = min(ended_count, *self._remote_ended_counts.values())
        return self.running_count + self._ended_count - ended_count

    def get_utilization(self) -> float:
        """Return the used fraction of the window."""
        if self._blocking_check_ids:
            return 1.0
        lag_fraction = self.get_lag() / compute_lag_share(self._gateway_count)
        if not self._open_checks:
            return lag_fraction
        oldest = next(iter(self._open_checks.values()))
        job_fraction = (self._ended_count - oldest.ended_count - 1) / MIN_WINDOW_JOB_COUNT
        credit_fraction = (self._ended_credit - oldest.ended_credit) / (WINDOW_STAKE_SHARE * self._stake_credit or 1)
        return max(lag_fraction, self._gateway_count * min(job_fraction, credit_fraction))

    def has_room(self) -> bool:
        return self.get_utilization() < 1

    def start_job(self) -> None:
        self.running_count += 1

    def end_job(self, check_id: Hashable | None, credit: int = 0, now_s: float = 0.0) -> None:
        """End a running job that computed `credit` of work; `check_id` names its check, if it has one."""
        self.running_count -= 1
        self._ended_credit += credit
        if check_id is not None:
            self._open_checks[check_id] = _CheckOffset(self._ended_count, self._ended_credit)
        self._ended_count += 1
        self._end_times_s.append(now_s)

    def add_remote_check(self, check_id: Hashable, ended_at_s: float = math.inf) -> None:
        """Count later jobs against another gateway's check; for MAX_LAG_JOB_COUNT, all since its job's `ended_at_s`."""
        earlier_count = len(self._end_times_s) - bisect.bisect_left(self._end_times_s, ended_at_s)
        self._remote_ended_counts[check_id] = self._ended_count - earlier_count
        self._open_checks[check_id] = _CheckOffset(self._ended_count, self._ended_credit)

    def block_until_resolved(self, check_id: Hashable) -> None:
        """Keep the window full until `resolve_check(check_id)`."""
        self._blocking_check_ids.add(check_id)

    def resolve_check(self, check_id: Hashable) -> None:
        self._open_checks.pop(check_id, None)
        self._remote_ended_counts.pop(check_id, None)
        self._blocking_check_ids.discard(check_id)
