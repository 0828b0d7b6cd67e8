"""The state of one account and of one member. Credit fields are cumulative unless stated otherwise."""

import bisect
import math
from collections.abc import Iterable, Mapping
from operator import attrgetter

from msgspec import Struct
from msgspec.structs import replace

from shardex.errors import VerificationError

SETTLEMENT_JOB_COUNT = 2000
SETTLEMENT_AGE_S = 24 * 3600
SETTLEMENT_BATCH_DURATION_S = 3600
# An interim record without a successor after this time is the last one of its request, whose gateway has crashed.
INTERIM_RECORD_TIMEOUT_S = 600
FENCED_CREDIT_TIMEOUT_S = 600  # For this long, an allowance that a fence has returned cannot be transferred.


class MissingSettlementBatchError(VerificationError):
    """A log refers to pending credit that the state lacks, so the checkpoint is corrupt."""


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
    payer_number: int | None = None  # Its index in `LedgerState.payer_ids`, from its first recorded payment.
    fenced_credit: int = 0  # What recent fences have returned; not cumulative.
    fenced_at_s: int = 0  # Unix time of the latest of them.
    borrowed_credit: int = 0  # What fenced writers charged without a withdrawal, for output that they had sent.
    pooled_credit: int = 0  # What writers have withdrawn for pools; see `pools`.
    pool_credit: int = 0  # What is left of that; not cumulative.
    pool_limit: int = 0  # From the pool's opening until its return.

    @property
    def has_pool(self) -> bool:
        return bool(self.pool_credit or self.pool_limit)

    @property
    def allowance_credit(self) -> int:
        return sum(self.allowances.values()) + self.pool_credit

    def compute_balance(self, funding: Funding) -> int:
        return self._compute_income(funding) - self.spent_credit

    def compute_deposits(self, funding: Funding) -> int:
        return self._compute_income(funding) + self.returned_credit - self.borrowed_credit

    def compute_debt(self, funding: Funding) -> int:
        """Return the part of `borrowed_credit` that the account's income does not cover yet."""
        return min(self.borrowed_credit, max(-self.compute_balance(funding), 0))

    def compute_withdrawable_credit(self, funding: Funding) -> int:
        return self.compute_deposits(funding) - funding.withdrawn_credit

    def add_allowance(self, writer_id: str, credit: int) -> None:
        if allowance := self.allowances.pop(writer_id, 0) + credit:
            self.allowances[writer_id] = allowance

    def get_fenced_credit(self, now_s: float) -> int:
        """Return the credit that a fenced gateway may still need for the requests that it has admitted."""
        return self.fenced_credit if now_s < self.fenced_at_s + FENCED_CREDIT_TIMEOUT_S else 0

    def return_allowance(self, writer_id: str, fenced_at_s: int) -> None:
        credit = self.allowances.pop(writer_id, 0)
        self.returned_credit += credit
        if fenced_at_s and (held_credit := credit + self.pool_limit):  # The writer may have unlogged draws.
            self.fenced_credit, self.fenced_at_s = self.get_fenced_credit(fenced_at_s) + held_credit, fenced_at_s

    def return_pool(self) -> None:
        self.returned_credit += self.pool_credit
        self.pool_credit = self.pool_limit = 0

    def _compute_income(self, funding: Funding) -> int:
        return funding.granted_credit + self.settled_credit + self.refunded_credit


class SettlementBatch(Struct, array_like=True, gc=False):
    """Consecutive paid jobs of a member, which settle together."""

    last_revision: int
    last_ended_at_s: int
    job_count: int = 0
    credit: int = 0
    open_check_count: int = 0
    interim_job_count: int = 0  # Jobs of running requests. Their next record moves their credit to a later batch.
    interim_credit: int = 0  # The part of `credit` that those jobs have earned.


class DisputedJob(Struct, frozen=True, array_like=True, gc=False):
    """A job in a mismatched span whose wrong block is unknown."""

    credit: int
    payer_id: str
    revision: int  # Of its record; 0 if unknown.


