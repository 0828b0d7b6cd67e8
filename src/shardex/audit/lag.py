"""The window: the work that a member may do past its oldest unresolved check. journal/audit-window.md derives it.

Only a member's scheduler starts its jobs, so one window counts them all. After a change of scheduler, other gateways
may still have jobs or checks of the member. They announce those as claims, which the new window counts:

- An exclusive claim has an open check. It fills the window, because the member's lag since that check is unknown here.
- A claim of running jobs counts them. Any of them may end with a draw before its gateway renews the claim, so the
  window also counts every job that ends here meanwhile, as it would past a check of its own.
- Such a claim is renewed on request, which the new scheduler makes after RENEWAL_JOB_COUNT jobs. A draw needs no
  write, because the window already counts from before it. The renewal then waits for the verdict.
- A gateway has not counted the jobs that ran elsewhere past such a draw. So that check fills its own window if it
  becomes the member's scheduler.
"""

import math
from collections.abc import Hashable
from typing import NamedTuple

from shardex.audit.rates import MAX_LAG_JOB_COUNT

MIN_WINDOW_JOB_COUNT = 64
# A skipped job pays at most 7 colluding followers, so the forfeited stake exceeds what this share of it can gain.
WINDOW_STAKE_SHARE = 1 / 8
RENEWAL_JOB_COUNT = MIN_WINDOW_JOB_COUNT // 4


class Claim(NamedTuple):
    """What one gateway tells the others about a member."""

    is_exclusive: bool  # It owns the member, or has an open check of it.
    running_count: int = 0
    is_guest: bool = False  # It only has checks of the member, and does not receive the other gateways' claims.


class _CheckOffset(NamedTuple):
    ended_count: int  # Before the checked job.
    ended_credit: int  # Including the checked job.
    running_count: int  # The other jobs that were running then.


class _ForeignClaim(NamedTuple):
    is_exclusive: bool
    running_count: int
    received: _CheckOffset  # When this renewal arrived.
    # When the previous renewal arrived, which is about when this one was made. It counts like an open check since then.
    # None fills the window.
    covered: _CheckOffset | None


