"""The bound on the jobs that a member may do past its oldest unresolved check."""

from collections.abc import Hashable

from shardex.audit.rates import MAX_LAG_JOB_COUNT


def compute_lag_share(gateway_count: int) -> int:
    """Return one gateway's share of the bound. One extra share covers a dead gateway's unadopted checks."""
    return max(1, MAX_LAG_JOB_COUNT // (gateway_count + 1))


class LagWindow:
    """One member's jobs at one gateway."""

    __slots__ = ("_ended_count", "_open_checks", "running_count")

    def __init__(self) -> None:
        self.running_count = 0
        self._ended_count = 0
        self._open_checks: dict[Hashable, int] = {}  # The number of jobs that ended earlier, oldest check first.

    def get_lag(self) -> int:
        """Return the number of jobs that are running, or ended no earlier than the oldest unresolved check."""
        if not self._open_checks:
            return self.running_count
        return self.running_count + self._ended_count - next(iter(self._open_checks.values()))

    def start_job(self) -> None:
        self.running_count += 1

    def end_job(self, check_id: Hashable | None) -> None:
        """End a running job; `check_id` names its check, if it has one."""
        self.running_count -= 1
        if check_id is not None:
            self._open_checks[check_id] = self._ended_count
        self._ended_count += 1

    def adopt_check(self, check_id: Hashable) -> None:
        """Take over another gateway's check. Its lag is unknown, so the window is full until it is resolved."""
        self._open_checks = {check_id: -MAX_LAG_JOB_COUNT, **self._open_checks}

    def resolve_check(self, check_id: Hashable) -> None:
        self._open_checks.pop(check_id, None)
