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
- A claim may arrive late. So the window also counts the jobs since the claims were last read from the store.

A check of unknown lag must not stop a model, however long it takes. So windows end at MAX_LAG_JOB_COUNT minus a
**reserve**, whose jobs a scheduler must count in the store before it starts them. For example, a scheduler crashes
with at most 336 jobs past a check. Its successor may start 64 more, and the next successor only the rest of those.
"""

import math
from collections.abc import Hashable
from typing import NamedTuple

from shardex.audit.rates import MAX_LAG_JOB_COUNT

MIN_WINDOW_JOB_COUNT = 64
# A skipped job pays at most 7 colluding followers, so the forfeited stake exceeds what this share of it can gain.
WINDOW_STAKE_SHARE = 1 / 8
RENEWAL_JOB_COUNT = MIN_WINDOW_JOB_COUNT // 4
RESERVE_SHARE = MIN_WINDOW_JOB_COUNT / MAX_LAG_JOB_COUNT
_GRANTED_UTILIZATION = 0.99  # Of a window that has room only by a grant from its reserve.


class Claim(NamedTuple):
    """What one gateway tells the others about a member."""

    is_exclusive: bool  # It owns the member, or has an open check of it.
    running_count: int = 0
    is_guest: bool = False  # It only has checks of the member, and does not receive the other gateways' claims.
    is_check_only: bool = False  # It is exclusive, but starts no job of the member, so another may use the reserve.


class _CheckOffset(NamedTuple):
    ended_count: int  # Before the checked job.
    ended_credit: int  # Including the checked job.
    running_count: int  # The other jobs that were running then.


class _ForeignClaim(NamedTuple):
    is_exclusive: bool
    is_check_only: bool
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
        self.reserve_job_count = 0
        self.granted_job_count = 0  # Of the reserve: counted in the store, and not started yet.
        self._ended_count = 0
        self._confirmed_count = math.inf  # `_ended_count` before the latest read of the claims.
        self._ended_credit = 0
        self._stake_credit = 0
        self._open_checks: dict[Hashable, _CheckOffset] = {}  # Oldest first.
        self._blocking_check_ids: set[Hashable] = set()
        self._uncounted_check_ids: set[Hashable] = set()  # Their lag is unknown.
        self._exclusive_check_ids: set[Hashable] = set()  # Open when it left, so only its reserve has run since.
        self._foreign_claims: dict[Hashable, _ForeignClaim] = {}  # By gateway.

    def update_limits(self, stake_credit: int, passed_check_count: int) -> None:
        self._stake_credit = stake_credit
        self.passed_check_count = max(self.passed_check_count, passed_check_count)

    def get_lag(self, max_offset: float = math.inf) -> float:
        """Return the number of jobs that are running, or ended no earlier than the oldest unresolved check.

        The jobs that ended after the first `max_offset` count in any case.
        """
        if self._uncounted_check_ids:
            return math.inf
        running_count = self.running_count
        offset: float = next(iter(self._open_checks.values())).ended_count if self._open_checks else self._ended_count
        for claim in self._foreign_claims.values():
            running_count += claim.running_count
            offset = min(offset, claim.covered.ended_count if claim.covered else -math.inf)
        return running_count + self._ended_count - min(offset, max_offset)

    def get_utilization(self) -> float:
        """Return the used fraction of the window, at most 1."""
        if self._blocking_check_ids:
            return 1.0
        utilization = self._get_lag_utilization()
        if self.granted_job_count and self._can_use_reserve():
            utilization = min(utilization, _GRANTED_UTILIZATION)
        return min(1.0, max(utilization, self._get_check_utilization()))

    def _get_lag_utilization(self) -> float:
        return self.get_lag(self._confirmed_count) / (MAX_LAG_JOB_COUNT - self.reserve_job_count)

    def _get_check_utilization(self) -> float:
        utilization = 0.0
        offsets = [next(iter(self._open_checks.values()))] if self._open_checks else []
        if self._foreign_claims:
            offsets += [claim.covered for claim in self._foreign_claims.values() if claim.covered]
        for oldest in offsets:
            job_fraction = (self._ended_count - oldest.ended_count - 1) / (MIN_WINDOW_JOB_COUNT + oldest.running_count)
            max_credit = WINDOW_STAKE_SHARE * self._stake_credit or 1
            utilization = max(utilization, min(job_fraction, (self._ended_credit - oldest.ended_credit) / max_credit))
        return utilization

    def _can_use_reserve(self) -> bool:
        """Any other claim of unknown lag may be that of a scheduler that still starts jobs."""
        return all(claim.covered or claim.is_check_only for claim in self._foreign_claims.values())

    def needs_grant(self) -> bool:
        """Return whether the member has no room, and a grant from its reserve would give it some."""
        is_limited = self._blocking_check_ids or self._get_check_utilization() >= 1
        return not (is_limited or self.has_room()) and self._can_use_reserve()

    def can_restore_reserve(self) -> bool:
        """Return whether the lag, with every job of the reserve that it includes, leaves a whole reserve."""
        has_uncounted_jobs = self._blocking_check_ids or not self._exclusive_check_ids.isdisjoint(self._open_checks)
        return not has_uncounted_jobs and self._get_lag_utilization() <= 1

    def share_with_successors(self) -> None:
        """Keep a reserve, and from now on limit the jobs since the latest `confirm_claims`."""
        self.reserve_job_count = round(RESERVE_SHARE * MAX_LAG_JOB_COUNT)
        self._confirmed_count = self._ended_count

    def count_unconfirmed_jobs(self) -> float:
        return self._ended_count - self._confirmed_count

    def confirm_claims(self, job_count: float) -> None:
        """The claims were read from the store after `count_unconfirmed_jobs` returned `job_count`."""
        self._confirmed_count = min(self._ended_count, self._confirmed_count + job_count)

    def has_room(self) -> bool:
        return self.get_utilization() < 1

    def get_pause_cause(self) -> str:
        """Name what fills the window: one check that blocks it, another gateway's claim, or the number of jobs."""
        has_check = self._blocking_check_ids or self._uncounted_check_ids
        return "check" if has_check else "claim" if self._foreign_claims else "jobs"

    def start_job(self) -> None:
        if self.granted_job_count and self._get_lag_utilization() >= 1:
            self.granted_job_count -= 1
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

    def open_uncounted_check(self, check_id: Hashable) -> None:
        """Allow only the jobs of the reserve until `resolve_check(check_id)`."""
        self._uncounted_check_ids.add(check_id)

    def start_ownership(self) -> None:
        """Fill the window with each check that has opened while another gateway was the member's scheduler."""
        self._uncounted_check_ids |= self._open_checks.keys() - self._exclusive_check_ids

    def end_ownership(self) -> None:
        self._exclusive_check_ids, self._confirmed_count = set(self._open_checks), math.inf

    def resolve_check(self, check_id: Hashable) -> None:
        self._open_checks.pop(check_id, None)
        self._blocking_check_ids.discard(check_id)
        self._uncounted_check_ids.discard(check_id)

    def create_claim(self, stored: Claim | None = None) -> Claim | None:
        """Return the claim of a gateway that does not own the member, or None if it has nothing left to count.

        Return `stored`, its current claim, while that still bounds the member's lag closely.
        """
        is_full = bool(self._blocking_check_ids or self._uncounted_check_ids)
        has_check = is_full or bool(self._open_checks)
        if not (has_check or self.running_count):
            return None
        if stored and (ended_count := stored.running_count - self.running_count) >= 0:
            if self._open_checks and not (stored.is_exclusive or is_full):
                return stored
            if stored.is_exclusive == stored.is_check_only == has_check and ended_count < RENEWAL_JOB_COUNT:
                return stored
        is_guest = not self.running_count and (stored is None or stored.is_guest)
        return Claim(has_check, self.running_count, is_guest, is_check_only=has_check)

    def create_renewal(self, stored: Claim | None = None) -> Claim | None:
        """Return the answer to a request for a renewal, or None if that must wait for a verdict."""
        if stored and stored.is_check_only:  # A scheduler that has joined since does not know that.
            return self.create_claim(stored)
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
        Then it counts from the latest read of the claims, which lacked it, and at least RENEWAL_JOB_COUNT jobs.
        """
        previous = self._foreign_claims.pop(gateway_id, None)
        running_count = self.running_count + max(each.running_count if each else 0 for each in (previous, claim))
        received = _CheckOffset(self._ended_count, self._ended_credit, running_count)
        if previous:  # Its jobs that have ended since count against this gateway's checks.
            self._ended_count += max(0, previous.running_count - (claim.running_count if claim else 0))
        if claim:
            late_count = int(max(RENEWAL_JOB_COUNT, self.count_unconfirmed_jobs()))
            sent = _CheckOffset(received.ended_count - late_count, received.ended_credit, running_count + late_count)
            covered = previous.received if previous else sent if is_recent else None
            covered = None if claim.is_exclusive else covered
            self._foreign_claims[gateway_id] = _ForeignClaim(
                claim.is_exclusive, claim.is_check_only, claim.running_count, received, covered
            )
