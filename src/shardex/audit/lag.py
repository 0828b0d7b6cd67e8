"""The window: the work that a member may do past its oldest unresolved check, in jobs and in credit."""

from collections.abc import Hashable
from typing import NamedTuple

from shardex.audit.rates import MAX_LAG_JOB_COUNT

INITIAL_WINDOW_JOB_COUNT = 64
WINDOW_JOB_COUNT_PER_PASSED_CHECK = 8


def compute_lag_share(gateway_count: int) -> int:
    """Return one gateway's share of the bound. One extra share covers a dead gateway's unadopted checks."""
    return max(1, MAX_LAG_JOB_COUNT // (gateway_count + 1))


class _CheckOffset(NamedTuple):
    ended_count: int  # Before the checked job.
    ended_credit: int  # Including the checked job.


class LagWindow:
    """One member's jobs at one gateway."""

    def __init__(self) -> None:
        self.running_count = 0
        self.passed_check_count = 0
        self._ended_count = 0
        self._ended_credit = 0
        self._stake_credit = 0
        self._gateway_count = 1
        self._open_checks: dict[Hashable, _CheckOffset] = {}  # Oldest first.

    def update_limits(self, gateway_count: int, stake_credit: int, passed_check_count: int) -> None:
        self._gateway_count = gateway_count
        self._stake_credit = stake_credit
        self.passed_check_count = max(self.passed_check_count, passed_check_count)

    def get_lag(self) -> int:
        """Return the number of jobs that are running, or ended no earlier than the oldest unresolved check."""
        if not self._open_checks:
            return self.running_count
        return self.running_count + self._ended_count - next(iter(self._open_checks.values())).ended_count

    def get_utilization(self, credit: int) -> float:
        """Return the used fraction of the tighter limit, for a next job of `credit`."""
        job_fraction = self.get_lag() / compute_lag_share(self._gateway_count)
        if not self._open_checks:
            return job_fraction
        lag_credit = self._ended_credit - next(iter(self._open_checks.values())).ended_credit
        job_count = INITIAL_WINDOW_JOB_COUNT + WINDOW_JOB_COUNT_PER_PASSED_CHECK * self.passed_check_count
        return max(job_fraction, lag_credit * self._gateway_count / (self._stake_credit + job_count * max(1, credit)))

    def has_room(self, credit: int) -> bool:
        return self.get_utilization(credit) < 1

    def start_job(self) -> None:
        self.running_count += 1

    def end_job(self, check_id: Hashable | None, credit: int = 0) -> None:
        """End a running job that computed `credit` of work; `check_id` names its check, if it has one."""
        self.running_count -= 1
        self._ended_credit += credit
        if check_id is not None:
            self._open_checks[check_id] = _CheckOffset(self._ended_count, self._ended_credit)
        self._ended_count += 1

    def adopt_check(self, check_id: Hashable) -> None:
        """Take over another gateway's check. Its lag is unknown, so the window is full until it is resolved."""
        self._open_checks = {check_id: _CheckOffset(-MAX_LAG_JOB_COUNT, 0), **self._open_checks}

    def resolve_check(self, check_id: Hashable) -> None:
        self._open_checks.pop(check_id, None)
