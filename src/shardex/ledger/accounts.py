"""The state of one account and of one member. Credit fields are cumulative unless stated otherwise."""

import bisect
from collections.abc import Iterable
from operator import attrgetter

from msgspec import Struct

SETTLEMENT_JOB_COUNT = 2000
SETTLEMENT_AGE_S = 24 * 3600
TRANCHE_DURATION_S = 3600


class Funding(Struct, gc=False):
    """The part of an account that operators and gateways change by compare-and-swap."""

    granted_credit: int = 0
    withdrawn_credit: int = 0


class Account(Struct, array_like=True):
    """The part of an account that only settlement changes."""

    settled_credit: int = 0  # For the treasury: the fees of full verification.
    refunded_credit: int = 0
    spent_credit: int = 0
    returned_credit: int = 0
    allowances: dict[str, int] = {}  # The current allowance of each writer.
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
        return funding.granted_credit + self.settled_credit + self.refunded_credit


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
    passed_check_count: int = 0

    @property
    def pending_credit(self) -> int:
        return sum(tranche.credit for tranche in self.tranches)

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