class LagWindow:
    """One member's jobs at one gateway.

    Ended jobs may reach MIN_WINDOW_JOB_COUNT plus those that were running when the check opened, or WINDOW_STAKE_SHARE
    of the stake if that is more. A neighbour's failure ends all running jobs at once, and their streams need the member
    again. Ended and running jobs together never exceed MAX_LAG_JOB_COUNT.
    """

    def __init__(self) -> None:
        self.running_count = 0
        self.passed_check_count = 0
        self._ended_count = 0
        self._ended_credit = 0
        self._stake_credit = 0
        self._open_checks: dict[Hashable, _CheckOffset] = {}  # Oldest first.
        self._blocking_check_ids: set[Hashable] = set()
        self._exclusive_check_ids: set[Hashable] = set()  # Open when the member left, so it has had no job since.
        self._foreign_claims: dict[Hashable, _ForeignClaim] = {}  # By gateway.

    def update_limits(self, stake_credit: int, passed_check_count: int) -> None:
        self._stake_credit = stake_credit
        self.passed_check_count = max(self.passed_check_count, passed_check_count)

    def get_lag(self) -> float:
        """Return the number of jobs that are running, or ended no earlier than the oldest unresolved check."""
        running_count = self.running_count
        offset: float = next(iter(self._open_checks.values())).ended_count if self._open_checks else self._ended_count
        for claim in self._foreign_claims.values():
            running_count += claim.running_count
            offset = min(offset, claim.covered.ended_count if claim.covered else -math.inf)
        return running_count + self._ended_count - offset

    def get_utilization(self) -> float:
        """Return the used fraction of the window, at most 1."""
        if self._blocking_check_ids:
            return 1.0
        utilization = self.get_lag() / MAX_LAG_JOB_COUNT
        offsets = [next(iter(self._open_checks.values()))] if self._open_checks else []
        if self._foreign_claims:
            offsets += [claim.covered for claim in self._foreign_claims.values() if claim.covered]
        for oldest in offsets:
            job_fraction = (self._ended_count - oldest.ended_count - 1) / (MIN_WINDOW_JOB_COUNT + oldest.running_count)
            max_credit = WINDOW_STAKE_SHARE * self._stake_credit or 1
            utilization = max(utilization, min(job_fraction, (self._ended_credit - oldest.ended_credit) / max_credit))
        return min(1.0, utilization)

    def has_room(self) -> bool:
        return self.get_utilization() < 1

    def get_pause_cause(self) -> str:
        """Name what fills the window: one check that blocks it, another gateway's claim, or the number of jobs."""
        return "check" if self._blocking_check_ids else "claim" if self._foreign_claims else "jobs"

    def start_job(self) -> None:
        self.running_count += 1

    def end_job(self, check_id: Hashable | None, credit: int = 0) -> None:
        """End a running job that computed `credit` of work; `check_id` names its check, if it has one."""
        self.running_count -= 1
        self._ended_credit += credit
        if check_id is not None:
            self.open_check(check_id)
        self._ended_count += 1

    def open_check(self, check_id: Hashable) -> None:
        """Count the member's jobs from now until `resolve_check(check_id)`."""
        self._open_checks[check_id] = _CheckOffset(self._ended_count, self._ended_credit, self.running_count)

    def block_until_resolved(self, check_id: Hashable) -> None:
        """Keep the window full until `resolve_check(check_id)`."""
        self._blocking_check_ids.add(check_id)

    def start_ownership(self) -> None:
        """Block the window with each check that has opened while another gateway was the member's scheduler."""
        self._blocking_check_ids |= self._open_checks.keys() - self._exclusive_check_ids

    def end_ownership(self) -> None:
        self._exclusive_check_ids = set(self._open_checks)

    def resolve_check(self, check_id: Hashable) -> None:
        self._open_checks.pop(check_id, None)
        self._blocking_check_ids.discard(check_id)

    def create_claim(self, stored: Claim | None = None) -> Claim | None:
        """Return the claim of a gateway that does not own the member, or None if it has nothing left to count.

        Return `stored`, its current claim, while that still bounds the member's lag closely.
        """
        has_check = bool(self._open_checks or self._blocking_check_ids)
        if not (has_check or self.running_count):
            return None
        if stored and (ended_count := stored.running_count - self.running_count) >= 0:
            if self._open_checks and not (stored.is_exclusive or self._blocking_check_ids):
                return stored
            if stored.is_exclusive == has_check and ended_count < RENEWAL_JOB_COUNT:
                return stored
        return Claim(has_check, self.running_count, not self.running_count and (stored is None or stored.is_guest))

    def create_renewal(self) -> Claim | None:
        """Return the answer to a request for a renewal, or None if that must wait for a verdict."""
        return None if self._open_checks else self.create_claim()

    def needs_renewal(self) -> bool:
        """Return whether the member's scheduler should ask for the renewal of another gateway's claim."""
        return any(
            claim.covered is None
            or self._ended_count - claim.received.ended_count >= RENEWAL_JOB_COUNT
            or self._ended_count - claim.covered.ended_count >= 2 * RENEWAL_JOB_COUNT
            for claim in self._foreign_claims.values()
            if not claim.is_exclusive
        )

    def apply_claim(self, gateway_id: Hashable, claim: Claim | None, is_recent: bool = False) -> None:
        """Count another gateway's new or renewed claim; None ends it.

        A new one fills the window until its first renewal, because its age is unknown, unless it `is_recent`.
        Then RENEWAL_JOB_COUNT jobs are taken to have ended during its delivery.
        """
        previous = self._foreign_claims.pop(gateway_id, None)
        running_count = self.running_count + max(each.running_count if each else 0 for each in (previous, claim))
        received = _CheckOffset(self._ended_count, self._ended_credit, running_count)
        if previous:  # Its jobs that have ended since count against this gateway's checks.
            self._ended_count += max(0, previous.running_count - (claim.running_count if claim else 0))
        if claim:
            sent = _CheckOffset(
                received.ended_count - RENEWAL_JOB_COUNT, received.ended_credit, running_count + RENEWAL_JOB_COUNT
            )
            covered = previous.received if previous else sent if is_recent else None
            covered = None if claim.is_exclusive else covered
            self._foreign_claims[gateway_id] = _ForeignClaim(claim.is_exclusive, claim.running_count, received, covered)
