"""The state of one account and of one member. Credit fields are cumulative unless stated otherwise."""

import bisect
from collections.abc import Iterable
from operator import attrgetter

from msgspec import Struct

SETTLEMENT_JOB_COUNT = 2000
SETTLEMENT_AGE_S = 24 * 3600
SUPERVISION_JOB_COUNT = 2000
PERMANENT_SUPERVISION_COUNT = 3
TRANCHE_DURATION_S = 3600
# The number of jobs that one failed check stands for. It must be at least 1.5 / the lowest detection rate, which is
# 1 / 15; journal/coalitions.md derives that.
FINE_FACTOR = 25


class Funding(Struct, gc=False):
    """The part of an account that operators and gateways change by compare-and-swap."""

    granted_credit: int = 0
    withdrawn_credit: int = 0


class Account(Struct, array_like=True):
    """The part of an account that only settlement changes."""

    settled_credit: int = 0  # For the treasury: fees and fines.
    refunded_credit: int = 0
    spent_credit: int = 0
    returned_credit: int = 0
    allowances: dict[str, int] = {}  # The current allowance of each writer.
    fined_credit: int = 0  # The part of `settled_credit` that paid fines to the treasury.
    payer_number: int | None = None  # Its index in `Books.payer_ids`, from its first recorded payment.

    def compute_balance(self, funding: Funding) -> int:
        return self._compute_income(funding) - self.spent_credit

    def compute_deposits(self, funding: Funding) -> int:
        return self._compute_income(funding) + self.returned_credit

    def compute_withdrawable_credit(self, funding: Funding) -> int:
        return self.compute_deposits(funding) - funding.withdrawn_credit

    def add_allowance(self, writer_id: str, credit: int) -> None:
        if allowance := self.allowances.pop(writer_id, 0) + credit:
            self.allowances[writer_id] = allowance

    def _compute_income(self, funding: Funding) -> int:
        return funding.granted_credit + self.settled_credit - self.fined_credit + self.refunded_credit


class Tranche(Struct, array_like=True, gc=False):
    """Consecutive paid jobs of a member, which settle together."""

    last_revision: int
    last_ended_at_s: int
    job_count: int = 0
    credit: int = 0
    open_check_count: int = 0


class Member(Struct, array_like=True):
    job_count: int = 0  # Screens excluded.
    tranches: list[Tranche] = []  # The pending credit, oldest first.
    settled_revision: int = 0  # The jobs committed at or before this revision are settled.
    voided_revision: int | None = None  # The revision at which the conviction was applied.
    voided_credit: int = 0
    unrefunded_credit: int = 0  # Voided credit that has not reached its requesters yet.
    supervised_job_count: int = 0  # The paid jobs that remain until supervision ends.
    supervision_count: int = 0
    owed_credit: int = 0  # The fines that remain to be collected from credit as it settles.
    voided_fine_credit: int = 0  # A convicted member's fines. They count against `voided_credit`, and are not owed.
    # The payments for later jobs are recorded. A settler that records none drops this field, which resets it to None.
    unindexed_revision: int | None = None

    @property
    def has_indexed_payers(self) -> bool:
        """Whether the payments for all of its pending or voided jobs are recorded."""
        return self.unindexed_revision is not None and self.unindexed_revision <= self.settled_revision

    @property
    def pending_credit(self) -> int:
        return sum(tranche.credit for tranche in self.tranches)

    @property
    def stake_credit(self) -> int:
        """The pending or voided credit that no fine has claimed. A conviction does not change it."""
        return max(0, self.pending_credit + self.voided_credit - self.owed_credit - self.voided_fine_credit)

    @property
    def is_supervision_permanent(self) -> bool:
        return self.voided_revision is None and self.supervision_count >= PERMANENT_SUPERVISION_COUNT

    @property
    def is_supervised(self) -> bool:
        return self.is_supervision_permanent or (self.voided_revision is None and self.supervised_job_count > 0)

    def add_fine(self, credit: int) -> None:
        if self.voided_revision is None:
            self.owed_credit += credit
        else:
            self.voided_fine_credit += credit

    def start_supervision(self) -> None:
        # One crash makes several jobs unverifiable, so a fault during supervision only prolongs it.
        self.supervision_count += not self.is_supervised
        self.supervised_job_count = SUPERVISION_JOB_COUNT

    def lift_supervision(self) -> None:
        self.supervision_count = self.supervised_job_count = self.owed_credit = 0

    def get_open_tranche(self, revision: int, ended_at_s: int, max_job_count: int) -> Tranche:
        """Return the tranche for a new job. A revision never spans two, so it identifies a job's tranche."""
        if self.tranches:
            tranche = self.tranches[-1]
            is_same_period = ended_at_s // TRANCHE_DURATION_S <= tranche.last_ended_at_s // TRANCHE_DURATION_S
            if (tranche.job_count < max_job_count and is_same_period) or tranche.last_revision == revision:
                tranche.last_revision = revision
                tranche.last_ended_at_s = max(tranche.last_ended_at_s, ended_at_s)
                return tranche
        self.tranches.append(Tranche(revision, ended_at_s))
        return self.tranches[-1]

    def find_tranche(self, revision: int) -> Tranche:
        return self.tranches[bisect.bisect_left(self.tranches, revision, key=attrgetter("last_revision"))]

    def settle_tranches(self, now_s: float) -> int:
        """Remove the tranches that can settle, and return their credit."""
        mature_count = self._count_mature_tranches(now_s)
        if not mature_count:
            return 0
        mature = self.tranches[:mature_count]
        credit = sum(tranche.credit for tranche in mature)
        if self.is_supervised:
            # Merging bounds the size of a permanently supervised member's state.
            mature[-1].credit = credit
            del self.tranches[: mature_count - 1]
            return 0
        self.settled_revision = mature[-1].last_revision
        del self.tranches[:mature_count]
        return credit

    def _count_mature_tranches(self, now_s: float) -> int:
        later_job_count = 0  # Jobs after the current tranche and before the first open check.
        has_open_check = False
        for tranche in self.tranches:
            if tranche.open_check_count:
                has_open_check = True
                break
            later_job_count += tranche.job_count
        for index, tranche in enumerate(self.tranches):
            later_job_count -= tranche.job_count
            is_old = not has_open_check and now_s >= tranche.last_ended_at_s + SETTLEMENT_AGE_S
            if later_job_count < SETTLEMENT_JOB_COUNT and not is_old:
                return index
        return len(self.tranches)


def compute_treasury_funding(fundings: Iterable[Funding]) -> Funding:
    """The treasury is the other side of every grant."""
    return Funding(-sum(funding.granted_credit for funding in fundings))