class Member(Struct, array_like=True):
    job_count: int = 0  # Screens excluded.
    settlement_batches: list[SettlementBatch] = []  # The pending credit, oldest first.
    settled_revision: int = 0  # The jobs committed at or before this revision are settled.
    voided_revision: int | None = None  # The revision at which the conviction was applied.
    voided_credit: int = 0
    unrefunded_credit: int = 0  # Voided credit that has not reached its requesters yet.
    passed_check_count: int = 0
    held_jobs: dict[str, DisputedJob] = {}  # By hex ticket ID. Their batches have settled without them.

    @property
    def pending_credit(self) -> int:
        return sum(batch.credit for batch in self.settlement_batches) + self._sum_held_credit()

    @property
    def stake_credit(self) -> int:
        """A job of a running request is no stake, because it may be skipped and not have had its draw."""
        credit = self._sum_held_credit() if self.held_jobs else 0
        for batch in self.settlement_batches:
            credit += batch.credit - batch.interim_credit
        return max(0, credit)

    def get_open_settlement_batch(self, revision: int, ended_at_s: int, max_job_count: int) -> SettlementBatch:
        """Return the batch for a new job. A revision never spans two, so it identifies a job's batch."""
        if self.settlement_batches:
            batch = self.settlement_batches[-1]
            period_s = SETTLEMENT_BATCH_DURATION_S
            if (
                batch.job_count < max_job_count and ended_at_s // period_s <= batch.last_ended_at_s // period_s
            ) or batch.last_revision == revision:
                batch.last_revision = revision
                if ended_at_s > batch.last_ended_at_s:
                    batch.last_ended_at_s = ended_at_s
                return batch
        self.settlement_batches.append(SettlementBatch(revision, ended_at_s))
        return self.settlement_batches[-1]

    def find_settlement_batch(self, revision: int) -> SettlementBatch:
        batches = self.settlement_batches
        if len(batches) > 1 and batches[-2].last_revision < revision <= batches[-1].last_revision:  # The usual case.
            return batches[-1]
        if (index := bisect.bisect_left(batches, revision, key=attrgetter("last_revision"))) == len(batches):
            raise MissingSettlementBatchError(f"a member's row lacks the settlement batch of revision={revision}")
        return batches[index]

    def merge_interim_batches(self) -> None:
        """Merge every batch from the first that has a running job into the last, so that they settle together."""
        batches = self.settlement_batches
        start_index = next((index for index, batch in enumerate(batches) if batch.interim_job_count), len(batches))
        last = batches[-1]
        for batch in batches[start_index:-1]:
            last.last_ended_at_s = max(last.last_ended_at_s, batch.last_ended_at_s)
            last.job_count += batch.job_count
            last.credit += batch.credit
            last.open_check_count += batch.open_check_count
            last.interim_job_count += batch.interim_job_count
            last.interim_credit += batch.interim_credit
        del batches[start_index:-1]

    def can_change_credit(self, revision: int) -> bool:
        """Return whether the credit of the jobs of `revision` is pending, and neither settled nor voided."""
        return self.voided_revision is None and revision > self.settled_revision

    def settle_batches(self, now_s: float, checked_until_s: float, held_revision: float = math.inf) -> int:
        """Remove the batches that can settle, and return their credit. None from `held_revision` onward can."""
        mature_count = self._count_mature_batches(now_s)
        for index, batch in enumerate(self.settlement_batches[:mature_count]):
            is_running = batch.interim_job_count and checked_until_s < batch.last_ended_at_s + INTERIM_RECORD_TIMEOUT_S
            if is_running or batch.last_revision >= held_revision:
                mature_count = index
                break
        if not mature_count:
            return 0
        mature = self.settlement_batches[:mature_count]
        credit = sum(batch.credit for batch in mature)
        self.settled_revision = mature[-1].last_revision
        del self.settlement_batches[:mature_count]
        return credit

    def hold_disputed_jobs(self, jobs: Mapping[str, DisputedJob], credit: int, previous_revision: int) -> int:
        """Take `jobs` out of `credit`, which matured after `previous_revision`, and add the jobs no longer held."""
        if self.voided_revision is not None:
            return credit
        for ticket_id, job in jobs.items():
            is_mature = previous_revision < (job.revision or self.settled_revision) <= self.settled_revision
            if is_mature or ticket_id in self.held_jobs:  # A later record may have moved the job to a later batch.
                held_credit = self.held_jobs[ticket_id].credit if ticket_id in self.held_jobs else 0
                added_credit = max(0, min(job.credit - held_credit, credit))
                self.held_jobs[ticket_id] = replace(job, credit=held_credit + added_credit)
                credit -= added_credit
        return credit + sum(self.held_jobs.pop(ticket_id).credit for ticket_id in self.held_jobs.keys() - jobs.keys())

    def _sum_held_credit(self) -> int:
        return sum(job.credit for job in self.held_jobs.values()) if self.voided_revision is None else 0

    def _count_mature_batches(self, now_s: float) -> int:
        later_job_count = 0  # Jobs after the current batch and before the first open check.
        has_open_check = False
        for batch in self.settlement_batches:
            if batch.open_check_count:
                has_open_check = True
                break
            later_job_count += batch.job_count
        for index, batch in enumerate(self.settlement_batches):
            later_job_count -= batch.job_count
            is_old = not has_open_check and now_s >= batch.last_ended_at_s + SETTLEMENT_AGE_S
            if later_job_count < SETTLEMENT_JOB_COUNT and not is_old:
                return index
        return len(self.settlement_batches)


def compute_treasury_funding(fundings: Iterable[Funding]) -> Funding:
    """The treasury is the other side of every grant."""
    return Funding(-sum(funding.granted_credit for funding in fundings))


def add_debts(accounts: Mapping[str, Account], fundings: dict[str, Funding]) -> None:
    """Count each debt as a grant: the treasury covers it until the account's next income."""
    for account_id, account in accounts.items():
        if account.borrowed_credit:
            funding = fundings.setdefault(account_id, Funding())
            funding.granted_credit += account.compute_debt(funding)
